//! A wallet's floor and ceiling, and the two options of a payment that go by them.
//!
//! A stored balance is never negative, and never less than the wallet's holds. So the books lend a wallet all
//! that it may owe, and record that as its *credit*. Users see the stored balance less the credit.

use crate::{Amount, Asset, Kind, Transfer};

/// What a wallet's final balance is to stay within.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// The floor. No payment or hold takes the wallet below it, unless that payment is forced.
    pub min: i64,
    /// The ceiling. Only money that comes back, or a refund, takes the wallet above it.
    pub max: Option<Amount>,
}

impl Bounds {
    /// What makes these no bounds at all.
    pub fn flaw(self) -> Option<&'static str> {
        let is_crossed = self.max.is_some_and(|max| i128::from(self.min) > i128::from(max.0));
        is_crossed.then_some("a wallet's `min` cannot be above its `max`")
    }

    /// How far below zero the floor lets a wallet go.
    #[inline]
    pub fn overdraft(self) -> Amount {
        Amount(self.min.min(0).unsigned_abs())
    }
}

/// What the books keep for a wallet that has ever had bounds, or has been forced below zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Bounded {
    pub bounds: Bounds,
    /// How many changes of its bounds have been logged.
    pub version: u64,
    /// The part of its stored balance that is not its own. That is at least its overdraft.
    pub credit: Amount,
    /// At least the most credit that it has ever had, which limits what a recovery lends it.
    /// It is [`Self::UNFUNDED`] once the last run of a recovery has put the wallet into debt.
    pub recoverable: Amount,
    /// The wallet's, since credit counts against the supply limit of that asset.
    pub asset: Asset,
}

impl Bounded {
    pub const UNFUNDED: Amount = Amount(u64::MAX);
}

impl Transfer {
    /// Whether it ignores its payer's floor and freeze.
    #[inline]
    pub fn is_forced(&self) -> bool {
        self.details.fields().is_some_and(|fields| fields.is_forced)
    }

    /// Makes a payment ignore its payer's floor and freeze, which needs [`Scope::Force`](crate::Scope::Force).
    #[inline]
    #[must_use]
    pub fn with_force(self, force: bool) -> Self {
        if self.is_forced() == force { self } else { self.with(|fields| fields.is_forced = force) }
    }

    /// If it pays what its payer has: the most that its sender asked for. Its own amount is what it pays.
    #[inline]
    pub fn up_to(&self) -> Option<Amount> {
        self.details.fields()?.up_to
    }

    /// Makes a payment pay what its payer has, up to its amount. It never takes the payer below zero.
    #[inline]
    #[must_use]
    pub fn with_up_to(self, up_to: bool) -> Self {
        let most = up_to.then_some(self.amount);
        if self.up_to() == most { self } else { self.with(|fields| fields.up_to = most) }
    }

    /// The transfer that its sender asked for, before its leader [narrowed](Self::up_to) it.
    #[must_use]
    pub fn as_asked(&self) -> Self {
        Self { amount: self.up_to().unwrap_or(self.amount), ..self.clone() }
    }

    /// Whether a ticket for this is one for the transfer that has `taken` its ID. Two attempts at a payment
    /// [up to](Self::up_to) one amount may pay different ones.
    pub fn is_attempt_at(&self, taken: &Self) -> bool {
        self.amount == taken.amount && self.repeats(taken)
    }

    /// Whether its payee's ceiling has a say. A refund that came back would end its payment's refunds for good.
    #[inline]
    pub fn heeds_ceiling(&self) -> bool {
        self.refund_of().is_none() || planted::bug("ceiling-returns-refunds")
    }

    pub(crate) fn bounds_flaw(&self) -> Option<&'static str> {
        let is_payment = matches!(self.kind, Kind::Payment(_));
        if self.is_forced() && (!is_payment && self.kind != Kind::Split || self.capture().is_some())
        {
            return Some("only a payment that captures no hold can have `force`");
        }
        let most = self.up_to()?;
        if !is_payment || self.capture().is_some() || self.refund_of().is_some() || self.is_forced()
        {
            Some("`up_to` is for a payment to one payee, without `hold`, `refund_of` or `force`")
        } else {
            (self.amount > most).then_some("the amount is more than was asked for")
        }
    }
}
