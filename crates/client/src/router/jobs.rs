//! The orders under way, kept so that a healthy turn touches only those that it concerns.
//!
//! A request's number holds its job's slot, so a response finds it without a search. Deadlines
//! have no timers: one bound says when the first could pass, and only then are all looked at.

use std::{
    collections::VecDeque,
    ops::{Index, IndexMut},
    time::{Duration, Instant},
};

use tollgate_wire::Seat;

use super::{
    job::{Flight, Job},
    scout::Awaited,
};
use crate::Slots;

pub(super) type Slot = usize;

const SLOT_BITS: u32 = 22;

/// The most jobs of one kind, whatever the options say. Both kinds together fit in the slot bits.
const OUTSTANDING_MAX: usize = 1 << (SLOT_BITS - 1);

/// The least time between two looks at every deadline, and so the most that one is overrun.
const SWEEP_GAP: Duration = Duration::from_millis(20);

/// Jobs that were told to wait are let go this many at a time, this far apart.
const RESUMED_AT_ONCE_MAX: usize = 2_000;
const RESUME_GAP: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(super) struct Jobs {
    all: Slots<Job>,
    transfers: usize,
    sendings: u64,
    /// How many are in flight to a leader, and how many of those are urgent.
    flying: usize,
    urgent: usize,
    /// To be sent as soon as there is a leader.
    ready: VecDeque<Slot>,
    /// Whether `ready` has lost the order of arrival.
    shuffled: bool,
    paused: VecDeque<Slot>,
    next_resume: Option<Instant>,
    next_sweep: Option<Instant>,
}

impl Jobs {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn admits(&self, job: &Job, limit: usize) -> bool {
        let alike = if job.is_transfer() { self.transfers } else { self.len() - self.transfers };
        alike < limit.min(OUTSTANDING_MAX)
    }

    pub fn any_transfers(&self) -> bool {
        self.transfers > 0
    }

    pub fn any_for_leader(&self) -> bool {
        self.for_leader() > 0
    }

    pub fn any_for_seats(&self) -> bool {
        self.for_leader() < self.len()
    }

    pub fn awaits_change(&self) -> bool {
        self.all.iter().any(|(_, job)| job.flight.is_some() && job.is_change())
    }

    /// Whether a job is a change, and an equal one is in flight. The two would pass for asking twice.
    pub fn awaits_equal_change(&self, slot: Slot) -> bool {
        let job = &self.all[slot];
        let is_equal = |it: &Job| it.flight.is_some() && it.order.request == job.order.request;
        job.is_change() && self.all.iter().any(|(_, it)| is_equal(it))
    }

