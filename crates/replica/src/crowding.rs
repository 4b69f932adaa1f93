//! Whether all of a shard's servers have memory for its books to grow.
//!
//! A follower cannot refuse what its shard has committed. So while its server is full it keeps telling
//! its peers, and whichever of them leads refuses in its place.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tollgate_shard::Room;

const REPORT_PAUSE: Duration = Duration::from_secs(1);
const REPORT_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Crowding {
    /// What peers have reported, and until when that counts.
    reports: BTreeMap<Room, Instant>,
    /// When to report again, while there is something to report.
    pub report_at: Option<Instant>,
}

impl Crowding {
    pub fn hear(&mut self, now: Instant, room: Room) {
        self.reports.insert(room, now + REPORT_LIFE);
    }

    /// The room on the fullest server.
    pub fn least(&mut self, now: Instant, own: Room) -> Room {
        self.reports.retain(|_, until| now < *until);
        self.reports.keys().copied().fold(own, Room::min)
    }

    /// Whether to tell the peers now.
    pub fn poll_report(&mut self, now: Instant, is_full: bool) -> bool {
        self.report_at.take_if(|at| !is_full || *at <= now);
        let is_due = is_full && self.report_at.is_none();
        if is_due {
            self.report_at = Some(now + REPORT_PAUSE);
        }
        is_due
    }
}
