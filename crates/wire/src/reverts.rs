//! Where a shard's latest reverts are among its events, so that nobody has to search for them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Reverts share a run if so few events are between them, and the run stays this short.
const GAP_MAX: u64 = 128;
const RUN_EVENTS_MAX: u64 = 512;

/// Runs of events' numbers, oldest first. They may have other events too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RevertRuns(Vec<RangeInclusive<u64>>);

impl RevertRuns {
    /// With this many, older ones may have been forgotten.
    pub const MAX: usize = 16;

    /// Adds events that begin no earlier than those before them, and forgets the oldest.
    pub fn note(&mut self, events: RangeInclusive<u64>) {
        let (first, last) = events.into_inner();
        match self.0.last_mut() {
            Some(run) if last <= *run.end() => {}
            Some(run) if first <= run.end() + GAP_MAX && last - run.start() < RUN_EVENTS_MAX => {
                *run = *run.start()..=last;
            }
            run => {
                let first = run.map_or(first, |run| first.max(run.end() + 1));
                self.0.drain(..(self.0.len() + 1).saturating_sub(Self::MAX));
                self.0.push(first..=last);
            }
        }
    }

    /// The latest runs that any of a shard's replicas knows of, newest first.
    pub fn latest<'a>(all: impl Iterator<Item = &'a Self>) -> Vec<RangeInclusive<u64>> {
        let (mut runs, mut union) = (Vec::from_iter(all.flat_map(|it| &it.0)), Self::default());
        runs.sort_by_key(|run| run.start());
        runs.into_iter().for_each(|run| union.note(run.clone()));
        union.0.into_iter().rev().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(events: impl IntoIterator<Item = u64>) -> RevertRuns {
        let mut runs = RevertRuns::default();
        events.into_iter().for_each(|event| runs.note(event..=event));
        runs
    }

    #[test]
    fn replicas_that_started_at_different_times_name_each_event_once() {
        let (old, new) = (runs([5, 9].into_iter().chain(1_000..1_600)), runs(1_500..1_700));
        let latest = RevertRuns::latest([&new, &old].into_iter());
        assert_eq!(latest, [1_512..=1_699, 1_000..=1_511, 5..=9]);
    }

    #[test]
    fn only_the_latest_are_kept() {
        let latest = RevertRuns::latest([&runs((1..=100).map(|it| it * 1_000))].into_iter());
        assert_eq!((latest.len(), &latest[0]), (RevertRuns::MAX, &(100_000..=100_000)));
    }
}
