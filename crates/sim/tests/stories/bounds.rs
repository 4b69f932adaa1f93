//! Floors, ceilings, `force` and `up_to`, and their races with pending value, holds and refunds.

/// Bob shows 80 from Alice, whose debit cannot commit.
const BOB_HAS_A_LOT: &str = "
    fund alice 100
    isolate leader of alice
    pay alice bob 80 instant           => tentative
";

stories! {
    an_overdraft_is_spent_down_to_the_floor_and_repays_itself: "
        fund bob 100
        floor alice -50                    => final 0, min -50
        pay alice bob 51 safe              => rejected, insufficient_funds
        pay alice bob 50 instant           => tentative
        balance alice                      => final -50, min -50
        close alice                        => refused, NotEmpty
        pay bob alice 70 safe              => completed
        balance alice                      => final 20, min -50
    "
    a_hold_on_an_overdraft_outlasts_a_higher_floor: "
        floor alice -50                    => final 0, min -50
        authorise alice 40 for 9000ms      => active, 40 left
        close alice                        => refused, NotEmpty
        floor alice 0                      => final 0, held 40
        capture alice:1 bob 40 safe        => completed
        fund alice 41
        pay alice bob 2 safe               => rejected, insufficient_funds
        pay alice bob 1 safe               => completed
    "
    force_passes_a_freeze_and_takes_no_held_money: "
        fund alice 100
        authorise alice 60 for 9000ms      => active, 60 left
        freeze alice                       => final 100, held 60, frozen
        force alice bob 90 safe            => completed
        balance alice                      => final 10, held 60, frozen
        unfreeze alice                     => final 10, held 60
        capture alice:1 bob 60 safe        => completed
        balances                           => alice -50, bob 150
    "
    pending_value_repays_a_debt_before_it_can_be_spent: "
        force bob carol 50 safe            => completed
        {BOB_HAS_A_LOT}
        pay bob carol 30 instant           => refused, FundsPending
    "
    a_sweep_that_waits_for_no_funds_leaves_pending_value: "
        fund bob 7
        {BOB_HAS_A_LOT}
        sweep bob carol 500 safe now       => completed, paying 7
    "
    force_waits_for_a_payment_that_has_spent_pending_value: "
        {BOB_HAS_A_LOT}
        pay bob carol 80 instant           => tentative, depends on alice:1
        begin to force bob carol 10 safe
        heal
        status bob:1                       => completed
        status bob:2                       => completed
        balance bob                        => final -10
    "
    a_payment_that_loses_its_lot_is_not_moved_onto_a_new_overdraft: "
        {BOB_HAS_A_LOT}
        pay bob carol 80 instant           => tentative, depends on alice:1
        floor bob -100                     => final 0, min -100
        elect another leader of alice
        status bob:1                       => reverted, because of alice:1
        balance bob                        => final 0, min -100
    "
    a_ceiling_keeps_out_payments_and_lets_refunds_and_returns_in: "
        fund alice 100
        fund bob 100
        open erin beside bob
        fund erin 10
        pay bob alice 30 safe              => completed
        ceiling bob 75                     => final 70, max 75
        pay alice bob 6 safe               => refunded, payee_limit
        pay erin bob 6 safe                => rejected, payee_limit
        pay erin bob 5 safe                => completed
        refund bob:1 by alice 30 safe      => completed
        pay bob nobody 10 safe             => refunded, unknown_payee
        balance bob                        => final 105, max 75
    "
    a_ceiling_shows_no_pending_value_that_it_would_return: "
        ceiling bob 79                     => final 0, max 79
        {BOB_HAS_A_LOT}
        balance bob                        => final 0, max 79
    "
    final_money_takes_the_room_of_pending_value: "
        ceiling bob 100                    => final 0, max 100
        {BOB_HAS_A_LOT}
        balance bob                        => final 0, pending 80, max 100, depends on alice:1
        fund bob 30
        balance bob                        => final 30, max 100
        heal
        status alice:1                     => refunded, payee_limit
    "
    a_sweep_takes_what_was_acknowledged_and_no_overdraft: "
        fund alice 100
        fund bob 5
        floor bob -50                      => final 5, min -50
        slow disks of alice by 50ms
        pay alice bob 80 instant           => tentative
        sweep bob carol 1000 safe          => completed, paying 85
        fund bob 7
        sweep bob carol 1000 safe as 1     => completed, paying 85
        sweep bob carol 999 safe as 1      => refused, Conflict
        sweep bob carol 4 safe             => completed, paying 4
        sweep bob carol 4 instant          => tentative, paying 3
        sweep bob carol 4 safe             => rejected, insufficient_funds
    "
    a_sweep_is_narrowed_before_the_payees_ceiling_is_asked: "
        fund alice 30
        open erin beside alice
        ceiling erin 50                    => final 0, max 50
        sweep alice erin 1000 safe         => completed, paying 30
    "
    a_later_payment_leaves_a_waiting_sweep_its_money_although_an_overdraft_covers_both: "
        fund bob 20
        floor bob -100                     => final 20, min -100
        begin to sweep bob carol 60 safe; send bob carol 30 safe
        status bob:1                       => completed, paying 20
        status bob:2                       => completed
    "
    a_narrowed_sweep_keeps_its_place_for_its_resend: "
        set window 1
        fund bob 21; fund carol 1; fund dave 1
        slow disks of carol by 500ms
        pay bob carol 1 fast               => debited
        sweep bob carol 500 safe now       => refused, WindowFull
        send bob dave 20 safe
        heal
        sweep bob carol 500 safe as 2 now  => completed, paying 20
    "
    a_decline_waits_for_an_acknowledged_payment_that_may_yet_find_room: "
        fund alice 100
        fund bob 50
        ceiling bob 100                    => final 50, max 100
        slow disks of alice by 150ms
        pay alice bob 80 instant           => tentative
        send bob carol 120 safe
        wait 30ms
        ceiling bob 200                    => final 50, max 200
        status bob:1                       => completed
    "
}

