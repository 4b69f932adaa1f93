//! Money that is passed on takes its evidence along. A shard's log must record, no later than a
//! credit, all that the sender's books recorded of third shards when they wrote the receipt.

use foldhash::HashMap;
use tollgate_ledger::{Books, Commit, Op, ShardId, Term};

use super::{Check, ensure};

/// What the sender recorded, for each receipt that is not yet credited, by its two shards and its number.
#[derive(Default)]
pub struct Sources(HashMap<(ShardId, ShardId, u64), Vec<Recorded>>);

/// The last commit of a shard, and the term of its last leader.
type Recorded = (Commit, Term);

fn recorded(books: &Books, shard: ShardId) -> Recorded {
    (books.channel(shard).peer_commit(), books.last_leader_of(shard).0)
}

impl Sources {
    /// The `books` have just applied `op`.
    pub fn check(&mut self, books: &Books, op: &Op) -> Check {
        let (own, shards) = (books.shard(), 0..books.shards());
        let payees = op.posts().flat_map(|(it, _)| it.payees());
        let mut receivers = Vec::from_iter(payees.filter_map(|it| books.remote(it)));
        if let Op::Credit { source, receipt, .. } = op {
            let transfer = &receipt.transfer;
            let needed = self.0.remove(&(*source, own, receipt.head.sequence)).unwrap_or_default();
            for (third, needed) in shards.clone().zip(needed).filter(|&(third, _)| third != own) {
                let found = recorded(books, third);
                ensure!(
                    found.0 >= needed.0 && found.1 >= needed.1,
                    "sources",
                    "{transfer:?} may rest on {needed:?} of shard {third}, and its credit on {found:?}"
                );
            }
            receivers.clear();
            let last = books.channel(*source).outbox.back().map(|it| &it.receipt);
            receivers.extend(
                last.filter(|it| it.returned.is_some() && it.transfer == *transfer)
                    .and(Some(*source)),
            );
        }
        for (place, &receiver) in receivers.iter().enumerate() {
            let later = receivers[place + 1..].iter().filter(|&&it| it == receiver).count() as u64;
            let receipt = (own, receiver, books.channel(receiver).sent.sequence - later);
            self.0.insert(receipt, shards.clone().map(|third| recorded(books, third)).collect());
        }
        Ok(())
    }
}
