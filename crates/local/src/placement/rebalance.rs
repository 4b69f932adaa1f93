//! The moves that take a running cluster to the groups that a new one would have.
//!
//! The [plan](super::plan) for the machines has one row for each shard: a group, and its leader. Any
//! shard may take any row of its home, so the cheapest pairs are matched first. A shard that has its row already
//! costs nothing, and one that is halfway costs less than it did. So planning again after an
//! interruption carries on, and planning again at the end finds nothing to do.
//!
//! Of equally cheap rows a shard takes one near its own number. A server's loops each have a run of
//! consecutive shards, so that keeps a machine's seats and leaders spread over them.

use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Machine, Node, Seat};

use super::{crowding, plan};

/// One seat's move.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// The seat.
    pub node: Node,
    /// The name of the machine that gets it.
    pub to: String,
}

/// The steps that spread the seats and leaders of `cluster` over `machines`. Each shard's must be
/// taken in order, or be [rerouted](super::reroute). A move that a joiner has begun toward one of
/// those machines is finished first.
///
/// # Panics
/// If there are no machines.
pub fn rebalance(cluster: &Cluster, machines: &[Machine]) -> Vec<Step> {
    let (mut steps, mut groups) = (Vec::new(), Vec::new());
    for shard in 0..cluster.shard_count() {
        let holder = |seat| cluster.machine_of(Node { shard, seat }).expect("it was checked");
        let mut group: Vec<_> = (0..cluster.seat_count()).map(holder).collect();
        if let Some((node, joiner)) = cluster.joining(shard)
            && let Some(to) = machines.iter().find(|machine| machine.name == joiner.machine)
        {
            group[usize::from(node.seat)] = to;
            steps.push(Step { node, to: to.name.clone() });
        }
        groups.push(group);
    }

    let homes = &cluster.settings.homes;
    let rows = plan(machines, homes, cluster.shard_count(), cluster.seat_count());
    let mut pairs = Vec::new();
    for (shard, group) in groups.iter().enumerate() {
        let costs = rows.iter().map(|row| Route::best(group, row).cost);
        let distance = |row: usize| (shard / machines.len()).abs_diff(row / machines.len());
        pairs.extend(costs.enumerate().map(|(row, cost)| (cost, distance(row), shard, row)));
    }
    pairs.retain(|&(.., shard, row)| homes.of_shard(shard as _) == homes.of_shard(row as _));
    pairs.sort_unstable();
    let (mut row_of, mut is_taken) = (vec![None; groups.len()], vec![false; rows.len()]);
    for (_, _, shard, row) in pairs {
        if row_of[shard].is_none() && !is_taken[row] {
            (row_of[shard], is_taken[row]) = (Some(row), true);
        }
    }

    for (shard, (group, row)) in groups.iter().zip(row_of).enumerate() {
        let route = Route::best(group, &rows[row.expect("there is a row for each shard")]);
        let node = |seat| Node { shard: shard as ShardId, seat: seat as Seat };
        let step = |(seat, to): (usize, &Machine)| Step { node: node(seat), to: to.name.clone() };
        steps.extend(route.moves.into_iter().map(step));
    }
    steps
}

/// How one shard gets to one row.
struct Route<'a> {
    moves: Vec<(usize, &'a Machine)>,
    cost: Cost,
}

/// In order of weight. Crowding counts if it is worse on the way than at both ends.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    crowds_a_machine: bool,
    gives_a_zone_the_majority: bool,
    /// Two for each move, and more if the leader is not the row's, or if a zone is crowded.
    effort: usize,
}

impl<'a> Route<'a> {
    /// Seat 0 leads, so it should go to the row's leader. But two seats cannot trade machines
    /// without sharing one for a while, and then the shard rather keeps the leader that it has.
    fn best(group: &[&'a Machine], row: &[&'a Machine]) -> Self {
        let route = Self::new(group, row, true);
        if !(route.cost.crowds_a_machine || route.cost.gives_a_zone_the_majority) {
            return route;
        }
        let mut relaxed = Self::new(group, row, false);
        relaxed.cost.effort += 5;
        if relaxed.cost < route.cost { relaxed } else { route }
    }

