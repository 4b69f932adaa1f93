//! Which leader made each stretch of the committed log, remembered after the log itself has gone.
//!
//! Raft takes it on trust that a snapshot covers whatever a lagging peer has committed. After a disk
//! was wrongly trusted that may be false, because the shard then has two histories. With this list a
//! replica can tell whether a peer's commit belongs to its own, however far back that lies. Couchbase
//! keeps a failover log for the same purpose, and PostgreSQL a timeline history.
//!
//! The list goes back only to the last entry that every seat is known to have seen committed. Two
//! histories agree up to that entry, because each has a good disk that holds it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::log::Log;

/// The first entry of each leader, in order, and with none left out. The list's own first may be a
/// later entry of its leader, and nothing is known of the entries before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Arc<[Position]>);

impl Lineage {
    /// Whether `position` cannot be in a log that has this lineage.
    pub fn excludes(&self, position: Position) -> bool {
        let split = self.0.partition_point(|start| start.index <= position.index);
        let (earlier, later) = self.0.split_at(split);
        match (earlier.last(), later.first()) {
            (Some(start), Some(_)) => !start.has_leader_of(position),
            (Some(latest), None) => !latest.may_precede(position),
            (None, Some(earliest)) => !position.may_precede(*earliest),
            (None, None) => false,
        }
    }

    /// Adds the leaders of the entries in `log` up to `commit`.
    pub fn extend(&mut self, log: &Log, commit: u64) {
        if self.0.last().is_none_or(|latest| latest.term < log.base().term) {
            // The log begins at a snapshot, and we cannot tell who has led before that.
            self.0 = [log.base()].into();
        }
        let latest_term = |lineage: &Self| lineage.0.last().map_or(0, |latest| latest.term);
        while log.position(commit).is_some_and(|it| it.term > latest_term(self)) {
            let Some(start) = log.first_after_term(latest_term(self)) else { return };
            self.0 = self.0.iter().copied().chain([start]).collect();
        }
    }

    /// Takes over a leader's lineage if that is as recent, and keeps the part of ours before it.
    pub fn adopt(&mut self, theirs: &Self) {
        let term = |lineage: &Self| lineage.0.last().map(|latest| latest.term);
        let Some((first, rest)) = theirs.0.split_first().filter(|_| term(theirs) >= term(self))
        else {
            return;
        };
        self.0 = match self.0.iter().position(|start| start.has_leader_of(*first)) {
            Some(shared) => self.0[..=shared].iter().chain(rest).copied().collect(),
            None => theirs.0.clone(),
        };
    }

    /// The term of its latest leader.
    pub fn latest_term(&self) -> u64 {
        self.0.last().map_or(0, |latest| latest.term)
    }

    pub fn has_earlier_leaders(&self) -> bool {
        self.0.len() > 1
    }

    /// Forgets the leaders whose entries all come before `index`.
    pub fn trim(&mut self, index: u64) {
        let begun = self.0.partition_point(|start| start.index <= index);
        if begun > 1 {
            self.0 = self.0[begun - 1..].into();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> Position {
        Position { term, index, nonce: term * 10 }
    }

    fn lineage(starts: &[(u64, u64)]) -> Lineage {
        Lineage(starts.iter().map(|&(term, index)| at(term, index)).collect())
    }

    #[test]
    fn a_position_is_excluded_only_if_another_leader_made_that_stretch() {
        let ours = lineage(&[(2, 10), (4, 20)]);
        for position in [at(1, 5), at(2, 5), at(2, 10), at(2, 19), at(4, 20), at(5, 30)] {
            assert!(!ours.excludes(position), "{position:?}");
        }
        let namesakes = [at(2, 5), at(2, 15), at(4, 25)].map(|it| Position { nonce: 7, ..it });
        for position in [at(3, 5), at(1, 10), at(3, 15), at(2, 20), at(4, 19)] {
            assert!(ours.excludes(position), "{position:?}");
        }
        assert!(namesakes.iter().all(|it| ours.excludes(*it)));
    }

    #[test]
    fn a_leader_that_remembers_less_takes_nothing_away_and_trimming_keeps_the_current_stretch() {
        let mut ours = lineage(&[(1, 1), (2, 10)]);
        ours.adopt(&lineage(&[(1, 1)]));
        ours.adopt(&lineage(&[(2, 15), (4, 20)]));
        assert_eq!(ours, lineage(&[(1, 1), (2, 10), (4, 20)]));
        ours.trim(19);
        assert_eq!(ours, lineage(&[(2, 10), (4, 20)]));
    }
}
