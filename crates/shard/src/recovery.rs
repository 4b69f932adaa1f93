//! A leader's part in the recovery after a restore: it proposes recorded outcomes, and keeps escrow in doubt waiting.
//!
//! Speculation knows nothing of those outcomes. So they are proposed only while it has nothing tentative, and
//! until they have committed the leader accepts no other change, and no receipt.

use std::collections::{BTreeMap, VecDeque};

use tollgate_ledger::{Books, Fit, Receipt, Recovered, ShardId, Term};
use tollgate_wire::{RECOVERY_WORK_MAX, Refusal, Reply};

use crate::{
    Caller, Context,
    budgets::{Class, Permit},
    commons::Commons,
};

/// About how many receipts a reply lists, of all channels together.
const LISTED_MAX: usize = 1_024;

#[derive(Default)]
pub(crate) struct Recovery {
    /// The request whose op is uncommitted, and its answer.
    pending: Option<(Permit, Vec<Fit>)>,
    /// By source: receipts that wait, with the term that brought each. A channel keeps its order, so all
    /// wait behind one in doubt. None of these is empty.
    held: BTreeMap<ShardId, VecDeque<(Term, Receipt)>>,
    /// The receipts in doubt that need wait no longer, and whether each is known to have been credited. The others
    /// end by how their payees stand. A later leader is told again.
    freed: BTreeMap<(ShardId, u64), bool>,
}

impl Recovery {
    /// Whether outcomes are being committed.
    #[inline]
    pub fn is_committing(&self) -> bool {
        self.pending.is_some()
    }

    pub fn is_holding(&self, source: ShardId) -> bool {
        self.held.contains_key(&source)
    }

    /// Gives a new receipt back if it can be credited now, and otherwise keeps it.
    #[inline]
    pub fn admit(
        &mut self,
        books: &Books,
        (source, term): (ShardId, Term),
        receipt: Receipt,
    ) -> Option<Receipt> {
        if self.is_holding(source) || self.must_wait(books, source, &receipt) {
            self.held.entry(source).or_default().push_back((term, receipt));
            return None;
        }
        Some(self.labelled(source, receipt))
    }

    /// Only the leader has been told that a receipt in doubt was credited, so its op must say so.
    #[inline]
    fn labelled(&self, source: ShardId, mut receipt: Receipt) -> Receipt {
        if receipt.is_in_doubt() && self.freed.get(&(source, receipt.head.sequence)) == Some(&true)
        {
            receipt.mark_recovered();
        }
        receipt
    }

    #[inline]
    fn must_wait(&self, books: &Books, source: ShardId, receipt: &Receipt) -> bool {
        self.pending.is_some()
            || (receipt.is_in_doubt()
                && books.is_recovering()
                && books.known_return(source, receipt).is_none()
                && !self.freed.contains_key(&(source, receipt.head.sequence)))
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.pending.into_iter().map(|(permit, _)| permit.caller)
    }
}

impl Commons {
    /// Proposes those of `outcomes` that fit. The op is logged even if none does, since the answer may rest on
    /// the ops ahead of it.
    pub fn recover(
        &mut self,
        cx: &Context,
        caller: Caller,
        outcomes: Vec<(Recovered, bool)>,
    ) -> Result<(), Refusal> {
        if outcomes.iter().map(|(it, _)| it.work().max(1)).sum::<usize>() > RECOVERY_WORK_MAX {
            return Err(Refusal::Invalid("too many outcomes for one request".into()));
        }
        if self.speculation.exposure().count > 0 {
            return Err(Refusal::Undecided);
        }
        let permit = self.budgets.admit(caller, Class::Admin, 0)?;
        // A steady flow of these requests must not keep receipts out.
        self.release_receipts(cx);
        self.act_for(cx.now, caller);
        let freed = Vec::from_iter(outcomes.iter().filter_map(|(it, _)| it.frees()));
        let rehearsed = cx.books.rehearse(self.proposer.uncommitted(), outcomes, cx.archive);
        let (op, fits) = rehearsed.map_err(|why| Refusal::Invalid(why.to_string()))?;
        self.recovery.freed.extend(freed);
        self.recovery.pending = Some((permit, fits));
        self.proposer.push_urgent(op);
        Ok(())
    }

    /// That op has been applied.
    pub fn recovered(&mut self, cx: &mut Context) {
        let (permit, fits) = self.recovery.pending.take().expect("it was asked for");
        let (books, mut reply) = (cx.books, tollgate_wire::Recovery { fits, ..Default::default() });
        reply.restored_through = books.last_restored_event();
        let share = LISTED_MAX.div_ceil(books.shards().into());
        for peer in self.peers.ids().filter(|&peer| !books.channel(peer).outbox.is_empty()) {
            self.peers.get_mut(peer).send_written(cx);
            let receipts = books.channel(peer).outbox.iter().map(|it| &it.receipt);
            reply.in_doubt += receipts.clone().filter(|it| it.is_in_doubt()).count() as u64;
            reply.escrow.push(receipts.take(share).cloned().collect());
        }
        // Their source may not list them, since it drops no receipt while a return waits behind a doubt.
        let held = self.recovery.held.values().map(|it| it.iter().map(|(_, receipt)| receipt));
        let doubts =
            held.map(|it| Vec::from_iter(it.take(share).filter(|it| it.is_in_doubt()).cloned()));
        reply.escrow.extend(doubts.filter(|it| !it.is_empty()));
        cx.answer(permit.caller, Ok(Reply::Recovery(reply.into())));
    }

    /// Credits the receipts that need wait no longer.
    pub fn release_receipts(&mut self, cx: &Context) {
        if self.recovery.held.is_empty() {
            return;
        }
        for (source, mut receipts) in std::mem::take(&mut self.recovery.held) {
            while let Some((term, receipt)) =
                receipts.pop_front_if(|(_, it)| !self.recovery.must_wait(cx.books, source, it))
            {
                let receipt = self.recovery.labelled(source, receipt);
                self.recovery.freed.remove(&(source, receipt.head.sequence));
                self.speculate(cx.now, |it, _| {
                    it.credit(cx.now, cx.books, (source, term), receipt)
                });
                self.proposer.mark_urgent();
            }
            self.recovery.held.extend((!receipts.is_empty()).then_some((source, receipts)));
        }
    }
}
