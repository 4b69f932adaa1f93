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
use tollgate_ledger::{Fact, Nonce, ShardId, WalletId};
use tollgate_wire::{Cursor, FeedItem};
use xxhash_rust::xxh3::xxh3_64;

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
    /// Where it happened.
    shard: ShardId,
    data: Committed,
    at_ms: u64,
    /// What tells it from another event with its number, after its shard has lost commits.
    mark: (u64, Nonce),
    through: Cursor,
}

/// What decides the messages, besides the events.
pub struct Composer {
    pub cluster_id: String,
    pub is_restored: bool,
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
    ) -> Vec<Message> {
        let select = |item| {
            let FeedItem::Event(number, event) = item else { return None };
            cursor.pass(number, &event);
            // A leader knows no terms for a backup's events, so a cursor's depends on where its page began.
            let mark = if self.is_restored {
                (event.at_ms, hash_of(&event.fact))
            } else {
                (cursor.term, cursor.nonce)
            };
            let place = legend.place(number, &event);
            let (shard, data) = (place.shard, self.select(place, event.fact)?);
            Some(Selected { shard, data, at_ms: event.at_ms, mark, through: cursor })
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

    /// Receivers drop a message whose ID they have seen, so a number alone will not do. Other
    /// clusters have the same numbers, a shard that has lost commits gives them again, a batch may be
    /// cut differently after a restart, and payer and payee see one event under two names.
    fn id(&self, events: &[Selected]) -> String {
        let mut bytes = self.cluster_id.clone().into_bytes();
        bytes.extend(self.wallet.map_or(0, WalletId::get).to_le_bytes());
        for Selected { through, mark, .. } in events {
            bytes.extend(through.event.to_le_bytes());
            bytes.extend(mark.0.to_le_bytes());
            bytes.extend(mark.1.to_le_bytes());
        }
        let Selected { shard, through, .. } = events.last().expect("no chunk is empty");
        format!("msg_{shard}_{}_{:016x}", through.event, xxh3_64(&bytes))
    }
}

/// A hash of what an event is about.
fn hash_of(fact: &Fact) -> Nonce {
    let subject = match fact {
        Fact::Term(term, nonce, _) => format!("{term} {nonce}"),
        Fact::Kept(id, _) => id.to_string(),
        Fact::Run(fact) => fact.run.to_string(),
        Fact::Opened(wallets, _) => format!("{wallets:?}"),
        Fact::Closed(wallet) => wallet.to_string(),
        Fact::Bounded(wallet, bounds, _) => {
            format!("{wallet} {} {:?}", bounds.min, bounds.max.map(|it| it.0))
        }
        Fact::Freeze(wallet, frozen, _) => format!("{wallet} {frozen}"),
        Fact::Transfer { transfer, .. } => format!("{} {}", transfer.id, transfer.amount),
    };
    xxh3_64(subject.as_bytes()) as Nonce
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 363. A page that begins after a backup's `term` event has a cursor without that term.
    #[test]
    fn an_event_keeps_its_id_however_pages_and_batches_are_cut() {
        let facts = [Fact::Term(3, 7, Vec::new()), Fact::Freeze("1".parse().unwrap(), true, 0)];
        let last_message = |after: u64, batch| {
            let (cluster_id, types) = ("ours".into(), Types::parse(None).unwrap());
            let composer = Composer {
                cluster_id,
                is_restored: true,
                is_filtered: false,
                wallet: None,
                types,
                batch,
            };
            let event = |fact| tollgate_ledger::Event { at_ms: 1, by: Default::default(), fact };
            let all =
                (1..).zip(facts.clone()).map(|(number, it)| FeedItem::Event(number, event(it)));
            let cursor = Cursor { event: after, ..Cursor::default() };
            let page = all.skip(after as usize).collect();
            composer.compose(cursor, page, &Legend::default()).pop().unwrap()
        };
        let id = last_message(0, None).id;
        assert_eq!(last_message(1, None).id, id);
        let batch = last_message(0, NonZeroU16::new(2)).body;
        let batch: serde_json::Value = serde_json::from_slice(&batch).unwrap();
        assert_eq!(batch["data"][1]["event_id"], id);
    }

    #[test]
    fn a_message_says_whether_its_webhook_leaves_events_out() {
        for (is_filtered, batch) in [(true, None), (true, NonZeroU16::new(2)), (false, None)] {
            let (cluster_id, types) = ("ours".into(), Types::parse(None).unwrap());
            let composer = Composer {
                cluster_id,
                is_restored: false,
                is_filtered,
                wallet: None,
                types,
                batch,
            };
            let fact = Fact::Freeze("1".parse().unwrap(), true, 0);
            let page = vec![FeedItem::Event(
                1,
                tollgate_ledger::Event { at_ms: 1, by: Default::default(), fact },
            )];
            let messages = composer.compose(Cursor::default(), page, &Legend::default());
            let body: serde_json::Value = serde_json::from_slice(&messages[0].body).unwrap();
            assert_eq!(body["filtered"] == true, is_filtered);
        }
    }
}
