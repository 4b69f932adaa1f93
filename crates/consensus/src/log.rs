//! The end of the log, synced or not.
//!
//! An entry that has been applied is kept only to spare a slow follower a snapshot. Old ones go a
//! few at a time, so memory is level, and no turn frees a whole snapshot's worth.
//!
//! The log is usually all in memory. If it is long and cannot be trimmed, its oldest entries are
//! [evicted](crate::evicted). It still knows their positions, so elections and log matching are as before.

use std::collections::VecDeque;
use std::ops::RangeBounds;

use crate::evicted::Evicted;
use crate::{Entry, Limits, Position};

/// A log that outgrows this is given room at once for [`Limits::kept_entries`] and for all that is
/// in flight, since doubling would come to copy megabytes.
const SHORT_ENTRIES: usize = 1 << 11;
/// The most entries that are usually freed at once.
const TRIM_STEP_ENTRIES: usize = 128;

#[derive(Clone, Debug, Default)]
pub(crate) struct Log {
    /// The position just before the first entry.
    base: Position,
    /// The entries between `base` and `entries`.
    pub evicted: Evicted,
    entries: VecDeque<Entry>,
    /// Their weight, and that of all that have ever been put.
    bytes: usize,
    bytes_put: usize,
}

impl Log {
    pub fn new(base: Position) -> Self {
        Self { base: as_base(base), ..Self::default() }
    }

    pub fn base(&self) -> Position {
        self.base
    }

    /// The position after which every entry is in memory.
    pub fn memory_base(&self) -> Position {
        self.evicted.last().unwrap_or(self.base)
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or_else(|| self.memory_base(), |entry| entry.position)
    }

