//! Tells overload from a burst, by how long a call would wait in its queue.
//!
//! A burst is queued whole. Only a queue that stays too long is held to what passes in [`WAIT_MAX`],
//! so that it vanishes soon after the load falls. What it had taken in by then is still served, unless
//! the client goes on offering half as much again as passes. That is no burst, and the queue is *swamped*.
//! Waiting then helps nobody, so it is cut to a small part of that length.

use std::time::{Duration, Instant};

use super::limits::CLIENT_WORK_PER_TURN;

/// How often the queue is judged.
const PERIOD: Duration = Duration::from_millis(100);
/// It is too long if it would take more than this to pass, at the pace of the last period.
const WAIT_MAX: Duration = Duration::from_millis(200);
/// One with so many bytes for each call of a turn never is. That is more than the turn takes, so an
/// overloaded queue never runs dry.
const ALWAYS_ALLOWED_BYTES: usize = 128;
/// After this many periods in a row it is no burst, nor one stall, which can spoil the period in
/// which it begins and that in which it ends.
const PERIODS_TOLERATED: u32 = 3;

/// A swamped queue is held to this part of what would pass in `WAIT_MAX`.
const SWAMPED_SHARE: usize = 8;
/// It is no longer swamped after this many calm periods, at the latest.
const EXCESS_PERIODS_MAX: u32 = 10;

/// An answer may wait to share a packet for this part of the time that its call was queued.
const PATIENCE_SHARE: u32 = 32;

pub struct Congestion {
    /// When this period began, and how many bytes have left the queue since.
    since: Option<Instant>,
    passed: usize,
    /// How many would pass in `WAIT_MAX`, and for how many periods in a row the queue has been too long.
    passes: usize,
    periods: u32,
    /// How many bytes were refused in this period.
    refused: usize,
    /// The periods in which that was over half of what passed, less those in which it was not.
    excess_periods: u32,
    is_swamped: bool,
    /// What its client may bring in a turn.
    pub turn_work: usize,
}

impl Default for Congestion {
    fn default() -> Self {
        Self {
            since: None,
            passed: 0,
            passes: 0,
            periods: 0,
            refused: 0,
            excess_periods: 0,
            is_swamped: false,
            turn_work: CLIENT_WORK_PER_TURN,
        }
    }
}

impl Congestion {
    pub fn note_taken(&mut self, bytes: usize, left: usize) {
        self.passed += bytes;
        // A swamped queue is so short that any pause of its client lets it run dry.
        if left == 0 && !self.is_swamped {
            self.reset();
        }
    }

    fn reset(&mut self) {
        *self = Self { turn_work: self.turn_work, ..Self::default() };
    }

    pub fn note_refused(&mut self, bytes: usize) {
        self.refused += bytes;
    }

    /// How many bytes may stay queued, if the queue is swamped.
    pub fn kept_max(&self) -> Option<usize> {
        self.is_swamped.then(|| 2 * self.passes.max(ALWAYS_ALLOWED_BYTES * self.turn_work))
    }

    /// How many bytes may be queued, if the queue is overloaded.
    pub fn limit(&mut self, now: Instant, queued: usize) -> Option<usize> {
        let elapsed = now - *self.since.get_or_insert(now);
        if elapsed >= PERIOD {
            let passes = self.passed as f64 * WAIT_MAX.div_duration_f64(elapsed);
            self.passes = passes as usize;
            // Refusals keep the queue short, so only its running dry shows that an overload is over.
            let persists = self.is_overloaded() || (self.passed > 0 && queued > self.allowed());
            self.periods = if persists { self.periods.saturating_add(1) } else { 0 };
            self.since = Some(now);
            self.judge_refusals(elapsed);
            (self.passed, self.refused) = (0, 0);
        }
        self.is_overloaded().then(|| self.allowed())
    }

