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

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use tollgate_ledger::{Asset, Attempt, Books, Cut, Op, Posting, ShardId};
use tollgate_speculation::Speculation;
use tollgate_wire::{InstantDebit, Lot, PendingCut, REPLY_LOTS_MAX, Refusal, Reply, Settings};

use crate::{
    Caller, Context, Sums,
    budgets::Permit,
    commons::Commons,
    peer::Peers,
    scheduler::{Cost, ITEM_COST},
};

/// How far above the latest a checkpoint's number may be, so that numbers cannot be used up.
const LEAP_MAX: u64 = 1 << 20;
/// Enough for the cuts that the replica keeps, and as many that have not been summed yet.
const CUTS_MAX: usize = 8;

pub(crate) struct Cuts {
    /// The last checkpoint proposed, and when that was.
    last: u64,
    last_at: Instant,
    /// With the numbers of the checkpoints that each stands for.
    cuts: VecDeque<(RangeInclusive<u64>, PendingCut)>,
    /// The clients that wait for a checkpoint to be summed, with its number.
    auditors: Vec<(Permit, u64)>,
}

impl Cuts {
    pub fn new(now: Instant, books: &Books) -> Self {
        Self { last: books.checkpoint(), last_at: now, cuts: VecDeque::new(), auditors: Vec::new() }
    }

    pub fn check_number(&self, number: u64) -> Result<(), Refusal> {
        if number == 0 || number.saturating_sub(self.last) > LEAP_MAX {
            return Err(Refusal::Invalid("checkpoints are numbered in order, from 1".into()));
        }
        Ok(())
    }

    /// Proposes this shard's side of a checkpoint, unless that has been done.
    pub fn cut(&mut self, cx: &mut Context, commons: &mut Commons, number: u64) {
        if number > self.last {
            // A process that was paused has lots that are overdue only because it has not looked yet.
            while commons.unwind(cx) > 0 {}
            commons.proposer.extend([self.propose(cx, &commons.speculation, number)]);
        }
    }

    /// The checkpoint that shard 0 should begin now. The other shards follow as they hear of it.
    pub fn due(&self, cx: &Context, settings: &Settings) -> Option<u64> {
        let interval = Duration::from_millis(settings.checkpoint_interval_ms);
        (cx.books.shard() == 0 && cx.now >= self.last_at + interval)
            .then(|| self.last.saturating_add(1))
    }

    /// Notes the lots, and returns the op that cuts a new checkpoint.
    fn propose(&mut self, cx: &Context, speculation: &Speculation, number: u64) -> Op {
        if self.cuts.len() == CUTS_MAX {
            let is_awaited = |numbers: &RangeInclusive<_>| {
                self.auditors.iter().any(|it| numbers.contains(&it.1))
            };
            self.cuts.remove(self.cuts.iter().position(|it| !is_awaited(&it.0)).unwrap_or(0));
        }
        // A payment within the shard has both of its sides here, so they are noted together.
        let held = speculation.dependents_within_shard(cx.books);
        let debits =
            held.map(|(attempt, (posting, asset))| debit(attempt, posting, asset, None)).collect();
        let timeout_ms = speculation.pending_timeout().as_millis() as u64;
        let cut = PendingCut { lots: lots(cx.now, speculation), timeout_ms, debits };
        self.cuts.push_back((self.last + 1..=number, cut));
        self.last = number;
        self.last_at = cx.now;
        Op::Cut(number)
    }

    /// A cut has just been applied to `books`.
    pub fn applied(&mut self, books: &Books, peers: &Peers) {
        let ours = self.cuts.iter_mut().find(|(numbers, _)| *numbers.end() == books.checkpoint());
        let Some((_, cut)) = ours else { return };
        for peer in peers.iter() {
            let offers = peer.offers.live();
            let offers = offers.filter(|_| !planted::bug("backing-is-only-escrow"));
            cut.debits.extend(
                offers.map(|offer| {
                    debit(offer.attempt, offer.posting(), offer.transfer.asset(), None)
                }),
            );
            let receipts =
                books.channel(peer.shard).outbox.iter().map(|escrowed| &escrowed.receipt);
            cut.debits.extend(receipts.filter_map(|receipt| {
                Some(debit(
                    receipt.attempt?,
                    receipt.posting(),
                    receipt.transfer.asset(),
                    Some(receipt.head.sequence),
                ))
            }));
        }
    }

    /// What was noted for a checkpoint that the books have passed, if this leader cut it.
    pub fn get(&self, number: u64) -> Option<&PendingCut> {
        self.cuts.iter().find(|(numbers, _)| numbers.contains(&number)).map(|(_, cut)| cut)
    }

    pub fn await_sum(&mut self, permit: Permit, number: u64) {
        self.auditors.push((permit, number));
    }

    /// The clients whose wait for a sum is over.
    pub fn take_summed(
        &mut self,
        books: &Books,
        sums: &dyn Sums,
    ) -> impl Iterator<Item = (Permit, u64)> {
        self.auditors.extract_if(.., |&mut (_, number)| {
            number <= books.checkpoint() && !sums.is_summing(number)
        })
    }

    /// The part of a checkpoint that begins with the channel to shard `from`.
    pub fn read(
        &self,
        books: &Books,
        sums: &dyn Sums,
        number: u64,
        from: ShardId,
        cost: &mut Cost,
    ) -> Result<Reply, Refusal> {
        let mut cut = match sums.get(number) {
            Some(whole) => Cut { number, ..whole.part(from) },
            // A new leader may still be summing what its predecessor has begun to give.
            None if sums.is_summing(number) => return Err(Refusal::Undecided),
            None => return Err(Refusal::CheckpointGone(books.checkpoint())),
        };
        let pending = self.get(number);
        // However few belong to this part, all are looked at.
        *cost += ITEM_COST * pending.map_or(0, |it| it.lots.len() + it.debits.len());
        let pending = pending.map(|it| Box::new(it.part(&mut cut, from, books.shard_map())));
        Ok(Reply::Cut(Box::new(cut), pending))
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.auditors.into_iter().map(|(permit, _)| permit.caller)
    }
}

/// The lots as they are now, unless there are too many for one answer.
pub(crate) fn read_lots(
    now: Instant,
    speculation: &Speculation,
    cost: &mut Cost,
) -> Result<Reply, Refusal> {
    if speculation.lots().count() > REPLY_LOTS_MAX {
        *cost += ITEM_COST * REPLY_LOTS_MAX;
        return Err(Refusal::Invalid("too many lots to list; take a checkpoint".into()));
    }
    Ok(Reply::Lots(lots(now, speculation)))
}

pub(crate) fn lots(now: Instant, speculation: &Speculation) -> Vec<Lot> {
    let lots = speculation.lots().map(|(transfer, attempt, since, unspent)| Lot {
        transfer: transfer.clone(),
        attempt,
        unspent: unspent.face_value(),
        age_ms: (now - since).as_millis() as u64,
    });
    lots.collect()
}

fn debit(attempt: Attempt, posting: Posting, asset: Asset, receipt: Option<u64>) -> InstantDebit {
    let payee = posting.to.wallet().expect("only payments go instant");
    InstantDebit { attempt, payee, amount: posting.amount, asset, receipt }
}
