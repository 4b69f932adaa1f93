//! On a dev cluster: the frames that are crossing an imagined network.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_wire::{Buffer, Node};

#[derive(Default)]
pub struct Transit {
    bytes: Buffer,
    frames: VecDeque<Frame>,
    /// The arrival of each frame that is due before all later ones, and when it is due. Until then it
    /// may wait for another frame to ride with, as it would on a real network.
    most_urgent: VecDeque<(Instant, Instant)>,
}

struct Frame {
    arrival: Instant,
    /// The replica that has sent it to a peer.
    sender: Option<Node>,
    length: usize,
}

impl Transit {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn next_arrival(&self) -> Option<Instant> {
        self.most_urgent.front().map(|&(_, due)| due)
    }

    /// All that `write` appends arrives together.
    pub fn push<T>(
        &mut self,
        (arrival, patience): (Instant, Duration),
        sender: Option<Node>,
        write: impl FnOnce(&mut Buffer) -> T,
    ) -> T {
        let before = self.bytes.len();
        let result = write(&mut self.bytes);
        let length = self.bytes.len() - before;
        self.frames.push_back(Frame { arrival, sender, length });
        let due = arrival + patience;
        while self.most_urgent.pop_back_if(|(_, earlier_due)| *earlier_due >= due).is_some() {}
        self.most_urgent.push_back((arrival, due));
        result
    }

    /// Hands over each frame that has arrived by `now`.
    pub fn release(&mut self, now: Instant, mut take: impl FnMut(Option<Node>, &[u8])) {
        let mut released = 0;
        while let Some(Frame { sender, length, .. }) =
            self.frames.pop_front_if(|it| it.arrival <= now)
        {
            take(sender, &self.bytes.bytes()[released..][..length]);
            released += length;
        }
        self.bytes.consume(released);
        while self.most_urgent.pop_front_if(|(arrival, _)| *arrival <= now).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patient_frame_rides_with_the_next_prompt_one_and_none_is_early() {
        let (start, ms) = (tollgate_wire::clock::now(), Duration::from_millis);
        let mut transit = Transit::default();
        for (arrival, patience) in [(2, 25), (3, 0), (4, 25)] {
            transit.push((start + ms(arrival), ms(patience)), None, |it| it.push_frame(&arrival));
        }
        let mut writes = Vec::new();
        while let Some(due) = transit.next_arrival() {
            transit.release(due, |_, _| writes.push(due - start));
        }
        assert_eq!(writes, [3, 3, 29].map(ms));
    }
}
