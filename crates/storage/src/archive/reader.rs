//! Reading an archive's events in order, on a thread that can wait for the disk.
//!
//! Such a thread may lose its core for long, and the replica needs the archive's lock for each event that it appends.
//! So it takes from the disk whatever is there, and only copies the rest under that lock.

use std::{
    io,
    ops::Range,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
    sync::{Arc, Weak},
};

use tollgate_ledger::Event;

use super::{ArchiveHandle, Closer, batch::BYTES_PER_EVENT, shared::Shared};

/// So many events are copied under the lock at a time, which takes a few microseconds.
const COPIED_MAX: usize = 512;

/// Reads an archive without keeping it open, so its replica can be restarted however slow the reader is.
#[derive(Clone)]
pub struct EventReader {
    shared: Weak<Shared>,
    closer: Weak<Closer>,
}

/// Consecutive events, each as [`Event::encode`] gives it.
#[derive(Default)]
pub struct EncodedEvents {
    bytes: Vec<u8>,
    /// Where each ends.
    ends: Vec<u32>,
}

impl EncodedEvents {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        (0..self.len()).map(|place| {
            let start = place.checked_sub(1).map_or(0, |before| self.ends[before]);
            &self.bytes[start as usize..self.ends[place] as usize]
        })
    }

    /// Decodes one of them.
    pub fn decode(event: &[u8]) -> io::Result<Event> {
        Event::decode(event).ok_or_else(|| io::Error::other("an event cannot be decoded"))
    }

    pub(super) fn push(&mut self, event: &[u8]) {
        self.bytes.extend_from_slice(event);
        self.ends.push(self.bytes.len() as u32);
    }

    /// Adds events that follow each other in `bytes` from `start` on, and have these `ends` there.
    pub(super) fn push_all(&mut self, bytes: &[u8], start: u32, ends: &[u32]) {
        let (base, end) = (self.bytes.len() as u32, ends.last().map_or(start, |&it| it));
        self.bytes.extend_from_slice(&bytes[start as usize..end as usize]);
        self.ends.extend(ends.iter().map(|end| end - start + base));
    }
}

impl EventReader {
    /// The first few of these events, which must all have been appended. Gives none if the first has been dropped.
    pub fn read(&self, wanted: Range<u64>) -> io::Result<Vec<Event>> {
        self.open()?.events(wanted)
    }

    /// Replaces `events` by those that [`Self::read`] would give, and leaves them encoded.
    pub fn read_encoded(&self, wanted: Range<u64>, events: &mut EncodedEvents) -> io::Result<()> {
        self.open()?.encoded_events(wanted, events)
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
        let mut events = EncodedEvents::default();
        self.encoded_events(wanted, &mut events)?;
        events.iter().map(EncodedEvents::decode).collect()
    }

    fn encoded_events(&self, wanted: Range<u64>, events: &mut EncodedEvents) -> io::Result<()> {
        events.bytes.clear();
        events.ends.clear();
        // So that nothing is allocated under the lock, as a rule.
        let count = (wanted.end.saturating_sub(wanted.start) as usize).min(COPIED_MAX);
        events.bytes.reserve(2 * BYTES_PER_EVENT * count);
        events.ends.reserve(count);
        if panic::catch_unwind(AssertUnwindSafe(|| self.shared.scan(wanted, events))).is_err() {
            self.make_durable(0)?;
        }
        Ok(())
    }
}

impl Shared {
    fn scan(self: &Arc<Self>, wanted: Range<u64>, events: &mut EncodedEvents) {
        let recent = self.recent();
        if wanted.start <= recent.floor.dropped {
            return;
        }
        if wanted.start > recent.durable() {
            let end = wanted.end.min(wanted.start + COPIED_MAX as u64);
            return recent.copy(wanted.start..end, events);
        }
        drop(recent);
        let result = self.store.events.scan(wanted.clone(), events);
        // Its file may have gone meanwhile.
        if result.is_err() && wanted.start <= self.recent().floor.dropped {
            *events = EncodedEvents::default();
        } else {
            self.or_unwind(result);
        }
    }
}
