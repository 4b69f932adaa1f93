//! A run of consecutive events in memory, encoded, with their index. Its four allocations are
//! used again and again, so that appending meets no allocator and no fresh page.

use std::{hash::BuildHasher, iter, ops::Range};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tollgate_ledger::Event;

use super::{
    key::{HighWater, IndexKey},
    store::BLOCK_EVENTS,
};

/// A batch is full at either of these, or at a random count in the upper half: the replicas of a
/// shard see the same events, and if all wrote at the same moment no majority would be quick.
const EVENTS_MAX: usize = 1 << 16;
const BYTES_MAX: usize = 6 << 20;

pub(super) struct Batch {
    first: u64,
    events_max: usize,
    encoded: Vec<u8>,
    /// Where each event ends in `encoded`.
    ends: Vec<u32>,
    /// For each marked event: its key's length (1 byte), the key, and its place in `ends` (4).
    entries: Vec<u8>,
    /// Offsets into `entries`.
    table: HashTable<u32>,
    hasher: RandomState,
    high: HighWater,
}

impl Batch {
    /// An empty batch that will start with event number `first`.
    pub fn new(first: u64) -> Self {
        // Growing would stall the caller, and room that is never touched costs nothing.
        Self {
            first,
            events_max: events_max(first),
            encoded: Vec::with_capacity(BYTES_MAX),
            ends: Vec::with_capacity(EVENTS_MAX + BLOCK_EVENTS as usize),
            entries: Vec::with_capacity(BYTES_MAX),
            table: HashTable::with_capacity(EVENTS_MAX),
            hasher: RandomState::default(),
            high: HighWater::default(),
        }
    }

    /// As [`new`](Self::new), in this batch's memory.
    pub fn recycle(mut self, first: u64) -> Self {
        self.encoded.clear();
        self.ends.clear();
        self.entries.clear();
        self.table.clear();
        Self { first, events_max: events_max(first), high: HighWater::default(), ..self }
    }

    pub fn high_water(&self) -> &HighWater {
        &self.high
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.ends.len() as u64
    }

    /// Only ever at the end of a block, so that the store need not rewrite one.
    pub fn is_full(&self) -> bool {
        (self.ends.len() >= self.events_max || self.encoded.len() + self.entries.len() >= BYTES_MAX)
            && (self.numbers().end - 1).is_multiple_of(BLOCK_EVENTS)
    }

    pub fn push(&mut self, event: &Event) {
        if let Some((mark, id)) = event.mark() {
            let (key, offset) = (IndexKey::new(mark, id), self.entries.len() as u32);
            self.entries.push(key.len() as u8);
            self.entries.extend_from_slice(&key);
            self.entries.extend_from_slice(&(self.ends.len() as u32).to_le_bytes());
            let rehash = |&offset: &u32| self.hasher.hash_one(entry(&self.entries, offset).0);
            self.table.insert_unique(self.hasher.hash_one(&*key), offset, rehash);
            self.high.raise(&key);
        }
        postcard::to_io(event, &mut self.encoded).expect("an event can be encoded");
        self.ends.push(self.encoded.len() as u32);
    }

    pub fn find(&self, key: &[u8]) -> Option<u64> {
        if !self.high.covers(key) {
            return None;
        }
        let same = |&offset: &u32| entry(&self.entries, offset).0 == key;
        let offset = self.table.find(self.hasher.hash_one(key), same)?;
        Some(self.first + entry(&self.entries, *offset).1)
    }

    /// The encoding of the event with this number.
    pub fn event(&self, number: u64) -> &[u8] {
        let place = (number - self.first) as usize;
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before]);
        &self.encoded[start as usize..self.ends[place] as usize]
    }

    /// Each key with its event's number, in the order of the events.
    pub fn index(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let mut offset = 0;
        iter::from_fn(move || {
            let (key, place) =
                (offset < self.entries.len()).then(|| entry(&self.entries, offset as u32))?;
            offset += 1 + key.len() + 4;
            Some((key, self.first + place))
        })
    }
}

fn events_max(first: u64) -> usize {
    EVENTS_MAX - std::hash::RandomState::new().hash_one(first) as usize % (EVENTS_MAX / 2)
}

fn entry(entries: &[u8], offset: u32) -> (&[u8], u64) {
    let offset = offset as usize;
    let (key, rest) = entries[offset + 1..].split_at(entries[offset].into());
    (key, u32::from_le_bytes(*rest.first_chunk().expect("a place follows each key")).into())
}
