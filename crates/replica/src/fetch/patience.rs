//! How long a piece is waited for.
//!
//! Silence alone cannot tell a dead donor from a slow path. A piece that arrives after its stream was given up
//! can, and doubles the wait. So a dead donor is left quickly, and a slow path is waited for in the end.

/// The longest wait is then about four minutes, which is a piece at 16 kbit/s.
const DOUBLINGS_MAX: u32 = 8;

/// It outlives a fetch, since a late piece may come when there is another, or none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience {
    doublings: u32,
    /// The first and the last stream that were given up since the last doubling.
    given_up: Option<(u32, u32)>,
}

impl Patience {
    /// Whether to give a stream up, after so many [timeouts](super::PIECE_TIMEOUT) in a row.
    pub(super) fn gives_up(&mut self, timeouts: u32, stream: u32) -> bool {
        let is_over = timeouts >= 1 << self.doublings;
        if is_over {
            self.given_up.get_or_insert((stream, stream)).1 = stream;
        }
        is_over
    }

    /// A piece of this stream has arrived.
    pub fn note_arrival(&mut self, stream: u32) {
        let has_it = |&mut (first, last): &mut (u32, u32)| {
            stream.wrapping_sub(first) <= last.wrapping_sub(first)
        };
        if self.given_up.take_if(has_it).is_some() {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
        }
    }
}
