//! How a replica that is far behind counts toward commits before it has caught up.
//!
//! Fetching a snapshot takes as long as the state is large, and a shard that needs the replica for
//! its majority must not wait for that. So the replica **skips**: it gives up its log, and goes on
//! from a recent entry of the leader's. It is then **log-only**. It syncs and acknowledges entries
//! and it votes, but it applies nothing until it has installed a snapshot from the entry that it
//! skipped to, or a later one. Since it keeps the log meanwhile, that one snapshot is enough.
//!
//! A replica that is not log-only is **complete**. One rule keeps every commit on a majority of
//! disks: a replica skips only to the **complete index**, which is the highest index that a majority
//! has synced while complete. Take the highest entry that any replica has skipped to. A majority
//! holds it with all that came before, and none of them has a reason to skip below it. Every later
//! commit is in the logs of a majority, as always in Raft. So any majority has a complete replica
//! that can take the rest from the longest log, and that can supply every log-only replica.
//!
//! An empty or old disk has lost its copy of the history. It skips like any other, and what it then
//! syncs counts. But it remains a bad disk, and has no vote, until it is complete (see `rejoin`).
//!
//! A log-only replica never stands for election. If it has the longest log, a complete replica
//! copies that first (see `log_fetch`).
//!
//! No replica trims its log beyond the complete index, so a leader can offer each follower either
//! the log or a skip. That holds on disk too, also behind a snapshot that was fetched. A leader that
//! never had the entries before such a snapshot asks its peers for them (see `backfill`).
//!
//! What does not fit in memory is [evicted](crate::evicted). The whole is bounded, because a commit
//! beyond the complete index needs a log-only replica, which takes no more entries once it has evicted
//! [`Limits::evicted_entries`](crate::Limits::evicted_entries) and its memory is full too.

use std::time::Instant;

use super::Consensus;
use super::receive::APPENDS_PER_CHUNK;
use crate::message::{Append, Body, Holding, LogChunk};
use crate::outbox::After;
use crate::{Position, Seat};

#[derive(Default)]
pub(super) struct Skipping {
    /// The complete index, as far as we know. It is never beyond our own commit index.
    complete: u64,
    /// The caller has compared its state with the leader's since the log last failed to connect.
    is_allowed: bool,
    /// Since when commits have been beyond the complete index, with no rise in it.
    stalled_since: Option<Instant>,
}

impl Skipping {
    pub fn complete(&self) -> u64 {
        self.complete
    }

    pub fn raise(&mut self, complete: u64) {
        if complete > self.complete {
            (self.complete, self.stalled_since) = (complete, None);
        }
    }

    pub fn note_commit(&mut self, now: Instant, commit: u64) {
        self.stalled_since = self.stalled_since.or((commit > self.complete).then_some(now));
    }
}

impl Consensus {
    /// Whether this replica has skipped entries, and has no snapshot yet that stands in for them.
    pub fn is_log_only(&self) -> bool {
        self.applied < self.node.log().base().index
    }

    /// Whether it is log-only and has reached its limit, so that the leader sends it no more entries.
    pub fn is_log_full(&self) -> bool {
        self.is_log_only()
            && self.node.log().bytes() >= self.limits.log_only_bytes
            && !planted::bug("log-only-without-limit")
    }

    /// Whether the shard has for some time been committing only with the help of a log-only replica.
    pub fn is_complete_index_stalled(&self) -> bool {
        let timeout = self.config.election_timeout;
        self.skipping.stalled_since.is_some_and(|since| self.now >= since + timeout)
    }

    /// Whether the shard is waiting for this replica to get a snapshot, or soon will be.
    pub fn is_snapshot_needed(&self) -> bool {
        self.is_log_only()
            && (self.is_complete_index_stalled() || self.election.is_leaderless(self.now))
    }

    /// The lowest index of a snapshot that would let this replica apply more.
    pub fn least_useful_snapshot(&self) -> u64 {
        self.node.log().base().index.max(self.applied + 1)
    }

    /// Answers [`Output::need_snapshot`](super::Output::need_snapshot): nothing that the caller has
    /// applied contradicts the leader, so the log holds nothing that the shard has lost.
    pub fn allow_skip(&mut self) {
        self.skipping.is_allowed = true;
    }

