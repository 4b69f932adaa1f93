//! A hash map whose entries are written in turn around a ring.
//!
//! What is in flight does not stay in the processor's cache, so a visit to a random place costs as much
//! as all the other work for a transfer. Here a new key needs one such visit, to its *head*, and that can
//! be [prefetched](RingMap::prefetch). Whoever remembers a slot can remove its entry with none.
//!
//! Each entry takes the next *position*, which counts up, and whose low bits are its slot. A head names
//! the latest position that its keys have taken, and each slot leads to the one before. These chains are
//! never mended: a position that is more than a lap old ends them. An entry that is still there when its
//! slot comes round again stays in it, and takes the new position.

use std::{
    hash::{BuildHasher, Hash, Hasher},
    iter,
    ops::{Index, IndexMut},
};

use foldhash::quality::RandomState;
use tollgate_ledger::{prefetch, prefetch_whole};

use crate::AHEAD;

const SLOTS_MIN: usize = 64;
const HEADS_PER_SLOT: usize = 2;
/// Two bits for each value of a byte. Looking them up takes a quarter of the instructions of shifting.
const FILTER_BITS: [u32; 256] = {
    let (mut all, mut byte) = ([0; 256], 0);
    while byte < all.len() {
        all[byte] = 1 << (byte % 16) | 1 << (16 + byte / 16);
        byte += 1;
    }
    all
};

/// An entry keeps its slot until the map grows or is [trimmed](Self::trim). The order of the entries
/// does not depend on their hashes.
#[derive(Debug)]
pub struct RingMap<K, V> {
    /// Both lengths are powers of two.
    heads: Box<[Head]>,
    slots: Box<[Slot<K, V>]>,
    next: Position,
    len: usize,
    /// It grows at this length.
    len_max: usize,
    /// The most entries since it was last trimmed.
    peak: usize,
    /// Clients pick the keys, and must not be able to pick ones that collide.
    hasher: RandomState,
}

/// It wraps, so a very old head may seem recent. That only lengthens a search, which compares keys.
type Position = u32;

#[derive(Clone, Copy, Debug, Default)]
struct Head {
    latest: Position,
    /// A Bloom filter of the keys in its chain.
    filter: u32,
}

#[derive(Debug)]
struct Slot<K, V> {
    /// How many positions back the chain goes on. A lap or more is its end.
    earlier: u32,
    entry: Option<(K, V)>,
}

impl<K, V> Default for RingMap<K, V> {
    fn default() -> Self {
        Self::with_slots(SLOTS_MIN)
    }
}

impl<K, V> RingMap<K, V> {
    fn with_slots(count: usize) -> Self {
        Self {
            heads: vec![Head::default(); HEADS_PER_SLOT * count].into(),
            slots: iter::repeat_with(|| Slot { earlier: u32::MAX, entry: None })
                .take(count)
                .collect(),
            next: 0,
            len: 0,
            len_max: (count * 4).div_ceil(5),
            peak: 0,
            hasher: RandomState::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.slots.iter().filter_map(|slot| slot.entry.as_ref().map(|(key, value)| (key, value)))
    }

    pub fn into_values(self) -> impl Iterator<Item = V> {
        self.slots.into_iter().filter_map(|slot| Some(slot.entry?.1))
    }

    /// Drops the entry in this slot.
    #[inline(always)]
    pub fn free(&mut self, slot: usize) {
        let entry = &mut self.slots[slot].entry;
        self.len -= usize::from(entry.is_some());
        *entry = None;
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &mut V) -> bool) {
        for slot in 0..self.slots.len() {
            if self.slots[slot].entry.as_mut().is_some_and(|(key, value)| !is_kept(key, value)) {
                self.free(slot);
            }
        }
    }

    /// The slot of the position so many before the next.
    #[inline]
    fn slot_at(&self, age: usize) -> usize {
        (self.next as usize).wrapping_sub(age) & self.slots.len().wrapping_sub(1)
    }

