//! A spare connection, which spares a busy stream the wait for a lost packet.
//!
//! TCP delivers in order, so a lost packet holds up all that follow until it is repaired, a round
//! trip and a half later. A busy client therefore opens a second connection, and both ends write to
//! the two in turns. Each write also repeats the one before, which went the other way. So a loss
//! costs the time between two writes, and there are no more packets than before.
//!
//! A connection whose path [loses packets](crate::loss) gets a spare too, also between two servers. A write
//! that follows a pause then goes both ways at once, since TCP would notice its loss only by a timeout.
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

/// The same between servers, whose every write has the entries of many shards.
const PEER_COPIED_BYTES_MAX: usize = 32 << 10;

/// The largest frame on a client's spare, and on a server's.
pub const PATCH_BYTES_MAX: usize = 2 * COPIED_BYTES_MAX + 32;
pub const PEER_PATCH_BYTES_MAX: usize = 2 * PEER_COPIED_BYTES_MAX + 32;

/// The least time between two tries for a spare, which a crowded server refuses.
pub const SPARE_RETRY_GAP: Duration = Duration::from_secs(10);

/// Writes that are further apart than this do not take turns.
const BUSY_GAP: Duration = Duration::from_millis(5);

/// How long the main connection waits for a next write, to carry what has gone by the spare.
const CATCH_UP_AFTER: Duration = Duration::from_millis(10);

/// What a connection is for. The number pairs the two, and since a spare speaks with the
/// main one's token, it must be as hard to guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// It carries calls and responses, or the frames of two servers.
    Main(u128),
    /// It carries patches.
    Spare(u128),
    /// It is a [trunk](crate::trunk), whose first branch has this name. Since version 19.
    Trunk(u128),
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
    /// Send this by the spare, and leave any output for now.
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
    is_between_servers: bool,
    /// Whether the path [loses packets](crate::loss).
    pub is_lossy: bool,
}

#[derive(Clone, Copy)]
struct Last {
    at: Instant,
    /// Where in the stream it ended.
    end: u64,
    by_spare: bool,
    follows_pause: bool,
}

impl Turns {
    /// Those of a connection between two servers.
    pub fn between_servers() -> Self {
        Self { is_between_servers: true, ..Self::default() }
    }

    /// Takes a turn. The spare `is_ready` if it is open and has nothing unsent.
    pub fn take(&mut self, now: Instant, output: &Buffer, is_ready: bool) -> Turn {
        let end = output.offset() + output.len() as u64;
        let first = Last { at: now, end: output.offset(), by_spare: false, follows_pause: false };
        let last = self.last.unwrap_or(first);
        if last.end == end && last.by_spare && now < last.at + CATCH_UP_AFTER {
            return Turn::Neither;
        }
        if output.is_empty() && self.next_wake().is_none() {
            return Turn::Main;
        }
        let copied_max =
            if self.is_between_servers { PEER_COPIED_BYTES_MAX } else { COPIED_BYTES_MAX };
        let follows_pause = now >= last.at + BUSY_GAP;
        let is_spares = is_ready
            && last.end == output.offset()
            && !self.news.is_empty()
            && (!follows_pause || output.is_empty())
            && output.len() <= copied_max;
        let by_spare = is_spares && !output.is_empty();
        self.last = Some(Last { at: now, end, by_spare, follows_pause });
        let patch = is_spares.then(|| Patch {
            offset: last.end - self.news.len() as u64,
            bytes: [&self.news, output.bytes()].concat().into(),
        });
        self.news.clear();
        // A server's backlog may have been written behind the last turn.
        let news = &output.bytes()[last.end.saturating_sub(output.offset()) as usize..];
        if patch.is_none() && is_ready && news.len() <= copied_max {
            self.news.extend_from_slice(news);
        }
        patch.map_or(Turn::Main, Turn::Spare)
    }

    /// When a turn must be taken, even with nothing new to write.
    pub fn next_wake(&self) -> Option<Instant> {
        let last = self.last?;
        if last.by_spare {
            Some(last.at + CATCH_UP_AFTER)
        } else {
            (self.is_lossy && last.follows_pause && !self.news.is_empty()).then_some(last.at)
        }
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

    #[test]
    fn on_a_lossy_path_a_write_after_a_pause_goes_both_ways_at_once() {
        let (start, mut sender) = (Instant::now(), Sender::default());
        sender.turns.is_lossy = true;
        for (ms, text) in [(0, "a"), (20, "b"), (21, "c"), (22, "d"), (23, "e")] {
            let now = start + Duration::from_millis(ms);
            sender.write(now, text.as_bytes(), true, usize::MAX);
            if sender.turns.next_wake() == Some(now) {
                sender.write(now, &[], true, usize::MAX);
            }
        }
        assert_eq!(texts(&sender.main).concat(), "abcde");
        assert_eq!(texts(&sender.spare), ["b", "cd"]);
    }

    proptest! {
        #[test]
        fn the_stream_arrives_whole_whatever_becomes_of_the_patches(
            writes in prop::collection::vec((0..8u64, 0..9usize, any::<bool>(), 0..40usize), 0..60),
            picks in prop::collection::vec(any::<prop::sample::Index>(), 200),
            is_lossy: bool,
        ) {
            let (mut now, mut sender) = (Instant::now(), Sender::default());
            sender.turns.is_lossy = is_lossy;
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
