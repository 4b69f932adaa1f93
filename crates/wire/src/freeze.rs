//! A freeze and its version, in the form in which they travel.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

impl Serialize for Balance {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { r#final, reserved, pending, depends_on, closed, held, asset, .. } = self;
        let freeze = Freeze { frozen: self.frozen, version: self.freeze_version };
        (r#final, reserved, pending, depends_on, closed, held, freeze, asset).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Balance {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (r#final, reserved, pending, depends_on, closed, held, freeze, asset) =
            Deserialize::deserialize(from)?;
        let Freeze { frozen, version: freeze_version } = freeze;
        Ok(Self {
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
