//! The calls that a client has sent, and that the server has had no time for yet.
//!
//! Each stream has a queue, and the queues take turns, so one shard's backlog does not delay another's
//! calls. They hold undecoded frames, so that their length is their memory.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_wire::{
    Buffer,
    frame::{self, StreamId},
};

use super::congestion::Congestion;

/// A queue is kept in chunks of about this size, so that none of it is moved again.
const CHUNK_BYTES: usize = 2 << 10;
/// What a stream gives before the next has its turn, for each call that their client may bring in its own.
const RUN_BYTES: usize = 8;

#[derive(Default)]
pub struct CallQueues {
    /// None of them is empty.
    queues: HashMap<StreamId, Queue>,
    turns: VecDeque<StreamId>,
    /// How many bytes the first of `turns` has given.
    run: usize,
    bytes: usize,
    congestion: Congestion,
}

#[derive(Default)]
struct Queue {
    chunks: VecDeque<Buffer>,
    bytes: usize,
}

impl CallQueues {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set_turn_work(&mut self, work: usize) {
        self.congestion.turn_work = work;
    }

    /// False if the connection is overloaded, and this stream has its share of what may be queued.
    pub fn admits(&mut self, now: Instant, stream: StreamId) -> bool {
        let Some(limit) = self.congestion.limit(now, self.bytes) else { return true };
        self.queues.get(&stream).is_none_or(|queue| queue.bytes * self.queues.len() < limit)
    }

    pub fn note_refused(&mut self, bytes: usize) {
        self.congestion.note_refused(bytes);
    }

    /// If the connection is swamped, gives up the oldest payments and reads of its longest backlog.
    /// Returns their stream and their numbers, which are at `most` so many.
    pub fn trim(&mut self, most: usize) -> Option<(StreamId, Vec<u64>)> {
        let kept_max = self.congestion.kept_max()?;
        let (share, mut refused) = (kept_max.checked_div(self.queues.len())?, Vec::new());
        let (&stream, queue) = self.queues.iter_mut().max_by_key(|(_, queue)| queue.bytes)?;
        while refused.len() < most && queue.bytes > share && queue.chunks.len() > 1 {
            let mut rest = queue.chunks[0].bytes();
            let Some(request) = frame::skip_plain(&mut rest) else { break };
            let length = queue.chunks[0].len() - rest.len();
            queue.chunks[0].consume(length);
            queue.chunks.pop_front_if(|chunk| chunk.is_empty());
            queue.bytes -= length;
            self.bytes -= length;
            refused.push(request);
        }
        Some((stream, refused))
    }

    /// How long an answer to their client may wait for others.
    pub fn patience(&self) -> Duration {
        self.congestion.patience(self.bytes)
    }

    pub fn push(&mut self, stream: StreamId, frames: &[u8]) {
        let queue = self.queues.entry(stream).or_default();
        if queue.bytes == 0 {
            self.turns.push_back(stream);
        }
        if queue.chunks.back().is_none_or(|chunk| chunk.len() >= CHUNK_BYTES) {
            queue.chunks.push_back(Buffer::default());
        }
        queue.chunks.back_mut().expect("it has one").extend(frames);
        queue.bytes += frames.len();
        self.bytes += frames.len();
    }

    /// Lets `take` consume some of the frames whose turn it is, if any are queued.
    pub fn pop<T>(&mut self, take: impl FnOnce(&mut Buffer) -> T) -> Option<T> {
        let &stream = self.turns.front()?;
        let queue = self.queues.get_mut(&stream).expect("it has a turn");
        let chunk = queue.chunks.front_mut().expect("no queue is empty");
        let before = chunk.len();
        let taken = take(chunk);
        let length = before - chunk.len();
        queue.chunks.pop_front_if(|chunk| chunk.is_empty());
        queue.bytes -= length;
        self.bytes -= length;
        self.congestion.note_taken(length, self.bytes);
        self.run += length;
        if queue.bytes == 0 {
            self.queues.remove(&stream);
            self.turns.pop_front();
            self.run = 0;
        } else if self.run >= RUN_BYTES * self.congestion.turn_work {
            self.turns.rotate_left(1);
            self.run = 0;
        }
        Some(taken)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Call, Request, clock, frame::ClientFrame};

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
                let frame = queues.pop(|frames| frames.pop_frame::<ClientFrame>(usize::MAX));
                let Some(Ok(Some(ClientFrame::Call(stream, _)))) = frame else { panic!() };
                served[stream as usize] += 1;
            }
        }
        assert!(refused[0] > 0);
        assert_eq!((refused[1], served[1]), (0, 1_000));
    }
}
