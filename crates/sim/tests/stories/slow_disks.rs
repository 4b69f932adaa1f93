//! Which slow disks cost a leader its place.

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
}
