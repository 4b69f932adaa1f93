//! A request to change a wallet's floor or ceiling.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Amount, Bounds};

/// What to change of a wallet's [`Bounds`]. What is left out stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundsChange {
    /// The new floor.
    pub min: Option<i64>,
    /// The new ceiling, or `Some(None)` to have none.
    pub max: Option<Option<Amount>>,
}

impl BoundsChange {
    /// The bounds that it makes of these.
    pub fn applied_to(self, present: Bounds) -> Bounds {
        Bounds { min: self.min.unwrap_or(present.min), max: self.max.unwrap_or(present.max) }
    }
}
