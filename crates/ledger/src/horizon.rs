//! What the books have forgotten, and why that cannot pay anybody twice.
//!
//! A key's *date* is the time in it if it is a UUIDv7, and otherwise 0. An ID dated before the
//! horizon can no longer be decided, and an event is forgotten only once the horizon has passed the
//! date of every ID up to it. So an ID is always either remembered or refused, whatever any clock
//! says. A wrong clock can only make that happen at the wrong time.

use std::collections::BTreeSet;

use crate::{
    Books, Mark, Shelf, TransferId, VERSION_18, kept::Unnamed, period::CLOCK_SKEW_MS,
    run::is_lasting,
};

/// Events are forgotten a stretch at a time, and a retention has about this many stretches.
const MILESTONES_MAX: usize = 128;
/// A key that is dated further ahead than this is an outlier.
const OUTLIER_LEAD_MS: u64 = 86_400_000;
/// Beyond this many, outliers are [kept in the history](crate::kept).
const OUTLIERS_MAX: usize = 16_384;
/// Before version 18, an outlier beyond this many keeps all later events until its date.
const OLD_OUTLIERS_MAX: usize = 1_024;

/// How far back a shard's books remember. It is the same on all of its replicas.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Horizon {
    pub(crate) at_ms: u64,
    pub(crate) forgotten: u64,
    pub(crate) youngest_ms: u64,
    /// Rising in both fields.
    pub(crate) milestones: Vec<Milestone>,
    /// IDs dated far ahead, which nothing refuses until a retention is set. They are remembered by
    /// name, so that one client's wrong clock does not keep everybody's history for centuries.
    pub(crate) outliers: BTreeSet<TransferId>,
    pub(crate) unnamed: Unnamed,
    pub(crate) paced_ms: u64,
    /// Every event that was forgotten before version 18 has an earlier time than this.
    pub(crate) skewed_until_ms: u64,
    pub(crate) shelf: Option<Shelf>,
    /// Oldest first. Each is followed by events that were forgotten without being stored.
    pub(crate) closed_shelves: Vec<Shelf>,
}

/// The events through this one, and their IDs, are dated no later than this.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Milestone {
    pub(crate) event: u64,
    pub(crate) at_ms: u64,
}

fn is_outlier(id: &TransferId, now_ms: u64) -> bool {
    id.key.date_ms().saturating_sub(now_ms) > OUTLIER_LEAD_MS
}

impl Books {
    /// The next event decides `id`, or counts a refund of it.
    #[inline]
    pub(crate) fn note_decided(&mut self, id: &TransferId) {
        let most = if self.version() >= VERSION_18 { OUTLIERS_MAX } else { OLD_OUTLIERS_MAX };
        let is_outlier = is_outlier(id, self.clock_ms());
        if is_outlier && self.horizon().outliers.len() < most {
            self.front.horizon.outliers.insert(id.clone());
        } else if is_outlier && self.version() >= VERSION_18 {
            self.front.horizon.unnamed.note(self.front.last_event + 1);
        } else {
            self.front.horizon.youngest_ms = self.horizon().youngest_ms.max(id.key.date_ms());
        }
    }

    /// Version 18 begins. If outliers have dated the history, all of it is searched for them instead.
    pub(crate) fn undate_history(&mut self) {
        let latest_ms = self.clock_ms().saturating_add(OUTLIER_LEAD_MS);
        let horizon = &mut self.front.horizon;
        if horizon.youngest_ms > latest_ms {
            horizon.unnamed.next = horizon.forgotten + 1..self.front.last_event + 1;
            horizon.youngest_ms = 0;
            horizon.milestones.retain(|it| it.at_ms <= latest_ms);
        }
    }

    /// How much later than the horizon an event's time may be when it is forgotten.
    pub fn horizon_skew_ms(&self) -> u64 {
        if self.version() >= VERSION_18 { 0 } else { CLOCK_SKEW_MS }
    }

    /// Every forgotten event has an earlier time than this, unless the clock has since stepped back.
    pub fn forgotten_until_ms(&self) -> u64 {
        let horizon = self.horizon();
        horizon.at_ms.saturating_add(self.horizon_skew_ms()).max(horizon.skewed_until_ms)
    }

    /// Raises the horizon. Events have the time of the books' clock, which may be ahead of `leaders_ms`.
    pub(crate) fn forget(&mut self, before_ms: u64, leaders_ms: u64) {
        let now_ms = if self.version() >= VERSION_18 { self.clock_ms() } else { leaders_ms };
        self.front.horizon.raise(before_ms, now_ms, self.front.last_event);
        self.close_outrun_shelf();
    }

    /// Whether this payment or the tally of its refunds may have been forgotten, or its key has expired.
    /// That must be for good, since a barred payment's refunds are not counted.
    pub fn bars_refunds(&self, payment: &TransferId) -> bool {
        let horizon = self.horizon();
        // Undated keys and outliers are barred as soon as a retention is set, long before they are forgotten.
        if self.version() >= VERSION_18
            && horizon.forgotten == 0
            && !self.front.has_uncounted_refunds
        {
            return (1..horizon.at_ms).contains(&payment.key.date_ms());
        }
        horizon.bars(payment)
    }
}

