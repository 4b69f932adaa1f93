//! Secures the money of all of a payroll's payers, and releases what is no longer needed.

use std::{
    cell::{Cell, OnceCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result};
use tollgate_client::Client;
use tollgate_ledger::{Amount, WalletId};

use super::{Payer, Payroll, Row, Secured, for_each, payer::remaining};
use crate::output::warn;

impl Payroll {
    /// Holds the sum of each payer's due rows. If it cannot, it leaves held only what a payroll that
    /// has begun needs.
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
                sums.entry(hold.transfer.id.wallet).or_insert(remaining(hold));
            }
        }
        for payer in self.payers.values() {
            if let Some((rest, _)) = payer.to_restore {
                sums.entry(payer.wallet).or_insert(rest);
            }
        }
        // Every request is seen through, so that no hold is granted unnoticed.
        let (failure, secured) = (OnceCell::new(), Cell::new(Secured::Held));
        let secure = async |(payer, sum): (&mut Payer, Amount)| {
            if failure.get().is_none() {
                match payer.secure(client, sum, lifetime, quiet).await {
                    Ok(Secured::Held) => {}
                    Ok(Secured::SurveyAgain) => secured.set(Secured::SurveyAgain),
                    Err(error) => _ = failure.set(error),
                }
            }
            Ok(())
        };
        let mut payers = self.payers.iter_mut().filter_map(|(id, it)| Some((it, *sums.get(id)?)));
        // The first payer decides between runs that begin together, or each would win some.
        for_each("holding", payers.next().into_iter(), &secure).await?;
        if secured.get() == Secured::Held {
            for_each("holding", payers, &secure).await?;
        }
        let Some(failure) = failure.into_inner() else { return Ok(secured.get()) };
        self.release_unused(client).await;
        Err(failure)
    }

    /// For a run that stops. If it has sent no row, it voids its holds that took over none.
    pub(super) async fn release_unused(&mut self, client: &Client) {
        if !self.rows.iter().any(Row::is_sent) {
            self.release(client, Payer::has_first_hold).await;
        }
    }

    /// Voids what is left of each hold that the next run does not need.
    pub(super) async fn release_finished(&mut self, client: &Client) {
        let unfinished = self.rows.iter().filter(|row| row.state.needs_hold());
        let kept = BTreeSet::from_iter(unfinished.map(Row::payer));
        self.release(client, |payer| !payer.keeps_rest && !kept.contains(&payer.wallet)).await;
        for hold in self.payers.values().filter(|it| it.keeps_rest).filter_map(Payer::active_hold) {
            warn(format_args!("{} still holds money for another file's rows", hold.transfer.id));
        }
    }

    async fn release(&mut self, client: &Client, is_released: impl Fn(&Payer) -> bool) {
        let payers = self.payers.values_mut().filter(|payer| is_released(payer));
        if let Err(error) = for_each("releasing", payers, async |it| it.void(client).await).await {
            warn(format_args!("some money may stay held until its hold expires: {error:#}"));
        }
    }
}
