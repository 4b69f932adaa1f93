//! Whether machines have room for the seats that a plan would give them.
//!
//! It goes by what their replicas report. What none of them tells counts as fitting, as on a new machine
//! or on one with an older release. The receiver of a copy guards its own reserve in any case.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, DiskRoom, Lack, Node, ReplicaStatus, Role, RoomStatus};

use super::{Step, nodes_on};

/// The room on each machine, as a plan goes on.
#[derive(Clone, Default)]
pub struct Rooms {
    shards: BTreeMap<ShardId, Size>,
    machines: BTreeMap<String, Room>,
    /// By shard: how many shards there were before each doubling, and about how much of its files is from then.
    inherited: BTreeMap<ShardId, Vec<(ShardId, u64)>>,
    /// Where each seat is.
    places: BTreeMap<Node, String>,
    /// The shards that refuse new wallets already, since one of their servers is full.
    full_shards: BTreeSet<ShardId>,
    /// What a joiner has copied already, by its seat and its machine.
    copied: BTreeMap<(Node, String), Size>,
}

#[derive(Clone, Copy, Default)]
struct Size {
    bytes: u64,
    /// The part of that which is its snapshot.
    snapshot_bytes: u64,
    wallets: u64,
    /// The part of `wallets` that stands for holds and bounds.
    holds: u64,
}

#[derive(Clone, Default)]
struct Room {
    /// What its disk has beyond twice its reserve, which is the margin for what is written during the copies.
    spare_bytes: i128,
    reserve_bytes: u64,
    wallets: u64,
    wallets_max: Option<u64>,
    replicas: usize,
    /// Whether a copy links the history that another half has there.
    links: bool,
}

impl Size {
    fn of(status: &ReplicaStatus) -> Self {
        let DiskRoom { own_bytes: bytes, snapshot_bytes, .. } =
            status.room.map(|it| it.disk).unwrap_or_default();
        let wallets = status.room.map_or(status.wallets, |it| it.size_in_wallets);
        Self { bytes, snapshot_bytes, wallets, holds: wallets.saturating_sub(status.wallets) }
    }

    /// What it takes of a disk's spare room.
    fn cost(self) -> i128 {
        (self.bytes + 2 * DiskRoom::reserve_added_by(self.bytes)).into()
    }
}

