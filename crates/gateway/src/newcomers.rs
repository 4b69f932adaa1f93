//! Bounds how many connections are read before they have shown a valid token.
//!
//! The HTTP library can be made to hold hundreds of KiB for a connection, in heads that never end and
//! answers that are never read. So a new connection waits for one of a few places before it is read.
//! It gives that up with its first success. While others wait it has only a moment to show a token.
//!
//! With HTTP/2 the library can also be made to keep megabytes of the buffers that it has read into,
//! through a few bytes of each that it still needs. So such a connection takes another place for every
//! `BYTES_PER_PLACE` that it sends.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::forward::forward_writes;

/// How many connections may be read that have shown no valid token.
pub const NEWCOMERS_MAX: usize = 1_024;
/// How much of HTTP/2 is read for each place.
const BYTES_PER_PLACE: usize = 64 << 10;
/// How long one has to show a token while another waits. Its own wait counts, since it can send meanwhile.
pub const TURN: Duration = Duration::from_millis(500);
/// How long it is read at least. All the connections of a full gateway get that within a second.
pub const TURN_MIN: Duration = Duration::from_millis(100);

/// The places for such connections.
pub struct Newcomers {
    places: Arc<Semaphore>,
    waiting: AtomicUsize,
}

struct Waiting<'a>(&'a AtomicUsize);

impl Newcomers {
    pub fn new() -> Self {
        Self { places: Semaphore::new(NEWCOMERS_MAX).into(), waiting: AtomicUsize::new(0) }
    }

    /// Waits for a place. They are given in the order of arrival.
    pub async fn take_place(&self) -> OwnedSemaphorePermit {
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Whether a connection waits for a place.
    pub fn is_crowded(&self) -> bool {
        self.places.available_permits() == 0 && self.waiting.load(Relaxed) > 0
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// A socket whose reads wait for a future of `make_room` after every `BYTES_PER_PLACE`.
pub struct Metered<S, F> {
    socket: S,
    make_room: F,
    making_room: Option<BoxFuture<'static, ()>>,
    /// How much has been read since room was last made.
    read_bytes: usize,
}

impl<S, F> Metered<S, F> {
    pub fn new(socket: S, make_room: F) -> Self {
        Self { socket, make_room, making_room: None, read_bytes: 0 }
    }
}

impl<S: AsyncRead + Unpin, F: Fn() -> BoxFuture<'static, ()> + Unpin> AsyncRead for Metered<S, F> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.read_bytes >= BYTES_PER_PLACE {
            ready!(this.making_room.get_or_insert_with(&this.make_room).poll_unpin(cx));
            this.making_room = None;
            this.read_bytes -= BYTES_PER_PLACE;
        }
        let before = buffer.filled().len();
        let result = Pin::new(&mut this.socket).poll_read(cx, buffer);
        this.read_bytes += buffer.filled().len() - before;
        result
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for Metered<S, F> {
    forward_writes!(socket);
}
