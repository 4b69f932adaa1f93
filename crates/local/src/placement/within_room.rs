//! Spreading seats when some machines are nearly full.
//!
//! The groups of a new cluster may need moves between machines that are no better off for them. If those have
//! no room, seats move singly instead, and only where that makes a shard safer or the machines more even.

use std::{cmp::Reverse, collections::BTreeMap};

use anyhow::Result;
use tollgate_wire::{Cluster, Machine, Node};

use super::{Rooms, Step, company, evacuate, is_wanted_at_home, nodes_on, rebalance};

/// The steps that spread the seats over `machines`, as far as those have room.
///
/// They fail the [check](Rooms::check) if a seat that must move fits nowhere.
pub fn spread(cluster: &Cluster, machines: &[Machine], rooms: &Rooms) -> Result<Vec<Step>> {
    let ideal = rebalance(cluster, machines);
    if rooms.fit_in_any_order(&ideal) {
        return Ok(ideal);
    }
    let direct = direct_steps(cluster, machines, rooms.clone())?;
    let fit = |steps: &[Step]| rooms.clone().check(steps.iter()).is_ok();
    Ok(if fit(&direct) || !fit(&ideal) { direct } else { ideal })
}

/// Whether the machines would have more equal numbers of seats after `steps`.
pub fn evens_out(cluster: &Cluster, steps: &[Step]) -> bool {
    let squares = |cluster: &Cluster| -> usize {
        cluster.machines.iter().map(|it| nodes_on(cluster, &it.name).len().pow(2)).sum()
    };
    let mut plan = cluster.clone();
    steps.iter().for_each(|step| seat(&mut plan, step));
    squares(&plan) < squares(cluster)
}

/// First the moves that have begun or must be made, and then those that help. No seat moves twice.
fn direct_steps(cluster: &Cluster, machines: &[Machine], mut rooms: Rooms) -> Result<Vec<Step>> {
    let must_move = |&node: &Node| {
        let joins = |to: &Machine| {
            cluster.joiner_of(node).is_some_and(|it| it.machine == to.name)
                && rooms.lack(node, &to.name).is_none()
        };
        machines.iter().any(joins) || !machines.iter().any(|it| cluster.is_on(node, &it.name))
    };
    let nodes = Vec::from_iter(cluster.nodes().filter(must_move));
    let mut steps = evacuate(cluster, &nodes, machines, &[], rooms.clone())?;
    let (mut plan, mut movable) = (cluster.clone(), Vec::from_iter(cluster.nodes()));
    for turn in 0.. {
        if turn == steps.len() {
            steps.extend(helpful_step(&plan, machines, &movable, &rooms));
        }
        let Some(step) = steps.get(turn) else { break };
        seat(&mut plan, step);
        rooms.take(step.node, &step.to);
        movable.retain(|&node| node != step.node);
    }
    Ok(steps)
}

/// A move that has room and helps, off the machine with the most seats that has one. Harm is weighed as for a
/// new cluster.
fn helpful_step(
    plan: &Cluster,
    machines: &[Machine],
    movable: &[Node],
    rooms: &Rooms,
) -> Option<Step> {
    let mut seats = BTreeMap::<&str, Vec<Node>>::new();
    for node in plan.nodes() {
        seats.entry(&plan.placement(node)?.machine).or_default().push(node);
    }
    let on = |machine: &Machine| seats.get(&*machine.name).map_or(&[][..], Vec::as_slice);
    let led = |machine: &Machine| on(machine).iter().filter(|it| it.seat == 0).count();
    let harm = |node: Node, to: &Machine| {
        let (on_machine, in_zone) = company(plan, node, to);
        let home = plan.settings.homes.of_shard(node.shard);
        let is_wanted = is_wanted_at_home(home, plan.seat_count(), in_zone, to);
        (on_machine, !is_wanted, in_zone, on(to).len() - usize::from(plan.is_on(node, &to.name)))
    };
    let mut sources = Vec::from_iter(machines);
    sources.sort_by_key(|it| Reverse((on(it).len(), led(it))));
    sources.into_iter().find_map(|from| {
        let mut moves = Vec::new();
        for &node in on(from).iter().filter(|it| movable.binary_search(it).is_ok()) {
            let now = harm(node, from);
            let harms = machines.iter().map(|to| (harm(node, to), node, to));
            moves.extend(harms.filter(|it| it.0 < now).map(|(then, node, to)| {
                // Seat 0 leads, so it is the one to move just if that evens out the leaders.
                let misplaces_leader = (node.seat == 0) != (led(from) > led(to) + 1);
                ((Reverse((now.0, now.1, now.2)), then, misplaces_leader), node, to)
            }));
        }
        moves.sort_by_key(|it| it.0);
        let (_, node, to) = moves.into_iter().find(|it| rooms.lack(it.1, &it.2.name).is_none())?;
        Some(Step { node, to: to.name.clone() })
    })
}

