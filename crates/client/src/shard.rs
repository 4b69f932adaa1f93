//! What surrounds one shard's router: carrying out its actions, and keeping its addresses fresh.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use tokio::sync::watch;
use tollgate_ledger::{ShardId, ShardMap};
use tollgate_wire::{Cluster, Node, Reply, Request, Seat};

use crate::{
    Listener, Options,
    connection::Incoming,
    dial::{Dialer, Target},
    pool::Pool,
    router::{Action, Loss, Order, Route, Router, Tag},
    sightings::Sighting,
};

/// The least time between two requests for the cluster file, and the deadline of each.
const DESCRIBE_GAP: Duration = Duration::from_millis(500);

/// While a shard has no leader that gap grows, by so much for each shard of the cluster, and to this at most.
const DESCRIBE_GAP_PER_SHARD: Duration = Duration::from_millis(16);
const DESCRIBE_GAP_MAX: Duration = Duration::from_secs(4);

/// The tag of the shard's own requests for the cluster file.
const DESCRIBE: Tag = Tag::MAX;

/// What callers may know of a shard without asking it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Standing {
    pub leader: Option<Sighting>,
    /// How often a leader has been lost or replaced.
    pub leaders_lost: u64,
    pub is_reachable: bool,
}

/// The standing of each shard that the cluster has, or may come to have.
pub(crate) struct Standings(Box<[OnceLock<watch::Sender<Standing>>]>);

impl Standings {
    pub fn new() -> Self {
        Self((0..Cluster::SHARDS_MAX).map(|_| OnceLock::new()).collect())
    }

    pub fn of(&self, shard: ShardId) -> Option<&watch::Sender<Standing>> {
        let first = Standing { leader: None, leaders_lost: 0, is_reachable: true };
        Some(self.0.get(usize::from(shard))?.get_or_init(|| watch::Sender::new(first)))
    }
}

pub(crate) struct Shard {
    id: ShardId,
    seats: Seat,
    router: Router,
    follows_moves: bool,
    standing: watch::Sender<Standing>,
    /// What that holds, without its lock.
    last_standing: Standing,
    /// The shards that the leader should hurry its offers to. Each is there at most once.
    hurries: Vec<ShardId>,
    dialer: Arc<Dialer>,
    /// The last that the router was told. It is told once, since a shard whose disks went back may forget a term.
    sighting: Sighting,
    next_describe: Instant,
    /// The seat that was last asked for the cluster file.
    described_by: Seat,
}

impl Shard {
    pub fn new(
        now: Instant,
        id: ShardId,
        dialer: &Arc<Dialer>,
        standings: &Standings,
        options: &Options,
    ) -> Self {
        let seats = dialer.cluster().seat_count();
        let mut router =
            Router::new(id, seats, options.outstanding_max).following_until(options.follow_until);
        if options.looks_up_debits {
            router = router.looking_up_debits();
        }
        if options.circuit_breaker {
            router = router.with_circuit_breaker(now);
        }
        let standing = standings.of(id).expect("the cluster file was checked").clone();
        let last_standing = *standing.borrow();
        Self {
            id,
            seats,
            router,
            follows_moves: options.follows_moves,
            standing,
            last_standing,
            hurries: Vec::new(),
            dialer: dialer.clone(),
            sighting: Sighting::default(),
            next_describe: now,
            described_by: 0,
        }
    }

    pub fn standing(&self) -> Standing {
        self.last_standing
    }

    /// See [`Router::bequeath`].
    pub fn bequeath(self, map: ShardMap, successors: &mut [Self]) {
        self.router.bequeath(map, successors);
    }

    pub fn handle_order(&mut self, now: Instant, tag: Tag, order: Order) {
        self.router.handle_order(now, tag, order);
    }

    pub fn hurry(&mut self, to: ShardId) {
        if !self.hurries.contains(&to) {
            self.hurries.push(to);
        }
    }

    /// A hint that this is about to be handled.
    #[inline]
    pub fn anticipate(&self, incoming: &Incoming) {
        if let Incoming::Response(response) = incoming {
            self.router.anticipate(response);
        }
    }

    #[inline]
    pub fn handle_incoming(
        &mut self,
        now: Instant,
        seat: Seat,
        incoming: Incoming,
        listener: &mut impl Listener,
    ) {
        match incoming {
            Incoming::Response(response)
                if self.router.tag_of(seat, &response) == Some(DESCRIBE) =>
            {
                self.router.handle_response(now, seat, response);
            }
            Incoming::Response(response) => self.router.pass_on(now, seat, response, listener),
            // The cluster file comes that way, and with it the shards that the server has.
            Incoming::Foreign(response) if self.router.is_for_seat(seat, &response) => {
                self.router.handle_response(now, seat, response);
            }
            Incoming::Welcome(epoch) if epoch > self.dialer.cluster().epoch() => {
                self.describe(now, seat);
            }
            Incoming::Welcome(_) | Incoming::Foreign(_) => {}
        }
    }

    /// Gives up the stream to `seat`. Its replica may have moved, which the others would know.
    pub fn lose(&mut self, now: Instant, pool: &mut Pool, seat: Seat, loss: Loss) {
        self.router.handle_lost(now, seat, loss);
        pool.close(self.node(seat));
        self.ask_around(now, pool);
    }

