//! Whether a shard's events are the history of its books.
//!
//! The files' hashes cannot say that. A shard that loses commits during a backup gives their numbers
//! to other events, and an earlier release did not notice.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, ensure};
use tollgate_ledger::{Books, Change, Event, Fact, ShardId, WalletId};

use crate::Backup;

impl Backup {
    /// Fails unless one shard's events lead to its books.
    pub fn check_history(&self, shard: ShardId) -> Result<()> {
        ensure!(self.events_lead_to(&self.books(shard)?, None)?, refusal(shard));
        Ok(())
    }

    /// Reads all events of the shard that has these `books`, or those that follow the books of its `base`.
    pub(crate) fn events_lead_to(&self, books: &Books, base: Option<&Self>) -> Result<bool> {
        let shard = books.shard();
        match base.filter(|_| self.manifest.inherited(shard.into()) > 0) {
            Some(base) => lead(Some(&base.books(shard)?), self.own_events(shard)?, books),
            None => lead(None, self.events(shard)?, books),
        }
    }
}

/// Whether `events` lead to `books`, from `earlier` ones or else from the horizon.
fn lead(
    earlier: Option<&Books>,
    events: impl Iterator<Item = Result<Event>>,
    books: &Books,
) -> Result<bool> {
    let (shard, cut, weights) = (books.shard(), books.cut(), RandomState::new());
    // A sum with a random weight for each wallet stands for all balances, and takes no memory.
    let weigh = |id: WalletId, amount: i128| amount.wrapping_mul(weights.hash_one(id).into());
    let (mut are_known, doubled_after) = (true, books.forks().last().map_or(0, |it| it.event));
    let weigh_all = |books: &Books| {
        let balances =
            books.wallets().map(|(id, wallet)| weigh(id, books.final_balance(id, wallet).0));
        balances.fold(0, i128::wrapping_add)
    };
    let (mut number, mut term, mut sum) = match earlier {
        Some(earlier) => (earlier.last_event(), earlier.cut().term, weigh_all(earlier)),
        None => (cut.forgotten, cut.term, 0),
    };
    for event in events {
        number += 1;
        match event?.fact {
            Fact::Term(begun, ..) => term = begun,
            Fact::Freeze(..)
            | Fact::Bounded(..)
            | Fact::Kept(..)
            | Fact::Run(_)
            | Fact::Opened(..)
            | Fact::Closed(_) => {}
            Fact::Transfer { transfer, step, .. } => {
                // Before a doubling, the wallets of the other half were here too.
                let is_ours = |&(id, _): &_| number > doubled_after || books.remote(id).is_none();
                for (id, change) in step.changes(&transfer).flat_map(Change::signed).filter(is_ours)
                {
                    are_known &= books.wallet(id).is_some_and(|it| it.last_event >= number);
                    sum = sum.wrapping_add(weigh(id, change));
                }
            }
        }
    }
    ensure!(number == cut.last_event, "shard {shard}'s events do not end at its cut");
    let adds_up = (earlier.is_none() && cut.forgotten > 0) || sum == weigh_all(books);
    Ok(term == cut.term && are_known && adds_up)
}

/// The flaw of a shard whose events do not lead to its books.
pub(crate) fn flaw(shard: ShardId) -> String {
    format!("shard {shard}'s events are from another history than its books")
}

pub(crate) fn refusal(shard: ShardId) -> String {
    format!("{}, so keys could pay twice; use another backup", flaw(shard))
}
