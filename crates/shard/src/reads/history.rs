//! Pages of a wallet's history.
//!
//! Each event is a read from the archive, perhaps from its disk, so a page is gathered over several
//! steps. It starts from the wallet's newest event after its read index, and events never change, so
//! the answer is the one that would have been given then.

use std::borrow::Cow;

use tollgate_ledger::{Books, Event, Query, WalletId};
use tollgate_wire::{Refusal, Reply};

use crate::{
    scheduler::{Cost, LINK_COST},
    shelf::is_for_shelf,
};

/// The most events in a page.
pub(super) const PAGE_EVENTS_MAX: u16 = 1_024;
/// The most that a leader reads in one step on its own thread.
pub(super) const STEP_EVENTS: usize = 32;
/// A page ends early once it has passed so many events of other wallets, in the chain that this one
/// shared before it was opened.
const PASSED_MAX: usize = 256;
/// What an event takes in memory, with the longest keys.
const EVENT_BYTES: usize = 256;

/// Which events a walk may read.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    /// Those that are not forgotten.
    Recent,
    /// Also those on the shelf.
    Shelved,
    /// Those of the closed shelf that it begins on. Its floor is there too.
    Closed,
}

/// A walk back through one wallet's events, as far as they are kept.
pub(crate) struct HistoryRead {
    wallet: WalletId,
    limit: usize,
    next: u64,
    /// It goes no further back than to the event after this one.
    floor: u64,
    reach: Reach,
    passed: usize,
    events: Vec<(u64, Event)>,
}

impl HistoryRead {
    /// The most memory that a page with this limit takes.
    pub fn bytes(limit: u16) -> usize {
        usize::from(limit.min(PAGE_EVENTS_MAX)) * EVENT_BYTES
    }

    pub fn new(
        books: &Books,
        wallet: WalletId,
        from: Option<u64>,
        limit: u16,
    ) -> Result<Self, Refusal> {
        let newest = books.wallet(wallet).ok_or(Refusal::NotFound)?.last_event;
        let forgotten = books.gone();
        match from {
            Some(from) if (1..=forgotten).contains(&from) => {
                Err(Refusal::Forgotten(forgotten, 0, 0))
            }
            Some(from) if from > newest => Err(strange_cursor()),
            _ => Ok(Self::between(wallet, 0, from.unwrap_or(newest), limit)),
        }
    }

    /// Reads from event `next` of the wallet's chain, and stops above event `floor`.
    pub(super) fn between(wallet: WalletId, floor: u64, next: u64, limit: u16) -> Self {
        Self {
            wallet,
            limit: limit.min(PAGE_EVENTS_MAX).into(),
            next,
            floor,
            reach: Reach::Shelved,
            passed: 0,
            events: Vec::new(),
        }
    }

    pub fn only_recent(self) -> Self {
        self.reaching(Reach::Recent)
    }

    pub(super) fn reaching(self, reach: Reach) -> Self {
        Self { reach, ..self }
    }

    fn floor(&self, books: &Books) -> u64 {
        self.floor.max(match self.reach {
            Reach::Recent => books.horizon().forgotten(),
            Reach::Shelved => books.gone(),
            Reach::Closed => 0,
        })
    }

    /// The events that its next step needs, unless the page is complete.
    pub fn query(&self, books: &Books) -> Option<Query> {
        let (limit, after) = (self.limit - self.events.len(), self.floor(books));
        let query = Query::History { wallet: self.wallet, from: self.next, after, limit };
        (limit > 0 && self.passed < PASSED_MAX && self.next > after).then_some(query)
    }

    /// Takes the events of its [query](Self::query), and gives the page once it is complete.
    pub fn step(
        &mut self,
        books: &Books,
        events: Vec<Event>,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        *cost += LINK_COST * events.len();
        // An event that the archive has dropped meanwhile comes from the shelf in the next step.
        if events.is_empty() && self.query(books).is_some_and(|it| !is_for_shelf(books, &it)) {
            return Err(strange_cursor());
        }
        let floor = self.floor(books);
        for event in events {
            if self.next <= floor || self.passed == PASSED_MAX {
                break;
            }
            let earlier = event.earlier_in_chain(self.wallet).ok_or_else(strange_cursor)?;
            let number = std::mem::replace(&mut self.next, earlier);
            match event.earlier(self.wallet) {
                Some(_) => self.events.push((number, event)),
                None => self.passed += 1,
            }
        }
        if self.query(books).is_some() {
            return Ok(None);
        }
        let next = Some(self.next).filter(|&next| next > floor);
        let names = books.token_names(self.events.iter().map(|(_, event)| event.by));
        Ok(Some(Reply::History { events: std::mem::take(&mut self.events), next, names }))
    }
}

/// As much of a query as a leader may run on its own thread at once.
pub(super) fn one_step_of(query: &Query) -> Cow<'_, Query> {
    let &Query::History { wallet, from, after, limit } = query else { return Cow::Borrowed(query) };
    Cow::Owned(Query::History { wallet, from, after, limit: limit.min(STEP_EVENTS) })
}

pub(super) fn strange_cursor() -> Refusal {
    Refusal::Invalid("that cursor is not from this wallet's history".into())
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{
        Amount, Archive, Binder, Kind, MemoryArchive, Op, PAGES, Reason, Transfer,
    };

    use super::*;

    /// Wallets 1, 1022 and 2043 share a chain until they are opened, and 2 is in another.
    #[test]
    fn a_history_has_the_events_from_before_its_wallet_was_opened_and_no_others() {
        let wallet = |number| WalletId::new(number).unwrap();
        let pay = |number, (payer, payee)| {
            Transfer::new(
                format!("{payer}:{number}").parse().unwrap(),
                Kind::Payment(wallet(payee)),
                Amount(5),
            )
        };
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let mut pairs = vec![(1, 2), (2, 1), (1, 1022), (1022, 1), (2043, 1022), (2, 2043)];
        pairs.extend([(1022, 2); 2 * PASSED_MAX]);
        for opened in [2043, 2, 1, 1022] {
            for &pair in &pairs {
                let transfer = pay(books.last_event(), pair);
                let op = Op::Revert(transfer, Reason::LeaderLost, None);
                books.apply(&op, 0, &mut archive).unwrap();
            }
            let mut binder = Binder::default();
            (0..PAGES).for_each(|number| binder.add(&books.page(number)).unwrap());
            books = binder.finish().unwrap();
            books.apply(&Op::Open(vec![wallet(opened)]), 0, &mut archive).unwrap();
        }

        for id in [1, 2, 1022, 2043].map(wallet) {
            let (mut history, mut from) = (Vec::new(), None);
            let mut read = HistoryRead::new(&books, id, from, 100).unwrap();
            while history.is_empty() || from.is_some() {
                let run = |query: Query| query.run(|from, limit| archive.read(from, limit));
                let events = read.query(&books).map(run).unwrap_or_default();
                let page = read.step(&books, events, &mut Cost::default()).unwrap();
                assert!(read.passed < PASSED_MAX + STEP_EVENTS);
                if let Some(Reply::History { events, next, .. }) = page {
                    assert!(next.is_some() || !history.is_empty() || !events.is_empty());
                    history.extend(events.into_iter().map(|(number, _)| number));
                    (from, read) = (next, HistoryRead::new(&books, id, next, 100).unwrap());
                }
            }
            let is_streamed = |&number: &u64| archive.read(number, 1)[0].earlier(id).is_some();
            let streamed: Vec<_> = (1..=books.last_event()).rev().filter(is_streamed).collect();
            assert_eq!(history, streamed, "wallet {id}");
        }
    }
}
