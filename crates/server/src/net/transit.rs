//! On a dev cluster: the frames that are crossing an imagined network.

use std::{collections::VecDeque, time::Instant};

use tollgate_wire::{Buffer, Node};

#[derive(Default)]
pub struct Transit {
    bytes: Buffer,
    /// When each frame arrives, the replica that has sent it to a peer, and its length.
    frames: VecDeque<(Instant, Option<Node>, usize)>,
}

impl Transit {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.frames.front().map(|(arrival, ..)| *arrival)
    }

    /// All that `write` appends arrives together.
    pub fn push<T>(
        &mut self,
        arrival: Instant,
        sender: Option<Node>,
        write: impl FnOnce(&mut Buffer) -> T,
    ) -> T {
        let before = self.bytes.len();
        let result = write(&mut self.bytes);
        self.frames.push_back((arrival, sender, self.bytes.len() - before));
        result
    }

    /// Hands over each frame that has arrived by `now`.
    pub fn release(&mut self, now: Instant, mut take: impl FnMut(Option<Node>, &[u8])) {
        let mut released = 0;
        while let Some((_, sender, length)) = self.frames.pop_front_if(|it| it.0 <= now) {
            take(sender, &self.bytes.bytes()[released..][..length]);
            released += length;
        }
        self.bytes.consume(released);
    }
}