/// It takes the events that a replica keeps to be of one size.
fn inherited(status: &ReplicaStatus) -> Vec<(ShardId, u64)> {
    let Some(RoomStatus { disk, forgotten, .. }) = status.room else { return Vec::new() };
    let kept = |last: u64| u128::from(last.saturating_sub(forgotten));
    let sealed_bytes = u128::from(disk.sealed_bytes.unwrap_or(0));
    let bytes = |last| (sealed_bytes * kept(last) / kept(status.last_event).max(1)) as u64;
    status.forks.iter().map(|(shards, last)| (*shards, bytes(last.event))).collect()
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
                (known.bytes, known.snapshot_bytes) = (size.bytes, size.snapshot_bytes);
                rooms.inherited.insert(status.node.shard, inherited(status));
            }
            if size.wallets > known.wallets {
                (known.wallets, known.holds) = (size.wallets, size.holds);
            }
        }
        for machine in &cluster.machines {
            let (name, nodes) = (&machine.name, nodes_on(cluster, &machine.name));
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
            let unfinished = own.filter(|it| it.role == Role::Rejoining && Size::of(it).bytes > 0);
            let unfinished = BTreeMap::from_iter(unfinished.map(|it| (it.node, Size::of(it))));
            let links = report.disk.sealed_bytes.is_some();
            let owed = unfinished.iter().map(|(&node, &has)| {
                let is_earlier =
                    |it: &&Node| links && (**it < node || !unfinished.contains_key(it));
                rooms.cost_beside(node, has, nodes.iter().filter(is_earlier).copied())
            });
            let room = Room {
                spare_bytes: spare(report.disk) - owed.sum::<i128>(),
                reserve_bytes: report.disk.reserve_bytes,
                wallets: nodes.iter().map(|&it| rooms.size(it).wallets).sum(),
                wallets_max: report.wallets_max,
                replicas: nodes.len(),
                links,
            };
            if room.wallets_max.is_some_and(|most| room.wallets >= most) {
                rooms.full_shards.extend(nodes.iter().map(|it| it.shard));
            }
            rooms.machines.insert(name.clone(), room);
        }
        rooms
    }

    /// What machine `to` would lack if `node` moved there now.
    pub fn lack(&self, node: Node, to: &str) -> Option<Lack> {
        let room =
            self.machines.get(to).filter(|_| self.places.get(&node).is_some_and(|it| it != to))?;
        // Its next snapshot is written beside the first.
        let rewritten = self.size(node).snapshot_bytes.saturating_sub(room.reserve_bytes);
        let needed = self.cost(node, to) + i128::from(rewritten);
        if let Ok(bytes @ 1..) = u64::try_from(needed - room.spare_bytes) {
            return Some(Lack::Disk { bytes });
        }
        let most = room.wallets_max.filter(|_| room.replicas > 0)?;
        // A full server is a little over its budget. Its successor may be too, if no shard suffers by that.
        let tenants = self.tenants(to);
        let is_full = |node: Node| self.full_shards.contains(&node.shard);
        let mut excess = 0;
        if tenants.clone().all(is_full) {
            excess += most / RoomStatus::OVERSHOOT;
            if is_full(node) {
                let holds: u64 = tenants.chain([node]).map(|it| self.size(it).holds).sum();
                excess += holds.min(most / RoomStatus::BUDGET_PER_HOLDS);
            }
        }
        let wallets = (room.wallets + self.size(node).wallets).saturating_sub(most + excess);
        (wallets > 0).then_some(Lack::Memory { wallets })
    }

    /// Goes on as if `node` had moved to machine `to`.
    pub fn take(&mut self, node: Node, to: &str) {
        let (size, cost) = (self.size(node), self.cost(node, to));
        let Some(from) = self.places.insert(node, to.into()).filter(|it| it != to) else { return };
        let freed = self.cost_beside(node, Size::default(), self.tenants(&from));
        if let Some(room) = self.machines.get_mut(&from) {
            room.spare_bytes += freed;
            (room.wallets, room.replicas) = (room.wallets - size.wallets, room.replicas - 1);
        }
        if let Some(room) = self.machines.get_mut(to) {
            room.spare_bytes -= cost;
            (room.wallets, room.replicas) = (room.wallets + size.wallets, room.replicas + 1);
        }
    }

    /// Whether `steps` have room without any that one of them frees. Those of different shards run at the same
    /// time, and a disk's room comes back only later.
    pub(super) fn fit_in_any_order(&self, steps: &[Step]) -> bool {
        let mut rooms = self.clone();
        steps.iter().all(|Step { node, to }| {
            let fits = rooms.lack(*node, to).is_none();
            let from = rooms.places.get(node).filter(|it| *it != to);
            let kept = from.and_then(|it| Some((it.clone(), rooms.machines.get(it)?.clone())));
            rooms.take(*node, to);
            rooms.machines.extend(kept);
            fits
        })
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
        let links = self.machines.get(to).is_some_and(|it| it.links);
        self.cost_beside(node, copied, self.tenants(to).filter(|_| links))
    }

    /// What a replica that `has` so much is yet to take, on a disk where it shares history with any of the `others`.
    fn cost_beside(&self, node: Node, has: Size, others: impl Iterator<Item = Node>) -> i128 {
        let inherited = self.inherited.get(&node.shard).map_or(&[][..], Vec::as_slice);
        let shared = others.filter(|it| it.shard != node.shard).filter_map(|other| {
            let fork = inherited.iter().rfind(|(it, _)| other.shard % it == node.shard % it);
            fork.map(|&(_, bytes)| bytes)
        });
        let there = has.cost().max(shared.max().unwrap_or(0).into());
        (self.size(node).cost() - there).max(0)
    }

    fn tenants(&self, machine: &str) -> impl Iterator<Item = Node> + Clone {
        self.places.iter().filter(move |it| it.1 == machine).map(|it| *it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: Size = Size { bytes: 3_200, snapshot_bytes: 0, wallets: 60, holds: 0 };

    impl Rooms {
        /// Those that have `told` all have this room, and the shards are of one size.
        pub(in crate::placement) fn alike(
            cluster: &Cluster,
            told: &[tollgate_wire::Machine],
            spare_bytes: i128,
            wallets_max: Option<u64>,
        ) -> Self {
            let mut rooms = Self::new(cluster, &[], &[]);
            rooms.shards.extend((0..cluster.shard_count()).map(|shard| (shard, SHARD)));
            for machine in told {
                let replicas = nodes_on(cluster, &machine.name).len();
                let wallets = SHARD.wallets * replicas as u64;
                let room = Room {
                    spare_bytes,
                    wallets,
                    wallets_max,
                    replicas,
                    links: true,
                    ..Room::default()
                };
                rooms.machines.insert(machine.name.clone(), room);
            }
            rooms
        }
    }

    /// Each shard's seats are on the machines that its word spells.
    fn rooms(shards: &[&str], spare_bytes: i128, wallets_max: u64) -> Rooms {
        let mut rooms = Rooms::default();
        for (shard, machines) in (0..).zip(shards) {
            rooms.shards.insert(shard, SHARD);
            for (seat, name) in (0..).zip(machines.chars().map(String::from)) {
                rooms.places.insert(Node { shard, seat }, name.clone());
                let empty = Room { spare_bytes, wallets_max: Some(wallets_max), ..Room::default() };
                let room = rooms.machines.entry(name).or_insert(empty);
                (room.wallets, room.replicas) = (room.wallets + 60, room.replicas + 1);
            }
        }
        rooms
    }

    /// Moves the first seats of these shards.
    fn refusal(rooms: Rooms, moves: &[(ShardId, &str)]) -> String {
        let step = |&(shard, to): &(_, &str)| Step { node: Node { shard, seat: 0 }, to: to.into() };
        let steps = Vec::from_iter(moves.iter().map(step));
        rooms.check(steps.iter()).err().map(|it| it.to_string()).unwrap_or_default()
    }

    /// Bug 553.
    #[test]
    fn a_machine_needs_the_disk_and_the_memory_for_all_that_it_gets() {
        let (shards, moves) = (["ab", "ab", "cd"], [(0, "c"), (1, "c")]);
        assert_eq!(refusal(rooms(&shards, 6_800, 180), &moves), "");
        assert!(
            refusal(rooms(&shards, 6_799, 180), &moves).contains("c needs at least 1 MiB more")
        );
        assert!(
            refusal(rooms(&shards, 6_800, 179), &moves).contains("c needs --memory for 1 more")
        );
    }

    /// Bug 554. Shards 0 and 2 were one, and so were 1 and 3.
    #[test]
    fn history_that_a_machine_has_already_takes_no_room_there_and_frees_none() {
        let doubled = |spare_bytes| {
            let mut rooms = rooms(&["ab", "ab", "cb", "ab"], spare_bytes, 999);
            rooms.inherited.extend((0..4).map(|shard| (shard, vec![(2, 3_000)])));
            rooms.machines.values_mut().for_each(|it| it.links = true);
            rooms
        };
        assert_eq!(refusal(doubled(400), &[(0, "c")]), "");
        assert!(refusal(doubled(399), &[(0, "c")]).contains("c needs"));
        assert!(refusal(doubled(3_399), &[(1, "c")]).contains("c needs"));
        assert_eq!(refusal(doubled(3_800), &[(1, "c"), (3, "c")]), "");
        let mut rooms = doubled(0);
        rooms.take(Node { shard: 1, seat: 0 }, "new");
        assert_eq!(rooms.machines["a"].spare_bytes, 400);
    }

    #[test]
    fn a_seat_may_take_the_room_of_one_that_has_left_or_go_to_a_machine_that_has_not_told() {
        let full = rooms(&["ab", "ab", "cd", "cd"], 0, 120);
        assert_eq!(refusal(full, &[(2, "new"), (0, "c")]), "");
    }

    #[test]
    fn a_server_may_go_a_little_over_its_budget_only_if_its_shards_are_full_anyway() {
        let mut begun = rooms(&["cb", "ab"], 9_000, 119);
        assert!(refusal(begun.clone(), &[(1, "c")]).contains("--memory"));
        begun.full_shards.extend([0, 1]);
        assert_eq!(refusal(begun, &[(1, "c")]), "");
    }

    #[test]
    fn a_full_servers_successor_may_have_an_eighth_more_in_holds_only() {
        let refusal = |holds, wallets_max| {
            let mut begun = rooms(&["cb", "ab"], 9_000, wallets_max);
            begun.full_shards.extend([0, 1]);
            begun.shards.values_mut().for_each(|size| size.holds = holds);
            refusal(begun, &[(1, "c")])
        };
        assert_eq!(refusal(6, 108), "");
        assert!(refusal(0, 108).contains("--memory") && refusal(30, 100).contains("--memory"));
    }

    #[test]
    fn room_that_another_move_frees_is_not_there_in_every_order() {
        let step = |shard, to: &str| Step { node: Node { shard, seat: 0 }, to: to.into() };
        let full = rooms(&["ab", "ab", "cd", "cd"], 0, 120);
        assert!(full.fit_in_any_order(&[step(2, "new"), step(3, "new")]));
        assert!(!full.fit_in_any_order(&[step(2, "new"), step(0, "c")]));
    }
}
