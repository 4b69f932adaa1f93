//! Keeps a payroll with `--key` and one with a `key` column from paying out of one wallet at once.
//!
//! They may be the same file, and a survey sees only what has been paid. So a run that has its hold looks
//! for *rivals*: earlier holds that are keyed the other way, and may have paid since the survey. It lets
//! them end, and surveys again. The ledger orders any two holds, so one of the runs always sees the other.
//!
//! Two files with a `key` column and several payers are rivals too if both have begun since the survey,
//! because a row that moves can rename the holds.

use std::{
    cell::Cell,
    collections::{HashMap, HashSet},
    pin::pin,
    time::Duration,
};

use anyhow::{Result, bail};
use futures::TryStreamExt;
use tollgate_client::Client;
use tollgate_ledger::{Fact, Key, Step, TransferId, WalletId};

use super::{
    Payer, Payroll, Row, Secured, for_each,
    label::Label,
    payer::{await_other_run, remaining},
    recent::{Recent, history},
    survey::{look_up, without_effect},
};
use crate::exit::Declined;

#[derive(Default)]
pub struct Rivals {
    /// The payer's last event at the survey, and the payrolls' holds that were then active, newest first.
    surveyed_event: u64,
    active: Vec<(Key, Label)>,
    /// Holds of version 17, which do not say how they are keyed, whose runs seem to have ended.
    abandoned: HashSet<Key>,
}

impl Rivals {
    pub fn note_survey(&mut self, recent: &Recent) {
        self.surveyed_event = recent.last_event;
        self.active =
            recent.active.iter().map(|it| (it.clone(), recent.labels[it].clone())).collect();
    }

    /// The payrolls' holds that have been active at any time since the survey, newest first.
    async fn since_survey(&self, client: &Client, payer: WalletId) -> Result<Vec<(Key, Label)>> {
        let (mut pages, mut holds) = (pin!(history(client, payer)), Vec::new());
        'pages: while let Some(page) = pages.try_next().await.map_err(without_effect)? {
            for line in page.lines {
                if line.number <= self.surveyed_event {
                    break 'pages;
                }
                if let Fact::Transfer { transfer, step: Step::Held(_), .. } = line.event.fact {
                    holds.extend(Label::of(&transfer).map(|label| (transfer.id.key, label)));
                }
            }
        }
        holds.extend_from_slice(&self.active);
        Ok(holds)
    }
}

impl Payroll {
    /// Call it once every due row's money is held.
    pub(super) async fn await_rivals(
        &mut self,
        client: &Client,
        quiet: Duration,
    ) -> Result<Secured> {
        let (is_named, secured) = (self.name.is_some(), Cell::new(Secured::Held));
        let mut keys = HashMap::<_, Vec<_>>::new();
        for row in &self.rows {
            keys.entry(row.payer()).or_default().push(&row.payment.id.key);
        }
        let has_work = self.rows.iter().any(Row::is_due);
        let payers = self.payers.values_mut().filter(|_| has_work);
        let result = for_each("comparing", payers, async |payer| {
            for (key, label) in payer.find_rivals(client, is_named, &keys[&payer.wallet]).await? {
                secured.set(Secured::SurveyAgain);
                payer.await_rival(client, key, &label, quiet).await?;
            }
            Ok(())
        })
        .await;
        if result.is_err() {
            self.release_unused(client).await;
        }
        result.map(|()| secured.get())
    }
}

impl Payer {
    async fn find_rivals(
        &self,
        client: &Client,
        is_named: bool,
        keys: &[&Key],
    ) -> Result<Vec<(Key, Label)>> {
        let own = self.active_hold().map(|it| &it.transfer.id.key);
        let holds = self.rivals.since_survey(client, self.wallet).await?;
        let later = holds.iter().position(|(key, _)| Some(key) == own).map_or(0, |place| place + 1);
        let is_rival = |(key, label): &(Key, Label)| {
            let may_have_moved_rows = self.label.next_payer().is_some()
                && label.run() != self.label.run()
                && label.has_other_rows_than(&self.label)
                && label.count_among(keys.iter().copied()) > 0
                && !self.rivals.active.iter().any(|(it, _)| it == key);
            let is_alike =
                if is_named { label.is_named() } else { label.is_keyed() && !may_have_moved_rows };
            !is_alike && !self.captured.contains_key(key) && !self.rivals.abandoned.contains(key)
        };
        Ok(holds.into_iter().skip(later).filter(is_rival).collect())
    }

    async fn await_rival(
        &mut self,
        client: &Client,
        key: Key,
        label: &Label,
        quiet: Duration,
    ) -> Result<()> {
        let id = TransferId { wallet: self.wallet, key };
        await_other_run(client, id.clone(), quiet).await?;
        if look_up(client, id.clone()).await?.is_some_and(|it| !remaining(&it).is_zero()) {
            // Its run may only be paused.
            if label.is_named() || label.is_keyed() {
                bail!(Declined(format!(
                    "an unfinished payroll with other keys holds money under {id}, and \
                     may yet pay these rows. Finish it, void that hold, or give --pay-ambiguous"
                )));
            }
            self.rivals.abandoned.insert(id.key);
        }
        Ok(())
    }
}
