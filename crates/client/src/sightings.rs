//! The latest leader of each shard that a client, or any of its [siblings](crate::Client::sibling), has found.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tollgate_ledger::{ShardId, Term};
use tollgate_wire::Seat;

/// A seat has said that it leads in this term.
pub(crate) type Sighting = (Term, Seat);

/// Each has a term above its seat, so the later of two is the greater.
pub(crate) struct Sightings(Box<[AtomicU64]>);

impl Sightings {
    pub fn new(shards: u16) -> Self {
        Self((0..shards).map(|_| AtomicU64::default()).collect())
    }

    /// Adds the caller's own, and returns the latest of all.
    pub fn exchange(&self, shard: ShardId, own: Option<Sighting>) -> Sighting {
        let cell = &self.0[usize::from(shard)];
        let own = own.map_or(0, |(term, seat)| term << Seat::BITS | u64::from(seat));
        let mut latest = cell.load(Relaxed);
        if own > latest {
            latest = cell.fetch_max(own, Relaxed).max(own);
        }
        (latest >> Seat::BITS, latest as Seat)
    }
}
