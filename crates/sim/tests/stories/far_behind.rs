//! A replica returns after it has missed more than the log holds. While its history is withheld,
//! it is as if it had missed so much that copying never ends.

stories! {
    it_makes_a_majority_before_it_has_the_history: "
        set strict false
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        stop seat 1 of alice
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 2500ms
        pay alice bob 10 safe                  => completed
        trouble of seat 2 of alice             => seeking_history
    "
    one_snapshot_is_enough_however_much_is_committed_meanwhile: "
        set eager_followers 4
        keep a short log
        fund alice 5000
        stop seat 2 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 300ms
        give history to seat 2 of alice
        keep busy alice for 2500 payments
        snapshots fetched by seat 2 of alice   => 1
        trouble of seat 2 of alice             => none
    "
    it_does_not_lead_and_then_knows_every_key: "
        keep a short log
        fund alice 100
        stop seat 2 of alice
        pay alice bob 10 safe                  => completed
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 500ms
        hand over leader of alice to seat 2
        wait 1000ms
        leader of alice                        => seat 0
        give history to seat 2 of alice
        wait 2500ms
        hand over leader of alice to seat 2
        wait 100ms
        leader of alice                        => seat 2
        pay alice bob 10 safe as 1             => completed
        balance alice                          => final 60
    "
    if_it_has_the_longest_log_a_complete_replica_copies_that_and_leads: "
        set strict false
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 500ms
        stop seat 1 of alice
        keep busy alice for 30 payments
        stop seat 0 of alice                   # the last 30 are now only in the log of seat 2
        start seat 2 of alice
        start seat 1 of alice
        wait 3000ms
        balance alice                          => final 40
        leader of alice                        => seat 1
        pay alice bob 10 safe                  => completed
    "
    the_shard_waits_while_all_who_have_the_history_are_away: "
        keep a short log
        fund alice 100
        stop seat 2 of alice
        pay alice bob 10 safe                  => completed
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 500ms
        stop seat 0 of alice
        stop seat 1 of alice
        give history to seat 2 of alice
        balance alice                          => no answer
        trouble of seat 2 of alice             => seeking_history
        heal
        pay alice bob 10 safe as 1             => completed
        balance alice                          => final 60
    "
    nothing_is_lost_with_the_disk_of_the_only_complete_replica_that_is_up: "
        set strict false
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        stop seat 1 of alice
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 2500ms
        keep busy alice for 30 payments
        stop seat 2 of alice
        withhold history from seat 1 of alice
        start seat 1 of alice                  # it gets the log, which seat 0 has kept for it
        wait 2500ms
        keep busy alice for 10 payments
        wipe seat 0 of alice
        heal
        wait 1000ms
        balance alice                          => final 30
    "
    a_wiped_one_has_no_vote_until_it_has_the_history: "
        keep a short log
        fund alice 100
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        wipe seat 2 of alice
        start seat 2 of alice
        wait 2500ms
        stop seat 0 of alice
        balance alice                          => no answer
        give history to seat 2 of alice
        wait 2500ms
        pay alice bob 10 safe                  => completed
    "
    it_holds_only_so_much_and_then_the_shard_waits_for_its_copy: "
        keep a short log and 4000 bytes unapplied
        fund alice 1000
        stop seat 2 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        keep busy alice for 200 payments       # it skips again while it is not needed
        stop seat 1 of alice
        keep busy alice for 200 payments       => some completed
        give history to seat 2 of alice
        wait 2500ms
        keep busy alice for 200 payments
    "
    what_does_not_fit_in_memory_is_read_back_after_a_restart_and_for_a_successor: "
        keep a short log and 4000 bytes in memory
        fund alice 1000
        stop seat 2 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 2500ms
        kill seat 1 of alice
        keep busy alice for 200 payments
        kill seat 0 of alice
        kill seat 2 of alice
        launch seat 0 of alice
        launch seat 2 of alice
        wait 5000ms
        keep busy alice for 200 payments
        stop seat 0 of alice
        launch seat 1 of alice
        wait 5000ms
        pay alice bob 10 safe                  => completed
    "
}
