//! Committed ops that a replica's books have refused.
//!
//! A leader's own books take all that it proposes. So a refusal shows that the two replicas' books
//! differ, and the majority decides whose are wrong.

use tollgate_consensus::{MAX_SEATS, Position};
use tollgate_ledger::{Breach, Op, Term};
use tollgate_wire::{Counters, Seat};

#[derive(Default)]
pub(crate) struct Refusals {
    /// The first entry with a refused op, in the latest term that has any: here, and by seat.
    own: Option<Position>,
    peers: [Option<Position>; MAX_SEATS],
    is_told: bool,
}

impl Refusals {
    pub fn note(&mut self, at: Position, breach: Breach, op: &Op, counters: &mut Counters) {
        tracing::error!(%breach, ?op, "skipped an op that breaks the books' rules");
        counters.skipped_ops += 1;
        if self.own.is_none_or(|own| own.term != at.term) {
            (self.own, self.is_told) = (Some(at), false);
        }
    }

    /// What the leader of `term` is to be told, if that is news or it is time to `repeat` it.
    pub fn poll(&mut self, term: Term, repeat: bool) -> Option<Position> {
        let own = self.own.filter(|own| own.term == term && (repeat || !self.is_told))?;
        self.is_told = true;
        Some(own)
    }

    /// Says whether most of so many `seats` have now refused the same entry, and its own books have not.
    pub fn hear(&mut self, from: Seat, at: Position, seats: u8) -> bool {
        self.peers[usize::from(from)] = Some(at);
        let refusing = self.peers.iter().filter(|&&it| it == Some(at)).count();
        refusing > usize::from(seats / 2) && self.own != Some(at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 558. Its books are no different from theirs, and may be the last copy.
    #[test]
    fn a_leader_that_has_refused_the_entry_too_has_not_diverged() {
        let at = Position { term: 2, index: 7, nonce: 1 };
        for own in [None, Some(at)] {
            let mut refusals = Refusals { own, ..Refusals::default() };
            assert!(!refusals.hear(1, at, 3));
            assert_eq!(refusals.hear(2, at, 3), own.is_none());
        }
    }
}
