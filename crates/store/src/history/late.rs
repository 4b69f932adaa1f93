//! An index of the *late* events: those that the shelf lacks, about IDs that the archive's index drops by date.
//!
//! Yesterday's refund of last year's payment is one, and to miss it would allow another. A leader finds them by
//! reading the events that follow its shelf. That may be a day's, so it saves its index in the store now and then,
//! and the next leader reads only the events after that.

use std::{collections::HashMap, ops::ControlFlow};

use anyhow::Result;
use tollgate_ledger::{Shelf, Topic};
use tollgate_replica::Fetched;

use super::{
    Events,
    catalogue::{Catalogue, Extent, SavedIndex},
    pieces::Pieces,
    write::put,
};
use crate::{Lane, bucket::Bucket};

/// An index is saved after so many events, and a few more for each of its topics.
const UNSAVED_EVENTS_MIN: u64 = if cfg!(test) { 100 } else { 1 << 17 };
const UNSAVED_EVENTS_PER_TOPIC: u64 = 2;

#[derive(Clone, Default)]
pub struct Late {
    /// It has the events from the end of some shelf through this one.
    through: u64,
    /// It has the IDs that are dated before this.
    before_ms: u64,
    /// By the hash of their topic.
    numbers: HashMap<[u8; 16], Vec<u64>>,
}

fn hash(topic: Topic) -> [u8; 16] {
    let hash = tollgate_ledger::with_encoding(&topic, blake3::hash);
    *hash.as_bytes().first_chunk().expect("32 bytes")
}

impl Late {
    /// Begins an index of the IDs that are dated before this time at least, from the saved one if that will do.
    fn begin(pieces: &Pieces, shelf: &Shelf, before_ms: u64) -> Self {
        let load = || {
            let saved = Catalogue::decode(&shelf.catalogue).ok()?.late;
            let SavedIndex { through, before_ms, url, name, extent } =
                saved.filter(|it| it.through > shelf.through && it.before_ms >= before_ms)?;
            let (_, bytes) =
                Lane::Reads.runtime().block_on(pieces.find(&url, &name, extent)).ok()?;
            Some(Self { through, before_ms, numbers: postcard::from_bytes(&bytes).ok()? })
        };
        // The horizon waits at the shelf's time, and nearly all of these events have later keys.
        let before_ms = before_ms.max(shelf.until_ms);
        load().unwrap_or(Self { through: shelf.through, before_ms, numbers: HashMap::new() })
    }

    /// Whether it can be brought up to date for the IDs that are dated before this time.
    pub fn covers(&self, shelf: &Shelf, before_ms: u64) -> bool {
        self.through >= shelf.through && self.before_ms >= before_ms.max(1)
    }

    /// Reads on to the last event, for all IDs that are dated before `before_ms` at least.
    pub fn catch_up(
        &mut self,
        (events, pieces): (&dyn Events, &Pieces),
        shelf: &Shelf,
        before_ms: u64,
    ) -> Result<()> {
        if !self.covers(shelf, before_ms) {
            *self = Self::begin(pieces, shelf, before_ms.max(1));
        }
        events.each(self.through, events.last()?, &mut |number, event| {
            if let Some(topic) = event.topic().filter(|it| it.0.key.date_ms() < self.before_ms) {
                let numbers = self.numbers.entry(hash(topic)).or_default();
                numbers.retain(|_| !event.sums_up_refunds());
                numbers.push(number);
            }
            self.through = number;
            Ok(ControlFlow::Continue(()))
        })
    }

    pub fn find(
        &mut self,
        (events, pieces): (&dyn Events, &Pieces),
        shelf: &Shelf,
        topic: Topic,
    ) -> Result<Fetched> {
        self.catch_up((events, pieces), shelf, topic.0.key.date_ms() + 1)?;
        let (numbers, mut found) = (self.numbers.get(&hash(topic)), Vec::new());
        for &number in numbers.into_iter().flatten().filter(|&&it| it > shelf.through) {
            events.each(number - 1, number, &mut |number, event| {
                found.push((number, event));
                Ok(ControlFlow::Continue(()))
            })?;
        }
        Ok(Fetched { events: found, through: self.through })
    }

    /// Whether a new leader would have much more to read than with this index.
    pub fn is_worth_saving(&self, shelf: &Shelf, saved: Option<&SavedIndex>) -> bool {
        let saved = saved.filter(|it| it.before_ms >= self.before_ms).map_or(0, |it| it.through);
        let unsaved = self.through.saturating_sub(saved.max(shelf.through));
        unsaved >= UNSAVED_EVENTS_MIN + UNSAVED_EVENTS_PER_TOPIC * self.numbers.len() as u64
    }

    /// Writes it to a shard's folder of history in the store at `url`, and waits for that.
    pub fn save(&self, url: String, bucket: &Bucket) -> Result<SavedIndex> {
        let (through, before_ms, mut bytes) = (self.through, self.before_ms, Vec::new());
        let extent = Extent::append(&mut bytes, &self.numbers);
        let name = format!("late/{through:012}-{:016x}", rand::random::<u64>());
        put(bucket, &name, bytes.into())?;
        Ok(SavedIndex { through, before_ms, url, name: bucket.full_name(&name), extent })
    }
}
