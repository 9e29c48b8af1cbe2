# Example Prometheus alerting rules. They assume one cluster, scraped as job "korvel".
groups:
  - name: korvel
    rules:
      - alert: KorvelRevocationUnacknowledged
        expr: max(korvel_revocation_oldest_unacknowledged_seconds) > 10
        labels: { severity: page }
        annotations: { summary: "A revoked device is not confirmed as locked out. Look for a shard without a quorum." }
      - alert: KorvelRevocationUnsealed
        expr: max(korvel_revocation_oldest_unsealed_seconds) > 10
        labels: { severity: page }
        annotations: { summary: "Groups may still accept messages that a revoked device can decrypt. Look for a group shard without a quorum." }
      - alert: KorvelRevocationPending
        expr: max(korvel_revocation_oldest_pending_seconds) > 900
        labels: { severity: ticket }
        annotations: { summary: "A revocation has pending groups after the eviction delay. korvel admin lists the reasons." }
      - alert: KorvelShardWithoutLeader
        expr: korvel_shard_leaderless_replicas > 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has replicas that know no leader. Run korvel membership status." }
      - alert: KorvelZoneRedundancyLost
        expr: max(korvel_shards_without_zone_redundancy) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} shards would stop with the loss of one zone. Restore or add data nodes in the other zones." }
      - alert: KorvelNodeDown
        expr: up{job="korvel"} == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer scrapes." }
      - alert: KorvelDiskFull
        expr: korvel_shard_disk_full == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has only the disk space that is reserved for revocations." }
      - alert: KorvelStoreDamaged
        expr: korvel_store_damaged == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has a damaged file and is waiting to stop." }
      - alert: KorvelRepeatedElections
        expr: sum(rate(korvel_shard_leaderships_total[5m])) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Leaders have been changing for 30 minutes. Unless nodes are being restarted, check their links and disks." }
      - alert: KorvelShardsFenced
        expr: korvel_fenced_shards > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} leads shards that were rolled back and serve nothing." }
      - alert: KorvelLedgerFailed
        expr: korvel_ledger_failed == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot write to its ledger directory." }
      - alert: KorvelArchiveBehind
        expr: max(korvel_archive_lag_seconds) > 10
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The archive is behind. Revocations are enforced, but not acknowledged." }
      - alert: KorvelBackupBehind
        expr: max(korvel_backup_lag_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The backup is behind. The loss of all nodes would lose the messages of that period." }
      - alert: KorvelLedgerCopyBehind
        expr: min(korvel_ledger_copy_lag_seconds) > 60
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "No korvel backup ledger --follow has a current copy." }
      - alert: KorvelDiskSlow
        expr: rate(korvel_shard_log_sync_seconds_total[5m]) / rate(korvel_shard_log_syncs_total[5m]) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "A log sync on {{ $labels.instance }} takes over 50 ms on average." }
      - alert: KorvelLeaseRenewalsFailing
        expr: rate(korvel_gateway_lease_failures_total[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot reach an account shard and refuses its devices." }
      - alert: KorvelSheddingLoad
        expr: rate(korvel_gateway_shed_requests_total[1m]) > 10
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} refuses requests at its {{ $labels.limit }} limit." }
      - alert: KorvelSendLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(korvel_gateway_request_duration_seconds_bucket{request="send"}[5m]))) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The p99 of message acknowledgement is over 250 ms." }
      - alert: KorvelWakeWebhookFailing
        expr: rate(korvel_wakes_total{result="failed"}[1m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot post to the wake webhook, so sleeping phones do not refresh." }
      - alert: KorvelLogLinesDropped
        expr: increase(korvel_log_dropped_lines_total[5m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "Nothing reads the standard error of {{ $labels.instance }} fast enough. Check its log collector." }
      - alert: KorvelCertificateExpiring
        expr: korvel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within 30 days." }
      - alert: KorvelRotationIncomplete
        expr: max(korvel_issuer_key_rotations) != min(korvel_issuer_key_rotations)
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "Some nodes have not loaded the current issuer key." }
