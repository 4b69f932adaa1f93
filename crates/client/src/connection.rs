//! One connection to one replica: its two buffers, and the greeting.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_wire::{
    Call, Response,
    frame::{self, FRAME_BYTES_MAX, Hello, Welcome},
};

use crate::{dial::Stream, router::Loss};

/// The most that may wait to be written. A replica that far behind is hung up on.
const UNSENT_BYTES_MAX: usize = 64 << 20;

/// The size of the read buffer, except while it holds a larger frame.
const READ_BYTES: usize = 32 << 10;

/// What a replica has sent.
pub(crate) enum Incoming {
    /// The revision of its cluster file.
    Welcome(u64),
    Response(Response),
}

enum Socket {
    Dialing(BoxFuture<'static, Result<Stream, Loss>>),
    Open(Stream),
}

pub(crate) struct Connection {
    socket: Socket,
    welcomed: bool,
    /// Its first `received` bytes are the start of a frame.
    inbound: Vec<u8>,
    received: usize,
    /// Its first `written` bytes are with the socket.
    outbound: Vec<u8>,
    written: usize,
    next_write: Option<Instant>,
}

impl Connection {
    pub fn new(hello: &Hello, dialing: BoxFuture<'static, Result<Stream, Loss>>) -> Self {
        let mut outbound = Vec::new();
        frame::encode(hello, &mut outbound);
        Self {
            socket: Socket::Dialing(dialing),
            welcomed: false,
            inbound: Vec::new(),
            received: 0,
            outbound,
            written: 0,
            next_write: None,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.socket, Socket::Open(_))
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomed
    }

    pub fn queue(&mut self, call: &Call) {
        frame::encode(call, &mut self.outbound);
    }

    /// When what is being held back may be written.
    pub fn next_wake(&self, now: Instant) -> Option<Instant> {
        self.next_write.filter(|&due| now < due && !self.outbound.is_empty())
    }

    /// Reads once, and passes on each whole frame.
    pub fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        mut take: impl FnMut(Incoming),
    ) -> Poll<Result<(), Loss>> {
        let stream = ready!(self.socket.poll_open(cx))?;
        if self.received == self.inbound.len() {
            self.inbound.resize((self.received * 2).max(READ_BYTES), 0);
        }
        let mut space = ReadBuf::new(&mut self.inbound[self.received..]);
        ready!(stream.poll_read(cx, &mut space))?;
        match space.filled().len() {
            0 => return Poll::Ready(Err(Loss::Broken("it closed the connection".into()))),
            count => self.received += count,
        }

        let mut rest = &self.inbound[..self.received];
        while let Some(incoming) = decode(&mut rest, self.welcomed)? {
            self.welcomed = true;
            take(incoming);
        }
        let used = self.received - rest.len();
        if used > 0 {
            self.inbound.copy_within(used..self.received, 0);
            self.received -= used;
            self.inbound.truncate(self.received.max(READ_BYTES));
            self.inbound.shrink_to(READ_BYTES);
        }
        Poll::Ready(Ok(()))
    }

    /// Writes all that is queued, unless the last write was less than `gap` ago.
    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        now: Instant,
        gap: Duration,
    ) -> Poll<Result<(), Loss>> {
        if self.outbound.len() > UNSENT_BYTES_MAX {
            return Poll::Ready(Err(Loss::Broken("it does not read what it is sent".into())));
        }
        if self.outbound.is_empty() || self.next_wake(now).is_some() {
            return Poll::Ready(Ok(()));
        }
        let mut stream = ready!(self.socket.poll_open(cx))?;
        if self.written > self.outbound.len() / 2 && self.written < self.outbound.len() {
            self.outbound.drain(..std::mem::take(&mut self.written));
        }
        while self.written < self.outbound.len() {
            match ready!(stream.as_mut().poll_write(cx, &self.outbound[self.written..]))? {
                0 => Err(io::Error::from(io::ErrorKind::WriteZero))?,
                count => self.written += count,
            }
        }
        ready!(stream.poll_flush(cx))?;
        self.outbound.clear();
        self.written = 0;
        self.next_write = Some(now + gap);
        Poll::Ready(Ok(()))
    }
}

impl Socket {
    fn poll_open(&mut self, cx: &mut Context<'_>) -> Poll<Result<Pin<&mut Stream>, Loss>> {
        match self {
            Self::Open(stream) => Poll::Ready(Ok(Pin::new(stream))),
            Self::Dialing(dialing) => {
                *self = Self::Open(ready!(dialing.poll_unpin(cx))?);
                self.poll_open(cx)
            }
        }
    }
}

fn decode(bytes: &mut &[u8], welcomed: bool) -> Result<Option<Incoming>, Loss> {
    if welcomed {
        let response = frame::decode(bytes, FRAME_BYTES_MAX);
        return Ok(response.map_err(|bad| Loss::Broken(bad.to_string()))?.map(Incoming::Response));
    }
    let welcome = frame::decode::<Welcome>(bytes, FRAME_BYTES_MAX).map_err(|_| {
        Loss::Mismatch("it is no replica, or it has TLS and the cluster file does not".into())
    })?;
    welcome.map(|welcome| welcome.map(Incoming::Welcome).map_err(Loss::Mismatch)).transpose()
}

impl From<io::Error> for Loss {
    fn from(error: io::Error) -> Self {
        Self::Broken(error.to_string())
    }
}
