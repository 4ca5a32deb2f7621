# A minimal Prometheus configuration. The alert rules expect the job to be named tierlog.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tierlog
    static_configs:
      - targets: ["127.0.0.1:7002"]

  # A gateway with TLS needs `scheme: https`, and a client certificate with the role monitor.
  - job_name: tierlog-gateway
    static_configs:
      - targets: ["127.0.0.1:7480"]

  # The node exporter serves the file that tierlog-status.timer writes.
  - job_name: node
    static_configs:
      - targets: ["127.0.0.1:9100"]
