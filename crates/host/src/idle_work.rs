//! While a host is busy, its followers apply only in its idle moments, so that its leaders wait for none of that.
//!
//! That takes no second thread, which would need a spare core. `journal/leader-per-loop.md` has the figures.

use std::collections::VecDeque;

use tollgate_consensus::Applying;
use tollgate_wire::Node;

#[derive(Default)]
pub(crate) struct IdleWork {
    pub is_busy: bool,
    /// The followers that have left entries, in the order in which they get idle moments.
    waiting: VecDeque<Node>,
    /// The one whose next turn is in such a moment.
    chosen: Option<Node>,
}

impl IdleWork {
    /// For the turn that `node` is about to take.
    pub fn applying(&mut self, node: Node, has_leader: bool) -> Applying {
        let is_chosen = self.chosen.take_if(|it| *it == node).is_some();
        match (self.is_busy && has_leader, is_chosen) {
            (false, _) => Applying::Promptly,
            (true, false) => Applying::Later,
            (true, true) => Applying::WhileIdle,
        }
    }

    /// After a turn of `node`, or when it stops.
    pub fn note(&mut self, node: Node, awaits_idleness: bool) {
        match self.waiting.iter().position(|it| *it == node) {
            None if awaits_idleness => self.waiting.push_back(node),
            Some(place) if !awaits_idleness => _ = self.waiting.remove(place),
            None | Some(_) => {}
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The follower that gets this idle moment.
    pub fn choose(&mut self) -> Option<Node> {
        self.chosen = self.waiting.pop_front();
        self.chosen
    }
}
