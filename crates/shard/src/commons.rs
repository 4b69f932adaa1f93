//! The parts that are lent to the others, as the books are.

use std::time::Instant;

use tollgate_ledger::{Op, Reason, ShardId, Transfer};
use tollgate_speculation::{Cap, Speculation};

use crate::{
    Caller, Context, Peers,
    budgets::Budgets,
    proposer::Proposer,
    read_index::{Deferred, ReadIndex},
    recovery::Recovery,
    speculating,
    speculator::Speculator,
    tokens::Tokens,
};

/// What any request may need: the ways to the log, to other shards and to a majority, and its limits.
pub(crate) struct Commons {
    pub speculation: Speculator,
    pub peers: Peers,
    pub proposer: Proposer,
    pub read_index: ReadIndex,
    pub budgets: Budgets,
    pub tokens: Tokens,
    pub recovery: Recovery,
    pub pause: crate::pause::Pause,
    pub shelving: crate::Shelving,
}

impl Commons {
    /// Changes speculation in a way that may propose ops, and passes those on.
    #[inline(always)]
    pub fn speculate<T>(
        &mut self,
        now: Instant,
        work: impl FnOnce(&mut Speculation, &Peers) -> T,
    ) -> T {
        self.speculation.speculate(now, (&mut self.proposer, &mut self.peers), work)
    }

    /// Has the books attribute the next op to the caller's token.
    pub fn act_for(&mut self, now: Instant, caller: Caller) {
        self.speculate(now, |speculation, _| speculation.act_for(caller.token));
    }

    /// Proposes a rejection that speculation has not decided, in the name of the caller's token.
    pub fn reject(
        &mut self,
        now: Instant,
        by: Caller,
        transfer: &Transfer,
        reason: Reason,
        downgraded: Option<Cap>,
    ) {
        self.act_for(now, by);
        self.proposer.push_urgent(Op::Reject(transfer.clone(), reason, downgraded));
    }

    /// Takes one step of expiring lots and reverting what spent them. Says how many lots expired.
    pub fn unwind(&mut self, cx: &mut Context) -> u64 {
        self.speculate(cx.now, |speculation, _| speculating::unwind(cx, speculation))
    }

    /// The two ends of a channel disagree. A deposed leader sees the same, so make sure first.
    pub fn suspect(&mut self, now: Instant, peer: ShardId) {
        self.peers.get_mut(peer).link.distrust();
        self.read_index.defer(now, Deferred::Suspicion(peer));
    }
}
