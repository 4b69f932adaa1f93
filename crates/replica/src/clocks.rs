//! The shard's time of day: the median of its replicas' clocks.
//!
//! Events are dated, keys are judged and history is forgotten by the leader's idea of the time, and
//! what it commits cannot be taken back. So every message of consensus carries its sender's clock,
//! and a replica goes by its own only while most of the others agree with it.
//!
//! The median is that of all seats. While some have not been heard, it is only known to lie in a range.
//! The time is then the earliest that it can be, and the rest of the range is [doubt](Clocks::doubt_ms).
//! So no commit is dated ahead, and a clock that is behind a commit is known to be wrong.

use std::time::{Duration, Instant};

use tollgate_consensus::MAX_SEATS;
use tollgate_wire::Seat;

/// Clocks that are this close agree. That allows for the time that a message takes.
const TOLERANCE_MS: u64 = 1_000;
/// A message that was held up looks like a clock that has gone back, so that must last this long.
const SETBACK_WAIT: Duration = Duration::from_secs(1);

/// A new leader counts only the clocks that it has heard within this time.
const READING_LIFE: Duration = Duration::from_secs(2);

/// A wall clock as it was at one moment. The monotonic clock carries it forward.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    wall_ms: u64,
    /// When the clock first seemed to have gone back since.
    setback_at: Option<Instant>,
}

impl Reading {
    fn wall_ms(&self, now: Instant) -> u64 {
        self.wall_ms.saturating_add((now - self.at).as_millis() as u64)
    }
}

#[derive(Default)]
pub(crate) struct Clocks {
    own: Option<Reading>,
    peers: [Option<Reading>; MAX_SEATS],
    /// The latest clock that a commit has shown to be slow. It is no better once it has passed that commit.
    slow: Option<Reading>,
    is_overruled: bool,
    doubt_ms: u64,
    lag_ms: u64,
}

impl Clocks {
    /// Notes the time in a message that has just arrived.
    pub fn hear(&mut self, now: Instant, from: Seat, wall_ms: u64) {
        let is_ours = self.own.is_some_and(|own| agree(own.wall_ms(now), wall_ms));
        let peer = &mut self.peers[usize::from(from)];
        if let Some(last) = peer
            && !is_ours
            && last.wall_ms(now).saturating_sub(wall_ms) > TOLERANCE_MS
            && now < *last.setback_at.get_or_insert(now) + SETBACK_WAIT
        {
            return;
        }
        *peer = Some(Reading { at: now, wall_ms, setback_at: None });
    }

    /// For a replica that is about to lead. Followers do not hear each other, so what it last heard of
    /// one may have been corrected long ago.
    pub fn forget_stale(&mut self, now: Instant) {
        self.peers.iter_mut().for_each(|peer| _ = peer.take_if(|it| now - it.at > READING_LIFE));
        self.slow = None;
    }

    /// This machine's clock at the last call of [`Self::read`], which is what peers are told.
    pub fn own_ms(&self) -> u64 {
        self.own.map_or(0, |own| own.wall_ms)
    }

    /// How much later than the last [reading](Self::read) it may be, for all that this replica has heard.
    pub fn doubt_ms(&self) -> u64 {
        self.doubt_ms
    }

    /// How much later than the last [reading](Self::read) it is by every clock that it has heard, if
    /// those are too few to decide.
    pub fn lag_ms(&self) -> u64 {
        self.lag_ms
    }

    /// The time of a shard with so many `seats`, given this machine's and that of the last commit.
    pub fn read(&mut self, now: Instant, own_ms: u64, committed_ms: u64, seats: u8) -> u64 {
        self.own = Some(Reading { at: now, wall_ms: own_ms, setback_at: None });
        let (mut all, mut count) = ([own_ms; MAX_SEATS + 1], 1);
        for peer in self.peers.iter().flatten() {
            all[count] = peer.wall_ms(now);
            count += 1;
        }
        all[..count].sort_unstable();
        let majority = usize::from(seats) / 2 + 1;
        let Some(spare) = count.checked_sub(majority) else {
            // No leader has heard so few.
            self.doubt_ms = u64::MAX;
            self.lag_ms = all[0].saturating_sub(committed_ms);
            return committed_ms;
        };
        self.lag_ms = 0;
        let latest_ms = all[majority - 1];
        let median_ms = self.earliest(now, &all[spare..majority], committed_ms);
        let is_overruled = !agree(own_ms, median_ms);
        if is_overruled && !self.is_overruled {
            tracing::warn!(own_ms, median_ms, "this machine's clock differs from its peers'");
        }
        self.is_overruled = is_overruled;
        let wall_ms = if is_overruled { median_ms } else { own_ms };
        self.doubt_ms = if agree(median_ms, latest_ms) { 0 } else { latest_ms - wall_ms };
        wall_ms
    }

    /// The first of the `possible` medians that is not known to be slow.
    ///
    /// A held-up message makes a right clock look slow. But a majority has answered since the commit was
    /// dated, so one right clock is always left. If none is, the commit itself was dated wrongly.
    fn earliest(&mut self, now: Instant, possible: &[u64], committed_ms: u64) -> u64 {
        // The commit may be ahead of a right clock by the tolerance, and so may that be of another.
        let behind =
            possible.partition_point(|&ms| ms < committed_ms.saturating_sub(2 * TOLERANCE_MS));
        let known = self.slow.map_or(0, |slow| {
            possible.partition_point(|&ms| ms.saturating_sub(slow.wall_ms(now)) <= TOLERANCE_MS)
        });
        let slow = behind.max(known);
        if slow == 0 || slow == possible.len() {
            self.slow = None;
            return possible[0];
        }
        if behind > known {
            self.slow = Some(Reading { at: now, wall_ms: possible[behind - 1], setback_at: None });
        }
        possible[slow]
    }
}

