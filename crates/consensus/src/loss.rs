//! Notices a leader that loses many of its messages, but is never silent for an election timeout.
//!
//! Such a leader still commits, because every append repairs the last. Its dealings with other shards
//! take several messages in a row, and succeed only by chance.
//!
//! The leader numbers the *beats*, each a heartbeat's time long, in which it sends a follower anything.
//! The follower keeps a sliding window of the beats from which nothing arrived. Only it can tell
//! that, for to the leader a busy follower's one answer to many appends looks like loss too. So neither
//! a slow disk nor a slow network is counted, and the more appends there are, the less light loss shows.

use std::time::{Duration, Instant};

/// A follower that has missed this many of the last 64 beats says so.
const MISSED_LIMIT: u32 = 16;
/// The most that one outage counts for, so that it takes several.
const OUTAGE_BEATS_MAX: u64 = 5;

/// The leader's count of its beats towards one follower.
#[derive(Default)]
pub(crate) struct BeatCounter {
    beat: u64,
    ends_at: Option<Instant>,
}

impl BeatCounter {
    /// The beat of an append that leaves now.
    pub fn stamp(&mut self, now: Instant, heartbeat: Duration) -> u64 {
        if self.ends_at.is_none_or(|at| now >= at) {
            (self.beat, self.ends_at) = (self.beat + 1, Some(now + heartbeat));
        }
        self.beat
    }
}

/// A follower's record of its present leader's beats.
#[derive(Default)]
pub(crate) struct LossWindow {
    term: u64,
    beat: u64,
    /// One bit for each beat, the latest lowest. It is set if nothing arrived.
    missed: u64,
}

impl LossWindow {
    pub fn note_arrival(&mut self, term: u64, beat: u64) {
        if term != self.term {
            *self = Self { term, beat, missed: 0 };
        } else if beat > self.beat {
            let gap = (beat - self.beat - 1).min(OUTAGE_BEATS_MAX);
            self.missed = (self.missed << gap | ((1 << gap) - 1)) << 1;
            self.beat = beat;
        }
    }

    pub fn is_lossy(&self) -> bool {
        self.missed.count_ones() >= MISSED_LIMIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, election::Election};

    fn window(beats: impl IntoIterator<Item = u64>) -> LossWindow {
        let mut window = LossWindow::default();
        beats.into_iter().for_each(|beat| window.note_arrival(1, beat));
        window
    }

    #[test]
    fn only_heavy_loss_that_keeps_coming_back_counts() {
        assert!(window((0..40).step_by(2)).is_lossy());
        assert!(!window((0..1_000).filter(|beat| beat % 10 != 0)).is_lossy());
        assert!(!window([1, 1_000, 2_000]).is_lossy(), "two long outages");
        assert!(!window((0..1_000).flat_map(|beat| [beat, beat / 2])).is_lossy(), "late copies");
    }

    #[test]
    fn loss_is_forgotten_with_time_or_with_its_leader() {
        assert!(!window((0..100).step_by(2).chain(100..140)).is_lossy());
        let mut window = window((0..100).step_by(2));
        window.note_arrival(2, 1);
        assert!(!window.is_lossy());
    }

    #[test]
    fn a_leader_that_lost_messages_stands_after_the_others_for_a_while() {
        let start = Instant::now();
        let mut election = Election::new(&Config::new(4, 5), 0, start);
        election.note_loss(start, 0);
        let mut heard_after = |seconds| {
            let now = start + Duration::from_secs(seconds);
            election.heard_leader(now, 2);
            [0, 1].map(|seat| election.hears_pre_vote(now, seat, Duration::ZERO))
        };
        assert_eq!(heard_after(2), [false, true]);
        assert_eq!(heard_after(5), [true, true]);
    }
}
