//! How much memory and disk books take.

use crate::{Books, encode, restraints::Counted, restraints::Restraints};

/// With the longest key and reference, a hold takes about 730 bytes.
const WALLETS_PER_HOLD: u64 = 12;
const WALLETS_PER_BOUNDS: u64 = 2;
/// About what a page takes for a wallet, for its bounds, and for its freeze or one of its counts.
const BYTES_PER_WALLET: u64 = 8;
const BYTES_PER_BOUNDS: u64 = 24;
const BYTES_PER_NOTE: u64 = 8;
/// Holds and receipts differ much in size, so this many are measured.
const SAMPLE: usize = 64;

/// The size of one shard's books, or of several together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Their [size in memory](Books::size_in_wallets).
    pub size_in_wallets: u64,
    /// How much of that is wallets.
    pub wallets: u64,
    /// The size of their pages, and so of a snapshot.
    pub page_bytes: u64,
}

impl Restraints {
    pub(crate) fn size_in_wallets(&self) -> u64 {
        WALLETS_PER_HOLD * self.hold_count() as u64 + WALLETS_PER_BOUNDS * self.bounded_count()
    }
}

impl Books {
    /// How many wallets would take about as much memory as these wallets, holds and bounds do.
    pub fn size_in_wallets(&self) -> u64 {
        self.wallet_count() + self.restraints.size_in_wallets()
    }

    /// About how large a snapshot of them would be. It takes microseconds.
    pub fn page_bytes(&self) -> u64 {
        let (restraints, outboxes) =
            (&self.restraints, self.front.channels.iter().map(|it| &it.outbox));
        let receipts = outboxes.clone().map(|it| it.len() as u64).sum();
        let counts: u64 = Counted::ALL.into_iter().map(|it| restraints.wallets_with(it)).sum();
        BYTES_PER_WALLET * self.wallet_count()
            + BYTES_PER_BOUNDS * restraints.bounded_count()
            + BYTES_PER_NOTE * (restraints.frozen_count() + counts)
            + bytes_of(self.hold_count(), restraints.holds_by_hash())
            + bytes_of(receipts, outboxes.flatten())
    }
}

/// What `count` values take, if they are like the first of these.
fn bytes_of<'a, T: serde::Serialize + 'a>(count: u64, values: impl Iterator<Item = &'a T>) -> u64 {
    let mut bytes = Vec::new();
    let sampled = values.take(SAMPLE).map(|it| encode(it, &mut bytes)).count();
    count * bytes.len() as u64 / sampled.max(1) as u64
}
