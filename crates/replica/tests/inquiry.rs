//! What it takes for every shard to hear every other at a start, counted in connections.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_ledger::{Books, MemoryArchive};
use tollgate_replica::{Boot, Output, Replica};
use tollgate_wire::{Cluster, Node, Placement, Role, Settings, Shard};

const SHARDS: u16 = 32;
const PAIRS_OF_SHARDS: usize = SHARDS as usize * (SHARDS as usize - 1) / 2;

fn cluster(shards: u16, seats: usize) -> Cluster {
    Cluster {
        id: "ours".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard::new(vec![Placement::first("m", 1); seats]); shards.into()],
    }
}

fn found(cluster: &Arc<Cluster>, node: Node, now: Instant) -> (Node, Replica<MemoryArchive>) {
    let (snapshot, books) = (Position::default(), Books::new(node.shard, cluster.shard_count()));
    let recovered = Recovered::new(Disk::Founding, snapshot);
    let entropy = blake3::hash(node.to_string().as_bytes()).into();
    let boot = Boot { cluster: cluster.clone(), node, books, snapshot, recovered, entropy };
    (node, Replica::new(boot, MemoryArchive::default(), now))
}

/// Founds a cluster in which messages between shards take `delay`. Returns how many pairs of replicas
/// of different shards had to connect before every replica had joined.
fn connections_of_a_first_start(delay: Duration) -> usize {
    let (cluster, start) = (Arc::new(cluster(SHARDS, 5)), Instant::now());
    let mut replicas = BTreeMap::from_iter(cluster.nodes().map(|it| found(&cluster, it, start)));
    let (mut near, mut far, mut pairs) = (Vec::new(), VecDeque::new(), BTreeSet::new());
    for now in (0..1_000).map(|step| start + step * Duration::from_millis(10)) {
        let mut is_done = true;
        for (&from, replica) in &mut replicas {
            let mut out = Output::default();
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            let is_joining = replica.status(now).role == Role::Rejoining;
            is_done &= !is_joining;
            for (to, message) in out.peers {
                if to.shard == from.shard {
                    near.push((now, from, to, message));
                } else {
                    pairs.extend(is_joining.then_some((from.min(to), from.max(to))));
                    far.push_back((now + delay, from, to, message));
                }
            }
        }
        if is_done {
            return pairs.len();
        }
        let arrived = std::iter::from_fn(|| far.pop_front_if(|(at, ..)| *at <= now));
        for (_, from, to, message) in near.drain(..).chain(arrived) {
            replicas.get_mut(&to).unwrap().handle_peer(now, from, message);
        }
    }
    panic!("not every replica has joined within 10 s");
}

#[test]
fn a_first_start_takes_one_connection_for_each_pair_of_shards() {
    assert_eq!(connections_of_a_first_start(Duration::ZERO), PAIRS_OF_SHARDS);
}

/// There are 25 pairs of replicas for each pair of shards.
#[test]
fn and_few_more_if_the_answers_are_slow() {
    let connections = connections_of_a_first_start(Duration::from_secs(1));
    assert!(connections <= 3 * PAIRS_OF_SHARDS, "{connections}");
}

/// A cluster of which every replica's writes are kept, so that it can lose power.
struct Durable {
    cluster: Arc<Cluster>,
    now: Instant,
    replicas: BTreeMap<Node, Replica<MemoryArchive>>,
    disks: BTreeMap<Node, Recovered>,
}

impl Durable {
    fn new() -> Self {
        let (cluster, now) = (Arc::new(cluster(SHARDS, 5)), Instant::now());
        let replicas = cluster.nodes().map(|it| found(&cluster, it, now)).collect();
        let mut it = Self { cluster, now, replicas, disks: BTreeMap::new() };
        it.run(100);
        it
    }

    /// Seat 4 of every shard does not return from the power cut.
    fn after_a_power_cut() -> Self {
        let mut it = Self::new();
        it.replicas.clear();
        for (node, recovered) in it.disks.clone().into_iter().filter(|(node, _)| node.seat < 4) {
            let (cluster, books) = (it.cluster.clone(), Books::new(node.shard, SHARDS));
            let entropy = blake3::hash(format!("{node} again").as_bytes()).into();
            let boot =
                Boot { cluster, node, books, snapshot: Position::default(), recovered, entropy };
            it.replicas.insert(node, Replica::new(boot, MemoryArchive::default(), it.now));
        }
        it
    }

