//! Group commit: the writes that arrive during one sync all share the next, whichever of a server's
//! hosts they come from.
//!
//! On a slow disk that one starts [a little late](sync_delay), so that the writes which follow from
//! the last can share it too.

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Record, Write, sync_delay};
use tollgate_wire::{LoopId, Node};

use crate::{Shared, member::Input};

type Batch = Vec<(Node, Write)>;

/// A server's writes, from when a host hands them in until it has heard that they are on disk.
#[derive(Default)]
pub(crate) struct GroupCommit {
    waiting: Vec<(LoopId, Node, Write)>,
    waiting_bytes: usize,
    /// The number of each write that is being synced, and when that sync began.
    syncing: Vec<(LoopId, Node, u64)>,
    began_at: Option<Instant>,
    /// What the hosts have yet to tell their replicas.
    progress: Vec<(LoopId, Node, Input)>,
    /// How long the last sync took.
    sync_time: Duration,
    /// When the next begins, once the disk is free and a write is waiting.
    due: Option<Instant>,
    /// Whether the waiting writes could not be synced at once.
    has_waited: bool,
}

impl GroupCommit {
    /// Begins a sync if one is due.
    pub fn begin(&mut self, now: Instant) -> Option<Batch> {
        if self.waiting.is_empty() {
            return None;
        }
        let delay = sync_delay(self.sync_time);
        if self.began_at.is_some() || now < *self.due.get_or_insert(now + delay) {
            self.has_waited = true;
            return None;
        }
        self.syncing
            .extend(self.waiting.iter().map(|(id, node, write)| (*id, *node, write.number)));
        (self.began_at, self.due, self.waiting_bytes) = (Some(now), None, 0);
        // On its own a replica would take the two syncs for one, and call a good disk slow.
        if mem::take(&mut self.has_waited) {
            let began = |&(id, node, _): &_| (id, node, Input::SyncBegan(now, self.sync_time));
            self.progress.extend(self.syncing.iter().map(began));
        }
        Some(self.waiting.drain(..).map(|(_, node, write)| (node, write)).collect())
    }

    /// Ends the sync. Gives the loops that had writes in it, or have some for the next.
    pub fn end(&mut self, now: Instant) -> Vec<LoopId> {
        let began_at = self.began_at.take().expect("a sync was under way");
        self.sync_time = now - began_at;
        if planted::bug("sync-vouches-for-waiting-writes") {
            for (_, node, number) in &mut self.syncing {
                *number =
                    self.waiting.iter().rfind(|it| it.1 == *node).map_or(*number, |it| it.2.number);
            }
        }
        let writers = self.syncing.iter().map(|it| it.0).chain(self.waiting.iter().map(|it| it.0));
        let mut writers = Vec::from_iter(writers);
        writers.sort_unstable();
        writers.dedup();
        let synced = |(id, node, number)| (id, node, Input::Synced(number));
        self.progress.extend(self.syncing.drain(..).map(synced));
        writers
    }

    /// Drops the waiting writes of `node`, and says how many there were.
    fn forget(&mut self, node: Node) -> usize {
        let count = self.waiting.extract_if(.., |it| it.1 == node).count();
        self.waiting_bytes = self.waiting.iter().map(|(.., write)| bytes(write)).sum();
        if self.waiting.is_empty() {
            (self.due, self.has_waited) = (None, false);
        }
        count
    }
}

/// One host's part in the group commit. It takes the lock only while it has writes there.
pub(crate) struct Writer {
    shared: Arc<Shared>,
    id: LoopId,
    /// The writes of this poll.
    new: Batch,
    /// How many it has handed in, and has not heard the end of.
    unsynced: usize,
    /// As of its last poll.
    due: Option<Instant>,
    is_backed_up: bool,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, id: LoopId) -> Self {
        Self { shared, id, new: Vec::new(), unsynced: 0, due: None, is_backed_up: false }
    }

    pub fn push(&mut self, node: Node, write: Write) {
        self.new.push((node, write));
    }

    /// Hands in the new writes, and begins a sync if one is due.
    pub fn begin(&mut self, now: Instant) -> Option<Batch> {
        self.unsynced += self.new.len();
        (self.due, self.is_backed_up) = (None, false);
        if self.unsynced == 0 {
            return None;
        }
        let mut log = self.shared.log();
        log.waiting_bytes += self.new.iter().map(|(_, write)| bytes(write)).sum::<usize>();
        log.waiting.extend(self.new.drain(..).map(|(node, write)| (self.id, node, write)));
        let batch = log.begin(now);
        (self.due, self.is_backed_up) = (log.due, !log.waiting.is_empty());
        batch
    }

    /// Keeps the new writes for another poll, which is due at once.
    pub fn put_off(&mut self, now: Instant) {
        self.due = Some(now);
    }

    /// Tells what has become of its writes since the last call.
    pub fn take_progress(&mut self, mut tell: impl FnMut(Node, Input)) {
        if self.unsynced == 0 {
            return;
        }
        for (_, node, input) in self.shared.log().progress.extract_if(.., |it| it.0 == self.id) {
            self.unsynced -= usize::from(matches!(input, Input::Synced(_)));
            tell(node, input);
        }
    }

    /// When a sync that is being delayed will begin.
    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    /// Drops the writes of a replica that has stopped, as a crash would, unless they are being synced.
    pub fn forget(&mut self, node: Node) {
        self.new.retain(|(writer, _)| *writer != node);
        self.unsynced -= self.shared.log().forget(node);
    }

    pub fn is_syncing_for(&self, node: Node) -> bool {
        let log = self.shared.log();
        log.syncing.iter().any(|it| it.1 == node) || log.progress.iter().any(|it| it.1 == node)
    }

    /// How much waits for the sync under way, if this host will hear of its end.
    pub fn waiting_bytes(&self) -> usize {
        if !self.is_backed_up || self.unsynced == 0 {
            return 0;
        }
        let log = self.shared.log();
        if log.began_at.is_some() { log.waiting_bytes } else { 0 }
    }
}

fn bytes(write: &Write) -> usize {
    let data = |record: &Record| match record {
        Record::Entry(entry) => entry.data.len(),
        Record::Standing(_) | Record::Reset(_) | Record::Commit(_) | Record::Skip(_) => 0,
    };
    write.records.iter().map(|record| size_of::<Record>() + data(record)).sum()
}
