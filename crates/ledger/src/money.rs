//! Amounts of final money.

use std::{fmt, iter, ops};

use serde::{Deserialize, Serialize};

/// A number of the currency's smallest units.
///
/// The books cap what can be issued, so every sum of real money fits. `+` and `-` therefore treat
/// overflow as a broken invariant and panic; amounts that came from outside go through the
/// `checked` methods first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Amount(pub u64);

impl Amount {
    /// No money.
    pub const ZERO: Self = Self(0);

    /// Whether this is no money.
    pub fn is_zero(self) -> bool {
        self.0 == 0
    }

    /// The sum, unless it overflows.
    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// The sum, or the largest amount if it overflows.
    pub fn saturating_add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }

    /// The amount that is nearest to this number.
    #[inline]
    pub fn clamped(number: i128) -> Self {
        Self(number.clamp(0, u64::MAX.into()) as u64)
    }

    /// The difference, unless `other` is larger.
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    /// By how much this exceeds `other`, or zero.
    pub fn beyond(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl ops::Add for Amount {
    type Output = Self;

    #[track_caller]
    fn add(self, other: Self) -> Self {
        self.checked_add(other).expect("a sum of money overflowed")
    }
}

impl ops::Sub for Amount {
    type Output = Self;

    #[track_caller]
    fn sub(self, other: Self) -> Self {
        self.checked_sub(other).expect("an amount of money went below zero")
    }
}

impl ops::AddAssign for Amount {
    #[track_caller]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl ops::SubAssign for Amount {
    #[track_caller]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl iter::Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, ops::Add::add)
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A final balance, or a sum of those. It is below zero while a wallet owes money.
///
/// It is encoded as the `u128` that has its bits, so one that an [`Amount`] can hold has that amount's bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Signed(pub i128);

impl From<u128> for Signed {
    fn from(bits: u128) -> Self {
        Self(bits.cast_signed())
    }
}

impl From<Signed> for u128 {
    fn from(signed: Signed) -> Self {
        signed.0.cast_unsigned()
    }
}

impl From<Amount> for Signed {
    #[inline]
    fn from(amount: Amount) -> Self {
        Self(amount.0.into())
    }
}

impl PartialEq<Amount> for Signed {
    fn eq(&self, amount: &Amount) -> bool {
        *self == Self::from(*amount)
    }
}

impl fmt::Display for Signed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
