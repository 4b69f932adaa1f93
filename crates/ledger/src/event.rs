//! What the books have decided, in order.
//!
//! A shard's events are numbered from 1 and are the same on all of its replicas. They are at once
//! the feed, the memory of every ID, and each wallet's history: an event points back to its
//! wallets' previous ones, so history needs no index.
//!
//! A wallet that is not open yet can have events too, such as a rejected payment. The books keep
//! nothing for such a wallet, since anybody can name any number of them. Its events join one of a
//! fixed number of shared chains, and its own chain begins where that one stood when it was opened.

use crate::{
    Asset, Cap, Mark, Nonce, Reason, Release, Tally, Term, TermStart, TokenId, Transfer,
    TransferId, VERSION_20, Version, WalletId,
};

/// Set in a link to an earlier event if that link is part of a shared chain.
pub(crate) const SHARED: u64 = 1 << 63;
/// A prime, so that the wallets of one shard use them all.
const SHARED_CHAINS: u64 = 1_021;

/// The most wallets in one [`Fact::Opened`], which is then no larger than the event of a transfer can be.
pub(crate) const OPENED_MAX: usize = 32;

/// The chain that has a wallet's events until it is opened.
pub fn shared_chain(wallet: WalletId) -> u16 {
    (wallet.get() % SHARED_CHAINS) as u16
}

/// One committed fact.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The shard's time when the fact was proposed, in Unix time. It goes back only when clocks
    /// that were wrong by several seconds are put right.
    pub at_ms: u64,
    /// What happened.
    pub fact: Fact,
    /// The token whose request caused it, if any did.
    pub by: TokenId,
}

/// What an event says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// A transfer took a step.
    Transfer {
        /// Which. It is never a split, but one of its [parts](Transfer::parts).
        transfer: Transfer,
        /// The step.
        step: Step,
        /// The link to the payer's previous event on this shard. See [`Event::earlier`].
        payer_earlier: u64,
        /// The same for the payee.
        payee_earlier: u64,
        /// On the step that decides the ID: the cap that had moved it from instant to fast.
        downgraded: Option<Cap>,
    },
    /// A new leader took the lead. Every attempt of an earlier term that has no event by now is lost.
    /// It has that leader's nonce, and the earlier starts that a [search](crate::TermSearch) finds here.
    Term(Term, Nonce, Vec<TermStart>),
    /// A wallet was frozen, or unfrozen. It has the number of that wallet's previous event.
    Freeze(WalletId, bool, u64),
    /// Nothing has happened. The shard keeps a used ID that is dated far ahead, in an odd or an even round.
    Kept(TransferId, bool),
    /// Part of the record of a run. It is in no wallet's history.
    Run(Box<crate::RunFact>),
    /// These wallets were opened. Like a closing, it is in the feed from version 19, and in no wallet's history.
    Opened(Vec<WalletId>, Asset),
    /// A wallet was closed.
    Closed(WalletId),
    /// A wallet was given other bounds. It has the number of that wallet's previous event.
    Bounded(WalletId, crate::Bounds, u64),
}

/// A step in a transfer's life.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Debit and credit at once: within one shard, or an issue or a redemption.
    Completed,
    /// The amount went into escrow, as the receipt with this sequence number. That is 0 for a leg
    /// that a wallet of the same shard cannot take, which the same op refunds.
    Debited(u64),
    /// On the payee's shard: the receipt was credited.
    Credited,
    /// Back on the payer's shard: the credit was reported, and the receipt dropped.
    Settled,
    /// The money came back.
    Refunded(Reason),
    /// An attempt was undone, perhaps because this other transfer was.
    Reverted(Reason, Option<Box<TransferId>>),
    /// It was never accepted.
    Rejected(Reason),
    /// Of an authorisation: the hold was granted, and expires at this Unix time.
    Held(u64),
    /// Of an authorisation: the hold has ended.
    Released(Box<Release>),
    /// Of a refund that has just been debited: what is left of its payment.
    Counted(Box<Tally>),
}

