//! The words that every module uses: seats, entries and their places in the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One of a shard's 1, 3 or 5 places, counted from 0. Seat 0 is the preferred leader.
pub type Seat = u8;

/// The most seats that a shard may have.
pub const MAX_SEATS: usize = 5;

/// One value for each seat. Places beyond the shard's seats keep their defaults.
pub(crate) type BySeat<T> = [T; MAX_SEATS];

/// A place in the log. Logs are ranked by their last positions: by term, then by index.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The term of the leader that proposed the entry.
    pub term: u64,
    /// The entry's number, from 1.
    pub index: u64,
    /// A random number that names that leader's process. Disks that have gone back in time can give
    /// a term to a second leader, and this keeps its entries from passing for those of the first.
    pub nonce: u64,
}

impl From<Position> for [u64; 3] {
    fn from(Position { term, index, nonce }: Position) -> Self {
        [term, index, nonce]
    }
}

impl Position {
    /// Whether one leader proposed both entries. A log that has the later one then has the earlier too.
    pub fn has_leader_of(self, other: Self) -> bool {
        (self.term, self.nonce) == (other.term, other.nonce)
    }

    /// Whether one log could have this before `later`, as far as their leaders show.
    pub(crate) fn may_precede(self, later: Self) -> bool {
        self.term < later.term || self.has_leader_of(later)
    }
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Where it stands.
    pub position: Position,
    /// What was proposed. Empty in the entries that consensus adds for its own sake.
    pub data: Bytes,
}

impl Entry {
    /// What it counts for against every limit in bytes, so that empty entries count too.
    pub(crate) fn weight(&self) -> usize {
        size_of::<Self>() + self.data.len()
    }
}

/// Asks for entries that have been synced, and are no longer in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    /// The first one. The disk may have others with its index, or may have dropped it meanwhile.
    pub first: Position,
    /// Those that follow it are wanted too, until they come to this size.
    pub bytes: usize,
}
