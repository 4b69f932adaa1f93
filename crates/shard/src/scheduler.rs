//! When the work of reads is done.
//!
//! A leader has one thread, and consensus and payments wait while it reads. So every read is done
//! in steps of bounded size, and a turn takes steps only until they have cost [`TURN_COST`]. The
//! rest waits for the next turn, which follows at once.
//!
//! Tokens share the steps equally, and so do the connections and classes of request within a token.
//! A flood therefore delays others by a step or two, and otherwise only itself.

use crate::{
    Caller, FairQueue, Session, TokenId,
    budgets::{Class, Permit},
};

/// Work, in bytes of answer or what takes about as long to look at.
pub(crate) type Cost = usize;

/// About 500 reads of one wallet, which is as many as can arrive in a turn.
const TURN_COST: Cost = 64 << 10;
/// How much one flow may do before the next has its turn.
const QUANTUM: Cost = TURN_COST / 4;
/// Any step, even one that finds nothing to do.
const STEP_COST: Cost = 64;
/// Looking at a wallet, or at the next of a run of events, notices or receipts.
pub(crate) const ITEM_COST: Cost = 32;
/// Finding one event in the archive.
pub(crate) const LOOKUP_COST: Cost = 1 << 10;
/// Following a wallet's history back by one event.
pub(crate) const LINK_COST: Cost = LOOKUP_COST / 2;
/// Encoding some pages of the books, or merging a cluster file.
pub(crate) const BULK_COST: Cost = 256 << 10;

pub(crate) struct Scheduler<T> {
    queue: FairQueue<TokenId, (Session, Class), (Permit, T)>,
    /// What this turn's steps have cost.
    spent: Cost,
}

impl<T> Scheduler<T> {
    pub fn new() -> Self {
        Self { queue: FairQueue::new(QUANTUM), spent: 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn add(&mut self, permit: Permit, task: T) {
        let Caller { token, session, .. } = permit.caller;
        self.queue.push_back(token, (session, permit.class), (permit, task));
    }

    /// Takes back a read that needs more steps. Its flow finishes it before beginning another.
    pub fn resume(&mut self, permit: Permit, task: T) {
        let Caller { token, session, .. } = permit.caller;
        self.queue.push_front(token, (session, permit.class), (permit, task));
    }

    pub fn begin_turn(&mut self) {
        self.spent = 0;
    }

    /// The next step to take in this turn. Report it with [`charge`](Self::charge).
    pub fn next(&mut self) -> Option<(Permit, T)> {
        if self.has_time() { self.queue.pop() } else { None }
    }

    pub fn has_time(&self) -> bool {
        self.spent < TURN_COST
    }

    /// Counts a step that has not waited in the queue.
    pub fn spend(&mut self, cost: Cost) {
        self.spent += STEP_COST + cost;
    }

    pub fn charge(&mut self, cost: Cost) {
        self.spend(cost);
        self.queue.charge(STEP_COST + cost);
    }

    pub fn into_callers(mut self) -> impl Iterator<Item = Caller> {
        std::iter::from_fn(move || self.queue.pop()).map(|(permit, _)| permit.caller)
    }
}
