//! What the books have forgotten, and why that cannot pay anybody twice.
//!
//! A key's *date* is the time in it if it is a UUIDv7, and otherwise 0. An ID dated before the
//! horizon can no longer be decided, and an event is forgotten only once the horizon has passed the
//! date of every ID up to it. So an ID is always either remembered or refused, whatever any clock
//! says. A wrong clock can only make that happen at the wrong time.

use std::collections::BTreeSet;

use crate::{Books, TransferId, VERSION_18};

/// Events are forgotten a stretch at a time, and a retention has about this many stretches.
const MILESTONES_MAX: usize = 128;
/// A key that is dated further ahead than this is an outlier.
const OUTLIER_LEAD_MS: u64 = 86_400_000;
/// Beyond this many, an outlier keeps all later events until its date.
const OUTLIERS_MAX: usize = 16_384;
/// The same before version 18.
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
    #[inline]
    pub(crate) fn note_decided(&mut self, id: &TransferId) {
        let most = if self.version() >= VERSION_18 { OUTLIERS_MAX } else { OLD_OUTLIERS_MAX };
        if is_outlier(id, self.clock_ms()) && self.horizon().outliers.len() < most {
            self.front.horizon.outliers.insert(id.clone());
        } else {
            self.front.horizon.youngest_ms = self.horizon().youngest_ms.max(id.key.date_ms());
        }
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

    /// The last event of the stretch that will be forgotten next.
    pub fn forgotten_next(&self) -> u64 {
        self.milestones.first().map_or(self.forgotten, |milestone| milestone.event)
    }

    /// Whether the event after this one has been given its time to be forgotten.
    pub fn is_closing_in_on(&self, event: u64) -> bool {
        self.milestones.last().is_some_and(|milestone| event < milestone.event)
    }

    /// The latest date of any ID decided, outliers apart.
    pub fn youngest_ms(&self) -> u64 {
        self.youngest_ms
    }

    /// The books never ask an archive for an ID dated before this, so its index may drop them.
    pub fn unindexed_before_ms(&self) -> u64 {
        // No undated key is decided after the first milestone, so they all go with the first stretch.
        if self.forgotten > 0 { self.at_ms } else { 0 }
    }

    /// Whether the books may still ask for an event through number `event`, or for an ID dated
    /// before `date_ms`.
    pub fn remembers_any(&self, event: u64, date_ms: u64) -> bool {
        event > self.forgotten || date_ms > self.unindexed_before_ms()
    }

    /// Whether `id` may have been decided and forgotten. If so, it can never be decided again.
    pub fn bars(&self, id: &TransferId) -> bool {
        self.at_ms > 0 && (id.key.date_ms() < self.at_ms || self.outliers.contains(id))
    }

    /// Whether the books may rely on the event with this number, found under `id`.
    pub(crate) fn keeps(&self, id: &TransferId, number: u64) -> bool {
        number > self.forgotten && id.key.date_ms() >= self.unindexed_before_ms()
    }

    /// Rises to `at_ms`, at a moment when the leader's clock says `now_ms`.
    pub(crate) fn raise(&mut self, at_ms: u64, now_ms: u64, last_event: u64) {
        self.at_ms = at_ms;
        let youngest_ms = if planted::bug("forget-by-event-time") { 0 } else { self.youngest_ms };
        self.add(Milestone { event: last_event, at_ms: now_ms.max(youngest_ms) });
        self.outliers.retain(|id| id.key.date_ms() >= at_ms);
        let passed =
            self.milestones.partition_point(|it| it.at_ms < at_ms && it.event < last_event);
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
