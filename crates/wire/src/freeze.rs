//! A freeze and its version, and a wallet's balance, in the forms in which they travel.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use tollgate_ledger::{Amount, Bounds};

use crate::Balance;

/// Whether a wallet is frozen, or is to be, and the [`Balance::freeze_version`] that was read.
///
/// It travels as one number, whose lowest bit is `frozen`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Freeze {
    pub frozen: bool,
    pub version: u64,
}

impl From<u128> for Freeze {
    fn from(number: u128) -> Self {
        Self { frozen: number & 1 == 1, version: (number >> 1) as u64 }
    }
}

impl From<Freeze> for u128 {
    fn from(Freeze { frozen, version }: Freeze) -> Self {
        Self::from(version) << 1 | Self::from(frozen)
    }
}

/// The first two variants have the bytes of the `closed` that version 18 sends.
#[derive(Serialize, Deserialize)]
enum State {
    Open,
    Closed,
    Bounded { closed: bool, owed: Amount, bounds: Bounds, version: u64 },
}

impl Serialize for Balance {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { r#final, reserved, pending, depends_on, held, asset, .. } = self;
        let &Self { closed, owed, bounds, bounds_version: version, .. } = self;
        let state = match (closed, (owed, bounds, version) == Default::default()) {
            (false, true) => State::Open,
            (true, true) => State::Closed,
            (_, false) => State::Bounded { closed, owed, bounds, version },
        };
        let freeze = Freeze { frozen: self.frozen, version: self.freeze_version };
        (r#final, reserved, pending, depends_on, state, held, freeze, asset).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Balance {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (r#final, reserved, pending, depends_on, state, held, freeze, asset) =
            Deserialize::deserialize(from)?;
        let Freeze { frozen, version: freeze_version } = freeze;
        let (closed, owed, bounds, bounds_version) = match state {
            State::Open => Default::default(),
            State::Closed => (true, Amount::ZERO, Bounds::default(), 0),
            State::Bounded { closed, owed, bounds, version } => (closed, owed, bounds, version),
        };
        Ok(Self {
            owed,
            bounds,
            bounds_version,
            r#final,
            reserved,
            pending,
            depends_on,
            closed,
            held,
            frozen,
            freeze_version,
            asset,
        })
    }
}
