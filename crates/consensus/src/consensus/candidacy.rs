//! Standing for election, and taking or leaving office as that turns out.

use raft::StateRole;

use super::Consensus;
use crate::Seat;
use crate::leadership::Leadership;
use crate::message::{Body, Canvass, Recalls};
use crate::outbox::After;

impl Consensus {
    pub(super) fn is_willing(&self) -> bool {
        self.mute().is_none() && !self.retired
    }

    /// One whose disk is behind would only win to hold the shard up.
    pub(super) fn may_stand(&self) -> bool {
        self.is_willing() && self.leadership.is_none() && self.node.writer.is_idle()
    }

    pub(super) fn stand(&mut self, handover: Option<Recalls>) {
        let term = self.term();
        let canvasses = self.node.campaign(handover);
        self.canvass(term, canvasses);
    }

    /// Follows up a step in our own candidacy, taken in `term`.
    pub(super) fn canvass(&mut self, term: u64, canvasses: Vec<(Seat, Canvass)>) {
        if self.term() > term {
            self.election.await_outcome(self.now, self.term());
        }
        for (to, canvass) in canvasses {
            self.outbox.send(After::Everything, to, Body::Canvass(canvass));
            self.election.sent(self.now, canvass);
        }
        self.track_leadership();
    }

    pub(super) fn repeat_canvass(&mut self) {
        let is_standing =
            matches!(self.node.state(), StateRole::PreCandidate | StateRole::Candidate);
        if let Some(canvass) = self.election.take_repeat(self.now, is_standing) {
            for to in self.config.peers() {
                self.outbox.send(After::Everything, to, Body::Canvass(canvass));
            }
        }
    }

    /// Begins or ends a leadership, to match what `raft` has decided.
    pub(super) fn track_leadership(&mut self) {
        // A single seat wins before its vote is on disk, and after a crash would lead the term again.
        let durable = self.config.seats > 1 || self.node.synced().term == self.term();
        let leads = self.node.state() == StateRole::Leader && durable;
        if leads && self.leadership.is_none() {
            self.leadership =
                Some(Leadership::new(self.now, &self.config, self.limits, &mut self.node));
            self.election.heard_leader(self.now, self.config.seat);
        } else if !leads && self.leadership.take().is_some() {
            self.election.await_outcome(self.now, self.term());
        }
    }
}
