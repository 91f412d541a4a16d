# Prometheus rules for a scrape job named stageflow. Each alert has an entry in docs/runbook.md.
groups:
  - name: stageflow
    rules:
      - alert: StageflowNodeDown
        expr: up{job="stageflow"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer."}
      - alert: StageflowNodeOutOfService
        expr: stageflow_node_problems > 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "The node refuses mail or awaits other nodes."}
      - alert: StageflowDataLost
        expr: stageflow_data_loss_found > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "Accepted data has no copy left."}
      - alert: StageflowDeliveryDelayed
        expr: stageflow_source_oldest_undelivered_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Accepted mail has been undelivered for more than 30 s."}
      - alert: StageflowDeliveryPromiseBroken
        expr: >-
          sum(rate(stageflow_source_delivery_seconds_bucket{le="30.0"}[5m]))
          < 0.99 * sum(rate(stageflow_source_delivery_seconds_count[5m]))
        labels: {severity: critical}
        annotations: {summary: "More than 1% of accepted mail took over 30 s to reach its mailboxes."}
      - alert: StageflowRefusingMail
        expr: >-
          sum(rate(stageflow_smtp_refusals_total{code=~"4.."}[5m]))
          > 1 + 0.1 * sum(rate(stageflow_smtp_accepted_messages_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Many attempts get a temporary refusal."}
      - alert: StageflowNodeSlow
        expr: >-
          stageflow_event_loop_delay_seconds > 0.1
          or rate(stageflow_disk_sync_seconds_total[5m]) / rate(stageflow_disk_syncs_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The CPU wait or the fsync time exceeds 100 ms."}
      - alert: StageflowDiskAlmostFull
        expr: stageflow_disk_free_bytes / stageflow_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Less than 15% of the data disk is free."}
      - alert: StageflowDiskFailing
        expr: stageflow_raft_wal_failing > 0 or stageflow_state_store_unwritable > 0 or increase(stageflow_log_corrupt_batches_total[1h]) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Writes fail, or stored data fails its checksum."}
      - alert: StageflowRepairSlow
        expr: stageflow_log_unrepaired_copysets > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Some bodies have had one copy for an hour."}
      - alert: StageflowIndexBehind
        # The backlog moves with its partition's leader, which reports 0 for its first 2 s.
        expr: max by (stage) (max_over_time(stageflow_deferred_backlog_age_seconds[1m])) > 600
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Mail has been unindexed for more than 10 minutes."}
      - alert: StageflowScoringFailed
        expr: increase(stageflow_stage_fallback_items_total[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "Mail was delivered without a score."}
      - alert: StageflowDirectoryStale
        expr: stageflow_directory_stale > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The user file is invalid or held."}
      - alert: StageflowUsersWaiting
        expr: stageflow_directory_waiting_users > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Users without an id get temporary errors."}
      - alert: StageflowArchiveFailing
        expr: stageflow_archive_failing > 0 or increase(stageflow_archive_damaged_reads_total[1h]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "The archive fails, so old mail may be unreadable: {{ $labels.reason }}."}
      - alert: StageflowArchiveBehind
        expr: stageflow_archive_delay_seconds > 3 * 86400 or stageflow_archive_erasure_overdue > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Archiving is three days late, or expunged mail may stay in the archive for too long."}
      - alert: StageflowCertificateExpiring
        expr: stageflow_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate expires within 30 days."}
      - alert: StageflowFailedItems
        expr: stageflow_keyed_failed_items > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "Accepted items were not applied, and await a retry."}
      - alert: StageflowReplicasDiffer
        expr: stageflow_raft_state_mismatches > 0
        for: 0m
        labels: {severity: critical}
        annotations: {summary: "The replicas of a partition hold different state."}
      - alert: StageflowSmarthostFailing
        expr: stageflow_outbound_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Forwarded mail and vacation replies wait for the smarthost."}