    /// Takes steps of 10 ms, and gives the pairs of replicas of different shards that have talked.
    fn run(&mut self, steps: u32) -> BTreeSet<(Node, Node)> {
        let (mut pairs, mut messages) = (BTreeSet::new(), Vec::new());
        for _ in 0..steps {
            self.now += Duration::from_millis(10);
            for (&from, replica) in &mut self.replicas {
                let mut out = Output::default();
                replica.poll(self.now, 0, &mut out);
                let empty = || Recovered::new(Disk::Intact, Position::default());
                let disk = self.disks.entry(from).or_insert_with(empty);
                for write in out.writes {
                    replica.handle_synced(write.number);
                    write.records.into_iter().for_each(|record| disk.replay(record));
                }
                messages.extend(out.peers.into_iter().map(|(to, message)| (from, to, message)));
            }
            for (from, to, message) in messages.drain(..) {
                pairs.extend((from.shard != to.shard).then_some((from.min(to), from.max(to))));
                if let Some(replica) = self.replicas.get_mut(&to) {
                    replica.handle_peer(self.now, from, message);
                }
            }
        }
        pairs
    }
}

#[test]
fn a_leader_that_no_other_answers_at_once_does_not_try_all_their_seats() {
    let mut it = Durable::new();
    it.replicas.retain(|node, _| node.shard == 0 && node.seat > 0);
    let connections = it.run(100).len();
    assert!(it.replicas.values().any(Replica::is_leader));
    assert!(connections <= 2 * usize::from(SHARDS), "{connections}");
}

/// Bug 323. While a peer was late, each replica connected to every replica of every other shard.
#[test]
fn a_return_from_a_power_cut_takes_no_more_although_some_replicas_are_late() {
    let connections = Durable::after_a_power_cut().run(300).len();
    assert!(connections <= PAIRS_OF_SHARDS, "{connections}");
}

#[test]
fn but_a_disk_is_trusted_on_an_operators_word_only_after_every_replica_has_been_asked() {
    let (mut it, own) = (Durable::after_a_power_cut(), Node { shard: 0, seat: 0 });
    it.run(300);
    it.replicas.get_mut(&own).unwrap().vouch_for_disk();
    let asked = it.run(190).into_iter().filter(|pair| pair.0 == own).count();
    let role = |it: &Durable| it.replicas[&own].status(it.now).role;
    assert_eq!((asked, role(&it)), (5 * usize::from(SHARDS - 1), Role::Rejoining));
    it.run(30);
    assert_ne!(role(&it), Role::Rejoining);
}

/// Whether shard 0 takes the word of the three first holders of shard 1, which have met and then lose touch.
/// Only the last of them hears that the `moved` seats have other holders, which are away.
fn believes_the_first_holders(moved: &[u8]) -> bool {
    let (old, start) = (Arc::new(cluster(2, 3)), Instant::now());
    let mut new = cluster(2, 3);
    moved.iter().for_each(|&seat| new.move_seat(Node { shard: 1, seat }, "m", 2, &[0; 32]));
    let mut replicas = BTreeMap::from_iter(old.nodes().map(|node| found(&old, node, start)));
    let (mut messages, parting) = (Vec::new(), start + Duration::from_secs(1));
    (0..1_100).map(|step| start + step * Duration::from_millis(10)).any(|now| {
        if now == parting {
            let last = replicas.get_mut(&Node { shard: 1, seat: 2 }).unwrap();
            last.adopt_cluster(now, &Arc::new(new.clone()), new.digest());
        }
        for (&from, replica) in &mut replicas {
            let mut out = Output::default();
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            messages.extend(out.peers.into_iter().map(|(to, message)| (from, to, message)));
        }
        let passes = |from: Node, to: Node| match now < parting {
            true => from.shard == to.shard,
            false => from.shard + to.shard < 2,
        };
        for (from, to, message) in messages.drain(..).filter(|it| passes(it.0, it.1)) {
            replicas.get_mut(&to).unwrap().handle_peer(now, from, message);
        }
        replicas[&Node { shard: 0, seat: 0 }].status(now).role != Role::Rejoining
    })
}

/// The new holders are a majority, and may have committed what none of these three has heard of.
#[test]
fn replicas_that_have_been_replaced_do_not_answer_for_their_seats() {
    assert!(believes_the_first_holders(&[]));
    assert!(!believes_the_first_holders(&[0, 1]));
}

/// Founds 64 shards, between which only what `passes` arrives. Returns how long it takes every replica to join.
fn time_of_a_first_start(passes: impl Fn(Node, Node) -> bool) -> Duration {
    time_until(|roles| !roles.contains(&Role::Rejoining), passes)
}

fn time_until(is_done: impl Fn(&[Role]) -> bool, passes: impl Fn(Node, Node) -> bool) -> Duration {
    let (cluster, start) = (Arc::new(cluster(64, 5)), Instant::now());
    let mut replicas = BTreeMap::from_iter(cluster.nodes().map(|it| found(&cluster, it, start)));
    let mut messages = Vec::new();
    let has_ended = |&time: &Duration| {
        let now = start + time;
        for (&from, replica) in &mut replicas {
            let mut out = Output::default();
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            messages.extend(out.peers.into_iter().map(|(to, message)| (from, to, message)));
        }
        for (from, to, message) in messages.drain(..) {
            if from.shard == to.shard || passes(from, to) {
                replicas.get_mut(&to).unwrap().handle_peer(now, from, message);
            }
        }
        is_done(&Vec::from_iter(replicas.values().map(|replica| replica.status(now).role)))
    };
    let mut times = (0..3_000).map(|step| step * Duration::from_millis(10));
    times.find(has_ended).expect("it ends within 30 s")
}

