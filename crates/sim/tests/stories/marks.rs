//! With the default settings, a disk is trusted only on its peers' word or its mark.

stories! {
    a_bare_majority_returns_if_only_its_processes_were_killed: "
        fund alice 100
        stop seat 0 of alice
        kill seat 1 of alice; kill seat 2 of alice
        launch seat 1 of alice
        launch seat 2 of alice
        wait 1000ms
        launch seat 1 of alice         # before it has rejoined
        balance alice                  => final 100
    "
    a_volume_that_goes_back_across_a_reboot_is_not_trusted: "
        fund alice 100
        cut off seat 2 of alice
        save seat 1 of alice
        redeem alice 70                => completed
        stop seat 0 of alice
        roll back seat 1 of alice
        reconnect
        wait 5000ms
        trouble of seat 1 of alice     => strict
        launch seat 1 of alice         # nor after one more restart
        balance alice                  => no answer
        heal
        balances                       => alice 30
    "
    a_volume_that_goes_back_without_a_reboot_is_known_to_be_old: "
        fund alice 100
        cut off seat 2 of alice
        save seat 1 of alice
        redeem alice 70                => completed
        stop seat 0 of alice
        revert seat 1 of alice
        reconnect
        disk of seat 1 of alice        => old
        start seat 1 of alice          # a reboot does not clear that
        vouch for seat 1 of alice      # nor does an operator who vouches
        balance alice                  => no answer
        trouble of seat 1 of alice     => doubted_disk
        heal
        balances                       => alice 30
    "
    it_is_even_without_strict: "
        set strict false
        fund alice 100
        cut off seat 2 of alice
        save seat 1 of alice
        redeem alice 70                => completed
        stop seat 0 of alice
        revert seat 1 of alice
        reconnect
        balance alice                  => no answer
        heal
        balances                       => alice 30
    "
    an_operator_who_vouches_ends_the_wait_after_a_reboot: "
        fund alice 100
        stop seat 0 of alice
        start seat 1 of alice
        balance alice                  => no answer
        vouch for seat 1 of alice
        balance alice                  => final 100
    "
    also_if_a_peer_is_up_whose_disk_hangs_and_cannot_record_the_claim: "
        fund alice 100
        stop seat 2 of alice
        slow disks 1 of alice by 20000ms
        start seat 2 of alice
        wait 3000ms
        trouble of seat 2 of alice     => strict
        vouch for seat 2 of alice
        redeem alice 70                => completed
        stop seat 1 of alice           # which ends its hung sync
    "
    but_does_not_overrule_another_shard: "
        fund alice 100
        fund bob 1
        cut off seat 2 of alice
        save seat 1 of alice
        pay alice bob 80 safe          => completed
        stop seat 0 of alice
        roll back seat 1 of alice
        reconnect
        vouch for seat 1 of alice
        balance alice                  => no answer
        trouble of seat 1 of alice     => missing_commit
        heal
        balances                       => alice 20, bob 81
    "
    a_shard_whose_volumes_all_go_back_waits_for_one_that_knows_better: "
        fund alice 100
        fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        pay alice bob 80 safe          => completed
        stop shard of bob
        stop shard of alice
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 20000ms
        trouble of seat 0 of alice     => awaits_shards
        restart shard of bob
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        balance alice                  => no answer
        it waits for good
    "
    that_one_is_heard_over_one_way_paths_too: "
        fund alice 100
        fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        pay alice bob 80 safe          => completed
        stop shard of alice
        cut 0,1 of alice towards 0,1,2 of bob
        cut 0,1,2 of bob towards 2 of alice
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 10000ms
        trouble of seat 0 of alice     => missing_commit
        trouble of seat 2 of alice     => missing_commit
        balance alice                  => no answer
        it waits for good
    "
    a_mere_majority_of_that_one_is_not_enough_since_it_may_have_gone_back_too: "
        fund alice 100
        fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 1 of bob; save seat 2 of bob
        pay alice bob 80 safe          => completed
        stop shard of bob
        stop shard of alice
        roll back seat 1 of bob; roll back seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 5000ms
        trouble of seat 0 of alice     => awaits_shards
        start seat 0 of bob
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    a_leader_also_tells_of_a_credit_that_it_has_yet_to_put_in_its_log: "
        set rounds_in_flight 1
        fund alice 100
        fund bob 1
        slow disks of bob by 900ms
        send alice bob 1 safe
        wait 50ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        send alice bob 80 fast
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    and_of_a_commit_that_it_has_only_heard_of: "
        fund alice 100
        fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        redeem alice 70                => completed
        redeem bob 5                   => rejected, insufficient_funds
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    a_witness_that_has_answered_takes_no_late_frame_from_the_lost_history: "
        fund alice 100
        fund bob 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        stall 0 of alice towards 0 of bob for 700ms
        send alice bob 80 safe
        restart the client
        stop shard of alice
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 300ms                     => breaks P12
        wait 3000ms
        balances                       => alice 99, bob 2
        pay alice bob 10 safe          => completed
        pay bob alice 5 safe           => completed
    "
    nor_do_its_followers_answer_while_a_dead_leaders_entry_may_be_on_its_way_to_them: "
        fund alice 100
        fund bob 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        slow disks 0 of bob by 200ms
        isolate leader of bob; reconnect   # its followers elect nobody meanwhile
        stall 0 of bob towards 1,2 of bob for 900ms
        send alice bob 80 safe
        restart the client
        stop shard of alice; start seat 0 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 5000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    even_if_that_leader_keeps_its_mark_and_so_needs_no_claim: "
        fund alice 100
        fund bob 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        slow disks 0 of bob by 200ms
        isolate leader of bob; reconnect
        stall 0 of bob towards 1,2 of bob for 900ms
        send bob carol 1 safe          # the next write waits for this one, and ends with the process
        send alice bob 80 safe
        restart the client
        stop shard of alice; launch seat 0 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 500ms
        trouble of seat 0 of alice     => awaits_shards
        wait 5000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    its_leader_and_a_majority_are: "
        fund alice 100
        fund bob 1
        stop seat 0 of bob
        restart shard of alice
        balance alice                  => final 100
    "
    one_replica_with_a_path_asks_for_its_peers_even_if_it_has_a_mark: "
        fund alice 100
        fund bob 1
        cut 0,1 of alice from 0,1,2 of bob
        cut 2 of alice from 1,2 of bob
        start seat 0 of alice; start seat 1 of alice
        balance alice                  => final 100
    "
    two_shards_that_wait_for_each_other_both_return: "
        fund alice 100
        pay alice bob 80 safe          => completed
        stop shard of alice; stop shard of bob
        restart shard of alice; restart shard of bob
        balances                       => alice 20, bob 80
    "
    a_witness_that_has_not_met_a_peer_may_yet_copy_a_credit_from_it: "
        fund alice 100
        fund bob 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; slow disks 0 of bob by 60000ms
        isolate leader of bob
        launch seat 1 of bob           # it meets only seat 2
        cut 1 of bob from 2 of bob
        send alice bob 80 safe
        restart the client
        cut 0,1,2 of alice from 0 of bob; stop shard of alice
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 1000ms                    # the followers answer, and seat 1 then copies the credit
        reconnect; separate alice from bob; cut 2 of bob from 0,1 of bob
        wait 4000ms
        stop seat 0 of bob; slow disks 0 of bob by 0ms
        reconnect; cut off seat 1 of bob; roll back seat 0 of bob   # it loses only what was not synced
        wait 2000ms
        trouble of seat 0 of alice     => awaits_shards
        heal
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    a_witness_that_answers_last_remembers_a_credit_that_has_since_left_its_log: "
        keep a short log
        fund alice 100
        fund bob 100
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; slow disks 0 of bob by 500ms
        isolate leader of bob; reconnect; cut 1 of bob from 0,2 of bob
        send alice bob 80 safe         # only seat 2 keeps the credit
        restart the client
        stop shard of alice; stop seat 0 of bob
        reconnect; cut 1 of bob from 2 of bob; roll back seat 0 of bob
        wait 100ms
        cut off seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 2000ms                    # seats 0 and 1 answer
        reconnect; separate alice from bob; cut 1 of bob from 2 of bob
        wait for an entry at seat 0 of bob
        cut off seat 2 of bob; slow disks 0 of bob by 0ms
        wait 3000ms
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        reconnect; separate alice from bob
        wait 2000ms                    # seat 2 skips to the leader's log
        trouble of seat 0 of alice     => awaits_shards
        reconnect; cut 2 of bob from 0,1 of bob; cut 0,1,2 of alice from 0,1 of bob
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    a_superseded_twin_makes_no_majority_for_a_deposed_leader: "
        fund alice 100
        fund bob 1
        cut 1 of bob from 0,2 of bob
        start a twin of seat 1 of bob unknown to alice
        wait 1000ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        isolate leader of bob
        cut 0,1,2 of alice from 0 of bob
        elect another leader of bob
        pay alice bob 80 safe          => completed
        stop shard of alice
        reconnect; cut 0 of bob from 1,2 of bob; cut 0,1,2 of alice from 1,2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        reconnect
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    a_leader_is_a_witness_although_only_its_follower_can_be_reached_through_a_third_replica: "
        fund alice 100
        fund bob 1
        leader of bob is seat 0        => yes
        cut 0,1,2 of alice from 0,1 of bob
        cut 0 of bob from 2 of bob
        start seat 0 of alice; start seat 1 of alice; start seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => none
        pay alice bob 10 safe          => completed
    "
    a_log_only_replica_is_a_witness_too: "
        keep a short log
        fund alice 100
        fund bob 100
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        stop seat 1 of bob
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        pay alice bob 80 safe          => completed
        stop shard of alice
        stop shard of bob
        wipe seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    if_a_machine_does_not_return_it_is_enough_to_vouch_for_the_others_of_its_shards: "
        five seats
        machines in groups
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of alice; stop shard of dave
        restart shard of alice; start seat 0 of dave; start seat 1 of dave; start seat 2 of dave
        wait 5000ms
        trouble of seat 0 of alice     => awaits_shards
        trouble of seat 0 of dave      => strict
        vouch for seat 0 of dave; vouch for seat 1 of dave; vouch for seat 2 of dave
        wait 3000ms
        pay alice dave 10 safe         => completed
    "
    shards_that_missed_each_others_moves_return_from_a_power_cut_by_themselves: "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        separate the operators
        stop shard of alice
        move seat 0 of bob
        wait 2000ms
        stop shard of bob; stop shard of carol; stop shard of dave; restart shard of alice
        vouch for seat 0 of alice; vouch for seat 1 of alice
        wait 4000ms
        move seat 1 of alice
        wait 2000ms
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        wait 3000ms
        pay alice bob 10 safe          => completed
        outdated replicas              => none
    "
    an_operator_who_vouches_for_a_majority_ends_the_wait_for_another_shard: "
        fund alice 100
        fund bob 1
        stop shard of bob
        restart shard of alice
        balance alice                  => no answer
        vouch for seat 0 of alice
        vouch for seat 1 of alice
        balance alice                  => final 100
    "
    a_shard_with_marks_does_not_wait_for_another: "
        fund alice 100
        fund bob 1
        stop shard of bob
        kill seat 0 of alice; kill seat 1 of alice; kill seat 2 of alice
        launch seat 0 of alice; launch seat 1 of alice; launch seat 2 of alice
        balance alice                  => final 100
    "
}

