//! What a replica does with each message from a peer.

use raft::StateRole;

use super::{Ask, Consensus, Instant};
use crate::message::{Ack, Append, Ballot, Body, Canvass, Outcome, Recalls, Report, Vote};
use crate::outbox::After;
use crate::record::{BySeat, Known};
use crate::{Message, Mute, Seat};

impl Consensus {
    /// Takes a message from the process in seat `from`.
    pub fn handle_message(&mut self, now: Instant, from: Seat, message: Message) {
        let is_peer = from < self.config.seats && from != self.config.seat;
        if !is_peer || !message.body.is_well_formed() || self.roster.is_fenced(from, &message) {
            return;
        }
        self.adopt_holders(now, self.roster.credible_holders(from, &message));
        if self.rejoin.is_halted() {
            return;
        }
        if !matches!(message.body, Body::Report(_))
            && !self.roster.is_between_acquaintances(from, &message)
        {
            return self.hail(from);
        }
        if self.roster.meet(from, message.from) {
            self.forget(from);
            // Reports from before this meeting no longer add up to a floor.
            self.greet_at = now;
        }
        if !self.roster.is_for_us(&message) {
            return self.owe_report(from, Ask::Yes);
        }
        match message.body {
            Body::Report(report) => self.handle_report(from, report),
            _ if self.rejoin.needs_floor() => {}
            Body::Append(append) => self.handle_append(from, append),
            Body::Ack(ack) => self.handle_ack(from, ack),
            Body::Canvass(canvass) => self.handle_canvass(from, canvass),
            Body::Vote(vote) => self.handle_vote(from, vote),
            Body::TakeOver { term, recalls } => self.handle_take_over(from, term, recalls),
        }
        self.track_leadership();
    }

    /// One of us mistakes who the other is. A whole stream of such messages needs only one answer.
    fn hail(&mut self, seat: Seat) {
        let hail_at = &mut self.hail_at[usize::from(seat)];
        if self.now >= *hail_at {
            *hail_at = self.now + self.config.heartbeat / 2;
            self.owe_report(seat, Ask::Yes);
        }
    }

    fn handle_report(&mut self, from: Seat, report: Box<Report>) {
        self.learn(&report.known);
        if let Some(leadership) = self.leadership.as_mut().filter(|_| report.needs_floor) {
            leadership.lay_floor(&mut self.node, from);
        }
        if report.asking {
            self.owe_report(from, Ask::No);
        }
        if report.asking && report.needs_floor {
            // Our report is of use to it only once we have met everyone that it has.
            for seat in self.config.peers() {
                if report.met[usize::from(seat)] != self.roster.met()[usize::from(seat)] {
                    self.owe_report(seat, Ask::No);
                }
            }
        }
        self.rejoin.note_report(self.now, from, report);
    }

    fn learn(&mut self, known: &BySeat<Known>) {
        if self.roster.learn(known, self.node.log().last()) {
            self.rejoin.note_old_disk();
        }
    }

    fn handle_append(&mut self, from: Seat, append: Append) {
        if append.term < self.term() {
            // Our term tells it that it has been deposed.
            return self.acknowledge(After::Promises, from, 0, Outcome::Synced(0));
        }
        if self.node.contradicts(&append) {
            return self.halt(Mute::Diverged);
        }
        self.node.follow(append.term, from);
        self.track_leadership();
        self.election.heard_leader(self.now, from);
        self.followed = self.roster.holder_of(from).generation;
        self.recalled = self.recalled.max((append.term, append.recalls));
        if let Some(known) = &append.known {
            self.learn(known);
        }
        let round = append.round;
        if append.oldest && !self.node.holds(append.previous) {
            self.need_snapshot = Some(from);
            return self.acknowledge(After::Promises, from, round, Outcome::Synced(0));
        }
        let pressing =
            append.entries.is_empty() || self.now > self.acked_at + 2 * self.config.heartbeat;
        let outcome = self.node.handle_append(from, append);
        let synced = self.node.synced().index;
        match outcome {
            Outcome::Synced(index) if index > synced => {
                self.acknowledge(After::Everything, from, round, outcome);
                if pressing {
                    // A slow disk must not look like a dead replica, nor hold up reads.
                    self.acknowledge(After::Promises, from, round, Outcome::Synced(synced));
                }
            }
            _ => self.acknowledge(After::Promises, from, round, outcome),
        }
    }

    fn acknowledge(&mut self, after: After, to: Seat, round: u64, outcome: Outcome) {
        let ack = Ack { term: self.term(), round, willing: self.is_willing(), outcome };
        self.outbox.send(after, to, Body::Ack(ack));
    }

    fn handle_ack(&mut self, from: Seat, ack: Ack) {
        self.node.observe(ack.term);
        let current = ack.term == self.term() && self.node.state() == StateRole::Leader;
        if let Some(leadership) = self.leadership.as_mut().filter(|_| current) {
            leadership.handle_ack(self.now, &mut self.node, from, ack);
        }
    }

    fn handle_canvass(&mut self, from: Seat, mut canvass: Canvass) {
        let is_early = canvass.kind == Ballot::Trial && self.election.is_counting(self.now);
        if is_early || !self.rejoin.may_vote_for(canvass.last) {
            return;
        }
        if matches!(canvass.kind, Ballot::Handover(it) if (canvass.term - 1, it) < self.recalled) {
            canvass.kind = Ballot::Real;
        }
        let loyal = self.leadership.is_some() || self.election.is_loyal(self.now);
        let Some(vote) = self.node.handle_canvass(from, canvass, loyal) else { return };
        let after = if vote.trial { After::Promises } else { After::Everything };
        self.outbox.send(after, from, Body::Vote(vote));
        let last = self.node.log().last();
        let their_claim_is_better = (canvass.last, self.config.seat) > (last, from);
        let is_rival = self.node.state() == StateRole::Candidate && canvass.term == self.term();
        match (canvass.kind, vote.granted) {
            (Ballot::Trial, true) => self.back_trial(their_claim_is_better),
            (Ballot::Trial, false) if canvass.last < last && !loyal => {
                self.election.outrank(self.now)
            }
            (_, true) => self.election.await_outcome(self.now, self.term()),
            (Ballot::Real, false) if is_rival && !their_claim_is_better => {
                self.election.contest(self.now)
            }
            (_, false) => {}
        }
    }

    /// Of two whose trial ballots cross, the one with the worse claim withdraws.
    fn back_trial(&mut self, their_claim_is_better: bool) {
        let gives_way = match self.node.state() {
            StateRole::Follower => true,
            StateRole::PreCandidate => their_claim_is_better,
            StateRole::Candidate | StateRole::Leader => false,
        };
        if gives_way && self.election.try_yield(self.now) {
            self.node.step_down();
        }
    }

    fn handle_vote(&mut self, from: Seat, vote: Vote) {
        // No honest vote can come before our log is synced, since our canvass waited for that.
        if self.node.synced() == self.node.log().last() {
            let term = self.term();
            let canvasses = self.node.handle_vote(from, vote);
            self.canvass(term, canvasses);
        }
    }

    fn handle_take_over(&mut self, from: Seat, term: u64, recalls: Recalls) {
        let from_leader = (term, Some(from)) == (self.term(), self.leader());
        let stands = from_leader && (term, recalls) >= self.recalled;
        if stands && self.is_willing() && !self.election.is_held(self.now) {
            self.stand(Some(recalls));
        }
    }
}
