//! Requests to void a hold or to freeze a wallet, from their proposal until they commit.
//!
//! Authorisations and captures are transfers, and take the way of any other.

use std::{collections::BTreeMap, time::Instant};

use tollgate_ledger::{Fact, HoldState, Status, Transfer, TransferId, WalletId};
use tollgate_speculation::{DEPENDS_ON_MAX, Speculation};
use tollgate_wire::{Answer, Freeze, Refusal, Reply};

use crate::{
    Caller, Context, budgets::Permit, commons::Commons, reads::read_balance, request::PATIENCE,
    transfers::Transfers,
};

#[derive(Default)]
pub(crate) struct HoldRequests {
    /// Those who have asked to void each hold whose end has been proposed.
    voids: BTreeMap<TransferId, Vec<Permit>>,
    freezes: BTreeMap<WalletId, Permit>,
}

impl HoldRequests {
    /// Proposes the end of a hold. Gives the answer if there is nothing to end.
    pub fn void(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        transfers: &Transfers,
        permit: Permit,
        id: TransferId,
    ) -> Result<Option<Reply>, Refusal> {
        commons.act_for(cx.now, permit.caller);
        if !commons.speculation.void(cx.books, &id) {
            return answer_idle_void(cx, transfers, &id).map(Some);
        }
        self.voids.entry(id).or_default().push(permit);
        commons.collect_urgent(cx.now);
        Ok(None)
    }

    /// An op on a hold has just been applied. If it has ended the hold, its last event says how, or in a
    /// takeover the one before. The archive's index would not lead to that if the hold has outlasted
    /// the retention.
    pub fn applied(&mut self, cx: &mut Context) {
        if self.voids.is_empty() {
            return;
        }
        let last = cx.books.last_event();
        for number in [last - 1, last] {
            let fact = cx.archive.read(number, 1).pop().map(|event| event.fact);
            let Some(Fact::Transfer { transfer, step, .. }) = fact else { continue };
            let Some(release) = step.release() else { continue };
            for permit in self.voids.remove(&transfer.id).into_iter().flatten() {
                let reply = reply(
                    cx,
                    transfer.as_sent().into_owned(),
                    Status::Completed,
                    Some(release.into()),
                );
                cx.answer(permit.caller, Ok(reply));
            }
        }
    }

    pub fn freeze(
        &mut self,
        now: Instant,
        commons: &mut Commons,
        permit: Permit,
        wallet: WalletId,
        frozen: bool,
    ) {
        commons.speculation.freeze(wallet, frozen, permit.caller.token);
        self.freezes.insert(wallet, permit);
        commons.collect_urgent(now);
    }

    /// The wallet's freeze, or the end of it, has committed.
    pub fn frozen(&mut self, cx: &mut Context, speculation: &Speculation, wallet: WalletId) {
        let permit = self.freezes.remove(&wallet).expect("it was asked for");
        let balance = read_balance(cx.books, speculation, wallet, DEPENDS_ON_MAX);
        cx.answer(permit.caller, Ok(Reply::Balances(vec![balance])));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        let permits = self.voids.into_values().flatten().chain(self.freezes.into_values());
        permits.map(|permit| permit.caller)
    }
}

/// Fails unless a freeze or an unfreeze of this open wallet can be proposed now.
pub(crate) fn prepare_freeze(
    cx: &Context,
    speculation: &mut Speculation,
    wallet: WalletId,
    Freeze { frozen, version }: Freeze,
) -> Result<(), Refusal> {
    if speculation.is_freezing(wallet) {
        return Err(Refusal::Undecided);
    }
    // A request for the present state undoes nothing, so a resend succeeds. It is still logged and
    // counted, which stops any opposite request that is on its way.
    let present = cx.books.freeze_version(wallet);
    if version != present && frozen != cx.books.is_frozen(wallet) {
        return Err(Refusal::StaleFreeze(present));
    }
    if frozen && speculation.drain_for_freeze(wallet, cx.now + PATIENCE) {
        return Err(Refusal::Undecided);
    }
    Ok(())
}

/// The answer to a void that has found nothing to end.
fn answer_idle_void(
    cx: &Context,
    transfers: &Transfers,
    id: &TransferId,
) -> Result<Reply, Refusal> {
    let Some((transfer, status, _)) = cx.books.outcome(id, cx.archive) else {
        if transfers.contains(id) {
            return Err(Refusal::Undecided);
        }
        return transfers.key_rules().check_unexpired(cx.books, id).and(Err(Refusal::NotFound));
    };
    let state = transfer.is_hold().then(|| cx.books.hold_state(id, cx.archive));
    state.map(|state| reply(cx, transfer, status, state)).ok_or(Refusal::NotFound)
}

fn reply(cx: &Context, authorization: Transfer, status: Status, state: Option<HoldState>) -> Reply {
    let asset = cx.books.asset_of(&authorization);
    let (transfer, hold) = (Some(Box::new(authorization)), state.map(Box::new));
    Reply::Answer(Answer { transfer, hold, asset, ..status.into() })
}
