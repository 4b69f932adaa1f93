//! A wallet's bounds as ops and events have them, and its entry as the pages keep it.

use serde::{Deserialize, Serialize};

use crate::{Amount, Asset, Bounds, bounds::Bounded};

stored_as! {
    Bounds => StoredBounds,
    Bounded => StoredBounded,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Bounds")]
struct StoredBounds {
    min: i64,
    max: Option<Amount>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Bounded")]
struct StoredBounded {
    bounds: Bounds,
    version: u64,
    credit: Amount,
    recoverable: Amount,
    asset: Asset,
}
