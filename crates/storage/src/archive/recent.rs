//! The batches in memory: one that takes events, those that wait for the disk, and the one last
//! written, since the newest events are the most read.

use std::{collections::VecDeque, iter, mem, ops::Range, sync::Arc};

use tollgate_ledger::Event;

use super::{batch::Batch, key::HighWater};

pub(super) struct Recent {
    open: Batch,
    /// Oldest first.
    unwritten: VecDeque<Arc<Batch>>,
    written: Option<(Arc<Batch>, HighWater)>,
    /// Of the keys that are only on disk.
    retired: HighWater,
    /// The archive is being dropped.
    pub closing: bool,
}

/// What memory alone can tell about a key.
pub(super) enum Lookup {
    Found(u64),
    Absent,
    Unknown,
}

impl Recent {
    pub fn new(last: u64, retired: HighWater) -> Self {
        let open = Batch::new(last + 1);
        Self { open, unwritten: VecDeque::new(), written: None, retired, closing: false }
    }

    pub fn last(&self) -> u64 {
        self.open.numbers().end - 1
    }

    /// The last event on disk.
    pub fn durable(&self) -> u64 {
        self.unwritten.front().map_or(&self.open, Arc::as_ref).numbers().start - 1
    }

    pub fn unwritten(&self) -> usize {
        self.unwritten.len()
    }

    pub fn is_unsealed(&self, number: u64) -> bool {
        self.open.numbers().contains(&number)
    }

    /// Adds an event, and says whether it is time to seal.
    pub fn push(&mut self, event: &Event) -> bool {
        self.open.push(event);
        self.open.is_full()
    }

    /// Queues the open batch for the disk.
    pub fn seal(&mut self) {
        let next = Batch::new(self.last() + 1);
        self.unwritten.push_back(Arc::new(mem::replace(&mut self.open, next)));
    }

    pub fn next_to_write(&self) -> Option<Arc<Batch>> {
        self.unwritten.front().cloned()
    }

    /// Notes that the next batch, with keys up to `high`, is on disk. Returns the batch that this
    /// retires, so that the caller can free it outside the lock.
    pub fn note_written(&mut self, high: HighWater) -> Option<Arc<Batch>> {
        let batch = self.unwritten.pop_front().expect("one was being written");
        let (retired, high) = self.written.replace((batch, high))?;
        self.retired.merge(&high);
        Some(retired)
    }

    pub fn find(&self, key: &[u8]) -> Lookup {
        let written = self.written.iter().filter(|(_, high)| high.covers(key));
        let mut batches = self.undurable().chain(written.map(|(batch, _)| &**batch));
        match batches.find_map(|batch| batch.find(key)) {
            Some(number) => Lookup::Found(number),
            None if self.retired.covers(key) => Lookup::Unknown,
            None => Lookup::Absent,
        }
    }

    /// Adds the first of `wanted` to `events`, and perhaps more, unless it is only on disk.
    pub fn read(&self, wanted: Range<u64>, events: &mut Vec<Event>) -> bool {
        let mut batches = self.undurable().chain(self.written.iter().map(|(batch, _)| &**batch));
        let Some(batch) = batches.find(|batch| batch.numbers().contains(&wanted.start)) else {
            return false;
        };
        for number in wanted.start..wanted.end.min(batch.numbers().end) {
            events.push(postcard::from_bytes(batch.event(number)).expect("it was encoded here"));
        }
        true
    }

    fn undurable(&self) -> impl Iterator<Item = &Batch> {
        iter::once(&self.open).chain(self.unwritten.iter().map(Arc::as_ref))
    }
}
