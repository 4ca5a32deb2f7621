# Unit tests of deploy/alerts.yml, for `promtool test rules`.
rule_files:
  - ../deploy/alerts.yml

tests:
  - name: a healthy replica raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="tierlog"}', values: 1x30}
      - {series: tierlog_serving, values: 1x30}
      - {series: tierlog_backfill_blocks, values: 0x30}
      - {series: tierlog_archive_unreadable, values: 0x30}
      - {series: tierlog_execution_stopped, values: 0x30}
      - {series: tierlog_last_commit_timestamp_seconds, values: 0+60x30}
      - {series: tierlog_committed_height, values: 600+600x30}
      - {series: tierlog_executed_height, values: 598+600x30}
      - {series: 'tierlog_lane_stalled{lane="0"}', values: 0x30}
      - {series: 'tierlog_lane_suspended{lane="0"}', values: 0x30}
      - {series: tierlog_top_layer_round, values: 0x25 1x5}
      - {series: tierlog_peer_misbehavior_total, values: 0x25 1x5}
      - {series: tierlog_archive_pending_segments, values: 1x30}
      - {series: tierlog_disk_available_bytes, values: 900-1x30}
      - {series: tierlog_disk_size_bytes, values: 1000x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: []}

  - name: a backfill that advances is only a warning
    interval: 1m
    input_series:
      - {series: tierlog_backfill_blocks, values: 1000-10x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TierlogHistoryMissing"}', value: 1}

  - name: a restart loop raises an alert
    interval: 30s
    input_series:
      - {series: tierlog_serving, values: 0 0 stale 0 0 stale 0 0 stale 0 0 stale 0 0}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TierlogReplicaNotReady"}', value: 1}

  - name: each alert fires for its condition
    interval: 30s
    input_series:
      - {series: 'up{job="tierlog"}', values: 0x60}
      - {series: tierlog_serving, values: 0x60}
      - {series: tierlog_backfill_blocks, values: 7x60}
      - {series: tierlog_archive_unreadable, values: 1x60}
      - {series: tierlog_execution_stopped, values: 1x60}
      - {series: tierlog_last_commit_timestamp_seconds, values: 0x60}
      - {series: tierlog_committed_height, values: 600x60}
      - {series: tierlog_executed_height, values: 500x60}
      - {series: tierlog_unsaved_seconds, values: 60x60}
      - {series: 'tierlog_lane_stalled{lane="0"}', values: 1x60}
      - {series: 'tierlog_lane_suspended{lane="0"}', values: 1x60}
      - {series: tierlog_top_layer_round, values: 0+1x60}
      - {series: tierlog_peer_misbehavior_total, values: 0+1x60}
      - {series: tierlog_archive_pending_segments, values: 5x60}
      - {series: tierlog_disk_available_bytes, values: 900-5x60}
      - {series: tierlog_disk_size_bytes, values: 1000x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TierlogReplicaDown"}', value: 1}
          - {labels: '{alertname="TierlogReplicaNotReady"}', value: 1}
          - {labels: '{alertname="TierlogHistoryMissing"}', value: 1}
          - {labels: '{alertname="TierlogBackfillStalled"}', value: 1}
          - {labels: '{alertname="TierlogArchiveUnreadable"}', value: 1}
          - {labels: '{alertname="TierlogExecutionStopped"}', value: 1}
          - {labels: '{alertname="TierlogNoCommits"}', value: 1}
          - {labels: '{alertname="TierlogInstructionsUnsaved"}', value: 1}
          - {labels: '{alertname="TierlogLaneStalled"}', value: 1}
          - {labels: '{alertname="TierlogLaneSuspended"}', value: 1}
          - {labels: '{alertname="TierlogFrequentViewChanges"}', value: 1}
          - {labels: '{alertname="TierlogExecutionLag"}', value: 1}
          - {labels: '{alertname="TierlogPeerMisbehavior"}', value: 1}
          - {labels: '{alertname="TierlogArchiveLag"}', value: 1}
          - {labels: '{alertname="TierlogDiskFilling"}', value: 1}

  - name: slow stages, few spare replicas and a failing gateway each raise their alert
    interval: 1m
    input_series:
      - {series: 'tierlog_stage_seconds_bucket{stage="entry_total", le="4"}', values: 0+100x30}
      - {series: 'tierlog_stage_seconds_bucket{stage="entry_total", le="+Inf"}', values: 0+100x30}
      - {series: 'tierlog_stage_seconds_bucket{stage="protocol_queue", le="0.1"}', values: 0+100x30}
      - {series: 'tierlog_stage_seconds_bucket{stage="protocol_queue", le="+Inf"}', values: 0+100x30}
      - {series: tierlog_cluster_spare_replicas, values: 0x30}
      - {series: tierlog_cluster_quorum, values: 3x30}
      - {series: tierlog_cluster_status_timestamp_seconds, values: 0x30}
      - {series: 'up{job="tierlog-gateway"}', values: 1x30}
      - {series: 'tierlog_gateway_ready{job="tierlog-gateway"}', values: 0x30}
      - {series: 'tierlog_gateway_request_seconds_count{status="200"}', values: 0+100x30}
      - {series: 'tierlog_gateway_request_seconds_count{status="503"}', values: 0+2x30}
      - {series: tierlog_gateway_tls_expiry_timestamp_seconds, values: 1000000x30}
      - {series: tierlog_gateway_reload_failed, values: 1x30}
      - {series: tierlog_gateway_key_gap, values: 1x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 9}]

  - name: fast stages, one spare replica of four and a healthy gateway raise no alert
    interval: 1m
    input_series:
      - {series: 'tierlog_stage_seconds_bucket{stage="entry_total", le="1"}', values: 0+100x30}
      - {series: 'tierlog_stage_seconds_bucket{stage="entry_total", le="+Inf"}', values: 0+100x30}
      - {series: tierlog_cluster_spare_replicas, values: 1x30}
      - {series: tierlog_cluster_quorum, values: 3x30}
      - {series: tierlog_cluster_status_timestamp_seconds, values: 0+60x30}
      - {series: tierlog_gateway_ready, values: 1x30}
      - {series: 'tierlog_gateway_request_seconds_count{status="409"}', values: 0+100x30}
      - {series: tierlog_gateway_tls_expiry_timestamp_seconds, values: 2000000x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  # Bug 792.
  - name: a cluster status that no target exports raises an alert
    interval: 1m
    input_series:
      - {series: 'up{job="tierlog-gateway"}', values: 1x30}
      - {series: 'up{job="node"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TierlogClusterStatusMissing"}', value: 1}]
