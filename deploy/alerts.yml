# Prometheus alert rules. docs/reference/monitoring.md says what to do about each alert.
groups:
  - name: tierlog
    rules:
      - alert: TierlogReplicaDown
        expr: up{job="tierlog"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: TierlogReplicaNotReady
        # The range bridges the failed scrapes of a restart loop.
        expr: last_over_time(tierlog_serving[2m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve; /servingz gives the cause"

      - alert: TierlogHistoryMissing
        expr: tierlog_backfill_blocks > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} blocks; replace no other disk"

      - alert: TierlogBackfillStalled
        expr: tierlog_backfill_blocks > 0 and changes(tierlog_backfill_blocks[5m]) == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "No peer supplies the {{ $value }} blocks that {{ $labels.instance }} lacks"

      - alert: TierlogArchiveUnreadable
        expr: tierlog_archive_unreadable == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read its archived history"

      - alert: TierlogExecutionStopped
        expr: tierlog_execution_stopped == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The application has stopped execution on {{ $labels.instance }}"

      - alert: TierlogNoCommits
        expr: time() - tierlog_last_commit_timestamp_seconds > 60 and changes(tierlog_committed_height[1m]) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has committed no block for a minute"
          description: "If /servingz names the clock, correct it. If it is correct, write the current time from another clock as YYYY-MM-DDThh:mmZ to confirmed-date in the data directory"

      - alert: TierlogInstructionsUnsaved
        # The range bridges the expiry of a stream, which its client then sends again.
        expr: max_over_time(tierlog_unsaved_seconds[2m]) > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has admitted instructions that the log does not take"

      - alert: TierlogLaneStalled
        expr: max by (job, lane) (tierlog_lane_stalled) == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Lane {{ $labels.lane }} orders nothing; its streams have moved to other lanes"

      - alert: TierlogLaneSuspended
        expr: max by (job, lane) (tierlog_lane_suspended) == 1
        labels: {severity: critical}
        annotations:
          summary: "The committee of lane {{ $labels.lane }} certified a fork or an invalid batch"

      - alert: TierlogFrequentViewChanges
        expr: changes(tierlog_top_layer_round[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} saw over 10 view changes of tier 2 in 10 minutes"

      - alert: TierlogExecutionLag
        expr: tierlog_committed_height - tierlog_executed_height > 64
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} committed blocks left to execute"

      - alert: TierlogPeerMisbehavior
        expr: increase(tierlog_peer_misbehavior_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting peer input; its log names the sender"

      - alert: TierlogArchiveLag
        expr: tierlog_archive_pending_segments > 4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} segments left to archive"

      - alert: TierlogDiskFilling
        expr: >-
          tierlog_disk_available_bytes < 0.1 * tierlog_disk_size_bytes
          or predict_linear(tierlog_disk_available_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is over 90% full, or will be full in 6 hours"

      - alert: TierlogSlowReceipts
        expr: >-
          histogram_quantile(0.99,
          sum by (instance, le) (rate(tierlog_stage_seconds_bucket{stage="entry_total"}[5m]))) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "1% of the bundles at {{ $labels.instance }} take over {{ $value }} s"

      - alert: TierlogSlowHost
        expr: >-
          histogram_quantile(0.9, sum by (instance, stage, le)
          (rate(tierlog_stage_seconds_bucket{stage=~"sync_.*|protocol_queue"}[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.stage }} of {{ $labels.instance }} often takes over {{ $value }} s"

  - name: tierlog-cluster
    rules:
      - alert: TierlogFewSpareReplicas
        expr: tierlog_cluster_spare_replicas < tierlog_cluster_quorum / 8
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The log can spare only {{ $value }} more replicas"

      - alert: TierlogClusterStatusStale
        expr: time() - tierlog_cluster_status_timestamp_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: "tierlog status has had no answer for 5 minutes on {{ $labels.instance }}"

      - alert: TierlogClusterStatusMissing
        # Without the series neither alert above can fire. The timer that writes it runs beside a gateway.
        expr: absent(tierlog_cluster_status_timestamp_seconds) and on () up{job="tierlog-gateway"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No target exports the metrics of tierlog status, so spare replicas are not monitored"

  - name: tierlog-gateway
    rules:
      - alert: TierlogGatewayUnavailable
        expr: min by (instance) (up{job="tierlog-gateway"} == 0 or tierlog_gateway_ready == 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} is down, or /v1/status fails"

      - alert: TierlogGatewayErrors
        expr: >-
          sum by (instance) (rate(tierlog_gateway_request_seconds_count{status=~"5..|UNAVAILABLE|INTERNAL"}[5m]))
          > 0.01 * sum by (instance) (rate(tierlog_gateway_request_seconds_count[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the requests to gateway {{ $labels.instance }} fail"

      - alert: TierlogGatewayCertificateExpiring
        expr: tierlog_gateway_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: TierlogGatewayReloadFailed
        expr: tierlog_gateway_reload_failed == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot load a changed TLS or roles file"

      - alert: TierlogGatewayKeysAtRisk
        expr: tierlog_gateway_checkpoint_failed == 1 or tierlog_gateway_key_gap == 1 or tierlog_gateway_table_incomplete == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} cannot checkpoint its keys, or has lost pruned ones"
