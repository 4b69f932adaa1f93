//! An overloaded process whose peers accept its dials, and are slow to answer them.

use tollgate_wire::Shard;

use super::*;
use crate::net::dial_limit::{DIAL_COUNTS_FOR, DIALS_MAX};

#[test]
fn an_overloaded_process_dials_few_other_shards_at_a_time_and_all_in_the_end() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let seat = Placement::first("m1", silent.local_addr().unwrap().port());
    let mut cluster = cluster();
    cluster.shards[0].seats[1] = seat.clone();
    cluster.shards.resize(1 + 3 * DIALS_MAX, Shard::new(vec![seat; 3]));
    let (mut network, start) = (bind(cluster, 0, None).unwrap(), Instant::now());
    // Its own shard comes last, and is dialled all the same.
    let mut connections_after_hellos = |now| {
        for to in (0..=3 * DIALS_MAX as u16).rev().map(|shard| Node { shard, seat: 1 }) {
            if network.admit_despite_overload(now, node(0), to) {
                network.send(now, node(0), to, &"hello".to_owned());
            }
        }
        network.connections.len()
    };
    let counts =
        [0, 0, 1, 2].map(|waits| connections_after_hellos(start + DIAL_COUNTS_FOR * waits));
    assert_eq!(counts, [1, 1, 2, 3].map(|rounds| 1 + rounds * DIALS_MAX));
}
