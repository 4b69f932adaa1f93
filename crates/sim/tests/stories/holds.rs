//! Holds and freezes, and their races.

/// Alice's hold has 50 left, and her next payment to Bob must wait.
const A_CAPTURE_FILLS_THE_WINDOW: &str = "
    set window 1
    fund alice 60
    fund bob 1
    open carol beside alice
    authorise alice 60 for 60000ms     => active, 60 left
    slow disks of bob by 150ms
    capture alice:1 bob 10 fast keep   => debited
";

stories! {
    a_void_that_overtakes_its_hold_leaves_nothing_held: "
        fund alice 100
        void alice:1                        => refused, NotFound
        stop shard of alice
        heal
        authorise alice 60 for 9000ms as 1  => rejected, cancelled
        void alice:1                        => refused, NotFound
        balance alice                       => final 100
    "
    a_payment_waits_for_what_an_earlier_final_capture_releases: "
        {A_CAPTURE_FILLS_THE_WINDOW}
        begin to capture alice:1 bob 10 fast
        pay alice carol 40 safe            => completed
    "
    a_void_waits_for_earlier_captures: "
        {A_CAPTURE_FILLS_THE_WINDOW}
        begin to capture alice:1 bob 10 fast keep
        void alice:1                       => voided, 40 released
    "
    but_not_for_later_ones: "
        {A_CAPTURE_FILLS_THE_WINDOW}
        begin to capture alice:1 bob 10 fast keep
        begin to void alice:1
        capture alice:1 bob 10 fast keep   => refused, FundsReserved
        void alice:1                       => voided, 40 released
    "
    a_capture_of_an_uncommitted_hold_is_judged_by_its_expiry: "
        fund alice 100
        fund bob 1
        slow disks of alice by 600ms
        begin to authorise alice 60 for 100ms
        wait 200ms
        capture alice:1 bob 60 fast        => rejected, hold_not_active
    "
    a_capture_depends_on_no_payment_to_its_wallet: "
        fund alice 60
        fund bob 1
        open erin beside alice
        fund erin 10
        authorise alice 60 for 60000ms     => active, 60 left
        isolate leader of alice
        pay erin alice 10 instant          => tentative
        capture alice:1 bob 60 instant     => tentative
    "
    only_a_capture_spends_held_money: "
        fund alice 100
        authorise alice 60 for 60000ms     => active, 60 left
        balance alice                      => final 100, held 60
        pay alice bob 41 instant           => rejected, insufficient_funds
        redeem alice 41                    => rejected, insufficient_funds
        authorise alice 41 for 60000ms     => rejected, insufficient_funds
        pay alice bob 40 safe              => completed
        close alice                        => refused, NotEmpty
        capture alice:1 bob 61 safe        => rejected, exceeds_hold
        capture alice:1 bob 10 safe keep   => completed
        authorise alice 60 for 60000ms as 1 => active, 50 left
        capture alice:1 bob 20 instant     => tentative
        lookup alice:1                     => captured, 30 released
        capture alice:1 bob 1 safe         => rejected, hold_not_active
        balance alice                      => final 30
    "
    one_order_is_never_paid_from_the_hold_of_another: "
        fund alice 100
        authorise alice 60 for 60000ms     => active, 60 left
        authorise alice 40 for 60000ms     => active, 40 left
        capture alice:2 bob 50 safe        => rejected, exceeds_hold
        void alice:2                       => voided, 40 released
        capture alice:2 bob 40 safe        => rejected, hold_not_active
        capture alice:3 bob 40 safe        => rejected, hold_not_active
        void alice:3                       => refused, NotFound
        lookup alice:1                     => active, 60 left
    "
    a_hold_waits_for_pending_value_to_become_final: "
        fund alice 100
        fund bob 1
        isolate leader of alice
        pay alice bob 80 instant           => tentative
        authorise bob 80 for 60000ms       => refused, FundsPending
        heal
        authorise bob 80 for 60000ms as 1  => active, 80 left
    "
    a_final_capture_waits_for_the_earlier_ones: "
        set window 1
        fund alice 100
        fund bob 1
        open carol beside alice
        authorise alice 60 for 60000ms     => active, 60 left
        stall alice towards bob for 150ms
        capture alice:1 bob 10 fast keep   => debited
        begin to capture alice:1 bob 40 fast keep
        capture alice:1 carol 10 safe      => completed
        lookup alice:1                     => captured, 0 released
    "
    a_capture_waits_for_its_authorisation: "
        fund alice 100
        fund bob 1
        slow disks of alice by 100ms
        pay alice bob 80 instant           => tentative
        begin to authorise bob 80 for 60000ms
        capture bob:1 alice 80 safe        => completed
    "
    and_is_not_rejected_if_that_is_told_to_try_again: "
        fund alice 100
        fund bob 1
        fund carol 1
        stop shard of carol
        wait 1500ms
        begin to authorise bob 90 for 60000ms
        capture bob:1 alice 90 safe        => refused, FundsPending
        wait 1000ms
        capture bob:1 alice 90 safe        => refused, FundsPending
        pay alice bob 90 safe              => completed
        authorise bob 90 for 60000ms as 1  => active, 90 left
        capture bob:1 alice 90 safe        => completed
        capture bob:1 alice 90 safe        => rejected, hold_not_active
    "
    a_payment_of_voided_money_depends_on_no_transfer_until_it_needs_one: "
        fund alice 100
        fund bob 1
        open erin beside alice
        fund erin 1
        begin to authorise alice 100 for 9000ms
        slow disks of alice by 200ms
        begin to void alice:1
        pay erin alice 1 instant       => tentative
        pay alice bob 100 instant      => tentative
        pay alice bob 1 instant        => tentative, depends on erin:1
    "
    of_two_uncommitted_captures_the_second_sees_the_first: "
        fund alice 100
        fund bob 1
        authorise alice 60 for 60000ms     => active, 60 left
        slow disks of alice by 100ms
        capture alice:1 bob 40 instant keep => tentative
        capture alice:1 bob 40 instant keep => rejected, exceeds_hold
        lookup alice:1                     => active, 20 left
    "
    neither_expiry_nor_a_void_fails_a_capture_that_was_acknowledged: "
        fund alice 100
        fund bob 1
        authorise alice 60 for 200ms       => active, 60 left
        isolate leader of alice
        capture alice:1 bob 40 instant keep => tentative
        wait 300ms
        begin to void alice:1
        heal
        status alice:2                     => completed
        lookup alice:1                     => expired, 20 released
    "
    a_capture_that_dies_with_its_leader_leaves_the_hold_whole: "
        fund alice 100
        fund bob 1
        authorise alice 60 for 60000ms     => active, 60 left
        isolate leader of alice
        capture alice:1 bob 40 instant     => tentative
        pay alice bob 60 instant           => tentative
        elect another leader of alice
        status alice:2                     => reverted, leader_lost
        status alice:3                     => reverted, leader_lost
        balance alice                      => final 100, held 60
        capture alice:1 bob 60 safe        => completed
        void alice:1                       => captured, 0 released
    "
    a_hold_that_ran_out_while_its_shard_was_down_is_not_captured: "
        fund alice 100
        fund bob 1
        authorise alice 60 for 500ms       => active, 60 left
        stop shard of alice
        wait 500ms
        heal
        wait for seat 0 of alice to settle in
        capture alice:1 bob 60 safe        => rejected, hold_not_active
        balance alice                      => final 100
    "
    a_replaced_leader_calls_no_hold_active: "
        fund alice 100
        authorise alice 60 for 200ms       => active, 60 left
        leader of alice is seat 0          => yes
        isolate leader of alice
        elect another leader of alice
        wait 300ms
        read alice:1 at seat 0
        lookup alice:1                     => expired, 60 released
    "
    a_hold_expires_on_time_on_a_quiet_shard: "
        fund alice 100
        authorise alice 10 for 60000ms     => active, 10 left
        authorise alice 60 for 100ms       => active, 60 left
        wait 10ms
        lookup alice:2                     => active, 60 left
        lookup alice:2                     => expired, 60 released
        close alice                        => refused, NotEmpty
    "
    a_shard_has_only_so_many_holds: "
        set holds_max 1
        fund alice 100
        begin to authorise alice 1 for 60000ms; authorise alice 1 for 60000ms => rejected, hold_limit
        void alice:1                       => voided, 1 released
        authorise alice 1 for 60000ms      => active, 1 left
    "
    a_frozen_wallet_is_paid_and_does_not_pay: "
        fund alice 100
        fund bob 10
        authorise alice 60 for 60000ms     => active, 60 left
        freeze alice                       => final 100, held 60, frozen
        kill leader of alice
        pay alice bob 1 instant            => rejected, payer_frozen
        redeem alice 1                     => rejected, payer_frozen
        authorise alice 1 for 60000ms      => rejected, payer_frozen
        capture alice:1 bob 1 safe         => rejected, payer_frozen
        pay bob alice 10 safe              => completed
        void alice:1                       => voided, 60 released
        unfreeze alice                     => final 110
        pay alice bob 110 safe             => completed
    "
    a_freeze_waits_for_a_dependent_debit_and_reverts_nothing: "
        fund alice 100
        fund bob 10
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant           => tentative
        pay bob carol 50 instant           => tentative, depends on alice:1
        begin to freeze bob
        pay bob carol 1 instant            => refused, FundsReserved
        heal
        status bob:1                       => completed
        balance bob                        => final 40, frozen
        pay bob carol 1 instant as 2       => rejected, payer_frozen
    "
    it_also_follows_the_revert_of_that_debit: "
        fund alice 100
        fund bob 10
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant           => tentative
        pay bob carol 50 instant           => tentative, depends on alice:1
        begin to freeze bob
        elect another leader of alice
        status bob:1                       => reverted, because of alice:1
        balance bob                        => final 10, frozen
    "
}

/// Bug 325. The brief hold is overdue when it commits, and some other expiry is always uncommitted.
#[test]
fn a_hold_that_is_briefer_than_its_commit_expires_amid_others() {
    let others = (0..100).map(|it| format!("begin to authorise alice 1 for {}ms", 500 + 20 * it));
    tollgate_sim::tell(&format!(
        "
        fund alice 200
        {}
        slow disks of alice by 100ms
        wait 600ms
        authorise alice 60 for 1ms as brief => active, 60 left
        wait 500ms
        lookup alice:brief                  => expired, 60 released
        ",
        Vec::from_iter(others).join("; ")
    ));
}

/// Bug 434.
#[test]
fn a_payment_of_released_money_names_no_stranger() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        open erin beside alice
        fund erin 1
        begin to authorise alice 100 for 9000ms
        isolate leader of alice
        capture alice:1 bob 10 instant => tentative
        pay erin alice 1 instant       => tentative
        pay alice bob 50 instant       => tentative
        ",
    );
}
