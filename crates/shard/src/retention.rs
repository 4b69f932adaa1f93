//! Moving the horizon, and turning away the IDs beyond it.
//!
//! The books see to it that nothing is paid twice. What is left for the leader is that the horizon
//! moves at the right time, although it never moves back and any clock may be wrong:
//!
//! - It goes by the [shard's time](crate::clocks), which a minority of clocks cannot move.
//! - It first takes a date when that time and a client's key agree to within the retention.
//! - After that it follows that time, but no faster than the monotonic clock runs. It catches up a
//!   little faster only as far as the clients' keys show that it is behind.
//! - It never passes a transfer that has been accepted and is not yet in the books, or whose sender may
//!   still be waiting for its answer.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, Horizon, Op, TransferId};
use tollgate_wire::{Refusal, Settings};

/// A horizon that bars undated keys, and no date yet.
const UNDATED: u64 = 1;
const STEP_MAX: Duration = Duration::from_secs(60);
/// How long an accepted ID is kept, however old its key. That outlasts a request and its resends.
/// A new leader does not know those IDs, but takes as long to make its first step.
const GRACE_MAX: Duration = STEP_MAX;
/// How far ahead a new key may be dated. Everything after it is kept that much longer.
const LEAD_MAX: Duration = Duration::from_secs(3_600);
/// How long the horizon waits for a reader of the oldest events to ask for more.
const READER_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) struct Retention {
    period: Option<Duration>,
    /// Nothing dated before this is accepted. The books' horizon follows as soon as it can.
    floor_ms: u64,
    /// The time is at least this, whatever the clocks say now. The floor plus the period will do only if
    /// this leader has set that floor, since the period may have been raised.
    reached_ms: u64,
    proposed_ms: u64,
    stepped_at: Instant,
    read_at: Option<Instant>,
    /// The oldest date that was accepted since the last tick, and that of each tick within the grace.
    oldest_accepted_ms: u64,
    graces: VecDeque<(Instant, u64)>,
}

impl Retention {
    /// Its first [op](Self::advance) must come before this term's first transfer.
    pub fn new(now: Instant, settings: &Settings, books: &Books) -> Self {
        Self::starting(now, settings.retention(), books.horizon().at_ms())
    }

    /// With another period it starts over from the horizon that it has proposed.
    pub fn reconfigure(&mut self, now: Instant, settings: &Settings) {
        if settings.retention() != self.period {
            let fresh = Self::starting(now, settings.retention(), self.proposed_ms);
            *self = Self { read_at: self.read_at, ..fresh };
        }
    }

    fn starting(now: Instant, period: Option<Duration>, proposed_ms: u64) -> Self {
        let floor_ms = if period.is_some() { proposed_ms.max(UNDATED) } else { proposed_ms };
        Self {
            period,
            floor_ms,
            reached_ms: floor_ms,
            proposed_ms,
            stepped_at: now,
            read_at: None,
            oldest_accepted_ms: u64::MAX,
            graces: VecDeque::new(),
        }
    }

    /// A transfer with this ID has been accepted, or its rejection proposed.
    #[inline]
    pub fn note_accepted(&mut self, id: &TransferId) {
        self.oldest_accepted_ms = self.oldest_accepted_ms.min(id.key.date_ms());
    }

    fn renew_graces(&mut self, now: Instant, period: Duration) {
        // It ends well before a fresh key would expire, so those never hold the horizon back.
        let until = now + GRACE_MAX.min(period * 7 / 8);
        self.graces.push_back((until, std::mem::replace(&mut self.oldest_accepted_ms, u64::MAX)));
        while self.graces.pop_front_if(|(until, _)| *until <= now).is_some() {}
    }

    /// Raises the floor, if it is time to.
    pub fn step(&mut self, now: Instant, wall_ms: u64, horizon: &Horizon) {
        let Some(period) = self.period else { return };
        self.renew_graces(now, period);
        let (period_ms, elapsed) = (period.as_millis() as u64, now - self.stepped_at);
        let mut goal_ms = wall_ms.saturating_sub(period_ms);
        let by_keys_ms = horizon.youngest_ms().saturating_sub(period_ms);
        if self.floor_ms == UNDATED {
            if horizon.youngest_ms().abs_diff(wall_ms) > period_ms {
                return;
            }
            goal_ms = goal_ms.min(by_keys_ms);
        } else if elapsed < STEP_MAX.min(period / 32) {
            return;
        } else {
            if self.read_at.is_some_and(|at| now - at < READER_PATIENCE.min(period)) {
                goal_ms = goal_ms.saturating_sub(period_ms / 4);
            }
            let after = |time: Duration| self.floor_ms.saturating_add(time.as_millis() as u64);
            let reach_ms = by_keys_ms.clamp(after(elapsed), after(elapsed * 5 / 4));
            if goal_ms.saturating_sub(reach_ms) > period_ms {
                tracing::warn!(wall_ms, reach_ms, "the horizon is far behind; is the clock right?");
            }
            goal_ms = goal_ms.min(reach_ms);
        }
        if goal_ms > self.floor_ms {
            (self.floor_ms, self.reached_ms) = (goal_ms, goal_ms + period_ms);
        }
        self.stepped_at = now;
    }

