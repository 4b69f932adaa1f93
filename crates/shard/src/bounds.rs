//! Requests to change a wallet's floor or ceiling, from their arrival until they commit.

use std::collections::BTreeMap;

use tollgate_ledger::WalletId;
use tollgate_speculation::{DEPENDS_ON_MAX, Speculation};
use tollgate_wire::{BoundsChange, Refusal, Reply};

use crate::{
    Caller, Context, admin, budgets::Permit, commons::Commons, reads::read_balance,
    request::PATIENCE,
};

const SUPPLY_LIMIT: &str =
    "that overdraft and the money in existence would together pass the supply limit";

#[derive(Default)]
pub(crate) struct BoundsRequests(BTreeMap<WalletId, Permit>);

impl BoundsRequests {
    /// Proposes a change that names this `version`. Gives the answer if there is nothing to propose.
    pub fn serve(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        permit: Permit,
        (id, change, version): (WalletId, BoundsChange, u64),
    ) -> Result<Option<Reply>, Refusal> {
        if admin::is_closed(cx.books, &commons.speculation, id)? {
            return Ok(Some(reply(cx, &commons.speculation, id)));
        }
        if commons.speculation.is_bounding(id) || commons.speculation.is_freezing(id) {
            return Err(Refusal::Undecided);
        }
        let wallet = cx.books.wallet(id).ok_or(Refusal::NotFound)?;
        let (present, present_version) = cx.books.bounds(id, wallet);
        let bounds = change.applied_to(present);
        if bounds != present {
            if version != present_version && !planted::bug("bounds-without-version") {
                return Err(Refusal::StaleBounds(present_version));
            }
        } else if (1..present_version).contains(&version) {
            // The rise since it was read has stopped every earlier request. One that names 0 may be new, and
            // have left the number out, so it is counted.
            return Ok(Some(reply(cx, &commons.speculation, id)));
        }
        bounds.flaw().map_or(Ok(()), |flaw| Err(Refusal::Invalid(flaw.into())))?;
        commons.speculate(cx.now, |speculation, _| {
            let is_higher = bounds.min > present.min && !planted::bug("floor-without-draining");
            if is_higher && speculation.drain_for_freeze(id, cx.now + PATIENCE) {
                return Err(Refusal::Undecided);
            }
            let is_proposed =
                speculation.bound(cx.now, cx.books, (id, bounds), permit.caller.token);
            if is_proposed { Ok(()) } else { Err(Refusal::Invalid(SUPPLY_LIMIT.into())) }
        })?;
        self.0.insert(id, permit);
        commons.proposer.mark_urgent();
        Ok(None)
    }

    /// The change of this wallet's bounds has committed.
    pub fn applied(&mut self, cx: &mut Context, speculation: &Speculation, id: WalletId) {
        let permit = self.0.remove(&id).expect("it was asked for");
        let reply = reply(cx, speculation, id);
        cx.answer(permit.caller, Ok(reply));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_values().map(|permit| permit.caller)
    }
}

fn reply(cx: &Context, speculation: &Speculation, id: WalletId) -> Reply {
    Reply::Balances(vec![read_balance(cx.books, speculation, id, DEPENDS_ON_MAX)])
}
