//! Turning transfers away while a leader that is working cannot keep up.
//!
//! A leader reads only what it can handle, so the excess waits in sockets. For the leader to refuse
//! a transfer it must still decrypt it and look its ID up, which takes time from the others. Here
//! it costs the leader nothing, and the queue stays short enough to vanish when the load falls.
//!
//! Sendings are numbered and read in order, so an answer to one shows that all before it have left
//! the queue, even those that wait for another shard. A leader that answers nothing is not
//! overloaded but gone, and what gathers for its successor is not limited here.

use std::time::{Duration, Instant};

/// How often the queue is judged.
const PERIOD: Duration = Duration::from_millis(100);
/// It is too long if the leader would need more than this for it, at the pace of the last period.
const WAIT_MAX: Duration = Duration::from_millis(200);
/// One of this length never is, so a slow path or a slow disk alone turns nothing away.
const QUEUE_ALWAYS_ALLOWED: u64 = 4_096;
/// After this many periods in a row it is no burst, nor one stall, which can spoil the period in
/// which it begins and that in which it ends.
const PERIODS_TOLERATED: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Congestion {
    /// The last sending that the leader has answered.
    reached: u64,
    /// When this period began, and `reached` then.
    period: Option<(Instant, u64)>,
    /// How long the queue may be, and for how many periods in a row it has not kept to that.
    allowed: u64,
    periods: u32,
    has_refused: bool,
}

impl Congestion {
    pub fn note_answer(&mut self, sending: u64) {
        self.reached = self.reached.max(sending);
    }

    /// Whether there is room for one more behind the sending with this number.
    pub fn admits(&mut self, now: Instant, last: u64) -> bool {
        let queue = last - self.reached;
        let (since, reached) = *self.period.get_or_insert((now, self.reached));
        if now >= since + PERIOD {
            let passed = self.reached - reached;
            let share = WAIT_MAX.div_duration_f64(now - since);
            self.allowed = QUEUE_ALWAYS_ALLOWED.max((passed as f64 * share) as u64);
            let persists = passed > 0 && (queue > self.allowed || self.has_refused);
            self.periods = if persists { self.periods.saturating_add(1) } else { 0 };
            (self.period, self.has_refused) = (Some((now, self.reached)), false);
        }
        let admits = self.periods < PERIODS_TOLERATED || queue < self.allowed;
        self.has_refused |= !admits;
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One client and its leader, a millisecond at a time.
    struct Trial {
        congestion: Congestion,
        now: Instant,
        sent: u64,
    }

    impl Trial {
        fn new() -> Self {
            Self { congestion: Congestion::default(), now: Instant::now(), sent: 0 }
        }

        /// Gives how many were turned away, and how many were answered.
        fn run(&mut self, ms: u64, offered_per_ms: u64, handled_per_ms: u64) -> (u64, u64) {
            let (sent, reached) = (self.sent, self.congestion.reached);
            for _ in 0..ms {
                self.now += Duration::from_millis(1);
                for _ in 0..offered_per_ms {
                    self.sent += u64::from(self.congestion.admits(self.now, self.sent));
                }
                self.congestion
                    .note_answer(self.sent.min(self.congestion.reached + handled_per_ms));
            }
            (ms * offered_per_ms - (self.sent - sent), self.congestion.reached - reached)
        }

        fn queue(&self) -> u64 {
            self.sent - self.congestion.reached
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
