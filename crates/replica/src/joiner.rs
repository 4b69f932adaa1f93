//! A replacement that copies its shard before it takes its seat.
//!
//! Until the cluster file gives it the seat, the replica takes no part in consensus and writes
//! nothing to its log. It fetches a snapshot from one of the *other* seats, saves it, and reports
//! that until the leader commits the move (see `moves`).
//!
//! From then on it is what any replacement is: a disk that has lost its log. So it claims the seat,
//! waits for a floor and catches up before it votes. The copy only makes that quick. If another seat dies
//! meanwhile, it takes its floor from the old holder's bequest (see `succession`).

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_wire::{CopyProgress, Placement};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// For how long after it was saved a copy is recent, however much its shard has committed since.
const RECENT_FOR: Duration = Duration::from_secs(3);

/// What a joiner tells the seats of its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyReport {
    /// Which joiner it is.
    pub placement: Placement,
    pub progress: CopyProgress,
    /// Where in the log the copy on its disk was taken, unless it is making one.
    pub saved: Option<Position>,
    pub is_recent: bool,
}

/// The process to which a seat's holder is to leave its promises.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Heir {
    pub generation: u32,
    pub incarnation: u64,
}

pub(crate) struct Joiner {
    pub placement: Placement,
    /// Whether it has no copy, or one that the leader has found too old.
    pub is_copying: bool,
    saved_at: Option<Instant>,
    report_at: Instant,
}

impl Joiner {
    pub fn new(now: Instant, placement: Placement, snapshot: Position) -> Self {
        Self { placement, is_copying: snapshot.index == 0, saved_at: None, report_at: now }
    }

    pub fn note_saved(&mut self, now: Instant) {
        (self.is_copying, self.saved_at, self.report_at) = (false, Some(now), now);
    }

    /// The report, if one is due.
    pub fn poll(
        &mut self,
        now: Instant,
        snapshot: Position,
        progress: CopyProgress,
    ) -> Option<CopyReport> {
        if now < self.report_at {
            return None;
        }
        self.report_at = now + REPORT_INTERVAL;
        Some(CopyReport {
            placement: self.placement.clone(),
            progress,
            saved: (!self.is_copying).then_some(snapshot),
            is_recent: self.saved_at.is_some_and(|at| now < at + RECENT_FOR),
        })
    }

    pub fn next_wake(&self) -> Instant {
        self.report_at
    }
}
