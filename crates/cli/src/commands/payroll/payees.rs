//! Finds the former payers that the [ring](super::ring) does not lead to.
//!
//! A payer that is empty or frozen names the next only in a rejected hold, which a recovery loses. One whose
//! keys a retention bars names none. But a wallet that has paid a row had a hold granted. So the row's payee
//! leads to that wallet, and its hold leads back to the file, as that of an unrelated firm does not.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_client::Client;
use tollgate_ledger::{Fact, Key, Step, Transfer, WalletId};
use tollgate_wire::Refusal;

use super::{
    Payroll, Row,
    recent::{Recent, history_by},
    survey::without_effect,
    tries::Tries,
};

const PAYEES_AT_ONCE: usize = 256;
const PAGE: u16 = 128;
/// The search begins so long before the payroll's first hold, since each shard has its own clock.
const SLACK_MS: u64 = 3_600_000;

impl Payroll {
    pub(super) async fn payers_known_to_payees(&self, client: &Client) -> Result<Vec<WalletId>> {
        let Some(began_at_ms) = self.payers.values().filter_map(|it| it.began_at_ms).min() else {
            return Ok(Vec::new());
        };
        // Any run that moved one of these payers' rows would have ended that hold.
        let unchanged = self.payers.values().filter(|payer| {
            let label = payer.active_label();
            label.is_some_and(|it| !it.is_parked && it.has_rows_of(&payer.label) != Some(false))
        });
        let unchanged = HashSet::<_>::from_iter(unchanged.map(|it| it.wallet));
        let rows = || self.rows.iter().filter(|it| it.is_due() && !unchanged.contains(&it.payer()));
        let mut by_payee = HashMap::<_, Vec<_>>::new();
        rows().for_each(|row| by_payee.entry(row.payee()).or_default().push(row));
        let from_ms = began_at_ms.saturating_sub(SLACK_MS);
        let reads =
            stream::iter(by_payee.values()).map(|it| self.paid_by_others(client, it, from_ms));
        let payments: Vec<_> = reads.buffer_unordered(PAYEES_AT_ONCE).try_concat().await?;

        let holds = payments.iter().map(|it| (it.id.wallet, it.capture().map(|it| &it.hold)));
        let mut found = Vec::new();
        for (wallet, hold) in HashSet::<_>::from_iter(holds) {
            if self.leads_here(client, wallet, hold).await? {
                found.push(wallet);
            }
        }
        Ok(found)
    }

    /// What wallets outside the file have paid under the keys of these `rows`, which have one payee.
    async fn paid_by_others(
        &self,
        client: &Client,
        rows: &[&Row],
        from_ms: u64,
    ) -> Result<Vec<Transfer>> {
        let mut pages = pin!(history_by(client, rows[0].payee(), PAGE));
        let mut found = Vec::new();
        loop {
            let page = match pages.try_next().await {
                Err(error) if matches!(error.refusal(), Some(Refusal::OutOfRange(_))) => None,
                page => page.map_err(without_effect)?,
            };
            let Some(page) = page else { break };
            let is_last = page.lines.last().is_some_and(|it| it.event.at_ms < from_ms);
            for line in page.lines {
                if let Fact::Transfer { transfer, step: Step::Completed | Step::Credited, .. } =
                    line.event.fact
                    && !self.payers.contains_key(&transfer.id.wallet)
                {
                    let tries = Tries::among([&transfer].into_iter());
                    found.extend(
                        rows.iter().find_map(|row| tries.find(row, 0)).map(|it| it.1.clone()),
                    );
                }
            }
            if is_last {
                break;
            }
        }
        Ok(found)
    }

    /// Whether the run of this wallet's `hold` had one of the file's payers. A recovery makes a plain
    /// payment of a capture whose hold has expired, and then any of the wallet's runs counts.
    async fn leads_here(
        &self,
        client: &Client,
        wallet: WalletId,
        hold: Option<&Key>,
    ) -> Result<bool> {
        let (mut unread, mut seen, mut runs) = (vec![wallet], HashSet::from([wallet]), None);
        while let Some(wallet) = unread.pop() {
            let Some(recent) = Recent::read_if_allowed(client, wallet, &HashSet::new()).await?
            else {
                continue;
            };
            let runs: &HashSet<_> = runs.get_or_insert_with(|| {
                let holds = recent.asked.iter().filter(|(key, _)| hold.is_none_or(|it| it == key));
                holds.map(|(_, label)| label.run().to_owned()).collect()
            });
            let labels = recent.asked.iter().filter(|(_, it)| runs.contains(it.run()));
            for next in labels.filter_map(|(_, it)| it.next_payer).filter(|&it| seen.insert(it)) {
                if self.payers.values().any(|it| it.wallet == next || it.leads_to.contains(&next)) {
                    return Ok(true);
                }
                unread.push(next);
            }
        }
        Ok(false)
    }
}
