//! The places of a batch's rows, which wait in their gateway after a [trial](Trial) has failed.
//!
//! A row that had a place while an earlier one had none would overtake that one. So each trial names the one before
//! it, and gets a place only if that one has one too or needs none. It also inherits that one's time, so the places
//! of a *chain* end together.

use std::{
    hash::BuildHasher,
    time::{Duration, Instant},
};

use foldhash::quality::FixedState;
use tollgate_ledger::{Transfer, TransferId};
use tollgate_speculation::Obstacle;
use tollgate_wire::{RETRY_AFTER, Refusal, Trial};

use super::{
    Admission,
    line::{Kept, Line},
    waiter::{Delay, Waiter},
};
use crate::{
    Session,
    budgets::{Budgets, Class},
    watcher::Submission,
};

/// Longer than a gateway holds a row. One that gives up earlier says so.
const CHAIN_LASTS: Duration = Duration::from_secs(5);
/// How many times `funds_wait_ms` a waiter behind such places may draw. No transfer waits over six times that.
const WAITS_DRAWN_MAX: u32 = 4;
/// About what a place holds, besides its transfer's details.
const PLACE_BYTES: usize = 256;

impl Admission {
    /// Makes a row that has arrived on trial the end of its chain, unless that is broken.
    pub fn link_row(&mut self, now: Instant, row: &Transfer, trial: Trial) {
        let inherited = match trial.previous() {
            Some(previous) => self.chains.remove(previous),
            None if trial == Trial::First => self.chains.remove(&row.id),
            None => {
                // Its time is what tells a chain from others.
                self.last_chain =
                    (now + CHAIN_LASTS).max(self.last_chain + Duration::from_nanos(1));
                Some(self.last_chain)
            }
        };
        match self.row_place(row).or(inherited).filter(|&until| now < until) {
            Some(until) => _ = self.chains.insert(row.id.clone(), until),
            None => self.break_chain(&row.id),
        }
    }

    /// Until when this row's place is kept if its trial fails. One that stands twice in its batch is tried again
    /// after its chain has gone on, and keeps the place that it has.
    pub(super) fn chain_ends(&mut self, row: &Transfer) -> Option<Instant> {
        self.row_place(row).or_else(|| self.chains.get(&row.id).copied())
    }

    /// A row is refused, and gets no place. Nor do those behind it, unless it can never be paid.
    pub fn refuse_row(&mut self, id: &TransferId, refusal: &Refusal) {
        if !matches!(refusal, Refusal::Expired | Refusal::UndatedKey | Refusal::Invalid(_)) {
            self.break_chain(id);
        }
    }

    /// No later row gets a place on the strength of this one.
    fn break_chain(&mut self, id: &TransferId) {
        self.chains.remove(id);
    }

    /// Gives a row whose trial has failed the last place in its line, unless it has one.
    pub fn place_row(&mut self, now: Instant, row: &Submission, budgets: &mut Budgets) {
        let Some(&until) = self.chains.get(&row.transfer.id) else { return };
        if self.kept_delay(&row.transfer).is_none() && !self.place(now, row, until, budgets) {
            self.break_chain(&row.transfer.id);
        }
    }

    /// Keeps the place of a payment that a doubling's pause has put off, as if it were a row. Its client resends
    /// it without telling its caller, so later ones must not pass it if the doubling is called off.
    pub fn place_paused(&mut self, now: Instant, payment: &Submission, budgets: &mut Budgets) {
        let lasts = if payment.trial().is_some() { CHAIN_LASTS } else { RETRY_AFTER };
        let (transfer, until) = (&payment.transfer, now + lasts);
        match self.lines.get_mut(&transfer.id.wallet).and_then(|line| line.kept(transfer)) {
            _ if transfer.payer().is_none() => {}
            Some(kept) => kept.until = kept.until.max(until),
            None => _ = self.place(now, payment, until, budgets),
        }
    }

    /// Keeps the last place in its line for a row, and says whether there was room for that.
    fn place(
        &mut self,
        now: Instant,
        row: &Submission,
        until: Instant,
        budgets: &mut Budgets,
    ) -> bool {
        let Submission { transfer, sender, .. } = row;
        let (wallet, bytes) = (transfer.id.wallet, PLACE_BYTES + transfer.details.heap_bytes());
        let Ok(permit) = budgets.admit_payment(sender.caller, wallet, Class::RowPlace, bytes)
        else {
            return false;
        };
        let line = self.lines.entry(wallet).or_insert_with(|| Line::new(now));
        line.keep(Kept::for_row(transfer, now, until, permit));
        self.schedule(wallet, until);
        true
    }

    /// Whether a waiter that other places hold up goes on waiting beyond `wait`, which is `funds_wait_ms`.
    ///
    /// Two batches can each hold up the other's funding with a row's place. One must give up well before the
    /// other, or both do, at every resend. So each line draws lots for how much longer its waiters wait. They
    /// share one draw, or a later one could outlast an earlier one and take its money.
    pub(super) fn outwaits_rows(
        &mut self,
        now: Instant,
        Waiter { submission, .. }: &Waiter,
        delay: Delay,
        wait: Duration,
    ) -> bool {
        let (id, since) = (&submission.transfer.id, submission.sender.since);
        let rows_until = self.line(id.wallet).rows_until;
        let lot = FixedState::default().hash_one((id.wallet, rows_until - self.began)) as u16;
        matches!(delay, Delay::Blocked(Obstacle::Turn | Obstacle::ReservedFunds))
            && since < rows_until
            && now < since + wait + wait * WAITS_DRAWN_MAX * u32::from(lot) / (1 << u16::BITS)
    }

    /// Ends the places of this row's chain, unless another `session` has sent the row since.
    pub fn withdraw_rows(&mut self, now: Instant, row: &Transfer, session: Session) {
        let kept = self.lines.get_mut(&row.id.wallet).and_then(|line| line.kept(row));
        let own = kept.filter(|it| it.is_for_row && it.permit.caller.session == session);
        if let Some(until) = own.map(|it| it.until) {
            self.line(row.id.wallet).drop_rows(|kept| kept.until == until);
            self.wake(now, row.id.wallet);
        }
    }

    /// Ends the place of a row whose ID has been taken in some other way, such as by a cancel.
    pub fn forget_row(&mut self, now: Instant, row: &Transfer) {
        if self.row_place(row).is_some() {
            self.line(row.id.wallet).drop_rows(|kept| kept.transfer.id == row.id);
            self.wake(now, row.id.wallet);
        }
    }

    /// When the place that is kept for this row ends.
    fn row_place(&mut self, row: &Transfer) -> Option<Instant> {
        let kept = self.lines.get_mut(&row.id.wallet)?.kept(row)?;
        kept.is_for_row.then_some(kept.until)
    }
}
