//! What became of the load in each tenth of a second, which shows how a cluster takes overload.

use std::{
    iter::Sum,
    ops::{AddAssign, Range},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::Tier;

use super::tally::{Ending, HELD_SHARE};
use crate::history::Stage;

const SLICE_US: u64 = 100_000;

/// A load has recovered once every class is on time for this many slices together.
const RECOVERED_SLICES: usize = 10;

/// How transfers ended. Each is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    pub completed: u64,
    /// Rejected, refunded or reverted.
    pub unpaid: u64,
    /// The cluster refused them, and said that they had no effect.
    pub refused: u64,
    /// The client gave them up without sending them.
    pub shed: u64,
    /// They failed with an unknown effect, as at the deadline.
    pub timed_out: u64,
}

impl Outcomes {
    pub fn of(ending: &Ending) -> Self {
        let mut one = Self::default();
        *match ending {
            Ending::Decided(_, end, _) if end.status == Stage::Completed => &mut one.completed,
            Ending::Decided(..) => &mut one.unpaid,
            Ending::Failed(failed) if !failed.no_effect => &mut one.timed_out,
            Ending::Failed(failed) => match failed.code.as_str() {
                "backlog" | "unreachable" => &mut one.shed,
                _ => &mut one.refused,
            },
        } = 1;
        one
    }
}

impl AddAssign for Outcomes {
    fn add_assign(&mut self, other: Self) {
        self.completed += other.completed;
        self.unpaid += other.unpaid;
        self.refused += other.refused;
        self.shed += other.shed;
        self.timed_out += other.timed_out;
    }
}

impl Sum for Outcomes {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        let mut sum = Self::default();
        all.for_each(|outcomes| sum += outcomes);
        sum
    }
}

/// The requests that must be on time together for a rate to be held.
#[derive(Clone, Copy)]
pub enum Class {
    Tier(Tier),
    Dependent(Tier),
    Read,
    Decline,
}

impl Class {
    const COUNT: usize = 8;

    fn index(self) -> usize {
        match self {
            Self::Tier(tier) => tier as usize,
            Self::Dependent(tier) => 3 + tier as usize,
            Self::Read => 6,
            Self::Decline => 7,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Slice {
    /// Of the requests that were due in it.
    outcomes: Outcomes,
    scored: [u32; Class::COUNT],
    on_time: [u32; Class::COUNT],
    /// The transfers that completed in it, whenever they were due.
    completions: u64,
}

/// Times are since the end of the warm-up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline(Vec<Slice>);

impl Timeline {
    pub fn count_outcome(&mut self, due_us: u64, outcome: Outcomes) {
        self.at(due_us).outcomes += outcome;
    }

    pub fn count_completion(&mut self, at_us: u64) {
        self.at(at_us).completions += 1;
    }

    pub fn score(&mut self, due_us: u64, class: Class, is_on_time: bool) {
        let slice = self.at(due_us);
        slice.scored[class.index()] += 1;
        slice.on_time[class.index()] += u32::from(is_on_time);
    }

    /// How the transfers that were due in this period ended.
    pub fn outcomes(&self, period_us: &Range<u64>) -> Outcomes {
        self.during(period_us).map(|slice| slice.outcomes).sum()
    }

    /// How many transfers a second completed in this period.
    pub fn goodput(&self, period_us: &Range<u64>) -> f64 {
        let completions: u64 = self.during(period_us).map(|slice| slice.completions).sum();
        completions as f64 * 1e6 / (SLICE_US as f64 * slices(period_us).len().max(1) as f64)
    }

    /// How long after `from_us` the first whole second began in which every class was on time.
    pub fn recovery_us(&self, from_us: u64, end_us: u64) -> Option<u64> {
        let is_held = |second: &[Slice]| {
            (0..Class::COUNT).all(|class| {
                let scored: f64 = second.iter().map(|it| f64::from(it.scored[class])).sum();
                let on_time: f64 = second.iter().map(|it| f64::from(it.on_time[class])).sum();
                on_time >= HELD_SHARE * scored
            })
        };
        let (first, end) = (from_us.div_ceil(SLICE_US), (end_us / SLICE_US) as usize);
        let after = self.0.get(first as usize..end.min(self.0.len()))?;
        let late = after.windows(RECOVERED_SLICES).position(is_held)?;
        Some((first + late as u64) * SLICE_US - from_us)
    }

    fn during(&self, period_us: &Range<u64>) -> impl Iterator<Item = &Slice> {
        let Range { start, end } = slices(period_us);
        self.0.iter().take(end).skip(start)
    }

    fn at(&mut self, at_us: u64) -> &mut Slice {
        let index = (at_us / SLICE_US) as usize;
        if self.0.len() <= index {
            self.0.resize_with(index + 1, Slice::default);
        }
        &mut self.0[index]
    }
}

/// The slices that a period touches.
fn slices(period_us: &Range<u64>) -> Range<usize> {
    (period_us.start / SLICE_US) as usize..period_us.end.div_ceil(SLICE_US) as usize
}

impl AddAssign<&Self> for Timeline {
    fn add_assign(&mut self, other: &Self) {
        for (index, theirs) in (0..).zip(&other.0) {
            let ours = self.at(index * SLICE_US);
            ours.outcomes += theirs.outcomes;
            ours.completions += theirs.completions;
            for class in 0..Class::COUNT {
                ours.scored[class] += theirs.scored[class];
                ours.on_time[class] += theirs.on_time[class];
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Failed;

    #[test]
    fn failures_are_told_apart_by_who_gave_up_and_by_their_effect() {
        let of = |code: &str, no_effect| {
            let failed = Failed { at_us: 0, call: 0, code: code.into(), no_effect };
            let Outcomes { refused, shed, timed_out, .. } = Outcomes::of(&Ending::Failed(&failed));
            [refused, shed, timed_out]
        };
        assert_eq!(of("overloaded", true), [1, 0, 0]);
        assert_eq!(of("backlog", true), [0, 1, 0]);
        assert_eq!([of("timeout", false), of("overloaded", false)], [[0, 0, 1]; 2]);
    }

    #[test]
    fn a_load_has_recovered_only_once_its_rarest_class_is_on_time_for_a_second() {
        let (mut timeline, mut declines) = (Timeline::default(), Timeline::default());
        for due_us in (0..4_000_000).step_by(100) {
            timeline.score(due_us, Class::Tier(Tier::Instant), due_us >= 1_200_000);
            timeline.count_completion(due_us);
        }
        for due_us in (0..4_000_000).step_by(50_000) {
            declines.score(due_us, Class::Decline, due_us >= 1_700_000);
        }
        assert_eq!(timeline.recovery_us(1_000_000, 4_000_000), Some(200_000));
        timeline += &declines;
        assert_eq!(timeline.recovery_us(1_000_000, 4_000_000), Some(700_000));
        assert_eq!(timeline.recovery_us(1_000_000, 2_600_000), None);
        assert_eq!(timeline.goodput(&(250_000..1_000_000)), 10_000.0);
    }
}