    /// The weight of the entries that have not been evicted.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_put(&self) -> usize {
        self.bytes_put
    }

    /// The position at `index`, if that is the base or an entry still held.
    pub fn position(&self, index: u64) -> Option<Position> {
        match index.checked_sub(self.memory_base().index + 1) {
            Some(offset) => self.entries.get(offset as usize).map(|entry| entry.position),
            None if index > self.base.index => self.evicted.position(index),
            None => (index == self.base.index).then_some(self.base),
        }
    }

    /// The last position up to `index` whose leader has an entry here that is not known to be empty.
    pub fn end_of_last_proposer(&self, mut index: u64) -> Option<Position> {
        let mut end = self.position(index)?;
        while index > self.base.index && self.read(index - 1, index, 0).any(|it| it.data.is_empty())
        {
            index -= 1;
            end = self.position(index).filter(|it| !it.has_leader_of(end)).unwrap_or(end);
        }
        Some(end)
    }

    /// The last of our positions that a log which ends at `theirs` could also hold.
    pub fn last_match(&self, theirs: Position) -> Option<Position> {
        let could_match = |ours: &Position| ours.index <= theirs.index && ours.may_precede(theirs);
        self.position(self.last_index_where(could_match)).filter(could_match)
    }

    /// The last position whose index and term are at most those of `bound`, without its nonce. It has
    /// term 0 if it is before the base.
    pub fn last_up_to(&self, bound: Position) -> Position {
        let is_within = |it: &Position| it.index <= bound.index && it.term <= bound.term;
        match self.position(self.last_index_where(is_within)).filter(is_within) {
            Some(position) => Position { nonce: 0, ..position },
            None => Position { index: bound.index.min(self.base.index - 1), ..Position::default() },
        }
    }

    /// The position of the first entry whose term is above `term`.
    pub fn first_after_term(&self, term: u64) -> Option<Position> {
        self.position(self.last_index_where(|position| position.term <= term) + 1)
    }

    /// The end of the leading entries for which `holds` is true, by binary search.
    fn last_index_where(&self, holds: impl Fn(&Position) -> bool) -> u64 {
        let (mut low, mut high) = (self.base.index, self.last().index);
        while low < high {
            let middle = high - (high - low) / 2;
            match self.position(middle).filter(&holds) {
                Some(_) => low = middle,
                None => high = middle - 1,
            }
        }
        low
    }

    /// The position of the entry after `after`, if that has to be read from the disk.
    pub fn missing_after(&self, after: u64) -> Option<Position> {
        let is_evicted = (self.base.index..self.memory_base().index).contains(&after);
        (is_evicted && self.evicted.find(after + 1).is_none()).then(|| self.position(after + 1))?
    }

    /// The entries after `after` and up to `through`: the first, and more while `bytes` last.
    /// It may stop early at one that has been evicted.
    pub fn read(&self, after: u64, through: u64, bytes: usize) -> impl Iterator<Item = &Entry> {
        let entries = match after.checked_sub(self.memory_base().index) {
            Some(count) => Some(self.entries.range(count as usize..)),
            None => self.evicted.find(after + 1),
        };
        let mut taken = 0;
        let wanted = entries.unwrap_or_default().zip(after + 1..through + 1);
        wanted.map_while(move |(entry, index)| {
            let first = taken == 0;
            taken += entry.weight();
            (entry.position.index == index && (first || taken <= bytes)).then_some(entry)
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
        if index == self.base.index {
            self.evicted.clear();
        } else if index < self.memory_base().index {
            self.evicted.truncate(index);
        }
    }

    /// Makes the log begin earlier. The prefix must end at its base.
    pub fn prepend(&mut self, prefix: Self) {
        self.base = prefix.base;
        self.evicted.prepend(prefix.evicted, prefix.entries);
    }

    pub fn reset(&mut self, snapshot: Position) {
        self.evicted.clear();
        self.entries.clear();
        (self.base, self.bytes) = (as_base(snapshot), 0);
    }

    /// Forgets the entries up to `base`, which it holds.
    pub fn cut(&mut self, base: Position) {
        let forgotten = self.entries.drain(..self.count_to(base.index));
        self.bytes -= forgotten.map(|entry| entry.weight()).sum::<usize>();
        self.evicted.cut(base.index);
        self.base = base;
    }

    /// Forgets some of the entries up to `applied` that `limits` leave no room for, given the index
    /// of the last snapshot.
    pub fn trim(&mut self, applied: u64, snapshot: u64, limits: &Limits) {
        self.fit(limits.kept_entries.saturating_add(limits.kept_entries / 11).max(SHORT_ENTRIES));
        // The disk may let go of these at any time.
        let needless = applied.min(self.memory_base().index);
        if needless > self.base.index {
            self.cut(self.position(needless).expect("it is within the log"));
        }
        // Nothing can be evicted from behind these, so a log that is far too long loses them at once.
        let is_too_long = self.bytes > limits.log_only_bytes.max(limits.tail_bytes);
        for _ in 0..if is_too_long { usize::MAX } else { TRIM_STEP_ENTRIES } {
            let is_spare = self.base.index < snapshot || self.bytes > limits.log_only_bytes;
            let is_surplus = (is_spare && self.bytes > limits.tail_bytes)
                || self.entries.len() > limits.kept_entries
                || self.bytes > limits.kept_bytes;
            let needless = |entry: &mut Entry| is_surplus && entry.position.index <= applied;
            let Some(oldest) = self.entries.pop_front_if(needless) else { return };
            (self.base, self.bytes) = (oldest.position, self.bytes - oldest.weight());
        }
    }

    /// Whether it holds more in memory than `limits` would keep of applied entries.
    pub fn is_beyond_tail(&self, limits: &Limits) -> bool {
        self.bytes > limits.tail_bytes.min(limits.kept_bytes)
            || self.entries.len() > limits.kept_entries
    }

    /// Takes the oldest entry out of memory, if its index is among those that are `evictable`.
    pub fn evict(&mut self, evictable: impl RangeBounds<u64>) -> Option<Entry> {
        let oldest = self.entries.pop_front_if(|it| evictable.contains(&it.position.index))?;
        self.bytes -= oldest.weight();
        self.evicted.push(oldest.position);
        Some(oldest)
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
        index.saturating_sub(self.memory_base().index) as usize
    }
}

/// Index 0 gets term 0, so that all logs match there.
fn as_base(position: Position) -> Position {
    if position.index == 0 { Position::default() } else { position }
}
