//! Admitting a transfer, and keeping it for a moment if it cannot be decided yet.
//!
//! A payer who has just been paid may be quicker than the offer or receipt that says so, and a full
//! window may have room in a moment. Such a transfer waits briefly, holding its ID and nothing
//! else. A waiting transfer has not been accepted, so giving up on it changes nothing. A rejection
//! is for good, so none is made for lack of funds until the roll call shows that none are on their way.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Tier, Transfer};
use tollgate_speculation::{Cap, Mode, Obstacle, Verdict};
use tollgate_wire::Refusal;

use super::{Leader, desk::Watcher};
use crate::{Caller, Context};

/// The most transfers that wait. Beyond that they are refused.
pub(super) const WAITING_MAX: usize = 2_048;
/// The pause after trying them all, for each one tried, which keeps that to a small share of time.
const RETRY_PAUSE_EACH: Duration = Duration::from_micros(4);
/// How long a shortfall is given to cure itself before the roll is called. Most offers take less.
const SHORTFALL_GRACE: Duration = Duration::from_millis(20);

/// A new transfer and its first sender, whose `wait` is the tier that it is to get.
pub(super) struct Submission {
    pub transfer: Transfer,
    pub downgrade: bool,
    pub sender: Watcher,
}

/// What to do about a transfer that cannot be decided yet.
enum Course {
    /// Try again by then. If there is no room to wait, refuse it.
    Wait(Instant, Refusal),
    Refuse(Refusal),
    /// Decide it on the funds that there are.
    Decide,
}

pub(super) struct Waiting {
    queue: VecDeque<Submission>,
    retry_from: Instant,
    /// When they must be tried even if nothing else has happened.
    due: Option<Instant>,
}

impl Waiting {
    pub fn new(now: Instant) -> Self {
        Self { queue: VecDeque::new(), retry_from: now, due: None }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.due.map(|due| due.max(self.retry_from))
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.queue.into_iter().map(|submission| submission.sender.caller)
    }
}

impl Leader {
    /// Decides a transfer, refuses it, or makes it wait.
    pub(super) fn admit(&mut self, cx: &mut Context, mut submission: Submission) {
        let Submission { transfer, downgrade, sender } = &mut submission;
        let mut patient = true;
        let refusal = loop {
            let mode = Mode { instant: sender.wait == Tier::Instant, patient };
            let held = self.speculation.held_count();
            let course = match self.speculation.submit(cx.now, cx.books, transfer, mode) {
                Verdict::Tentative(depends_on) => {
                    cx.counters.held += (self.speculation.held_count() - held) as u64;
                    return self.acknowledge(cx, submission, depends_on);
                }
                Verdict::Proposed => {
                    self.rounds.hurry();
                    return self.desk.open(submission.transfer.id, Some(submission.sender));
                }
                Verdict::Capped(cap) if *downgrade => {
                    (sender.wait, sender.downgraded) = (Tier::Fast, Some(cap));
                    cx.counters.downgraded[cap as usize] += 1;
                    continue;
                }
                // These two pass by themselves, within moments of a change of leader.
                Verdict::Capped(cap @ (Cap::Handover | Cap::Allowance)) => {
                    self.wait_briefly(cx.now, sender.since, Refusal::Capped(cap))
                }
                Verdict::Capped(cap) => break Refusal::Capped(cap),
                Verdict::Blocked(obstacle) => self.face(cx.now, sender.since, obstacle),
            };
            match course {
                Course::Wait(until, _) if self.waiting.queue.len() < WAITING_MAX => {
                    self.desk.open(transfer.id.clone(), None);
                    self.waiting.due = Some(self.waiting.due.map_or(until, |due| due.min(until)));
                    return self.waiting.queue.push_back(submission);
                }
                Course::Wait(_, refusal) | Course::Refuse(refusal) => break refusal,
                Course::Decide => patient = false,
            }
        };
        cx.counters.refused += 1;
        cx.out.answer(sender.caller, Err(refusal));
        self.desk.abandon(cx, &transfer.id);
    }

    /// What to do about an obstacle to a transfer that arrived at `since`.
    fn face(&mut self, now: Instant, since: Instant, obstacle: Obstacle) -> Course {
        let wait = Duration::from_millis(self.settings.funds_wait_ms);
        let call_from = match obstacle {
            Obstacle::Shortfall if self.roll.covers(since) => return Course::Decide,
            Obstacle::Shortfall => since + wait.min(SHORTFALL_GRACE),
            Obstacle::PendingFunds => since + wait,
            Obstacle::ReservedFunds => {
                return self.wait_briefly(now, since, Refusal::FundsReserved);
            }
            Obstacle::Window => return self.wait_briefly(now, since, Refusal::WindowFull),
        };
        // Shards that fail one after another must not hold it up for ever.
        let limit = call_from + self.roll.patience();
        if now < call_from {
            Course::Wait(call_from, Refusal::Overloaded)
        } else if now >= limit || self.roll.covers(since) {
            Course::Decide
        } else {
            Course::Wait(self.roll.want(now, since).min(limit), Refusal::Overloaded)
        }
    }

    fn wait_briefly(&self, now: Instant, since: Instant, refusal: Refusal) -> Course {
        let until = since + Duration::from_millis(self.settings.funds_wait_ms);
        if now < until { Course::Wait(until, refusal) } else { Course::Refuse(refusal) }
    }

    /// Tries again all that wait. Any event may have freed one, so this runs on every poll that
    /// the pause allows.
    pub(super) fn retry_waiting(&mut self, cx: &mut Context) {
        let count = self.waiting.queue.len();
        if count == 0 || cx.now < self.waiting.retry_from {
            self.waiting.due = (count > 0).then_some(cx.now);
            return;
        }
        self.waiting.due = None;
        self.roll.review(cx.now);
        self.waiting.retry_from = cx.now + RETRY_PAUSE_EACH * count as u32;
        for _ in 0..count {
            let submission = self.waiting.queue.pop_front().expect("they were counted");
            self.admit(cx, submission);
        }
        let links = &self.links;
        for peer in self.roll.poll(cx.now, |peer| links.link(peer).is_open()) {
            self.call_roll(cx.now, peer);
        }
    }
}
