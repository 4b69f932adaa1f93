//! Who may relay what, and what routing costs. The simulator's stories show routes at work.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_ledger::{Books, MemoryArchive};
use tollgate_wire::{Placement, Settings, Shard};

use super::*;
use crate::{Boot, Output, PeerMessage, Replica, message::Body, recovery::Recovery};

pub(crate) fn cluster(shards: usize) -> Cluster {
    let seat = Placement::first("m", 1);
    Cluster {
        id: "ours".into(),
        revision: 1,
        dev: false,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard::new(vec![seat; 5]); shards],
    }
}

fn node(name: &str) -> Node {
    name.parse().unwrap()
}

fn route(names: &str) -> Route {
    Route(names.split_whitespace().map(node).collect())
}

/// Whether the replica `to` heeds a message from `from`, by taking it or by passing it on.
fn is_heeded(from: &str, to: &str, message: RoutingMessage) -> bool {
    let mut out = Vec::new();
    let arrival = Relay::new(node(to)).handle(&cluster(3), node(from), message, &mut out);
    arrival.is_some() || !out.is_empty()
}

#[test]
fn only_the_replicas_of_its_two_shards_can_relay_a_link() {
    let routed =
        |names| RoutingMessage::Routed(route(names), Payload::Link(LinkMessage::Hello(1, None)));
    assert!(is_heeded("0.0", "0.1", routed("0.0 0.1 1.2 1.0")));
    assert!(is_heeded("1.2", "1.0", routed("0.0 0.1 1.2 1.0")));
    for (from, to, names, flaw) in [
        ("2.0", "1.0", "0.0 2.0 1.0", "a third shard relays"),
        ("2.0", "1.0", "0.0 0.1 1.0", "a third shard poses as a relay"),
        ("2.0", "0.1", "0.0 2.0 0.1 1.0", "a third shard has a relay speak for it"),
        ("0.1", "1.0", "2.0 0.1 1.0", "a shard speaks for another"),
        ("0.2", "1.0", "0.0 0.1 1.0", "the sender is not on the route"),
        ("0.1", "1.0", "1.1 0.1 1.0", "a shard speaks for the receiver's own"),
        ("0.1", "1.0", "0.9 0.1 1.0", "there is no such replica"),
        ("0.0", "0.1", "0.0 0.1 0.0 0.1 1.0", "it goes round in a circle"),
        ("0.0", "0.1", "", "it is empty"),
    ] {
        assert!(!is_heeded(from, to, routed(names)), "{flaw}");
    }
}

#[test]
fn only_the_replicas_of_its_two_shards_can_spread_a_discovery() {
    let request = |target, names| {
        let (id, path) = ((1, 1), route(names));
        RoutingMessage::Discovery(Discovery {
            target,
            id,
            path,
            step: Step::Request,
            digest: 0,
            cluster: None,
        })
    };
    assert!(is_heeded("0.1", "1.0", request(1, "0.0 0.1")));
    for (from, to, target, names) in [
        ("2.0", "1.0", 1, "0.0 2.0"),
        ("2.0", "1.0", 1, "0.0 0.1"),
        ("0.1", "2.0", 1, "0.0 0.1"),
        ("0.1", "0.2", 0, "0.0 0.1"),
        ("0.1", "0.2", 9, "0.0 0.1"),
        ("0.1", "1.0", 1, ""),
    ] {
        assert!(!is_heeded(from, to, request(target, names)), "{names} from {from} to {to}");
    }
}

#[test]
fn a_leader_takes_no_route_through_a_third_shard() {
    let (now, origin) = (Instant::now(), node("1.0"));
    for (names, is_taken) in [("0.0 0.1 1.0", true), ("0.0 2.1 1.0", false), ("0.0", false)] {
        let mut table = RouteTable::new(now, node("0.0"), 1);
        let (path, step) = (route("1.0 0.0"), Step::Reply(route(names)));
        let reply = Discovery { target: 0, id: (1, 1), path, step, digest: 0, cluster: None };
        table.handle_discovery(now, &cluster(3), origin, reply, &mut Vec::new());
        assert_eq!(table.is_relayed(origin), is_taken, "{names}");
    }
}

