//! A lane that is overloading its cluster takes fewer and fuller turns.
//!
//! A lane turns whenever anything is due or has arrived, and most of its time then goes to small
//! packets. That is the price of timing waits of a few milliseconds. Once most transfers are late it
//! buys nothing, and on one machine it is taken from the servers. Waits count from when a request was
//! due, so a rest can only lengthen them.

use std::time::Duration;

/// How often the answers are judged, and how many transfers it takes. Fewer cost little anyway.
const PERIOD_US: u64 = 20_000;
const SENT_MIN: u32 = 50;
/// The least time between two turns, unless most transfers are acknowledged within so many times their budgets.
const GAPS_US: [(u64, u64); 3] = [(1, 500), (4, 2_000), (16, 5_000)];
/// It takes so many periods in a row, so that a stall does not make the transfers after it late.
const PERIODS_MIN: u32 = 5;

#[derive(Default)]
pub struct Rest {
    since_us: u64,
    sent: u32,
    /// By the rows of [`GAPS_US`].
    acknowledged: [u32; GAPS_US.len()],
    late_periods: u32,
    gap_us: u64,
}

impl Rest {
    pub fn note_sent(&mut self) {
        self.sent += 1;
    }

    pub fn note_acknowledged(&mut self, waited_us: u64, budget_us: u64) {
        for (count, (budgets, _)) in self.acknowledged.iter_mut().zip(GAPS_US) {
            *count += u32::from(waited_us <= budgets * budget_us);
        }
    }

    /// How long to rest after a turn that began at `began_us`.
    pub fn after_turn(&mut self, began_us: u64, now_us: u64) -> Duration {
        if now_us >= self.since_us + PERIOD_US {
            let are_few = |count| self.sent >= SENT_MIN && count < self.sent / 2;
            let row = self.acknowledged.into_iter().rposition(are_few);
            let late_periods = row.map_or(0, |_| self.late_periods + 1);
            let gap_us =
                row.filter(|_| late_periods >= PERIODS_MIN).map_or(0, |row| GAPS_US[row].1);
            *self = Self { since_us: now_us, late_periods, gap_us, ..Self::default() };
        }
        Duration::from_micros((began_us + self.gap_us).saturating_sub(now_us))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_rests_only_while_most_of_many_transfers_stay_late() {
        let (mut rest, mut now_us) = (Rest::default(), 0);
        let mut rest_after = |periods, sent, acknowledged, waited_us| {
            let period = |_| {
                (0..sent).for_each(|_| rest.note_sent());
                (0..acknowledged).for_each(|_| rest.note_acknowledged(waited_us, 5));
                now_us += PERIOD_US;
                rest.after_turn(now_us - 100, now_us).as_micros()
            };
            (0..periods).map(period).max().unwrap()
        };
        assert_eq!(rest_after(9, 1_000, 600, 5), 0);
        assert_eq!(rest_after(9, 10, 0, 0), 0);
        assert_eq!(rest_after(PERIODS_MIN - 1, 1_000, 0, 0), 0);
        assert_eq!(rest_after(1, 1_000, 400, 5), 4_900);
        assert_eq!(rest_after(1, 1_000, 1_000, 6), 400);
        assert_eq!(rest_after(1, 1_000, 1_000, 5), 0);
    }
}
