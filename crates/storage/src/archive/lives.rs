//! Which opening of an archive wrote each of its numbered tables.
//!
//! A cut, or a copy that is put back, has the archive write a table of the same number again with
//! other contents. So each opening, or *life*, draws an ID and puts it in the tables that it
//! finishes. The head lists where each life began, and so knows the ID of every table.

use serde::{Deserialize, Serialize};

pub(super) const OTHER_LIFE: &str = "the archive has a table from another of its lives";

/// The first table and the ID of each life, oldest first.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Lives(Vec<(u64, u64)>);

impl Lives {
    /// Begins a life that writes the tables from `first` on, and forgets those before `oldest`.
    pub fn begin(&mut self, first: u64, oldest: u64) {
        self.0.truncate(self.0.partition_point(|&(start, _)| start < first));
        self.0.push((first, rand::random()));
        self.0.drain(..self.begun_by(oldest).saturating_sub(1));
    }

    /// The ID in a table, unless that is older than all that are kept.
    pub fn of(&self, table: u64) -> Option<u64> {
        self.0[..self.begun_by(table)].last().map(|&(_, id)| id)
    }

    fn begun_by(&self, table: u64) -> usize {
        self.0.partition_point(|&(start, _)| start <= table)
    }
}