    /// Whether the caller may now save its own snapshot, and so drop the log before it. Ask again
    /// after each poll.
    ///
    /// After a restart the log begins at the snapshot, and we may have to offer a skip to it. So the
    /// disk must first show that the complete index has reached it. It must have the lineage too, by
    /// which a restart [knows the snapshot](crate::Recovered::disowns_snapshot).
    pub fn release_snapshot(&mut self, snapshot: Position) -> bool {
        self.unsettle();
        self.node.writer.want_complete(snapshot.index);
        let has_lineage = self.node.writer.want_lineage(snapshot.term);
        has_lineage && snapshot.index <= self.node.writer.synced_complete()
    }

    /// Whether the caller may now save a peer's snapshot. Ask again after each poll.
    ///
    /// The disk must first have the lineage that leads to it. Otherwise a restart could not tell which
    /// of its peers' commits the snapshot includes, and might lead them with another history.
    pub fn release_fetched_snapshot(&mut self, snapshot: Position) -> bool {
        self.unsettle();
        let is_unknown = self.node.lineage.latest_term() < snapshot.term;
        self.fetched = is_unknown.then_some(snapshot);
        if is_unknown {
            self.config.peers().for_each(|seat| self.hail(seat));
        }
        self.node.writer.want_lineage(snapshot.term)
    }

    /// Brings the complete index up to the durable snapshot, which may be a peer's, as soon as it can.
    pub(super) fn note_snapshot(&mut self) {
        self.node.writer.want_complete(self.snapshot);
        // The donor is complete that far, and now so are we.
        if self.config.majority() <= 2 {
            self.raise_complete_index(self.snapshot);
        }
    }

    pub(super) fn holding(&self) -> Holding {
        if self.is_log_full() {
            Holding::LogOnlyAndFull(self.node.log().base())
        } else if self.is_log_only() {
            Holding::LogOnly
        } else {
            Holding::Complete
        }
    }

    /// Says whether our log connects with the leader's, after a skip if it takes one.
    pub(super) fn connect_log(&mut self, append: &Append) -> bool {
        let is_allowed = std::mem::take(&mut self.skipping.is_allowed);
        if !append.oldest || self.node.holds(append.previous) {
            return true;
        }
        let target = append.complete.filter(|it| is_allowed && it.index >= append.previous.index);
        let Some(target) = target else { return false };
        self.step_down();
        self.node.skip(target);
        true
    }

    /// Answers a leader whose log begins at `end`, and that wants what lies between `after` and there.
    /// The answer's anchor is the earliest position that covers all it says, and that both logs may hold.
    pub(super) fn serve_backfill(&mut self, from: Seat, after: Position, end: Position) {
        let (log, complete) = (self.node.log(), self.skipping.complete);
        let start = after.index.max(complete).max(log.base().index);
        let Some((previous, last)) = log.position(start).zip(log.position(start.max(end.index)))
        else {
            return;
        };
        if last.index == end.index && last != end {
            return;
        }
        let must_read = start < end.index && self.node.must_read(from, start);
        self.deferred_fetches[usize::from(from)] = must_read.then_some((after, Some(end)));
        if !must_read {
            let bytes = self.limits.append_bytes * APPENDS_PER_CHUNK;
            let entries = self.node.log().read(start, last.index, bytes).cloned().collect();
            let chunk = LogChunk { after, previous, entries, last, complete };
            self.outbox.send(After::Holders, from, Body::LogChunk(chunk));
        }
    }

    /// Takes a peer's answer to a leader. This is the one place where a leader learns of the past
    /// from a peer, and so where the [invariant](crate::backfill) is enforced.
    pub(super) fn backfill_log(&mut self, from: Seat, chunk: LogChunk) {
        if !self.can_continue(chunk.last) {
            return;
        }
        let (complete, base) = (chunk.complete.min(chunk.last.index), self.node.log().base());
        if let Some(position) = self.node.log().position(complete) {
            self.node.learn_commit(position);
        }
        self.raise_complete_index(complete);
        self.take_loan(from, &chunk);
        let leadership = self.role.leadership_mut().filter(|_| self.skipping.complete < base.index);
        let Some(backfill) = leadership.map(|it| &mut it.backfill) else { return };
        backfill.memory_bytes = self.limits.backfill_bytes;
        if let Some(prefix) = backfill.accept(from, chunk, base) {
            if let Some(last) = prefix.evicted.last() {
                self.borrowing.begin(from, last.index);
            }
            self.node.prepend(prefix);
        }
    }

    pub(super) fn raise_complete_index(&mut self, index: u64) {
        self.skipping.raise(index.min(self.node.commit()));
    }

