rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'tpay_http_requests_total{status="200"}', values: '0+6000x200'}
      - {series: 'tpay_gateway_calls_total{result="succeeded"}', values: '0+600x200'}
      - {series: 'up{job="tpay"}', values: '1+0x200'}
      - {series: 'tpay_leaderless_shards', values: '0+0x200'}
      - {series: 'tpay_replicas{state="halted"}', values: '0+0x200'}
      - {series: 'tpay_replicas{state="loading"}', values: '0+0x200'}
      - {series: 'tpay_refusals_total{cause="the ledger is behind"}', values: '0+0x200'}
      - {series: 'tpay_http_requests_total{status="500"}', values: '0+0x200'}
      - {series: 'tpay_http_request_duration_seconds_bucket{method="PUT",route="/v1/checkouts/{id}",le="0.512"}', values: '0+0x200'}
      - {series: 'tpay_http_request_duration_seconds_bucket{method="PUT",route="/v1/checkouts/{id}",le="+Inf"}', values: '0+0x200'}
      - {series: 'tpay_gateway_calls_total{result="no_answer"}', values: '0+0x200'}
      - {series: 'tpay_gateway_calls_total{result="mismatch"}', values: '0+0x200'}
      - {series: 'tpay_unknown_outcome_age_seconds', values: '3+0x200'}
      - {series: 'tpay_pending_operation_age_seconds{kind="capture"}', values: '5+0x200'}
      - {series: 'tpay_pending_operation_age_seconds{kind="payout"}', values: '90000+0x200'}
      - {series: 'tpay_authorizations_total{result="succeeded"}', values: '0+540x200'}
      - {series: 'tpay_authorizations_total{result="declined"}', values: '0+60x200'}
      - {series: 'tpay_failing_undoings', values: '0+0x200'}
      - {series: 'tpay_outbox_lag_seconds', values: '0+0x200'}
      - {series: 'tpay_open_breaks', values: '0+0x200'}
      - {series: 'tpay_storage_damage_total{part="log"}', values: '1+0x200'}
      - {series: 'tpay_reconciliation_lag_seconds', values: '12+0x200'}
      - {series: 'tpay_disk_free_bytes', values: '100000000000+0x200'}
      - {series: 'tpay_disk_used_bytes', values: '4100000000+0x200'}
      - {series: 'tpay_disk_budget_bytes', values: '4000000000+0x200'}
      - {series: 'tpay_filter_bytes', values: '100000000+100000x200'}
      - {series: 'tpay_filter_room_bytes', values: '1000000000+0x200'}
      - {series: 'tpay_health_check_failing{check="clock"}', values: '0+0x200'}
      - {series: 'tpay_intake_paused{kind="checkouts"}', values: '0+0x200'}
      - {series: 'tpay_certificate_expiry_timestamp_seconds', values: '30000000+0x200'}
      - {series: 'tpay_last_backup_timestamp_seconds', values: '60+0x200'}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"})) or vector(0)
        eval_time: 90m
        exp_samples:
          - value: 0
  - name: every alert fires on its fault
    interval: 1m
    input_series:
      - {series: 'tpay_http_requests_total{status="200"}', values: '0+6000x200'}
      - {series: 'tpay_gateway_calls_total{result="succeeded"}', values: '0+600x200'}
      - {series: 'up{job="tpay"}', values: '0+0x200'}
      - {series: 'tpay_leaderless_shards', values: '2+0x200'}
      - {series: 'tpay_replicas{state="halted"}', values: '1+0x200'}
      - {series: 'tpay_replicas{state="loading"}', values: '1+0x200'}
      - {series: 'tpay_refusals_total{cause="the ledger is behind"}', values: '0+600x200'}
      - {series: 'tpay_http_requests_total{status="500"}', values: '0+1x200'}
      - {series: 'tpay_http_request_duration_seconds_bucket{method="PUT",route="/v1/checkouts/{id}",le="0.512"}', values: '0+60x200'}
      - {series: 'tpay_http_request_duration_seconds_bucket{method="PUT",route="/v1/checkouts/{id}",le="+Inf"}', values: '0+60x200'}
      - {series: 'tpay_gateway_calls_total{result="no_answer"}', values: '0+600x200'}
      - {series: 'tpay_gateway_calls_total{result="mismatch"}', values: '0+1x200'}
      - {series: 'tpay_unknown_outcome_age_seconds', values: '300+0x200'}
      - {series: 'tpay_pending_operation_age_seconds{kind="capture"}', values: '300+0x200'}
      - {series: 'tpay_pending_operation_age_seconds{kind="payout"}', values: '90000+0x200'}
      - {series: 'tpay_authorizations_total{result="succeeded"}', values: '0+1x200'}
      - {series: 'tpay_authorizations_total{result="declined"}', values: '0+60x200'}
      - {series: 'tpay_failing_undoings', values: '1+0x200'}
      - {series: 'tpay_outbox_lag_seconds', values: '30+0x200'}
      - {series: 'tpay_open_breaks', values: '3+0x200'}
      - {series: 'tpay_storage_damage_total{part="log"}', values: '0+0x80 1+0x120'}
      - {series: 'tpay_reconciliation_lag_seconds', values: '0+60x200'}
      - {series: 'tpay_webhook_lag_seconds{webhook="orders"}', values: '0+60x200'}
      - {series: 'tpay_disk_free_bytes', values: '1000000+0x200'}
      - {series: 'tpay_disk_used_bytes', values: '5000000000+0x200'}
      - {series: 'tpay_disk_budget_bytes', values: '4000000000+0x200'}
      - {series: 'tpay_filter_bytes', values: '800000000+0x200'}
      - {series: 'tpay_filter_room_bytes', values: '1000000000+0x200'}
      - {series: 'tpay_health_check_failing{check="clock"}', values: '1+0x200'}
      - {series: 'tpay_intake_paused{kind="checkouts"}', values: '1+0x200'}
      - {series: 'tpay_certificate_expiry_timestamp_seconds', values: '86400+0x200'}
      - {series: 'tpay_last_backup_timestamp_seconds', values: '-100000+0x200'}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"})) or vector(0)
        eval_time: 90m
        exp_samples:
          - value: 25
  - name: an archive that is on stands in for backups, and pages when it is behind
    interval: 15s
    input_series:
      - {series: 'tpay_last_backup_timestamp_seconds{instance="n1"}', values: '0+0x600'}
      - {series: 'tpay_archive_on{instance="n1"}', values: '0+0x280 1+0x320'}
      - {series: 'tpay_archive_lag_seconds{instance="n1"}', values: '0+15x280 0.1+0x200 15+15x120'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="ArchiveNotOn"}', value: 1}
          - {labels: '{alertname="BackupOld"}', value: 1}
      - expr: ALERTS
        eval_time: 110m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 123m
        exp_samples:
          - {labels: '{alertname="ArchiveBehind"}', value: 1}
  - name: a trailing archive refuses no payment, and pages when its last cut is old
    interval: 15s
    input_series:
      - {series: 'tpay_archive_on{instance="n1"}', values: '1+0x60'}
      - {series: 'tpay_archive_lag_seconds{instance="n1"}', values: '0.1+0x20 15+15x40'}
      - {series: 'tpay_archive_cut_age_seconds{instance="n1"}', values: '2.5+0x20 15+15x40'}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="ArchiveTrailsFar"}', value: 1}
  - name: a counter whose first sample is above zero raises its alert
    interval: 1m
    input_series:
      - {series: 'tpay_http_requests_total{status="500",instance="n1"}', values: '_x10 3+0x100'}
      - {series: 'tpay_storage_damage_total{part="log",instance="n1"}', values: '_x10 1+0x100'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="RequestsFailing"}', value: 1}
          - {labels: '{alertname="StorageDamaged"}', value: 1}
      - expr: ALERTS
        eval_time: 80m
  - name: a wait for a dead node is one alert, which names the node, the command and the risk
    interval: 15s
    input_series:
      - {series: 'tpay_shards_awaiting_node{instance="n1",node="n3"}', values: '4+0x20'}
      - {series: 'tpay_shards_awaiting_node{instance="n2",node="n3"}', values: '4+0x20'}
    alert_rule_test:
      - alertname: ShardsWaitForNode
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, node: n3}
            exp_annotations:
              summary: Shards have stopped to wait for the node n3
              description: >-
                Start n3, which loses nothing, or run `tpay cluster start-without n3`.
                That loses acknowledged writes if a node that is left was put back from a snapshot of its disk.
              runbook: docs/operating/runbook.md#shardswaitfornode
