//! A hash table of wallets in which a wallet's place follows from its number alone.
//!
//! A shard's wallets are far larger than the processor's cache, so each visit waits for memory. The
//! standard table reads a line of tags and only then the entry: two waits, one after the other.
//! Here there is one, and it can be [fetched](crate::fetch) beforehand.
//!
//! Probing is linear. No wallet is ever removed and some slot is always free, so a search ends at
//! the first free slot.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;

use crate::{Wallet, WalletId};

const SLOTS_MIN: usize = 4;

/// Two fill a cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Slot {
    id: Option<WalletId>,
    wallet: Wallet,
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    slots: Box<[Slot]>,
    len: usize,
    /// Clients pick the numbers, and must not be able to pick ones that collide.
    hasher: RandomState,
}

impl Default for Table {
    fn default() -> Self {
        Self::with_slots(SLOTS_MIN)
    }
}

impl Table {
    fn with_slots(count: usize) -> Self {
        Self { slots: vec![Slot::default(); count].into(), len: 0, hasher: RandomState::default() }
    }

    /// A table that takes so many wallets without growing, and is then as full as one that has grown.
    pub fn with_room_for(wallets: usize) -> Self {
        let least = SLOTS_MIN + wallets * 4 / 3;
        Self::with_slots(least + Self::default().jitter(least / 2))
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, id: WalletId) -> Option<&Wallet> {
        let slot = &self.slots[self.place(id)];
        slot.id.map(|_| &slot.wallet)
    }

    pub fn get_mut(&mut self, id: WalletId) -> Option<&mut Wallet> {
        let slot = &mut self.slots[self.place(id)];
        slot.id.map(|_| &mut slot.wallet)
    }

    /// Adds a wallet, or replaces it.
    pub fn put(&mut self, id: WalletId, wallet: Wallet) {
        let slot = &mut self.slots[self.place(id)];
        self.len += usize::from(slot.id.is_none());
        *slot = Slot { id: Some(id), wallet };
        // Beyond three quarters, searches get long quickly.
        if self.len * 4 >= self.slots.len() * 3 {
            self.grow();
        }
    }

    /// A number from 0 to `most` that differs from table to table.
    pub fn jitter(&self, most: usize) -> usize {
        self.hasher.hash_one(self.slots.len()) as usize % (most + 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (WalletId, &Wallet)> {
        self.slots.iter().filter_map(|slot| Some((slot.id?, &slot.wallet)))
    }

    /// A place in each of the two cache lines in which the search for `id` most likely ends.
    #[inline]
    pub fn likely_places(&self, id: WalletId) -> [&Option<WalletId>; 2] {
        let home = self.home(id);
        let next_line = (home + 2).min(self.slots.len() - 1);
        [&self.slots[home].id, &self.slots[next_line].id]
    }

    /// The slot at which the search for `id` starts.
    fn home(&self, id: WalletId) -> usize {
        ((u128::from(self.hasher.hash_one(id)) * self.slots.len() as u128) >> u64::BITS) as usize
    }

    /// The slot that holds `id`, or else the free one that would.
    fn place(&self, id: WalletId) -> usize {
        let mut place = self.home(id);
        while self.slots[place].id.is_some_and(|other| other != id) {
            place = if place + 1 < self.slots.len() { place + 1 } else { 0 };
        }
        place
    }

    fn grow(&mut self) {
        // By a half on average. Tables fill evenly, and must not all grow at the same moment.
        let slots = self.slots.len();
        let mut grown = Self::with_slots(slots * 11 / 8 + self.jitter(slots / 4));
        self.iter().for_each(|(id, wallet)| grown.put(id, *wallet));
        *self = grown;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn tables_that_fill_alike_do_not_grow_together() {
        let slots = |_| {
            let mut table = Table::default();
            (1..1_000).filter_map(WalletId::new).for_each(|id| table.put(id, Wallet::default()));
            table.slots.len()
        };
        assert!((0..100).map(slots).collect::<BTreeSet<_>>().len() > 20);
    }
}
