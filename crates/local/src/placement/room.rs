//! Whether machines have room for the seats that a plan would give them.
//!
//! It goes by what their replicas report. What none of them tells counts as fitting, as on a new machine
//! or on one with an older release. The receiver of a copy guards its own reserve in any case.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, DiskRoom, Lack, Node, ReplicaStatus, Role};

use super::{Step, nodes_on};

/// The room on each machine, as a plan goes on.
#[derive(Clone, Default)]
pub struct Rooms {
    shards: BTreeMap<ShardId, Size>,
    machines: BTreeMap<String, Room>,
    /// Where each seat is.
    places: BTreeMap<Node, String>,
    /// The shards that each machine had before the plan.
    tenants: BTreeMap<String, BTreeSet<ShardId>>,
    /// What a joiner has copied already, by its seat and its machine.
    copied: BTreeMap<(Node, String), Size>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    bytes: u64,
    wallets: u64,
}

#[derive(Clone, Default)]
struct Room {
    /// What its disk has beyond twice its reserve, which is the margin for what is written during the copies.
    spare_bytes: i128,
    wallets: u64,
    wallets_max: Option<u64>,
    replicas: usize,
}

impl Size {
    fn of(status: &ReplicaStatus) -> Self {
        let bytes = status.room.map_or(0, |it| it.disk.own_bytes);
        Self { bytes, wallets: status.room.map_or(status.wallets, |it| it.size_in_wallets) }
    }

    /// What it takes of a disk's spare room.
    fn cost(self) -> i128 {
        (self.bytes + 2 * DiskRoom::reserve_added_by(self.bytes)).into()
    }
}

impl Rooms {
    /// Takes the statuses of the seats' holders, and those of the `joiners`.
    pub fn new(cluster: &Cluster, holders: &[ReplicaStatus], joiners: &[ReplicaStatus]) -> Self {
        let mut rooms = Self::default();
        for status in holders.iter().filter(|it| it.role != Role::Rejoining) {
            let size = Size::of(status);
            let known = rooms.shards.entry(status.node.shard).or_insert(size);
            // Replicas merge their indexes at different times, which holds some keys twice.
            if size.bytes > 0 && (known.bytes == 0 || size.bytes < known.bytes) {
                known.bytes = size.bytes;
            }
            known.wallets = known.wallets.max(size.wallets);
        }
        for machine in &cluster.machines {
            let (name, nodes) = (&machine.name, nodes_on(cluster, &machine.name));
            rooms.tenants.insert(name.clone(), nodes.iter().map(|it| it.shard).collect());
            rooms.places.extend(nodes.iter().map(|&node| (node, name.clone())));
            let is_joining = |it: &&ReplicaStatus| {
                cluster.joiner_of(it.node).is_some_and(|joiner| joiner.machine == *name)
            };
            for joiner in joiners.iter().filter(is_joining) {
                rooms.copied.insert((joiner.node, name.clone()), Size::of(joiner));
            }
            let own = holders.iter().filter(|it| cluster.is_on(it.node, name));
            let reports =
                own.clone().chain(joiners.iter().filter(is_joining)).filter_map(|it| it.room);
            let spare = |it: DiskRoom| i128::from(it.free_bytes) - 2 * i128::from(it.reserve_bytes);
            let Some(report) = reports.min_by_key(|it| spare(it.disk)) else { continue };
            // Those that are still copying will take as much as their peers.
            let unfinished = own.filter(|it| it.role == Role::Rejoining);
            let owed =
                unfinished.map(|it| (rooms.size(it.node).cost() - Size::of(it).cost()).max(0));
            let room = Room {
                spare_bytes: spare(report.disk) - owed.sum::<i128>(),
                wallets: nodes.iter().map(|&it| rooms.size(it).wallets).sum(),
                wallets_max: report.wallets_max,
                replicas: nodes.len(),
            };
            rooms.machines.insert(name.clone(), room);
        }
        rooms
    }

    /// What machine `to` would lack if `node` moved there now.
    pub fn lack(&self, node: Node, to: &str) -> Option<Lack> {
        let (from, room) = (self.places.get(&node).filter(|it| *it != to)?, self.machines.get(to)?);
        if let Ok(bytes @ 1..) = u64::try_from(self.cost(node, to) - room.spare_bytes) {
            return Some(Lack::Disk { bytes });
        }
        // A full server is a little over its budget. Its successor may be too, if no other shard suffers.
        let is_successor = self.tenants[to].is_subset(&self.tenants[from]);
        let most = room.wallets_max.filter(|_| room.replicas > 0)?;
        let most = if is_successor { most + most / 8 } else { most };
        let wallets = (room.wallets + self.size(node).wallets).saturating_sub(most);
        (wallets > 0).then_some(Lack::Memory { wallets })
    }

    /// Goes on as if `node` had moved to machine `to`.
    pub fn take(&mut self, node: Node, to: &str) {
        let (size, cost) = (self.size(node), self.cost(node, to));
        let Some(from) = self.places.insert(node, to.into()).filter(|it| it != to) else { return };
        if let Some(room) = self.machines.get_mut(&from) {
            room.spare_bytes += size.cost();
            (room.wallets, room.replicas) = (room.wallets - size.wallets, room.replicas - 1);
        }
        if let Some(room) = self.machines.get_mut(to) {
            room.spare_bytes -= cost;
            (room.wallets, room.replicas) = (room.wallets + size.wallets, room.replicas + 1);
        }
    }

    /// Refuses `steps` if one of them takes a seat where it has no room, and says what each such machine lacks.
    pub fn check<'a>(mut self, steps: impl Iterator<Item = &'a Step>) -> Result<()> {
        let mut lacks = BTreeMap::new();
        for Step { node, to } in steps {
            lacks.extend(self.lack(*node, to).map(|lack| (to, lack)));
            self.take(*node, to);
        }
        let lacks = Vec::from_iter(lacks.iter().map(|(name, lack)| format!("{name} needs {lack}")));
        if !lacks.is_empty() {
            bail!(
                "there is no room for these moves, so none has begun: machine {}; make room, or \
                 give the seats to a new machine",
                lacks.join(", and ")
            );
        }
        Ok(())
    }

    fn size(&self, node: Node) -> Size {
        self.shards.get(&node.shard).copied().unwrap_or_default()
    }

    fn cost(&self, node: Node, to: &str) -> i128 {
        let copied = self.copied.get(&(node, to.into())).copied().unwrap_or_default();
        (self.size(node).cost() - copied.cost()).max(0)
    }
}
