//! The export of one period, which is its rows of `history.csv`.
//!
//! A period without a start also has all that a retention has forgotten, as balances that are brought forward.

use std::{fmt, ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tollgate_client::{Client, Forks};
use tollgate_ledger::{Books, Event, Period, ShardId, Span};
use tollgate_wire::{Cursor, Refusal, Reply, Request, durable};

use crate::{
    Backup,
    export::{Forward, History},
    file::{Spool, unwritable},
    reminder::Reminder,
    take::{after, fetch_page},
};

/// How often an export looks for a shard's oldest event again, if a retention has forgotten it meanwhile.
const RESTARTS_MAX: usize = 8;

/// What the export of a period has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportedPeriod {
    pub rows: u64,
    /// Whether the period had ended on every shard.
    pub is_complete: bool,
}

/// Exports a period of a running cluster into `dir`.
pub async fn export_period(client: &Client, period: Period, dir: &Path) -> Result<ExportedPeriod> {
    loop {
        let client = client.current();
        match export_from_shards(&client, period, dir).await {
            Err(_) if client.is_outdated() => {}
            result => return result,
        }
    }
}

async fn export_from_shards(client: &Client, period: Period, dir: &Path) -> Result<ExportedPeriod> {
    let shards = client.shard_count();
    let failed = |shard: ShardId| move || format!("cannot export shard {shard}");
    let span = async |shard| client.span(shard, period).await.with_context(failed(shard));
    let mut spans = try_join_all((0..shards).map(span)).await?;
    let apart = client.apart()?;
    let remind = |(shard, span): (_, &Span)| Reminder::of_events(&apart, shard, after(span.after));
    let reminders = Vec::from_iter((0..).zip(&spans).map(remind));
    let mut table = History::create(dir)?;
    for ((shard, span), _reminder) in (0..).zip(&mut spans).zip(reminders) {
        let exported = export_shard(client, &mut table, shard, (period, span), dir).await;
        if let Err(error) = exported.with_context(failed(shard)) {
            table.discard();
            return Err(error);
        }
    }
    finish(table, &spans, dir)
}

#[derive(Debug)]
struct EventsGone;

impl fmt::Display for EventsGone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("it no longer has the period's events")
    }
}

/// A period without a start begins with whatever event is the shard's oldest by now, and `span` is updated.
async fn export_shard(
    client: &Client,
    table: &mut History,
    shard: ShardId,
    (period, span): (Period, &mut Span),
    dir: &Path,
) -> Result<()> {
    let (place, inherited) = ((shard, client.shard_map()), client.forks(shard).await?.inherited());
    if period.from_ms.is_some() {
        let write = |number, event: &_| table.add(place, inherited, number, event);
        return each_event(client, shard, (span.after, span.through), write).await;
    }
    let Oldest { spool, listing } = Oldest::fetch(client, shard, (period, span), dir).await?;
    let events = || spool.read().map(|events| (span.after + 1..).zip(events));
    if let Some(Listing { mut balances, .. }) = listing {
        for (number, event) in events()? {
            balances.undo(number, &event?);
        }
        balances.write(table, span.after)?;
    }
    events()?
        .take_while(|&(number, _)| number <= span.through)
        .try_for_each(|(number, event)| table.add(place, inherited, number, &event?))
}

/// A shard's events from its oldest on. They are fetched in one go, since a horizon waits only so long for its
/// readers, and another reader may have used that time up.
struct Oldest {
    spool: Spool,
    /// Set if anything is forgotten. The spool then has every event that the listing includes.
    listing: Option<Listing>,
}

/// A shard's wallets, whose pages were read between two of its events.
struct Listing {
    balances: Forward,
    events: RangeInclusive<u64>,
}

impl Oldest {
    async fn fetch(
        client: &Client,
        shard: ShardId,
        (period, span): (Period, &mut Span),
        dir: &Path,
    ) -> Result<Self> {
        let mut listing: Option<Listing> = None;
        for _ in 0..=RESTARTS_MAX {
            if span.after > 0 && listing.is_none() {
                listing = Some(Listing::fetch(client, shard).await?);
            }
            *span = client.span(shard, period).await?;
            listing.take_if(|it| *it.events.start() < span.after);
            if span.after > 0 && listing.is_none() {
                continue;
            }
            let last = listing.as_ref().map_or(0, |it| *it.events.end()).max(span.through);
            let mut spool = Spool::create(dir)?;
            match each_event(client, shard, (span.after, last), |_, it| spool.push(it)).await {
                Err(error) if error.is::<EventsGone>() => {}
                result => {
                    return result.and_then(|()| spool.flush()).map(|()| Self { spool, listing });
                }
            }
        }
        bail!("{EventsGone}, or those that lead back to its first balances; give --since too")
    }
}

impl Listing {
    async fn fetch(client: &Client, shard: ShardId) -> Result<Self> {
        let (mut balances, mut place) = (Forward::default(), Some(0));
        let (mut first, mut last) = (u64::MAX, 0);
        while let Some(from) = place {
            let reply = client.insist(shard, Request::Wallets(from)).await?;
            let Reply::Wallets { wallets, last_event, next } = reply else {
                bail!("it sent no wallets")
            };
            balances.add(wallets, last_event);
            (place, first, last) = (next, first.min(last_event), last_event);
        }
        Ok(Self { balances, events: first..=last })
    }
}

pub(crate) async fn each_event(
    client: &Client,
    shard: ShardId,
    (start, through): (u64, u64),
    mut take: impl FnMut(u64, &Event) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor::in_span(start);
    while cursor.event < through {
        let page = fetch_page(client, shard, through, cursor).await?;
        let (events, next) = page.context(EventsGone)?;
        (cursor.event + 1..).zip(&events).try_for_each(|(number, event)| take(number, event))?;
        cursor = next;
    }
    Ok(())
}

impl Backup {
    /// Exports a period of this backup into `dir`. A backup has no index, so all of it is read.
    pub fn export_period(&self, period: Period, dir: &Path) -> Result<ExportedPeriod> {
        let shards = self.shard_count();
        let find = |shard| {
            let books = self.books(shard)?;
            anyhow::Ok((
                (books.horizon().forgotten(), Forks::of(&books).inherited()),
                self.span(&books, period)?,
            ))
        };
        let (starts, spans): (Vec<_>, Vec<_>) = (0..shards).map(find).collect::<Result<_>>()?;
        let mut table = History::create(dir)?;
        for ((shard, (start, inherited)), span) in (0..).zip(starts).zip(&spans) {
            if period.from_ms.is_none() && start > 0 {
                Forward::to_horizon(&self.books(shard)?, self.events(shard)?)?
                    .write(&mut table, start)?;
            }
            for (number, event) in (start + 1..=span.through).zip(self.events(shard)?) {
                let event = event?;
                if number > span.after {
                    table.add((shard, self.shard_map()), inherited, number, &event)?;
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
        let mut search = books.search_remembered_span(period);
        while let Some(needed) = search.needs() {
            let passed = turns.partition_point(|&(number, _)| number <= needed);
            ensure!(passed > 0, "shard {}'s events are missing", books.shard());
            search.take(turns[passed - 1].1);
        }
        Ok(search.found().ok_or(Refusal::ForgottenTime)?)
    }
}

fn finish(table: History, spans: &[Span], dir: &Path) -> Result<ExportedPeriod> {
    let rows = table.finish()?;
    durable::sync_folder(dir).with_context(|| unwritable(dir))?;
    Ok(ExportedPeriod { rows, is_complete: spans.iter().all(|span| span.is_complete) })
}
