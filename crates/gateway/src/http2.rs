//! Holds the streams of HTTP/2 to the limits that connections impose on HTTP/1.1.
//!
//! With HTTP/1.1 each request takes a connection. That bounds the requests in flight, makes a caller
//! pay for abandoning one, and lets TCP notice a caller that reads nothing. HTTP/2 has none of this,
//! and the library limits only the streams of each single connection. So here:
//!
//! - A connection always has a place for one stream. Each further one takes a place that all
//!   connections share, until its answer has been written. Without one it is refused.
//! - Callers without a token can hold all the places that are meant for new connections. A stream that
//!   then shows a token waits while that is checked, which its caller cannot draw out.
//! - A connection that abandons many more requests than it waits for is closed ("rapid reset").
//! - So is one that is idle, or that uses flow control to read next to nothing of any one answer.

pub mod serving;
#[cfg(test)]
mod tests;

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll},
};

use axum::body::{Body, HttpBody};
use bytes::{Buf, Bytes};
use foldhash::HashMap;
use hyper::body::{Frame, SizeHint};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};
use tokio_util::sync::DropGuard;

use crate::{
    budget::{Budget, Charge},
    connections::Slot,
    limits::{IDLE_TIME_MAX, UNREAD_TIME_MAX},
    unread_bodies::UnreadBodies,
};

/// The most streams that one connection may have open.
pub const STREAMS_MAX: u32 = 256;
/// How far the requests that a caller abandons may outnumber those that are answered. It is enough
/// for a caller that gives up on all its streams at once.
const ABANDONED_MAX: u32 = STREAMS_MAX;
/// So much of an answer, or all that there is of it, must be read in every `UNREAD_TIME_MAX`.
pub const PROGRESS_BYTES: usize = 4 << 10;

/// The places for streams beyond each connection's first.
#[derive(Clone)]
pub struct StreamPlaces {
    authenticated: Budget,
    /// Kept apart, so that callers without a token cannot use up the others.
    unauthenticated: Arc<Semaphore>,
    /// Held only until a leader has said whether the stream's token is valid.
    checking: Arc<Semaphore>,
}

impl StreamPlaces {
    pub fn new(connections_max: usize) -> Self {
        Self {
            authenticated: Budget::new(connections_max),
            unauthenticated: Semaphore::new(connections_max / 4).into(),
            checking: Semaphore::new(connections_max / 4).into(),
        }
    }

    fn take(&self, slot: &Slot, has_token: bool) -> Result<Place, h2::Error> {
        if slot.is_authenticated(Instant::now().into_std()) {
            return self.take_authenticated(slot);
        }
        match take_from(&self.unauthenticated) {
            Err(_) if has_token => {
                take_from(&self.checking).map(|_permit| Place::Checking { _permit })
            }
            taken => taken.map(|_permit| Place::Unauthenticated { _permit }),
        }
    }

    fn take_authenticated(&self, slot: &Slot) -> Result<Place, h2::Error> {
        let _charge = self.authenticated.take(slot.owner(), 1).ok_or(h2::Reason::REFUSED_STREAM)?;
        Ok(Place::Authenticated { _charge })
    }
}

