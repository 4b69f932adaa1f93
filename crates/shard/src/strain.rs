//! A leader's strain: how much longer a slow round takes than a quick one.
//!
//! Distance is in every round alike, and a slow follower is passed over. What is left is waiting:
//! for a core, for the hypervisor, for the network card. Clients wait for the same things.

use std::time::{Duration, Instant};

/// Rounds are taken together over this long, if there are at least this many.
const SPAN: Duration = Duration::from_secs(1);
const ROUNDS_MIN: usize = 30;
/// Any more in one span are not counted.
const ROUNDS_MAX: usize = 2_048;

pub(crate) struct Strain {
    since: Instant,
    /// How long each round of this span took.
    rounds: Vec<Duration>,
    /// The strains of the last spans, oldest first.
    spans: [Option<Duration>; 3],
}

impl Strain {
    pub fn new(now: Instant) -> Self {
        Self { since: now, rounds: Vec::new(), spans: [None; 3] }
    }

    pub fn note_round(&mut self, took: Duration) {
        self.rounds.extend((self.rounds.len() < ROUNDS_MAX).then_some(took));
    }

    /// Says whether a span has ended.
    pub fn poll(&mut self, now: Instant) -> bool {
        let has_ended = now >= self.since + SPAN;
        if has_ended {
            let count = self.rounds.len();
            let mut tenth = |which: usize| *self.rounds.select_nth_unstable(count * which / 10).1;
            let span = (count >= ROUNDS_MIN).then(|| tenth(9) - tenth(1));
            (self.since, self.spans) = (now, [self.spans[1], self.spans[2], span]);
            self.rounds.clear();
        }
        has_ended
    }

    /// The middle one of the last three spans, if the shard was busy enough in each to tell.
    pub fn get(&self) -> Option<Duration> {
        let mut spans = self.spans;
        spans.sort_unstable();
        spans[0].and(spans[1])
    }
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
    fn neither_distance_nor_one_bad_second_is_strain() {
        assert_eq!(strain_ms(&[[2, 6]; 3]), Some(4));
        assert_eq!(strain_ms(&[[2, 6]; 2]), None);
        assert_eq!(strain_ms(&[[30, 30]; 3]), Some(0));
        assert_eq!(strain_ms(&[[2, 2], [2, 500], [2, 2]]), Some(0));
    }
}
