//! Finds the rows that another payer has paid, before the file was corrected.
//!
//! A file's payers form a ring, in the order of their numbers. Before any row is paid, each records the
//! next in the [label](super::label) of a hold. So any payer that stays in the file leads to all that
//! have left. A file with none of its former payers looks just like another firm's.

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_client::{Client, authorization};
use tollgate_ledger::{Amount, Key, Transfer, WalletId};
use tollgate_wire::Refusal;

use super::{
    Payer, Payroll, Row, Secured, State, ambiguity::removed_payments, for_each, label::Label,
    patiently, recent::Recent, rivals::Watch, tries::Tries,
};
use crate::exit::Declined;

impl Payroll {
    pub(super) fn form_ring(&mut self) {
        let wallets = Vec::from_iter(self.payers.keys().copied());
        if wallets.len() > 1 {
            for (payer, &next) in self.payers.values_mut().zip(wallets.iter().cycle().skip(1)) {
                payer.label.next_payer = Some(next);
            }
        }
    }

    /// Call it once every due row's money is held. Every other payer asks for a hold of 1, which
    /// records the ring even if it is rejected, and conflicts with any run since the survey.
    pub(super) async fn record_ring(&mut self, client: &Client) -> Result<Secured> {
        let (has_work, secured) = (self.rows.iter().any(Row::is_due), Cell::new(Secured::Held));
        let payers = self
            .payers
            .values()
            .filter(|it| has_work && it.active_hold().is_none() && !it.is_undated);
        for_each("holding", payers, async |payer| {
            let hold = authorization(payer.next_hold_id(), Amount(1), Duration::from_secs(60))
                .with_reference(Some(payer.label.reference()));
            match patiently(client, async || client.authorize(hold.clone()).await).await {
                Err(error) if error.refusal() == Some(&Refusal::Conflict) => {
                    secured.set(Secured::SurveyAgain)
                }
                result => {
                    if result.context("cannot record the payroll's payers")?.hold.is_some() {
                        patiently(client, async || client.void(hold.id.clone()).await).await?;
                    }
                }
            }
            Ok(())
        })
        .await?;
        Ok(secured.get())
    }

    /// Marks each due row whose key has paid its payee from another of the payroll's payers, unless that
    /// payment is a row too.
    pub(super) async fn mark_paid_by_another(&mut self, client: &Client) -> Result<()> {
        let (payments, removed) = self.paid_around_ring(client).await?;
        self.mark_corrected(&removed);
        if payments.is_empty() {
            return Ok(());
        }
        let ids = HashSet::<_>::from_iter(self.rows.iter().map(Row::id));
        let tries = Tries::among(payments.iter().filter(|it| !ids.contains(&it.id)));
        for row in self.rows.iter_mut().filter(|row| row.is_due()) {
            if let Some((_, payment)) = tries.find(row, 0) {
                row.state = State::Ambiguous(payment.clone().into());
            }
        }
        Ok(())
    }

    /// What the payroll's present and former payers have paid to the due rows' payees, and all that
    /// the former payers of a named one have paid.
    async fn paid_around_ring(
        &mut self,
        client: &Client,
    ) -> Result<(Vec<Transfer>, Vec<Transfer>)> {
        let mut unread = HashSet::<WalletId>::from_iter(
            self.payers.values().flat_map(|it| &it.leads_to).copied(),
        );
        unread.extend(self.payers.keys().filter(|_| self.payers.len() > 1));
        unread.extend(&self.overtakers);
        unread.extend(self.payers_known_to_payees(client).await?);
        // These may well be another payroll's, so they come last, and the token need not be able to read them.
        let unsure = self.payers.values().flat_map(|it| &it.may_lead_to).chain(&self.neighbours);
        let mut unsure = Some(HashSet::from_iter(unsure.copied()));
        let runs = HashSet::<_>::from_iter(self.payers.values().flat_map(|it| it.runs.clone()));
        let payees = self.rows.iter().filter(|row| row.is_due()).map(Row::payee).collect();
        // The holds of a named payroll already tell what its present payers have paid.
        let mut read =
            HashSet::<_>::from_iter(self.payers.keys().copied().filter(|_| self.name.is_some()));
        let (payments, further) = (RefCell::new(Vec::new()), RefCell::new(unread));
        let (removed, watches) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        loop {
            let wallets = Vec::from_iter(further.take().into_iter().filter(|&it| read.insert(it)));
            if wallets.is_empty() {
                if let Some(unsure) = unsure.take() {
                    further.replace(unsure);
                    continue;
                }
                self.watches.extend(watches.into_inner());
                return Ok((payments.into_inner(), self.paid_in_this_file(removed.into_inner())));
            }
            for_each("comparing", wallets.into_iter(), async |wallet| {
                let Some(recent) = Recent::read_if_allowed(client, wallet, &payees).await? else {
                    ensure!(
                        unsure.is_none(),
                        Declined(format!(
                            "wallet {wallet} may have paid some of these rows before it left the file, \
                             and this token cannot read it. Use one that can, or give --pay-ambiguous"
                        ))
                    );
                    return Ok(());
                };
                if !self.payers.contains_key(&wallet) {
                    // Its run may only be paused.
                    let may_pay = |it: &Label| runs.contains(it.run()) && !it.is_parked;
                    if let Some(key) = recent.active.iter().find(|&it| may_pay(&recent.labels[it])) {
                        bail!(Declined(format!(
                            "wallet {wallet} has left the file, but an earlier run may yet pay these \
                             rows from {wallet}:{key}. Void that hold, or give --pay-ambiguous"
                        )));
                    }
                    watches.borrow_mut().push(Watch::new(wallet, &recent));
                    further.borrow_mut().extend(recent.asked.iter().filter_map(|it| it.1.next_payer));
                    if let Some(name) = &self.name {
                        let paid = paid_before_leaving(client, name, wallet, &recent).await?;
                        removed.borrow_mut().push(paid);
                    }
                }
                payments.borrow_mut().extend(recent.payments);
                Ok(())
            })
            .await?;
        }
    }

    /// Leaves out the wallets that no hold of this name links to the file. They have only used the name.
    fn paid_in_this_file(&self, mut others: Vec<(Payer, Vec<Transfer>)>) -> Vec<Transfer> {
        let ends =
            |payer: &Payer| Vec::from_iter(payer.leads_to.iter().copied().chain([payer.wallet]));
        let mut linked = HashSet::<_>::from_iter(self.payers.values().flat_map(ends));
        let mut payments = Vec::new();
        while let Some(place) =
            others.iter().position(|(payer, _)| ends(payer).iter().any(|it| linked.contains(it)))
        {
            let (payer, paid) = others.remove(place);
            linked.extend(ends(&payer));
            payments.extend(paid);
        }
        payments
    }
}

async fn paid_before_leaving(
    client: &Client,
    name: &Key,
    wallet: WalletId,
    recent: &Recent,
) -> Result<(Payer, Vec<Transfer>)> {
    let mut payer = Payer::new(wallet, name.clone(), Label::default());
    payer.has_left = true;
    payer.find_holds(client).await?;
    while payer.finds_holds_beyond_a_gap(recent) {
        payer.find_holds(client).await?;
    }
    let paid = removed_payments(client, name, &payer, &[]).await?;
    Ok((payer, paid))
}
