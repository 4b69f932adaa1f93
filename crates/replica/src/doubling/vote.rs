//! A paused shard's vote for a doubling, and how the shard goes on if shard 0 falls silent.
//!
//! A report that the shard has drained is its vote. From then on shard 0 may double at any moment, so the shard
//! cannot resume by itself. Until then it can *withdraw*, by logging `Resume`, after which it never votes for that
//! attempt. So a leader votes only when shard 0 asks it although it has drained, and otherwise withdraws.
//!
//! A leader withdraws only if it knows that none before it has voted. That is so if it has seen its books not yet
//! drained in this pause, since they had every earlier leader's commits, and drained books stay so.
//!
//! One withdrawal rules the doubling out. So a shard that has voted asks the others, and resumes if any has.

use std::time::Instant;

use tollgate_ledger::{Books, ReshardAttempt, ShardId};

use super::PATIENCE;

/// It lasts for one term of its leader.
pub(super) struct Vote {
    pub attempt: ReshardAttempt,
    /// Whether this leader or an earlier one may have voted.
    pub may_be_cast: bool,
    /// When it stops waiting for shard 0.
    silent_at: Instant,
    /// How many times it has asked another shard.
    asked: u32,
}

impl Vote {
    /// The one in `slot`, unless that is for another attempt. A new one waits for shard 0 until `silent_at`.
    pub fn of<'a>(
        slot: &'a mut Option<Self>,
        attempt: ReshardAttempt,
        books: &Books,
        silent_at: Instant,
    ) -> &'a mut Self {
        slot.take_if(|it| it.attempt != attempt);
        let may_be_cast = has_drained(books, attempt) && !planted::bug("successor-withdraws");
        slot.get_or_insert(Self { attempt, may_be_cast, silent_at, asked: 0 })
    }

    /// Shard 0 has asked for it.
    pub fn note_request(&mut self, now: Instant, books: &Books) {
        self.silent_at = now + PATIENCE;
        self.may_be_cast |= has_drained(books, self.attempt);
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now >= self.silent_at
    }

    /// The next shard to ask, which is neither `own` nor shard 0. Each goes round from its own number, so that
    /// the news of a withdrawal spreads quickly, and no shard is asked by all at once.
    pub fn next_to_ask(&mut self, own: ShardId, shards: u16) -> Option<ShardId> {
        let others = u32::from(shards) - 1;
        let step = 1 + self.asked.checked_rem(others - 1)?;
        self.asked = step;
        Some(1 + ((u32::from(own) - 1 + step) % others) as ShardId)
    }
}

fn has_drained(books: &Books, attempt: ReshardAttempt) -> bool {
    books.reshard_attempt() == attempt && books.is_drained()
}
