//! A payer's latest payments and holds, which show what no key of the file leads to.

use std::{
    collections::{HashMap, HashSet},
    pin::pin,
};

use anyhow::Result;
use futures::TryStreamExt;
use tollgate_client::Client;
use tollgate_ledger::{Fact, Key, Period, Step, Transfer, WalletId};
use tollgate_wire::{Order, Refusal, StatementQuery};

use super::{history::EVENTS_PER_ROW_MAX, label::Label, survey::without_effect};

/// How far back it reads, besides some events for each row. A wallet may have billions.
const EVENTS_MAX: usize = 250_000;

#[derive(Default)]
pub struct Recent {
    /// The payments to the payees asked for that have not come back, newest first.
    pub payments: Vec<Transfer>,
    /// The holds of payrolls, and those of them that are active, newest first.
    pub labels: HashMap<Key, Label>,
    pub active: Vec<Key>,
}

impl Recent {
    pub async fn read(
        client: &Client,
        payer: WalletId,
        payees: &HashSet<WalletId>,
        rows: usize,
    ) -> Result<Self> {
        let (mut recent, mut ended) = (Self::default(), HashSet::new());
        let mut events_left = EVENTS_MAX + EVENTS_PER_ROW_MAX * rows;
        let query =
            StatementQuery::new(payer, Period { from_ms: None, to_ms: None }, Order::Newest);
        let mut pages = pin!(client.statement_pages(query));
        while events_left > 0 {
            let page = match pages.try_next().await {
                Ok(Some(page)) => page,
                Ok(None) => break,
                // The payer was never opened, which the request for its hold will tell.
                Err(error) if error.refusal() == Some(&Refusal::NotFound) => break,
                Err(error) => return Err(without_effect(error).into()),
            };
            events_left = events_left.saturating_sub(page.lines.len());
            for line in page.lines {
                let Fact::Transfer { transfer, step, .. } = line.event.fact else { continue };
                if transfer.id.wallet != payer || transfer.leg().is_some() {
                    continue;
                }
                let key = transfer.id.key.clone();
                let is_wanted = transfer.payee().is_some_and(|it| payees.contains(&it));
                match (step, Label::of(&transfer)) {
                    (Step::Refunded(_) | Step::Released(_), _) => _ = ended.insert(key),
                    (Step::Completed | Step::Debited(_), _)
                        if is_wanted && !ended.contains(&key) =>
                    {
                        recent.payments.push(transfer);
                    }
                    (Step::Held(_), Some(label)) => {
                        if !ended.contains(&key) {
                            recent.active.push(key.clone());
                        }
                        recent.labels.insert(key, label);
                    }
                    _ => {}
                }
            }
        }
        Ok(recent)
    }
}
