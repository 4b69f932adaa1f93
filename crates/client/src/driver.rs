//! A client's one task: its inbox, its shards, its connections and one timer.
//!
//! Each turn takes all the orders that have come, reads what there is, and then writes once to each
//! connection. That is all the batching there is: the busier the task, the more a write carries.
//! A turn touches only the shards and connections that have something to do.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use rand::seq::IteratorRandom;
use tokio::{runtime, sync::watch, task::unconstrained, time::Sleep};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Node};

use crate::{
    Error, ErrorKind, Options,
    agenda::Agenda,
    dial::Dialer,
    pool::Pool,
    router::{Loss, Order},
    shard::{Shard, Standing, Waiter},
};

/// The least time between two questions to other shards about one that cannot be found.
const SEARCH_GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Inbox {
    orders: Vec<(ShardId, Order, Waiter)>,
    /// How many of them are for each shard.
    counts: Vec<usize>,
    /// The first shard's leader should hurry its offers to the second.
    hurries: Vec<(ShardId, ShardId)>,
    waker: Option<Waker>,
    /// Set when either the client or the task is gone.
    closed: bool,
}

/// The client's end of its task. Once it is dropped, the task ends with its last order.
pub(crate) struct Driver {
    inbox: Arc<Mutex<Inbox>>,
    /// By shard.
    standings: Vec<watch::Receiver<Standing>>,
    orders_max: usize,
}

impl Driver {
    pub fn spawn(runtime: &runtime::Handle, dialer: &Arc<Dialer>, options: &Options) -> Self {
        let (now, cluster) = (Instant::now(), dialer.cluster());
        let shards = (0..cluster.shard_count()).map(|id| Shard::new(now, id, dialer, options));
        let shards: Vec<_> = shards.collect();
        let standings = shards.iter().map(Shard::standing).collect();
        let inbox = Inbox { counts: vec![0; shards.len()], ..Inbox::default() };
        let inbox = Arc::new(Mutex::new(inbox));
        let mut to_poll = Agenda::default();
        (0..shards.len()).for_each(|shard| to_poll.mark_ready(shard));
        // A turn limits its own reads. Under tokio's budget, they could leave none for its writes.
        runtime.spawn(unconstrained(Task {
            inbox: inbox.clone(),
            orders: Vec::new(),
            shards,
            to_poll,
            pool: Pool::new(dialer, options.write_gap),
            dialer: dialer.clone(),
            cluster,
            next_search: now,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        }));
        Self { inbox, standings, orders_max: options.outstanding_max }
    }

    pub fn shard_count(&self) -> u16 {
        self.standings.len() as u16
    }

    pub fn standing(&self, shard: ShardId) -> Option<&watch::Receiver<Standing>> {
        self.standings.get(usize::from(shard))
    }

    pub fn send(&self, shard: ShardId, order: Order, waiter: Waiter) {
        let mut inbox = lock(&self.inbox);
        if inbox.closed || inbox.counts[usize::from(shard)] >= self.orders_max {
            let error =
                if inbox.closed { Error::unknown(ErrorKind::Closed) } else { Error::backlog() };
            drop(inbox);
            return waiter.fail(error);
        }
        inbox.counts[usize::from(shard)] += 1;
        inbox.orders.push((shard, order, waiter));
        wake(inbox);
    }

    pub fn hurry(&self, shard: ShardId, to: ShardId) {
        let mut inbox = lock(&self.inbox);
        // A hurry is only a hint, so it can be dropped if the task is that far behind.
        if inbox.hurries.len() < self.orders_max {
            inbox.hurries.push((shard, to));
        }
        wake(inbox);
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let mut inbox = lock(&self.inbox);
        inbox.closed = true;
        wake(inbox);
    }
}

fn lock(inbox: &Mutex<Inbox>) -> MutexGuard<'_, Inbox> {
    inbox.lock().unwrap_or_else(PoisonError::into_inner)
}

fn wake(mut inbox: MutexGuard<'_, Inbox>) {
    let waker = inbox.waker.take();
    drop(inbox);
    if let Some(waker) = waker {
        waker.wake();
    }
}

struct Task {
    inbox: Arc<Mutex<Inbox>>,
    /// Empty between turns. It trades places with the inbox's, so neither is allocated again.
    orders: Vec<(ShardId, Order, Waiter)>,
    shards: Vec<Shard>,
    to_poll: Agenda,
    pool: Pool,
    dialer: Arc<Dialer>,
    /// The cluster file as it was on the last turn.
    cluster: Arc<Cluster>,
    next_search: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let (task, now) = (self.get_mut(), Instant::now());
        let closed = task.take_orders(cx, now);
        // This comes before the read, since news of a removal does not wake the task.
        task.leave_former_holders(now);
        task.pool.read(cx, now, |node, incoming| {
            task.shards[usize::from(node.shard)].handle_incoming(now, node.seat, incoming);
            task.to_poll.mark_ready(node.shard.into());
        });
        while let Some((node, loss)) = task.pool.pop_lost() {
            task.lose(now, node, loss);
        }
        task.to_poll.advance(now);
        while let Some(shard) = task.to_poll.pop_ready() {
            task.to_poll.schedule(shard, task.shards[shard].poll(now, &mut task.pool));
            if now >= task.next_search && task.shards[shard].is_lost(now, &task.pool) {
                task.search_for(now, shard);
            }
        }
        task.pool.write(cx, now);
        if closed && task.shards.iter().all(Shard::is_idle) {
            return Poll::Ready(());
        }
        task.set_timer(cx);
        Poll::Pending
    }
}

impl Task {
    /// Returns whether these were the last.
    fn take_orders(&mut self, cx: &Context<'_>, now: Instant) -> bool {
        let mut inbox = lock(&self.inbox);
        if !inbox.orders.is_empty() {
            mem::swap(&mut inbox.orders, &mut self.orders);
            inbox.counts.fill(0);
        }
        inbox.waker.get_or_insert_with(|| cx.waker().clone());
        let (hurries, closed) = (mem::take(&mut inbox.hurries), inbox.closed);
        drop(inbox);
        for (shard, order, waiter) in self.orders.drain(..) {
            self.shards[usize::from(shard)].handle_order(now, order, waiter);
            self.to_poll.mark_ready(shard.into());
        }
        for (shard, to) in hurries {
            self.shards[usize::from(shard)].hurry(to);
            self.to_poll.mark_ready(shard.into());
        }
        closed
    }

    /// A replica that has been replaced may not know it, and go on answering pings for its seat.
    fn leave_former_holders(&mut self, now: Instant) {
        let before = mem::replace(&mut self.cluster, self.dialer.cluster());
        if Arc::ptr_eq(&before, &self.cluster) {
            return;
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

impl Drop for Task {
    fn drop(&mut self) {
        let mut inbox = lock(&self.inbox);
        inbox.closed = true;
        let unread = mem::take(&mut inbox.orders);
        drop(inbox);
        unread
            .into_iter()
            .for_each(|(_, _, waiter)| waiter.fail(Error::unknown(ErrorKind::Closed)));
    }
}
