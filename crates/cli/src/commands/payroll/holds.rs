//! Secures a payroll's money. A payer's holds are numbered, so a run finds those of all earlier runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use tollgate_client::{Client, authorization};
use tollgate_ledger::{Amount, Key, Kind, TransferId, WalletId};
use tollgate_wire::Refusal;

use super::{Payer, Payroll, Row, for_each, keys, patiently, survey::look_up};
use crate::{exit::Declined, output::warn};

impl Payroll {
    /// This comes before the survey, so that a hold has no less than the rows that are found due.
    pub(super) async fn find_holds(&mut self, client: &Client) -> Result<()> {
        for_each("finding holds", self.payers.iter_mut(), async |(&wallet, payer)| {
            payer.find_holds(client, wallet).await
        })
        .await
    }

    /// Holds the sum of each payer's due rows, or else nothing.
    pub(super) async fn secure(&mut self, client: &Client, lifetime: Duration) -> Result<()> {
        let mut sums = BTreeMap::<WalletId, Amount>::new();
        for row in self.rows.iter().filter(|row| row.is_due()) {
            let sum = sums.entry(row.payer()).or_default();
            let too_much =
                || format!("the rows of wallet {} add up to more than {}", row.payer(), u64::MAX);
            *sum = sum.checked_add(row.payment.amount).with_context(too_much)?;
        }
        // Every request is seen through, so that no hold is granted unnoticed.
        let failure = std::cell::OnceCell::new();
        let payers = self.payers.iter_mut().filter_map(|(id, it)| Some((*id, it, *sums.get(id)?)));
        for_each("holding", payers, async |(wallet, payer, sum)| {
            if failure.get().is_none()
                && let Err(error) = payer.secure(client, wallet, sum, lifetime).await
            {
                _ = failure.set(error);
            }
            Ok(())
        })
        .await?;
        let Some(failure) = failure.into_inner() else { return Ok(()) };
        self.release(client, |_| false).await;
        Err(failure)
    }

    /// Voids what is left of each payer's hold, unless the next run `needs` it for one of its rows.
    pub(super) async fn release(&mut self, client: &Client, needs: impl Fn(&Row) -> bool) {
        let kept = BTreeSet::from_iter(self.rows.iter().filter(|row| needs(row)).map(Row::payer));
        let payers = self.payers.iter_mut().filter(|(wallet, _)| !kept.contains(wallet));
        if let Err(error) =
            for_each("releasing", payers, async |(_, payer)| payer.void(client).await).await
        {
            warn(format_args!("some money may stay held until its hold expires: {error:#}"));
        }
    }
}

impl Payer {
    /// `repeats` is the digest of its rows that share a payee, if any do.
    pub(super) fn new(name: Key, repeats: Option<blake3::Hash>) -> Self {
        let reference =
            repeats.map_or("payroll".into(), |it| format!("payroll {:.16}", &*it.to_hex()));
        let reference = reference.parse().expect("it is short");
        let (holds, hold, granted_at_ms, has_paid, is_halted) = Default::default();
        Self { name, reference, holds, hold, granted_at_ms, has_paid, is_halted }
    }

    /// What its last hold had left when it was last seen, and what had been captured of it.
    fn remaining_and_captured(&self) -> (Amount, Amount) {
        let state = self.hold.as_ref().and_then(|it| Some((it.transfer.amount, it.hold.as_ref()?)));
        state.map(|(all, it)| (it.remaining, all - it.remaining - it.released)).unwrap_or_default()
    }

    async fn find_holds(&mut self, client: &Client, wallet: WalletId) -> Result<()> {
        // The last one may have changed since it was seen.
        for number in self.holds.max(1).. {
            let id = TransferId { wallet, key: keys::of_hold(&self.name, number) };
            let Some(hold) = look_up(client, id).await? else { break };
            let is_other = hold.transfer.reference() != Some(&self.reference);
            if let (Some(state), Kind::Hold { expires_in_ms }) = (&hold.hold, hold.transfer.kind) {
                self.granted_at_ms.get_or_insert(state.expires_at_ms.saturating_sub(expires_in_ms));
            }
            (self.holds, self.hold) = (number, Some(hold.into()));
            // Rows of another file may still be on their way, and only a void stops them.
            if is_other && self.remaining_and_captured().1.is_zero() {
                self.void(client).await?;
            }
            let has_paid = !self.remaining_and_captured().1.is_zero();
            self.has_paid |= has_paid;
            if is_other && has_paid {
                bail!(Declined(format!(
                    "wallet {wallet} has begun to pay {}, and the rows of the payees that have \
                     several have changed since. That could pay one twice. Put those rows back as \
                     they were, and pay any more under another --key",
                    self.name
                )));
            }
        }
        Ok(())
    }

    async fn secure(
        &mut self,
        client: &Client,
        wallet: WalletId,
        sum: Amount,
        lifetime: Duration,
    ) -> Result<()> {
        if self.remaining_and_captured().0 >= sum {
            return Ok(());
        }
        self.void(client).await?;
        let id = TransferId { wallet, key: keys::of_hold(&self.name, self.holds + 1) };
        let request = authorization(id, sum, lifetime).with_reference(Some(self.reference.clone()));
        let cannot = format!("wallet {wallet} cannot hold the {sum} that its unpaid rows need");
        let hold = match patiently(client, async || client.authorize(request.clone()).await).await {
            Err(error) if error.refusal() == Some(&Refusal::Conflict) => {
                bail!("another run of this payroll is under way; run it again when that has ended")
            }
            hold => hold.with_context(|| cannot.clone())?,
        };
        if let Some(reason) = hold.status.reason() {
            bail!(Declined(format!("{cannot}: {}", reason.name())));
        }
        (self.holds, self.hold) = (self.holds + 1, Some(hold.into()));
        Ok(())
    }

    async fn void(&mut self, client: &Client) -> Result<()> {
        let is_active = !self.remaining_and_captured().0.is_zero();
        if let Some(hold) = self.hold.as_deref_mut().filter(|_| is_active) {
            let id = hold.transfer.id.clone();
            let voided = patiently(client, async || client.void(id.clone()).await).await;
            *hold = voided.with_context(|| format!("cannot void {id}"))?;
        }
        Ok(())
    }
}
