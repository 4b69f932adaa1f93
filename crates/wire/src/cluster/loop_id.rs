//! How a shared server divides the shards among its event loops.
//!
//! Each loop has a run of consecutive shards. Placement deals shards and leaders out to the machines
//! in turn, so any such run has an even part of a machine's work. Servers with as many loops divide
//! the shards alike, and otherwise a run overlaps few of the other's, so a loop needs about one busy
//! connection with each server.

use serde::{Deserialize, Serialize};
use tollgate_ledger::ShardId;

/// Names one of a server's event loops, and so the shards that it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LoopId {
    index: u8,
    count: u8,
}

impl LoopId {
    /// The most loops that a server may have.
    pub const COUNT_MAX: u8 = 16;

    /// The loop of a server that has no other.
    pub const ONLY: Self = Self { index: 0, count: 1 };

    /// The loops of a server that has `count`.
    pub fn all(count: u8) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    /// Its place among its server's loops, from 0.
    pub fn index(self) -> usize {
        self.index.into()
    }

    /// The other loops of its server.
    pub fn siblings(self) -> impl Iterator<Item = Self> {
        Self::all(self.count).filter(move |other| *other != self)
    }

    /// The loop of the same server that serves `shard`, in a cluster of so many `shards`.
    #[must_use]
    pub fn for_shard(self, shard: ShardId, shards: u16) -> Self {
        let index = u32::from(shard) * u32::from(self.count) / u32::from(shards);
        Self { index: index as u8, ..self }
    }

    /// Whether that is this loop.
    pub fn serves(self, shard: ShardId, shards: u16) -> bool {
        self.for_shard(shard, shards) == self
    }

    /// Whether a server could have this loop.
    pub(super) fn is_valid(self) -> bool {
        self.index < self.count && self.count <= Self::COUNT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_of_any_group_of_machines_are_divided_evenly() {
        for (count, groups) in (1..=6).flat_map(|count| (1..=8).map(move |groups| (count, groups)))
        {
            let served =
                |id: LoopId| (0..64).step_by(groups).filter(|&it| id.serves(it, 64)).count();
            let loads = Vec::from_iter(LoopId::all(count).map(served));
            assert_eq!(loads.iter().sum::<usize>(), 64usize.div_ceil(groups));
            assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
        }
    }
}
