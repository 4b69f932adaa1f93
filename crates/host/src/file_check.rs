//! Hearing several machines before believing any, after a pause or a partition.
//!
//! A machine may have been removed while we were away, and its certificate is as good as before. So
//! the first message after a silence begins a file check: other machines are asked for their cluster
//! files, and what arrives meanwhile is held. Then their files are merged, and what came from a
//! machine that they have removed is dropped.
//!
//! If two machines each say that the other has been removed, at least one has been, and nothing tells
//! which. Neither is then heard until a third machine or an operator has ended that *dispute*.
//!
//! To the replicas this is only a network that is slow for a moment, and may lose a message. It ends
//! whether or not anybody answers, since the others may be down and the one that speaks a member.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_replica::PeerMessage;
use tollgate_wire::{Cluster, Introduction, Node};

/// A command that removes a machine gives up on a silent one no sooner.
const SILENCE_MIN: Duration = Duration::from_secs(2);
/// How often a machine is asked. Together the rounds last half a [`silence`].
const ROUNDS: u32 = 4;
/// As many as a replica can have peers, so that a process for each replica makes few new connections.
const MACHINES_PER_REPLICA: usize = 4;
const HELD_BYTES_MAX: usize = 4 << 20;

/// How long no other machine must have been heard for a file check to begin. Heartbeats come sooner.
pub(crate) fn silence(cluster: &Cluster) -> Duration {
    SILENCE_MIN.max(Duration::from_millis(cluster.settings.election_timeout_ms))
}

/// A message that waits for the end of a file check.
pub(crate) struct Held {
    pub from: Node,
    pub to: Node,
    pub message: Box<PeerMessage>,
    /// The cluster file by which its sender held the seat `from`.
    pub admitted_by: Arc<Cluster>,
}

pub(crate) struct FileCheck {
    /// Answers repeat it, since a socket may hold one from before the silence.
    pub number: u64,
    pub next_round_at: Instant,
    rounds: u32,
    /// The machines that have yet to answer, each with the seats to try in turn.
    awaited: BTreeMap<String, Vec<Node>>,
    /// For each machine whose file has news: that file.
    files: BTreeMap<String, Arc<Cluster>>,
    pub held: Vec<Held>,
    held_bytes: usize,
    /// The last for each seat. `up` may not show one again for a long time.
    pub newcomers: BTreeMap<Node, Introduction>,
}

impl FileCheck {
    /// Begins one for the `replicas` of a host on `machine`. Those who share their shards come first.
    pub fn new(
        now: Instant,
        number: u64,
        cluster: &Cluster,
        machine: &str,
        replicas: &[Node],
    ) -> Self {
        let shards = BTreeSet::from_iter(replicas.iter().map(|it| it.shard));
        let first = shards.first().copied().unwrap_or_default();
        let mut nodes = Vec::from_iter(cluster.nodes());
        nodes.sort_by_key(|it| (!shards.contains(&it.shard), it.shard.wrapping_sub(first)));
        let mut awaited = BTreeMap::<String, Vec<Node>>::new();
        for node in nodes {
            let name = &cluster.placement(node).expect("it has a seat").machine;
            if let Some(seats) = awaited.get_mut(name) {
                seats.push(node);
            } else if awaited.len() < MACHINES_PER_REPLICA * replicas.len()
                && name != machine
                && !cluster.has_removed(name)
            {
                awaited.insert(name.clone(), vec![node]);
            }
        }
        Self {
            number,
            next_round_at: now,
            rounds: 0,
            awaited,
            files: BTreeMap::new(),
            held: Vec::new(),
            held_bytes: 0,
            newcomers: BTreeMap::new(),
        }
    }

    /// Keeps a message, or loses it if there are too many.
    pub fn hold(&mut self, held: Held) {
        let mut bytes = Vec::new();
        tollgate_ledger::encode(&held.message, &mut bytes);
        let size = bytes.len() + size_of::<Held>() + size_of::<PeerMessage>();
        if self.held_bytes + size <= HELD_BYTES_MAX {
            self.held_bytes += size;
            self.held.push(held);
        }
    }

    /// A machine has answered, with its file if that differs from `ours`.
    pub fn note_answer(&mut self, machine: &str, theirs: Option<&Arc<Cluster>>, ours: &Cluster) {
        self.awaited.remove(machine);
        if let Some(theirs) = theirs.filter(|it| matches!(ours.updated_by(it), Ok(Some(_)))) {
            self.files.insert(machine.into(), theirs.clone());
        }
    }

    /// Drops the files of machines that are no longer believed. A removal may have become known by
    /// another way since they answered, and then those who know have no news and accuse nobody.
    pub fn retain_answers(&mut self, is_believed: impl Fn(&str) -> bool) {
        self.files.retain(|machine, _| is_believed(machine));
    }

