//! What one shard's books record of another's history, so that they can later be its witness.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Books, Nonce, ShardId, Stretch, Term};

/// The last commit and the last leader of another shard that are recorded here.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub commit: (Term, u64),
    pub leader: (Term, Nonce),
}

impl Record {
    pub fn of(books: &Books, peer: ShardId) -> Self {
        Self { commit: books.channel(peer).peer_commit(), leader: books.last_leader_of(peer) }
    }

    /// As the books do, it keeps the first leader that it hears of in a term.
    pub fn followed_by(self, next: Self) -> Self {
        let leader = if next.leader.0 > self.leader.0 { next.leader } else { self.leader };
        Self { commit: self.commit.max(next.commit), leader }
    }

    /// Whether the `books` of that shard are from another history.
    pub fn contradicts(&self, books: &Books) -> bool {
        books.have_gone_on_without(self.commit) || books.had_another_leader(self.leader)
    }

    /// Whether it is known to lie on the way to a `later` record, of which that is the `lineage`.
    pub fn leads_to(&self, later: &Self, lineage: &[Stretch]) -> bool {
        let (term, index) = self.commit;
        let has_it = |it: &Stretch| {
            (it.term, it.nonce) == self.leader && it.end.is_some_and(|end| index <= end)
        };
        let is_of_later = lineage.first().is_some_and(|it| (it.term, it.nonce) == later.leader);
        let are_named = self.leader.0 == term && later.leader.0 == later.commit.0;
        let is_on_the_way =
            self.leader == later.leader || (is_of_later && lineage.iter().any(has_it));
        term == 0 || self.precedes_restore(later.commit.0) || (are_named && is_on_the_way)
    }

    /// The upper half of a term counts restores, and a restore gives all shards one history.
    pub fn precedes_restore(&self, term: Term) -> bool {
        self.commit.0 >> 32 < term >> 32
    }
}
