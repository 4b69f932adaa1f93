//! Rules out undated keys, which are all but UUIDv7, however long the history is.
//!
//! Such keys arrive in no order, so comparing a new one with the highest on disk tells nothing.
//! Instead one blocked Bloom filter holds every undated key of the archive, in memory or on
//! disk. A key enters it as it is appended, when the lookup just before has fetched its block.
//!
//! The filter is never saved. After a start, and when it gets crowded, a background job builds a
//! new one. That job first has [`Undated`] keep a backlog of the open batch's keys and all later ones,
//! then reads the sealed batches, and then the disk. A key only ever moves in that same direction, so
//! the job misses none. The old filter, or the lack of one, answers until the new one is complete.

use std::iter;

use tollgate_ledger::prefetch;

use super::key::IndexKey;

/// A filter is replaced when it has less than this for each key. That is one mistake in 300.
const BYTES_PER_KEY: usize = 2;
/// Each filter is this many times larger than the last, so growing reads few keys twice.
const GROWTH: usize = 8;
/// With more memory than this they grow half as quickly, so that little of it is taken before it is needed.
const AMPLE_BYTES: usize = 128 << 20;
/// More than a busy leader admits before it applies the first of them.
const MISSES_MAX: usize = 1 << 16;
/// Several times as many as one read in the background looks up.
const HITS: usize = 1 << 10;
const MISS_BYTES: usize = size_of::<Miss>();

/// A fingerprint, and a number through which no event has it. Zeros are true of every archive.
type Miss = [u64; 2];

pub(super) struct Undated {
    /// Unset while there is no key, and after a start until it has been built.
    filter: Option<Bloom>,
    /// No fewer than the archive has. After a start this is an estimate.
    keys: usize,
    /// Whether a key has been appended since the start. An idle archive builds nothing.
    is_used: bool,
    /// The hashes of the open batch's keys.
    unsealed: Vec<u64>,
    /// Set while a filter is being built.
    backlog: Option<Backlog>,
    /// Fingerprints that the disk lately did not have, each in the slot that it picks. A leader looks
    /// for a key when it admits a transfer and again when it applies it.
    misses: Vec<Miss>,
    /// The same for those that it had, with their events. A leader looks for a key again once the
    /// archive's threads have found it.
    hits: Vec<[u64; 2]>,
    bytes_max: usize,
}

/// What a new filter has yet to be given.
#[derive(Default)]
struct Backlog {
    sealed: Vec<u64>,
    /// It lacks the unsealed keys from this place on.
    unsealed_from: usize,
}

impl Undated {
    /// For a disk with at most so many undated `keys`. It will never take more than `bytes_max`.
    pub fn new(keys: usize, bytes_max: usize) -> Self {
        let (unsealed, misses, hits) = Default::default();
        Self {
            filter: None,
            keys,
            is_used: false,
            unsealed,
            backlog: None,
            misses,
            hits,
            bytes_max,
        }
    }

    pub fn add(&mut self, key: &IndexKey) {
        if self.keys == 0 {
            self.filter = Some(Bloom::new(self.filter_bytes_for(super::batch::EVENTS_MIN)));
        }
        self.keys += 1;
        self.is_used = true;
        if let Some(filter) = &mut self.filter {
            filter.insert(key.hash());
        }
        self.unsealed.push(key.hash());
    }

    pub fn note_sealed(&mut self) {
        if self.backlog.is_some() {
            self.backlog = Some(Backlog { sealed: self.take_backlog(), unsealed_from: 0 });
        }
        self.unsealed.clear();
    }

    /// Whether the key is surely neither in memory nor on disk.
    pub fn rules_out(&self, key: &IndexKey) -> bool {
        self.filter.as_ref().is_some_and(|filter| !filter.contains(key.hash()))
    }

    /// Whether it is known that no event through number `through` has this key.
    pub fn has_missed(&self, key: &IndexKey, through: u64) -> bool {
        let miss = self.slot(key).map(|slot| self.misses[slot]);
        miss.is_some_and(|[fingerprint, last]| fingerprint == key.fingerprint && last >= through)
    }

    /// Notes that no event through number `through` has this key's fingerprint.
    pub fn note_miss(&mut self, key: &IndexKey, through: u64) {
        if self.misses.is_empty() {
            self.misses = vec![Miss::default(); self.misses_max()];
        }
        if let Some(slot) = self.slot(key) {
            self.misses[slot] = [key.fingerprint, through];
        }
    }

