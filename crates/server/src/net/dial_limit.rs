//! Keeps a process that is [short of CPU](crate::overload) from drowning in handshakes.
//!
//! A replica that gets no answer from another shard tries that shard's next seat. With a process for
//! each replica that takes another handshake, which makes all answers later still. So such a process
//! has only a few dials to other shards under way. What it drops meanwhile is repeated like any loss.

use std::time::{Duration, Instant};

use tollgate_wire::Node;

use super::{Message, Network, connection::Party};

pub(super) const DIALS_MAX: usize = 8;
/// A dial counts for no longer than this, so peers that hang cannot keep the others from being dialled.
pub(super) const DIAL_COUNTS_FOR: Duration = Duration::from_secs(1);

impl<M: Message> Network<M> {
    /// Whether an overloaded process may send from one replica to the other. If so, it must.
    pub fn admit_despite_overload(&mut self, now: Instant, from: Node, to: Node) -> bool {
        let peer = self.directory.find(to).filter(|_| from.shard != to.shard);
        let Some(peer) = peer.filter(|&it| self.way_to(it).is_none()) else { return true };
        let mut dials = std::mem::take(&mut self.limited_dials);
        dials.retain(|&(peer, since)| {
            let is_greeting = |id| self.connections[&id].party != Party::Peer(peer);
            now < since + DIAL_COUNTS_FOR && self.way_to(peer).is_some_and(is_greeting)
        });
        let has_room = dials.len() < DIALS_MAX;
        dials.extend(has_room.then_some((peer, now)));
        self.limited_dials = dials;
        has_room
    }
}
