//! A leader's routes to the other leaders: when to look for one, and when to do without it again.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tollgate_ledger::{ShardId, Term};
use tollgate_wire::{Cluster, Node};

use super::{Discovery, Payload, Route, RoutingMessage, Step, relay::flood};
use crate::{PeerMessage, message::Body, recovery::CROWDED_SHARDS};

/// How often the links are looked at.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// How long a link is down before each request for a route, if escrow waits for it and if none does.
/// The first outlasts a failover. The second outlasts the start of a cluster, when all links are down.
const REQUEST_AFTER: Duration = Duration::from_secs(1);
const REQUEST_IDLE_AFTER: Duration = Duration::from_secs(5);
/// For how long after a leader's flood our reply is repeated at every review, while the link is down.
/// That leader is alive, so it may be only lost messages that keep us apart.
const REPLY_FOR: Duration = Duration::from_secs(3);
/// The most floods in one review. A flood makes followers open connections, which takes work.
const FLOODS_MAX: usize = 4;
/// How often the unanswered requests for one shard carry the cluster file, which may be large.
const CLUSTER_INTERVAL: Duration = Duration::from_secs(3);
/// How often the direct path is tried while a detour is in use.
const PING_INTERVAL: Duration = Duration::from_secs(2);

/// How a leader's dealings with another shard stand.
pub(crate) struct Peer {
    /// That shard's leader, if the link to it is live.
    pub leader: Option<Node>,
    pub has_escrow: bool,
}

/// A route with relays on it.
struct Detour {
    to: Node,
    /// The term in which `to` leads.
    term: Term,
    route: Route,
    ping_at: Instant,
}

/// It lasts one term.
pub(crate) struct RouteTable {
    node: Node,
    term: Term,
    floods: u64,
    review_at: Instant,
    /// How many more requests may be made ahead of the next review.
    early_requests_left: usize,
    /// For each link that is down: since when, or when a route was last looked for.
    down_since: BTreeMap<ShardId, Instant>,
    /// When a link last came up in a large cluster, whose start can take minutes on short CPU. Floods would add to that.
    starting_at: Instant,
    /// Set while such a cluster opens all its links after a doubling. Payments have not stopped, so most links have
    /// escrow. Yet no route is looked for while links still come up, since the floods would keep the rest down.
    pub is_settling: bool,
    /// For each shard whose leader has lately sent us a flood: when, and by which path.
    heard: BTreeMap<ShardId, (Instant, Route)>,
    /// For each shard that has not answered a request: from when another may carry the cluster file.
    cluster_due_at: BTreeMap<ShardId, Instant>,
    detours: BTreeMap<ShardId, Detour>,
}

impl RouteTable {
    pub fn new(now: Instant, node: Node, term: Term) -> Self {
        let (down_since, heard, cluster_due_at, detours) = Default::default();
        Self {
            node,
            term,
            floods: 0,
            review_at: now,
            early_requests_left: 0,
            down_since,
            starting_at: now,
            is_settling: false,
            heard,
            cluster_due_at,
            detours,
        }
    }

    /// The shards that are reached through relays.
    pub fn relayed(&self) -> impl Iterator<Item = ShardId> {
        self.detours.keys().copied()
    }

    /// Whether `node` is reached through relays, so that losing a connection with it means nothing.
    pub fn is_relayed(&self, node: Node) -> bool {
        self.detour_to(node).is_some()
    }

    fn detour_to(&self, node: Node) -> Option<&Detour> {
        self.detours.get(&node.shard).filter(|detour| detour.to == node)
    }

