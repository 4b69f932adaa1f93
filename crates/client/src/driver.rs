//! The task around one shard's router: its inbox, sockets and one timer.
//!
//! Each turn takes all the orders that have come, reads what there is, and then writes once to each
//! connection. That is all the batching there is: the busier the task, the more a write carries.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use slab::Slab;
use tokio::{
    runtime,
    sync::{oneshot, watch},
    time::Sleep,
};
use tollgate_ledger::{ShardId, Tier};
use tollgate_wire::{Cluster, Node, Reply, Request, Seat};

use crate::{
    Error, ErrorKind, Handle, Options, Progress,
    connection::{Connection, Incoming},
    dial::Dialer,
    router::{Action, Loss, Order, Route, Router, Tag},
};

/// The most reads from one connection in a turn, so that writing gets its turn too.
const READS_PER_TURN_MAX: usize = 8;

/// The least time between two requests for the cluster file, and the deadline of each.
const DESCRIBE_GAP: Duration = Duration::from_millis(500);

/// Who is told what becomes of an order.
pub(crate) enum Waiter {
    Handle(Handle),
    Callback(Box<dyn FnMut(Progress) + Send>),
    Reply(oneshot::Sender<Result<Reply, Error>>),
    /// The task itself, which has asked for the cluster file.
    Describe,
}

impl Waiter {
    fn progress(&mut self, progress: Progress, is_last: bool) {
        match self {
            Self::Handle(handle) => handle.record(progress, is_last),
            Self::Callback(callback) => callback(progress),
            Self::Reply(_) | Self::Describe => {}
        }
    }

    fn fail(mut self, kind: ErrorKind) {
        match self {
            Self::Reply(sender) => _ = sender.send(Err(Error::unknown(kind))),
            _ => self.progress(Progress::Failed(Error::unknown(kind)), true),
        }
    }
}

#[derive(Default)]
struct Inbox {
    orders: Vec<(Order, Waiter)>,
    /// The shards that the leader should hurry its offers to. Each is there at most once.
    hurries: Vec<ShardId>,
    waker: Option<Waker>,
    /// This goes the other way: whom the task takes for the leader.
    leader: Option<Seat>,
    /// Set when either the client or the task is gone.
    closed: bool,
}

/// The client's end of a shard's task. Once it is dropped, the task ends with its last order.
pub(crate) struct Driver {
    inbox: Arc<Mutex<Inbox>>,
    reachable: watch::Receiver<bool>,
    orders_max: usize,
}

impl Driver {
    pub fn spawn(
        runtime: &runtime::Handle,
        shard: ShardId,
        dialer: &Arc<Dialer>,
        options: &Options,
    ) -> Self {
        let inbox = Arc::<Mutex<Inbox>>::default();
        let seats = dialer.cluster().seat_count();
        let mut router = Router::new(shard, seats, options.outstanding_max)
            .following_until(options.follow_until);
        if options.circuit_breaker {
            router = router.with_circuit_breaker(Instant::now());
        }
        let (reachable_sender, reachable) = watch::channel(true);
        runtime.spawn(Task {
            shard,
            inbox: inbox.clone(),
            orders: Vec::new(),
            router,
            follow_until: options.follow_until,
            reachable: reachable_sender,
            waiters: Slab::new(),
            dialer: dialer.clone(),
            cluster: dialer.cluster(),
            connections: (0..seats).map(|_| None).collect(),
            write_gap: options.write_gap,
            next_describe: Instant::now(),
            described_by: 0,
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        });
        Self { inbox, reachable, orders_max: options.outstanding_max }
    }

    pub fn leader(&self) -> Option<Seat> {
        lock(&self.inbox).leader
    }

    pub fn reachable(&self) -> &watch::Receiver<bool> {
        &self.reachable
    }

    pub fn send(&self, order: Order, waiter: Waiter) {
        let mut inbox = lock(&self.inbox);
        if inbox.closed || inbox.orders.len() >= self.orders_max {
            let kind = if inbox.closed { ErrorKind::Closed } else { ErrorKind::Backlog };
            drop(inbox);
            return waiter.fail(kind);
        }
        inbox.orders.push((order, waiter));
        wake(inbox);
    }