    /// Does what is due, and returns when to be polled again if nothing else happens.
    pub fn poll(
        &mut self,
        now: Instant,
        pool: &mut Pool,
        listener: &mut impl Listener,
    ) -> Option<Instant> {
        // A seat can move without any connection breaking.
        if self.router.doubted_for(now) >= DESCRIBE_GAP && now >= self.next_describe {
            self.ask_around(now, pool);
            if now < self.next_describe {
                let shards = self.dialer.shard_map().shard_count();
                self.next_describe = now + leaderless_gap(shards, self.router.doubted_for(now));
            }
        }
        let latest = self.dialer.sightings.exchange(self.id, self.router.sighting());
        if std::mem::replace(&mut self.sighting, latest) != latest {
            self.router.handle_sighting(now, latest);
        }
        self.router.excuse_silence(|seat| pool.busy_at(Node { shard: self.id, seat }));
        self.router.poll_sending(now, |seat, call| {
            let node = Node { shard: self.id, seat };
            if pool.refusal(node, &call).is_some() {
                return Some(call);
            }
            pool.send(now, node, call);
            None
        });
        let (leader, last) = (self.router.sighting(), self.last_standing);
        let leaders_lost =
            last.leaders_lost + u64::from(last.leader.is_some() && last.leader != leader);
        let standing = Standing { leader, leaders_lost, is_reachable: self.router.is_reachable() };
        if std::mem::replace(&mut self.last_standing, standing) != standing {
            self.standing.send_replace(standing);
        }
        // A hurry goes behind the orders, since it is about one of them.
        self.hurries.drain(..).for_each(|to| self.router.hurry(to));
        while let Some(action) = self.router.poll_action() {
            self.act(now, pool, action, listener);
        }
        self.router.next_wake()
    }

    fn act(&mut self, now: Instant, pool: &mut Pool, action: Action, listener: &mut impl Listener) {
        match action {
            Action::Send(seat, call) => match pool.refusal(self.node(seat), &call) {
                Some(response) => self.router.handle_response(now, seat, response),
                None => pool.send(now, self.node(seat), call),
            },
            Action::HangUp(seat) => {
                pool.hang_up(now, self.node(seat));
                self.ask_around(now, pool);
            }
            Action::Redirect(seat, cluster) => self.redirect(now, pool, seat, *cluster),
            Action::Progress(tag, progress) => listener.progress(tag, progress),
            Action::Reply(DESCRIBE, Ok(Reply::Cluster(cluster))) => _ = self.dialer.learn(&cluster),
            Action::Reply(DESCRIBE, _) => {}
            Action::Reply(tag, result) => listener.reply(tag, result),
        }
    }

    /// The follower's address is used for one stream only, so it cannot outlast its truth. It is not
    /// used if it is that of a removed machine, since the follower may have missed the removal.
    fn redirect(&mut self, now: Instant, pool: &mut Pool, seat: Seat, theirs: Cluster) {
        if !self.follows_moves || !self.dialer.learn(&theirs) || !pool.is_for(&theirs) {
            return;
        }
        let (node, ours) = (self.node(seat), self.dialer.cluster());
        if theirs.has_moved(node, pool.cluster_of(node).unwrap_or(&ours))
            && !ours.has_removed_holder(node, &theirs)
        {
            let loss = Loss::Broken("its followers have another address for it".into());
            self.lose(now, pool, seat, loss);
            pool.open(now, Target { node, cluster: theirs.into() });
        }
    }

    /// Whether none of its seats has answered for a while. They may all have moved.
    pub fn is_lost(&self, now: Instant, pool: &Pool) -> bool {
        self.router.doubted_for(now) >= DESCRIBE_GAP
            && !(0..self.seats).any(|seat| pool.is_welcomed(self.node(seat)))
    }

    /// Asks the seats for the cluster file in turn, since any one of them may be behind.
    fn ask_around(&mut self, now: Instant, pool: &Pool) {
        let next = self.described_by + 1;
        let mut turns = (next..self.seats).chain(0..next);
        if now >= self.next_describe
            && let Some(seat) = turns.find(|&seat| pool.is_welcomed(self.node(seat)))
        {
            self.describe(now, seat);
        }
    }

    /// Asks one seat for the cluster file.
    pub fn describe(&mut self, now: Instant, seat: Seat) {
        (self.next_describe, self.described_by) = (now + DESCRIBE_GAP, seat);
        if !self.follows_moves {
            return;
        }
        let (request, route) = (Request::Describe, Route::Seat(seat));
        let order = Order { request, route, token: None, deadline: DESCRIBE_GAP };
        self.handle_order(now, DESCRIBE, order);
    }

    fn node(&self, seat: Seat) -> Node {
        Node { shard: self.id, seat }
    }
}

impl AsMut<Router> for Shard {
    fn as_mut(&mut self) -> &mut Router {
        &mut self.router
    }
}

/// The file grows with the shards, and at a start all of them lack a leader.
fn leaderless_gap(shards: u16, doubted_for: Duration) -> Duration {
    (DESCRIBE_GAP_PER_SHARD * shards.into()).min(doubted_for).clamp(DESCRIBE_GAP, DESCRIBE_GAP_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_cluster_that_has_long_been_leaderless_is_asked_less_often() {
        let gap = |(shards, ms)| leaderless_gap(shards, Duration::from_millis(ms)).as_millis();
        assert_eq!([(30, 60_000), (256, 500), (256, 60_000)].map(gap), [500, 500, 4_000]);
    }
}
