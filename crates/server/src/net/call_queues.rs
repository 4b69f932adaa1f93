//! The calls that a client has sent, and that the server has had no time for yet.
//!
//! Each stream has a queue, and the queues take turns, so one shard's backlog does not delay another's
//! calls. They hold undecoded frames, so that their length is their memory.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashMap;
use tollgate_wire::{
    Buffer,
    frame::{BadFrame, CALL_BYTES_MAX, ClientFrame, StreamId},
};

use super::congestion::Congestion;

/// How many calls a stream gives before the next has its turn. A leader is quicker with a batch.
const RUN_CALLS: usize = 128;

#[derive(Default)]
pub struct CallQueues {
    /// None of them is empty.
    queues: HashMap<StreamId, Buffer>,
    turns: VecDeque<StreamId>,
    /// How many calls the first of `turns` has given.
    run: usize,
    bytes: usize,
    congestion: Congestion,
}

impl CallQueues {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// False if the connection is overloaded, and this stream has its share of what may be queued.
    pub fn admits(&mut self, now: Instant, stream: StreamId) -> bool {
        let Some(limit) = self.congestion.limit(now, self.bytes) else { return true };
        self.queues.get(&stream).is_none_or(|queue| queue.len() * self.queues.len() < limit)
    }

    pub fn push(&mut self, stream: StreamId, frame: &[u8]) {
        let queue = self.queues.entry(stream).or_default();
        if queue.is_empty() {
            self.turns.push_back(stream);
        }
        queue.extend(frame);
        self.bytes += frame.len();
    }

    /// The next call, and the length of its frame.
    pub fn pop(&mut self) -> Result<Option<(ClientFrame, usize)>, BadFrame> {
        let Some(&stream) = self.turns.front() else { return Ok(None) };
        let frames = self.queues.get_mut(&stream).expect("it has a turn");
        let before = frames.len();
        let frame = frames.pop_frame(CALL_BYTES_MAX)?.expect("only whole frames are queued");
        let length = before - frames.len();
        self.bytes -= length;
        self.congestion.note_taken(length, self.bytes);
        self.run += 1;
        if frames.is_empty() {
            self.queues.remove(&stream);
            self.turns.pop_front();
            self.run = 0;
        } else if self.run == RUN_CALLS {
            self.turns.rotate_left(1);
            self.run = 0;
        }
        Ok(Some((frame, length)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tollgate_wire::{Call, Request, clock, frame};

    use super::*;

    #[test]
    fn an_overloaded_stream_neither_delays_a_quiet_one_nor_has_it_refused() {
        let (mut queues, mut now) = (CallQueues::default(), clock::now());
        let (mut refused, mut served) = ([0; 2], [0; 2]);
        for _ in 0..1_000 {
            now += Duration::from_millis(1);
            for stream in [0; 600].into_iter().chain([1]) {
                let mut bytes = Vec::new();
                frame::encode(
                    &ClientFrame::Call(stream, Call::Request(1, Request::Ping)),
                    &mut bytes,
                );
                match queues.admits(now, stream) {
                    true => queues.push(stream, &bytes),
                    false => refused[stream as usize] += 1,
                }
            }
            for _ in 0..200 {
                let Ok(Some((ClientFrame::Call(stream, _), _))) = queues.pop() else { panic!() };
                served[stream as usize] += 1;
            }
        }
        assert!(refused[0] > 0);
        assert_eq!((refused[1], served[1]), (0, 1_000));
    }
}
