//! Acting on what [`rejoin`](super::rejoin) finds: claiming the seat, taking a floor, and joining.

use std::time::Instant;

use super::reconciled::OwedCommit;
use super::{Ask, Consensus, Recovery, forgotten_terms};
use crate::outbox::Outbox;
use crate::record::Doubt;

impl Consensus {
    /// Runs in each poll.
    pub(crate) fn advance_recovery(&mut self) {
        self.note_boot_synced();
        self.conclude_muster();
        if self.is_resigned() {
            self.greet();
        } else if self.recovery.rejoin.is_under_way() {
            self.advance_rejoin();
        }
        self.record_owed_commit();
        self.tend_promise();
        if self.awaits_founders() {
            self.election.joined(self.now);
            self.greet();
        }
    }

    /// When it must next greet its peers, if it is waiting for them.
    pub(crate) fn next_greeting(&self) -> Option<Instant> {
        (self.recovery.rejoin.is_under_way() || self.awaits_founders())
            .then_some(self.recovery.greet_at)
    }

    /// Whether it has joined, and the shard's first election waits for a seat to sync its first start.
    ///
    /// Until then that seat's disk cannot be told from one that was lost and founded again, and does
    /// not count toward a bare majority. A shard that began without it could not survive one failure.
    pub fn awaits_founders(&self) -> bool {
        let own_boots = self.roster.known()[usize::from(self.config.seat)].boots;
        let has_synced_a_start = own_boots > u64::from(self.recovery.boot_write.is_some());
        let have_started = || self.config.peers().all(|seat| self.roster.has_started(seat));
        self.is_before_first_term()
            && self.recovering().is_none()
            && !(has_synced_a_start && have_started())
    }

    /// Whether no term has begun since the shard was founded. Only a leader's entries bear a nonce.
    fn is_before_first_term(&self) -> bool {
        let last = self.node.log().last();
        self.config.seats > 1 && last.nonce == 0 && last.term == self.term()
    }

    fn advance_rejoin(&mut self) {
        self.recovery.rejoin.note_unresponsive(self.log_fetch.unresponsive(self.now));
        self.recovery.rejoin.note_own_commit(self.node.reached());
        self.recovery.rejoin.note_testimony(self.roster.latest_commit());
        self.vacate_if_overdue();
        if self.recovery.rejoin.needs_floor() && self.roster.vacancy_count(&self.config) > 0 {
            // The lost replica may lead on, under a lease that our last process has granted.
            self.election.resume_lease();
        }
        let last = self.node.log().last();
        if let Some(floor) =
            self.recovery.rejoin.find_floor(self.now, &self.config, &self.roster, last)
        {
            let needs_reconciling =
                self.recovery.rejoin.needs_reconciling(&self.config, &self.roster, floor);
            let lacked =
                self.recovery.rejoin.lacked_commit(&self.config, floor, self.node.reached());
            let is_founding = self.recovery.rejoin.is_founding(&self.roster);
            if self.recovery.rejoin.owes_claim(&self.config, &self.roster) {
                self.claim_seat(floor.committed_index());
            } else if let Some(term) = self.recovery.rejoin.take_floor(floor) {
                self.recovery.is_reconciled = !needs_reconciling && lacked.is_none();
                self.recovery.owed_commit =
                    lacked.filter(|_| !needs_reconciling).map(OwedCommit::Lacked);
                let inherited = self.recovery.rejoin.inheritance.term(self.now, &self.config);
                self.node.spend_vote(term.max(inherited));
                // A lost commit that is still told of would refute every restart in a lower term.
                let told = self.roster.latest_commit().term;
                if forgotten_terms::is_within_reach(self.term(), told) {
                    self.node.spend_vote(told);
                }
                // A peer that does not answer is given a whole grace from here.
                self.log_fetch.pause();
                let random = self.roster.met()[usize::from(self.config.seat)];
                let bound = forgotten_terms::bound(self.term(), self.recovery.unix_time_s, random);
                if self.recovery.rejoin.may_have_lost_terms(&self.config, &self.roster, floor) {
                    self.node.spend_vote(bound);
                    self.recovery.forgotten_terms = self.term();
                } else if self.recovery.rejoin.may_have_forgotten_terms(&self.config, floor)
                    || (needs_reconciling && !is_founding && floor.committed_index().is_none())
                {
                    self.recovery.forgotten_terms = bound.max(self.term());
                }
                let is_first_start = !self.roster.has_taken_part() && self.config.seats > 1;
                if is_first_start && floor.committed_index().is_none() {
                    // The shard's first election may wait for this write, so it cannot ride along.
                    self.node.writer.restate();
                }
                self.roster.count_boot();
                self.recovery.boot_write = Some(self.node.writer.next());
            }
        }
        self.recovery.rejoin.note_synced(self.node.synced());
        let lacks_history = self.recovery.rejoin.has_forgotten() && self.is_log_only();
        if !lacks_history && self.recovery.rejoin.try_join(self.node.synced()) {
            self.election.joined(self.now);
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::No));
        } else {
            self.greet();
        }
    }

    /// See [`Roster::claim`](crate::roster::Roster::claim).
    pub(super) fn claim_seat(&mut self, committed: Option<u64>) {
        self.roster.claim(committed);
        // Nothing may bear the claim before it is on disk.
        (self.outbox, self.recovery.greet_at) = (Outbox::default(), self.now);
    }

    /// Whether it has rejoined in full, with its history, and has that on disk.
    pub(super) fn may_give_up_floor(&self) -> bool {
        self.recovering().is_none()
            && self.recovery.is_reconciled
            && self.recovery.boot_write.is_none()
            && !self.is_log_only()
    }

    /// Stops voting and acknowledging, and goes on as if it had been restarted on a copy of its disk.
    /// So it takes part again only after a claim, even if it restarts with a mark.
    pub(super) fn give_up_floor(&mut self, now: Instant) {
        self.unsettle();
        self.now = now;
        self.step_down();
        self.node.forget_leader();
        (self.outbox, self.acknowledges) = (Outbox::default(), None);
        self.roster.give_up_claim();
        let doubt = if planted::bug("resign-only-in-memory") { Doubt::None } else { Doubt::Copied };
        self.recovery = Recovery::new(now, doubt, self.recovery.promise, self.last_position());
    }

    fn greet(&mut self) {
        if self.now >= self.recovery.greet_at {
            self.recovery.greet_at = self.now + self.config.heartbeat;
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::Yes));
        }
    }

    fn note_boot_synced(&mut self) {
        if self.recovery.boot_write.take_if(|write| *write <= self.node.writer.synced()).is_some() {
            self.config.peers().for_each(|seat| self.owe_report(seat, Ask::No));
        }
    }
}
