//! Makes a connection's task yield once it has read a little.
//!
//! TLS and HTTP/2 go on reading for as long as the socket has bytes, and decode all of them before
//! we see the first request. A byte of HPACK can become a header of 70, and a TLS key update takes
//! as long as kilobytes of data do. The quota bounds the memory and the time that one poll can take.

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::forward::forward_writes;

/// No read begins once a poll has read this much.
pub const BYTES_PER_POLL: usize = 16 << 10;

/// A socket that has a quota.
pub struct Limited<S> {
    socket: S,
    read_bytes: Arc<AtomicUsize>,
    allowance: Option<usize>,
}

impl<S> Limited<S> {
    /// Stops reads after this many more bytes, or lifts that limit. They fail only from the next poll
    /// on, because TLS goes on reading in the poll that ends its handshake.
    pub fn set_allowance(&mut self, bytes: Option<usize>) {
        self.allowance = bytes;
    }
}

/// Runs `serve` on the socket, with a new quota each time that it is polled.
pub async fn with_quota<S, F: Future>(socket: S, serve: impl FnOnce(Limited<S>) -> F) -> F::Output {
    let read_bytes = Arc::new(AtomicUsize::new(0));
    let mut serving =
        pin!(serve(Limited { socket, read_bytes: read_bytes.clone(), allowance: None }));
    poll_fn(|cx| {
        read_bytes.store(0, Relaxed);
        serving.as_mut().poll(cx)
    })
    .await
}

impl<S: AsyncRead + Unpin> AsyncRead for Limited<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (read_bytes, is_spent) = (self.read_bytes.load(Relaxed), self.allowance == Some(0));
        if is_spent && read_bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
        }
        if is_spent || read_bytes >= BYTES_PER_POLL {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let result = Pin::new(&mut self.socket).poll_read(cx, buffer);
        let count = buffer.filled().len() - before;
        self.read_bytes.fetch_add(count, Relaxed);
        self.allowance = self.allowance.map(|bytes| bytes.saturating_sub(count));
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Limited<S> {
    forward_writes!(socket);

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }
}