impl Fact {
    /// Whether it names the token of the request that caused it. The shards take most other steps by themselves.
    #[inline]
    pub(crate) fn is_requested(&self, version: impl FnOnce() -> Version) -> bool {
        match self {
            Self::Transfer { step, .. } => match step {
                Step::Completed
                | Step::Debited(_)
                | Step::Rejected(_)
                | Step::Held(_)
                | Step::Counted(_) => true,
                Step::Released(release) => release.end != crate::HoldEnd::Expired,
                Step::Credited | Step::Settled | Step::Refunded(_) | Step::Reverted(..) => false,
            },
            Self::Freeze(..) | Self::Bounded(..) | Self::Run(_) => true,
            Self::Opened(..) | Self::Closed(_) => version() >= VERSION_20,
            Self::Term(..) | Self::Kept(..) => false,
        }
    }
}

impl Step {
    /// The word for it in an export.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Completed => "completed",
            Self::Debited(_) => "debited",
            Self::Credited => "credited",
            Self::Settled => "settled",
            Self::Refunded(_) => "refunded",
            Self::Reverted(..) => "reverted",
            Self::Rejected(_) => "rejected",
            Self::Held(_) => "held",
            Self::Released(_) => "released",
            Self::Counted(_) => "counted",
        }
    }

    /// The wallets in whose histories this step of `transfer` belongs, if they are on its shard: the
    /// one in the ID, and another that is paid. An event has a link for each.
    #[inline]
    pub fn histories(&self, transfer: &Transfer) -> [Option<WalletId>; 2] {
        let owner = transfer.id.wallet;
        let payee = transfer.payee().filter(|&id| id != owner && self.concerns_payee());
        [self.concerns_payer().then_some(owner), payee]
    }

    /// Why the transfer did not go through, and the transfer whose revert undid it, if one did.
    pub fn failure(&self) -> (Option<Reason>, Option<&TransferId>) {
        match self {
            Self::Refunded(reason) | Self::Rejected(reason) => (Some(*reason), None),
            Self::Reverted(reason, cause) => (Some(*reason), cause.as_deref()),
            Self::Completed
            | Self::Debited(_)
            | Self::Credited
            | Self::Settled
            | Self::Held(_)
            | Self::Released(_)
            | Self::Counted(_) => (None, None),
        }
    }

    /// The word that users see for why the transfer did not go through, or for how the hold has ended.
    pub fn reason_name(&self) -> Option<&'static str> {
        self.failure().0.map(Reason::name).or(self.release().map(|it| it.end.name()))
    }

    /// The end of a hold, if it is that.
    pub fn release(&self) -> Option<Release> {
        if let Self::Released(release) = self { Some(**release) } else { None }
    }

    /// The tally after a refund, if it is that.
    pub fn tally(&self) -> Option<Tally> {
        if let Self::Counted(tally) = self { Some(**tally) } else { None }
    }

    /// Whether the step belongs in the payer's history.
    pub fn concerns_payer(&self) -> bool {
        match self {
            Self::Credited => false,
            Self::Completed
            | Self::Debited(_)
            | Self::Settled
            | Self::Refunded(_)
            | Self::Reverted(..)
            | Self::Rejected(_)
            | Self::Held(_)
            | Self::Released(_)
            | Self::Counted(_) => true,
        }
    }

    /// Whether the step belongs in the history of a payee on the same shard. A revert does,
    /// because that payee was shown the payment as pending.
    pub fn concerns_payee(&self) -> bool {
        match self {
            Self::Reverted(..) if planted::bug("revert-skips-payee") => false,
            Self::Completed | Self::Credited | Self::Reverted(..) => true,
            Self::Debited(_)
            | Self::Settled
            | Self::Refunded(_)
            | Self::Rejected(_)
            | Self::Held(_)
            | Self::Released(_)
            | Self::Counted(_) => false,
        }
    }
}

