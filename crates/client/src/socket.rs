//! One socket to a server, and its two buffers.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_wire::{Buffer, frame::Hello, loss::LossWatch};

use crate::{dial::Transport, router::Loss};

/// The most that one read takes.
const READ_BYTES: usize = 32 << 10;

enum SocketIo {
    Dialing(BoxFuture<'static, Result<Transport, Loss>>),
    Open(Transport),
}

/// It takes output at once, and opens as it is polled.
pub(crate) struct Socket {
    socket: SocketIo,
    pub input: Buffer,
    pub output: Buffer,
    /// How much the socket has brought. `input` may have had some of it from elsewhere first.
    read_bytes: u64,
    /// Whether TLS may hold bytes that the socket has not taken.
    unflushed: bool,
    losses: LossWatch,
}

impl Socket {
    pub fn new(hello: &Hello, dialing: BoxFuture<'static, Result<Transport, Loss>>) -> Self {
        let (socket, mut output) = (SocketIo::Dialing(dialing), Buffer::default());
        output.push_frame(hello);
        let (input, losses) = Default::default();
        Self { socket, input, output, read_bytes: 0, unflushed: false, losses }
    }

    pub fn is_written(&self) -> bool {
        self.output.is_empty() && !self.unflushed
    }

    /// Whether a write has begun, and the socket has had no room to end it.
    pub fn is_unflushed(&self) -> bool {
        self.unflushed
    }

    /// Says whether its path has lately lost a packet.
    pub fn watch_losses(&mut self, now: Instant) -> bool {
        if let SocketIo::Open(stream) = &self.socket {
            self.losses.poll(now, stream.tcp());
        }
        self.losses.is_lossy()
    }

    /// For how long its packets have lately waited in queues.
    pub fn queueing(&self) -> Duration {
        let SocketIo::Open(stream) = &self.socket else { return Duration::ZERO };
        tollgate_wire::tcp::queueing(stream.tcp())
    }

    /// Whether its other end is on this machine.
    pub fn is_nearby(&self) -> bool {
        let SocketIo::Open(stream) = &self.socket else { return false };
        let ends = stream.tcp().local_addr().ok().zip(stream.tcp().peer_addr().ok());
        ends.is_some_and(|(ours, theirs)| ours.ip() == theirs.ip() || theirs.ip().is_loopback())
    }

    /// Reads once.
    pub fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Loss>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut space = ReadBuf::uninit(&mut space);
        ready!(ready!(self.socket.poll_open(cx))?.poll_read(cx, &mut space))?;
        if space.filled().is_empty() {
            return Poll::Ready(Err(Loss::Broken("it closed the connection".into())));
        }
        self.input.merge(self.read_bytes, space.filled());
        self.read_bytes += space.filled().len() as u64;
        Poll::Ready(Ok(()))
    }

    /// Writes all the output.
    pub fn poll_write(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Loss>> {
        if self.is_written() {
            return Poll::Ready(Ok(()));
        }
        let mut stream = ready!(self.socket.poll_open(cx))?;
        self.unflushed = true;
        while !self.output.is_empty() {
            match ready!(stream.as_mut().poll_write(cx, self.output.bytes()))? {
                0 => Err(io::Error::from(io::ErrorKind::WriteZero))?,
                count => self.output.consume(count),
            }
        }
        ready!(stream.poll_flush(cx))?;
        self.unflushed = false;
        Poll::Ready(Ok(()))
    }
}

impl SocketIo {
    fn poll_open(&mut self, cx: &mut Context<'_>) -> Poll<Result<Pin<&mut Transport>, Loss>> {
        match self {
            Self::Open(stream) => Poll::Ready(Ok(Pin::new(stream))),
            Self::Dialing(dialing) => {
                *self = Self::Open(ready!(dialing.poll_unpin(cx))?);
                // If it opened for a write, it has yet to be read.
                cx.waker().wake_by_ref();
                self.poll_open(cx)
            }
        }
    }
}

impl From<io::Error> for Loss {
    fn from(error: io::Error) -> Self {
        Self::Broken(error.to_string())
    }
}
