//! What a shard says to a [`Request::Recover`](crate::Request::Recover).

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Fit, Receipt};

/// The most [work](tollgate_ledger::Recovered::work) in one request, which then fits in a call.
pub const RECOVERY_WORK_MAX: usize = 384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    /// For the first few outcomes, or for all. The others have not been tried.
    pub fits: Vec<Fit>,
    /// The last event that is known to be from before the recovery.
    pub restored_through: u64,
    /// For each other shard that has any, the first few receipts that it has not reported. Then, for each shard whose
    /// receipts wait here behind a doubt, the first few of those. A program of version 19 leaves them out.
    pub escrow: Vec<Vec<Receipt>>,
    /// How many of all the unreported receipts are in doubt.
    pub in_doubt: u64,
}
