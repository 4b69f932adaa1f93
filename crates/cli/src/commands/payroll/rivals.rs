//! Keeps two runs from paying one row under two IDs, which the ledger would take for two payments.
//!
//! A run pays only from its own holds. Once it has them all, it looks for *rivals*: other holds that may
//! have paid one of its due rows since the survey, or may yet. It pays only if there is none. So of two
//! runs, the one that looks last sees the other's hold, or has seen its payments in the survey.
//!
//! A rival is given time to end. If it has stalled, it is [parked](park), and its run must survey again.

use std::{
    cell::{Cell, LazyCell, RefCell},
    collections::HashSet,
    pin::pin,
    time::Duration,
};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use tokio::time::timeout;
use tollgate_client::Client;
use tollgate_ledger::{Fact, HoldEnd, Key, Step, TransferId, WalletId};

use super::{
    Payer, Payroll, QUIET, Row, Secured, Terms, for_each, keys,
    label::{Label, fingerprints},
    parking::{Parked, park},
    payer::{await_other_run, remaining},
    recent::{Recent, history},
    survey::{look_up, without_effect},
};
use crate::{exit::Declined, output::note};

/// What the survey has seen of the holds of a present or former payer.
pub struct Watch {
    wallet: WalletId,
    last_event: u64,
    /// The payrolls' holds that were active, newest first.
    active: Vec<(Key, Label)>,
}

impl Watch {
    pub fn new(wallet: WalletId, recent: &Recent) -> Self {
        let active = recent.active.iter().map(|it| (it.clone(), recent.labels[it].clone()));
        Self { wallet, last_event: recent.last_event, active: active.collect() }
    }

    /// The payrolls' holds that have been active at any time since, newest first, and the payers that
    /// files with a `key` column have named since.
    async fn since_survey(&self, client: &Client) -> Result<(Vec<(Key, Label)>, Vec<WalletId>)> {
        let mut pages = pin!(history(client, self.wallet));
        let (mut holds, mut named) = (Vec::new(), Vec::new());
        'pages: while let Some(page) = pages.try_next().await.map_err(without_effect)? {
            for line in page.lines {
                if line.number <= self.last_event {
                    break 'pages;
                }
                if let Fact::Transfer { transfer, step, .. } = line.event.fact
                    && let Some(label) = Label::of(&transfer)
                {
                    named.extend(label.next_payer.filter(|_| label.is_keyed()));
                    if let Step::Held(_) = step {
                        holds.push((transfer.id.key, label));
                    }
                }
            }
        }
        holds.extend_from_slice(&self.active);
        Ok((holds, named))
    }
}

impl Payroll {
    /// Call it once every due row's money is held, and the ring is recorded.
    pub(super) async fn await_rivals(
        &mut self,
        client: &Client,
        terms: &Terms,
        quiet: Duration,
    ) -> Result<Secured> {
        let (rivals, named) = self.find_rivals(client, terms).await?;
        let mut secured = self.check_holds_stand(client).await?;
        for wallet in named.into_iter().filter(|_| self.name.is_none() && !terms.pays_ambiguous) {
            if !self.payers.contains_key(&wallet) && self.neighbours.insert(wallet) {
                secured = Secured::SurveyAgain;
            }
        }
        let Some(first) = rivals.iter().map(|(_, it)| it.run()).max() else { return Ok(secured) };
        // Runs that are each other's rivals would all wait, so they go in the order of their nonces.
        // Even the first waits only briefly with its holds, or a third run would take it for stalled.
        let ended = for_each("waiting", rivals.iter(), async |(id, _)| {
            await_other_run(client, id.clone(), quiet).await.map(drop)
        });
        if self.payers.values().any(|it| it.label.run() < first)
            || timeout(QUIET / 2, ended).await.is_err()
        {
            self.step_aside(client).await?;
        }
        let (secured, abandoned) = (Cell::new(Secured::SurveyAgain), RefCell::new(Vec::new()));
        for_each("waiting", rivals.iter(), async |(id, label)| {
            await_other_run(client, id.clone(), quiet).await?;
            let Some(hold) = look_up(client, id.clone()).await? else { return Ok(()) };
            if remaining(&hold).is_zero() {
                if hold.hold.is_some_and(|it| it.end == Some(HoldEnd::Captured)) {
                    secured.set(Secured::NextTurn);
                }
                return Ok(());
            }
            if self.name.is_none() && label.is_keyed() {
                match park(client, &hold, keys::of_parked(&id.key)).await? {
                    Parked::As(new) => {
                        note(format_args!(
                            "the money of {id} is now held under {}",
                            new.transfer.id
                        ));
                        return Ok(());
                    }
                    Parked::Changed => return Ok(()),
                    Parked::Unsupported => {}
                }
            }
            if !terms.pays_ambiguous && (label.is_named() || label.is_keyed()) {
                bail!(Declined(format!(
                    "an unfinished payroll with other keys holds money under {id}, and \
                     may yet pay these rows. Finish it, void that hold, or give --pay-ambiguous"
                )));
            }
            abandoned.borrow_mut().push(id.clone());
            Ok(())
        })
        .await?;
        self.abandoned.extend(abandoned.into_inner());
        Ok(secured.get())
    }

