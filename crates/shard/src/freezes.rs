//! Requests to freeze or unfreeze a wallet, from their proposal until they commit.

use std::collections::BTreeMap;

use tollgate_ledger::WalletId;
use tollgate_speculation::{DEPENDS_ON_MAX, Speculation};
use tollgate_wire::{Freeze, Refusal, Reply};

use crate::{
    Caller, Context, budgets::Permit, commons::Commons, reads::read_balance, request::PATIENCE,
};

/// Who has asked for each uncommitted freeze.
#[derive(Default)]
pub(crate) struct Freezes(BTreeMap<WalletId, Permit>);

impl Freezes {
    /// Proposes the change for a wallet that is open. Gives the answer if there is nothing to log.
    pub fn serve(
        &mut self,
        cx: &Context,
        commons: &mut Commons,
        permit: Permit,
        wallet: WalletId,
        freeze: Freeze,
    ) -> Result<Option<Reply>, Refusal> {
        if let Some(reply) = answer_repeated_freeze(cx, &commons.speculation, wallet, freeze) {
            return Ok(Some(reply));
        }
        commons.check_open()?;
        commons.speculate(cx.now, |it, _| prepare_freeze(cx, it, wallet, freeze))?;
        commons.speculate(cx.now, |it, _| it.freeze(wallet, freeze.frozen, permit.caller.token));
        self.0.insert(wallet, permit);
        commons.proposer.mark_urgent();
        Ok(None)
    }

    /// The wallet's freeze, or the end of it, has committed.
    pub fn applied(&mut self, cx: &mut Context, speculation: &Speculation, wallet: WalletId) {
        let permit = self.0.remove(&wallet).expect("it was asked for");
        let balance = read_balance(cx.books, speculation, wallet, DEPENDS_ON_MAX);
        cx.answer(permit.caller, Ok(Reply::Balances(vec![balance])));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.0.into_values().map(|permit| permit.caller)
    }
}

/// The answer to a request for the present state, if the wallet's count has risen since it was read.
///
/// That rise has stopped every earlier request. Counting this one too could only stop later ones.
pub(crate) fn answer_repeated_freeze(
    cx: &Context,
    speculation: &Speculation,
    wallet: WalletId,
    Freeze { frozen, version }: Freeze,
) -> Option<Reply> {
    // One that names 0 may be new, and have left the number out.
    let is_repeated = (1..cx.books.freeze_version(wallet)).contains(&version)
        && frozen == cx.books.is_frozen(wallet)
        && !speculation.is_freezing(wallet);
    is_repeated
        .then(|| Reply::Balances(vec![read_balance(cx.books, speculation, wallet, DEPENDS_ON_MAX)]))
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
    // A freeze that is waiting may well be the later request.
    if !frozen && version != present && speculation.is_draining(wallet) {
        return Err(Refusal::Undecided);
    }
    if frozen && speculation.drain_for_freeze(wallet, cx.now + PATIENCE) {
        return Err(Refusal::Undecided);
    }
    Ok(())
}
