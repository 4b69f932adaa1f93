//! A doubling of the shards: the operator's order, the holders that it adds, and each server's new start.
//!
//! The world adds every copy as soon as shard 0 has decided. A server opens its own once it has heard of that.

use tollgate_wire::{Cluster, Introduction, Node, Request, ReshardOrder};

use super::{Holder, HolderId, Moment, ServerIndex, Stop, World, trace};
use crate::{agenda::MS, paths::Path};

/// About as many steps as a server's disk takes to copy three replicas.
const FORK_STEPS_MAX: u64 = 60;

impl World {
    /// Asks the leader of shard 0 to double the shards, if there still are this many.
    pub fn order_doubling(&mut self, shards: u16) {
        if let Some(leader) = self.leader(0).filter(|&id| self.is_awake(id)) {
            let ports = self.operator.take_ports(shards * u16::from(self.shape.seats));
            self.operate(leader, Request::Reshard(ReshardOrder { shards, ports }));
        }
    }

    /// Whether every machine has a shared server, without which a doubling is refused.
    pub fn can_double(&self) -> bool {
        self.all_seated().all(|holder| self.servers[holder.server].id.is_shared())
    }

    /// This holder, and the copies that its server has yet to make of it.
    pub fn with_future_copies(&self, id: HolderId) -> Vec<HolderId> {
        let Holder { node, server, .. } = self.holders[id];
        let shards = self.servers[server].cluster.shard_count();
        let mut all = self.housemates(id);
        all.retain(|&other| {
            let Node { shard, seat } = self.holders[other].node;
            other == id || (shard >= shards && Node { shard: shard % shards, seat } == node)
        });
        all
    }

    /// Adds the new shards, if a doubling has been decided since the last call.
    pub(super) fn follow_doubling(&mut self) {
        let Some(plan) = self.oracle.take_doubling() else { return };
        trace!(self, "the shards are doubled");
        let (shards, old) = (self.shape.shards, self.cluster.clone());
        self.cluster = Cluster { settings: old.settings.clone(), ..old.merged(&plan) };
        self.shape.shards *= 2;
        self.seats.resize(self.shape.shards.into(), vec![Vec::new(); self.shape.seats.into()]);
        for original in old.nodes() {
            let node = Node { shard: original.shard + shards, ..original };
            let placement = self.cluster.placement(node).expect("it has a seat").clone();
            for id in self.holders_of(original).to_vec() {
                let Holder { server, generation, has_left, .. } = self.holders[id];
                if generation != placement.generation || has_left {
                    continue;
                }
                let (placement, its) = (placement.clone(), self.holders[id].introduction.clone());
                let copy = self.add_holder(server, Introduction { node, placement, ..its });
                let Holder { doubtful, is_marked, .. } = self.holders[id];
                (self.holders[copy].doubtful, self.holders[copy].is_marked) = (doubtful, is_marked);
            }
            if self.operator.contested.contains(&original) {
                self.operator.contested.insert(node);
            }
        }
        self.find_addresses();
        self.double_clients();
    }

    /// Starts a server again with the doubled file, sooner or later, if it has heard of one. Says whether it has stopped.
    pub(super) fn restart_if_doubled(&mut self, index: ServerIndex) -> bool {
        let process = self.servers[index].process.as_ref().expect("it is running");
        // After a violation the oracle sees no more decisions, and the world could not follow.
        let doubled = process.host.doubled_cluster().filter(|_| self.oracle.violation.is_none());
        let Some(file) = doubled.filter(|_| self.dice.chance(0.7)) else {
            return false;
        };
        let down_for = process.terminating.map_or(self.dice.scale(1..50 * MS), |(_, it)| it);
        let file = file.merged(&self.servers[index].cluster);
        let is_behind = |&id: &HolderId| self.replica(id).is_some_and(|it| !it.books().is_paused());
        if self.servers[index].holders.iter().any(is_behind) {
            self.oracle.paths.hit(Path::CopiedBeforeItsPause);
        }
        self.oracle.revised(&self.servers[index].to_string(), &self.servers[index].cluster, &file);
        self.set_cluster_file(index, file);
        self.save_cluster_file(index);
        self.stop_server(index, Stop::Kill, down_for);
        self.moments.push((Moment::Doubling, self.servers[index].holders[0]));
        let is_interrupted = !self.oracle.gentle && self.dice.chance(0.3);
        self.servers[index].fork_steps =
            is_interrupted.then(|| self.dice.within(0..FORK_STEPS_MAX));
        true
    }
}
