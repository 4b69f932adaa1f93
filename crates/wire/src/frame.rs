//! Frames on a byte stream: a little-endian `u32` length, then one message in postcard.
//!
//! The side that connects sends a [`Hello`], and need not wait before sending more. The other
//! answers with a [`Welcome`]. After that a client sends [`ClientFrame`]s and gets [`ServerFrame`]s,
//! and two servers exchange their own frames both ways.
//!
//! A client needs one connection for each of a server's event loops. On it, the client opens a
//! *stream* to each replica that it talks to. A stream behaves like a connection of its own: it is
//! ordered, it has its own token, and either end may close it. Calls that follow each other on one
//! stream are a *block*, which a server queues, refuses or hands to the replica as one.

mod plain;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tollgate_ledger::{Versions, plain::Reader};

pub use self::plain::{
    decode_client, decode_server, encode_call, encode_overloaded, encode_response, skip_plain,
};
use crate::{Call, LoopId, Node, Response, ServerInfo, spare::Purpose};

/// The largest frame that a replica takes from a client.
pub const CALL_BYTES_MAX: usize = 256 << 10;

/// The largest frame that anyone takes from a replica. It must hold the first frame of a link between
/// shards, which has every unreported receipt and live offer, under any settings.
pub const FRAME_BYTES_MAX: usize = 64 << 20;

const HEADER_BYTES: usize = size_of::<u32>();

/// The first frame on every connection. The versions stay first, whatever else changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Those that the sender speaks.
    pub versions: Versions,
    /// The ID of the cluster that it means to reach. A client that has only an address has none.
    pub cluster: Option<String>,
    /// The replica that it means to reach, if it knows.
    pub to: Option<Node>,
    /// Which server it is. A client is none.
    pub from: Option<Box<ServerInfo>>,
    /// The [epoch](crate::Cluster::epoch) of its cluster file, or 0.
    pub epoch: u64,
    /// Only for a caller that may open a spare connection.
    pub purpose: Option<Purpose>,
}

/// The answer to a [`Hello`], or why the server will hang up. A server that is turned away, and has
/// an earlier epoch, is sent the cluster file next.
pub type Welcome = Result<Accepted, String>;

/// A [`Welcome`] as the client library reads it. Its first two variants have that one's bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientWelcome {
    /// On any connection but a client's main one.
    Accepted(Accepted),
    Refused(String),
    /// With the versions that the server speaks. It would hang up on a request of a later one.
    Speaking(Accepted, Versions),
}

impl Hello {
    /// Whether its sender is to be told [which versions](ClientWelcome::Speaking) the server speaks.
    pub fn asks_for_versions(&self) -> bool {
        self.from.is_none() && matches!(self.purpose, Some(Purpose::Main(_)))
    }
}

/// What a server tells a caller that it accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// The epoch of the server's cluster file.
    pub epoch: u64,
    /// If it runs all the replicas of its machine: the event loop whose replicas this connection reaches.
    pub shared: Option<LoopId>,
}

/// Names a stream within one connection. Each must be higher than the one opened before it, and at
/// most [`STREAM_MAX`].
pub type StreamId = u32;

/// A client that has used up these numbers needs a new connection.
pub const STREAM_MAX: StreamId = (1 << 24) - 1;

/// What a client sends after its hello.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientFrame<C = Call> {
    /// A call on an open stream. One on a closed stream is dropped.
    Call(StreamId, C),
    /// Opens a stream to a replica, and closes any earlier one to it. Calls may follow at once.
    Open(StreamId, Node),
    /// Closes a stream. What was asked on it goes on, and is not answered.
    Close(StreamId),
}

/// What a server sends to a client after its welcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerFrame<R = Response> {
    /// A response to a call on this stream.
    Response(StreamId, R),
    /// The stream is closed, because its replica has stopped or does not run here.
    Closed(StreamId),
}

/// Bytes that are not a frame. The connection cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is too large")]
    TooLarge(usize),
    #[error("a frame cannot be read")]
    Malformed,
}

/// Appends `message` to `buffer` as one frame.
pub fn encode(message: &impl Serialize, buffer: &mut Vec<u8>) {
    encode_with(buffer, |buffer| tollgate_ledger::encode(message, buffer));
}

