//! What the caller may ask about recovery, and the evidence and orders that it may give.

use std::time::{Duration, Instant};

use super::{Consensus, PeerSummary, Recovering, forgotten_terms};
use crate::entry::BySeat;
use crate::outbox::Outbox;
use crate::{Entry, Holder, Position};

impl Consensus {
    /// Why this replica is recovering, if it is.
    pub fn recovering(&self) -> Option<Recovering> {
        self.recovery.rejoin.recovering()
    }

    /// What it has heard from its peers while [recovering](Self::recovering).
    pub fn peer_summary(&self) -> PeerSummary {
        self.recovery.rejoin.peer_summary(
            self.now,
            &self.config,
            &self.roster,
            self.node.log().last(),
        )
    }

    /// Whether it has no floor, and no peer has reported a log that ranks above its own.
    pub fn waits_with_longest_log(&self) -> bool {
        self.recovery.needs_floor() && self.recovery.peers_ahead_of(self.last_position()).is_empty()
    }

    /// Whether it is recovering for good.
    pub fn is_halted(&self) -> bool {
        self.recovery.rejoin.is_halted()
    }

    /// Tells it the wall-clock time, before a poll. That is used only to choose a term after a disk
    /// has been trusted, so that a forgotten term is not given again.
    pub fn set_unix_time(&mut self, since_epoch: Duration) {
        self.recovery.unix_time_s = since_epoch.as_secs();
    }

    /// The word of a mark, or of an operator, that this disk has not gone back in time.
    pub fn vouch_for_disk(&mut self) {
        self.unsettle();
        (self.config.is_vouched_for, self.recovery.is_reconciled) = (true, true);
    }

    /// Whether a later start on this very disk may be [vouched for](Self::vouch_for_disk). That holds
    /// if this one was, or once it has joined, is reconciled, and the vote that it took as spent is on disk.
    pub fn is_vouched_for(&self) -> bool {
        let has_joined = self.recovering().is_none() && self.recovery.boot_write.is_none();
        self.config.is_vouched_for
            || (has_joined && self.recovery.is_reconciled)
            || planted::bug("mark-vouches-before-joining")
    }

    /// Whether it leads, and may answer for its shard.
    ///
    /// After a reboot of a majority, any disks may have been put in, and their logs may not fit those
    /// of the other shards. So a leader serves only if a majority [is reconciled](Self::is_reconciled),
    /// or once the caller has [compared its books](Self::handle_reconciled) with every other shard's.
    pub fn may_serve(&self) -> bool {
        self.role.leadership().is_some_and(|it| it.reconciled_at.is_some())
    }

    /// False from a floor that rests only on disks without marks, until it has followed a leader that
    /// may serve, or an operator has spoken for it. No mark vouches for it meanwhile.
    pub fn is_reconciled(&self) -> bool {
        self.recovery.is_reconciled
    }

    /// Whether it is reconciled, and its next start would find no evidence against its disk.
    pub fn would_outlast_a_restart(&self) -> bool {
        self.recovery.is_reconciled && !self.is_doubted_on_disk()
    }

    /// Whether it has a log and its history, and nothing speaks against them. It may still be waiting for peers.
    pub fn has_intact_disk(&self) -> bool {
        matches!(self.recovering(), None | Some(Recovering::Greeting))
            && !(self.is_doubted_on_disk() || self.is_log_only())
            && self.node.log().last().index > 0
    }

    /// A replica that has caught up is sound at once, but its disk says so only after one more sync.
    pub(crate) fn is_doubted_on_disk(&self) -> bool {
        self.node.writer.holds_doubt() && !planted::bug("sound-before-its-disk-says-so")
    }

    /// The books, with all that was committed before this leader's term, fit those of every other shard.
    pub fn handle_reconciled(&mut self) {
        self.unsettle();
        self.role.leadership_mut().into_iter().for_each(|it| it.handle_reconciled(&mut self.node));
    }

    /// The operator's word that this disk may be trusted, whatever `strict` or the evidence says.
    /// It still takes a majority and the grace, and can lose commits that none of them holds.
    /// It also ends the [wait for founders](Self::awaits_founders).
    pub fn trust_disk(&mut self) {
        self.unsettle();
        self.recovery.is_reconciled = true;
        if self.awaits_founders() {
            return self.node.spend_vote(self.term() + 1);
        }
        // A shard's only replica that has lost everything would begin it afresh.
        if self.config.seats > 1 || self.last_index() > 0 {
            self.recovery.rejoin.override_doubt();
        }
    }

    /// Lets the log of a superseded disk be used, if it only adds uncommitted entries to the longest of
    /// the others, and each of those `is_own`. That means that it rests on no other shard's word.
    pub fn spare_superseded_log(&mut self, is_own: impl Fn(&Entry) -> bool) {
        let Some(end) = self.recovery.rejoin.longest_usable_log(&self.config, &self.roster) else {
            return;
        };
        let log = self.node.log();
        let in_memory = self.commit_index().max(log.memory_base().index)..self.last_index();
        if self.can_continue(end)
            && in_memory.contains(&end.index)
            && log.read(end.index, self.last_index(), usize::MAX).all(is_own)
        {
            self.recovery.rejoin.spare(self.roster.holder_of(self.config.seat));
        }
    }

    /// The later holder of its seat, if this disk is superseded and holds up a rebooted shard by having
    /// the longest log. That shard will reconcile before it serves.
    pub fn superseded_by(&self) -> Option<Holder> {
        let (rejoin, config, roster) = (&self.recovery.rejoin, &self.config, &self.roster);
        let is_longest = rejoin.longest_usable_log(config, roster)? < self.last_position();
        (is_longest && rejoin.needs_every_shard(config, roster))
            .then(|| roster.holder_of(config.seat))
    }

