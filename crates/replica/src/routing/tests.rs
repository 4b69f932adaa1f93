//! Who may relay what, and what routing costs. The simulator's stories show routes at work.

use std::time::{Duration, Instant};

use tollgate_wire::{Placement, Settings, Shard};

use super::*;
use crate::{PeerMessage, message::Body};

fn cluster(shards: usize) -> Cluster {
    let seat = Placement::first("m", 1);
    Cluster {
        id: "ours".into(),
        revision: 1,
        dev: false,
        root_token_hash: None,
        restored_from: None,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard { seats: vec![seat; 5] }; shards],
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
    let routed = |names| RoutingMessage::Routed(route(names), Payload::Link(LinkMessage::Knock(1)));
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
        let reply = Discovery { target: 0, id: (1, 1), path, step, cluster: None };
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
    let request = Discovery { target: 0, id: (1, 1), path, step, cluster: None };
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
