//! Reading an archive's events in order, on a thread that can wait for the disk.

use std::{
    io,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Weak},
};

use tollgate_ledger::Event;

use super::{ArchiveHandle, Closer, shared::Shared};

/// Reads an archive without keeping it open, so its replica can be restarted however slow the reader is.
#[derive(Clone)]
pub struct EventReader {
    shared: Weak<Shared>,
    closer: Weak<Closer>,
}

impl EventReader {
    /// The first few of these events, which must all have been appended. Gives none if the first has been dropped.
    pub fn read(&self, wanted: Range<u64>) -> io::Result<Vec<Event>> {
        let open = self.closer.upgrade().zip(self.shared.upgrade());
        let (_closer, shared) = open.ok_or_else(|| io::Error::other("the replica has stopped"))?;
        ArchiveHandle { shared, _closer }.events(wanted)
    }
}

impl ArchiveHandle {
    /// A reader that may outlive the archive.
    pub fn reader(&self) -> EventReader {
        EventReader { shared: Arc::downgrade(&self.shared), closer: Arc::downgrade(&self._closer) }
    }

    /// Does what [`EventReader::read`] does. An error means that the archive has failed.
    pub(super) fn events(&self, wanted: Range<u64>) -> io::Result<Vec<Event>> {
        let (shared, mut events) = (&self.shared, Vec::new());
        let read = AssertUnwindSafe(|| {
            if wanted.start > shared.recent().floor.dropped
                && !shared.recent().read(wanted.clone(), &mut events)
            {
                shared.read_block(wanted, &mut events);
            }
        });
        if panic::catch_unwind(read).is_err() {
            self.make_durable(0)?;
        }
        Ok(events)
    }
}
