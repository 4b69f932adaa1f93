//! Requests to close a wallet. A refusal is logged too, so that no late copy of the request can succeed.

use std::time::{Duration, Instant};

use tollgate_ledger::{Books, Op, WalletId};
use tollgate_speculation::Speculation;
use tollgate_wire::{Refusal, Reply, Request};

use super::{ASKED_MAX, Admin, Subject};
use crate::{
    Context,
    budgets::Permit,
    commons::Commons,
    scheduler::{Cost, ITEM_COST},
    transfers::Transfers,
};

/// For how long a caller that has been told a wallet's count may confirm its closing before another outdated
/// closing raises the count again. Without that, two callers could each spoil the other's number for ever.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(1);

impl Admin {
    /// Proposes a closing or its refusal. Gives the answer if there is nothing to log.
    ///
    /// A closing that names no `version` is a client's first step. To be told the count does not end its request,
    /// so that is not logged.
    pub fn close(
        &mut self,
        cx: &Context,
        parts: (&mut Commons, &Transfers),
        permit: Permit,
        (id, version): (WalletId, Option<u64>),
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        let result = self.try_closing(cx, parts, permit, (id, version), cost);
        if result.as_ref().is_err_and(|it| *it != Refusal::Undecided) {
            self.forget_askings_about(Subject::Wallet(id));
        }
        result
    }

    fn try_closing(
        &mut self,
        cx: &Context,
        (commons, transfers): (&mut Commons, &Transfers),
        permit: Permit,
        (id, version): (WalletId, Option<u64>),
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        let Commons { speculation, peers, .. } = &*commons;
        let exists = cx.books.wallet(id).is_some();
        if exists && is_closed(cx.books, speculation, id)? {
            return Ok(Some(Reply::Done));
        }
        transfers.check_load(cx, commons)?;
        *cost += closing_cost(cx.books);
        if transfers.has_line(id) || !speculation.is_closable(cx.books, peers, id) {
            let refusal = if exists { Refusal::NotEmpty } else { Refusal::NotFound };
            self.refuse_closing(commons, permit, id, Some(refusal));
            return Ok(None);
        }
        if self.refused_closings.iter().any(|&(_, wallet, _)| wallet == id) {
            return Err(Refusal::Undecided);
        }
        let present = cx.books.close_version(id);
        if version.unwrap_or(0) != present {
            if self.is_awaiting_confirmation(cx.now, id) {
                return Err(Refusal::Undecided);
            } else if version.is_none() {
                return Err(Refusal::StaleClose(present));
            }
            self.refuse_closing(commons, permit, id, None);
            return Ok(None);
        }
        self.admit_change(cx.now, permit.caller.session, Subject::Wallet(id), Request::Close(id))?;
        commons.act_for(cx.now, permit.caller);
        if !commons.speculate(cx.now, |it, peers| it.close(cx.books, peers, id)) {
            return Err(Refusal::NotEmpty);
        }
        commons.proposer.mark_urgent();
        self.begin(permit, None);
        Ok(None)
    }

    /// Without a `refusal`, the caller is to be told the new count.
    fn refuse_closing(
        &mut self,
        commons: &mut Commons,
        permit: Permit,
        id: WalletId,
        refusal: Option<Refusal>,
    ) {
        commons.proposer.push_urgent(Op::RefuseClose(id));
        self.refused_closings.push_back((permit, id, refusal));
    }

    pub fn finish_refusal(&mut self, cx: &mut Context) {
        let (permit, id, refusal) = self.refused_closings.pop_front().expect("it was proposed");
        let refusal = refusal.unwrap_or_else(|| {
            if self.told_counts.len() == ASKED_MAX {
                self.told_counts.pop_front();
            }
            self.told_counts.push_back((cx.now, id));
            Refusal::StaleClose(cx.books.close_version(id))
        });
        cx.answer(permit.caller, Err(refusal));
    }

    fn is_awaiting_confirmation(&self, now: Instant, id: WalletId) -> bool {
        self.told_counts.iter().any(|&(at, wallet)| wallet == id && now < at + TIME_TO_CONFIRM)
    }
}

/// Whether a wallet that a client wants closed or frozen is closed already.
pub(crate) fn is_closed(
    books: &Books,
    speculation: &Speculation,
    id: WalletId,
) -> Result<bool, Refusal> {
    match books.wallet(id) {
        None => Err(Refusal::NotFound),
        Some(_) if speculation.is_closing(id) => Err(Refusal::Undecided),
        Some(wallet) => Ok(wallet.closed),
    }
}

/// Before a wallet is closed, all of escrow is searched for money that could still come back to it.
fn closing_cost(books: &Books) -> Cost {
    ITEM_COST * (0..books.shards()).map(|peer| books.channel(peer).outbox.len()).sum::<usize>()
}
