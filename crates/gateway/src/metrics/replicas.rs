//! A survey, as metrics. Every series names its shard and seat, so sums over gateways are right.

use std::{fmt, sync::Arc};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, MetricEncoder, NoLabelSet},
    metrics::{MetricType, counter::ConstCounter},
};
use tollgate_ledger::Tier;
use tollgate_wire::{
    Cap, Cluster, Counters, LeaderStatus, Node, ReplicaStatus, Role, Settings, StoreStatus, Trouble,
};

use super::bounds_s;
use crate::{capacity, survey::Survey};

/// A metric's name and help, and how to read it from a `T`.
type Table<T, V> = &'static [(&'static str, &'static str, fn(&T) -> V)];

const REPLICA_GAUGES: Table<ReplicaStatus, u64> = &[
    ("leader", "1 if it leads its shard", |of| of.leader.is_some().into()),
    ("leader_seat", "The seat that it takes for the leader, or 255", |of| {
        of.leadership.leader.unwrap_or(255).into()
    }),
    ("rejoining", "1 until it is sure of its disk", |of| (of.role == Role::Rejoining).into()),
    ("diverged", "1 if most of its peers have other books", |of| of.diverged.into()),
    (
        "stalled",
        "1 if its disk, or its followers', would keep it from committing as a leader",
        |of| is_stalled(of).into(),
    ),
    ("disk_full", "1 if its volume has no room", |of| of.is_disk_full.into()),
    ("term", "Its term", |of| of.leadership.term),
    ("applied_index", "Its last log entry applied; lag is the gap to its shard's highest", |of| {
        of.applied_index
    }),
    ("version_active", "The version that its books go by", |of| of.versions.stage.active.into()),
    ("version_accepted", "The version that they require", |of| of.versions.stage.accepted.into()),
    ("version_oldest", "The oldest that its program speaks", |of| of.versions.speaks.oldest.into()),
    ("version_newest", "The newest that its program speaks", |of| of.versions.speaks.newest.into()),
    ("wallets", "Wallets ever opened on its shard", |of| of.wallets),
    ("holds", "Active holds on its shard", |of| of.holds),
    ("exposure_peak", "Its highest exposure since it started", |of| of.counters.exposure_peak.0),
    ("exposure_transfers_peak", "The most transfers in its exposure since it started", |of| {
        of.counters.exposure_count_peak.into()
    }),
    ("incoming_peak", "Its most incoming value since it started", |of| of.counters.incoming_peak.0),
];

fn is_stalled(of: &ReplicaStatus) -> bool {
    matches!(
        of.trouble,
        Some(Trouble::Stalled { .. } | Trouble::SlowDisk { .. } | Trouble::ArchiveBehind)
    )
}

const LEADER_GAUGES: Table<LeaderStatus, f64> = &[
    ("exposure", "Value acknowledged as instant and not committed", |of| of.exposure.0 as f64),
    ("exposure_transfers", "The number of such transfers", |of| of.exposure_count.into()),
    ("incoming", "Value shown from other shards ahead of its receipts", |of| of.incoming.0 as f64),
    ("pending", "The sum of the shard's pending value", |of| of.pending.0 as f64),
    ("escrow", "Value debited whose credit is not reported", |of| of.escrow as f64),
    ("escrow_receipts", "The number of such receipts", |of| of.escrow_count as f64),
    ("escrow_fullest_channel", "Receipts for the peer with most", |of| of.escrow_count_max as f64),
    ("escrow_age_seconds", "The age of the oldest receipt", |of| of.escrow_age_ms as f64 / 1e3),
    ("strain_seconds", "Its slow rounds less its quick", |of| of.strain_us as f64 / 1e6),
    ("links_down", "Peers without a live link", |of| of.links_down.len() as f64),
    ("links_relayed", "Peers reached only through relays", |of| of.links_relayed.len() as f64),
    ("channels_halted", "Channels whose ends disagree", |of| of.halted.len() as f64),
];

const STORE_GAUGES: Table<StoreStatus, f64> = &[
    ("store_lag_seconds", "For how long the object store has lacked commits", |of| {
        of.lag_ms as f64 / 1e3
    }),
    ("store_restorable", "1 if the store has books that its log continues", |of| {
        u8::from(of.is_restorable).into()
    }),
    ("store_failing", "1 while shipping fails", |of| u8::from(of.error.is_some()).into()),
];

