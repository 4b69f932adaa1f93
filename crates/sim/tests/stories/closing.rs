//! Closing a wallet.

stories! {
    only_an_empty_wallet_closes_and_then_it_is_paid_no_more: "
        fund alice 100
        open erin beside alice
        close alice                    => refused, NotEmpty
        close bob                      => closed
        close erin                     => closed
        pay alice bob 10 safe          => refunded, payee_closed
        pay alice erin 10 safe         => rejected, payee_closed
        pay bob alice 10 safe          => rejected, payer_closed
    "
    a_refund_always_has_a_home: "
        fund alice 100
        separate alice from nobody
        pay alice nobody 100 fast      => debited
        close alice                    => refused, NotEmpty
        heal
        status alice:1                 => refunded, unknown_payee
        balances                       => alice 100
    "
    closing_withdraws_pending_value: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        close bob                      => closed
        balance bob                    => final 0
        heal
        status alice:1                 => refunded, payee_closed
    "
    a_held_payment_within_a_shard_is_reverted_if_its_payee_closes: "
        fund alice 100
        open erin beside bob
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        pay bob erin 70 instant        => tentative, depends on alice:1
        close erin                     => closed
        heal
        status bob:1                   => reverted, payee_closed
        balances                       => alice 20, bob 80, erin 0
    "
}
