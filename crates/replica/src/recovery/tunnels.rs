//! Two replicas of a shard that reach each other neither directly nor through a third meet by any other route.
//!
//! After a power cut every two of them must meet, or their shard's answers do not count and all shards wait.
//! So a replica that has long missed a peer floods a *search* among the replicas of its own shard and of one other.
//! The peer floods one back, which names the route that the first has taken, and a third names the way back.
//! Each then sends along its route what [consensus allows](tollgate_consensus::Output::detoured).
//!
//! Only the route differs: those messages name the processes at both ends, and consensus judges them.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Message;
use tollgate_ledger::{Archive, ShardId, VERSION_20};
use tollgate_wire::{Cluster, Node, Seat};

use super::{floods::Seen, inquiry::replicas};
use crate::{local::Local, message::Body, versioning::stage_of};

/// The pause between two searches. It is longer in a large cluster, whose start can starve a host.
const PAUSE: Duration = Duration::from_millis(500);
const PAUSE_PER_SHARD: Duration = Duration::from_millis(50);
/// The first search waits this much longer, since a silent peer is usually just late.
const FIRST_WAIT: Duration = Duration::from_millis(1_500);
/// A route is given up once so many searches in a row have failed to confirm it.
const PAUSES_PER_ROUTE: u32 = 3;
/// How many other shards are tried. A dead peer is sought for ever, which must not connect every two processes.
const HELPERS_MAX: usize = 8;
/// A search, its answer, and the answer to that.
const STEPS: u8 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Tunnel {
    Search(Search),
    /// For the last replica on the route, from the first.
    Cargo(Vec<Node>, Message),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Search {
    /// The replicas that this copy has passed, beginning with its author.
    passed: Vec<Node>,
    target: Seat,
    /// The other shard whose replicas pass it on.
    helper: ShardId,
    /// It differs for each search of each process.
    name: u64,
    step: u8,
    /// The route of the search that it answers. It is empty in the first step.
    found: Vec<Node>,
}

#[derive(Default)]
pub(crate) struct Tunnels {
    /// By the peer's seat.
    routes: BTreeMap<Seat, Route>,
    seen: Seen<u64>,
    begun: u64,
    /// When it last searched, and in how many turns it has.
    searched_at: Option<Instant>,
    turns: usize,
}

struct Route {
    nodes: Vec<Node>,
    helper: ShardId,
    confirmed_at: Instant,
}

impl Tunnels {
    /// Searches for the peers that consensus misses. There is no timer, since it then greets them at every heartbeat.
    pub fn poll(&mut self, own: &mut Local<impl Archive>) {
        let (cluster, now) = (own.cluster(), own.now);
        if own.consensus.recovering().is_none()
            || self.searched_at.is_some_and(|at| now < at + pause(cluster))
            || stage_of(own.books, cluster).active < VERSION_20
        {
            return;
        }
        let missed = own.consensus.missed_peers(FIRST_WAIT + pause(cluster));
        if missed.is_empty() {
            return;
        }
        let next = helper(cluster, own.node.shard, self.turns);
        (self.searched_at, self.turns) = (Some(now), self.turns + 1);
        for target in missed {
            let helper = self.route(now, cluster, target).map_or(next, |it| it.helper);
            self.begin(own, (target, helper), 0, Vec::new());
        }
    }

    /// Sends a message to the peer in `seat`, if a route to that is known.
    pub fn send(&self, own: &mut Local<impl Archive>, seat: Seat, message: Message) {
        let route = self.route(own.now, own.cluster(), seat);
        // The direct path has a copy already.
        if let Some(Route { nodes, .. }) = route.filter(|it| it.nodes.len() > 2) {
            post(own, nodes[1], Tunnel::Cargo(nodes.clone(), message));
        }
    }

    pub fn handle(&mut self, own: &mut Local<impl Archive>, from: Node, tunnel: Tunnel) {
        match tunnel {
            Tunnel::Search(search) if search.passed.last() == Some(&from) => {
                self.handle_search(own, search)
            }
            Tunnel::Cargo(route, message) if is_path(own.cluster(), &route) => {
                let Some(hop) = route.windows(2).position(|it| it == [from, own.node]) else {
                    return;
                };
                if let Some(&next) = route.get(hop + 2) {
                    post(own, next, Tunnel::Cargo(route, message));
                } else if route[0].shard == own.node.shard {
                    own.consensus.handle_tunnelled(own.now, route[0].seat, message);
                }
            }
            Tunnel::Search(_) | Tunnel::Cargo(..) => {}
        }
    }

    fn route(&self, now: Instant, cluster: &Cluster, seat: Seat) -> Option<&Route> {
        let route = self.routes.get(&seat);
        route.filter(|it| now < it.confirmed_at + PAUSES_PER_ROUTE * pause(cluster))
    }

    fn begin(
        &mut self,
        own: &mut Local<impl Archive>,
        (target, helper): (Seat, ShardId),
        step: u8,
        found: Vec<Node>,
    ) {
        self.begun += 1;
        let name = own.consensus.incarnations()[usize::from(own.node.seat)] ^ self.begun;
        flood(own, Search { passed: vec![own.node], target, helper, name, step, found });
    }

    fn handle_search(&mut self, own: &mut Local<impl Archive>, mut search: Search) {
        search.passed.push(own.node);
        let (cluster, Search { target, helper, name, step, .. }) = (own.cluster(), &search);
        let author = search.passed[0];
        let is_valid = is_path(cluster, &search.passed)
            && *target < cluster.seat_count()
            && *helper < cluster.shard_count()
            && *step < STEPS;
        if !is_valid || !self.seen.insert(*name) {
            return;
        }
        if own.node != (Node { seat: *target, ..author }) {
            return flood(own, search);
        }
        let Search { passed, helper, step, found, .. } = search;
        let leads_to_author = (found.first(), found.last()) == (Some(&own.node), Some(&author));
        if leads_to_author && is_path(cluster, &found) {
            self.routes.insert(author.seat, Route { nodes: found, helper, confirmed_at: own.now });
        }
        if step + 1 < STEPS && !own.consensus.has_leader() {
            self.begin(own, (author.seat, helper), step + 1, passed);
        }
    }
}

fn pause(cluster: &Cluster) -> Duration {
    PAUSE + PAUSE_PER_SHARD * u32::from(cluster.shard_count())
}

/// Goes round a few other shards that are far apart, since neighbours share their machines. A lone shard has only itself.
fn helper(cluster: &Cluster, own: ShardId, turn: usize) -> ShardId {
    let shards = usize::from(cluster.shard_count());
    let helpers = (shards - 1).clamp(1, HELPERS_MAX);
    let distance = 1 + turn % helpers * (shards - 1) / helpers;
    ((usize::from(own) + distance) % shards) as ShardId
}

/// Whether these are replicas of the cluster, of which none comes twice. So no message goes round in a circle.
fn is_path(cluster: &Cluster, nodes: &[Node]) -> bool {
    nodes.len() <= 2 * usize::from(cluster.seat_count())
        && (0..nodes.len())
            .all(|at| cluster.placement(nodes[at]).is_some() && !nodes[..at].contains(&nodes[at]))
}

fn flood(own: &mut Local<impl Archive>, search: Search) {
    let (cluster, shard) = (own.cluster(), search.passed[0].shard);
    let helpers = replicas(cluster, search.helper).filter(|it| it.shard != shard);
    for to in replicas(cluster, shard).chain(helpers).filter(|it| !search.passed.contains(it)) {
        post(own, to, Tunnel::Search(search.clone()));
    }
}

fn post(own: &mut Local<impl Archive>, to: Node, tunnel: Tunnel) {
    own.out.peers.push((to, Body::Tunnel(Box::new(tunnel)).into()));
}
