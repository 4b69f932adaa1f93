use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
};

use tollgate_ledger::{
    Acceptance, Binder, Kind, Leg, Mark, Marker, MemoryArchive, Op, PAGES, Transfer, TransferId,
    WalletId,
};

use super::*;
use tollgate_ledger::Amount;

#[derive(Default)]
struct CountingArchive {
    events: MemoryArchive,
    markers: RefCell<BTreeSet<Marker>>,
    events_read: Cell<usize>,
}

impl Archive for CountingArchive {
    fn last(&self) -> u64 {
        self.events.last()
    }

    fn wants_markers(&self, number: u64) -> bool {
        Marker::is_due(number)
    }

    fn append(&mut self, event: Event) {
        self.events.append(event);
    }

    fn note_marker(&self, marker: Marker) {
        self.markers.borrow_mut().insert(marker);
    }

    fn skip_to(&mut self, _: u64) {}

    fn find(&self, _: Mark, _: &TransferId) -> Option<u64> {
        None
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.events_read.update(|count| count + limit);
        self.events.read(from, limit)
    }
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

struct Shard(Books, CountingArchive);

impl Shard {
    /// At each of these times wallet 1 pays 1 to wallet 2, and 2 to wallet 3.
    fn with(times_ms: impl IntoIterator<Item = u64>) -> Self {
        let mut shard = Self(Books::new(0, 1), CountingArchive::default());
        let issue = Transfer::new("1:issue".parse().unwrap(), Kind::Issue, Amount(1_000_000));
        for op in [Op::Open([1, 2, 3].map(wallet).into()), Op::Post(issue, Acceptance::Durable)] {
            shard.0.apply(&op, 0, &mut shard.1).unwrap();
        }
        shard.pay_at(times_ms);
        shard
    }

    fn pay_at(&mut self, times_ms: impl IntoIterator<Item = u64>) {
        for at_ms in times_ms {
            let legs = [2, 3].map(|to| Leg { to: wallet(to), amount: Amount(to - 1) });
            let split =
                Transfer::split(format!("1:{}", self.0.last_event()).parse().unwrap(), legs.into());
            self.0.apply(&Op::Post(split, Acceptance::Durable), at_ms, &mut self.1).unwrap();
        }
    }

    fn page(&self, asked: StatementQuery) -> Result<Statement, Refusal> {
        let (Self(books, archive), mut read) = (self, StatementRead::new(&self.0, asked)?);
        loop {
            let query = read.query(books);
            if let Some(Query::Markers { wallet, after, found }) = &query {
                let all = archive.markers.borrow();
                let later = all.iter().filter(|it| it.wallet == *wallet && it.event > *after);
                found.set(later.copied().take(Marker::FOUND_MAX).collect()).unwrap();
            }
            let events = query.and_then(|it| archive.read_from_memory(&it)).unwrap_or_default();
            if let Some(Reply::Statement(page)) = read.step((books, archive), events, &mut 0)? {
                return Ok(*page);
            }
        }
    }

    /// The numbers of wallet 1's events in a period, each with the balance after it, oldest first.
    fn statement(&self, (from_ms, to_ms): (u64, u64), order: Order) -> Vec<(u64, u64)> {
        let (mut asked, mut lines) = (query(from_ms, to_ms, order), Vec::new());
        loop {
            let page = self.page(StatementQuery { limit: 70, ..asked }).unwrap();
            lines.extend(page.lines.iter().map(|it| (it.number, it.balance_after.0 as u64)));
            asked.from = page.next;
            if page.next.is_none() {
                return if order == Order::Oldest {
                    lines
                } else {
                    lines.into_iter().rev().collect()
                };
            }
        }
    }

    /// How many events it reads for a statement of 50 in the middle of the history, which must be right.
    fn cost(&self, order: Order) -> usize {
        let middle = self.0.clock_ms() / 2;
        self.1.events_read.set(0);
        assert_eq!(
            self.statement((middle, middle + 25), order),
            expected(2 * middle..2 * middle + 50)
        );
        self.1.events_read.get()
    }
}

fn query(from_ms: u64, to_ms: u64, order: Order) -> StatementQuery {
    StatementQuery::new(wallet(1), Period { from_ms: Some(from_ms), to_ms: Some(to_ms) }, order)
}

fn expected(events: std::ops::Range<u64>) -> Vec<(u64, u64)> {
    events.map(|number| (number, 1_000_000 - (number - 1) * 3 / 2)).collect()
}

#[test]
fn a_statement_costs_about_the_same_in_a_history_a_hundred_times_as_long() {
    for shard in [1_000, 100_000].map(|payments| Shard::with(1..=payments)) {
        for cost in [Order::Newest, Order::Oldest].map(|order| shard.cost(order)) {
            assert!(cost < 800, "{cost} of {} events were read", shard.0.last_event());
        }
    }
}

#[test]
fn a_history_without_markers_is_walked_once_and_in_bounded_parts() {
    let shard = Shard::with(1..=100_000);
    shard.1.markers.take();
    assert_eq!(shard.page(query(50_000, 50_025, Order::Oldest)), Err(Refusal::Undecided));
    assert!((30_000..40_000).contains(&shard.cost(Order::Oldest)));
    assert!(shard.cost(Order::Oldest) < 800);
}

#[test]
fn a_marker_that_is_damaged_or_of_another_history_is_not_used() {
    let shard = Shard::with(1..=1_000);
    let damaged =
        shard.1.markers.take().into_iter().map(|it| Marker { balance: Amount(500_000), ..it });
    let other = &shard.1.read(1, 1)[0];
    let stale =
        (990..1_100).map(|number| Marker::new(wallet(1), (number, other), Amount(500_000).into()));
    for markers in [damaged.collect(), stale.collect()] {
        shard.1.markers.replace(markers);
        assert!(shard.cost(Order::Newest) > 950);
    }
}

#[test]
fn successive_statements_miss_and_repeat_nothing_when_the_clock_steps_back() {
    let seconds = |range: std::ops::Range<u64>| range.map(|second| second * 1_000);
    let mut shard = Shard::with(seconds(1..200));
    assert!(!shard.page(query(0, 200_000, Order::Oldest)).unwrap().is_complete);
    assert!(shard.page(query(0, 190_000, Order::Oldest)).unwrap().is_complete);
    let first = shard.statement((0, 190_000), Order::Oldest);
    shard.pay_at([20..150, 10..180, 50..300].into_iter().flat_map(seconds));
    let mut binder = Binder::default();
    (0..PAGES).for_each(|number| binder.add(&shard.0.page(number)).unwrap());
    shard.0 = binder.finish().unwrap();

    for order in [Order::Newest, Order::Oldest] {
        let all = [(0, 190_000), (190_000, 250_000), (250_000, 300_000)]
            .map(|it| shard.statement(it, order));
        assert_eq!(all[0], first);
        assert_eq!(all.concat(), expected(1..shard.0.last_event() + 1));
    }
}

#[test]
fn a_cursor_from_outside_the_period_or_the_wallet_is_refused() {
    let shard = Shard::with(1..=100);
    for order in [Order::Newest, Order::Oldest] {
        for (id, from) in [(1, 19), (1, 40), (2, 31)] {
            let asked =
                StatementQuery { wallet: wallet(id), from: Some(from), ..query(10, 20, order) };
            assert_eq!(shard.page(asked), Err(strange_cursor()));
        }
    }
}
