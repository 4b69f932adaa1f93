//! The last few seconds of applied entries, for shipping to an object store.
//!
//! Followers keep them too, so that a new leader can ship what the old one had not. They are copies: the
//! server's log is shared by all its replicas, and a store that is down must not keep that from shrinking.

use std::{collections::VecDeque, mem, sync::Arc};

use tollgate_consensus::{Entry, Position};
use tollgate_ledger::{Batch, Books, Commit};
use tollgate_wire::Cluster;

/// A slice ends after this much of the log's time, or at this size.
const SLICE_MS: u64 = 1_000;
const SLICE_BYTES_MAX: usize = 4 << 20;
/// How many are kept. A leader whose store works is one or two behind.
const SLICES_MAX: usize = 8;
/// A slice's memory is used again unless it is this many times as much as any that is kept needs.
const SPARE_SLACK: usize = 4;

/// Consecutive entries.
#[derive(Clone, Debug)]
pub struct Slice {
    /// The entry before the first.
    pub after: Position,
    /// By shard, the commits that the books had recorded by then.
    pub witnessed: Vec<Commit>,
    /// The last entry.
    pub last: Position,
    /// The shard's time before the first entry, in the first, and in the last.
    pub after_ms: u64,
    first_ms: u64,
    pub last_ms: u64,
    /// Each entry's position and data, in postcard.
    pub bytes: Vec<u8>,
}

impl Slice {
    /// One with no entries, which follows the entry that has led to these books.
    pub fn empty(after: Position, books: &Books) -> Self {
        let witnessed = (0..books.shards()).map(|it| books.channel(it).peer_commit()).collect();
        let [after_ms, first_ms, last_ms] = [books.clock_ms(); 3];
        Self { after, witnessed, last: after, after_ms, first_ms, last_ms, bytes: Vec::new() }
    }

    /// One with as many of these `entries` as follow `after` without a gap, and fit.
    pub(crate) fn following<'a>(
        after: Position,
        books: &Books,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Self {
        let mut slice = Self::empty(after, books);
        for (index, entry) in (after.index + 1..).zip(entries) {
            if entry.position.index != index || slice.bytes.len() >= SLICE_BYTES_MAX {
                break;
            }
            slice.push(entry, Batch::decode(&entry.data).map_or(slice.last_ms, |it| it.at_ms));
        }
        slice
    }

    /// The entries in such [bytes](Self::bytes), unless those are malformed.
    pub fn entries(mut bytes: &[u8]) -> Option<Vec<(Position, &[u8])>> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let ((term, index, nonce, data), rest) = postcard::take_from_bytes(bytes).ok()?;
            entries.push((Position { term, index, nonce }, data));
            bytes = rest;
        }
        Some(entries)
    }

    /// Whether it has the entry that follows this one, or would have.
    pub fn continues(&self, from: Position) -> bool {
        let has = || Self::entries(&self.bytes).is_some_and(|it| it.iter().any(|it| it.0 == from));
        self.after == from || (self.after.index..self.last.index).contains(&from.index) && has()
    }

    /// Adds the next entry, whose batch has this time.
    pub fn push(&mut self, Entry { position, data }: &Entry, at_ms: u64) {
        // An entry without a batch has no time.
        let at_ms = if data.is_empty() { self.last_ms } else { at_ms };
        if self.bytes.is_empty() {
            self.first_ms = at_ms;
        }
        let head = (position.term, position.index, position.nonce, data.len());
        tollgate_ledger::encode(&head, &mut self.bytes);
        self.bytes.extend_from_slice(data);
        (self.last, self.last_ms) = (*position, at_ms);
    }
}

/// The latest slices, with no gap between them.
#[derive(Default)]
pub struct LogTail {
    ended: VecDeque<Arc<Slice>>,
    open: Option<Slice>,
    /// The memory of the last one that was dropped, since growing anew would cost the loop a fault for each page.
    spare: Vec<u8>,
}

impl LogTail {
    /// `entry` follows `applied`, and is about to be applied to `books`.
    #[inline]
    pub(crate) fn note(
        &mut self,
        applied: Position,
        entry: &Entry,
        at_ms: u64,
        books: &Books,
        cluster: &Cluster,
    ) {
        if books.store().map_or(cluster.settings.store.is_some(), |it| !it.is_empty()) {
            self.push(applied, entry, at_ms, books);
        } else if !self.ended.is_empty() || self.open.is_some() {
            *self = Self::default();
        }
    }

    fn push(&mut self, applied: Position, entry: &Entry, at_ms: u64, books: &Books) {
        self.drop_unless_at(applied);
        let new = || Slice { bytes: mem::take(&mut self.spare), ..Slice::empty(applied, books) };
        let open = self.open.get_or_insert_with(new);
        open.push(entry, at_ms);
        if open.last_ms.abs_diff(open.first_ms) >= SLICE_MS || open.bytes.len() >= SLICE_BYTES_MAX {
            self.end_slice();
        }
    }

    /// A peer's snapshot skips entries.
    pub(crate) fn drop_unless_at(&mut self, applied: Position) {
        let latest = self.open.as_ref().or(self.ended.back().map(Arc::as_ref));
        if latest.is_some_and(|it| it.last != applied) {
            *self = Self::default();
        }
    }

    /// Ends the slice that is being filled, and gives all that have entries after this index.
    pub fn after(&mut self, index: u64) -> impl Iterator<Item = Arc<Slice>> {
        self.end_slice();
        self.ended.iter().filter(move |it| it.last.index > index).cloned()
    }

    fn end_slice(&mut self) {
        self.ended.extend(self.open.take().map(Arc::new));
        if self.ended.len() > SLICES_MAX
            && let Some(Slice { mut bytes, .. }) = self.ended.pop_front().and_then(Arc::into_inner)
            // The memory of a burst is not kept for good.
            && self.ended.iter().any(|it| bytes.capacity() <= SPARE_SLACK * it.bytes.len())
        {
            bytes.clear();
            self.spare = bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a slice with one entry of so many bytes, and gives the room that it has.
    fn add(tail: &mut LogTail, index: u64, bytes: usize) -> usize {
        let at = |index| Position { term: 1, index, nonce: 1 };
        let entry = Entry { position: at(index), data: vec![index as u8; bytes].into() };
        tail.push(at(index - 1), &entry, 0, &Books::new(0, 1));
        let slice = tail.after(index - 1).next().unwrap();
        assert_eq!(Slice::entries(&slice.bytes), Some(vec![(at(index), &entry.data[..])]));
        slice.bytes.capacity()
    }

    #[test]
    fn a_slice_takes_the_memory_of_a_dropped_one_but_not_for_long_after_a_burst() {
        let (mut tail, round) = (LogTail::default(), SLICES_MAX as u64 + 1);
        (1..=round).for_each(|index| _ = add(&mut tail, index, 100_000));
        assert!(add(&mut tail, round + 1, 10) >= 100_000);
        (round + 2..3 * round).for_each(|index| _ = add(&mut tail, index, 10));
        assert!(tail.ended.iter().all(|it| it.bytes.capacity() < 1_000));
    }
}
