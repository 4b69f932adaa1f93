//! Which machine each seat goes to.
//!
//! Seats are dealt one at a time, each to the machine that does the least harm. In order of
//! weight: the shard should survive the loss of a machine, then of a zone; leaders should be
//! spread evenly; and so should replicas.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tollgate_wire::{Cluster, Machine, Move, Node, Placement, Shard};

/// Places `shards` shards of `replicas` seats. Each host's replicas listen from `base_port` up.
pub fn place(
    machines: &[Machine],
    shards: u16,
    replicas: u8,
    base_port: u16,
) -> Result<Vec<Shard>> {
    ensure!(!machines.is_empty(), "a cluster needs at least one machine");
    let mut table = Table {
        machines,
        holders: vec![Vec::new(); shards.into()],
        loads: vec![0; machines.len()],
    };
    // Every seat 0 is dealt first, so that nothing stands in the way of spreading the leaders.
    (0..replicas).for_each(|_| table.deal_round());
    while table.even_out() {}

    let mut placed = vec![Shard { seats: Vec::new() }; shards.into()];
    for (shard, holders) in table.holders.iter().enumerate() {
        for machine in holders.iter().map(|&holder| &machines[holder]) {
            let port = free_port(machines, &placed, &machine.host, base_port)?;
            placed[shard].seats.push(Placement::first(machine.name.clone(), port));
        }
    }
    Ok(placed)
}

/// Seats being dealt. Machines are named by their place in the list.
struct Table<'a> {
    machines: &'a [Machine],
    /// By shard and seat.
    holders: Vec<Vec<usize>>,
    /// How many seats each machine holds.
    loads: Vec<usize>,
}

impl Table<'_> {
    /// Deals each shard its next seat.
    fn deal_round(&mut self) {
        // Ties go to the zone that has had least this round, so leaders alternate between zones.
        let mut zone_loads = BTreeMap::new();
        for shard in 0..self.holders.len() {
            let harm = |&to: &usize| {
                let zone_load = zone_loads.get(&self.machines[to].zone).copied().unwrap_or(0);
                (self.crowding(&self.holders[shard], to), self.loads[to], zone_load)
            };
            let to = (0..self.machines.len()).min_by_key(harm).expect("there is a machine");
            *zone_loads.entry(&self.machines[to].zone).or_default() += 1;
            self.loads[to] += 1;
            self.holders[shard].push(to);
        }
    }

    /// Passes followers to machines that hold at least two fewer, where that crowds no shard more.
    /// Says whether it passed any.
    fn even_out(&mut self) -> bool {
        let mut passed = false;
        for shard in 0..self.holders.len() {
            for seat in 1..self.holders[shard].len() {
                let mut others = self.holders[shard].clone();
                let from = others.remove(seat);
                let is_better = |&to: &usize| {
                    self.loads[to] + 1 < self.loads[from]
                        && self.crowding(&others, to) <= self.crowding(&others, from)
                };
                if let Some(to) = (0..self.machines.len()).find(is_better) {
                    self.loads[from] -= 1;
                    self.loads[to] += 1;
                    (self.holders[shard][seat], passed) = (to, true);
                }
            }
        }
        passed
    }

    fn crowding(&self, holders: &[usize], to: usize) -> (usize, usize) {
        crowding(holders.iter().map(|&holder| &self.machines[holder]), &self.machines[to])
    }
}

/// Plans to give `node`'s seat to machine `to`. It marks the place as taken in `plan`, which is a
/// scratch copy of the cluster file: only the shard itself can really move the seat.
pub fn plan_move(plan: &mut Cluster, node: Node, to: &str) -> Result<Move> {
    let machine = plan.machine(to).with_context(|| format!("there is no machine {to}"))?;
    let old = plan.placement(node).with_context(|| format!("there is no replica {node}"))?;
    let ports = plan.shards.iter().flat_map(|shard| &shard.seats).map(|seat| seat.port);
    let base_port = ports.min().expect("a cluster has replicas");
    let port = free_port(&plan.machines, &plan.shards, &machine.host, base_port)?;
    let order = Move { seat: node.seat, generation: old.generation, machine: to.into(), port };
    plan.shards[usize::from(node.shard)].seats[usize::from(node.seat)] = Placement::first(to, port);
    Ok(order)
}

/// Of `machines`, the one other than its present on which `node` would do the least harm.
pub fn best_other_machine<'a>(
    cluster: &Cluster,
    node: Node,
    machines: &'a [Machine],
) -> Option<&'a Machine> {
    let mut others = cluster.shards.get(usize::from(node.shard))?.seats.clone();
    let present = others.remove(node.seat.into()).machine;
    let candidates = machines.iter().filter(|machine| machine.name != present);
    candidates.min_by_key(|machine| {
        (crowding(holders(cluster, &others), machine), nodes_on(cluster, &machine.name).len())
    })
}

/// The replicas on one machine.
pub fn nodes_on(cluster: &Cluster, machine: &str) -> Vec<Node> {
    cluster.nodes().filter(|&node| cluster.is_on(node, machine)).collect()
}

