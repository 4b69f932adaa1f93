//! A follower that shares a busy thread with a leader leaves its committed entries for that thread's idle moments.
//!
//! Nobody waits for a follower to apply, and a burst of payments is over within some hundred milliseconds.
//! What it leaves is bounded in age and in size, since it must apply all that before it can lead.

use std::time::{Duration, Instant};

/// The longest that a follower goes without having applied all that it knows to be committed.
const AGE_MAX: Duration = Duration::from_millis(400);
/// An idle moment may end at any time, so it is used in this share of a slice.
const IDLE_SLICE_SHARE: usize = 4;

/// When a follower applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Applying {
    /// As entries commit.
    #[default]
    Promptly,
    /// Only once it has left too much, or for too long.
    Later,
    /// A little in each poll, because its caller has nothing else to do.
    WhileIdle,
}

#[derive(Default)]
pub(super) struct PuttingOff {
    pub applying: Applying,
    /// When it began to leave entries, and about how many bytes those are.
    backlog: Option<(Instant, usize)>,
    /// Whether the last poll has left entries for an idle moment.
    is_waiting: bool,
}

impl PuttingOff {
    /// Entries are due, and so many bytes have `arrived` since that was last so. Gives how many bytes of
    /// them to hand out, unless it is not to put any off.
    pub fn quota(
        &mut self,
        now: Instant,
        arrived: usize,
        (slice, backlog_max): (usize, usize),
    ) -> Option<usize> {
        let (since, bytes) = self.backlog.get_or_insert((now, 0));
        *bytes = bytes.saturating_add(arrived);
        let has_room = now < *since + AGE_MAX && *bytes < backlog_max;
        let quota = match self.applying {
            Applying::Later if has_room => Some(0),
            Applying::WhileIdle if has_room => Some(slice.div_ceil(IDLE_SLICE_SHARE).max(1)),
            Applying::Promptly | Applying::Later | Applying::WhileIdle => None,
        };
        self.is_waiting = quota.is_some();
        quota
    }

    pub fn note_applied(&mut self, applied: usize) {
        if let Some((_, bytes)) = &mut self.backlog {
            *bytes = bytes.saturating_sub(applied);
        }
    }

    /// Nothing is left, or it no longer follows.
    pub fn end(&mut self) {
        (self.backlog, self.is_waiting) = (None, false);
    }

    /// Until when the entries that it has left may wait for an idle moment.
    pub fn deadline(&self) -> Option<Instant> {
        self.backlog.filter(|_| self.is_waiting).map(|(since, _)| since + AGE_MAX)
    }
}
