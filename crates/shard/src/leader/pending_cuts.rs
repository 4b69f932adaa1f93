//! The leader's side of a checkpoint: its pending value, and the debits behind other shards'.
//!
//! The two are noted at different moments, which is what makes them comparable across shards:
//!
//! - Lots are noted when the cut is *proposed*. That is before this shard takes anything that another
//!   sent after its own cut, so each lot was offered before its source's cut was applied. Its credit
//!   has not been proposed, so it is not final at this shard's cut either.
//! - Debits are noted when the cut is *applied*. One that was offered before then is either still
//!   uncommitted, or in escrow, or dead.
//!
//! So a lot that finds no debit is truly without backing, however busy the cluster is.

use std::{collections::VecDeque, ops::RangeInclusive};

use tollgate_ledger::{Attempt, Books, Transfer};
use tollgate_speculation::Speculation;
use tollgate_wire::{InstantDebit, Lot, PendingCut};

/// Enough for the cuts that the replica keeps, and as many that have not been summed yet.
const CUTS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct PendingCuts {
    /// With the numbers of the checkpoints that each stands for.
    cuts: VecDeque<(RangeInclusive<u64>, PendingCut)>,
}

impl PendingCuts {
    /// A cut for these checkpoints has been proposed, while `lots` are shown.
    pub fn proposed(
        &mut self,
        numbers: RangeInclusive<u64>,
        lots: Vec<Lot>,
        books: &Books,
        speculation: &Speculation,
    ) {
        if self.cuts.len() == CUTS_MAX {
            self.cuts.pop_front();
        }
        // A payment within the shard has both of its sides here, so they are noted together.
        let held = speculation.dependents_within_shard(books);
        let debits = held.map(|(attempt, transfer)| debit(attempt, transfer, None)).collect();
        let timeout_ms = speculation.pending_timeout().as_millis() as u64;
        self.cuts.push_back((numbers, PendingCut { lots, timeout_ms, debits }));
    }

    /// A cut has just been applied to `books`.
    pub fn applied(&mut self, books: &Books, speculation: &Speculation) {
        let ours = self.cuts.iter_mut().find(|(numbers, _)| *numbers.end() == books.checkpoint());
        let Some((_, cut)) = ours else { return };
        for peer in 0..books.shards() {
            let offers = speculation.outlet(peer).live_offers();
            let offers = offers.filter(|_| !planted::bug("backing-is-only-escrow"));
            cut.debits.extend(offers.map(|offer| debit(offer.attempt, &offer.transfer, None)));
            let receipts = books.channel(peer).outbox.iter().map(|escrowed| &escrowed.receipt);
            cut.debits.extend(receipts.filter_map(|receipt| {
                Some(debit(receipt.attempt?, &receipt.transfer, Some(receipt.head.sequence)))
            }));
        }
    }

    /// What was noted for a checkpoint that the books have passed, if this leader cut it.
    pub fn get(&self, number: u64) -> Option<&PendingCut> {
        self.cuts.iter().find(|(numbers, _)| numbers.contains(&number)).map(|(_, cut)| cut)
    }
}

fn debit(attempt: Attempt, transfer: &Transfer, receipt: Option<u64>) -> InstantDebit {
    let payee = transfer.payee().expect("only payments go instant");
    InstantDebit { attempt, payee, amount: transfer.amount, receipt }
}
