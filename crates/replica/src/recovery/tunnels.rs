//! Two replicas of a shard that reach each other neither directly nor through a third meet by any other route.
//!
//! After a power cut every two of them must meet, or their shard's answers do not count and all shards wait.
//! So a replica that has long missed a peer floods a *search* among the replicas of its own shard and of one other.
//! The peer floods one back, which names the route that the first has taken, and a third names the way back.
//! Each then sends along its route what [consensus allows](tollgate_consensus::Output::detoured), and the
//! messages of inquiries, since shards that share their machines have the same paths broken.
//!
//! Only the route differs: consensus names the processes at both ends, and an answer names its question.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Message;
use tollgate_ledger::{Archive, ShardId, VERSION_20};
use tollgate_wire::{Cluster, Node, Seat};

use super::{
    floods::Seen,
    inquiry::replicas,
    messages::{Progress, Question, Testimony},
};
use crate::{PeerMessage, local::Local, message::Body, versioning::stage_of};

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
    Routed(Vec<Node>, Box<Cargo>),
}

/// All that a tunnel can carry. The last three are those of [`Body`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Cargo {
    Consensus(Message),
    Summons { asker: Node, inquiry: Option<Question>, via: Option<Seat> },
    Testimony(Box<Testimony>),
    Inquiry(Progress),
}

impl Cargo {
    fn of_inquiry(body: &Body) -> Option<Self> {
        match body {
            Body::Summons { asker, inquiry, via } => {
                Some(Self::Summons { asker: *asker, inquiry: inquiry.clone(), via: *via })
            }
            Body::Testimony(testimony) => Some(Self::Testimony(testimony.clone())),
            Body::Inquiry(progress) => Some(Self::Inquiry(progress.clone())),
            _ => None,
        }
    }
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

impl Route {
    fn is_fresh(&self, now: Instant, cluster: &Cluster) -> bool {
        now < self.confirmed_at + PAUSES_PER_ROUTE * pause(cluster)
    }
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

    /// Sends a message of consensus to the peer in `seat`, if a route to that is known.
    pub fn send(&self, own: &mut Local<impl Archive>, seat: Seat, message: Message) {
        let route = self.detour(own.now, own.cluster(), seat);
        own.out.peers.extend(route.map(|it| dispatch(it, Cargo::Consensus(message))));
    }

    /// Adds copies of the messages of inquiries that are for those peers in our `shard`.
    pub fn copy_inquiries(
        &mut self,
        now: Instant,
        (cluster, shard): (&Cluster, ShardId),
        messages: &mut Vec<(Node, PeerMessage)>,
    ) {
        if self.routes.is_empty() {
            return;
        }
        self.routes.retain(|_, it| it.is_fresh(now, cluster));
        let copy = |(to, message): &(Node, PeerMessage)| {
            let route = self.detour(now, cluster, to.seat).filter(|_| to.shard == shard)?;
            Some(dispatch(route, Cargo::of_inquiry(&message.0)?))
        };
        let copies = Vec::from_iter(messages.iter().filter_map(copy));
        messages.extend(copies);
    }

    /// Gives a message of an inquiry that has arrived, with the peer that wrote it.
    pub fn handle(
        &mut self,
        own: &mut Local<impl Archive>,
        from: Node,
        tunnel: Tunnel,
    ) -> Option<(Node, Body)> {
        let (route, cargo) = match tunnel {
            Tunnel::Search(search) => {
                self.handle_search(own, from, search);
                return None;
            }
            Tunnel::Routed(route, cargo) => (route, cargo),
        };
        let hop = route.windows(2).position(|it| it == [from, own.node]);
        let hop = hop.filter(|_| is_path(own.cluster(), &route))?;
        if let Some(&next) = route.get(hop + 2) {
            own.out.peers.push(address(next, Tunnel::Routed(route, cargo)));
            return None;
        }
        let author = Some(route[0]).filter(|it| it.shard == own.node.shard)?;
        let body = match *cargo {
            Cargo::Consensus(message) => {
                own.consensus.handle_tunnelled(own.now, author.seat, message);
                return None;
            }
            Cargo::Summons { asker, inquiry, via } => Body::Summons { asker, inquiry, via },
            Cargo::Testimony(testimony) => Body::Testimony(testimony),
            Cargo::Inquiry(progress) => Body::Inquiry(progress),
        };
        Some((author, body))
    }

    /// The route to a peer, unless it is the direct path, which has a copy already.
    fn detour(&self, now: Instant, cluster: &Cluster, seat: Seat) -> Option<&[Node]> {
        self.route(now, cluster, seat).map(|it| &it.nodes[..]).filter(|it| it.len() > 2)
    }

    fn route(&self, now: Instant, cluster: &Cluster, seat: Seat) -> Option<&Route> {
        self.routes.get(&seat).filter(|it| it.is_fresh(now, cluster))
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

    fn handle_search(&mut self, own: &mut Local<impl Archive>, from: Node, mut search: Search) {
        if search.passed.last() != Some(&from) {
            return;
        }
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
        own.out.peers.push(address(to, Tunnel::Search(search.clone())));
    }
}

fn dispatch(route: &[Node], cargo: Cargo) -> (Node, PeerMessage) {
    address(route[1], Tunnel::Routed(route.to_vec(), Box::new(cargo)))
}

fn address(to: Node, tunnel: Tunnel) -> (Node, PeerMessage) {
    (to, Body::Tunnel(Box::new(tunnel)).into())
}
