//! A spend is not rejected while a funding that it names is undecided, and one on trial never is for its funds.

stories! {
    a_refused_funding_is_not_forgotten_however_late_its_resend_is: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                 => tentative
        pay alice bob 70 safe                     => refused, FundsPending
        heal
        wait 9000ms
        pay bob carol 60 safe after alice:1       => refused, FundsPending
        pay carol dave 50 safe after bob:1        => refused, FundsPending
        pay dave alice 60 safe after carol:1      => refused, FundsPending
        pay alice bob 70 safe as 1                => completed
        pay bob carol 60 safe as 1 after alice:1  => completed
        pay carol dave 50 safe as 1 after bob:1   => completed
        pay dave alice 60 safe as 2 after carol:1 => completed
    "
    nor_does_a_new_leader_rule_it_out_at_once: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                 => tentative
        pay alice bob 70 safe                     => refused, FundsPending
        heal
        hand over leader of alice to seat 1
        pay bob carol 60 safe after alice:1       => refused, FundsPending
        status dave:1                             => completed
        pay alice bob 70 safe as 1                => completed
        pay bob carol 60 safe as 1 after alice:1  => completed
    "
    nor_does_it_rule_it_out_later: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                 => tentative
        pay alice bob 70 safe                     => refused, FundsPending
        heal
        hand over leader of alice to seat 1
        wait 4000ms
        pay bob carol 60 safe after alice:1       => refused, FundsPending
        pay alice bob 70 safe as 1                => completed
        pay bob carol 60 safe as 1 after alice:1  => completed
    "
    nor_a_funding_that_has_never_reached_its_shard: "
        fund alice 100; fund bob 1; fund carol 1; open erin beside bob; fund erin 100
        pay bob carol 60 safe after alice:late         => refused, FundsPending
        pay bob carol 70 safe after erin:late          => refused, FundsPending
        pay alice bob 60 safe as late                  => completed
        pay erin bob 70 safe as late                   => completed
        pay bob carol 60 safe as 1 after alice:late    => completed
        pay bob carol 70 safe as 2 after erin:late     => completed
    "
    nor_one_whose_rejection_may_yet_be_lost: "
        fund alice 100; fund bob 1; fund carol 1
        slow disks of alice by 150ms
        send alice bob 500 safe
        send bob carol 60 safe after alice:1
        heard bob:1                               => nothing
        status alice:1                            => rejected, insufficient_funds
        status bob:1                              => rejected, insufficient_funds
    "
    a_spend_that_gives_up_on_its_funding_leaves_it_out: "
        fund alice 100; fund bob 1; fund carol 1
        pay bob carol 60 safe after alice:typo    => refused, FundsPending
        pay bob carol 60 safe as 1                => rejected, insufficient_funds
    "
    a_capture_that_names_its_hold_is_not_rejected_before_that_is_decided: "
        fund alice 100; fund bob 1
        capture alice:cart bob 60 safe after alice:cart => refused, FundsPending
        authorise alice 60 for 60000ms as cart          => active, 60 left
        capture alice:cart bob 60 safe after alice:cart => completed
        capture alice:cart bob 60 safe after alice:cart => rejected, hold_not_active
    "
    a_funding_that_looks_like_an_overdraft_is_waited_for_too: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        stall dave towards alice for 200ms
        pay dave alice 80 fast                    => debited
        send alice bob 70 safe
        pay bob carol 60 safe after alice:1       => completed
    "
    a_chain_of_true_overdrafts_is_rejected_without_a_retry: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 1
        send alice bob 50 safe ; send bob carol 50 safe after alice:1 ; send carol dave 50 safe after bob:1
        wait 100ms
        heard carol:1                             => rejected, insufficient_funds
    "
    a_spend_of_a_refused_funding_holds_up_no_other_payment: "
        fund alice 1; fund bob 10; fund carol 1; fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                 => tentative
        pay alice bob 70 safe                     => refused, FundsPending
        send bob carol 60 safe after alice:1 ; send bob carol 10 safe
        wait 50ms
        heard bob:1                               => refused, FundsPending
        heard bob:2                               => completed
    "
    a_trial_pays_what_has_its_money_and_decides_nothing_else: "
        fund alice 100; fund bob 10; fund carol 1
        pay bob carol 4 safe trial                => completed
        pay bob carol 50 safe trial after  bob:1  => refused, FundsPending
        pay bob carol 6 safe trial after  bob:2   => refused, FundsPending
        pay alice bob 50 safe                     => completed
        pay bob carol 50 safe as 2                => completed
        pay bob carol 6 safe as 3 trial after  bob:2 => completed
    "
    a_named_id_is_awaited_while_it_waits_whomever_it_pays: "
        fund alice 1; fund bob 1; fund carol 1; fund dave 100
        slow disks of dave by 100ms
        pay dave alice 80 instant                 => tentative
        send alice carol 70 safe
        send bob carol 60 safe after alice:1
        heard bob:1                               => nothing
        status alice:1                            => completed
        status bob:1                              => rejected, insufficient_funds
    "
    and_until_its_debit_has_committed: "
        fund alice 100; fund bob 1; fund carol 1
        slow disks of alice by 100ms
        send alice carol 70 safe
        send bob carol 60 safe after alice:1
        heard bob:1                               => nothing
        status bob:1                              => rejected, insufficient_funds
    "
    a_spend_does_not_wait_for_itself: "
        fund bob 1; fund carol 1
        pay bob carol 60 safe as rent after bob:rent => rejected, insufficient_funds
    "
    a_failed_trial_keeps_its_place_until_its_next_sending: "
        fund alice 100; fund bob 50; fund carol 1
        pay bob carol 100 safe trial              => refused, FundsPending
        send bob carol 50 safe
        pay alice bob 50 safe                     => completed
        pay bob carol 100 safe as 1               => completed
        status bob:2                              => rejected, insufficient_funds
    "
    or_for_five_seconds: "
        fund bob 50; fund carol 1
        pay bob carol 100 safe trial              => refused, FundsPending
        pay bob carol 50 safe                     => refused, FundsPending
        wait 5000ms
        pay bob carol 50 safe as 2                => completed
    "
    a_trial_does_not_take_what_has_come_for_a_later_batchs_row: "
        fund alice 100; fund bob 1; fund carol 1
        pay bob carol 60 safe as first trial      => refused, FundsPending
        pay bob carol 60 safe as second trial     => refused, FundsPending
        pay alice bob 60 safe                     => completed
        pay bob carol 60 safe as first trial      => refused, FundsPending
    "
    nor_is_that_row_rejected_if_the_earlier_one_takes_its_money_once_its_own_is_on_its_way: "
        fund alice 100; fund bob 1; fund carol 1; fund dave 100
        pay bob carol 60 safe as first trial      => refused, FundsPending
        stall alice towards bob for 100ms
        pay alice bob 60 fast                     => debited
        send bob carol 60 safe as second
        wait 20ms
        stall dave towards bob for 120ms
        pay dave bob 60 fast                      => debited
        pay bob carol 60 safe as first            => completed
        status bob:second                         => completed
    "
    a_row_gets_no_place_if_its_gateway_would_never_withdraw_it: "
        fund bob 50; fund carol 1
        pay bob carol 100 safe trial unopened     => refused, FundsPending
        pay bob carol 10 safe trial after bob:1   => refused, FundsPending
        pay bob carol 50 safe                     => completed
    "
    a_row_gets_no_place_if_an_earlier_one_has_not_arrived: "
        fund bob 50; fund carol 1
        pay bob carol 10 safe as tea trial leaving 50 after bob:rent => refused, FundsPending
        pay bob carol 50 safe as rent                                => completed
    "
    a_trial_leaves_what_earlier_rows_may_need: "
        fund bob 10; fund carol 1
        pay bob carol 4 safe trial leaving 7      => refused, FundsPending
        pay bob carol 4 safe trial leaving 6      => completed
    "
}

