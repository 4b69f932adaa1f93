//! A leader's strain: how much longer a slow round takes than a quick one.
//!
//! Distance is in every round alike, and a slow follower is passed over. What is left is waiting:
//! for a core, for the hypervisor, for the network card. Clients wait for the same things.
//!
//! It is measured over seconds, so that a hiccup moves no leader. A *surge* counts sooner: that is when
//! both of the last two intervals between polls were several times as bad. See `journal/slow-machines.md`.

use std::time::{Duration, Instant};

/// Rounds are taken together over this long, if there are at least this many.
const SPAN: Duration = Duration::from_secs(1);
const ROUNDS_MIN: usize = 30;
/// Any more in one span are not counted.
const ROUNDS_MAX: usize = 2_048;
/// The fewest rounds by which an interval is judged, and how many times the usual strain a surge is.
const INTERVAL_ROUNDS_MIN: usize = 10;
const SURGE_FACTOR: u32 = 3;

pub(crate) struct Strain {
    since: Instant,
    /// How long each round of this span took.
    rounds: Vec<Duration>,
    /// The strains of the last spans, oldest first.
    spans: [Option<Duration>; 3],
    /// The same for the last intervals, and how many of the rounds came before the present one.
    intervals: [Option<Duration>; 2],
    interval_start: usize,
}

impl Strain {
    pub fn new(now: Instant) -> Self {
        Self {
            since: now,
            rounds: Vec::new(),
            spans: [None; 3],
            intervals: [None; 2],
            interval_start: 0,
        }
    }

    pub fn note_round(&mut self, took: Duration) {
        self.rounds.extend((self.rounds.len() < ROUNDS_MAX).then_some(took));
    }

    /// Says whether other leaders should be told, because a span has ended or a surge has begun or ended.
    pub fn poll(&mut self, now: Instant) -> bool {
        let was_surging = self.surge().is_some();
        let interval = spread(&mut self.rounds[self.interval_start..], INTERVAL_ROUNDS_MIN);
        self.intervals = [self.intervals[1], interval];
        // A slow machine fits fewer rounds into a span, and must not hide behind that.
        let is_nearly_full = (ROUNDS_MIN * 2 / 3..ROUNDS_MIN).contains(&self.rounds.len());
        let has_ended = now >= self.since + SPAN * if is_nearly_full { 2 } else { 1 };
        if has_ended {
            let span = spread(&mut self.rounds, ROUNDS_MIN);
            (self.since, self.spans) = (now, [self.spans[1], self.spans[2], span]);
            self.rounds.clear();
        }
        self.interval_start = self.rounds.len();
        has_ended || self.surge().is_some() != was_surging
    }

    pub fn get(&self) -> Option<Duration> {
        self.surge().or_else(|| self.usual())
    }

    /// The middle one of the last three spans, if the shard was busy enough in each to tell.
    fn usual(&self) -> Option<Duration> {
        let mut spans = self.spans;
        spans.sort_unstable();
        spans[0].and(spans[1])
    }

    fn surge(&self) -> Option<Duration> {
        let lesser = self.intervals[0].min(self.intervals[1])?;
        (lesser > self.usual()? * SURGE_FACTOR).then_some(lesser)
    }
}

/// The gap between the 10th and 90th percentiles, if there are at `least` so many rounds.
fn spread(rounds: &mut [Duration], least: usize) -> Option<Duration> {
    let count = rounds.len();
    let mut tenth = |which: usize| *rounds.select_nth_unstable(count * which / 10).1;
    (count >= least).then(|| tenth(9) - tenth(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The strain after a second of each of these pairs of rounds, taking turns.
    fn strain_ms(seconds: &[[u64; 2]]) -> Option<u128> {
        let mut now = Instant::now();
        let mut strain = Strain::new(now);
        for pair in seconds {
            pair.repeat(50).iter().for_each(|&ms| strain.note_round(Duration::from_millis(ms)));
            now += SPAN;
            assert!(strain.poll(now));
        }
        strain.get().map(|strain| strain.as_millis())
    }

    #[test]
    fn a_second_with_slightly_too_few_rounds_does_not_hide_the_strain() {
        let mut now = Instant::now();
        let mut strain = Strain::new(now);
        for quarter in 0..24 {
            let rounds = if (12..16).contains(&quarter) { 7 } else { 8 };
            (0..rounds).for_each(|ms| strain.note_round(Duration::from_millis(ms)));
            now += SPAN / 4;
            strain.poll(now);
            assert_eq!(strain.get().is_some(), quarter >= 11, "in quarter {quarter}");
        }
    }

    #[test]
    fn neither_distance_nor_one_bad_second_is_strain() {
        assert_eq!(strain_ms(&[[2, 6]; 3]), Some(4));
        assert_eq!(strain_ms(&[[2, 6]; 2]), None);
        assert_eq!(strain_ms(&[[30, 30]; 3]), Some(0));
        assert_eq!(strain_ms(&[[2, 2], [2, 500], [2, 2]]), Some(0));
    }

    #[test]
    fn a_surge_is_told_after_two_bad_intervals_and_ends_with_the_first_good_one() {
        let mut now = Instant::now();
        let mut strain = Strain::new(now);
        let mut interval = |slow_ms| {
            [2, slow_ms]
                .repeat(20)
                .iter()
                .for_each(|&ms| strain.note_round(Duration::from_millis(ms)));
            now += SPAN / 4;
            (strain.poll(now), strain.get().map_or(0, |it| it.as_millis()))
        };
        assert_eq!([3; 12].map(&mut interval)[11], (true, 1));
        assert_eq!([12, 12, 3].map(interval), [(false, 1), (true, 10), (true, 1)]);
    }
}
