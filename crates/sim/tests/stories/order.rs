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
    what_the_remaining_final_funds_cover_goes_at_once: "
        set window 1
        fund alice 100
        fund bob 1
        open carol beside alice
        stall alice towards bob for 200ms
        pay alice bob 1 fast                    => debited
        send alice bob 69 fast
        send alice carol 30 safe
        heard alice:3                           => completed
        send alice carol 1 safe
        heard alice:4                           => nothing
        heard alice:2                           => nothing
        status alice:2                          => completed
        status alice:4                          => rejected, insufficient_funds
    "
    what_the_remainder_covers_goes_once_the_earlier_payment_has_its_money: "
        fund alice 600
        fund bob 100
        fund carol 1
        slow disks of alice by 200ms
        pay alice bob 600 instant               => tentative
        send bob carol 650 safe
        send bob carol 30 safe
        heard bob:2                             => nothing
        send bob carol 30 safe
        heard bob:3                             => nothing
        status bob:1                            => completed
        heard bob:2                             => completed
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
        heard bob:2                             => nothing
        send bob carol 1 instant
        heard bob:3                             => nothing
        status bob:1                            => completed
        heard bob:2                             => completed
        status bob:3                            => rejected, insufficient_funds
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
    and_so_does_one_that_it_has_not_named: "
        fund alice 100
        fund bob 500
        fund carol 1
        stall alice towards bob for 150ms
        pay alice bob 100 fast                  => debited
        send bob carol 600 safe
        pay bob carol 5 instant                 => rejected, insufficient_funds
        status bob:1                            => completed
    "
    a_prompt_resend_finds_its_place_and_its_money: "
        fund alice 100
        fund bob 500
        fund carol 1
        slow disks of alice by 400ms
        pay alice bob 100 instant               => tentative
        pay bob carol 600 safe                  => refused, FundsPending
        send bob carol 5 safe
        pay bob carol 600 safe as 1             => completed
        status bob:2                            => rejected, insufficient_funds
    "
    so_does_one_that_obeys_retry_after: "
        fund alice 100
        fund bob 500
        fund carol 1
        slow disks of alice by 400ms
        pay alice bob 100 instant               => tentative
        pay bob carol 600 safe                  => refused, FundsPending
        wait 1000ms
        send bob carol 5 safe
        pay bob carol 600 safe as 1             => completed
        status bob:2                            => rejected, insufficient_funds
    "
    a_refused_payment_is_new_to_the_next_leader: "
        fund alice 100
        fund bob 500
        fund carol 1
        slow disks of alice by 400ms
        pay alice bob 100 instant               => tentative
        pay bob carol 600 safe                  => refused, FundsPending
        kill leader of bob
        pay bob carol 5 safe                    => completed
        pay bob carol 600 safe as 1             => rejected, insufficient_funds
    "
    a_payment_that_could_not_be_covered_holds_up_others_only_until_it_is_rejected: "
        fund alice 600
        fund bob 100
        fund carol 1
        slow disks of alice by 200ms
        send alice bob 600 safe
        send bob carol 701 safe after alice:1
        send bob carol 100 safe
        heard bob:2                             => nothing
        status bob:1                            => rejected, insufficient_funds
        heard bob:2                             => completed
    "
    one_that_names_a_shard_which_is_away_does_so_for_one_wait: "
        fund alice 600
        fund bob 100
        fund carol 1
        stop shard of alice
        pay bob carol 700 safe after alice:1    => refused, FundsPending
        stall carol towards bob for 500ms
        send bob carol 700 safe after alice:1
        send bob alice 100 fast
        heard bob:2                             => nothing
        heard bob:3                             => nothing
        status bob:2                            => refused, FundsPending
        wait 260ms
        heard bob:3                             => debited
    "
    no_place_is_kept_for_money_that_is_itself_waiting_for_its_turn: "
        fund alice 100
        fund bob 10
        fund carol 1
        fund dave 600
        slow disks of dave by 400ms
        pay dave alice 600 instant              => tentative
        send alice carol 700 safe
        send alice bob 100 safe
        pay bob carol 110 safe after alice:2    => refused, FundsPending
        pay bob carol 10 safe                   => completed
    "
    a_spend_that_names_such_a_payment_is_told_to_try_again_too: "
        fund alice 100; fund bob 10; fund carol 1; fund dave 600
        slow disks of dave by 1000ms
        pay dave alice 600 instant              => tentative
        send alice dave 700 safe
        send alice bob 100 safe
        pay bob carol 110 safe after alice:2    => refused, FundsPending
        pay carol dave 111 safe after bob:1     => refused, FundsPending
    "
    two_overdrafts_do_not_wait_for_what_each_holds_up: "
        fund alice 100; fund bob 100; fund carol 1
        stall carol towards alice for 30ms ; stall carol towards bob for 30ms
        send alice carol 150 safe ; send alice bob 60 safe ; send bob carol 150 safe ; send bob alice 60 safe
        wait 150ms
        heard bob:1                             => rejected, insufficient_funds
        heard bob:2                             => completed
        heard alice:1                           => completed
        heard alice:2                           => rejected, insufficient_funds
    "
    nor_if_one_of_them_names_the_other: "
        fund alice 100; fund bob 100; fund carol 1
        stall carol towards alice for 70ms ; stall carol towards bob for 70ms ; send alice bob 150 safe ; send bob carol 900 safe after alice:1 ; send bob alice 60 safe
        wait 150ms
        heard alice:1                           => rejected, insufficient_funds
        status bob:1                            => rejected, insufficient_funds
        status bob:2                            => completed
    "
    a_chain_that_names_its_fundings_is_told_to_try_again_as_a_whole: "
        fund alice 100; fund bob 10; fund carol 1; fund dave 600
        slow disks of dave by 1000ms
        pay dave alice 600 instant              => tentative
        send alice dave 700 safe
        send alice bob 100 safe ; send bob carol 110 safe after alice:2 ; send bob carol 5 safe
        wait 100ms
        send carol dave 111 safe after bob:1 ; send carol dave 1 safe
        status bob:1                            => refused, FundsPending
        status carol:1                          => refused, FundsPending
    "
    but_a_spend_that_holds_up_another_outwaits_its_fundings_roll_call: "
        fund alice 1; fund bob 10; fund carol 1; fund dave 100
        stall carol towards dave for 90ms ; stall carol towards bob for 60ms
        send dave alice 500 safe ; send dave bob 80 instant ; send bob alice 70 instant after dave:2 ; send bob alice 5 instant
        status dave:1                           => rejected, insufficient_funds
        status bob:1                            => completed
        status bob:2                            => completed
    "
    spends_that_only_cover_each_other_are_rejected: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        stall carol towards dave for 50ms
        send dave carol 500 safe ; send dave carol 100 safe ; send dave bob 100 safe ; send bob alice 90 safe ; send alice bob 90 safe
        status dave:3                           => rejected, insufficient_funds
        status bob:1                            => rejected, insufficient_funds
        status alice:1                          => rejected, insufficient_funds
    "
    a_claim_ends_if_no_resend_comes: "
        fund alice 600
        fund bob 100
        fund carol 1
        isolate leader of alice
        pay alice bob 600 instant               => tentative
        send bob carol 700 safe
        status bob:1                            => refused, FundsPending
        pay bob carol 100 safe                  => completed
    "
    and_one_that_came_during_the_wait_is_then_paid: "
        fund alice 600
        fund bob 100
        fund carol 1
        isolate leader of alice
        pay alice bob 600 instant               => tentative
        send bob carol 700 safe
        send bob carol 100 safe
        heard bob:2                             => nothing
        status bob:1                            => refused, FundsPending
        wait 260ms
        heard bob:2                             => completed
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
    a_waiting_payment_is_not_left_with_stale_pending_value: "
        fund alice 100
        fund bob 500
        fund carol 1
        fund dave 500
        isolate leader of dave
        pay dave bob 500 instant                => tentative
        wait 2000ms
        slow disks of alice by 100ms
        pay alice bob 100 instant               => tentative
        send bob carol 600 safe after alice:1
        send bob carol 500 fast
        elect another leader of dave
        status dave:1                           => reverted, leader_lost
        status bob:1                            => completed
    "
    nor_does_an_instant_payment_take_the_pending_value_that_it_needs: "
        fund alice 100
        fund bob 500
        fund carol 1
        fund dave 500
        isolate leader of dave
        pay dave bob 500 instant                => tentative
        slow disks of alice by 100ms
        pay alice bob 100 instant               => tentative
        send bob carol 600 safe after alice:1
        send bob carol 100 instant
        elect another leader of dave
        status dave:1                           => reverted, leader_lost
        status bob:1                            => completed
    "
    even_a_small_payment_waits_though_fresh_pending_value_would_cover_both: "
        fund alice 600
        fund bob 100
        fund carol 1
        fund dave 550
        isolate leader of alice
        pay alice bob 600 instant               => tentative
        stall dave towards bob for 150ms
        pay dave bob 550 fast                   => debited
        send bob carol 650 safe
        send bob carol 30 safe
        elect another leader of alice
        status alice:1                          => reverted, leader_lost
        status bob:1                            => completed
    "
}

/// Bob owns 1,000, and passes on each 10 that he is paid, so some of his money is always pending.
#[test]
fn a_payout_is_not_starved_by_the_payments_that_pass_through_its_wallet() {
    for tier in ["instant", "fast"] {
        let trade = format!("pay alice bob 10 instant => tentative\nsend bob carol 10 {tier}\n");
        let (before, after) = (trade.repeat(3), trade.repeat(6));
        tollgate_sim::tell(&format!(
            "
            fund alice 1000
            fund bob 1000
            fund carol 1
            slow disks of alice by 100ms
            {before}
            send bob carol 1000 safe
            {after}
            heard bob:4   => completed
            status bob:5  => completed
            status bob:10 => completed
            "
        ));
    }
}

/// Alice's payment to Bob has been refused, so it no longer counts as coming.
#[test]
fn an_overdraft_does_not_wait_for_a_payment_that_was_refused() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 10; fund carol 1; fund dave 600
        slow disks of dave by 400ms
        pay dave alice 600 instant              => tentative
        send alice carol 700 safe
        pay alice bob 100 safe                  => refused, FundsPending
        pay bob carol 110 safe                  => rejected, insufficient_funds
        ",
    );
}
