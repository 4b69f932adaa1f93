//! A seat that passes to another process.

stories! {
    news_of_a_move_spreads_at_once: "
        move seat 2 of alice
        wait 600ms
        outdated replicas              => none
    "
    clients_follow_a_leader_whose_seat_moves: "
        fund alice 100
        move seat 0 of alice
        wait 600ms
        hand over leader of alice to seat 0
        pay alice bob 10 safe          => completed
        leader of alice                => seat 0
    "
    a_replica_that_has_settled_in_after_a_move_has_its_mark: "
        set strict true
        fund alice 100
        fund bob 1
        stop seat 1 of alice
        move seat 1 of alice
        wait for a move of alice
        wait 1000ms
        # There is no leader, so the empty disk takes its floor from its peers.
        hold elections at seat 2 of alice; launch seat 0 of alice; wipe seat 1 of alice
        wait for seat 1 of alice to settle in
        kill seat 0 of alice; kill seat 1 of alice; kill seat 2 of alice
        launch seat 0 of alice; launch seat 1 of alice
        wait 10000ms
        redeem alice 1                 => completed
    "
    a_shard_survives_a_restart_just_after_two_of_its_seats_have_moved: "
        fund alice 100
        move seat 2 of alice; wait for a move of alice; slow disks 2 of alice by 1000ms
        wait for seat 2 of alice to rejoin
        wait 100ms
        # It has caught up, but its disk has yet to say that it is no longer a lost one.
        move seat 1 of alice           => refused
        launch seat 2 of alice
        wait for seat 2 of alice to settle in
        wait 100ms
        move seat 1 of alice; wait for a move of alice; launch seat 2 of alice
        wait 8000ms
        generations of alice           => 0 1 1
        redeem alice 1                 => completed
    "
    and_one_just_after_a_wiped_replica_has_settled_in_and_the_next_is_wiped: "
        fund alice 100
        slow disks 2 of alice by 1000ms; wipe seat 2 of alice
        wait for seat 2 of alice to settle in; save seat 2 of alice
        # A write that was under way is lost.
        wipe seat 1 of alice; roll back seat 2 of alice
        wait 8000ms
        redeem alice 1                 => completed
    "
    a_strict_shard_returns_from_a_power_cut_just_after_a_move_has_committed: "
        set strict true
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of bob
        stop shard of carol
        stop shard of dave
        slow disks 0,1 of alice by 500ms
        copy and move seat 2 of alice
        # Only the old holder, whose disk is quick, could save the news in time.
        wait for a move of alice; stop seat 2 of alice; wait 5ms; save seat 0 of alice; save seat 1 of alice
        wait 395ms
        # The writes that were under way are lost.
        roll back seat 0 of alice; roll back seat 1 of alice; start seat 2 of alice
        wait 5000ms
        trouble of seat 0 of alice     => awaits_shards
        restart shard of bob; restart shard of carol; restart shard of dave
        wait 5000ms
        balance alice                  => final 100
        generations of alice           => 0 0 1
    "
    without_strict_it_returns_while_the_other_shards_are_away: "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of bob
        stop shard of carol
        stop shard of dave
        slow disks 0,1 of alice by 500ms
        copy and move seat 2 of alice
        # Only the old holder, whose disk is quick, could save the news in time.
        wait for a move of alice; stop seat 2 of alice; wait 5ms; save seat 0 of alice; save seat 1 of alice
        wait 395ms
        # The writes that were under way are lost.
        roll back seat 0 of alice; roll back seat 1 of alice; start seat 2 of alice
        wait 5000ms
        balance alice                  => final 100
        generations of alice           => 0 0 1
    "
    of_two_operators_at_once_only_one_moves_a_seat: "
        fund alice 100
        move seats 1 and 2 of alice    => refused
        wait 600ms
        move seats 2 and 2 of alice    => refused
        wait 600ms
        pay alice bob 10 safe          => completed
    "
    a_seat_does_not_move_while_the_others_are_no_majority: "
        stop seat 2 of alice
        wait 600ms
        move seat 1 of alice           => refused
        move seat 2 of alice
    "
    an_old_file_takes_no_seat_away_whatever_its_revision: "
        fund alice 100
        move seat 0 of alice
        wait 1000ms
        move seat 1 of alice
        wait 1000ms
        give an old file to seat 2 of alice
        wait 1000ms
        pay alice bob 10 safe          => completed
        give an old file and no data to seat 0 of bob
        wait 3000ms
        outdated replicas              => none
        pay alice bob 10 safe          => completed
    "
    wrong_addresses_harm_only_the_machine_that_has_them: "
        fund alice 100
        give wrong addresses to seat 2 of alice
        wait 3000ms
        pay alice bob 10 safe          => completed
    "
    the_old_copy_of_a_moved_machine_does_not_take_its_place: "
        fund alice 100
        copy seat 0 of alice
        wait 8000ms
        leader of alice                => seat 0
        pay alice bob 10 safe          => completed
        outdated replicas              => none
    "
    a_client_finds_a_leader_whose_new_address_the_shard_never_accepted: "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of bob
        stop shard of carol
        stop shard of dave
        stop seat 1 of alice
        # Only seat 2 and the client learn of the copy, and then the copy dies.
        copy seat 0 of alice
        cut off seat 2 of alice
        stop seat 0 of alice
        # The old machine comes back, and makes a majority with seat 1.
        start seat 1 of alice
        restart shard of bob
        restart shard of carol
        restart shard of dave
        wait 9000ms
        leader of alice                => seat 0
        pay alice bob 10 safe          => completed
    "
    a_replica_that_missed_two_moves_makes_a_majority_with_the_newcomers: "
        set strict false
        five seats
        fund alice 100
        stop seat 4 of alice
        wait 600ms
        move seat 0 of alice
        wait 1000ms
        move seat 1 of alice
        wait 1000ms
        stop seat 2 of alice
        stop seat 3 of alice
        start seat 4 of alice
        wait 4000ms
        fund alice 1
    "
    an_empty_replica_whose_peers_have_all_moved_asks_other_shards: "
        move seat 0 of alice
        wait 1000ms
        move seat 1 of alice
        wait 1000ms
        give an old file and no data to seat 2 of alice
        wait 2000ms
        outdated replicas              => none
    "
    a_shard_believes_the_newcomers_of_another_when_nobody_is_left_to_tell_it_of_them: "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of carol
        stop shard of dave
        separate alice from bob
        pay alice bob 10 fast          => debited
        stop shard of alice
        copy and move seat 0 of bob
        wait 2000ms
        stop seat 1 of bob
        wait 1000ms
        move seat 1 of bob
        wait 2000ms
        stop seat 2 of bob
        wait 3000ms
        generations of bob             => 1 1 0
        restart shard of alice
        wait 2000ms
        outdated replicas              => none
        balance bob                    => final 11
    "
    a_leader_that_missed_a_move_on_another_shard_is_told_of_it: "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of carol
        stop shard of dave
        stop shard of alice
        move seat 0 of bob
        wait 1000ms
        hand over leader of bob to seat 0
        wait 3000ms
        restart shard of alice
        wait 2000ms
        outdated replicas              => none
        pay alice bob 10 safe          => completed
    "
    a_shard_keeps_the_last_seat_that_an_absent_shard_knows: "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of carol; stop shard of dave
        stop shard of alice
        move seat 1 of bob
        wait 2000ms
        stop seat 0 of bob
        wait 2000ms
        move seat 0 of bob
        wait 2000ms
        move seat 2 of bob             => refused
        copy and move seat 2 of bob    => refused
        stop seat 2 of bob
        wait 2000ms
        move seat 2 of bob             => refused
        start seat 2 of bob
        wait 2000ms
        stop seat 1 of bob
        wait 2000ms
        move seat 1 of bob
        wait 2000ms
        generations of bob             => 1 2 0
        restart shard of alice; restart shard of carol; restart shard of dave
        wait 5000ms
        move seat 2 of bob
        wait 2000ms
        generations of bob             => 1 2 1
        pay alice bob 10 safe          => completed
    "
    a_shard_keeps_a_majority_of_the_living_seats_that_an_absent_shard_knows: "
        five seats
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stop shard of carol; stop shard of dave
        stop shard of alice
        move seat 1 of bob
        wait 2000ms
        copy and move seat 2 of bob
        wait 2000ms
        move seat 0 of bob             => refused
        move seat 3 of bob             => refused
        copy and move seat 3 of bob    => refused
        move seat 1 of bob
        wait 2000ms
        generations of bob             => 0 2 1 0 0
    "
    a_new_leader_knows_which_seats_an_absent_shard_had_heard_of: "
        set strict false
        fund alice 100
        fund bob 1
        move seat 0 of bob
        wait 2000ms
        move seat 1 of bob
        wait 2000ms
        move seat 2 of bob
        wait 2000ms
        fund carol 1
        fund dave 1
        stop shard of carol; stop shard of dave
        stop shard of alice
        restart shard of bob
        wait 4000ms
        stop seat 1 of bob
        wait 2000ms
        move seat 1 of bob
        wait 2000ms
        generations of bob             => 1 2 1
        stop seat 0 of bob
        wait 2000ms
        move seat 0 of bob             => refused
    "
}

