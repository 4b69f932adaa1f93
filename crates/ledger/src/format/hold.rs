//! A hold as the pages keep it, and its end as ops and events do.

use serde::{Deserialize, Serialize};

use crate::{Amount, Hold, HoldEnd, Release, Transfer};

stored_as! {
    Hold => StoredHold,
    HoldEnd => StoredHoldEnd,
    Release => StoredRelease,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Hold")]
struct StoredHold {
    authorization: Transfer,
    event: u64,
    expires_at_ms: u64,
    remaining: Amount,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "HoldEnd")]
enum StoredHoldEnd {
    Captured,
    Voided,
    Expired,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Release")]
struct StoredRelease {
    end: HoldEnd,
    amount: Amount,
    expires_at_ms: u64,
}
