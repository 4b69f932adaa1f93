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

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, Event, Fact, Query, Term, TermSearch, Transfer, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Notice, Refusal, Reply};

use super::{
    budgets::{NOTICES_MAX, Permit},
    scheduler::{Cost, ITEM_COST, LOOKUP_COST},
};
use crate::{Caller, Context};

/// The most events looked at in one step, and the most items in an answer.
const PAGE_EVENTS: usize = 2_048;
/// How long a request waits for something to happen.
const LINGER: Duration = Duration::from_secs(1);
/// The least time between two rounds of answers, so that they come in batches.
const SERVE_PAUSE: Duration = Duration::from_millis(5);
/// How long after the last request notices are still kept.
const NOTICES_LIFE: Duration = Duration::from_secs(5);

pub(super) struct Reader {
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
}

impl Reader {
    /// Whether waiting could not make its answer any larger.
    pub fn is_a_page_behind(&self, books: &Books) -> bool {
        books.last_event().saturating_sub(self.cursor.event) >= self.items_max as u64
    }

    pub fn is_at_end(&self, books: &Books) -> bool {
        self.cursor.event >= books.last_event()
    }

    /// Refuses it if its last event is not one of these books and never will be, or if the next is
    /// forgotten. Gives the number of an event that must be read before that can be said.
    fn check(&mut self, books: &Books) -> Result<Option<u64>, Refusal> {
        let Cursor { event, term, nonce, .. } = self.cursor;
        let forgotten = books.horizon().forgotten();
        if self.is_checked && event >= forgotten {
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

pub(super) struct Feeds {
    /// The readers that wait for news, and when the first of them has waited long enough.
    parked: Vec<(Permit, Reader)>,
    parked_until: Option<Instant>,
    dismissals: u64,
    /// With the number of the last event before each.
    notices: VecDeque<(u64, Notice, Transfer)>,
    pub notices_max: usize,
    /// The number of the last notice, and of the last event when notices were last gathered.
    last_notice: u64,
    last_event: u64,
    asked_at: Instant,
    serve_from: Instant,
    /// Whether some reader may have something to get.
    fresh: bool,
}

impl Feeds {
    pub fn new(now: Instant) -> Self {
        Self {
            parked: Vec::new(),
            parked_until: None,
            dismissals: 0,
            notices: VecDeque::new(),
            notices_max: NOTICES_MAX,
            last_notice: 0,
            last_event: 0,
            asked_at: now,
            serve_from: now,
            fresh: false,
        }
    }

    /// Gives the reader for a request, unless that has been answered at once.
    pub fn open(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        term: Term,
        after: Option<Cursor>,
        wallet: Option<WalletId>,
        limit: u16,
    ) -> Option<Reader> {
        self.asked_at = cx.now;
        let Some(mut cursor) = after else {
            let mut cursor = Cursor { notice: (term, self.last_notice), ..Cursor::default() };
            skip_to_end(&mut cursor, cx.books);
            cx.answer(caller, Ok(Reply::Feed(Feed { items: Vec::new(), cursor })));
            return None;
        };
        let knows_successor = cursor.notice.0 > term;
        if cursor.notice.0 < term {
            // An older notice could show as pending what the reader has seen end.
            let older = self.notices.partition_point(|(after, ..)| *after < cursor.event);
            cursor.notice = (term, self.dropped_notices() + older as u64);
        }
        let (items_max, until) = (usize::from(limit).clamp(1, PAGE_EVENTS), cx.now + LINGER);
        Some(Reader {
            cursor,
            wallet,
            items_max,
            until,
            knows_successor,
            dismissals: self.dismissals,
            is_checked: false,
            search: None,
        })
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
        cx: &mut Context,
        first_event: u64,
        notices: &mut Option<Vec<(Notice, Transfer)>>,
    ) -> Vec<(Permit, Reader)> {
        // They are placed before this step's events, which may already follow from them.
        for (notice, transfer) in notices.iter_mut().flat_map(|notices| notices.drain(..)) {
            self.notices.drain(..(self.notices.len() + 1).saturating_sub(self.notices_max.max(1)));
            self.notices.push_back((self.last_event.max(first_event), notice, transfer));
            self.last_notice += 1;
            self.fresh = true;
        }
        self.fresh |=
            std::mem::replace(&mut self.last_event, cx.books.last_event()) < self.last_event;
        if notices.take_if(|_| cx.now >= self.asked_at + NOTICES_LIFE).is_some() {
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
    pub fn query(&self, books: &Books, first_event: u64, reader: &mut Reader) -> Option<Query> {
        if let Some(from) = reader.check(books).ok()? {
            return Some(Query::Events { from, limit: 1 });
        }
        if reader.dismissals < self.dismissals {
            return None;
        }
        let &mut Reader { ref mut cursor, wallet, items_max, .. } = reader;
        let end = books.last_event();
        let newest = wallet.and_then(|id| books.wallet(id)).map(|wallet| wallet.last_event);
        if newest.is_some_and(|newest| newest.max(first_event) <= cursor.event) {
            skip_to_end(cursor, books);
        }
        let looks = if wallet.is_some() { PAGE_EVENTS } else { PAGE_EVENTS.min(items_max) };
        let limit = end.saturating_sub(cursor.event).min(looks as u64) as usize;
        (limit > 0).then(|| Query::Events { from: cursor.event + 1, limit })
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
            return Ok(Some(Reply::Feed(Feed { items: Vec::new(), cursor: reader.cursor })));
        }
        let items = self.page(cx, events, reader, cost);
        let is_over = !items.is_empty() || reader.until <= cx.now;
        Ok(is_over.then_some(Reply::Feed(Feed { items, cursor: reader.cursor })))
    }

    /// Moves a reader's cursor on by a page, and returns what it passed that concerns the reader.
    fn page(
        &self,
        cx: &Context,
        events: Vec<Event>,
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
        for event in events {
            if gets_notices {
                self.take_notices(cursor, wallet, items_max, &mut items);
            }
            if items.len() == items_max {
                break;
            }
            cursor.pass(cursor.event + 1, &event);
            let general = matches!(event.fact, Fact::Term(..));
            if general || wallet.is_none_or(|wallet| event.earlier(wallet).is_some()) {
                items.push(FeedItem::Event(cursor.event, event));
            }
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
            let about =
                if *notice == Notice::Tentative { transfer.payer() } else { transfer.payee() };
            if wallet.is_none() || wallet == about {
                items.push(FeedItem::Notice(*notice, transfer.clone()));
            }
        }
    }

    /// The number of the last notice that is no longer kept.
    pub fn notice_count(&self) -> usize {
        self.notices.len()
    }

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
mod tests {
    use tollgate_ledger::{Amount, Archive, Kind, MemoryArchive, Op};
    use tollgate_wire::Counters;

    use super::*;
    use crate::TokenId;

    #[test]
    fn a_deposed_leader_shows_nothing_to_a_reader_that_has_seen_its_successor() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        books.apply(&Op::Begin(6, [0; 32], 0), 0, &mut archive).unwrap();
        let (counters, out, now) = (&mut Counters::default(), &mut Vec::new(), Instant::now());
        let cx = &mut Context {
            now,
            books: &books,
            archive: &archive,
            counters,
            responses: out,
            network: &mut Vec::<(_, crate::LinkMessage)>::new(),
        };
        let (id, payee) = ("1:gift".parse().unwrap(), "2".parse().unwrap());
        let gift = Transfer { id, kind: Kind::Payment(payee), amount: Amount(5) };

        let mut shown_after = |event, term| {
            let (mut feeds, caller) =
                (Feeds::new(now), Caller { session: 0, request: 0, token: TokenId::default() });
            let cursor = Cursor { event, term: 0, nonce: 0, notice: (term, 0) };
            let mut reader = feeds.open(cx, caller, 6, Some(cursor), None, 10).unwrap();
            feeds.poll(cx, 1, &mut Some(vec![(Notice::Pending, gift.clone())]));
            feeds.page(cx, Vec::new(), &mut reader, &mut Cost::default()).len()
        };
        assert_eq!([shown_after(1, 6), shown_after(1, 0)], [1, 1]);
        assert_eq!([shown_after(2, 7), shown_after(2, 0), shown_after(1, 7)], [0, 0, 0]);
    }

    #[test]
    fn a_cursor_is_refused_just_if_its_event_is_of_another_history() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let (id, wallet, payee) = ("1:a".parse(), "1".parse().unwrap(), "2".parse().unwrap());
        let transfer = Transfer { id: id.unwrap(), kind: Kind::Payment(payee), amount: Amount(5) };
        let rejection = Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None);
        let begin = |term| Op::Begin(term, [0; 32], 0);
        for op in [begin(3), Op::Open(vec![wallet]), rejection, begin(6), begin(8)] {
            books.apply(&op, 0, &mut archive).unwrap();
        }
        let shard = (books, archive);

        for wallet in [None, Some(wallet)] {
            let is_refused = |(event, term)| {
                ask(&shard, Cursor { event, term, ..Cursor::default() }, wallet).is_err()
            };
            // The last two are from a successor, and from a reader that does not know the term.
            let sound = [(0, 0), (1, 3), (2, 3), (3, 6), (4, 8), (5, 8), (5, 9), (5, 0)];
            assert_eq!(sound.map(is_refused), [false; 8]);
            assert_eq!([(2, 4), (3, 3), (4, 6), (4, 9), (5, 6)].map(is_refused), [true; 5]);
        }
    }

    type Shard = (Books, MemoryArchive);

    /// Takes a reader's steps until it is answered, although its time is up from the first.
    fn ask(shard: &Shard, after: Cursor, wallet: Option<WalletId>) -> Result<Feed, Refusal> {
        ask_while(|_| shard, after, wallet)
    }

    /// The same of a shard that may change between a query and its step, which each count one tick.
    fn ask_while<'a>(
        shard_at: impl Fn(usize) -> &'a Shard,
        after: Cursor,
        wallet: Option<WalletId>,
    ) -> Result<Feed, Refusal> {
        let (counters, out, now) = (&mut Counters::default(), &mut Vec::new(), Instant::now());
        let (mut feeds, caller) =
            (Feeds::new(now), Caller { session: 0, request: 0, token: TokenId::default() });
        let (books, archive) = shard_at(0);
        let cx = &mut Context {
            now,
            books,
            archive,
            counters,
            responses: out,
            network: &mut Vec::<(_, crate::LinkMessage)>::new(),
        };
        let term = books.last_leader().0;
        let mut reader = feeds.open(cx, caller, term, Some(after), wallet, 10).unwrap();
        let first_event = books.search_term(u64::MAX).found().unwrap().event;
        for tick in (0..100).step_by(2) {
            let query = feeds.query(&shard_at(tick).0, first_event, &mut reader);
            let (books, archive) = shard_at(tick + 1);
            let events = query.map(|it| it.run(|from, limit| archive.read(from, limit)));
            let cx = &Context {
                now: now + LINGER,
                books,
                archive,
                counters,
                responses: out,
                network: &mut Vec::<(_, crate::LinkMessage)>::new(),
            };
            let reply = feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0)?;
            if let Some(Reply::Feed(feed)) = reply {
                return Ok(feed);
            }
        }
        panic!("it is never answered");
    }

