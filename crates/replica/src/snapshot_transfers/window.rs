//! How much of a stream may be on its way, and in what pieces.
//!
//! It begins with a few tiny pieces, and grows with each round trip for as long as they do not queue. So a slow
//! path has little waiting, and no piece holds up the heartbeats on its connection for long. Replicas that miss
//! those think themselves needed, and take each other's turns at fetching.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::PIECE_BYTES;

const TINY_PIECE_BYTES: usize = 4 << 10;
/// The most pieces that are sent and not yet taken. A connection's queue holds that.
pub(super) const WINDOW_PIECES: usize = 8;
/// It grows while pieces take less than this beyond the quickest, and shrinks at twice as much.
const QUEUE_TIME: Duration = Duration::from_millis(250);

pub(super) struct Window {
    /// How many pieces the asker has taken.
    taken: u32,
    /// When each later one was sent, and its size.
    untaken: VecDeque<(Instant, usize)>,
    bytes: usize,
    quickest: Duration,
}

impl Window {
    pub fn new() -> Self {
        Self {
            taken: 0,
            untaken: VecDeque::new(),
            bytes: 4 * TINY_PIECE_BYTES,
            quickest: Duration::MAX,
        }
    }

    /// How many pieces have been sent.
    pub fn sent(&self) -> u32 {
        self.taken + self.untaken.len() as u32
    }

    pub fn has_room(&self) -> bool {
        self.untaken.len() < WINDOW_PIECES
            && self.untaken.iter().map(|(_, bytes)| bytes).sum::<usize>() < self.bytes
    }

    pub fn piece_bytes(&self) -> usize {
        (self.bytes / WINDOW_PIECES).clamp(TINY_PIECE_BYTES, PIECE_BYTES)
    }

    pub fn note_sent(&mut self, now: Instant, bytes: usize) {
        self.untaken.push_back((now, bytes));
    }

    /// The asker has taken so many pieces in all.
    pub fn note_taken(&mut self, now: Instant, count: u32) {
        while self.taken < count
            && let Some((sent_at, bytes)) = self.untaken.pop_front()
        {
            self.taken += 1;
            self.quickest = self.quickest.min(now - sent_at);
            let queued = now - sent_at - self.quickest;
            if queued < QUEUE_TIME {
                let growth = if queued < QUEUE_TIME / 25 { 3 * bytes } else { bytes };
                self.bytes = (self.bytes + growth).min(2 * WINDOW_PIECES * PIECE_BYTES);
            } else if queued > 2 * QUEUE_TIME {
                self.bytes = self.bytes.saturating_sub(bytes).max(TINY_PIECE_BYTES);
            }
        }
    }
}
