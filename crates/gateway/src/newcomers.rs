//! Bounds how many connections are read before they have shown a valid token.
//!
//! The HTTP library can be made to hold hundreds of KiB for a connection, in heads that never end and
//! answers that are never read. So a new connection waits for one of a few places before it is read.
//! It gives that up with its first success. While others wait it has only a moment to show a token.
//!
//! With HTTP/2 the library can also be made to keep megabytes of the buffers that it has read into,
//! through a few bytes of each that an open stream still needs. So such a connection takes another
//! place for every `BYTES_PER_PLACE` that it sends.
//!
//! A connection that has sent little and is read no more holds little, so it needs no place to finish
//! an answer. The cluster file can take seconds to download, and its callers show no token.
//! Such downloads have a limit of their own, at which the one that has stalled for longest is closed.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{forward::forward_writes, lock::lock};

/// How many connections may be read that have shown no valid token.
pub const NEWCOMERS_MAX: usize = 1_024;
/// How much of HTTP/2 is read for each place.
const BYTES_PER_PLACE: usize = 64 << 10;
/// How many connections may finish an answer without a place.
pub const DOWNLOADS_MAX: usize = 1_024;
/// The most that a connection may have sent, in all, to finish an answer without a place.
const LITTLE_BYTES: usize = 4 << 10;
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

/// How much of a connection has been read, whether more may be, and when it last took a write.
pub struct Meter {
    read_bytes: AtomicUsize,
    is_stopped: AtomicBool,
    written_at: Mutex<Instant>,
}

impl Meter {
    pub fn new() -> Arc<Self> {
        let written_at = Instant::now().into();
        Arc::new(Self { read_bytes: 0.into(), is_stopped: false.into(), written_at })
    }

    /// Whether so little has been read that no buffer has grown for it.
    pub fn has_read_little(&self) -> bool {
        self.read_bytes.load(Relaxed) <= LITTLE_BYTES
    }

    fn note_write(&self) {
        *lock(&self.written_at) = Instant::now();
    }
}

/// The connections that finish an answer without a place, each with the means to close it.
#[derive(Default)]
pub struct Downloads(Mutex<Vec<(Weak<Meter>, CancellationToken)>>);

impl Downloads {
    /// Adds a connection, which is never read again. A flood that wants to displace a download must
    /// have more recent writes on all the others.
    pub fn add(&self, meter: &Arc<Meter>, closing: CancellationToken) {
        meter.is_stopped.store(true, Relaxed);
        let mut all = lock(&self.0);
        if all.len() == DOWNLOADS_MAX {
            // One that has ended gives `None`, and so goes first.
            let written_at = |&at: &usize| all[at].0.upgrade().map(|it| *lock(&it.written_at));
            let stalled = (0..DOWNLOADS_MAX).min_by_key(written_at).expect("there are many");
            all.swap_remove(stalled).1.cancel();
        }
        all.push((Arc::downgrade(meter), closing));
    }
}

/// A socket whose reads wait for a future of `make_room` after every `BYTES_PER_PLACE`.
pub struct Metered<S, F> {
    socket: S,
    make_room: F,
    making_room: Option<BoxFuture<'static, ()>>,
    /// How much may be read, in all, before room must be made again.
    room_bytes: usize,
    meter: Arc<Meter>,
}

impl<S, F> Metered<S, F> {
    pub fn new(socket: S, meter: Arc<Meter>, make_room: F) -> Self {
        Self { socket, make_room, making_room: None, room_bytes: BYTES_PER_PLACE, meter }
    }
}

impl<S: AsyncRead + Unpin, F: Fn() -> BoxFuture<'static, ()> + Unpin> AsyncRead for Metered<S, F> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.meter.is_stopped.load(Relaxed) {
            return Poll::Pending;
        }
        if this.meter.read_bytes.load(Relaxed) >= this.room_bytes {
            ready!(this.making_room.get_or_insert_with(&this.make_room).poll_unpin(cx));
            this.making_room = None;
            this.room_bytes += BYTES_PER_PLACE;
        }
        let before = buffer.filled().len();
        let result = Pin::new(&mut this.socket).poll_read(cx, buffer);
        this.meter.read_bytes.fetch_add(buffer.filled().len() - before, Relaxed);
        result
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for Metered<S, F> {
    forward_writes!(socket, meter);

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }
}