/// Each of two shards makes `moves` while the other is down, as are all others. Then each loses the
/// seats that are not among the `survivors`, and they must meet.
fn meet_after(moves: &str, survivors: &[u8]) {
    let mut story = String::from(
        "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        separate the operators
        stop shard of carol
        stop shard of dave
        stop shard of alice
        ",
    );
    story += &moves.replace("NAME", "bob");
    story += "stop shard of bob; restart shard of alice\nwait 4000ms";
    story += &moves.replace("NAME", "alice");
    story += "stop seat 2 of alice\n";
    story.extend(survivors.iter().map(|seat| format!("start seat {seat} of bob\n")));
    story += "
        wait 5000ms
        pay alice bob 10 fast          => debited
        wait 10000ms
        balance bob                    => final 11
    ";
    tollgate_sim::tell(&story);
}

/// Seat 0 moves, and seat 1 dies and is replaced. The other shard then knows only seat 2.
const ONE_SEAT_KEPT: &str = "
    move seat 0 of NAME
    wait 2000ms
    stop seat 1 of NAME
    wait 2000ms
    move seat 1 of NAME
    wait 2000ms
    move seat 2 of NAME                => refused
";

#[test]
fn two_shards_that_missed_each_others_moves_meet_at_one_seat_that_was_kept() {
    meet_after(ONE_SEAT_KEPT, &[0, 1, 2]);
}

