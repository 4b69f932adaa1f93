//! Keeps pseudo-headers out of the HTTP/2 library's dynamic table (RFC 7541).
//!
//! The library copies the value of an ordinary header, but not that of a pseudo-header. Each of those
//! in its table would keep the whole buffer in which it arrived, and so megabytes for one connection.
//! So we keep copies of them here, and rewrite every header block on its way to the library: a
//! pseudo-header is always spelled out and never indexed, and other indices are lowered to match.
//!
//! Why the library decodes what the caller encoded:
//!
//! - An index counts from the newest entry, and a caller uses only entries that it still has. So a table
//!   may keep more than the caller's, and nothing here needs exact sizes or decodes a Huffman code.
//! - The library's table has the size of the caller's, and gets only some of its entries. So it
//!   evicts none of those before the caller does.

#[cfg(test)]
mod tests;

use std::{
    borrow::Cow,
    collections::VecDeque,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{forward::forward_writes, read_quota::BYTES_PER_POLL};

/// The largest payload of a frame, which is the protocol's default.
pub const FRAME_BYTES_MAX: usize = 16 << 10;
/// The most frames of one header block, as in the library.
const BLOCK_FRAMES_MAX: usize = 7;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const PRIORITY_BYTES: usize = 5;

const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;

const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

/// It continues nothing, so the library ends the connection with `PROTOCOL_ERROR`.
const ILLEGAL_FRAME: &[u8] = &[0, 0, 0, CONTINUATION, 0, 0, 0, 0, 0];

/// A caller's table holds 4 KiB, and an entry counts for at least 32 bytes.
const ENTRIES_MAX: usize = 128;
/// A Huffman code takes at most 30 bits for a byte.
const TABLE_BYTES_MAX: usize = 16 << 10;
const LAST_STATIC_PSEUDO_INDEX: usize = 14;
const FIRST_DYNAMIC_INDEX: usize = 62;

/// A socket whose header blocks are rewritten as they are read, if it speaks HTTP/2.
pub struct Rewritten<S> {
    socket: S,
    protocol: Protocol,
    /// What has been read and is not yet whole, or has not had its turn.
    input: BytesMut,
    output: BytesMut,
    table: Table,
    /// How much the rewriting has added since it last made the task yield.
    added_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Protocol {
    Unknown,
    Http1,
    Http2,
}

impl<S> Rewritten<S> {
    pub fn new(socket: S) -> Self {
        Self {
            socket,
            protocol: Protocol::Unknown,
            input: BytesMut::new(),
            output: BytesMut::new(),
            table: Table::default(),
            added_bytes: 0,
        }
    }

    /// Moves what can be passed on from the input to the output.
    fn rewrite(&mut self) {
        if self.protocol == Protocol::Unknown {
            self.take_preface();
        }
        self.output.reserve(2 * self.input.len().min(BYTES_PER_POLL));
        while self.protocol == Protocol::Http2
            && self.added_bytes < BYTES_PER_POLL
            && self.take_frames().is_some()
        {}
    }

    fn take_preface(&mut self) {
        if self.input.starts_with(PREFACE) {
            self.protocol = Protocol::Http2;
            self.output.extend_from_slice(PREFACE);
            self.input.advance(PREFACE.len());
        } else if !PREFACE.starts_with(&self.input) {
            self.protocol = Protocol::Http1;
            self.output = std::mem::take(&mut self.input);
        }
    }

    /// Takes one frame, or all those of a header block, unless more must be read first.
    fn take_frames(&mut self) -> Option<()> {
        let (mut rest, mut frames) = (&self.input[..], SmallVec::<[Frame; 1]>::new());
        let refused = loop {
            let header = rest.split_off(..FRAME_HEADER_BYTES)?;
            let mut fields = header;
            let (length, kind) = (fields.get_uint(3) as usize, fields.get_u8());
            let (flags, stream) = (fields.get_u8(), fields.get_u32() & (u32::MAX >> 1));
            if length > FRAME_BYTES_MAX {
                // The library refuses it on its length alone.
                break Some(header);
            }
            let is_legal = match frames.first() {
                // The library would decode the block of a promise before it refused that.
                None => kind != PUSH_PROMISE,
                Some(first) => kind == CONTINUATION && stream == first.stream,
            };
            if !is_legal || frames.len() == BLOCK_FRAMES_MAX {
                break Some(ILLEGAL_FRAME);
            }
            let payload = rest.split_off(..length)?;
            if frames.is_empty() && kind != HEADERS {
                self.output.extend_from_slice(&self.input[..FRAME_HEADER_BYTES + length]);
                break None;
            }
            frames.push(Frame { flags, stream, payload });
            if flags & END_HEADERS != 0 {
                let (taken, before) = (self.input.len() - rest.len(), self.output.len());
                let rewritten = rewrite_frames(&mut self.table, &frames, &mut self.output);
                self.added_bytes += (self.output.len() - before).saturating_sub(taken);
                break rewritten.is_none().then_some(ILLEGAL_FRAME);
            }
        };
        // The library reads no more after a frame that it refuses.
        let taken = self.input.len() - if refused.is_some() { 0 } else { rest.len() };
        self.output.extend_from_slice(refused.unwrap_or_default());
        drop(frames);
        self.input.advance(taken);
        Some(())
    }
}

impl<S: AsyncRead + Unpin> Rewritten<S> {
    /// Reads until it knows which version the caller speaks.
    pub fn poll_is_http2(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<bool>> {
        let mut space = [0; PREFACE.len()];
        while self.protocol == Protocol::Unknown {
            let mut space = ReadBuf::new(&mut space);
            ready!(Pin::new(&mut self.socket).poll_read(cx, &mut space))?;
            if space.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.input.extend_from_slice(space.filled());
            self.take_preface();
        }
        Poll::Ready(Ok(self.protocol == Protocol::Http2))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Rewritten<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.output.is_empty() {
            // An idle connection keeps no buffer here.
            this.output = BytesMut::new();
            if this.protocol == Protocol::Http1 {
                return Pin::new(&mut this.socket).poll_read(cx, buffer);
            }
            // One byte can stand for kilobytes, which the socket's own quota does not see.
            if this.added_bytes >= BYTES_PER_POLL {
                this.added_bytes = 0;
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            this.rewrite();
            if !this.output.is_empty() {
                break;
            }
            this.output = BytesMut::new();
            if this.input.is_empty() {
                this.input = BytesMut::new();
            }
            let before = buffer.filled().len();
            ready!(Pin::new(&mut this.socket).poll_read(cx, buffer))?;
            if buffer.filled().len() == before {
                return Poll::Ready(Ok(()));
            }
            this.input.extend_from_slice(&buffer.filled()[before..]);
            buffer.set_filled(before);
        }
        let count = this.output.len().min(buffer.remaining());
        buffer.put_slice(&this.output[..count]);
        this.output.advance(count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Rewritten<S> {
    forward_writes!(socket);

    /// Given vectored writes, the HTTP/2 library makes a system call for each answer of 256 bytes or
    /// more. Without them it gathers those under 1 KiB in the buffer that it has anyway.
    fn is_write_vectored(&self) -> bool {
        self.protocol != Protocol::Http2 && self.socket.is_write_vectored()
    }
}

struct Frame<'a> {
    flags: u8,
    stream: u32,
    payload: &'a [u8],
}

/// Appends the frames that stand for those of one header block, or nothing if that is illegal.
fn rewrite_frames(table: &mut Table, frames: &[Frame], output: &mut BytesMut) -> Option<()> {
    let Frame { flags, stream, mut payload } = frames[0];
    if flags & PADDED != 0 {
        let padding = usize::from(*payload.split_off_first()?);
        payload = &payload[..payload.len().checked_sub(padding)?];
    }
    if flags & PRIORITY != 0 {
        // The library has no use for it, but skips the block of a stream that depends on itself.
        payload.split_off(..PRIORITY_BYTES)?;
    }
    let mut block = Cow::from(payload);
    frames[1..].iter().for_each(|frame| block.to_mut().extend(frame.payload));

    let (mut rest, mut payloads) = (&block[..], Vec::with_capacity(2 * block.len()));
    while !rest.is_empty() {
        table.rewrite_field(&mut rest, &mut payloads)?;
        // No pseudo-header may be repeated, so a legal block uses none of their entries twice.
        if payloads.len() > block.len() + TABLE_BYTES_MAX {
            return None;
        }
    }

    let (mut kind, mut flags) = (HEADERS, flags & !(PADDED | PRIORITY | END_HEADERS));
    let mut rest = &payloads[..];
    loop {
        let payload = rest.split_off(..rest.len().min(FRAME_BYTES_MAX))?;
        let [_, _, high, low] = (payload.len() as u32).to_be_bytes();
        let [a, b, c, d] = stream.to_be_bytes();
        let ends = if rest.is_empty() { END_HEADERS } else { 0 };
        output.extend_from_slice(&[0, high, low, kind, flags | ends, a, b, c, d]);
        output.extend_from_slice(payload);
        if rest.is_empty() {
            return Some(());
        }
        (kind, flags) = (CONTINUATION, 0);
    }
}

/// The caller's dynamic table, and perhaps some entries that it has evicted.
#[derive(Default)]
struct Table {
    /// The newest is first.
    entries: VecDeque<Entry>,
    pseudo_bytes: usize,
    /// How many entries the library has been given.
    ordinary_count: usize,
}

enum Entry {
    /// The library has it, and was given this many before it.
    Ordinary(usize),
    /// It is encoded as a literal without indexing.
    Pseudo { literal: Box<[u8]>, name_bytes: usize },
}

/// What an index means to the library.
enum Found<'a> {
    Index(usize),
    Pseudo { literal: &'a [u8], name: &'a [u8] },
}

impl Table {
    /// Moves one field, or one update of the table's size, from `input` to `output`.
    fn rewrite_field(&mut self, input: &mut &[u8], output: &mut Vec<u8>) -> Option<()> {
        const INDEXED: u8 = 0x80;
        const WITH_INDEXING: u8 = 0x40;
        const SIZE_UPDATE: u8 = 0x20;

        let (pattern, prefix_bits) = match *input.first()? {
            INDEXED.. => (INDEXED, 7),
            WITH_INDEXING.. => (WITH_INDEXING, 6),
            SIZE_UPDATE.. => (SIZE_UPDATE, 5),
            first => (first & 0x10, 4),
        };
        let number = take_integer(input, prefix_bits)?;
        if pattern == SIZE_UPDATE {
            put_integer(output, pattern, prefix_bits, number);
            return Some(());
        }
        let found = self.find(number)?;
        if pattern == INDEXED {
            match found {
                Found::Index(index) => put_integer(output, pattern, prefix_bits, index),
                Found::Pseudo { literal, .. } => output.extend(literal),
            }
            return Some(());
        }

        let start = output.len();
        let is_pseudo = match found {
            Found::Pseudo { name, .. } => {
                output.extend(name);
                true
            }
            Found::Index(index) => {
                let name = if index == 0 { Some(take_string(input)?) } else { None };
                let is_pseudo = match &name {
                    Some(name) => name.begins_with_colon()?,
                    None => index <= LAST_STATIC_PSEUDO_INDEX,
                };
                let (pattern, prefix_bits) =
                    if is_pseudo { (0, 4) } else { (pattern, prefix_bits) };
                put_integer(output, pattern, prefix_bits, index);
                output.extend(name.map_or(&[][..], |name| name.encoded));
                is_pseudo
            }
        };
        let name_bytes = output.len() - start;
        output.extend(take_string(input)?.encoded);
        match (pattern, is_pseudo) {
            (WITH_INDEXING, true) => {
                self.insert(Entry::Pseudo { literal: output[start..].into(), name_bytes });
            }
            (WITH_INDEXING, false) => self.insert(Entry::Ordinary(self.ordinary_count)),
            _ => {}
        }
        Some(())
    }

    fn find(&self, index: usize) -> Option<Found<'_>> {
        let Some(age) = index.checked_sub(FIRST_DYNAMIC_INDEX) else {
            return Some(Found::Index(index));
        };
        Some(match self.entries.get(age)? {
            Entry::Ordinary(earlier) => {
                Found::Index(FIRST_DYNAMIC_INDEX + (self.ordinary_count - earlier - 1))
            }
            Entry::Pseudo { literal, name_bytes } => {
                Found::Pseudo { literal, name: &literal[..*name_bytes] }
            }
        })
    }

    fn insert(&mut self, entry: Entry) {
        match &entry {
            Entry::Ordinary(_) => self.ordinary_count += 1,
            Entry::Pseudo { literal, .. } => self.pseudo_bytes += literal.len(),
        }
        self.entries.push_front(entry);
        while self.entries.len() > ENTRIES_MAX || self.pseudo_bytes > TABLE_BYTES_MAX {
            if let Some(Entry::Pseudo { literal, .. }) = self.entries.pop_back() {
                self.pseudo_bytes -= literal.len();
            }
        }
    }
}

struct StringLiteral<'a> {
    /// With its length.
    encoded: &'a [u8],
    content: &'a [u8],
}

impl StringLiteral<'_> {
    /// Gives nothing for an empty one. After such a name the library could resume in the middle of a field.
    fn begins_with_colon(&self) -> Option<bool> {
        const HUFFMAN_COLON: u8 = 0b101_1100;
        let (is_huffman, first) = (self.encoded[0] & 0x80 != 0, *self.content.first()?);
        Some(if is_huffman { first >> 1 == HUFFMAN_COLON } else { first == b':' })
    }
}

fn take_string<'a>(input: &mut &'a [u8]) -> Option<StringLiteral<'a>> {
    let all = *input;
    let length = take_integer(input, 7)?;
    let content = input.split_off(..length)?;
    Some(StringLiteral { encoded: &all[..all.len() - input.len()], content })
}

/// Takes an integer of at most five bytes, as the library does.
fn take_integer(input: &mut &[u8], prefix_bits: u8) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut number = usize::from(*input.split_off_first()?) & mask;
    if number < mask {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(number);
        }
    }
    None
}

fn put_integer(output: &mut Vec<u8>, pattern: u8, prefix_bits: u8, number: usize) {
    let mask = (1 << prefix_bits) - 1;
    output.push(pattern | number.min(mask) as u8);
    let Some(mut rest) = number.checked_sub(mask) else { return };
    while rest >= 0x80 {
        output.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    output.push(rest as u8);
}
