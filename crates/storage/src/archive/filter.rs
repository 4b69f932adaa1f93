//! Rules out dated keys that are not on disk, without asking the disk.
//!
//! A new key that sorts above all others needs no more than a comparison. For one that is late, the
//! last few million keys are kept in Bloom filters. Every dated key on disk is in one of those, or
//! else at or below `unfiltered`, so none is ever ruled out wrongly.
//! Undated keys have [a filter of their own](super::undated).

use std::{
    collections::VecDeque,
    iter,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tollgate_ledger::prefetch;

use super::key::IndexKey;

/// The most in one generation. At 16 bits a key that is 2 MiB, and about one new key in 250 passes
/// for a known one.
const GENERATION_KEYS: usize = if cfg!(test) { 1 << 14 } else { 1 << 20 };
const KEYS_PER_WORD: usize = 4;
const GENERATIONS_MAX: usize = 4;

/// Clones share their bits, which only ever get set. One thread adds keys, and publishes a clone
/// under the archive's lock, which is what makes its bits visible.
#[derive(Clone)]
pub(super) struct Filter {
    /// Oldest first.
    generations: VecDeque<Generation>,
    unfiltered: Option<u128>,
}

#[derive(Clone)]
struct Generation {
    words: Arc<[AtomicU64]>,
    keys: usize,
    high: Option<u128>,
}

impl Filter {
    /// For a disk that holds no key above `high`.
    pub fn new(high: Option<u128>) -> Self {
        Self { generations: VecDeque::new(), unfiltered: high }
    }

    /// Adds a dated key, and forgets the oldest if all would take more than `bytes_max`.
    pub fn add(&mut self, key: &IndexKey, bytes_max: usize) {
        if self.generations.back().is_none_or(|it| it.keys >= it.words.len() * KEYS_PER_WORD) {
            if self.generations.len() == GENERATIONS_MAX {
                let oldest = self.generations.pop_front().expect("there are several");
                self.unfiltered = self.unfiltered.max(oldest.high);
            }
            let words = bytes_max / GENERATIONS_MAX / size_of::<AtomicU64>();
            let words = words.clamp(1, GENERATION_KEYS / KEYS_PER_WORD);
            let words = iter::repeat_with(AtomicU64::default).take(words).collect();
            self.generations.push_back(Generation { words, keys: 0, high: None });
        }
        let newest = self.generations.back_mut().expect("one has room");
        newest.high = newest.high.max(key.date);
        newest.keys += 1;
        let word = newest.word(key.hash());
        word.store(word.load(Relaxed) | bits(key.hash()), Relaxed);
    }

    /// The same for a group of keys, whose misses of the cache overlap.
    pub fn add_all(&mut self, keys: &[IndexKey], bytes_max: usize) {
        if let Some(newest) = self.generations.back() {
            keys.iter().for_each(|key| prefetch(newest.word(key.hash())));
        }
        keys.iter().for_each(|key| self.add(key, bytes_max));
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.generations.iter().map(|generation| size_of_val(&*generation.words)).sum()
    }

    /// No key on disk is above this.
    pub fn high(&self) -> Option<u128> {
        self.generations.iter().map(|it| it.high).fold(self.unfiltered, Ord::max)
    }

    /// Prefetches the memory that speaks for a key.
    pub fn anticipate(&self, key: &IndexKey) {
        let asked = self.generations.iter().filter(|it| key.date <= it.high);
        asked.for_each(|it| prefetch(it.word(key.hash())));
    }

    pub fn may_hold(&self, key: &IndexKey) -> bool {
        let may_hold = |it: &Generation| {
            key.date <= it.high && !it.word(key.hash()).load(Relaxed) & bits(key.hash()) == 0
        };
        key.date <= self.unfiltered || self.generations.iter().any(may_hold)
    }
}

impl Generation {
    /// All of a key's bits are in one word, so asking waits for memory only once.
    fn word(&self, hash: u64) -> &AtomicU64 {
        &self.words[(((hash >> 36) * self.words.len() as u64) >> 28) as usize]
    }
}

/// Six bits, picked by the low 36 of the hash.
fn bits(hash: u64) -> u64 {
    (0..6).fold(0, |bits, turn| bits | 1 << (hash >> (6 * turn) & 63))
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Mark, TransferId};
    use uuid::Builder;

    use super::*;
    use crate::archive::key::Secret;

    /// Keys in no order, so that comparing them rules nothing out.
    fn id(number: usize) -> TransferId {
        let at_ms = (number as u64).reverse_bits() >> 16;
        format!("7:{}", Builder::from_unix_timestamp_millis(at_ms, &[0; 10]).into_uuid())
            .parse()
            .unwrap()
    }

    fn secret() -> Secret {
        std::array::from_fn(|place| (place * place * 167 + place * 13) as u8)
    }

    fn add(filter: &mut Filter, numbers: std::ops::Range<usize>) {
        for id in numbers.map(id) {
            filter.add(&IndexKey::new(Mark::Decision, &id, &secret()), usize::MAX);
        }
    }

    #[test]
    fn it_never_rules_out_a_key_that_it_was_given_and_rules_out_most_others_while_it_can() {
        let mut filter = Filter::new(None);
        for generations in 1..=GENERATIONS_MAX + 2 {
            let end = generations * GENERATION_KEYS;
            add(&mut filter, end - GENERATION_KEYS..end);
            let may_hold = |&number: &usize| {
                filter.may_hold(&IndexKey::new(Mark::Decision, &id(number), &secret()))
            };
            assert_eq!((0..end).filter(may_hold).count(), end);
            let mistaken = (end..end + 10_000).filter(may_hold).count();
            assert!(generations > GENERATIONS_MAX || mistaken < 500, "{mistaken}");
        }
        assert_eq!(filter.generations.len(), GENERATIONS_MAX);
    }
}
