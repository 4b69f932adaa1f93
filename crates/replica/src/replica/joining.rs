//! Both sides of a replacement that copies first: the joiner's, and that of the shard's replicas.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_consensus::{Evidence, Position, Recovering};
use tollgate_ledger::{Archive, Batch, Op};
use tollgate_wire::{Cluster, CopyProgress, Introduction, LogEnd, Node, Placement, Seat};

use super::{Replica, State};
use crate::{
    Output,
    fetch::CatchUp,
    joiner::{CopyReport, Joiner},
    message::Body,
    moves::{self, Verdict},
};

/// A replaced replica's folder is asked about within seconds, so few terms can have ended since.
const EARLIER_TERMS_MAX: usize = 32;
/// How far beyond its books a replaced replica looks for its joiner. Its neighbours wait meanwhile.
const UNAPPLIED_ENTRIES_MAX: usize = 1_024;
/// For how many election timeouts after its joiner was named a seat's holder may be waited for.
const HOLDER_WAIT_TIMEOUTS: u32 = 4;
/// A joiner that has not reported for this long is left out of its leader's status.
const JOINER_SILENCE_MAX: Duration = Duration::from_secs(2);

/// The last entry that a replica has applied of each recent leader but the latest. The log and the
/// lineage forget those too soon.
#[derive(Default)]
pub(super) struct EarlierTerms(VecDeque<Position>);

impl EarlierTerms {
    /// The entry at `next` is applied right after the one at `last`.
    pub fn note_step(&mut self, last: Position, next: Position) {
        if !next.has_leader_of(last) {
            self.0.push_front(last);
            self.0.truncate(EARLIER_TERMS_MAX);
        }
    }
}

impl<A: Archive> Replica<A> {
    /// Whether it is still copying its shard, or waiting for its seat.
    pub fn is_joiner(&self) -> bool {
        self.joiner.is_some()
    }

    /// Whether its seat has gone to the joiner that its own log names. A cluster file alone
    /// does not show that, since it may be forged.
    pub fn is_replaced_by_joiner(&self) -> bool {
        let holder = self.cluster().placement(self.node).expect("it has a seat");
        self.joiner_in_log().is_some_and(|joiner| {
            (holder.generation, &holder.machine) == (joiner.generation, &joiner.machine)
        }) && !self.has_diverged
    }

    /// A seal leaves the logs only once its move has committed. After a power cut, the old holder's
    /// gateway may be the last to know that, and no election could show it without the old holder.
    /// So a rumour counts if the log has a move with its seal, and all else is taken from that entry.
    pub(super) fn substantiate(&self, told: &Introduction) -> Option<Introduction> {
        if !told.is_rumour() {
            return Some(told.clone());
        } else if told.node.shard != self.node.shard || self.consensus.leader().is_some() {
            return None;
        }
        let mut logged = self.unapplied_moves().filter_map(|file| file.introduction(told.node));
        logged.find(|it| it.placement.seal.is_some() && it.placement.seal == told.placement.seal)
    }

    fn unapplied_moves(&self) -> impl Iterator<Item = Cluster> {
        let entries = self.consensus.unapplied_after(self.applied).take(UNAPPLIED_ENTRIES_MAX);
        let ops = entries.filter_map(|entry| Batch::decode(&entry.data)).flat_map(|it| it.ops);
        ops.filter_map(|op| match op {
            Op::Move(file) => Cluster::from_stored(&file).ok(),
            _ => None,
        })
    }

    /// A small shard is copied so quickly that a follower may hear of the move before it has applied
    /// the entry that named the joiner.
    fn joiner_in_log(&self) -> Option<Placement> {
        match self.unapplied_moves().filter(|file| file.is_on(self.node, &self.machine)).last() {
            Some(file) => file.joiner_of(self.node).cloned(),
            None => self.logged_joiner.clone(),
        }
    }

    /// Where its log ends, unless its folder may hold anything that does not follow from that log.
    /// Its last commit would not do, since a follower is the last to hear that an entry has committed.
    pub fn log_end(&self) -> Option<LogEnd> {
        let Position { term, index, nonce } = self.consensus.last_position();
        let has_more = self.is_log_only() || self.archive().last() > self.books().last_event();
        (!has_more).then_some(LogEnd { term, index, nonce })
    }

    /// Whether it is sure to have applied every entry of another replica's log. That takes an entry
    /// of the same leader at or after its end, since a leader only ever appends.
    pub(crate) fn has_applied(&self, LogEnd { term, index, nonce }: LogEnd) -> bool {
        let end = Position { term, index, nonce };
        let mut applied = self.earlier_terms.0.iter().chain([&self.applied]);
        applied.any(|ours| ours.has_leader_of(end) && ours.index >= index)
    }

    /// No joiner copies commits that the shard has lost. Call this before consensus may hear of a
    /// later holder of our seat, since it then says only that it has been replaced.
    pub(super) fn keep_folder_if_diverged(&mut self) {
        self.has_diverged |= self.consensus.recovering() == Some(Recovering::Diverged);
    }

    /// Ends its time as a joiner if the cluster file has given it the seat.
    pub(super) fn take_seat_if_given(&mut self) {
        let holder = self.gossip.cluster.placement(self.node).expect("it has a seat");
        let is_given = |joiner: &mut Joiner| {
            let ours = &joiner.placement;
            (holder.generation, &holder.machine) == (ours.generation, &ours.machine)
                || (planted::bug("joiner-takes-seat-early") && !joiner.is_copying)
        };
        if self.joiner.take_if(is_given).is_some() {
            tracing::info!(snapshot = self.applied.index, "the seat has moved here");
            self.snapshots.end_fetch();
            self.seated_at = Some(self.now);
        }
    }

