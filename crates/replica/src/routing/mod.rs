//! Carrying a link around a dead network path between two healthy leaders.
//!
//! This is dynamic source routing (RFC 4728) among the replicas of the two shards. A leader whose
//! link has stayed down floods a route *request*, which lists the replicas that it passes. The other
//! leader floods a *reply* with that list, and the first floods a *confirmation* with the reply's.
//! Each then knows a route that works in its own direction, and sends its link's messages along it.
//! A link bears loss and reordering, so relays queue nothing and a route may change at any time.
//!
//! No leader moves, so one pair's trouble cannot spoil another's remedy. Nothing is sent while every
//! link is live.
//!
//! A relay gains no authority. Relays carry only cluster files, which any replica may pass on, and
//! link messages, which speak for a shard: their sender's seat is no more than a return address. A
//! replica takes them only from a replica of the two shards concerned. A replica of the sending shard
//! could always speak for that shard, and one of the receiving shard could always have written the
//! same credits into its log. A third shard has no part.

mod relay;
mod table;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, Term};
use tollgate_wire::{Cluster, Node};

pub(crate) use self::{
    relay::{Arrival, Relay},
    table::{Peer, RouteTable},
};
use tollgate_shard::LinkMessage;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RoutingMessage {
    Discovery(Discovery),
    /// For the last replica on the route, by way of the others.
    Routed(Route, Payload),
    /// Sent straight to a leader that is being reached through relays.
    Ping,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Link(LinkMessage),
    /// Your ping arrived, so you need no relays.
    Pong,
}

/// One flood among the replicas of two shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Discovery {
    /// The shard whose leader it is for.
    target: ShardId,
    /// The term of the leader that began it, and its number among that leader's floods.
    id: (Term, u64),
    /// The replicas that it has passed, starting with that leader.
    path: Route,
    step: Step,
    /// The digest of that leader's cluster file. The only way back may lead to a seat that has moved
    /// since the two shards last spoke, so a replica whose own file differs asks for this one.
    pub digest: u64,
    /// The file itself, in a request that follows an unanswered one. A path that works in only one
    /// direction can carry the digest, but not the question that it prompts.
    pub cluster: Option<Box<Cluster>>,
}

/// The last two carry the path that the step before them took.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Step {
    Request,
    Reply(Route),
    Confirmation(Route),
}

/// The replicas that a message passes, in order, including its sender and its receiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Route(Vec<Node>);

impl Route {
    /// Its sender and its receiver, unless it is not a valid route: one that leads from one shard to
    /// another, stays among the replicas of those two, and passes none of them twice.
    fn ends(&self, cluster: &Cluster) -> Option<(Node, Node)> {
        let (&first, &last) = (self.0.first()?, self.0.last()?);
        self.stays_within(cluster, [first.shard, last.shard]).then_some((first, last))
    }

    fn stays_within(&self, cluster: &Cluster, shards: [ShardId; 2]) -> bool {
        let is_allowed = |(place, &node): (usize, &Node)| {
            shards.contains(&node.shard)
                && cluster.placement(node).is_some()
                && !self.0[..place].contains(&node)
        };
        shards[0] != shards[1] && self.0.iter().enumerate().all(is_allowed)
    }

    fn has_relays(&self) -> bool {
        self.0.len() > 2
    }
}

impl std::fmt::Display for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0.iter().map(Node::to_string).collect::<Vec<_>>().join(" > "))
    }
}

#[cfg(test)]
pub(crate) mod tests;
