//! Events and notices for those who watch.
//!
//! Readers pull: each request names where the last answer ended, and waits a little if there is
//! nothing new. So a slow reader costs nothing, and one that moves to the next leader misses no
//! event. Notices are kept only in memory, briefly, and only while somebody reads. A reader that
//! has missed some is told so.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Fact, Term, Transfer, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Notice, Refusal, Reply};

use crate::{Caller, Context};

const READERS_MAX: usize = 4_096;
const NOTICES_MAX: usize = 32_768;
/// The most events looked at for one answer. A step ends once it has looked at half as many.
const PAGE_EVENTS: usize = 2_048;
const STEP_EVENTS: usize = PAGE_EVENTS / 2;
/// How long a request waits for something to happen.
const LINGER: Duration = Duration::from_secs(1);
/// The least time between two rounds of answers, so that they come in batches.
const SERVE_PAUSE: Duration = Duration::from_millis(5);
/// The same after a step that could not do all there was.
const STEP_PAUSE: Duration = Duration::from_micros(250);
/// How long after the last request notices are still kept.
const NOTICES_LIFE: Duration = Duration::from_secs(5);

struct Reader {
    caller: Caller,
    cursor: Cursor,
    wallet: Option<WalletId>,
    items_max: usize,
    until: Instant,
}

pub(super) struct Feeds {
    readers: VecDeque<Reader>,
    /// With the number of the last event before each.
    notices: VecDeque<(u64, Notice, Transfer)>,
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
            readers: VecDeque::new(),
            notices: VecDeque::new(),
            last_notice: 0,
            last_event: 0,
            asked_at: now,
            serve_from: now,
            fresh: false,
        }
    }

    pub fn open(
        &mut self,
        cx: &mut Context,
        caller: Caller,
        term: Term,
        after: Option<Cursor>,
        wallet: Option<WalletId>,
        limit: u16,
    ) -> Result<(), Refusal> {
        self.asked_at = cx.now;
        let Some(mut cursor) = after else {
            let cursor = Cursor { event: cx.books.last_event(), notice: (term, self.last_notice) };
            cx.out.answer(caller, Ok(Reply::Feed(Feed { items: Vec::new(), cursor })));
            return Ok(());
        };
        if self.readers.len() >= READERS_MAX {
            return Err(Refusal::Overloaded);
        }
        if cursor.notice.0 != term {
            // An older notice could show as pending what the reader has seen end.
            let older = self.notices.partition_point(|(after, ..)| *after < cursor.event);
            cursor.notice = (term, self.dropped_notices() + older as u64);
        }
        let (items_max, until) = (limit.max(1).into(), cx.now + LINGER);
        self.readers.push_back(Reader { caller, cursor, wallet, items_max, until });
        self.fresh = true;
        Ok(())
    }

    /// Answers every reader now, with nothing, so that each must show its token again.
    pub fn dismiss(&mut self, cx: &mut Context) {
        for Reader { caller, cursor, .. } in self.readers.drain(..) {
            cx.out.answer(caller, Ok(Reply::Feed(Feed { items: Vec::new(), cursor })));
        }
    }

    /// Takes speculation's new notices, and answers the readers that have something to get.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        first_event: u64,
        notices: &mut Option<Vec<(Notice, Transfer)>>,
    ) {
        // They are placed before this step's events, which may already follow from them.
        for (notice, transfer) in notices.iter_mut().flat_map(|notices| notices.drain(..)) {
            if self.notices.len() == NOTICES_MAX {
                self.notices.pop_front();
            }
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
        if self.next_wake().is_some_and(|due| due <= cx.now) {
            self.serve(cx, first_event);
        }
    }

    fn serve(&mut self, cx: &mut Context, first_event: u64) {
        self.fresh = false;
        let mut budget = STEP_EVENTS;
        let mut unserved = VecDeque::new();
        while budget > 0
            && let Some(mut reader) = self.readers.pop_front()
        {
            let items = match self.page(cx, first_event, &mut reader, &mut budget) {
                Ok(items) => items,
                Err(refusal) => {
                    cx.out.answer(reader.caller, Err(refusal));
                    continue;
                }
            };
            self.fresh |= reader.cursor.event < cx.books.last_event();
            if items.is_empty() && cx.now < reader.until {
                unserved.push_back(reader);
            } else {
                cx.out
                    .answer(reader.caller, Ok(Reply::Feed(Feed { items, cursor: reader.cursor })));
            }
        }
        self.serve_from = cx.now + if budget == 0 { STEP_PAUSE } else { SERVE_PAUSE };
        self.fresh |= !self.readers.is_empty();
        self.readers.append(&mut unserved);
    }

    /// Moves a reader's cursor on by a page, and returns what it passed that concerns the reader.
    fn page(
        &self,
        cx: &Context,
        first_event: u64,
        reader: &mut Reader,
        budget: &mut usize,
    ) -> Result<Vec<FeedItem>, Refusal> {
        let &mut Reader { ref mut cursor, wallet, items_max, .. } = reader;
        let end = cx.books.last_event();
        let newest = wallet.and_then(|id| cx.books.wallet(id)).map(|wallet| wallet.last_event);
        if newest.is_some_and(|newest| newest.max(first_event) <= cursor.event) {
            cursor.event = cursor.event.max(end);
        }
        let forgotten = cx.books.horizon().forgotten();
        if cursor.event < forgotten {
            return Err(Refusal::Forgotten(forgotten));
        }
        let mut items = Vec::new();
        let looks = if wallet.is_some() { PAGE_EVENTS } else { PAGE_EVENTS.min(items_max) };
        let missing = end.saturating_sub(cursor.event).min(looks as u64) as usize;
        let events =
            if missing > 0 { cx.archive.read(cursor.event + 1, missing) } else { Vec::new() };
        *budget = budget.saturating_sub(events.len());
        for event in events {
            self.take_notices(cursor, wallet, items_max, &mut items);
            if items.len() == items_max {
                break;
            }
            cursor.event += 1;
            let general = matches!(event.fact, Fact::Term(_));
            if general || wallet.is_none_or(|wallet| event.earlier(wallet).is_some()) {
                items.push(FeedItem::Event(cursor.event, event));
            }
        }
        self.take_notices(cursor, wallet, items_max, &mut items);
        Ok(items)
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
    fn dropped_notices(&self) -> u64 {
        self.last_notice - self.notices.len() as u64
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let oldest = self.readers.front()?;
        let earliest = self.serve_from;
        Some(if self.fresh { earliest } else { oldest.until.max(earliest) })
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.readers.into_iter().map(|reader| reader.caller)
    }
}
