//! What must never happen, judged from outside.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use tollgate_consensus::{Entry, Position};

/// A state machine that remembers everything: a running hash of the entries applied.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct State {
    pub position: Position,
    pub hash: u64,
}

impl State {
    pub fn apply(&mut self, entry: &Entry) {
        assert_eq!(entry.position.index, self.position.index + 1, "an entry is out of order");
        let mut hasher = DefaultHasher::new();
        (self.hash, entry.position, &entry.data).hash(&mut hasher);
        *self = Self { position: entry.position, hash: hasher.finish() };
    }
}

#[derive(Default)]
pub struct Oracle {
    /// The state after each index, as the first replica to apply it had it.
    history: BTreeMap<u64, State>,
    pub leaders: BTreeMap<u64, u64>,
    pub read_indexes: u64,
    /// The highest index that a leader has committed. A replay of a lost history does not raise it.
    pub leaders_commit: u64,
    /// A majority has been cloned, so that two leaders can each prove that they are the only one.
    pub has_two_majorities: bool,
}

impl Oracle {
    /// The highest index that anyone has applied, and so may have told a client of.
    pub fn committed(&self) -> u64 {
        self.history.last_key_value().map_or(0, |(index, _)| *index)
    }

    pub fn applied(&mut self, state: State) {
        let first = *self.history.entry(state.position.index).or_insert(state);
        assert_eq!(first, state, "two replicas applied different entries");
    }

    pub fn leads(&mut self, term: u64, incarnation: u64, last_index: u64) {
        if self.leaders.last_key_value().is_none_or(|(newest, _)| term > *newest) {
            assert!(last_index > self.committed(), "the leader of term {term} lacks a commit");
        }
        let first = *self.leaders.entry(term).or_insert(incarnation);
        assert_eq!(first, incarnation, "term {term} has two leaders");
    }
}
