//! Planned changes of leader.

stories! {
    a_planned_handover_waits_for_held_debits_and_reverts_nothing: "
        fund alice 100
        fund bob 10
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        pay bob carol 50 instant       => tentative, depends on alice:1
        fund bob 10
        hand over leader of bob to seat 1
        pay bob carol 1 instant        => debited, downgraded by handover
        leader of bob                  => seat 0
        heal
        status bob:1                   => completed
        leader of bob                  => seat 1
        balances                       => alice 20, bob 49, carol 51
    "
    a_leader_that_meets_two_restarted_followers_at_once_reverts_nothing: "
        wait 1000ms                     # A new leader does not yet hold silence against its followers.
        fund alice 100
        fund bob 10
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        pay bob carol 50 instant       => tentative, depends on alice:1
        kill seat 1 of bob; kill seat 2 of bob; launch seat 1 of bob; launch seat 2 of bob
        heal
        status bob:1                   => completed
    "
    a_handover_to_a_seat_that_does_not_exist_is_refused: "
        fund alice 100
        hand over leader of alice to seat 7     # The oracle judges the answer.
        pay alice bob 1 instant only   => tentative
    "
    leadership_returns_to_the_preferred_seat: "
        hand over leader of alice to seat 1
        leader of alice                => seat 1
        wait 6000ms
        leader of alice                => seat 0
    "
}
