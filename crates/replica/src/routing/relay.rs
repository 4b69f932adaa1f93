//! What every replica does for routing, whether or not it leads: it checks messages, and passes them on.

use std::collections::BTreeMap;

use tollgate_ledger::{ShardId, Term};
use tollgate_wire::{Cluster, Node};

use super::{Discovery, Payload, Route, RoutingMessage};
use crate::{PeerMessage, message::Body};

/// A valid message that is meant for this replica, or for whoever leads its shard.
#[derive(Debug)]
pub(crate) enum Arrival {
    /// Its path ends with this replica.
    Discovery(Discovery),
    Payload(Payload),
    Ping,
}

pub(crate) struct Relay {
    node: Node,
    /// By origin and target: the latest flood that has been passed on.
    seen: BTreeMap<(Node, ShardId), (Term, u64)>,
}

impl Relay {
    pub fn new(node: Node) -> Self {
        Self { node, seen: BTreeMap::new() }
    }

    /// Takes a message from the replica `from`, which the network has authenticated. If it has
    /// arrived, returns it with the leader that first sent it.
    pub fn handle(
        &mut self,
        cluster: &Cluster,
        from: Node,
        message: RoutingMessage,
        out: &mut Vec<(Node, PeerMessage)>,
    ) -> Option<(Node, Arrival)> {
        match message {
            RoutingMessage::Discovery(discovery) => self.spread(cluster, from, discovery, out),
            RoutingMessage::Routed(route, payload) => {
                self.forward(cluster, from, route, payload, out)
            }
            RoutingMessage::Ping => {
                (from.shard != self.node.shard).then_some((from, Arrival::Ping))
            }
        }
    }

    fn spread(
        &mut self,
        cluster: &Cluster,
        from: Node,
        mut discovery: Discovery,
        out: &mut Vec<(Node, PeerMessage)>,
    ) -> Option<(Node, Arrival)> {
        let (&origin, &sender) = (discovery.path.0.first()?, discovery.path.0.last()?);
        discovery.path.0.push(self.node);
        let is_valid = sender == from
            && discovery.target < cluster.shard_count()
            && discovery.path.stays_within(cluster, [origin.shard, discovery.target]);
        if !is_valid || self.seen.get(&(origin, discovery.target)) >= Some(&discovery.id) {
            return None;
        }
        self.seen.insert((origin, discovery.target), discovery.id);
        // A leader passes it on too, since it may have been replaced without knowing it.
        flood(cluster, &discovery, out);
        (discovery.target == self.node.shard).then_some((origin, Arrival::Discovery(discovery)))
    }

    fn forward(
        &self,
        cluster: &Cluster,
        from: Node,
        route: Route,
        payload: Payload,
        out: &mut Vec<(Node, PeerMessage)>,
    ) -> Option<(Node, Arrival)> {
        let (origin, _) = route.ends(cluster)?;
        let last_hop = route.0.windows(2).position(|hop| hop == [from, self.node])?;
        let Some(&next) = route.0.get(last_hop + 2) else {
            return Some((origin, Arrival::Payload(payload)));
        };
        out.push((next, Body::Routing(RoutingMessage::Routed(route, payload)).into()));
        None
    }
}

/// Sends a discovery to each replica of its two shards that it has not passed.
pub(super) fn flood(cluster: &Cluster, discovery: &Discovery, out: &mut Vec<(Node, PeerMessage)>) {
    let Route(path) = &discovery.path;
    for shard in [discovery.target, path[0].shard] {
        let replicas = (0..cluster.seat_count()).map(|seat| Node { shard, seat });
        for node in replicas.filter(|node| !path.contains(node)) {
            out.push((node, Body::Routing(RoutingMessage::Discovery(discovery.clone())).into()));
        }
    }
}