/// The machines and zones whose loss would take some shard's majority with it.
pub fn single_points_of_failure(cluster: &Cluster) -> (Vec<&str>, Vec<&str>) {
    let (mut machines, mut zones) = (Vec::new(), Vec::new());
    for machine in &cluster.machines {
        for shard in &cluster.shards {
            let (on_machine, in_zone) = crowding(holders(cluster, &shard.seats), machine);
            if on_machine * 2 > shard.seats.len() && !machines.contains(&machine.name.as_str()) {
                machines.push(machine.name.as_str());
            }
            if in_zone * 2 > shard.seats.len() && !zones.contains(&machine.zone.as_str()) {
                zones.push(machine.zone.as_str());
            }
        }
    }
    (machines, zones)
}

/// How many of a shard's `holders` are `machine`, and how many are in its zone.
fn crowding<'a>(holders: impl Iterator<Item = &'a Machine>, machine: &Machine) -> (usize, usize) {
    holders.fold((0, 0), |(on_machine, in_zone), holder| {
        (
            on_machine + usize::from(holder == machine),
            in_zone + usize::from(holder.zone == machine.zone),
        )
    })
}

fn holders<'a>(cluster: &'a Cluster, seats: &'a [Placement]) -> impl Iterator<Item = &'a Machine> {
    seats.iter().filter_map(|seat| cluster.machine(&seat.machine))
}

/// The lowest port from `base_port` up that nothing in the cluster uses on `host`.
fn free_port(machines: &[Machine], shards: &[Shard], host: &str, base_port: u16) -> Result<u16> {
    let there: Vec<_> = machines.iter().filter(|machine| machine.host == host).collect();
    let seats = shards.iter().flat_map(|shard| &shard.seats);
    let replicas = seats.filter(|seat| there.iter().any(|machine| machine.name == seat.machine));
    let gateways = there.iter().map(|machine| machine.gateway_port);
    let taken: BTreeSet<_> = replicas.map(|seat| seat.port).chain(gateways).collect();
    (base_port..=u16::MAX)
        .find(|port| !taken.contains(port))
        .with_context(|| format!("{host} has too few ports above {base_port}; start lower"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Machines are listed zone by zone, which is the order that would fool a plain round robin.
    fn cluster(machines: usize, zones: usize, shards: u16, replicas: u8) -> Cluster {
        let machine = |number| Machine {
            name: format!("m{number}"),
            host: format!("10.0.0.{number}"),
            zone: format!("z{}", number * zones / machines),
            gateway_port: 7400,
        };
        let machines: Vec<_> = (0..machines).map(machine).collect();
        let shards = place(&machines, shards, replicas, 7399).unwrap();
        crate::birth::cluster(machines, shards, Default::default())
    }

    /// The difference between the machines with the most and the fewest replicas that count.
    fn spread(cluster: &Cluster, counts: impl Fn(&Node) -> bool) -> usize {
        let count = |m: &Machine| nodes_on(cluster, &m.name).iter().filter(|n| counts(n)).count();
        let counts: Vec<_> = cluster.machines.iter().map(count).collect();
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    #[test]
    fn shards_survive_a_machine_or_a_zone_and_the_work_is_even() {
        for shape @ (machines, zones, shards, replicas) in [
            (40, 3, 64, 5),
            (40, 4, 64, 5),
            (5, 3, 8, 5),
            (5, 5, 8, 5),
            (9, 3, 16, 3),
            (6, 3, 7, 5),
            (3, 3, 4, 3),
        ] {
            let cluster = cluster(machines, zones, shards, replicas);
            cluster.check().unwrap();
            for shard in &cluster.shards {
                let holders: BTreeSet<_> = shard.seats.iter().map(|seat| &seat.machine).collect();
                assert_eq!(holders.len(), usize::from(replicas), "{shape:?}");
            }
            assert_eq!(single_points_of_failure(&cluster), (vec![], vec![]), "{shape:?}");
            assert!(spread(&cluster, |node| node.seat == 0) <= 1, "{shape:?}");
            assert!(spread(&cluster, |_| true) <= 1, "{shape:?}");
        }
    }

    #[test]
    fn too_few_machines_share_each_shard_evenly() {
        assert_eq!(single_points_of_failure(&cluster(3, 3, 8, 5)), (vec![], vec![]));
        assert_eq!(single_points_of_failure(&cluster(2, 1, 8, 5)), (vec!["m0", "m1"], vec!["z0"]));
    }

    #[test]
    fn a_moved_seat_gets_a_free_port_and_a_new_generation_apart_from_its_peers() {
        let (mut cluster, node) = (cluster(6, 3, 8, 5), Node { shard: 3, seat: 2 });
        let to = best_other_machine(&cluster, node, &cluster.machines).unwrap().name.clone();
        assert!(cluster.shards[3].seats.iter().all(|seat| seat.machine != to));
        let order = plan_move(&mut cluster.clone(), node, &to).unwrap();
        cluster.move_seat(node, &order.machine, order.port, &[0; 32]);
        cluster.check_addresses([node]).unwrap();
        cluster.check().unwrap();
        assert_eq!(cluster.placement(node).unwrap().generation, 1);
    }
}
