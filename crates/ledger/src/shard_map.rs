//! Which shard each wallet lives on.

use crate::{ShardId, WalletId};

/// Places wallets on shards. Nothing else may assume how they are placed.
///
/// Take the map from what you work on: the books, the cluster file, a client or a backup. Two of those
/// place wallets alike only if their maps are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardMap {
    /// Shards only ever double, so their number is also the map's version.
    shards: u16,
}

/// Tells the wallets of a shard from those of its other half, by the lowest bits of their numbers.
/// The default has all wallets.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Half {
    pub mask: u64,
    bits: u64,
}

impl Half {
    #[inline(always)]
    pub fn has(self, number: u64) -> bool {
        number & self.mask == self.bits
    }
}

impl ShardMap {
    /// The map of a cluster with this many shards, of which there is at least one.
    #[inline(always)]
    pub const fn first(shards: u16) -> Self {
        Self { shards }
    }

    /// How many shards there are.
    #[inline(always)]
    pub const fn shard_count(self) -> u16 {
        self.shards
    }

    /// The shard that `wallet` lives on.
    #[inline]
    pub fn shard_of(self, wallet: WalletId) -> ShardId {
        // A transfer asks a dozen times, and a division takes as long as fifty other instructions.
        if self.shards & (self.shards - 1) == 0 {
            return wallet.get() as ShardId & (self.shards - 1);
        }
        (wallet.get() % u64::from(self.shards)) as ShardId
    }

    /// Which wallets `shard` has of those that it shared a shard with before this map was doubled.
    pub(crate) fn half(self, shard: ShardId) -> Half {
        let mask = (1 << self.shards.trailing_zeros()) - 1;
        Half { mask, bits: u64::from(shard) & mask }
    }

    /// The wallet of `shard` in this row, if there is such a number. A row has one wallet of each shard,
    /// except that row 0 has none of shard 0.
    #[inline]
    pub fn wallet_at(self, row: u64, shard: ShardId) -> Option<WalletId> {
        WalletId::new(row.checked_mul(self.shards.into())?.checked_add(shard.into())?)
    }

    /// The [row](Self::wallet_at) that `wallet` is in.
    #[inline]
    pub fn row_of(self, wallet: WalletId) -> u64 {
        wallet.get() / u64::from(self.shards)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored books rely on it, and so do callers who pick a wallet's shard by its number.
    #[test]
    fn the_first_map_places_a_wallet_by_the_remainder_of_its_number() {
        for shards in [1, 2, 3, 15, 64, 1000, 1024] {
            let map = ShardMap::first(shards);
            for number in (1..2_100).chain([1 << 16, (1 << 32) + 7, u64::MAX]) {
                let wallet = WalletId::new(number).unwrap();
                assert_eq!(u64::from(map.shard_of(wallet)), number % u64::from(shards));
                assert_eq!(map.wallet_at(map.row_of(wallet), map.shard_of(wallet)), Some(wallet));
            }
        }
    }

    #[test]
    fn a_row_has_no_wallet_where_there_is_no_number() {
        let map = ShardMap::first(3);
        assert_eq!(map.wallet_at(0, 0), None);
        assert_eq!(map.wallet_at(u64::MAX / 3, 1), None);
        assert_eq!(map.wallet_at(u64::MAX / 3 + 1, 0), None);
    }
}
