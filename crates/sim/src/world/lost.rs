//! What an operator does about machines that seem to be gone.

use tollgate_consensus::Objection;
use tollgate_wire::Node;

use super::{HolderId, World, trace};
use crate::paths::Path;

impl World {
    /// Tells one replica that the machines of these holders are lost, as `tollgate lost` does.
    pub fn declare_lost(&mut self, told: HolderId, lost: &[HolderId]) -> Result<(), Objection> {
        let name = |&id: &HolderId| self.holders[id].introduction.machine.name.clone();
        let (machines, holder) = (Vec::from_iter(lost.iter().map(name)), &self.holders[told]);
        if !self.is_awake(told) {
            return Err(Objection::NotWaiting);
        }
        let process = self.servers[holder.server].process.as_mut().expect("it is awake");
        process.host.replica_mut(holder.node).expect("it is awake").declare_lost(&machines)?;
        trace!(self, "{holder} takes {machines:?} for lost");
        self.oracle.paths.hit(Path::DeclaredLost);
        Ok(())
    }

    /// Whether every seat that a holder's own cluster file puts on the machines of the `lost` is contested.
    pub fn may_declare_lost(&self, told: HolderId, lost: &[HolderId]) -> bool {
        let (holder, seats) = (&self.holders[told], 0..self.shape.seats);
        let cluster = &self.servers[holder.server].cluster;
        seats.map(|seat| Node { seat, ..holder.node }).all(|node| {
            let is_there =
                |&id: &HolderId| cluster.is_on(node, &self.holders[id].introduction.machine.name);
            !lost.iter().any(is_there) || self.operator.contested.contains(&node)
        })
    }

    /// Counts the seats on a holder's machine as bad disks until all is healed, since they may be vacated.
    pub fn contest(&mut self, id: HolderId) {
        for id in self.housemates(id) {
            self.holders[id].doubt();
            self.operator.contested.insert(self.holders[id].node);
        }
    }
}
