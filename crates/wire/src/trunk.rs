//! A trunk: one more connection from a busy client to a server, which all that server's loops share.
//!
//! A client has a connection to each loop, and each would be about as busy however many there are. So their
//! writes go together on the trunk, which takes one packet where they took one each.
//!
//! Why it is right: as with a [spare](crate::spare), each main connection still carries every byte, in order,
//! but later and in few large writes. Tokens, streams and backpressure stay there. The trunk carries only
//! copies, so either end may drop it at any time. It repeats nothing, so a path that loses packets gets
//! spares instead. See `journal/trunks.md`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Buffer, spare::Patch};

/// A larger write fills packets by itself, and is not copied. The main connection catches up by so much, too.
const BULK_BYTES: usize = 16 << 10;
/// The largest frame on a trunk.
pub const TRUNK_FRAME_BYTES_MAX: usize = BULK_BYTES + 64;
/// The longest that the main connection stays behind.
const CATCH_UP_AFTER: Duration = Duration::from_millis(100);
/// A write that follows such a pause goes by the main connection alone, so that a thin stream is sent once.
const PAUSE: Duration = Duration::from_millis(10);
/// The most that is kept of the copies that have overtaken the main connection.
const EARLY_BYTES_MAX: usize = 4 * BULK_BYTES;

/// Names a main connection on one trunk, and is never used again there. The one in its hello is 0.
pub type BranchId = u8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrunkFrame {
    /// From a server, the first one also says that this connection has joined. It may be empty.
    Patch(BranchId, Patch),
    /// From a client: its connection with this name, to the loop with this index, would like to join.
    Join { branch: BranchId, event_loop: u8, name: u128 },
}

/// One end of a main connection that has joined a trunk.
pub struct Branch {
    pub id: BranchId,
    /// How far the stream has been sent either way, and when that last grew.
    sent: u64,
    sent_at: Option<Instant>,
    /// How far the main connection has been told to write, and when it next will be.
    owed: u64,
    catch_up_at: Option<Instant>,
    /// Copies that follow something which the main connection has yet to bring, and where they begin.
    early: Vec<u8>,
    early_offset: u64,
}

impl Branch {
    pub fn new(id: BranchId) -> Self {
        let (sent_at, catch_up_at, early) = Default::default();
        Self { id, sent: 0, sent_at, owed: 0, catch_up_at, early, early_offset: 0 }
    }

    /// Copies what is new in `output` to the `trunk`, if that pays. Says whether `output` is to be written now.
    pub fn send(&mut self, now: Instant, output: &Buffer, trunk: &mut Buffer) -> bool {
        let offset = self.sent.max(output.offset());
        let news = &output.bytes()[(offset - output.offset()) as usize..];
        self.sent = offset + news.len() as u64;
        let mut is_due = output.is_empty() || output.offset() < self.owed;
        if !news.is_empty() {
            let follows_pause = self.sent_at.replace(now).is_none_or(|at| now >= at + PAUSE);
            is_due |= news.len() > BULK_BYTES || (follows_pause && self.catch_up_at.is_none());
            if !is_due {
                let bytes = Bytes::copy_from_slice(news);
                trunk.push_frame(&TrunkFrame::Patch(self.id, Patch { offset, bytes }));
            }
        }
        is_due |= output.len() >= BULK_BYTES
            || now >= *self.catch_up_at.get_or_insert(now + CATCH_UP_AFTER);
        if is_due {
            (self.owed, self.catch_up_at) = (self.sent, None);
        }
        is_due
    }

    /// When [`send`](Self::send) must be called, even with nothing new.
    pub fn next_wake(&self) -> Option<Instant> {
        self.catch_up_at
    }

    /// Takes a copy from the trunk.
    pub fn receive(&mut self, input: &mut Buffer, Patch { offset, bytes }: &Patch) {
        if *offset <= input.end() {
            return input.merge(*offset, bytes);
        }
        let follows = offset.checked_sub(self.early_offset) == Some(self.early.len() as u64);
        if !follows || self.early.len() >= EARLY_BYTES_MAX {
            self.early.clear();
            self.early_offset = *offset;
        }
        self.early.extend_from_slice(bytes);
    }

