//! Raft's read index: work that must first prove that this is still the leader.
//!
//! Each piece waits for a read index that was asked for after it arrived. Consensus lets those share
//! the appends that leave anyway, so they cost few messages.

use std::{collections::VecDeque, time::Instant};

use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Refusal, Request};

use crate::{
    Caller, Context, Log, budgets::Permit, peer::message::PaymentQuery, reads::Task,
    request::PATIENCE, roll::Question,
};

pub(crate) enum Deferred {
    Client(Permit, Task),
    Balance(Permit, WalletId),
    /// A payment that came while the lease had lapsed. It skips the scheduler, to keep its place.
    Payment(Permit, Request),
    /// The channel with this peer looks broken, as it also would to a deposed leader.
    Suspicion(ShardId),
    /// This peer's queries through this number are to be confirmed.
    Queries(ShardId, u64),
    Roll(Question),
    /// This peer has a refund of one of our payments.
    Refund(ShardId, PaymentQuery),
}

impl Deferred {
    pub fn read(permit: Permit, request: Request) -> Self {
        if let Request::Balances(wallets) = &request
            && let [wallet] = wallets[..]
        {
            return Self::Balance(permit, wallet);
        }
        Self::Client(permit, Task::Request(request))
    }

    /// A request whose token is to be confirmed, if it has got a permit.
    pub fn unconfirmed(permit: Result<Permit, Refusal>, request: Request) -> Result<Self, Refusal> {
        Ok(if let Request::Submit { .. } | Request::Group(_) = request {
            // This may be a resend, and `Overloaded` would suggest that the transfer did not happen.
            Self::Payment(permit.map_err(|_| Refusal::Undecided)?, request)
        } else {
            Self::Client(permit?, Task::Confirmed(request))
        })
    }

    fn caller(&self) -> Option<Caller> {
        match self {
            Self::Client(permit, _) | Self::Balance(permit, _) | Self::Payment(permit, _) => {
                Some(permit.caller)
            }
            Self::Suspicion(_) | Self::Queries(..) | Self::Roll(_) | Self::Refund(..) => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct ReadIndex {
    /// With the read index that each needs, and when it arrived.
    queue: VecDeque<(u64, Instant, Deferred)>,
    asked: u64,
    /// Whether a payment may be among them.
    has_payments: bool,
}

impl ReadIndex {
    pub fn defer(&mut self, now: Instant, read: Deferred) {
        self.has_payments |= matches!(read, Deferred::Payment(..));
        self.queue.push_back((self.asked + 1, now, read));
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_payments(&self) -> bool {
        self.has_payments
    }

    /// Takes out the payments, in order, though their read indexes have not passed.
    pub fn take_payments(&mut self) -> Vec<(Permit, Request)> {
        let mut payments = Vec::new();
        if std::mem::take(&mut self.has_payments) {
            for entry in std::mem::take(&mut self.queue) {
                match entry {
                    (.., Deferred::Payment(permit, request)) => payments.push((permit, request)),
                    other => self.queue.push_back(other),
                }
            }
        }
        payments
    }

    /// The oldest work that the read index with this number covers, and when it arrived.
    pub fn pop(&mut self, passed: u64) -> Option<(Instant, Deferred)> {
        self.pop_if(|needed, _| needed <= passed)
    }

    fn pop_if(&mut self, ready: impl Fn(u64, Instant) -> bool) -> Option<(Instant, Deferred)> {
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
