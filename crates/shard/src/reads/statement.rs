//! Pages of a wallet's statement, and the events that a period has on this shard.
//!
//! A page is gathered in bounded steps. The period's ends are found among the shard's events, and a
//! [seek](super::seek) finds the page's start and the balance there. A page that goes upward comes from the seek
//! too. For one that goes downward, the chain leads on from that place.
//!
//! No chain leads to a closed shelf. For a period there, that shelf gives the wallet's last event and its balance.

use tollgate_ledger::{
    Archive, Asset, Books, Event, Fact, FoundMarkers, Period, Query, Reference, Signed, Span,
    SpanSearch,
};
use tollgate_wire::{Order, Refusal, Reply, Statement, StatementLine, StatementQuery};

use super::{
    HistoryRead,
    history::{PAGE_EVENTS_MAX, Reach, strange_cursor},
    seek::{Place, Seek},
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

    /// The events that its next step needs, unless it has ended.
    pub fn query(&self) -> Option<Query> {
        self.0.needs().map(|_| Query::Span(self.0))
    }

    /// Takes those events, and gives the span once it is known.
    pub fn step(&mut self, events: &[Event], cost: &mut Cost) -> Result<Option<Span>, Refusal> {
        // The next may have been forgotten since the search began.
        if self.0.needs().is_some() && events.is_empty() {
            return Err(Refusal::Undecided);
        }
        *cost += LOOKUP_COST * events.len();
        events.iter().for_each(|event| self.0.take(event.at_ms));
        self.0.needs().is_none().then(|| self.0.found().ok_or(Refusal::ForgottenTime)).transpose()
    }
}

pub(crate) struct StatementRead {
    asked: StatementQuery,
    /// The wallet after the read index, or at the end of a period on a closed shelf.
    newest: Place,
    /// If the period is on a closed shelf, the event before that.
    closed_after: Option<u64>,
    asset: Asset,
    /// If given, the page has only the lines with this reference.
    only: Option<Reference>,
    stage: Stage,
}

enum Stage {
    Dating(SpanRead),
    /// It asks a closed shelf for the wallet's last event in this span, or before.
    Anchoring(Span, FoundMarkers),
    Seeking(Span, Seek),
    /// With the balance after the page's newest event.
    Reading(Span, HistoryRead, Signed),
}

impl StatementRead {
    pub fn new(books: &Books, asked: StatementQuery) -> Result<Self, Refusal> {
        let wallet = books.wallet(asked.wallet).ok_or(Refusal::NotFound)?;
        let closed = asked.period.to_ms.and_then(|it| books.closed_shelf_until(it));
        // A cursor is refused as that of a history is.
        HistoryRead::new(books, asked.wallet, asked.from.filter(|_| closed.is_none()), 0)?;
        let mut read = Self {
            asked: StatementQuery { limit: asked.limit.min(PAGE_EVENTS_MAX), ..asked },
            newest: Place::newest(books, asked.wallet, wallet),
            closed_after: closed.map(|it| it.after),
            asset: wallet.asset,
            only: None,
            stage: Stage::Dating(SpanRead::new(books, asked.period)?),
        };
        if read.query(books).is_none() {
            read.date(&[], &mut 0)?;
        }
        Ok(read)
    }

    /// Leaves out the lines that lack this reference. The page still spans as many events.
    pub fn only(self, reference: Reference) -> Self {
        Self { only: Some(reference), ..self }
    }