    /// The op that brings the books' horizon up to the floor, as far as the `undecided` IDs allow.
    pub fn advance<'a>(
        &mut self,
        undecided: impl IntoIterator<Item = &'a TransferId>,
    ) -> Option<Op> {
        if self.proposed_ms >= self.floor_ms {
            return None;
        }
        let recent = self.graces.iter().map(|&(_, date_ms)| date_ms);
        let dates = undecided.into_iter().map(|id| id.key.date_ms()).chain(recent);
        let at_ms = dates
            .filter(|_| !planted::bug("horizon-passes-accepted"))
            .fold(self.floor_ms, u64::min);
        if at_ms <= self.proposed_ms {
            return None;
        }
        self.proposed_ms = at_ms;
        Some(Op::Forget(at_ms))
    }

    /// Somebody is reading, or about to read, the events that are next to go: a backup, most likely.
    /// The horizon waits for it, by a quarter of the retention at most.
    pub fn hold_horizon(&mut self, now: Instant) {
        self.read_at = Some(now);
    }

    /// A reader of the feed has got as far as this event.
    pub fn note_reader(&mut self, now: Instant, horizon: &Horizon, event: u64) {
        if (horizon.forgotten()..horizon.forgotten_next()).contains(&event) {
            self.hold_horizon(now);
        }
    }

    pub fn key_rules(&self, wall_ms: u64) -> KeyRules {
        // The horizon vouches for the time too, so a clock that jumps back turns nobody away at once.
        KeyRules {
            floor_ms: self.floor_ms,
            now_ms: wall_ms.max(self.reached_ms),
            lead_max: self.period.map_or(LEAD_MAX, |period| period.min(LEAD_MAX)),
        }
    }
}

/// The dates that a key may have at this moment.
#[derive(Clone, Copy)]
pub(crate) struct KeyRules {
    floor_ms: u64,
    now_ms: u64,
    lead_max: Duration,
}

impl KeyRules {
    /// Whether an ID that is neither in the books nor in the in-flight table is surely new.
    pub fn check_unexpired(&self, books: &Books, id: &TransferId) -> Result<(), Refusal> {
        if books.horizon().bars(id) {
            Err(Refusal::Expired)
        } else if id.key.date_ms() < self.floor_ms {
            // Expiry is for good, so it is committed before it is told.
            Err(Refusal::Undecided)
        } else {
            Ok(())
        }
    }