    pub fn awaited(&self) -> Awaited {
        match (self.flying, self.urgent) {
            (0, _) => Awaited::Nothing,
            (_, 0) => Awaited::Feed,
            _ => Awaited::Answers,
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.next_sweep.into_iter().chain(self.next_resume).min()
    }

    pub fn add(&mut self, job: Job) -> Slot {
        self.transfers += usize::from(job.is_transfer());
        self.next_sweep = self.next_sweep.into_iter().chain(job.expires).min();
        let queued = job.is_for_leader();
        let slot = self.all.insert(job);
        self.ready.extend(queued.then_some(slot));
        slot
    }

    /// Removes a job that is in no queue.
    pub fn remove(&mut self, slot: Slot) -> Job {
        self.land(slot);
        let job = self.all.remove(slot);
        self.transfers -= usize::from(job.is_transfer());
        job
    }

    /// Removes all jobs that are `unwanted`, wherever they are.
    pub fn remove_all(&mut self, unwanted: impl Fn(&Job) -> bool) -> Vec<Job> {
        let slots = self.slots(unwanted);
        let removed: Vec<_> = slots.into_iter().map(|slot| self.remove(slot)).collect();
        if !removed.is_empty() {
            self.ready.retain(|&slot| self.all.get(slot).is_some());
            self.paused.retain(|&slot| self.all.get(slot).is_some());
        }
        removed
    }

    /// Gives a job's next sending its number, which is never zero.
    pub fn launch(&mut self, slot: Slot, seat: Seat) -> u64 {
        self.sendings += 1;
        let number = self.sendings << SLOT_BITS | slot as u64;
        let job = &mut self.all[slot];
        job.flight = Some(Flight { seat, number, by_ticket: job.has_ticket() });
        self.flying += usize::from(job.is_for_leader());
        self.urgent += usize::from(job.is_urgent());
        number
    }

    /// A hint that a response with this number has come.
    #[inline]
    pub fn anticipate(&self, number: u64) {
        self.all.prefetch(slot_of(number));
    }

    /// Takes note of a response, and gives the job that awaits it.
    pub fn answered(&self, seat: Seat, number: u64) -> Option<Slot> {
        let slot = slot_of(number);
        let job = self.all.get(slot)?;
        job.flight.filter(|flight| flight.seat == seat && flight.number == number)?;
        Some(slot)
    }

    /// Queues a job to be sent again as soon as there is a leader.
    pub fn requeue(&mut self, slot: Slot) {
        self.land(slot);
        self.ready.push_back(slot);
        self.shuffled = true;
    }

    /// Queues a job to be sent again in a little while.
    pub fn pause(&mut self, now: Instant, slot: Slot) {
        self.land(slot);
        self.paused.push_back(slot);
        self.next_resume.get_or_insert(now + RESUME_GAP);
    }

    /// Gives up on the answers that the leader owes, and queues their jobs.
    pub fn recall(&mut self) {
        if self.flying == 0 {
            return;
        }
        for slot in self.slots(|job| job.is_for_leader() && job.flight.is_some()) {
            self.all[slot].in_doubt = true;
            self.all[slot].has_lost_answer = true;
            self.requeue(slot);
        }
    }

    pub fn pop_ready(&mut self) -> Option<Slot> {
        if std::mem::take(&mut self.shuffled) {
            self.ready.make_contiguous().sort_by_key(|&slot| self.all[slot].arrival);
        }
        self.ready.pop_front()
    }

    pub fn resume(&mut self, now: Instant) {
        if self.next_resume.is_some_and(|due| due <= now) {
            self.ready.extend(self.paused.drain(..self.paused.len().min(RESUMED_AT_ONCE_MAX)));
            self.next_resume = (!self.paused.is_empty()).then(|| now + RESUME_GAP);
        }
    }

    /// Removes the jobs whose deadline has passed.
    pub fn expire(&mut self, now: Instant) -> Vec<Job> {
        if self.next_sweep.is_none_or(|due| now < due) {
            return Vec::new();
        }
        let expired = self.remove_all(|job| job.expires.is_some_and(|expires| expires <= now));
        let first = self.all.iter().filter_map(|(_, job)| job.expires).min();
        self.next_sweep = first.map(|first| first.max(now + SWEEP_GAP));
        expired
    }

    fn for_leader(&self) -> usize {
        self.flying + self.ready.len() + self.paused.len()
    }

    fn land(&mut self, slot: Slot) {
        let job = &mut self.all[slot];
        if job.flight.take().is_some() {
            self.flying -= usize::from(job.is_for_leader());
            self.urgent -= usize::from(job.is_urgent());
        }
    }

    fn slots(&self, wanted: impl Fn(&Job) -> bool) -> Vec<Slot> {
        self.all.iter().filter(|(_, job)| wanted(job)).map(|(slot, _)| slot).collect()
    }
}

fn slot_of(number: u64) -> Slot {
    (number % (1 << SLOT_BITS)) as Slot
}

impl Index<Slot> for Jobs {
    type Output = Job;

    fn index(&self, slot: Slot) -> &Job {
        &self.all[slot]
    }
}

impl IndexMut<Slot> for Jobs {
    fn index_mut(&mut self, slot: Slot) -> &mut Job {
        &mut self.all[slot]
    }
}
