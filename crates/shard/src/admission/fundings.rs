//! What is known of the transfers that one wallet's waiters name in `after`.
//!
//! One [query](FundingQuery) serves all the waiters that name an ID. It is repeated for as
//! long as any of them needs it, so a lost frame or a change of leader needs no recovery.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, ShardId, TransferId, WalletId};

use crate::peer::message::FundingQuery;

/// How long a funding that was sent together with its spend is given to reach its own shard.
const GRACE: Duration = Duration::from_millis(20);
/// When a query that has no reply is made again. It may have been lost with its link.
const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// What a waiter can hope for from a funding, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prospect {
    /// It has arrived, or never will.
    Nothing,
    /// No funding is coming, but an offer that the wallet's ceiling keeps out has yet to end.
    Unfitting,
    /// Its ID is unused, so nothing comes of it until its sender tries again.
    Unused,
    /// Its shard, which is this one, cannot be asked.
    Unreachable(ShardId),
    /// Its shard has said that nothing is coming, and has yet to confirm that.
    Unconfirmed,
    /// It has been accepted or is waiting, and may still arrive.
    Live,
    /// Its shard has not replied since the waiter arrived.
    Unanswered,
}

#[derive(Default)]
pub(super) struct Fundings {
    named: BTreeMap<TransferId, Funding>,
    /// The sum of what they are `coming` with.
    coming: u128,
    /// The transfers behind the wallet's pending value that have been asked about.
    lots: Vec<TransferId>,
}

#[derive(Default)]
struct Funding {
    /// How many times the waiters name it.
    mentions: u32,
    /// When the latest query was made, the latest that has a reply, and the latest whose reply
    /// was a confirmed "no".
    asked: Option<Instant>,
    answered: Option<Instant>,
    ruled_out: Option<Instant>,
    /// Whether the last reply said that it may still arrive.
    is_live: bool,
    /// Whether that was only because its ID is unused.
    is_unused: bool,
    /// Whether its ID is used up, so that no query can have overtaken it.
    has_ended: bool,
    /// Whether the last reply was of an ID that is taken, but by nothing that is known to pay this wallet.
    is_taken: bool,
    /// If it has ended as such: the wallets that it or its group was to pay.
    ended_for: Option<Vec<WalletId>>,
    /// Its amount, while it is live and neither its offer nor its receipt has come.
    coming: Amount,
}

impl Fundings {
    pub fn coming(&self) -> Amount {
        Amount(u64::try_from(self.coming).unwrap_or(u64::MAX))
    }

    pub fn name(&mut self, ids: &[TransferId]) {
        ids.iter().for_each(|id| self.named.entry(id.clone()).or_default().mentions += 1);
    }

    pub fn release(&mut self, ids: &[TransferId]) {
        for id in ids {
            let funding = self.named.get_mut(id).expect("it was named");
            funding.mentions -= 1;
            if funding.mentions == 0 {
                self.set_coming(id, Amount::ZERO);
                self.named.remove(id);
            }
        }
    }

    /// The wallet's own money counts this transfer from now on, so it must not count here too.
    pub fn note_announced(&mut self, id: &TransferId) {
        self.set_coming(id, Amount::ZERO);
    }

    /// Follows a reply which said that it may still arrive.
    pub fn note_unused(&mut self, id: &TransferId) {
        if let Some(funding) = self.named.get_mut(id) {
            funding.is_unused = true;
        }
    }

    /// Follows such a reply too, if nothing under its ID is known to pay this wallet. Says whether anyone named it.
    pub fn note_taken(&mut self, id: &TransferId, ended_for: Option<Vec<WalletId>>) -> bool {
        let Some(funding) = self.named.get_mut(id) else { return false };
        funding.is_taken = true;
        funding.ended_for = ended_for.or(funding.ended_for.take());
        true
    }

    /// Whatever it brings has arrived, and nothing else can take its ID. Says whether anyone named it.
    pub fn note_ended(&mut self, id: &TransferId) -> bool {
        self.set_coming(id, Amount::ZERO);
        self.named.get_mut(id).map(|funding| funding.has_ended = true).is_some()
    }

    /// Takes the transfers behind the wallet's pending value, and gives those that are new.
    pub fn note_lots(&mut self, lots: Vec<TransferId>) -> Vec<TransferId> {
        let known = std::mem::replace(&mut self.lots, lots);
        self.lots.iter().filter(|id| !known.contains(id)).cloned().collect()
    }

    /// Takes the reply to a query that was made at `asked`. Says whether anyone wanted it.
    pub fn take_reply(
        &mut self,
        query: &FundingQuery,
        asked: Instant,
        coming: Option<Amount>,
    ) -> bool {
        let Some(funding) = self.named.get_mut(&query.id) else { return false };
        funding.answered = funding.answered.max(Some(asked));
        funding.is_live = coming.is_some();
        (funding.is_unused, funding.is_taken) = (false, false);
        if query.confirm && !funding.is_live {
            funding.ruled_out = funding.ruled_out.max(Some(asked));
        }
        self.set_coming(&query.id, coming.unwrap_or_default());
        true
    }

    /// What a waiter that arrived at `since` can hope for. `absent` is the funding's shard, if it is.
    ///
    /// To a waiter whose token `reaches` none of its wallets, a transfer looks as if it had never been sent.
    pub fn prospect(
        &mut self,
        id: &TransferId,
        since: Instant,
        absent: Option<ShardId>,
        reaches: impl Fn(WalletId) -> bool,
    ) -> Prospect {
        if absent.is_some() {
            self.set_coming(id, Amount::ZERO);
        }
        let funding = &self.named[id];
        let may_know =
            |payees: &[WalletId]| payees.iter().chain([&id.wallet]).any(|&it| reaches(it));
        let has_ended = funding.has_ended || funding.ended_for.as_deref().is_some_and(may_know);
        let seems_unused = funding.is_unused || funding.is_taken && !may_know(&[]);
        // An earlier query may have overtaken a funding that was sent together with the waiter.
        if has_ended || funding.ruled_out >= Some(since + GRACE) && !funding.is_live {
            Prospect::Nothing
        } else if let Some(shard) = absent {
            Prospect::Unreachable(shard)
        } else if funding.answered < Some(since) {
            Prospect::Unanswered
        } else if seems_unused && funding.answered >= Some(since + GRACE) {
            Prospect::Unused
        } else if funding.is_live {
            Prospect::Live
        } else {
            Prospect::Unconfirmed
        }
    }

    /// If a waiter that arrived at `since` needs a query now, says whether that is to confirm a "no".
    pub fn poll_query(&mut self, now: Instant, id: &TransferId, since: Instant) -> Option<bool> {
        let funding = self.named.get_mut(id).expect("it was named");
        let pause = if funding.answered == funding.asked { GRACE } else { REPEAT_AFTER };
        if funding.asked.is_some_and(|asked| since <= asked && now < asked + pause) {
            return None;
        }
        funding.asked = Some(now);
        Some(funding.answered.is_some() && !funding.is_live)
    }

    fn set_coming(&mut self, id: &TransferId, amount: Amount) {
        if let Some(funding) = self.named.get_mut(id) {
            self.coming = self.coming - u128::from(funding.coming.0) + u128::from(amount.0);
            funding.coming = amount;
        }
    }
}
