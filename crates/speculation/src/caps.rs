//! The limits on what a revert can take back.

use serde::{Deserialize, Serialize};
use tollgate_ledger::Amount;

/// Each shard's limits on instant transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Caps {
    /// The largest instant transfer.
    pub amount: Amount,
    /// The most that a shard may have acknowledged as instant and not committed.
    pub total: Amount,
    /// The most such transfers.
    pub count: u32,
    /// Nothing more goes instant once a proposed debit has waited this long to commit, and pending
    /// value that is older than this is not spent.
    pub age_ms: u64,
    /// The longest chain of transfers, each spending the pending value of the one before.
    pub depth: u8,
    /// The most pending value that a shard shows from other shards, which share it as allowances.
    pub incoming: Amount,
}

impl Default for Caps {
    fn default() -> Self {
        Self {
            amount: Amount(1_000),
            total: Amount(1_000_000),
            count: 20_000,
            age_ms: 250,
            depth: 8,
            incoming: Amount(4_000_000),
        }
    }
}

impl Caps {
    /// No cap admits more units than this, so that no sum of pending value can overflow.
    pub const UNITS_MAX: u64 = 1 << 60;

    /// The tightest caps that allow whatever either of these two does.
    #[must_use]
    pub fn loosest(self, other: Self) -> Self {
        Self {
            amount: self.amount.max(other.amount),
            total: self.total.max(other.total),
            count: self.count.max(other.count),
            age_ms: self.age_ms.max(other.age_ms),
            depth: self.depth.max(other.depth),
            incoming: self.incoming.max(other.incoming),
        }
    }
}
