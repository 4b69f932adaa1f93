//! Pages of a wallet's history.
//!
//! Each event is a read from the archive, perhaps from its disk, so a page is gathered over several
//! steps. It starts from the wallet's newest event after its barrier, and events never change, so
//! the answer is the one that would have been given then.

use tollgate_ledger::{Books, Event, Query, WalletId};
use tollgate_wire::{Refusal, Reply};

use super::scheduler::{Cost, LOOKUP_COST};

/// The most events in a page.
const PAGE_EVENTS_MAX: u16 = 256;
const STEP_EVENTS: usize = 16;
/// What an event takes in memory, with the longest keys.
const EVENT_BYTES: usize = 256;

/// A walk back through one wallet's events, as far as they are kept.
pub(super) struct HistoryRead {
    wallet: WalletId,
    limit: usize,
    next: u64,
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
        let forgotten = books.horizon().forgotten();
        match from {
            Some(from) if (1..=forgotten).contains(&from) => Err(Refusal::Forgotten(forgotten)),
            Some(from) if from > newest => Err(strange_cursor()),
            _ => {
                let (next, limit) = (from.unwrap_or(newest), limit.min(PAGE_EVENTS_MAX).into());
                Ok(Self { wallet, limit, next, events: Vec::new() })
            }
        }
    }

    /// The events that its next step needs, unless the page is complete.
    pub fn query(&self, books: &Books) -> Option<Query> {
        let limit = (self.limit - self.events.len()).min(STEP_EVENTS);
        let query = Query::History { wallet: self.wallet, from: self.next, limit };
        (limit > 0 && self.next > books.horizon().forgotten()).then_some(query)
    }

    /// Takes the events of its [query](Self::query), and gives the page once it is complete.
    pub fn step(
        &mut self,
        books: &Books,
        events: Vec<Event>,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        *cost += LOOKUP_COST * events.len();
        if events.is_empty() && self.query(books).is_some() {
            return Err(strange_cursor());
        }
        let forgotten = books.horizon().forgotten();
        for event in events {
            if self.next <= forgotten {
                break;
            }
            let earlier = event.earlier(self.wallet).ok_or_else(strange_cursor)?;
            self.events.push((std::mem::replace(&mut self.next, earlier), event));
        }
        if self.query(books).is_some() {
            return Ok(None);
        }
        let next = Some(self.next).filter(|&next| next > forgotten);
        Ok(Some(Reply::History { events: std::mem::take(&mut self.events), next }))
    }
}

fn strange_cursor() -> Refusal {
    Refusal::Invalid("that cursor is not from this wallet's history".into())
}
