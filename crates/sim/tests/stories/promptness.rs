//! Requests that wait for nothing which they do not need. Each step is followed by 30 ms.

/// Alice's disks leave a decline no time for the 20 ms that a funding has to reach its shard.
const POOR_ALICE: &str = "
    machines in groups
    fund alice 1; fund bob 100; open erin beside alice; fund erin 100
    pay bob alice 10 safe          => completed
    pay erin alice 10 safe         => completed
    pay alice bob 10 safe          => completed
    pay bob alice 500 safe         => rejected, insufficient_funds
    slow disks of alice by 12ms
";

stories! {
    a_decline_does_not_wait_for_another_shards_transfer_that_has_ended: "
        {POOR_ALICE}
        send alice bob 50 safe after bob:1 bob:2
        heard alice:2                  => rejected, insufficient_funds
    "
    nor_for_one_of_its_own_shard: "
        {POOR_ALICE}
        send alice bob 50 safe after erin:1 alice:1
        heard alice:2                  => rejected, insufficient_funds
    "
    nor_for_its_own_payment_that_is_under_way: "
        {POOR_ALICE}
        send alice bob 1 fast; send alice bob 50 safe after alice:2
        heard alice:3                  => rejected, insufficient_funds
    "
    but_a_funding_that_is_sent_a_moment_later_is_still_waited_for: "
        {POOR_ALICE}
        send alice bob 50 safe after bob:1 bob:later; wait 10ms; send bob alice 50 safe as later
        status alice:2                 => completed
    "
    an_instant_resend_needs_no_round_while_the_lease_lasts: "
        fund alice 100
        fund bob 1
        silence followers of alice
        pay alice bob 10 instant       => tentative
        send alice bob 10 instant as 1
        heard alice:1                  => tentative
    "
    also_once_its_debit_has_committed: "
        fund alice 100
        fund bob 1
        slow disks of bob by 500ms
        pay alice bob 10 instant       => tentative
        silence followers of alice
        send alice bob 10 instant as 1
        heard alice:1                  => debited
    "
    but_it_is_not_answered_after_the_lease: "
        fund alice 100
        fund bob 1
        slow disks of bob by 500ms
        pay alice bob 10 instant       => tentative
        silence followers of alice
        wait 250ms
        send alice bob 10 instant as 1
        heard alice:1                  => nothing
    "
    a_leader_among_few_servers_has_a_budget_of_offers_for_each_link: "
        set offer_frames_per_s 30
        set ride_along_ms 10
        set caps.age_ms 5000
        machines in groups
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        isolate leader of alice
        longest offer from alice to dave in 80 payments => 10ms
    "
}
