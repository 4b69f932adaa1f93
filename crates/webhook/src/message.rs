//! Turns a page of a shard's feed into the bodies of requests.

use std::{
    num::NonZeroU16,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use serde::Serialize;
use tollgate_gateway::{
    api::{Committed, EventType, Place},
    events::{Legend, Types},
};
use tollgate_ledger::{Fact, WalletId};
use tollgate_wire::{Cursor, FeedItem};

use crate::ids::{Identity, Naming};

/// The end of the year 9999, after which RFC 3339 has no dates.
const TIME_MAX_MS: u64 = 253_402_300_799_999;

/// One request, the same at each attempt.
pub struct Message {
    pub id: String,
    pub body: Bytes,
    /// The shard's cursor once this has been delivered.
    pub through: Cursor,
    events: Vec<Selected>,
}

impl Message {
    pub fn event_count(&self) -> usize {
        self.events.len()
    }
}

#[derive(Serialize)]
struct Payload<T> {
    r#type: &'static str,
    timestamp: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    filtered: Option<bool>,
    data: T,
}

#[derive(Serialize)]
struct BatchItem<'a> {
    /// The ID that a message of this event alone would have.
    event_id: String,
    #[serde(flatten)]
    data: &'a Committed,
}

struct Selected {
    data: Committed,
    at_ms: u64,
    identity: Identity,
    through: Cursor,
}

/// What decides the messages, besides the events.
pub struct Composer {
    pub naming: Naming,
    pub is_filtered: bool,
    pub wallet: Option<WalletId>,
    pub types: Types,
    pub batch: Option<NonZeroU16>,
}

impl Composer {
    /// The messages for the items that follow `cursor` on one shard.
    pub fn compose(
        &self,
        mut cursor: Cursor,
        page: Vec<FeedItem>,
        legend: &Legend,
        last_of_19: u64,
    ) -> Vec<Message> {
        let select = |item| {
            let FeedItem::Event(number, event) = item else { return None };
            cursor.pass(number, &event);
            let place = legend.place(number, &event);
            let identity = self.naming.identify(place.shard, cursor, &event, last_of_19);
            let data = self.select(place, event.fact)?;
            Some(Selected { data, at_ms: event.at_ms, identity, through: cursor })
        };
        let size = self.batch.map_or(1, |size| size.get().into());
        self.cut(page.into_iter().filter_map(select), size)
    }

    /// A batch's events as batches of up to `size`.
    pub fn split(&self, batch: Message, size: usize) -> Vec<Message> {
        self.cut(batch.events.into_iter(), size)
    }

    fn cut(&self, mut events: impl Iterator<Item = Selected>, size: usize) -> Vec<Message> {
        let next = || Some(Vec::from_iter(events.by_ref().take(size))).filter(|it| !it.is_empty());
        std::iter::from_fn(next).map(|events| self.message(events)).collect()
    }

    fn select(&self, place: Place, fact: Fact) -> Option<Committed> {
        Committed::of(place, fact, self.wallet).filter(|told| match told {
            // A new term reverts payments that may never get a `reverted` of their own.
            Committed::Term(_) => self.types.includes(EventType::Reverted),
            _ => self.types.admits(told),
        })
    }

    fn message(&self, events: Vec<Selected>) -> Message {
        let last = events.last().expect("no chunk is empty");
        let time = UNIX_EPOCH + Duration::from_millis(last.at_ms.min(TIME_MAX_MS));
        let timestamp = humantime::format_rfc3339_millis(time).to_string();
        let filtered = self.is_filtered.then_some(true);
        let body = if self.batch.is_some() {
            let data = Vec::from_iter(
                events
                    .chunks(1)
                    .map(|one| BatchItem { event_id: self.id(one), data: &one[0].data }),
            );
            serde_json::to_vec(&Payload { r#type: "batch", timestamp, filtered, data })
        } else {
            let r#type = last.data.name();
            serde_json::to_vec(&Payload { r#type, timestamp, filtered, data: &last.data })
        };
        let (id, through) = (self.id(&events), last.through);
        Message { id, body: body.expect("the API's types are JSON").into(), through, events }
    }

    fn id(&self, events: &[Selected]) -> String {
        self.naming.id(events.iter().map(|it| &it.identity))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn naming() -> Naming {
        let machine = "{ name = 'a', host = 'a', zone = 'a', gateway_port = 1 }";
        let shard = "{ seats = [{ machine = 'a', port = 2 }] }";
        let file = format!("id = 'ours'\nrevision = 1\nmachines = [{machine}]\nshards = [{shard}]");
        Naming::new(&file.parse().unwrap(), None)
    }

    /// Bug 363. A page that begins after a backup's `term` event has a cursor without that term.
    #[test]
    fn an_event_keeps_its_id_however_pages_and_batches_are_cut() {
        let facts = [Fact::Term(3, 7, Vec::new()), Fact::Freeze("1".parse().unwrap(), true, 0)];
        let last_message = |after: u64, batch| {
            let (naming, types) = (naming(), Types::parse(None).unwrap());
            let composer = Composer { naming, is_filtered: false, wallet: None, types, batch };
            let event = |fact| tollgate_ledger::Event { at_ms: 1, by: Default::default(), fact };
            let all =
                (1..).zip(facts.clone()).map(|(number, it)| FeedItem::Event(number, event(it)));
            let cursor = Cursor { event: after, ..Cursor::default() };
            let page = all.skip(after as usize).collect();
            composer.compose(cursor, page, &Legend::default(), 0).pop().unwrap()
        };
        let id = last_message(0, None).id;
        assert_eq!(last_message(1, None).id, id);
        let batch = last_message(0, NonZeroU16::new(2)).body;
        let batch: serde_json::Value = serde_json::from_slice(&batch).unwrap();
        assert_eq!(batch["data"][1]["event_id"], id);
    }

    #[test]
    fn a_whole_refund_that_comes_back_is_counted_under_two_ids() {
        use tollgate_ledger::{Amount, Event, Kind, Step, Tally, Transfer};

        let payment = Kind::Payment("1".parse().unwrap());
        let transfer = Transfer::new("2:refund".parse().unwrap(), payment, Amount(5));
        let tallies = [Tally::new(Amount(5)).then(Amount(5)).unwrap(), Tally::CLOSED];
        let [counted, returned] = tallies.map(|tally| {
            let fact = Fact::Transfer {
                transfer: transfer.clone(),
                step: Step::Counted(tally.into()),
                payer_earlier: 0,
                payee_earlier: 0,
                downgraded: None,
            };
            let event = Event { at_ms: 1, by: Default::default(), fact };
            let place = Cursor { event: 1, ..Cursor::default() };
            naming().id([&naming().identify(0, place, &event, 0)])
        });
        assert_ne!(counted, returned);
    }

    #[test]
    fn a_message_says_whether_its_webhook_leaves_events_out() {
        for (is_filtered, batch) in [(true, None), (true, NonZeroU16::new(2)), (false, None)] {
            let (naming, types) = (naming(), Types::parse(None).unwrap());
            let composer = Composer { naming, is_filtered, wallet: None, types, batch };
            let fact = Fact::Freeze("1".parse().unwrap(), true, 0);
            let page = vec![FeedItem::Event(
                1,
                tollgate_ledger::Event { at_ms: 1, by: Default::default(), fact },
            )];
            let messages = composer.compose(Cursor::default(), page, &Legend::default(), 0);
            let body: serde_json::Value = serde_json::from_slice(&messages[0].body).unwrap();
            assert_eq!(body["filtered"] == true, is_filtered);
        }
    }
}
