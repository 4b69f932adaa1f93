//! Machines that are declared lost: the survivors' side, and that of one which returns after all.

use tollgate_consensus::Objection;
use tollgate_ledger::{Archive, Batch, Op};
use tollgate_wire::Node;

use super::Replica;
use crate::SavedTail;

impl<A: Archive> Replica<A> {
    /// The operator's word that these machines will not return. Their seats then count as empty disks.
    pub fn declare_lost(&mut self, machines: &[String]) -> Result<(), Objection> {
        let cluster = self.cluster();
        let is_lost = |&seat: &_| {
            machines.iter().any(|machine| cluster.is_on(Node { seat, ..self.node }, machine))
        };
        let seats = Vec::from_iter((0..cluster.seat_count()).filter(is_lost));
        if self.is_joiner() {
            Err(Objection::NotWaiting)
        } else {
            self.consensus.declare_lost(&seats)
        }
    }

    /// Once it hears that it was declared lost, it hands out the transfers at the end of its log, before a
    /// leader can replace them. If two other disks have gone back, they may be the only record of a commit.
    pub(crate) fn save_tail_if_lost(&mut self) {
        if !self.consensus.is_declared_lost()
            || std::mem::replace(&mut self.recovery.has_saved_tail, true)
        {
            return;
        }
        let (committed, mut text) = (self.consensus.commit_index(), String::new());
        let unapplied = self.consensus.unapplied_after(self.applied);
        for entry in unapplied.filter(|entry| entry.position.index > committed) {
            let ops = Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops);
            // Other ops hold secrets.
            for op in ops.filter(|op| matches!(op, Op::Post(..) | Op::Group(_) | Op::Credit { .. }))
            {
                text += &format!("{} {op:?}\n", entry.position.index);
            }
        }
        let transfers = text.lines().count();
        tracing::warn!(
            transfers,
            "this replica was declared lost, and gives up the end of its log"
        );
        let end = self.consensus.last_position();
        self.state.out.tail = (transfers > 0).then_some(SavedTail { end, text });
    }
}