    /// Books with a secret, which is also the nonce of their leader in each of these terms, and three more events in the last.
    fn history(secret: u8, terms: impl Iterator<Item = Term>) -> Shard {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let reject = |key| {
            let id = format!("1:{secret}-{key}").parse().unwrap();
            let transfer = Transfer { id, kind: Kind::Issue, amount: Amount(5) };
            Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None)
        };
        for op in
            terms.map(|term| Op::Begin(term, [secret; 32], secret.into())).chain((0..3).map(reject))
        {
            books.apply(&op, 0, &mut archive).unwrap();
        }
        (books, archive)
    }

    fn end_of((books, _): &Shard) -> Cursor {
        let mut cursor = Cursor::default();
        skip_to_end(&mut cursor, books);
        cursor
    }

    /// Whether `shard` refuses a reader that has followed `lost` to its end.
    fn refuse_a_reader_of(lost: &Shard, shard: &Shard) -> bool {
        ask(shard, end_of(lost), None) == Err(Refusal::LostHistory)
    }

    /// The same shard, once it has forgotten all of its events and had 5,000 more leaders.
    fn forgetful((mut books, mut archive): Shard) -> Shard {
        let first = books.last_leader().0 + 1;
        let begins = (first..first + 5_000).map(|term| Op::Begin(term, [0; 32], 9));
        books.apply(&Op::Forget(1), 1, &mut archive).unwrap();
        for op in begins.chain([Op::Forget(2)]) {
            books.apply(&op, 2, &mut archive).unwrap();
        }
        archive.forget(books.horizon());
        (books, archive)
    }

    #[test]
    fn a_sound_cursor_goes_on_however_many_leaders_have_followed() {
        let shard = history(1, 1..5_000);
        for event in 1..4_980 {
            let cursor = Cursor { event, term: event, nonce: 1, ..Cursor::default() };
            let Cursor { event: end, term, nonce, .. } = ask(&shard, cursor, None).unwrap().cursor;
            assert_eq!((end, term, nonce), (event + 10, event + 10, 1));
        }
    }

    #[test]
    fn a_cursor_is_checked_although_its_event_and_the_start_of_its_term_are_forgotten() {
        let (ours, shard) = (history(1, 1..4), forgetful(history(1, 1..4)));
        assert_eq!(shard.1.dropped(), 6);
        assert_eq!(ask(&shard, end_of(&ours), None).unwrap().cursor.event, 16);
        assert!(refuse_a_reader_of(&history(2, 1..4), &shard));
        assert_eq!(ask(&shard, Cursor::default(), None), Err(Refusal::Forgotten(6, 3, 1)));
    }

    #[test]
    fn a_reader_that_the_horizon_passes_at_any_step_is_told_where_to_go_on() {
        let (before, after) = (history(1, 1..21), forgetful(history(1, 1..21)));
        let cursor = Cursor { event: 1, term: 1, nonce: 1, ..Cursor::default() };
        let answers: Vec<_> = (0..12)
            .map(|change| {
                ask_while(|tick| if tick < change { &before } else { &after }, cursor, None)
            })
            .collect();
        // Four reads find its term, and the fifth is of its page.
        assert!(answers[..10].iter().all(|it| *it == Err(Refusal::Forgotten(23, 20, 1))));
        assert!(answers[10..].iter().all(Result::is_ok));
    }

    /// A gateway takes any page as a sign that its start is not among forgotten events.
    #[test]
    fn a_reader_that_is_dismissed_at_any_step_gets_no_page_before_its_cursor_is_checked() {
        let (books, archive) = &forgetful(history(1, 1..21));
        let (counters, out, now) = (&mut Counters::default(), &mut Vec::new(), Instant::now());
        let cx = &mut Context {
            now,
            books,
            archive,
            counters,
            responses: out,
            network: &mut Vec::<(_, crate::LinkMessage)>::new(),
        };
        let caller = Caller { session: 0, request: 0, token: TokenId::default() };
        for dismissal in 0..20 {
            let (mut feeds, start) = (Feeds::new(now), Some(Cursor::default()));
            let mut reader = feeds.open(cx, caller, 5_020, start, None, 10).unwrap();
            let answer = (0..20).find_map(|step| {
                if step == dismissal {
                    feeds.dismiss();
                }
                let query = feeds.query(books, books.last_event(), &mut reader);
                let events = query.map(|it| it.run(|from, limit| archive.read(from, limit)));
                feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0).transpose()
            });
            assert_eq!(answer, Some(Err(Refusal::Forgotten(23, 20, 1))));
        }
    }

    /// The check goes on after a dismissal, so it must neither show anything nor pass a bad cursor.
    #[test]
    fn nor_does_a_dismissed_reader_move_on_whenever_the_horizon_passes_it() {
        let (before, after) = (history(1, 1..21), forgetful(history(1, 1..21)));
        let (counters, out, now) = (&mut Counters::default(), &mut Vec::new(), Instant::now());
        let caller = Caller { session: 0, request: 0, token: TokenId::default() };
        let pairs = (0..10).flat_map(|dismissal| (0..14).map(move |change| (dismissal, change)));
        for ((dismissal, change), nonce) in pairs.flat_map(|pair| [(pair, 1), (pair, 2)]) {
            let shard_at = |tick| if tick < change { &before } else { &after };
            let cursor = Cursor { event: 1, term: 1, nonce, notice: (20, 0) };
            let ((books, archive), mut feeds) = (&before, Feeds::new(now));
            let cx = &mut Context {
                now,
                books,
                archive,
                counters,
                responses: out,
                network: &mut Vec::<(_, crate::LinkMessage)>::new(),
            };
            let mut reader = feeds.open(cx, caller, 20, Some(cursor), None, 10).unwrap();
            let (mut query, mut answer) = (None, None);
            for tick in 0..100 {
                if tick == dismissal {
                    feeds.dismiss();
                }
                let (books, archive) = shard_at(tick);
                if tick % 2 == 0 {
                    query = feeds.query(books, 20, &mut reader);
                    continue;
                }
                let events = query.take().map(|it| it.run(|from, limit| archive.read(from, limit)));
                let cx = &Context {
                    now,
                    books,
                    archive,
                    counters,
                    responses: out,
                    network: &mut Vec::<(_, crate::LinkMessage)>::new(),
                };
                let reply = feeds.step(cx, events.unwrap_or_default(), &mut reader, &mut 0);
                if let Some(reply) = reply.transpose() {
                    answer = Some((reply, tick >= change));
                    break;
                }
            }
            let (answer, is_forgotten) = answer.expect("it is answered");
            let expected = match (is_forgotten, nonce) {
                (true, _) => Err(Refusal::Forgotten(23, 20, 1)),
                (false, 1) => Ok(Reply::Feed(Feed { items: Vec::new(), cursor })),
                (false, _) => Err(Refusal::LostHistory),
            };
            assert_eq!(answer, expected, "dismissed at {dismissal}, and passed at {change}");
        }
    }

    /// Each shard is perhaps restored, forgets at random, and is asked about every cursor that it
    /// could give and about forged ones. Its books change between any two steps of a reader.
    #[test]
    fn the_check_agrees_with_a_list_of_every_events_leader() {
        for seed in 1..=60_u64 {
            let mut state = seed;
            let mut below = |limit: u64| {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                (state >> 33) % limit
            };
            let (mut books, mut archive) = history(1, 1..2);
            let (mut leaders, mut shards, mut restored) = (vec![(1, 1); 5], Vec::new(), 0);
            let mut leader = (1, 1);
            for at_ms in 1..150 {
                if at_ms == 2 * seed {
                    books.forget_terms();
                    restored = books.last_event();
                }
                let op = if at_ms == 2 * seed || below(2) == 0 {
                    leader = (leader.0 + 1 + below(3), 1 + below(1_000) as u32);
                    Op::Begin(leader.0, [1; 32], leader.1)
                } else if below(8 * seed) == 0 {
                    Op::Forget(at_ms)
                } else {
                    let id = format!("1:00000000-{at_ms:04x}-7000-8000-000000000000");
                    let id = id.parse().unwrap();
                    let transfer = Transfer { id, kind: Kind::Issue, amount: Amount(5) };
                    Op::Reject(transfer, tollgate_ledger::Reason::UnknownPayer, None)
                };
                books.apply(&op, at_ms, &mut archive).unwrap();
                archive.forget(books.horizon());
                leaders.resize(books.last_event() as usize + 1, leader);
                if at_ms > 120 {
                    shards.push((books.clone(), archive.clone()));
                }
            }

            let shard_at = |tick: usize| &shards[tick.min(shards.len() - 1)];
            let leader_of = |event| if event > restored { leaders[event as usize] } else { (0, 0) };
            for event in 1..=shards[0].0.last_event() {
                let (term, nonce) = leaders[event as usize];
                let others = [(term + 1, nonce), (term, nonce + 1), (u64::MAX, u32::MAX)];
                for claim in others.into_iter().chain([(term, nonce)]) {
                    let notice = (below(2) * u64::MAX, below(2) * u64::MAX);
                    let cursor = Cursor { event, term: claim.0, nonce: claim.1, notice };
                    let is_sound = claim == (term, nonce) || event <= restored;
                    match ask_while(shard_at, cursor, None) {
                        Ok(Feed { cursor: end, .. }) => {
                            assert!(is_sound, "{cursor:?} passed, with seed {seed}");
                            let leader = (end.term, end.nonce);
                            assert!(end.event <= restored || leader == leader_of(end.event));
                        }
                        Err(Refusal::Forgotten(through, term, nonce)) => {
                            assert!(event < through && (term, nonce) == leader_of(through));
                        }
                        Err(_) => assert!(!is_sound, "{cursor:?} was refused, with seed {seed}"),
                    }
                }
            }
            let (event, term) = (u64::MAX, u64::MAX);
            let feed = ask_while(shard_at, Cursor { event, term, ..Cursor::default() }, None);
            assert!(feed.unwrap().items.is_empty());
        }
    }

    #[test]
    fn a_cursor_from_a_lost_history_is_refused_however_many_leaders_have_followed() {
        let lost = history(1, 1..2);
        assert!(refuse_a_reader_of(&lost, &history(1, 1..4_000)));
        assert!(refuse_a_reader_of(&lost, &history(1, 1..5_000)));
    }

    #[test]
    fn a_cursor_is_refused_if_its_shard_has_given_its_term_again() {
        let lost = history(1, 1..2);
        assert!(refuse_a_reader_of(&lost, &history(2, 2..3)));
        assert!(refuse_a_reader_of(&lost, &history(2, 1..2)));
        assert!(!refuse_a_reader_of(&lost, &history(1, 1..2)));
    }

    #[test]
    fn a_wallets_feed_skips_no_event_from_before_it_was_opened() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let (id, payer, payee) = ("1:early".parse(), "1".parse().unwrap(), "2".parse().unwrap());
        let early = Transfer { id: id.unwrap(), kind: Kind::Payment(payee), amount: Amount(5) };
        let rejection = Op::Reject(early, tollgate_ledger::Reason::UnknownPayer, None);
        for op in [Op::Begin(6, [0; 32], 0), rejection, Op::Open(vec![payer])] {
            books.apply(&op, 0, &mut archive).unwrap();
        }
        let (counters, out, now) = (&mut Counters::default(), &mut Vec::new(), Instant::now());
        let cx = &mut Context {
            now,
            books: &books,
            archive: &archive,
            counters,
            responses: out,
            network: &mut Vec::<(_, crate::LinkMessage)>::new(),
        };
        let (mut feeds, caller) =
            (Feeds::new(now), Caller { session: 0, request: 0, token: TokenId::default() });
        let cursor = Cursor { event: 1, term: 6, nonce: 0, notice: (6, 0) };
        let mut reader = feeds.open(cx, caller, 6, Some(cursor), Some(payer), 10).unwrap();
        let query = feeds.query(&books, 1, &mut reader);
        assert_eq!(query.and_then(|it| it.first()), Some(2), "the rejection is event 2");
    }
}
