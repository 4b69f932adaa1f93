//! Compares a file with its payers' histories, to find what a correction has cut off from its keys.
//!
//! A hold that is found so is taken over. A payment that is found so makes a row *ambiguous*: the ledger
//! cannot tell whether the row is that payment or another, so the user must.

use std::{
    cell::{Cell, RefCell},
    collections::{HashMap, HashSet},
    pin::pin,
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tollgate_client::Client;
use tollgate_ledger::{Fact, Key, Period, Step, Transfer, TransferId};
use tollgate_wire::{Order, StatementQuery};

use super::{
    Payer, Payroll, Row, State, Terms, for_each, keys,
    recent::Recent,
    rivals::Watch,
    survey::{look_up, without_effect},
    tries::Tries,
};

impl Payroll {
    /// Says whether the survey has seen every hold. If not, it must begin again.
    pub(super) async fn compare_with_histories(
        &mut self,
        client: &Client,
        terms: &Terms,
    ) -> Result<bool> {
        let is_named = self.name.is_some();
        let has_work = self.rows.iter().any(Row::is_due);
        let seeks_ambiguous = !terms.pays_ambiguous && has_work;
        let watches = RefCell::new(Vec::new());
        let mut by_payer = HashMap::<_, Vec<_>>::new();
        for row in &mut self.rows {
            by_payer.entry(row.payer()).or_default().push(row);
        }
        let payers = self.payers.iter_mut().filter_map(|(id, it)| Some((it, by_payer.remove(id)?)));
        let (removed, is_whole) = (RefCell::new(Vec::new()), Cell::new(true));
        for_each("comparing", payers, async |(payer, mut rows)| {
            let due = HashSet::from_iter(rows.iter().filter(|it| it.is_due()).map(|it| it.payee()));
            let mut recent = Recent::default();
            if has_work {
                recent =
                    Recent::read(client, payer.wallet, &due, rows.len(), seeks_ambiguous).await?;
            }
            if payer.finds_holds_beyond_a_gap(&recent) {
                is_whole.set(false);
                return Ok(());
            }
            watches.borrow_mut().push(Watch::new(payer.wallet, &recent));
            find_later_tries(client, &mut rows, &recent).await?;
            payer.choose_hold(client, &rows, &recent).await?;
            if seeks_ambiguous {
                mark_keyed_the_other_way(&mut rows, &recent, is_named);
                mark_rekeyed(client, &mut rows).await?;
            }
            if seeks_ambiguous && let Some(name) = &self.name {
                let found = removed_payments(client, name, payer, &rows).await?;
                removed.borrow_mut().extend(found);
            }
            Ok(())
        })
        .await
        .context("cannot compare the file with earlier payments")?;
        if !is_whole.get() {
            return Ok(false);
        }
        self.watches = watches.into_inner();
        self.mark_corrected(&removed.into_inner());
        if seeks_ambiguous {
            self.mark_paid_by_another(client).await?;
        }
        Ok(true)
    }

    /// Any due row may be the correction of a paid row that has left the file. If each of those has
    /// rows with its amount, only they are named.
    pub(super) fn mark_corrected(&mut self, removed: &[Transfer]) {
        let due = Vec::from_iter(self.rows.iter_mut().filter(|row| row.is_due()));
        let amounts = HashSet::<_>::from_iter(due.iter().map(|row| row.payment.amount));
        let unmatched = removed.iter().find(|it| !amounts.contains(&it.amount));
        let by_amount = HashMap::<_, _>::from_iter(removed.iter().map(|it| (it.amount, it)));
        for row in due {
            if let Some(payment) = by_amount.get(&row.payment.amount).copied().or(unmatched) {
                row.state = State::Ambiguous(payment.clone().into());
            }
        }
    }
}

/// The recovery after a restore brings back a row's payment, but not the failures before it. So a row
/// can be paid although an earlier key of its series is unused.
async fn find_later_tries(client: &Client, rows: &mut [&mut Row], recent: &Recent) -> Result<()> {
    if recent.payments.is_empty() {
        return Ok(());
    }
    let known =
        HashSet::<_>::from_iter(rows.iter().filter(|row| !row.is_due()).map(|row| row.id()));
    let tries = Tries::among(recent.payments.iter().filter(|it| !known.contains(&it.id)));
    let found = rows.iter_mut().filter(|row| row.is_due()).filter_map(|row| {
        row.failed = tries.find(row, row.failed)?.0;
        Some(row)
    });
    for_each("checking", found, async |row| row.find(client).await).await
}

/// Marks each row whose amount its payee last got from a payroll with `--key` where this one has a
/// `key` column, or the reverse.
fn mark_keyed_the_other_way(rows: &mut [&mut Row], recent: &Recent, is_named: bool) {
    let (mut latest, mut by_hold) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    for payment in &recent.payments {
        let Some(hold) = payment.capture().map(|it| &it.hold) else { continue };
        if recent.labels.contains_key(hold) {
            latest.entry((payment.payee(), payment.amount)).or_insert((payment, hold));
            by_hold.entry(hold).or_default().push(&payment.id.key);
        }
    }
    by_hold.retain(|hold, paid| {
        let label = &recent.labels[*hold];
        let was_named = label.is_named() || !label.is_keyed() && keys::look_named(hold, paid);
        was_named != is_named
    });
    for row in rows.iter_mut().filter(|row| row.is_due()) {
        if let Some(&(payment, hold)) = latest.get(&(row.payment.payee(), row.payment.amount))
            && by_hold.contains_key(hold)
        {
            row.state = State::Ambiguous(payment.clone().into());
        }
    }
}

/// Marks each row that its owner may have paid under another key. That is what a key is cancelled for,
/// and a key that a spreadsheet could rewrite may have paid before it was given its prefix.
async fn mark_rekeyed(client: &Client, rows: &mut [&mut Row]) -> Result<()> {
    for_each("checking", rows.iter_mut().filter(|row| row.is_due()), async |row| {
        if row.was_cancelled {
            row.state = State::Cancelled;
        } else if let Some(former) = keys::before_prefix(&row.payment.id.key) {
            for failed in 0.. {
                let id = TransferId { wallet: row.payer(), key: keys::of_try(&former, failed) };
                let Some(outcome) = look_up(client, id).await? else { break };
                if outcome.status.reason().is_none() {
                    if outcome.transfer.payee() == row.payment.payee() {
                        row.state = State::Ambiguous(outcome.transfer.into());
                    }
                    break;
                }
            }
        }
        Ok(())
    })
    .await
}

/// What a named payroll has paid to payees that are no longer in the file.
pub(super) async fn removed_payments(
    client: &Client,
    name: &Key,
    payer: &Payer,
    rows: &[&mut Row],
) -> Result<Vec<Transfer>> {
    let Some(from_ms) = payer.granted_at_ms else { return Ok(Vec::new()) };
    let payees = HashSet::<_>::from_iter(rows.iter().map(|row| row.payee()));
    let mut unseen: u128 = payer.captured.values().map(|it| u128::from(it.0)).sum();
    let period = Period { from_ms: Some(from_ms), to_ms: None };
    let mut pages =
        pin!(client.statement_pages(StatementQuery::new(payer.wallet, period, Order::Oldest)));
    let mut debits = Vec::new();
    // A recovery makes a plain payment of a capture whose hold has expired.
    while (unseen > 0 || payer.has_expired)
        && let Some(page) = pages.try_next().await.map_err(without_effect)?
    {
        for line in page.lines {
            if let Fact::Transfer { transfer, step: Step::Completed | Step::Debited(_), .. } =
                line.event.fact
                && transfer.id.wallet == payer.wallet
                && let Some(payee) = transfer.payee()
            {
                let is_captured =
                    transfer.capture().is_some_and(|it| payer.captured.contains_key(&it.hold));
                if is_captured {
                    unseen = unseen.saturating_sub(transfer.amount.0.into());
                }
                let is_recovered =
                    || payer.has_expired && keys::is_of_row(name, payee, &transfer.id.key);
                if !payees.contains(&payee) && (is_captured || is_recovered()) {
                    debits.push(transfer);
                }
            }
        }
    }
    let paid = RefCell::new(Vec::new());
    for_each("checking", debits.into_iter(), async |debit| {
        let outcome = look_up(client, debit.id.clone()).await?;
        let has_come_back = outcome.is_some_and(|it| it.status.reason().is_some());
        if !has_come_back {
            paid.borrow_mut().push(debit);
        }
        Ok(())
    })
    .await?;
    Ok(paid.into_inner())
}
