//! Finds paid rows in their payer's history, where one costs a fraction of what its lookup does.
//!
//! This only spares lookups. A row that it does not find, for whatever reason, is still looked up.

use std::{collections::HashMap, pin::pin};

use futures::TryStreamExt;
use tollgate_client::Client;
use tollgate_ledger::{Fact, Key, Period, Status, Step, WalletId};
use tollgate_wire::{Order, StatementQuery};

use super::{Payroll, Row, report::Progress};

/// Fewer rows are looked up as quickly as one page is read.
const ROWS_MIN: usize = 256;
/// So many events cost about as much as one lookup. A payer with more other traffic is given up.
pub(super) const EVENTS_PER_ROW_MAX: usize = 8;

impl Payroll {
    pub(super) async fn search_histories(&mut self, client: &Client) {
        let mut by_payer = HashMap::<_, Vec<_>>::new();
        for row in self.rows.iter_mut().filter(|row| row.is_due()) {
            if let Some(at_ms) = self.payers[&row.payer()].granted_at_ms {
                by_payer.entry((row.payer(), at_ms)).or_default().push(row);
            }
        }
        for ((payer, at_ms), rows) in by_payer.into_iter().filter(|(_, it)| it.len() >= ROWS_MIN) {
            let rows = rows.into_iter().map(|row| (row.id().key, row)).collect();
            search(client, payer, at_ms, rows).await;
        }
    }
}

async fn search(client: &Client, payer: WalletId, from_ms: u64, mut rows: HashMap<Key, &mut Row>) {
    let (progress, mut events_left) =
        (Progress::new("checking", rows.len()), EVENTS_PER_ROW_MAX * rows.len());
    let period = Period { from_ms: Some(from_ms), to_ms: None };
    let mut pages = pin!(client.statement_pages(StatementQuery::new(payer, period, Order::Oldest)));
    while !rows.is_empty()
        && events_left > 0
        && let Ok(Some(page)) = pages.try_next().await
    {
        events_left = events_left.saturating_sub(page.lines.len());
        for line in page.lines {
            if let Fact::Transfer { transfer, step: Step::Completed | Step::Settled, .. } =
                line.event.fact
                && transfer.id.wallet == payer
                && transfer.leg().is_none()
                && let Some(row) = rows.remove(&transfer.id.key)
            {
                row.note_earlier(transfer, Status::Completed);
                progress.advance();
            }
        }
    }
}
