//! Recovery across shards: all that keeps a shard whose disks have gone back from holding money twice.
//!
//! Within a shard that is the work of consensus. The rest of this crate sees none of the state here.
//!
//! | module | its job |
//! |---|---|
//! | `witnesses` | asks the other shards what they saw, and compares books with them. Begin here |
//! | `inquiry`, `messages` | get one such question to every shard, and gather the answers |
//! | `floods` | do so by any route, once the usual ones have failed |
//! | `summons`, `accounts`, `rehearsal` | answer another shard's question |
//! | `lost` | goes on without a machine that an operator has declared lost |
//! | `put_back` | asks whether the log of a superseded disk rests on anything that is lost |

mod accounts;
mod floods;
mod inquiry;
mod lost;
pub(crate) mod messages;
mod put_back;
mod rehearsal;
mod summons;
mod witnesses;

use std::time::Instant;

use tollgate_consensus::{Consensus, Entry, Position};
use tollgate_ledger::{Archive, Books, ShardId, Term};
use tollgate_wire::{Cluster, Node, Trouble};

use self::{accounts::Tail, witnesses::Witnesses};
pub(crate) use self::{accounts::short_nonce, floods::Flood};
use super::{Replica, State};
use crate::Output;

#[derive(Default)]
pub(super) struct Recovery {
    witnesses: Witnesses,
    floods: floods::Seen,
    tail: Tail,
    put_back: Option<put_back::PutBack>,
    /// Whether it has heard that it was declared lost, and has handed out the end of its log.
    has_saved_tail: bool,
}

impl Recovery {
    /// Asks the other shards, if consensus is waiting for their word.
    pub fn poll(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        consensus: &mut Consensus,
        out: &mut Output,
    ) {
        self.witnesses.poll(now, place, consensus, out);
    }

    /// Keeps what an entry says of other shards, since it is about to leave memory unapplied.
    pub fn search(&mut self, entry: &Entry) {
        self.witnesses.search(entry);
    }

    /// The latest commit of `shard` that this replica knows of.
    pub fn testimony(&mut self, books: &Books, consensus: &Consensus, shard: ShardId) -> Position {
        self.witnesses.testimony(books, consensus, shard)
    }

    /// Another shard has said that it has committed this much.
    pub fn note_word(&mut self, shard: ShardId, term: Term, index: u64) {
        self.witnesses.note_word(shard, term, index);
    }
}

impl<A: Archive> Replica<A> {
    /// The word of a mark, or of an operator, that its disk has not gone back in time. Either may be
    /// wrong, since a mark also keeps an operator's word for later starts.
    pub fn vouch_for_disk(&mut self) {
        self.recovery.witnesses.note_word_for_disk(&self.gossip.cluster, &mut self.consensus);
        self.consensus.vouch_for_disk();
    }

    /// Whether its disk holds all that it has promised, so that a mark may vouch for its next start.
    pub fn is_vouched_for(&self) -> bool {
        self.consensus.is_vouched_for()
    }

    /// The operator's word that it may go by its disk, whatever speaks against that. Returns whether
    /// it was waiting to rejoin, since the word means nothing otherwise.
    pub fn trust_disk(&mut self) -> bool {
        let is_rejoining = self.consensus.recovering().is_some() && !self.consensus.is_halted();
        let awaits_others = self.consensus.awaits_founders() || !self.consensus.is_reconciled();
        let waits = (is_rejoining || awaits_others) && !self.is_joiner();
        if waits {
            self.recovery.witnesses.note_word_for_disk(&self.gossip.cluster, &mut self.consensus);
            self.consensus.trust_disk();
        }
        waits
    }

    /// Compares its books with those of the other shards, for its own sake or its leader's.
    pub(super) fn reconcile(&mut self) {
        let leads = self.is_reconciling() && !self.consensus.may_serve();
        let State { books, out, .. } = &mut self.state;
        let (place, applied) = ((&*self.gossip.cluster, self.node), (self.applied, &*books));
        if self.recovery.witnesses.reconcile(self.now, place, applied, leads, out) {
            self.consensus.handle_reconciled();
        }
        self.begin_floods();
    }

    pub(super) fn reconciliation_trouble(&self) -> Option<Trouble> {
        let may_wait = self.is_reconciling() || !self.consensus.is_reconciled();
        self.recovery.witnesses.reconciliation_trouble(self.applied).filter(|_| may_wait)
    }

    /// Adds to what consensus says the other shards that it is waiting for.
    pub(super) fn name_awaited_shards(&self, trouble: Trouble) -> Trouble {
        let witnesses = &self.recovery.witnesses;
        match trouble {
            Trouble::FirstStart { mut silent } => {
                silent.extend(witnesses.silent(self.cluster()));
                Trouble::FirstStart { silent }
            }
            Trouble::Grace { .. } if self.consensus.inquiry().is_some() => {
                Trouble::AwaitsShards { shards: witnesses.awaited() }
            }
            trouble => trouble,
        }
    }
}
