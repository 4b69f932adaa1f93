//! The wallets of a generated workload, in rows of one wallet for each shard.
//!
//! The merchant's and the hot payer's rows come first, then the relays, which have no funds and
//! pass on what they get, and then the customers. With several machines each takes every n-th row
//! of relays and of customers. So each can check its own wallets, and any number of machines can
//! use wallets that any other number set up.

use anyhow::{Result, ensure};
use tollgate_client::new_key;
use tollgate_ledger::{Amount, Key, Kind, ShardId, ShardMap, Transfer, TransferId, WalletId};

use super::{Population, Provision};

const SHARED_ROWS: u64 = 2;
const RELAY_ROWS: u64 = 256;

/// Enough for the busiest customer through an hour at half a million transfers a second. Set-up
/// gives as much again to a wallet that has less than half of it.
const CUSTOMER_FUNDS: Amount = Amount(10_000_000_000);
const HOT_PAYER_FUNDS: Amount = Amount(100_000_000_000_000);

#[derive(Clone)]
pub struct Grid {
    map: ShardMap,
    /// The row that the first wallet is in, if rows were counted from wallet 0.
    first_row: u64,
    part: u64,
    parts: u64,
    /// How many rows of each kind are this part's.
    pub relays: u64,
    pub customers: u64,
    /// The key for funding the hot payer. Parts that agree on it fund it only once.
    pub shared_key: Key,
}

impl Grid {
    /// One of `parts` parts of at least this many customers, numbered from about `first` up.
    pub fn new(shards: u16, first: u64, customers: u64, (part, parts): (u16, u16)) -> Result<Self> {
        let map = ShardMap::first(shards);
        let (shards, part, parts) = (u64::from(shards), u64::from(part), u64::from(parts));
        ensure!(2 * parts <= RELAY_ROWS, "there may be {} parts at most", RELAY_ROWS / 2);
        ensure!(first < 1 << 62 && customers < 1 << 40, "those wallets' numbers are too large");
        let own = |rows: u64| (rows - part).div_ceil(parts);
        Ok(Self {
            map,
            first_row: first.max(1).div_ceil(shards),
            part,
            parts,
            relays: own(RELAY_ROWS),
            // A payer needs somebody else on its shard to pay.
            customers: own(customers.div_ceil(shards).max(2 * parts)),
            shared_key: new_key(),
        })
    }

    fn shards(&self) -> u64 {
        self.map.shard_count().into()
    }

    fn at(&self, row: u64, shard: ShardId) -> WalletId {
        self.map.wallet_at(self.first_row + row, shard).expect("the first row is not row 0")
    }

    /// It lives on shard 0.
    pub fn merchant(&self) -> WalletId {
        self.at(0, 0)
    }

    /// It lives on the last shard.
    pub fn hot_payer(&self) -> WalletId {
        self.at(1, self.map.shard_count() - 1)
    }

    pub fn relay(&self, index: u64, shard: ShardId) -> WalletId {
        self.at(SHARED_ROWS + index * self.parts + self.part, shard)
    }

    pub fn customer(&self, index: u64, shard: ShardId) -> WalletId {
        self.at(SHARED_ROWS + RELAY_ROWS + index * self.parts + self.part, shard)
    }

    pub fn shard(&self, wallet: WalletId) -> ShardId {
        self.map.shard_of(wallet)
    }

    fn row(&self, wallet: WalletId) -> u64 {
        self.map.row_of(wallet) - self.first_row
    }
}

impl Population for Grid {
    fn len(&self) -> usize {
        ((SHARED_ROWS + self.relays + self.customers) * self.shards()) as usize
    }

    fn wallet(&self, place: usize) -> WalletId {
        let (row, shard) =
            (place as u64 / self.shards(), (place as u64 % self.shards()) as ShardId);
        match row.checked_sub(SHARED_ROWS) {
            None => self.at(row, shard),
            Some(index) if index < self.relays => self.relay(index, shard),
            Some(index) => self.customer(index - self.relays, shard),
        }
    }

    fn place(&self, wallet: WalletId) -> usize {
        let row = match self.row(wallet).checked_sub(SHARED_ROWS) {
            None => self.row(wallet),
            Some(row) if row < RELAY_ROWS => SHARED_ROWS + row / self.parts,
            Some(row) => SHARED_ROWS + self.relays + (row - RELAY_ROWS) / self.parts,
        };
        (row * self.shards() + u64::from(self.shard(wallet))) as usize
    }

    fn provision(&self, wallet: WalletId, balance: Amount) -> Provision {
        // Each funding has a new key, as a payment does. One UUIDv7 for millions of wallets is soon
        // older than the archive's filter of recent keys, and each is then looked for on the disk.
        let fund = |key, kind, amount| {
            Provision::Fund(Transfer::new(TransferId { wallet, key }, kind, amount))
        };
        let is_low = |funds: Amount| balance.0 < funds.0 / 2;
        match self.row(wallet).checked_sub(SHARED_ROWS) {
            None if wallet == self.hot_payer() && is_low(HOT_PAYER_FUNDS) => {
                fund(self.shared_key.clone(), Kind::Issue, HOT_PAYER_FUNDS)
            }
            // What an earlier run left in a relay would be spent in place of pending value.
            Some(..RELAY_ROWS) if !balance.is_zero() => fund(new_key(), Kind::Redemption, balance),
            Some(RELAY_ROWS..) if is_low(CUSTOMER_FUNDS) => {
                fund(new_key(), Kind::Issue, CUSTOMER_FUNDS)
            }
            _ => Provision::Open,
        }
    }

    fn shared(&self) -> Vec<WalletId> {
        if self.parts > 1 { vec![self.merchant(), self.hot_payer()] } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn wallets(grid: &Grid) -> Vec<WalletId> {
        let wallets: Vec<_> = (0..grid.len()).map(|place| grid.wallet(place)).collect();
        for (place, &wallet) in wallets.iter().enumerate() {
            assert_eq!(
                (grid.place(wallet), ShardMap::first(3).shard_of(wallet)),
                (place, (place % 3) as ShardId)
            );
        }
        wallets
    }

    #[test]
    fn parts_divide_the_wallets_and_share_only_the_first_rows() {
        let part = |part| wallets(&Grid::new(3, 1_000, 100, part).unwrap());
        let whole = part((0, 1));
        let parts: Vec<_> = (0..5).flat_map(|index| part((index, 5))).collect();
        assert_eq!(parts.len(), whole.len() + 4 * 3 * SHARED_ROWS as usize);
        assert_eq!(BTreeSet::from_iter(parts), BTreeSet::from_iter(whole));
    }
}
