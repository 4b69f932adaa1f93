//! The three regions of a world that has homes.

use tollgate_ledger::ShardId;
use tollgate_wire::Node;

use super::{Ends, HolderId, Shape, World};
use crate::agenda::{FOREVER, MS, Micros};

pub const REGIONS: [&str; 3] = ["east", "west", "north"];
/// How much longer a message takes between two of them.
const DISTANCE: Micros = 15 * MS;

/// The region of the machine that is founded with `node` as its first replica, if there are regions. The machines
/// of a group take them in turn. Those that an operator adds later are in a fourth.
pub(super) fn founding_region(shape: &Shape, node: Node) -> Option<&'static str> {
    let place = (usize::from(node.shard) + usize::from(node.seat)) % usize::from(shape.seats);
    (!shape.settings.homes.is_empty()).then_some(REGIONS[place % REGIONS.len()])
}

impl World {
    /// What distance adds to a message between two servers. Clients are near to all.
    pub(super) fn distance(&self, from: usize, to: usize) -> Micros {
        let zone = |end: usize| self.servers.get(end).map(|server| &server.machine.zone);
        let has_regions = !self.shape.settings.homes.is_empty();
        if has_regions && zone(from).zip(zone(to)).is_some_and(|(a, b)| a != b) {
            DISTANCE
        } else {
            0
        }
    }

    /// One holder from each server in `region`.
    pub fn servers_in(&self, region: &str) -> Vec<HolderId> {
        let there = self.servers.iter().filter(|server| server.machine.zone == region);
        there.map(|server| server.holders[0]).collect()
    }

    /// Cuts a region from the others and from the clients, until all is healed.
    pub fn cut_off_region(&mut self, region: &str) {
        let ends: Ends = self.ends(self.servers_in(region));
        self.cut(ends, !ends, FOREVER);
    }

    /// The region from which a shard is led, if it has a leader.
    pub fn leading_region(&self, shard: ShardId) -> Option<&str> {
        Some(&self.servers[self.holders[self.leader(shard)?].server].machine.zone)
    }
}