/// Bug 612. If lines did not, two batches that hold up each other's fundings would both give up, at every resend.
/// If one line's payments did, later ones would take the money of earlier ones.
#[test]
fn payments_behind_rows_give_up_together_at_a_time_that_differs_for_each_sending() {
    let holds = |delay_ms: u32, heard: &str| {
        let story = format!(
            "fund bob 50; fund carol 1
            wait {delay_ms}ms
            pay bob carol 100 safe trial => refused, FundsPending
            send bob carol 20 safe ; send bob carol 20 safe ; send bob carol 20 safe
            wait 700ms
            {heard}
            wait 600ms
            heard bob:4 => refused, FundsPending"
        );
        std::panic::catch_unwind(|| tollgate_sim::tell(&story)).is_ok()
    };
    let count = |heard: &str| (1..=30).filter(|&delay_ms| holds(delay_ms, heard)).count();
    let waiting = count("heard bob:2 => nothing");
    let all_refused = [2, 3, 4].map(|key| format!("heard bob:{key} => refused, FundsPending"));
    let refused = count(&all_refused.join(
        "
",
    ));
    assert_eq!(waiting + refused, 30);
    assert!(waiting.min(refused) >= 5, "{waiting} of 30 still wait after 700 ms");
}

/// What is left of bug 676. The money comes before the later batch's row has its place.
#[test]
#[should_panic(expected = "insufficient_funds")]
fn a_trial_leaves_a_later_batchs_money_although_that_batchs_row_is_late() {
    tollgate_sim::tell(
        "fund alice 100; fund bob 1; fund carol 1
        pay alice bob 60 safe                     => completed
        pay bob carol 60 safe as first trial      => completed
        pay bob carol 60 safe as second           => completed",
    );
}

/// What is left of bug 339. Places are only in a leader's memory.
#[test]
#[should_panic(expected = "at `pay alice bob 70 safe as 1`")]
fn a_payment_that_was_put_off_keeps_its_place_under_a_new_leader() {
    tollgate_sim::tell(
        "fund alice 1; fund bob 1; fund carol 1; fund dave 100
        slow disks of dave by 400ms
        pay dave alice 80 instant                 => tentative
        pay alice bob 70 safe                     => refused, FundsPending
        heal
        hand over leader of alice to seat 1
        send alice carol 70 safe
        wait 400ms
        pay alice bob 70 safe as 1                => completed",
    );
}
