//! Moving the horizon, and turning away the IDs beyond it.
//!
//! The books see to it that nothing is paid twice. What is left for the leader is that the horizon
//! moves at the right time, although it never moves back and any clock may be wrong:
//!
//! - It goes by the [shard's time](crate::clocks), which a minority of clocks cannot move.
//! - It first takes a date when that time and a client's key agree to within the retention.
//! - After that it stays one retention behind the *paced* time. That follows the shard's time, but no faster
//!   than the monotonic clock runs. It catches up a little faster only as far as the clients' keys show that
//!   it is behind. The books record it, so a retention that is lowered takes effect at the next step.
//! - It waits for [`readers`] of the oldest events, and for the [shelf](tollgate_ledger::Shelf) to have them.
//!   The books record only that they were once written, so it also waits until they have been read back.
//! - It never passes a transfer that has been accepted and is not yet in the books, or whose sender may
//!   still be waiting for its answer.

mod readers;
mod search;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use readers::Readers;
use search::Search;
use tollgate_ledger::{Archive, Books, Op, TransferId};
use tollgate_wire::{Refusal, Settings};

/// A horizon that bars undated keys, and no date yet.
const UNDATED: u64 = 1;
const STEP_MAX: Duration = Duration::from_secs(60);
/// How long an accepted ID is kept, however old its key. That outlasts a request and its resends.
/// A new leader does not know those IDs, but takes as long to make its first step.
const GRACE_MAX: Duration = STEP_MAX;
/// How far ahead a new key may be dated. Everything after it is kept that much longer.
const LEAD_MAX: Duration = Duration::from_secs(3_600);

pub(crate) struct Retention {
    period: Option<Duration>,
    /// Whether the cluster file names a store.
    has_store_in_file: bool,
    /// Nothing dated before this is accepted. The books' horizon follows as soon as it can.
    floor_ms: u64,
    /// The time is at least this, whatever the clocks say now. The floor plus the period will do only if
    /// this leader has set that floor, since the period may have been raised.
    reached_ms: u64,
    proposed_ms: u64,
    stepped_at: Instant,
    /// The paced time, or 0 if it is not known.
    paced_ms: u64,
    proposed_pace_ms: u64,
    /// The date of the last key that another shard paid us with. We may have none of our own.
    credited_ms: u64,
    readers: Readers,
    pub search: Search,
    /// The oldest date that was accepted since the last tick, and that of each tick within the grace.
    oldest_accepted_ms: u64,
    graces: VecDeque<(Instant, u64)>,
    /// Whether earlier leaders have accepted dated keys under a retention. Their graces are not known.
    has_inherited_keys: bool,
}

impl Retention {
    /// Its first [op](Self::advance) must come before this term's first transfer.
    pub fn new(now: Instant, settings: &Settings, books: &Books) -> Self {
        let horizon = books.horizon();
        Self {
            has_store_in_file: settings.store.is_some(),
            has_inherited_keys: horizon.at_ms() > 0 && horizon.youngest_ms() > 0,
            ..Self::starting(now, settings.retention(), horizon.at_ms(), horizon.paced_ms())
        }
    }

    /// With another period it starts over from the horizon that it has proposed.
    pub fn reconfigure(&mut self, now: Instant, settings: &Settings) {
        if settings.retention() != self.period {
            let mut fresh =
                Self::starting(now, settings.retention(), self.proposed_ms, self.paced_ms);
            if self.period.is_some() {
                fresh.graces = std::mem::take(&mut self.graces);
                fresh.oldest_accepted_ms = self.oldest_accepted_ms;
                fresh.has_inherited_keys = self.has_inherited_keys;
            }
            let search = std::mem::take(&mut self.search);
            *self = Self { readers: std::mem::take(&mut self.readers), search, ..fresh };
        }
        self.has_store_in_file = settings.store.is_some();
    }

    fn starting(now: Instant, period: Option<Duration>, proposed_ms: u64, paced_ms: u64) -> Self {
        let floor_ms = if period.is_some() { proposed_ms.max(UNDATED) } else { proposed_ms };
        Self {
            period,
            has_store_in_file: false,
            floor_ms,
            reached_ms: floor_ms,
            proposed_ms,
            stepped_at: now,
            paced_ms,
            proposed_pace_ms: paced_ms,
            credited_ms: 0,
            readers: Readers::default(),
            search: Search::default(),
            oldest_accepted_ms: u64::MAX,
            graces: VecDeque::new(),
            has_inherited_keys: false,
        }
    }

