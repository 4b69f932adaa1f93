//! The parts that are lent to the others, as the books are.

use std::time::Instant;

use tollgate_ledger::{Op, Reason, ShardId, Transfer};
use tollgate_speculation::{Cap, Speculation};

use crate::{
    Caller, Context, Peers,
    budgets::Budgets,
    proposer::Proposer,
    read_index::{Deferred, ReadIndex},
    speculating,
    tokens::Tokens,
};

/// What any request may need: the ways to the log, to other shards and to a majority, and its limits.
pub(crate) struct Commons {
    pub speculation: Speculation,
    pub peers: Peers,
    pub proposer: Proposer,
    pub read_index: ReadIndex,
    pub budgets: Budgets,
    pub tokens: Tokens,
}

impl Commons {
    /// Passes on what speculation has just done. It must follow each call that can propose an op.
    pub fn collect(&mut self, now: Instant) {
        self.proposer.take_from(&mut self.speculation);
        for (peer, update) in self.speculation.drain_peer_updates() {
            self.peers.get_mut(peer).update(now, update);
        }
    }

    /// The same, if somebody is waiting for it to commit.
    pub fn collect_urgent(&mut self, now: Instant) {
        self.collect(now);
        self.proposer.mark_urgent();
    }

    /// Has the books attribute the next op to the caller's token.
    pub fn act_for(&mut self, now: Instant, caller: Caller) {
        self.speculation.act_for(caller.token);
        self.collect(now);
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
        let expired = speculating::unwind(cx, &mut self.speculation);
        self.collect(cx.now);
        expired
    }

    /// The two ends of a channel disagree. A deposed leader sees the same, so make sure first.
    pub fn suspect(&mut self, now: Instant, peer: ShardId) {
        self.peers.get_mut(peer).link.distrust();
        self.read_index.defer(now, Deferred::Suspicion(peer));
    }
}
