//! A machine does not come back, and an operator or `lost_after_ms` says so.

stories! {
    every_shard_returns_from_a_power_cut_once_the_dead_machine_is_declared_lost: "
        five seats
        machines in groups
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        pay alice dave 10 safe         => completed
        restart shard of alice; restart shard of dave; stop seat 4 of alice; wait 10000ms
        trouble of seat 0 of alice     => strict
        trouble of seat 0 of dave      => awaits_shards
        declare 4 lost at seat 0 of alice; wait 1500ms
        trouble of seat 0 of dave      => none
        pay alice dave 10 safe         => completed
        restart shard of alice; restart shard of dave; stop seat 4 of alice; wait 2000ms
        pay alice dave 10 safe         => completed
        heal; wait 1000ms
        replicas serving alice         => 5
        restart shard of alice; stop seat 4 of alice; wait 5000ms
        trouble of seat 0 of alice     => strict   # the word held only until it came back
    "
    so_do_two_shards_of_three_that_have_each_lost_one: "
        fund alice 100; fund bob 1
        pay alice bob 10 safe          => completed
        restart shard of alice; restart shard of bob; stop seat 0 of alice; stop seat 2 of bob; wait 1000ms
        declare 0 lost at seat 1 of alice; wait 2000ms
        trouble of seat 1 of alice     => awaits_shards
        declare 2 lost at seat 1 of bob; wait 2000ms
        pay alice bob 10 safe          => completed
    "
    so_does_a_bare_majority_of_which_one_reboots: "
        five seats
        fund alice 100; fund bob 1
        stop seat 3 of alice; stop seat 4 of alice
        pay alice bob 10 safe          => completed
        start seat 2 of alice; wait 5000ms
        trouble of seat 2 of alice     => strict
        declare 3,4 lost at seat 0 of alice => NotWaiting
        declare 4 lost at seat 2 of alice   => Silent(3)
        declare 3,4 lost at seat 2 of alice; wait 2000ms
        pay alice bob 10 safe          => completed
    "
    old_volumes_do_not_serve_money_that_another_shard_holds: "
        five seats
        fund alice 100; fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice; save seat 3 of alice
        pay alice bob 80 safe          => completed
        stop shard of alice; stop shard of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; roll back seat 3 of alice; wait 3000ms
        declare 4 lost at seat 0 of alice; wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        restart shard of bob; wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        start seat 4 of alice; wait 3000ms
        trouble of seat 4 of alice     => declared_lost
        redeem alice 100               => no answer
        it waits for good
    "
    nor_does_one_old_volume_beside_two_lost_machines: "
        five seats
        fund alice 100; fund bob 1
        cut off seat 3 of alice; cut off seat 4 of alice; wait 1000ms
        save seat 2 of alice
        pay alice bob 80 safe          => completed
        stop seat 0 of alice; stop seat 1 of alice; roll back seat 2 of alice; reconnect; separate alice from bob; wait 3000ms
        declare 0,1 lost at seat 2 of alice; wait 3000ms
        trouble of seat 2 of alice     => awaits_shards
        reconnect; wait 3000ms
        trouble of seat 2 of alice     => missing_commit
        start seat 0 of alice; wait 1000ms
        trust seat 0 of alice; wait 8000ms
        balances                       => alice 20, bob 81
    "
    the_word_is_refused_if_another_shard_has_told_of_a_commit_that_no_survivor_has: "
        five seats
        fund alice 100; fund bob 1
        cut off seat 3 of alice; cut off seat 4 of alice; wait 1000ms
        save seat 1 of alice; save seat 2 of alice
        pay alice bob 80 safe          => completed
        stop shard of alice; reconnect
        roll back seat 1 of alice; roll back seat 2 of alice; start seat 3 of alice; start seat 4 of alice; wait 1000ms
        declare 0 lost at seat 3 of alice => MissingCommit
        heal
        balances                       => alice 20, bob 81
    "
    or_if_lost_and_doubted_seats_make_a_majority: "
        five seats
        fund alice 100
        restart shard of alice; stop seat 0 of alice; stop seat 1 of alice; wipe seat 2 of alice; wait 1000ms
        declare 0,1 lost at seat 3 of alice   => Majority
        stop seat 2 of alice; wait 1000ms
        declare 0,1,2 lost at seat 3 of alice => Majority
    "
    or_if_any_survivor_still_hears_the_machine: "
        fund alice 100; fund bob 1
        separate alice from bob        # so that her shard waits
        cut 0 of alice from 2 of alice; restart shard of alice; wait 3000ms
        declare 2 lost at seat 0 of alice => Heard(2)
    "
    a_leader_that_was_only_cut_off_saves_the_end_of_its_log_and_catches_up: "
        fund alice 100; fund bob 1
        cut off seat 1 of alice; cut off seat 2 of alice
        send alice bob 80 safe
        restart the client
        reconnect; cut off seat 0 of alice; start seat 1 of alice; start seat 2 of alice; wait 1000ms
        declare 0 lost at seat 1 of alice; wait 2000ms
        pay alice bob 30 safe          => completed
        reconnect; wait 3000ms
        replicas serving alice         => 3
        transfers saved by seat 0 of alice => 1
        balances                       => alice 70, bob 31
    "
    its_longer_log_holds_nobody_up_if_it_returns_before_the_election: "
        fund alice 100; fund bob 1
        cut off seat 1 of bob; cut off seat 2 of bob
        pay alice bob 80 fast          => debited
        restart shard of bob; stop seat 0 of bob; reconnect; separate alice from bob; wait 1000ms
        declare 0 lost at seat 1 of bob; start seat 0 of bob; wait 1000ms
        trouble of seat 0 of bob       => declared_lost
        reconnect; wait 3000ms
        balances                       => alice 20, bob 81
    "
    with_lost_after_ms_four_of_five_need_no_operator: "
        set lost_after_ms 3000
        five seats
        fund alice 100; fund bob 1
        restart shard of alice; restart shard of bob; stop seat 0 of alice; wait 2800ms
        trouble of seat 1 of alice     => strict
        wait 1700ms
        trouble of seat 1 of alice     => none
        pay alice bob 10 safe          => completed
        restart shard of alice; stop seat 0 of alice; stop seat 1 of alice; wait 10000ms
        trouble of seat 2 of alice     => strict   # a second one takes an operator
    "
    they_take_nobody_for_lost_who_is_only_the_last_to_speak_after_a_cut: "
        set lost_after_ms 3000
        five seats
        fund alice 100
        separate alice from bob; separate alice from carol; separate alice from dave
        cut 0,1,2,3,4 of alice from 0,1,2,3,4 of alice; restart shard of alice; wait 5000ms
        reconnect; cut off seat 4 of alice; wait 2000ms
        trouble of seat 0 of alice     => strict
    "
    // Bug 473. Seat 4 hears no request, so three promise to vacate seat 0 in vain. That never restarts.
    a_promise_about_a_machine_that_was_only_cut_off_ends_while_it_runs: "
        set lost_after_ms 3000
        five seats
        fund alice 100; fund bob 1
        cut off seat 0 of alice
        start seat 1 of alice; start seat 2 of alice; start seat 3 of alice; start seat 4 of alice; wait 1000ms
        cut 1,2,3 of alice towards 4 of alice; wait 5000ms
        reconnect; wait 3000ms
        pay alice bob 10 safe          => completed
        wait 3000ms
        starts of seat 0 of alice      => 1
        replicas serving alice         => 5
        start seat 1 of alice; start seat 2 of alice; start seat 3 of alice; stop seat 4 of alice; wait 8000ms
        pay alice bob 10 safe          => completed
    "
    but_they_wait_if_one_of_them_is_doubted: "
        set lost_after_ms 3000
        five seats
        fund alice 100
        restart shard of alice; stop seat 0 of alice; wipe seat 1 of alice; wait 10000ms
        trouble of seat 2 of alice     => strict
        declare 0 lost at seat 1 of alice; wait 2000ms
        balances                       => alice 100
    "
}