    /// How many positions back a head's chain begins.
    #[inline]
    fn age(&self, head: Head) -> usize {
        self.next.wrapping_sub(head.latest).wrapping_sub(1) as usize + 1
    }

    /// Begins to bring a slot into the cache.
    #[inline(always)]
    pub fn prefetch_slot(&self, slot: usize) {
        prefetch_whole(&self.slots[slot & self.slots.len().wrapping_sub(1)]);
    }
}

impl<K: Hash + Eq, V> RingMap<K, V> {
    /// Begins to bring the head of `key` into the cache.
    #[inline(always)]
    pub fn prefetch(&self, key: &K) {
        prefetch(&self.heads[self.hash(key).0]);
    }

    /// The same for its likely entry. This waits for the head.
    #[inline]
    pub fn prefetch_entry(&self, key: &K) {
        let (head, bits) = self.hash(key);
        if self.heads[head].filter & bits == bits {
            self.prefetch_slot(self.heads[head].latest as usize);
        }
    }

    #[inline]
    pub fn slot(&self, key: &K) -> Option<usize> {
        self.search(key, self.hash(key))
    }

    /// The same, for a caller that has a good `guess`.
    #[inline(always)]
    pub fn slot_by_guess(&self, key: &K, guess: usize) -> Option<usize> {
        let guess = guess & self.slots.len().wrapping_sub(1);
        if self.holds(guess, key) { Some(guess) } else { self.slot_after_miss(key) }
    }

    #[inline(never)]
    fn slot_after_miss(&self, key: &K) -> Option<usize> {
        self.slot(key)
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.slot(key).is_some()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.slot(key).map(|slot| &self[slot])
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.slot(key).map(|slot| &mut self[slot])
    }

    /// The slot of `key`, which is given a `new` value if it has none.
    #[inline(always)]
    pub fn slot_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> usize {
        if self.len >= self.len_max {
            self.resize(2 * self.slots.len());
        }
        let hash = self.hash(&key);
        if let Some(slot) = self.search(&key, hash) {
            return slot;
        }
        if self.slots[self.slot_at(0)].entry.is_some() {
            self.pass_lingering();
        }
        let slot = self.take_position(hash);
        self.slots[slot].entry.get_or_insert_with(|| (key, new()));
        self.len += 1;
        self.peak = self.peak.max(self.len);
        slot
    }