/// No answer can go back the way that its question came.
#[test]
fn a_shard_serves_after_a_reboot_although_its_paths_to_another_are_all_one_way() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        cut 0,1 of alice towards 0,1,2 of bob
        cut 0,1,2 of bob towards 2 of alice
        wait 3000ms
        pay alice bob 10 safe          => completed
        start seat 0 of alice; start seat 1 of alice; start seat 2 of alice
        wait 10000ms
        trouble of seat 0 of alice     => none
        ",
    );
}

/// Only seat 1 of Bob's shard can be asked, and only its seat 2 can answer, to a replica that cannot ask.
fn reboot_with_one_path_each_way(more_cuts: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100
        fund bob 1
        cut 0,1 of alice towards 0,1,2 of bob
        cut 2 of alice towards 0,2 of bob
        cut 0,1 of bob towards 0,1,2 of alice
        cut 2 of bob towards 0,2 of alice
        {more_cuts}
        wait 3000ms
        pay alice bob 10 safe          => completed
        start seat 0 of alice; start seat 1 of alice; start seat 2 of alice
        wait 10000ms
        trouble of seat 0 of alice     => none
        trouble of seat 1 of alice     => none
        trouble of seat 2 of alice     => none
        balance alice                  => final 90
        ",
    ));
}

#[test]
fn and_although_the_replica_that_can_be_asked_cannot_answer() {
    reboot_with_one_path_each_way("");
}