    /// To be called after each read of the main connection.
    pub fn note_read(&mut self, input: &mut Buffer) {
        if !self.early.is_empty() && self.early_offset <= input.end() {
            input.merge(self.early_offset, &std::mem::take(&mut self.early));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A sender, a receiver, and what is on its way between them by the main connection and by the trunk.
    struct Path {
        now: Instant,
        ends: [Branch; 2],
        output: Buffer,
        main: Buffer,
        trunk: Buffer,
        input: Buffer,
        said: Vec<u8>,
        main_writes: usize,
    }

    impl Path {
        fn new() -> Self {
            let (output, main, trunk, input, said, main_writes) = Default::default();
            let (now, ends) = (crate::clock::now(), [0; 2].map(Branch::new));
            Self { now, ends, output, main, trunk, input, said, main_writes }
        }

        /// Says so many bytes after a pause. The main connection's socket has so much `room`.
        fn say(&mut self, pause_us: u64, count: usize, room: usize) {
            self.now += Duration::from_micros(pause_us);
            self.said.extend((self.said.len()..).take(count).map(|at| (at % 251) as u8));
            self.output.extend(&self.said[self.said.len() - count..]);
            if self.ends[0].send(self.now, &self.output, &mut self.trunk) {
                self.main_writes += usize::from(!self.output.is_empty());
                self.main.extend(&self.output.take(room));
            }
        }

        fn deliver_trunk(&mut self) {
            while let Some(frame) = self.trunk.pop_frame(TRUNK_FRAME_BYTES_MAX).unwrap() {
                let TrunkFrame::Patch(_, patch) = frame else { panic!("nobody joins") };
                self.ends[1].receive(&mut self.input, &patch);
            }
        }

        fn deliver_main(&mut self) {
            self.input.merge(self.main.offset(), &self.main.take(usize::MAX));
            self.ends[1].note_read(&mut self.input);
        }
    }

    #[test]
    fn a_busy_stream_seldom_takes_the_main_connection_and_a_thin_or_bulky_one_nothing_else() {
        let ways = |(pause_us, count)| {
            let mut path = Path::new();
            (0..1_000).for_each(|_| path.say(pause_us, count, usize::MAX));
            (path.main_writes, !path.trunk.is_empty())
        };
        let streams = [(500, 10), (500, 1_024), (10_000, 10), (500, BULK_BYTES + 1)];
        assert_eq!(streams.map(ways), [(5, true), (63, true), (1_000, false), (1_000, false)]);
    }

    #[test]
    fn copies_that_overtake_the_main_connection_wait_only_for_that() {
        let mut path = Path::new();
        for count in [BULK_BYTES + 1, 10, 10] {
            path.say(500, count, usize::MAX);
            path.deliver_trunk();
        }
        assert!(path.input.is_empty());
        path.deliver_main();
        assert_eq!((path.input.bytes(), path.main_writes), (&path.said[..], 1));
    }

    proptest! {
        #[test]
        fn every_byte_arrives_once_whatever_becomes_of_the_trunk(
            steps in prop::collection::vec(
                (
                    prop_oneof![9 => 0..1_000u64, 1 => 0..200_000u64],
                    prop_oneof![9 => 0..3_000usize, 1 => 0..40_000usize],
                    prop_oneof![9 => Just(usize::MAX), 1 => 0..3_000usize],
                    0..5,
                ),
                0..100,
            ),
        ) {
            let mut path = Path::new();
            for (pause_us, count, room, fate) in steps {
                path.say(pause_us, count, room);
                match fate {
                    0 => path.deliver_main(),
                    1 | 2 => path.deliver_trunk(),
                    3 => path.trunk = Buffer::default(),
                    _ => {}
                }
                prop_assert!(path.said.starts_with(path.input.bytes()));
            }
            let wait = path.ends[0].next_wake().map(|at| at - path.now).unwrap_or_default();
            prop_assert!(wait <= CATCH_UP_AFTER);
            path.say(wait.as_micros() as u64, 0, usize::MAX);
            path.deliver_main();
            prop_assert_eq!(path.input.bytes(), &path.said[..]);
        }
    }
}