    /// Takes the leader's word for the complete index, once its entries are in our log.
    pub(super) fn follow_complete_index(&mut self, complete: Position) {
        self.raise_complete_index(complete.index);

        // Each skip may make a snapshot useless that is on its way, so skips are few and long. The
        // other half of the limit is room for a time in which the complete index stands still.
        let (log, complete) = (self.node.log(), self.skipping.complete);
        let is_half_full =
            log.bytes() >= self.limits.log_only_bytes / 2 || log.evicted.last().is_some();
        let frees_half = complete > log.base().index.midpoint(log.last().index);
        if self.is_log_only() && is_half_full && frees_half {
            let target = log.position(complete).expect("it is committed, and beyond the base");
            self.node.skip(target);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Disk, Entry, Output, Record, Recovered, Standing};

    /// The peer shares our snapshot, and was cut off while the shard lost what came after that.
    #[test]
    fn a_backfill_takes_no_word_for_the_complete_index_beyond_the_position_that_it_has_named() {
        let at = |index| Position { term: 1, index, nonce: 7 };
        let mut recovered = Recovered::new(Disk::Intact, at(5));
        let entry = |index| Record::Entry(Entry { position: at(index), data: [][..].into() });
        (6..=9).map(entry).chain([Record::Commit(9)]).for_each(|it| recovered.replay(it));
        let mut consensus = Consensus::new(Config::new(0, 5), recovered, 1, Instant::now());
        let last = Position { nonce: 8, ..at(8) };
        let chunk = LogChunk { after: at(1), previous: last, entries: vec![], last, complete: 8 };
        consensus.backfill_log(1, chunk);
        assert_eq!((consensus.commit_index(), consensus.skipping.complete()), (9, 0));

        // It does take the word of a peer that has its own history, as far as the anchor and no further.
        for index in [5, 8] {
            let last = at(index);
            let chunk =
                LogChunk { after: at(1), previous: last, entries: vec![], last, complete: 8 };
            consensus.backfill_log(2, chunk);
            assert_eq!((consensus.commit_index(), consensus.skipping.complete()), (9, index));
        }
    }

    /// A log that has parted answers first, and again in the middle of the copy.
    #[test]
    fn a_copy_is_whole_although_a_log_that_has_parted_answers_too() {
        let at = |(index, term)| Position { term, index, nonce: term };
        let entry = |place| Entry { position: at(place), data: [][..].into() };
        let (base, parted) = (at((4, 3)), at((4, 2)));
        let recovered = Recovered::new(Disk::Intact, base);
        let mut leader = Consensus::new(Config::new(0, 5), recovered, 1, Instant::now());
        leader.node.become_candidate();
        leader.node.win();
        leader.track_leadership();
        let mut answer = |previous, terms: &[u64], last| {
            let previous = at(previous);
            let entries = (previous.index + 1..).zip(terms.iter().copied()).map(entry).collect();
            let chunk = LogChunk { after: previous, previous, entries, last, complete: 0 };
            leader.backfill_log(1, chunk);
        };
        answer((1, 1), &[2], parted);
        answer((1, 1), &[1], base);
        answer((2, 1), &[2], parted);
        answer((2, 1), &[3, 3], base);
        let copy = Vec::from_iter((1..=4).map(|index| leader.node.log().position(index)));
        assert_eq!(copy, [(1, 1), (2, 1), (3, 3), (4, 3)].map(|it| Some(at(it))));
    }

    /// The histories part before our snapshot. The peer's log begins beyond that, and it has no lineage.
    #[test]
    fn nor_does_it_take_the_word_of_a_peer_that_cannot_tell_whether_it_holds_that_position() {
        let now = Instant::now();
        let start = |seat, snapshot, complete| {
            let mut recovered = Recovered::new(Disk::Intact, snapshot);
            recovered.replay(Record::Standing(Standing { complete, ..Standing::default() }.into()));
            Consensus::new(Config::new(seat, 5), recovered, 1, now)
        };
        let ours = Position { term: 2, index: 5, nonce: 7 };
        let mut leader = start(0, ours, 1);
        let mut peer = start(1, Position { term: 3, index: 9, nonce: 8 }, 9);
        peer.serve_backfill(0, Position { index: 1, ..ours }, ours);
        let mut out = Output::default();
        peer.poll(now, &mut out);
        let answer = out.messages.into_iter().find_map(|(_, message)| match message.body {
            Body::LogChunk(chunk) => Some(chunk),
            _ => None,
        });
        leader.backfill_log(1, answer.expect("it cannot tell"));
        assert_eq!(leader.skipping.complete(), 1);
    }
}
