//! A run of consecutive events in memory, encoded, with their index. Its few allocations are
//! used again and again, so that appending meets no allocator and no fresh page.

use std::{hash::BuildHasher, hint::black_box, iter, ops::Range};

use tollgate_ledger::Event;

use super::{
    key::{HighWater, IndexKey},
    store::BLOCK_EVENTS,
};

/// A batch is full at either of these, or at a random count in the upper half: the replicas of a
/// shard see the same events, and if all wrote at the same moment no majority would be quick.
const EVENTS_MAX: usize = 1 << 16;
const BYTES_MAX: usize = 6 << 20;

/// Every so many events, about as much memory is made ready as they will fill.
const PRIMED_EVENTS: usize = 32;
const PRIMED_BYTES: usize = 48 * PRIMED_EVENTS;

const SLOTS: usize = 2 * EVENTS_MAX;
/// The bits of a slot that hold an offset into `entries`. The others come from the key's hash.
const OFFSET: u32 = (1 << 23) - 1;
const FREE: u32 = u32::MAX;
const _: () = assert!(BYTES_MAX + (1 << 20) < OFFSET as usize);

pub(super) struct Batch {
    first: u64,
    events_max: usize,
    encoded: Vec<u8>,
    /// Where each event ends in `encoded`.
    ends: Vec<u32>,
    /// For each marked event: its key's length (1 byte), the key, and its place in `ends` (4).
    entries: Vec<u8>,
    /// The hash of each key in `entries`.
    hashes: Vec<u64>,
    /// A hash table of `entries`, probed linearly, so that it is known beforehand what to fetch.
    slots: Box<[u32]>,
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
            hashes: Vec::with_capacity(EVENTS_MAX + BLOCK_EVENTS as usize),
            slots: vec![FREE; SLOTS].into(),
            high: HighWater::default(),
        }
    }

    /// As [`new`](Self::new), in this batch's memory.
    pub fn recycle(mut self, first: u64) -> Self {
        self.encoded.clear();
        self.ends.clear();
        self.entries.clear();
        self.hashes.clear();
        self.slots.fill(FREE);
        Self { first, events_max: events_max(first), high: HighWater::default(), ..self }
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
        (self.ends.len() >= self.events_max || self.encoded.len() + self.entries.len() >= BYTES_MAX)
            && (self.numbers().end - 1).is_multiple_of(BLOCK_EVENTS)
    }

    pub fn push(&mut self, event: &Event) {
        if self.ends.len().is_multiple_of(PRIMED_EVENTS) {
            prime(&mut self.encoded);
            prime(&mut self.entries);
        }
        if let Some((mark, id)) = event.mark() {
            let (key, offset) = (IndexKey::new(mark, id), self.entries.len() as u32);
            self.entries.push(key.len() as u8);
            self.entries.extend_from_slice(&key);
            self.entries.extend_from_slice(&(self.ends.len() as u32).to_le_bytes());
            let free = probes(key.hash).find(|&place| self.slots[place] == FREE);
            self.slots[free.expect("about half are free")] = tag(key.hash) | offset;
            self.hashes.push(key.hash);
            self.high.raise(&key);
        }
        tollgate_ledger::encode(event, &mut self.encoded);
        self.ends.push(self.encoded.len() as u32);
    }

    pub fn find(&self, key: &IndexKey) -> Option<u64> {
        if !self.high.covers(key) {
            return None;
        }
        (probes(key.hash).map(|place| self.slots[place]).take_while(|&slot| slot != FREE))
            .filter(|slot| slot & !OFFSET == tag(key.hash))
            .map(|slot| entry(&self.entries, slot & OFFSET))
            .find_map(|(found, place)| (found == &**key).then_some(self.first + place))
    }

    /// The slot at which the search for a key with this hash starts.
    pub fn home(&self, hash: u64) -> &u32 {
        &self.slots[probes(hash).next().expect("there are slots")]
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

/// Brings the room at the end of `bytes` into the cache in one sweep. Otherwise every other event
/// would wait for a line of it, when the archive's lock is let go.
fn prime(bytes: &mut Vec<u8>) {
    let len = bytes.len();
    bytes.resize((len + PRIMED_BYTES).min(bytes.capacity()), 0);
    black_box(bytes).truncate(len);
}

fn probes(hash: u64) -> impl Iterator<Item = usize> {
    let home = (hash >> 32) as usize % SLOTS;
    (home..home + SLOTS).map(|place| place % SLOTS)
}

fn tag(hash: u64) -> u32 {
    hash as u32 & !OFFSET
}

fn entry(entries: &[u8], offset: u32) -> (&[u8], u64) {
    let offset = offset as usize;
    let (key, rest) = entries[offset + 1..].split_at(entries[offset].into());
    (key, u32::from_le_bytes(*rest.first_chunk().expect("a place follows each key")).into())
}
