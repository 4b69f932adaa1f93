//! The event stream: the feeds of several shards, merged, as server-sent events.
//!
//! Every message's `id` is a cursor that covers exactly what has been sent up to and including it,
//! so a reader that resumes from the last `id` that it saw misses nothing and repeats nothing.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::State,
    http::{HeaderMap, header},
    response::{
        IntoResponse, Response,
        sse::{self, Sse},
    },
};
use futures::{
    Stream, StreamExt,
    stream::{self, BoxStream, SelectAll},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tollgate_client::Client;
use tollgate_ledger::{Scope, ShardId, WalletId};
use tollgate_wire::{FeedItem, RETRY_AFTER};
use utoipa::{IntoParams, ToSchema};

use crate::{
    api::{
        Bounded, Committed, Event, Freeze, Kept, Lifecycle, NewTerm, Positive, Problem, RunEvent,
    },
    budget::Charge,
    cursor::StreamCursor,
    extract::{Caller, Query},
    feed::FeedUpdate,
    selection::{Selection, Types},
    state::Gateway,
    tokens,
};

const EVENT_STREAM: &str = "text/event-stream";
/// How often the cursor is repeated, which also shows that the stream is alive.
const HEARTBEAT: Duration = Duration::from_secs(10);
/// The least time for which shards' progress is gathered into one cursor.
const GATHERING_MIN: Duration = Duration::from_millis(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Subscription {
    /// Only what concerns this wallet.
    wallet: Option<Positive>,
    /// Only this shard, so that several readers can share the work. After a doubling, a stream and its
    /// cursors stand for both halves.
    #[param(value_type = Option<u16>)]
    shard: Option<ShardId>,
    /// Only these types of transfer event, separated by commas. `any_credit` stands for every event
    /// that raises a final balance, and `any_debit` for every one that lowers one.
    #[param(example = "reverted,withdrawn")]
    types: Option<String>,
    /// Go on after the message with this `id`, or from the oldest event with `start`. A
    /// `Last-Event-ID` header overrides it. With neither, the stream starts now.
    cursor: Option<String>,
}

/// The data of one message of the event stream.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[schema(as = StreamData)]
#[expect(clippy::large_enum_variant, reason = "nearly every event is about a transfer")]
enum Data {
    Event(Event),
    Term(NewTerm),
    Freeze(Freeze),
    Bounded(Bounded),
    Lifecycle(Lifecycle),
    Run(RunEvent),
    Marker(Marker),
    Error(Problem),
}

impl From<Committed> for Data {
    fn from(committed: Committed) -> Self {
        match committed {
            Committed::Event(it) => Self::Event(it),
            Committed::Term(it) => Self::Term(it),
            Committed::Freeze(it) => Self::Freeze(it),
            Committed::Bounded(it) => Self::Bounded(it),
            Committed::Lifecycle(it) => Self::Lifecycle(it),
            Committed::Run(it) => Self::Run(it),
        }
    }
}

/// News of the stream itself.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
#[schema(as = StreamMarker)]
enum Marker {
    /// Where a reader would resume.
    Cursor {
        cursor: String,
        /// True if the stream has only some wallets, shards or types.
        #[serde(skip_serializing_if = "Option::is_none")]
        filtered: Option<bool>,
        /// The event that it has just passed, if only a recovery needs that.
        #[serde(skip_serializing_if = "Option::is_none")]
        kept: Option<Kept>,
    },
    /// This shard cannot be reached.
    Stalled { shard: u16 },
}

/// Follow events
///
/// Server-sent events, each named by its `type`. The data of a transfer's event is an `Event`,
/// that of `term` a `NewTerm`, that of `frozen` or `unfrozen` a `Freeze`, that of `opened` or `closed` a `Lifecycle`,
/// that of `bounded` a `Bounded`, and that of `run` a `RunEvent`.
/// `cursor` comes first and then at least every 10 s, `stalled` says that a
/// shard cannot be reached, and `error` carries a `Problem` and ends the stream. A reader that
/// resumes from the last `id` misses no committed event. With `Accept: text/event-stream`, an empty stream
/// takes the place of a 429 or a 503, so that an `EventSource` tries again. Needs the `read` scope.
#[utoipa::path(get, path = "/v1/events", tag = "events", params(Subscription),
    responses((status = 200, description = "An endless stream. The schema is that of each `data`",
        content_type = "text/event-stream", body = Data)))]
pub async fn events(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Query(query): Query<Subscription>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let mut accepted = headers.get_all(header::ACCEPT).iter();
    let is_event_source = accepted.any(|types| types == EVENT_STREAM);
    match open(&gateway, client, query, &headers).await {
        Err(problem) if is_event_source && problem.is_transient() => Ok(come_back(&problem)),
        opened => opened,
    }
}

/// A stream that ends at once. An `EventSource` connects again after that, but gives up for good after
/// any status other than 200. It has no blank line, which could make the reader forget its last `id`.
fn come_back(problem: &Problem) -> Response {
    let text = format!("retry: {}\n: {}\n", RETRY_AFTER.as_millis(), problem.code);
    ([(header::CONTENT_TYPE, EVENT_STREAM)], Extension(problem.code), text).into_response()
}

