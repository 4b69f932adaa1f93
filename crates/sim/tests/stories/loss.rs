//! Which losses of messages cost a leader its place.

stories! {
    a_leader_that_loses_half_its_messages_is_replaced_and_does_not_return_until_that_ends: "
        fund alice 100
        fund bob 1
        cut 0,1,2 of alice from 0 of bob
        send alice bob 10 fast
        flap seat 0 of alice for 30000ms
        leader of alice                => seat 1
        term of alice                  => 2
        balances                       => alice 90, bob 11
        wait 10000ms
        leader of alice                => seat 0
    "
    so_is_one_that_reaches_only_a_bare_majority: "
        fund alice 100
        cut 0 of alice from 2 of alice
        flap seat 0 of alice for 5000ms
        term of alice                  => 2
    "
    a_follower_that_loses_half_its_messages_deposes_nobody: "
        fund alice 100
        flap seat 1 of alice for 30000ms
        pay alice bob 10 instant       => tentative
        term of alice                  => 1
    "
    light_loss_moves_no_leader: "
        fund alice 100
        lose 1% of frames for 60000ms
        lose 5% of frames for 60000ms
        term of alice                  => 1
    "
}
