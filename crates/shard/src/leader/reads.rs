//! Answers that must first prove that this is still the leader, and the steps that give them.
//!
//! Each waits for a read index that was asked for after it arrived. Consensus lets read indexes share
//! the appends that leave anyway, so reads cost few messages. A read whose read index has passed
//! goes to the [scheduler](super::scheduler).

use std::{collections::VecDeque, sync::Arc, time::Instant};

use postcard::ser_flavors::Size;
use tollgate_ledger::{Cut, Event, Query, ShardId, Term, WalletId};
use tollgate_wire::{REPLY_LOTS_MAX, Refusal, Reply, Request, Response};

use super::{
    Leader, PATIENCE,
    balances::BalancesRead,
    budgets::Permit,
    history::HistoryRead,
    roll::{Poll, RollCall},
    scheduler::{BULK_COST, Cost, ITEM_COST, LOOKUP_COST, Task},
};
use crate::{Caller, Context, Log, Sums};

pub(super) enum Read {
    Client(Permit, Task),
    /// A payment that came while the lease had lapsed. It skips the scheduler, to keep its place.
    Payment(Permit, Request),
    /// The channel with this peer looks broken, as it also would to a deposed leader.
    Suspicion(ShardId),
    /// This peer's queries through this number are to be confirmed.
    Queries(ShardId, u64),
    /// This peer's roll call is to be answered.
    RollCall(ShardId, RollCall),
    /// The poll of the hub that leads this shard in this term is to be answered.
    Poll((ShardId, Term), Arc<Poll>),
}

