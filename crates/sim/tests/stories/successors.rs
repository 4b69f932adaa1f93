//! A leader that cannot serve must find a successor that can.

/// The leader's archive is stuck, its disk is the quickest, and two of the others take a second to sync.
fn a_stuck_leader_among_uneven_disks(election_timeout_ms: u64) {
    tollgate_sim::tell(&format!(
        "
        five seats
        set election_timeout_ms {election_timeout_ms}
        set heartbeat_ms 31
        fund alice 100
        hand over leader of alice to seat 1
        wait 100ms
        slow disks 0,4 of alice by 1000ms; slow disks 2,3 of alice by 180ms
        slow disks 1 of alice by 40ms; jam the archive of seat 1 of alice
        wait 10000ms
        redeem alice 1                 => completed
        "
    ));
}

#[test]
fn a_stuck_leader_hands_over_to_a_follower_that_can_keep_the_lead() {
    a_stuck_leader_among_uneven_disks(300);
}

#[test]
fn even_if_every_follower_takes_over_an_election_timeout_to_sync() {
    a_stuck_leader_among_uneven_disks(93);
}
