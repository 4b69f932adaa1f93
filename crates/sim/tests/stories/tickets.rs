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
}