    /// What its next step needs.
    pub fn query(&self, books: &Books) -> Option<Query> {
        match &self.stage {
            Stage::Dating(span) => span.query(),
            Stage::Anchoring(Span { through, .. }, found) => Some(Query::Last {
                wallet: self.asked.wallet,
                through: *through,
                found: found.clone(),
            }),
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
            && span.after < self.closed_after.unwrap_or(books.gone())
        {
            return Err(Refusal::Undecided);
        }
        match &mut self.stage {
            Stage::Dating(_) => self.date(&events, cost)?,
            &mut Stage::Anchoring(span, ref found) => {
                let last = found.get().and_then(|it| it.first()).zip(events.first());
                let last =
                    last.and_then(|(marker, it)| Some((marker.event, marker.balance_after(it)?)));
                self.anchor(span, last)?;
            }
            Stage::Seeking(_, seek) => {
                *cost += LINK_COST * events.len();
                seek.step(archive, events)?;
            }
            &mut Stage::Reading(span, ref mut page, closing) => {
                let Some(Reply::History { events, next, .. }) = page.step(books, events, cost)?
                else {
                    return Ok(None);
                };
                let (lines, opening) = self.lines(events, closing)?;
                return Ok(Some(self.page(books, span, lines, [opening, closing], next)));
            }
        }
        self.end_seek(books)
    }

    /// Takes a step of the search for the period's ends, and begins the seek once they are known.
    fn date(&mut self, events: &[Event], cost: &mut Cost) -> Result<(), Refusal> {
        let Stage::Dating(search) = &mut self.stage else { return Ok(()) };
        let Some(span) = search.step(events, cost)? else { return Ok(()) };
        let StatementQuery { order, from, .. } = self.asked;
        // A cursor of 0 has always given an empty page.
        let is_outside = |from| !(span.after + 1..=span.through).contains(&from);
        if from.is_some_and(|from| is_outside(from) && (from, order) != (0, Order::Newest)) {
            return Err(strange_cursor());
        }
        match self.closed_after {
            Some(after) if after < span.through => {
                self.stage = Stage::Anchoring(span, FoundMarkers::default())
            }
            Some(_) => self.anchor(span, None)?,
            None => self.begin_seek(span),
        }
        Ok(())
    }

    /// Takes the number of the wallet's `last` event on a closed shelf, and its balance then. With none, the
    /// balance is known only if nothing has come before that shelf.
    fn anchor(&mut self, span: Span, last: Option<(u64, Signed)>) -> Result<(), Refusal> {
        let first = (self.closed_after == Some(0)).then_some((0, Signed(0)));
        let (event, balance) = last.or(first).ok_or(Refusal::ForgottenTime)?;
        self.newest = self.newest.at(event, balance);
        self.begin_seek(span);
        Ok(())
    }

    fn begin_seek(&mut self, span: Span) {
        let StatementQuery { wallet, order, from, limit, .. } = self.asked;
        let (start, more) = match order {
            Order::Newest => (from.unwrap_or(span.through), 0),
            Order::Oldest => (from.map_or(span.after, |from| from - 1), usize::from(limit) + 1),
        };
        self.stage =
            Stage::Seeking(span, Seek::new(wallet, self.newest, (start, span.through), more));
    }

    /// If the seek has just ended, gives a page that goes upward, or begins to read one that goes downward.
    fn end_seek(&mut self, books: &Books) -> Result<Option<Reply>, Refusal> {
        let &mut Stage::Seeking(span, ref mut seek) = &mut self.stage else { return Ok(None) };
        let Some((start, mut lines)) = seek.take_found() else { return Ok(None) };
        let StatementQuery { wallet, order, from, limit, .. } = self.asked;
        let first = match order {
            Order::Newest => Some(start.event),
            Order::Oldest => lines.first().map(|line| line.number),
        };
        if from.is_some() && from != first {
            return Err(strange_cursor());
        }
        if order == Order::Newest {
            let reach = if self.closed_after.is_some() { Reach::Closed } else { Reach::Shelved };
            let page = HistoryRead::between(wallet, span.after, start.event, limit).reaching(reach);
            self.stage = Stage::Reading(span, page, start.balance);
            return Ok(None);
        }
        let next = lines.get(usize::from(limit)).map(|line| line.number);
        lines.truncate(limit.into());
        // The chain had the events of other wallets too, before this one was opened.
        lines.retain(|line| line.event.earlier(wallet).is_some());
        let closing = lines.last().map_or(start.balance, |line| line.balance_after);
        Ok(Some(self.page(books, span, lines, [start.balance, closing], next)))
    }

    fn page(
        &self,
        books: &Books,
        Span { is_complete, .. }: Span,
        mut lines: Vec<StatementLine>,
        [opening, closing]: [Signed; 2],
        next: Option<u64>,
    ) -> Reply {
        if let Some(wanted) = &self.only {
            lines.retain(|line| {
                matches!(&line.event.fact, Fact::Transfer { transfer, .. } if transfer.reference() == Some(wanted))
            });
        }
        let (asset, names) = (self.asset, books.token_names(lines.iter().map(|it| it.event.by)));
        Reply::Statement(
            Statement { lines, opening, closing, asset, next, is_complete, names }.into(),
        )
    }

    /// Gives each event its balance, newest first, and also gives the balance before them all.
    fn lines(
        &self,
        events: Vec<(u64, Event)>,
        mut balance: Signed,
    ) -> Result<(Vec<StatementLine>, Signed), Refusal> {
        let mut lines = Vec::with_capacity(events.len());
        for (number, event) in events {
            let before = self.newest.before(self.asked.wallet, &event, balance)?;
            lines.push(StatementLine { number, event, balance_after: balance });
            balance = before;
        }
        Ok((lines, balance))
    }
}

#[cfg(test)]
mod tests;
