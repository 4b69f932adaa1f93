//! Spending money that is on its way: `funds_pending`, `after`, and what stops being lazy.

stories! {
    a_payment_that_pending_value_covers_is_never_rejected: "
        fund alice 100
        fund bob 1
        fund carol 1
        slow disks of alice by 4000ms
        pay alice bob 80 instant                 => tentative
        pay bob carol 50 safe                    => refused, FundsPending
        redeem bob 50                            => refused, FundsPending
        lookup bob:1                             => refused, NotFound
        pay bob carol 90 safe                    => rejected, insufficient_funds
        heard alice:1                            => tentative
        heal
        status alice:1                           => completed
        pay bob carol 50 safe as 1               => completed
    "
    nor_is_one_whose_pending_value_has_timed_out: "
        set pending_timeout_ms 100
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        wait 200ms
        balance bob                              => final 1
        pay bob carol 50 instant                 => refused, FundsPending
        elect another leader of alice
        pay bob carol 50 instant as 1            => rejected, insufficient_funds
    "
    not_even_while_that_shard_is_away: "
        set pending_timeout_ms 500
        fund alice 100
        fund bob 10
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        separate alice from bob
        wait 600ms
        pay bob carol 50 safe                    => refused, FundsPending
        pay bob carol 91 safe                    => refused, FundsPending
        send bob carol 90 safe
        send bob carol 10 safe
        heard bob:4                              => nothing
        wait 300ms
        heard bob:4                              => completed
        heal
        wait 1000ms
        pay bob carol 91 safe as 2               => rejected, insufficient_funds
        pay bob carol 50 safe as 1               => completed
    "
    nor_one_whose_new_leader_was_never_shown_it: "
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        wait 600ms
        kill leader of bob
        wait 500ms
        balance bob                              => final 1
        pay bob carol 50 safe                    => refused, FundsPending
        heal
        pay bob carol 50 safe as 1               => completed
    "
    a_named_funding_is_not_given_up_however_long_its_shard_is_away: "
        fund alice 100
        separate alice from bob
        pay alice bob 80 fast                    => debited
        stop shard of alice
        pay bob carol 50 safe after alice:1      => refused, FundsPending
        wait 9000ms
        redeem bob 50 after alice:1              => refused, FundsPending
        pay bob carol 50 safe                    => refused, FundsPending
        heal
        wait 3000ms
        pay bob carol 50 safe as 1 after alice:1 => completed
        pay bob carol 50 safe as 3               => rejected, insufficient_funds
    "
    its_shard_has_time_to_answer_even_with_no_wait_for_funds: "
        set funds_wait_ms 0
        fund alice 1
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice dave 1 safe                    => completed
        pay bob carol 50 safe after alice:1      => rejected, insufficient_funds
        pay carol dave 50 safe after bob:1       => rejected, insufficient_funds
        pay dave alice 50 safe after carol:1     => rejected, insufficient_funds
    "
    it_is_waited_for_before_it_has_been_acknowledged: "
        fund alice 100
        slow disks of alice by 100ms
        send alice bob 80 safe
        pay bob carol 50 safe after alice:1      => completed
    "
    a_payment_that_has_its_money_does_not_wait_for_what_it_names: "
        fund alice 100
        fund bob 50
        fund carol 1
        stop shard of alice
        send bob carol 50 safe after alice:1
        heard bob:1                              => completed
    "
    one_that_is_short_anyway_is_rejected_once_its_funding_has_arrived: "
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        send alice bob 10 fast
        pay bob carol 50 safe after alice:1      => refused, FundsPending
        heal
        pay bob carol 50 safe as 1 after alice:1 => rejected, insufficient_funds
    "
    a_funding_that_is_lost_or_refunded_is_not_waited_for: "
        fund alice 100
        fund bob 1
        fund carol 1
        pay alice nobody 80 safe                 => refunded, unknown_payee
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        send bob carol 50 safe after alice:1 alice:2
        elect another leader of alice
        status alice:2                           => reverted, leader_lost
        pay bob carol 50 safe as 1 after alice:1 alice:2 => rejected, insufficient_funds
    "
    an_id_that_pays_another_counts_until_it_is_decided_and_an_unused_one_stays_so: "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                => tentative
        pay alice carol 150 instant              => tentative, depends on dave:1
        send alice carol 20 safe                 # waits for dave's money
        pay bob carol 50 safe after alice:1 alice:2 bob:1 => refused, FundsPending
        pay bob carol 50 safe after alice:3 bob:3 => refused, FundsPending
        heal
        status dave:1                            => completed
        pay alice carol 20 safe as 2             => completed
        pay bob carol 50 safe as 1 after alice:1 alice:2 bob:1 => rejected, insufficient_funds
        pay alice bob 5 safe as 3                => completed
    "
    a_funding_that_is_itself_waiting_is_waited_for: "
        fund alice 1
        fund bob 1
        fund carol 1
        fund dave 100
        slow disks of dave by 150ms
        send dave alice 80 safe ; send alice bob 70 instant after dave:1 ; send bob carol 60 instant after alice:1 ; send carol dave 50 instant after bob:1
        status bob:1                             => completed
        status carol:1                           => completed
    "
    if_that_is_told_to_try_again_so_is_its_spend: "
        fund alice 1
        fund bob 1
        fund carol 1
        fund dave 100
        slow disks of dave by 1000ms
        pay dave alice 80 instant                => tentative
        send alice bob 70 safe
        wait 100ms
        pay bob carol 60 safe after alice:1      => refused, FundsPending
    "
    an_overdraft_ahead_of_a_funding_does_not_get_its_spend_rejected: "
        fund alice 1
        open erin beside alice
        open frank beside alice
        fund frank 100
        fund bob 1
        stall alice towards bob for 50ms ; send frank bob 900 safe   # the others share the next roll call
        send frank bob 500 safe ; send frank erin 80 safe ; send erin alice 70 safe after frank:3 ; send alice bob 60 safe after erin:1
        status frank:2                           => rejected, insufficient_funds
        status alice:1                           => completed
        status erin:1                            => completed
    "
    nor_if_that_spend_is_on_another_shard: "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        stall alice towards dave for 100ms ; stall dave towards alice for 100ms
        stall alice towards carol for 100ms      # dave's roll call ends after bob's
        send dave alice 500 safe ; send dave bob 1 instant ; send bob alice 2 instant after dave:2
        status dave:1                            => rejected, insufficient_funds
        status bob:1                             => completed
    "
    two_payments_that_name_each_other_are_both_told_to_try_again: "
        fund alice 1
        fund bob 1
        stall alice towards bob for 100ms
        send alice bob 50 safe after bob:1
        send bob alice 50 safe after alice:1
        status alice:1                           => refused, FundsPending
        status bob:1                             => refused, FundsPending
        pay alice bob 50 safe as 1               => rejected, insufficient_funds
        pay bob alice 50 safe as 1 after alice:1 => rejected, insufficient_funds
    "
    a_leader_that_cannot_confirm_its_office_rules_nothing_out: "
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        pay bob carol 50 safe after alice:1      => refused, FundsPending
    "
    a_funding_on_the_same_shard_is_waited_for_too: "
        fund alice 100
        fund bob 1
        open erin beside bob
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        pay bob erin 20 instant                  => tentative, depends on alice:1
        pay erin bob 50 safe after bob:1         => refused, FundsPending
        heal
        pay erin bob 20 safe as 1 after bob:1    => completed
    "
    a_wait_outlasts_a_change_of_leader_on_either_shard: "
        fund alice 100
        fund bob 1
        fund carol 1
        separate alice from bob
        pay alice bob 80 fast                    => debited
        send bob carol 50 safe after alice:1
        stop leader of bob
        stop leader of alice
        wait 2000ms
        heal
        status bob:1                             => completed
    "
    a_resend_that_names_the_funding_saves_the_key: "
        fund alice 100
        fund carol 1
        separate alice from bob
        pay alice bob 80 fast                    => debited
        send bob carol 50 safe
        pay bob carol 50 fast as 1 after alice:1 => refused, FundsPending
        heal
        wait 500ms                               # until the two leaders have found each other
        pay bob carol 50 safe as 1 after alice:1 => completed
    "
    it_also_does_if_every_shard_answers_that_it_has_acknowledged_nothing: "
        fund alice 100
        fund bob 1
        fund carol 1
        slow disks of alice by 250ms
        stall bob towards alice for 100ms
        send alice bob 80 safe
        send bob carol 50 safe
        pay bob carol 50 safe as 1 after alice:1 => completed
    "
    a_resend_at_another_tier_has_its_turn_after_the_first: "
        set caps.age_ms 5000
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        send bob carol 50 safe
        pay bob carol 50 instant as 1            => tentative, depends on alice:1
    "
    a_ticket_does_not_wait_behind_a_resend: "
        set funds_wait_ms 20000
        fund alice 100
        fund bob 1
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant                 => tentative
        pay bob carol 50 instant                 => tentative, depends on alice:1
        restart the client
        restart shard of bob
        wait 2000ms
        send bob carol 50 safe as 1
        ticket bob:1                             => reverted, leader_lost
        heard bob:1                              => reverted, leader_lost
    "
    a_wallet_is_not_closed_under_a_waiting_payment: "
        fund alice 100
        fund carol 1
        open bob beside carol
        slow disks of alice by 100ms
        pay alice bob 80 instant                 => tentative
        send bob carol 80 safe
        close bob                                => refused, NotEmpty
        status bob:1                             => completed
    "
    a_funding_that_is_awaited_stops_being_lazy: "
        set lazy_round_us 900000
        fund bob 1
        fund carol 1
        fund dave 1
        fund alice 100
        pay alice bob 80 instant                 => tentative
        pay bob carol 70 instant                 => tentative, depends on alice:1
        send carol dave 60 safe
        heard carol:1                            => completed
    "
}

/// The first payments use up the frames that may leave at once, so later receipts would gather.
#[test]
fn so_does_its_receipt() {
    let busy = "pay alice dave 1 instant => tentative\n".repeat(20);
    tollgate_sim::tell(&format!(
        "
        set lazy_frames_per_s 1
        set ride_along_ms 1000
        fund alice 100
        fund bob 1
        fund carol 1
        {busy}
        slow disks of alice by 40ms
        pay alice bob 80 instant => tentative
        send bob carol 80 safe
        wait 100ms
        heard bob:1              => completed
        "
    ));
}
