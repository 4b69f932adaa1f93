//! A client's shards, its connections and its one timer, driven by whoever owns them.
//!
//! A turn reads what there is, takes orders, and then writes once to each connection. That is all
//! the batching there is: the busier its owner, the more a write carries. A turn touches only the
//! shards and connections that have something to do.

use std::{
    collections::BTreeSet,
    future::poll_fn,
    mem,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use rand::seq::IteratorRandom;
use tokio::{runtime, task::unconstrained, time::Sleep};
use tollgate_ledger::{ShardId, ShardMap, Transfer, WalletId};
use tollgate_wire::{Cluster, Node, Reply, Request};

use crate::{
    Error, News, Options, Progress,
    agenda::Agenda,
    connection::Incoming,
    dial::Dialer,
    payees::PAYEES,
    pool::Pool,
    router::{Loss, Order, Tag},
    shard::{Shard, Standings},
};

/// The least time between two questions to other shards about one that cannot be found.
const SEARCH_GAP: Duration = Duration::from_millis(200);

/// So many responses are passed on at a time, so that the fetches of their orders from memory overlap.
const ARRIVALS_MAX: usize = 32;

enum Party {
    Payer(WalletId),
    /// On another shard.
    Payee(WalletId),
}

/// Takes what has become of a [`Pipeline`]'s orders.
pub trait Listener {
    /// News of a transfer. Its tag is free once this [is the last](Progress::is_last_at).
    fn progress(&mut self, tag: Tag, progress: Progress);

    /// The end of any other order.
    fn reply(&mut self, tag: Tag, result: Result<Reply, Error>);

    /// Any progress but a failure comes by way of this. One that needs no copy of the transfer can take it here.
    #[inline]
    fn news(&mut self, tag: Tag, news: News<'_>) {
        self.progress(tag, news.into());
    }

    /// More has been read from the sockets, and is about to be passed on.
    fn note_arrivals(&mut self) {}
}

/// All that a [`Client`](crate::Client)'s task does, for a program with an event loop of its own.
///
/// It spares each order a lock, a callback and two wake-ups. Whenever the owner's task is woken, it
/// must call [`receive`](Self::receive), [`send`](Self::send) any orders, and [`flush`](Self::flush).
pub struct Pipeline {
    /// What the numbers of shards mean to its owner.
    first_map: ShardMap,
    options: Options,
    standings: Arc<Standings>,
    shards: Vec<Shard>,
    to_poll: Agenda,
    pool: Pool,
    dialer: Arc<Dialer>,
    /// The cluster file as it was on the last turn.
    cluster: Arc<Cluster>,
    hurries_funds: bool,
    /// Of the transfers that have come since the shards were polled, each with its payer's shard.
    parties: Vec<(ShardId, Party)>,
    /// What has been read, and not passed on. It is empty between turns.
    arrivals: Vec<(Node, Incoming)>,
    next_search: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Pipeline {
    /// A pipeline to `cluster`, whose sockets belong to the current tokio runtime.
    pub fn new(cluster: Cluster, options: &Options) -> Result<Self, Error> {
        cluster.check().map_err(Error::config)?;
        Self::with_dialer(Arc::new(Dialer::new(cluster, options.ca()?)?), options)
    }

    pub(crate) fn with_dialer(dialer: Arc<Dialer>, options: &Options) -> Result<Self, Error> {
        runtime::Handle::try_current().map_err(Error::config)?;
        let (now, cluster) = (Instant::now(), dialer.cluster());
        let mut pipeline = Self {
            first_map: cluster.shard_map(),
            options: options.clone(),
            standings: Arc::new(Standings::new()),
            shards: Vec::new(),
            to_poll: Agenda::default(),
            pool: Pool::new(&dialer, &cluster, options),
            dialer,
            cluster,
            hurries_funds: true,
            parties: Vec::new(),
            arrivals: Vec::new(),
            next_search: now,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        };
        pipeline.make_shards(now);
        Ok(pipeline)
    }

    /// Makes a router for each shard of its file. They take over from any that were for fewer shards.
    fn make_shards(&mut self, now: Instant) {
        let map = self.cluster.shard_map();
        let make = |id| Shard::new(now, id, &self.dialer, &self.standings, &self.options);
        let shards = (0..map.shard_count()).map(make).collect();
        for old in mem::replace(&mut self.shards, shards) {
            old.bequeath(map, &mut self.shards);
        }
        (0..self.shards.len()).for_each(|shard| self.to_poll.mark_ready(shard));
    }

    /// The same, but as if it were in another process: it does not know whom this one has just paid,
    /// and so asks no leader to hurry that money.
    pub fn without_hurrying(self) -> Self {
        Self { hurries_funds: false, ..self }
    }

    /// Queues an order for one of the cluster's shards. Its tag may be any number but the largest.
    ///
    /// `shard` is one of [its map](Self::shard_map). After a doubling, the order goes
    /// [where it then belongs](Order::shard_after_doubling).
    #[inline]
    pub fn send(&mut self, now: Instant, shard: ShardId, tag: Tag, order: Order) {
        self.send_by(now, (self.first_map, shard), tag, order);
    }

    /// The same for a shard of any map that the cluster is known to have had.
    pub(crate) fn send_by(
        &mut self,
        now: Instant,
        (map, mut shard): (ShardMap, ShardId),
        tag: Tag,
        order: Order,
    ) {
        if usize::from(map.shard_count().max(shard + 1)) > self.shards.len() {
            self.follow_cluster(now);
        }
        let present = self.cluster.shard_map();
        if map != present {
            let Some(heir) = order.shard_after_doubling(shard, present) else {
                self.to_poll.mark_ready(shard.into());
                return self.shards[usize::from(shard)].as_mut().refuse_outdated(now, tag, order);
            };
            shard = heir;
        }
        if let Request::Submit { transfer, .. } = &order.request
            && self.hurries_funds
            && self.shards.len() > 1
        {
            self.note_parties(shard, transfer);
        }
        self.shards[usize::from(shard)].handle_order(now, tag, order);
        self.to_poll.mark_ready(shard.into());
    }

    /// Reads what has arrived, and passes it on. It has `cx` woken when more arrives.
    pub fn receive(&mut self, cx: &mut Context<'_>, now: Instant, listener: &mut impl Listener) {
        // This comes before the read, since news of a removal does not wake the task.
        self.follow_cluster(now);
        let mut pass_on = |shards: &mut [Shard], arrivals: &mut Vec<(Node, Incoming)>| {
            listener.note_arrivals();
            for (Node { shard, seat }, incoming) in arrivals.drain(..) {
                shards[usize::from(shard)].handle_incoming(now, seat, incoming, listener);
                self.to_poll.mark_ready(shard.into());
            }
        };
        without_budget(cx, |cx| {
            self.pool.read(cx, now, |node, incoming| {
                self.shards[usize::from(node.shard)].anticipate(&incoming);
                self.arrivals.push((node, incoming));
                if self.arrivals.len() == ARRIVALS_MAX {
                    pass_on(&mut self.shards, &mut self.arrivals);
                }
            });
        });
        pass_on(&mut self.shards, &mut self.arrivals);
        while let Some((node, loss)) = self.pool.pop_lost() {
            self.lose(now, node, loss);
        }
        self.poll_shards(now, listener);
    }

    /// Writes what is queued, and passes on the failures of orders that could not be queued.
    pub fn flush(&mut self, cx: &mut Context<'_>, now: Instant, listener: &mut impl Listener) {
        self.poll_shards(now, listener);
        if self.dialer.shard_map() != self.cluster.shard_map() {
            cx.waker().wake_by_ref();
        }
        without_budget(cx, |cx| {
            self.pool.write(cx, now);
            self.set_timer(cx);
        });
    }

    /// Over how many connections it reaches the leaders that it has found, once it is busy.
    pub fn connections_to_leaders(&self) -> usize {
        let leaders = (0..).zip(&self.shards).filter_map(|(shard, it)| {
            self.pool.socket_of(Node { shard, seat: it.standing().leader?.1 })
        });
        BTreeSet::from_iter(leaders).len()
    }

    pub(crate) fn dialer(&self) -> Arc<Dialer> {
        self.dialer.clone()
    }

    pub(crate) fn standings(&self) -> Arc<Standings> {
        self.standings.clone()
    }

    fn poll_shards(&mut self, now: Instant, listener: &mut impl Listener) {
        self.hurry_funds(now);
        self.to_poll.advance(now);
        while let Some(shard) = self.to_poll.pop_ready() {
            self.to_poll.schedule(shard, self.shards[shard].poll(now, &mut self.pool, listener));
            if now >= self.next_search && self.shards[shard].is_lost(now, &self.pool) {
                self.search_for(now, shard);
            }
        }
    }

    /// Where the cluster's wallets lived when it was made.
    pub fn shard_map(&self) -> ShardMap {
        self.first_map
    }

    /// Keeps the wallets of a transfer from `shard` for [`Self::hurry_funds`].
    fn note_parties(&mut self, shard: ShardId, transfer: &Transfer) {
        let map = self.cluster.shard_map();
        let payees = transfer.payees().filter(|&payee| map.shard_of(payee) != shard);
        PAYEES.anticipate(transfer.id.wallet);
        self.parties.push((shard, Party::Payer(transfer.id.wallet)));
        for payee in payees {
            PAYEES.anticipate(payee);
            self.parties.push((shard, Party::Payee(payee)));
        }
    }

    /// If a payer has only just been paid, asks that the money not linger.
    fn hurry_funds(&mut self, now: Instant) {
        for (shard, party) in self.parties.drain(..) {
            match party {
                Party::Payee(payee) => PAYEES.note(now, payee, shard),
                Party::Payer(payer) => {
                    let source = PAYEES.take(now, payer).map(usize::from);
                    if let Some(source) = source.filter(|&it| it < self.shards.len()) {
                        self.shards[source].hurry(shard);
                        self.to_poll.mark_ready(source);
                    }
                }
            }
        }
    }

    /// Takes up a new cluster file. A replica that has been replaced may not know it, and go on answering pings
    /// for its seat, so it is left.
    fn follow_cluster(&mut self, now: Instant) {
        if self.dialer.has(&self.cluster) {
            return;
        }
        let before = mem::replace(&mut self.cluster, self.dialer.cluster());
        if !self.pool.is_for(&self.cluster) {
            self.pool = Pool::new(&self.dialer, &self.cluster, &self.options);
            self.make_shards(now);
            return self.shards.iter_mut().for_each(|shard| shard.as_mut().await_first_leader(now));
        }
        for node in before.nodes() {
            // A follower may have led us to a holder that `before` did not name.
            let is_removed = |dialled_by| self.cluster.has_removed_holder(node, dialled_by);
            if self.cluster.has_moved(node, &before)
                || self.pool.cluster_of(node).map(Arc::as_ref).is_some_and(is_removed)
            {
                self.lose(now, node, Loss::Broken("its seat has moved".into()));
            }
        }
    }

    /// Asks a replica of another shard for the cluster file. It is drawn at random, since any of
    /// them may have moved too.
    fn search_for(&mut self, now: Instant, lost: usize) {
        self.next_search = now + SEARCH_GAP;
        self.dialer.lost.send_replace(());
        let others = self.cluster.nodes().filter(|node| usize::from(node.shard) != lost);
        if let Some(Node { shard, seat }) = others.choose(&mut rand::rng()) {
            self.shards[usize::from(shard)].describe(now, seat);
            self.to_poll.mark_ready(shard.into());
        }
    }

    fn lose(&mut self, now: Instant, node: Node, loss: Loss) {
        self.shards[usize::from(node.shard)].lose(now, &mut self.pool, node.seat, loss);
        self.to_poll.mark_ready(node.shard.into());
    }

    /// Leaving the timer early, to go off for nothing now and then, is cheaper than moving it on
    /// every turn.
    fn set_timer(&mut self, cx: &mut Context<'_>) {
        let wakes = self.to_poll.next_wake().into_iter().chain(self.pool.next_wake());
        let Some(due) = wakes.min() else { return };
        if self.timer.is_elapsed() || due < self.timer.deadline().into_std() {
            self.timer.as_mut().reset(due.into());
        }
        if self.timer.as_mut().poll(cx).is_ready() {
            cx.waker().wake_by_ref();
        }
    }
}

/// A turn limits its own reads. Under tokio's budget, they could leave none for its writes.
fn without_budget(cx: &mut Context<'_>, mut work: impl FnMut(&mut Context<'_>)) {
    let once = poll_fn(|cx| {
        work(cx);
        Poll::Ready(())
    });
    _ = pin!(unconstrained(once)).poll(cx);
}
