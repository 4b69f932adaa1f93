//! Reads a socket so that its acknowledgments wait for a write to ride on.
//!
//! When a read empties a socket, Linux sends a packet of its own if two small segments are
//! unacknowledged. So small reads only peek, and a later read takes their bytes along with its own.
//! The kernel's timer still acknowledges what no write has. See `journal/fewer-packets.md`.
//!
//! Linux 6.9 and later can begin a peek where the last one ended. Otherwise each copies all those bytes again.
//!
//! Bytes that stay in a socket could close its window, and then no later read would come. So they are
//! few, and are taken after a short time in any case.

use std::{
    io, mem,
    ops::Range,
    os::fd::AsFd,
    time::{Duration, Instant},
};

use rustix::net::{RecvFlags, recv};
use tollgate_wire::tcp;

use super::{Message, Network};

/// A socket keeps fewer bytes than this, of at most so many peeks, and for about this long.
const PEEKED_BYTES_MAX: usize = 8 << 10;
const PEEKS_MAX: u8 = 15;
pub const PEEKED_FOR: Duration = Duration::from_millis(50);

/// Makes all the reads of one socket.
#[derive(Default)]
pub struct PeekingReader {
    /// How many of the bytes in the socket have been handed out already.
    peeked: usize,
    peeks_left: u8,
    /// Whether the kernel's peeks pass over those bytes.
    skips_peeked: bool,
}

impl PeekingReader {
    /// For a socket that has not been read yet.
    pub fn new(socket: impl AsFd) -> Self {
        Self { skips_peeked: tcp::skip_peeked(socket), ..Self::default() }
    }

    /// Reads once, and says where in `scratch` the new bytes are, which may be none. If that range ends
    /// with `scratch`, the socket may have more. Gives `None` at the end of the stream.
    pub fn read(
        &mut self,
        socket: impl AsFd,
        scratch: &mut [u8],
    ) -> io::Result<Option<Range<usize>>> {
        let peeks = self.peeks_left > 0 && scratch.len() > PEEKED_BYTES_MAX;
        let flags = if peeks { RecvFlags::PEEK } else { RecvFlags::empty() };
        let skipped = if peeks && self.skips_peeked { self.peeked } else { 0 };
        let count = skipped + recv(&socket, &mut scratch[skipped..], flags)?.0;
        // The end of the stream shows only once the socket is empty.
        if peeks && (count == self.peeked || count >= PEEKED_BYTES_MAX) {
            self.peeks_left = 0;
            return self.read(socket, scratch);
        }
        let new = self.peeked.min(count)..count;
        if peeks {
            (self.peeked, self.peeks_left) = (count, self.peeks_left - 1);
        } else {
            self.peeked -= new.start;
            self.peeks_left = if new.len() < PEEKED_BYTES_MAX / 2 { PEEKS_MAX } else { 0 };
        }
        Ok((count > 0).then_some(new))
    }

    /// Takes what has been peeked at.
    pub fn discard(&mut self, socket: impl AsFd) {
        if self.peeked > 0 {
            let space = &mut [0; PEEKED_BYTES_MAX][..self.peeked];
            self.peeked -= recv(socket, space, RecvFlags::empty()).map_or(0, |(count, _)| count);
        }
    }
}

impl<M: Message> Network<M> {
    pub(super) fn discard_peeked(&mut self, now: Instant) {
        if now >= self.discarded_at + PEEKED_FOR {
            self.discarded_at = now;
            for id in mem::take(&mut self.read_lately) {
                self.connections.entry(id).and_modify(|it| it.socket.discard_peeked());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{Ipv4Addr, TcpListener, TcpStream},
    };

    use proptest::prelude::*;

    use super::*;

    fn connection() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        sender.set_nodelay(true).unwrap();
        (sender, listener.accept().unwrap().0)
    }

    #[test]
    fn small_reads_leave_their_bytes_in_the_socket_and_yet_a_close_is_no_reset() {
        let ((mut sender, receiver), mut reader) = (connection(), PeekingReader::default());
        let scratch = &mut [0; 2 * PEEKED_BYTES_MAX];
        let places = [(); 3].map(|()| {
            sender.write_all(b"x").unwrap();
            let reads = std::iter::repeat_with(|| reader.read(&receiver, scratch).unwrap());
            reads.flatten().find(|new| !new.is_empty()).unwrap()
        });
        assert_eq!(places, [0..1, 0..1, 1..2]);
        reader.discard(&receiver);
        drop(receiver);
        assert_eq!(sender.read(scratch).unwrap(), 0);
    }

    /// Each read follows a write, and the last finds none.
    #[test]
    fn peeks_that_skip_what_they_have_seen_give_every_byte_once() {
        let ((mut sender, receiver), scratch) = (connection(), &mut [0; 2 * PEEKED_BYTES_MAX]);
        let (mut reader, mut sent, mut heard) =
            (PeekingReader::new(&receiver), Vec::new(), Vec::new());
        for step in 0..200 {
            let count = if step % 41 == 40 { 9_000 } else { 1 + step * step % 700 };
            sent.extend((sent.len()..).take(count).map(|at| (at % 251) as u8));
            sender.write_all(&sent[sent.len() - count..]).unwrap();
            while heard.len() < sent.len() {
                let room = &mut scratch[..if step % 13 == 0 { 300 } else { 2 * PEEKED_BYTES_MAX }];
                let new = reader.read(&receiver, room).unwrap().unwrap();
                heard.extend_from_slice(&room[new]);
            }
            if step % 29 == 0 {
                reader.discard(&receiver);
            }
        }
        drop(sender);
        while let Some(new) = reader.read(&receiver, scratch).unwrap() {
            heard.extend_from_slice(&scratch[new]);
        }
        assert_eq!(heard, sent);
    }

    proptest! {
        #[test]
        fn every_byte_is_read_once_before_the_end(
            steps in prop::collection::vec(
                (prop_oneof![9 => 1..400usize, 1 => 8_000..12_000usize], prop_oneof![1 => 1..4_096usize, 4 => 8_000..20_000usize]),
                0..40,
            ),
        ) {
            let ((mut sender, receiver), mut reader) = (connection(), PeekingReader::default());
            let (mut sent, mut heard) = (Vec::new(), Vec::new());
            let mut read = |room| {
                let scratch = &mut vec![0; room];
                reader.read(&receiver, scratch).unwrap().map(|new| heard.extend_from_slice(&scratch[new]))
            };
            for (count, room) in steps {
                sent.extend((sent.len()..).take(count).map(|at| (at % 251) as u8));
                sender.write_all(&sent[sent.len() - count..]).unwrap();
                read(room).unwrap();
            }
            drop(sender);
            while read(9_000).is_some() {}
            prop_assert_eq!(heard, sent);
        }
    }
}
