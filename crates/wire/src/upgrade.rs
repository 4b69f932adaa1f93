//! Finalizing an upgrade: what to do next, given what every replica says.
//!
//! 1. Every seat must answer, and speak the new version.
//! 2. Every shard commits that it accepts that version. Each replica that applies this raises its
//!    folder's format, which older programs refuse.
//! 3. Once every seat has done so, every shard commits that the version is active.
//!
//! Whoever finalizes keeps no state, so it can be interrupted, repeated, or run twice at once.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, Stage, Version, Versions};

use crate::{Cluster, Node, ReplicaStatus};

/// Ends the words with which a server turns away a caller of the wrong versions.
pub const GREETING_ADVICE: &str = "use the same release of Tollgate at both ends";

/// What a replica says of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionStatus {
    pub speaks: Versions,
    /// That of its books.
    pub stage: Stage,
    /// Some of its server's clients that have an older program, and the newest version of each.
    pub older_clients: Vec<(IpAddr, Version)>,
    /// See [`Books::last_event_of_19`](tollgate_ledger::Books::last_event_of_19).
    #[serde(default)]
    pub last_event_of_19: Option<u64>,
    /// See [`Books::ancestors`](tollgate_ledger::Books::ancestors).
    #[serde(default)]
    pub ancestors: Vec<tollgate_ledger::Ancestor>,
}

impl Default for VersionStatus {
    fn default() -> Self {
        Self {
            speaks: Versions::OURS,
            stage: Stage::default(),
            older_clients: Vec::new(),
            last_event_of_19: None,
            ancestors: Vec::new(),
        }
    }
}

/// Completes a sentence about a program that does not [fit](Versions::fit) this stage.
pub fn misfit(speaks: Versions, stage: Stage) -> String {
    let (age, version) = if speaks.newest < stage.accepted {
        ("old", stage.accepted)
    } else {
        ("new", stage.active)
    };
    format!("speaks {speaks}, and is too {age} for books at version {version}")
}

/// What a cluster's replicas have said of versions.
pub struct Survey<'a> {
    cluster: &'a Cluster,
    answers: BTreeMap<Node, &'a VersionStatus>,
}

/// What finalizing must do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Every shard has the newest version that this program or any replica speaks.
    Done,
    Refuse(BTreeSet<Obstacle>),
    /// Ask these shards to go to this stage.
    Order(Stage, Vec<ShardId>),
    /// These replicas have yet to apply what their shards have accepted.
    Await(Vec<Node>),
}

/// Why a machine keeps an upgrade from being finalized.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Obstacle {
    #[error("Machine {0} speaks {1}. Restart it with the new release.")]
    Unfit(String, Versions),
    #[error(
        "Machine {0} has replicas that do not answer, and may come back with an older release. \
         Start it with the new one, or `tollgate replace` it."
    )]
    Silent(String),
    #[error("A replica is moving to machine {0}. Wait until it has moved, or call that off.")]
    Joining(String),
}

impl<'a> Survey<'a> {
    pub fn new(cluster: &'a Cluster, answers: impl IntoIterator<Item = &'a ReplicaStatus>) -> Self {
        Self { cluster, answers: answers.into_iter().map(|it| (it.node, &it.versions)).collect() }
    }

    /// The furthest stage among a shard's replicas, if any has answered.
    pub fn stage_of(&self, shard: ShardId) -> Option<Stage> {
        let seats = Node { shard, seat: 0 }..=Node { shard, seat: u8::MAX };
        self.answers.range(seats).map(|(_, it)| it.stage).max()
    }

    /// The highest version that any shard has accepted, and the lowest that is active on any. They
    /// differ while an upgrade is half done.
    pub fn stage(&self) -> Option<Stage> {
        let stages = (0..self.cluster.shard_count()).filter_map(|shard| self.stage_of(shard));
        stages.reduce(|one, other| Stage {
            accepted: one.accepted.max(other.accepted),
            active: one.active.min(other.active),
        })
    }

    /// The version that finalizing leads to. An upgrade that is half done comes before the next.
    pub fn target(&self) -> Option<Version> {
        let Stage { accepted, active } = self.stage()?;
        let newest =
            self.answers.values().map(|it| it.speaks.newest).chain([Versions::OURS.newest]);
        Some(if active < accepted { accepted } else { newest.fold(accepted, Version::max) })
    }

    /// The clients that finalizing would turn away.
    pub fn older_clients(&self) -> BTreeSet<(IpAddr, Version)> {
        let (all, target) = (self.answers.values().flat_map(|it| &it.older_clients), self.target());
        all.copied().filter(|&(_, newest)| Some(newest) < target).collect()
    }

    pub fn next_step(&self) -> Step {
        let target = self.target().unwrap_or(Versions::OURS.newest);
        let short_of = |has_reached: fn(Stage) -> Version| {
            let is_short = |&shard: &_| self.stage_of(shard).map(has_reached) < Some(target);
            Vec::from_iter((0..self.cluster.shard_count()).filter(is_short))
        };
        let (unaccepted, inactive) = (short_of(|it| it.accepted), short_of(|it| it.active));
        if inactive.is_empty() {
            return Step::Done;
        }
        let obstacles = self.obstacles(target);
        let Some(Stage { active, .. }) = self.stage().filter(|_| obstacles.is_empty()) else {
            return Step::Refuse(obstacles);
        };
        if planted::bug("activate-shard-by-shard") && unaccepted.first() != inactive.first() {
            return Step::Order(Stage::at(target), inactive);
        }
        let late = self.answers.iter().filter(|(_, it)| it.stage.accepted < target);
        let late = Vec::from_iter(late.map(|(&node, _)| node));
        if !unaccepted.is_empty() {
            Step::Order(Stage { accepted: target, active }, unaccepted)
        } else if !late.is_empty() && !planted::bug("activate-before-every-seat") {
            Step::Await(late)
        } else {
            Step::Order(Stage::at(target), inactive)
        }
    }

    fn obstacles(&self, target: Version) -> BTreeSet<Obstacle> {
        let Self { cluster, answers } = self;
        let of_seat = |node| {
            let machine = cluster.placement(node)?.machine.clone();
            match answers.get(&node) {
                Some(it) if it.speaks.fit(Stage::at(target)) => None,
                Some(it) => Some(Obstacle::Unfit(machine, it.speaks)),
                None if planted::bug("finalize-without-silent-seat") => None,
                None => Some(Obstacle::Silent(machine)),
            }
        };
        let joiners = (0..cluster.shard_count()).filter_map(|shard| cluster.joining(shard));
        let joiners = joiners.map(|(_, to)| Obstacle::Joining(to.machine.clone()));
        cluster.nodes().filter_map(of_seat).chain(joiners).collect()
    }
}
