//! Servers with several event loops, each of which has a network of its own.

use super::{
    shared::{SHARDS, machine, seat, serve_loop},
    *,
};

/// Machine 0 has two loops, which are networks 0 and 1. Machine 1 has four, one for each shard.
fn uneven() -> Shardlet {
    let loops = |number, count| LoopId::all(count).map(move |id| (machine(number), id));
    Shardlet::of_loops(loops(0, 2).chain(loops(1, 4)))
}

fn ends(first: u16, second: u16) -> [(usize, Node); 2] {
    [(usize::from(first / 2), seat(first, 0)), (usize::from(2 + second), seat(second, 1))]
}

#[test]
fn loops_find_each_other_whoever_dials_first_however_many_each_server_has() {
    for first in [0, 1] {
        let mut all = uneven();
        for pair in (0..SHARDS).flat_map(|one| (0..SHARDS).map(move |other| ends(one, other))) {
            all.reach(pair[first], pair[1 - first]);
            all.reach(pair[1 - first], pair[first]);
        }
        assert!((0..6).all(|network| all.gone(network).is_empty()));
    }
}

#[test]
fn a_loop_needs_a_connection_only_with_the_loops_that_have_its_shards() {
    let mut all = uneven();
    (0..SHARDS).map(|shard| ends(shard, shard)).for_each(|[one, other]| all.reach(other, one));
    let peers = |network: &Network<String>| {
        network.routes.values().filter(|route| route.dialled.is_some()).count()
    };
    all.run_until(|all| all.networks.iter().map(peers).eq([2, 2, 1, 1, 1, 1]));
}

#[test]
fn when_a_server_dies_each_loop_hears_that_the_peers_of_its_shards_are_gone() {
    let mut all = uneven();
    (0..SHARDS).map(|shard| ends(shard, shard)).for_each(|[one, other]| all.reach(one, other));
    all.networks.truncate(2);
    all.run_until(|all| (0..SHARDS).all(|it| all.gone(usize::from(it / 2)).contains(&seat(it, 1))));
}

/// Its last frames may still be on their way, and would undo what the replicas know of its successor.
#[test]
fn an_earlier_process_is_no_longer_heard_however_many_loops_its_successor_has() {
    let first_of = |count| LoopId::all(count).next().unwrap();
    let (ours, theirs) = (seat(0, 0), seat(0, 1));
    for (before, after) in [(2, 2), (1, 2), (4, 1)] {
        let loops = [(machine(0), LoopId::ONLY), (machine(1), first_of(before))];
        let mut all = Shardlet::of_loops(loops.into_iter());
        all.reach((1, theirs), (0, ours));
        let mut earlier = all.networks.remove(1);
        earlier.listeners.clear();
        all.networks.push(serve_loop(&earlier.cluster, machine(1), first_of(after)));
        (0..100).for_each(|_| all.turn(0));
        all.received[0].clear();
        all.reach((1, theirs), (0, ours));

        earlier.send(Instant::now(), theirs, ours, &"late".into());
        earlier.flush(Instant::now());
        (0..100).for_each(|_| all.turn(0));
        let is_heard = all.received[0].contains(&message(theirs, ours, "late"));
        assert!(!is_heard, "with {before} loops and then {after}");
    }
}
