//! The rules of Raft: who gets a vote, which entries match, and what is committed.
//!
//! It has no timers and sends nothing. New entries go at once into the [`Log`] and the [`Writer`], so
//! the log in memory is always whole, and counts as durable only through [`Node::handle_synced`].
//!
//! Raft knows an entry by its term and index alone. So before a peer's entries are matched, any of
//! ours that differ from them only in the nonce are dropped.

use std::ops::RangeInclusive;

use bytes::Bytes;

use crate::entry::BySeat;
use crate::evicted::Evicted;
use crate::lineage::Lineage;
use crate::log::Log;
use crate::message::{Append, LogChunk, Outcome, Vote, VoteRequest};
use crate::progress::Progress;
use crate::writer::Writer;
use crate::{Config, Entry, Limits, Position, Recovered, Seat};

/// It is below the Unix time in seconds, which bounds the terms that a disk may have forgotten.
const RESTORED_SKIP_MAX: u64 = 1 << 30;

pub(crate) struct Node {
    seat: Seat,
    seats: u8,
    state: State,
    term: u64,
    vote: Option<Seat>,
    leader: Option<Seat>,
    log: Log,
    commit: u64,
    /// The last entry that is on our own disk, but for an [`UnsyncedSkip`].
    synced: u64,
    /// Each follower's, while we lead.
    progress: BySeat<Progress>,
    pub writer: Writer,
    pub lineage: Lineage,
    /// For the entries that we propose. One process never leads twice in a term.
    nonce: u64,
    /// The write that holds our latest vote.
    vote_write: u64,
    unsynced_skip: Option<UnsyncedSkip>,
    /// The entries in memory that have been replaced, skipped or only relayed since the last poll.
    pub dropped: Vec<Entry>,
}

/// Our part in the present term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Follower,
    Candidate,
    Leader,
}

/// The log's base is durable, except just after a skip.
#[derive(Clone, Copy)]
struct UnsyncedSkip {
    write: u64,
    /// All that the disk is sure to hold until that write is synced.
    reached: Position,
}

fn positions(previous: Position, entries: &[Entry]) -> impl Iterator<Item = Position> {
    std::iter::once(previous).chain(entries.iter().map(|entry| entry.position))
}

