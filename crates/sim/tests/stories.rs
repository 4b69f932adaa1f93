//! What users are promised, as stories. The steps are explained in `src/story/mod.rs`.

/// Makes a test of each story.
macro_rules! stories {
    ($($name:ident: $story:literal)*) => {
        $(#[test] fn $name() { tollgate_sim::tell($story) })*
    };
}

mod tiers {
    stories! {
        each_tier_waits_for_more: "
            fund alice 100
            pay alice bob 10 instant   => tentative
            pay alice bob 20 fast      => debited
            pay alice bob 30 safe      => completed
            status alice:1             => completed
            status alice:2             => completed
            pay alice bob 41 instant   => rejected, insufficient_funds
            balances                   => alice 40, bob 60
        "
        pending_value_is_spent_onward_and_becomes_final: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant   => tentative
            balance bob                => final 0, pending 80, depends on alice:1
            pay bob carol 50 instant   => tentative, depends on alice:1
            balance bob                => final 0, pending 30, depends on alice:1
            balance carol              => final 0, pending 50, depends on bob:1
            heal                       # the same leader reaches its followers again
            status bob:1               => completed
            balances                   => alice 20, bob 30, carol 50
        "
        a_resend_pays_once_and_a_reused_key_is_a_conflict: "
            fund alice 100
            pay alice bob 10 instant        => tentative
            pay alice bob 10 safe as 1      => completed
            pay alice bob 11 safe as 1      => refused, Conflict
            pay alice bob 500 safe          => rejected, insufficient_funds
            fund alice 1000
            pay alice bob 500 safe as 2     => rejected, insufficient_funds
            balances                        => alice 1090, bob 10
        "
    }
}

mod cascade {
    stories! {
        a_lost_debit_takes_what_was_built_on_it: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant   => tentative
            pay bob carol 50 instant   => tentative, depends on alice:1
            pay bob dave 10 safe       => rejected, insufficient_funds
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
}

mod refunds {
    stories! {
        a_payment_to_nobody_comes_back: "
            fund alice 100
            pay alice nobody 30 fast      => debited
            status alice:1                => refunded, unknown_payee
            pay alice nobody 30 instant   => tentative
            status alice:2                => refunded, unknown_payee
            pay alice nobody 30 safe      => refunded, unknown_payee
            balances                      => alice 100
        "
        silence_never_refunds: "
            fund alice 100
            fund bob 1
            stop shard of bob
            pay alice bob 30 fast      => debited
            wait 30000ms
            lookup alice:1             => debited
            balance alice              => final 70
            heal
            status alice:1             => completed
        "
        a_full_window_refuses_only_what_is_for_that_shard: "
            set window 2
            fund alice 100
            fund bob 1
            stop shard of bob
            pay alice bob 1 fast       => debited
            pay alice bob 1 fast       => debited
            pay alice bob 1 fast       => refused, WindowFull
            pay alice carol 1 safe     => completed
            heal
            status alice:2             => completed
            pay alice bob 1 safe as 3  => completed
        "
    }
}

mod caps {
    stories! {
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
        without_a_link_there_is_no_allowance: "
            fund alice 100
            fund bob 1
            separate alice from bob
            pay alice bob 1 fast            => debited
            wait 1500ms
            pay alice bob 1 instant         => debited, downgraded by allowance
            pay alice carol 1 instant       => tentative
        "
    }
}

mod tickets {
    stories! {
        a_ticket_outlives_its_leader_and_its_client: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            restart the client
            elect another leader of alice
            lookup alice:1                 => refused, NotFound
            ticket alice:1                 => reverted, leader_lost
            pay alice bob 80 safe as 1     => reverted, leader_lost
            balances                       => alice 100, bob 0
        "
        an_id_that_has_gone_to_another_transfer_is_superseded: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            restart the client
            elect another leader of alice
            lookup alice:1                 => refused, NotFound
            pay alice carol 30 safe as 1   => completed
            ticket alice:1                 => reverted, superseded
            balances                       => alice 70, bob 0, carol 30
        "
        a_resend_is_a_new_attempt_and_saves_nothing_built_on_the_first: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            restart the client
            pay bob carol 50 instant       => tentative, depends on alice:1
            elect another leader of alice
            pay alice bob 80 safe as 1     => completed
            ticket alice:1                 => completed
            status bob:1                   => reverted, because of alice:1
            balances                       => alice 20, bob 80, carol 0
        "
    }
}

mod reservations {
    stories! {
        speculation_never_fails_a_payroll: "
            fund alice 100
            fund bob 100
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            pay bob carol 150 instant      => tentative, depends on alice:1
            pay bob dave 100 safe          => refused, FundsReserved
            elect another leader of alice
            status bob:1                   => reverted, because of alice:1
            pay bob dave 100 safe as 2     => completed
        "
        a_safe_payment_waits_a_moment_for_pending_value: "
            fund alice 100
            slow disks of alice by 100ms
            pay alice bob 80 instant       => tentative
            balance bob                    => final 0, pending 80, depends on alice:1
            pay bob carol 80 safe          => completed
        "
    }
}

mod overdrafts {
    stories! {
        a_late_offer_is_waited_for: "
            fund alice 100
            fund carol 1
            stall alice towards bob for 400ms
            pay alice bob 80 instant       => tentative
            send bob carol 50 instant
            status bob:1                   => completed
        "
        so_is_a_late_receipt: "
            fund alice 100
            stall alice towards bob for 400ms
            pay alice bob 80 fast          => debited
            pay bob carol 50 safe          => completed
        "
        also_if_its_offer_came_in_time: "
            fund alice 100
            slow disks of alice by 100ms
            pay alice bob 80 instant       => tentative
            stall alice towards bob for 700ms
            pay alice bob 80 fast as 1     => debited
            balance bob                    => final 0, pending 80, depends on alice:1
            pay bob carol 50 safe          => completed
        "
        and_one_that_only_the_next_leader_can_send: "
            fund alice 100
            separate leader of alice from bob
            pay alice bob 80 fast          => debited
            stop leader of alice
            pay bob carol 50 safe          => completed
        "
        a_leader_that_may_have_been_replaced_vouches_for_nothing: "
            fund alice 100
            fund bob 1
            fund carol 1
            silence followers of alice
            wait 250ms
            send bob carol 50 safe
            wait 100ms
            heard bob:1                    => nothing
            heal
            status bob:1                   => rejected, insufficient_funds
        "
        a_real_one_is_rejected_within_30_ms: "
            send alice bob 1 instant
            heard alice:1                  => rejected, insufficient_funds
        "
        a_shard_that_is_down_delays_rejections_for_a_second_and_then_no_more: "
            fund alice 1
            fund bob 1
            stop shard of carol
            send alice bob 2 safe
            wait 1000ms
            heard alice:1                  => rejected, insufficient_funds
            send alice bob 2 safe
            heard alice:2                  => rejected, insufficient_funds
        "
        a_shard_that_is_back_is_waited_for_again: "
            fund alice 100
            fund bob 1
            separate alice from bob
            pay bob carol 50 safe          => rejected, insufficient_funds
            heal
            wait 500ms
            stall alice towards bob for 400ms
            pay alice bob 80 fast          => debited
            pay bob carol 50 safe          => completed
        "
    }
}

mod closing {
    stories! {
        only_an_empty_wallet_closes_and_then_it_is_paid_no_more: "
            fund alice 100
            open erin beside alice
            close alice                    => refused, NotEmpty
            close bob                      => closed
            close erin                     => closed
            pay alice bob 10 safe          => refunded, payee_closed
            pay alice erin 10 safe         => rejected, payee_closed
            pay bob alice 10 safe          => rejected, payer_closed
        "
        a_refund_always_has_a_home: "
            fund alice 100
            separate alice from nobody
            pay alice nobody 100 fast      => debited
            close alice                    => refused, NotEmpty
            heal
            status alice:1                 => refunded, unknown_payee
            balances                       => alice 100
        "
        closing_withdraws_pending_value: "
            fund alice 100
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            close bob                      => closed
            balance bob                    => final 0
            heal
            status alice:1                 => refunded, payee_closed
        "
        a_held_payment_within_a_shard_is_reverted_if_its_payee_closes: "
            fund alice 100
            open erin beside bob
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            pay bob erin 70 instant        => tentative, depends on alice:1
            close erin                     => closed
            heal
            status bob:1                   => reverted, payee_closed
            balances                       => alice 20, bob 80, erin 0
        "
    }
}

mod handover {
    stories! {
        a_planned_handover_waits_for_held_debits_and_reverts_nothing: "
            fund alice 100
            fund bob 10
            isolate leader of alice
            pay alice bob 80 instant       => tentative
            pay bob carol 50 instant       => tentative, depends on alice:1
            fund bob 10
            hand over leader of bob to seat 1
            pay bob carol 1 instant        => debited, downgraded by handover
            leader of bob                  => seat 0
            heal
            status bob:1                   => completed
            leader of bob                  => seat 1
            balances                       => alice 20, bob 49, carol 51
        "
        leadership_returns_to_the_preferred_seat: "
            hand over leader of alice to seat 1
            leader of alice                => seat 1
            wait 6000ms
            leader of alice                => seat 0
        "
    }
}

/// Seats 0 and 1 commit a payment without seat 2. Then seat 0 goes away, and seat 1 back in time.
mod rollbacks {
    stories! {
        a_shard_that_was_paid_knows_that_a_disk_is_old: "
            fund alice 100
            fund bob 1
            cut off seat 2 of alice
            save seat 1 of alice
            pay alice bob 80 safe          => completed
            stop seat 0 of alice
            restart shard of bob           # the evidence is in its books
            roll back seat 1 of alice
            reconnect
            wait 3000ms
            balance alice                  => no answer
            heal
            balances                       => alice 20, bob 81
        "
        so_does_one_that_paid: "
            fund alice 1
            fund bob 100
            cut off seat 2 of alice
            save seat 1 of alice
            pay bob alice 80 safe          => completed
            stop seat 0 of alice
            roll back seat 1 of alice
            reconnect
            wait 3000ms
            balance alice                  => no answer
            heal
            balances                       => alice 81, bob 20
        "
        a_disk_that_has_all_that_they_know_of_is_trusted: "
            fund alice 100
            cut off seat 2 of alice
            pay alice bob 80 safe          => completed
            save seat 1 of alice
            stop seat 0 of alice
            roll back seat 1 of alice
            reconnect
            balance alice                  => final 20
        "
    }
}

mod moves {
    stories! {
        news_of_a_move_spreads_at_once: "
            move seat 2 of alice
            wait 600ms
            outdated replicas              => none
        "
        clients_follow_a_leader_whose_seat_moves: "
            fund alice 100
            move seat 0 of alice
            wait 600ms
            hand over leader of alice to seat 0
            pay alice bob 10 safe          => completed
            leader of alice                => seat 0
        "
    }
}
