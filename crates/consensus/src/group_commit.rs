//! Group commit for slow disks: a sync starts a little late, so that more writes can share it.
//!
//! Writes come in bursts. A vote follows a copied log, a term's first entry follows the sync that
//! ended its election, and the first proposal follows that entry, each by a round trip or so. One
//! that just misses a sync waits for two. So a write for a slow disk is held until the disk has been
//! free for a small part of a sync's time. To the rest of the replica, the disk is only a bit slower.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::Write;

/// The sync times at which writes are held. A quicker disk would gain nothing. A slower one may be
/// stuck, and then the caller must see the writes pile up.
const SLOW_SYNCS: Range<Duration> = Duration::from_millis(200)..Duration::from_millis(2_500);
/// The delay is a sync's time divided by this.
const DELAYS_PER_SYNC: u32 = 12;

#[derive(Default)]
pub(crate) struct GroupCommit {
    /// All the writes that are held, as one.
    held: Option<Write>,
    /// When they are let go. It is set once the disk is free.
    release_at: Option<Instant>,
}

impl GroupCommit {
    pub fn push(&mut self, write: Write) {
        match &mut self.held {
            Some(held) => {
                held.number = write.number;
                held.records.extend(write.records);
            }
            None => self.held = Some(write),
        }
    }

    /// What to hand now to a disk whose syncs take `sync_time`.
    pub fn pop(&mut self, now: Instant, sync_time: Duration, is_busy: bool) -> Option<Write> {
        self.held.as_ref()?;
        if SLOW_SYNCS.contains(&sync_time) {
            let delay = sync_time / DELAYS_PER_SYNC;
            if is_busy || now < *self.release_at.get_or_insert(now + delay) {
                return None;
            }
        }
        self.release_at = None;
        self.held.take()
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.release_at
    }
}
