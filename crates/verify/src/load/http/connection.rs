//! One socket to a gateway, and its two buffers.

use std::{
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, Waker},
};

use anyhow::{Result, ensure};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_client::Transport;

use super::protocol::{Hearer, Message, Protocol, Tag};

/// The most that one read takes, which is one record of TLS.
const READ_BYTES: usize = 16 << 10;
/// The most reads before the lane's other work has a turn.
const READS_MAX: usize = 4;

pub struct Connection {
    socket: Transport,
    waker: Waker,
    pub protocol: Box<dyn Protocol>,
    /// The start of a frame or of an answer whose end has yet to come.
    input: Vec<u8>,
    output: Vec<u8>,
    /// Whether TLS may hold bytes that the socket has not taken.
    is_unflushed: bool,
}

impl Connection {
    /// `output` is what the protocol begins with. `waker` is woken when there is more to do.
    pub fn new(
        socket: Transport,
        waker: Waker,
        protocol: Box<dyn Protocol>,
        output: Vec<u8>,
    ) -> Self {
        waker.wake_by_ref();
        Self { socket, waker, protocol, input: Vec::new(), output, is_unflushed: false }
    }

    pub fn send(&mut self, tag: Tag, message: &Message) {
        self.protocol.send(tag, message, &mut self.output);
    }

    pub fn abandon(&mut self, is_wanted: &dyn Fn(Tag) -> bool) {
        let before = self.protocol.under_way();
        self.protocol.abandon(is_wanted, &mut self.output);
        if self.protocol.under_way() < before {
            self.waker.wake_by_ref();
        }
    }

    /// Passes on what has arrived. Calls `on_read` before each part of it.
    pub fn read<H: Hearer>(&mut self, hearer: &mut H, on_read: impl Fn(&mut H)) -> Result<()> {
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        for _ in 0..READS_MAX {
            let (cx, mut read) =
                (&mut Context::from_waker(&self.waker), ReadBuf::uninit(&mut room));
            if Pin::new(&mut self.socket).poll_read(cx, &mut read)?.is_pending() {
                return Ok(());
            }
            ensure!(!read.filled().is_empty(), "the gateway has closed the connection");
            on_read(hearer);
            let mut receive = |mut input: &[u8]| {
                while !input.is_empty()
                    && let used @ 1.. = self.protocol.receive(input, &mut self.output, hearer)?
                {
                    input = &input[used..];
                }
                anyhow::Ok(input.len())
            };
            if self.input.is_empty() {
                let left = receive(read.filled())?;
                self.input.extend(&read.filled()[read.filled().len() - left..]);
            } else {
                self.input.extend(read.filled());
                let left = receive(&self.input)?;
                self.input.drain(..self.input.len() - left);
            }
        }
        self.waker.wake_by_ref();
        Ok(())
    }

    /// Writes all that the socket takes, which is usually one record of TLS in one system call.
    pub fn write(&mut self) -> Result<()> {
        let cx = &mut Context::from_waker(&self.waker);
        while !self.output.is_empty() {
            self.is_unflushed = true;
            let Poll::Ready(count) = Pin::new(&mut self.socket).poll_write(cx, &self.output)?
            else {
                return Ok(());
            };
            ensure!(count > 0, "the socket takes nothing");
            self.output.drain(..count);
        }
        if self.is_unflushed {
            self.is_unflushed = Pin::new(&mut self.socket).poll_flush(cx)?.is_pending();
        }
        Ok(())
    }
}
