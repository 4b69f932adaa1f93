//! Which leader made each stretch of the committed log, remembered after the log itself has gone.
//!
//! Raft takes it on trust that a snapshot covers whatever a lagging peer has committed. After a disk
//! was wrongly trusted that may be false, because the shard then has two histories. With this list a
//! replica can tell whether a peer's commit belongs to its own, however far back that lies. Couchbase
//! keeps a failover log for the same purpose, and PostgreSQL a timeline history.
//!
//! The list goes back only to the last entry that every seat is known to have seen committed. Two
//! histories agree up to that entry, because each has a good disk that holds it.
//!
//! That alone is no limit while a seat is away. So the list keeps the latest leaders, and a few after
//! each seat's last known commit, which is where a returning replica nearly always is. It has a *gap*
//! between those. A commit in a gap contradicts nothing, which is safe for elections: its log ranks
//! below all that have the later commits. Whether its books are ours is left to the caller, which
//! compares histories before such a replica skips or takes a snapshot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::log::Log;

/// How many of the latest leaders are kept, and how many from each seat's last known commit on.
const LATEST_KEPT: usize = 256;
const KEPT_PER_SEAT: usize = 16;
/// In place of a nonce, it says that any leaders may have followed, until the next in the list.
const GAP: u64 = u64::MAX;

/// The first entry of each leader or gap, in order. The list's own first may be a
/// later entry of its leader, and nothing is known of the entries before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Arc<[Position]>);

impl Lineage {
    /// Whether `position` cannot be in a log that has this lineage.
    pub fn excludes(&self, position: Position) -> bool {
        let (earlier, later) = self.0.split_at(self.begun_by(position.index));
        match (earlier.last(), later.first()) {
            (Some(gap), Some(next)) if gap.nonce == GAP => {
                !(gap.term..next.term).contains(&position.term)
            }
            (Some(start), Some(_)) => !start.has_leader_of(position),
            (Some(latest), None) => !latest.may_precede(position),
            (None, Some(earliest)) => !position.may_precede(*earliest),
            (None, None) => false,
        }
    }

    /// Whether a log that has this lineage is sure to hold `position`, if it has `committed` that far.
    pub fn joins(&self, position: Position, committed: Position) -> bool {
        let is_listed = |it: Position| {
            self.0[..self.begun_by(it.index)].last().is_some_and(|start| start.has_leader_of(it))
        };
        position.index <= committed.index && is_listed(position) && is_listed(committed)
    }

    /// Whether the leader of the entry at `index` has been [left out](Self::thin).
    pub fn has_gap_at(&self, index: u64) -> bool {
        self.0[..self.begun_by(index)].last().is_some_and(|start| start.nonce == GAP)
    }

    fn begun_by(&self, index: u64) -> usize {
        self.0.partition_point(|start| start.index <= index)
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
        let begun = self.begun_by(index);
        if begun > 1 {
            self.0 = self.0[begun - 1..].into();
        }
    }

    /// Leaves gaps for the leaders that are neither recent nor just after one of the seats' `commits`.
    pub fn thin(&mut self, commits: impl Iterator<Item = u64>) {
        let Some(recent) = self.0.len().checked_sub(LATEST_KEPT) else { return };
        let firsts = Vec::from_iter(commits.map(|index| self.begun_by(index).saturating_sub(1)));
        let is_kept = |place| firsts.iter().any(|&it| (it..it + KEPT_PER_SEAT).contains(&place));
        let mut old = Vec::from_iter(self.0[..recent].iter().enumerate().map(|(place, &start)| {
            // The first may not be where its term begins.
            if place == 0 || is_kept(place) { start } else { Position { nonce: GAP, ..start } }
        }));
        old.dedup_by(|next, start| next.nonce == GAP && start.nonce == GAP);
        if old != self.0[..recent] {
            self.0 = old.iter().chain(&self.0[recent..]).copied().collect();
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
    fn a_thinned_lineage_is_bounded_and_excludes_nothing_of_its_own_history() {
        let mut ours = Lineage::default();
        for term in 1..=2_000 {
            ours.0 = ours.0.iter().copied().chain([at(term, term * 3)]).collect();
            ours.thin([0, 1_500.min(term * 3), term * 3].into_iter());
            assert!(ours.0.len() <= LATEST_KEPT + 2 * (KEPT_PER_SEAT + 1));
        }
        assert!((3..6_003).all(|index| !ours.excludes(at(index / 3, index))));
        for term in [1, 16, 500, 515, 1_745] {
            assert!(ours.excludes(Position { nonce: 7, ..at(term, term * 3) }), "{term}");
        }
        assert!([17, 499, 516, 1_744].iter().all(|term| ours.has_gap_at(term * 3)));
        assert!(ours.excludes(at(16, 900)) && ours.excludes(at(500, 900)));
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
