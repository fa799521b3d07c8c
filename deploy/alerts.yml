# Prometheus rules for one cluster, scraped as the job "tpay". Test with: promtool test rules alerts-test.yml
groups:
  - name: tessaly-pay
    rules:
      - alert: NodeDown
        expr: 'up{job="tpay"} == 0'
        for: 2m
        labels:
          severity: page
        annotations:
          summary: '{{ $labels.instance }} does not answer'
          runbook: docs/operating/runbook.md#nodedown

      - alert: ShardWithoutLeader
        expr: 'max(tpay_leaderless_shards) > 0'
        for: 1m
        labels:
          severity: page
        annotations:
          summary: '{{ $value }} shards have no leader'
          runbook: docs/operating/runbook.md#shardwithoutleader

      - alert: ShardsWaitForNode
        expr: 'max by (node) (tpay_shards_awaiting_node) > 0'
        for: 30s
        labels:
          severity: page
        annotations:
          summary: 'Shards have stopped to wait for the node {{ $labels.node }}'
          description: >-
            Start {{ $labels.node }}, which loses nothing, or run `tpay cluster start-without {{ $labels.node }}`.
            That loses acknowledged writes if a node that is left was put back from a snapshot of its disk.
          runbook: docs/operating/runbook.md#shardswaitfornode

      - alert: ReplicaHalted
        expr: 'tpay_replicas{state="halted"} > 0'
        for: 1m
        labels:
          severity: page
        annotations:
          summary: '{{ $labels.instance }} has a halted replica'
          runbook: docs/operating/runbook.md#replicahalted

      - alert: ReplicaBehind
        expr: 'tpay_replicas{state=~"loading|waiting_for_peers|catching_up|no_leader|short"} > 0'
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: '{{ $labels.instance }} has replicas that are {{ $labels.state }}'
          runbook: docs/operating/runbook.md#replicabehind

      - alert: RequestsRefused
        expr: 'sum by (cause) (rate(tpay_refusals_total{cause!~".* paused"}[2m])) / scalar(sum(rate(tpay_http_requests_total[2m]))) > 0.01'
        for: 5m
        labels:
          severity: page
        annotations:
          summary: 'Over 1% of requests are refused: {{ $labels.cause }}'
          runbook: docs/operating/runbook.md#requestsrefused

      # A status has no series until its first answer, and rate() misses that rise.
      - alert: RequestsFailing
        expr: 'count by (instance) (rate(tpay_http_requests_total{status="500"}[5m]) > 0 or (tpay_http_requests_total{status="500"} > 0 unless tpay_http_requests_total{status="500"} offset 5m))'
        for: 1m
        labels:
          severity: ticket
        annotations:
          summary: '{{ $labels.instance }} answers with 500'
          runbook: docs/operating/runbook.md#requestsfailing

      - alert: CheckoutsSlow
        expr: 'histogram_quantile(0.99, sum by (le) (rate(tpay_http_request_duration_seconds_bucket{method="PUT",route=~"/v1/checkouts/.*"}[5m]))) > 0.25'
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: 'Saving a checkout takes over 250 ms at the 99th percentile'
          runbook: docs/operating/runbook.md#checkoutsslow

      - alert: GatewayFailing
        expr: 'sum by (gateway) (rate(tpay_gateway_calls_total{result=~"error|no_answer|throttled"}[2m])) / sum by (gateway) (rate(tpay_gateway_calls_total[2m])) > 0.1 or max by (gateway) (tpay_gateway_unhealthy{gateway!=""}) > 0'
        for: 2m
        labels:
          severity: page
        annotations:
          summary: 'Over 10% of the calls to a gateway fail, or nodes pass it over'
          runbook: docs/operating/runbook.md#gatewayfailing

      - alert: GatewayMismatch
        expr: 'sum by (gateway) (increase(tpay_gateway_calls_total{result="mismatch"}[15m])) > 0'
        labels:
          severity: ticket
        annotations:
          summary: 'The gateway has shown operations that were not the ones asked for'
          runbook: docs/operating/runbook.md#gatewaymismatch

      - alert: CapturesPending
        expr: 'max by (gateway) (tpay_pending_operation_age_seconds{kind="capture"}) > 120'
        for: 1m
        labels:
          severity: page
        annotations:
          summary: 'The gateway has kept a capture pending for {{ $value | humanizeDuration }}'
          runbook: docs/operating/runbook.md#capturespending

      - alert: AuthorizationsDeclined
        expr: 'sum by (gateway) (increase(tpay_authorizations_total{result="declined"}[10m])) > 10 and sum by (gateway) (rate(tpay_authorizations_total{result="declined"}[2m])) / sum by (gateway) (rate(tpay_authorizations_total[2m])) > 0.8'
        for: 2m
        labels:
          severity: page
        annotations:
          summary: 'The gateway declines over 80% of authorizations'
          runbook: docs/operating/runbook.md#authorizationsdeclined

      - alert: UndoingFails
        expr: 'sum by (gateway) (tpay_failing_undoings) > 0'
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: 'The gateway keeps declining {{ $value }} voids or reversals, so shoppers wait for their money'
          runbook: docs/operating/runbook.md#undoingfails

      - alert: OutcomeUnknownTooLong
        expr: 'max by (gateway) (tpay_unknown_outcome_age_seconds) > 120'
        for: 1m
        labels:
          severity: page
        annotations:
          summary: 'A payment has had no definite answer for {{ $value | humanizeDuration }}'
          runbook: docs/operating/runbook.md#outcomeunknowntoolong

      - alert: OutboxBehind
        expr: 'max(tpay_outbox_lag_seconds) > 10'
        for: 2m
        labels:
          severity: page
        annotations:
          summary: 'Captured checkouts have waited {{ $value | humanizeDuration }} for the ledger'
          runbook: docs/operating/runbook.md#outboxbehind

      - alert: BreaksOpen
        expr: 'sum(tpay_open_breaks) > 0'
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: 'The books and the gateway differ in {{ $value }} places'
          runbook: docs/operating/runbook.md#breaksopen

      - alert: WebhookBehind
        expr: 'max by (webhook) (tpay_webhook_lag_seconds) > 300'
        for: 5m
        labels:
          severity: ticket
        annotations:
          summary: 'Webhook {{ $labels.webhook }} is {{ $value | humanizeDuration }} behind'
          runbook: docs/operating/runbook.md#webhookbehind

      - alert: ReconciliationBehind
        expr: 'max(tpay_reconciliation_lag_seconds) > 600'
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: 'Reconciliation is {{ $value | humanizeDuration }} behind'
          runbook: docs/operating/runbook.md#reconciliationbehind

      - alert: HealthCheckFailing
        expr: 'tpay_health_check_failing > 0'
        for: 2m
        labels:
          severity: page
        annotations:
          summary: '{{ $labels.instance }} fails the health check {{ $labels.check }}'
          runbook: docs/operating/runbook.md#healthcheckfailing

      - alert: DiskFilling
        expr: 'tpay_disk_free_bytes < 5 * 2^30 or predict_linear(tpay_disk_free_bytes[1h], 6 * 3600) < 0'
        for: 10m
        labels:
          severity: page
        annotations:
          summary: 'The disk of {{ $labels.instance }} is nearly full, or will be in six hours'
          runbook: docs/operating/runbook.md#diskfilling

      - alert: DiskOverBudget
        expr: 'tpay_disk_used_bytes > 1.2 * tpay_disk_budget_bytes'
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: '{{ $labels.instance }} keeps a fifth more than its disk budget'
          runbook: docs/operating/runbook.md#diskoverbudget

      - alert: FiltersOutgrowingMemory
        expr: 'tpay_filter_bytes > 0.7 * tpay_filter_room_bytes or predict_linear(tpay_filter_bytes[1h], 6 * 3600) > tpay_filter_room_bytes'
        for: 10m
        labels:
          severity: page
        annotations:
          summary: 'The filters of {{ $labels.instance }} nearly fill their memory, or will in six hours'
          runbook: docs/operating/runbook.md#filtersoutgrowingmemory

      # Most damage is found as a node starts, before its first scrape, so increase() would miss it.
      - alert: StorageDamaged
        expr: 'tpay_storage_damage_total > 0 unless tpay_storage_damage_total == tpay_storage_damage_total offset 1h'
        labels:
          severity: ticket
        annotations:
          summary: '{{ $labels.instance }} has found damage in its {{ $labels.part }}'
          runbook: docs/operating/runbook.md#storagedamaged

      - alert: IntakePaused
        expr: 'max by (kind) (tpay_intake_paused) > 0'
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: 'New {{ $labels.kind }} have been paused for half an hour'
          runbook: docs/operating/runbook.md#intakepaused

      - alert: CertificateExpiring
        expr: 'tpay_certificate_expiry_timestamp_seconds - time() < 21 * 86400'
        for: 1h
        labels:
          severity: ticket
        annotations:
          summary: 'A certificate of {{ $labels.instance }} expires within three weeks'
          runbook: docs/operating/runbook.md#certificateexpiring

      - alert: ArchiveBehind
        expr: 'max(tpay_archive_lag_seconds and on (instance) tpay_archive_on == 1) > 2 unless max(tpay_archive_cut_age_seconds)'
        for: 15s
        labels:
          severity: page
        annotations:
          summary: 'Payments are refused, since the archive is {{ $value | humanizeDuration }} behind'
          runbook: docs/operating/runbook.md#archivebehind

      - alert: ArchiveTrailsFar
        expr: 'max(tpay_archive_cut_age_seconds) > 10'
        for: 1m
        labels:
          severity: page
        annotations:
          summary: 'A restore would lose the last {{ $value | humanizeDuration }}, or more'
          runbook: docs/operating/runbook.md#archivetrailsfar

      - alert: HistoryUnreadable
        expr: 'increase(tpay_history_fetches_total{result="failed"}[5m]) > 0'
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: '{{ $labels.instance }} fails to read old history from the archive'
          runbook: docs/operating/runbook.md#historyunreadable

      - alert: ArchiveNotOn
        expr: 'min(tpay_archive_on) == 0'
        for: 1h
        labels:
          severity: ticket
        annotations:
          summary: 'The archive has been on its way for an hour, and protects nothing yet'
          runbook: docs/operating/runbook.md#archivenoton

      - alert: BackupOld
        expr: '(max(tpay_last_backup_timestamp_seconds) == 0 or time() - max(tpay_last_backup_timestamp_seconds) > 26 * 3600) unless max(tpay_archive_on) == 1'
        for: 1h
        labels:
          severity: ticket
        annotations:
          summary: 'No backup has been completed in the last 26 hours'
          runbook: docs/operating/runbook.md#backupold
