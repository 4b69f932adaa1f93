//! Rules out keys that are not on disk, without asking the disk.
//!
//! A new key that sorts above all others needs no more than a comparison. For one that is late, or
//! does not grow with time at all, the last few million keys are kept in Bloom filters. Every key
//! on disk is in one of those, or else at or below `unfiltered`, so none is ever ruled out wrongly.
//! Undated keys also have [a filter of their own](super::undated), which is asked first.

use std::{
    collections::VecDeque,
    iter,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use super::{
    batch::Batch,
    key::{HighWater, IndexKey},
};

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
    unfiltered: HighWater,
}

#[derive(Clone)]
struct Generation {
    words: Arc<[AtomicU64]>,
    keys: usize,
    high: HighWater,
}

impl Filter {
    /// For a disk that holds no key above `high`.
    pub fn new(high: HighWater) -> Self {
        Self { generations: VecDeque::new(), unfiltered: high }
    }

    /// Adds the keys of `batch`, and forgets the oldest if all would take more than `bytes_max`.
    pub fn add(&mut self, batch: &Batch, bytes_max: usize) {
        if self.generations.back().is_none_or(|it| it.keys >= it.words.len() * KEYS_PER_WORD) {
            if self.generations.len() == GENERATIONS_MAX {
                let oldest = self.generations.pop_front().expect("there are several");
                self.unfiltered.merge(&oldest.high);
            }
            let words = bytes_max / GENERATIONS_MAX / size_of::<AtomicU64>();
            let words = words.clamp(1, GENERATION_KEYS / KEYS_PER_WORD);
            let words = iter::repeat_with(AtomicU64::default).take(words).collect();
            self.generations.push_back(Generation { words, keys: 0, high: HighWater::default() });
        }
        let newest = self.generations.back_mut().expect("one has room");
        newest.high.merge(batch.high_water());
        newest.keys += batch.hashes().len();
        for &hash in batch.hashes() {
            let word = newest.word(hash);
            word.store(word.load(Relaxed) | bits(hash), Relaxed);
        }
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        self.generations.iter().map(|generation| size_of_val(&*generation.words)).sum()
    }

    pub fn may_hold(&self, key: &IndexKey) -> bool {
        let may_hold = |it: &Generation| {
            it.high.covers(key) && !it.word(key.hash).load(Relaxed) & bits(key.hash) == 0
        };
        self.unfiltered.covers(key) || self.generations.iter().any(may_hold)
    }

    /// The words that speak for a key with this hash.
    pub fn words(&self, hash: u64) -> impl Iterator<Item = &AtomicU64> {
        self.generations.iter().map(move |generation| generation.word(hash))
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
    use tollgate_ledger::{Amount, Event, Fact, Kind, Mark, Step, Transfer, TransferId};

    use super::*;

    /// Keys in no order, so that comparing them rules nothing out.
    fn id(number: usize) -> TransferId {
        format!("7:{}", number.reverse_bits()).parse().unwrap()
    }

    fn add(filter: &mut Filter, numbers: std::ops::Range<usize>) {
        let mut batch = Batch::new(1, GENERATION_KEYS);
        for id in numbers.map(id) {
            let transfer = Transfer { id, kind: Kind::Issue, amount: Amount(1) };
            let (step, payer_earlier, payee_earlier) = (Step::Completed, 0, 0);
            let fact =
                Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None };
            batch.push(&Event { at_ms: 0, fact });
        }
        filter.add(&batch, usize::MAX);
    }

    #[test]
    fn it_never_rules_out_a_key_that_it_was_given_and_rules_out_most_others_while_it_can() {
        let mut filter = Filter::new(HighWater::default());
        for generations in 1..=GENERATIONS_MAX + 2 {
            let end = generations * GENERATION_KEYS;
            add(&mut filter, end - GENERATION_KEYS..end);
            let may_hold =
                |&number: &usize| filter.may_hold(&IndexKey::new(Mark::Decision, &id(number)));
            assert_eq!((0..end).filter(may_hold).count(), end);
            let mistaken = (end..end + 10_000).filter(may_hold).count();
            assert!(generations > GENERATIONS_MAX || mistaken < 500, "{mistaken}");
        }
        assert_eq!(filter.generations.len(), GENERATIONS_MAX);
    }
}
