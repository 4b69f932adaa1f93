//! The keys of the index: the client's key first and the wallet second, so that keys which grow
//! with time arrive nearly sorted, and a new one is above all that the disk holds.

use std::{cmp::Ordering, hash::BuildHasher, ops::Deref, sync::LazyLock};

use foldhash::quality::RandomState;
use tollgate_ledger::{Mark, TransferId};

/// Keys are sorted by kind first, so that a random one does not spoil the order of the others.
pub(super) const KINDS: usize = 3;
const TEXT: u8 = 0;
const OTHER_UUID: u8 = 1;
const UUID_V7: u8 = 2;

/// The kind, the longest text and its terminator, the longest wallet, the longest mark.
const BYTES_MAX: usize = 1 + 65 + 10 + 9;

pub(super) struct IndexKey {
    bytes: [u8; BYTES_MAX],
    len: usize,
    pub hash: u64,
}

impl IndexKey {
    #[inline(always)]
    pub fn new(mark: Mark, id: &TransferId) -> Self {
        let mut key = Self { bytes: [0; BYTES_MAX], len: 0, hash: hash(id) };
        if let Some(uuid) = id.key.as_uuid() {
            key.push(&[if uuid[6] >> 4 == 7 { UUID_V7 } else { OTHER_UUID }]);
            key.push(uuid);
        } else {
            key.push(&[TEXT]);
            key.push(id.key.as_text().expect("a key is a UUID or a text").as_bytes());
            key.push(&[0]);
        }
        // Seven bits at a time, as postcard writes a number.
        let mut wallet = id.wallet.get();
        while wallet >= 0x80 {
            key.push(&[wallet as u8 | 0x80]);
            wallet >>= 7;
        }
        key.push(&[wallet as u8]);
        match mark {
            Mark::Decision => key.push(&[0]),
            Mark::Refund => key.push(&[1]),
            Mark::Superseded(hash) => {
                key.push(&[2]);
                key.push(&hash.to_le_bytes());
            }
        }
        key
    }

    fn push(&mut self, bytes: &[u8]) {
        self.bytes[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }
}

impl Deref for IndexKey {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Seeded anew by each process, so that clients cannot pick keys that collide.
pub(super) fn hash(id: &TransferId) -> u64 {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    HASHER.hash_one(id)
}

/// Whether a key of the index is anything but a UUIDv7. Those sort below all others.
pub(super) fn is_undated(key: &[u8]) -> bool {
    key[0] < UUID_V7
}

/// What sorts above the keys dated before `date_ms`, the undated among them, and below all others.
pub(super) fn boundary(date_ms: u64) -> Vec<u8> {
    const DATE_MS_MAX: u64 = (1 << 48) - 1;
    match date_ms.min(DATE_MS_MAX) {
        0 => Vec::new(),
        date_ms => [&[UUID_V7], &date_ms.to_be_bytes()[2..]].concat(),
    }
}

/// The order of bytes. The first 16 nearly always decide it, and compare as one number.
pub(super) fn compare(a: &[u8], b: &[u8]) -> Ordering {
    match (a.first_chunk(), b.first_chunk()) {
        (Some(a), Some(b)) if a != b => u128::from_be_bytes(*a).cmp(&u128::from_be_bytes(*b)),
        _ => a.cmp(b),
    }
}

/// The highest key of each kind in some set. No key above them can be in it.
#[derive(Clone, Default)]
pub(super) struct HighWater([Vec<u8>; KINDS]);

impl HighWater {
    pub fn covers(&self, key: &[u8]) -> bool {
        compare(key, &self.0[usize::from(key[0])]).is_le()
    }

    pub fn raise(&mut self, key: &[u8]) {
        if !self.covers(key) {
            key.clone_into(&mut self.0[usize::from(key[0])]);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().filter(|key| !key.is_empty()).for_each(|key| self.raise(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keys are on disk, and one that was spelled differently would be forgotten.
    #[test]
    fn a_wallet_is_spelled_as_postcard_spells_it() {
        for wallet in (0..64).flat_map(|bits| [1 << bits, u64::MAX >> bits]) {
            let key = IndexKey::new(Mark::Refund, &format!("{wallet}:k").parse().unwrap());
            let wallet = postcard::to_stdvec(&wallet).unwrap();
            assert_eq!(*key, [&[TEXT, b'k', 0], &wallet[..], &[1]].concat());
        }
    }
}
