//! A payment that does not wait for funds is decided by its own shard, and by those that it names.

const WALLETS: &str = "fund alice 100; fund bob 10; fund carol 1; fund dave 100";

stories! {
    it_is_declined_at_once_while_a_shard_is_away: "
        {WALLETS}
        stop shard of alice
        send bob carol 50 safe now
        heard bob:1                                  => rejected, insufficient_funds
        pay bob carol 50 safe                        => refused, FundsPending
        pay bob carol 10 safe now                    => completed
    "
    it_does_not_wait_behind_an_overdraft_that_does: "
        {WALLETS}
        stall alice towards bob for 500ms
        send bob carol 50 safe ; send bob carol 50 safe now
        heard bob:2                                  => rejected, insufficient_funds
        heard bob:1                                  => nothing
    "
    nor_does_it_take_the_money_of_one: "
        {WALLETS}
        stall alice towards bob for 200ms
        pay alice bob 40 fast                        => debited
        send bob carol 50 safe ; send bob carol 10 safe now
        status bob:1                                 => completed
        status bob:2                                 => rejected, insufficient_funds
    "
    pending_value_pays_it_only_at_the_instant_tier: "
        {WALLETS}
        slow disks of alice by 300ms
        pay alice bob 80 instant                     => tentative
        send bob carol 50 fast now
        heard bob:1                                  => rejected, insufficient_funds
        pay bob carol 50 instant now                 => tentative, depends on alice:1
    "
    it_waits_for_what_it_names_and_for_no_other_shard: "
        {WALLETS}
        stop shard of dave
        slow disks of alice by 100ms
        pay alice bob 80 instant                     => tentative
        pay bob carol 50 safe now after alice:1      => completed
        heal
        stop shard of dave
        send bob carol 50 safe now after alice:1
        heard bob:2                                  => rejected, insufficient_funds
    "
    what_it_names_is_never_given_up: "
        {WALLETS}
        pay bob carol 50 safe now after alice:1      => refused, FundsPending
        separate alice from bob
        pay alice bob 80 fast                        => debited
        pay bob carol 50 safe now as 1 after alice:1 => refused, FundsPending
        heal
        wait 500ms
        pay bob carol 50 safe now as 1 after alice:1 => completed
    "
}
