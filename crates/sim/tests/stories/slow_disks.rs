//! Which slow disks cost a leader its place, and how a replica copies the history from one.

stories! {
    a_quick_replica_that_keeps_crashing_does_not_depose_a_leader_whose_majority_is_slow_too: "
        five seats
        fund alice 100
        open shop beside alice
        slow disks 0 of alice by 1060ms
        slow disks 1,2,3 of alice by 560ms
        # The second payment just misses a sync, and so waits for two.
        send alice shop 1 safe
        crash seat 4 of alice
        send alice shop 1 safe
        status alice:2                 => completed
        wait 3000ms
        term of alice                  => 1
        starts of seat 4 of alice      => 2
    "
    a_majority_of_quick_disks_does: "
        five seats
        fund alice 100
        open shop beside alice
        slow disks 0 of alice by 1060ms
        send alice shop 1 safe
        send alice shop 1 safe
        status alice:2                 => completed
        term of alice                  => 2
    "
    the_history_is_copied_however_slowly_the_only_donor_reads: "
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        withhold history from seat 2 of alice
        start seat 2 of alice
        wait 500ms
        stop seat 1 of alice
        slow disks 0 of alice by 7000ms
        give history to seat 2 of alice
        wait 60000ms
        snapshots fetched by seat 2 of alice   => 1
    "
    a_donor_that_dies_while_it_reads_is_soon_given_up: "
        set strict false
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        slow disks 1 of alice by 30000ms
        start seat 2 of alice
        wait 700ms
        snapshots fetched by seat 2 of alice   => 0
        stop seat 1 of alice
        wait 1500ms
        snapshots fetched by seat 2 of alice   => 1
    "
    a_donor_whose_disk_hangs_is_left_for_another: "
        set strict false
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        slow disks 1 of alice by 30000ms       # followers are asked first
        start seat 2 of alice
        wait 2500ms
        snapshots fetched by seat 2 of alice   => 1
    "
    and_so_it_is_under_strict_by_a_replica_that_has_its_mark: "
        keep a short log
        fund alice 100
        kill seat 2 of alice
        keep busy alice for 30 payments
        slow disks 1 of alice by 30000ms
        launch seat 2 of alice
        wait 2500ms
        snapshots fetched by seat 2 of alice   => 1
    "
    or_a_grace_later_by_one_that_has_rebooted_and_is_vouched_for: "
        keep a short log
        fund alice 100
        stop seat 2 of alice
        keep busy alice for 30 payments
        slow disks 1 of alice by 30000ms
        start seat 2 of alice
        wait 100ms
        vouch for seat 2 of alice
        wait 4400ms
        snapshots fetched by seat 2 of alice   => 1
    "
    a_leader_whose_archive_is_stuck_hands_over_and_does_not_get_the_lead_back: "
        fund alice 100
        jam the archive of seat 0 of alice
        wait 3000ms
        pay alice bob 10 safe          => completed
        wait 8000ms
        term of alice                  => 2
    "
    so_does_one_that_can_apply_nothing: "
        fund alice 100
        fund bob 1
        fill the archive of seat 0 of alice
        send bob alice 1 safe
        wait 2800ms
        status bob:1                   => completed
        wait 8000ms
        term of alice                  => 2
    "
    a_replica_that_can_apply_nothing_is_not_elected: "
        five seats
        fund alice 100
        fill the archive of seat 1 of alice
        stop leader of alice
        wait 1000ms
        leader of alice                => seat 2
    "
    a_leader_stays_if_every_archive_is_behind: "
        fund alice 100
        jam the archive of seat 0 of alice
        jam the archive of seat 1 of alice
        jam the archive of seat 2 of alice
        wait 8000ms
        term of alice                  => 1
        balance alice                  => final 100
    "
    a_follower_whose_snapshot_hangs_stops_growing_its_log: "
        set snapshot_bytes 2000
        keep a short log and 4000 bytes unapplied
        fund alice 10000
        fund bob 1
        slow the snapshots of seat 2 of alice
        stream alice to bob for 9000ms
        log of seat 2 of alice is within 40000 bytes
    "
    a_shard_whose_snapshots_all_hang_waits_for_them_and_goes_on: "
        set snapshot_bytes 2000
        keep a short log and 4000 bytes unapplied
        fund alice 10000
        fund bob 1
        slow the snapshots of seat 0 of alice
        slow the snapshots of seat 1 of alice
        slow the snapshots of seat 2 of alice
        keep busy alice for 200 payments => some completed
        heal
        wait 10000ms
        pay alice bob 10 safe          => completed
    "
}
