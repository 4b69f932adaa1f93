//! How a leader reads the part of a [backfill](crate::backfill) that did not fit in its memory.
//!
//! It has kept the positions of those entries, as of any that are [evicted](crate::evicted). But they
//! are *borrowed*: its disk lacks them, so a peer answers the read. The answer is checked as the disk's is.
//!
//! Its snapshot stands in for all of them, so it may let go of them at any time. It does once it no
//! longer leads, or no peer answers. A follower that needs them is then told to fetch a snapshot.

use std::time::Instant;

use super::Consensus;
use crate::message::{Body, LogChunk};
use crate::outbox::After;
use crate::{Position, Seat};

/// After so many requests in vain, each of an election timeout, the entries are given up.
const UNANSWERED_MAX: u32 = 16;

#[derive(Default)]
pub(super) struct Borrowing {
    /// The index of the last entry that is borrowed, or 0.
    pub through: u64,
    /// The peer to ask.
    lender: Seat,
    /// The first entry of the read that is under way, and when to ask the next peer instead.
    asked: Option<(Position, Instant)>,
    unanswered: u32,
}

impl Borrowing {
    pub fn begin(&mut self, lender: Seat, through: u64) {
        (self.lender, self.through, self.unanswered) = (lender, through.max(self.through), 0);
    }
}

impl Consensus {
    /// Begins a read of borrowed entries.
    pub(super) fn ask_lender(&mut self, first: Position) {
        let log = self.node.log();
        let Some(after) = log.position(first.index - 1) else {
            return self.node.evicted().end_read(0, Vec::new());
        };
        let request = Body::FetchLog { after, toward: log.position(self.borrowing.through) };
        self.outbox.send(After::Nothing, self.borrowing.lender, request);
        self.borrowing.asked = Some((first, self.now + self.config.election_timeout));
    }

    /// Ends that read, if `chunk` answers it. A late answer is as good as any.
    pub(super) fn take_loan(&mut self, from: Seat, chunk: &LogChunk) {
        let first = chunk.entries.first().map(|entry| entry.position);
        if self.borrowing.asked.take_if(|(asked, _)| Some(*asked) == first).is_some() {
            (self.borrowing.lender, self.borrowing.unanswered) = (from, 0);
            self.handle_read(self.now, chunk.entries.clone());
        }
    }

    /// Runs in each poll. It needs no timer, because a leader is polled for every heartbeat.
    pub(super) fn watch_lender(&mut self) {
        let Borrowing { through, lender, asked, unanswered } = &mut self.borrowing;
        if asked.take_if(|(_, until)| self.now >= *until).is_some() {
            let peers = self.config.peers();
            *lender = peers.min_by_key(|seat| seat.wrapping_sub(*lender + 1)).unwrap_or(*lender);
            *unanswered += 1;
            self.node.evicted().end_read(0, Vec::new());
        }
        if !self.role.leads() || *unanswered >= UNANSWERED_MAX {
            self.node.drop_prefix(std::mem::take(through));
            *unanswered = 0;
        }
    }
}
