//! Consecutive events in memory, encoded, with a hash table of their keys. Its few allocations are
//! used again and again, so that appending meets no allocator and no fresh page.
//!
//! The keys themselves are only in the events. Spelling and sorting them is left to the job that writes.

use std::{hash::BuildHasher, ops::Range};

use tollgate_ledger::{Event, EventOrigin, prefetch};

use super::{
    batch_index::{BatchIndex, PLACE},
    key::IndexKey,
    reader::EncodedEvents,
    store::BLOCK_EVENTS,
};

/// The least and the most that a pool makes its batches hold.
pub(super) const EVENTS_MIN: usize = 1 << 10;
pub(super) const EVENTS_MAX: usize = 1 << 16;
/// A batch is also full once its events take this much for each that it could hold.
pub(super) const BYTES_PER_EVENT: usize = 52;
/// With the event's end, two slots, and a share of the fingerprints that wait for a new filter.
pub(super) const MEMORY_PER_EVENT: usize = BYTES_PER_EVENT + 4 + 2 * 4 + 4;
/// Room for the rest of the block in which it gets full.
const SPARE_BYTES: usize = BLOCK_EVENTS as usize * 256;
/// How far beyond the next event its memory is prefetched.
const AHEAD_BYTES: usize = 512;

const _: () = assert!(EVENTS_MAX + (BLOCK_EVENTS as usize) < PLACE as usize);

pub(super) struct Batch {
    first: u64,
    /// The most events that it has room for.
    capacity: usize,
    /// It is full at this random count in the upper half. The replicas of a shard see the same
    /// events, and the shards of a server the same load, and they must not all write at once.
    events_max: usize,
    encoded: Vec<u8>,
    /// Where each event ends in `encoded`.
    ends: Vec<u32>,
    /// Of the marked events. It has no memory until the first event, so that an idle archive takes none.
    pub index: BatchIndex,
    high: Option<u128>,
    /// What a copy has noted while this batch was open. It names no later event than the batch has.
    pub copied: Option<EventOrigin>,
}

impl Batch {
    /// An empty batch that will start with event number `first`.
    pub fn new(first: u64, capacity: usize) -> Self {
        let (encoded, ends, index, high) = Default::default();
        let events_max = events_max(first, capacity);
        Self { first, capacity, events_max, encoded, ends, index, high, copied: None }
    }

    /// As [`new`](Self::new), in this batch's memory if that has the right size.
    pub fn recycle(mut self, first: u64, capacity: usize) -> Self {
        let Some(index) = self.index.cleared().filter(|_| capacity == self.capacity) else {
            return Self::new(first, capacity);
        };
        self.encoded.clear();
        self.ends.clear();
        Self {
            first,
            events_max: events_max(first, capacity),
            index,
            high: None,
            copied: None,
            ..self
        }
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.ends.len() as u64
    }

    /// Only ever at the end of a block, so that the store need not rewrite one.
    pub fn is_full(&self) -> bool {
        (self.ends.len() >= self.events_max
            || self.encoded.len() >= self.events_max * BYTES_PER_EVENT)
            && (self.numbers().end - 1).is_multiple_of(BLOCK_EVENTS)
    }

    /// Adds an event, with its key if it has one.
    #[inline]
    pub fn push(&mut self, event: &Event, key: Option<&IndexKey>) {
        if !self.has_memory() {
            self.allocate();
        }
        if let Some(key) = key {
            self.index.insert(key.hash(), self.ends.len() as u32);
            self.high = self.high.max(key.date);
        }
        // Letting go of the archive's lock waits for every store, so none may miss the cache.
        self.encoded.spare_capacity_mut().get(AHEAD_BYTES).into_iter().for_each(prefetch);
        self.ends
            .spare_capacity_mut()
            .get(AHEAD_BYTES / size_of::<u32>())
            .into_iter()
            .for_each(prefetch);
        event.encode(&mut self.encoded);
        self.ends.push(self.encoded.len() as u32);
    }

    /// The latest event with this key, since an earlier one may be of a history that a skip has given up.
    #[inline]
    pub fn find(&self, key: &IndexKey) -> Option<u64> {
        if key.date > self.high { None } else { self.search(key) }
    }

    fn search(&self, key: &IndexKey) -> Option<u64> {
        (self.index.candidates(key.hash()).map(|place| self.first + u64::from(place)))
            .filter(|&number| key.leads_to(&self.decode(number)))
            .max()
    }

    /// The highest date of any key.
    pub fn high(&self) -> Option<u128> {
        self.high
    }

    pub fn encoded_bytes(&self) -> u64 {
        self.encoded.len() as u64
    }

    pub fn has_memory(&self) -> bool {
        self.index.has_memory()
    }

    /// The encoding of the event with this number.
    #[inline]
    pub fn event(&self, number: u64) -> &[u8] {
        let place = (number - self.first) as usize;
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.encoded[start as usize..self.ends[place] as usize]
    }

    /// Adds as many of `wanted` to `events` as it has. It must have the first.
    pub fn copy(&self, wanted: Range<u64>, events: &mut EncodedEvents) {
        let [first, end] = [wanted.start, wanted.end].map(|it| (it - self.first) as usize);
        let start = first.checked_sub(1).map_or(0, |before| self.ends[before]);
        events.push_all(&self.encoded, start, &self.ends[first..end.min(self.ends.len())]);
    }

    #[inline]
    pub fn decode(&self, number: u64) -> Event {
        Event::decode(self.event(number)).expect("it was encoded here")
    }

    /// Growing would stall the caller, and room that is never touched costs nothing.
    #[cold]
    fn allocate(&mut self) {
        self.encoded.reserve_exact(self.capacity * BYTES_PER_EVENT + SPARE_BYTES);
        self.ends.reserve_exact(self.capacity + BLOCK_EVENTS as usize);
        self.index = BatchIndex::with_room_for(self.capacity);
    }
}

fn events_max(first: u64, capacity: usize) -> usize {
    capacity - std::hash::RandomState::new().hash_one(first) as usize % (capacity / 2)
}
