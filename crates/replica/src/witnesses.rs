//! Asking the other shards how far this one had got, before a disk is trusted.
//!
//! Every frame on a link names a position that its sender has committed, and a leader logs that
//! position with whatever it does on the frame's word. So any replica of another shard can tell,
//! from its books, of a commit that must still exist here. It is asked only by a replica that is
//! about to go on without some of its peers' word, which an ordinary start never is.

use std::time::{Duration, Instant};

use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::{Books, ShardId};
use tollgate_wire::{Cluster, Node, Seat};

use crate::{Output, message::Body};

/// How many times in a grace one seat of each shard is asked: enough to get round them all.
const ASKS_PER_GRACE: u32 = 8;
const PAUSE_MIN: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Witnesses {
    /// The seat to ask next, and when. The preferred leader's books are the freshest.
    next: Option<(Seat, Instant)>,
}

impl Witnesses {
    /// There is no timer: a replica that is rejoining is polled at every heartbeat.
    pub fn poll(
        &mut self,
        now: Instant,
        (cluster, own): (&Cluster, ShardId),
        consensus: &Consensus,
        out: &mut Output,
    ) {
        if !consensus.wants_witnesses() {
            self.next = None;
            return;
        }
        let pause = Duration::from_millis(cluster.settings.rejoin_grace_ms) / ASKS_PER_GRACE;
        let (seat, at) = self.next.get_or_insert((0, now + pause));
        if now >= *at {
            let others = (0..cluster.shard_count()).filter(|&shard| shard != own);
            out.peers
                .extend(others.map(|shard| (Node { shard, seat: *seat }, Body::Summons.into())));
            (*seat, *at) = ((*seat + 1) % cluster.seat_count(), now + pause.max(PAUSE_MIN));
        }
    }
}

/// A position that `shard` has committed, by these books of another.
pub(crate) fn testimony(books: &Books, shard: ShardId) -> Position {
    let channel = books.channel(shard);
    Position { term: channel.peer_term, index: channel.peer_index, nonce: 0 }
}
