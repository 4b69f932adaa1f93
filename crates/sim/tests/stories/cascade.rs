//! How a revert spreads, and where it stops.

stories! {
    a_lost_debit_takes_what_was_built_on_it: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        pay bob carol 50 instant   => tentative, depends on alice:1
        pay bob dave 10 safe       => refused, FundsPending
        elect another leader of alice
        status bob:1               => reverted, because of alice:1
        balances                   => alice 100, bob 0, carol 0, dave 0
    "
    it_runs_through_shards_and_within_one: "
        fund alice 100
        open erin beside bob
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        pay bob erin 70 instant    => tentative, depends on alice:1
        pay erin carol 60 instant  => tentative, depends on bob:1
        pay carol dave 50 instant  => tentative, depends on erin:1
        elect another leader of alice
        status carol:1             => reverted, because of erin:1
        status erin:1              => reverted, because of bob:1
        status alice:1             => reverted, leader_lost
        balance dave               => final 0
    "
    what_dies_with_its_funder_on_one_shard_names_it: "
        fund alice 100
        open erin beside alice
        fund bob 1
        isolate leader of alice
        pay alice erin 80 instant  => tentative
        pay erin bob 70 instant    => tentative, depends on alice:1
        elect another leader of alice
        status erin:1              => reverted, because of alice:1
        status alice:1             => reverted, leader_lost
    "
    a_funder_that_was_never_tentative_is_not_named: "
        fund alice 100
        open erin beside alice
        fund bob 1
        isolate leader of alice
        send alice erin 80 fast
        pay erin bob 70 instant    => tentative, depends on alice:1
        restart the client
        elect another leader of alice
        ticket erin:1              => reverted, leader_lost
    "
    nor_is_one_that_has_committed_after_all: "
        fund alice 100
        open erin beside alice
        fund bob 1
        isolate leader of alice
        pay alice erin 80 instant  => tentative
        pay erin bob 70 instant    => tentative, depends on alice:1
        restart the client
        elect another leader of alice
        lookup alice:1             => refused, NotFound
        pay alice erin 80 safe as 1 => completed
        ticket erin:1              => reverted, leader_lost
    "
    a_transfer_is_reverted_whole_and_its_other_funds_are_freed: "
        fund alice 100
        fund bob 20
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        pay bob carol 50 instant   => tentative, depends on alice:1
        balance bob                => final 20, reserved 20, pending 50, depends on alice:1
        fund bob 1000              # even this does not save it
        pay bob dave 5 instant     => tentative
        elect another leader of alice
        status bob:1               => reverted, because of alice:1
        status bob:2               => completed
        balances                   => alice 100, bob 1015, carol 0, dave 5
    "
    a_second_failover_in_mid_cascade_leaves_nobody_untold: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        pay bob carol 50 instant   => tentative, depends on alice:1
        pay carol dave 40 instant  => tentative, depends on bob:1
        isolate leader of bob
        elect another leader of alice
        elect another leader of bob
        status bob:1               => reverted, leader_lost
        status carol:1             => reverted, because of bob:1
        balances                   => alice 100, bob 0, carol 0, dave 0
    "
    a_new_leader_is_shown_a_fresh_offer_again_but_not_an_old_one: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        hand over leader of bob to seat 1
        wait 200ms
        balance bob                => final 0, pending 80, depends on alice:1
        wait 500ms                 # for all that its leader knows, it is dead by now
        hand over leader of bob to seat 2
        wait 200ms
        balance bob                => final 0
    "
    no_shard_waits_for_a_dead_third_one: "
        set pending_timeout_ms 400
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant   => tentative
        pay bob carol 50 instant   => tentative, depends on alice:1
        separate alice from bob
        status bob:1               => reverted, because of alice:1
        heal                       # only the source says that a transfer is reverted
        status alice:1             => completed
        balances                   => alice 20, bob 80, carol 0
    "
}