/// Bug 136.
#[test]
fn even_if_that_replica_reaches_the_one_that_can_answer_only_through_a_third() {
    reboot_with_one_path_each_way("cut 1 of bob from 2 of bob");
}

/// The promise of service within 10 s is missed here, since the absent shard may be the only one to know of a lost commit.
#[test]
#[should_panic(expected = "left: \"awaits_shards\"")]
fn a_shard_serves_within_10_s_of_a_reboot_while_another_is_away() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        stop shard of bob
        restart shard of alice
        wait 10000ms
        trouble of seat 0 of alice     => none
        balance alice                  => final 100
        ",
    );
}

/// Bug 184.
#[test]
fn a_shard_serves_within_10_s_of_a_power_cut_although_two_replicas_of_another_cannot_meet() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        cut 0 of bob from 2 of bob
        restart shard of alice; restart shard of bob
        wait 10000ms
        trouble of seat 0 of alice     => none
        ",
    );
}

/// The promise of service within 10 s is missed here, since the very same disks and messages could
/// follow from a rollback that has lost a commit. See "After a reboot" in `docs/disks.md`.
#[test]
#[should_panic(expected = "left: \"strict\"")]
fn a_bare_majority_serves_within_10_s_of_a_reboot() {
    tollgate_sim::tell(
        "
        fund alice 100
        stop shard of alice
        start seat 1 of alice
        start seat 2 of alice
        wait 10000ms
        trouble of seat 1 of alice     => none
        balance alice                  => final 100
        ",
    );
}
