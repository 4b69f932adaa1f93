//! What a host sends to the other hosts of its server, and what it makes of their [notes](Note).

use tollgate_ledger::Archive;
use tollgate_wire::{LoopId, Node};

use super::Host;
use crate::Note;

impl<A: Archive> Host<A> {
    /// Takes a note from another host of the same server.
    pub fn handle_note(&mut self, note: Note) {
        match note {
            // Its seat has moved away since, and we may have heard the new holder already.
            Note::Peer(from, ..) if self.sibling_with(from).is_none() => {}
            Note::Peer(from, to, message) => self.pass_on(from, to, message),
            Note::Gone(node, generation) => self.handle_peer_gone(node, generation),
            Note::Cluster(cluster) => self.handle_cluster(&cluster),
            Note::Newcomer(newcomer) => self.introduce_to_members(&newcomer),
            Note::FetchTurn(node) => self.members.wake(node),
        }
    }

    pub(super) fn tell_siblings(&mut self, note: &Note) {
        self.notes.extend(self.id.siblings().map(|sibling| (sibling, note.clone())));
    }

    /// The other loop of this server that runs `node`, if one does.
    pub(super) fn sibling_with(&self, node: Node) -> Option<LoopId> {
        let id = self.id.for_shard(node.shard, self.cluster.shard_count());
        let is_here =
            || self.cluster.locate(node).is_some_and(|(_, on, _)| on.name == self.machine);
        (id != self.id && is_here()).then_some(id)
    }

    /// Gives a turn to replicas of this server whose places in the queue for snapshots have changed.
    pub(super) fn wake_fetchers(&mut self, nodes: Vec<Node>) {
        for node in nodes {
            match self.id.for_shard(node.shard, self.cluster.shard_count()) {
                id if id == self.id => self.members.wake(node),
                id => self.notes.push((id, Note::FetchTurn(node))),
            }
        }
    }
}
