//! Asking a later leader for the fate of an acknowledgment.

stories! {
    a_ticket_outlives_its_leader_and_its_client: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        restart the client
        elect another leader of alice
        lookup alice:1                 => refused, NotFound
        ticket alice:1                 => reverted, leader_lost
        pay alice bob 80 safe as 1     => reverted, leader_lost
        balances                       => alice 100, bob 0
    "
    an_id_that_has_gone_to_another_transfer_is_superseded: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        restart the client
        elect another leader of alice
        lookup alice:1                 => refused, NotFound
        pay alice carol 30 safe as 1   => completed
        ticket alice:1                 => reverted, superseded
        balances                       => alice 70, bob 0, carol 30
    "
    a_ticket_is_reverted_even_if_a_resend_was_rejected_before_it_was_shown: "
        fund alice 100
        open erin beside alice
        isolate leader of alice
        pay alice erin 80 instant      => tentative
        restart the client
        elect another leader of alice
        pay alice bob 50 safe          => completed
        pay alice erin 80 fast as 1    => rejected, insufficient_funds
        ticket alice:1                 => reverted, superseded
        ticket alice:1                 => reverted, superseded
        lookup alice:1                 => rejected, insufficient_funds
        events erin                    => alice:1 of 80 reverted
    "
    or_if_the_two_reach_the_new_leader_together: "
        fund alice 100
        open erin beside alice
        fund bob 1
        isolate leader of alice
        pay alice erin 80 instant      => tentative
        pay erin bob 70 instant        => tentative, depends on alice:1
        send erin bob 70 fast as 1
        elect another leader of alice
        wait 2000ms
        ticket erin:1                  => reverted, because of alice:1
    "
    both_payees_of_a_reused_key_hear_the_end_of_their_own_payment: "
        fund alice 100
        open erin beside alice
        open fred beside alice
        isolate leader of alice
        pay alice erin 80 instant      => tentative
        restart the client
        elect another leader of alice
        lookup alice:1                 => refused, NotFound
        pay alice fred 30 safe as 1    => completed
        ticket alice:1                 => reverted, superseded
        events alice                   => alice:1 of 30 completed, alice:1 of 80 reverted
        events erin                    => alice:1 of 80 reverted
        events fred                    => alice:1 of 30 completed
    "
    a_payee_on_the_payers_shard_is_told_of_the_revert_by_name: "
        fund alice 100
        open erin beside alice
        isolate leader of alice
        pay alice erin 80 instant      => tentative
        elect another leader of alice
        status alice:1                 => reverted, leader_lost
        events erin                    => alice:1 of 80 reverted
    "
    a_resend_is_a_new_attempt_and_saves_nothing_built_on_the_first: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        restart the client
        pay bob carol 50 instant       => tentative, depends on alice:1
        elect another leader of alice
        pay alice bob 80 safe as 1     => completed
        ticket alice:1                 => completed
        status bob:1                   => reverted, because of alice:1
        balances                       => alice 20, bob 80, carol 0
    "
    a_replaced_leader_does_not_tell_a_ticket_less_than_its_successor_has: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        restart the client
        elect another leader of alice
        heal
        wait 500ms
        hand over leader of alice to seat 1
        wait 500ms
        leader of alice                => seat 1
        lookup alice:1                 => refused, NotFound
        stall 0,2 of alice towards 1 of alice for 580ms; send alice bob 80 safe as 1
        cut 1 of alice towards 0,2 of alice
        restart the client
        wait 400ms
        pay alice bob 80 safe as 1     => completed
        show ticket alice:1 to seat 1
        wait 500ms
    "
}

/// Bug 274. Alice pays once. Her client's first sending is held up, and its second is accepted and
/// lost. The first then reaches a later leader and completes, so she must not have had a ticket.
#[test]
fn no_ticket_is_given_out_that_a_held_up_sending_could_outlive() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        leader of alice is seat 0      => yes
        delay the client towards 0 of alice for 2000ms
        send alice bob 80 instant; hand over leader of alice to seat 1
        leader of alice is seat 1      => yes
        isolate leader of alice
        wait 200ms
        heard alice:1                  => nothing
        delay the client towards 1,2 of alice for 2500ms
        elect another leader of alice
        hand over leader of alice to seat 0
        wait 100ms
        leader of alice is seat 0      => yes
        status alice:1                 => completed
        heard alice:1                  => completed
        ",
    );
}
