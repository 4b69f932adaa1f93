//! After a power cut, two replicas of Bob's shard reach each other neither directly nor through a third.

/// The `fault` strikes before the power cut, and lasts.
fn every_shard_serves_after_a_power_cut(seats: &str, fault: &str, balances: &str) {
    tollgate_sim::tell(&format!(
        "
        {seats}
        fund alice 100; fund bob 100; fund carol 1; fund dave 1
        {fault}
        restart the client
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        wait 7000ms
        pay alice carol 10 safe        => completed
        pay alice bob 10 safe          => completed
        balances                       => {balances}
        "
    ));
}

const PLAIN: &str = "alice 80, bob 110, carol 11, dave 1";

#[test]
fn a_replica_that_reaches_only_other_shards_holds_up_none() {
    every_shard_serves_after_a_power_cut("", "cut 0,1 of bob from 2 of bob", PLAIN);
}

#[test]
fn nor_does_one_that_reaches_only_one_replica_of_the_last_shard_to_be_tried() {
    let cuts = "cut 0,1 of bob from 2 of bob; cut 2 of bob from 1,2 of alice
        cut 2 of bob from 0,1,2 of carol; cut 2 of bob from 0,1,2 of dave";
    every_shard_serves_after_a_power_cut("", cuts, PLAIN);
}

#[test]
fn nor_does_one_that_hears_no_peer_or_that_none_hears() {
    every_shard_serves_after_a_power_cut("", "cut 0,1 of bob towards 2 of bob", PLAIN);
    every_shard_serves_after_a_power_cut("", "cut 2 of bob towards 0,1 of bob", PLAIN);
}

#[test]
fn nor_do_five_replicas_in_a_chain() {
    let chain =
        "cut 0 of bob from 2,3,4 of bob; cut 1 of bob from 3,4 of bob; cut 2 of bob from 4 of bob";
    every_shard_serves_after_a_power_cut("five seats", chain, PLAIN);
}

/// Seat 1 has forgotten a commit, so the others must not go on without the log of seat 0.
#[test]
fn the_longest_log_is_copied_through_another_shard() {
    let fault = "wait 200ms
        save seat 1 of bob
        cut 0,1 of bob from 2 of bob
        redeem bob 60                  => completed
        stop shard of bob; reconnect; cut 0 of bob from 1,2 of bob
        roll back seat 1 of bob";
    every_shard_serves_after_a_power_cut("", fault, "alice 80, bob 50, carol 11, dave 1");
}

/// Only seat 0 has the credit, and every disk of Alice's shard has lost its debit.
#[test]
fn a_replica_that_is_met_through_another_shard_still_exposes_a_lost_commit() {
    tollgate_sim::tell(&format!(
        "
        {}
        stop shard of alice; stop shard of bob; reconnect; cut 0 of bob from 1,2 of bob
        restart shard of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 8000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
        ",
        crate::witnesses::A_CREDIT_ON_ONE_DISK
    ));
}

/// It cannot be told from a machine that has not come back.
#[test]
fn a_replica_that_reaches_nobody_is_still_waited_for() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1
        cut off seat 2 of bob
        restart shard of alice; restart shard of bob
        wait 8000ms
        trouble of seat 0 of alice     => awaits_shards
        ",
    );
}

/// A server of the last release would hang up on a search.
#[test]
fn no_route_is_sought_before_the_upgrade_is_finalized() {
    tollgate_sim::tell(
        "
        the last version
        fund alice 100; fund bob 1
        cut 0,1 of bob from 2 of bob
        restart shard of alice; restart shard of bob
        wait 8000ms
        trouble of seat 0 of alice     => awaits_shards
        ",
    );
}

/// Three shards have a replica on the machine that is cut off, so no replica of one reaches all of another.
#[test]
fn shards_that_share_their_machines_hear_each_other_through_a_fourth() {
    let cut = "cut 0 of alice from 1,2 of alice";
    every_shard_serves_after_a_power_cut("machines in groups", cut, PLAIN);
}