    fn new(group: &[&'a Machine], row: &[&'a Machine], moves_leader: bool) -> Self {
        let (mut free, mut targets) = (row.to_vec(), vec![None; group.len()]);
        if moves_leader {
            targets[0] = Some(free.remove(0));
        }
        // A seat stays on its machine if it can, and otherwise in its zone.
        let fits: [fn(&Machine, &Machine) -> bool; 3] =
            [|a, b| a.name == b.name, |a, b| a.zone == b.zone, |_, _| true];
        for fits in fits {
            for (target, holder) in targets.iter_mut().zip(group).filter(|it| it.0.is_none()) {
                *target = free.iter().position(|to| fits(holder, to)).map(|it| free.remove(it));
            }
        }
        let mut left: Vec<_> = targets.into_iter().flatten().enumerate().collect();
        left.retain(|&(seat, to)| group[seat].name != to.name);

        let worst = |group: &[&Machine]| {
            let all = group.iter().map(|machine| crowding(group.iter().copied(), machine));
            all.fold((0, 0), |worst, it| (it.0.max(worst.0), it.1.max(worst.1)))
        };
        let (start, end) = (worst(group), worst(row));
        let (mut group, mut moves) = (group.to_vec(), Vec::new());
        let mut cost = Cost {
            crowds_a_machine: false,
            gives_a_zone_the_majority: false,
            effort: 2 * left.len(),
        };
        while !left.is_empty() {
            let harm = |&(seat, to): &(usize, &Machine)| {
                let others = group.iter().enumerate().filter(|it| it.0 != seat).map(|it| *it.1);
                crowding(others, to)
            };
            let next = (0..left.len()).min_by_key(|&it| harm(&left[it])).expect("one is left");
            let (seat, to) = left.remove(next);
            group[seat] = to;
            moves.push((seat, to));
            let (on_machine, in_zone) = worst(&group);
            cost.crowds_a_machine |= on_machine > start.0.max(end.0);
            cost.gives_a_zone_the_majority |= in_zone > start.1.max(end.1).max(group.len() / 2);
            cost.effort += usize::from(in_zone > start.1.max(end.1));
        }
        Self { moves, cost }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Homes, LoopId};

    use super::*;
    use crate::placement::{nodes_on, place, plan_move, reroute, single_points_of_failure};

    fn machines(count: usize, zones: usize) -> Vec<Machine> {
        let machine = |number| Machine {
            name: format!("m{number}"),
            host: format!("10.0.0.{number}"),
            zone: format!("z{}", number % zones),
            gateway_port: 7400,
        };
        (0..count).map(machine).collect()
    }

    /// A cluster on the first machines, which lists the second too.
    fn cluster(before: &[Machine], after: &[Machine]) -> Cluster {
        let shards = place(before, &Homes::NONE, 64, 5, 7401).unwrap();
        let all = if before.len() > after.len() { before } else { after };
        crate::birth::cluster(all.to_vec(), shards, Default::default())
    }

    fn take(cluster: &mut Cluster, Step { node, to }: &Step) {
        let order = plan_move(&mut cluster.clone(), *node, to).unwrap();
        cluster.move_seat(*node, to, order.port, &[0; 32]);
    }

    /// The most and the fewest replicas that count on one of `machines`.
    fn range(cluster: &Cluster, machines: &[Machine], counts: fn(&Node) -> bool) -> [usize; 2] {
        let count = |it: &Machine| nodes_on(cluster, &it.name).into_iter().filter(counts).count();
        let counts = || machines.iter().map(count);
        [counts().min().unwrap(), counts().max().unwrap()]
    }

    #[test]
    fn no_zone_gets_a_majority_on_the_way_to_two_more_machines() {
        let mut all = machines(7, 1);
        for (machine, zone) in all.iter_mut().zip("east east west west north east west".split(' '))
        {
            machine.zone = zone.into();
        }
        for (count, (from, to)) in [16, 64].into_iter().flat_map(|it| [(it, (5, 7)), (it, (7, 5))])
        {
            let shards = place(&all[..from], &Homes::NONE, count, 5, 7401).unwrap();
            let mut cluster = crate::birth::cluster(all.clone(), shards, Default::default());
            for step in rebalance(&cluster, &all[..to]) {
                take(&mut cluster, &step);
                assert!(
                    single_points_of_failure(&cluster).1.is_empty(),
                    "{count} shards, {step:?}"
                );
            }
        }
    }

    #[test]
    fn no_machine_or_zone_is_crowded_whichever_seat_must_move_first() {
        let sizes = [(6, 5), (7, 6), (9, 6), (10, 9), (5, 7), (6, 9), (10, 13)];
        for ((from, to), zones) in sizes.into_iter().flat_map(|it| [(it, 3), (it, 5)]) {
            let (before, after) = (machines(from, zones), machines(to, zones));
            let start = cluster(&before, &after);
            for planned in rebalance(&start, &after).chunk_by(|a, b| a.node.shard == b.node.shard) {
                let end_of = |steps: &[Step]| {
                    let mut cluster = start.clone();
                    for step in steps {
                        let to = start.machine(&step.to).unwrap();
                        let risk = crate::placement::risk(&cluster, step.node, to);
                        assert_eq!(risk, (0, false), "{from} machines, {zones} zones: {steps:?}");
                        take(&mut cluster, step);
                    }
                    let seats = cluster.shards.swap_remove(planned[0].node.shard.into()).seats;
                    std::collections::BTreeSet::from_iter(seats.into_iter().map(|it| it.machine))
                };
                for first in 0..planned.len() {
                    let mut steps = planned.to_vec();
                    steps[..=first].rotate_right(1);
                    assert_eq!(end_of(&reroute(&start, steps)), end_of(planned));
                }
            }
        }
    }