fn agree(one_ms: u64, other_ms: u64) -> bool {
    one_ms.abs_diff(other_ms) <= TOLERANCE_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: u64 = 365 * 86_400_000;
    const NOW: u64 = 50 * YEAR;

    fn time(own_ms: u64, peers_ms: &[u64]) -> u64 {
        let (mut clocks, now) = (Clocks::default(), Instant::now());
        (1..).zip(peers_ms).for_each(|(seat, &wall_ms)| clocks.hear(now, seat, wall_ms));
        clocks.read(now, own_ms, NOW - 60_000, (peers_ms.len() as u8 + 1) | 1)
    }

    #[test]
    fn wrong_clocks_are_outvoted_and_a_right_one_is_used_as_it_is() {
        for wrong in [0, NOW - YEAR, NOW + YEAR, u64::MAX] {
            assert_eq!(time(wrong, &[NOW, wrong, NOW, NOW]), NOW);
            assert_eq!(time(NOW, &[NOW - 80, wrong, NOW - 90, wrong]), NOW);
            assert_eq!((time(wrong, &[NOW]), time(NOW, &[wrong])), (NOW, NOW));
        }
    }

    #[test]
    fn two_clocks_of_five_decide_nothing_whoever_has_been_heard() {
        let (mut clocks, now, fast) = (Clocks::default(), Instant::now(), NOW + YEAR);
        let readings = [(1, fast), (2, NOW), (3, NOW), (4, NOW)].map(|(seat, wall_ms)| {
            clocks.hear(now, seat, wall_ms);
            (clocks.read(now, fast, NOW - 9, 5), clocks.doubt_ms())
        });
        assert_eq!(readings, [(NOW - 9, u64::MAX), (NOW, YEAR), (NOW, YEAR), (NOW, 0)]);
    }

    /// The time and its doubt, for a leader of five seats that has heard only two peers.
    fn read_three(
        clocks: &mut Clocks,
        now: Instant,
        all_ms: [u64; 3],
        committed_ms: u64,
    ) -> (u64, u64) {
        (1..).zip(&all_ms[1..]).for_each(|(seat, &wall_ms)| clocks.hear(now, seat, wall_ms));
        (clocks.read(now, all_ms[0], committed_ms, 5), clocks.doubt_ms())
    }

    #[test]
    fn a_clock_that_was_behind_the_last_commit_is_not_followed() {
        for errors_ms in [[30_000, 0, 0], [0, 0, 30_000], [30_000, 25_000, 0]] {
            let (mut clocks, start) = (Clocks::default(), Instant::now());
            for after_ms in [20_000, 31_000, 900_000] {
                let now = start + Duration::from_millis(after_ms);
                let all_ms = errors_ms.map(|it| NOW + after_ms - it);
                assert_eq!(read_three(&mut clocks, now, all_ms, NOW), (NOW + after_ms, 0));
            }
        }
    }

    #[test]
    fn a_clock_that_drifts_ahead_does_not_take_the_commits_with_it() {
        let (mut clocks, now, mut committed_ms) = (Clocks::default(), Instant::now(), NOW);
        clocks.hear(now, 1, NOW);
        for step in 1..=300 {
            committed_ms = committed_ms.max(clocks.read(now, NOW + 200 * step, committed_ms, 3));
        }
        assert_eq!((committed_ms, clocks.doubt_ms()), (NOW + TOLERANCE_MS, 60_000));
    }

    /// What is left of bug 345, and has no fix: one right clock and two fast ones give the same readings.
    #[test]
    #[should_panic(expected = "events are dated early")]
    fn the_time_is_right_although_a_bare_majority_has_a_slow_clock_that_is_past_the_last_commit() {
        let all_ms = [NOW, NOW, NOW - 30_000];
        let (wall_ms, _) = read_three(&mut Clocks::default(), Instant::now(), all_ms, NOW - 60_000);
        assert_eq!(wall_ms, NOW, "events are dated early");
    }

    #[test]
    fn an_old_reading_has_no_vote_under_a_new_leader() {
        let (mut clocks, start) = (Clocks::default(), Instant::now());
        let now = start + Duration::from_secs(9);
        clocks.hear(start, 1, NOW + YEAR);
        clocks.hear(now, 2, NOW);
        clocks.forget_stale(now);
        assert_eq!(clocks.read(now, NOW + YEAR, NOW, 3), NOW);
    }

    /// Bug 213, which has no fix.
    #[test]
    #[should_panic(expected = "the shard's time is wrong")]
    fn the_time_is_right_although_most_clocks_are_wrong() {
        assert_eq!(time(NOW + YEAR, &[NOW + YEAR, NOW]), NOW, "the shard's time is wrong");
    }

    #[test]
    fn messages_that_waited_out_a_pause_do_not_set_the_time_back() {
        let (mut clocks, start) = (Clocks::default(), Instant::now());
        let mut hear = |after_ms, peers_ms| {
            let now = start + Duration::from_millis(after_ms);
            (1..=2).for_each(|seat| clocks.hear(now, seat, peers_ms));
            clocks.read(now, NOW + after_ms, NOW, 3) - NOW
        };
        assert_eq!([hear(0, NOW), hear(9_000, NOW + 50)], [0, 9_000]);
        assert_eq!(hear(9_100, NOW + 9_100), 9_100);
        // Clocks that stay behind are believed.
        assert_eq!([hear(20_000, NOW), hear(21_000, NOW + 1_000)], [20_000, 1_000]);
    }
}
