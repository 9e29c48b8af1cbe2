# Prometheus alerting rules for one cluster, scraped as job "korvel" and evaluated every 15 s or faster.
groups:
  - name: korvel
    rules:
      - alert: KorvelRevocationUnacknowledged
        expr: max(korvel_revocation_oldest_unacknowledged_seconds) > 10
        labels: { severity: page }
        annotations:
          summary: "A revoked device is not confirmed as locked out."
          runbook: "Run korvel membership status, and restore the quorum of each unavailable shard. If korvel_revocations_waiting has the reason archive, the device is locked out: repair the archive."
      - alert: KorvelRevocationUnsealed
        expr: max(korvel_revocation_oldest_unsealed_seconds) > 10
        labels: { severity: page }
        annotations:
          summary: "Groups may still accept messages that a revoked device can decrypt."
          runbook: "Run korvel membership status, and restore the quorum of each unavailable group shard. Seals are repeated until they succeed."
      - alert: KorvelRevocationLate
        expr: max(korvel_revocation_oldest_attended_seconds) > 60
        labels: { severity: page }
        annotations:
          summary: "A revocation is not done after 60 s with a connected sibling."
          runbook: "If korvel membership status is healthy and the dashboard shows no saturation, the sibling is slow or stuck: find the user in the console, and ask for a restart of the application. A sealed group evicts the user as soon as a sender waits."
      - alert: KorvelRevocationPending
        expr: max(korvel_revocation_oldest_pending_seconds) > 900
        labels: { severity: ticket }
        annotations:
          summary: "A revocation has pending groups after the eviction delay."
          runbook: "Run korvel admin status for the user. Ask the user to open a remaining device, or a member of each pending group to connect."
      - alert: KorvelSignInProviderDown
        expr: avg by (issuer) (korvel_sign_in_provider_up) <= 0.5
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Most nodes cannot download the keys of {{ $labels.issuer }}, so users and the help desk may be unable to revoke."
          runbook: "Find the cause in a node's log, and repair the provider or the trust in its certificate. Meanwhile revoke with the operator's certificate, as docs/help-desk.md describes."
      - alert: KorvelSignInProviderUnreachable
        expr: korvel_sign_in_provider_up == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot download the keys of {{ $labels.issuer }}."
          runbook: "Find the cause in that node's log. Check its DNS, proxy and SSL_CERT_FILE."
      - alert: KorvelShardWithoutLeader
        expr: korvel_shard_leaderless_replicas > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has replicas that know no leader."
          runbook: "Run korvel membership status, which names the nodes that each shard waits for. Start them or repair their network. Run korvel recover only if their disks are lost for good."
      - alert: KorvelZoneRedundancyLost
        expr: max(korvel_shards_without_zone_redundancy) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shards would stop with the loss of one zone."
          runbook: "Add data nodes to the drained zone, or run korvel membership resume for its nodes. The replicas move back by themselves."
      - alert: KorvelReplicasNotRebuilt
        expr: max(korvel_shards_with_absent_replicas) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value }} shards have a replica on a silent node, and one more failure can stop them."
          runbook: "Start the dead nodes, or add a data node to their zone. If the zone is lost for good, run korvel membership remove --allow-zone-majority for each of its nodes. Reboot no node meanwhile."
      - alert: KorvelNodeDown
        expr: up{job="korvel"} == 0 unless last_over_time(korvel_maintenance_end_timestamp_seconds[7d]) > time()
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: "Read the node's last log lines and restart it. Replace it if its machine is lost. Before a planned outage, run korvel membership maintenance."
      - alert: KorvelDiskFull
        expr: korvel_shard_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has only the disk space that is reserved for revocations."
          runbook: "Free space, grow the disk, add data nodes or shorten service.retention. The node resumes by itself."
      - alert: KorvelStoreDamaged
        expr: korvel_store_damaged == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has a damaged file and is waiting to stop."
          runbook: "Make the other replicas healthy, so that the node can exit. Its next start rebuilds the data. Check the hardware."
      - alert: KorvelRepeatedElections
        expr: sum(rate(korvel_shard_leaderships_total[5m])) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Leaders have been changing for 30 minutes."
          runbook: "Unless nodes are being restarted, compare their waits and log sync times on the dashboard. Repair or drain the outlier."
      - alert: KorvelShardsFenced
        expr: korvel_fenced_shards > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} leads shards that were rolled back and serve nothing."
          runbook: "Follow docs/restore.md. Do not edit or delete the data directories."
      - alert: KorvelLedgerFailed
        expr: korvel_ledger_failed == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot write its commit marks."
          runbook: "Repair or replace the volume of ledger_directory. The node opens it again each second."
      - alert: KorvelArchiveBehind
        expr: max(korvel_archive_lag_seconds) > 10
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The archive is behind. Revocations are enforced, but not acknowledged."
          runbook: "Find the archive's error in the node's log. Repair the store or its credentials, and reboot no two nodes meanwhile."
      - alert: KorvelBackupBehind
        expr: max(korvel_backup_lag_seconds) > 10
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The backup is behind. The loss of all nodes would lose the messages of that period."
          runbook: "Find the archive's error in the node's log, and check the store's space and bandwidth."
      - alert: KorvelSegmentReadsFail
        expr: sum(increase(korvel_segment_read_failures_total[2m])) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Devices cannot read older records from the archive."
          runbook: "The node's log names the object. Repair the store, or put back a copy of that object. If there is none, run korvel recover --accept-lost-segments."
      - alert: KorvelArchiveExpiryFails
        expr: sum(increase(korvel_backup_expiry_failures_total[2d])) > 2
        labels: { severity: ticket }
        annotations:
          summary: "Deleted data stays in the archive, which keeps growing."
          runbook: "Find the error in the node's log. The credentials need to delete under backup/ and segments/."
      - alert: KorvelDiskSlow
        expr: rate(korvel_shard_log_sync_seconds_total[5m]) / rate(korvel_shard_log_syncs_total[5m]) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A log sync on {{ $labels.instance }} takes over 50 ms on average."
          runbook: "Check the volume's limits and the other users of its disk. Drain the node if that does not help."
      - alert: KorvelLeaseRenewalsFailing
        expr: rate(korvel_gateway_lease_failures_total[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot reach an account shard and refuses its devices."
          runbook: "Run korvel membership status. If the shards are healthy, repair this node's links to the data nodes. Its devices use other nodes meanwhile."
      - alert: KorvelSheddingLoad
        expr: rate(korvel_gateway_shed_requests_total[1m]) > 10
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses requests at its {{ $labels.limit }} limit."
          runbook: "Look up the limit in docs/limits.md. Add gateways, or raise it if the node has spare memory and cores."
      - alert: KorvelSendLatencyHigh
        expr: histogram_quantile(0.99, sum by (le) (rate(korvel_gateway_request_duration_seconds_bucket{request="send"}[5m]))) > 0.25
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 of message acknowledgement is over 250 ms."
          runbook: "Compare processor_wait_seconds, link waits and log sync times on the dashboard. Add gateways or data nodes, whichever are saturated."
      - alert: KorvelWakeWebhookFailing
        expr: rate(korvel_wakes_total{result="failed"}[1m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot post to the wake webhook, so sleeping phones do not refresh."
          runbook: "Find the webhook's error in the node's log, and repair the push service. Posts are repeated."
      - alert: KorvelLogLinesDropped
        expr: increase(korvel_log_dropped_lines_total[5m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Nothing reads the standard error of {{ $labels.instance }} fast enough."
          runbook: "Restart or speed up the log collector. The node keeps serving."
      - alert: KorvelCertificateExpiring
        expr: korvel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
          runbook: "Run korvel cluster renew-certificates. Replace tls.certificate_file yourself if that is the one."
      - alert: KorvelRotationIncomplete
        expr: max(korvel_issuer_key_rotations) != min(korvel_issuer_key_rotations)
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "Some nodes have not loaded the current issuer key."
          runbook: "Install the current files on the nodes with the lower value, and look for a refused reload in their logs."
      - alert: KorvelUpgradeNotFinalized
        expr: max(korvel_max_cluster_version) > max(korvel_cluster_version)
        for: 3d
        labels: { severity: ticket }
        annotations:
          summary: "An upgrade has been unfinished for three days."
          runbook: "Upgrade the remaining nodes and run korvel membership finalize, or roll back."
