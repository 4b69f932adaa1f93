//! Whether a shard's events are the history of its books.
//!
//! The files' hashes cannot say that. A shard that loses commits during a backup gives their numbers
//! to other events, and an earlier release did not notice.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, ensure};
use tollgate_ledger::{Books, Change, Fact, ShardId, WalletId};

use crate::Backup;

impl Backup {
    /// Fails unless one shard's events lead to its books.
    pub fn check_history(&self, shard: ShardId) -> Result<()> {
        ensure!(self.events_lead_to(&self.books(shard)?)?, refusal(shard));
        Ok(())
    }

    /// Reads all events of the shard that has these `books`.
    pub(crate) fn events_lead_to(&self, books: &Books) -> Result<bool> {
        let (shard, cut, weights) = (books.shard(), books.cut(), RandomState::new());
        // A sum with a random weight for each wallet stands for all balances, and takes no memory.
        let weigh = |id: WalletId, amount: i128| amount.wrapping_mul(weights.hash_one(id).into());
        let mut are_known = true;
        let (mut number, mut term, mut sum) = (cut.forgotten, cut.term, 0_i128);
        for event in self.events(shard)? {
            number += 1;
            match event?.fact {
                Fact::Term(begun, ..) => term = begun,
                Fact::Freeze(..) => {}
                Fact::Transfer { transfer, step, .. } => {
                    for (id, change) in step.changes(&transfer).flat_map(Change::signed) {
                        are_known &= books.wallet(id).is_some_and(|it| it.last_event >= number);
                        sum = sum.wrapping_add(weigh(id, change));
                    }
                }
            }
        }
        ensure!(number == cut.last_event, "shard {shard}'s events do not end at its cut");
        let balances = books.wallets().map(|(id, wallet)| weigh(id, wallet.balance.0.into()));
        let adds_up = cut.forgotten > 0 || sum == balances.fold(0, i128::wrapping_add);
        Ok(term == cut.term && are_known && adds_up)
    }
}

/// The flaw of a shard whose events do not lead to its books.
pub(crate) fn flaw(shard: ShardId) -> String {
    format!("shard {shard}'s events are from another history than its books")
}

pub(crate) fn refusal(shard: ShardId) -> String {
    format!("{}, so keys could pay twice; use another backup", flaw(shard))
}
