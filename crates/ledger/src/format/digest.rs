//! A hash of the whole books, which replicas compare and a backup lists.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::pages::{VERSION, write_front};
use crate::{Books, Wallet, books::Front, wallets::BUCKETS};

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
    /// It reads every wallet, and shows each to `visit`.
    pub(crate) fn digest(&self, mut visit: impl FnMut(&Wallet)) -> Digest {
        let hash = (0..BUCKETS).fold(self.hash_front(), |hash, bucket| {
            let seed = hash.wrapping_add(self.hash_wallets(bucket, &mut visit));
            xxh3_64_with_seed(&self.beside_wallets(bucket).finish(&[]), seed)
        });
        Digest { version: VERSION, hash }
    }

    /// It leaves out the clock's steps back. `d3b4137` noted none, so a replica that replays its log may know
    /// of one that a peer with a later snapshot does not.
    fn hash_front(&self) -> u64 {
        xxh3_64(&write_front(&Front { setbacks: Vec::new(), ..self.front.clone() }))
    }

    /// A sum, so that the wallets need no sorting. The digests of all versions use it, so a new field
    /// of a wallet may count only where it is set.
    pub(super) fn hash_wallets(&self, bucket: usize, mut visit: impl FnMut(&Wallet)) -> u64 {
        self.wallets.bucket(bucket).iter().fold(0, |sum: u64, (id, wallet)| {
            visit(wallet);
            let Wallet { balance, last_event, closed, restrained: _, asset } = *wallet;
            let words = [id.get(), balance.0, last_event, u64::from(closed) | asset.number() << 1];
            sum.wrapping_add(xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
        })
    }
}
