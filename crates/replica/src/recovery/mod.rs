//! Recovery across shards: all that keeps a shard whose disks have gone back from holding money twice.
//!
//! Within a shard that is the work of consensus. The rest of this crate sees none of the state here.
//!
//! | module | its job |
//! |---|---|
//! | `witnesses` | asks the other shards what they saw, and compares books with them. Begin here |
//! | `inquiry`, `messages` | get one such question to every shard, and gather the answers |
//! | `floods` | do so by any route, once the usual ones have failed |
//! | `tunnels` | lets two replicas of one shard meet by any route, so that their answers count |
//! | `summons`, `accounts`, `rehearsal` | answer another shard's question |
//! | `lost` | hands out the end of its log, if an operator has declared its machine lost |
//! | `put_back` | asks whether the log of a superseded disk rests on anything that is lost |

mod accounts;
mod floods;
mod inquiry;
mod lost;
pub(crate) mod messages;
mod put_back;
mod rehearsal;
mod summons;
mod tunnels;
mod witnesses;

use std::time::{Duration, Instant};

use tollgate_consensus::{Consensus, Entry, Position};
use tollgate_ledger::{Archive, Books, ShardId, Term};
use tollgate_wire::{Cluster, Node, Trouble};

pub use self::accounts::short_nonce;
use self::{accounts::Tail, witnesses::Witnesses};
pub(crate) use self::{
    floods::Flood,
    inquiry::CROWDED_SHARDS,
    tunnels::{Tunnel, Tunnels},
};
use crate::{Output, local::Local};

/// While very many shards reconcile, their questions can hold heartbeats up, and each new leader adds its own.
/// So silence is borne for so much longer, and until the others have probably ended too. See `journal/many-shards-start.md`.
const CROWDED_PATIENCE: Duration = Duration::from_secs(3);
/// That lasts for so many times as long as its own start has taken, and for this long at most.
const CROWDED_FACTOR: u32 = 3;
const CROWDED_MAX: Duration = Duration::from_secs(300);
/// After a doubling all leaders open their links at once, which holds heartbeats up too. [`CROWDED_SHARDS`] would
/// be given this long for that, and more by their square, as the links grow.
const SETTLING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Recovery {
    witnesses: Witnesses,
    floods: floods::Seen<floods::Name>,
    tail: Tail,
    put_back: Option<put_back::PutBack>,
    /// Whether it has heard that it was declared lost, and has handed out the end of its log.
    has_saved_tail: bool,
    first_polled_at: Option<Instant>,
    patient_until: Option<Instant>,
    settling_until: Option<Instant>,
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
        let started_at = *self.first_polled_at.get_or_insert(now);
        if !consensus.is_reconciled() && place.0.shards.len() > CROWDED_SHARDS {
            self.patient_until = Some(now + CROWDED_MAX.min((now - started_at) * CROWDED_FACTOR));
            consensus.set_patience(CROWDED_PATIENCE);
        } else if self.is_settling(now) {
            self.patient_until = self.patient_until.max(self.settling_until);
            consensus.set_patience(CROWDED_PATIENCE);
        } else if self.patient_until.take_if(|until| now >= *until).is_some() {
            consensus.set_patience(Duration::ZERO);
        }
    }

    /// The cluster has just been doubled to so many `shards`, and this replica's books have yet to be halved.
    pub fn note_doubling(&mut self, now: Instant, shards: usize) {
        if shards > CROWDED_SHARDS {
            let time = SETTLING * (shards / CROWDED_SHARDS).pow(2) as u32;
            self.settling_until = Some(now + time.min(CROWDED_MAX));
        }
    }

    /// Whether very many shards may still be opening their links after a doubling.
    pub fn is_settling(&self, now: Instant) -> bool {
        self.settling_until.is_some_and(|until| now < until)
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

    /// A mark or an operator has spoken for its disk.
    pub fn note_word_for_disk(&mut self, cluster: &Cluster, consensus: &mut Consensus) {
        self.witnesses.note_word_for_disk(cluster, consensus);
    }

    /// Compares its books with those of the other shards, for its own sake or its leader's.
    pub fn reconcile(&mut self, own: &mut Local<impl Archive>, is_reconciling: bool) {
        let leads = is_reconciling && !own.consensus.may_serve();
        let (place, applied) = ((own.cluster(), own.node), (own.applied, own.books));
        if self.witnesses.reconcile(own.now, place, applied, leads, own.out) {
            own.consensus.handle_reconciled();
        }
        self.begin_floods(own);
    }

    pub fn reconciliation_trouble(&self, applied: Position) -> Option<Trouble> {
        self.witnesses.reconciliation_trouble(applied)
    }

    /// Adds to what consensus says the other shards that it is waiting for.
    pub fn name_awaited_shards(
        &self,
        trouble: Trouble,
        cluster: &Cluster,
        consensus: &Consensus,
    ) -> Trouble {
        match trouble {
            Trouble::FirstStart { mut silent } => {
                silent.extend(self.witnesses.silent(cluster));
                Trouble::FirstStart { silent }
            }
            Trouble::Grace { .. } if consensus.inquiry().is_some() => {
                Trouble::AwaitsShards { shards: self.witnesses.awaited() }
            }
            trouble => trouble,
        }
    }
}
