//! Group commit: the writes that arrive during one sync all share the next.

use std::{
    mem,
    time::{Duration, Instant},
};

use tollgate_consensus::{Record, Write};
use tollgate_wire::Node;

type Batch = Vec<(Node, Write)>;

#[derive(Default)]
pub(crate) struct GroupCommit {
    waiting: Vec<(Node, Write)>,
    waiting_bytes: usize,
    /// The replica and number of each write that is being synced, and when that sync began.
    syncing: Vec<(Node, u64)>,
    began_at: Option<Instant>,
    /// How long the last sync took, if the waiting writes have had to wait for it.
    waited_for: Option<Duration>,
}

impl GroupCommit {
    pub fn push(&mut self, node: Node, write: Write) {
        self.waiting_bytes += bytes(&write);
        self.waiting.push((node, write));
    }

    /// Begins a sync unless one is under way. Also gives the length of the sync that held it up.
    pub fn begin(&mut self, now: Instant) -> Option<(Batch, Option<Duration>)> {
        if self.began_at.is_some() || self.waiting.is_empty() {
            return None;
        }
        self.syncing.extend(self.waiting.iter().map(|(node, write)| (*node, write.number)));
        (self.began_at, self.waiting_bytes) = (Some(now), 0);
        Some((mem::take(&mut self.waiting), self.waited_for.take()))
    }

    /// Ends the sync, and gives the writes that it has made durable.
    pub fn end(&mut self, now: Instant) -> impl Iterator<Item = (Node, u64)> {
        let began_at = self.began_at.take().expect("a sync was under way");
        self.waited_for = (!self.waiting.is_empty()).then(|| now - began_at);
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
