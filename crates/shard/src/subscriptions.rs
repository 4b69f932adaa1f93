//! Events and notices for those who watch.
//!
//! Readers pull: each request names where the last answer ended, and waits a little if there is
//! nothing new. So a slow reader costs nothing, and one that moves to the next leader misses no
//! event. Notices are kept only in memory, briefly, and only while somebody reads. A reader that
//! has missed some is told so.
//!
//! A cursor names its event as the log names an entry, by number, term and nonce. One from a history
//! that the shard has lost is refused, since it would skip the events that have taken its numbers.
//! For a cursor from an earlier term, that check first takes a few reads of the archive.

mod shortcut;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::{Account, Books, Event, Fact, Query, Term, TermSearch, Transfer, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Notice, Refusal, Reply};

use self::shortcut::{Shortcut, Stretch};
use crate::{
    Caller, Context,
    budgets::{NOTICES_MAX, Permit},
    scheduler::{Cost, ITEM_COST, LOOKUP_COST},
};

/// The most events looked at in one step, and the most items in an answer.
const PAGE_EVENTS: usize = 2_048;
/// How long a request waits for something to happen.
const LINGER: Duration = Duration::from_secs(1);
/// The least time between two rounds of answers, so that they come in batches.
const SERVE_PAUSE: Duration = Duration::from_millis(5);
/// How long after the last request notices are still kept.
const NOTICES_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct Reader {
    cursor: Cursor,
    wallet: Option<WalletId>,
    items_max: usize,
    until: Instant,
    /// Whether its cursor came from a later leader than this one.
    knows_successor: bool,
    /// How many times readers had been dismissed when it came.
    dismissals: u64,
    /// Whether its last event has been found in the books' history.
    is_checked: bool,
    search: Option<TermSearch>,
    shortcut: Option<Box<Shortcut>>,
    has_lost_shortcut: bool,
}

impl Reader {
    /// Whether waiting could not make its answer any larger.
    pub fn is_a_page_behind(&self, books: &Books) -> bool {
        books.last_event().saturating_sub(self.cursor.event) >= self.items_max as u64
    }

    /// Has it answered without waiting for news, because it needs a later cursor.
    pub fn hurry(&mut self, now: Instant) {
        self.until = now;
    }

    pub fn is_at_end(&self, books: &Books) -> bool {
        self.cursor.event >= books.last_event()
    }

    /// The terms of a closed shelf cannot be looked up, and a gap follows it. So it is no place for a stream.
    fn is_on_closed_shelf(&self, books: &Books) -> bool {
        let event = self.cursor.event;
        self.cursor.is_in_span() && event < books.gone() && books.shelf_with(event + 1).is_some()
    }

    /// Refuses it if its last event is not one of these books and never will be, or if the next is
    /// forgotten. Gives the number of an event that must be read before that can be said.
    fn check(&mut self, books: &Books) -> Result<Option<u64>, Refusal> {
        let Cursor { event, term, nonce, .. } = self.cursor;
        let forgotten = books.gone();
        if (self.is_checked && event >= forgotten) || self.is_on_closed_shelf(books) {
            return Ok(None);
        }
        let sought = event.max(forgotten);
        self.search.take_if(|search| search.event() != sought);
        let search = self.search.get_or_insert_with(|| books.search_term(sought));
        if let Some(number) = search.needs() {
            return Ok(Some(number));
        }
        let ours = search.found().unwrap_or_default();
        if event < forgotten {
            return Err(Refusal::Forgotten(forgotten, ours.term, ours.nonce));
        }
        let is_within = event <= books.last_event();
        let differs = if term == ours.term {
            nonce > 0 && nonce != ours.nonce
        } else {
            // A deposed leader may merely not have heard of it.
            is_within || term < ours.term
        };
        if differs && term > 0 && ours.term > 0 {
            return Err(Refusal::LostHistory);
        }
        if is_within {
            (self.cursor.term, self.cursor.nonce) = (ours.term, ours.nonce);
        }
        (self.is_checked, self.search) = (is_within, None);
        Ok(None)
    }
}

pub(crate) struct Subscriptions {
    term: Term,
    /// The number of the event that began this term.
    first_event: u64,
    /// The readers that wait for news, and when the first of them has waited long enough.
    parked: Vec<(Permit, Reader)>,
    parked_until: Option<Instant>,
    dismissals: u64,
    /// With the number of the last event before each.
    notices: VecDeque<(u64, Notice, Transfer)>,
    notices_max: usize,
    /// The number of the last notice, and of the last event when notices were last gathered.
    last_notice: u64,
    last_event: u64,
    /// When the last request came, for as long as notices are kept.
    asked_at: Option<Instant>,
    serve_from: Instant,
    /// Whether some reader may have something to get.
    fresh: bool,
    /// Each shortcut holds a clone.
    shortcuts: Arc<()>,
}

impl Subscriptions {
    pub fn new(now: Instant, term: Term, first_event: u64) -> Self {
        Self {
            term,
            first_event,
            parked: Vec::new(),
            parked_until: None,
            dismissals: 0,
            notices: VecDeque::new(),
            notices_max: NOTICES_MAX,
            last_notice: 0,
            last_event: 0,
            asked_at: None,
            serve_from: now,
            fresh: false,
            shortcuts: Arc::default(),
        }
    }

