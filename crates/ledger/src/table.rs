//! A hash table of wallets in which a wallet's place follows from its number alone.
//!
//! A shard's wallets are far larger than the processor's cache, so each visit waits for memory. The
//! standard table reads a line of tags and only then the entry: two waits, one after the other.
//! Here there is one, and it can be [prefetched](prefetch).
//!
//! Probing is linear. No wallet is ever removed and some slot is always free, so a search ends at
//! the first free slot.

use std::{hash::BuildHasher, iter};

use foldhash::quality::RandomState;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Wallet, WalletId, copy_on_write::CopyOnWrite, prefetch};

const SLOTS_MIN: usize = 4;
/// What the reference counts and the alignment take of an allocation.
const OVERHEAD_SLOTS: usize = 2;
/// How many slots one word has a bit for.
const GROUP: usize = u64::BITS as usize;

/// Keys the hash of wallets' numbers. Clients pick those, and must not be able to pick ones that collide.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Seed(pub u64);

impl Seed {
    #[inline(always)]
    pub fn hash(self, id: WalletId) -> Hashed {
        Hashed { id, hash: xxh3_64_with_seed(&id.get().to_le_bytes(), self.0) }
    }
}

/// A wallet's number and its hash, whose high half picks a table and whose low half a place in that.
#[derive(Clone, Copy)]
pub(crate) struct Hashed {
    pub id: WalletId,
    pub hash: u64,
}

/// Two fill a cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Slot {
    id: Option<WalletId>,
    wallet: Wallet,
}

const _: () = assert!(size_of::<Slot>() == 32);

#[derive(Clone, Debug)]
pub(crate) struct Table {
    slots: CopyOnWrite<Slot>,
    len: u32,
    random: u32,
}

impl Default for Table {
    fn default() -> Self {
        Self::with_slots(SLOTS_MIN)
    }
}

impl Table {
    /// Allocators have four sizes for each power of two, and a table uses all of the one that it gets.
    fn with_slots(least: usize) -> Self {
        let needed = least + OVERHEAD_SLOTS;
        let count = needed.next_multiple_of(1 << (needed.ilog2() - 2)) - OVERHEAD_SLOTS;
        let random = RandomState::default().hash_one(least) as u32;
        Self { slots: iter::repeat_n(Slot::default(), count).collect(), len: 0, random }
    }

    /// A table of these wallets, whose keys must all differ.
    pub fn of(wallets: impl ExactSizeIterator<Item = (Hashed, Wallet)>) -> Self {
        let mut table = Self::with_slots(SLOTS_MIN + wallets.len() * 10 / 7);
        table.len = wallets.len() as u32;
        // With a bit for each free slot, a search reads no slots and seldom mispredicts a branch.
        let mut free = vec![u64::MAX; table.slots.len() / GROUP];
        free.push((1 << (table.slots.len() % GROUP)) - 1);
        for (key, wallet) in wallets {
            let home = table.home(key.hash);
            let (mut group, mut candidates) = (home / GROUP, u64::MAX << (home % GROUP));
            while free[group] & candidates == 0 {
                (group, candidates) = ((group + 1) % free.len(), u64::MAX);
            }
            let bit = (free[group] & candidates).trailing_zeros() as usize;
            free[group] ^= 1 << bit;
            table.slots.make_mut()[group * GROUP + bit] = Slot { id: Some(key.id), wallet };
        }
        table
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether a write would copy it.
    #[inline]
    pub fn is_shared(&self) -> bool {
        self.slots.is_shared()
    }

    #[inline(always)]
    pub fn get(&self, key: Hashed) -> Option<&Wallet> {
        self.search(key).ok().map(|place| &self.slots[place].wallet)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: Hashed) -> Option<&mut Wallet> {
        self.search(key).ok().map(|place| &mut self.slots.make_mut()[place].wallet)
    }

    /// Adds a wallet, or replaces it. All keys of a table have one `seed`.
    pub fn put(&mut self, key: Hashed, wallet: Wallet, seed: Seed) {
        let found @ (Ok(place) | Err(place)) = self.search(key);
        self.len += u32::from(found.is_err());
        self.slots.make_mut()[place] = Slot { id: Some(key.id), wallet };
        // Beyond about three quarters, searches get long quickly. Tables fill evenly, and must not
        // all grow at the same moment.
        if self.len() * 10 >= self.slots.len() * 7 + self.jitter(self.slots.len()) {
            self.grow(seed);
        }
    }

    /// A number from 0 to `most` that differs from table to table.
    pub fn jitter(&self, most: usize) -> usize {
        ((u64::from(self.random) * (most as u64 + 1)) >> u32::BITS) as usize
    }

    pub fn iter(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        // Whether a slot is free cannot be predicted, so that is found out without a branch.
        let taken = self.slots.chunks(GROUP).enumerate().flat_map(|(group, slots)| {
            // The processor's own prefetching stops at the end of each page.
            self.slots.iter().skip((group + 2) * GROUP).take(GROUP).step_by(2).for_each(prefetch);
            let bits = (0..).zip(slots).map(|(place, it)| u64::from(it.id.is_some()) << place);
            let mut mask = bits.fold(0_u64, |mask, bit| mask | bit);
            iter::from_fn(move || {
                let slot = slots.get(mask.trailing_zeros() as usize)?;
                mask &= mask - 1;
                Some(slot)
            })
        });
        taken.filter_map(|slot| Some((slot.id?, &slot.wallet)))
    }

    /// Prefetches the two cache lines in which the search for a wallet most likely ends.
    #[inline]
    pub fn anticipate(&self, hash: u64) {
        let home = self.home(hash);
        prefetch(&self.slots[home]);
        prefetch(&self.slots[(home + 2).min(self.slots.len() - 1)]);
    }

    /// Prefetches the start of its allocation, where its clones are counted.
    pub fn anticipate_clone(&self) {
        prefetch(&self.slots[0]);
    }

    /// The slot at which the search for a wallet starts.
    #[inline]
    fn home(&self, hash: u64) -> usize {
        (u64::from(hash as u32).wrapping_mul(self.slots.len() as u64) >> u32::BITS) as usize
    }

    /// The slot that holds a wallet, or else the free one that would.
    #[inline(always)]
    fn search(&self, key: Hashed) -> Result<usize, usize> {
        let mut place = self.home(key.hash);
        loop {
            match self.slots[place].id {
                id if id == Some(key.id) => return Ok(place),
                None => return Err(place),
                Some(_) => place = if place + 1 < self.slots.len() { place + 1 } else { 0 },
            }
        }
    }

    /// By about a half.
    #[cold]
    fn grow(&mut self, seed: Seed) {
        let mut grown =
            Self::with_slots(self.slots.len() * 5 / 4 + self.jitter(self.slots.len() / 4));
        self.iter().for_each(|(id, wallet)| grown.put(seed.hash(id), *wallet, seed));
        *self = grown;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn tables_that_fill_alike_do_not_grow_together() {
        let grows_at = |_| {
            let mut table = Table::default();
            (1..).filter_map(WalletId::new).find(|&id| {
                let slots = table.slots.len();
                table.put(Seed(7).hash(id), Wallet::default(), Seed(7));
                table.len() > 1_000 && table.slots.len() > slots
            })
        };
        assert!((0..100).map(grows_at).collect::<BTreeSet<_>>().len() > 50);
    }
}
