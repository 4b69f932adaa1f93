//! Refunds that name their payment, and their races.

stories! {
    a_refund_spends_no_pending_value_from_its_own_shard: "
        fund alice 100
        open erin beside alice
        pay alice erin 50 safe              => completed
        redeem erin 50                      => completed
        slow disks of alice by 100ms
        pay alice erin 50 instant           => tentative
        refund alice:1 by erin 50 instant   => tentative
    "
    refunds_never_add_up_to_more_than_their_payment: "
        fund alice 100
        fund bob 500
        pay alice bob 100 safe              => completed
        refund alice:1 by bob 101 safe      => rejected, exceeds_payment
        refund alice:1 by bob 60 safe       => completed
        refund alice:1 by bob 60 safe as 2  => completed
        wait 3000ms
        refund alice:1 by bob 60 safe       => rejected, exceeds_payment
        refund alice:1 by bob 30 instant    => tentative
        stop shard of bob
        heal
        refund alice:1 by bob 11 fast       => rejected, exceeds_payment
        refund alice:1 by bob 10 safe       => completed
        refund alice:1 by bob 1 safe        => rejected, exceeds_payment
        balances                            => alice 100, bob 500
    "
    so_it_is_within_one_shard: "
        fund alice 100
        open erin beside alice
        fund erin 500
        pay alice erin 100 safe             => completed
        refund alice:1 by erin 60 instant   => tentative
        refund alice:1 by erin 60 safe      => rejected, exceeds_payment
        refund alice:9 by erin 1 safe       => rejected, unknown_payment
        balances                            => alice 60, erin 540
    "
    only_the_payee_of_a_completed_payment_can_refund_it: "
        fund alice 100
        fund bob 500
        fund carol 500
        pay alice bob 50 safe               => completed
        pay alice bob 51 safe               => rejected, insufficient_funds
        refund alice:1 by carol 1 safe      => rejected, unknown_payment
        refund alice:2 by bob 1 safe        => rejected, not_refundable
        refund alice:9 by bob 1 safe        => rejected, unknown_payment
        refund alice:1 by bob 5 safe        => completed
        refund bob:3 by alice 5 safe        => rejected, not_refundable
        balances                            => alice 55, bob 545, carol 500
    "
    of_two_uncommitted_refunds_the_second_sees_the_first: "
        fund alice 100
        fund bob 500
        pay alice bob 100 safe              => completed
        slow disks of bob by 600ms
        refund alice:1 by bob 60 instant    => tentative
        wait 400ms
        refund alice:1 by bob 60 fast       => rejected, exceeds_payment
        status bob:1                        => completed
    "
    a_refund_that_dies_with_its_leader_leaves_its_amount_to_another: "
        fund alice 100
        fund bob 500
        pay alice bob 100 safe              => completed
        isolate leader of bob
        refund alice:1 by bob 60 instant    => tentative
        elect another leader of bob
        status bob:1                        => reverted, leader_lost
        refund alice:1 by bob 70 safe       => completed
        refund alice:1 by bob 60 safe       => rejected, exceeds_payment
        balances                            => alice 70, bob 530
    "
    a_refund_waits_for_its_payment_and_keeps_its_key: "
        fund alice 100
        fund bob 500
        isolate leader of alice
        pay alice bob 100 instant           => tentative
        refund alice:1 by bob 60 safe       => refused, FundsPending
        heal
        refund alice:1 by bob 60 safe as 1  => completed
    "
    a_refund_spends_no_pending_value: "
        fund alice 100
        fund bob 1
        fund carol 100
        pay alice bob 100 safe              => completed
        redeem bob 101                      => completed
        isolate leader of carol
        pay carol bob 100 instant           => tentative
        refund alice:1 by bob 60 instant    => refused, FundsPending
    "
    a_refund_to_a_wallet_that_closes_comes_back_and_no_other_can_follow: "
        fund alice 100
        fund bob 500
        pay alice bob 100 safe              => completed
        isolate leader of bob
        refund alice:1 by bob 100 instant   => tentative
        close alice                         => closed
        heal
        status bob:1                        => refunded, payee_closed
        refund alice:1 by bob 100 safe      => rejected, payee_closed
        balance bob                         => final 600
    "
}

#[test]
fn an_instant_refund_is_not_starved_by_later_payments_that_pass_money_on() {
    let busy = "send alice erin 100 instant ; send erin frank 100 instant\n";
    let (before, after) = (busy.repeat(4), busy.repeat(25));
    tollgate_sim::tell(&format!(
        "
        fund alice 5000
        open erin beside alice
        open frank beside alice
        pay alice erin 50 safe => completed
        slow disks of alice by 40ms
        {before}
        begin to refund alice:1 by erin 50 instant
        {after}
        heard erin:5           => completed
        "
    ));
}
