//! Questions between leaders about one transfer that somebody is waiting for.
//!
//! The reply says whether the ID may still pay the wallet that asks: it is unused, or its transfer is uncommitted. It
//! travels behind the transfer's offer or receipt, so "no" means that whatever the transfer brings
//! has arrived. It is the same "no" for an ID that is expired, decided, or paying
//! another wallet, and a query records nothing.
//!
//! A "no" may lead to a rejection, and a deposed leader would say it of all that its successor has
//! accepted. So the asker asks again for confirmation, which is given only after a read index.
//! An ID that is decided for good needs neither, and a notice behind the reply says so.
//!
//! Where tokens are tied to wallets, an ID that does not pay the asker gets the reply of an unused one. Only the
//! notice differs, and the asker heeds it only for the waiters whose tokens may know.

use std::collections::VecDeque;

use super::message::FundingQuery;

/// The most queries from one shard that wait for a read index. The asker repeats any that are dropped.
const UNCONFIRMED_MAX: usize = 4_096;

/// One shard's queries that wait for a read index, numbered in order of arrival.
#[derive(Default)]
pub(crate) struct Unconfirmed {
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

    /// Takes out the queries through this number.
    pub fn take(&mut self, through: u64) -> Vec<FundingQuery> {
        let count = self.queue.partition_point(|(number, _)| *number <= through);
        self.queue.drain(..count).map(|(_, query)| query).collect()
    }

    pub fn clear(&mut self) {
        self.queue.clear();
    }
}
