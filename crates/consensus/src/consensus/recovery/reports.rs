//! The reports by which replicas meet, and show each other their evidence.

use std::time::Instant;

use super::{Ask, Consensus, Recovering, Way};
use crate::entry::BySeat;
use crate::message::{Append, Body, RecoveryReport};
use crate::outbox::After;
use crate::record::{Doubt, Known};
use crate::{Holder, Message, Position, Seat};

impl Consensus {
    /// Learns what a message shows about its sender. Says whether its body may be acted on.
    pub(crate) fn screen(&mut self, now: Instant, from: Seat, message: &Message) -> bool {
        self.adopt_holders(now, self.roster.credible_holders(from, message));
        if self.recovery.rejoin.is_halted() {
            return false;
        }
        if !matches!(message.body, Body::Report(_))
            && !self.roster.is_between_acquaintances(from, message)
        {
            self.hail(from);
            return false;
        }
        if self.roster.meet(from, message.from) {
            self.forget(from);
            // Reports from before this meeting no longer add up to a floor.
            self.recovery.greet_at = now;
        }
        self.watch_for_twin(from, &message.body);
        if let Body::Report(report) = &message.body {
            self.compare_history(from, report.committed);
            if report.has_other_history && self.roster.is_for_us(message) {
                self.note_other_history(from);
            }
        }
        if self.recovery.rejoin.is_halted() {
            return false;
        }
        if !self.roster.is_for_us(message) {
            self.owe_report(from, Ask::Yes);
            return false;
        }
        true
    }

    /// Takes the evidence that rides with an append.
    pub(crate) fn learn_from_leader(&mut self, append: &Append) {
        if let Some(known) = &append.known {
            self.learn(known);
        }
        if let Some(lineage) = &append.lineage {
            self.node.lineage.adopt(lineage);
        }
        // Once it has a commit of this leader, no end of an earlier log is left on this disk.
        let reached = self.node.reached();
        if reached.term == append.term && reached.has_leader_of(append.previous) {
            self.recovery.is_reconciled |=
                append.reconciled_at.is_some_and(|at| at <= reached.index);
            self.note_commit_of_leader();
        }
    }

    /// Exchanges reports, to clear up a misunderstanding. A whole stream of messages needs only one.
    pub(crate) fn hail(&mut self, seat: Seat) {
        let hail_at = &mut self.recovery.hail_at[usize::from(seat)];
        if self.now >= *hail_at {
            *hail_at = self.now + self.config.heartbeat / 2;
            self.owe_report(seat, Ask::Yes);
        }
    }

    pub(crate) fn compare_history(&mut self, peer: Seat, committed: Position) {
        if self.node.contradicts_commit(committed) {
            self.note_other_history(peer);
        }
    }

    /// Of two histories, the one that a majority holds goes on, whichever has the higher term.
    fn note_other_history(&mut self, peer: Seat) {
        self.recovery.other_history[usize::from(peer)] = true;
        if self.recovery.other_history.iter().filter(|&&differs| differs).count()
            >= self.config.majority()
        {
            self.halt(Recovering::Diverged);
        }
    }

    pub(crate) fn handle_report(&mut self, from: Seat, way: Way, report: Box<RecoveryReport>) {
        if let Some(leadership) = self.role.leadership_mut().filter(|_| report.needs_floor) {
            leadership.lay_floor(&mut self.node, from);
        }
        if report.doubt == Doubt::None {
            self.note_sound_holder(from);
        }
        if report.asking {
            self.owe_report(from, Ask::No);
        }
        if report.asking && report.needs_floor {
            // Our report is of use to it only once we have met everyone that it has.
            let ours = self.incarnations();
            for seat in self.config.peers() {
                if report.met[usize::from(seat)] != ours[usize::from(seat)] {
                    self.owe_report(seat, Ask::No);
                }
            }
        }
        if self.recovery.other_history[usize::from(from)] {
            // Its positions are those of another log, so they are no floor and no evidence.
            return;
        }
        let lineage = &report.lineage;
        let leads_to = |it: Position| lineage.latest_term() >= it.term && !lineage.excludes(it);
        if self.fetched.is_some_and(leads_to) && !lineage.excludes(self.node.reached()) {
            self.node.lineage.adopt(lineage);
            // A leader in an earlier term could commit what this lineage would then hide.
            self.node.observe(lineage.latest_term().min(report.term));
        }
        self.learn(&report.known);
        if self.roster.is_vacant(from) {
            // What it knows to be committed still counts, but other shards have been answered without its log.
            return;
        }
        let last = match report.doubt {
            Doubt::Superseded => Position::default(),
            _ => report.last.max(report.relayable.unwrap_or_default()),
        };
        if way != Way::Relayed {
            self.log_fetch.note_log(self.now, from, last);
        }
        match way {
            Way::Direct => {
                self.note_mustered(from, &report);
                self.recovery.rejoin.note_report(self.now, from, report)
            }
            Way::Relayed | Way::Tunnelled => {
                self.recovery.rejoin.note_relayed_report(self.now, from, report)
            }
        }
    }

    fn learn(&mut self, known: &BySeat<Known>) {
        let last = match self.recovery.rejoin.needs_floor() {
            // A snapshot may have been installed since the start, and we have told the peers so.
            true => self.recovery.found_last.max(self.node.reached()),
            false => self.node.log().last(),
        };
        if self.roster.learn(known, last) {
            self.recovery.rejoin.note_old_disk();
        }
    }

    pub(crate) fn owe_report(&mut self, seat: Seat, ask: Ask) {
        if self.recovery.rejoin.is_halted() {
            return;
        }
        let due = &mut self.recovery.reports_due[usize::from(seat)];
        *due = Some(ask).max(*due);
    }

    pub(crate) fn send_reports(&mut self) {
        for seat in self.config.peers() {
            let Some(ask) = self.recovery.reports_due[usize::from(seat)].take() else { continue };
            let mut known = *self.roster.known();
            // If peers knew of a start that a crash then lost, they would take our disk for old.
            known[usize::from(self.config.seat)].boots -=
                u64::from(self.recovery.boot_write.is_some());
            if self.withholds_claim(seat) {
                let holder = &mut known[usize::from(seat)].holder;
                *holder = Holder::first(holder.generation);
            }
            let report = RecoveryReport {
                asking: ask == Ask::Yes,
                needs_floor: self.recovery.rejoin.needs_floor(),
                floor: self.role.leadership().and_then(|lead| lead.floor(&self.node, seat)),
                may_serve: self.may_serve(),
                term: self.term(),
                last: self.node.log().last(),
                relayable: self.log_fetch.relayable(self.now),
                committed: self.node.reached(),
                has_other_history: self.recovery.other_history[usize::from(seat)],
                lineage: self.node.lineage.clone(),
                doubt: self.recovery.rejoin.doubt(),
                is_vouched_for: self.recovery.is_reconciled
                    && (self.config.is_vouched_for || self.recovering().is_none()),
                met: self.incarnations(),
                silences: self.silences(),
                known,
            };
            self.outbox.send(After::Holders, seat, Body::Report(Box::new(report)));
            self.send_bequest(seat);
        }
    }
}
