//! A run of consecutive events in memory, encoded, with their index. Its few allocations are
//! used again and again, so that appending meets no allocator and no fresh page.

use std::{hash::BuildHasher, hint::black_box, iter, ops::Range};

use tollgate_ledger::Event;

use super::{
    key::{HighWater, IndexKey},
    store::BLOCK_EVENTS,
};

/// The least and the most that a pool makes its batches hold.
pub(super) const EVENTS_MIN: usize = 1 << 10;
pub(super) const EVENTS_MAX: usize = 1 << 16;
/// A batch is also full once its events and their keys take this much for each that it could hold.
const BYTES_PER_EVENT: usize = 96;
/// With the event's end, its hash, and two slots.
pub(super) const MEMORY_PER_EVENT: usize = BYTES_PER_EVENT + 4 + 8 + 2 * 4;

/// Every so many events, about as much memory is made ready as they will fill.
const PRIMED_EVENTS: usize = 32;
const PRIMED_BYTES: usize = 48 * PRIMED_EVENTS;

/// The bits of a slot that hold an offset into `entries`. The others come from the key's hash.
const OFFSET: u32 = (1 << 23) - 1;
const FREE: u32 = u32::MAX;
const _: () = assert!(EVENTS_MAX * BYTES_PER_EVENT + (1 << 20) < OFFSET as usize);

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
    /// For each marked event: its key's length (1 byte), the key, and its place in `ends` (4).
    entries: Vec<u8>,
    /// The hash of each key in `entries`.
    hashes: Vec<u64>,
    /// A hash table of `entries`, probed linearly, so that it is known beforehand what to fetch.
    /// It is empty until the first event, so that an idle archive takes no memory.
    slots: Box<[u32]>,
    high: HighWater,
}

impl Batch {
    /// An empty batch that will start with event number `first`.
    pub fn new(first: u64, capacity: usize) -> Self {
        let (encoded, ends, entries, hashes, slots, high) = Default::default();
        let events_max = events_max(first, capacity);
        Self { first, capacity, events_max, encoded, ends, entries, hashes, slots, high }
    }

    /// As [`new`](Self::new), in this batch's memory if that has the right size.
    pub fn recycle(mut self, first: u64, capacity: usize) -> Self {
        if capacity != self.capacity {
            return Self::new(first, capacity);
        }
        self.encoded.clear();
        self.ends.clear();
        self.entries.clear();
        self.hashes.clear();
        self.slots.fill(FREE);
        Self { first, events_max: events_max(first, capacity), high: HighWater::default(), ..self }
    }

    pub fn high_water(&self) -> &HighWater {
        &self.high
    }

    pub fn hashes(&self) -> &[u64] {
        &self.hashes
    }

    pub fn numbers(&self) -> Range<u64> {
        self.first..self.first + self.ends.len() as u64
    }

    /// Only ever at the end of a block, so that the store need not rewrite one.
    pub fn is_full(&self) -> bool {
        let bytes = self.encoded.len() + self.entries.len();
        (self.ends.len() >= self.events_max || bytes >= self.capacity * BYTES_PER_EVENT)
            && (self.numbers().end - 1).is_multiple_of(BLOCK_EVENTS)
    }

    /// Adds an event, and gives its key in the index if it has one.
    pub fn push(&mut self, event: &Event) -> Option<&[u8]> {
        if self.ends.len().is_multiple_of(PRIMED_EVENTS) {
            if self.slots.is_empty() {
                self.allocate();
            }
            prime(&mut self.encoded);
            prime(&mut self.entries);
        }
        let offset = self.entries.len() as u32;
        if let Some((mark, id)) = event.mark() {
            let key = IndexKey::new(mark, id);
            self.entries.push(key.len() as u8);
            self.entries.extend_from_slice(&key);
            self.entries.extend_from_slice(&(self.ends.len() as u32).to_le_bytes());
            let free = self.probes(key.hash).find(|&place| self.slots[place] == FREE);
            self.slots[free.expect("about half are free")] = tag(key.hash) | offset;
            self.hashes.push(key.hash);
            self.high.raise(&key);
        }
        tollgate_ledger::encode(event, &mut self.encoded);
        self.ends.push(self.encoded.len() as u32);
        (self.entries.len() > offset as usize).then(|| entry(&self.entries, offset).0)
    }

    pub fn find(&self, key: &IndexKey) -> Option<u64> {
        if !self.high.covers(key) {
            return None;
        }
        (self.probes(key.hash).map(|place| self.slots[place]).take_while(|&slot| slot != FREE))
            .filter(|slot| slot & !OFFSET == tag(key.hash))
            .map(|slot| entry(&self.entries, slot & OFFSET))
            .find_map(|(found, place)| (found == &**key).then_some(self.first + place))
    }

    /// The slot at which the search for a key with this hash starts.
    pub fn home(&self, hash: u64) -> Option<&u32> {
        self.probes(hash).next().map(|place| &self.slots[place])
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

    /// Growing would stall the caller, and room that is never touched costs nothing.
    #[cold]
    fn allocate(&mut self) {
        self.encoded.reserve_exact(self.capacity * BYTES_PER_EVENT);
        self.entries.reserve_exact(self.capacity * BYTES_PER_EVENT);
        self.ends.reserve_exact(self.capacity + BLOCK_EVENTS as usize);
        self.hashes.reserve_exact(self.capacity + BLOCK_EVENTS as usize);
        self.slots = vec![FREE; 2 * self.capacity].into();
    }

    fn probes(&self, hash: u64) -> impl Iterator<Item = usize> + use<> {
        let slots = self.slots.len();
        let home = (((hash >> 32) * slots as u64) >> 32) as usize;
        (home..home + slots).map(move |place| if place < slots { place } else { place - slots })
    }
}

fn events_max(first: u64, capacity: usize) -> usize {
    capacity - std::hash::RandomState::new().hash_one(first) as usize % (capacity / 2)
}

/// Brings the room at the end of `bytes` into the cache in one sweep. Otherwise every other event
/// would wait for a line of it, when the archive's lock is let go.
fn prime(bytes: &mut Vec<u8>) {
    let len = bytes.len();
    bytes.resize((len + PRIMED_BYTES).min(bytes.capacity()), 0);
    black_box(bytes).truncate(len);
}

fn tag(hash: u64) -> u32 {
    hash as u32 & !OFFSET
}

fn entry(entries: &[u8], offset: u32) -> (&[u8], u64) {
    let offset = offset as usize;
    let (key, rest) = entries[offset + 1..].split_at(entries[offset].into());
    (key, u32::from_le_bytes(*rest.first_chunk().expect("a place follows each key")).into())
}
