//! Money that its payee cannot take.

stories! {
    a_payment_to_nobody_comes_back: "
        fund alice 100
        pay alice nobody 30 fast      => debited
        status alice:1                => refunded, unknown_payee
        pay alice nobody 30 instant   => tentative
        status alice:2                => refunded, unknown_payee
        pay alice nobody 30 safe      => refunded, unknown_payee
        balances                      => alice 100
    "
    silence_never_refunds: "
        fund alice 100
        fund bob 1
        stop shard of bob
        pay alice bob 30 fast      => debited
        wait 30000ms
        lookup alice:1             => debited
        balance alice              => final 70
        heal
        status alice:1             => completed
    "
    a_full_window_refuses_only_what_is_for_that_shard: "
        set window 2
        fund alice 100
        fund bob 1
        stop shard of bob
        pay alice bob 1 fast       => debited
        pay alice bob 1 fast       => debited
        pay alice bob 1 fast       => refused, WindowFull
        pay alice carol 1 safe     => completed
        heal
        status alice:2             => completed
        pay alice bob 1 safe as 3  => completed
    "
}