/// The target of each request that a leader among 64 shards makes in ten seconds.
fn requests(peer: fn(ShardId) -> Peer) -> Vec<ShardId> {
    let (start, cluster, mut out) = (Instant::now(), cluster(64), Vec::new());
    let mut table = RouteTable::new(start, node("0.0"), 1);
    for ms in 0..10_000 {
        table.poll(start + Duration::from_millis(ms), &cluster, peer, &mut out);
    }
    assert!(out.iter().all(|(_, message)| matches!(message.0, Body::Routing(_))));
    out.iter().filter(|(to, _)| to.shard != 0 && to.seat == 0).map(|(to, _)| to.shard).collect()
}

#[test]
fn live_links_cost_nothing() {
    let live = |shard| Peer { leader: Some(Node { shard, seat: 0 }), has_escrow: true };
    assert_eq!(requests(live), []);
}

#[test]
fn a_leader_that_has_lost_every_link_looks_for_each_in_turn() {
    let requests = requests(|_| Peer { leader: None, has_escrow: true });
    assert_eq!(requests[..63], Vec::from_iter(1..64));
    assert_eq!(requests.len(), 9 * 16, "sixteen a second, from the second second on");
}

#[test]
fn a_reply_is_repeated_for_a_while_if_the_link_stays_down() {
    let (start, cluster, mut out) = (Instant::now(), cluster(2), Vec::new());
    let mut table = RouteTable::new(start, node("0.0"), 1);
    let (path, step) = (route("1.0 1.1 0.0"), Step::Request);
    let request = Discovery { target: 0, id: (1, 1), path, step, digest: 0, cluster: None };
    table.handle_discovery(start, &cluster, node("1.0"), request, &mut out);
    for ms in 1..10_000 {
        let down = |_| Peer { leader: None, has_escrow: false };
        table.poll(start + Duration::from_millis(ms), &cluster, down, &mut out);
    }
    let replies = out.iter().filter(|(to, PeerMessage(body))| {
        *to == node("1.0")
            && matches!(body, Body::Routing(RoutingMessage::Discovery(it)) if matches!(it.step, Step::Reply(_)))
    });
    assert_eq!(replies.count(), 1 + 3 * 4);
}

/// A cluster of 256 shards, one of whose seats has moved.
fn large_cluster_after_a_move() -> Cluster {
    let mut cluster = cluster(256);
    cluster.move_seat(node("0.4"), "n", 1, &[0; 32]);
    cluster
}

/// The bytes that shards 0 and 1 send in ten seconds, while their link is down and escrow waits.
/// Seat 0 leads each. Only the messages for which `arrives` holds are delivered.
fn bytes_sent(cluster: &Cluster, arrives: fn(Node, Node) -> bool) -> usize {
    let (start, leaders) = (Instant::now(), [node("0.0"), node("1.0")]);
    let mut tables = leaders.map(|leader| RouteTable::new(start, leader, 1));
    let mut relays = Vec::from_iter(cluster.nodes().take(10).map(Relay::new));
    let (mut network, mut bytes) = (VecDeque::new(), Vec::new());
    for now in (0..40).map(|review| start + review * Duration::from_millis(250)) {
        for (table, leader) in tables.iter_mut().zip(leaders) {
            let (mut out, is_relayed) = (Vec::new(), table.relayed().count() > 0);
            let peer = |shard| Peer {
                leader: (shard > 1 || is_relayed).then_some(Node { shard, seat: 0 }),
                has_escrow: true,
            };
            table.poll(now, cluster, peer, &mut out);
            network.extend(out.into_iter().map(|sent| (leader, sent)));
        }
        while let Some((from, (to, message))) = network.pop_front() {
            tollgate_ledger::encode(&message, &mut bytes);
            let PeerMessage(Body::Routing(message)) = message else { panic!("{message:?}") };
            if !arrives(from, to) {
                continue;
            }
            let (shard, mut out) = (usize::from(to.shard), Vec::new());
            let relay = &mut relays[shard * 5 + usize::from(to.seat)];
            let arrival = relay.handle(cluster, from, message, &mut out);
            if let (0, Some((origin, Arrival::Discovery(discovery)))) = (to.seat, arrival) {
                tables[shard].handle_discovery(now, cluster, origin, discovery, &mut out);
            }
            network.extend(out.into_iter().map(|sent| (to, sent)));
        }
    }
    bytes.len()
}

