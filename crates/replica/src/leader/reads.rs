//! Answers that must first prove that this is still the leader.
//!
//! Each waits for a barrier that was asked for after it arrived. One barrier serves all that
//! arrived meanwhile, so reads cost rounds and not packets each.

use std::{collections::VecDeque, time::Instant};

use tollgate_consensus::Consensus;
use tollgate_ledger::{ShardId, TransferId, WalletId};
use tollgate_wire::{Balance, Refusal, Reply, Request};

use super::{Leader, PATIENCE, check_wallets, desk::Watcher};
use crate::{Caller, Context};

/// The most reads that wait, each wallet of a bulk read counting as one.
const READS_MAX: usize = 100_000;
/// Further room that only single reads may take, so that a flood of bulk ones cannot keep them out.
const SINGLE_READS_RESERVED: usize = READS_MAX / 4;
const BARRIERS_IN_FLIGHT_MAX: u64 = 2;
/// The most events in a page of history.
const HISTORY_PAGE_MAX: u16 = 256;

pub(super) enum Read {
    Request(Caller, Request),
    Transfer(TransferId, Watcher),
    /// The channel with this peer looks broken, as it also would to a deposed leader.
    Suspicion(ShardId),
}

impl Read {
    fn caller(&self) -> Option<Caller> {
        match self {
            Self::Request(caller, _) => Some(*caller),
            Self::Transfer(_, watcher) => Some(watcher.caller),
            Self::Suspicion(_) => None,
        }
    }

    fn weight(&self) -> usize {
        match self {
            Self::Request(_, Request::Balances(wallets)) => wallets.len().max(1),
            Self::Request(_, Request::History { limit, .. }) => 16 * usize::from(*limit).max(1),
            Self::Request(_, Request::Lots | Request::Grants) => READS_MAX / 64,
            _ => 1,
        }
    }
}

#[derive(Default)]
pub(super) struct Reads {
    /// With the barrier that each needs, and when it arrived.
    queue: VecDeque<(u64, Instant, Read)>,
    weight: usize,
    asked: u64,
    passed: u64,
}

impl Reads {
    pub fn defer(&mut self, now: Instant, read: Read) -> Result<(), Refusal> {
        let limit = READS_MAX + if read.weight() == 1 { SINGLE_READS_RESERVED } else { 0 };
        if self.weight >= limit && read.caller().is_some() {
            return Err(Refusal::Overloaded);
        }
        self.weight += read.weight();
        self.queue.push_back((self.asked + 1, now, read));
        Ok(())
    }

    fn pop_if(&mut self, ready: impl Fn(u64, Instant) -> bool) -> Option<Read> {
        let (.., read) = self.queue.pop_front_if(|(barrier, since, _)| ready(*barrier, *since))?;
        self.weight -= read.weight();
        Some(read)
    }

    /// Asks for a barrier if one is needed, and says whether it did.
    pub fn poll(&mut self, consensus: &mut Consensus) -> bool {
        let needed = self.queue.back().is_some_and(|(barrier, ..)| *barrier > self.asked);
        let asks = needed && self.asked - self.passed < BARRIERS_IN_FLIGHT_MAX;
        if asks {
            self.asked += 1;
            consensus.barrier(self.asked);
        }
        asks
    }

    pub fn expire(&mut self, cx: &mut Context) {
        while let Some(read) = self.pop_if(|_, since| cx.now - since >= PATIENCE) {
            read.caller().inspect(|&caller| cx.out.answer(caller, Err(Refusal::Undecided)));
        }
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.queue.into_iter().filter_map(|(.., read)| read.caller())
    }
}

impl Leader {
    pub(super) fn read(
        &mut self,
        cx: &Context,
        caller: Caller,
        mut request: Request,
    ) -> Result<(), Refusal> {
        match &mut request {
            Request::Balances(wallets) => check_wallets(cx.books, wallets)?,
            Request::Close(wallet) => check_wallets(cx.books, &[*wallet])?,
            Request::History { wallet, limit, .. } => {
                check_wallets(cx.books, &[*wallet])?;
                *limit = HISTORY_PAGE_MAX.min(*limit);
            }
            _ => {}
        }
        self.reads.defer(cx.now, Read::Request(caller, request))
    }

    pub fn handle_barrier(&mut self, cx: &mut Context, passed: u64) {
        self.stirred = Some(cx.now);
        self.reads.passed = passed;
        while let Some(read) = self.reads.pop_if(|barrier, _| barrier <= passed) {
            match read {
                Read::Transfer(id, watcher) => self.answer_inquiry(cx, id, watcher),
                Read::Suspicion(peer) => self.halt(peer),
                Read::Request(caller, request) => {
                    if let Some(result) = self.answer_read(cx, caller, request).transpose() {
                        cx.out.answer(caller, result);
                    }
                }
            }
        }
    }

    fn answer_read(
        &mut self,
        cx: &Context,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        Ok(Some(match request {
            Request::Balances(wallets) => {
                Reply::Balances(wallets.into_iter().map(|id| self.balance(cx, id)).collect())
            }
            Request::History { wallet, from, limit } => {
                return self.histories.begin(cx, (caller, wallet), from, limit).map(|()| None);
            }
            Request::Lots => Reply::Lots(self.lots(cx.now)),
            Request::Grants => Reply::Grants(cx.books.grants().values().cloned().collect()),
            Request::Close(id) => return self.close(cx, caller, id),
            other => unreachable!("{other:?} is not a read"),
        }))
    }

    fn balance(&self, cx: &Context, id: WalletId) -> Option<Balance> {
        let wallet = cx.books.wallet(id)?;
        let view = self.speculation.view(id, wallet.balance);
        Some(Balance {
            r#final: wallet.balance,
            reserved: view.reserved,
            pending: view.pending.face_value(),
            depends_on: view.depends_on,
            closed: wallet.closed,
        })
    }

    fn close(
        &mut self,
        cx: &Context,
        caller: Caller,
        id: WalletId,
    ) -> Result<Option<Reply>, Refusal> {
        if cx.books.wallet(id).ok_or(Refusal::NotFound)?.closed {
            return Ok(Some(Reply::Done));
        }
        if self.speculation.is_closing(id) {
            return Err(Refusal::Undecided);
        }
        self.check_errand(cx)?;
        if !self.speculation.close(cx.books, id) {
            return Err(Refusal::NotEmpty);
        }
        self.begin_errand(caller, Vec::new());
        Ok(None)
    }
}
