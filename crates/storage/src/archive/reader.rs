//! Reading an archive's events in order, on a thread that can wait for the disk.

use std::{
    io,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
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
        self.open()?.events(wanted)
    }

    /// The number of the last event that has been appended.
    pub fn last(&self) -> io::Result<u64> {
        Ok(self.open()?.shared.lock().last())
    }

    /// A folder on the archive's disk, for files that have no name.
    pub fn scratch_folder(&self) -> io::Result<PathBuf> {
        Ok(self.open()?.shared.member.dir().into())
    }

    /// Has the archive's replica polled.
    pub fn wake(&self) {
        _ = self.open().inspect(|it| it.shared.wake());
    }

    fn open(&self) -> io::Result<ArchiveHandle> {
        let open = self.closer.upgrade().zip(self.shared.upgrade());
        let (_closer, shared) = open.ok_or_else(|| io::Error::other("the replica has stopped"))?;
        Ok(ArchiveHandle { shared, _closer })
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