#[inline(always)]
fn encode_with(buffer: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.extend([0; HEADER_BYTES]);
    write(buffer);
    let length = u32::try_from(buffer.len() - start - HEADER_BYTES).expect("frames are bounded");
    buffer[start..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Takes the first frame off the front of `bytes`, if it is all there.
pub fn decode<T: DeserializeOwned>(bytes: &mut &[u8], limit: usize) -> Result<Option<T>, BadFrame> {
    decode_with(bytes, limit, |_| None)
}

/// The same, by `read` if that knows the frame.
#[inline(always)]
fn decode_with<T: DeserializeOwned>(
    bytes: &mut &[u8],
    limit: usize,
    read: impl FnOnce(&mut Reader) -> Option<T>,
) -> Result<Option<T>, BadFrame> {
    let Some((frame, rest)) = split(bytes, limit)? else { return Ok(None) };
    // It reads a word at a time, so it is quicker if it may look past the end.
    let mut reader = Reader(&bytes[HEADER_BYTES..]);
    if let Some(message) = read(&mut reader)
        && reader.0.len() == rest.len()
    {
        *bytes = rest;
        return Ok(Some(message));
    }
    let Ok((message, [])) = postcard::take_from_bytes(frame) else {
        return Err(BadFrame::Malformed);
    };
    *bytes = rest;
    Ok(Some(message))
}

/// The most calls in a block. All that they will need is fetched into the cache together.
pub const BLOCK_CALLS_MAX: usize = tollgate_ledger::ANTICIPATED_MAX;

/// How much of a client's bytes a block takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Block {
    pub calls: usize,
    pub bytes: usize,
}

/// The block that a client's bytes begin with, and its stream. It decodes no call, and ends before
/// a frame that is not whole or not sound.
pub fn peek_block(bytes: &[u8]) -> Option<(StreamId, Block)> {
    let (first, mut rest) = split(bytes, CALL_BYTES_MAX).ok()??;
    let Ok((ClientFrame::Call(stream, ()), call)) = postcard::take_from_bytes(first) else {
        return None;
    };
    let (head, mut calls) = (&first[..first.len() - call.len()], 1);
    while calls < BLOCK_CALLS_MAX
        && let Ok(Some((frame, after))) = split(rest, CALL_BYTES_MAX)
        && frame.first_chunk::<2>() == head.first_chunk()
        && (head.len() == 2 || frame.starts_with(head))
    {
        calls += 1;
        rest = after;
    }
    Some((stream, Block { calls, bytes: bytes.len() - rest.len() }))
}

/// The content of a frame, and what follows it.
type Split<'a> = (&'a [u8], &'a [u8]);

#[inline]
fn split(bytes: &[u8], limit: usize) -> Result<Option<Split<'_>>, BadFrame> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*header) as usize;
    if length > limit {
        return Err(BadFrame::TooLarge(length));
    }
    Ok(rest.split_at_checked(length))
}

/// The versions in the [`Hello`] at the front of `bytes`, even if the rest cannot be read.
/// `d3b4137` names one number and then a 0 or a 1, which is a range that overlaps no other.
pub fn versions(bytes: &[u8]) -> Option<Versions> {
    postcard::take_from_bytes(bytes.get(HEADER_BYTES..)?).ok().map(|(versions, _)| versions)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Request;

    #[test]
    fn a_block_is_whole_calls_on_one_stream_up_to_its_limit() {
        let ping = |stream| ClientFrame::Call(stream, Call::Request(1, Request::Ping));
        let mut frames = vec![ping(1); BLOCK_CALLS_MAX + 2];
        frames.extend([ping(129), ping(257), ping(1), ClientFrame::Close(1), ping(1), ping(1)]);
        let mut bytes = Vec::new();
        frames.iter().for_each(|frame| encode(frame, &mut bytes));
        let mut rest = &bytes[..bytes.len() - 1];
        for expected in [(1, BLOCK_CALLS_MAX), (1, 2), (129, 1), (257, 1), (1, 1)] {
            let (stream, block) = peek_block(rest).unwrap();
            assert_eq!((stream, block.calls), expected);
            rest = &rest[block.bytes..];
        }
        assert_eq!(peek_block(rest), None);
        assert_eq!(decode_client(&mut rest), Ok(Some(ClientFrame::Close(1))));
        assert_eq!(peek_block(rest).unwrap().1.calls, 1);
    }
}
