//! Leader balancing: a leader whose machine is slower than the others hands over.

stories! {
    a_leader_leaves_a_slow_machine_reverts_nothing_and_stays_away: "
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        slow the machine of seat 0 of alice by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 2000ms
        leader of alice                 => seat 0
        stream alice to bob, bob to carol, carol to dave, dave to alice for 4000ms
        leader of alice is seat 0       => no
        term of alice                   => 2
        leader of bob                   => seat 0
        wait 20000ms                    # After any other handover it would be back in 5 s.
        leader of alice is seat 0       => no
        term of alice                   => 2
    "
    a_leader_leaves_a_slow_disk_within_a_second_but_not_if_all_are_as_slow: "
        fund alice 2000
        fund bob 2000
        slow disks 0 of alice by 50ms; slow disks of bob by 50ms
        stream alice to bob, bob to alice for 1300ms
        leader of alice is seat 0       => no
        term of bob                     => 1
        slow disks of bob by 0ms; slow disks 0 of bob by 400ms
        stream bob to alice for 3000ms
        leader of bob is seat 0         => no
    "
    one_slow_sync_moves_no_leader_however_long_the_election_timeout: "
        set election_timeout_ms 1500
        fund alice 2000
        keep busy alice for 20 payments
        slow disks 0 of alice by 50ms
        fund alice 1
        slow disks 0 of alice by 0ms
        wait 3000ms
        leader of alice                 => seat 0
        term of alice                   => 1
    "
    a_slow_follower_is_no_refuge: "
        five seats
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        slow the machine of seat 0 of alice by 10ms
        slow the machine of seat 1 of alice by 10ms
        slow the machine of seat 2 of alice by 10ms
        slow the machine of seat 4 of alice by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 6000ms
        leader of alice                 => seat 3
    "
    nobody_moves_when_every_leader_is_slow: "
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        slow the machine of seat 0 of alice by 10ms
        slow the machine of seat 0 of bob by 10ms
        slow the machine of seat 0 of carol by 10ms
        slow the machine of seat 0 of dave by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 6000ms
        leader of alice                 => seat 0
        leader of bob                   => seat 0
        leader of carol                 => seat 0
        leader of dave                  => seat 0
    "
    a_leader_goes_back_to_a_shared_server_two_minutes_after_it_left: "
        machines in groups
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        slow the machine of seat 0 of alice by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 6000ms
        heal
        stream alice to bob for 3000ms  # Only appends show that seat 0 is steady again.
        wait 110000ms
        leader of alice is seat 0       => no
        term of alice                   => 2
        wait 12000ms
        leader of alice                 => seat 0
    "
    an_idle_leader_goes_back_when_its_flight_is_forgotten_after_ten_minutes: "
        machines in groups
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        slow the machine of seat 0 of alice by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 6000ms
        leader of alice is seat 0       => no
        heal
        wait 605000ms
        leader of alice                 => seat 0
    "
    a_stand_in_that_leaves_a_slow_machine_does_not_delay_the_preferred_seat: "
        fund alice 2000
        fund bob 2000
        fund carol 2000
        fund dave 2000
        stop seat 0 of alice
        wait 2000ms
        leader of alice                 => seat 1
        slow the machine of seat 1 of alice by 10ms
        stream alice to bob, bob to carol, carol to dave, dave to alice for 6000ms
        leader of alice                 => seat 2
        heal
        wait 8000ms
        leader of alice                 => seat 0
    "
}