    /// A named run that has overtaken this one at one payer may have looked at the others too early.
    async fn check_holds_stand(&self, client: &Client) -> Result<Secured> {
        let secured = Cell::new(Secured::Held);
        if self.name.is_some() && self.payers.len() > 1 && self.rows.iter().any(Row::is_due) {
            for_each(
                "holding",
                self.payers.values().filter_map(Payer::active_hold),
                async |hold| {
                    let hold = look_up(client, hold.transfer.id.clone()).await?;
                    if hold.is_none_or(|it| remaining(&it).is_zero()) {
                        secured.set(Secured::SurveyAgain);
                    }
                    Ok(())
                },
            )
            .await?;
        }
        Ok(secured.get())
    }

    /// Whether another run has been granted a hold on a payer's money since the survey.
    pub(super) async fn is_forestalled(&self, client: &Client) -> Result<bool> {
        let found = Cell::new(false);
        let watches = self.watches.iter().filter(|it| self.payers.contains_key(&it.wallet));
        for_each("comparing", watches, async |watch| {
            let (holds, _) = watch.since_survey(client).await?;
            if holds.iter().any(|it| !it.1.is_own() && !watch.active.contains(it)) {
                found.set(true);
            }
            Ok(())
        })
        .await?;
        Ok(found.get())
    }

    /// Also gives the payers that have been named since the survey.
    async fn find_rivals(
        &self,
        client: &Client,
        terms: &Terms,
    ) -> Result<(Vec<(TransferId, Label)>, Vec<WalletId>)> {
        let due = || self.rows.iter().filter(|row| row.is_due());
        let (paying, prints) =
            (HashSet::<_>::from_iter(due().map(Row::payer)), LazyCell::new(|| fingerprints(due())));
        let found = RefCell::new((Vec::new(), Vec::new()));
        let watches = self.watches.iter().filter(|_| !paying.is_empty());
        for_each("comparing", watches, async |watch| {
            let (wallet, payer) = (watch.wallet, self.payers.get(&watch.wallet));
            let (holds, named) = watch.since_survey(client).await?;
            let own = payer.and_then(Payer::active_hold).map(|it| &it.transfer);
            // What this one has paid since the survey was seen as it was taken over.
            let inherited = own.and_then(|it| it.takeover()).map(|it| it.hold);
            let own = holds.iter().position(|(key, _)| Some(key) == own.map(|it| &it.id.key));
            let found = &mut *found.borrow_mut();
            found.1.extend(named);
            for (place, (key, label)) in holds.into_iter().enumerate() {
                let is_rival = if self.name.is_none() && label.is_keyed() {
                    // A row may have moved from this wallet to another.
                    paying.iter().any(|&it| it != wallet)
                        && payer.is_none_or(|it| it.label.has_rows_of(&label) != Some(true))
                        && label.may_have_any(&prints)
                } else if self.name.is_some() && label.is_named() {
                    // Runs of one name take over each other's holds, except at a payer that has left.
                    payer.is_none() && self.payers.values().any(|it| it.runs.contains(label.run()))
                } else {
                    // A row may have another kind of key in this wallet, where the earlier hold goes first.
                    !terms.pays_ambiguous && paying.contains(&wallet) && Some(place) > own
                };
                let id = TransferId { wallet, key };
                let is_ours =
                    label.is_own() || Some(place) == own || Some(&id) == inherited.as_ref();
                if is_rival && !is_ours && !label.is_parked && !self.abandoned.contains(&id) {
                    found.0.push((id, label));
                }
            }
            Ok(())
        })
        .await?;
        Ok(found.into_inner())
    }

    /// Whichever run has ended this one's hold has named its next payer before, however long ago.
    pub(super) async fn note_overtakers(&mut self, client: &Client) -> Result<()> {
        let named = RefCell::new(Vec::new());
        for_each("comparing", self.watches.iter().filter(|_| self.name.is_none()), async |watch| {
            let (_, payers) = watch.since_survey(client).await?;
            named.borrow_mut().extend(payers);
            Ok(())
        })
        .await?;
        self.overtakers.extend(named.into_inner());
        Ok(())
    }
}