impl Node {
    pub fn new(config: &Config, mut recovered: Recovered, nonce: u64) -> Self {
        let base = recovered.start();
        let (term, vote) = recovered.standing.as_ref().map_or((0, None), |s| (s.term, s.vote));
        let lineage = recovered.standing.as_ref().map(|it| it.lineage.clone()).unwrap_or_default();
        let mut writer = Writer::new(recovered.standing.as_ref());
        let mut prefix = recovered.take_prefix();
        let (log, commit) = recovered.into_log().unwrap_or_else(|| {
            writer.reset(base);
            prefix = None;
            (Log::new(base), 0)
        });
        let mut node = Self {
            seat: config.seat,
            seats: config.seats,
            state: State::Follower,
            term,
            vote,
            leader: None,
            commit: log.base().index,
            synced: log.last().index,
            log,
            progress: BySeat::default(),
            writer,
            lineage,
            nonce,
            vote_write: 0,
            unsynced_skip: None,
            dropped: Vec::new(),
        };
        node.commit_to(commit);
        node.extend_lineage();
        node.observe(base.term.max(node.log().last().term));
        prefix.into_iter().for_each(|prefix| node.prepend(prefix));
        node
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    pub fn state(&self) -> State {
        self.state
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn vote(&self) -> Option<Seat> {
        self.vote
    }

    pub fn leader(&self) -> Option<Seat> {
        self.leader
    }

    pub fn commit(&self) -> u64 {
        self.commit
    }

    /// The last position that is on our own disk.
    pub fn synced(&self) -> Position {
        if let Some(skip) = self.unsynced_skip {
            return skip.reached;
        }
        self.log.position(self.synced).expect("only synced entries are dropped")
    }

    /// The last position that is both committed and on our own disk.
    pub fn reached(&self) -> Position {
        if let Some(skip) = self.unsynced_skip {
            return skip.reached;
        }
        let index = self.commit().min(self.synced);
        self.log.position(index).expect("only synced, committed entries are dropped")
    }

    pub fn progress(&self, seat: Seat) -> &Progress {
        &self.progress[usize::from(seat)]
    }

    pub fn progress_mut(&mut self, seat: Seat) -> &mut Progress {
        &mut self.progress[usize::from(seat)]
    }

    /// Counts nothing that `seat` has acknowledged so far, and looks for its log's end afresh.
    pub fn reset_progress(&mut self, seat: Seat) {
        *self.progress_mut(seat) = Progress::new(self.log.last().index.max(1));
    }

    /// Moves on to `term`, if it is newer.
    pub fn observe(&mut self, term: u64) {
        if term > self.term() {
            self.enter(term, State::Follower, None);
        }
    }

    /// Skips a random number of terms if the log is as a restore left it. Clusters that are restored from one
    /// backup begin alike, and their terms are all that tells their tickets apart.
    pub fn leave_restored_term(&mut self) {
        let Position { term, nonce, .. } = self.log.last();
        if term > 0 && term as u32 == 0 && nonce == 0 {
            self.observe(term + self.nonce % RESTORED_SKIP_MAX);
        }
    }

    /// Moves on to `term` as one who may already have voted in it, for nobody knows whom.
    pub fn spend_vote(&mut self, term: u64) {
        self.observe(term);
        self.vote = Some(self.seat);
    }

    /// Stops leading or standing.
    pub fn step_down(&mut self) {
        if self.state() != State::Follower {
            self.enter(self.term, State::Follower, None);
        }
    }

    pub fn follow(&mut self, term: u64, leader: Seat) {
        if (self.term(), self.leader()) != (term, Some(leader)) {
            self.enter(term, State::Follower, Some(leader));
        }
    }

    pub fn forget_leader(&mut self) {
        self.leader = None;
    }

    /// Moves on to the next term, and votes for ourselves.
    pub fn become_candidate(&mut self) {
        assert_ne!(self.state, State::Leader, "a leader steps down before it stands");
        self.enter(self.term + 1, State::Candidate, None);
        self.vote = Some(self.seat);
        self.write_vote();
    }

    fn enter(&mut self, term: u64, state: State, leader: Option<Seat>) {
        self.vote.take_if(|_| term != self.term);
        (self.term, self.state, self.leader) = (term, state, leader);
        self.progress.fill(Progress::new(self.log.last().index + 1));
    }

    fn write_vote(&mut self) {
        self.writer.restate();
        self.vote_write = self.writer.next();
    }

    pub fn is_vote_synced(&self) -> bool {
        self.writer.synced() >= self.vote_write
    }

    pub fn is_log_synced(&self) -> bool {
        self.synced() == self.log.last()
    }

    /// A majority has voted for us. Earlier terms' entries commit with the empty one that this adds.
    pub fn win(&mut self) {
        assert_eq!(self.state, State::Candidate, "only a candidate can win");
        assert_eq!(self.synced, self.log.last().index, "a winner's log is synced");
        self.enter(self.term, State::Leader, Some(self.seat));
        self.propose(Bytes::new());
    }

    /// Gives no answer to a request from an earlier term.
    pub fn handle_vote_request(&mut self, from: Seat, request: VoteRequest) -> Option<Vote> {
        if request.term < self.term {
            return None;
        }
        self.observe(request.term);
        let is_free = self.vote.map_or(self.leader.is_none(), |vote| vote == from);
        let rank = |last: Position| (last.term, last.index);
        let granted = is_free && rank(request.last) >= rank(self.log.last());
        if granted && self.vote.replace(from).is_none() {
            self.write_vote();
        }
        Some(Vote { term: self.term, granted })
    }

    /// Whether the log holds `position`, or a snapshot has covered it for all that the lineage shows.
    pub fn holds(&self, position: Position) -> bool {
        let base = self.log.base();
        (position.index < base.index
            && position.may_precede(base)
            && !self.lineage.excludes(position))
            || self.log.position(position.index) == Some(position)
    }

    /// Whether the sender's log differs from ours in an entry that we know to be committed.
    pub fn contradicts(&self, previous: Position, entries: &[Entry]) -> bool {
        positions(previous, entries)
            .take_while(|position| position.index <= self.commit())
            .any(|position| !self.holds(position))
    }

    /// Whether no log could hold both `committed` and all that we know to be committed.
    pub fn contradicts_commit(&self, committed: Position) -> bool {
        let ours = self.reached();
        if committed.index <= ours.index {
            !self.holds(committed)
        } else {
            !ours.may_precede(committed)
        }
    }

    /// Takes entries from the leader that we follow. `Synced` is true only after the next write.
    pub fn handle_append(&mut self, from: Seat, append: Append) -> Outcome {
        debug_assert_eq!((self.term, self.leader), (append.term, Some(from)));
        let (previous, last) = (append.previous, self.log.last());
        if previous.index > 0 && previous.term == 0 && !self.holds(previous) {
            // No leader has such an entry, so none of ours may be dropped for what follows it.
            return Outcome::Refused { index: previous.index, hint: last };
        }
        let end = previous.index + append.entries.len() as u64;
        self.drop_namesakes(previous, &append.entries);
        if previous.index < self.commit {
            // To answer with our commit index would count us towards a majority for entries that the
            // leader may lack, if it is of another history.
            return Outcome::Synced(self.commit.min(append.commit.max(end)));
        }
        if !self.take_entries(previous, append.entries) {
            let hint = self.log.last_up_to(previous);
            return Outcome::Refused { index: previous.index, hint };
        }
        self.commit_to(append.commit.min(end));
        Outcome::Synced(end)
    }

    /// Puts `entries` after `previous`, in place of any that conflict. Returns false if we lack that.
    fn take_entries(&mut self, previous: Position, entries: Vec<Entry>) -> bool {
        let has =
            |it: Position| self.log.position(it.index).is_some_and(|ours| ours.term == it.term);
        if !has(previous) {
            return false;
        }
        let Some(first) = entries.iter().position(|entry| !has(entry.position)) else {
            return true;
        };
        let kept = entries[first].position.index - 1;
        assert!(kept >= self.commit, "entry {} conflicts with a committed one", kept + 1);
        self.note_dropped(kept, self.log.last().index);
        self.synced = self.synced.min(kept);
        entries.into_iter().skip(first).for_each(|entry| self.put(entry));
        true
    }

    fn put(&mut self, entry: Entry) {
        self.log.put(entry.clone());
        self.writer.put(entry);
    }

    fn commit_to(&mut self, index: u64) {
        assert!(index <= self.log.last().index, "commit {index} is beyond the log");
        self.commit = self.commit.max(index);
    }

    /// If we hold entries of another leader with the same term as one of these, drops them and all
    /// that follows, as Raft does with any uncommitted entries that conflict.
    fn drop_namesakes(&mut self, previous: Position, entries: &[Entry]) {
        let is_namesake = |theirs: &Position| {
            let ours = self.log.position(theirs.index);
            ours.is_some_and(|ours| ours.term == theirs.term && ours != *theirs)
        };
        let Some(namesake) = positions(previous, entries).find(is_namesake) else { return };
        let kept = self.log.last_match(namesake).map_or(0, |it| it.index).max(self.commit());
        self.writer.limit_unsynced(kept);
        self.note_dropped(kept, self.log.last().index);
        self.log.truncate(kept);
        self.synced = self.synced.min(kept);
    }

    /// The entries after `after` and up to `through` are about to leave the log.
    fn note_dropped(&mut self, after: u64, through: u64) {
        let entries = self.log.read(after.max(self.log.memory_base().index), through, usize::MAX);
        self.dropped.extend(entries.cloned());
    }

    /// Whether putting `entries` in the log would replace any that it holds.
    pub fn would_replace(&self, entries: &[Entry]) -> bool {
        let differs = |new: Position| self.log.position(new.index).is_some_and(|old| old != new);
        entries.iter().any(|entry| differs(entry.position))
    }

    /// Takes entries from a peer's better log. They must not contradict what is committed.
    pub fn copy_entries(&mut self, chunk: LogChunk) {
        self.observe(chunk.last.term);
        self.drop_namesakes(chunk.previous, &chunk.entries);
        self.take_entries(chunk.previous, chunk.entries);
    }

    /// Takes a follower's answer in the term that we lead.
    pub fn handle_outcome(&mut self, from: Seat, outcome: Outcome) {
        match outcome {
            Outcome::Synced(index) => {
                if self.progress_mut(from).note_synced(index) {
                    self.count_copies();
                }
            }
            Outcome::Refused { index, hint } => {
                // Term 0 says that the follower has let go of the entry there.
                let bound = Position { index: hint.index.min(index), ..hint };
                let hint = if hint.term > 0 { self.log.last_up_to(bound) } else { bound };
                self.progress_mut(from).note_refused(index, hint.index);
            }
        }
    }

    pub fn handle_synced(&mut self, number: u64) {
        let index = self.writer.handle_synced(number);
        self.unsynced_skip.take_if(|skip| skip.write <= number);
        let unsynced = self.synced + 1..=self.log.last().index;
        let Some(index) = index.filter(|index| unsynced.contains(index)) else { return };
        self.synced = index;
        if self.state == State::Leader {
            self.count_copies();
        }
    }

    /// Commits what a majority has synced, if it ends in our own term. An earlier term's entry can
    /// still be replaced although a majority holds it.
    fn count_copies(&mut self) {
        let mut synced = self.progress.map(|it| it.matched);
        synced[usize::from(self.seat)] = self.synced;
        let synced = &mut synced[..usize::from(self.seats)];
        synced.sort_unstable();
        let index = synced[(synced.len() - 1) / 2];
        if index > self.commit && self.log.position(index).is_some_and(|it| it.term == self.term) {
            self.commit = index;
        }
    }

    pub fn propose(&mut self, data: Bytes) -> Position {
        let index = self.log.last().index + 1;
        let position = Position { term: self.term, index, nonce: self.nonce };
        self.put(Entry { position, data });
        position
    }

    pub fn extend_lineage(&mut self) {
        self.lineage.extend(&self.log, self.commit);
    }

    pub fn trim(&mut self, applied: u64, snapshot: u64, limits: &Limits) {
        self.extend_lineage();
        let applied = applied.min(self.reached().index);
        self.log.trim(applied, snapshot, limits);
    }

    /// Takes the oldest entry out of memory, if it is synced and its index is in `range`.
    pub fn evict(&mut self, range: RangeInclusive<u64>) -> Option<Entry> {
        let last = self.synced().index.min(*range.end());
        self.log.evict(*range.start()..=last)
    }

    pub fn evicted(&mut self) -> &mut Evicted {
        &mut self.log.evicted
    }

    /// Whether the entry after `after` has to be read from the disk. If so, that is done for `seat`.
    pub fn must_read(&mut self, seat: Seat, after: u64) -> bool {
        let missing = self.log.missing_after(after);
        missing.map(|first| self.evicted().want(seat, first)).is_some()
    }

    /// Takes back entries that our durable snapshot covers, and that therefore need no write.
    pub fn prepend(&mut self, prefix: Log) {
        self.log.prepend(prefix);
    }

    /// Lets go of such entries again, up to `index`.
    pub fn drop_prefix(&mut self, index: u64) {
        if let Some(last) = self.log.position(index).filter(|it| *it != self.log.base()) {
            self.log.cut(last);
        }
    }

    /// Takes a peer's word that `position` is committed, if it is in our log.
    pub fn learn_commit(&mut self, position: Position) {
        if self.log.position(position.index) == Some(position) {
            self.commit_to(position.index);
        }
    }

    /// Gives up the log through a committed entry beyond its base, with no snapshot to stand in.
    pub fn skip(&mut self, to: Position) {
        self.writer.skip(to);
        self.unsynced_skip =
            Some(UnsyncedSkip { write: self.writer.next(), reached: self.reached() });
        self.install(to);
        self.extend_lineage();
        self.note_dropped(0, to.index);
        self.log.cut(to);
        self.synced = self.synced.max(to.index);
    }

    /// Goes on from a committed snapshot that is already durable.
    pub fn install(&mut self, snapshot: Position) {
        self.observe(snapshot.term);
        // Entries after a matching one may have been acknowledged, so they must stay.
        if !self.holds(snapshot) {
            self.step_down();
            self.writer.reset(snapshot);
            self.note_dropped(0, self.log.last().index);
            self.log.reset(snapshot);
            (self.synced, self.commit) = (snapshot.index, snapshot.index);
        }
        self.commit_to(snapshot.index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Disk;
    use crate::message::Ballot;

    #[test]
    fn a_spent_vote_is_refused_in_its_term_and_no_other() {
        let last = Position::default();
        let mut node = Node::new(&Config::new(0, 3), Recovered::new(Disk::Lost, last), 0);
        node.spend_vote(7);
        let granted = [7, 8].map(|term| {
            node.handle_vote_request(1, VoteRequest { term, kind: Ballot::Real, last })
                .unwrap()
                .granted
        });
        assert_eq!(granted, [false, true]);
    }

    #[test]
    fn a_copy_replaces_the_entries_that_another_leader_made_in_the_same_term() {
        let start = Position::default();
        let mut node = Node::new(&Config::new(0, 3), Recovered::new(Disk::Founding, start), 0);
        for (nonce, count) in [(7, 2), (8, 3)] {
            let at = |index| Position { term: 1, index, nonce };
            let entry = |index| Entry { position: at(index), data: Bytes::new() };
            let (entries, last) = ((1..=count).map(entry).collect(), at(count));
            node.copy_entries(LogChunk {
                after: start,
                previous: start,
                entries,
                last,
                complete: 0,
            });
            assert!((1..=count).all(|index| node.holds(at(index))));
        }
    }

    /// A peer may have copied them, so what they say of other shards must not be forgotten.
    #[test]
    fn entries_that_are_replaced_or_skipped_are_kept_for_the_caller() {
        let start = Position::default();
        let at = |term, index, nonce| Position { term, index, nonce };
        let copy = |node: &mut Node, previous: Position, last| {
            let entries = vec![Entry { position: last, data: Bytes::new() }];
            node.copy_entries(LogChunk { after: previous, previous, entries, last, complete: 0 });
        };
        let (first, second) = (at(1, 1, 7), at(1, 2, 7));
        let dropped_by = |change: &dyn Fn(&mut Node)| {
            let mut node = Node::new(&Config::new(0, 3), Recovered::new(Disk::Founding, start), 0);
            copy(&mut node, start, first);
            copy(&mut node, first, second);
            change(&mut node);
            Vec::from_iter(node.dropped.iter().map(|entry| entry.position))
        };
        assert_eq!(dropped_by(&|node| copy(node, second, at(2, 3, 8))), []);
        assert_eq!(dropped_by(&|node| copy(node, first, at(2, 2, 8))), [second]);
        assert_eq!(dropped_by(&|node| copy(node, start, at(1, 1, 8))), [first, second]);
        assert_eq!(dropped_by(&|node| node.skip(first)), [first]);
        assert_eq!(dropped_by(&|node| node.skip(at(2, 9, 8))), [first, second]);
    }

    #[test]
    fn an_append_after_an_entry_of_term_zero_is_refused_although_it_has_namesakes() {
        let start = Position::default();
        let mut node = Node::new(&Config::new(0, 3), Recovered::new(Disk::Founding, start), 0);
        let entry = |index, nonce| Entry {
            position: Position { term: 1, index, nonce },
            data: Bytes::new(),
        };
        let append = |previous, entries| Append {
            term: 1,
            round: 0,
            has_read_index: false,
            beat: 0,
            previous,
            oldest: false,
            entries,
            commit: 0,
            complete: None,
            recalls: 0,
            stall: None,
            reconciled_at: None,
            known: None,
            lineage: None,
        };
        node.follow(1, 1);
        node.handle_append(1, append(start, vec![entry(1, 7), entry(2, 7)]));
        let garbled = append(Position { index: 1, ..start }, vec![entry(2, 8)]);
        assert!(matches!(node.handle_append(1, garbled), Outcome::Refused { .. }));
    }

    #[test]
    fn a_prefix_that_gives_index_zero_a_term_does_not_derail_the_search_for_a_match() {
        let at = |index| Position { term: 3, index, nonce: 0 };
        let mut node = Node::new(&Config::new(0, 3), Recovered::new(Disk::Founding, at(1)), 0);
        node.become_candidate();
        node.win();
        let mut prefix = Log::new(at(0));
        prefix.put(Entry { position: at(1), data: Bytes::new() });
        node.prepend(prefix);
        node.handle_outcome(1, Outcome::Refused { index: 1, hint: Position { term: 1, ..at(1) } });
        assert_eq!(node.log().base(), Position::default());
    }
}