fn seat(plan: &mut Cluster, Step { node, to }: &Step) {
    plan.shards[usize::from(node.shard)].seats[usize::from(node.seat)].machine.clone_from(to);
}

#[cfg(test)]
mod tests {
    use tollgate_wire::Homes;

    use super::*;
    use crate::placement::{place, single_points_of_failure};

    /// A cluster of `count` machines, each in its own zone, with its seats on the first `used`.
    fn cluster(count: usize, used: usize, shards: u16) -> Cluster {
        let machine = |number| Machine {
            name: format!("m{number}"),
            host: format!("10.0.0.{number}"),
            zone: format!("z{number}"),
            gateway_port: 7400,
        };
        let machines = Vec::from_iter((0..count).map(machine));
        let shards = place(&machines[..used], &Homes::NONE, shards, 3, 7401).unwrap();
        crate::birth::cluster(machines, shards, Default::default())
    }

    /// Those machines' disks are nearly full, or else their memory is.
    fn kinds_of_full(cluster: &Cluster, full: &[Machine]) -> [Rooms; 2] {
        [(-9_000_000, None), (9_000_000, Some(60))]
            .map(|it| Rooms::alike(cluster, full, it.0, it.1))
    }

    /// Takes the steps, which must pass the check and crowd no machine. Gives each machine's number of seats.
    fn seats_after(cluster: &Cluster, machines: &[Machine], rooms: Rooms) -> Vec<usize> {
        let (steps, mut plan) = (spread(cluster, machines, &rooms).unwrap(), cluster.clone());
        rooms.check(steps.iter()).unwrap();
        for step in &steps {
            seat(&mut plan, step);
            assert_eq!(single_points_of_failure(&plan), (vec![], vec![]));
        }
        plan.machines.iter().map(|it| nodes_on(&plan, &it.name).len()).collect()
    }

    /// Bug 605.
    #[test]
    fn new_machines_take_their_share_from_full_ones() {
        for (old, new) in [(3, 1), (3, 2), (3, 3), (4, 1), (5, 1), (10, 3)] {
            for shards in [4, 16, 64] {
                let cluster = cluster(old + new, old, shards);
                for rooms in kinds_of_full(&cluster, &cluster.machines[..old]) {
                    let seats = seats_after(&cluster, &cluster.machines, rooms);
                    let share = usize::from(shards) * 3 / (old + new);
                    assert!(seats[old..].iter().all(|&it| it >= share), "{seats:?}");
                }
            }
        }
    }

    /// Bug 605.
    #[test]
    fn a_leaving_machines_seats_go_to_those_with_room_or_nowhere() {
        let cluster = cluster(7, 7, 16);
        let staying = &cluster.machines[..6];
        for rooms in kinds_of_full(&cluster, &staying[..2]) {
            assert_eq!(seats_after(&cluster, staying, rooms)[6], 0);
        }
        for rooms in kinds_of_full(&cluster, staying) {
            let steps = spread(&cluster, staying, &rooms).unwrap();
            assert!(rooms.check(steps.iter()).is_err());
        }
    }

    #[test]
    fn machines_with_room_get_the_groups_of_a_new_cluster() {
        let cluster = cluster(4, 3, 16);
        let (all, rooms) =
            (&cluster.machines, Rooms::alike(&cluster, &cluster.machines, 1 << 30, None));
        assert_eq!(spread(&cluster, all, &rooms).unwrap(), rebalance(&cluster, all));
        assert!(evens_out(&cluster, &rebalance(&cluster, all)) && !evens_out(&cluster, &[]));
    }
}
