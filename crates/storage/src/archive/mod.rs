//! A shard's events on disk, and the index from IDs to them.
//!
//! Appending touches memory only: the newest events are a [`Batch`](batch::Batch) with a hash
//! index. A background thread sorts each full batch and adds it to the [`Store`] in one piece.
//! There is no journal, since the log can replay whatever a crash takes, as long as no snapshot
//! gets ahead of the store: that is what [`ArchiveHandle::make_durable`] is for.
//!
//! A batch leaves memory only after the store has it, so a reader that looks in memory first and
//! in the store second misses nothing.

mod batch;
mod filter;
mod gulps;
mod key;
mod lsm;
mod manifest;
mod recent;
mod store;
mod tree;
mod workers;

use std::{path::Path, sync::Arc};

use key::IndexKey;
use recent::Lookup;
use store::Store;
use tollgate_ledger::{Archive, Event, Horizon, Mark, TransferId};
pub use workers::EXIT_ARCHIVE_FAILED;
use workers::{Shared, Workers};

use crate::{Folder, error::Result};

/// With this many batches waiting for the disk, new work should be turned away.
const UNWRITTEN_BEHIND: usize = 4;
/// With this many, appending waits.
const UNWRITTEN_MAX: usize = 6;

/// The archive of a data folder.
///
/// If it meets damage or the disk fails, it ends the process with [`EXIT_ARCHIVE_FAILED`] rather
/// than give a wrong answer. After damage, the next start rebuilds the folder from peers.
pub struct DiskArchive {
    last: u64,
    handle: ArchiveHandle,
}

/// Makes a [`DiskArchive`] durable, from any thread.
#[derive(Clone)]
pub struct ArchiveHandle {
    shared: Arc<Shared>,
    _workers: Arc<Workers>,
}

impl DiskArchive {
    pub(crate) fn open(dir: &Path, folder: Folder) -> Result<Self> {
        let is_new = !dir.try_exists()?;
        let (store, writer) = Store::open(dir)?;
        // The name of an older one was synced when the folder was opened.
        if is_new {
            folder.0.sync_names()?;
        }
        let last = writer.last();
        let shared = Arc::new(Shared::new(store, &writer, folder)?);
        let workers = Arc::new(Workers::start(&shared, writer)?);
        Ok(Self { last, handle: ArchiveHandle { shared, _workers: workers } })
    }

    /// A handle for other threads.
    pub fn handle(&self) -> ArchiveHandle {
        self.handle.clone()
    }
}

impl ArchiveHandle {
    /// Returns once the events through number `through`, all of them appended, are on disk.
    pub fn make_durable(&self, through: u64) {
        let mut recent = self.shared.recent();
        assert!(through <= recent.last(), "event {through} is not in the archive");
        if recent.is_unsealed(through) {
            recent.seal();
            self.shared.notify();
        }
        drop(self.shared.wait_while(recent, |recent| recent.durable() < through));
    }

    /// Lets go of what is behind the horizon of a durable snapshot. The files follow a little later.
    pub(crate) fn forget(&self, horizon: &Horizon) {
        let floor = &mut self.shared.recent().floor;
        floor.dropped = floor.dropped.max(horizon.forgotten());
        floor.keys_before_ms = floor.keys_before_ms.max(horizon.unindexed_before_ms());
    }
}

impl Archive for DiskArchive {
    fn last(&self) -> u64 {
        self.last
    }

    fn append(&mut self, event: Event) {
        let shared = &self.handle.shared;
        let mut recent = shared.recent();
        self.last += 1;
        if recent.push(&event) {
            recent.seal();
            shared.store.tempo.note_full(recent.unwritten());
            shared.notify();
            drop(shared.wait_while(recent, |recent| recent.unwritten() >= UNWRITTEN_MAX));
        }
    }

    fn skip_to(&mut self, first: u64) {
        assert!(first > self.last, "an archive never goes back");
        self.last = first - 1;
        self.handle.shared.recent().skip_to(first);
        self.handle.shared.notify();
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        let (shared, key) = (&self.handle.shared, IndexKey::new(mark, id));
        let lookup = shared.recent().find(&key);
        let number = match lookup {
            Lookup::Found(number) => Some(number),
            Lookup::Absent => None,
            // After a crash the index may be ahead of the events.
            Lookup::Unknown => shared.or_die(shared.store.find(&key)).filter(|&it| it <= self.last),
        };
        number.filter(|&number| number > shared.recent().floor.dropped)
    }

    fn anticipate<'a>(&self, ids: impl Iterator<Item = &'a TransferId>) {
        self.handle.shared.recent().anticipate(ids);
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        assert!(from > 0, "events are numbered from 1");
        let shared = &self.handle.shared;
        let end = from.saturating_add(limit as u64).min(self.last + 1);
        let mut events = Vec::new();
        let is_dropped = || from <= shared.recent().floor.dropped;
        while from + (events.len() as u64) < end && !is_dropped() {
            let wanted = from + events.len() as u64..end;
            if !shared.recent().read(wanted.clone(), &mut events) {
                let read = shared.store.read(wanted, &mut events);
                // Its file may have gone since the last look.
                if read.is_ok() || !is_dropped() {
                    shared.or_die(read);
                }
            }
        }
        events
    }

    fn is_behind(&self) -> bool {
        self.handle.shared.recent().unwritten() >= UNWRITTEN_BEHIND
    }
}
