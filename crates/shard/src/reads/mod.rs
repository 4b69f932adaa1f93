//! The reads that are ready for a step, and the events that each needs from the archive.

mod balances;
mod disk;
mod history;
mod seek;
mod statement;
mod steps;

use postcard::ser_flavors::Size;
use tollgate_ledger::{Event, Query, WalletId};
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
    Caller, Context,
    budgets::Permit,
    scheduler::{Cost, Scheduler},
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
    Balances(BalancesRead),
    History(HistoryRead),
    Statement(Box<StatementRead>),
    Span(Box<SpanRead>),
    Feed(Reader),
}

impl Task {
    fn balance(wallet: WalletId) -> Self {
        Self::Balances(BalancesRead::new(vec![wallet]))
    }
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
}

impl Reads {
    pub fn new() -> Self {
        Self { scheduler: Scheduler::new(), singles: Vec::new(), disk: DiskReads::new() }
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
            self.add(permit, Task::balance(wallet));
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

    /// The next step of this turn, which must then be [charged](Self::charge). Those that need the
    /// disk are handed to the archive's threads instead.
    pub fn next(
        &mut self,
        cx: &Context,
        feed_query: impl Fn(&mut Reader) -> Option<Query>,
    ) -> Option<Step> {
        while let Some((permit, mut task)) = self.scheduler.next() {
            let query = match &mut task {
                Task::History(read) => read.query(cx.books),
                Task::Statement(read) => read.query(cx.books),
                Task::Span(read) => read.query(),
                Task::Feed(reader) => feed_query(reader),
                // A ticket is how a payer hears of a revert, so it does not queue behind readers.
                Task::Request(Request::Lookup { id, ticket: None, .. } | Request::Void(id)) => {
                    Some(Query::Transfer(id.clone()))
                }
                Task::Request(_) | Task::Confirmed(_) | Task::Inquiry(_) | Task::Balances(_) => {
                    None
                }
            };
            let Some(query) = query else { return Some(Step { permit, task, events: Vec::new() }) };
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
        singles.chain(self.scheduler.into_callers()).chain(self.disk.into_callers())
    }
}