    /// Looks for routes where links are down, and for direct paths where there are detours. There is
    /// no timer: a leader is polled often enough.
    pub fn poll(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        peer: impl Fn(ShardId) -> Peer,
        out: &mut Vec<(Node, PeerMessage)>,
    ) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_INTERVAL;
        self.early_requests_left = FLOODS_MAX;
        self.heard.retain(|_, (at, _)| now < *at + REPLY_FOR);
        let mut overdue = Vec::new();
        for shard in (0..cluster.shard_count()).filter(|&shard| shard != self.node.shard) {
            let Peer { leader, has_escrow } = peer(shard);
            if let Some(leader) = leader {
                let was_down = self.down_since.remove(&shard).is_some();
                if was_down && cluster.shards.len() > CROWDED_SHARDS {
                    self.starting_at = now;
                }
                self.cluster_due_at.remove(&shard);
                if !self.is_relayed(leader) {
                    self.detours.remove(&shard);
                }
            } else {
                let since = *self.down_since.entry(shard).or_insert(now);
                // A link that has needed a detour is likely to need another.
                let is_urgent = has_escrow || self.detours.contains_key(&shard);
                let due = match is_urgent {
                    true => since + REQUEST_AFTER,
                    false => since.max(self.starting_at) + REQUEST_IDLE_AFTER,
                };
                let due = if self.heard.contains_key(&shard) { since } else { due };
                overdue.extend((due <= now).then_some((due, shard)));
            }
        }
        if self.is_settling && now < self.starting_at + REQUEST_IDLE_AFTER {
            self.early_requests_left = 0;
            overdue.clear();
        }
        overdue.sort_unstable();
        for &(_, shard) in overdue.iter().take(FLOODS_MAX) {
            let step = match self.heard.get(&shard) {
                Some((_, path)) => Step::Reply(path.clone()),
                None => {
                    self.detours.remove(&shard);
                    Step::Request
                }
            };
            self.begin_flood(now, cluster, shard, step, out);
        }
        for detour in self.detours.values_mut().filter(|detour| detour.ping_at <= now) {
            detour.ping_at = now + PING_INTERVAL;
            out.push((detour.to, Body::Routing(RoutingMessage::Ping).into()));
        }
    }

    /// Looks for routes to the shards that `next` gives, without waiting for their links to be down.
    pub fn request_now(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        next: impl FnMut() -> Option<ShardId>,
        out: &mut Vec<(Node, PeerMessage)>,
    ) {
        for shard in std::iter::from_fn(next).take(self.early_requests_left) {
            self.early_requests_left -= 1;
            self.begin_flood(now, cluster, shard, Step::Request, out);
        }
    }

    /// Takes a flood that the leader `origin` has begun for this one. If that has shown a route to it,
    /// returns its term.
    pub fn handle_discovery(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        origin: Node,
        Discovery { id: (term, _), path, step, .. }: Discovery,
        out: &mut Vec<(Node, PeerMessage)>,
    ) -> Option<Term> {
        // A leader that has been replaced must not take its successor's place in the table.
        if self.detours.get(&origin.shard).is_some_and(|detour| detour.term > term) {
            return None;
        }
        self.cluster_due_at.remove(&origin.shard);
        self.heard.insert(origin.shard, (now, path.clone()));
        let route = match step {
            Step::Request => {
                self.begin_flood(now, cluster, origin.shard, Step::Reply(path), out);
                return None;
            }
            Step::Reply(route) | Step::Confirmation(route)
                if route.ends(cluster) != Some((self.node, origin)) =>
            {
                return None;
            }
            Step::Reply(route) => {
                self.begin_flood(now, cluster, origin.shard, Step::Confirmation(path), out);
                route
            }
            Step::Confirmation(route) => route,
        };
        let before = self.detours.remove(&origin.shard);
        if route.has_relays() {
            if before.is_none() {
                tracing::warn!(leader = %origin, %route, "cannot reach a leader directly; using relays");
            }
            self.detours.insert(origin.shard, Detour { to: origin, term, route, ping_at: now });
        }
        Some(term)
    }

    pub fn handle_ping(&self, from: Node, out: &mut Vec<(Node, PeerMessage)>) {
        let direct = || Route(vec![self.node, from]);
        let route = self.detour_to(from).map_or_else(direct, |detour| detour.route.clone());
        out.push(send_along(route, Payload::Pong));
    }

    pub fn handle_pong(&mut self, from: Node) {
        if self.is_relayed(from) {
            tracing::info!(leader = %from, "reaching a leader directly again");
            self.detours.remove(&from.shard);
        }
    }

    /// Puts the link messages among `out` on their detours.
    pub fn divert(&self, out: &mut Vec<(Node, PeerMessage)>) {
        if self.detours.is_empty() {
            return;
        }
        let divert = |(to, PeerMessage(body))| match (self.detour_to(to), body) {
            (Some(detour), Body::Link(message)) => {
                send_along(detour.route.clone(), Payload::Link(message))
            }
            (_, body) => (to, body.into()),
        };
        *out = std::mem::take(out).into_iter().map(divert).collect();
    }

    fn begin_flood(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        target: ShardId,
        step: Step,
        out: &mut Vec<(Node, PeerMessage)>,
    ) {
        self.floods += 1;
        self.down_since.insert(target, now);
        let (id, path) = ((self.term, self.floods), Route(vec![self.node]));
        let has_file = matches!(step, Step::Request) && self.note_request(now, cluster, target);
        let (digest, file) = (cluster.digest(), has_file.then(|| Box::new(cluster.clone())));
        let discovery = Discovery { target, id, path, step, digest, cluster: file };
        flood(cluster, &discovery, out);
    }

    /// Notes a request for `target`, and says whether it should carry the cluster file.
    fn note_request(&mut self, now: Instant, cluster: &Cluster, target: ShardId) -> bool {
        let due_at = self.cluster_due_at.entry(target).or_insert(now + REQUEST_AFTER);
        // In the first epoch nothing has moved, so the file cannot show a way back.
        let is_due = now >= *due_at && cluster.epoch() > 1;
        if is_due {
            *due_at = now + CLUSTER_INTERVAL;
        }
        is_due
    }
}

fn send_along(route: Route, payload: Payload) -> (Node, PeerMessage) {
    (route.0[1], Body::Routing(RoutingMessage::Routed(route, payload)).into())
}