impl Horizon {
    /// IDs dated before this Unix time are expired. It is 0 until a retention is set, and only rises.
    pub fn at_ms(&self) -> u64 {
        self.at_ms
    }

    /// The events through this number are forgotten. The last event never is.
    pub fn forgotten(&self) -> u64 {
        self.forgotten
    }

    /// The last event of the stretch that will be forgotten next, once the horizon is at `at_ms`.
    pub fn forgotten_next(&self, at_ms: u64) -> u64 {
        let next = self.milestones.iter().find(|milestone| milestone.at_ms >= at_ms);
        next.or(self.milestones.last()).map_or(self.forgotten, |milestone| milestone.event)
    }

    /// The latest time that a leader has reached by its monotonic clock, or 0. The horizon is due to be one
    /// retention before it, whatever the retention was at the time.
    pub fn paced_ms(&self) -> u64 {
        self.paced_ms
    }

    /// The highest horizon that keeps the events after this one, if they are kept and their time is set.
    pub fn limit_to_keep(&self, after: u64) -> Option<u64> {
        let milestone = self.milestones.iter().find(|milestone| after < milestone.event)?;
        (after >= self.forgotten).then_some(milestone.at_ms)
    }

    /// Whether the event after this one has been given its time to be forgotten.
    pub fn is_closing_in_on(&self, event: u64) -> bool {
        self.milestones.last().is_some_and(|milestone| event < milestone.event)
    }

    /// The latest date of any ID decided, outliers apart.
    pub fn youngest_ms(&self) -> u64 {
        self.youngest_ms
    }

    /// The books never ask an archive for an ID dated before this, so its index may drop them. The
    /// exception is a UUIDv7 of the date 0, by which the row of a run is found until its event is forgotten.
    pub fn unindexed_before_ms(&self) -> u64 {
        // No undated key is decided after the first milestone, so they all go with the first stretch.
        if self.forgotten > 0 { self.at_ms } else { 0 }
    }

    /// Whether the books may still ask for an event through number `event`, or for an ID dated
    /// before `date_ms`.
    pub fn remembers_any(&self, event: u64, date_ms: u64) -> bool {
        event > self.forgotten || date_ms > self.unindexed_before_ms()
    }

    /// As much of [`Books::bars`] as needs no archive.
    pub fn bars(&self, id: &TransferId) -> bool {
        self.at_ms > 0 && (id.key.date_ms() < self.at_ms || self.outliers.contains(id))
    }

    /// Whether the books may rely on the event with this number, found under `mark` and `id`.
    #[inline]
    pub(crate) fn keeps(&self, mark: Mark, id: &TransferId, number: u64) -> bool {
        number > self.forgotten
            && (id.key.date_ms() >= self.unindexed_before_ms() || is_lasting(mark, id))
    }

    /// Version 18 begins. Until now, milestones had the leader's time, so their events may be a little later.
    pub(crate) fn absorb_skew(&mut self) {
        for milestone in &mut self.milestones {
            milestone.at_ms = milestone.at_ms.saturating_add(CLOCK_SKEW_MS);
        }
        if self.forgotten > 0 {
            self.skewed_until_ms = self.at_ms.saturating_add(CLOCK_SKEW_MS);
        }
    }

    /// Rises to `at_ms`, at a moment when the time is `now_ms`.
    fn raise(&mut self, at_ms: u64, now_ms: u64, last_event: u64) {
        self.at_ms = at_ms;
        let youngest_ms = if planted::bug("forget-by-event-time") { 0 } else { self.youngest_ms };
        self.add(Milestone { event: last_event, at_ms: now_ms.max(youngest_ms) });
        self.outliers.retain(|id| id.key.date_ms() >= at_ms);
        let first_kept = self.unnamed.unsearched().map_or(last_event, |it| it.start);
        let shelved = self.shelved();
        let may_go =
            |it: &Milestone| it.at_ms < at_ms && it.event < first_kept && it.event <= shelved;
        let passed = self.milestones.partition_point(may_go);
        if let Some(last) = self.milestones.drain(..passed).next_back() {
            self.forgotten = last.event;
        }
    }

    fn add(&mut self, new: Milestone) {
        let all = &mut self.milestones;
        // Those that a clock dated too late would otherwise be in the way for good.
        all.retain(|old| old.at_ms < new.at_ms);
        if all.last().is_none_or(|last| last.event < new.event) {
            all.push(new);
        }
        if all.len() > MILESTONES_MAX {
            let gap = |&place: &usize| all[place + 1].at_ms - all[place - 1].at_ms;
            let least_missed = (1..MILESTONES_MAX).min_by_key(gap).expect("there are many");
            all.remove(least_missed);
        }
    }
}
