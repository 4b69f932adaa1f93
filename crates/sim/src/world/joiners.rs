//! Replacements that copy their shard first: the operator's orders, and the holders that they bring.
//!
//! A joiner is a holder like any other, but it is among its seat's holders only once the move has
//! committed. Nobody here says when that is. The shard's leader decides it.

use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Introduction, Move, Node, Request};

use super::{HolderId, Moment, ServerIndex, World};
use crate::paths::Path;

impl World {
    /// Asks a shard to name a joiner for a seat, and says whether its leader has proposed that.
    pub fn copy_seat(&mut self, node: Node) -> bool {
        let Some(term) = self.order_move(node, Request::CopyAndMove) else { return false };
        self.operator.proposed_joiners.push((node, term));
        true
    }

    /// Asks a shard to call its joiner off, if it has one.
    pub fn call_off(&mut self, shard: ShardId) {
        if let (Some((node, _)), Some(leader)) = (self.cluster.joining(shard), self.leader(shard)) {
            let it = self.cluster.placement(node).expect("it has a seat").clone();
            let (seat, generation) = (node.seat, it.generation);
            let stay = Move { seat, generation, machine: it.machine, port: it.port };
            self.operate(leader, Request::CopyAndMove(stay));
        }
    }

    /// The joiner that a shard has last committed, if it still has one.
    pub fn joiner(&self, shard: ShardId) -> Option<HolderId> {
        self.find_joiner(&self.cluster, shard)
    }

    /// Whether a joiner may take this seat at any moment, so that its disk must be counted as bad.
    pub fn is_being_copied(&self, node: Node) -> bool {
        self.cluster.joiner_of(node).is_some()
            || self.operator.proposed_joiners.iter().any(|it| it.0 == node)
    }

    pub fn has_joiners(&self) -> bool {
        self.cluster.nodes().any(|node| self.is_being_copied(node))
    }

    /// The holder at the address that `file` has for the joiner of `shard`.
    pub(super) fn find_joiner(&self, file: &Cluster, shard: ShardId) -> Option<HolderId> {
        let (node, machine, placement) = file.locate(Node::joiner(shard))?;
        let address = (machine.host.as_str(), placement.port);
        self.holders.iter().rposition(|it| it.node == node && it.address() == address)
    }

    /// Starts the joiner that the operator's file has for `shard`, unless it had that one `before`.
    pub(super) fn follow_joining(&mut self, shard: ShardId, before: &Cluster) {
        let joining = self.cluster.joining(shard);
        let Some((node, placement)) = joining.filter(|_| joining != before.joining(shard)) else {
            return;
        };
        let (name, placement) = (placement.machine.clone(), placement.clone());
        let machine = self.cluster.machine(&name).expect("it has a joiner").clone();
        let machine_version = self.cluster.machine_version(&name).expect("it is listed");
        self.operator.proposed_joiners.retain(|it| it.0 != node);
        let id = self.add_replacement(Introduction { node, placement, machine, machine_version });
        self.holders[id].joining_version =
            Some(self.cluster.shards[usize::from(shard)].joining_version);
        self.moments.push((Moment::Copy, id));
    }

    /// Seats the joiner to which a move that has committed gives `node`. Says whether there is one.
    pub(super) fn seat_joiner(&mut self, node: Node) -> bool {
        let address = self.cluster.address(node);
        let is_it = |id: &HolderId| {
            let holder = &self.holders[*id];
            holder.is_joiner
                && holder.node == node
                && Some(holder.address()) == address
                && !holder.has_left
        };
        let Some(id) = (0..self.holders.len()).rfind(is_it) else { return false };
        let others = self.seated(node.shard).into_iter().map(|id| &self.holders[id]);
        if let Some(other) = others.filter(|it| it.node != node).find(|it| it.is_newcomer) {
            self.oracle.fail("seats", format!("{node} has moved before {other} had caught up"));
        }
        self.holders[id].is_joiner = false;
        self.seats[usize::from(node.shard)][usize::from(node.seat)].push(id);
        self.find_addresses();
        self.oracle.paths.hit(Path::JoinerSeated);
        self.moments.push((Moment::Move, id));
        true
    }

    /// Lets a server's joiners see whether `file` has given them their seats, or called them off.
    pub(super) fn update_joiners(&mut self, index: ServerIndex, file: &Cluster) {
        for &id in &self.servers[index].holders {
            let holder = &mut self.holders[id];
            let (Some(version), ours) =
                (holder.joining_version, &mut holder.introduction.placement)
            else {
                continue;
            };
            let Some(seat) = file.placement(holder.node) else { continue };
            if (seat.generation, &seat.machine, seat.port)
                == (ours.generation, &ours.machine, ours.port)
            {
                (*ours, holder.joining_version) = (seat.clone(), None);
            } else if file.joiner_of(holder.node) != Some(ours)
                && file.shards[usize::from(holder.node.shard)].joining_version >= version
                && !std::mem::replace(&mut holder.has_left, true)
            {
                self.oracle.paths.hit(Path::JoinerCalledOff);
            }
        }
    }
}
