//! The table of wallets.
//!
//! It is split into buckets that are shared until written, so a snapshot or a checkpoint freezes
//! the whole table by copying a few thousand pointers, and no single write or rehash ever touches
//! more than one bucket.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Amount, WalletId};

pub(crate) const BUCKETS: usize = 1024;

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

pub(crate) type Bucket = HashMap<WalletId, Wallet>;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Wallets {
    buckets: Vec<Arc<Bucket>>,
}

impl Default for Wallets {
    fn default() -> Self {
        Self { buckets: vec![Arc::default(); BUCKETS] }
    }
}

impl Wallets {
    pub fn get(&self, id: WalletId) -> Option<&Wallet> {
        self.buckets[bucket_of(id)].get(&id)
    }

    pub fn get_mut(&mut self, id: WalletId) -> Option<&mut Wallet> {
        Arc::make_mut(&mut self.buckets[bucket_of(id)]).get_mut(&id)
    }

    /// Adds a wallet, unless it exists.
    pub fn add(&mut self, id: WalletId, wallet: Wallet) {
        Arc::make_mut(&mut self.buckets[bucket_of(id)]).entry(id).or_insert(wallet);
    }

    pub fn bucket(&self, number: usize) -> &Bucket {
        &self.buckets[number]
    }

    pub fn len(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.len()).sum()
    }
}

/// Fibonacci hashing: a shard's wallets are evenly spaced numbers, which it spreads evenly.
fn bucket_of(id: WalletId) -> usize {
    (id.get().wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (u64::BITS - BUCKETS.ilog2())) as usize
}
