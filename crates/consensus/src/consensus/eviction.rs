//! When entries are [evicted](crate::evicted), and how they are read back.

use std::time::{Duration, Instant};

use super::receive::APPENDS_PER_CHUNK;
use super::{Consensus, Output};
use crate::leadership::COMMIT_STALL;
use crate::{Entry, Limits, Read};

/// A read is kept for each seat, so it takes at most this fraction of the memory for the log. It is
/// never less than [`Limits::replay_bytes`](crate::Limits::replay_bytes), or a slow disk would give too little.
const READS_PER_LOG: usize = 16;

/// How often a log-only replica makes room once it has evicted half of what it may, and for how many
/// entries. The other half then lasts for nearly two hours.
const SLOW_PACE: Duration = Duration::from_millis(100);
const SLOW_STEP_ENTRIES: u64 = 8;

impl Consensus {
    /// Takes the answer to [`Output::read`]. If it is empty, the read is asked for again while needed.
    pub fn handle_read(&mut self, now: Instant, entries: Vec<Entry>) {
        self.unsettle();
        (self.now, self.read_since) = (now, None);
        let base = self.node.log().base().index;
        self.node.evicted().end_read(base, entries);
        for seat in self.config.peers().filter(|_| !self.is_halted()).collect::<Vec<_>>() {
            match self.deferred_fetches[usize::from(seat)].take() {
                Some((after, Some(end))) => self.serve_backfill(seat, after, end),
                Some((after, None)) => self.handle_fetch_log(seat, after),
                None => {}
            }
        }
    }

    /// Shows `take` the unapplied entries that were evicted at the start, as `read` finds them.
    pub fn read_evicted<E>(
        &self,
        read: impl Fn(Read) -> Result<Vec<Entry>, E>,
        mut take: impl FnMut(&Entry),
    ) -> Result<(), E> {
        let log = self.node.log();
        let mut after = self.applied.max(log.base().index);
        while let Some(first) = log.missing_after(after) {
            let mut entries = read(Read { first, bytes: self.read_bytes() })?;
            entries.retain(|entry| self.can_continue(entry.position));
            entries.iter().for_each(&mut take);
            after = entries.last().expect("the disk has what it gave at the start").position.index;
        }
        Ok(())
    }

    /// Evicts the oldest entries that may not be trimmed, down to half of their room in memory. The
    /// other half is for those that are not yet synced. Those that the log has dropped go with them.
    pub(super) fn evict(&mut self, out: &mut Output) {
        let dropped = std::mem::take(&mut self.node.dropped).into_iter();
        out.evicted.extend(dropped.filter(|entry| entry.position.index > self.applied));
        let Limits { log_only_bytes, evicted_entries, .. } = self.limits;
        if !self.is_log_only() || self.has_backlog || self.election.is_leaderless(self.now) {
            return self.evict_down_to(log_only_bytes / 2, evicted_entries, out);
        }
        // A copy that has taken this long may be slower than the load. So the rest is made to last,
        // which slows the shard down and lets the copy gain on it.
        self.evict_down_to(log_only_bytes / 2, evicted_entries / 2, out);
        if self.is_log_full() && self.now >= self.make_room_at {
            self.make_room_at = self.now + SLOW_PACE;
            let step = evicted_entries.min(self.evicted_count() + SLOW_STEP_ENTRIES);
            self.evict_down_to(log_only_bytes / 2, step, out);
            self.evict_down_to(log_only_bytes.saturating_sub(1), evicted_entries, out);
        }
    }

    /// Whether it is log-only, and takes entries only at a slow pace.
    pub fn is_slowing_shard(&self) -> bool {
        let most = self.limits.evicted_entries;
        self.is_log_only() && (most / 2 + 1..most).contains(&self.evicted_count())
    }

    fn evicted_count(&self) -> u64 {
        self.node.log().memory_base().index - self.node.log().base().index
    }

    fn evict_down_to(&mut self, bytes: usize, most_entries: u64, out: &mut Output) {
        let most = self.node.log().base().index.saturating_add(most_entries);
        while self.node.log().bytes() > bytes
            && let Some(last) = self.last_evictable()
            && let Some(entry) = self.node.evict(self.last_trimmable() + 1..=last.min(most))
        {
            out.evicted.extend((entry.position.index > self.applied).then_some(entry));
        }
    }

    /// A shard that is well must not come to wait for reads. So a complete replica keeps what it is
    /// about to apply, unless it is a follower with a long backlog. If its caller cannot keep up, it
    /// keeps enough of that to have no room, and so holds its shard back.
    fn last_evictable(&self) -> Option<u64> {
        let log = self.node.log();
        if self.is_log_only() {
            return Some(u64::MAX);
        }
        let has_backlog = !self.role.leads()
            && (!self.is_apply_paused || log.bytes() / 2 > self.limits.log_only_bytes)
            && log.bytes() > self.limits.replay_bytes;
        log.is_beyond_tail(&self.limits).then_some(if has_backlog {
            u64::MAX
        } else {
            self.applied
        })
    }

    pub(super) fn begin_read(&mut self, out: &mut Output) {
        let bytes = self.read_bytes();
        let Some(read) = self.node.evicted().begin_read(bytes) else { return };
        if read.first.index <= self.borrowing.through {
            self.ask_lender(read.first);
            self.flush(out);
        } else {
            (out.read, self.read_since) = (Some(read), Some(self.now));
        }
    }

    /// Whether it can apply nothing, because its disk has long owed it a read. If it led, it would
    /// commit and never answer, so no follower could tell that it was stalled.
    pub(super) fn is_read_stuck(&self) -> bool {
        self.read_since.is_some_and(|since| self.now >= since + COMMIT_STALL)
            && self.node.log().missing_after(self.applied).is_some()
    }

    fn read_bytes(&self) -> usize {
        let Self { limits, .. } = self;
        let chunk = limits.append_bytes * APPENDS_PER_CHUNK;
        chunk.min(limits.log_only_bytes / READS_PER_LOG).max(limits.replay_bytes)
    }
}
