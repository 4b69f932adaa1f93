//! Bytes on their way into or out of one connection.

use serde::{Serialize, de::DeserializeOwned};
use tollgate_wire::frame::{self, BadFrame};

/// The room that a buffer keeps when it has little in it.
const KEPT_BYTES: usize = 16 << 10;

/// A queue of bytes. It gives memory back as it empties, so limits on its length bound its size.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Buffer {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    pub fn len(&self) -> usize {
        self.bytes().len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes().is_empty()
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn push_frame(&mut self, message: &impl Serialize) {
        frame::encode(message, &mut self.bytes);
    }

    /// The first frame, if it is all there.
    pub fn pop_frame<T: DeserializeOwned>(&mut self, limit: usize) -> Result<Option<T>, BadFrame> {
        let mut rest = self.bytes();
        let message = frame::decode(&mut rest, limit)?;
        self.consume(self.len() - rest.len());
        Ok(message)
    }

    pub fn consume(&mut self, count: usize) {
        self.consumed += count;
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
