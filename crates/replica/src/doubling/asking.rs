//! Before the pause: shard 0's leader asks every replica whether it is ready, and each prepares.
//!
//! A replica answers once it has saved a new snapshot, whose books its server keeps in memory. So the start
//! that follows the doubling copies and replays only the log since then. A round that was slow has left
//! much log behind its first answers, and is made again.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tollgate_wire::{Cluster, Node};

/// A round that takes longer is made again, up to so many in all.
const QUICK_ROUND: Duration = Duration::from_millis(500);
const ROUNDS_MAX: u8 = 4;
/// A snapshot only shortens the pause, so a replica answers without one after this long.
const PREPARING_MAX: Duration = Duration::from_secs(45);

/// One round of questions.
pub(super) struct Asking {
    /// Each answer repeats it.
    pub number: u64,
    pub plan: Box<Cluster>,
    /// When each replica that has yet to answer last showed a sign of life.
    pub unheard: BTreeMap<Node, Instant>,
    began_at: Instant,
    round: u8,
}

impl Asking {
    pub fn new(now: Instant, number: u64, cluster: &Cluster, plan: Box<Cluster>) -> Self {
        let unheard = cluster.nodes().map(|node| (node, now)).collect();
        Self { number, plan, unheard, began_at: now, round: 1 }
    }

    /// Whether every replica is ready. It may instead begin another round.
    pub fn poll(&mut self, now: Instant, cluster: &Cluster) -> bool {
        if self.unheard.is_empty() && now > self.began_at + QUICK_ROUND && self.round < ROUNDS_MAX {
            let next = Self::new(now, self.number.wrapping_add(1), cluster, self.plan.clone());
            *self = Self { round: self.round + 1, ..next };
        }
        self.unheard.is_empty()
    }

    /// A replica that has shown no sign of life for that long.
    pub fn silent(&self, now: Instant, patience: Duration) -> Option<Node> {
        self.unheard.iter().find(|(_, at)| now >= **at + patience).map(|(&node, _)| node)
    }
}

/// A replica's preparation for the last round that it has heard of.
#[derive(Default)]
pub(super) struct Preparing {
    /// The round's number, and when it was first asked.
    round: Option<(u64, Instant)>,
    pub wants_snapshot: bool,
}

impl Preparing {
    pub fn is_for(&self, number: u64) -> bool {
        self.round.is_some_and(|round| round.0 == number)
    }

    pub fn begin(&mut self, now: Instant, number: u64) {
        (self.round, self.wants_snapshot) = (Some((number, now)), true);
    }

    pub fn is_over(&self, now: Instant, has_snapshot_under_way: bool) -> bool {
        !(self.wants_snapshot || has_snapshot_under_way)
            || self.round.is_some_and(|(_, since)| now >= since + PREPARING_MAX)
    }
}
