//! The oldest part of a long log, which has left memory and is read back from the disk when needed.
//!
//! While a shard depends on a log-only replica, nobody may trim the log. Evicting its synced entries
//! keeps memory level, and changes nothing on the disk, so a crash has no new state to find.
//!
//! **Why a read is safe.** The position of every evicted entry is still known, and two entries with
//! one position are the same. An entry that is read back is used only if it has the position that
//! the log has at its index. So a late answer, or one with entries that have been replaced, is harmless.

use std::collections::{VecDeque, vec_deque::Iter};

use crate::entry::BySeat;
use crate::{Entry, Position, Read, Seat};

#[derive(Clone, Debug, Default)]
pub(crate) struct Evicted {
    /// The last position of each leader's entries, in order.
    ends: VecDeque<Position>,
    /// Those that were put in front of the log. They stay in memory, since our disk may lack them.
    prepended: VecDeque<Entry>,
    /// What was last read for each seat. Our own seat reads in order to apply.
    caches: BySeat<VecDeque<Entry>>,
    /// The weight of all those.
    bytes: usize,
    /// The seats that wait for a read, in order, each with the first entry that it wants.
    waiting: VecDeque<(Seat, Position)>,
    /// The seat whose read is under way. There is one at a time.
    reading: Option<Seat>,
}

impl Evicted {
    pub fn last(&self) -> Option<Position> {
        self.ends.back().copied()
    }

    /// The weight of what it has in memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The position at `index`, which must be beyond the log's base.
    pub fn position(&self, index: u64) -> Option<Position> {
        let end = self.ends.get(self.ends.partition_point(|end| end.index < index))?;
        Some(Position { index, ..*end })
    }

    /// Some entries in order, from the one at `index`, if that is in memory.
    pub fn find(&self, index: u64) -> Option<Iter<'_, Entry>> {
        self.caches.iter().chain([&self.prepended]).find_map(|entries| {
            let place = entries.binary_search_by_key(&index, |entry| entry.position.index);
            Some(entries.range(place.ok()?..))
        })
    }

    pub fn push(&mut self, position: Position) {
        self.ends.pop_back_if(|end| end.has_leader_of(position));
        self.ends.push_back(position);
    }

    /// Puts `earlier` and then `entries` in front.
    pub fn prepend(&mut self, mut earlier: Self, entries: VecDeque<Entry>) {
        entries.iter().for_each(|entry| earlier.push(entry.position));
        self.ends.iter().for_each(|&end| earlier.push(end));
        self.ends = earlier.ends;
        self.bytes += weight(&entries);
        entries.into_iter().rev().for_each(|entry| self.prepended.push_front(entry));
    }

    pub fn clear(&mut self) {
        self.cut(u64::MAX);
    }

    /// Drops the entries after the evicted one at `index`.
    pub fn truncate(&mut self, index: u64) {
        let last = self.position(index).expect("it is evicted");
        self.ends.retain(|end| end.index < index);
        self.push(last);
        for entries in self.caches.iter_mut().chain([&mut self.prepended]) {
            let kept = entries.partition_point(|entry| entry.position.index <= index);
            self.bytes -= weight(&entries.split_off(kept));
        }
    }

    /// Forgets the entries up to `index`.
    pub fn cut(&mut self, index: u64) {
        if self.ends.is_empty() {
            return;
        }
        self.ends.retain(|end| end.index > index);
        for entries in self.caches.iter_mut().chain([&mut self.prepended]) {
            let count = entries.partition_point(|entry| entry.position.index <= index);
            self.bytes -= entries.drain(..count).map(|entry| entry.weight()).sum::<usize>();
            entries.shrink_to(2 * entries.len());
        }
    }

    /// Notes that `seat` needs the entries from `first` on. It must say so again until it has them.
    pub fn want(&mut self, seat: Seat, first: Position) {
        if self.reading != Some(seat) && self.waiting.iter().all(|(it, _)| *it != seat) {
            self.waiting.push_back((seat, first));
        }
    }

    /// The next read, unless one is under way.
    pub fn begin_read(&mut self, bytes: usize) -> Option<Read> {
        let (seat, first) = self.waiting.pop_front_if(|_| self.reading.is_none())?;
        self.reading = Some(seat);
        Some(Read { first, bytes })
    }

    /// Takes what the disk has found. The log's base is at index `base`.
    pub fn end_read(&mut self, base: u64, entries: Vec<Entry>) {
        let Some(seat) = self.reading.take() else { return };
        let is_ours = |at: Position| at.index > base && self.position(at.index) == Some(at);
        let entries = entries.into_iter().filter(|entry| is_ours(entry.position)).collect();
        self.bytes += weight(&entries);
        self.bytes -= weight(&std::mem::replace(&mut self.caches[usize::from(seat)], entries));
    }
}

fn weight(entries: &VecDeque<Entry>) -> usize {
    entries.iter().map(Entry::weight).sum()
}
