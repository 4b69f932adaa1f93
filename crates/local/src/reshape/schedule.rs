//! Which moves may be under way at the same time.

use tollgate_ledger::ShardId;
use tollgate_wire::Cluster;

use crate::placement::{self, Step};

/// A move, and whether it is exempt from the limit. A shard that is short already should not wait.
pub(super) struct Pending {
    pub step: Step,
    pub is_urgent: bool,
}

/// The place in `waiting` of a move that may begin beside those that are `running`.
///
/// A shard makes one move at a time, in order. A machine takes part in `limit` at most, as one of the
/// shard's holders or as the destination. The destination does the most work, so it counts twice.
pub(super) fn next(
    cluster: &Cluster,
    waiting: &[Pending],
    running: &[Step],
    limit: usize,
) -> Option<usize> {
    let seats = |step: &Step| &cluster.shards[usize::from(step.node.shard)].seats;
    let weight = |step: &Step, machine: &str| match step.to == machine {
        true => 2,
        false => usize::from(seats(step).iter().any(|seat| seat.machine == machine)),
    };
    let fits = |step: &Step| {
        let mut machines = seats(step).iter().map(|seat| &seat.machine).chain([&step.to]);
        machines.all(|machine| {
            let load: usize = running.iter().map(|other| weight(other, machine)).sum();
            load == 0 || load + weight(step, machine) <= limit
        })
    };
    let mut is_busy = vec![false; cluster.shards.len()];
    running.iter().for_each(|step| is_busy[usize::from(step.node.shard)] = true);
    waiting.iter().position(|Pending { step, is_urgent }| {
        let was_busy = std::mem::replace(&mut is_busy[usize::from(step.node.shard)], true);
        !was_busy && (*is_urgent || fits(step))
    })
}

/// Gives the moves of `shard` the destinations that suit their new order.
pub(super) fn reroute(cluster: &Cluster, waiting: &mut Vec<Pending>, shard: ShardId) {
    let steps = waiting.iter().map(|it| &it.step).filter(|it| it.node.shard == shard);
    let mut steps = placement::reroute(cluster, steps.cloned().collect()).into_iter().peekable();
    waiting.retain_mut(|Pending { step, .. }| match steps.next_if(|it| it.node == step.node) {
        Some(new) => {
            *step = new;
            true
        }
        None => step.node.shard != shard,
    });
}

#[cfg(test)]
mod tests {
    use tollgate_wire::{Machine, Node};

    use tollgate_wire::Homes;

    use super::*;
    use crate::placement::place;

    #[test]
    fn a_shard_moves_one_seat_at_a_time_and_a_machine_takes_part_in_few_moves() {
        let machine = |name: &str| Machine {
            name: name.into(),
            host: name.into(),
            zone: name.into(),
            gateway_port: 1,
        };
        let machines = ["a", "b", "c"].map(machine);
        let shards = place(&machines, &Homes::NONE, 8, 3, 2).unwrap();
        let cluster = crate::birth::cluster(machines.into(), shards, Default::default());
        let begun = |is_urgent, to: fn(u16) -> String| {
            let step = |node: Node| Pending { step: Step { node, to: to(node.shard) }, is_urgent };
            let (mut waiting, mut running) =
                (Vec::from_iter(cluster.nodes().map(step)), Vec::new());
            while let Some(place) = next(&cluster, &waiting, &running, 4) {
                running.push(waiting.remove(place).step);
            }
            assert!(running.iter().all(|step| step.node.seat == 0));
            running.len()
        };
        assert_eq!(begun(false, |shard| format!("new{shard}")), 4);
        assert_eq!(begun(false, |_| "new".into()), 2);
        assert_eq!(begun(true, |_| "new".into()), 8);
    }
}