/// Two of the three disks that hold a redemption go back, and the third machine is late.
fn two_rollbacks_and_a_late_machine(setting: &str, ending: &str) {
    tollgate_sim::tell(&format!(
        "
        {setting}
        five seats
        fund alice 100
        cut off seat 3 of alice; cut off seat 4 of alice; wait 1000ms
        save seat 1 of alice; save seat 2 of alice
        redeem alice 70                => completed
        stop shard of alice; reconnect
        roll back seat 1 of alice; roll back seat 2 of alice; start seat 3 of alice; start seat 4 of alice
        {ending}
        "
    ));
}

#[test]
fn by_default_two_rollbacks_and_a_late_machine_lose_nothing() {
    two_rollbacks_and_a_late_machine("", "wait 20000ms; heal; balances => alice 30");
}

/// This is why the setting is off.
#[test]
fn with_lost_after_ms_they_lose_a_commit() {
    let ending = "wait 6000ms => breaks P12 \n balances => alice 100";
    two_rollbacks_and_a_late_machine("set lost_after_ms 3000", ending);
}

/// As in [`two_rollbacks_and_a_late_machine`], but every shard loses power, so that none remembers the commit.
fn two_rollbacks_after_a_power_cut(before: &str, after: &str, ending: &str) {
    tollgate_sim::tell(&format!(
        "
        set lost_after_ms 3000
        five seats
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        cut off seat 3 of alice; cut off seat 4 of alice; wait 1000ms; {before}
        save seat 1 of alice; save seat 2 of alice
        redeem alice 70; {after}; stop shard of alice; reconnect => completed
        restart shard of bob; restart shard of carol; restart shard of dave
        roll back seat 1 of alice; roll back seat 2 of alice; start seat 3 of alice; start seat 4 of alice
        {ending}
        "
    ));
}

