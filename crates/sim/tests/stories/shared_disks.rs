//! Replicas that share a log and a disk. Alice, bob and carol have the same three machines, and dave
//! has three others. Seat 1 of alice is on the machine of seat 0 of bob.

stories! {
    one_replicas_writes_do_not_clear_the_doubt_about_another: "
        machines in groups
        fund alice 100
        fund bob 1
        save seat 1 of alice
        break seat 0 of bob
        restore seat 1 of alice
        wait 300ms
        pay alice bob 10 safe          => completed
        start seat 1 of alice
        wait 300ms
        disk of seat 1 of alice        => intact
        mend seat 0 of bob
        disk of seat 0 of bob          => copied
    "
    a_replica_that_is_missing_from_a_sound_log_has_lost_its_disk: "
        machines in groups
        fund alice 100
        fund bob 1
        break seat 0 of bob
        wipe seat 1 of alice
        wait 300ms
        start seat 1 of alice
        wait 300ms
        disk of seat 1 of alice        => intact
        mend seat 0 of bob
        disk of seat 0 of bob          => lost
    "
    damage_to_one_folder_puts_no_neighbour_in_doubt: "
        machines in groups
        fund alice 100
        fund bob 1
        save seat 1 of alice
        wipe the folder of seat 1 of alice
        disk of seat 1 of alice        => lost
        wait 300ms
        restore the folder of seat 1 of alice
        disk of seat 1 of alice        => copied
        wait 300ms
        starts of seat 0 of bob        => 1
        start seat 1 of alice
        wait 300ms
        disk of seat 0 of bob          => intact
    "
    a_damaged_log_loses_nothing: "
        machines in groups
        fund alice 100
        pay alice bob 10 safe          => completed
        damage the log of seat 1 of alice
        wait 1000ms
        stop seat 0 of alice
        balances                       => alice 90, bob 10
    "
    idle_and_stopped_replicas_do_not_pin_the_log: "
        machines in groups
        set snapshot_bytes 1024
        fund alice 5000
        fund bob 7
        break seat 0 of bob
        keep busy alice for 2500 payments
        log of seat 1 of alice is within 100000 bytes
        mend seat 0 of bob
        disk of seat 0 of bob          => intact
    "
    a_witness_on_other_machines_knows_that_a_shared_disk_is_old: "
        machines in groups
        set strict false
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        cut off seat 2 of alice
        wait 1000ms
        save seat 1 of alice
        pay alice dave 80 safe         => completed
        stop seat 0 of alice
        roll back seat 1 of alice
        reconnect
        wait 3000ms
        balance alice                  => no answer
        heal
        balances                       => alice 20, bob 1, carol 1, dave 81
    "
    a_witness_on_the_same_machines_forgets_with_it: "
        machines in groups
        set strict false
        fund alice 100
        fund bob 1
        cut off seat 2 of alice
        wait 1000ms
        save seat 1 of alice
        pay alice bob 80 safe          => completed
        stop seat 0 of alice
        roll back seat 1 of alice
        reconnect
        wait 3000ms                    => breaks P12
    "
    under_strict_both_shards_wait: "
        machines in groups
        set strict true
        fund alice 100
        fund bob 1
        cut off seat 2 of alice
        wait 1000ms
        save seat 1 of alice
        pay alice bob 80 safe          => completed
        stop seat 0 of alice
        roll back seat 1 of alice
        reconnect
        wait 3000ms
        balance alice                  => no answer
        heal
        balances                       => alice 20, bob 81
    "
}