impl Read {
    fn caller(&self) -> Option<Caller> {
        match self {
            Self::Client(permit, _) | Self::Payment(permit, _) => Some(permit.caller),
            Self::Suspicion(_) | Self::Queries(..) | Self::RollCall(..) | Self::Poll(..) => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Reads {
    /// With the read index that each needs, and when it arrived.
    queue: VecDeque<(u64, Instant, Read)>,
    asked: u64,
    /// Whether a payment may be among them.
    has_payments: bool,
}

impl Reads {
    pub fn defer(&mut self, now: Instant, read: Read) {
        self.has_payments |= matches!(read, Read::Payment(..));
        self.queue.push_back((self.asked + 1, now, read));
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Takes out the payments, in order, though their read indexes have not passed.
    pub fn take_payments(&mut self) -> Vec<(Permit, Request)> {
        let mut payments = Vec::new();
        if std::mem::take(&mut self.has_payments) {
            for entry in std::mem::take(&mut self.queue) {
                match entry {
                    (.., Read::Payment(permit, request)) => payments.push((permit, request)),
                    other => self.queue.push_back(other),
                }
            }
        }
        payments
    }

    fn pop_if(&mut self, ready: impl Fn(u64, Instant) -> bool) -> Option<(Instant, Read)> {
        let (_, since, read) =
            self.queue.pop_front_if(|(read_index, since, _)| ready(*read_index, *since))?;
        Some((since, read))
    }

    /// Asks for a read index if one is needed, and says whether it did.
    pub fn poll(&mut self, log: &mut dyn Log) -> bool {
        let asks = self.queue.back().is_some_and(|(read_index, ..)| *read_index > self.asked);
        if asks {
            self.asked += 1;
            log.read_index(self.asked);
        }
        asks
    }

    pub fn expire(&mut self, cx: &mut Context) {
        while let Some((_, read)) = self.pop_if(|_, since| cx.now - since >= PATIENCE) {
            read.caller().inspect(|&caller| cx.answer(caller, Err(Refusal::Undecided)));
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.queue.into_iter().filter_map(|(.., read)| read.caller())
    }
}

impl Leader {
    pub fn handle_read_index(&mut self, cx: &mut Context, passed: u64) {
        self.stirred = Some(cx.now);
        while let Some((since, read)) = self.reads.pop_if(|read_index, _| read_index <= passed) {
            self.hub.set_read_index_time(cx.now - since);
            match read {
                Read::Client(permit, task) => self.scheduler.add(permit, task),
                Read::Payment(permit, request) => self.serve_held(cx, permit, request),
                Read::Suspicion(peer) => self.halt(peer),
                Read::Queries(peer, through) => self.confirm_queries(cx, peer, through),
                Read::RollCall(peer, call) => self.answer_roll(cx.now, peer, call),
                Read::Poll(hub, poll) => self.answer_poll(cx, hub, &poll),
            }
        }
    }

    /// Schedules the readers whose wait is over, and takes one turn's steps. Each step is charged
    /// for what it looked at, and for the size of its answers.
    pub(super) fn serve_reads(&mut self, cx: &mut Context, sums: &dyn Sums) {
        let is_summed = |number| number <= cx.books.checkpoint() && !sums.is_summing(number);
        for (permit, checkpoint) in self.auditors.extract_if(.., |(_, number)| is_summed(*number)) {
            self.scheduler.add(permit, Task::Request(Request::CutFrom { checkpoint, from: 0 }));
        }
        let notices = &mut self.speculation.effects.notices;
        for (permit, reader) in self.feeds.poll(cx, self.first_event, notices) {
            self.scheduler.add(permit, Task::Feed(reader));
        }

        for (read, events) in self.disk_reads.take_finished() {
            self.step_and_answer(cx, sums, read, events);
        }
        self.scheduler.begin_turn();
        while let Some((permit, mut task)) = self.scheduler.next() {
            let query = self.query(cx, &mut task);
            let cost = match query.map(|query| cx.archive.read_from_memory(&query).ok_or(query)) {
                None => self.step_and_answer(cx, sums, (permit, task), Vec::new()),
                Some(Ok(events)) => self.step_and_answer(cx, sums, (permit, task), events),
                Some(Err(query)) => {
                    self.disk_reads.add(permit, task, query);
                    0
                }
            };
            self.scheduler.charge(cost);
        }
        self.disk_reads.start(cx.archive);
    }

    /// What a read needs from the archive for its next step.
    fn query(&self, cx: &Context, task: &mut Task) -> Option<Query> {
        match task {
            Task::History(read) => read.query(cx.books),
            Task::Feed(reader) => self.feeds.query(cx.books, self.first_event, reader),
            // A ticket is how a payer hears of a revert, so it does not queue behind readers.
            Task::Request(Request::Lookup { id, ticket: None, .. }) => {
                Some(Query::Transfer(id.clone()))
            }
            Task::Request(_) | Task::Confirmed(_) | Task::Inquiry(..) | Task::Balances(_) => None,
        }
    }

    /// Takes a step with the events of the read's [query](Self::query), and says what it has cost.
    fn step_and_answer(
        &mut self,
        cx: &mut Context,
        sums: &dyn Sums,
        (permit, task): (Permit, Task),
        events: Vec<Event>,
    ) -> Cost {
        let (caller, answered, mut cost) = (permit.caller, cx.responses.len(), 0);
        let result = self.step(cx, sums, permit, task, events, &mut cost);
        if let Some(result) = result.transpose() {
            cx.answer(caller, result);
        }
        let answers = cx.responses[answered..].iter();
        cost + answers.map(|(_, response, _)| encoded_bytes(response)).sum::<usize>()
    }

    /// Takes one step of a read. Gives its answer, unless it has been handed on.
    fn step(
        &mut self,
        cx: &mut Context,
        sums: &dyn Sums,
        permit: Permit,
        task: Task,
        events: Vec<Event>,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        self.check_unrevoked(permit.caller)?;
        let (reply, task) = match task {
            Task::Confirmed(request) => {
                if matches!(request, Request::Pages { .. } | Request::Reconfigure(_)) {
                    *cost += BULK_COST;
                }
                self.tokens.confirmed.push_back((permit.caller, request));
                return Ok(None);
            }
            Task::Request(Request::Balances(wallets)) => {
                let task = Task::Balances(BalancesRead::new(wallets));
                return self.step(cx, sums, permit, task, events, cost);
            }
            Task::Request(Request::History { wallet, from, limit }) => {
                (None, Task::History(HistoryRead::new(cx.books, wallet, from, limit)?))
            }
            Task::Request(Request::Lookup { id, ticket, wait }) => {
                *cost += LOOKUP_COST;
                return self.lookup(cx, permit, id, ticket, wait).map(|()| None);
            }
            Task::Request(Request::CutFrom { checkpoint, from }) => {
                let mut cut = match sums.get(checkpoint) {
                    Some(whole) => Cut { number: checkpoint, ..whole.part(from) },
                    // A new leader may still be summing what its predecessor has begun to give.
                    None if sums.is_summing(checkpoint) => return Err(Refusal::Undecided),
                    None => return Err(Refusal::CheckpointGone(cx.books.checkpoint())),
                };
                let pending = self.pending_cuts.get(checkpoint);
                // However few belong to this part, all are looked at.
                *cost += ITEM_COST * pending.map_or(0, |it| it.lots.len() + it.debits.len());
                let pending =
                    pending.map(|it| Box::new(it.part(&mut cut, from, cx.books.shards())));
                return Ok(Some(Reply::Cut(Box::new(cut), pending)));
            }
            Task::Request(Request::Close(id)) => return self.close(cx, permit, id, cost),
            Task::Request(Request::Lots) if self.speculation.lots().count() > REPLY_LOTS_MAX => {
                *cost += ITEM_COST * REPLY_LOTS_MAX;
                return Err(Refusal::Invalid("too many lots to list; take a checkpoint".into()));
            }
            Task::Request(Request::Lots) => return Ok(Some(Reply::Lots(self.lots(cx.now)))),
            Task::Request(Request::Grants) => {
                return Ok(Some(Reply::Grants(cx.books.grants().values().cloned().collect())));
            }
            Task::Request(other) => unreachable!("{other:?} is not a read"),
            Task::Inquiry(id, watcher) => {
                *cost += LOOKUP_COST;
                self.answer_inquiry(cx, id, watcher.with_permit(permit));
                return Ok(None);
            }
            Task::Balances(mut read) => {
                (read.step(cx.books, &self.speculation, cost), Task::Balances(read))
            }
            Task::History(mut read) => (read.step(cx.books, events, cost)?, Task::History(read)),
            Task::Feed(mut reader) => {
                let reply = self.feeds.step(cx, events, &mut reader, cost)?;
                if reply.is_none() && reader.is_at_end(cx.books) {
                    self.feeds.park(permit, reader);
                    return Ok(None);
                }
                (reply, Task::Feed(reader))
            }
        };
        if reply.is_none() {
            self.scheduler.resume(permit, task);
        }
        Ok(reply)
    }

    fn close(
        &mut self,
        cx: &Context,
        permit: Permit,
        id: WalletId,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        if cx.books.wallet(id).ok_or(Refusal::NotFound)?.closed {
            return Ok(Some(Reply::Done));
        }
        if self.speculation.is_closing(id) {
            return Err(Refusal::Undecided);
        }
        if self.is_overloaded(cx) {
            return Err(Refusal::Overloaded);
        }
        // All of escrow is searched for a refund that could still come back to the wallet.
        let receipts = (0..cx.books.shards()).map(|peer| cx.books.channel(peer).outbox.len());
        *cost += ITEM_COST * receipts.sum::<usize>();
        if self.waiting.has_line(id) || !self.speculation.close(cx.books, id) {
            return Err(Refusal::NotEmpty);
        }
        self.begin_admin_request(permit, Vec::new());
        Ok(None)
    }
}

fn encoded_bytes(response: &Response) -> usize {
    postcard::serialize_with_flavor(response, Size::default()).expect("counting cannot fail")
}
