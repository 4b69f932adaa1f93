//! What a replica does if it was declared lost, and returns after all.

use tollgate_ledger::{Archive, Batch, Op};

use super::Recovery;
use crate::{SavedTail, local::Local};

impl Recovery {
    /// Once it hears that it was declared lost, it hands out the transfers at the end of its log, before a
    /// leader can replace them. If two other disks have gone back, they may be the only record of a commit.
    pub(crate) fn save_tail_if_lost(&mut self, own: &mut Local<impl Archive>) {
        if !own.consensus.is_declared_lost() || std::mem::replace(&mut self.has_saved_tail, true) {
            return;
        }
        let (committed, mut text) = (own.consensus.commit_index(), String::new());
        let unapplied = own.consensus.unapplied_after(own.applied);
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
        let end = own.consensus.last_position();
        own.out.tail = (transfers > 0).then_some(SavedTail { end, text });
    }
}
