//! Questions between leaders about one transfer that somebody is waiting for.
//!
//! The reply says whether the transfer is accepted, uncommitted, and pays the wallet that asks. It
//! travels behind the transfer's offer or receipt, so "no" means that whatever the transfer brings
//! has arrived. It is the same "no" for an ID that is unknown, expired, waiting, decided, or paying
//! another wallet, and the books are not consulted, so a query reveals and records nothing.
//!
//! A "no" may lead to a rejection, and a deposed leader would say it of all that its successor has
//! accepted. So the asker asks again for confirmation, which is given only after a read index.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{TransferId, WalletId};

/// The most queries from one shard that wait for a read index. The asker repeats any that are dropped.
const UNCONFIRMED_MAX: usize = 4_096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct FundingQuery {
    pub id: TransferId,
    pub payee: WalletId,
    /// When it was made, in nanoseconds of the asker's term.
    pub asked_ns: u64,
    /// Whether a "no" must wait for a read index.
    pub confirm: bool,
}

/// One shard's queries that wait for a read index, numbered in order of arrival.
#[derive(Default)]
pub(super) struct Unconfirmed {
    queue: VecDeque<(u64, FundingQuery)>,
    last: u64,
}

impl Unconfirmed {
    /// The number of the latest query.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn push(&mut self, query: FundingQuery) {
        if self.queue.len() == UNCONFIRMED_MAX {
            self.queue.pop_front();
        }
        self.last += 1;
        self.queue.push_back((self.last, query));
    }

    /// The oldest query, if a read index that was asked for after number `through` covers it.
    pub fn pop(&mut self, through: u64) -> Option<FundingQuery> {
        self.queue.pop_front_if(|(number, _)| *number <= through).map(|(_, query)| query)
    }

    pub fn clear(&mut self) {
        self.queue.clear();
    }
}
