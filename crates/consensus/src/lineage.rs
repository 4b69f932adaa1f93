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
//! While a seat is away the list would grow with every election. So it keeps only the leaders that
//! follow each seat's last known commit, and the latest ones. A gap stands for the others, and
//! excludes every position in it: a commit that cannot be checked is never taken for one of ours.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::log::Log;

/// How many leaders are kept after each seat's last known commit, and at the end.
const KEPT_LEADERS: usize = 64;
/// The nonce that marks the start of a gap.
const GAP: u64 = u64::MAX;

/// The first entry of each leader or gap, in order, and with none left out. The list's own first may
/// be a later entry of its leader, and nothing is known of the entries before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage(Arc<[Position]>);

impl Lineage {
    /// Whether `position` cannot be in a log that has this lineage, or lies in a gap.
    pub fn excludes(&self, position: Position) -> bool {
        let (earlier, later) = self.0.split_at(self.begun_by(position.index));
        match (earlier.last(), later.first()) {
            (Some(start), Some(_)) => !start.has_leader_of(position),
            (Some(latest), None) => !latest.may_precede(position),
            (None, Some(earliest)) => !position.may_precede(*earliest),
            (None, None) => false,
        }
    }

    /// Whether `position` lies in a gap.
    pub fn has_forgotten(&self, position: Position) -> bool {
        self.0[..self.begun_by(position.index)].last().is_some_and(|start| start.nonce == GAP)
    }

    /// Whether it reaches as far as `position`, and does not exclude it.
    pub fn leads_to(&self, position: Position) -> bool {
        self.latest_term() >= position.term && !self.excludes(position)
    }

    /// Whether `theirs` excludes our commit at `position`. A gap does not, if this lineage leads from
    /// that commit to a later leader of theirs.
    pub fn is_doubted_by(&self, theirs: &Self, position: Position) -> bool {
        let mut later = self.starts_after(position.index).iter();
        let is_bridged = theirs.has_forgotten(position)
            && !self.excludes(position)
            && later.any(|start| start.nonce != GAP && theirs.leads_to(*start));
        theirs.excludes(position) && !is_bridged
    }

    /// The first entries of its leaders and gaps after `index`.
    pub fn starts_after(&self, index: u64) -> &[Position] {
        &self.0[self.begun_by(index)..]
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
    /// Its gaps are filled from ours, as far as the two are known to agree.
    pub fn adopt(&mut self, theirs: &Self) {
        let term = |lineage: &Self| lineage.0.last().map(|latest| latest.term);
        let Some((first, rest)) = theirs.0.split_first().filter(|_| term(theirs) >= term(self))
        else {
            return;
        };
        let mut starts = match self.0.iter().position(|start| start.has_leader_of(*first)) {
            Some(shared) => [&self.0[..=shared], rest].concat(),
            None => theirs.0.to_vec(),
        };
        let agreed = self.0.iter().rposition(|it| it.nonce != GAP && !theirs.excludes(*it));
        let fills = self.0[..agreed.unwrap_or(0)].iter().filter(|it| theirs.has_forgotten(**it));
        starts.splice(..0, fills.copied());
        starts.sort_by_key(|start| start.index);
        starts.dedup_by_key(|start| start.index);
        self.0 = starts.into();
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

    /// Leaves gaps for the leaders before `index`, but for the latest and those that closely follow
    /// an index that some seat has `reached`.
    pub fn thin(&mut self, index: u64, reached: &[u64]) {
        let place = |index| self.begun_by(index).saturating_sub(1);
        let end = place(index).min(self.0.len().saturating_sub(KEPT_LEADERS));
        let is_kept = |at: usize| {
            let follows = |&index: &u64| (place(index)..place(index) + KEPT_LEADERS).contains(&at);
            at >= end || reached.iter().any(follows)
        };
        if end <= KEPT_LEADERS || (0..end).all(|at| self.0[at].nonce == GAP || is_kept(at)) {
            return;
        }
        let mark =
            |(at, &start)| if is_kept(at) { start } else { Position { nonce: GAP, ..start } };
        let mut starts = Vec::from_iter(self.0.iter().enumerate().map(mark));
        starts.dedup_by(|next, start| next.nonce == GAP && start.nonce == GAP);
        self.0 = starts.into();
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
    fn a_gap_excludes_all_that_it_covers_and_is_not_adopted_in_place_of_what_is_known() {
        let whole = lineage(&Vec::from_iter((1..=500).map(|term| (term, term * 10))));
        let (mut thinned, mut ours) = (whole.clone(), whole.clone());
        thinned.thin(4000, &[15, 2005, 5000]);
        for term in 1..=500 {
            let is_kept = matches!(term, 1..65 | 200..264 | 400..);
            assert_eq!(thinned.has_forgotten(at(term, term * 10 + 9)), !is_kept, "{term}");
            assert_eq!(thinned.excludes(at(term, term * 10)), !is_kept, "{term}");
            assert!(term == 500 || thinned.excludes(at(term, term * 10 + 10)), "{term}");
        }
        ours.adopt(&thinned);
        assert_eq!(ours, whole);
        let mut behind = lineage(&[(1, 10), (2, 20)]);
        behind.adopt(&thinned);
        assert_eq!(behind, thinned);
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
