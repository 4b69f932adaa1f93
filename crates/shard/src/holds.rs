//! Requests to void a hold, from their proposal until they commit, and lists of holds.
//!
//! Authorisations and captures are transfers, and take the way of any other.

use std::{collections::BTreeMap, ops::RangeInclusive};

use tollgate_ledger::{Expiry, Fact, Hold, HoldState, Status, Transfer, TransferId, WalletId};
use tollgate_wire::{Answer, Refusal, Reply};

use crate::{
    Caller, Context,
    budgets::Permit,
    commons::Commons,
    scheduler::{Cost, ITEM_COST},
    transfers::Transfers,
};

/// How many of the latest events are searched for the end of a hold that has outlasted the retention.
const SEARCHED_MAX: u64 = 16_384;

#[derive(Default)]
pub(crate) struct HoldRequests {
    /// Those who have asked to void each hold whose end has been proposed.
    voids: BTreeMap<TransferId, Vec<Permit>>,
    /// The events that have ended such holds, and how far they have been searched for.
    late_ends: BTreeMap<TransferId, u64>,
    searched: u64,
}

impl HoldRequests {
    /// Proposes the end of a hold. Gives the answer if there is nothing to end.
    pub fn void(
        &mut self,
        cx: &mut Context,
        commons: &mut Commons,
        transfers: &mut Transfers,
        permit: Permit,
        id: TransferId,
    ) -> Result<Option<Reply>, Refusal> {
        if transfers.puts_off_void(cx.now, &id) {
            return Err(Refusal::Undecided);
        }
        commons.act_for(cx.now, permit.caller);
        if !commons.speculate(cx.now, |it, _| it.void(cx.books, &id)) {
            return match answer_idle_void(cx, transfers, &id) {
                Err(Refusal::Expired) => {
                    self.find_late_end(cx, &id).ok_or(Refusal::Expired).map(Some)
                }
                Err(Refusal::NotFound) => {
                    transfers.forestall_hold(cx, commons, permit.caller, id)?;
                    Err(Refusal::NotFound)
                }
                answer => answer.map(Some),
            };
        }
        self.voids.entry(id).or_default().push(permit);
        commons.proposer.mark_urgent();
        Ok(None)
    }

    /// An op that may have ended holds has just been applied. Its `events` say how. The archive's index would
    /// not lead to those if a hold has outlasted the retention.
    pub fn applied(&mut self, cx: &mut Context, events: RangeInclusive<u64>) {
        if self.voids.is_empty() {
            return;
        }
        for number in events {
            let Some((id, reply)) = read_end(cx, number) else { continue };
            for permit in self.voids.remove(&id).into_iter().flatten() {
                cx.answer(permit.caller, Ok(reply.clone()));
            }
        }
    }

    /// The end of a hold whose ID has expired, if that is recent. The void that asks may have caused it,
    /// and lost its answer with a leader.
    fn find_late_end(&mut self, cx: &Context, id: &TransferId) -> Option<Reply> {
        let (last, horizon) = (cx.books.last_event(), cx.books.horizon());
        let before = last.saturating_sub(SEARCHED_MAX).max(horizon.forgotten());
        if self.late_ends.len() as u64 > 2 * SEARCHED_MAX {
            self.late_ends.retain(|_, number| *number > before);
        }
        self.searched = self.searched.max(before);
        while self.searched < last {
            let events = cx.archive.read(self.searched + 1, (last - self.searched) as usize);
            events.first()?;
            for event in events {
                self.searched += 1;
                if let Fact::Transfer { transfer, step, .. } = event.fact
                    && step.release().is_some()
                {
                    self.late_ends.insert(transfer.id, self.searched);
                }
            }
        }
        let number = self.late_ends.get(id).filter(|&&it| it > horizon.forgotten())?;
        Some(read_end(cx, *number)?.1)
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.voids.into_values().flatten().map(|permit| permit.caller)
    }
}

/// A page of up to `limit` of a wallet's active holds.
pub(crate) fn list(
    cx: &Context,
    wallet: WalletId,
    after: Option<Expiry>,
    limit: usize,
    cost: &mut Cost,
) -> Result<Reply, Refusal> {
    cx.books.wallet(wallet).ok_or(Refusal::NotFound)?;
    let mut holds = cx.books.holds_of(wallet, after);
    let page = Vec::from_iter(holds.by_ref().take(limit));
    *cost += ITEM_COST * page.len();
    let end = holds.next().and(page.last()).map(|it| it.expiry());
    let describe = |it: &Hold| {
        answer(cx, it.authorization.as_sent().into_owned(), Status::Completed, Some(it.into()))
    };
    Ok(Reply::Holds(page.into_iter().map(describe).collect(), end))
}

/// If the event with this number has ended a hold: its ID, and the answer to a void of it.
fn read_end(cx: &Context, number: u64) -> Option<(TransferId, Reply)> {
    let event = cx.archive.read(number, 1).pop()?;
    let Fact::Transfer { transfer, step, .. } = event.fact else { return None };
    let state = Some(step.release()?.into());
    let answer = answer(cx, transfer.as_sent().into_owned(), Status::Completed, state);
    Some((transfer.id, Reply::Answer(answer)))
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
        return transfers
            .key_rules()
            .check_unexpired(cx.books, cx.archive, id)
            .and(Err(Refusal::NotFound));
    };
    let state = (transfer.is_hold() && !transfer.is_unseen_hold())
        .then(|| cx.books.hold_state(id, cx.archive));
    state.map(|state| Reply::Answer(answer(cx, transfer, status, state))).ok_or(Refusal::NotFound)
}

fn answer(
    cx: &Context,
    authorization: Transfer,
    status: Status,
    state: Option<HoldState>,
) -> Answer {
    let asset = cx.books.asset_of(&authorization);
    let (transfer, hold) = (Some(Box::new(authorization)), state.map(Box::new));
    Answer { transfer, hold, asset, ..status.into() }
}
