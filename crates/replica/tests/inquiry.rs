//! What it takes for every shard to hear every other at a start, counted in connections.

use std::{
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