#[test]
fn the_bytes_of_a_discovery_do_not_grow_with_the_cluster() {
    let bytes = bytes_sent(&large_cluster_after_a_move(), |from, to| from.seat + to.seat > 0);
    assert!((5_000..25_000).contains(&bytes), "{bytes} bytes");
}

#[test]
fn a_shard_that_never_answers_is_sent_the_cluster_file_seldom_and_only_after_a_move() {
    let stays_in_its_shard = |from: Node, to: Node| from.shard == to.shard;
    let bytes = bytes_sent(&cluster(256), stays_in_its_shard);
    assert!(bytes < 25_000, "{bytes} bytes");

    let (cluster, mut file) = (large_cluster_after_a_move(), Vec::new());
    tollgate_ledger::encode(&cluster, &mut file);
    // Each leader's flood makes 41 messages, and has the file after 2, 5 and 8 seconds.
    let files = (bytes_sent(&cluster, stays_in_its_shard) - bytes) / file.len();
    assert_eq!(files, 2 * 41 * 3);
}

#[test]
fn a_large_cluster_floods_for_no_idle_link_while_others_are_still_coming_up() {
    let (start, cluster) = (Instant::now(), cluster(256));
    let mut table = RouteTable::new(start, node("0.0"), 1);
    let first_flood = (0..60).find(|&second| {
        let is_up = |shard| shard <= second.min(20);
        let peer = |shard| Peer {
            leader: is_up(shard).then_some(Node { shard, seat: 0 }),
            has_escrow: false,
        };
        let mut sent = Vec::new();
        table.poll(start + Duration::from_secs(second.into()), &cluster, peer, &mut sent);
        !sent.is_empty()
    });
    assert_eq!(first_flood, Some(25));
}

/// Bug 557.
#[test]
fn after_a_doubling_a_large_cluster_floods_for_no_link_at_all_while_others_are_still_coming_up() {
    let first_flood = |shards| {
        let (start, cluster) = (Instant::now(), cluster(shards));
        let (mut table, mut recovery) =
            (RouteTable::new(start, node("0.0"), 1), Recovery::default());
        recovery.note_doubling(start, shards);
        (0..60).find(|&second| {
            let (now, mut sent) = (start + Duration::from_secs(second.into()), Vec::new());
            let is_up = |shard| shard <= second.min(20);
            let peer = |shard| Peer {
                leader: is_up(shard).then_some(Node { shard, seat: 0 }),
                has_escrow: true,
            };
            table.is_settling = recovery.is_settling(now);
            table.poll(now, &cluster, peer, &mut sent);
            table.request_now(now, &cluster, || Some(63), &mut sent);
            !sent.is_empty()
        })
    };
    assert_eq!([64, 256, 512].map(first_flood), [0, 16, 25].map(Some));
}

#[test]
fn a_discovery_with_another_digest_starts_an_exchange_of_cluster_files() {
    for (theirs, is_exchanged) in [(cluster(256), false), (large_cluster_after_a_move(), true)] {
        let (now, leader, follower) = (Instant::now(), node("0.0"), node("1.1"));
        let (mut sent, mut target) = (Vec::new(), Some(1));
        let mut table = RouteTable::new(now, leader, 1);
        table.poll(now, &theirs, |_| Peer { leader: None, has_escrow: false }, &mut sent);
        table.request_now(now, &theirs, || target.take(), &mut sent);
        let (_, request) = sent.into_iter().find(|(to, _)| *to == follower).unwrap();

        let (books, snapshot) = (Books::new(1, 256), Position::default());
        let (cluster, recovered) = (cluster(256), Recovered::new(Disk::Founding, snapshot));
        let boot = Boot {
            cluster: cluster.into(),
            node: follower,
            books,
            snapshot,
            recovered,
            entropy: [0; 32],
        };
        let mut replica = Replica::new(boot, MemoryArchive::default(), now);
        let mut out = Output::default();
        replica.handle_peer(now, leader, request);
        replica.poll(now, 0, &mut out);
        let mut answers = out.peers.iter().filter(|(to, _)| *to == leader);
        assert_eq!(answers.any(|(_, it)| matches!(it.0, Body::ClusterDigest { .. })), is_exchanged);
    }
}
