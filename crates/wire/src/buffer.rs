//! Bytes on their way into or out of one connection.

use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Call, Response,
    frame::{self, BadFrame, StreamId},
};

/// The room that a buffer keeps when it has little in it.
const KEPT_BYTES: usize = 16 << 10;

/// A stretch of a stream. It gives memory back as it empties, so limits on its length bound its size.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    consumed: usize,
    offset: u64,
}

impl Buffer {
    /// What has not been consumed.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    /// Where in the stream that begins.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// How much of it there is.
    pub fn len(&self) -> usize {
        self.bytes().len()
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    /// Where in the stream its bytes end.
    pub fn end(&self) -> u64 {
        self.offset + self.len() as u64
    }

    /// Appends `bytes`.
    pub fn extend(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    /// Appends whatever is new of `bytes`, which are the stream's from `offset` on. If they would
    /// leave a gap, none is taken.
    pub fn merge(&mut self, offset: u64, bytes: &[u8]) {
        let known = self.end().checked_sub(offset);
        let new = known.and_then(|known| bytes.get(usize::try_from(known).ok()?..));
        self.extend(new.unwrap_or_default());
    }

    /// Appends `message` as one frame.
    pub fn push_frame(&mut self, message: &impl Serialize) {
        frame::encode(message, &mut self.bytes);
    }

    #[inline]
    pub fn push_call(&mut self, stream: StreamId, call: &Call) {
        frame::encode_call(stream, call, &mut self.bytes);
    }

    #[inline]
    pub fn push_response(&mut self, stream: StreamId, response: &Response) {
        frame::encode_response(stream, response, &mut self.bytes);
    }

    #[inline]
    pub fn push_overloaded(&mut self, stream: StreamId, request: u64) {
        frame::encode_overloaded(stream, request, &mut self.bytes);
    }

    /// Consumes the first frame, if it is all there.
    pub fn pop_frame<T: DeserializeOwned>(&mut self, limit: usize) -> Result<Option<T>, BadFrame> {
        let mut rest = self.bytes();
        let message = frame::decode(&mut rest, limit)?;
        self.consume(self.len() - rest.len());
        Ok(message)
    }

    /// Consumes up to `limit` bytes, and gives them. If they are many and well within that, they are
    /// not copied, and it keeps room for as many again.
    pub fn take(&mut self, limit: usize) -> Vec<u8> {
        let count = self.len().min(limit);
        if count == self.bytes.len() && (KEPT_BYTES..limit / 2).contains(&count) {
            self.offset += count as u64;
            return std::mem::replace(&mut self.bytes, Vec::with_capacity(count + count / 4));
        }
        let taken = self.bytes()[..count].to_vec();
        self.consume(count);
        taken
    }

    /// Gives what has not been consumed.
    pub fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.drain(..self.consumed);
        self.bytes
    }

    /// Drops the first `count` bytes.
    pub fn consume(&mut self, count: usize) {
        self.consumed += count;
        self.offset += count as u64;
        // Moving the rest only when it is the smaller part keeps the cost linear.
        if self.consumed > self.len() {
            self.bytes.drain(..self.consumed);
            self.consumed = 0;
            if self.bytes.capacity() > KEPT_BYTES.max(4 * self.len()) {
                self.bytes.shrink_to(KEPT_BYTES.max(2 * self.len()));
            }
        }
    }
}