    /// The event that a key with this fingerprint has lately led to.
    pub fn hit(&self, key: &IndexKey) -> Option<u64> {
        let &[fingerprint, number] = self.hits.get(key.fingerprint as usize % HITS)?;
        (fingerprint == key.fingerprint).then_some(number)
    }

    pub fn note_hit(&mut self, key: &IndexKey, number: u64) {
        self.hits.resize(HITS, [0; 2]);
        self.hits[key.fingerprint as usize % HITS] = [key.fingerprint, number];
    }

    /// Prefetches the memory that speaks for a key.
    #[inline]
    pub fn anticipate(&self, key: &IndexKey) {
        self.filter.iter().for_each(|filter| prefetch(filter.block(key.hash())));
    }

    /// Whether there is no filter, or there is room for a larger one and need of it.
    pub fn wants_filter(&self) -> bool {
        let is_small = |filter: &Bloom| filter.bytes() < self.filter_bytes_for(self.keys);
        self.is_used && self.backlog.is_none() && self.filter.as_ref().is_none_or(is_small)
    }

    /// Starts the backlog with the open batch, and says how large the new filter should be.
    pub fn begin_filter(&mut self) -> usize {
        self.backlog = Some(Backlog::default());
        self.filter_bytes_for(self.keys)
    }

    pub fn take_backlog(&mut self) -> Vec<u64> {
        let empty = Backlog { sealed: Vec::new(), unsealed_from: self.unsealed.len() };
        let Backlog { mut sealed, unsealed_from } =
            self.backlog.replace(empty).expect("a filter is being built");
        sealed.extend_from_slice(&self.unsealed[unsealed_from..]);
        sealed
    }

    /// Takes a filter that lacks nothing but the backlog. Returns the old one, so that the caller
    /// can free it outside the lock.
    pub fn finish_filter(&mut self, mut filter: Bloom) -> Option<Bloom> {
        filter.add(&self.take_backlog());
        self.backlog = None;
        self.filter.replace(filter)
    }

    #[cfg(test)]
    pub fn filter_bytes(&self) -> usize {
        self.filter.as_ref().map_or(0, Bloom::bytes)
    }

    /// The largest size leaves room for the one before it, which answers while it is built.
    fn filter_bytes_for(&self, keys: usize) -> usize {
        let growth = if self.bytes_max > AMPLE_BYTES { GROWTH / 2 } else { GROWTH };
        let largest = (self.bytes_max - self.misses_max() * MISS_BYTES) / (growth + 1) * growth;
        let sizes = iter::successors(Some(largest), |bytes| Some(bytes / growth));
        let is_enough = |&bytes: &usize| bytes >= keys.max(1) * BYTES_PER_KEY;
        sizes.take_while(is_enough).last().unwrap_or(largest)
    }

    fn misses_max(&self) -> usize {
        (self.bytes_max / 8 / MISS_BYTES).min(MISSES_MAX)
    }

    fn slot(&self, key: &IndexKey) -> Option<usize> {
        (key.fingerprint as usize).checked_rem(self.misses.len())
    }
}

/// A key sets one bit in each word of one block. Parquet's filters set eight, and so make twice the
/// mistakes once they are down to five bits for each key.
pub(super) struct Bloom(Vec<Block>);

type Block = [u64; 4];

impl Bloom {
    pub fn new(bytes: usize) -> Self {
        Self(vec![Block::default(); bytes.div_ceil(size_of::<Block>())])
    }

    pub fn add(&mut self, hashes: &[u64]) {
        hashes.iter().for_each(|&hash| self.insert(hash));
    }

    fn insert(&mut self, hash: u64) {
        let place = self.place(hash);
        self.0[place].iter_mut().zip(bits(hash)).for_each(|(word, bit)| *word |= bit);
    }

    fn contains(&self, hash: u64) -> bool {
        self.block(hash).iter().zip(bits(hash)).all(|(word, bit)| word & bit != 0)
    }

    fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    fn block(&self, hash: u64) -> &Block {
        &self.0[self.place(hash)]
    }

    fn place(&self, hash: u64) -> usize {
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }
}

fn bits(hash: u64) -> Block {
    [0, 6, 12, 18].map(|shift| 1 << (hash >> shift & 63))
}
