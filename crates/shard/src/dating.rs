//! Tells the books when this leader's dates are in [doubt](tollgate_ledger::Doubt), and afterwards whether they were right.
//!
//! They were if it has seen the doubt from the start, and its dates have kept pace with its monotonic clock
//! until the clocks agreed again.

use std::time::Instant;

use tollgate_ledger::{Books, Op};

/// Times that are this close are the same, as they are to the clocks' median.
const TOLERANCE_MS: u64 = 1_000;

pub(crate) struct Dating {
    /// How much later than the leader's time it may be.
    doubt_ms: u64,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Sure,
    /// Since this moment, which had that date.
    Measuring {
        since: Instant,
        date_ms: u64,
    },
    Unmeasurable,
}

impl Dating {
    pub fn new(books: &Books) -> Self {
        let state = if books.is_time_in_doubt() { State::Unmeasurable } else { State::Sure };
        Self { doubt_ms: 0, state }
    }

    pub fn set_doubt(&mut self, doubt_ms: u64) {
        self.doubt_ms = doubt_ms;
    }

    /// Gives the op that must come before whatever is dated `wall_ms`.
    #[inline]
    pub fn poll(&mut self, now: Instant, wall_ms: u64) -> Option<Op> {
        let is_sure = self.doubt_ms == 0;
        match self.state {
            State::Sure if is_sure => return None,
            State::Sure => {
                self.state = State::Measuring { since: now, date_ms: wall_ms };
                return Some(Op::Doubt);
            }
            State::Measuring { since, date_ms } => {
                let expected_ms = date_ms.saturating_add((now - since).as_millis() as u64);
                if wall_ms.abs_diff(expected_ms) > TOLERANCE_MS {
                    self.state = State::Unmeasurable;
                }
            }
            State::Unmeasurable => {}
        }
        is_sure.then(|| {
            let ended = std::mem::replace(&mut self.state, State::Sure);
            Op::EndDoubt(matches!(ended, State::Measuring { .. }))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tollgate_ledger::{MemoryArchive, Stage, VERSION_19};

    use super::*;

    /// What a new leader logs, whose books have applied `ops`, as it is given a time and a doubt each second.
    fn logged(ops: &[Op], readings_s: &[(u64, u64)]) -> Vec<Op> {
        let mut books = Books::new(0, 1);
        for op in [Op::Upgrade(Stage::at(VERSION_19))].iter().chain(ops) {
            books.apply(op, 0, &mut MemoryArchive::default()).unwrap();
        }
        let (mut dating, start) = (Dating::new(&books), Instant::now());
        Vec::from_iter((0..).zip(readings_s).filter_map(|(second, &(wall_s, doubt_s))| {
            dating.set_doubt(doubt_s * 1_000);
            dating.poll(start + Duration::from_secs(second), wall_s * 1_000)
        }))
    }

    #[test]
    fn dates_were_right_only_in_a_steady_doubt_that_one_leader_has_seen_whole() {
        let ended = |were_right| [Op::Doubt, Op::EndDoubt(were_right)];
        assert_eq!(logged(&[], &[(50, 0), (51, 0)]), []);
        assert_eq!(logged(&[], &[(50, 8), (51, 8), (52, 0), (53, 0)]), ended(true));
        assert_eq!(logged(&[], &[(50, 8), (51, 8), (60, 0)]), ended(false));
        assert_eq!(logged(&[], &[(50, 8), (55, 4), (60, 0)]), ended(false));
        assert_eq!(logged(&[], &[(50, 8), (51, 8), (99, 0)]), ended(false));
        assert_eq!(logged(&[Op::Doubt], &[(50, 8), (59, 0)]), [Op::EndDoubt(false)]);
    }
}
