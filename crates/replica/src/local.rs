//! What a replica lends to one of its parts for the length of a call.

use std::time::Instant;

use tollgate_consensus::{Consensus, Position, Role};
use tollgate_ledger::{Books, Term};
use tollgate_shard::Leader;
use tollgate_wire::{Cluster, Node};

use crate::{Output, gossip::Gossip};

/// A part can read the books and the history, and act only through consensus, the leader and the output.
pub(crate) struct Local<'a, A> {
    pub now: Instant,
    pub node: Node,
    pub gossip: &'a Gossip,
    /// The last entry that `books` include.
    pub applied: Position,
    pub books: &'a Books,
    pub archive: &'a A,
    /// A peer's books that it has fetched, and has yet to install.
    pub fetched_books: Option<&'a Books>,
    pub consensus: &'a mut Consensus,
    pub leader: &'a mut Option<Leader>,
    pub out: &'a mut Output,
}

impl<'a, A> Local<'a, A> {
    pub fn cluster(&self) -> &'a Cluster {
        &self.gossip.cluster
    }

    pub fn leads_in(&self, term: Term) -> bool {
        leads_in(self.consensus, term)
    }
}

pub(crate) fn leads_in(consensus: &Consensus, term: Term) -> bool {
    consensus.role() == Role::Leader && consensus.term() == term
}
