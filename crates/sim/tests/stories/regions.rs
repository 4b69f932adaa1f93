//! Shards that have homes, in three regions 30 ms apart. Alice's home is east, and Bob's is west.

const REGIONS: &str = r#"
    set homes ["east", "west", "north", "east"]
    five seats
    fund alice 5000
    fund bob 5000
"#;

stories! {
    a_lost_region_stalls_a_shard_for_under_a_second_and_its_leader_goes_home_without_a_revert: "
        {REGIONS}
        region that leads alice         => east
        pay alice bob 10 fast           => debited
        cut off region east
        send alice bob 1 fast
        wait 900ms
        heard alice:2                   => completed
        status alice:1                  => completed
        region that leads alice         => west
        heal
        stream alice to bob, bob to alice for 7000ms
        region that leads alice         => east
        term of bob                     => 1
    "
    another_seat_at_home_leads_while_the_first_is_down: "
        {REGIONS}
        stop seat 0 of alice
        wait 1000ms
        stream alice to bob for 6000ms
        leader of alice                 => seat 3
        heal
        stream alice to bob for 7000ms
        leader of alice                 => seat 0
    "
    a_leader_stays_at_home_when_its_seat_moves_away: "
        {REGIONS}
        copy and move seat 0 of alice
        stream alice to bob for 8000ms
        generations of alice            => 1 0 0 0 0
        leader of alice                 => seat 3
        term of alice                   => 2
    "
    a_leader_on_a_slow_machine_hands_over_within_its_home: "
        {REGIONS}
        slow disks 0 of alice by 200ms
        stream alice to bob for 3000ms
        leader of alice                 => seat 3
    "
    a_leader_leaves_home_for_a_disk_that_costs_more_than_the_distance: "
        {REGIONS}
        stop seat 3 of alice
        slow disks 0 of alice by 200ms
        stream alice to bob for 3000ms
        region that leads alice         => west
    "
}
