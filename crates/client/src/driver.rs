//! A client's one task, which drives its [`Pipeline`] for callers on any thread.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
    time::Instant,
};

use tokio::sync::{oneshot, watch};
use tollgate_ledger::{ShardId, ShardMap, Tier};
use tollgate_wire::Reply;

use crate::{
    Collector, Error, ErrorKind, Handle, Listener, News, Options, Pipeline, Progress, Slots,
    dial::Dialer,
    router::{Order, Tag},
    shard::{Standing, Standings},
};

/// Who is told what becomes of an order.
pub(crate) enum Waiter {
    Handle(Handle),
    /// Wants only a transfer's first answer.
    First(Option<(Arc<dyn Collector>, usize)>),
    Callback(Box<dyn FnMut(Progress) + Send>),
    Reply(oneshot::Sender<Result<Reply, Error>>),
}

impl Waiter {
    fn tell(&mut self, news: Result<News<'_>, Error>, is_last: bool) {
        let progress =
            |news: Result<News<'_>, _>| news.map_or_else(Progress::Failed, Progress::from);
        match self {
            Self::Handle(handle) => handle.record(progress(news), is_last),
            Self::First(place) => {
                if let Some((collector, place)) = place.take() {
                    collector.collect(place, news);
                }
            }
            Self::Callback(callback) => callback(progress(news)),
            Self::Reply(_) => {}
        }
    }

    fn fail(mut self, error: Error) {
        match self {
            Self::Reply(sender) => _ = sender.send(Err(error)),
            _ => self.tell(Err(error), true),
        }
    }
}

struct Waiters {
    by_tag: Slots<Waiter>,
    follow_until: Tier,
}

impl Listener for Waiters {
    fn news(&mut self, tag: Tag, news: News<'_>) {
        if news.answer.status.satisfies(self.follow_until) {
            self.by_tag.remove(tag as usize).tell(Ok(news), true);
        } else {
            self.by_tag[tag as usize].tell(Ok(news), false);
        }
    }

    fn progress(&mut self, tag: Tag, progress: Progress) {
        let Progress::Failed(error) = progress else { unreachable!("any other comes as news") };
        self.by_tag.remove(tag as usize).fail(error);
    }

    fn reply(&mut self, tag: Tag, result: Result<Reply, Error>) {
        if let Waiter::Reply(sender) = self.by_tag.remove(tag as usize) {
            _ = sender.send(result);
        }
    }
}

#[derive(Default)]
struct Inbox {
    orders: Vec<((ShardMap, ShardId), Order, Waiter)>,
    /// How many of them are for each shard.
    counts: Vec<usize>,
    waker: Option<Waker>,
    /// Set when either the client or the task is gone.
    closed: bool,
}

/// The client's end of its task. Once it is dropped, the task ends with its last order.
pub(crate) struct Driver {
    inbox: Arc<Mutex<Inbox>>,
    standings: Arc<Standings>,
    pub dialer: Arc<Dialer>,
    /// Closes when the task is gone.
    pub life: watch::Receiver<()>,
    pub options: Options,
}

impl Driver {
    pub fn spawn(pipeline: Pipeline, options: &Options) -> Self {
        let (standings, inbox) = (pipeline.standings(), Arc::<Mutex<Inbox>>::default());
        let waiters = Waiters { by_tag: Slots::default(), follow_until: options.follow_until };
        let ((_life, life), dialer) = (watch::channel(()), pipeline.dialer());
        tokio::spawn(Task { inbox: inbox.clone(), orders: Vec::new(), pipeline, waiters, _life });
        Self { inbox, standings, dialer, life, options: options.clone() }
    }

    pub fn standing(&self, shard: ShardId) -> Option<&watch::Sender<Standing>> {
        self.standings.of(shard)
    }

    pub fn send(&self, (map, shard): (ShardMap, ShardId), order: Order, waiter: Waiter) {
        let mut inbox = lock(&self.inbox);
        if inbox.counts.len() <= shard.into() {
            inbox.counts.resize(usize::from(shard) + 1, 0);
        }
        if inbox.closed || inbox.counts[usize::from(shard)] >= self.options.outstanding_max {
            let error =
                if inbox.closed { Error::unknown(ErrorKind::Closed) } else { Error::backlog() };
            drop(inbox);
            return waiter.fail(error);
        }
        inbox.counts[usize::from(shard)] += 1;
        inbox.orders.push(((map, shard), order, waiter));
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
    _life: watch::Sender<()>,
    inbox: Arc<Mutex<Inbox>>,
    /// Empty between turns. It trades places with the inbox's, so neither is allocated again.
    orders: Vec<((ShardMap, ShardId), Order, Waiter)>,
    pipeline: Pipeline,
    waiters: Waiters,
}

impl Future for Task {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let (task, now) = (self.get_mut(), Instant::now());
        let closed = task.take_orders(cx, now);
        task.pipeline.receive(cx, now, &mut task.waiters);
        task.pipeline.flush(cx, now, &mut task.waiters);
        if closed && task.waiters.by_tag.is_empty() { Poll::Ready(()) } else { Poll::Pending }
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
        let closed = inbox.closed;
        drop(inbox);
        for (shard, order, waiter) in self.orders.drain(..) {
            self.pipeline.send_by(now, shard, self.waiters.by_tag.insert(waiter) as Tag, order);
        }
        closed
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let mut inbox = lock(&self.inbox);
        inbox.closed = true;
        let unread = mem::take(&mut inbox.orders);
        drop(inbox);
        let unread = unread.into_iter().map(|(_, _, waiter)| waiter);
        for waiter in unread.chain(self.waiters.by_tag.drain()) {
            waiter.fail(Error::unknown(ErrorKind::Closed));
        }
    }
}
