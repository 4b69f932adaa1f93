//! A transfer, and what can become of it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Amount, BadName, Details, Posting, TransferId, WalletId};

/// One movement of money. Two with the same ID are the same transfer only if they are equal.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transfer {
    /// Its name.
    pub id: TransferId,
    /// Where the money goes.
    pub kind: Kind,
    /// How much, in all.
    pub amount: Amount,
    pub details: Details,
}

/// Where a transfer's money goes, seen from the wallet in its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// To this other wallet.
    Payment(WalletId),
    /// New money, into the wallet.
    Issue,
    /// Out of the ledger.
    Redemption,
    /// To the payee of each of its [legs](Transfer::legs).
    Split,
    /// Nowhere yet. It is [held](crate::Hold) in the wallet, for at most this long.
    Hold { expires_in_ms: u64 },
}

impl Kind {
    /// The word for it in an export, where each leg of a split is a payment.
    pub fn row_name(self) -> &'static str {
        match self {
            Self::Payment(_) | Self::Split => "payment",
            Self::Issue => "issue",
            Self::Redemption => "redemption",
            Self::Hold { .. } => "hold",
        }
    }
}

impl Transfer {
    /// A plain transfer.
    #[inline]
    pub fn new(id: TransferId, kind: Kind, amount: Amount) -> Self {
        Self { id, kind, amount, details: Details::default() }
    }

    /// Does some `work` on it, which must be `#[inline(always)]`. That is then compiled twice, and the copy
    /// for a plain payment has lost all its tests for legs, holds and refunds (`journal/price-of-features.md`).
    #[inline(always)]
    pub fn specialize<T>(&self, work: impl FnOnce() -> T) -> T {
        #[inline(never)]
        fn general<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        let is_plain = matches!(self.kind, Kind::Payment(_)) && self.details.is_empty();
        if is_plain { work() } else { general(work) }
    }

    /// The wallet that is debited. An issue has none.
    #[inline]
    pub fn payer(&self) -> Option<WalletId> {
        self.source().wallet()
    }

    /// The one wallet that is credited. A redemption has none, and nor has a split. Code that moves or
    /// adds up money goes by the [postings](Self::postings) instead.
    #[inline]
    pub fn payee(&self) -> Option<WalletId> {
        self.posting()?.to.wallet()
    }

    /// Every wallet that is credited, once for each posting.
    #[inline]
    pub fn payees(&self) -> impl Iterator<Item = WalletId> + Clone {
        self.postings().filter_map(|posting| posting.to.wallet())
    }

    /// Whether an acknowledged attempt at this transfer has lost its ID, given that the ID was
    /// `decided` with this `status`. What was accepted is never rejected, so a rejection is a resend's.
    pub fn is_superseded_by(&self, decided: &Self, status: &Status) -> bool {
        match status {
            Status::Tentative => false,
            Status::Rejected(_) if planted::bug("ticket-takes-rejection") => self != decided,
            Status::Rejected(_) => true,
            Status::Debited
            | Status::Completed
            | Status::Refunded(_)
            | Status::PartlyRefunded(_)
            | Status::Reverted { .. } => !self.is_attempt_at(decided),
        }
    }

    /// What makes this no transfer at all, whatever the books hold.
    #[inline(always)]
    pub fn flaw(&self) -> Option<&'static str> {
        let pays_another = matches!(self.kind, Kind::Payment(payee) if payee != self.id.wallet);
        let is_sound = pays_another && self.details.is_empty() && !self.amount.is_zero();
        if is_sound { None } else { self.find_flaw() }
    }

    fn find_flaw(&self) -> Option<&'static str> {
        if let Some(flaw) = self
            .legs_flaw()
            .or_else(|| self.hold_flaw())
            .or_else(|| self.run_flaw())
            .or_else(|| self.asset_flaw())
            .or_else(|| self.refund_flaw())
            .or_else(|| self.bounds_flaw())
        {
            return Some(flaw);
        }
        self.postings().find_map(|Posting { from, to, amount }| {
            if amount.is_zero() {
                Some("the amount must be at least 1")
            } else if from == to {
                Some("a wallet cannot pay itself")
            } else {
                None
            }
        })
    }
}

/// How much certainty a client waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    /// Accepted by the payer's leader. It may be reverted.
    Instant,
    /// The debit is committed.
    Fast,
    /// Debit and credit are committed.
    Safe,
}

impl Tier {
    /// Every tier, quickest first.
    pub const ALL: [Self; 3] = [Self::Instant, Self::Fast, Self::Safe];

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Instant => "instant",
            Self::Fast => "fast",
            Self::Safe => "safe",
        }
    }
}

impl FromStr for Tier {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        Self::ALL.into_iter().find(|tier| tier.name() == text).ok_or(BadName::Tier)
    }
}

impl fmt::Display for Tier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// How far a transfer has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// Accepted by the payer's leader, and not yet in the books.
    Tentative,
    /// The debit is committed. It will complete or be refunded.
    Debited,
    /// Debit and credit are committed.
    Completed,
    /// The debit was committed, and the money has come back.
    Refunded(Reason),
    /// Undone before its debit committed.
    Reverted {
        /// Why.
        reason: Reason,
        /// The transfer whose pending value it had spent, if that is why.
        cause: Option<Box<TransferId>>,
    },
    /// Never accepted.
    Rejected(Reason),
    /// Some legs of a split have completed, and the others have come back, the first for this reason.
    PartlyRefunded(Reason),
}