#[test]
fn every_shard_is_heard_soon_although_two_replicas_of_each_reach_no_other() {
    let has_paths = |node: Node| (node.shard + u16::from(node.seat)) % 5 >= 2;
    let time = time_of_a_first_start(|from, to| has_paths(from) && has_paths(to));
    assert!(time < Duration::from_secs(6), "{time:?}");
}

/// Bug 136. Each round of the reconciliation used to search for the paths again.
#[test]
fn and_every_shard_then_serves_within_10_s() {
    let has_paths = |node: Node| (node.shard + u16::from(node.seat)) % 5 <= 2;
    let time = time_until(do_all_serve, |from, to| has_paths(from) && has_paths(to));
    assert!(time < Duration::from_secs(10), "{time:?}");
}

/// Bug 136. Each shard has to find the only path to each other one.
#[test]
fn every_shard_is_heard_within_10_s_although_only_one_replica_of_each_reaches_the_others() {
    let has_paths = |node: Node| (node.shard + u16::from(node.seat)).is_multiple_of(5);
    let time = time_of_a_first_start(|from, to| has_paths(from) && has_paths(to));
    assert!(time < Duration::from_secs(10), "the search took {time:?}");
}

#[test]
fn and_every_shard_serves_within_10_s_then_too() {
    let has_paths = |node: Node| (node.shard + u16::from(node.seat)).is_multiple_of(5);
    let time = time_until(do_all_serve, |from, to| has_paths(from) && has_paths(to));
    assert!(time < Duration::from_secs(10), "{time:?}");
}

/// What is open of bug 136. Answers come back by another path only after a wait that grows with the cluster.
#[test]
#[should_panic(expected = "the search took")]
fn every_shard_is_heard_within_10_s_although_the_paths_between_two_are_all_one_way() {
    let passes = |from: Node, to: Node| match (from.shard, to.shard) {
        (0, 1) => from.seat == 2,
        (1, 0) => to.seat != 2,
        _ => true,
    };
    let steps = Cell::new(0);
    let is_late = || steps.replace(steps.get() + 1) == 1_000;
    let time = time_until(|roles| is_late() || !roles.contains(&Role::Rejoining), passes);
    assert!(time < Duration::from_secs(10), "the search took over {time:?}");
}

fn do_all_serve(roles: &[Role]) -> bool {
    roles.iter().filter(|&&it| it == Role::Leader).count() == 64
}

/// Founds a large cluster whose replicas are loaded one after another over `loading`. Messages for one
/// that is not there yet are lost. Returns how long after that every leader has all its links.
fn time_after_loading(loading: Duration) -> Duration {
    const SHARDS: u16 = 100;
    let (cluster, start) = (Arc::new(cluster(SHARDS, 5)), Instant::now());
    let mut unloaded = Vec::from_iter(cluster.nodes());
    unloaded.sort_by_key(|node| std::cmp::Reverse((node.seat != 0, node.shard)));
    let (mut replicas, gap) = (BTreeMap::new(), loading / unloaded.len() as u32);
    for age in (0..5_000).map(|step| step * Duration::from_millis(5)) {
        let (now, mut messages) = (start + age, Vec::new());
        while let Some(node) = unloaded.pop_if(|_| age >= gap * replicas.len() as u32) {
            replicas.extend([found(&cluster, node, now)]);
        }
        for (&from, replica) in &mut replicas {
            let mut out = Output::default();
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            messages.extend(out.peers.into_iter().map(|(to, message)| (from, to, message)));
        }
        for (from, to, message) in messages {
            if let Some(replica) = replicas.get_mut(&to) {
                replica.handle_peer(now, from, message);
            }
        }
        let leaders = Vec::from_iter(replicas.values().filter_map(|it| it.status(now).leader));
        if leaders.iter().filter(|it| it.links_down.is_empty()).count() == SHARDS.into() {
            return age - loading;
        }
    }
    panic!("it does not start");
}

#[test]
fn questions_for_replicas_that_are_still_loading_hold_a_first_start_up_only_briefly() {
    let time = time_after_loading(Duration::from_millis(400));
    assert!(time < Duration::from_secs(1), "{time:?}");
}

/// The early follow-ups are used up by then. The seats of a shard must not wait for each other's repeats.
#[test]
fn and_for_one_pause_if_the_loading_takes_long() {
    let time = time_after_loading(Duration::from_millis(2_500));
    assert!(time < Duration::from_secs(2), "{time:?}");
}
