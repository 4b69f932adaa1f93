//! Group commit: the writes that arrive during one sync all share the next.
//!
//! On a slow disk that one starts [a little late](sync_delay), so that the writes which follow from
//! the last can share it too.

use std::{
    mem,
    time::{Duration, Instant},
};

use tollgate_consensus::{Record, Write, sync_delay};
use tollgate_wire::Node;

type Batch = Vec<(Node, Write)>;

#[derive(Default)]
pub(crate) struct GroupCommit {
    waiting: Vec<(Node, Write)>,
    waiting_bytes: usize,
    /// The replica and number of each write that is being synced, and when that sync began.
    syncing: Vec<(Node, u64)>,
    began_at: Option<Instant>,
    /// How long the last sync took.
    sync_time: Duration,
    /// When the next begins, once the disk is free and a write is waiting.
    due: Option<Instant>,
    /// Whether the waiting writes could not be synced at once.
    has_waited: bool,
}

impl GroupCommit {
    pub fn push(&mut self, node: Node, write: Write) {
        self.waiting_bytes += bytes(&write);
        self.waiting.push((node, write));
    }

    /// Begins a sync if one is due. If its writes have had to wait, also gives the last one's length.
    pub fn begin(&mut self, now: Instant) -> Option<(Batch, Option<Duration>)> {
        if self.waiting.is_empty() {
            (self.due, self.has_waited) = (None, false);
            return None;
        }
        let delay = sync_delay(self.sync_time);
        if self.began_at.is_some() || now < *self.due.get_or_insert(now + delay) {
            self.has_waited = true;
            return None;
        }
        self.syncing.extend(self.waiting.iter().map(|(node, write)| (*node, write.number)));
        (self.began_at, self.due, self.waiting_bytes) = (Some(now), None, 0);
        let previous = mem::take(&mut self.has_waited).then_some(self.sync_time);
        Some((mem::take(&mut self.waiting), previous))
    }

    /// When a sync that is being delayed will begin.
    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// Ends the sync, and gives the writes that it has made durable.
    pub fn end(&mut self, now: Instant) -> impl Iterator<Item = (Node, u64)> {
        let began_at = self.began_at.take().expect("a sync was under way");
        self.sync_time = now - began_at;
        if planted::bug("sync-vouches-for-waiting-writes") {
            self.syncing.extend(self.waiting.iter().map(|(node, write)| (*node, write.number)));
        }
        self.syncing.drain(..)
    }

    /// Drops the writes of a replica that has stopped, as a crash would, unless they are being synced.
    pub fn forget(&mut self, node: Node) {
        self.waiting.retain(|(writer, _)| *writer != node);
        self.waiting_bytes = self.waiting.iter().map(|(_, write)| bytes(write)).sum();
    }

    pub fn is_syncing_for(&self, node: Node) -> bool {
        self.syncing.iter().any(|(writer, _)| *writer == node)
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }
}

fn bytes(write: &Write) -> usize {
    let data = |record: &Record| match record {
        Record::Entry(entry) => entry.data.len(),
        Record::Standing(_) | Record::Reset(_) | Record::Commit(_) | Record::Skip(_) => 0,
    };
    write.records.iter().map(|record| size_of::<Record>() + data(record)).sum()
}
