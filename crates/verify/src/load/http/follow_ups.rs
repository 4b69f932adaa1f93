//! Learns the ends of transfers from their leaders, so that the gateways see one request a transfer.
//!
//! Nobody times these lookups, but they must not delay what is timed. Sent one by one, they would cost
//! the leaders more packets than the transfers do. Sent by the thousand, they would stall a leader.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use anyhow::Result;
use tollgate_client::{
    Error, Listener, Pipeline, Progress, Slots,
    router::{Order, Route, Tag},
};
use tollgate_ledger::{ShardId, Tier, Transfer};
use tollgate_wire::{Reply, Request, Ticket, Token};

use super::wakes::Wakes;
use crate::load::{
    Clock, LoadContext,
    via::{LoadEvent, found},
};

/// So many lookups for one shard leave together.
const BATCH: usize = 32;
/// After this long a transfer has usually ended, and so its leader can answer at once.
const RIPE_US: u64 = 25_000;
/// The longest that one waits for a batch to fill.
const WAIT_MAX_US: u64 = 100_000;
/// How often the queues are looked at.
const LOOK_GAP_US: u64 = 500;

/// Any other tag is the place of a lookup.
const PING: Tag = 1 << 63;

struct Lookup {
    shard: ShardId,
    slot: usize,
    transfer: Transfer,
    ticket: Option<Ticket>,
}

/// One lane's transfers that have been acknowledged, and have not ended.
pub struct FollowUps {
    pipeline: Pipeline,
    token: Option<Arc<Token>>,
    deadline: Duration,
    /// The pipeline takes a turn only if it has been woken, or has something to send.
    wakes: Wakes,
    waker: Waker,
    woken: Vec<usize>,
    is_in_turn: bool,
    /// By shard: the lookups that have yet to leave, and since when each has waited.
    queues: Vec<VecDeque<(u64, usize)>>,
    next_look_us: u64,
    lookups: Lookups,
}

struct Lookups {
    clock: Clock,
    places: Slots<Lookup>,
    /// Those that have failed for now, and when to send each again.
    retries: BinaryHeap<Reverse<(u64, usize)>>,
    pings: usize,
}

struct Replies<'a>(&'a mut Lookups, &'a mut Vec<LoadEvent>);

impl FollowUps {
    pub fn new(context: &LoadContext) -> Result<Self> {
        let pipeline = Pipeline::new((*context.client.cluster()).clone(), &context.options)?;
        let (wakes, (places, retries)) = (Wakes::default(), Default::default());
        Ok(Self {
            queues: vec![VecDeque::new(); pipeline.shard_map().shard_count().into()],
            pipeline,
            token: context.options.token.clone().map(Arc::new),
            deadline: context.options.deadline,
            waker: wakes.waker(0),
            wakes,
            woken: Vec::new(),
            is_in_turn: false,
            next_look_us: 0,
            lookups: Lookups { clock: context.clock, places, retries, pings: 0 },
        })
    }

    /// Begins to connect to every leader.
    pub fn ping(&mut self) {
        self.lookups.pings += self.queues.len();
        for shard in 0..self.pipeline.shard_map().shard_count() {
            self.send(Instant::now(), shard, PING, Request::Ping);
        }
    }

    pub fn is_connected(&self) -> bool {
        self.lookups.pings == 0
    }

    pub fn add(&mut self, now_us: u64, slot: usize, transfer: Transfer, ticket: Option<Ticket>) {
        let shard = self.pipeline.shard_map().shard_of(transfer.id.wallet);
        let place = self.lookups.places.insert(Lookup { shard, slot, transfer, ticket });
        self.queues[usize::from(shard)].push_back((now_us, place));
    }

    /// Adds the ends that have arrived to `news`, and has `cx` woken when there are more.
    pub fn receive(&mut self, cx: &Context<'_>, news: &mut Vec<LoadEvent>) {
        self.wakes.take(cx, &mut self.woken);
        if !self.woken.is_empty() {
            self.is_in_turn = true;
            let cx = &mut Context::from_waker(&self.waker);
            self.pipeline.receive(cx, Instant::now(), &mut Replies(&mut self.lookups, news));
        }
    }

    /// Sends what is due.
    pub fn flush(&mut self, news: &mut Vec<LoadEvent>) {
        let now_us = self.lookups.clock.now_us();
        if now_us >= self.next_look_us {
            self.next_look_us = now_us + LOOK_GAP_US;
            self.send_due(now_us);
        }
        if std::mem::take(&mut self.is_in_turn) {
            let cx = &mut Context::from_waker(&self.waker);
            self.pipeline.flush(cx, Instant::now(), &mut Replies(&mut self.lookups, news));
        }
    }

    fn send_due(&mut self, now_us: u64) {
        let now = Instant::now();
        while let Some(&Reverse((due_us, place))) = self.lookups.retries.peek()
            && due_us <= now_us
        {
            self.lookups.retries.pop();
            self.look_up(now, place);
        }
        let has_waited = |queue: &VecDeque<(u64, usize)>, index: usize, wait_us| {
            queue.get(index).is_some_and(|(since_us, _)| since_us + wait_us <= now_us)
        };
        for shard in 0..self.queues.len() {
            while has_waited(&self.queues[shard], BATCH - 1, RIPE_US)
                || has_waited(&self.queues[shard], 0, WAIT_MAX_US)
            {
                for _ in 0..BATCH {
                    let Some((_, place)) = self.queues[shard].pop_front() else { break };
                    self.look_up(now, place);
                }
            }
        }
    }

    fn look_up(&mut self, now: Instant, place: usize) {
        let Lookup { shard, transfer, ticket, .. } = &self.lookups.places[place];
        let (id, ticket) = (transfer.id.clone(), ticket.clone().map(Box::new));
        self.send(now, *shard, place as Tag, Request::Lookup { id, ticket, wait: Tier::Safe });
    }

    fn send(&mut self, now: Instant, shard: ShardId, tag: Tag, request: Request) {
        let (token, deadline) = (self.token.clone(), self.deadline);
        self.pipeline.send(
            now,
            shard,
            tag,
            Order { request, route: Route::Leader, token, deadline },
        );
        self.is_in_turn = true;
    }
}

impl Listener for Replies<'_> {
    fn progress(&mut self, _: Tag, _: Progress) {
        unreachable!("no transfer is sent this way");
    }

    fn reply(&mut self, tag: Tag, result: Result<Reply, Error>) {
        let Self(lookups, news) = self;
        if tag == PING {
            lookups.pings -= 1;
            return;
        }
        let (place, at_us) = (tag as usize, lookups.clock.now_us());
        if let Some(wait) = result.as_ref().err().and_then(Error::retry_after) {
            return lookups.retries.push(Reverse((at_us + wait.as_micros() as u64, place)));
        }
        let Lookup { slot, transfer, .. } = lookups.places.remove(place);
        news.push(LoadEvent::Transfer(slot, found(&transfer, result, at_us)));
    }
}
