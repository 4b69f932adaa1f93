//! The limits on what may be tentative.

stories! {
    age_counts_for_a_credit_that_is_slow_to_commit: "
        fund alice 100
        fund bob 1
        slow disks of bob by 600ms
        pay alice bob 30 instant only   => tentative
        wait 300ms
        pay bob alice 20 instant only   => refused by age
        pay bob alice 1 instant only    => tentative
    "
    and_from_when_its_value_was_first_pending: "
        fund alice 100
        fund bob 1
        slow disks of alice by 200ms
        slow disks of bob by 600ms
        pay alice bob 30 instant only   => tentative
        wait 300ms
        pay bob alice 20 instant only   => refused by age
    "
    amount: "
        set caps.amount 50
        fund alice 1000
        pay alice bob 50 instant        => tentative
        pay alice bob 51 instant        => debited, downgraded by amount
        pay alice bob 51 instant only   => refused by amount
    "
    total: "
        set caps.total 100
        fund alice 1000
        isolate leader of alice
        pay alice bob 60 instant only   => tentative
        pay alice bob 41 instant only   => refused by total
        pay alice bob 40 instant only   => tentative
        heal
        status alice:3                  => completed
        pay alice bob 100 instant only  => tentative
    "
    a_resend_names_the_cap_even_to_the_next_leader: "
        set caps.total 100
        fund alice 1000
        pay alice bob 101 instant       => debited, downgraded by total
        pay alice bob 101 instant as 1  => completed, downgraded by total
        restart shard of alice
        wait 2000ms
        pay alice bob 101 instant as 1  => completed, downgraded by total
        pay alice bob 101 fast as 1     => completed
    "
    a_resend_that_joins_before_the_commit_names_the_cap: "
        set caps.total 100
        fund alice 1000
        slow disks of alice by 200ms
        send alice bob 101 instant
        pay alice bob 101 instant as 1  => debited, downgraded by total
    "
    a_resend_of_a_rejected_payment_names_the_cap: "
        set caps.amount 50
        set funds_wait_ms 4000
        fund alice 100
        isolate leader of alice
        pay alice bob 40 instant        => tentative
        pay alice bob 40 instant        => tentative
        send bob carol 60 instant
        elect another leader of alice
        status bob:1                    => rejected, insufficient_funds, downgraded by amount
        pay bob carol 60 instant as 1   => rejected, insufficient_funds, downgraded by amount
    "
    a_resend_of_what_went_instant_names_no_cap: "
        fund alice 100
        pay alice bob 11 instant        => tentative
        override caps.amount 10 for alice
        pay alice bob 11 instant as 1   => completed
    "
    count: "
        set caps.count 2
        fund alice 1000
        isolate leader of alice
        pay alice bob 1 instant only    => tentative
        pay alice bob 1 instant only    => tentative
        pay alice bob 1 instant only    => refused by count
    "
    age_stops_a_leader_that_is_cut_off: "
        fund alice 1000
        isolate leader of alice
        pay alice bob 1 instant only    => tentative
        wait 250ms
        pay alice bob 1 instant only    => refused by age
    "
    depth: "
        set caps.depth 2
        fund alice 100
        isolate leader of alice
        pay alice bob 30 instant only   => tentative
        pay bob carol 20 instant only   => tentative, depends on alice:1
        pay carol dave 10 instant only  => refused by depth
    "
    depth_counts_within_a_shard_too: "
        set caps.depth 2
        fund alice 100
        open erin beside alice
        open frank beside alice
        isolate leader of alice
        pay alice erin 30 instant only  => tentative
        pay erin frank 20 instant only  => tentative, depends on alice:1
        pay frank bob 10 instant only   => refused by depth
    "
    and_across_a_downgraded_payment: "
        set caps.depth 2
        fund alice 100
        open erin beside alice
        open frank beside alice
        open gina beside alice
        slow disks of alice by 100ms
        pay alice erin 30 instant only  => tentative
        pay erin frank 20 instant only  => tentative, depends on alice:1
        send frank gina 20 instant
        pay gina bob 10 instant only    => refused by depth
        status frank:1                  => completed, downgraded by depth
        pay gina bob 10 instant only    => tentative
    "
    a_leader_that_may_have_been_replaced_calls_nothing_tentative: "
        fund alice 100
        silence followers of alice
        wait 300ms
        pay alice bob 10 instant only   => refused by age
    "
    allowance_keeps_the_payees_cap: "
        set caps.incoming 600           # 100 for each other shard, and 300 to lend
        set caps.age_ms 5000
        fund alice 1000
        isolate leader of alice
        pay alice bob 100 instant only  => tentative
        pay alice bob 100 instant only  => tentative
        pay alice bob 200 instant only  => tentative
        pay alice bob 1 instant only    => refused by allowance
        pay alice carol 1 instant only  => tentative
    "
    a_lowered_cap_binds_at_once_and_binds_the_next_leader: "
        fund alice 100
        pay alice bob 11 instant only   => tentative
        override caps.amount 10 for alice
        pay alice bob 11 instant only   => refused by amount
        restart shard of alice
        wait 2000ms
        pay alice bob 11 instant        => debited, downgraded by amount
        pay alice bob 10 instant only   => tentative
    "
    a_lowered_cap_on_incoming_value_takes_allowances_back: "
        fund alice 1000
        pay alice bob 200 instant only  => tentative
        override caps.incoming 600 for bob
        pay alice bob 200 instant only  => refused by allowance
        pay alice bob 100 instant only  => tentative
    "
    a_lowered_timeout_binds_the_pending_value_that_is_already_shown: "
        fund alice 100
        fund bob 1
        isolate leader of alice
        pay alice bob 80 instant        => tentative
        wait 200ms
        balance bob                     => final 1, pending 80, depends on alice:1
        override pending_timeout_ms 100 for bob
        balance bob                     => final 1
    "
    a_raised_wait_for_funds_outlasts_a_slow_commit: "
        set caps.age_ms 5000
        fund alice 100
        fund bob 1
        fund carol 1
        override funds_wait_ms 1000 for bob
        stall alice towards bob for 1500ms
        pay alice bob 80 fast           => debited
        pay bob carol 50 safe           => completed
    "
    without_a_link_there_is_no_allowance: "
        fund alice 100
        fund bob 1
        separate alice from bob
        pay alice bob 1 fast            => debited
        wait 1500ms
        pay alice bob 1 instant         => debited, downgraded by allowance
        pay alice carol 1 instant       => tentative
    "
    pending_value_that_is_too_old_is_not_spent_at_once: "
        fund alice 100
        fund bob 10
        fund carol 1
        fund dave 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        wait 250ms
        pay bob carol 50 instant only  => refused by age
        pay bob carol 50 instant       => refused, FundsPending
        isolate leader of dave
        pay dave bob 40 instant        => tentative
        pay bob carol 50 instant       => tentative, depends on dave:1
    "
    nor_is_that_of_a_shard_which_is_down: "
        set caps.age_ms 5000
        fund alice 100
        fund bob 10
        fund carol 1
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        kill leader of alice
        pay bob carol 50 instant only  => refused by age
        pay bob carol 10 instant       => tentative
    "
}