    #[inline(never)]
    fn pass_lingering(&mut self) {
        while let Some((lingering, _)) = &self.slots[self.slot_at(0)].entry {
            self.take_position(self.hash(lingering));
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (_, value) = self.slots[self.slot(key)?].entry.take()?;
        self.len -= 1;
        Some(value)
    }

    /// Gives back the room that it has been far from needing since the last call.
    pub fn trim(&mut self) {
        let enough = (2 * self.peak).next_power_of_two().max(SLOTS_MIN);
        if 2 * enough < self.slots.len() {
            self.resize(enough);
        }
        self.peak = self.len;
    }

    /// The number of a key's head, and its bits in that head's filter.
    #[inline(always)]
    #[allow(clippy::manual_hash_one, reason = "that is not inlined")]
    fn hash(&self, key: &K) -> (usize, u32) {
        let mut hasher = self.hasher.build_hasher();
        key.hash(&mut hasher);
        let hash = hasher.finish();
        (hash as usize & self.heads.len().wrapping_sub(1), FILTER_BITS[(hash >> 56) as usize])
    }

    #[inline(always)]
    fn holds(&self, slot: usize, key: &K) -> bool {
        self.slots[slot].entry.as_ref().is_some_and(|(its, _)| its == key)
    }

    #[inline(always)]
    fn search(&self, key: &K, (head, bits): (usize, u32)) -> Option<usize> {
        let head = Some(self.heads[head]).filter(|head| head.filter & bits == bits)?;
        let mut age = self.age(head);
        while age <= self.slots.len() {
            let slot = self.slot_at(age);
            if self.holds(slot, key) {
                return Some(slot);
            }
            age += self.slots[slot].earlier as usize;
        }
        None
    }

    /// Puts the next position at the start of a chain, and gives its slot.
    #[inline(always)]
    fn take_position(&mut self, (number, bits): (usize, u32)) -> usize {
        let (head, slot, lap) = (self.heads[number], self.slot_at(0), self.slots.len());
        let mut age = if head.filter == 0 { lap } else { self.age(head) };
        // A key that keeps coming and going must not fill its chain with free slots.
        while head.filter & bits == bits
            && age < lap
            && self.slots[self.slot_at(age)].entry.is_none()
        {
            age += self.slots[self.slot_at(age)].earlier as usize;
        }
        let others = if age < lap { head.filter } else { 0 };
        self.slots[slot].earlier = age.min(lap) as u32;
        self.heads[number] = Head { latest: self.next, filter: others | bits };
        self.next = self.next.wrapping_add(1);
        self.prefetch_slot(slot + AHEAD);
        slot
    }

    #[cold]
    #[inline(never)]
    fn resize(&mut self, count: usize) {
        let oldest = self.slot_at(0);
        let mut before = std::mem::replace(self, Self::with_slots(count)).slots;
        let (newer, older) = before.split_at_mut(oldest);
        for (key, value) in older.iter_mut().chain(newer).filter_map(|slot| slot.entry.take()) {
            self.slot_or_insert_with(key, || value);
        }
    }
}

impl<K, V> Index<usize> for RingMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, slot: usize) -> &V {
        &self.slots[slot].entry.as_ref().expect("it is in use").1
    }
}

impl<K, V> IndexMut<usize> for RingMap<K, V> {
    #[inline(always)]
    fn index_mut(&mut self, slot: usize) -> &mut V {
        &mut self.slots[slot].entry.as_mut().expect("it is in use").1
    }
}

impl<K: Hash + Eq, V> Index<&K> for RingMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has that key")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_an_ordinary_map(
            keys in 1..=u8::MAX,
            steps in prop::collection::vec((0..200, any::<u8>()), 0..2_000),
        ) {
            let (mut ring, mut model) = (RingMap::default(), BTreeMap::new());
            ring.next = Position::MAX - 100;
            for (value, (step, key)) in steps.into_iter().enumerate() {
                let key = key % keys;
                match step {
                    0 => {
                        ring.retain(|it, _| *it < key);
                        model.retain(|it, _| *it < key);
                        ring.trim();
                    }
                    1..80 => prop_assert_eq!(ring.remove(&key), model.remove(&key)),
                    _ => {
                        let slot = ring.slot_or_insert_with(key, || value);
                        prop_assert_eq!(ring[slot], *model.entry(key).or_insert(value));
                    }
                }
                prop_assert_eq!((ring.len(), ring.get(&key)), (model.len(), model.get(&key)));
            }
            prop_assert!(BTreeMap::from_iter(ring.iter()).into_iter().eq(&model));
        }
    }

    #[test]
    fn a_key_that_comes_and_goes_leaves_no_chain() {
        let mut ring = RingMap::default();
        for _ in 0..1_000 {
            let slot = ring.slot_or_insert_with(7, || ());
            assert_eq!(ring.slots[slot].earlier as usize, SLOTS_MIN);
            ring.free(slot);
        }
    }

    #[test]
    fn the_room_that_a_burst_took_is_given_back_and_what_lingers_is_kept() {
        let mut ring = RingMap::default();
        (0..10_000).for_each(|key| _ = ring.slot_or_insert_with(key, || -key));
        ring.retain(|key, _| key % 1_000 == 0);
        (0..2).for_each(|_| ring.trim());
        assert!(ring.slots.len() == SLOTS_MIN);
        assert!((0..10_000).all(|key| ring.get(&key) == (key % 1_000 == 0).then_some(&-key)));
    }
}
