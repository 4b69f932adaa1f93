//! A leader's side of the [shelf](Shelf): the reads that wait for the object store, and the steps to log.
//!
//! Its server does the reading and the writing. A leader only polls, so a store that hangs delays nobody else.

use std::sync::{
    Arc,
    mpsc::{Receiver, TryRecvError},
};

use tollgate_ledger::{Books, Event, Query, Recalled, Shelf, ShelfStep};
use tollgate_wire::Refusal;

use crate::Context;

/// How many reads of one kind may wait for the store. They hold a part of the budgets that all readers share.
const WAITING_MAX: usize = 64;
/// The most events that a leader looks through to bring a lookup up to date.
const CATCH_UP_MAX: u64 = 16_384;

/// Reads a shard's shelf, on other threads.
pub trait ShelfReader: Send + Sync {
    /// Begins to answer `query` as an archive with all events would, and wakes the replica when it has. The
    /// answer comes within a few seconds, if only to say what is wrong with the store.
    ///
    /// A query that has a [topic](Query::topic) gives that topic's events, as far back as they matter, and also from
    /// beyond the shelf. One for markers leaves `found` empty if the shelf has none.
    fn fetch(&self, shelf: &Shelf, query: Query) -> PendingFetch;
}

type PendingFetch = Receiver<Result<Fetched, String>>;

/// What a [`ShelfReader`] has found.
#[derive(Debug, Default)]
pub struct Fetched {
    /// With their numbers.
    pub events: Vec<(u64, Event)>,
    /// For a topic: the last event that it has looked at.
    pub through: u64,
}

/// What a leader and its server tell each other of the shelf.
#[derive(Default)]
pub struct Shelving {
    pub reader: Option<Arc<dyn ShelfReader>>,
    /// The leader takes this at its next tick, and logs it.
    pub step: Option<ShelfStep>,
    /// The attached store has lately given back all events through this one that are not forgotten yet.
    pub proven: u64,
    /// The shard's time at the leader's last tick.
    pub wall_ms: u64,
    /// Why the shelf has failed to grow, until it grows.
    pub error: Option<String>,
    /// Why an earlier store, which may have some of the shelf, cannot be read.
    pub unread: Option<String>,
    /// The leader takes this at its next tick, and logs it as an [`Op::StoreLag`](tollgate_ledger::Op::StoreLag).
    pub lags_from_ms: Option<u64>,
}

/// Whether only a shelf can answer `query`, which is about the events of a range or of a wallet.
pub(crate) fn is_for_shelf(books: &Books, query: &Query) -> bool {
    query.topic().is_none() && shelf_for(books, query).is_some()
}

fn shelf_for<'a>(books: &'a Books, query: &Query) -> Option<&'a Shelf> {
    match query {
        Query::Transfer(_) | Query::Refunds(_) => books.shelf(),
        Query::Ended(id) => books.closed_shelf_of(id),
        Query::Markers { after, .. } => books.shelf_with(after + 1),
        Query::Last { through, .. } => books.shelf_with(*through),
        Query::Events { .. } | Query::History { .. } | Query::Span(_) => {
            books.shelf_with(query.first()?)
        }
    }
}

/// Work that waits for the store.
pub(crate) struct Fetches<T> {
    waiting: Vec<(PendingFetch, Query, T)>,
    /// Why the last one has failed, if it has.
    failure: Option<String>,
}

impl<T> Fetches<T> {
    pub fn new() -> Self {
        Self { waiting: Vec::new(), failure: None }
    }

    /// Gives `work` back if it cannot begin.
    pub fn begin(
        &mut self,
        (books, shelving): (&Books, &Shelving),
        query: Query,
        work: T,
    ) -> Result<(), (T, Refusal)> {
        let Some((reader, shelf)) = shelving.reader.as_ref().zip(shelf_for(books, &query)) else {
            return Err((work, Refusal::Undecided));
        };
        if self.waiting.len() == WAITING_MAX {
            return Err((work, self.failure.clone().map_or(Refusal::Undecided, Refusal::Store)));
        }
        self.waiting.push((reader.fetch(shelf, query.clone()), query, work));
        Ok(())
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.waiting.iter().map(|(.., work)| work)
    }

    /// Gives the work whose wait is over. The events of a topic are all that the books have at this moment.
    pub fn take_finished(&mut self, cx: &Context) -> Vec<(T, Query, Result<Recalled, Refusal>)> {
        let mut finished = Vec::new();
        for place in (0..self.waiting.len()).rev() {
            let result = match self.waiting[place].0.try_recv() {
                Ok(result) => result,
                Err(TryRecvError::Empty) => continue,
                Err(TryRecvError::Disconnected) => Err("its reader has stopped".into()),
            };
            let (_, query, work) = self.waiting.swap_remove(place);
            self.failure = result.as_ref().err().cloned();
            let result = result.map_err(Refusal::Store).and_then(|it| catch_up(cx, &query, it));
            finished.push((work, query, result));
        }
        finished
    }

    pub fn into_work(self) -> impl Iterator<Item = T> {
        self.waiting.into_iter().map(|(.., work)| work)
    }
}

/// Without this, a payment that has come back since the fetch would be called completed.
fn catch_up(cx: &Context, query: &Query, fetched: Fetched) -> Result<Recalled, Refusal> {
    let (Fetched { mut events, mut through }, last) = (fetched, cx.books.last_event());
    while query.topic().is_some() && through < last {
        let is_near = last - through <= CATCH_UP_MAX;
        let more = if is_near { cx.archive.read(through + 1, 1_024) } else { Vec::new() };
        if more.is_empty() {
            return Err(Refusal::Undecided);
        }
        let numbered = (through + 1..=last).zip(more).inspect(|&(number, _)| through = number);
        events.extend(numbered.filter(|(_, event)| event.topic() == query.topic()));
    }
    Ok(Recalled(events))
}
