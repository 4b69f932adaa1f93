//! Holds work back until the archive has in its caches what that will read. Most refunds name a payment
//! that has long left memory, and a leader never waits for the disk.

use std::collections::VecDeque;

use tollgate_ledger::{Archive, PendingRead, Query};

/// The most lookups in one turn, and in one read of the disk.
const STEP_MAX: usize = 128;
/// Any more are dropped, and their questions are asked again. This holds a whole batch of refunds.
const WAITING_MAX: usize = 16_384;

pub(super) struct Lookups<T> {
    new: VecDeque<(Query, T)>,
    on_disk: VecDeque<(Query, T)>,
    reading: Option<(PendingRead, Vec<T>)>,
}

impl<T> Lookups<T> {
    pub fn new() -> Self {
        Self { new: VecDeque::new(), on_disk: VecDeque::new(), reading: None }
    }

    pub fn add(&mut self, query: Query, work: T) {
        if self.new.len() < WAITING_MAX {
            self.new.push_back((query, work));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.new.is_empty()
    }

    /// Work waits for the disk only while a read is under way.
    pub fn is_empty(&self) -> bool {
        self.new.is_empty() && self.reading.is_none()
    }

    /// Gives the work that can be done in this turn.
    pub fn poll(&mut self, archive: &dyn Archive) -> Vec<T> {
        let finished = self.reading.take_if(|(read, _)| read.try_recv().is_ok());
        let mut ready = finished.map_or_else(Vec::new, |(_, work)| work);
        for _ in 0..STEP_MAX {
            let Some((query, work)) = self.new.pop_front() else { break };
            if archive.read_from_memory(&query).is_some() {
                ready.push(work);
            } else if self.on_disk.len() < WAITING_MAX {
                self.on_disk.push_back((query, work));
            }
        }
        if self.reading.is_none() && !self.on_disk.is_empty() {
            let (queries, work) = self.on_disk.drain(..self.on_disk.len().min(STEP_MAX)).unzip();
            self.reading = Some((archive.read_in_background(queries), work));
        }
        ready
    }
}
