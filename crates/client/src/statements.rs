//! Statements, past balances, and the events of a period.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use futures::{Stream, stream};
use tollgate_ledger::{Fact, Period, Reference, ShardId, Span, Version, WalletId};
use tollgate_wire::{Order, Refusal, Reply, Request, Statement, StatementLine, StatementQuery};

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

/// Keeps only the first `room` lines of a page that have this reference. If it has more, it ends before the next.
fn sift(page: &mut Statement, order: Order, reference: &Reference, room: usize) {
    let has_it = |line: &StatementLine| matches!(&line.event.fact, Fact::Transfer { transfer, .. } if transfer.reference() == Some(reference));
    let surplus = page.lines.iter().enumerate().filter(|(_, line)| has_it(line)).nth(room);
    if let Some((end, line)) = surplus {
        page.next = Some(line.number);
        match order {
            Order::Newest => page.opening = line.balance_after,
            Order::Oldest => {
                page.closing = page.lines[..end].last().map_or(page.opening, |it| it.balance_after)
            }
        }
        page.lines.truncate(end);
    }
    page.lines.retain(has_it);
}

impl Client {
    /// One page of a wallet's events in a period, with the balance after each.
    pub async fn statement(&self, query: StatementQuery) -> Result<Statement, Error> {
        check_period(query.period)?;
        let reply = self.ask(self.shard_of(query.wallet), Request::Statement(query.into())).await?;
        self.unpack_statement(reply)
    }

    /// One page of a statement, with only the events that have this `reference`, if one is given.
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
        let (end, limit) = (Instant::now() + SEARCH_TIME, usize::from(query.limit));
        let mut found =
            self.statement(StatementQuery { limit: SEARCH_FIRST_PAGE, ..query }).await?;
        sift(&mut found, query.order, reference, limit);
        while found.next.is_some() && found.lines.len() < limit && Instant::now() < end {
            let further = StatementQuery { from: found.next, limit: u16::MAX, ..query };
            // What has been found is still true, and the next page will meet the trouble if that lasts.
            let Ok(mut page) = self.statement(further).await else { break };
            sift(&mut page, query.order, reference, limit - found.lines.len());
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
        match self.insist(shard, Request::Status).await? {
            Reply::Status(status) => Ok(status.versions.stage.active),
            _ => Err(Error::wrong_reply()),
        }
    }

    fn unpack_statement(&self, reply: Reply) -> Result<Statement, Error> {
        let Reply::Statement(page) = reply else { return Err(Error::wrong_reply()) };
        Ok(Statement { names: page.names.with_root(self.cluster().root_token()), ..*page })
    }
}
