//! Finds out what has become of each row, and whether the others can be paid. It changes nothing.

use anyhow::{Context, Result};
use tollgate_client::{Client, Effect, Error, Outcome};
use tollgate_ledger::{Reason, Status, Tier, Transfer, TransferId};
use tollgate_wire::Refusal;

use super::{Payroll, Row, State, for_each, patiently};
use crate::{exit::NoVerdict, output::warn};

impl Payroll {
    /// Says whether every row that is due can be sent.
    pub(super) async fn survey(&mut self, client: &Client, tier: Tier) -> Result<bool> {
        self.search_histories(client).await;
        // A row of a named payroll is only ever sent under one of its holds.
        let may_be_sent =
            |row: &Row| self.name.is_none() || self.payers[&row.payer()].granted_at_ms.is_some();
        let rows = self.rows.iter_mut().filter(|row| row.is_due() && may_be_sent(row));
        for_each("checking", rows, async |row| row.find(client, tier).await).await?;
        self.check_payees(client).await?;
        Ok(!self
            .rows
            .iter()
            .any(|row| matches!(row.state, State::Conflict(_) | State::Unpayable(_))))
    }

    async fn check_payees(&mut self, client: &Client) -> Result<()> {
        // Such a row can no longer be taken out of the file, so it must not stop the others.
        let is_fixed = |row: &Row| row.is_repeat && self.payers[&row.payer()].has_paid;
        let rows =
            Vec::from_iter(self.rows.iter_mut().filter(|row| row.is_due() && !is_fixed(row)));
        let mut wallets = Vec::from_iter(rows.iter().map(|row| row.payee()));
        wallets.extend(self.payers.keys());
        wallets.sort_unstable();
        wallets.dedup();
        let found = match client.balances(wallets.iter().copied()).await {
            Err(error) if matches!(error.refusal(), Some(Refusal::OutOfRange(_))) => {
                warn("this token cannot read the payees, so they are not checked beforehand");
                return Ok(());
            }
            found => found.map_err(without_effect).context("cannot check the payees")?,
        };
        let wallet = |id| found[wallets.partition_point(|&it| it < id)].as_ref();
        for row in rows {
            row.state = State::Unpayable(match (wallet(row.payer()), wallet(row.payee())) {
                (_, None) => Reason::UnknownPayee,
                (_, Some(payee)) if payee.closed => Reason::PayeeClosed,
                (Some(payer), Some(payee)) if payer.asset != payee.asset => Reason::AssetMismatch,
                _ => continue,
            });
        }
        Ok(())
    }
}

impl Row {
    /// Goes through its keys, up to one that has paid or is unused.
    async fn find(&mut self, client: &Client, tier: Tier) -> Result<()> {
        while let Some(Outcome { transfer, mut status, .. }) = look_up(client, self.id()).await? {
            // If its payee's shard is down it stays debited, and the other rows go on.
            if !status.satisfies(tier)
                && let Ok(later) = client.lookup(self.id(), None, tier).await
            {
                status = later.status;
            }
            if transfer.legs().is_empty() && status.reason().is_some() {
                self.failed += 1;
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

/// A read changes nothing, even if its answer is lost.
fn without_effect(error: Error) -> Error {
    Error { effect: Effect::None, ..error }
}