fn take_from(places: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, h2::Error> {
    places.clone().try_acquire_owned().map_err(|_| h2::Reason::REFUSED_STREAM.into())
}

enum Place {
    /// The one that its connection always has.
    Own,
    Authenticated {
        _charge: Charge,
    },
    Unauthenticated {
        _permit: OwnedSemaphorePermit,
    },
    Checking {
        _permit: OwnedSemaphorePermit,
    },
}

/// The streams of one connection.
pub struct Streams {
    pub unread_bodies: UnreadBodies,
    slot: Arc<Slot>,
    state: Mutex<State>,
}

struct State {
    is_http1: bool,
    is_own_place_taken: bool,
    open: usize,
    /// When the last stream ended.
    idle_since: Instant,
    /// How many streams there have been.
    opened: u64,
    /// The answers that wait to be written, by the numbers of their streams.
    unwritten: HashMap<u64, Unwritten>,
    /// Rises with each request that is abandoned, and falls with each that is answered.
    abandoned: u32,
}

struct Unwritten {
    chunks: usize,
    /// When the first began to wait, or the caller had last read another `PROGRESS_BYTES`.
    progress_at: Instant,
    written_since: usize,
}

impl Streams {
    pub fn new(slot: Arc<Slot>) -> Arc<Self> {
        let now = Instant::now();
        let state = State {
            is_http1: false,
            is_own_place_taken: false,
            open: 0,
            idle_since: now,
            opened: 0,
            unwritten: HashMap::default(),
            abandoned: 0,
        };
        Arc::new(Self { unread_bodies: UnreadBodies::default(), slot, state: state.into() })
    }

    /// Notes that the connection speaks HTTP/1.1, and so needs none of this.
    pub fn note_http1(&self) {
        self.state().is_http1 = true;
    }

    /// Whether that has been noted.
    pub fn is_http1(&self) -> bool {
        self.state().is_http1
    }

    /// Admits a new stream, or gives the error with which to reset it. That error tells any client
    /// that the request had no effect, and unlike an answer it cannot be left unread.
    pub fn open(
        self: &Arc<Self>,
        places: &StreamPlaces,
        has_token: bool,
    ) -> Result<Stream, h2::Error> {
        let mut state = self.state();
        if state.abandoned > ABANDONED_MAX {
            return Err(h2::Reason::REFUSED_STREAM.into());
        }
        let place = if state.is_own_place_taken {
            places.take(&self.slot, has_token)?
        } else {
            state.is_own_place_taken = true;
            Place::Own
        };
        state.open += 1;
        state.opened += 1;
        Ok(Stream { streams: self.clone(), number: state.opened, place, answer: None })
    }

    /// Ends when the connection has been idle, or has left an answer unread, for too long.
    pub async fn timed_out(&self) {
        loop {
            let (now, deadline) = (Instant::now(), self.state().deadline());
            if deadline.is_some_and(|deadline| deadline <= now) {
                return;
            }
            // No deadline that arises meanwhile can be sooner than this.
            let next_look = now + UNREAD_TIME_MAX.min(IDLE_TIME_MAX);
            sleep_until(deadline.map_or(next_look, |deadline| deadline.min(next_look))).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics with it")
    }
}

impl State {
    fn deadline(&self) -> Option<Instant> {
        if let Some(progress_at) = self.unwritten.values().map(|it| it.progress_at).min() {
            Some(progress_at + UNREAD_TIME_MAX)
        } else if self.open == 0 && !self.is_http1 {
            Some(self.idle_since + IDLE_TIME_MAX)
        } else {
            None
        }
    }
}

/// One request's place, which it keeps until its answer has been written or it is reset.
pub struct Stream {
    streams: Arc<Streams>,
    number: u64,
    place: Place,
    answer: Option<AnswerKind>,
}

impl Stream {
    /// Whether it may be served only once its token has been found valid.
    pub fn awaits_token_check(&self) -> bool {
        matches!(self.place, Place::Checking { .. })
    }

    /// Moves it to a place of those for authenticated callers, if one is free.
    pub fn note_valid_token(&mut self, places: &StreamPlaces) -> Result<(), h2::Error> {
        self.place = places.take_authenticated(&self.streams.slot)?;
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AnswerKind {
    Finite,
    EventStream,
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (now, slot) = (Instant::now(), &self.streams.slot);
        if self.answer == Some(AnswerKind::EventStream) {
            slot.note_end_of_event_stream(now.into_std());
        }
        let mut state = self.streams.state();
        state.open -= 1;
        state.idle_since = now;
        if matches!(self.place, Place::Own) {
            state.is_own_place_taken = false;
        }
        if self.answer.is_none() {
            state.abandoned += 1;
        }
        if state.abandoned > ABANDONED_MAX {
            slot.closing.cancel();
        } else if self.answer.is_some() {
            state.abandoned = state.abandoned.saturating_sub(1);
        }
    }
}

/// The body of an answer. With HTTP/2, it and each of its chunks keep the stream's place.
pub struct AnswerBody {
    body: Body,
    stream: Option<Arc<Stream>>,
    /// Dropped once the body and all its chunks have been.
    guard: Option<Arc<DropGuard>>,
}

impl AnswerBody {
    pub fn new(
        body: Body,
        kind: AnswerKind,
        mut stream: Option<Stream>,
        guard: Option<DropGuard>,
    ) -> Self {
        if let Some(stream) = &mut stream {
            stream.answer = Some(kind);
        }
        Self { body, stream: stream.map(Arc::new), guard: guard.map(Arc::new) }
    }
}

impl HttpBody for AnswerBody {
    type Data = Chunk;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Chunk>, Self::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(cx);
        frame.map_ok(|frame| frame.map_data(|bytes| Chunk::new(bytes, &self)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Part of an answer. The library takes it before the caller has room for it, so only its reading and
/// its drop show what has been written.
#[derive(Default)]
pub struct Chunk {
    bytes: Bytes,
    stream: Option<Arc<Stream>>,
    _guard: Option<Arc<DropGuard>>,
}

impl Chunk {
    fn new(bytes: Bytes, body: &AnswerBody) -> Self {
        if let Some(stream) = &body.stream {
            let first = || Unwritten { chunks: 0, progress_at: Instant::now(), written_since: 0 };
            stream.streams.state().unwritten.entry(stream.number).or_insert_with(first).chunks += 1;
        }
        Self { bytes, stream: body.stream.clone(), _guard: body.guard.clone() }
    }
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if let Some(stream) = &self.stream {
            let mut state = stream.streams.state();
            let unwritten = state.unwritten.get_mut(&stream.number).expect("it has this chunk");
            unwritten.written_since += count;
            if unwritten.written_since >= PROGRESS_BYTES {
                (unwritten.progress_at, unwritten.written_since) = (Instant::now(), 0);
            }
        }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        if let Some(stream) = &self.stream {
            let mut state = stream.streams.state();
            let unwritten = state.unwritten.get_mut(&stream.number).expect("it has this chunk");
            unwritten.chunks -= 1;
            if unwritten.chunks == 0 {
                state.unwritten.remove(&stream.number);
            }
        }
    }
}
