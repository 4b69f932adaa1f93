//! A reader's place in the event stream: the last committed event seen on each of a run of shards.
//!
//! The reader keeps it, so any gateway can resume a stream. Its text ends in a checksum that is
//! seeded with the cluster's ID, because a mangled or foreign cursor would skip events silently.
//!
//! A cursor stands for the shards that it was first made for, and for all that doublings have made of them since.

use std::{collections::BTreeMap, ops::Range};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use tollgate_ledger::{Nonce, ShardId, Term, encode};
use tollgate_wire::{Cluster, Cursor};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The text that stands for the oldest event that each shard keeps.
pub const START: &str = "start";
/// The place on a shard whose end nobody could tell. No history has it, so no stream begins there.
pub const NOWHERE: Cursor = Cursor { event: u64::MAX, term: 1, nonce: Nonce::MAX, notice: (0, 0) };

/// An event's number, [term](Cursor::term) and nonce.
type Place = (u64, Term, Nonce);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamCursor {
    seed: u64,
    /// How many shards the cluster was founded with, and how many it had when the cursor was first made.
    founding_shards: u16,
    shards: u16,
    first: ShardId,
    /// One for each shard from `first` on.
    events: Vec<Place>,
    /// Those on the shards that have been made since. One that is missing has not been read.
    halves: BTreeMap<ShardId, Place>,
    /// The shards whose place is a guess that no leader has confirmed, and its Unix time.
    guessed_at_ms: BTreeMap<ShardId, u64>,
}

impl StreamCursor {
    /// Just after these events, one for each shard from `first` on, of so many `shards` in all.
    pub fn new(
        cluster: &Cluster,
        shards: u16,
        first: ShardId,
        places: impl IntoIterator<Item = Cursor>,
    ) -> Self {
        Self {
            seed: xxh3_64(cluster.id.as_bytes()),
            founding_shards: cluster.founding_shards(),
            shards,
            first,
            events: places.into_iter().map(|it| (it.event, it.term, it.nonce)).collect(),
            halves: BTreeMap::new(),
            guessed_at_ms: BTreeMap::new(),
        }
    }

    /// Notes that the place on `shard` was guessed at this Unix time, until it next advances.
    pub fn mark_guess(&mut self, shard: ShardId, at_ms: u64) {
        self.guessed_at_ms.insert(shard, at_ms);
    }

    /// When the place on `shard` was guessed, if it was.
    pub fn guessed_at_ms(&self, shard: ShardId) -> Option<u64> {
        self.guessed_at_ms.get(&shard).copied()
    }

    /// The cursor in `text`, if it is one of this cluster's.
    pub fn parse(text: &str, cluster: &Cluster) -> Option<Self> {
        let empty = Self::new(cluster, cluster.founding_shards(), 0, []);
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, _) = bytes.split_last_chunk().filter(|(body, sum)| empty.sum(body) == **sum)?;
        let ((first, events, guessed_at_ms), doubled) = decode(body)?;
        let (shards, halves) = doubled.unwrap_or((empty.shards, BTreeMap::new()));
        // A restored cluster is founded with its backup's shards, and a cursor may be older than those.
        let (few, many) = (shards.min(empty.founding_shards), shards.max(empty.founding_shards));
        let is_possible = few > 0 && many.is_multiple_of(few) && (many / few).is_power_of_two();
        is_possible.then_some(Self { shards, first, events, halves, guessed_at_ms, ..empty })
    }

    /// The places in a cursor of any cluster, whose checksum is not verified.
    pub fn foreign_places(text: &str) -> Option<BTreeMap<ShardId, Cursor>> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let ((first, events, _), doubled) = decode(bytes.split_last_chunk::<4>()?.0)?;
        let halves = doubled.into_iter().flat_map(|(_, halves)| halves);
        let places = (first..=ShardId::MAX).zip(events).chain(halves);
        Some(places.map(|(shard, place)| (shard, cursor_at(place))).collect())
    }

    /// How many shards the cluster had when it was first made.
    pub fn shard_count(&self) -> u16 {
        self.shards
    }

    /// Whether it knows of more shards than these.
    pub fn is_ahead_of(&self, shards: u16) -> bool {
        self.shards > shards || self.halves.keys().any(|&half| half >= shards)
    }

    /// The part that is about `shards`, which are of its own [count](Self::shard_count), if it covers them.
    pub fn part(mut self, shards: Range<ShardId>) -> Option<Self> {
        let skip = usize::from(shards.start.checked_sub(self.first)?);
        self.events = self.events.get(skip..skip + shards.len())?.to_vec();
        self.halves.retain(|half, _| shards.contains(&(half % self.shards)));
        Some(Self { first: shards.start, ..self })
    }

    /// The shards that it stands for, once there are so many in all.
    pub fn covered(&self, shards: u16) -> Vec<ShardId> {
        let own = self.first..self.first + self.events.len() as ShardId;
        (0..shards).filter(|shard| own.contains(&(shard % self.shards))).collect()
    }

    /// The last that it has read of `shard` and the shards that this descends from.
    pub fn nearest_to(&self, shard: ShardId) -> ShardId {
        let counts = std::iter::successors(Some(self.shards), |it| it.checked_mul(2));
        let lineage = counts.map(|count| shard % count);
        lineage.filter(|it| self.halves.contains_key(it)).last().unwrap_or(shard % self.shards)
    }

    /// The last event seen on `shard`.
    pub fn place(&self, shard: ShardId) -> Cursor {
        cursor_at(match shard < self.shards {
            true => self.events[usize::from(shard - self.first)],
            false => self.halves.get(&shard).copied().unwrap_or_default(),
        })
    }

    /// Notes that `shard`'s events have been seen through this one.
    pub fn advance(&mut self, shard: ShardId, Cursor { event, term, nonce, .. }: Cursor) {
        let seen = match shard < self.shards {
            true => &mut self.events[usize::from(shard - self.first)],
            false => self.halves.entry(shard).or_default(),
        };
        if event >= seen.0 {
            *seen = (event, term, nonce);
        }
        self.guessed_at_ms.remove(&shard);
    }

    /// Goes back to this place on `shard`.
    pub fn rewind(&mut self, shard: ShardId, place: Cursor) {
        match shard < self.shards {
            true => self.events[usize::from(shard - self.first)] = Place::default(),
            false => _ = self.halves.remove(&shard),
        }
        self.advance(shard, place);
    }

    /// What the reader is given. Until a doubling, it has the form that `d3b4137` gave.
    pub fn text(&self) -> String {
        let mut bytes = Vec::new();
        encode(&(self.first, &self.events, &self.guessed_at_ms), &mut bytes);
        if self.shards != self.founding_shards || !self.halves.is_empty() {
            encode(&(self.shards, &self.halves), &mut bytes);
        }
        bytes.extend(self.sum(&bytes));
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    fn sum(&self, body: &[u8]) -> [u8; 4] {
        (xxh3_64_with_seed(body, self.seed) as u32).to_le_bytes()
    }
}

