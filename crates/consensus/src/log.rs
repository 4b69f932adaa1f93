//! The log in memory: everything since the last snapshot and a tail before it, synced or not.

use std::collections::VecDeque;

use raft::eraftpb::{self, ConfState, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::{Entry, Position};

pub(crate) struct Log {
    seats: u8,
    /// The position just before `entries`.
    base: Position,
    entries: VecDeque<Entry>,
}

impl Log {
    pub fn new(seats: u8, snapshot: Position, entries: VecDeque<Entry>) -> Self {
        // `raft` searches backwards for a lower term, and would run off the start of the log.
        let base = if snapshot.index == 0 { Position::default() } else { snapshot };
        Self { seats, base, entries }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.position)
    }

    /// The position at `index`, if that is the base or an entry still held.
    pub fn position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.position),
        }
    }

    /// The entries after `after` and up to `through`: the first, and more while `bytes` last.
    pub fn read(&self, after: u64, through: u64, bytes: usize) -> impl Iterator<Item = &Entry> {
        let mut taken = 0;
        self.entries.range(self.count_to(after)..self.count_to(through)).take_while(move |entry| {
            let first = taken == 0;
            taken += entry.weight();
            first || taken <= bytes
        })
    }

    /// Adds an entry, in place of any with the same or a higher index.
    pub fn put(&mut self, entry: Entry) {
        self.entries.truncate(self.count_to(entry.position.index - 1));
        self.entries.push_back(entry);
    }

    pub fn reset(&mut self, snapshot: Position) {
        self.entries.clear();
        self.base = snapshot;
    }

    /// Forgets the entries up to `index`, but for the last `tail_bytes` of them.
    pub fn compact(&mut self, index: u64, tail_bytes: usize) {
        let covered = self.count_to(index.max(self.base.index));
        let mut bytes = 0;
        let newest_dropped = self.entries.range(..covered).rposition(|entry| {
            bytes += entry.weight();
            bytes > tail_bytes
        });
        if let Some(offset) = newest_dropped {
            self.base = self.entries[offset].position;
            self.entries.drain(..=offset);
        }
    }

    fn count_to(&self, index: u64) -> usize {
        (index - self.base.index) as usize
    }
}

pub(crate) fn to_raft(entry: Entry) -> eraftpb::Entry {
    let Position { term, index } = entry.position;
    eraftpb::Entry { term, index, data: entry.data, ..Default::default() }
}

/// `raft` sends entries and snapshots whenever it sees a chance. Told that they are unavailable
/// for now, it leaves the sending to [`crate::follower`], and no follower enters its snapshot state.
impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let voters = (1..=u64::from(self.seats)).collect();
        Ok(RaftState::new(HardState::default(), ConfState { voters, ..Default::default() }))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let bytes = max_size.into().map_or(usize::MAX, |bytes| bytes as usize);
        Ok(self.read(low - 1, high - 1, bytes).cloned().map(to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
