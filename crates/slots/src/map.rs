//! A hash map whose entries live in [`Slots`].
//!
//! Only its index is visited at random, and that takes a few bytes for an entry, so it stays in the
//! processor's cache. The entries are written and read in turn, and no removal moves another.

use std::{
    hash::{BuildHasher, Hash},
    ops::{Index, IndexMut},
};

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};

use crate::Slots;

/// Room for this many entries is never given back.
const ROOM_KEPT: usize = 256;

/// An entry keeps its slot until it is removed, or the map is [trimmed](Self::trim). The order of
/// the entries does not depend on their hashes.
#[derive(Debug)]
pub struct RingMap<K, V> {
    index: HashTable<u32>,
    entries: Slots<Keyed<K, V>>,
    /// Clients pick the keys, and must not be able to pick ones that collide.
    hasher: RandomState,
    /// The most entries since it was last trimmed.
    peak: usize,
}

#[derive(Debug)]
struct Keyed<K, V> {
    hash: u64,
    key: K,
    value: V,
}

impl<K, V> Default for RingMap<K, V> {
    fn default() -> Self {
        let (index, entries, hasher) = Default::default();
        Self { index, entries, hasher, peak: 0 }
    }
}

impl<K: Hash + Eq, V> RingMap<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn slot(&self, key: &K) -> Option<usize> {
        let is_its = |&slot: &u32| self.entries[slot as usize].key == *key;
        self.index.find(self.hasher.hash_one(key), is_its).map(|&slot| slot as usize)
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
    #[inline]
    pub fn slot_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> usize {
        let (hash, entries) = (self.hasher.hash_one(&key), &mut self.entries);
        let hash_of = |&slot: &u32| entries[slot as usize].hash;
        // In an index that is half empty, a removal hardly ever leaves a tombstone.
        self.index.reserve(entries.len(), hash_of);
        match self.index.entry(hash, |&slot| entries[slot as usize].key == key, hash_of) {
            Entry::Occupied(known) => *known.get() as usize,
            Entry::Vacant(place) => {
                let slot = entries.insert_with(|| Keyed { hash, key, value: new() });
                place.insert(u32::try_from(slot).expect("that many would not fit in memory"));
                self.peak = self.peak.max(entries.len());
                slot
            }
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let slot = self.slot(key)?;
        self.unlist(slot);
        Some(self.entries.remove(slot).value)
    }

    /// Drops the entry in this slot.
    #[inline]
    pub fn free(&mut self, slot: usize) {
        self.unlist(slot);
        self.entries.free(slot);
    }

    #[inline]
    fn unlist(&mut self, slot: usize) {
        let listed = self.index.find_entry(self.entries[slot].hash, |&it| it as usize == slot);
        listed.expect("every entry is listed").remove();
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &mut V) -> bool) {
        for slot in 0..self.entries.capacity() {
            if self.entries.get_mut(slot).is_some_and(|it| !is_kept(&it.key, &mut it.value)) {
                self.free(slot);
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.entries.iter().map(|(_, it)| (&it.key, &it.value))
    }

    pub fn into_values(mut self) -> impl Iterator<Item = V> {
        self.entries.drain().map(|it| it.value)
    }

    /// Gives back the room that it has been far from needing since the last call.
    pub fn trim(&mut self) {
        if self.entries.capacity() > 4 * self.peak + ROOM_KEPT {
            for Keyed { key, value, .. } in std::mem::take(self).entries.drain() {
                self.slot_or_insert_with(key, || value);
            }
        }
        self.peak = self.len();
    }
}

impl<K, V> Index<usize> for RingMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, slot: usize) -> &V {
        &self.entries[slot].value
    }
}

impl<K, V> IndexMut<usize> for RingMap<K, V> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut V {
        &mut self.entries[slot].value
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_an_ordinary_map(steps in prop::collection::vec((0..40, any::<u8>()), 0..2_000)) {
            let (mut ring, mut model) = (RingMap::default(), BTreeMap::new());
            for (value, (step, key)) in steps.into_iter().enumerate() {
                match step {
                    0 => {
                        ring.retain(|it, _| *it < key);
                        model.retain(|it, _| *it < key);
                    }
                    1..20 => prop_assert_eq!(ring.remove(&key), model.remove(&key)),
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
    fn the_room_that_a_burst_took_is_given_back_and_what_lingers_is_kept() {
        let mut ring = RingMap::default();
        (0..10_000).for_each(|key| _ = ring.slot_or_insert_with(key, || -key));
        ring.retain(|key, _| key % 1_000 == 0);
        (0..2).for_each(|_| ring.trim());
        assert!(ring.entries.capacity() + ring.index.capacity() < 100);
        assert!((0..10_000).all(|key| ring.get(&key) == (key % 1_000 == 0).then_some(&-key)));
    }
}
