//! Requests to close a wallet. A refusal is logged too, so that no late copy of the request can succeed.

use tollgate_ledger::{Books, Op, WalletId};
use tollgate_speculation::Speculation;
use tollgate_wire::{Refusal, Reply, Request};

use super::{Admin, Subject};
use crate::{
    Context,
    budgets::Permit,
    commons::Commons,
    scheduler::{Cost, ITEM_COST},
    transfers::Transfers,
};

impl Admin {
    /// Proposes a closing or its refusal. Gives the answer if there is nothing to log.
    pub fn close(
        &mut self,
        cx: &Context,
        parts: (&mut Commons, &Transfers),
        permit: Permit,
        (id, version): (WalletId, u64),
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
        (id, version): (WalletId, u64),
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
            commons.proposer.push_urgent(Op::RefuseClose(id));
            self.refused_closings.push_back((permit, id, refusal));
            return Ok(None);
        }
        self.check_close_version(cx.books, id, version)?;
        self.admit_change(cx.now, permit.caller.session, Subject::Wallet(id), Request::Close(id))?;
        commons.act_for(cx.now, permit.caller);
        if !commons.speculate(cx.now, |it, peers| it.close(cx.books, peers, id)) {
            return Err(Refusal::NotEmpty);
        }
        commons.proposer.mark_urgent();
        self.begin(permit, None);
        Ok(None)
    }

    pub fn finish_refusal(&mut self, cx: &mut Context) {
        let (permit, _, refusal) = self.refused_closings.pop_front().expect("it was proposed");
        cx.answer(permit.caller, Err(refusal));
    }

    /// Fails unless a closing that names `version` was made after the wallet's last one was refused.
    fn check_close_version(
        &self,
        books: &Books,
        id: WalletId,
        version: u64,
    ) -> Result<(), Refusal> {
        if self.refused_closings.iter().any(|&(_, wallet, _)| wallet == id) {
            return Err(Refusal::Undecided);
        }
        let present = books.close_version(id);
        if version == present { Ok(()) } else { Err(Refusal::StaleClose(present)) }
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
