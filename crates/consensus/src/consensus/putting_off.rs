//! A follower that shares a busy thread with a leader leaves its committed entries for that thread's idle moments.
//!
//! Nobody waits for a follower to apply, and a burst of payments is over within some hundred milliseconds.
//! What it leaves is bounded in age and in size, since it must apply all that before it can lead.

use std::time::{Duration, Instant};

/// A follower that has gone so long without applying all that is committed catches up, idle moments or not.
const AGE_MAX: Duration = Duration::from_millis(400);
/// An idle moment may end at any time, so it is used in steps of this share of a slice.
const STEPS_PER_SLICE: usize = 4;
/// Catching up takes a step this often, beyond what arrives. All at once, it would hold its neighbours up.
const STEP_GAP: Duration = Duration::from_millis(1);

/// When a follower applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Applying {
    /// As entries commit.
    #[default]
    Promptly,
    /// Only once it has left too much, or for too long, and then gradually.
    Later,
    /// A little in each poll, because its caller has nothing else to do.
    WhileIdle,
}

#[derive(Default)]
pub(super) struct PuttingOff {
    pub applying: Applying,
    /// When it began to leave entries, and about how many bytes those are.
    backlog: Option<(Instant, usize)>,
    /// Until when the entries that the last poll has left may wait for an idle moment.
    deadline: Option<Instant>,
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
        let step = slice.div_ceil(STEPS_PER_SLICE).max(1);
        let quota = match self.applying {
            Applying::Promptly => None,
            Applying::Later | Applying::WhileIdle if !has_room => Some(arrived + step),
            Applying::Later => Some(0),
            Applying::WhileIdle => Some(step),
        };
        self.deadline = quota.map(|_| if has_room { *since + AGE_MAX } else { now + STEP_GAP });
        quota
    }

    pub fn note_applied(&mut self, applied: usize) {
        if let Some((_, bytes)) = &mut self.backlog {
            *bytes = bytes.saturating_sub(applied);
        }
    }

    /// Nothing is left, or it no longer follows.
    pub fn end(&mut self) {
        (self.backlog, self.deadline) = (None, None);
    }

    /// Until when the entries that it has left may wait for an idle moment.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }
}
