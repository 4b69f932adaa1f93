//! Alice's shard has rebooted, and loses touch with its leader during the reconciliation or soon after.

/// Ends when seat 0 has been elected, and has yet to ask Bob's shard to agree with its books.
const REBOOT: &str = "
    fund alice 100
    fund bob 1
    slow disks of alice by 20ms
    restart shard of alice
    wait for an entry at seat 2 of alice";

fn only_seat_1_reaches_the_other_shard(more_cuts: &str) {
    tollgate_sim::tell(&format!(
        "
        {REBOOT}; separate alice from bob
        wait 500ms
        trouble of seat 0 of alice     => awaits_shards
        reconnect; cut 0,2 of alice from 0,1,2 of bob
        {more_cuts}
        wait 10000ms
        trouble of seat 2 of alice     => none
        redeem alice 1                 => completed
        "
    ));
}

#[test]
fn a_follower_asks_for_a_leader_that_cannot_reach_the_other_shard() {
    only_seat_1_reaches_the_other_shard("");
}

/// Bug 335.
#[test]
fn even_if_that_follower_is_cut_from_the_leader() {
    only_seat_1_reaches_the_other_shard("cut 0 of alice from 1 of alice");
}

/// Its new process uses the numbers of its floods again, and those are dropped. But the leader's own get through.
#[test]
fn or_has_restarted_after_many_floods() {
    tollgate_sim::tell(&format!(
        "
        {REBOOT}; separate alice from bob
        wait 60000ms
        trouble of seat 0 of alice     => awaits_shards
        stop seat 1 of alice; start seat 1 of alice; wait 1000ms
        reconnect; cut 0,2 of alice from 0,1,2 of bob; cut 0 of alice from 1 of alice
        wait 5000ms
        trouble of seat 2 of alice     => none
        redeem alice 1                 => completed
        "
    ));
}

/// Seat 2 misses the end of the reconciliation, and later skips that part of the log.
fn the_leader_is_lost_after_a_skip(delay: &str) {
    tollgate_sim::tell(&format!(
        "
        keep a short log
        {REBOOT}; cut 2 of alice from 0,1 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        reconnect; separate alice from bob; wait for an entry at seat 2 of alice; \
            wait {delay}; kill seat 0 of alice
        give history to seat 2 of alice
        wait 10000ms
        trouble of seat 1 of alice     => none
        redeem alice 1                 => completed
        "
    ));
}

#[test]
fn a_follower_that_skips_the_end_of_a_reconciliation_learns_of_it_from_its_leader() {
    the_leader_is_lost_after_a_skip("500ms");
}

#[test]
fn even_if_that_leader_is_lost_just_after_the_skip() {
    the_leader_is_lost_after_a_skip("1ms");
}

/// It has none of the leader's entries, so it cannot compare the books itself.
#[test]
fn a_follower_that_has_never_heard_the_leader_still_carries_its_questions() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1
        pay alice bob 10 safe          => completed
        cut 0 of alice from 1 of alice; cut 0,2 of alice from 0,1,2 of bob
        restart shard of alice; hold elections at seat 1 of alice; hold elections at seat 2 of alice
        wait 9000ms
        trouble of seat 2 of alice     => none
        redeem alice 1                 => completed
        ",
    );
}
