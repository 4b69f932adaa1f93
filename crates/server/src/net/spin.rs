//! Whether a loop that has run out of work keeps looking for more, before it sleeps.
//!
//! A virtual core takes tens of microseconds to wake, and a safe payment wakes a dozen loops. Only a
//! loop that is nearly always at work spins, so that costs little CPU (`journal/shorter-waits.md`).
//! A machine with cores to spare is *hasty*: its loops begin at a third of their time (`journal/queueing.md`).

use std::{
    ops::Range,
    time::{Duration, Instant},
};

const SPIN_MAX: Duration = Duration::from_micros(100);
/// It spins while it works at least so many times as long as it waits.
const WORK_PER_WAIT: u32 = 4;
/// The same for a hasty loop, which may wait so many times as long as it works.
const HASTY_SPIN_MAX: Duration = Duration::from_millis(1);
const HASTY_WAITS_PER_WORK: u32 = 2;
/// How much work is remembered. It spins while half of that is left.
const CREDIT_MAX: Duration = Duration::from_millis(8);
/// A busy loop is seldom idle, for it spends any spare time on more turns, each with its own writes. So work
/// for idle moments may go on for this long after a wait. A burst's turns are longer, and get none of it.
const TURN_MIN: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct Spin {
    /// Whether its loop has a core to itself.
    pub is_allowed: bool,
    pub is_hasty: bool,
    credit: Duration,
    hasty_credit: Duration,
    woke_at: Option<Instant>,
}

impl Spin {
    pub fn note_wait(&mut self, Range { start, end }: Range<Instant>) {
        let (worked, waited) = (start - self.woke_at.replace(end).unwrap_or(start), end - start);
        self.credit = (self.credit + worked).min(CREDIT_MAX).saturating_sub(waited * WORK_PER_WAIT);
        self.hasty_credit = (self.hasty_credit + worked)
            .min(CREDIT_MAX)
            .saturating_sub(waited / HASTY_WAITS_PER_WORK);
    }

    pub fn is_busy(&self) -> bool {
        self.is_in_haste() || self.is_nearly_full()
    }

    fn is_in_haste(&self) -> bool {
        self.is_hasty && self.hasty_credit >= CREDIT_MAX / 2
    }

    fn is_nearly_full(&self) -> bool {
        self.credit >= CREDIT_MAX / 2
    }

    /// Whether it is too soon for a busy loop to leave such work for its sockets.
    pub fn is_early(&self, now: Instant) -> bool {
        self.is_nearly_full() && self.woke_at.is_some_and(|at| now < at + TURN_MIN)
    }

    pub fn time(&self) -> Duration {
        if self.is_in_haste() {
            HASTY_SPIN_MAX
        } else if self.is_allowed && self.is_nearly_full() {
            SPIN_MAX
        } else {
            Duration::ZERO
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_loop_puts_its_sockets_off_and_only_after_a_short_turn() {
        let (mut spin, now) = (Spin::default(), tollgate_wire::clock::now());
        spin.note_wait(now..now);
        assert!(!spin.is_early(now));
        let now = now + CREDIT_MAX;
        spin.note_wait(now..now);
        assert_eq!([now, now + TURN_MIN].map(|at| spin.is_early(at)), [true, false]);
    }

    #[test]
    fn a_loop_spins_only_while_it_is_nearly_always_at_work() {
        let (mut spin, us) = (Spin { is_allowed: true, ..Spin::default() }, Duration::from_micros);
        let mut now = tollgate_wire::clock::now();
        let spins_after = |(turns, waited_us)| {
            for _ in 0..turns {
                now += us(200 + waited_us);
                spin.note_wait(now - us(waited_us)..now);
            }
            !spin.time().is_zero()
        };
        let spells = [(1_000, 100), (100, 20), (1, 100), (1, 2_000)];
        assert_eq!(spells.map(spins_after), [false, true, true, false]);
    }

    #[test]
    fn a_hasty_loop_is_busy_from_a_third_of_its_time() {
        let is_busy = |(is_hasty, waited_us)| {
            let (mut spin, us) = (Spin { is_hasty, ..Spin::default() }, Duration::from_micros);
            let mut now = tollgate_wire::clock::now();
            for _ in 0..1_000 {
                now += us(200 + waited_us);
                spin.note_wait(now - us(waited_us)..now);
            }
            assert_eq!((spin.is_busy(), spin.is_early(now)), (!spin.time().is_zero(), false));
            spin.is_busy()
        };
        assert_eq!([(true, 300), (true, 500), (false, 300)].map(is_busy), [true, false, false]);
    }
}
