//! A list of other shards' commits, packed for a link. A frame with one receipt can name every
//! shard, so this list is most of what links carry.
//!
//! Each commit is a head byte, then its shard and its term unless the head implies them, and then
//! its index without leading zeros. Numbers are little-endian. The list needs no earlier frame to
//! be read, since a base for each link would take memory for every three shards.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tollgate_ledger::{Commit, ShardId, Term};

/// The head's lowest bits: the length of the index, less one.
const INDEX_BYTES: u8 = 0b111;
/// Set unless the shard is the one after the last.
const SHARD_FOLLOWS: u8 = 0b1000;
/// The head's upper half: the bits in which the term differs from the last, or all ones if it follows.
const TERM_SHIFT: u8 = 4;
const TERM_FOLLOWS: Term = 0b1111;

const COMMIT_BYTES_USUAL: usize = 5;
const COMMIT_BYTES_MAX: usize = 19;

#[derive(Clone, Debug)]
pub(crate) struct Commits(Vec<u8>);

impl Commits {
    /// They are shortest in the order of their shards.
    pub fn pack(commits: impl Iterator<Item = (ShardId, Commit)>) -> Option<Self> {
        Self::pack_noting(commits, |_, _| {})
    }

    /// Packs them, and tells `note` where the index of each shard lies.
    fn pack_noting(
        commits: impl Iterator<Item = (ShardId, Commit)>,
        mut note: impl FnMut(ShardId, Range<usize>),
    ) -> Option<Self> {
        let count_max = commits.size_hint().1.unwrap_or(0);
        let mut bytes = Vec::with_capacity(count_max * COMMIT_BYTES_USUAL + COMMIT_BYTES_MAX);
        let (mut next_shard, mut last_term) = (0, 0);
        for (shard, (term, index)) in commits {
            let last_byte = (index | 1).ilog2() as u8 / 8;
            let shard_bit = if shard == next_shard { 0 } else { SHARD_FOLLOWS };
            let term_bits = (term ^ last_term).min(TERM_FOLLOWS);
            bytes.push((term_bits as u8) << TERM_SHIFT | shard_bit | last_byte);
            if shard_bit != 0 {
                bytes.extend(shard.to_le_bytes());
            }
            if term_bits == TERM_FOLLOWS {
                tollgate_ledger::encode(&(term ^ last_term), &mut bytes);
            }
            // Writing all eight takes one instruction.
            let start = bytes.len();
            bytes.extend(index.to_le_bytes());
            bytes.truncate(start + 1 + usize::from(last_byte));
            note(shard, start..bytes.len());
            (next_shard, last_term) = (shard.wrapping_add(1), term);
        }
        (!bytes.is_empty()).then_some(Self(bytes))
    }

    pub fn for_each(&self, take: impl FnMut(ShardId, Commit)) {
        unpack(&self.0, take).expect("they were checked with their frame");
    }
}

/// The commits of all shards, kept packed while their indexes rise, so that a frame needs only a copy.
pub(super) struct Packed {
    commits: Commits,
    /// By shard: where its index begins in those bytes, and how many it has. One that is not listed has none.
    places: Vec<(u16, u8)>,
}

impl Packed {
    pub fn new(shards: u16, commits: impl Iterator<Item = (ShardId, Commit)>) -> Option<Self> {
        let mut places = vec![(0, 0); shards.into()];
        let commits = Commits::pack_noting(commits, |shard, place| {
            if let Ok(start) = place.start.try_into() {
                places[usize::from(shard)] = (start, place.len() as u8);
            }
        })?;
        Some(Self { commits, places })
    }

    /// Gives a shard another index in the same term, and says whether there was room for that.
    #[inline]
    pub fn set_index(&mut self, shard: ShardId, index: u64) -> bool {
        let (start, length) = self.places[usize::from(shard)];
        let place = &mut self.commits.0[start.into()..][..length.into()];
        let rest = place.iter_mut().fold(index, |rest, byte| {
            *byte = rest as u8;
            rest >> 8
        });
        length > 0 && rest == 0
    }

    pub fn commits(&self) -> Commits {
        self.commits.clone()
    }
}

/// Gives none if the bytes end within a commit.
#[inline(always)]
fn unpack(mut bytes: &[u8], mut take: impl FnMut(ShardId, Commit)) -> Option<()> {
    let (mut shard, mut term): (ShardId, Term) = (0, 0);
    while let Some(&head) = bytes.split_off_first() {
        if head & SHARD_FOLLOWS != 0 {
            shard = ShardId::from_le_bytes(*bytes.split_off(..2)?.first_chunk()?);
        }
        let mut term_bits = Term::from(head >> TERM_SHIFT);
        if term_bits == TERM_FOLLOWS {
            (term_bits, bytes) = postcard::take_from_bytes(bytes).ok()?;
        }
        term ^= term_bits;
        let last_byte = head & INDEX_BYTES;
        let index = match bytes.first_chunk() {
            Some(word) => u64::from_le_bytes(*word) & u64::MAX >> (8 * (INDEX_BYTES - last_byte)),
            None => (bytes.iter().take(1 + usize::from(last_byte)))
                .rfold(0, |index, &byte| index << 8 | u64::from(byte)),
        };
        bytes.split_off(..=usize::from(last_byte))?;
        take(shard, (term, index));
        shard = shard.wrapping_add(1);
    }
    Some(())
}

impl Serialize for Commits {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Commits {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        unpack(bytes, |_, _| {}).ok_or_else(|| D::Error::custom("a commit is cut short"))?;
        Ok(Self(bytes.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(commits: &[(ShardId, Commit)]) -> Vec<u8> {
        postcard::to_stdvec(&Commits::pack(commits.iter().copied()).unwrap()).unwrap()
    }

    #[test]
    fn commits_of_any_size_and_order_arrive_as_they_were() {
        let numbers = || (0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits]).chain([u64::MAX]);
        let commits = numbers().flat_map(|index| numbers().map(move |term| (term, index)));
        let shards = [0, 1, 2, 2, 1_023, 4, u16::MAX].into_iter().cycle();
        let (commits, mut arrived) = (Vec::from_iter(shards.zip(commits)), Vec::new());
        let packed: Commits = postcard::from_bytes(&sent(&commits)).unwrap();
        packed.for_each(|shard, commit| arrived.push((shard, commit)));
        assert_eq!(arrived, commits);
    }

    #[test]
    fn a_commit_takes_one_byte_more_than_its_index_even_after_a_restore() {
        let commit = |shard: u16| (shard, ((1 << 32) + u64::from(shard % 7), 5_000_000));
        assert_eq!(sent(&Vec::from_iter((0..64).map(commit))).len(), 2 + 5 + 64 * 4);
    }

    #[test]
    fn a_commit_that_is_cut_short_spoils_its_frame() {
        let Commits(bytes) = Commits::pack([(9, (1 << 40, 1 << 40))].into_iter()).unwrap();
        for length in 1..bytes.len() {
            let sent = postcard::to_stdvec(&bytes[..length]).unwrap();
            assert!(postcard::from_bytes::<Commits>(&sent).is_err(), "{length}");
        }
    }
}
