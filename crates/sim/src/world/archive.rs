//! An archive that fails on demand, which is how the simulator makes one replica stop alone.

use std::ops::{Deref, DerefMut};

use tollgate_ledger::{Archive, Event, Mark, MemoryArchive, TransferId};

/// The reason that it gives. A replica that fails for any other has a bug.
pub(super) const BROKEN: &str = "the simulator has broken its archive";

pub struct FallibleArchive {
    inner: MemoryArchive,
    /// Whether it reports a failure, which the host finds after the replica's turn.
    pub(super) has_failed: bool,
    /// Whether it panics in the middle of a turn, as a broken invariant does.
    pub(super) panics: bool,
}

impl FallibleArchive {
    pub(super) fn new(inner: MemoryArchive) -> Self {
        Self { inner, has_failed: false, panics: false }
    }
}

impl Archive for FallibleArchive {
    fn last(&self) -> u64 {
        self.inner.last()
    }

    fn append(&mut self, event: Event) {
        assert!(!self.panics, "{BROKEN}");
        self.inner.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.inner.skip_to(first);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.inner.read(from, limit)
    }

    fn failure(&self) -> Option<String> {
        self.has_failed.then(|| BROKEN.into())
    }
}

impl Deref for FallibleArchive {
    type Target = MemoryArchive;

    fn deref(&self) -> &MemoryArchive {
        &self.inner
    }
}

impl DerefMut for FallibleArchive {
    fn deref_mut(&mut self) -> &mut MemoryArchive {
        &mut self.inner
    }
}
