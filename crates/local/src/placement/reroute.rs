//! Destinations for a shard's moves, once those must be made in another order than was planned.
//!
//! A plan may send a seat where another seat was to leave first. But without the seat that moves, a
//! shard has one seat fewer than at the end. So some zone, and some machine in it, is still short of
//! its final share, and a seat that goes there crowds nothing.

use tollgate_wire::{Cluster, Machine};

use super::{Step, crowding, holders};

/// Takes steps of one shard, and lets them trade destinations, so that in this order they crowd no
/// machine and give no zone the majority. The shard still ends on the same machines.
pub fn reroute(cluster: &Cluster, planned: Vec<Step>) -> Vec<Step> {
    let mut steps = Vec::<Step>::new();
    for step in &planned {
        match steps.iter_mut().find(|it| it.node == step.node) {
            Some(earlier) => earlier.to.clone_from(&step.to),
            None => steps.push(step.clone()),
        }
    }
    let targets = Option::<Vec<_>>::from_iter(steps.iter().map(|it| cluster.machine(&it.to)));
    let (Some(first), Some(mut targets)) = (steps.first(), targets) else { return planned };
    let seats = &cluster.shards[usize::from(first.node.shard)].seats;
    let mut group = Vec::from_iter(holders(cluster, seats));
    let mut end = group.clone();
    for (step, to) in steps.iter().zip(&targets) {
        end[usize::from(step.node.seat)] = to;
    }
    for (turn, step) in steps.iter_mut().enumerate() {
        let seat = usize::from(step.node.seat);
        group.remove(seat);
        let has_room = |to: &&Machine| {
            let [now, last] = [&group, &end].map(|it| crowding(it.iter().copied(), to));
            now.0 < last.0 && now.1 < last.1.max(end.len() / 2)
        };
        let other = targets[turn..].iter().position(has_room).expect("one is short of its share");
        targets.swap(turn, turn + other);
        group.insert(seat, targets[turn]);
        step.to.clone_from(&targets[turn].name);
    }
    // A seat that now stays where it is needs a step only to call off its joiner.
    steps.retain(|it| {
        !cluster.is_on(it.node, &it.to)
            || planned.contains(it)
            || cluster.joiner_of(it.node).is_some()
    });
    steps
}
