//! Replicas that share a process. On machines in groups, seat 1 of alice runs beside bob's leader.

stories! {
    a_replica_that_breaks_an_invariant_stops_alone: "
        machines in groups
        fund alice 100
        fund bob 100
        crash seat 1 of alice
        pay alice bob 10 safe          => completed
        pay bob alice 5 instant        => tentative
        wait 300ms
        starts of seat 1 of alice      => 2
        starts of seat 0 of bob        => 1
        term of bob                    => 1
        balances                       => alice 95, bob 105
    "
    a_leader_that_stops_alone_is_replaced_before_any_timeout: "
        machines in groups
        set election_timeout_ms 1000
        fund alice 100
        fund bob 1
        break seat 0 of alice
        wait 900ms                     # its lease lasts 833 ms
        leader of alice                => seat 1
        term of bob                    => 1
    "
    a_sync_that_ends_late_is_not_taken_for_the_next_starts: "
        machines in groups
        fund alice 100
        fund bob 1
        slow disks of alice by 150ms
        interrupt a sync of seat 0 of alice
        send alice bob 10 safe
        starts of seat 0 of alice      => 1
        status alice:1                 => completed
        starts of seat 0 of alice      => 2
    "
    nor_is_a_snapshot: "
        machines in groups
        set snapshot_bytes 1024
        fund alice 100
        interrupt a snapshot of seat 0 of alice
        keep busy alice for 60 payments
        wait 200ms
        starts of seat 0 of alice      => 2
        disk of seat 0 of alice        => intact
    "
    a_leader_that_is_paused_in_a_poll_does_not_act_on_its_old_lease: "
        machines in groups
        fund alice 100
        fund bob 1
        pause a poll of seat 0 of alice
        send alice bob 10 instant
        cut off seat 0 of alice
        wait 1500ms
        leader of alice                => seat 1
        wait 1000ms                    # the oracle watches what the old leader answers
    "
    news_of_a_move_spreads_at_once_though_a_neighbour_has_heard_it_first: "
        machines that overlap
        move seat 2 of alice
        wait 600ms
        outdated replicas              => none
    "
    a_seat_moves_away_and_its_neighbours_run_on: "
        machines in groups
        fund alice 100
        fund bob 1
        move seat 1 of alice
        wait 600ms
        pay alice bob 10 safe          => completed
        trouble of seat 1 of alice     => none
        starts of seat 0 of bob        => 1
    "
}