    /// Whether such an ID may be given to a transfer.
    pub fn check_new(&self, books: &Books, id: &TransferId) -> Result<(), Refusal> {
        if self.floor_ms == 0 {
            return Ok(());
        }
        let date_ms = id.key.date_ms();
        match self.check_unexpired(books, id) {
            Err(Refusal::Expired) if date_ms == 0 => return Err(Refusal::UndatedKey),
            result => result?,
        }
        let lead = Duration::from_millis(date_ms.saturating_sub(self.now_ms));
        if lead > self.lead_max { Err(Refusal::FutureKey) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{
        Amount, Kind, MemoryArchive, Period, Reason, Stage, Transfer, VERSION_18,
    };

    use super::*;

    const MINUTE: u64 = 60_000;
    const DAY: u64 = 1_440 * MINUTE;
    const NOW: u64 = 20_000 * DAY;

    fn dated(ms: u64) -> TransferId {
        format!("1:{:08x}-{:04x}-7000-8000-000000000000", ms >> 16, ms & 0xffff).parse().unwrap()
    }

    fn books_with_one_id() -> Books {
        let issue = Transfer::new(dated(NOW), Kind::Issue, Amount(1));
        let mut books = Books::new(0, 1);
        let upgrade = Op::Upgrade(Stage::at(VERSION_18));
        books.apply(&upgrade, NOW, &mut MemoryArchive::default()).unwrap();
        books
            .apply(
                &Op::Reject(issue, Reason::UnknownPayee, None),
                NOW,
                &mut MemoryArchive::default(),
            )
            .unwrap();
        books
    }

    /// The floor after each of these readings of the wall clock, a minute apart, on a shard that has
    /// just been given a retention of a day, and has decided one ID, which is dated `NOW`.
    fn floors<const N: usize>(walls_ms: [u64; N], is_read: bool) -> [u64; N] {
        let (books, mut now) = (books_with_one_id(), Instant::now());
        let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
        let mut retention = Retention::new(now, &settings, &books);
        walls_ms.map(|wall_ms| {
            retention.read_at = is_read.then_some(now);
            now += Duration::from_millis(MINUTE);
            retention.step(now, wall_ms, books.horizon());
            retention.floor_ms
        })
    }

    fn assert_can_forget_after_future_keys(count: u64) {
        let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
        books.apply(&Op::Upgrade(Stage::at(VERSION_18)), NOW, archive).unwrap();
        for ms in 0..count {
            let issue = Transfer::new(dated(NOW + 3_650 * DAY + ms), Kind::Issue, Amount(1));
            books.apply(&Op::Reject(issue, Reason::UnknownPayee, None), NOW, archive).unwrap();
        }
        assert_eq!(books.horizon().youngest_ms(), 0, "they date the history");
    }

    #[test]
    fn thousands_of_keys_from_the_future_do_not_date_the_history() {
        assert_can_forget_after_future_keys(16_384);
    }

    /// What remains of bug 388.
    #[test]
    #[should_panic(expected = "they date the history")]
    fn nor_does_any_number_of_them() {
        assert_can_forget_after_future_keys(16_385);
    }

    #[test]
    fn a_clock_that_jumps_gains_nothing() {
        let floors = floors([NOW, NOW + MINUTE, NOW + 999 * DAY, 0, NOW + 4 * MINUTE], false);
        assert_eq!(floors.map(|it| (it - (NOW - DAY)) / 1_000), [0, 60, 120, 120, 180]);
    }

    #[test]
    fn a_clock_that_is_wrong_from_the_start_is_not_believed() {
        assert_eq!(floors([NOW + 999 * DAY, NOW + DAY / 2], false), [UNDATED, NOW - DAY]);
    }

    #[test]
    fn a_clock_that_is_behind_from_the_start_is_not_believed() {
        assert_eq!(floors([NOW - 999 * DAY, NOW + DAY / 2], false), [UNDATED, NOW - DAY]);
    }

    #[test]
    fn clocks_that_stay_ahead_do_not_shorten_the_retention() {
        let mut walls_ms = [NOW + 999 * DAY; 10_000];
        walls_ms[0] = NOW;
        assert_eq!(floors(walls_ms, false)[9_999], NOW + 9_999 * MINUTE - DAY);
    }

    #[test]
    fn a_horizon_that_is_behind_the_keys_catches_up() {
        let (books, now) = (books_with_one_id(), Instant::now());
        let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
        let mut retention = Retention::new(now, &settings, &books);
        retention.floor_ms = NOW - 2 * DAY;
        retention.step(now + Duration::from_millis(4 * MINUTE), NOW, books.horizon());
        assert_eq!(retention.floor_ms, NOW - 2 * DAY + 5 * MINUTE);
    }

    /// A known issue (bug 411).
    #[test]
    #[should_panic(expected = "the floor is 28 days behind")]
    fn a_lowered_retention_takes_effect_at_the_next_step() {
        let (mut books, now) = (books_with_one_id(), Instant::now());
        books.apply(&Op::Forget(NOW - 30 * DAY), NOW, &mut MemoryArchive::default()).unwrap();
        let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
        let mut retention = Retention::new(now, &settings, &books);
        retention.step(now + STEP_MAX, NOW, books.horizon());
        let days = (NOW - DAY - retention.floor_ms) / DAY;
        assert!(days == 0, "the floor is {days} days behind");
    }

    /// A known issue (bug 408).
    #[test]
    #[should_panic(expected = "it counts as forgotten")]
    fn a_time_just_after_the_horizon_has_a_balance() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let ops = [
            (Op::Begin(1, [0; 32], 1), NOW),
            (Op::Forget(1), NOW),
            (Op::Begin(2, [0; 32], 1), NOW + DAY),
            (Op::Forget(NOW + MINUTE), NOW + DAY),
        ];
        ops.iter().for_each(|(op, at_ms)| books.apply(op, *at_ms, &mut archive).unwrap());
        let mut search =
            books.search_span(Period { from_ms: None, to_ms: Some(NOW + MINUTE + 2_000) });
        while search.needs().is_some() {
            search.take(NOW + DAY);
        }
        search.found().expect("it counts as forgotten");
    }

    #[test]
    fn a_floor_vouches_for_the_time_only_by_the_period_that_set_it() {
        let (mut books, now) = (books_with_one_id(), Instant::now());
        books.apply(&Op::Forget(NOW - DAY), NOW, &mut MemoryArchive::default()).unwrap();
        let reached_ms = [24.0, 720.0].map(|hours| {
            let settings = Settings { retention_hours: Some(hours), ..Settings::default() };
            let mut retention = Retention::new(now, &settings, &books);
            for (minutes, wall_ms) in [(1, NOW + MINUTE), (2, 0)] {
                let now = now + Duration::from_millis(minutes * MINUTE);
                retention.step(now, wall_ms, books.horizon());
            }
            retention.reached_ms
        });
        assert_eq!(reached_ms, [NOW + MINUTE, NOW - DAY]);
    }

    #[test]
    fn a_reader_holds_the_horizon_but_not_for_good() {
        let floors = floors([NOW, NOW + DAY / 4, NOW + DAY / 4 + MINUTE], true);
        assert_eq!(floors.map(|it| it - (NOW - DAY)), [0, 0, MINUTE]);
    }
}
