//! The export of one period, which is its rows of `history.csv`.
//!
//! A period without a start also has all that a retention has forgotten, as balances that are brought forward.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tollgate_client::Client;
use tollgate_ledger::{Books, Period, ShardId, Span};
use tollgate_wire::{Refusal, durable};

use crate::{
    Backup,
    export::{Table, bring_forward, create_history, write_event},
    file::unwritable,
    reminder::Reminder,
    take::{after, fetch_page},
};

/// What the export of a period has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportedPeriod {
    pub rows: u64,
    /// Whether the period had ended on every shard.
    pub is_complete: bool,
}

/// Exports a period of a running cluster into `dir`. It reads no wallet, and no event of another period.
///
/// Only the books list all wallets. So if balances must be brought forward, it takes a backup into `scratch`.
pub async fn export_period(
    client: &Client,
    period: Period,
    dir: &Path,
    scratch: &Path,
) -> Result<ExportedPeriod> {
    let shards = client.shard_count();
    let failed = |shard: ShardId| move || format!("cannot export shard {shard}");
    let span = async |shard| client.span(shard, period).await.with_context(failed(shard));
    let spans = try_join_all((0..shards).map(span)).await?;
    if period.from_ms.is_none() && spans.iter().any(|span| span.after > 0) {
        let taken = Backup::take(client, scratch).await;
        let (backup, _) = taken.context(
            "cannot bring forgotten history forward, which takes a backup; a period with --since needs none",
        )?;
        return backup.export_period(period, dir);
    }
    let apart = client.apart()?;
    let remind = |(shard, span): (_, &Span)| Reminder::of_events(&apart, shard, after(span.after));
    let reminders = Vec::from_iter((0..).zip(&spans).map(remind));
    let mut table = create_history(dir)?;
    for ((shard, span), _reminder) in (0..).zip(&spans).zip(reminders) {
        let mut cursor = after(span.after);
        while cursor.event < span.through {
            let page = fetch_page(client, shard, span.through, cursor)
                .await
                .with_context(failed(shard))?;
            let (events, next) =
                page.context("it no longer has the period's events").with_context(failed(shard))?;
            for (number, event) in (cursor.event + 1..).zip(&events) {
                write_event(&mut table, (shard, shards), number, event)?;
            }
            cursor = next;
        }
    }
    finish(table, &spans, dir)
}

impl Backup {
    /// Exports a period of this backup into `dir`. A backup has no index, so all of it is read.
    pub fn export_period(&self, period: Period, dir: &Path) -> Result<ExportedPeriod> {
        let shards = self.shard_count();
        let find = |shard| {
            let books = self.books(shard)?;
            anyhow::Ok((books.horizon().forgotten(), self.span(&books, period)?))
        };
        let (starts, spans): (Vec<_>, Vec<_>) = (0..shards).map(find).collect::<Result<_>>()?;
        let mut table = create_history(dir)?;
        for ((shard, start), span) in (0..).zip(starts).zip(&spans) {
            if period.from_ms.is_none() && start > 0 {
                bring_forward(&mut table, &self.books(shard)?, self.events(shard)?)?;
            }
            for (number, event) in (start + 1..=span.through).zip(self.events(shard)?) {
                let event = event?;
                if number > span.after {
                    write_event(&mut table, (shard, shards), number, &event)?;
                }
            }
        }
        finish(table, &spans, dir)
    }

    /// Makes the very search that the shard would have made.
    fn span(&self, books: &Books, period: Period) -> Result<Span> {
        // The search only compares times with the period's ends, so one event can stand for its like.
        let side = |at_ms| [period.from_ms, period.to_ms].map(|end| end > Some(at_ms));
        let mut turns: Vec<(u64, u64)> = Vec::new();
        for (number, event) in (books.horizon().forgotten() + 1..).zip(self.events(books.shard())?)
        {
            let at_ms = event?.at_ms;
            if turns.last().is_none_or(|&(_, last_ms)| side(last_ms) != side(at_ms)) {
                turns.push((number, at_ms));
            }
        }
        let mut search = books.search_span(period);
        while let Some(needed) = search.needs() {
            let passed = turns.partition_point(|&(number, _)| number <= needed);
            ensure!(passed > 0, "shard {}'s events are missing", books.shard());
            search.take(turns[passed - 1].1);
        }
        Ok(search.found().ok_or(Refusal::ForgottenTime)?)
    }
}

fn finish(table: Table, spans: &[Span], dir: &Path) -> Result<ExportedPeriod> {
    let rows = table.finish()?;
    durable::sync_folder(dir).with_context(|| unwritable(dir))?;
    Ok(ExportedPeriod { rows, is_complete: spans.iter().all(|span| span.is_complete) })
}