    /// A joiner's whole turn. Consensus is not polled, so it neither sends nor writes anything.
    pub(super) fn poll_joiner(&mut self, now: Instant, out: &mut Output) {
        let Some(joiner) = &mut self.joiner else { return };
        let State { books, archive, out: work, .. } = &mut self.state;
        // A folder with a log has had the seat already, and only this cluster file is old. Its log
        // may be evidence against it, which a snapshot must not replace.
        if joiner.is_copying && self.consensus.peer_summary().evidence == Some(Evidence::Lost) {
            self.snapshots.need(now, Some(0));
        }
        self.snapshots.poll(now, (self.applied, books), archive, &mut self.consensus, false, work);
        // Nobody waits for this snapshot, so it is saved as gently as any other.
        work.snapshot_is_awaited = false;
        let saved = CopyProgress { events_left: 0, books_percent: 100 };
        let otherwise = if joiner.is_copying { CopyProgress::default() } else { saved };
        let progress = self.snapshots.progress(archive).unwrap_or(otherwise);
        if let Some(report) = joiner.poll(now, self.applied, progress) {
            let others = (0..self.gossip.cluster.seat_count()).filter(|&it| it != self.node.seat);
            let tell = |seat| (Node { seat, ..self.node }, Body::Copy(report.clone()).into());
            work.peers.extend(others.map(tell));
        }
        self.gossip.poll(now, false, Vec::new, work);
        out.append(work);
    }

    /// Whether a message may pass, given that a joiner only copies and hears of the cluster file.
    pub(super) fn is_allowed(&self, from: Node, message: &Body) -> bool {
        let is_gossip = matches!(message, Body::ClusterDigest { .. } | Body::Cluster(_));
        if from.is_joiner() {
            let joining = self.cluster().joining(self.node.shard);
            let is_asking = matches!(
                message,
                Body::Copy(_)
                    | Body::CatchUp(
                        CatchUp::Enquire { .. } | CatchUp::Ask(_) | CatchUp::Taken { .. }
                    )
            );
            // A copy from the replica that is replaced would later be counted as a second one.
            from.shard == self.node.shard
                && joining.is_some_and(|(node, _)| node != self.node)
                && (is_gossip || is_asking)
        } else {
            let is_answer = matches!(
                message,
                Body::CopyAgain(_)
                    | Body::CatchUp(CatchUp::CanLend | CatchUp::Piece(_) | CatchUp::Parted(_))
            );
            from != self.node
                && self.cluster().placement(from).is_some()
                && (!self.is_joiner() || is_gossip || is_answer)
        }
    }

    /// Commits the move that a joiner has prepared, if this replica leads and the time has come.
    pub(super) fn handle_copy_report(&mut self, from: Node, report: &CopyReport) {
        if !from.is_joiner() {
            // It has the seat already, and has not heard.
            return self.gossip.tell(from, &mut self.state.out);
        }
        let is_holder_awaited = self.is_holder_awaited();
        let Some(leader) = &mut self.leader else { return };
        leader.copy_progress = Some((report.progress, self.now + JOINER_SILENCE_MAX));
        if leader.is_leaving() || self.unsaved_move.is_some() {
            return;
        }
        let secret = self.state.books.secret().expect("a leader has one");
        let place = (&*self.gossip.cluster, self.node);
        match moves::judge_copy(report, place, (&self.consensus, leader), secret) {
            Verdict::Wait => {}
            Verdict::Move(_) if is_holder_awaited => {}
            Verdict::TooOld(copy) => {
                leader.keeps_log_for =
                    self.gossip.cluster.joining(self.node.shard).map(|it| it.0.seat);
                self.state.out.peers.push((from, Body::CopyAgain(copy).into()))
            }
            // If another move is being committed, the joiner's next report is judged after that.
            Verdict::Move(next) => _ = leader.propose_move(None, &next),
        }
    }

    /// The seat's holder frees its folder only if its log names the joiner. One that is silent or behind
    /// is not waited for. One that gets only heartbeats seems caught up again and again, hence the limit.
    fn is_holder_awaited(&self) -> bool {
        let timeout = Duration::from_millis(self.cluster().settings.election_timeout_ms);
        let is_due = |seat| self.consensus.is_about_to_acknowledge(seat, self.last_move_index);
        self.now < self.last_move_at + timeout * HOLDER_WAIT_TIMEOUTS
            && self.leaving_seat().is_some_and(is_due)
    }

    /// Whether it leads, and keeps a long log for a joiner whose first copy was too old. That lasts
    /// until the seat's holder, be it the new one or the old, has caught up.
    pub(super) fn keeps_log_for_joiner(&mut self) -> bool {
        let leaving = self.leaving_seat();
        let Some(leader) = &mut self.leader else { return false };
        let is_done = |seat: &mut Seat| {
            Some(*seat) != leaving
                && (*seat == self.node.seat || self.consensus.is_caught_up(*seat))
        };
        leader.keeps_log_for.take_if(is_done);
        leader.keeps_log_for.is_some()
    }

    /// The seat of this shard that has a joiner, and so should not lead.
    pub(super) fn leaving_seat(&self) -> Option<Seat> {
        self.cluster().joining(self.node.shard).map(|(node, _)| node.seat)
    }
}
