//! A connection between two servers that stays open and carries nothing.

use tollgate_ledger::VERSION_20;

use super::*;

/// Seat 0 has dialled seat 1, by the connection that is given.
fn pair(is_finalized: bool) -> (Shardlet, Id) {
    let mut all = Shardlet::open();
    if is_finalized {
        all.networks.iter_mut().for_each(|it| it.require(Instant::now(), VERSION_20));
    }
    all.send(0, 1, "first");
    all.run_until_heard(1, 0, "first");
    all.run_until(|all| {
        let first = &all.networks[0];
        first.way_to(peer(1)).is_some_and(|id| first.connections[&id].deadline.is_none())
    });
    let id = all.networks[0].way_to(peer(1)).unwrap();
    (all, id)
}

/// Seat 0 writes to seat 1 as if so many seconds had passed, and reads what has come.
fn say_after(all: &mut Shardlet, seconds: u64) {
    let (network, now) = (&mut all.networks[0], Instant::now() + Duration::from_secs(seconds));
    network.wait(Instant::now()).unwrap();
    network.receive(now, 0).for_each(drop);
    network.send(now, node(0), node(1), &seconds.to_string());
    network.flush(now);
}

#[test]
fn a_connection_whose_bytes_are_taken_and_never_read_is_dialled_again() {
    let (mut all, id) = pair(true);
    (0..10).for_each(|seconds| say_after(&mut all, seconds));
    assert!(!all.networks[0].connections.contains_key(&id));
    say_after(&mut all, 11);
    all.run_until_heard(1, 0, "11");
}

#[test]
fn one_that_is_only_written_to_is_kept() {
    let (mut all, id) = pair(true);
    for seconds in (0..60).step_by(10) {
        say_after(&mut all, seconds);
        let silent_at = all.networks[0].connections[&id].input.end();
        say_after(&mut all, seconds + 3);
        all.run_until(|all| all.networks[0].connections[&id].input.end() > silent_at);
    }
    assert_eq!(all.networks[0].way_to(peer(1)), Some(id));
}

#[test]
fn a_server_that_may_be_of_the_last_release_is_not_pinged() {
    let (mut all, id) = pair(false);
    (0..10).for_each(|seconds| say_after(&mut all, seconds));
    assert_eq!(all.networks[0].way_to(peer(1)), Some(id));
}
