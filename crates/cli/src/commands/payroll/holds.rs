//! Secures the money of all of a payroll's payers, and releases what is no longer needed.

use std::{
    cell::{Cell, OnceCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result};
use tollgate_client::Client;
use tollgate_ledger::{Amount, WalletId};

use super::{Payer, Payroll, Row, Secured, for_each};
use crate::output::warn;

impl Payroll {
    /// Holds the sum of each payer's due rows.
    pub(super) async fn secure(
        &mut self,
        client: &Client,
        lifetime: Duration,
        quiet: Duration,
    ) -> Result<Secured> {
        let mut sums = BTreeMap::<WalletId, Amount>::new();
        for row in self.rows.iter().filter(|row| row.is_due()) {
            let sum = sums.entry(row.payer()).or_default();
            let too_much =
                || format!("the rows of wallet {} add up to more than {}", row.payer(), u64::MAX);
            *sum = sum.checked_add(row.payment.amount).with_context(too_much)?;
        }
        // An earlier run may yet pay a due row from the hold of a payer that has none left.
        if !sums.is_empty() {
            for hold in self.payers.values().filter_map(Payer::active_hold) {
                sums.entry(hold.transfer.id.wallet).or_default();
            }
        }
        // Every request is seen through, so that no hold is granted unnoticed.
        let (failure, secured) = (OnceCell::new(), Cell::new(Secured::Held));
        let secure = async |(payer, sum): (&mut Payer, Amount)| {
            if failure.get().is_none() {
                match payer.secure(client, sum, lifetime, quiet).await {
                    Ok(Secured::Held) => {}
                    Ok(other) => secured.set(other),
                    Err(error) => _ = failure.set(error),
                }
            }
            Ok(())
        };
        let payers = self.payers.iter_mut().filter_map(|(id, it)| Some((it, *sums.get(id)?)));
        let (idle, mut first): (Vec<_>, Vec<_>) = payers.partition(|(_, sum)| sum.is_zero());
        // The first payer decides between runs that begin together, or each would win some.
        // Those without due rows come last, since version 17 may have to void their holds.
        let others = first.split_off(first.len().min(1));
        for payers in [first, others, idle] {
            if secured.get() == Secured::Held {
                for_each("holding", payers.into_iter(), &secure).await?;
            }
        }
        failure.into_inner().map_or(Ok(secured.get()), Err)
    }

    /// Ends its holds, so that a rival need not wait for them. What a payroll that has begun needs stays held.
    pub(super) async fn step_aside(&mut self, client: &Client) -> Result<()> {
        self.release_unused(client).await;
        for_each("holding", self.payers.values_mut(), async |it| it.park(client).await).await
    }

    /// For a run that stops. If it has sent no row, it voids its holds that took over none.
    pub(super) async fn release_unused(&mut self, client: &Client) {
        if !self.rows.iter().any(Row::is_sent) {
            let payers = self.payers.values_mut().filter(|it| it.has_first_hold());
            release(payers, async |it| it.void(client).await).await;
        }
    }

    /// Voids what is left of each hold that neither the next run nor another file may need.
    pub(super) async fn release_finished(&mut self, client: &Client) {
        let unfinished = self.rows.iter().filter(|row| row.state.needs_hold());
        let kept = BTreeSet::from_iter(unfinished.map(Row::payer));
        release(self.payers.values_mut().filter(|it| !kept.contains(&it.wallet)), async |payer| {
            if !payer.keeps_rest() {
                return payer.void(client).await;
            }
            payer.park(client).await?;
            if let Some(id) = payer.active_hold().map(|it| &it.transfer.id) {
                warn(format_args!("{id} still holds money for another file's rows"));
            }
            Ok(())
        })
        .await;
    }
}

async fn release(
    payers: impl Iterator<Item = &mut Payer>,
    end: impl AsyncFn(&mut Payer) -> Result<()>,
) {
    if let Err(error) = for_each("releasing", payers, end).await {
        warn(format_args!("some money may stay held until its hold expires: {error:#}"));
    }
}
