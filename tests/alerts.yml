# For `promtool test rules`: a cluster that is well for 20 minutes, and then has every trouble.
rule_files: [../deploy/alerts.yml]
tests:
  # Every server is silent from the 11th minute to the 20th.
  - interval: 1m
    input_series:
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x10 stale _x9 1x5}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x10 stale _x9 1x5}
    promql_expr_test:
      - {expr: &pages 'count by (alertname) (ALERTS{severity="page",alertstate="firing"})', eval_time: 10m, exp_samples: []}
      - {expr: *pages, eval_time: 12m, exp_samples: [{value: 1, labels: '{alertname="TollgateSilent"}'}]}
      - {expr: *pages, eval_time: 23m, exp_samples: []}
  # So are all the machines of one shard.
  - interval: 1m
    input_series:
      - {series: tollgate_shards, values: 2x25}
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x25}
      - {series: 'tollgate_replica_up{shard="0",seat="1"}', values: 1x25}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x25}
      - {series: 'tollgate_replica_up{shard="1",seat="0"}', values: 1x10 stale _x9 1x5}
      - {series: 'tollgate_leader{shard="1",seat="0"}', values: 1x10 stale _x9 1x5}
    promql_expr_test:
      - {expr: *pages, eval_time: 10m, exp_samples: []}
      - {expr: *pages, eval_time: 12m, exp_samples: [{value: 1, labels: '{alertname="TollgateSilent"}'}]}
      - {expr: *pages, eval_time: 23m, exp_samples: []}
  # The leader's gateway is not scraped from the 6th minute. At the 11th the leader dies, and has no successor.
  - interval: 1m
    input_series:
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x5 stale}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x5 stale}
      - {series: 'tollgate_replica_up{shard="0",seat="1"}', values: 1x15}
      - {series: 'tollgate_leader{shard="0",seat="1"}', values: 0x15}
      - {series: 'tollgate_leader_seat{shard="0",seat="1"}', values: 0x10 255x5}
    promql_expr_test:
      - {expr: *pages, eval_time: 10m, exp_samples: []}
      - {expr: *pages, eval_time: 12m, exp_samples: &leaderless [{value: 1, labels: '{alertname="TollgateShardLeaderless"}'}]}
  # A replica has won an election and is followed, but does not serve.
  - interval: 1m
    input_series:
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x5}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 0x5}
      - {series: 'tollgate_replica_up{shard="0",seat="1"}', values: 1x5}
      - {series: 'tollgate_leader_seat{shard="0",seat="1"}', values: 0x5}
    promql_expr_test:
      - {expr: *pages, eval_time: 2m, exp_samples: *leaderless}
  # A follower's disk hangs from the start. So does the leader's from the 11th minute to the 20th, and then one fills.
  - interval: 1m
    input_series:
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x30}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x30}
      - {series: 'tollgate_leader{shard="0",seat="1"}', values: 0x30}
      - {series: 'tollgate_stalled{shard="0",seat="0"}', values: 0x10 1x9 0x9}
      - {series: 'tollgate_stalled{shard="0",seat="1"}', values: 1x30}
      - {series: 'tollgate_disk_full{shard="0",seat="1"}', values: 0x25 1x4}
    promql_expr_test:
      - {expr: *pages, eval_time: 10m, exp_samples: []}
      - {expr: *pages, eval_time: 13m, exp_samples: [{value: 1, labels: '{alertname="TollgateShardStalled"}'}]}
      - {expr: *pages, eval_time: 23m, exp_samples: []}
      - {expr: *pages, eval_time: 27m, exp_samples: [{value: 1, labels: '{alertname="TollgateDiskFull"}'}]}
  # A full disk stops its replica for 20 minutes.
  - interval: 1m
    input_series:
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x30}
      - {series: 'tollgate_replica_up{shard="0",seat="1"}', values: 1x1 0x19 1x9}
      - {series: 'tollgate_disk_full{shard="0",seat="1"}', values: 0 1 stale _x19 0x9}
    promql_expr_test:
      - {expr: *pages, eval_time: 20m, exp_samples: [{value: 1, labels: '{alertname="TollgateDiskFull"}'}]}
      - {expr: *pages, eval_time: 25m, exp_samples: []}
  # A new release is installed after an hour. Finalizing it stops halfway after 30, and ends after 32.
  - interval: 5m
    input_series:
      - {series: 'tollgate_version_newest{shard="0",seat="0"}', values: 17x11 18x400}
      - {series: 'tollgate_version_accepted{shard="0",seat="0"}', values: 17x359 18x50}
      - {series: 'tollgate_version_active{shard="0",seat="0"}', values: 17x383 18x26}
      - {series: 'tollgate_version_active{shard="0",seat="1"}', values: 17x410}
    promql_expr_test:
      - {expr: &upgrades 'count by (alertname) (ALERTS{alertname=~".*Upgrade.*",alertstate="firing"})', eval_time: 24h, exp_samples: []}
      - {expr: *upgrades, eval_time: 26h, exp_samples: [{value: 1, labels: '{alertname="TollgateUpgradeUnfinished"}'}]}
      - {expr: *upgrades, eval_time: 31h, exp_samples: [{value: 1, labels: '{alertname="TollgateUpgradeHalfFinalized"}'}]}
      - {expr: *upgrades, eval_time: 33h, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'up{job="tollgate"}', values: 1x20 0x30}
      - {series: 'tollgate_replica_up{shard="0",seat="0"}', values: 1x20 0x30}
      - {series: 'tollgate_leader{shard="0",seat="0"}', values: 1x20 stale}
      - {series: 'tollgate_replica_up{shard="1",seat="0"}', values: 1x50}
      - {series: 'tollgate_replica_up{shard="1",seat="1"}', values: 1x50}
      - {series: 'tollgate_leader{shard="1",seat="0"}', values: 1x50}
      - {series: 'tollgate_leader{shard="1",seat="1"}', values: 0x50}
      - {series: 'tollgate_applied_index{shard="1",seat="0"}', values: 0+60000x50}
      - {series: 'tollgate_applied_index{shard="1",seat="1"}', values: 0+59000x20 1180000x30}
      - {series: 'tollgate_diverged{shard="1",seat="1"}', values: 0x20 1x30}
      - {series: 'tollgate_skipped_ops_total{shard="1",seat="1"}', values: 0x20 1x30}
      - {series: 'tollgate_channels_halted{shard="1",seat="0"}', values: 0x20 1x30}
      - {series: 'tollgate_escrow_age_seconds{shard="1",seat="0"}', values: 0x20 60+60x30}
      - {series: 'tollgate_store_lag_seconds{shard="1",seat="0"}', values: 1x10 30 1x9 60+60x30}
      - {series: 'tollgate_store_failing{shard="1",seat="0"}', values: 0x20 1x30}
      - {series: 'tollgate_store_lag_seconds{shard="2",seat="0"}', values: 1x50}
      - {series: 'tollgate_store_failing{shard="2",seat="0"}', values: 0x10 1 0x9 1x30}
      - {series: 'tollgate_elections_won_total{shard="1",seat="0"}', values: 1x10 2x9 3+1x30}
      - {series: 'tollgate_leader_away{shard="1",seat="0"}', values: 0x5 1x5 0x8 1x30}
      - {series: 'tollgate_reverted_value_total{shard="1",seat="0"}', values: 0x20 5+5x30}
      - {series: 'tollgate_downgraded_total{shard="1",seat="0",cap="amount"}', values: 0+600x50}
      - {series: 'tollgate_downgraded_total{shard="1",seat="0",cap="age"}', values: 0x20 0+600x30}
      - {series: 'tollgate_latency_seconds_bucket{tier="safe",le="0.01"}', values: 0+100x20 2000x30}
      - {series: 'tollgate_latency_seconds_bucket{tier="safe",le="1.0"}', values: 0+100x50}
      - {series: 'tollgate_latency_seconds_bucket{tier="safe",le="+Inf"}', values: 0+100x50}
      - {series: 'tollgate_wallets{shard="1",seat="0"}', values: 790x20 810x30}
      - {series: 'tollgate_budget_used{shard="0",seat="0"}', values: 0.79x20 0.81x30}
      - {series: tollgate_wallets_max, values: 1000x50}
      # These come within 60 and 180 days of their ends after half an hour.
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{kind="machine"}', values: 5185800x50}
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{kind="authority"}', values: 15553800x50}
      - {series: 'tollgate_certificate_expiry_timestamp_seconds{kind="company"}', values: 1296000x20 518400x30}
      - {series: tollgate_checkpoint_balanced, values: 1x20 0x30}
      - {series: tollgate_checkpoint_timestamp_seconds, values: 0+60x20 1200x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 19m, exp_samples: []}
      - expr: count by (alertname, shard) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {value: 1, labels: '{alertname="TollgateBooksUnbalanced"}'}
          - {value: 1, labels: '{alertname="TollgateChannelHalted",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateReplicaDiverged",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateOperationSkipped",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateShardLeaderless",shard="0"}'}
          - {value: 1, labels: '{alertname="TollgateEscrowStuck",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateStoreLagging",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateStoreFailing",shard="2"}'}
          - {value: 1, labels: '{alertname="TollgateReplicaDown",shard="0"}'}
          - {value: 1, labels: '{alertname="TollgateGatewayDown"}'}
          - {value: 1, labels: '{alertname="TollgateReplicaLagging",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateElectionsFrequent",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateLeaderAway",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateTransfersReverted"}'}
          - {value: 1, labels: '{alertname="TollgateExposureCapped",shard="1"}'}
          - {value: 1, labels: '{alertname="TollgateSlow"}'}
          - {value: 1, labels: '{alertname="TollgateWalletsNearLimit",shard="0"}'}
          - {value: 1, labels: '{alertname="TollgateWalletsNearLimit",shard="1"}'}
          - {value: 3, labels: '{alertname="TollgateCertificateExpiring"}'}
          - {value: 1, labels: '{alertname="TollgateCertificateAboutToExpire"}'}
          - {value: 1, labels: '{alertname="TollgateCheckpointStale"}'}
