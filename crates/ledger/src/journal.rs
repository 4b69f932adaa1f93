//! Which wallets have changed since the last snapshot, and since the last checkpoint.
//!
//! This is an undo log: before a wallet is handed out for writing, it is noted as it was. The table
//! does that itself, so no op can leave a change out. With uneven traffic over millions of wallets
//! every bucket changes within seconds, which is why wallets are noted and not buckets.
//!
//! The journal is no part of the replicated state. Books that have none are read whole.

use std::{mem, sync::Arc};

use crate::{Books, Wallet, WalletId, sums::SharedSums};

/// Notes are kept in chunks of this many, so that a frozen copy of the books shares nearly all of them.
const CHUNK_NOTES: usize = 1_024;
/// A trail is given up at one note for so many wallets. That bounds it to two bytes a wallet, and
/// reading all wallets then costs little more than looking the changed ones up.
const WALLETS_PER_NOTE_MIN: usize = 16;

/// A wallet as it was before a change, or none if it was opened.
pub(crate) type Note = (WalletId, Option<Wallet>);

const _: () = assert!(size_of::<Note>() == 32);

/// The term, index and nonce of the entry after which a snapshot was taken.
pub type SnapshotId = [u64; 3];

/// Every wallet that has changed since some moment. The first note of each has it as it was then.
#[derive(Clone, Debug)]
pub(crate) struct Trail<T> {
    pub since: T,
    chunks: Vec<Arc<Vec<Note>>>,
    notes: usize,
}

impl<T> Trail<T> {
    pub fn new(since: T) -> Self {
        Self { since, chunks: Vec::new(), notes: 0 }
    }

    /// Gives how many notes it then has.
    fn push(&mut self, chunk: &Arc<Vec<Note>>) -> usize {
        self.chunks.push(chunk.clone());
        self.notes += chunk.len();
        self.notes
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Journal {
    /// The first event after the later of the trails began, or 0 if there is no trail. A wallet whose
    /// last event is this or later has been written since, and so has a note on both.
    first_event: u64,
    /// The end of both trails.
    open: Vec<Note>,
    pub unsaved: Option<Trail<SnapshotId>>,
    pub unsummed: Option<Trail<SharedSums>>,
}

impl Journal {
    #[inline(always)]
    pub fn note_write(&mut self, id: WalletId, before: &Wallet, wallets: usize) {
        // A payment writes both balances, and then links both wallets to its event.
        let is_noted =
            || matches!(&self.open[..], [.., one, other] if one.0 == id || other.0 == id);
        if before.last_event < self.first_event && !is_noted() {
            self.push((id, Some(*before)), wallets);
        }
    }

    #[inline]
    pub fn note_opening(&mut self, id: WalletId, wallets: usize) {
        if self.first_event > 0 {
            self.push((id, None), wallets);
        }
    }

    #[inline(always)]
    fn push(&mut self, note: Note, wallets: usize) {
        self.open.push(note);
        if self.open.len() == CHUNK_NOTES {
            self.seal(wallets);
        }
    }

    /// Call this just before a trail begins.
    pub fn divide(&mut self, last_event: u64, wallets: usize) {
        if !self.open.is_empty() {
            self.seal(wallets);
        }
        self.first_event = last_event + u64::from(!planted::bug("journal-skips-last-wallet"));
    }

    #[cold]
    fn seal(&mut self, wallets: usize) {
        let next = Vec::with_capacity(self.open.len().next_power_of_two());
        let chunk = Arc::new(mem::replace(&mut self.open, next));
        let notes_max = (wallets / WALLETS_PER_NOTE_MIN).max(CHUNK_NOTES);
        self.unsaved.take_if(|trail| trail.push(&chunk) > notes_max);
        self.unsummed.take_if(|trail| trail.push(&chunk) > notes_max);
        if self.unsaved.is_none() && self.unsummed.is_none() {
            self.first_event = 0;
        }
    }

    /// The notes of one of its trails, oldest first.
    pub fn notes<'a, T>(&'a self, trail: &'a Trail<T>) -> impl Iterator<Item = &'a Note> {
        trail.chunks.iter().flat_map(|chunk| chunk.iter()).chain(&self.open)
    }
}

impl Books {
    /// These books are in this snapshot, or are about to be. Later changes are noted for the next one.
    pub fn note_snapshot(&mut self, snapshot: impl Into<SnapshotId>) {
        self.wallets.journal.divide(self.last_event(), self.wallets.len());
        self.wallets.journal.unsaved = Some(Trail::new(snapshot.into()));
    }

    /// The snapshot that their [changed pages](Self::changed_pages) would add to, unless too much has changed.
    pub fn changed_since(&self) -> Option<SnapshotId> {
        Some(self.wallets.journal.unsaved.as_ref()?.since)
    }
}
