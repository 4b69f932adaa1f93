//! The end of the log, in memory, synced or not.
//!
//! An entry that has been applied is kept only to spare a slow follower a snapshot. Old ones go a
//! few at a time, so memory is level, and no turn frees a whole snapshot's worth.

use std::collections::VecDeque;

use raft::eraftpb::{self, ConfState, HardState};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::backfill::Prefix;
use crate::{Entry, Limits, Position};

/// A log that outgrows this is given room at once for [`Limits::kept_entries`] and for all that is
/// in flight, since doubling would come to copy megabytes.
const SHORT_ENTRIES: usize = 1 << 11;
/// The most entries that are freed at once.
const TRIM_STEP_ENTRIES: usize = 128;

pub(crate) struct Log {
    seats: u8,
    /// The position just before `entries`.
    base: Position,
    entries: VecDeque<Entry>,
    /// Their weight, and that of all that have ever been put.
    bytes: usize,
    bytes_put: usize,
}

impl Log {
    pub fn new(seats: u8, snapshot: Position, entries: VecDeque<Entry>) -> Self {
        let base = as_base(snapshot);
        Self { seats, base, bytes: entries.iter().map(Entry::weight).sum(), bytes_put: 0, entries }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.position)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_put(&self) -> usize {
        self.bytes_put
    }

    /// The position at `index`, if that is the base or an entry still held.
    pub fn position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(|entry| entry.position),
        }
    }

    /// The last of our positions that a log which ends at `theirs` could also hold.
    pub fn last_match(&self, theirs: Position) -> Option<Position> {
        let could_match = |ours: &Position| ours.index <= theirs.index && ours.may_precede(theirs);
        let count = self.entries.partition_point(|entry| could_match(&entry.position));
        self.position(self.base.index + count as u64).filter(could_match)
    }

    /// The position of the first entry whose term is above `term`.
    pub fn first_after_term(&self, term: u64) -> Option<Position> {
        let count = self.entries.partition_point(|entry| entry.position.term <= term);
        self.entries.get(count).map(|entry| entry.position)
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
        self.truncate(entry.position.index - 1);
        self.bytes += entry.weight();
        self.bytes_put = self.bytes_put.wrapping_add(entry.weight());
        self.entries.push_back(entry);
    }

    /// Drops the entries after `index`.
    pub fn truncate(&mut self, index: u64) {
        let dropped = self.entries.drain(self.count_to(index)..);
        self.bytes -= dropped.map(|entry| entry.weight()).sum::<usize>();
    }

    /// Makes the log begin earlier. The prefix must end at its base.
    pub fn prepend(&mut self, prefix: Prefix) {
        self.base = as_base(prefix.base);
        for entry in prefix.entries.into_iter().rev() {
            self.bytes += entry.weight();
            self.entries.push_front(entry);
        }
    }

    pub fn reset(&mut self, snapshot: Position) {
        self.entries.clear();
        (self.base, self.bytes) = (snapshot, 0);
    }

    /// Forgets the entries up to `base`, which it holds.
    pub fn cut(&mut self, base: Position) {
        let forgotten = self.entries.drain(..self.count_to(base.index));
        self.bytes -= forgotten.map(|entry| entry.weight()).sum::<usize>();
        self.base = base;
    }

    /// Forgets some of the entries up to `applied` that `limits` leave no room for, given the index
    /// of the last snapshot.
    pub fn trim(&mut self, applied: u64, snapshot: u64, limits: &Limits) {
        self.fit(limits.kept_entries.saturating_add(limits.kept_entries / 11).max(SHORT_ENTRIES));
        for _ in 0..TRIM_STEP_ENTRIES {
            let is_covered = self.base.index < snapshot && self.bytes > limits.tail_bytes;
            let is_surplus = is_covered
                || self.entries.len() > limits.kept_entries
                || self.bytes > limits.kept_bytes;
            let needless = |entry: &mut Entry| is_surplus && entry.position.index <= applied;
            let Some(oldest) = self.entries.pop_front_if(needless) else { return };
            (self.base, self.bytes) = (oldest.position, self.bytes - oldest.weight());
        }
    }

    /// The entries go round their buffer, so in time all of its capacity is resident.
    fn fit(&mut self, room: usize) {
        let (count, capacity) = (self.entries.len(), self.entries.capacity());
        if count >= SHORT_ENTRIES && capacity < room {
            self.entries.reserve_exact(room - count);
        } else if count < room && capacity / 2 > room {
            self.entries.shrink_to(room);
        }
    }

    fn count_to(&self, index: u64) -> usize {
        (index - self.base.index) as usize
    }
}

/// Index 0 gets term 0. `raft` searches backwards for a lower term, and would run off the start of the log.
fn as_base(position: Position) -> Position {
    if position.index == 0 { Position::default() } else { position }
}

pub(crate) fn to_raft(entry: Entry) -> eraftpb::Entry {
    let Position { term, index, .. } = entry.position;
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
