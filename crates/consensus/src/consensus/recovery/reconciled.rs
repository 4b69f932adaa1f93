//! How a replica whose floor has left it unreconciled comes to count as reconciled, without asking the
//! other shards, when no leader that may serve is left to tell it so.

use super::Consensus;
use crate::Position;

/// A commit of the latest term, which a disk lacked when a majority with marks gave it its floor.
/// Once the disk records it, those marks speak for the disk as they would have done then.
#[derive(Clone, Copy)]
pub(super) enum OwedCommit {
    Lacked(Position),
    /// The number of the write that records it.
    Written(u64),
}

impl Consensus {
    /// If this holds for a majority, no leader that is elected from now on serves before it has reconciled.
    pub fn will_reconcile(&self) -> bool {
        let is_bound = !self.recovery.is_reconciled
            && self.recovery.serving_entry.is_none()
            && self.recovery.owed_commit.is_none();
        is_bound || self.recovery.rejoin.may_need_reconciling(&self.config)
    }

    pub(super) fn record_owed_commit(&mut self) {
        match self.recovery.owed_commit {
            Some(_) if self.recovery.is_reconciled || self.is_halted() => {
                self.recovery.owed_commit = None
            }
            Some(OwedCommit::Lacked(commit)) if self.node.holds(commit) => {
                self.node.learn_commit(commit);
                self.node.writer.restate();
                self.recovery.owed_commit = Some(OwedCommit::Written(self.node.writer.next()));
            }
            Some(OwedCommit::Written(write)) if write <= self.node.writer.synced() => {
                (self.recovery.is_reconciled, self.recovery.owed_commit) = (true, None);
            }
            Some(_) | None => {}
        }
    }

    /// The leader, whose entries it has just taken through `end`, may serve from this index on.
    pub(crate) fn note_serving_entry(&mut self, index: Option<u64>, end: Position) {
        // If the log has skipped that entry, a later one of the same leader stands for it.
        let log = self.node.log();
        let held = index
            .filter(|_| !self.recovery.is_reconciled)
            .and_then(|at| log.position(at.max(log.base().index)));
        self.recovery.serving_entry =
            held.filter(|it| it.has_leader_of(end)).or(self.recovery.serving_entry);
    }

    /// Call it when the last entry reached is of the present leader. The one that could serve may have been
    /// lost before it told of its commit, and then a successor's counts.
    pub(crate) fn note_commit_of_leader(&mut self) {
        let reached = self.node.reached();
        if let Some(entry) = self.recovery.serving_entry.take_if(|it| it.index <= reached.index) {
            // If the log has passed that entry since, a later one of the same leader stands for it.
            let base = self.node.log().base();
            let entry = if base.has_leader_of(entry) { entry.max(base) } else { entry };
            self.recovery.is_reconciled |=
                self.can_continue(entry) && self.have_others_only_begun(entry, reached);
        }
    }

    /// A leader between these two entries may have served in a history that has since been given up. So the
    /// log must have nothing of it but empty entries and its first proposal, with which the caller begins a term.
    fn have_others_only_begun(&self, first: Position, last: Position) -> bool {
        let log = self.node.log();
        let mut begun = first;
        (first.index..last.index).all(|index| {
            let Some(position) = log.position(index) else { return false };
            if position.has_leader_of(first) || position.has_leader_of(last) {
                return true;
            }
            log.read(index - 1, index, usize::MAX).next().is_some_and(|entry| {
                entry.data.is_empty()
                    || !std::mem::replace(&mut begun, position).has_leader_of(position)
            })
        })
    }
}
