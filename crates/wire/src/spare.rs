//! A spare connection, which spares a busy stream the wait for a lost packet.
//!
//! TCP delivers in order, so a lost packet holds up all that follow until it is repaired, a round
//! trip and a half later. A busy client therefore opens a second connection, and both ends write to
//! the two in turns. Each write also repeats the one before, which went the other way. So a loss
//! costs the time between two writes, and there are no more packets than before.
//!
//! Why it is right: the main connection still carries every byte, in order, if sometimes a little
//! later. The spare carries only [`Patch`]es, which are copies. A receiver
//! [merges](Buffer::merge) both by their place in the stream, so any patch may be late, ignored
//! or lost with its connection.

use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Buffer;

/// The most that one write may be and still be copied. Bulk would gain nothing by it.
const COPIED_BYTES_MAX: usize = 4 << 10;

/// The largest frame on a spare.
pub const PATCH_BYTES_MAX: usize = 2 * COPIED_BYTES_MAX + 32;

/// Writes that are further apart than this do not take turns.
const BUSY_GAP: Duration = Duration::from_millis(5);

/// How long the main connection waits for a next write, to carry what has gone by the spare.
const CATCH_UP_AFTER: Duration = Duration::from_millis(10);

/// What a client's connection is for. The number pairs the two, and since a spare speaks with the
/// main one's token, it must be as hard to guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It carries calls and responses.
    Main(u128),
    /// It carries patches.
    Spare(u128),
}

/// A copy of part of the main connection's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    /// How many bytes of the stream come before it.
    pub offset: u64,
    /// It need not begin or end with a frame.
    pub bytes: Bytes,
}

/// What to do about the main connection's output.
#[derive(Debug, PartialEq, Eq)]
pub enum Turn {
    /// Write it.
    Main,
    /// Leave it for now, and send this by the spare.
    Spare(Patch),
    /// Leave it for now, since it has all gone by the spare.
    Neither,
}

/// Decides which way each of one end's writes goes.
#[derive(Default)]
pub struct Turns {
    last: Option<Last>,
    /// What the main connection's last write was the first to carry.
    news: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Last {
    at: Instant,
    /// Where in the stream it ended.
    end: u64,
    by_spare: bool,
}

impl Turns {
    /// Takes a turn. The spare `is_ready` if it is open and has nothing unsent.
    pub fn take(&mut self, now: Instant, output: &Buffer, is_ready: bool) -> Turn {
        let end = output.offset() + output.len() as u64;
        let last = self.last.unwrap_or(Last { at: now, end: output.offset(), by_spare: false });
        if output.is_empty() {
            return Turn::Main;
        }
        if last.end == end && self.next_wake().is_some_and(|due| now < due) {
            return Turn::Neither;
        }
        let by_spare = is_ready
            && last.end == output.offset()
            && !self.news.is_empty()
            && now < last.at + BUSY_GAP
            && output.len() <= COPIED_BYTES_MAX;
        self.last = Some(Last { at: now, end, by_spare });
        if by_spare {
            let bytes = [&self.news, output.bytes()].concat().into();
            return Turn::Spare(Patch { offset: last.end - self.news.len() as u64, bytes });
        }
        self.news.clear();
        let news = &output.bytes()[(last.end - output.offset()) as usize..];
        if is_ready && news.len() <= COPIED_BYTES_MAX {
            self.news.extend_from_slice(news);
        }
        Turn::Main
    }

    /// When a turn must be taken, even with nothing new to write.
    pub fn next_wake(&self) -> Option<Instant> {
        self.last.filter(|last| last.by_spare).map(|last| last.at + CATCH_UP_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A sender, and the packets that it has sent each way.
    #[derive(Default)]
    struct Sender {
        output: Buffer,
        turns: Turns,
        main: Vec<Patch>,
        spare: Vec<Patch>,
    }

    impl Sender {
        /// The main socket takes at most `room` bytes.
        fn write(&mut self, now: Instant, bytes: &[u8], is_ready: bool, room: usize) {
            self.output.extend(bytes);
            match self.turns.take(now, &self.output, is_ready) {
                Turn::Main => {
                    let taken = &self.output.bytes()[..self.output.len().min(room)];
                    let (offset, count) = (self.output.offset(), taken.len());
                    self.main.push(Patch { offset, bytes: taken.to_vec().into() });
                    self.output.consume(count);
                }
                Turn::Spare(patch) => self.spare.push(patch),
                Turn::Neither => {}
            }
        }
    }

    fn texts(packets: &[Patch]) -> Vec<&str> {
        packets.iter().map(|packet| str::from_utf8(&packet.bytes).unwrap()).collect()
    }

    fn write_at(writes: &[(u64, &str)]) -> Sender {
        let (start, mut sender) = (Instant::now(), Sender::default());
        for (ms, text) in writes {
            sender.write(start + Duration::from_millis(*ms), text.as_bytes(), true, usize::MAX);
        }
        sender
    }

    #[test]
    fn a_busy_stream_takes_turns_and_each_write_repeats_the_one_before() {
        let sender = write_at(&[(0, "a"), (1, "b"), (2, "c"), (3, "d"), (4, ""), (13, "")]);
        assert_eq!(texts(&sender.main), ["a", "bc", "d"]);
        assert_eq!(texts(&sender.spare), ["ab", "cd"]);
    }

    #[test]
    fn a_thin_stream_and_bulk_keep_to_the_main_connection() {
        let bulk = "x".repeat(COPIED_BYTES_MAX + 1);
        let sender = write_at(&[(0, "a"), (5, "b"), (10, "c"), (11, &bulk), (12, "d")]);
        assert_eq!((sender.main.len(), sender.spare.len()), (5, 0));
    }

    proptest! {
        #[test]
        fn the_stream_arrives_whole_whatever_becomes_of_the_patches(
            writes in prop::collection::vec((0..8u64, 0..9usize, any::<bool>(), 0..40usize), 0..60),
            picks in prop::collection::vec(any::<prop::sample::Index>(), 200),
        ) {
            let (mut now, mut sender) = (Instant::now(), Sender::default());
            let mut stream = Vec::new();
            for (pause_ms, count, is_ready, room) in writes {
                now += Duration::from_millis(pause_ms);
                let bytes: Vec<_> = (stream.len()..).take(count).map(|at| at as u8).collect();
                sender.write(now, &bytes, is_ready, room);
                stream.extend(bytes);
            }
            sender.write(sender.turns.next_wake().unwrap_or(now), &[], true, usize::MAX);

            let mut input = Buffer::default();
            for (packet, picks) in sender.main.iter().zip(picks.chunks(3)) {
                let patches = picks.iter().filter(|_| !sender.spare.is_empty());
                for Patch { offset, bytes } in patches.map(|it| it.get(&sender.spare)).chain([packet]) {
                    input.merge(*offset, bytes);
                }
            }
            prop_assert_eq!(input.bytes(), stream);
        }
    }
}