    /// A transfer with this ID has been accepted, or its rejection proposed.
    #[inline]
    pub fn note_accepted(&mut self, id: &TransferId) {
        self.oldest_accepted_ms = self.oldest_accepted_ms.min(id.key.date_ms());
    }

    /// A payment with this ID has come from another shard.
    #[inline]
    pub fn note_credited(&mut self, id: &TransferId) {
        self.credited_ms = id.key.date_ms();
    }

    pub fn readers(&mut self) -> &mut Readers {
        &mut self.readers
    }

    fn renew_graces(&mut self, now: Instant, period: Duration) {
        // It ends well before a fresh key would expire, so those never hold the horizon back.
        let until = now + GRACE_MAX.min(period * 7 / 8);
        self.graces.push_back((until, std::mem::replace(&mut self.oldest_accepted_ms, u64::MAX)));
        // After a retention has been lowered, a later grace can end before an earlier one.
        self.graces.retain(|(until, _)| *until > now);
    }

    /// Moves the floor. With a store, it keeps all events after the `proven` one, which has been read back.
    pub fn tick(&mut self, now: Instant, wall_ms: u64, books: &Books, proven: u64) {
        let is_growing = books.shelf().is_some_and(|it| it.is_growing);
        let has_store = books.store().map_or(self.has_store_in_file, |it| !it.is_empty());
        // A shelf can tell only of the IDs that the horizon passes after it has been opened.
        if has_store && !is_growing && self.period.is_some() {
            self.floor_ms = self.proposed_ms.max(UNDATED);
            return;
        }
        self.step(now, wall_ms, books);
        let horizon = books.horizon();
        let limit_ms = horizon.limit_to_keep(proven.max(horizon.forgotten()));
        if let Some(limit_ms) = limit_ms.filter(|_| is_growing)
            && !planted::bug("forget-before-it-is-stored")
        {
            // The floor may fall, since no ID is called expired before the books say so.
            self.floor_ms = self.floor_ms.min(limit_ms.max(self.proposed_ms));
        }
    }

    /// Raises the floor, if it is time to.
    fn step(&mut self, now: Instant, wall_ms: u64, books: &Books) {
        let (horizon, elapsed) = (books.horizon(), now - self.stepped_at);
        let keys_ms = [horizon.youngest_ms(), self.credited_ms];
        let Some(period) = self.period else {
            // A retention that has been removed may be set again.
            if self.paced_ms > 0 && elapsed >= STEP_MAX {
                self.pace(now, wall_ms, keys_ms);
            }
            return;
        };
        self.renew_graces(now, period);
        let period_ms = period.as_millis() as u64;
        let lag_ms = period_ms.saturating_add(books.horizon_skew_ms());
        let can_step_early = self.floor_ms == UNDATED && !self.has_inherited_keys;
        if elapsed < STEP_MAX.min(period / 32) && !can_step_early {
            return;
        }
        if self.floor_ms == UNDATED {
            let agreeing = keys_ms.into_iter().filter(|it| it.abs_diff(wall_ms) <= period_ms);
            let Some(key_ms) = agreeing.max() else { return };
            (self.paced_ms, self.stepped_at) = (wall_ms.min(key_ms), now);
        } else {
            if self.paced_ms == 0 {
                // No earlier version recorded it. The floor tells, unless the retention has been raised.
                let latest_ms = wall_ms.max(horizon.youngest_ms()).max(self.floor_ms);
                self.paced_ms = self.floor_ms.saturating_add(lag_ms).min(latest_ms);
            }
            self.pace(now, wall_ms, keys_ms);
            if wall_ms.saturating_sub(self.paced_ms) > period_ms {
                let paced_ms = self.paced_ms;
                tracing::warn!(wall_ms, paced_ms, "the horizon is far behind; is the clock right?");
            }
        }
        let limit_ms = self.readers.limit(now, wall_ms.saturating_sub(lag_ms), period, horizon);
        let shelf = books.shelf().filter(|it| it.is_growing && it.through < books.last_event());
        let shelf = shelf.filter(|_| !planted::bug("forget-before-it-is-stored"));
        let limit_ms = shelf.map_or(limit_ms, |it| it.until_ms.min(limit_ms));
        let goal_ms = limit_ms.min(self.paced_ms.saturating_sub(lag_ms));
        if goal_ms > self.floor_ms {
            (self.floor_ms, self.reached_ms) = (goal_ms, goal_ms + lag_ms);
        }
    }

