//! The `raft` crate behind our own types: it grants votes, matches logs and commits.
//!
//! It is never ticked, because its timers count calls and draw on a global generator. New entries
//! move out of its unstable buffer at once, into the [`Log`] and the [`Writer`], so the log in
//! memory is always whole and `raft` learns of durability only through [`Node::handle_synced`].
//!
//! `raft` knows an entry by its term and index alone. So before it is shown a peer's entries, any of
//! ours that differ from them only in the nonce are dropped.

use std::ops::RangeInclusive;

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Progress, ProgressState, Raft, StateRole};

use crate::evicted::Evicted;
use crate::lineage::Lineage;
use crate::log::{Log, to_raft};
use crate::message::{Append, LogChunk, Outcome, Vote, VoteRequest};
use crate::writer::Writer;
use crate::{Config, Entry, Limits, Position, Recovered, Seat};

pub(crate) struct Node {
    raft: Raft<Log>,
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

/// `raft` takes the log's base to be durable, which after a skip it is not yet.
#[derive(Clone, Copy)]
struct UnsyncedSkip {
    write: u64,
    /// All that the disk is sure to hold until that write is synced.
    reached: Position,
}

/// `raft` keeps 0 for "nobody".
fn id(seat: Seat) -> u64 {
    u64::from(seat) + 1
}

fn seat(id: u64) -> Option<Seat> {
    id.checked_sub(1).map(|seat| seat as Seat)
}

fn message(kind: MessageType, from: Seat, term: u64) -> eraftpb::Message {
    eraftpb::Message { msg_type: kind, from: id(from), term, ..Default::default() }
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
        let (mut log, commit) = recovered.into_log().unwrap_or_else(|| {
            writer.reset(base);
            prefix = None;
            (Log::new(base), 0)
        });
        // `batch_append` must stay off: under loss it commits different entries at one index.
        let settings =
            raft::Config { skip_bcast_commit: true, ..raft::Config::new(id(config.seat)) };
        log.seats = config.seats;
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&settings, log, &logger).expect("the settings are constant");
        raft.term = term;
        raft.vote = vote.map_or(raft::INVALID_ID, id);
        raft.raft_log.commit_to(commit);
        let mut node = Self {
            raft,
            writer,
            lineage,
            nonce,
            vote_write: 0,
            unsynced_skip: None,
            dropped: Vec::new(),
        };
        node.extend_lineage();
        node.observe(base.term.max(node.log().last().term));
        prefix.into_iter().for_each(|prefix| node.prepend(prefix));
        node
    }

    pub fn log(&self) -> &Log {
        self.raft.store()
    }

    pub fn state(&self) -> StateRole {
        self.raft.state
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn vote(&self) -> Option<Seat> {
        seat(self.raft.vote)
    }

    pub fn leader(&self) -> Option<Seat> {
        seat(self.raft.leader_id)
    }

    pub fn commit(&self) -> u64 {
        self.raft.raft_log.committed
    }

    /// The last position that is on our own disk.
    pub fn synced(&self) -> Position {
        if let Some(skip) = self.unsynced_skip {
            return skip.reached;
        }
        self.log().position(self.raft.raft_log.persisted).expect("only synced entries are dropped")
    }

    /// The last position that is both committed and on our own disk.
    pub fn reached(&self) -> Position {
        if let Some(skip) = self.unsynced_skip {
            return skip.reached;
        }
        let index = self.commit().min(self.raft.raft_log.persisted);
        self.log().position(index).expect("only synced, committed entries are dropped")
    }

    pub fn progress(&self, seat: Seat) -> &Progress {
        self.raft.prs().get(id(seat)).expect("every seat is a voter")
    }

    pub fn progress_mut(&mut self, seat: Seat) -> &mut Progress {
        self.raft.mut_prs().get_mut(id(seat)).expect("every seat is a voter")
    }

    /// Counts nothing that `seat` has acknowledged so far, and looks for its log's end afresh.
    pub fn reset_progress(&mut self, seat: Seat) {
        *self.progress_mut(seat) = Progress::new(self.log().last().index.max(1), 1);
    }

    /// Moves on to `term`, if it is newer.
    pub fn observe(&mut self, term: u64) {
        if term > self.term() {
            self.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// Moves on to `term` as one who may already have voted in it, for nobody knows whom.
    pub fn spend_vote(&mut self, term: u64) {
        self.observe(term);
        self.raft.vote = self.raft.id;
    }

    /// Stops leading or standing.
    pub fn step_down(&mut self) {
        if self.state() != StateRole::Follower {
            self.raft.become_follower(self.term(), raft::INVALID_ID);
        }
    }

    pub fn follow(&mut self, term: u64, leader: Seat) {
        if (self.term(), self.leader()) != (term, Some(leader)) {
            self.raft.become_follower(term, id(leader));
        }
    }

    pub fn forget_leader(&mut self) {
        self.raft.leader_id = raft::INVALID_ID;
    }

    /// Moves on to the next term, and votes for ourselves.
    pub fn become_candidate(&mut self) {
        self.raft.become_candidate();
        self.write_vote();
    }

    fn write_vote(&mut self) {
        self.writer.restate();
        self.vote_write = self.writer.next();
    }

    pub fn is_vote_synced(&self) -> bool {
        self.writer.synced() >= self.vote_write
    }

    pub fn is_log_synced(&self) -> bool {
        self.synced() == self.log().last()
    }

    /// A majority has voted for us. The log must be synced: `raft` panics otherwise.
    pub fn win(&mut self) {
        self.raft.become_leader();
        self.take_entries(&[]);
    }

    /// Gives no answer to a request from an earlier term.
    pub fn handle_vote_request(&mut self, from: Seat, request: VoteRequest) -> Option<Vote> {
        let before = (self.term(), self.vote());
        self.step(eraftpb::Message {
            log_term: request.last.term,
            index: request.last.index,
            ..message(MessageType::MsgRequestVote, from, request.term)
        });
        let answer = self.raft.msgs.pop()?;
        if !answer.reject && before != (self.term(), self.vote()) {
            self.write_vote();
        }
        Some(Vote { term: answer.term, granted: !answer.reject })
    }

    /// Whether the log holds `position`, or a snapshot has covered it for all that the lineage shows.
    pub fn holds(&self, position: Position) -> bool {
        let base = self.log().base();
        (position.index < base.index
            && position.may_precede(base)
            && !self.lineage.excludes(position))
            || self.log().position(position.index) == Some(position)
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
        let (previous, last) = (append.previous, self.log().last());
        if previous.index > 0 && previous.term == 0 && !self.holds(previous) {
            // `raft` takes term 0 to match any entry that it lacks, or that we are about to drop.
            return Outcome::Refused { index: previous.index, hint: last };
        }
        if append.entries.is_empty() && previous == last {
            // The usual heartbeat, from which there is only the commit index to learn.
            self.raft.raft_log.commit_to(append.commit.min(last.index));
            return Outcome::Synced(last.index);
        }
        // `raft` may answer with our commit index, on trust that the leader has all that. If it has
        // not, that would count us towards a majority for entries that we have never seen.
        let vouched = append.commit.max(previous.index + append.entries.len() as u64);
        self.drop_namesakes(previous, &append.entries);
        self.step(eraftpb::Message {
            log_term: previous.term,
            index: previous.index,
            entries: append.entries.iter().cloned().map(to_raft).collect(),
            commit: append.commit,
            ..message(MessageType::MsgAppend, from, append.term)
        });
        self.take_entries(&append.entries);
        let answer = self.raft.msgs.pop().expect("a follower answers every append");
        let hint = Position { term: answer.log_term, index: answer.reject_hint, nonce: 0 };
        match answer.reject {
            true => Outcome::Refused { index: answer.index, hint },
            false => Outcome::Synced(answer.index.min(vouched)),
        }
    }

    /// If we hold entries of another leader with the same term as one of these, drops them and all
    /// that follows, as Raft does with any uncommitted entries that conflict.
    fn drop_namesakes(&mut self, previous: Position, entries: &[Entry]) {
        let is_namesake = |theirs: &Position| {
            let ours = self.log().position(theirs.index);
            ours.is_some_and(|ours| ours.term == theirs.term && ours != *theirs)
        };
        let Some(namesake) = positions(previous, entries).find(is_namesake) else { return };
        let kept = self.log().last_match(namesake).map_or(0, |it| it.index).max(self.commit());
        self.writer.limit_unsynced(kept);
        self.note_dropped(kept, self.log().last().index);
        let log = &mut self.raft.raft_log;
        log.store.truncate(kept);
        log.unstable.offset = kept + 1;
        log.persisted = log.persisted.min(kept);
    }

    /// The entries after `after` and up to `through` are about to leave the log.
    fn note_dropped(&mut self, after: u64, through: u64) {
        let log = self.raft.store();
        let entries = log.read(after.max(log.memory_base().index), through, usize::MAX);
        self.dropped.extend(entries.cloned());
    }

    /// Whether putting `entries` in the log would replace any that it holds.
    pub fn would_replace(&self, entries: &[Entry]) -> bool {
        let differs = |new: Position| self.log().position(new.index).is_some_and(|old| old != new);
        entries.iter().any(|entry| differs(entry.position))
    }

    /// Takes entries from a peer's better log. They must not contradict what is committed.
    pub fn copy_entries(&mut self, chunk: LogChunk) {
        self.observe(chunk.last.term);
        self.drop_namesakes(chunk.previous, &chunk.entries);
        let entries = Vec::from_iter(chunk.entries.iter().cloned().map(to_raft));
        self.raft.raft_log.maybe_append(chunk.previous.index, chunk.previous.term, 0, &entries);
        self.take_entries(&chunk.entries);
    }

    /// Takes a follower's answer in the term that we lead.
    pub fn handle_outcome(&mut self, from: Seat, outcome: Outcome) {
        let progress = self.progress(from);
        let is_old_news = matches!(outcome, Outcome::Synced(index) if index <= progress.matched);
        if is_old_news && progress.state == ProgressState::Replicate {
            return;
        }
        let mut answer = message(MessageType::MsgAppendResponse, from, self.term());
        match outcome {
            Outcome::Synced(index) => answer.index = index,
            Outcome::Refused { index, hint } => {
                (answer.reject, answer.index) = (true, index);
                (answer.log_term, answer.reject_hint) = (hint.term, hint.index.min(index));
            }
        }
        self.step(answer);
        self.raft.msgs.clear();
    }

    pub fn handle_synced(&mut self, number: u64) {
        let index = self.writer.handle_synced(number);
        self.unsynced_skip.take_if(|skip| skip.write <= number);
        if let Some(position) = index.and_then(|index| self.log().position(index)) {
            self.raft.on_persist_entries(position.index, position.term);
            self.raft.msgs.clear();
        }
    }

    pub fn propose(&mut self, data: Bytes) -> Position {
        let accepted = self.raft.append_entry(&mut [eraftpb::Entry { data, ..Default::default() }]);
        assert!(accepted, "no limit is set on uncommitted entries");
        self.take_entries(&[]);
        self.log().last()
    }

    pub fn extend_lineage(&mut self) {
        self.lineage.extend(self.raft.store(), self.raft.raft_log.committed);
    }

    pub fn trim(&mut self, applied: u64, snapshot: u64, limits: &Limits) {
        self.extend_lineage();
        let applied = applied.min(self.reached().index);
        self.raft.mut_store().trim(applied, snapshot, limits);
    }

    /// Takes the oldest entry out of memory, if it is synced and its index is in `range`.
    pub fn evict(&mut self, range: RangeInclusive<u64>) -> Option<Entry> {
        let last = self.synced().index.min(*range.end());
        self.raft.mut_store().evict(*range.start()..=last)
    }

    pub fn evicted(&mut self) -> &mut Evicted {
        &mut self.raft.mut_store().evicted
    }

    /// Whether the entry after `after` has to be read from the disk. If so, that is done for `seat`.
    pub fn must_read(&mut self, seat: Seat, after: u64) -> bool {
        let missing = self.log().missing_after(after);
        missing.map(|first| self.evicted().want(seat, first)).is_some()
    }

    /// Takes back entries that our durable snapshot covers, and that therefore need no write.
    pub fn prepend(&mut self, prefix: Log) {
        self.raft.mut_store().prepend(prefix);
    }

    /// Lets go of such entries again, up to `index`.
    pub fn drop_prefix(&mut self, index: u64) {
        if let Some(last) = self.log().position(index).filter(|it| *it != self.log().base()) {
            self.raft.mut_store().cut(last);
        }
    }

    /// Takes a peer's word that `position` is committed, if it is in our log.
    pub fn learn_commit(&mut self, position: Position) {
        if self.log().position(position.index) == Some(position) {
            self.raft.raft_log.commit_to(position.index);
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
        let log = &mut self.raft.raft_log;
        log.store.cut(to);
        log.persisted = log.persisted.max(to.index);
    }

    /// Goes on from a committed snapshot that is already durable.
    pub fn install(&mut self, snapshot: Position) {
        self.observe(snapshot.term);
        // Entries after a matching one may have been acknowledged, so they must stay.
        if !self.holds(snapshot) {
            self.step_down();
            self.writer.reset(snapshot);
            self.note_dropped(0, self.log().last().index);
            let log = &mut self.raft.raft_log;
            log.store.reset(snapshot);
            log.unstable.offset = snapshot.index + 1;
            (log.persisted, log.committed) = (snapshot.index, snapshot.index);
        }
        self.raft.raft_log.commit_to(snapshot.index);
    }

    fn step(&mut self, message: eraftpb::Message) {
        self.raft.step(message).expect("only proposals are ever refused");
    }

    /// Takes the entries that `raft` has added, which are either among those `received` or our own.
    fn take_entries(&mut self, received: &[Entry]) {
        let added = &self.raft.raft_log.unstable.entries;
        let Some((first, last)) = added.first().zip(added.last()) else { return };
        let (index, term) = (last.index, last.term);
        self.note_dropped(first.index - 1, self.log().last().index);
        let log = &mut self.raft.raft_log;
        for entry in &log.unstable.entries {
            let place = received.first().map(|first| (entry.index - first.position.index) as usize);
            let nonce = place.map_or(self.nonce, |place| received[place].position.nonce);
            let position = Position { term: entry.term, index: entry.index, nonce };
            let entry = Entry { position, data: entry.data.clone() };
            log.store.put(entry.clone());
            self.writer.put(entry);
        }
        log.stable_entries(index, term);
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
