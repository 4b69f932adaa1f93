//! Holds: money that stays in a wallet, and that only a payment which names the hold can spend.
//!
//! A hold is made by its *authorisation*, which is a [`Transfer`] of [`Kind::Hold`]. So it has a key, a
//! reference and an outcome, and waits for funds, as any transfer does. It ends in one of three
//! [ways](HoldEnd), and what has not been captured by then is released. At all times, what is captured,
//! released and remaining adds up to what was authorised.

use serde::{Deserialize, Serialize};

use crate::{Amount, Capture, Key, Kind, Transfer, TransferId};

const DAY_MS: u64 = 86_400_000;

/// A hold that has not ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    /// It is kept whole, because a hold may outlast the retention of its events.
    pub authorization: Transfer,
    /// The number of the event that made it.
    pub event: u64,
    /// In Unix time.
    pub expires_at_ms: u64,
    /// What can still be captured, which is never zero.
    pub remaining: Amount,
}

impl Hold {
    /// How long a hold lasts if its caller does not say.
    pub const LIFETIME_MS_DEFAULT: u64 = 7 * DAY_MS;
    pub const LIFETIME_MS_MAX: u64 = 365 * DAY_MS;
    /// The lifetime of a recovered authorisation whose events do not tell it. No request may ask for this.
    pub const LIFETIME_UNRECORDED: u64 = 0;
}

/// The active hold whose place an authorisation takes. One op voids the old hold and grants the new one,
/// so its money is never free in between. If the authorisation is rejected, the old hold stays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Takeover {
    pub hold: TransferId,
    /// Whether it may add free money. Otherwise it is rejected if the old hold has too little left.
    pub may_grow: bool,
}

/// How a hold has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HoldEnd {
    /// By a capture that did not keep the rest, or that left none.
    Captured,
    Voided,
    Expired,
}

impl HoldEnd {
    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Captured => "captured",
            Self::Voided => "voided",
            Self::Expired => "expired",
        }
    }
}

/// The end of a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub end: HoldEnd,
    /// What had not been captured, and can be spent again.
    pub amount: Amount,
    /// When the hold was to expire, in Unix time.
    pub expires_at_ms: u64,
}

/// What has become of a hold that was granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldState {
    /// None while it is active.
    pub end: Option<HoldEnd>,
    pub remaining: Amount,
    pub released: Amount,
    /// In Unix time.
    pub expires_at_ms: u64,
}

impl From<&Hold> for HoldState {
    fn from(&Hold { remaining, expires_at_ms, .. }: &Hold) -> Self {
        Self { end: None, remaining, released: Amount::ZERO, expires_at_ms }
    }
}

impl From<Release> for HoldState {
    fn from(Release { end, amount, expires_at_ms }: Release) -> Self {
        Self { end: Some(end), remaining: Amount::ZERO, released: amount, expires_at_ms }
    }
}

impl Transfer {
    /// Stands for an authorisation whose void has come first. It is only ever rejected, from version 18.
    pub fn unseen_hold(id: TransferId) -> Self {
        Self::new(id, Kind::Hold { expires_in_ms: Hold::LIFETIME_MS_DEFAULT }, Amount::ZERO)
    }

    #[inline]
    pub fn is_unseen_hold(&self) -> bool {
        self.is_hold() && self.amount.is_zero()
    }

    /// Whether this recorded authorisation lacks some of what was asked for, and `request` agrees with the rest.
    pub fn stands_for(&self, request: &Self) -> bool {
        let lacks_lifetime = self.kind == Kind::Hold { expires_in_ms: Hold::LIFETIME_UNRECORDED };
        let is_alike = (self.amount, self.reference()) == (request.amount, request.reference());
        request.is_hold() && (self.is_unseen_hold() || (lacks_lifetime && is_alike))
    }

    /// What makes it no transfer that an event could tell of.
    pub fn flaw_as_recorded(&self) -> Option<&'static str> {
        let mut sent = self.as_sent().into_owned();
        if let Kind::Hold { expires_in_ms: lifetime @ Hold::LIFETIME_UNRECORDED } = &mut sent.kind {
            *lifetime = Hold::LIFETIME_MS_DEFAULT;
        }
        sent.flaw().filter(|_| !self.is_unseen_hold())
    }

    /// Whether it is the authorisation of a hold.
    #[inline]
    pub fn is_hold(&self) -> bool {
        matches!(self.kind, Kind::Hold { .. })
    }

    /// The ID of the hold that it captures, which is always one of its own payer's.
    #[inline]
    pub fn captured_hold(&self) -> Option<TransferId> {
        self.capture().map(|it| TransferId { wallet: self.id.wallet, key: it.hold.clone() })
    }

    /// The hold that it captures or takes over.
    #[inline]
    pub fn drawn_hold(&self) -> Option<TransferId> {
        self.captured_hold().or_else(|| Some(self.takeover()?.hold))
    }

    /// The hold that this authorisation takes over.
    #[inline]
    pub fn takeover(&self) -> Option<Takeover> {
        let stored = self.details.fields()?.capture.as_ref().filter(|_| self.is_hold())?;
        let hold = TransferId { wallet: self.id.wallet, key: stored.hold.clone() };
        Some(Takeover { hold, may_grow: stored.keep })
    }

    /// Whether it is a takeover that adds no free money, which even a frozen wallet may make.
    pub fn only_renews(&self) -> bool {
        self.takeover().is_some_and(|it| !it.may_grow)
    }

    /// Makes this authorisation a [`Takeover`] of its wallet's `hold`, which needs version 18. That is
    /// encoded as a capture is, so version 17 can read the request, and refuses it as invalid.
    #[must_use]
    pub fn taking_over(self, hold: Key, may_grow: bool) -> Self {
        assert!(self.is_hold(), "only an authorisation takes over a hold");
        self.with(|fields| fields.capture = Some(Capture { hold, keep: may_grow }))
    }

    /// This authorisation as one that replaces the hold with this ID, if a user has named one.
    pub fn replacing(self, hold: Option<TransferId>, may_grow: bool) -> Result<Self, &'static str> {
        let Some(hold) = hold else { return Ok(self) };
        if !self.is_hold() {
            Err("only a hold can replace a hold")
        } else if hold.wallet != self.id.wallet {
            Err("the hold to replace belongs to another wallet")
        } else if hold.key == self.id.key {
            Err("a hold needs a key of its own, and not that of the hold that it replaces")
        } else {
            Ok(self.taking_over(hold.key, may_grow))
        }
    }

    /// What is wrong with it as an authorisation or as a capture.
    #[inline]
    pub(crate) fn hold_flaw(&self) -> Option<&'static str> {
        match (self.kind, self.capture()) {
            (Kind::Hold { .. }, None) if self.amount.is_zero() => {
                Some("the amount must be at least 1")
            }
            (Kind::Hold { expires_in_ms: 1..=Hold::LIFETIME_MS_MAX }, None) => None,
            (Kind::Hold { .. }, None) => Some("a hold lasts from 1 ms to 365 days"),
            (Kind::Payment(_) | Kind::Split, Some(capture)) => (capture.hold == self.id.key)
                .then_some("a capture needs a key of its own, and not that of its hold"),
            (Kind::Hold { .. } | Kind::Issue | Kind::Redemption, Some(_)) => {
                Some("only a payment can capture a hold")
            }
            (Kind::Payment(_) | Kind::Split | Kind::Issue | Kind::Redemption, None) => None,
        }
    }
}
