# Prometheus alert rules. docs/runbook.md has a section for each, and the scrape configuration.
# They assume one cluster, scraped as the job "tollgate".
groups:
  - name: tollgate
    rules:
      - alert: TollgateBooksUnbalanced
        expr: tollgate_checkpoint_balanced == 0
        labels: {severity: page}
        annotations: {summary: Final balances and escrow do not add up to what was issued}

      - alert: TollgateChannelHalted
        expr: tollgate_channels_halted > 0
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} and a peer disagree on their receipts"}

      - alert: TollgateReplicaDiverged
        expr: tollgate_diverged == 1
        labels: {severity: page}
        annotations: {summary: "Replica {{ $labels.shard }}.{{ $labels.seat }} has other books than its peers"}

      - alert: TollgateOperationSkipped
        expr: tollgate_skipped_ops_total > 0
        labels: {severity: page}
        annotations: {summary: "Replica {{ $labels.shard }}.{{ $labels.seat }} has refused a committed operation"}

      - alert: TollgateShardLeaderless
        # A leader whose gateway is not scraped has no series, so its followers' word counts.
        expr: >-
          max by (shard) (tollgate_leader or 0 * tollgate_replica_up) == 0 unless on (shard)
          (count_values by (shard) ("seat", tollgate_leader_seat < 255) unless on (shard, seat) tollgate_replica_up)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader"
          description: >-
            Bring its replicas back. `tollgate status` says what they wait for, and names the safest remedy first.
            `tollgate vouch` is the last resort, since money can be spent twice if a volume was rolled back.

      - alert: TollgateShardStalled
        expr: max by (shard) (tollgate_stalled) == 1 unless on (shard) tollgate_leader > tollgate_stalled
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disks of shard {{ $labels.shard }} keep it from committing"}

      # A replica that the full disk has stopped no longer reports it.
      - alert: TollgateDiskFull
        expr: >-
          max by (instance) (max_over_time(tollgate_disk_full[2m])
          or (last_over_time(tollgate_disk_full[1d]) and tollgate_replica_up == 0)) == 1
        labels: {severity: page}
        annotations: {summary: "The volume of {{ $labels.instance }} has no room left"}

      # Every other page about a shard needs the metrics of one of its own machines.
      - alert: TollgateSilent
        expr: absent(tollgate_replica_up) or count(count by (shard) (tollgate_replica_up)) < max(tollgate_shards)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No machine reports the metrics of some or all shards, so they may be down"}

      - alert: TollgateEscrowStuck
        expr: max by (shard) (tollgate_escrow_age_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Shard {{ $labels.shard }} has money in escrow that is not arriving"}

      - alert: TollgateStoreLagging
        expr: max by (shard) (tollgate_store_lag_seconds) > 5
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A disaster would lose the last {{ $value | humanizeDuration }} of shard {{ $labels.shard }}"}

      - alert: TollgateStoreFailing
        expr: max by (shard) (tollgate_store_failing) == 1 unless max by (shard) (tollgate_store_lag_seconds) > 5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} cannot store its history or its books"}

      - alert: TollgateReplicaDown
        expr: tollgate_replica_up == 0 or tollgate_rejoining == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Replica {{ $labels.shard }}.{{ $labels.seat }} does not serve"}

      - alert: TollgateGatewayDown
        expr: up{job="tollgate"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot be scraped"}

      - alert: TollgateReplicaLagging
        expr: max by (shard) (tollgate_applied_index) - on (shard) group_right tollgate_applied_index > 100000
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Replica {{ $labels.shard }}.{{ $labels.seat }} is far behind"}

      - alert: TollgateElectionsFrequent
        expr: sum by (shard) (increase(tollgate_elections_won_total[15m])) > 5
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} keeps changing its leader"}

      - alert: TollgateLeaderAway
        expr: max by (shard) (tollgate_leader_away) == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} is led outside its home region"}

      - alert: TollgateTransfersReverted
        expr: sum(increase(tollgate_reverted_value_total[5m])) > 0
        labels: {severity: ticket}
        annotations: {summary: Instant transfers were reverted}

      - alert: TollgateExposureCapped
        expr: sum by (shard) (rate(tollgate_downgraded_total{cap!~"amount|handover"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} is downgrading instant transfers"}

      - alert: TollgateSlow
        expr: histogram_quantile(0.99, sum by (le, tier) (rate(tollgate_latency_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "One {{ $labels.tier }} transfer in a hundred takes over 250 ms"}

      - alert: TollgateWalletsNearLimit
        expr: >-
          max by (shard) (tollgate_wallets) > 0.8 * scalar(min(tollgate_wallets_max))
          or max by (shard) (tollgate_budget_used) > 0.8
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} will soon refuse new wallets"}

      - alert: TollgateCertificateExpiring
        expr: >-
          tollgate_certificate_expiry_timestamp_seconds{kind="authority"} - time() < 180 * 86400
          or tollgate_certificate_expiry_timestamp_seconds{kind="machine"} - time() < 60 * 86400
          or tollgate_certificate_expiry_timestamp_seconds{kind=~"company|intermediate"} - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.kind }} certificate of {{ $labels.instance }} has {{ $value | humanizeDuration }} left"}

      - alert: TollgateCertificateAboutToExpire
        expr: min by (kind) (tollgate_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.kind }} certificate of some machine has less than a week left"}

      - alert: TollgateUpgradeUnfinished
        expr: max(tollgate_version_newest) > max(tollgate_version_accepted)
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "Some machines have spoken version {{ $value }} for a day, and it is not finalized"}

      - alert: TollgateUpgradeHalfFinalized
        expr: max(tollgate_version_accepted) > min(max by (shard) (tollgate_version_active))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Finalizing version {{ $value }} was interrupted"}

      - alert: TollgateCheckpointStale
        expr: time() - max(tollgate_checkpoint_timestamp_seconds) > 600 or absent(tollgate_checkpoint_timestamp_seconds)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: No checkpoint has been summed for ten minutes}