async fn open(
    gateway: &Gateway,
    client: Client,
    query: Subscription,
    headers: &HeaderMap,
) -> Result<Response, Problem> {
    let wallet = query.wallet.map(WalletId::from);
    let types = Types::parse(query.types.as_deref())?;
    let header = headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
    let resumed = header.as_deref().filter(|id| !id.is_empty()).or(query.cursor.as_deref());
    let selection = Selection::new(&client, wallet, query.shard, resumed)?;

    tokens::authorize(&client, Scope::Read).await?;
    let room =
        gateway.feeds.reserve(client.token_id(), selection.shards(&client.current()).len())?;
    let (cursor, followers) = selection.open(&client, &gateway.feeds).await?;
    let is_filtered = selection.is_filtered(&types);
    let feeds = followers.into_iter().map(|follower| follower.into_stream().boxed());
    let reader = Reader {
        feeds: stream::select_all(feeds),
        cursor,
        opened_at: Instant::now(),
        cursor_due: Instant::now() + HEARTBEAT,
        wallet,
        types,
        is_filtered,
        _room: room,
    };
    let messages = reader.into_stream().take_until(gateway.stopping.clone().cancelled_owned());
    let headers = [
        // Proxies that buffer would hold a revert back.
        (header::HeaderName::from_static("x-accel-buffering"), "no"),
        // A stream's connection is the last to be evicted, so it must not outlive the stream.
        // HTTP/2 drops this header, and counts its streams instead.
        (header::CONNECTION, "close"),
    ];
    Ok((headers, Sse::new(messages)).into_response())
}

struct Reader {
    feeds: SelectAll<BoxStream<'static, (ShardId, FeedUpdate)>>,
    cursor: StreamCursor,
    opened_at: Instant,
    cursor_due: Instant,
    wallet: Option<WalletId>,
    types: Types,
    is_filtered: bool,
    _room: Charge,
}

impl Reader {
    fn into_stream(self) -> impl Stream<Item = Result<sse::Event, Infallible>> {
        let first = stream::iter([self.cursor_message(None)]);
        let rest =
            stream::unfold(self, |mut reader| async { Some((reader.next().await?, reader)) });
        first.chain(rest).map(Ok)
    }

    async fn next(&mut self) -> Option<sse::Event> {
        loop {
            // Transfers share this thread, and must not wait for a reader to catch up.
            tokio::task::consume_budget().await;
            let (shard, news) = tokio::select! {
                news = self.feeds.next() => news?,
                () = sleep_until(self.cursor_due) => {
                    self.cursor_due = Instant::now() + HEARTBEAT;
                    return Some(self.cursor_message(None));
                }
            };
            let before = self.cursor.place(shard).event;
            if let Some(message) = self.tell(shard, news) {
                return Some(message);
            }
            if self.cursor.place(shard).event > before {
                // So a reader keeps the progress of at least half of its stay, however short that is.
                let wait = self.opened_at.elapsed().max(GATHERING_MIN);
                self.cursor_due = self.cursor_due.min(Instant::now() + wait);
            }
        }
    }

    fn tell(&mut self, shard: ShardId, news: FeedUpdate) -> Option<sse::Event> {
        let event = match news {
            FeedUpdate::Item(FeedItem::Notice(notice, transfer), _) => {
                Event::notice(shard, notice, transfer)
            }
            FeedUpdate::Item(FeedItem::Event(number, event), legend) => {
                // No feed leaves out the event that begins a term.
                let mut next = self.cursor.place(shard);
                next.pass(number, &event);
                self.cursor.advance(shard, next);
                let place = legend.place(number, &event);
                if let Some(kept) = Kept::of(&place, &event.fact).filter(|_| !self.is_filtered) {
                    return Some(self.cursor_message(Some(kept)));
                }
                let told = Committed::of(place, event.fact, self.wallet);
                return told
                    .filter(|it| self.types.admits(it))
                    .map(|it| self.message(it.name(), it.into()));
            }
            // The follower has withdrawn whatever they might have.
            FeedUpdate::Item(FeedItem::NoticesLost, _) => return None,
            FeedUpdate::Through(place) => {
                self.cursor.advance(shard, place);
                return None;
            }
            FeedUpdate::Halved(halves) => {
                self.feeds.extend(halves.into_iter().map(|half| half.into_stream().boxed()));
                return None;
            }
            FeedUpdate::Stalled => {
                return Some(self.message("stalled", Data::Marker(Marker::Stalled { shard })));
            }
            FeedUpdate::Refused(problem) => {
                self.feeds.clear();
                return Some(self.message("error", Data::Error(problem)));
            }
        };
        let wanted = self.types.matches(&event);
        wanted.then(|| self.message(event.r#type.name(), Data::Event(event)))
    }

    fn cursor_message(&self, kept: Option<Kept>) -> sse::Event {
        let (cursor, filtered) = (self.cursor.text(), self.is_filtered.then_some(true));
        self.message("cursor", Data::Marker(Marker::Cursor { cursor, filtered, kept }))
    }

    fn message(&self, name: &str, data: Data) -> sse::Event {
        let data = serde_json::to_string(&data).expect("the API's types are JSON");
        sse::Event::default().id(self.cursor.text()).event(name).data(data)
    }
}