    /// The seats to ask now, or none if it is over. Rounds are counted, so a stall uses up only one.
    pub fn poll(&mut self, now: Instant, cluster: &Cluster) -> Option<Vec<Node>> {
        let is_due = now >= self.next_round_at;
        if self.awaited.is_empty() || (is_due && self.rounds == ROUNDS) {
            return None;
        } else if !is_due {
            return Some(Vec::new());
        }
        let round = self.rounds as usize;
        self.rounds += 1;
        self.next_round_at = now + silence(cluster) / (2 * ROUNDS);
        Some(self.awaited.values().map(|seats| seats[round % seats.len()]).collect())
    }

    /// The pairs of machines of which each says that the other has been removed.
    pub fn disputes(&self) -> impl Iterator<Item = [String; 2]> {
        self.files.iter().flat_map(move |(one, file)| {
            let is_disputed = move |&(other, theirs): &(&String, &Arc<Cluster>)| {
                one < other && file.has_removed(other) && theirs.has_removed(one)
            };
            self.files.iter().filter(is_disputed).map(|(other, _)| [one.clone(), other.clone()])
        })
    }

    /// The files to merge. That of a machine which another has removed is left out, unless fewer
    /// have removed it than have removed that other: a removed machine can say the same of anyone.
    pub fn believed_files(&self) -> impl Iterator<Item = &Cluster> {
        let accusers = |name: &str| {
            let others = self.files.iter().filter(|(source, _)| *source != name);
            Vec::from_iter(others.filter(|(_, file)| file.has_removed(name)).map(|it| it.0))
        };
        let accusers = BTreeMap::from_iter(self.files.keys().map(|name| (name, accusers(name))));
        let is_believed = move |name: &String| {
            accusers[name].iter().all(|other| accusers[other].len() > accusers[name].len())
        };
        self.files.iter().filter(move |(name, _)| is_believed(name)).map(|(_, file)| &**file)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Machine, Placement, Shard};

    use super::*;

    const OURS: Node = Node { shard: 0, seat: 0 };

    /// Each shard is on three machines of its own, and ours is `m0`.
    fn cluster(shards: usize) -> Cluster {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [{ name = "m", host = "m", zone = "z", gateway_port = 1 }]
            shards = [{ seats = [{ machine = "m", port = 2 }] }]
        "#;
        let mut cluster: Cluster = file.parse().unwrap();
        let (machine, shard) = (cluster.machines.remove(0), cluster.shards.remove(0));
        for first in (0..3 * shards).step_by(3) {
            let names = [0, 1, 2].map(|seat| format!("m{}", first + seat));
            let seats = names.iter().map(|name| Placement::first(name, 2)).collect();
            cluster.shards.push(Shard { seats, ..shard.clone() });
            let named = |name: String| Machine { host: name.clone(), name, ..machine.clone() };
            cluster.machines.extend(names.map(named));
        }
        cluster
    }

    #[test]
    fn a_replica_asks_its_peers_and_few_others_and_gives_up_after_a_second() {
        let (cluster, began) = (cluster(100), Instant::now());
        let mut check = FileCheck::new(began, 1, &cluster, "m0", &[OURS]);
        let mut asked = BTreeSet::new();
        while let Some(seats) = check.poll(check.next_round_at, &cluster) {
            asked.extend(seats.iter().map(|it| (it.shard, it.seat)));
        }
        assert_eq!(asked, [(0, 1), (0, 2), (1, 0), (1, 1)].into());
        assert_eq!(check.next_round_at - began, Duration::from_secs(1));
    }

    #[test]
    fn what_is_held_is_bounded() {
        let cluster = Arc::new(cluster(100));
        let mut check = FileCheck::new(Instant::now(), 1, &cluster, "m0", &[OURS]);
        for _ in 0..100_000 {
            let message = Box::new(PeerMessage::file_check(1, 0));
            check.hold(Held { from: OURS, to: OURS, message, admitted_by: cluster.clone() });
        }
        assert!((1..HELD_BYTES_MAX / size_of::<PeerMessage>()).contains(&check.held.len()));
    }

    #[test]
    fn a_removed_machine_gains_nothing_by_removing_those_who_know() {
        let ours = cluster(2);
        let without = |names: &[&str]| {
            let mut file = ours.clone();
            for name in names {
                file.machine_versions.insert(name.to_string(), 1);
                let machine = file.machines.iter_mut().find(|it| it.name == *name).unwrap();
                machine.host = "removed.invalid".into();
            }
            Arc::new(file)
        };
        let (truth, lie) = (without(&["m2"]), without(&["m1", "m3"]));
        let mut check = FileCheck::new(Instant::now(), 1, &ours, "m0", &[OURS]);
        check.note_answer("m2", Some(&lie), &ours);
        check.note_answer("m1", Some(&truth), &ours);
        assert_eq!(check.believed_files().count(), 0, "it is one's word against the other's");
        check.note_answer("m3", Some(&truth), &ours);
        assert_eq!(Vec::from_iter(check.believed_files()), [&*truth, &*truth]);
    }
}