const WAITS: &str = "wait 6000ms
    trouble of seat 3 of alice     => strict
    declare 0 lost at seat 3 of alice => MissingCommit
    heal; balances                 => alice 30, bob 1, carol 1, dave 1";
const LOSES: &str = "wait 6000ms => breaks P12 \n balances => alice 100, bob 1, carol 1, dave 1";

#[test]
fn with_a_store_they_lose_no_commit_that_is_over_a_second_old() {
    two_rollbacks_after_a_power_cut("wait 0ms", "wait 1100ms", LOSES);
    for phase_ms in [0, 500, 950] {
        let before = format!("the store is attached; wait {phase_ms}ms");
        two_rollbacks_after_a_power_cut(&before, "wait 1100ms", WAITS);
    }
}

/// This is the risk that is left.
#[test]
fn but_they_lose_one_that_it_lacks() {
    two_rollbacks_after_a_power_cut("the store is attached; wait 400ms", "wait 0ms", LOSES);
    two_rollbacks_after_a_power_cut("the store is full", "wait 20000ms", LOSES);
}

#[test]
fn while_the_store_is_down_only_an_operator_takes_a_machine_for_lost() {
    for remedy in ["the store is back", "declare 0 lost at seat 1 of alice"] {
        tollgate_sim::tell(&format!(
            "
            set lost_after_ms 3000
            five seats
            fund alice 100; the store is down
            restart shard of alice; stop seat 0 of alice; wait 10000ms
            trouble of seat 1 of alice     => strict
            {remedy}; wait 2000ms
            redeem alice 70                => completed
            "
        ));
    }
}

/// Seat 4 is dead, and the machines of the others reboot in turn, each `after` the last.
fn reboots_beside_a_dead_machine(setting: &str, after: impl Fn(u8) -> String, ending: &str) {
    let reboots = (0..4).map(|seat| format!("start seat {seat} of alice; {}; ", after(seat)));
    let reboots = String::from_iter(reboots);
    tollgate_sim::tell(&format!(
        "
        {setting}
        five seats
        fund alice 100; fund bob 1
        stop seat 4 of alice
        pay alice bob 10 safe          => completed
        {reboots} {ending}
        pay alice bob 10 safe          => completed
        "
    ));
}

#[test]
fn a_reboot_may_follow_the_last_as_soon_as_that_replica_votes_although_a_machine_is_dead() {
    let after = |seat| format!("wait for seat {seat} of alice to rejoin");
    reboots_beside_a_dead_machine("", after, "wait 1000ms");
}

/// Two disks without marks could have gone back past a commit that they made with the dead one.
#[test]
fn quicker_reboots_wait_for_the_word_that_it_is_lost() {
    let ending = "wait 5000ms
        trouble of seat 3 of alice     => strict
        declare 4 lost at seat 3 of alice; wait 1000ms";
    for gap_ms in [0, 20, 200] {
        reboots_beside_a_dead_machine("", |_| format!("wait {gap_ms}ms"), ending);
    }
}

#[test]
fn and_with_lost_after_ms_no_pace_of_reboots_needs_an_operator() {
    for gap_ms in (0..600).step_by(15) {
        let after = |_| format!("wait {gap_ms}ms");
        reboots_beside_a_dead_machine("set lost_after_ms 3000", after, "wait 4000ms");
    }
}
