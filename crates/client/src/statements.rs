//! Statements, past balances, and the events of a period.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use futures::{Stream, stream};
use tollgate_ledger::{Period, Reference, ShardId, Signed, Span, Version, WalletId};
use tollgate_wire::{
    Order, Refusal, Reply, Request, Statement, StatementQuery, upgrade::VersionStatus,
};

use crate::{Client, Error};

/// From 2001 to 2096, in Unix milliseconds.
const OUR_TIME: Range<u64> = 1_000_000_000_000..4_000_000_000_000;
/// One page of a search goes on for no longer than this, so that a long history meets no deadline.
const SEARCH_TIME: Duration = Duration::from_secs(1);
/// A search reads this many events first, since the latest are the likeliest, and then as many as it may.
const SEARCH_FIRST_PAGE: u16 = 64;

/// Refuses a time in seconds, microseconds or nanoseconds, which would get a true answer about another
/// age. 0 and other large numbers pass, since they stand for the beginning and the end of time.
fn check_time(ms: u64) -> Result<(), Error> {
    let is_finer = [1_000, 1_000_000].iter().any(|per_ms| OUR_TIME.contains(&(ms / per_ms)));
    if is_finer || (1..OUR_TIME.start).contains(&ms) {
        let flaw = format!("{ms} is not a time in Unix milliseconds, which has 13 digits");
        return Err(Error::refused(Refusal::Invalid(flaw)));
    }
    Ok(())
}

fn check_period(Period { from_ms, to_ms }: Period) -> Result<(), Error> {
    from_ms.into_iter().chain(to_ms).try_for_each(check_time)
}

/// If a page of a search has more lines than there is `room` for, ends it before the first of those.
fn shorten(page: &mut Statement, query: StatementQuery, room: usize) {
    let Some(line) = page.lines.get(room) else { return };
    page.next = Some(line.number);
    match query.order {
        Order::Newest => page.opening = line.balance_after,
        Order::Oldest => {
            page.closing = Signed(line.balance_after.0 - line.event.change_of(query.wallet))
        }
    }
    page.lines.truncate(room);
}

impl Client {
    /// One page of a wallet's events in a period, with the balance after each.
    pub async fn statement(&self, query: StatementQuery) -> Result<Statement, Error> {
        check_period(query.period)?;
        let reply = self.ask(self.shard_of(query.wallet), Request::Statement(query.into())).await?;
        self.unpack_statement(reply)
    }

    /// One page of a statement, with only the events that have this `reference`, if one is given. That
    /// needs version 19.
    ///
    /// It reads the history for about a second, so a page may be empty and still have a `next`. Its `opening`
    /// and `closing` are the balances at the ends of what it has read.
    pub async fn search(
        &self,
        query: StatementQuery,
        reference: Option<&Reference>,
    ) -> Result<Statement, Error> {
        let Some(reference) = reference else { return self.statement(query).await };
        if reference.as_str().is_empty() {
            return Err(Error::refused(Refusal::Invalid("a reference cannot be empty".into())));
        }
        check_period(query.period)?;
        let read = async |from, limit, room| {
            let request =
                Request::Search(StatementQuery { from, limit, ..query }.into(), reference.clone());
            let mut page =
                self.unpack_statement(self.ask(self.shard_of(query.wallet), request).await?)?;
            shorten(&mut page, query, room);
            Ok::<_, Error>(page)
        };
        let (end, limit) = (Instant::now() + SEARCH_TIME, usize::from(query.limit));
        let mut found = read(query.from, SEARCH_FIRST_PAGE, limit).await?;
        while found.next.is_some() && found.lines.len() < limit && Instant::now() < end {
            // What has been found is still true, and the next page will meet the trouble if that lasts.
            let Ok(mut page) = read(found.next, u16::MAX, limit - found.lines.len()).await else {
                break;
            };
            match query.order {
                Order::Newest => found.opening = page.opening,
                Order::Oldest => found.closing = page.closing,
            }
            found.next = page.next;
            found.lines.append(&mut page.lines);
            found.names.extend(page.names);
        }
        Ok(found)
    }

    /// The [page](Self::statement) of this query and all that follow it. It waits out an overloaded shard.
    pub fn statement_pages(
        &self,
        first: StatementQuery,
    ) -> impl Stream<Item = Result<Statement, Error>> {
        stream::try_unfold(Some(first), async move |query| {
            let Some(query) = query else { return Ok(None) };
            check_period(query.period)?;
            let reply =
                self.insist(self.shard_of(query.wallet), Request::Statement(query.into())).await?;
            let page = self.unpack_statement(reply)?;
            let next = page.next.map(|_| StatementQuery { from: page.next, ..query });
            Ok(Some((page, next)))
        })
    }

    /// A page without events, whose `closing` is the final balance at the end of this Unix millisecond.
    pub async fn balance_at(&self, wallet: WalletId, at_ms: u64) -> Result<Statement, Error> {
        check_time(at_ms)?;
        let period = Period { from_ms: None, to_ms: at_ms.checked_add(1) };
        let query =
            StatementQuery { limit: 0, ..StatementQuery::new(wallet, period, Order::Newest) };
        let reply = self.ask(self.shard_of(wallet), Request::Statement(query.into())).await?;
        self.unpack_statement(reply)
    }

    /// Which of a shard's events a period has. The [feed](Self::feed) then gives them.
    pub async fn span(&self, shard: ShardId, period: Period) -> Result<Span, Error> {
        check_period(period)?;
        match self.insist(shard, Request::Span(period)).await? {
            Reply::Span(span) => Ok(span),
            _ => Err(Error::wrong_reply()),
        }
    }

    /// The version that is active on a shard.
    pub async fn active_version(&self, shard: ShardId) -> Result<Version, Error> {
        Ok(self.version_status(shard).await?.stage.active)
    }

    /// The versions of a shard's books, and of its leader's program.
    pub(crate) async fn version_status(&self, shard: ShardId) -> Result<VersionStatus, Error> {
        match self.insist(shard, Request::Status).await? {
            Reply::Status(status) => Ok(status.versions),
            _ => Err(Error::wrong_reply()),
        }
    }

    fn unpack_statement(&self, reply: Reply) -> Result<Statement, Error> {
        let Reply::Statement(page) = reply else { return Err(Error::wrong_reply()) };
        Ok(Statement { names: page.names.with_root(self.cluster().root_token()), ..*page })
    }
}