    /// Where the feed ends. Only a read index shows that no later leader has gone on from there.
    pub fn end(&mut self, cx: &Context) -> Reply {
        self.asked_at = Some(cx.now);
        let mut cursor = Cursor { notice: (self.term, self.last_notice), ..Cursor::default() };
        skip_to_end(&mut cursor, cx.books);
        Reply::Feed(Feed::empty(cursor))
    }

    /// Gives the reader for a request.
    pub fn open(
        &mut self,
        now: Instant,
        mut cursor: Cursor,
        wallet: Option<WalletId>,
        limit: u16,
    ) -> Reader {
        self.asked_at = Some(now);
        let term = self.term;
        let knows_successor = cursor.notice.0 > term;
        if cursor.notice.0 < term {
            // An older notice could show as pending what the reader has seen end.
            let older = self.notices.partition_point(|(after, ..)| *after < cursor.event);
            cursor.notice = (term, self.dropped_notices() + older as u64);
        }
        let (items_max, until) = (usize::from(limit).clamp(1, PAGE_EVENTS), now + LINGER);
        Reader {
            cursor,
            wallet,
            items_max,
            until,
            knows_successor,
            dismissals: self.dismissals,
            is_checked: false,
            search: None,
            shortcut: None,
            has_lost_shortcut: false,
        }
    }

    /// Keeps a new reader for the next round of answers.
    pub fn enter(&mut self, permit: Permit, reader: Reader) {
        self.fresh = true;
        self.park(permit, reader);
    }

    /// Keeps a reader that has seen everything, until there is more or its time is up.
    pub fn park(&mut self, permit: Permit, reader: Reader) {
        self.parked_until = Some(self.parked_until.map_or(reader.until, |it| it.min(reader.until)));
        self.parked.push((permit, reader));
    }

    /// Has every reader answered with nothing, so that each must show its token again.
    pub fn dismiss(&mut self) {
        self.dismissals += 1;
        self.fresh = true;
    }

    /// Takes speculation's new notices, and gives the readers that are due a [step](Self::step).
    pub fn poll(
        &mut self,
        cx: &Context,
        notices: impl IntoIterator<Item = (Notice, Transfer)>,
    ) -> Vec<(Permit, Reader)> {
        // They are placed before this step's events, which may already follow from them.
        for (notice, transfer) in notices {
            self.notices.drain(..(self.notices.len() + 1).saturating_sub(self.notices_max.max(1)));
            self.notices.push_back((self.last_event.max(self.first_event), notice, transfer));
            self.last_notice += 1;
            self.fresh = true;
        }
        self.fresh |=
            std::mem::replace(&mut self.last_event, cx.books.last_event()) < self.last_event;
        if self.asked_at.take_if(|at| cx.now >= *at + NOTICES_LIFE).is_some() {
            self.notices = VecDeque::new();
            // This number stands for all those that will not be gathered.
            self.last_notice += 1;
        }
        if self.next_wake().is_none_or(|due| cx.now < due) {
            return Vec::new();
        }
        let is_due = |(_, reader): &mut (Permit, Reader)| self.fresh || reader.until <= cx.now;
        let due = self.parked.extract_if(.., is_due).collect();
        self.parked_until = self.parked.iter().map(|(_, reader)| reader.until).min();
        self.serve_from = cx.now + SERVE_PAUSE;
        self.fresh = false;
        due
    }

    /// The event that the check of a reader's cursor needs, or else those of its next page, if it has
    /// any. One that follows a wallet first skips to the end, if nothing on the way can concern it.
    pub fn query(&self, books: &Books, reader: &mut Reader) -> Option<Query> {
        if let Some(from) = reader.check(books).ok()? {
            return Some(Query::Events { from, limit: 1 });
        }
        if reader.dismissals < self.dismissals {
            return None;
        }
        let (wallet, items_max, end) = (reader.wallet, reader.items_max, books.last_event());
        let newest = wallet.and_then(|id| books.wallet(id)).map(|wallet| wallet.last_event);
        if newest.is_some_and(|newest| newest.max(self.first_event) <= reader.cursor.event) {
            skip_to_end(&mut reader.cursor, books);
        }
        if let Some(seek) = reader.seek(books, &self.shortcuts) {
            return seek.query();
        }
        let looks = if wallet.is_some() { PAGE_EVENTS } else { PAGE_EVENTS.min(items_max) };
        let limit = end.saturating_sub(reader.cursor.event).min(looks as u64) as usize;
        (limit > 0).then(|| Query::Events { from: reader.cursor.event + 1, limit })
    }