impl Status {
    /// Whether the status will never change.
    pub fn is_terminal(&self) -> bool {
        self.satisfies(Tier::Safe)
    }

    /// Whether a client that waits at `tier` has its answer.
    pub fn satisfies(&self, tier: Tier) -> bool {
        match self {
            Self::Tentative => tier == Tier::Instant,
            Self::Debited => tier <= Tier::Fast,
            Self::Completed
            | Self::Refunded(_)
            | Self::PartlyRefunded(_)
            | Self::Reverted { .. }
            | Self::Rejected(_) => true,
        }
    }

    /// Why the transfer did not go through.
    pub fn reason(&self) -> Option<Reason> {
        match *self {
            Self::Refunded(reason)
            | Self::PartlyRefunded(reason)
            | Self::Reverted { reason, .. }
            | Self::Rejected(reason) => Some(reason),
            Self::Tentative | Self::Debited | Self::Completed => None,
        }
    }

    /// The transfer whose revert undid this one.
    pub fn cause(&self) -> Option<&TransferId> {
        if let Self::Reverted { cause, .. } = self { cause.as_deref() } else { None }
    }

    /// The word that users see.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Tentative => "tentative",
            Self::Debited => "debited",
            Self::Completed => "completed",
            Self::Refunded(_) => "refunded",
            Self::PartlyRefunded(_) => "partly_refunded",
            Self::Reverted { .. } => "reverted",
            Self::Rejected(_) => "rejected",
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())?;
        match (self, self.reason()) {
            (Self::Reverted { cause: Some(cause), .. }, _) => write!(f, ", because of {cause}"),
            (_, Some(reason)) => write!(f, ", {}", reason.name()),
            (_, None) => Ok(()),
        }
    }
}

/// Why a transfer was rejected, refunded or reverted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    /// The payer has too little.
    InsufficientFunds,
    /// The payer's wallet was never opened.
    UnknownPayer,
    /// The payer's wallet is closed.
    PayerClosed,
    /// The payee's wallet was never opened.
    UnknownPayee,
    /// The payee's wallet is closed.
    PayeeClosed,
    /// The issue, or the credit for a forced payment, would take the money in existence beyond 64 bits.
    SupplyLimit,
    /// The leader that accepted it lost the lead before committing it.
    LeaderLost,
    /// Pending value that it had spent was withdrawn.
    FundsWithdrawn,
    /// The attempt was lost, and a later request decided its ID: one with another payee or
    /// amount, or a resend that was rejected.
    Superseded,
    /// Its sender cancelled it before it was accepted.
    Cancelled,
    /// The hold that it captures has ended, or was never granted.
    HoldNotActive,
    /// It captures more than its hold has left.
    ExceedsHold,
    /// The shard has as many active holds as its settings allow.
    HoldLimit,
    /// The payer's wallet is frozen.
    PayerFrozen,
    /// A wallet that it would debit or credit holds another asset.
    AssetMismatch,
    /// The issue is of a new asset, and the shard has issued as many as its settings allow.
    AssetLimit,
    /// It refunds a payment that was never made to its payer.
    UnknownPayment,
    /// It refunds a payment that had several legs, and does not say which.
    LegRequired,
    /// It refunds a payment that failed, or another refund.
    NotRefundable,
    /// It refunds more than the earlier refunds have left of its payment.
    ExceedsPayment,
    /// It refunds a payment whose ID is beyond the retention.
    PaymentExpired,
    /// Another member of its group was rejected. That is its [culprit](Transfer::culprit).
    GroupFailed,
    /// It would take the payee above its [ceiling](crate::Bounds::max).
    PayeeLimit,
}

impl Reason {
    /// The reason that has this [name](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        // The stored form numbers them without a gap, so this needs no second list.
        let mut all = (0..).map_while(|number: u8| postcard::from_bytes::<Self>(&[number]).ok());
        all.find(|it| it.name() == name)
    }

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::InsufficientFunds => "insufficient_funds",
            Self::UnknownPayer => "unknown_payer",
            Self::PayerClosed => "payer_closed",
            Self::UnknownPayee => "unknown_payee",
            Self::PayeeClosed => "payee_closed",
            Self::SupplyLimit => "supply_limit",
            Self::Cancelled => "cancelled",
            Self::LeaderLost => "leader_lost",
            Self::FundsWithdrawn => "funds_withdrawn",
            Self::Superseded => "superseded",
            Self::HoldNotActive => "hold_not_active",
            Self::ExceedsHold => "exceeds_hold",
            Self::HoldLimit => "hold_limit",
            Self::PayerFrozen => "payer_frozen",
            Self::AssetMismatch => "asset_mismatch",
            Self::AssetLimit => "asset_limit",
            Self::UnknownPayment => "unknown_payment",
            Self::LegRequired => "leg_required",
            Self::NotRefundable => "not_refundable",
            Self::ExceedsPayment => "exceeds_payment",
            Self::PaymentExpired => "payment_expired",
            Self::GroupFailed => "group_failed",
            Self::PayeeLimit => "payee_limit",
        }
    }
}
