//! Turns a page of a shard's feed into the bodies of requests.

use std::{
    num::NonZeroU16,
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use serde::Serialize;
use tollgate_gateway::{
    api::{Event, EventType, Freeze, NewTerm, Place},
    events::Types,
};
use tollgate_ledger::{Fact, ShardId, TokenNames, WalletId};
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
}

#[derive(Serialize)]
struct Payload<T> {
    r#type: &'static str,
    timestamp: String,
    data: T,
}

#[derive(Serialize)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
enum Data {
    Event(Event),
    Term(NewTerm),
    Freeze(Freeze),
}

struct Selected {
    data: Data,
    at_ms: u64,
    through: Cursor,
}

/// What decides the messages, besides the events.
pub struct Composer {
    pub cluster_id: String,
    pub wallet: Option<WalletId>,
    pub types: Types,
    pub batch: Option<NonZeroU16>,
}

impl Composer {
    /// The messages for the items that follow `cursor` on `shard`.
    pub fn compose(
        &self,
        shard: ShardId,
        mut cursor: Cursor,
        page: Vec<FeedItem>,
        names: &TokenNames,
    ) -> Vec<Message> {
        let select = |item| {
            let FeedItem::Event(number, event) = item else { return None };
            cursor.pass(number, &event);
            let data = self.select(Place::new(shard, number, &event, names), event.fact)?;
            Some(Selected { data, at_ms: event.at_ms, through: cursor })
        };
        let events: Vec<_> = page.into_iter().filter_map(select).collect();
        let size = self.batch.map_or(1, |size| size.get().into());
        events.chunks(size).map(|events| self.message(shard, events)).collect()
    }

    fn select(&self, place: Place, fact: Fact) -> Option<Data> {
        match fact {
            // A new term reverts payments that may never get a `reverted` of their own.
            Fact::Term(term, ..) => {
                let is_wanted = self.types.includes(EventType::Reverted);
                is_wanted.then_some(Data::Term(NewTerm { term, place }))
            }
            Fact::Freeze(wallet, frozen, _) => {
                let freeze = Freeze::new(place, wallet, frozen);
                self.types.includes(freeze.r#type).then_some(Data::Freeze(freeze))
            }
            Fact::Transfer { transfer, step, .. } => {
                let event = Event::committed(place, transfer, step, self.wallet);
                self.types.matches(&event).then_some(Data::Event(event))
            }
        }
    }

    fn message(&self, shard: ShardId, events: &[Selected]) -> Message {
        let last = events.last().expect("no chunk is empty");
        let time = UNIX_EPOCH + Duration::from_millis(last.at_ms.min(TIME_MAX_MS));
        let timestamp = humantime::format_rfc3339_millis(time).to_string();
        let body = if self.batch.is_some() {
            let data: Vec<_> = events.iter().map(|event| &event.data).collect();
            serde_json::to_vec(&Payload { r#type: "batch", timestamp, data })
        } else {
            let r#type = match &last.data {
                Data::Event(event) => event.r#type.name(),
                Data::Term(_) => "term",
                Data::Freeze(freeze) => freeze.r#type.name(),
            };
            serde_json::to_vec(&Payload { r#type, timestamp, data: &last.data })
        };
        let id = format!("msg_{shard}_{}_{:016x}", last.through.event, self.fingerprint(events));
        Message { id, body: body.expect("the API's types are JSON").into(), through: last.through }
    }

    /// Receivers drop a message whose ID they have seen, so a number alone will not do. Other
    /// clusters have the same numbers, a shard that has lost commits gives them again, a batch may be
    /// cut differently after a restart, and payer and payee see one event under two names.
    fn fingerprint(&self, events: &[Selected]) -> u64 {
        let mut bytes = self.cluster_id.clone().into_bytes();
        bytes.extend(self.wallet.map_or(0, WalletId::get).to_le_bytes());
        for Selected { through, .. } in events {
            bytes.extend(through.event.to_le_bytes());
            bytes.extend(through.term.to_le_bytes());
            bytes.extend(through.nonce.to_le_bytes());
        }
        xxh3_64(&bytes)
    }
}