    /// Lets its log be used. Since it was [superseded by](Self::superseded_by) the present holder, every
    /// other shard has shown that it has all the commits which this disk records of it.
    pub fn handle_records_confirmed(&mut self) {
        if let Some(holder) = self.superseded_by() {
            self.recovery.rejoin.spare(holder);
        }
    }

    /// Whether this replica hears a majority and has no floor, or may yet lower it, so that it is
    /// worth asking other shards what they have seen committed here.
    pub fn wants_witnesses(&self) -> bool {
        self.recovery.rejoin.wants_witnesses(self.now, &self.config)
    }

    /// A majority of every other shard has answered this process.
    pub fn handle_witnesses_reached(&mut self) {
        self.recovery.rejoin.note_witnesses_reached();
    }

    /// Gives the witnesses a whole grace from now.
    pub fn restart_grace(&mut self) {
        self.recovery.rejoin.restart_grace();
    }

    /// Another shard knows that this position was committed.
    pub fn handle_testimony(&mut self, committed: Position) {
        self.recovery.rejoin.note_testimony(committed);
    }

    /// Whether it waits to begin its shard's history. That takes every peer, and
    /// [every other shard](Self::handle_every_shard_heard).
    pub fn is_founding(&self) -> bool {
        self.recovery.rejoin.is_founding(&self.roster)
    }

    /// The name of a question that every other shard must answer before this replica goes on. Its
    /// peers use the same name, and a new one once any of them has restarted.
    pub fn inquiry(&self) -> Option<u64> {
        self.recovery.rejoin.inquiry(&self.config, &self.roster)
    }

    /// Its term, unless it may still be ignorant of a later one in which its seat has voted.
    pub fn sure_term(&self) -> Option<u64> {
        self.recovery.rejoin.has_floor().then(|| self.term())
    }

    /// An entry of the last leader in a peer's log, if all of our own log is known to lie on the way to it.
    pub fn covering_position(&self) -> Option<Position> {
        let (last, reports) = (self.node.log().last(), self.recovery.rejoin.reports());
        reports.filter_map(|it| it.covering(last)).filter(|it| it.term > last.term).max()
    }

    /// A committed entry after which all of its log is in memory, and some that only a log with that entry can hold.
    /// Those are of the peers' last leaders, as far as their lineages tell.
    pub fn covered_prefix(&self) -> Option<(Position, Vec<Position>)> {
        let (log, reports) = (self.node.log(), || self.recovery.rejoin.reports());
        let commits = reports().map(|it| it.committed.index).chain([self.commit_index()]);
        let index = commits.filter(|&it| it >= log.memory_base().index).min()?;
        let prefix = log.position(index)?;
        Some((prefix, reports().filter_map(|it| it.covering(prefix)).chain([prefix]).collect()))
    }

    /// Whether its disk is empty, copied or old, or a peer may be about to show that it is.
    pub fn may_be_doubted(&self) -> bool {
        self.recovery.rejoin.may_be_doubted(&self.config, &self.roster)
    }

    /// Whether its disk is doubted or has no mark, and has yet to fence out any that it stands in for.
    pub fn is_unclaimed_stand_in(&self) -> bool {
        self.recovery.rejoin.is_unclaimed_stand_in(&self.config, &self.roster)
    }

    /// Every other shard has answered this [inquiry](Self::inquiry) with its
    /// [testimony](Self::handle_testimony).
    pub fn handle_every_shard_heard(&mut self, inquiry: u64) {
        self.recovery.rejoin.note_every_shard_heard(inquiry);
    }

    /// Another shard ignores our leader, because it has met one of ours in `term`. If this replica
    /// leads and cannot have a successor, that term was forgotten, and the next must be above it.
    pub fn handle_later_term(&mut self, now: Instant, term: u64) {
        let has_lease = self.lease().is_none_or(|until| now < until) && !self.election.is_held(now);
        let is_forgotten = self.role.leads() && has_lease;
        if is_forgotten && forgotten_terms::is_within_reach(self.term(), term) {
            self.unsettle();
            self.now = now;
            self.node.observe(term);
            self.track_leadership();
        }
    }

    /// The caller has found that its state is not from the leader's history. Falls silent for good.
    pub fn diverge(&mut self) {
        self.halt(Recovering::Diverged);
    }

    /// The caller cannot apply what is committed. Falls silent for good.
    pub fn stop(&mut self) {
        self.halt(Recovering::Stopped);
    }

    /// Gives way to a later holder of our own seat, if there is one.
    pub(crate) fn check_own_seat(&mut self) {
        if self.roster.is_replaced() {
            self.halt(Recovering::Replaced);
        } else if self.roster.is_superseded() && self.recovery.rejoin.needs_floor() {
            // Ours is an earlier disk that has been put back. It can claim the seat in its turn.
            // But with an empty log it brings nothing back, and any new disk looks like this.
            if self.node.log().last().index > 0 {
                self.recovery
                    .rejoin
                    .note_superseded(&self.config, self.roster.holder_of(self.config.seat));
            } else {
                self.recovery.rejoin.note_old_disk();
            }
        } else if self.roster.is_superseded() && !self.recovery.rejoin.is_halted() {
            self.halt(Recovering::Superseded);
        }
    }

    /// Falls silent for good. Nothing that is queued may leave.
    pub(crate) fn halt(&mut self, why: Recovering) {
        self.unsettle();
        self.recovery.rejoin.halt(why);
        self.step_down();
        self.outbox = Outbox::default();
        self.recovery.reports_due = BySeat::default();
    }
}
