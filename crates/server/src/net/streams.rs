//! A client's streams: one for each of our replicas that it talks to, all on one connection.

use foldhash::HashMap;
use tollgate_replica::Session;
use tollgate_wire::{
    Node,
    frame::{BadFrame, STREAM_MAX, StreamId},
};

use super::Id;

const STREAM_BITS: u32 = STREAM_MAX.count_ones();

/// What a replica calls a stream. Neither number is ever used again, so nor is this.
pub fn session(connection: Id, stream: StreamId) -> Session {
    connection << STREAM_BITS | Session::from(stream)
}

/// The connection and the stream of a [`session`].
pub fn split(session: Session) -> (Id, StreamId) {
    (session >> STREAM_BITS, session as StreamId & STREAM_MAX)
}

#[derive(Default)]
pub struct Streams {
    open: HashMap<StreamId, Node>,
    last: Option<StreamId>,
}

impl Streams {
    /// Uses up a number, whether or not its stream is then opened.
    pub fn take_number(&mut self, stream: StreamId) -> Result<(), BadFrame> {
        let is_new = self.last.replace(stream) < Some(stream) && stream <= STREAM_MAX;
        if is_new { Ok(()) } else { Err(BadFrame::Malformed) }
    }

    pub fn open(&mut self, stream: StreamId, node: Node) {
        self.open.insert(stream, node);
    }

    pub fn replica(&self, stream: StreamId) -> Option<Node> {
        self.open.get(&stream).copied()
    }

    pub fn close(&mut self, stream: StreamId) -> Option<Node> {
        self.open.remove(&stream)
    }

    /// Closes the stream to `node`, if there is one.
    pub fn close_to(&mut self, node: Node) -> Option<StreamId> {
        self.open.extract_if(|_, to| *to == node).next().map(|(stream, _)| stream)
    }

    pub fn into_open(self) -> impl Iterator<Item = (StreamId, Node)> {
        self.open.into_iter()
    }
}
