//! The table of wallets.
//!
//! It is split into buckets, so a snapshot or a checkpoint freezes the whole table by copying a few
//! thousand pointers, and no single write or rehash ever touches more than one bucket.
//!
//! While a frozen copy lives, the wallets that change are kept beside their bucket. So freezing
//! costs memory and time for the wallets that are written meanwhile, and not for the whole table.
//!
//! A bucket is also a [page](crate::pages), so none may be much larger than the others. Clients pick
//! wallets' numbers, so a wallet's bucket follows from a hash that is keyed by the shard's secret.
//! Every replica has that secret, and so the same pages.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Amount, WalletId, table::Table};

pub(crate) const BUCKETS: usize = 1024;
/// Once one in this many of a frozen bucket's wallets has changed, the bucket is copied after all.
const WALLETS_PER_CHANGE_MIN: usize = 8;

/// One wallet, as the books know it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wallet {
    /// Its final balance.
    pub balance: Amount,
    /// The number of the newest event in its history, or 0.
    pub last_event: u64,
    /// A closed wallet stays in the table, so that its number is never used again.
    pub closed: bool,
}

type Changes = HashMap<WalletId, Wallet>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket {
    table: Arc<Table>,
    /// Newer values for some of the wallets in `table`, written while that was shared.
    changes: Option<Arc<Changes>>,
}

impl Bucket {
    fn get(&self, id: WalletId) -> Option<&Wallet> {
        self.change(id).or_else(|| self.table.get(id))
    }

    fn change(&self, id: WalletId) -> Option<&Wallet> {
        self.changes.as_ref()?.get(&id)
    }

    fn get_mut(&mut self, id: WalletId) -> Option<&mut Wallet> {
        let has_room =
            |changes: &Changes| changes.len() * WALLETS_PER_CHANGE_MIN < self.table.len();
        if Arc::strong_count(&self.table) > 1 && self.changes.as_deref().is_none_or(has_room) {
            let frozen = *self.table.get(id)?;
            return Some(
                Arc::make_mut(self.changes.get_or_insert_default()).entry(id).or_insert(frozen),
            );
        }
        self.thaw().get_mut(id)
    }

    /// The table, up to date and ours alone.
    fn thaw(&mut self) -> &mut Table {
        let table = Arc::make_mut(&mut self.table);
        if let Some(changes) = self.changes.take() {
            for (&id, &wallet) in changes.iter() {
                *table.get_mut(id).expect("a change is to a wallet of the table") = wallet;
            }
        }
        table
    }

    pub fn iter(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        self.table.iter().map(|(id, wallet)| (id, self.change(id).unwrap_or(wallet)))
    }
}

impl PartialEq for Bucket {
    fn eq(&self, other: &Self) -> bool {
        self.table.len() == other.table.len()
            && self.iter().all(|(id, wallet)| other.get(id) == Some(wallet))
    }
}

/// In the order of numbers, since that of the table differs from one process to the next.
impl Serialize for Bucket {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut wallets = Vec::with_capacity(self.table.len());
        wallets.extend(self.iter());
        wallets.sort_unstable_by_key(|&(id, _)| id);
        serializer.collect_map(wallets)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Wallets {
    buckets: Vec<Bucket>,
    /// The key of the hash that picks a wallet's bucket.
    seed: u64,
    len: usize,
}

impl Default for Wallets {
    fn default() -> Self {
        Self { buckets: vec![Bucket::default(); BUCKETS], seed: 0, len: 0 }
    }
}

impl Wallets {
    /// The same wallets, in the buckets that `secret` picks for them.
    pub fn keyed_by(&self, secret: &[u8; 32]) -> Self {
        let mut keyed = Self { seed: xxh3_64(secret), ..Self::default() };
        self.iter().for_each(|(id, wallet)| keyed.add(id, *wallet));
        keyed
    }

    pub fn get(&self, id: WalletId) -> Option<&Wallet> {
        self.buckets[self.bucket_of(id)].get(id)
    }

    pub fn get_mut(&mut self, id: WalletId) -> Option<&mut Wallet> {
        let bucket = self.bucket_of(id);
        self.buckets[bucket].get_mut(id)
    }

    /// Adds a wallet, unless it exists.
    pub fn add(&mut self, id: WalletId, wallet: Wallet) {
        let bucket = self.bucket_of(id);
        let table = self.buckets[bucket].thaw();
        let before = table.len();
        table.add(id, wallet);
        self.len += table.len() - before;
    }

    #[inline]
    pub fn likely_places(&self, id: WalletId) -> [&Option<WalletId>; 2] {
        self.buckets[self.bucket_of(id)].table.likely_places(id)
    }

    pub fn bucket(&self, number: usize) -> &Bucket {
        &self.buckets[number]
    }

    pub fn iter(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        self.buckets.iter().flat_map(Bucket::iter)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn bucket_of(&self, id: WalletId) -> usize {
        let hash = xxh3_64_with_seed(&id.get().to_le_bytes(), self.seed);
        (hash >> (u64::BITS - BUCKETS.ilog2())) as usize
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn id(number: u64) -> WalletId {
        WalletId::new(number).unwrap()
    }

    fn bucket_with(wallets: u64) -> Bucket {
        let mut bucket = Bucket::default();
        (1..=wallets).for_each(|number| bucket.thaw().add(id(number), Wallet::default()));
        bucket
    }

    #[test]
    fn a_few_writes_do_not_copy_a_frozen_bucket() {
        let mut bucket = bucket_with(600);
        let frozen = bucket.clone();
        (1..=50).for_each(|number| bucket.get_mut(id(number)).unwrap().last_event = number);
        assert!(Arc::ptr_eq(&bucket.table, &frozen.table));
    }

    proptest! {
        #[test]
        fn every_copy_stays_as_it_was_frozen(steps in vec((0..16_u8, 1..80_u64), 0..300)) {
            let mut bucket = bucket_with(60);
            let mut model: BTreeMap<_, _> = bucket.iter().map(|(id, it)| (id, *it)).collect();
            let mut frozen = Vec::new();
            for (time, (step, number)) in (1..).zip(steps) {
                let id = id(number);
                match step {
                    0 => frozen.push((bucket.clone(), model.clone())),
                    1 if !frozen.is_empty() => _ = frozen.remove(number as usize % frozen.len()),
                    2 => _ = (bucket.thaw().add(id, Wallet::default()), model.entry(id).or_default()),
                    _ => [bucket.get_mut(id), model.get_mut(&id)].into_iter().flatten().for_each(|it| it.last_event += time),
                }
                for (bucket, model) in frozen.iter().map(|(a, b)| (a, b)).chain([(&bucket, &model)]) {
                    prop_assert_eq!(bucket.get(id), model.get(&id));
                    let page = postcard::to_stdvec(bucket).unwrap();
                    prop_assert_eq!(&postcard::from_bytes::<BTreeMap<_, _>>(&page).unwrap(), model);
                }
            }
        }
    }
}
