//! The reads that are ready for a step, and the events that each needs from the archive.

mod balances;
mod disk;
mod history;
mod seek;
mod statement;
mod steps;

use postcard::ser_flavors::Size;
use tollgate_ledger::{Event, Query, Tier, TransferId, WalletId};
use tollgate_speculation::Speculation;
use tollgate_wire::{Request, Response};

use self::disk::DiskReads;
pub(crate) use self::{
    balances::{BalancesRead, read_balance},
    history::HistoryRead,
    seek::{Place, Seek},
    statement::{SpanRead, StatementRead},
};
use crate::{
    Caller, Context, Shelving,
    budgets::Permit,
    commons::Commons,
    inflight::answer_recalled,
    scheduler::{Cost, Scheduler},
    shelf::{Fetches, is_for_shelf},
    subscriptions::Reader,
    tokens::Tokens,
    watcher::Inquiry,
};

/// About as many reads of one wallet as a turn answers.
const SINGLES_MAX: usize = 512;

/// The next step of a read.
pub(crate) enum Task {
    /// A request on which no step has been taken.
    Request(Request),
    /// A request that goes back to the replica, now that its token is known to have been valid.
    Confirmed(Request),
    /// A question about a transfer, once its read index has passed.
    Inquiry(Inquiry),
    /// The lookup of an ID that is behind the horizon, once its read index has passed.
    Recall(TransferId, Tier),
    /// A read of one wallet. The cost of its step covers its answer.
    Balance(WalletId),
    Balances(BalancesRead),
    History(HistoryRead),
    Statement(Box<StatementRead>),
    Span(Box<SpanRead>),
    Feed(Reader),
}

/// A read whose turn has come, with the events that it has asked the archive for.
pub(crate) struct Step {
    pub permit: Permit,
    pub task: Task,
    pub events: Vec<Event>,
}

pub(crate) struct Reads {
    scheduler: Scheduler<Task>,
    /// Reads of one wallet that found no other read waiting, and so need no place in its queue.
    singles: Vec<(Permit, WalletId)>,
    disk: DiskReads,
    shelf: Fetches<(Permit, Task)>,
}

impl Reads {
    pub fn new() -> Self {
        Self {
            scheduler: Scheduler::new(),
            singles: Vec::new(),
            disk: DiskReads::new(),
            shelf: Fetches::new(),
        }
    }

    /// Whether no read could take a step now.
    pub fn is_idle(&self) -> bool {
        self.scheduler.is_idle() && self.singles.is_empty()
    }

    pub fn add(&mut self, permit: Permit, task: Task) {
        self.scheduler.add(permit, task);
    }

    pub fn add_balance(&mut self, permit: Permit, wallet: WalletId) {
        if self.scheduler.is_idle() && self.singles.len() < SINGLES_MAX {
            self.singles.push((permit, wallet));
        } else {
            self.add(permit, Task::Balance(wallet));
        }
    }

    /// Answers the reads of one wallet that have not had to queue.
    pub fn answer_singles(&mut self, cx: &mut Context, speculation: &Speculation, tokens: &Tokens) {
        balances::answer_singles(cx, (speculation, tokens), &mut self.scheduler, &mut self.singles);
    }

    /// Takes back a read that needs more steps.
    pub fn resume(&mut self, permit: Permit, task: Task) {
        self.scheduler.resume(permit, task);
    }

    /// Returns the steps whose events have come from the disk. They have been charged there.
    pub fn begin_turn(&mut self) -> Vec<Step> {
        self.scheduler.begin_turn();
        self.disk.take_finished()
    }

    /// Returns the steps whose events have come from the object store, and answers the reads that end with that.
    pub fn take_fetched(&mut self, cx: &mut Context, commons: &Commons) -> Vec<Step> {
        let mut steps = Vec::new();
        for ((permit, task), query, result) in self.shelf.take_finished(cx) {
            let caller = permit.caller;
            match (commons.tokens.check_token(cx, caller).and(result), task, query) {
                (Err(refusal), ..) => cx.answer(caller, Err(refusal)),
                (Ok(events), Task::Recall(id, wait), _) => {
                    answer_recalled(cx, &commons.peers, &events, (caller, &id, wait));
                }
                (Ok(_), task, Query::Markers { wallet, found, .. }) if found.get().is_none() => {
                    let after = cx.books.horizon().forgotten();
                    self.disk.add(permit, task, Query::Markers { wallet, after, found });
                }
                (Ok(events), task, _) => {
                    let events = events.0.into_iter().map(|(_, event)| event).collect();
                    steps.push(Step { permit, task, events });
                }
            }
        }
        steps
    }

    /// The next step of this turn, which must then be [charged](Self::charge). Those that need the
    /// disk are handed to the archive's threads instead, and those that need the store to the shelf's reader.
    pub fn next(
        &mut self,
        cx: &mut Context,
        shelving: &Shelving,
        feed_query: impl Fn(&mut Reader) -> Option<Query>,
    ) -> Option<Step> {
        while let Some((permit, mut task)) = self.scheduler.next() {
            let query = match &mut task {
                Task::History(read) => read.query(cx.books),
                Task::Statement(read) => read.query(cx.books),
                Task::Span(read) => read.query(),
                Task::Feed(reader) => feed_query(reader),
                Task::Recall(id, _) if cx.books.closed_shelf_of(id).is_some() => {
                    Some(Query::Ended(id.clone()))
                }
                Task::Recall(id, _) => Some(Query::Transfer(id.clone())),
                // A ticket is how a payer hears of a revert, so it does not queue behind readers.
                Task::Request(Request::Lookup { id, ticket: None, .. } | Request::Void(id)) => {
                    Some(Query::Transfer(id.clone()))
                }
                Task::Request(_)
                | Task::Confirmed(_)
                | Task::Inquiry(_)
                | Task::Balance(_)
                | Task::Balances(_) => None,
            };
            let Some(query) = query else { return Some(Step { permit, task, events: Vec::new() }) };
            if matches!(task, Task::Recall(..)) || is_for_shelf(cx.books, &query) {
                let begun = self.shelf.begin((cx.books, shelving), query, (permit, task));
                if let Err(((permit, _), refusal)) = begun {
                    cx.answer(permit.caller, Err(refusal));
                }
                continue;
            }
            match cx.archive.read_from_memory(&history::one_step_of(&query)) {
                Some(events) => return Some(Step { permit, task, events }),
                None => self.disk.add(permit, task, query),
            }
        }
        self.disk.start(cx.archive);
        None
    }

    /// Charges a step for what it looked at, and for the size of its `answers`.
    pub fn charge<'a>(&mut self, cost: Cost, answers: impl Iterator<Item = &'a Response>) {
        let bytes = |answer| {
            postcard::serialize_with_flavor(answer, Size::default()).expect("counting cannot fail")
        };
        self.scheduler.charge(cost + answers.map(bytes).sum::<usize>());
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let singles = self.singles.into_iter().map(|(permit, _)| permit.caller);
        let fetching = self.shelf.into_work().map(|(permit, _)| permit.caller);
        singles.chain(self.scheduler.into_callers()).chain(self.disk.into_callers()).chain(fetching)
    }
}
