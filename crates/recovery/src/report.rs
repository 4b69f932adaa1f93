//! What a run has done, and what it has not.

use std::collections::BTreeSet;

use foldhash::HashSet;
use tollgate_ledger::{Amount, ShardId, WalletId};

use crate::item::Item;

/// An ordinary run may leave out all of a long history, so it names only so many of the outcomes that are not recent.
const OLD_NAMED_MAX: u64 = 10_000;

/// An outcome that is in the input, and has not been applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOut {
    pub name: String,
    pub at_ms: u64,
}

/// Where a lane has stopped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stop {
    pub shard: ShardId,
    /// The number of the first event that has not been applied.
    pub event: u64,
    pub why: String,
    pub is_recent: bool,
}

#[derive(Debug, Default)]
pub struct Report {
    pub recovered: u64,
    pub present: u64,
    /// The name of each outcome that contradicts the restored cluster, or rests on something that is lost, and why.
    pub refused: Vec<(String, String)>,
    pub stops: Vec<Stop>,
    pub left_out: Vec<LeftOut>,
    /// How many outcomes were left out that are recent, and how many that are not.
    pub left_out_recent: u64,
    pub left_out_old: u64,
    /// Some or all of the payments whose end is not known, and that wait for the end of the recovery.
    pub in_doubt: Vec<String>,
    pub in_doubt_count: u64,
    /// The parts whose ends the last run has guessed.
    pub guessed: BTreeSet<String>,
    /// The payments that the last run has made although their debits are lost, each with whom it pays.
    pub undebited: Vec<(String, String)>,
    /// The wallets that may be below their floors only because something is lost or left out, and by how much.
    pub debts: Vec<(WalletId, Amount)>,
    /// The payees of what is left out or refused.
    pub(crate) unpaid: HashSet<WalletId>,
}

impl Report {
    /// Whether more input, or else the last run, would bring back something that is not recent.
    pub fn is_unfinished(&self) -> bool {
        self.left_out_old > 0 || self.stops.iter().any(|it| !it.is_recent)
    }

    /// Counts all that an ordinary run has left out as old, since the disaster may have come long after it.
    pub fn count_as_old(&mut self) {
        self.left_out_old += std::mem::take(&mut self.left_out_recent);
    }

    pub(crate) fn leave_out(&mut self, item: &Item, is_recent: bool) {
        self.unpaid.extend(item.paid_wallets());
        if is_recent || self.left_out_old < OLD_NAMED_MAX {
            self.left_out.push(LeftOut { name: item.name(), at_ms: item.at_ms });
        }
        *if is_recent { &mut self.left_out_recent } else { &mut self.left_out_old } += item.count();
    }
}
