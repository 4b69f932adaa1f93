//! Pages of a wallet's statement, and the events that a period has on this shard.
//!
//! A page takes three searches, each in bounded steps. The period's ends are found among the shard's events, a
//! [seek](super::seek) finds the page's newest event and the balance there, and the chain leads back from that.

use tollgate_ledger::{Amount, Archive, Asset, Books, Event, Period, Query, Span, SpanSearch};
use tollgate_wire::{Order, Refusal, Reply, Statement, StatementLine, StatementQuery};

use super::{
    HistoryRead,
    history::{PAGE_EVENTS_MAX, strange_cursor},
    seek::{Place, Seek, unsound},
};
use crate::scheduler::{Cost, LINK_COST, LOOKUP_COST};

pub(crate) struct SpanRead(SpanSearch);

impl SpanRead {
    pub fn new(books: &Books, period: Period) -> Result<Self, Refusal> {
        match period.flaw() {
            Some(flaw) => Err(Refusal::Invalid(flaw.into())),
            None => Ok(Self(books.search_span(period))),
        }
    }

    /// The event that its next step needs, unless it has ended.
    pub fn query(&self) -> Option<Query> {
        self.0.needs().map(|from| Query::Events { from, limit: 1 })
    }

    /// Takes that event, and gives the span once it is known.
    pub fn step(&mut self, events: &[Event], cost: &mut Cost) -> Result<Option<Span>, Refusal> {
        if self.0.needs().is_some() {
            *cost += LOOKUP_COST;
            // It may have been forgotten since the search began.
            self.0.take(events.first().ok_or(Refusal::Undecided)?.at_ms);
        }
        self.0.needs().is_none().then(|| self.0.found().ok_or(Refusal::ForgottenTime)).transpose()
    }
}

pub(crate) struct StatementRead {
    asked: StatementQuery,
    /// The wallet after the read index.
    newest: Place,
    asset: Asset,
    stage: Stage,
}

enum Stage {
    Dating(SpanRead),
    Seeking(Span, Seek),
    /// With the balance after the page's newest event, and the event above that if pages go upward.
    Reading(Span, HistoryRead, Amount, Option<u64>),
}

impl StatementRead {
    pub fn new(books: &Books, asked: StatementQuery) -> Result<Self, Refusal> {
        let wallet = books.wallet(asked.wallet).ok_or(Refusal::NotFound)?;
        // A cursor is refused as that of a history is.
        HistoryRead::new(books, asked.wallet, asked.from, 0)?;
        let mut read = Self {
            asked: StatementQuery { limit: asked.limit.min(PAGE_EVENTS_MAX), ..asked },
            newest: Place { event: wallet.last_event, balance: wallet.balance },
            asset: wallet.asset,
            stage: Stage::Dating(SpanRead::new(books, asked.period)?),
        };
        if read.query(books).is_none() {
            read.date(&[], &mut 0)?;
            read.begin_page()?;
        }
        Ok(read)
    }

    /// What its next step needs.
    pub fn query(&self, books: &Books) -> Option<Query> {
        match &self.stage {
            Stage::Dating(span) => span.query(),
            Stage::Seeking(_, seek) => seek.query(),
            Stage::Reading(_, page, ..) => page.query(books),
        }
    }

    /// Takes the events of its [query](Self::query), and gives the page once it is complete.
    pub fn step(
        &mut self,
        (books, archive): (&Books, &dyn Archive),
        events: Vec<Event>,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        // A page must not end early because the rest of its period has been forgotten meanwhile.
        if let Stage::Seeking(span, _) | Stage::Reading(span, ..) = self.stage
            && span.after < books.horizon().forgotten()
        {
            return Err(Refusal::Undecided);
        }
        match &mut self.stage {
            Stage::Dating(_) => self.date(&events, cost)?,
            Stage::Seeking(_, seek) => {
                *cost += LINK_COST * events.len();
                seek.step(archive, &events)?;
            }
            &mut Stage::Reading(span, ref mut page, closing, above) => {
                let Some(Reply::History { events, next, names }) =
                    page.step(books, events, cost)?
                else {
                    return Ok(None);
                };
                let (mut lines, opening) = self.lines(events, closing)?;
                let next = match self.asked.order {
                    Order::Newest => next,
                    Order::Oldest => {
                        lines.reverse();
                        above
                    }
                };
                let (asset, is_complete) = (self.asset, span.is_complete);
                let page = Statement { lines, opening, closing, asset, next, is_complete, names };
                return Ok(Some(Reply::Statement(Box::new(page))));
            }
        }
        self.begin_page().map(|()| None)
    }

    /// Takes a step of the search for the period's ends, and begins the seek once they are known.
    fn date(&mut self, events: &[Event], cost: &mut Cost) -> Result<(), Refusal> {
        let Stage::Dating(search) = &mut self.stage else { return Ok(()) };
        let Some(span) = search.step(events, cost)? else { return Ok(()) };
        let StatementQuery { wallet, order, from, limit, .. } = self.asked;
        // A cursor of 0 has always given an empty page.
        let is_outside = |from| !(span.after + 1..=span.through).contains(&from);
        if from.is_some_and(|from| is_outside(from) && (from, order) != (0, Order::Newest)) {
            return Err(strange_cursor());
        }
        let (start, more) = match order {
            Order::Newest => (from.unwrap_or(span.through), 0),
            Order::Oldest => (from.map_or(span.after, |from| from - 1), usize::from(limit) + 1),
        };
        self.stage =
            Stage::Seeking(span, Seek::new(wallet, self.newest, (start, span.through), more));
        Ok(())
    }

    /// Begins to read the page, if the seek has just ended.
    fn begin_page(&mut self) -> Result<(), Refusal> {
        let Stage::Seeking(span, seek) = &self.stage else { return Ok(()) };
        if seek.query().is_some() {
            return Ok(());
        }
        let (StatementQuery { wallet, order, from, limit, .. }, places) =
            (self.asked, seek.found());
        let last = usize::from(limit).min(places.len() - 1);
        let (first, floor) = match order {
            Order::Newest => (places.first(), span.after),
            Order::Oldest => (places.get(1), span.after.max(places[0].event)),
        };
        if from.is_some() && from != first.map(|it| it.event) {
            return Err(strange_cursor());
        }
        let page = HistoryRead::between(wallet, floor, places[last].event, limit);
        let above = places.get(last + 1).map(|it| it.event);
        self.stage = Stage::Reading(*span, page, places[last].balance, above);
        Ok(())
    }

    /// Gives each event its balance, newest first, and also gives the balance before them all.
    fn lines(
        &self,
        events: Vec<(u64, Event)>,
        mut balance: Amount,
    ) -> Result<(Vec<StatementLine>, Amount), Refusal> {
        let mut lines = Vec::with_capacity(events.len());
        for (number, event) in events {
            let before = event.balance_before(self.asked.wallet, balance).ok_or_else(unsound)?;
            lines.push(StatementLine { number, event, balance_after: balance });
            balance = before;
        }
        Ok((lines, balance))
    }
}

#[cfg(test)]
mod tests;
