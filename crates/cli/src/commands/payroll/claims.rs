//! Chooses the earlier hold that a payer's rows are paid from.
//!
//! A wrong guess here pays no row twice, since any other hold is a possible [rival](super::rivals). Nor
//! does it free money, since that takes a [`Claim`] which is no guess.

use std::collections::HashSet;

use anyhow::Result;
use tollgate_client::Client;
use tollgate_ledger::{HoldEnd, Key, TransferId};

use super::{
    Payer, Row, keys,
    label::{Claim, Label, fingerprints},
    payer::remaining,
    recent::Recent,
    survey::look_up_former_hold,
};

impl Payer {
    /// Ends a survey of its `rows`.
    pub(super) async fn choose_hold(
        &mut self,
        client: &Client,
        rows: &[&mut Row],
        recent: &Recent,
    ) -> Result<()> {
        if self.label.is_keyed() {
            self.choose_by_rows(client, rows, recent).await?;
        }
        let chosen = self.active_key();
        self.at_rest.get_or_insert(chosen.clone());
        match self.active_label() {
            None => self.claim = Claim::Own,
            Some(_) if self.label.is_keyed() => {}
            // The latest file under a name is the whole payroll, and this one is no longer the latest.
            Some(it)
                if it.is_keyed()
                    || self.has_new_hold() && it.has_rows_of(&self.label) != Some(true) =>
            {
                self.claim = Claim::Most;
            }
            Some(_) => {}
        }
        let others = recent.active.iter().filter(|&key| Some(key) != chosen.as_ref());
        self.other_holds = others.map(|key| self.id(key)).collect();
        Ok(())
    }

    fn id(&self, key: &Key) -> TransferId {
        TransferId { wallet: self.wallet, key: key.clone() }
    }

    /// With a `key` column, holds are named after the least key, which a correction may change and an
    /// extract may share.
    async fn choose_by_rows(
        &mut self,
        client: &Client,
        rows: &[&mut Row],
        recent: &Recent,
    ) -> Result<()> {
        let rows = || rows.iter().map(|row| &**row);
        let (all, due) = (fingerprints(rows()), fingerprints(rows().filter(|row| row.is_due())));
        let paid_from = HashSet::<_>::from_iter(rows().filter_map(|row| row.paid_from.as_ref()));
        let ours = self.label.clone();
        let shares_rows = |it: &Label| it.has_file_of(&ours) || it.count_among(&all) > 0;

        // Any run since this payroll's first may be one of its own, and so may any that is unfinished.
        let mut may_be_ours = false;
        for (key, label) in recent.asked.iter().rev().filter(|(_, it)| !it.is_named()) {
            if shares_rows(label) || paid_from.contains(key) || self.captured.contains_key(key) {
                self.note_label(label);
                may_be_ours = true;
            } else if may_be_ours || recent.active.contains(key) {
                self.may_lead_to.extend(label.next_payer);
            }
        }

        // The holds of its own series were read before the rows, and must not be read anew after them.
        let mut holds = std::mem::take(&mut self.series);
        let active = recent.active.iter().filter(|&key| shares_rows(&recent.labels[key]));
        for key in HashSet::<_>::from_iter(active.chain(paid_from)) {
            if !self.captured.contains_key(key) {
                holds.extend(look_up_former_hold(client, self.id(key)).await?);
            }
        }
        let voided = holds
            .iter()
            .filter(|it| it.hold.as_ref().is_some_and(|it| it.end == Some(HoldEnd::Voided)));
        for key in Vec::from_iter(voided.map(|it| keys::of_parked(&it.transfer.id.key))) {
            holds.extend(look_up_former_hold(client, self.id(&key)).await?);
        }
        holds.iter().for_each(|it| self.note_hold(it));

        let claims = holds.into_iter().filter(|it| !remaining(it).is_zero()).filter_map(|hold| {
            Some((ours.claim_on(&Label::of(&hold.transfer)?, &all, &due)?, hold))
        });
        let best = claims.max_by_key(|(claim, hold)| (*claim, remaining(hold)));
        // Its own hold has the money of the one that it took over.
        if let Some((claim, _)) = best.as_ref().filter(|(it, _)| *it != Claim::Own) {
            self.claim = *claim;
        }
        self.hold = best.map(|(_, hold)| hold.into());
        Ok(())
    }
}