/// The first shard, the places from there on, and the guesses.
type Head = (ShardId, Vec<Place>, BTreeMap<ShardId, u64>);
/// The number of shards, and the places on later halves. A cursor has this only after a doubling.
type Doubled = (u16, BTreeMap<ShardId, Place>);

fn decode(body: &[u8]) -> Option<(Head, Option<Doubled>)> {
    let (head, rest) = postcard::take_from_bytes(body).ok()?;
    Some((head, (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().ok()?))
}

fn cursor_at((event, term, nonce): Place) -> Cursor {
    Cursor { event, term, nonce, ..Cursor::default() }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    fn places<const N: usize>(events: [u64; N]) -> [Cursor; N] {
        events.map(|event| Cursor { event, term: event / 10, nonce: 7, ..Cursor::default() })
    }

    /// It has five shards.
    pub fn cluster(id: &str) -> Cluster {
        let shards = Vec::from_iter(
            (2..7).map(|port| format!("{{ seats = [{{ machine = 'a', port = {port} }}] }}")),
        );
        let machine = "{ name = 'a', host = 'a', zone = 'a', gateway_port = 1 }";
        let shards = shards.join(", ");
        format!("id = '{id}'\nrevision = 1\nmachines = [{machine}]\nshards = [{shards}]")
            .parse()
            .unwrap()
    }

    #[test]
    fn a_cursor_serves_the_shards_that_it_covers_and_no_others() {
        let text = StreamCursor::new(&cluster("a"), 5, 2, places([20, 30, 40])).text();
        let part = |shards| {
            StreamCursor::parse(&text, &cluster("a"))?.part(shards).map(|cursor| cursor.events)
        };
        assert_eq!(part(2..5), Some(vec![(20, 2, 7), (30, 3, 7), (40, 4, 7)]));
        assert_eq!(part(3..4), Some(vec![(30, 3, 7)]));
        assert_eq!(part(1..3), None);
        assert_eq!(part(4..6), None);
    }

    #[test]
    fn a_guess_is_kept_until_its_shard_has_answered() {
        let mut cursor = StreamCursor::new(&cluster("a"), 5, 0, places([0, 0]));
        (0..2).for_each(|shard| cursor.mark_guess(shard, 7));
        cursor.advance(0, Cursor::default());
        let cursor = StreamCursor::parse(&cursor.text(), &cluster("a")).unwrap();
        assert_eq!([0, 1].map(|shard| cursor.guessed_at_ms(shard)), [None, Some(7)]);
    }

    #[test]
    fn a_mangled_or_foreign_cursor_is_refused() {
        let text = StreamCursor::new(&cluster("a"), 5, 0, places([1_000, 2_000])).text();
        assert_eq!(StreamCursor::parse(&text, &cluster("b")), None);
        for at in 0..text.len() {
            let mut mangled = text.clone();
            mangled.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            assert_eq!(StreamCursor::parse(&mangled, &cluster("a")), None, "{mangled}");
            assert_eq!(StreamCursor::parse(&text[..at], &cluster("a")), None);
        }
    }

    #[test]
    fn an_old_cursor_stands_for_all_that_its_shards_have_become() {
        let text = StreamCursor::new(&cluster("a"), 5, 0, places([10, 20, 30, 40, 50])).text();
        let doubled = cluster("a").doubled(&[7, 8, 9, 10, 11]).unwrap();
        let mut cursor = StreamCursor::parse(&text, &doubled).unwrap();
        assert_eq!(
            (cursor.text(), cursor.place(6), cursor.nearest_to(16)),
            (text, Cursor::default(), 1)
        );
        [6, 7].into_iter().for_each(|shard| cursor.advance(shard, places([60])[0]));
        let cursor = StreamCursor::parse(&cursor.text(), &doubled).unwrap().part(1..2).unwrap();
        assert_eq!((cursor.covered(20), cursor.halves.len()), (vec![1, 6, 11, 16], 1));
        assert_eq!([1, 6, 11, 16].map(|shard| cursor.nearest_to(shard)), [1, 6, 1, 6]);
        assert!(cursor.is_ahead_of(5) && !cursor.is_ahead_of(10));
    }
}