    /// A swamped queue stays so through its client's pauses. It would otherwise take in a new backlog after each.
    fn judge_refusals(&mut self, elapsed: Duration) {
        let periods = elapsed.div_duration_f64(PERIOD) as u32;
        if self.passed > 0 && self.refused > self.passed / 2 && periods < EXCESS_PERIODS_MAX {
            self.excess_periods = (self.excess_periods + 1).min(EXCESS_PERIODS_MAX);
            self.is_swamped |= self.excess_periods >= PERIODS_TOLERATED;
        } else if !self.is_swamped {
            self.excess_periods = 0;
        } else if periods < self.excess_periods {
            self.excess_periods -= periods;
        } else {
            self.reset();
        }
    }

    /// How long an answer may wait for others. A write to each client after each replica's turn would
    /// cost an overloaded server more than the turn.
    pub fn patience(&self, queued: usize) -> Duration {
        if queued == 0 || self.target() == 0 {
            return Duration::ZERO;
        }
        (WAIT_MAX / PATIENCE_SHARE).mul_f64((queued as f64 / self.target() as f64).min(1.0))
    }

    fn target(&self) -> usize {
        if self.is_swamped { self.passes / SWAMPED_SHARE } else { self.passes }
    }

    fn allowed(&self) -> usize {
        self.target().max(ALWAYS_ALLOWED_BYTES * self.turn_work)
    }

    fn is_overloaded(&self) -> bool {
        self.periods >= PERIODS_TOLERATED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL_BYTES: usize = 64;

    /// One queue, a millisecond at a time.
    struct Trial {
        congestion: Congestion,
        now: Instant,
        queued: usize,
    }

    impl Trial {
        fn new() -> Self {
            Self { congestion: Congestion::default(), now: tollgate_wire::clock::now(), queued: 0 }
        }

        /// Gives how many were turned away, and how many were answered.
        fn run(&mut self, ms: u64, offered_per_ms: usize, handled_per_ms: usize) -> (usize, usize) {
            let (mut refused, mut answered) = (0, 0);
            for _ in 0..ms {
                self.now += Duration::from_millis(1);
                for _ in 0..offered_per_ms {
                    let bytes = self.queued * CALL_BYTES;
                    match self.congestion.limit(self.now, bytes) {
                        Some(limit) if bytes >= limit => refused += 1,
                        _ => self.queued += 1,
                    }
                }
                let taken = handled_per_ms.min(self.queued);
                self.queued -= taken;
                self.congestion.note_taken(taken * CALL_BYTES, self.queued * CALL_BYTES);
                answered += taken;
            }
            (refused, answered)
        }

        fn queue(&self) -> usize {
            self.queued
        }
    }

    #[test]
    fn an_overloaded_leader_stays_busy_behind_a_short_queue_which_goes_with_the_load() {
        let mut trial = Trial::new();
        assert_eq!(trial.run(3_000, 300, 100).1, 300_000);
        assert!(trial.queue() <= 20_000, "{}", trial.queue());
        assert_eq!(trial.run(400, 50, 100).0, 0);
        assert_eq!(trial.queue(), 0);
    }

    #[test]
    fn a_stall_that_straddles_two_periods_is_not_taken_for_overload() {
        for before_ms in 100..200 {
            let mut trial = Trial::new();
            for (ms, handled) in [(before_ms, 400), (190, 0), (500, 400)] {
                assert_eq!(trial.run(ms, 100, handled).0, 0, "after {before_ms} ms");
            }
        }
    }

    #[test]
    fn neither_a_failover_nor_a_payroll_is_taken_for_overload() {
        for stall_ms in (0..3_000).step_by(70) {
            let mut trial = Trial::new();
            let failover = [(130, 10, 300), (stall_ms, 10, 0), (1_000, 10, 300)];
            let payroll = [(1, 30_000, 300), (1_000, 10, 300)];
            for (ms, offered, handled) in failover.into_iter().chain(payroll) {
                assert_eq!(trial.run(ms, offered, handled).0, 0, "after {stall_ms} ms");
            }
        }
    }
}
