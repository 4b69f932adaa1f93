//! Without an operator, a shard vacates at most one seat at a time.
//!
//! A replica that vacates a seat may be cut off before anybody hears of it, and then be taken for lost
//! itself. So it first needs a synced [`Promise`] from each of the three other survivors, and nobody
//! promises two seats at once, or one while another is vacant. Any two such groups of four share three
//! replicas, so a disk that forgets its promise lets no second vacancy through.
//!
//! Each of them also checks the logs against the store that it knows of, since the disk of the replica that asks
//! may have gone back to before that store was attached.
//!
//! Neither time nor any commit ends a promise, since its vacancy may lie on a disk that is away, and come back
//! at any moment. It ends only once the seat's holder has risen to that vacancy, or above it.
//!
//! So whoever has given a promise keeps telling the seat that it is about. If that seat is there after all, it
//! makes a claim, which outranks the vacancy wherever that may lie. A seat that has rejoined must give up its floor
//! for that, and only a leader can give it another. So it first makes sure that one can do without it.

use std::time::Instant;

use super::{Ask, Consensus, Shipped};
use crate::Seat;
use crate::entry::{BySeat, Position};
use crate::message::{Body, RecoveryReport};
use crate::outbox::After;
use crate::record::{Doubt, Promise};

/// The promise that a replica asks for, and who has given it.
#[derive(Clone, Copy)]
pub(super) struct Canvass {
    promise: Promise,
    given: BySeat<bool>,
}

/// What the peers have answered to a replica that would give up its floor.
pub(super) struct Muster {
    /// Answers count only until then, so that a pause or a cut cannot make old ones look new.
    until: Instant,
    /// The peers that have rejoined, and have a commit of the present leader.
    is_sound: BySeat<bool>,
    /// The seats that this leader has just heard, and its own.
    is_led: BySeat<bool>,
}

impl Consensus {
    /// Whether all the other survivors have promised to vacate `seat`. If not, it asks them with each greeting.
    pub(super) fn has_promises_to_vacate(&mut self, seat: Seat, earlier: Option<Canvass>) -> bool {
        let mut vacancy = self.roster.holder_of(seat);
        vacancy.vacate();
        let promise = Promise { seat, vacancy, asked_at: self.last_position() };
        if !self.may_promise(promise) {
            return false;
        }
        let earlier = earlier.filter(|it| it.promise == promise);
        let given = earlier.map(|it| it.given).unwrap_or_default();
        self.recovery.canvass = Some(Canvass { promise, given });
        let mut awaited = self.config.peers().filter(|&it| it != seat && !given[usize::from(it)]);
        if earlier.is_none() || self.now >= self.recovery.greet_at {
            let longest = self.longest_log(&[seat]);
            for peer in awaited.clone() {
                self.outbox.send(After::Nothing, peer, Body::AskPromise(promise, longest));
            }
        }
        awaited.next().is_none()
    }

    pub(crate) fn handle_ask_promise(&mut self, from: Seat, promise: Promise, longest: Position) {
        self.recovery.canvassed_at = Some(self.now);
        let has_all_shipped = match self.recovery.shipped {
            Shipped::Nowhere => true,
            Shipped::Unread => false,
            Shipped::Through(commit) => commit <= longest,
        };
        let is_silent = |seat| self.is_peer(seat) && self.silence(seat) >= self.least_silence();
        if is_silent(promise.seat) && has_all_shipped && self.may_promise(promise) {
            // Of two promises about one seat, it keeps whatever lasts longer.
            let earlier = self.recovery.promise.unwrap_or(promise);
            let vacancy = promise.vacancy.max(earlier.vacancy);
            let asked_at = promise.asked_at.max(earlier.asked_at);
            self.recovery.promise = Some(Promise { vacancy, asked_at, ..promise });
            self.outbox.send(After::Everything, from, Body::Promise(promise));
        }
    }

    pub(crate) fn handle_promise(&mut self, from: Seat, promise: Promise) {
        if promise.seat == self.config.seat {
            return self.outrank(promise);
        }
        if let Some(canvass) = self.recovery.canvass.as_mut().filter(|it| it.promise == promise) {
            canvass.given[usize::from(from)] = true;
        }
    }