    /// Looks at the events of a reader's [query](Self::query). Gives its answer, if it has found
    /// something or its time is up.
    pub fn step(
        &self,
        cx: &Context,
        events: Vec<Event>,
        reader: &mut Reader,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        // Its time is never up during a search, which its next request would have to begin again.
        if let Some(search) = reader.search.as_mut().filter(|search| search.needs().is_some()) {
            events.first().inspect(|event| search.take(event));
            *cost += LOOKUP_COST;
            return Ok(None);
        }
        // The horizon may have passed it while its page was read.
        if reader.check(cx.books)?.is_some() {
            return Ok(None);
        }
        // Not before the check, since even an empty page says that the cursor is good.
        if reader.dismissals < self.dismissals {
            return Ok(Some(Reply::Feed(Feed::empty(reader.cursor))));
        }
        let is_on_closed_shelf = reader.is_on_closed_shelf(cx.books);
        let Some(stretch) = reader.take(cx, events, cost) else { return Ok(None) };
        let items = self.page(cx, stretch, reader, cost);
        if is_on_closed_shelf {
            reader.cursor =
                Cursor { notice: reader.cursor.notice, ..Cursor::in_span(reader.cursor.event) };
        }
        let is_over = !items.is_empty() || reader.until <= cx.now;
        let names = cx.books.token_names(items.iter().filter_map(|item| match item {
            FeedItem::Event(_, event) => Some(event.by),
            FeedItem::Notice(..) | FeedItem::NoticesLost => None,
        }));
        Ok(is_over.then_some(Reply::Feed(Feed { items, cursor: reader.cursor, names })))
    }

    /// Moves a reader's cursor on by a page, and returns what it passed that concerns the reader.
    fn page(
        &self,
        cx: &Context,
        (events, through): Stretch,
        reader: &mut Reader,
        cost: &mut Cost,
    ) -> Vec<FeedItem> {
        let &mut Reader { ref mut cursor, wallet, items_max, knows_successor, .. } = reader;
        let end = cx.books.last_event();
        // A reader takes a new term as the end of all that earlier leaders showed it. If it has
        // seen one already, nothing would end what this leader showed it now.
        let gets_notices = !knows_successor && cursor.event <= end;
        let mut items = Vec::new();
        let (events_seen, first_notice) = (events.len(), cursor.notice.1);
        for (number, event) in events {
            cursor.event = number - 1;
            if gets_notices {
                self.take_notices(cursor, wallet, items_max, &mut items);
            }
            if items.len() == items_max {
                break;
            }
            cursor.pass(number, &event);
            let general = matches!(event.fact, Fact::Term(..));
            if general || wallet.is_none_or(|wallet| event.earlier(wallet).is_some()) {
                items.push(FeedItem::Event(cursor.event, event));
            }
        }
        if items.len() < items_max {
            cursor.event = through;
        }
        if gets_notices {
            self.take_notices(cursor, wallet, items_max, &mut items);
        }
        let notices_seen = cursor.notice.1.saturating_sub(first_notice).min(NOTICES_MAX as u64);
        *cost += ITEM_COST * (events_seen + notices_seen as usize);
        items
    }

    /// Moves `cursor` past the notices that came before its next event, while there is room.
    fn take_notices(
        &self,
        cursor: &mut Cursor,
        wallet: Option<WalletId>,
        items_max: usize,
        items: &mut Vec<FeedItem>,
    ) {
        let dropped = self.dropped_notices();
        if cursor.notice.1 < dropped {
            // The loss is told where it ends, so that the events until then can speak first.
            let end = self.notices.front().map_or(self.last_event, |(after, ..)| *after);
            if cursor.event < end || items.len() == items_max {
                return;
            }
            items.push(FeedItem::NoticesLost);
        }
        cursor.notice.1 = cursor.notice.1.clamp(dropped, self.last_notice);
        let unseen = self.notices.range((cursor.notice.1 - dropped) as usize..);
        for (_, notice, transfer) in unseen.take_while(|(after, ..)| *after <= cursor.event) {
            if items.len() == items_max {
                break;
            }
            cursor.notice.1 += 1;
            let concerns = |wallet| match notice {
                Notice::Tentative => transfer.source() == wallet,
                Notice::Pending | Notice::Withdrawn => {
                    transfer.postings().any(|posting| posting.to == wallet)
                }
            };
            if wallet.map(Account::Wallet).is_none_or(concerns) {
                items.push(FeedItem::Notice(*notice, transfer.clone()));
            }
        }
    }

    /// Whether notices are wanted.
    pub fn is_watched(&self) -> bool {
        self.asked_at.is_some()
    }

    pub fn set_notices_max(&mut self, notices_max: usize) {
        self.notices_max = notices_max;
    }

    pub fn notice_count(&self) -> usize {
        self.notices.len()
    }

    /// The number of the last notice that is no longer kept.
    fn dropped_notices(&self) -> u64 {
        self.last_notice - self.notices.len() as u64
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let (until, earliest) = (self.parked_until?, self.serve_from);
        Some(if self.fresh { earliest } else { until.max(earliest) })
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.parked.into_iter().map(|(permit, _)| permit.caller)
    }
}

/// Moves `cursor` to the books' last event, unless it is past that.
fn skip_to_end(cursor: &mut Cursor, books: &Books) {
    if cursor.event <= books.last_event() {
        (cursor.event, (cursor.term, cursor.nonce)) = (books.last_event(), books.last_leader());
    }
}

#[cfg(test)]
mod tests;