    pub fn hurry(&self, to: ShardId) {
        let mut inbox = lock(&self.inbox);
        if !inbox.hurries.contains(&to) {
            inbox.hurries.push(to);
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
    shard: ShardId,
    inbox: Arc<Mutex<Inbox>>,
    /// Empty between turns. It trades places with the inbox's, so neither is allocated again.
    orders: Vec<(Order, Waiter)>,
    router: Router,
    follow_until: Tier,
    reachable: watch::Sender<bool>,
    /// By tag.
    waiters: Slab<Waiter>,
    dialer: Arc<Dialer>,
    /// The cluster file as it was on the last turn.
    cluster: Arc<Cluster>,
    /// By seat.
    connections: Vec<Option<Connection>>,
    write_gap: Duration,
    next_describe: Instant,
    /// The seat that was last asked for the cluster file.
    described_by: Seat,
    timer: Pin<Box<Sleep>>,
}

impl Future for Task {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let now = Instant::now();
        let seats = 0..self.connections.len() as Seat;
        let (hurries, closed) = self.take_orders(cx, now);
        seats.clone().for_each(|seat| self.read(cx, now, seat));
        self.leave_former_holders(now);
        // A seat can move without any connection breaking.
        if self.router.doubted_for(now) >= DESCRIBE_GAP {
            self.ask_around(now);
        }
        self.router.poll(now);
        lock(&self.inbox).leader = self.router.leader();
        if *self.reachable.borrow() != self.router.is_reachable() {
            self.reachable.send_replace(self.router.is_reachable());
        }
        hurries.into_iter().for_each(|to| self.router.hurry(to));
        while let Some(action) = self.router.poll_action() {
            self.act(action);
        }
        seats.for_each(|seat| self.write(cx, now, seat));
        if closed && self.waiters.is_empty() {
            return Poll::Ready(());
        }
        self.set_timer(cx, now);
        Poll::Pending
    }
}

impl Task {
    /// Gives the hurries, which go behind the orders, and whether these were the last.
    fn take_orders(&mut self, cx: &Context<'_>, now: Instant) -> (Vec<ShardId>, bool) {
        let mut inbox = lock(&self.inbox);
        std::mem::swap(&mut inbox.orders, &mut self.orders);
        inbox.waker.get_or_insert_with(|| cx.waker().clone());
        let rest = (std::mem::take(&mut inbox.hurries), inbox.closed);
        drop(inbox);
        for (order, waiter) in self.orders.drain(..) {
            self.router.handle_order(now, self.waiters.insert(waiter) as Tag, order);
        }
        rest
    }

    fn read(&mut self, cx: &mut Context<'_>, now: Instant, seat: Seat) {
        for _ in 0..READS_PER_TURN_MAX {
            let Some(connection) = &mut self.connections[usize::from(seat)] else { return };
            let mut epoch = None;
            let read = connection.poll_read(cx, |incoming| match incoming {
                Incoming::Welcome(theirs) => epoch = Some(theirs),
                Incoming::Response(response) => self.router.handle_response(now, seat, response),
            });
            if epoch.is_some_and(|theirs| theirs > self.dialer.cluster().epoch()) {
                self.describe(now, seat);
            }
            match read {
                Poll::Pending => return,
                Poll::Ready(Ok(())) => {}
                Poll::Ready(Err(loss)) => return self.lose(now, seat, loss),
            }
        }
        cx.waker().wake_by_ref();
    }

