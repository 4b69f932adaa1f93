//! A hash of the whole books, which replicas compare and a backup lists.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::pages::{VERSION, write_front};
use crate::{Books, Wallet, WalletId, books::Front, sums::WalletSums, wallets::BUCKETS};

/// A hash of the whole books. It is made from their pages, and so has the version of those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub version: u8,
    pub hash: u64,
}

impl Digest {
    /// Whether the two are surely of different books. Digests of different versions show nothing.
    pub fn contradicts(self, other: Self) -> bool {
        self.version == other.version && self.hash != other.hash
    }
}

impl Books {
    pub(crate) fn digest(&self, wallets: &WalletSums) -> Digest {
        let hash = (0..BUCKETS).fold(self.hash_front(), |hash, bucket| {
            let seed = hash.wrapping_add(wallets.hashes[bucket]);
            xxh3_64_with_seed(&self.beside_wallets(bucket).finish(&[]), seed)
        });
        Digest { version: VERSION, hash }
    }

    /// It leaves out the clock's steps back until they have been [aligned](Self::align_setbacks).
    fn hash_front(&self) -> u64 {
        if self.version() >= crate::VERSION_18 {
            return xxh3_64(&write_front(&self.front));
        }
        xxh3_64(&write_front(&Front { setbacks: Vec::new(), ..self.front.clone() }))
    }
}

/// A bucket's hash is the sum of these, so that the wallets need no sorting. The digests of all versions
/// use it, so a new field of a wallet may count only where it is set.
#[inline]
pub(crate) fn hash_wallet(id: WalletId, wallet: &Wallet) -> u64 {
    let Wallet { balance, last_event, closed, flags: _, asset } = *wallet;
    let words = [id.get(), balance.0, last_event, u64::from(closed) | asset.number() << 1];
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}