/// Alice's instant payments of 5 to Bob overlap for about so many seconds.
fn steady_payments(seconds: usize) -> String {
    "send alice bob 5 instant\n".repeat(33 * seconds)
}

/// Bug 561.
#[test]
fn payments_that_a_ceiling_keeps_out_hold_up_no_sweep_and_no_decline() {
    let (before, after) = (steady_payments(1), steady_payments(1));
    tollgate_sim::tell(&format!(
        "
        fund alice 9000
        fund bob 98
        ceiling bob 100                    => final 98, max 100
        slow disks of alice by 100ms
        {before}
        send bob carol 99 safe
        {after}
        heard bob:1                        => rejected, insufficient_funds
        begin to sweep bob carol 5000 safe
        {after}
        heard bob:2                        => completed, paying 98
        "
    ));
}

/// Bug 597. Each offer outlasts `funds_wait_ms`, and a resend would meet newer ones.
#[test]
fn nor_do_they_if_their_shard_is_slow() {
    let payments = steady_payments(2);
    tollgate_sim::tell(&format!(
        "
        set funds_wait_ms 50
        fund alice 9000
        fund bob 98
        ceiling bob 100                    => final 98, max 100
        slow disks of alice by 100ms
        {payments}
        send bob carol 99 safe
        {payments}
        heard bob:1                        => rejected, insufficient_funds
        begin to sweep bob carol 5000 safe
        {payments}
        heard bob:2                        => completed, paying 98
        "
    ));
}

/// Bug 597. A resend would be narrowed to include newer pending value.
#[test]
fn a_sweep_of_a_busy_wallet_waits_for_the_pending_value_that_it_includes() {
    let payments = steady_payments(2);
    tollgate_sim::tell(&format!(
        "
        set funds_wait_ms 50
        fund alice 9000
        slow disks of alice by 100ms
        {payments}
        begin to sweep bob carol 5000 safe
        {payments}
        heard bob:1                        => completed, paying 330
        "
    ));
}

/// Bug 561.
#[test]
fn an_instant_chargeback_does_not_wait_for_credits_that_it_does_not_need() {
    let payments = steady_payments(1);
    tollgate_sim::tell(&format!(
        "
        fund alice 9000
        pay alice bob 900 safe             => completed
        redeem bob 900                     => completed
        slow disks of bob by 100ms
        {payments}
        begin to refund alice:1 by bob 900 instant by force
        {payments}
        heard bob:2                        => completed
        "
    ));
}