    #[test]
    fn a_cluster_ends_up_as_even_as_a_new_one_and_no_machine_has_two_seats_on_the_way() {
        for (from, to) in [(5, 10), (10, 20), (5, 6), (10, 13), (20, 40), (20, 10), (6, 5), (10, 9)]
        {
            for zones in [3, 5] {
                let (before, after) = (machines(from, zones), machines(to, zones));
                let (mut cluster, new) = (cluster(&before, &after), self::cluster(&after, &after));
                let (shape, steps) = ((from, to, zones), rebalance(&cluster, &after));
                let mut risky = 0;
                for step in &steps {
                    let seats = &cluster.shards[usize::from(step.node.shard)].seats;
                    assert!(seats.iter().all(|seat| seat.machine != step.to), "{shape:?}");
                    take(&mut cluster, step);
                    risky += usize::from(!single_points_of_failure(&cluster).1.is_empty());
                }
                let [seats, leaders] = [|_: &Node| true, |node: &Node| node.seat == 0]
                    .map(|counts| [&cluster, &new].map(|it| range(it, &after, counts)));
                assert_eq!(seats[0], seats[1], "{shape:?}");
                assert!(leaders[0][1] <= leaders[1][1] + 1, "{shape:?}: {leaders:?}");
                assert!(risky <= 1, "{shape:?}");
                assert_eq!(rebalance(&cluster, &after), [], "{shape:?}");
            }
        }
    }

    /// The most shards that one of a server's loops leads.
    fn most_led_by_a_loop(cluster: &Cluster, machines: usize) -> usize {
        let shards = cluster.shard_count();
        let first = LoopId::all(usize::from(shards).div_ceil(machines) as u8).next().unwrap();
        let place = |shard| {
            let machine = cluster.machine_of(Node { shard, seat: 0 }).unwrap();
            (&machine.name, first.for_shard(shard, shards))
        };
        (0..shards)
            .map(|it| (0..shards).filter(|&other| place(other) == place(it)).count())
            .max()
            .unwrap()
    }

    /// Where the groups of machines overlap, a few loops have two.
    #[test]
    fn a_servers_leaders_are_on_different_loops_also_after_a_doubling_and_growth() {
        let sizes = [(3, 12), (5, 15), (5, 30), (10, 30), (20, 60), (40, 120)];
        let mut crowded = Vec::new();
        for ((count, shards), zones) in
            sizes.into_iter().flat_map(|it| [(it, 3), (it, 5), (it, 99)])
        {
            let all = machines(2 * count, zones);
            let placed = place(&all[..count], &Homes::NONE, shards, 5, 7401).unwrap();
            let mut cluster = crate::birth::cluster(all.clone(), placed, Default::default());
            let new = most_led_by_a_loop(&cluster, count);
            cluster.shards.extend_from_within(..);
            let doubled = most_led_by_a_loop(&cluster, count);
            for Step { node, to } in rebalance(&cluster, &all) {
                cluster.shards[usize::from(node.shard)].seats[usize::from(node.seat)].machine = to;
            }
            let most = [new, doubled, most_led_by_a_loop(&cluster, 2 * count)];
            crowded.extend((most != [1; 3]).then_some((count, shards, zones, most)));
        }
        assert_eq!(crowded, []);
    }

    #[test]
    fn ten_machines_become_twenty_in_the_fewest_moves_however_often_that_is_interrupted() {
        let (before, after) = (machines(10, 3), machines(20, 3));
        let (mut cluster, mut moves) = (cluster(&before, &after), 0);
        while let [first, rest @ ..] = &rebalance(&cluster, &after)[..] {
            let mut steps = [first].into_iter().chain(rest).take(7).peekable();
            while let Some(step) = steps.next() {
                if steps.peek().is_some() || rest.len() < 7 {
                    take(&mut cluster, step);
                    moves += 1;
                } else {
                    cluster.begin_joining(step.node, &step.to, 9_000);
                }
            }
        }
        assert_eq!(moves, 160);
        assert_eq!(range(&cluster, &after, |node| node.seat == 0), [3, 4]);
    }
}
