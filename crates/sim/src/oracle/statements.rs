//! Holds each page of a statement against a sum over the shard's whole history, from its first event.

use tollgate_ledger::{Books, Event, Fact, Period, ShardId, Signed, Step, WalletId};
use tollgate_wire::{Order, Refusal, Reply, Statement, StatementLine, StatementQuery};

use super::{Check, Oracle, Tick, answers::concerns, ensure};

/// Each time that a shard's clock has reached a new height: that time, and the last event before it.
#[derive(Clone, Default)]
pub struct Heights(Vec<(u64, u64)>);

impl Heights {
    /// An op has been applied to `books`, whose last event had been `before`.
    pub fn note(&mut self, books: &Books, before: u64) {
        if self.0.last().is_none_or(|&(at_ms, _)| at_ms < books.clock_ms()) {
            self.0.push((books.clock_ms(), before));
        }
    }

    /// The last event before the clock first reached this time, if it has.
    fn fall(&self, at_ms: u64) -> Option<u64> {
        self.0.iter().find(|&&(reached_ms, _)| reached_ms >= at_ms).map(|&(_, event)| event)
    }
}

impl Oracle {
    pub(super) fn check_statement(
        &self,
        (shard, asked): (ShardId, Tick),
        query: &StatementQuery,
        result: &Result<Reply, Refusal>,
    ) -> Check {
        let (books, heights) = (self.truth.books(shard), self.truth.heights(shard));
        let (Period { from_ms, to_ms }, forgotten) = (query.period, books.gone());
        let end = to_ms.and_then(|at_ms| heights.fall(at_ms));
        let start = from_ms.map(|at_ms| heights.fall(at_ms).unwrap_or(books.last_event()));
        let span = start.unwrap_or(0) + 1..=end.unwrap_or(books.last_event());
        // The heights go by events' dates, which were not the times in a stretch of doubt.
        if let Some(doubt) = from_ms.into_iter().chain(to_ms).find_map(|it| books.doubt_about(it)) {
            let is_complete = matches!(result, Ok(Reply::Statement(page)) if page.is_complete);
            ensure!(!is_complete, "statement", "{query:?} is in {doubt:?}");
            return Ok(());
        }
        let is_right = match result {
            Ok(Reply::Statement(page)) => {
                let lines = self.lines_of(shard, query.wallet);
                // The answer is that of some moment since it was asked for.
                let fits = self.truth.moments_since(shard, asked).any(|(last, forgotten)| {
                    let first = start.map_or(forgotten, |start| start.min(last)) + 1;
                    first > forgotten
                        && is_page(page, query, &lines, (first, last.min(*span.end())))
                });
                fits && (end.is_some() || !page.is_complete)
            }
            Err(Refusal::ForgottenTime) => {
                forgotten > 0 && start.or(end).is_some_and(|it| it <= forgotten)
            }
            Err(Refusal::Forgotten(..)) => query.from.is_some_and(|from| from <= forgotten),
            Err(Refusal::Invalid(_)) => query.from.is_some_and(|from| !span.contains(&from)),
            Ok(_) => false,
            Err(_) => true,
        };
        ensure!(is_right, "statement", "{query:?}, of events {span:?}, gave {result:?}");
        Ok(())
    }

    fn lines_of(&self, shard: ShardId, wallet: WalletId) -> Vec<StatementLine> {
        let events = self.events(shard, 0, self.truth.books(shard).last_event());
        let mut balance = Signed(0);
        Vec::from_iter(events.filter(|(_, event)| concerns(event, wallet)).map(
            |(number, event)| {
                balance = after(&event, wallet, balance);
                StatementLine { number, event, balance_after: balance }
            },
        ))
    }
}

/// Whether `page` answers `query`, given all the wallet's lines and the period's first and last events.
fn is_page(
    page: &Statement,
    query: &StatementQuery,
    all: &[StatementLine],
    (first, last): (u64, u64),
) -> bool {
    let (first, last) = match query.order {
        Order::Newest => (first, query.from.unwrap_or(last)),
        Order::Oldest => (query.from.unwrap_or(first), last),
    };
    // A page has all from its start up to the next one's. That may be at another wallet's event, in the
    // chain which the two shared before they were opened.
    let (low, high) = match (query.order, page.next) {
        (_, None) => (first, last),
        (Order::Newest, Some(next)) => (next + 1, last),
        (Order::Oldest, Some(next)) => (first, next - 1),
    };
    let [start, end] = [low - 1, high].map(|number| all.partition_point(|it| it.number <= number));
    let balance =
        |count| all[..count].last().map_or(Signed(0), |it: &StatementLine| it.balance_after);
    let mut lines = page.lines.clone();
    if query.order == Order::Newest {
        lines.reverse();
    }
    all.get(start..end) == Some(&lines)
        && (page.opening, page.closing) == (balance(start), balance(end))
        && lines.len() <= query.limit.into()
        && page
            .next
            .is_none_or(|next| (first..=last).contains(&next) && (query.limit == 0 || low <= high))
}

/// A wallet's balance after an event that concerns it.
fn after(event: &Event, wallet: WalletId, before: Signed) -> Signed {
    let Fact::Transfer { transfer, step, .. } = &event.fact else { return before };
    let amount = i128::from(transfer.amount.0);
    match step {
        Step::Completed if transfer.payee() == Some(wallet) => Signed(before.0 + amount),
        Step::Completed | Step::Debited(_) => Signed(before.0 - amount),
        Step::Credited | Step::Refunded(_) => Signed(before.0 + amount),
        _ => before,
    }
}
