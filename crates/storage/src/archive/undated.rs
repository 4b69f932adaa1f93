//! Rules out undated keys, which are all but UUIDv7, however long the history is.
//!
//! Such keys arrive in no order, so comparing a new one with the highest on disk tells nothing.
//! Instead one split block Bloom filter holds every undated key of the archive, in memory or on
//! disk. A key enters it as it is appended, when the lookup just before has fetched its block.
//!
//! The filter is never saved. After a start, and when it gets crowded, a background job builds a
//! new one. That job first has [`Undated`] keep a backlog of what is appended, then reads the
//! batches in memory, and then the disk. A key only ever moves in that same direction, so the job
//! misses none. The old filter, or the lack of one, answers until the new one is complete.

use std::{hash::BuildHasher, iter, mem, sync::LazyLock};

use foldhash::quality::RandomState;
use tollgate_ledger::{Places, fetch};

/// A filter is replaced when it has less than this for each key. That is one mistake in 750.
const BYTES_PER_KEY: usize = 2;
/// Each filter is this many times larger than the last, so growing reads few keys twice.
const GROWTH: usize = 8;
const BLOCK_BYTES: usize = 32;
/// More than a busy leader admits before it applies the first of them.
const MISSES_MAX: usize = 1 << 12;
/// At most, with its key.
const MISS_BYTES: usize = 128;

pub(super) struct Undated {
    /// Unset while there is no key, and after a start until it has been built.
    filter: Option<Bloom>,
    /// No fewer than the archive has. After a start this is an estimate.
    keys: usize,
    /// Whether a key has been appended since the start. An idle archive builds nothing.
    is_used: bool,
    /// Set while a filter is being built: the hashes that it has yet to be given.
    backlog: Option<Vec<u64>>,
    /// Keys that the disk lately did not have, each in the slot that its hash picks. A leader looks
    /// for a key when it admits a transfer and again when it applies it.
    misses: Vec<Option<Box<[u8]>>>,
    bytes_max: usize,
}

impl Undated {
    /// For a disk with at most so many undated `keys`. It will never take more than `bytes_max`.
    pub fn new(keys: usize, bytes_max: usize) -> Self {
        Self { filter: None, keys, is_used: false, backlog: None, misses: Vec::new(), bytes_max }
    }

    pub fn add(&mut self, key: &[u8]) {
        let hash = hash(key);
        if self.keys == 0 {
            self.filter = Some(Bloom::new(self.filter_bytes_for(super::batch::EVENTS_MIN)));
        }
        self.keys += 1;
        self.is_used = true;
        if let Some(filter) = &mut self.filter {
            filter.0.insert_hash(hash);
        }
        if let Some(backlog) = &mut self.backlog {
            backlog.push(hash);
        }
        if let Some(slot) = self.slot(hash) {
            self.misses[slot].take_if(|miss| **miss == *key);
        }
    }

    /// Whether the key is surely neither in memory nor on disk.
    pub fn rules_out(&self, key: &[u8]) -> bool {
        let hash = hash(key);
        self.filter.as_ref().is_some_and(|filter| !filter.0.contains_hash(hash))
            || self.slot(hash).is_some_and(|slot| self.misses[slot].as_deref() == Some(key))
    }

    /// Notes a key that is neither in memory nor on disk.
    pub fn note_miss(&mut self, key: &[u8]) {
        self.misses.resize(self.misses_max(), None);
        if let Some(slot) = self.slot(hash(key)) {
            self.misses[slot] = Some(key.into());
        }
    }

    /// The memory that speaks for a key.
    pub fn block(&self, key: &[u8]) -> Option<&u8> {
        self.filter.as_ref().map(|filter| filter.block(hash(key)))
    }

    /// Whether there is no filter, or there is room for a larger one and need of it.
    pub fn wants_filter(&self) -> bool {
        let is_small = |filter: &Bloom| filter.bytes() < self.filter_bytes_for(self.keys);
        self.is_used && self.backlog.is_none() && self.filter.as_ref().is_none_or(is_small)
    }

    /// Starts the backlog, and says how large the new filter should be.
    pub fn begin_filter(&mut self) -> usize {
        self.backlog = Some(Vec::new());
        self.filter_bytes_for(self.keys)
    }

    pub fn take_backlog(&mut self) -> Vec<u64> {
        mem::take(self.backlog.as_mut().expect("a filter is being built"))
    }

    /// Takes a filter that lacks nothing but the backlog. Returns the old one, so that the caller
    /// can free it outside the lock.
    pub fn finish_filter(&mut self, mut filter: Bloom) -> Option<Bloom> {
        filter.add(&self.backlog.take().expect("a filter is being built"));
        self.filter.replace(filter)
    }

    #[cfg(test)]
    pub fn filter_bytes(&self) -> usize {
        self.filter.as_ref().map_or(0, Bloom::bytes)
    }

    /// The largest size leaves room for the one before it, which answers while it is built.
    fn filter_bytes_for(&self, keys: usize) -> usize {
        let largest = (self.bytes_max - self.misses_max() * MISS_BYTES) / (GROWTH + 1) * GROWTH;
        let sizes = iter::successors(Some(largest), |bytes| Some(bytes / GROWTH));
        let is_enough = |&bytes: &usize| bytes >= keys.max(1) * BYTES_PER_KEY;
        sizes.take_while(is_enough).last().unwrap_or(largest)
    }

    fn misses_max(&self) -> usize {
        (self.bytes_max / 16 / MISS_BYTES).min(MISSES_MAX)
    }

    fn slot(&self, hash: u64) -> Option<usize> {
        (hash as usize).checked_rem(self.misses.len())
    }
}

pub(super) struct Bloom(sbbf_rs_safe::Filter);

impl Bloom {
    pub fn new(bytes: usize) -> Self {
        Self(sbbf_rs_safe::Filter::new(u8::BITS as usize, bytes))
    }

    pub fn add(&mut self, hashes: &[u64]) {
        for hashes in hashes.chunks(64) {
            let blocks: Places<_> = hashes.iter().map(|&hash| self.block(hash)).collect();
            fetch(&blocks, |byte| *byte);
            drop(blocks);
            hashes.iter().for_each(|&hash| _ = self.0.insert_hash(hash));
        }
    }

    fn bytes(&self) -> usize {
        self.0.as_bytes().len()
    }

    /// Where Parquet's format for these filters puts a hash. Only prefetching relies on this.
    fn block(&self, hash: u64) -> &u8 {
        let block = ((hash >> 32) * (self.bytes() / BLOCK_BYTES) as u64) >> 32;
        &self.0.as_bytes()[block as usize * BLOCK_BYTES]
    }
}

/// Of a key as the index spells it. Seeded anew by each process, so that clients cannot pick keys
/// that collide.
pub(super) fn hash(key: &[u8]) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(key)
}