/// How to read a limit from a replica's settings and the number of shards.
type Limit = fn(&Settings, u16) -> u64;

const LIMITS: &[(&str, &str, Limit)] = &[
    ("exposure_cap", "The cap on each shard's exposure", |of, _| of.caps.total.0),
    ("exposure_transfers_cap", "The cap on its transfers", |of, _| of.caps.count.into()),
    ("incoming_cap", "The cap on each shard's incoming value", |of, _| of.caps.incoming.0),
    ("window", "The most receipts in escrow for one peer", |of, shards| of.window(shards).into()),
    ("wallets_max", "The most wallets that a shard may have", |of, _| of.wallets_max),
    ("holds_max", "The most active holds that a shard may have", |of, _| of.holds_max),
];

const COUNTERS: Table<Counters, u64> = &[
    ("refused", "Transfers refused", |of| of.refused),
    ("rejected", "Transfers rejected", |of| of.rejected),
    ("refunded", "Transfers refunded", |of| of.refunded),
    ("held", "Instant transfers that spent pending value", |of| of.dependent),
    ("reverted_roots", "Transfers reverted because their leader was lost", |of| of.reverted_roots),
    ("reverted_dependents", "Transfers reverted in a cascade", |of| of.reverted_dependents),
    ("reverted_value", "The value of all transfers reverted", |of| of.reverted_value),
    ("lots_withdrawn", "Lots withdrawn", |of| of.lots_withdrawn),
    ("flights", "Handovers because its machine was slow", |of| of.flights),
    ("elections_won", "Terms in which it led", |of| of.elections_won),
    ("link_frames", "Frames sent to other shards' leaders", |of| of.link_frames),
    ("rounds", "Log entries proposed", |of| of.rounds),
    ("snapshots_fetched", "Snapshots fetched from a peer", |of| of.snapshots_fetched),
    ("skipped_ops", "Committed operations that its books refused", |of| of.skipped_ops),
    ("echoed_read_indexes", "Echoes that confirmed reads", |of| of.echoed_read_indexes),
    ("echoed_roll_calls", "Echoes that answered a roll call", |of| of.echoed_roll_calls),
    ("direct_roll_calls", "Roll calls made to some shard directly", |of| of.direct_roll_calls),
];

/// Tells what a machine's replicas said.
pub struct Relay {
    pub cluster: Arc<Cluster>,
    pub survey: Arc<Survey>,
}

impl fmt::Debug for Relay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Relay").finish_non_exhaustive()
    }
}

impl Collector for Relay {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        self.encode_gauges(&mut out)?;
        self.encode_counters(&mut out)?;
        self.encode_latency(&mut out)?;
        self.encode_caps(&mut out)?;
        self.encode_checkpoint(&mut out)
    }
}

impl Relay {
    fn encode_gauges(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let mut up = gauge(out, "replica_up", "1 if it answered")?;
        for (&node, status) in &self.survey.replicas {
            up.encode_family(&labels(node))?.encode_gauge(&u32::from(status.is_some()))?;
        }
        for (name, help, read) in REPLICA_GAUGES {
            let mut metric = gauge(out, name, help)?;
            for status in self.survey.up() {
                metric.encode_family(&labels(status.node))?.encode_gauge(&read(status))?;
            }
        }
        let help = "The Unix time of its first commit when it last led";
        let mut metric = gauge(out, "leading_since_seconds", help)?;
        for status in self.survey.up() {
            let since_s = status.counters.leading_since_ms as f64 / 1e3;
            metric.encode_family(&labels(status.node))?.encode_gauge(&since_s)?;
        }
        let mut metric =
            gauge(out, "leader_away", "1 if it leads its shard outside its home region")?;
        for status in self.survey.up() {
            let is_away = status.leader.is_some() && self.cluster.is_away(status.node);
            metric.encode_family(&labels(status.node))?.encode_gauge(&u32::from(is_away))?;
        }
        let help = "The part of its server's memory budget for books that is filled. At 1 its shard refuses new wallets. It is 0 for a server of one replica, which has no such limit";
        let (mut metric, used) =
            (gauge(out, "budget_used", help)?, capacity::budgets_used(&self.survey));
        for node in self.survey.up().map(|it| it.node) {
            let used = capacity::machine(&self.survey, node).and_then(|it| used.get(it));
            metric.encode_family(&labels(node))?.encode_gauge(used.unwrap_or(&0.0))?;
        }
        self.encode_part(out, LEADER_GAUGES, |status| status.leader.as_ref())?;
        self.encode_part(out, STORE_GAUGES, |status| status.store.as_ref())
    }

