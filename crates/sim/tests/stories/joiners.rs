//! A replacement that copies its shard before it takes the seat.

stories! {
    a_shard_is_whole_while_its_joiner_copies_and_again_soon_after: "
        keep a short log
        fund alice 100
        keep busy alice for 20 payments
        copy and move seat 2 of alice
        wait 2000ms
        generations of alice           => 0 0 1
        replicas serving alice         => 3
        # It has needed no second snapshot, and it was doubted like any disk without a log.
        snapshots fetched by seat 2 of alice => 1
        disk of seat 2 of alice        => lost
    "
    the_old_holder_keeps_counting_until_the_copy_is_done: "
        fund alice 100
        copy and move seat 2 of alice; withhold history from the joiner of alice
        wait 3000ms
        generations of alice           => 0 0 0
        stop seat 1 of alice
        pay alice bob 10 safe          => completed
    "
    a_joiner_does_not_stand_in_for_its_seat: "
        fund alice 100
        keep busy alice for 1 payments
        stop seat 1 of alice
        wait 600ms
        copy and move seat 2 of alice
        wait 2000ms
        stop seat 2 of alice
        wait 2000ms
        generations of alice           => 0 0 0
        keep busy alice for 1 payments => none completed
    "
    a_seat_waits_while_another_is_down_so_that_its_shard_is_never_two_short: "
        five seats
        fund alice 100
        stop seat 4 of alice
        wait 600ms
        copy and move seat 2 of alice
        wait 3000ms
        generations of alice           => 0 0 0 0 0
        start seat 4 of alice
        wait 1000ms
        generations of alice           => 0 0 1 0 0
    "
    a_copy_that_the_log_has_left_behind_is_made_again_before_the_move: "
        five seats
        keep a short log
        fund alice 100
        stop seat 4 of alice
        wait 600ms
        copy and move seat 2 of alice
        wait 1000ms
        keep busy alice for 20 payments
        withhold history from the joiner of alice
        start seat 4 of alice
        wait 2000ms
        generations of alice           => 0 0 0 0 0
        give history to the joiner of alice
        wait 2000ms
        generations of alice           => 0 0 1 0 0
    "
    a_joiner_is_never_seeded_from_the_replica_that_it_replaces: "
        fund alice 100
        copy and move seat 2 of alice; cut 0,1 from the joiner of alice
        wait 5000ms
        generations of alice           => 0 0 0
        reconnect
        wait 3000ms
        generations of alice           => 0 0 1
    "
    a_leader_hands_over_before_its_own_seat_moves_and_reverts_nothing: "
        fund alice 100
        slow disks of alice by 20ms
        copy and move seat 0 of alice
        send alice bob 10 instant
        wait 150ms
        send alice bob 10 instant
        wait 2000ms
        generations of alice           => 1 0 0
        status alice:1                 => completed
        status alice:2                 => completed
        wait 6000ms
        leader of alice                => seat 0
    "
    a_leader_that_commits_the_move_of_its_own_seat_stays_until_a_peer_knows: "
        set strict true
        fund alice 100
        copy and move seat 1 of alice; withhold history from the joiner of alice
        wait 600ms
        slow disks of alice by 400ms
        give history to the joiner of alice
        wait for an entry at seat 1 of alice
        # Seat 1 is next in turn, and inherits the move.
        stop seat 0 of alice
        wait for an entry at seat 2 of alice
        # Seat 2 has the new leader's first entry, and will never hear that it is committed.
        cut 1 of alice towards 0,2 of alice
        wait 2000ms
        restart shard of alice
        heal
        wait 3000ms
        generations of alice           => 0 1 0
        pay alice bob 10 safe          => completed
    "
    a_leader_that_commits_its_own_move_is_soon_told_however_lazily_followers_are_fed: "
        set lazy_feed_ms 60000
        fund alice 100
        copy and move seat 1 of alice; withhold history from the joiner of alice
        wait 600ms
        slow disks of alice by 400ms
        give history to the joiner of alice
        wait for an entry at seat 1 of alice
        # Seat 1 inherits the move, and its shard serves nobody until a follower has applied that.
        stop seat 0 of alice
        wait for an entry at seat 2 of alice
        heal
        wait 3000ms
        generations of alice           => 0 1 0
        pay alice bob 10 safe          => completed
    "
    a_joiner_waits_for_a_donor_that_takes_over_a_second_to_read_its_archive: "
        fund alice 2000
        stream alice to bob for 500ms
        copy and move seat 2 of alice; withhold history from the joiner of alice
        wait 600ms
        slow disks of alice by 1200ms
        give history to the joiner of alice
        wait 15000ms
        generations of alice           => 0 0 1
    "
    a_joiner_that_restarts_goes_on_and_a_dead_holder_does_not_stop_it: "
        set strict false
        five seats
        fund alice 100
        stop seat 4 of alice
        wait 600ms
        copy and move seat 2 of alice
        wait 1000ms
        stop the joiner of alice
        stop seat 2 of alice
        start seat 4 of alice
        wait 4000ms
        generations of alice           => 0 0 0 0 0
        start the joiner of alice
        wait 1000ms
        generations of alice           => 0 0 1 0 0
        snapshots fetched by seat 2 of alice => 0
        replicas serving alice         => 5
    "
    a_joiner_that_was_called_off_never_gets_the_seat: "
        fund alice 100
        copy and move seat 2 of alice; stop the joiner of alice
        call off the joiner of alice
        heal
        wait 3000ms
        generations of alice           => 0 0 0
    "
    a_shard_that_was_away_finds_one_whose_every_seat_has_moved_or_died: "
        five seats
        fund alice 100
        fund bob 1
        stop shard of alice
        copy and move seat 0 of bob
        wait 2000ms
        copy and move seat 1 of bob
        wait 2000ms
        stop seat 2 of bob
        wait 2000ms
        move seat 2 of bob
        wait 2000ms
        stop seat 3 of bob
        wait 2000ms
        move seat 3 of bob
        wait 2000ms
        stop seat 4 of bob
        wait 2000ms
        generations of bob             => 1 1 1 1 0
        restart shard of alice
        wait 2000ms
        pay alice bob 10 safe          => completed
    "
    a_joiner_that_the_log_has_outrun_gets_its_seat_with_the_next_copy: "
        keep a short log
        fund alice 10000
        fund bob 1
        copy and move seat 2 of alice; slow the snapshots of the joiner of alice
        stream alice to bob for 25000ms
        generations of alice           => 0 0 1
        replicas serving alice         => 3
        snapshots fetched by seat 2 of alice => 2
    "
}
