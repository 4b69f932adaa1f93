//! A later payment must not take the money that an earlier one is waiting for.

stories! {
    a_waiting_payment_is_not_overtaken: "
        fund alice 600
        fund carol 1
        slow disks of alice by 100ms
        pay alice bob 600 instant               => tentative
        send bob carol 600 fast
        pay bob carol 5 instant                 => rejected, insufficient_funds
        status bob:1                            => completed
    "
    what_the_remainder_covers_goes_at_once: "
        fund alice 600
        fund bob 100
        fund carol 1
        slow disks of alice by 200ms
        pay alice bob 600 instant               => tentative
        send bob carol 650 safe
        send bob carol 30 safe
        heard bob:2                             => completed
        send bob carol 30 safe
        heard bob:3                             => nothing
        status bob:1                            => completed
        status bob:3                            => rejected, insufficient_funds
    "
    a_named_funding_counts_before_it_is_pending: "
        fund alice 600
        fund bob 100
        fund carol 1
        slow disks of alice by 200ms
        send alice bob 600 safe
        send bob carol 650 safe after alice:1
        send bob carol 50 safe
        heard bob:2                             => completed
        send bob carol 1 instant
        heard bob:3                             => nothing
        status bob:1                            => completed
    "
    so_does_one_whose_shard_has_not_answered_yet: "
        fund alice 600
        fund bob 100
        fund carol 1
        stall alice towards bob for 400ms
        pay alice bob 600 fast                  => debited
        send bob carol 700 safe after alice:1
        pay bob carol 5 instant                 => rejected, insufficient_funds
        status bob:1                            => completed
    "
    a_payment_that_could_not_be_covered_holds_up_nobody: "
        fund alice 600
        fund bob 100
        fund carol 1
        slow disks of alice by 200ms
        send alice bob 600 safe
        send bob carol 701 safe after alice:1
        send bob carol 100 safe
        heard bob:2                             => completed
    "
    nor_does_one_that_names_a_shard_which_is_away: "
        fund alice 600
        fund bob 100
        fund carol 1
        stop shard of alice
        pay bob carol 700 safe after alice:1    => refused, FundsPending
        stall carol towards bob for 500ms
        send bob carol 700 safe after alice:1
        send bob alice 100 fast
        heard bob:2                             => nothing
        heard bob:3                             => debited
    "
    a_claim_ends_with_the_wait: "
        fund alice 600
        fund bob 100
        fund carol 1
        isolate leader of alice
        pay alice bob 600 instant               => tentative
        send bob carol 700 safe
        pay bob carol 100 safe                  => completed
        heard bob:1                             => refused, FundsPending
    "
    a_payment_that_waits_for_a_window_keeps_its_money: "
        set window 1
        fund alice 100
        fund bob 1
        fund carol 1
        stall alice towards bob for 150ms
        pay alice bob 1 fast                    => debited
        send alice bob 99 fast
        pay alice carol 5 fast                  => rejected, insufficient_funds
        status alice:2                          => completed
    "
}