    /// The gauges of a part of the status that only some replicas have.
    fn encode_part<T>(
        &self,
        out: &mut DescriptorEncoder,
        gauges: Table<T, f64>,
        part: fn(&ReplicaStatus) -> Option<&T>,
    ) -> fmt::Result {
        for (name, help, read) in gauges {
            let mut metric = gauge(out, name, help)?;
            for status in self.survey.up() {
                let Some(part) = part(status) else { continue };
                metric.encode_family(&labels(status.node))?.encode_gauge(&read(part))?;
            }
        }
        Ok(())
    }

    fn encode_counters(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        for (name, help, read) in COUNTERS {
            let mut metric = out.encode_descriptor(name, help, None, MetricType::Counter)?;
            for status in self.survey.up() {
                let count = ConstCounter::new(read(&status.counters));
                count.encode(metric.encode_family(&labels(status.node))?)?;
            }
        }
        let help = "Instant requests moved to fast, by the cap that did it";
        let mut metric = out.encode_descriptor("downgraded", help, None, MetricType::Counter)?;
        for status in self.survey.up() {
            for (cap, count) in Cap::ALL.into_iter().zip(status.counters.downgraded) {
                let labels = (labels(status.node), [("cap", cap.name())]);
                ConstCounter::new(count).encode(metric.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }

    fn encode_latency(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let help = "From a transfer's arrival at its leader to its acknowledgment, by tier given";
        let mut metric =
            out.encode_descriptor("latency_seconds", help, None, MetricType::Histogram)?;
        for status in self.survey.up().filter(|status| status.counters.elections_won > 0) {
            for (tier, latency) in Tier::ALL.into_iter().zip(&status.counters.latency) {
                let buckets: Vec<_> =
                    bounds_s().chain([f64::INFINITY]).zip(latency.buckets).collect();
                let sum_s = latency.sum_us as f64 / 1e6;
                metric
                    .encode_family(&(labels(status.node), [("tier", tier.name())]))?
                    .encode_histogram::<NoLabelSet>(sum_s, latency.count(), &buckets, None)?;
            }
        }
        Ok(())
    }

    /// Each limit is the loosest that any replica on this machine goes by.
    fn encode_caps(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let shards = self.cluster.shard_count();
        for (name, help, read) in LIMITS {
            let limits = self.survey.up().map(|status| read(&status.settings, shards));
            limits
                .max()
                .iter()
                .try_for_each(|limit| gauge(out, name, help)?.encode_gauge(limit))?;
        }
        gauge(out, "shards", "How many shards the cluster has")?.encode_gauge(&u32::from(shards))
    }

    fn encode_checkpoint(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let Some(last) = &self.survey.checkpoint else { return Ok(()) };
        let terms = [
            (
                "checkpoint_balanced",
                "1 if it adds up, and nothing unbacked is overdue",
                last.balanced.into(),
            ),
            ("checkpoint_issued", "Issued less redeemed", last.issued.0 as f64),
            ("checkpoint_final", "The sum of all final balances", last.r#final.0 as f64),
            ("checkpoint_escrow", "The sum of the receipts in flight", last.escrow.0 as f64),
            ("checkpoint_timestamp_seconds", "When it was cut", last.at_ms as f64 / 1e3),
        ];
        let if_known = [
            ("checkpoint_pending", "The sum of all pending value", last.pending),
            (
                "checkpoint_backing",
                "Escrow, and acknowledged debits not yet committed",
                last.backing,
            ),
            ("checkpoint_unbacked", "Shown as pending, with no debit behind it", last.unbacked),
        ];
        let known =
            if_known.into_iter().filter_map(|(name, help, sum)| Some((name, help, sum?.0 as f64)));
        (terms.into_iter().chain(known))
            .try_for_each(|(name, help, term)| gauge(out, name, help)?.encode_gauge(&term))
    }
}

fn gauge<'a>(
    out: &'a mut DescriptorEncoder,
    name: &'a str,
    help: &str,
) -> Result<MetricEncoder<'a>, fmt::Error> {
    out.encode_descriptor(name, help, None, MetricType::Gauge)
}

fn labels(node: Node) -> [(&'static str, u16); 2] {
    [("shard", node.shard), ("seat", node.seat.into())]
}
