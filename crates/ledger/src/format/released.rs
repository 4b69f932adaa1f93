//! Converts the books of earlier releases. It only reads: bytes go in, and books in memory come out.
//!
//! So a crash cannot interrupt a conversion. An old snapshot stays on its disk, and is converted at
//! each start, until the replica saves its next one in the usual way. Logs and archives need no
//! conversion, since their forms only ever gain variants.
//!
//! Version 1 is that of data folders of format 13, and of backups of formats 6 to 8.

use std::collections::BTreeMap;

use serde::Deserialize;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    BadPage, Digest, encode,
    pages::Share,
    sections::{each, next, whole},
};
use crate::{Books, Channel, Grant, Horizon, books::Front, sums::WalletSums, wallets::BUCKETS};

/// No shared chain has this number.
const END_OF_CHAINS: u16 = u16::MAX;

/// How the first page begins.
#[derive(Deserialize)]
struct FrontV1 {
    shard: u16,
    channels: Vec<Channel>,
    issued: i128,
    last_event: u64,
    clock_ms: u64,
    checkpoint: u64,
    term: u64,
    horizon: Horizon,
    secret: Option<[u8; 32]>,
    grants: BTreeMap<[u8; 32], Grant>,
    overrides: BTreeMap<String, u64>,
}

/// The shared chains follow [`FrontV1`], and in a backup of format 6 they end the page. Format 7 adds
/// the starts of terms and the lineages, and format 8 the tree of terms.
pub(super) fn read_front(mut page: &[u8]) -> Result<Front, BadPage> {
    let old: FrontV1 = next(&mut page)?;
    let mut front = Front {
        shard: old.shard,
        channels: old.channels,
        issued: old.issued,
        last_event: old.last_event,
        clock_ms: old.clock_ms,
        checkpoint: old.checkpoint,
        term: old.term,
        horizon: old.horizon,
        secret: old.secret,
        grants: old.grants.into(),
        overrides: old.overrides,
        ..Front::default()
    };
    while !page.is_empty() {
        let chain = next(&mut page)?;
        if chain == END_OF_CHAINS {
            (front.term_starts, front.lineages) = next(&mut page)?;
            break;
        }
        front.shared_chains.insert(chain, next(&mut page)?);
    }
    if !page.is_empty() {
        front.terms = whole(page)?;
    }
    Ok(front)
}

/// A list of wallets, and then receipts until the page ends.
pub(super) fn read_share(mut page: &[u8]) -> Result<Share, BadPage> {
    Ok(Share { wallets: next(&mut page)?, receipts: each(page)?, ..Share::default() })
}

/// What must be remembered of such pages in order to give their digest, since nothing writes them any more.
#[derive(Debug)]
pub(super) struct Version1 {
    front_hash: u64,
}

impl Version1 {
    pub fn new(first_page: &[u8]) -> Self {
        Self { front_hash: xxh3_64(first_page) }
    }

    pub fn digest(&self, books: &Books, wallets: &WalletSums) -> Digest {
        let hash = (0..BUCKETS).fold(0, |hash: u64, bucket| {
            let mut receipts = Vec::new();
            books.receipts_beside(bucket).for_each(|it| encode(&it, &mut receipts));
            xxh3_64_with_seed(&receipts, hash.wrapping_add(wallets.hashes[bucket]))
        });
        Digest { version: 1, hash: hash ^ self.front_hash }
    }
}
