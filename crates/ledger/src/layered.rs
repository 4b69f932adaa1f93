//! A hash table that is cheap to freeze, for entries that come and go.
//!
//! It is split into buckets as the [wallets](crate::wallets) are, so no rehash is large. While a frozen copy
//! shares a bucket, its changes are kept beside it, and later writes take them back a few at a time.

use std::{hash::Hash, sync::Arc};

use foldhash::HashMap;
use hashbrown::{HashTable, hash_table::Entry};

use crate::wallets::BUCKETS;

/// How many changes each write moves into a bucket that is no longer shared.
const MERGED_PER_WRITE: usize = 4;
/// A bucket shrinks once it has room for this many times its entries.
const SLACK_MAX: usize = 8;
const ROOM_KEPT: usize = 8;

/// An entry that holds its own key.
pub(crate) trait Keyed: Clone {
    type Key: Clone + Eq + Hash;

    fn key(&self) -> &Self::Key;

    /// The high bits pick its bucket.
    fn hash(key: &Self::Key, seed: u64) -> u64;
}

#[derive(Clone)]
pub(crate) struct Layered<T: Keyed> {
    seed: u64,
    /// None are made before the first entry, since most shards never have one.
    buckets: Vec<Bucket<T>>,
}

type Changes<T> = HashMap<<T as Keyed>::Key, Option<T>>;

#[derive(Clone)]
struct Bucket<T: Keyed> {
    table: Arc<HashTable<T>>,
    /// What was written or removed while `table` was shared. It takes precedence.
    changes: Option<Arc<Changes<T>>>,
}

impl<T: Keyed> Default for Layered<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T: Keyed> Layered<T> {
    pub fn new(seed: u64) -> Self {
        Self { seed, buckets: Vec::new() }
    }

    pub fn get(&self, key: &T::Key) -> Option<&T> {
        let (bucket, hash) = locate::<T>(key, self.seed);
        let Bucket { table, changes } = self.buckets.get(bucket)?;
        match changes.as_ref().and_then(|changes| changes.get(key)) {
            Some(change) => change.as_ref(),
            None => table.find(hash, |it| it.key() == key),
        }
    }

    /// Adds or replaces the entry with this key, or removes it.
    pub fn set(&mut self, key: &T::Key, entry: Option<T>) {
        self.buckets.resize_with(BUCKETS, || Bucket { table: Arc::default(), changes: None });
        let (seed, (bucket, hash)) = (self.seed, locate::<T>(key, self.seed));
        let Bucket { table, changes } = &mut self.buckets[bucket];
        let Some(own) = Arc::get_mut(table) else {
            let changes = Arc::make_mut(changes.get_or_insert_default());
            if entry.is_some() || table.find(hash, |it| it.key() == key).is_some() {
                changes.insert(key.clone(), entry);
            } else {
                changes.remove(key);
            }
            return;
        };
        if let Some(rest) = changes.as_mut().map(Arc::make_mut) {
            rest.remove(key);
            for (key, entry) in rest.extract_if(|_, _| true).take(MERGED_PER_WRITE) {
                write(own, (&key, locate::<T>(&key, seed).1), entry, seed);
            }
            changes.take_if(|rest| rest.is_empty());
        }
        write(own, (key, hash), entry, seed);
    }

    /// The entries of one bucket, in no order.
    pub fn bucket(&self, number: usize) -> impl Iterator<Item = &T> {
        self.buckets.get(number).into_iter().flat_map(|Bucket { table, changes }| {
            let is_unchanged =
                |it: &&T| changes.as_ref().is_none_or(|changes| !changes.contains_key(it.key()));
            let changed = changes.iter().flat_map(|changes| changes.values().flatten());
            table.iter().filter(is_unchanged).chain(changed)
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.buckets.len()).flat_map(|number| self.bucket(number))
    }
}

/// A key's bucket, and its hash there. A table tells its entries apart by the high bits, so those must differ.
fn locate<T: Keyed>(key: &T::Key, seed: u64) -> (usize, u64) {
    let hash = T::hash(key, seed);
    ((hash >> (u64::BITS - BUCKETS.ilog2())) as usize, hash ^ (hash << (u64::BITS / 2)))
}

fn write<T: Keyed>(
    table: &mut HashTable<T>,
    (key, hash): (&T::Key, u64),
    entry: Option<T>,
    seed: u64,
) {
    let (is_it, rehash) = (|it: &T| it.key() == key, |it: &T| locate::<T>(it.key(), seed).1);
    if let Some(entry) = entry {
        Entry::insert(table.entry(hash, is_it, rehash), entry);
    } else if let Ok(found) = table.find_entry(hash, is_it) {
        found.remove();
        if table.capacity() > ROOM_KEPT.max(SLACK_MAX * table.len()) {
            table.shrink_to(2 * table.len(), rehash);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// They all fall into two buckets.
    impl Keyed for (u8, u8) {
        type Key = u8;

        fn key(&self) -> &u8 {
            &self.0
        }

        fn hash(key: &u8, _: u64) -> u64 {
            u64::from(*key).rotate_right(1)
        }
    }

    proptest! {
        #[test]
        fn it_and_its_frozen_copies_hold_what_maps_would(
            steps in prop::collection::vec((0..40_u8, any::<Option<u8>>(), 0..30), 0..400),
        ) {
            let (mut live, mut frozen) = ((Layered::new(0), BTreeMap::new()), Vec::new());
            for (key, value, chance) in steps {
                live.0.set(&key, value.map(|value| (key, value)));
                match value {
                    Some(value) => live.1.insert(key, (key, value)),
                    None => live.1.remove(&key),
                };
                match chance {
                    0 => frozen.push(live.clone()),
                    1 => frozen.clear(),
                    _ => {}
                }
                for (table, map) in frozen.iter().chain([&live]) {
                    let mut entries = Vec::from_iter(table.iter());
                    entries.sort_unstable();
                    prop_assert_eq!(entries, Vec::from_iter(map.values()));
                    prop_assert!((0..40).all(|key| table.get(&key) == map.get(&key)));
                }
            }
        }
    }
}