    fn pace(&mut self, now: Instant, wall_ms: u64, [own_ms, credited_ms]: [u64; 2]) {
        let elapsed = now - std::mem::replace(&mut self.stepped_at, now);
        let after = |time: Duration| self.paced_ms.saturating_add(time.as_millis() as u64);
        let reach_ms = own_ms.max(credited_ms).clamp(after(elapsed), after(elapsed * 5 / 4));
        self.paced_ms = wall_ms.clamp(self.paced_ms, reach_ms);
    }

    /// The op that tells later leaders of the paced time, if that has moved.
    pub fn record_pace(&mut self) -> Option<Op> {
        if self.paced_ms <= self.proposed_pace_ms {
            return None;
        }
        self.proposed_pace_ms = self.paced_ms;
        Some(Op::Pace(self.paced_ms))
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
    pub fn check_unexpired(
        &self,
        books: &Books,
        archive: &dyn Archive,
        id: &TransferId,
    ) -> Result<(), Refusal> {
        if books.bars(id, archive) {
            Err(Refusal::Expired)
        } else if id.key.date_ms() < self.floor_ms {
            // Expiry is for good, so it is committed before it is told.
            Err(Refusal::Undecided)
        } else {
            Ok(())
        }
    }

    /// Whether such an ID may be given to a transfer.
    pub fn check_new(
        &self,
        books: &Books,
        archive: &dyn Archive,
        id: &TransferId,
    ) -> Result<(), Refusal> {
        if self.floor_ms == 0 {
            return Ok(());
        }
        let date_ms = id.key.date_ms();
        match self.check_unexpired(books, archive, id) {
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
        Amount, Kind, MemoryArchive, Period, Reason, ShelfStep, Stage, Transfer, VERSION_18,
        VERSION_19,
    };
    use tollgate_wire::StoreTarget;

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
            if is_read && retention.floor_ms != UNDATED {
                retention.readers.note_checkpoint(now);
            }
            now += Duration::from_millis(MINUTE);
            retention.step(now, wall_ms, &books);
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

    #[test]
    fn nor_does_any_number_of_them() {
        assert_can_forget_after_future_keys(16_385);
    }

    /// Bug 393. The last leader may just have accepted a key that is about to expire.
    #[test]
    fn a_new_leader_passes_no_accepted_key_for_a_minute() {
        let (old, now) = (dated(NOW - DAY - 1), Instant::now());
        let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
        for horizon_ms in [NOW - DAY - MINUTE, UNDATED] {
            let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
            let issues =
                [old.clone(), dated(NOW)].map(|id| Transfer::new(id, Kind::Issue, Amount(1)));
            let decisions = issues.map(|it| Op::Reject(it, Reason::UnknownPayee, None));
            let start = [Op::Upgrade(Stage::at(VERSION_18)), Op::Forget(horizon_ms)];
            for op in start.into_iter().chain(decisions) {
                books.apply(&op, NOW, archive).unwrap();
            }
            let mut retention = Retention::new(now, &settings, &books);
            let is_passed = [1, MINUTE - 1, MINUTE].map(|ms| {
                retention.step(now + Duration::from_millis(ms), NOW + ms, &books);
                retention.advance([]).inspect(|op| books.apply(op, NOW + ms, archive).unwrap());
                books.bars(&old, archive)
            });
            assert_eq!(is_passed, [false, false, true], "from {horizon_ms}");
        }
    }

    #[test]
    fn nor_does_a_change_of_the_retention() {
        let (books, old, now) = (books_with_one_id(), dated(NOW - DAY - 1), Instant::now());
        let settings = |hours| Settings { retention_hours: Some(hours), ..Settings::default() };
        let mut retention = Retention::new(now, &settings(720.0), &books);
        retention.note_accepted(&old);
        retention.reconfigure(now, &settings(24.0));
        retention.step(now, NOW, &books);
        assert_eq!(retention.advance([]), Some(Op::Forget(old.key.date_ms())));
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
        retention.step(now + Duration::from_millis(4 * MINUTE), NOW, &books);
        assert_eq!(retention.floor_ms, NOW - 2 * DAY + 5 * MINUTE);
    }

    /// A new leader makes one step, a minute after it began. Gives the horizon.
    fn lead(books: &mut Books, retention_hours: Option<f64>, wall_ms: u64) -> u64 {
        let (now, settings) = (Instant::now(), Settings { retention_hours, ..Settings::default() });
        let mut retention = Retention::new(now, &settings, books);
        retention.step(now + STEP_MAX, wall_ms, books);
        for op in retention.advance([]).into_iter().chain(retention.record_pace()) {
            books.apply(&op, wall_ms, &mut MemoryArchive::default()).unwrap();
        }
        books.horizon().at_ms()
    }

    /// Bug 411.
    #[test]
    fn a_lowered_retention_takes_effect_at_the_next_step() {
        for wall_ms in [NOW + MINUTE, NOW + 999 * DAY] {
            let books = &mut books_with_one_id();
            assert_eq!(lead(books, Some(720.0), NOW), NOW - 30 * DAY);
            assert_eq!(lead(books, Some(24.0), wall_ms), NOW + MINUTE - DAY);
        }
    }

    #[test]
    fn so_does_one_that_was_raised_or_removed_for_a_while() {
        for meanwhile in [Some(720.0), None] {
            let books = &mut books_with_one_id();
            lead(books, Some(24.0), NOW);
            for minutes in 1..100 {
                assert_eq!(lead(books, meanwhile, NOW + minutes * MINUTE), NOW - DAY);
            }
            assert_eq!(lead(books, Some(24.0), NOW + 100 * MINUTE), NOW + 100 * MINUTE - DAY);
        }
    }

    /// The last event before this time, if the books can tell. All that they keep are a day later than `NOW`.
    fn last_before(books: &Books, to_ms: u64) -> Option<u64> {
        let mut search = books.search_span(Period { from_ms: None, to_ms: Some(to_ms) });
        while search.needs().is_some() {
            search.take(NOW + DAY);
        }
        search.found().map(|span| span.through)
    }

    /// Bug 408.
    #[test]
    fn a_time_just_within_the_retention_has_a_balance() {
        for version in [VERSION_18 - 1, VERSION_18] {
            let (books, archive) = (&mut Books::new(0, 1), &mut MemoryArchive::default());
            books.apply(&Op::Upgrade(Stage::at(version)), NOW, archive).unwrap();
            for at_ms in [NOW, NOW + DAY + MINUTE] {
                let issue = Transfer::new(dated(at_ms), Kind::Issue, Amount(1));
                books
                    .apply(&Op::Reject(issue, Reason::UnknownPayee, None), at_ms, archive)
                    .unwrap();
                if at_ms == NOW {
                    books.apply(&Op::Forget(UNDATED), NOW, archive).unwrap();
                }
            }
            lead(books, Some(24.0), NOW + DAY + MINUTE);
            assert_eq!(books.horizon().forgotten(), 1);
            assert_eq!(last_before(books, NOW + MINUTE), Some(1));
        }
    }

    #[test]
    fn but_no_time_before_a_forgotten_event_has_whenever_version_18_begins() {
        for place in 0..=4 {
            let mut ops = vec![
                (Op::Begin(1, [0; 32], 1), NOW + 4_000),
                (Op::Forget(UNDATED), NOW),
                (Op::Begin(2, [0; 32], 1), NOW + DAY),
                (Op::Forget(NOW + 1_000), NOW + DAY),
            ];
            ops.insert(place, (Op::Upgrade(Stage::at(VERSION_18)), ops[place.min(3)].1));
            let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
            ops.iter().for_each(|(op, at_ms)| books.apply(op, *at_ms, archive).unwrap());
            assert_eq!(last_before(&books, NOW + 2_000), (place < 4).then_some(0), "{place}");
        }
    }

    /// The last event that a leader has forgotten after three days of a day's retention, with a transfer each hour.
    fn forgotten_with(setup: &[Op], store: Option<StoreTarget>, proven: u64) -> u64 {
        let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
        let upgrade = [Op::Upgrade(Stage::at(VERSION_18))];
        upgrade.iter().chain(setup).for_each(|op| books.apply(op, NOW, archive).unwrap());
        let settings = Settings { retention_hours: Some(24.0), store, ..Settings::default() };
        let start = Instant::now();
        let mut retention = Retention::new(start, &settings, &books);
        for ms in (1..72).map(|hour| hour * 60 * MINUTE) {
            let issue = Transfer::new(dated(NOW + ms), Kind::Issue, Amount(1));
            books.apply(&Op::Reject(issue, Reason::UnknownPayee, None), NOW + ms, archive).unwrap();
            if let Some(after) = books.shelf().map(|it| it.through) {
                let (through, catalogue) = (books.last_event(), Box::default());
                let step = ShelfStep::Extend { after, through, until_ms: NOW + ms, catalogue };
                books.apply(&Op::Shelf(step.into()), NOW + ms, archive).unwrap();
            }
            retention.tick(start + Duration::from_millis(ms), NOW + ms, &books, proven);
            retention.advance([]).inspect(|op| books.apply(op, NOW + ms, archive).unwrap());
        }
        books.horizon().forgotten()
    }

    /// Bug 542.
    #[test]
    fn with_a_store_only_what_has_been_read_back_is_forgotten() {
        let attach = [Op::Upgrade(Stage::at(VERSION_19)), Op::Store("a store".into())];
        assert_eq!([0, 20, 99].map(|proven| forgotten_with(&attach, None, proven)), [0, 20, 46]);
        let detach = [&attach[..], &[Op::Store(String::new())]].concat();
        assert_eq!(forgotten_with(&detach, None, 0), 46);
    }

    /// Bug 542. That is so below version 19.
    #[test]
    fn nothing_is_forgotten_while_a_store_has_no_shelf() {
        let store = StoreTarget { url: "file:///a".into(), public_key: None, id: None };
        assert_eq!([Some(store), None].map(|it| forgotten_with(&[], it, 0)), [0, 46]);
    }

    /// Bug 400.
    #[test]
    fn a_backup_holds_the_horizon_until_it_has_moved_on_or_fallen_silent() {
        for falls_silent in [false, true] {
            let (mut books, mut now) = (books_with_one_id(), Instant::now());
            lead(&mut books, Some(24.0), NOW);
            let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
            let mut retention = Retention::new(now, &settings, &books);
            now += Duration::from_millis(9 * DAY);
            retention.readers().note_backup(now, 7, 0);
            retention.readers().note_backup(now, 8, 1);
            retention.step(now, NOW + 9 * DAY, &books);
            assert_eq!(retention.floor_ms, NOW);
            let minutes = if falls_silent { 3 } else { 1 };
            retention.readers().note_backup(now, 7, u64::from(!falls_silent));
            now += Duration::from_millis(minutes * MINUTE);
            retention.step(now, NOW + 9 * DAY + minutes * MINUTE, &books);
            assert_eq!(retention.floor_ms, NOW + 8 * DAY + minutes * MINUTE);
        }
    }

    /// Bug 440. The quicker retries are more than a leader keeps track of.
    #[test]
    fn backups_that_are_killed_and_retried_do_not_hold_it_for_good() {
        for (gap_ms, has_slow_backup) in [(MINUTE, false), (1_000, false), (MINUTE, true)] {
            let (mut books, start) = (books_with_one_id(), Instant::now());
            lead(&mut books, Some(24.0), NOW);
            books.apply(&Op::Forget(NOW), NOW, &mut MemoryArchive::default()).unwrap();
            let settings = Settings { retention_hours: Some(24.0), ..Settings::default() };
            let mut retention = Retention::new(start, &settings, &books);
            let held_ms = (0..DAY).step_by(gap_ms as usize).find(|&ms| {
                let now = start + Duration::from_millis(DAY + ms);
                if has_slow_backup {
                    retention.readers().note_backup(now, 0, 0);
                }
                retention.readers().note_backup(now, ms, 0);
                retention.step(now, NOW + DAY + ms, &books);
                retention.floor_ms > NOW
            });
            assert_eq!(held_ms, (!has_slow_backup).then_some(DAY / 2 + MINUTE));
        }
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
                retention.step(now, wall_ms, &books);
            }
            retention.reached_ms
        });
        assert_eq!(reached_ms, [NOW + MINUTE, NOW - DAY]);
    }

    #[test]
    fn a_short_grace_does_not_wait_behind_one_from_a_longer_retention() {
        let (second, start) = (Duration::from_secs(1), Instant::now());
        let mut retention = Retention::starting(start, None, 0, 0);
        retention.renew_graces(start, Duration::from_millis(DAY));
        retention.note_accepted(&dated(NOW - MINUTE));
        retention.renew_graces(start, second);
        retention.renew_graces(start + second, second);
        retention.floor_ms = NOW;
        assert_eq!(retention.advance([]), Some(Op::Forget(NOW)));
    }

    #[test]
    fn a_reader_holds_the_horizon_but_not_for_good() {
        let floors = floors([NOW, NOW + DAY / 4, NOW + DAY / 4 + MINUTE], true);
        assert_eq!(floors.map(|it| it - (NOW - DAY)), [0, 0, MINUTE]);
    }
}