    /// A peer has promised to vacate our own seat. A claim ends that, and is made as soon as it costs nothing.
    fn outrank(&mut self, promise: Promise) {
        let mut vacancy = self.roster.holder();
        vacancy.vacate();
        if vacancy != promise.vacancy || self.roster.is_superseded() {
            return;
        }
        if self.may_claim_without_floor() {
            self.claim_seat(None);
        } else if self.may_give_up_floor() && self.have_all_committed_beyond(promise.asked_at) {
            self.begin_muster();
        }
    }

    fn begin_muster(&mut self) {
        if self.recovery.muster.is_none() {
            let until = self.now + self.config.election_timeout;
            let nobody = BySeat::default();
            self.recovery.muster = Some(Muster { until, is_sound: nobody, is_led: nobody });
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::Yes));
        }
    }

    /// Takes a report that has come directly.
    pub(super) fn note_mustered(&mut self, from: Seat, report: &RecoveryReport) {
        let (term, lately) = (self.term(), 2 * self.config.heartbeat);
        let Some(muster) = &mut self.recovery.muster else { return };
        let is_sound = !report.needs_floor
            && report.doubt == Doubt::None
            && (report.term, report.committed.term) == (term, term);
        muster.is_sound[usize::from(from)] = is_sound;
        if is_sound && report.may_serve {
            muster.is_led = report.silences.map(|silence| silence <= lately);
            muster.is_led[usize::from(from)] = true;
        }
    }

    /// Gives up its floor if a leader has a sound majority without it. With its old floor, its claim could
    /// outrank a twin that has helped with later commits.
    pub(super) fn conclude_muster(&mut self) {
        self.recovery.muster.take_if(|it| self.now >= it.until);
        let Some(Muster { is_sound, is_led, .. }) = self.recovery.muster else { return };
        let leads = self.role.leads();
        let counts = |&seat: &usize| is_sound[seat] && (leads || is_led[seat]);
        let others = self.config.peers().map(usize::from).filter(counts);
        if others.count() < self.config.majority() || !self.may_give_up_floor() {
            return;
        }
        if !leads {
            self.give_up_floor(self.now);
        } else if !std::mem::replace(&mut self.recovery.has_left_lead, true) {
            // Only a successor can show that the others reach each other. If they do not, one try is enough.
            self.hand_over(self.now, None);
        }
    }

    /// The replica that asked may be gone for good, and no floor comes while the promise keeps its seat from being
    /// vacated. A vacancy has no effect until all four survivors have it, so reports from three of them show that
    /// ours has had none. A disk without a mark still needs a floor from peers that have heard this claim.
    fn may_claim_without_floor(&self) -> bool {
        let (config, rejoin) = (&self.config, &self.recovery.rejoin);
        let is_silent = |&seat: &Seat| rejoin.recent_report(self.now, config, seat).is_none();
        rejoin.needs_floor()
            && rejoin.doubt() == Doubt::None
            && config.strict
            && !config.is_vouched_for
            && config.peers().filter(is_silent).count() <= 1
    }

    fn have_all_committed_beyond(&self, position: Position) -> bool {
        self.roster.known().iter().take(self.config.seats.into()).all(|it| it.reached > position)
    }

    /// Whether a peer is asking it for a promise, for which it needs to be [told of the store](Self::set_shipped).
    pub fn is_canvassed(&self) -> bool {
        self.recovery.canvassed_at.is_some_and(|at| self.now < at + self.least_silence())
    }

    /// Drops its promise if that has ended, and otherwise tells the seat that it is about.
    pub(super) fn tend_promise(&mut self) {
        self.recovery.promise = self.recovery.promise.filter(|&it| !self.has_ended(it));
        if let Some(promise) = self.recovery.promise
            && self.now >= self.recovery.remind_at
            && !self.is_halted()
        {
            self.recovery.remind_at = self.now + self.config.heartbeat;
            self.outbox.send(After::Nothing, promise.seat, Body::Promise(promise));
        }
    }

    fn may_promise(&self, promise: Promise) -> bool {
        let is_bound = self.recovery.promise.is_some_and(|it| it.seat != promise.seat)
            && !planted::bug("two-promises-at-once");
        let has_vacancy = self.roster.is_lost() || self.roster.vacancy_count(&self.config) > 0;
        !is_bound && !has_vacancy && !self.has_ended(promise)
    }

    fn has_ended(&self, promise: Promise) -> bool {
        self.roster.holder_of(promise.seat) >= promise.vacancy
    }
}