impl Event {
    /// Under what an archive must be able to find this event. No two events share a mark and ID,
    /// but for [`Mark::Kept`] and the rows of runs, of which the latest counts.
    pub fn mark(&self) -> Option<(Mark, &TransferId)> {
        if let Fact::Kept(id, is_odd) = &self.fact {
            return Some((Mark::Kept(*is_odd), id));
        }
        if let Fact::Run(fact) = &self.fact {
            return Some((fact.run.mark(), fact.index_id.as_ref()?));
        }
        let Fact::Transfer { transfer, step, .. } = &self.fact else { return None };
        match step {
            Step::Credited | Step::Settled => None,
            Step::Counted(tally) if **tally == Tally::CLOSED => None,
            Step::Counted(tally) => {
                let payment = transfer.refund_of()?;
                Some((Mark::Refund(payment.index(), tally.number), &payment.transfer))
            }
            Step::Refunded(_) | Step::Released(_) => Some((Mark::returned(transfer), &transfer.id)),
            Step::Reverted(Reason::Superseded, _) => {
                Some((Mark::superseded(transfer), &transfer.id))
            }
            Step::Completed
            | Step::Debited(_)
            | Step::Reverted(..)
            | Step::Rejected(_)
            | Step::Held(_) => {
                let is_first = transfer.leg().is_none_or(|place| place.index == 0);
                is_first.then_some((Mark::Decision, &transfer.id))
            }
        }
    }

    /// If this event is in `wallet`'s history, the number of the one before it in that
    /// wallet's chain, or 0.
    pub fn earlier(&self, wallet: WalletId) -> Option<u64> {
        if let Fact::Freeze(id, _, earlier) | Fact::Bounded(id, _, earlier) = self.fact {
            return (id == wallet).then_some(earlier);
        }
        let Fact::Transfer { transfer, step, payer_earlier, payee_earlier, .. } = &self.fact else {
            return None;
        };
        let [owner, payee] = step.histories(transfer);
        if owner == Some(wallet) {
            Some(payer_earlier & !SHARED)
        } else {
            (payee == Some(wallet)).then_some(payee_earlier & !SHARED)
        }
    }

    /// The word for it in an export, if it is in any wallet's history.
    pub fn step_name(&self) -> Option<&'static str> {
        match self.fact {
            Fact::Transfer { ref step, .. } => Some(step.name()),
            Fact::Freeze(_, frozen, _) => Some(if frozen { "frozen" } else { "unfrozen" }),
            Fact::Bounded(..) => Some("bounded"),
            Fact::Term(..) | Fact::Kept(..) | Fact::Run(_) | Fact::Opened(..) | Fact::Closed(_) => {
                None
            }
        }
    }

    /// The wallets in whose histories it belongs, if they are on its shard.
    pub fn histories(&self) -> impl Iterator<Item = WalletId> {
        let wallets = match self.fact {
            Fact::Transfer { ref transfer, ref step, .. } => step.histories(transfer),
            Fact::Freeze(id, ..) | Fact::Bounded(id, ..) => [Some(id), None],
            Fact::Term(..) | Fact::Kept(..) | Fact::Run(_) | Fact::Opened(..) | Fact::Closed(_) => {
                [None; 2]
            }
        };
        wallets.into_iter().flatten()
    }

    /// The [shared chains](shared_chain) that it is part of.
    pub fn shared_chains(&self) -> [Option<u16>; 2] {
        let Fact::Transfer { transfer, payer_earlier, payee_earlier, .. } = &self.fact else {
            return [None; 2];
        };
        let [payer, payee] =
            [(Some(transfer.id.wallet), payer_earlier), (transfer.payee(), payee_earlier)]
                .map(|(wallet, link)| wallet.filter(|_| link & SHARED != 0).map(shared_chain));
        [payer, payee.filter(|_| payee != payer)]
    }

    /// Does what [`Self::earlier`] does, for any event in `wallet`'s chain, which before the wallet was opened also has
    /// those of other wallets.
    pub fn earlier_in_chain(&self, wallet: WalletId) -> Option<u64> {
        let Fact::Transfer { transfer, payer_earlier, payee_earlier, .. } = &self.fact else {
            return self.earlier(wallet);
        };
        let shared = |other: Option<WalletId>, link: u64| {
            let is_same = link & SHARED != 0 && shared_chain(other?) == shared_chain(wallet);
            is_same.then_some(link & !SHARED)
        };
        self.earlier(wallet)
            .or_else(|| shared(Some(transfer.id.wallet), *payer_earlier))
            .or_else(|| shared(transfer.payee(), *payee_earlier))
    }
}
