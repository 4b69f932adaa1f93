//! The steps of the reads that need nothing but the books, the archive and speculation.

use tollgate_speculation::Speculation;
use tollgate_wire::{Refusal, Reply, Request};

use super::{
    BalancesRead, HistoryRead, Reads, SpanRead, StatementRead, Step, Task, balances::read_single,
    history::PAGE_EVENTS_MAX,
};
use crate::{
    Context,
    budgets::Permit,
    cuts, holds,
    scheduler::{BULK_COST, Cost},
};

impl Reads {
    /// Takes the first step of a read. Gives its answer, unless it needs more.
    #[expect(clippy::wildcard_enum_match_arm, reason = "the leader passes on no other request")]
    pub fn begin(
        &mut self,
        cx: &Context,
        speculation: &Speculation,
        permit: Permit,
        request: Request,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        let books = cx.books;
        let task = match request {
            Request::Balances(wallets) => {
                let task = Task::Balances(BalancesRead::new(wallets));
                return self.step(cx, speculation, Step { permit, task, events: Vec::new() }, cost);
            }
            Request::Lots => return cuts::read_lots(cx.now, speculation, cost).map(Some),
            Request::Wallets(from) => {
                *cost += BULK_COST;
                let (wallets, next) = books.page_of_wallets(from);
                return Ok(Some(Reply::Wallets { wallets, last_event: books.last_event(), next }));
            }
            Request::Holds { wallet, after, limit } => {
                let limit = usize::from(limit.clamp(1, PAGE_EVENTS_MAX));
                return holds::list(cx, wallet, after, limit, cost).map(Some);
            }
            Request::TokenLimits => {
                *cost += BULK_COST;
                return Ok(Some(Reply::TokenLimits(books.token_limits().clone())));
            }
            Request::AdminActs => {
                *cost += BULK_COST;
                return Ok(Some(Reply::AdminActs(books.admin_acts().clone().into())));
            }
            Request::Grants => {
                return Ok(Some(Reply::Grants(books.grants().values().cloned().collect())));
            }
            Request::History { wallet, from, limit } => {
                Task::History(HistoryRead::new(books, wallet, from, limit)?)
            }
            Request::RecentHistory { wallet, from, limit } => {
                Task::History(HistoryRead::new(books, wallet, from, limit)?.only_recent())
            }
            Request::Statement(query) => Task::Statement(StatementRead::new(books, *query)?.into()),
            Request::Search(query, reference) => {
                Task::Statement(StatementRead::new(books, *query)?.only(reference).into())
            }
            Request::Span(period) => Task::Span(SpanRead::new(books, period)?.into()),
            other => unreachable!("{other:?} is not a read"),
        };
        self.resume(permit, task);
        Ok(None)
    }

    /// The same for each later step.
    pub fn step(
        &mut self,
        cx: &Context,
        speculation: &Speculation,
        Step { permit, mut task, events }: Step,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        let reply = match &mut task {
            Task::Balance(id) => Some(read_single(cx.books, speculation, *id, cost)),
            Task::Balances(read) => read.step(cx.books, speculation, cost),
            Task::History(read) => read.step(cx.books, events, cost)?,
            Task::Statement(read) => read.step((cx.books, cx.archive), events, cost)?,
            Task::Span(read) => read.step(&events, cost)?.map(Reply::Span),
            Task::Request(_)
            | Task::Confirmed(_)
            | Task::Inquiry(_)
            | Task::Recall(..)
            | Task::Feed(_) => {
                unreachable!("the leader takes these steps")
            }
        };
        if reply.is_none() {
            self.resume(permit, task);
        }
        Ok(reply)
    }
}