    fn write(&mut self, cx: &mut Context<'_>, now: Instant, seat: Seat) {
        let Some(connection) = &mut self.connections[usize::from(seat)] else { return };
        let was_open = connection.is_open();
        if let Poll::Ready(Err(loss)) = connection.poll_write(cx, now) {
            self.lose(now, seat, loss);
        } else if was_open == connection.is_open() {
            return;
        }
        // The router has news to act on, or the new socket has yet to be read.
        cx.waker().wake_by_ref();
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Send(seat, call) => {
                let node = Node { shard: self.shard, seat };
                let connection = &mut self.connections[usize::from(seat)];
                let dial =
                    || Connection::new(&self.dialer, self.dialer.cluster(), node, self.write_gap);
                connection.get_or_insert_with(dial).queue(&call);
            }
            Action::HangUp(seat) => self.forget(Instant::now(), seat),
            Action::Redirect(seat, cluster) => self.redirect(Instant::now(), seat, *cluster),
            Action::Progress(tag, progress) if progress.is_last_at(self.follow_until) => {
                self.waiters.remove(tag as usize).progress(progress, true);
            }
            Action::Progress(tag, progress) => self.waiters[tag as usize].progress(progress, false),
            Action::Reply(tag, result) => match (self.waiters.remove(tag as usize), result) {
                (Waiter::Reply(sender), result) => _ = sender.send(result),
                (Waiter::Describe, Ok(Reply::Cluster(cluster))) => _ = self.dialer.learn(&cluster),
                _ => {}
            },
        }
    }

    /// The follower's address is used for one connection only, so it cannot outlast its truth.
    fn redirect(&mut self, now: Instant, seat: Seat, theirs: Cluster) {
        if !self.dialer.learn(&theirs) {
            return;
        }
        let (node, ours) = (Node { shard: self.shard, seat }, self.dialer.cluster());
        let dialled = self.connections[usize::from(seat)].as_ref().map_or(&ours, |it| &it.cluster);
        if theirs.has_moved(node, dialled) {
            self.lose(now, seat, Loss::Broken("its followers have another address for it".into()));
            let connection = Connection::new(&self.dialer, theirs.into(), node, self.write_gap);
            self.connections[usize::from(seat)] = Some(connection);
        }
    }

    /// A replica that has been replaced may not know it, and go on answering pings for its seat.
    fn leave_former_holders(&mut self, now: Instant) {
        let before = std::mem::replace(&mut self.cluster, self.dialer.cluster());
        if Arc::ptr_eq(&before, &self.cluster) {
            return;
        }
        for seat in 0..self.connections.len() as Seat {
            let node = Node { shard: self.shard, seat };
            if self.cluster.has_moved(node, &before) {
                self.lose(now, seat, Loss::Broken("its seat has moved".into()));
            }
        }
    }

    fn lose(&mut self, now: Instant, seat: Seat, loss: Loss) {
        self.router.handle_lost(now, seat, loss);
        self.forget(now, seat);
    }

    /// Drops a connection. Its replica may have moved, which the others would know.
    fn forget(&mut self, now: Instant, seat: Seat) {
        self.connections[usize::from(seat)] = None;
        self.ask_around(now);
    }

    /// Asks the seats for the cluster file in turn, since any one of them may be behind.
    fn ask_around(&mut self, now: Instant) {
        let seats = self.connections.len();
        let mut turns = (1..=seats).map(|step| (usize::from(self.described_by) + step) % seats);
        let is_welcomed =
            |&seat: &usize| self.connections[seat].as_ref().is_some_and(Connection::is_welcomed);
        if now >= self.next_describe
            && let Some(seat) = turns.find(is_welcomed)
        {
            self.describe(now, seat as Seat);
        }
    }

    fn describe(&mut self, now: Instant, seat: Seat) {
        (self.next_describe, self.described_by) = (now + DESCRIBE_GAP, seat);
        let (request, route) = (Request::Describe, Route::Seat(seat));
        let order = Order { request, route, token: None, deadline: DESCRIBE_GAP };
        self.router.handle_order(now, self.waiters.insert(Waiter::Describe) as Tag, order);
    }

    /// Under load the next wake moves later on every turn. Leaving the timer early, to go off for
    /// nothing now and then, is cheaper than moving it each time.
    fn set_timer(&mut self, cx: &mut Context<'_>, now: Instant) {
        let writes = self.connections.iter().flatten().filter_map(|each| each.next_wake(now));
        let Some(due) = writes.chain(self.router.next_wake()).min() else { return };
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
        let unread = std::mem::take(&mut inbox.orders);
        drop(inbox);
        let waiters = self.waiters.drain().chain(unread.into_iter().map(|(_, waiter)| waiter));
        waiters.for_each(|waiter| waiter.fail(ErrorKind::Closed));
    }
}