#[test]
fn two_shards_that_missed_each_others_moves_meet_although_each_loses_a_replica() {
    let all_that_may_move = "
        move seat 0 of NAME
        wait 2000ms
        move seat 1 of NAME            => refused
        move seat 2 of NAME            => refused
    ";
    meet_after(all_that_may_move, &[0, 1]);
}

/// A known issue. Here a machine has no gateway, so it dies with its seat, and neither shard has the
/// address of any running process that knows the other.
#[test]
#[should_panic(expected = "at `balance bob`")]
fn two_shards_meet_although_all_machines_that_they_know_of_each_other_are_dead() {
    meet_after(ONE_SEAT_KEPT, &[0, 1]);
}

/// Bug 435. Bob's shard is healthy, and none of its seats is ever down.
#[test]
fn a_healthy_shard_moves_most_of_its_seats_while_another_is_away() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        stop shard of alice
        move seat 1 of bob
        wait 2000ms
        move seat 2 of bob
        wait 2000ms
        generations of bob             => 0 1 1
        ",
    );
}

/// What remains of bug 435. The shards that are away could be moving their own seats, as one another's sponsors.
#[test]
#[should_panic(expected = "at `move seat 2 of bob`")]
fn a_healthy_shard_moves_most_of_its_seats_while_most_others_are_away() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        stop shard of alice; stop shard of carol; stop shard of dave
        move seat 1 of bob
        wait 2000ms
        move seat 2 of bob
        ",
    );
}

/// Each moves all its seats while the other is away. Their sponsors are gone by the time that both run.
#[test]
fn two_shards_that_each_moved_every_seat_meet_without_their_sponsors() {
    let moves = |name| {
        let each = |seat| format!("copy and move seat {seat} of {name}; wait 4000ms\n");
        [1, 2, 0].map(each).concat() + &format!("generations of {name} => 1 1 1")
    };
    tollgate_sim::tell(&format!(
        "
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        separate the operators
        stop shard of alice
        {}
        stop shard of bob; restart shard of alice
        wait 4000ms
        {}
        stop shard of carol; stop shard of dave
        restart shard of bob
        wait 5000ms
        pay alice bob 10 fast          => debited
        wait 10000ms
        balance bob                    => final 11
        ",
        moves("bob"),
        moves("alice"),
    ));
}

/// The leader dies this long after a joiner has been given a seat.
fn a_death_during_a_move(shape: &str, delay: &str) {
    tollgate_sim::tell(&format!(
        "
        {shape}
        fund alice 100
        slow disks of alice by 50ms
        copy and move seat 2 of alice
        wait for a move of alice; wait {delay}; kill seat 0 of alice
        wait 10000ms
        trouble of seat 1 of alice     => none
        redeem alice 1                 => completed
        "
    ));
}

#[test]
fn a_shard_outlives_its_leader_soon_after_a_move_and_at_once_if_it_has_five_seats() {
    a_death_during_a_move("", "1000ms");
    a_death_during_a_move("five seats", "1ms");
}

/// Bug 447.
#[test]
fn a_shard_of_three_outlives_its_leader_just_as_a_seat_changes_hands() {
    a_death_during_a_move("", "1ms");
}

/// Bug 447. Each sync takes 20 ms, so these delays fall into every step from the commit to the new holder's vote.
#[test]
fn a_shard_outlives_any_minority_at_any_moment_of_a_move() {
    let minorities = [
        ("", "kill seat 0 of alice"),
        ("", "stop seat 0 of alice"),
        ("", "stop seat 1 of alice"),
        ("", "stop seat 2 of alice"),
        ("five seats", "stop seat 0 of alice; stop seat 1 of alice"),
        ("five seats", "kill seat 3 of alice; kill seat 4 of alice"),
    ];
    for (shape, deaths) in minorities {
        for delay_ms in (0..400).step_by(30) {
            tollgate_sim::tell(&format!(
                "
                {shape}
                fund alice 100
                slow disks of alice by 20ms
                copy and move seat 2 of alice
                wait for a move of alice; wait {delay_ms}ms; {deaths}
                wait 3500ms
                redeem alice 1                 => completed
                "
            ));
        }
    }
}
