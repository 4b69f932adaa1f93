//! A reader's place in the event stream: the last committed event seen on each of a run of shards.
//!
//! The reader keeps it, so any gateway can resume a stream. Its text ends in a checksum that is
//! seeded with the cluster's ID, because a mangled or foreign cursor would skip events silently.

use std::{collections::BTreeMap, ops::Range};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use tollgate_ledger::{Nonce, ShardId, Term};
use tollgate_wire::Cursor;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The text that stands for the oldest event that each shard keeps.
pub const START: &str = "start";
/// The place on a shard whose end nobody could tell. No history has it, so no stream begins there.
pub const NOWHERE: Cursor = Cursor { event: u64::MAX, term: 1, nonce: Nonce::MAX, notice: (0, 0) };

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamCursor {
    seed: u64,
    first: ShardId,
    /// Each event's number, [term](Cursor::term) and nonce.
    events: Vec<(u64, Term, Nonce)>,
    /// The shards whose place is a guess that no leader has confirmed, and its Unix time.
    guessed_at_ms: BTreeMap<ShardId, u64>,
}

impl StreamCursor {
    /// Just after these events, one for each shard from `first` on.
    pub fn new(cluster_id: &str, first: ShardId, places: impl IntoIterator<Item = Cursor>) -> Self {
        let events =
            places.into_iter().map(|place| (place.event, place.term, place.nonce)).collect();
        Self { seed: xxh3_64(cluster_id.as_bytes()), first, events, guessed_at_ms: BTreeMap::new() }
    }

    /// Notes that the place on `shard` was guessed at this Unix time, until it next advances.
    pub fn mark_guess(&mut self, shard: ShardId, at_ms: u64) {
        self.guessed_at_ms.insert(shard, at_ms);
    }

    /// When the place on `shard` was guessed, if it was.
    pub fn guessed_at_ms(&self, shard: ShardId) -> Option<u64> {
        self.guessed_at_ms.get(&shard).copied()
    }

    /// The part of the cursor in `text` that is about `shards`, if it covers them.
    pub fn parse(text: &str, cluster_id: &str, shards: Range<ShardId>) -> Option<Self> {
        let start = Self::new(cluster_id, shards.start, shards.clone().map(|_| Cursor::default()));
        if text == START {
            return Some(start);
        }
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| start.sum(body) == **sum)?;
        let (first, events, guessed_at_ms): (ShardId, Vec<(u64, Term, Nonce)>, _) =
            postcard::from_bytes(body).ok()?;
        let skip = usize::from(shards.start.checked_sub(first)?);
        Some(Self {
            events: events.get(skip..skip + shards.len())?.to_vec(),
            guessed_at_ms,
            ..start
        })
    }

    /// The last event seen on `shard`.
    pub fn place(&self, shard: ShardId) -> Cursor {
        let (event, term, nonce) = self.events[usize::from(shard - self.first)];
        Cursor { event, term, nonce, ..Cursor::default() }
    }

    /// Notes that `shard`'s events have been seen through this one.
    pub fn advance(&mut self, shard: ShardId, Cursor { event, term, nonce, .. }: Cursor) {
        let seen = &mut self.events[usize::from(shard - self.first)];
        if event >= seen.0 {
            *seen = (event, term, nonce);
        }
        self.guessed_at_ms.remove(&shard);
    }

    /// What the reader is given.
    pub fn text(&self) -> String {
        let mut bytes = postcard::to_stdvec(&(self.first, &self.events, &self.guessed_at_ms))
            .expect("only numbers");
        bytes.extend(self.sum(&bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    fn sum(&self, body: &[u8]) -> [u8; 4] {
        (xxh3_64_with_seed(body, self.seed) as u32).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn places<const N: usize>(events: [u64; N]) -> [Cursor; N] {
        events.map(|event| Cursor { event, term: event / 10, nonce: 7, ..Cursor::default() })
    }

    #[test]
    fn a_cursor_serves_the_shards_that_it_covers_and_no_others() {
        let text = StreamCursor::new("a", 2, places([20, 30, 40])).text();
        let part = |shards| StreamCursor::parse(&text, "a", shards).map(|cursor| cursor.events);
        assert_eq!(part(2..5), Some(vec![(20, 2, 7), (30, 3, 7), (40, 4, 7)]));
        assert_eq!(part(3..4), Some(vec![(30, 3, 7)]));
        assert_eq!(part(1..3), None);
        assert_eq!(part(4..6), None);
    }

    #[test]
    fn a_guess_is_kept_until_its_shard_has_answered() {
        let mut cursor = StreamCursor::new("a", 0, places([0, 0]));
        (0..2).for_each(|shard| cursor.mark_guess(shard, 7));
        cursor.advance(0, Cursor::default());
        let cursor = StreamCursor::parse(&cursor.text(), "a", 0..2).unwrap();
        assert_eq!([0, 1].map(|shard| cursor.guessed_at_ms(shard)), [None, Some(7)]);
    }

    #[test]
    fn a_mangled_or_foreign_cursor_is_refused() {
        let text = StreamCursor::new("a", 0, places([1_000, 2_000])).text();
        assert_eq!(StreamCursor::parse(&text, "b", 0..2), None);
        for at in 0..text.len() {
            let mut mangled = text.clone();
            mangled.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            assert_eq!(StreamCursor::parse(&mangled, "a", 0..2), None, "{mangled}");
            assert_eq!(StreamCursor::parse(&text[..at], "a", 0..2), None);
        }
    }
}
