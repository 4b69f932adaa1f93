//! Statements, past balances, and the events of a period.

use std::ops::Range;

use futures::{Stream, stream};
use tollgate_ledger::{Period, ShardId, Span, Version, WalletId};
use tollgate_wire::{Order, Refusal, Reply, Request, Statement, StatementQuery};

use crate::{Client, Error};

/// From 2001 to 2096, in Unix milliseconds.
const OUR_TIME: Range<u64> = 1_000_000_000_000..4_000_000_000_000;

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

impl Client {
    /// One page of a wallet's events in a period, with the balance after each.
    pub async fn statement(&self, query: StatementQuery) -> Result<Statement, Error> {
        check_period(query.period)?;
        let reply = self.ask(self.shard_of(query.wallet), Request::Statement(query.into())).await?;
        self.unpack_statement(reply)
    }

    /// That page and all that follow it. It waits out an overloaded shard.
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
