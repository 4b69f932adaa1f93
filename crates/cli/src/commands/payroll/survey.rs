//! Finds out what has become of each row, and whether the others can be paid. It changes nothing.

use std::{cell::RefCell, collections::HashMap};

use anyhow::{Context, Result};
use tollgate_client::{Client, Effect, Error, Outcome};
use tollgate_ledger::{Reason, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::{Balance, Refusal};

use super::{Payroll, Row, State, Terms, for_each, keys, patiently};
use crate::{exit::NoVerdict, output::warn};

impl Payroll {
    /// Says whether every row that is due can be sent.
    pub(super) async fn survey(&mut self, client: &Client, terms: &Terms) -> Result<bool> {
        self.find_rows(client).await?;
        while !self.compare_with_histories(client, terms).await? {
            self.find_rows(client).await?;
        }
        self.mark_undated(client).await?;
        self.check_keys_differ();
        self.is_surveyed = true;
        self.check_wallets(client).await?;
        Ok(!self.rows.iter().any(Row::stops_all))
    }

    async fn find_rows(&mut self, client: &Client) -> Result<()> {
        // The holds come first, so that each has no less than the rows that are found due.
        self.find_holds(client).await?;
        self.search_histories(client).await;
        // A row of a named payroll is only ever sent under one of its holds.
        let may_be_sent =
            |row: &Row| self.name.is_none() || self.payers[&row.payer()].granted_at_ms.is_some();
        let rows = self.rows.iter_mut().filter(|row| row.is_due() && may_be_sent(row));
        for_each("checking", rows, async |row| match row.find(client).await {
            Err(error) if is_undated(&error) && self.payers[&row.payer()].is_undated => Ok(()),
            result => result,
        })
        .await
    }

    /// A retention refuses undated keys long before it forgets them. Until then, such a payroll's holds are found.
    async fn find_holds(&mut self, client: &Client) -> Result<()> {
        for_each("finding holds", self.payers.values_mut(), async |it| it.find_holds(client).await)
            .await?;
        if self.payers.values().any(|it| it.is_undated && it.series.is_empty()) {
            return Err(Refusal::UndatedKey).context(
                "if this payroll has ever run, take its paid rows out before you change its keys, or they are paid again",
            );
        }
        Ok(())
    }

    async fn mark_undated(&mut self, client: &Client) -> Result<()> {
        if self.payers.values().any(|it| it.is_undated) {
            // A shard forgets all undated keys at once, so no row was forgotten if its hold is still there.
            self.find_holds(client).await?;
            let rows = self
                .rows
                .iter_mut()
                .filter(|row| row.is_due() && self.payers[&row.payer()].is_undated);
            rows.for_each(|row| row.state = State::Undated);
        }
        Ok(())
    }

    /// Two rows that came to the same key would both take one payment for their own.
    fn check_keys_differ(&mut self) {
        let mut derived = HashMap::new();
        for (place, row) in self.rows.iter().enumerate() {
            let keys = (1..=row.failed).map(|failed| keys::of_try(&row.payment.id.key, failed));
            derived.extend(keys.map(|key| (TransferId { wallet: row.payer(), key }, place)));
        }
        let owners = self.rows.iter().filter(|row| !row.stops_all());
        let taken = owners.filter_map(|row| Some((*derived.get(&row.payment.id)?, row.number)));
        for (place, owner) in Vec::from_iter(taken) {
            self.rows[place].state = State::KeyTaken(owner);
        }
    }

    async fn check_wallets(&mut self, client: &Client) -> Result<()> {
        let rows = Vec::from_iter(self.rows.iter_mut().filter(|row| row.is_due()));
        let mut wallets = Vec::from_iter(rows.iter().map(|row| row.payee()));
        wallets.extend(self.payers.keys());
        wallets.sort_unstable();
        wallets.dedup();
        let found = readable(client, &wallets).await.context("cannot check the payees")?;
        if found.len() < wallets.len() {
            warn("this token cannot read some payees, so those are not checked beforehand");
        }
        for payer in self.payers.values() {
            if let (Some(named), Some(Some(wallet))) = (&payer.asset, found.get(&payer.wallet)) {
                named.check(payer.wallet, wallet.asset)?;
            }
        }
        for row in rows {
            let Some(payee) = found.get(&row.payee()) else { continue };
            let reason = match (found.get(&row.payer()), payee) {
                (_, None) => Reason::UnknownPayee,
                (_, Some(payee)) if payee.closed => Reason::PayeeClosed,
                (Some(Some(payer)), Some(payee)) if payer.asset != payee.asset => {
                    Reason::AssetMismatch
                }
                _ => {
                    row.is_payee_checked = true;
                    continue;
                }
            };
            // Such a row can no longer be taken out of the file, so it must not stop the others.
            let is_fixed = row.is_repeat && self.payers[&row.payer()].has_paid();
            row.is_payee_checked = false;
            if !is_fixed {
                row.state = State::Unpayable(reason);
            }
        }
        Ok(())
    }
}

/// Those of the `wallets` that the token may read, each with its balance unless it was never opened.
async fn readable(
    client: &Client,
    wallets: &[WalletId],
) -> Result<HashMap<WalletId, Option<Balance>>> {
    let is_out_of_range = |error: &Error| matches!(error.refusal(), Some(Refusal::OutOfRange(_)));
    match client.balances(wallets.iter().copied()).await {
        Err(error) if is_out_of_range(&error) => {}
        all => return Ok(wallets.iter().copied().zip(all.map_err(without_effect)?).collect()),
    }
    let found = RefCell::new(HashMap::new());
    for_each("checking payees", wallets.iter(), async |&id| {
        match patiently(client, async || client.balance(id).await).await {
            Err(error) if is_out_of_range(&error) => {}
            balance => _ = found.borrow_mut().insert(id, balance.map_err(without_effect)?),
        }
        Ok(())
    })
    .await?;
    Ok(found.into_inner())
}

impl Row {
    /// Goes through its keys, up to one that has paid or is unused.
    pub(super) async fn find(&mut self, client: &Client) -> Result<()> {
        while let Some(Outcome { transfer, mut status, .. }) = look_up(client, self.id()).await? {
            // Its run may not have checked its payee, so a debit is not enough at any tier. If that
            // payee's shard is down it stays debited, and the other rows go on.
            if !status.satisfies(Tier::Safe)
                && let Ok(later) = client.lookup(self.id(), None, Tier::Safe).await
            {
                status = later.status;
            }
            if transfer.legs().is_empty() && status.reason().is_some() {
                self.failed += 1;
                self.was_cancelled = status.reason() == Some(Reason::Cancelled);
                continue;
            }
            self.note_earlier(transfer, status);
            break;
        }
        Ok(())
    }

    /// Its present key has paid this transfer.
    pub(super) fn note_earlier(&mut self, transfer: Transfer, status: Status) {
        let gist = |it: &Transfer| (it.kind, it.amount, it.reference().cloned());
        self.paid_from = transfer.capture().map(|it| it.hold.clone());
        let is_same = gist(&transfer) == gist(&self.payment);
        self.state =
            if is_same { State::Earlier(status) } else { State::Conflict(transfer.into()) };
    }
}

/// The committed outcome of an ID, unless it is unused.
pub(super) async fn look_up(client: &Client, id: TransferId) -> Result<Option<Outcome>> {
    match patiently(client, async || client.lookup(id.clone(), None, Tier::Fast).await).await {
        Ok(outcome) => Ok(Some(outcome)),
        Err(error) => match error.refusal() {
            Some(Refusal::NotFound) => Ok(None),
            Some(Refusal::Expired) if id.key.date_ms() == 0 => Err(Refusal::UndatedKey.into()),
            _ => Err(without_effect(error)).context(NoVerdict(id)),
        },
    }
}

/// The same for a hold that is named after another file's key, which may have expired.
pub(super) async fn look_up_former_hold(
    client: &Client,
    id: TransferId,
) -> Result<Option<Outcome>> {
    match look_up(client, id).await {
        Err(error) if is_undated(&error) || refusal(&error) == Some(&Refusal::Expired) => Ok(None),
        result => result,
    }
}

pub(super) fn refusal(error: &anyhow::Error) -> Option<&Refusal> {
    error.downcast_ref().and_then(Error::refusal)
}

/// Whether [`look_up`] has failed because a retention refuses the key for its lack of a date.
pub(super) fn is_undated(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&Refusal::UndatedKey)
}

/// A read changes nothing, even if its answer is lost.
pub(super) fn without_effect(error: Error) -> Error {
    Error { effect: Effect::None, ..error }
}
