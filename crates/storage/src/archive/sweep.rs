//! Makes the [markers](super::markers) of history that this replica has not applied itself: that of an earlier
//! release, of a backup or of a peer. Without them, the first dated read of a wallet would walk all its later events.
//!
//! A sweep starts from the balances in the replica's snapshot, and undoes events until it meets those that have
//! their markers. It holds a copy of the books meanwhile, so a pool sweeps one archive at a time.
//! No failure of it fails the archive. The next snapshot tries again.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, Rewind};

use super::{events::Walk, jobs::Kind, shared::Shared};
use crate::snapshot::{self, SNAPSHOT};

/// About a megabyte. A step reads its events upward, so that the kernel reads ahead.
const STEP_EVENTS: u64 = 1 << 14;
/// A server that has just started needs all of its disk to load its replicas.
pub(super) const START_DELAY: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 10 });
/// How often an archive looks whether the pool's present sweep has ended.
const TURN_WAIT: Duration = Duration::from_millis(200);

pub(super) struct Sweep {
    rewind: Rewind,
    /// A clone of the pool's.
    _turn: Arc<()>,
}

impl Shared {
    /// Has a sweep made in the background, if a durable snapshot with this last event has many without markers.
    pub fn sweep_if_unmarked(self: &Arc<Self>, last_event: u64) {
        if self.lacks_markers(last_event) {
            self.spawn(Kind::Sweep, self.member.pool.began + START_DELAY, Self::sweep);
        }
    }

    /// Makes all the markers of these books at once, for an archive that has no other user.
    pub fn sweep_now(&self, books: Books) -> io::Result<()> {
        let mut rewind = Rewind::new(books);
        while self.lacks_markers(rewind.start()) && self.step_back(&mut rewind)? {}
        Ok(())
    }

    fn lacks_markers(&self, last_event: u64) -> bool {
        let dropped = self.lock().floor.dropped;
        self.markers.lacks_many(dropped, last_event)
    }

    /// Takes one step, and rests for as long before the next.
    fn sweep(self: &Arc<Self>) -> crate::error::Result<()> {
        let (began, turn) = (Instant::now(), &self.member.pool.sweep_turn);
        let mut sweep = self.sweep.lock().expect("no job follows one that panics");
        if sweep.is_none() {
            // All sweeps run on one thread.
            if Arc::strong_count(turn) > 1 {
                self.spawn(Kind::Sweep, began + TURN_WAIT, Self::sweep);
                return Ok(());
            }
            *sweep =
                self.saved_books().map(|it| Sweep { rewind: Rewind::new(it), _turn: turn.clone() });
        }
        match sweep.as_mut().map(|it| self.step_back(&mut it.rewind)) {
            Some(Ok(true)) => self.spawn(Kind::Sweep, began + 2 * began.elapsed(), Self::sweep),
            Some(Ok(false) | Err(_)) | None => *sweep = None,
        }
        Ok(())
    }

    /// The books in the snapshot, if they can be read and are this archive's.
    fn saved_books(&self) -> Option<Books> {
        let saved = snapshot::decode(&self.folder.0.read(SNAPSHOT).ok()??).ok()?;
        let last = Walk::new(&self.store.events).event(saved.books.last_event().max(1))?;
        saved.seam.is_none_or(|seam| seam == snapshot::seam(&last)).then_some(saved.books)
    }

    /// Says whether there is more to do.
    fn step_back(&self, rewind: &mut Rewind) -> io::Result<bool> {
        let dropped = self.lock().floor.dropped;
        let (last, bottom) = (rewind.last_event(), self.markers.whole_through().max(dropped));
        let (first, mut walk) =
            (bottom.max(last.saturating_sub(STEP_EVENTS)) + 1, Walk::new(&self.store.events));
        let mut events = Vec::with_capacity(STEP_EVENTS as usize);
        for number in first..=last {
            events.push(walk.event(number).ok_or(io::ErrorKind::InvalidData)?);
        }
        let mut is_file_due = false;
        rewind.undo(&events, |marker| is_file_due |= self.markers.add(marker));
        let has_more = rewind.last_event() > bottom;
        if !has_more {
            self.markers.note_whole(rewind.start());
        }
        if is_file_due || !has_more {
            let dropped = self.lock().durable_floor.dropped;
            self.markers.save(dropped)?;
        }
        Ok(has_more)
    }
}
