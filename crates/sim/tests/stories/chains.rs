//! Alice pays Bob, who passes the money on to Carol. Then every volume of the first two goes back.

/// Does that to every seat of those shards.
fn all(verb: &str, names: &[&str]) -> String {
    let seats = |name| (0..3).map(move |seat| format!("{verb} seat {seat} of {name}"));
    Vec::from_iter(names.iter().flat_map(seats)).join("; ")
}

fn after_alice_has_paid_bob(rest: &str) {
    let save = all("save", &["alice", "bob", "carol"]);
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        wait 200ms
        {save}
        pay alice bob 80 safe          => completed
        {rest}
        "
    ));
}

#[test]
fn money_that_was_passed_on_is_not_spent_again() {
    let swap = all("swap", &["alice", "bob"]);
    after_alice_has_paid_bob(&format!(
        "
        pay bob carol 80 safe          => completed
        {swap}; restart shard of carol; wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        trouble of seat 0 of bob       => missing_commit
        redeem carol 81                => completed
        {swap}; wait 3000ms
        balances                       => alice 20, bob 1, carol 0, dave 1
        "
    ));
}

/// Each shard passes on what it has recorded under an earlier leader.
#[test]
fn nor_if_it_has_passed_through_two_shards_and_their_elections() {
    let swap = all("swap", &["alice", "bob", "carol"]);
    after_alice_has_paid_bob(&format!(
        "
        hand over leader of bob to seat 1
        wait 500ms
        pay bob carol 80 safe          => completed
        hand over leader of carol to seat 1
        wait 500ms
        pay carol dave 80 safe         => completed
        {swap}; restart shard of dave; wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        {swap}; wait 3000ms
        balances                       => alice 20, bob 1, carol 1, dave 81
        "
    ));
}

#[test]
fn nor_if_it_is_passed_on_after_the_third_shard_has_answered() {
    let (alice, bob) = (all("swap", &["alice"]), all("swap", &["bob"]));
    after_alice_has_paid_bob(&format!(
        "
        separate alice from bob
        {alice}; wait 1000ms
        pay bob carol 80 safe          => completed
        {bob}; reconnect; wait 3000ms  => breaks P12
        redeem carol 81                => completed
        redeem alice 100               => no answer
        trouble of seat 0 of alice     => books_disagree
        "
    ));
}

/// The same, but the entry with which her new leader begins its term travels apart from the empty one before it.
fn the_money_is_passed_on_late_to(third: &str, election: &str) {
    let save = all("save", &["alice", "bob"]);
    let (alice, bob) = (all("swap", &["alice"]), all("swap", &["bob"]));
    tollgate_sim::tell(&format!(
        "
        set eager_followers 0
        send one entry at a time
        fund alice 100; fund bob 1; fund carol 1; fund dave 1; wait 200ms; {save}
        pay alice bob 80 safe          => completed
        separate alice from bob; {alice}; wait 1000ms
        pay bob {third} 80 safe        => completed
        {bob}; reconnect; {election} wait 5000ms => breaks P12
        redeem {third} 81              => completed
        redeem alice 100               => no answer
        "
    ));
}

/// Bug 322. A follower that has applied only the empty entry helps with the reconciliation.
#[test]
fn nor_if_the_replica_that_compares_the_books_has_yet_to_begin_the_term() {
    ["carol", "dave"].into_iter().for_each(|third| the_money_is_passed_on_late_to(third, ""));
}

/// Bug 322. The next leader inherits only the empty entry.
#[test]
fn nor_if_the_first_leader_after_the_rollback_never_begins_its_term() {
    let election =
        "wait 10ms; wait for an entry at seat 0 of alice; cut 0 of alice from 1,2 of alice;";
    the_money_is_passed_on_late_to("carol", election);
}

/// Her lost history has `lost` elections, and the one in which she spends the money again has `later` ones.
fn carol_returns_after_alice_has_spent_it_again(lost: usize, later: usize) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let [lost, later] = [lost, later].map(|count| String::from_iter((1..=count).map(hand_over)));
    let (back, forth) = (all("swap", &["alice", "bob", "carol"]), all("swap", &["bob", "carol"]));
    after_alice_has_paid_bob(&format!(
        "
        {lost}
        pay alice bob 1 safe           => completed
        pay bob carol 80 safe          => completed
        separate bob from carol        # so that their old disks elect nobody
        {back}; restart shard of dave; wait 3000ms => breaks P12
        redeem alice 100               => completed
        {later}
        {forth}; reconnect
        wait 5000ms
        trouble of seat 0 of bob       => books_disagree
        redeem carol 81                => no answer
        trouble of seat 0 of carol     => books_disagree
        "
    ));
}

#[test]
fn nor_if_the_third_shard_goes_back_too_and_then_returns() {
    for (lost, later) in [(0, 0), (0, 3), (0, 12), (1, 0), (1, 12)] {
        carol_returns_after_alice_has_spent_it_again(lost, later);
    }
}

#[test]
fn nor_if_the_first_shard_has_held_four_thousand_elections_since() {
    carol_returns_after_alice_has_spent_it_again(0, 3_999);
}

/// Her books no longer know of the term of the lost debit.
#[test]
fn nor_however_many_elections_the_first_shard_has_held_since() {
    carol_returns_after_alice_has_spent_it_again(0, 4_200);
}

/// Her lost history has `lost` elections, and the clocks give the other only the next term. `meanwhile` comes before Carol's return.
fn carol_returns_to_a_term_that_has_not_jumped(lost: usize, meanwhile: &str, trouble: &str) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let lost = String::from_iter((1..=lost).map(hand_over));
    let (back, forth) = (all("swap", &["alice", "bob", "carol"]), all("swap", &["bob", "carol"]));
    after_alice_has_paid_bob(&format!(
        "
        stop the wall clocks
        {lost}
        pay alice bob 1 safe           => completed
        pay bob carol 80 safe          => completed
        separate bob from carol        # so that their old disks elect nobody
        {back}; restart shard of dave; wait 3000ms => breaks P12
        restart the client
        redeem alice 100               => completed
        term of alice                  => 2
        stop shard of bob; stop shard of carol; reconnect
        {meanwhile}
        {forth}; wait 5000ms
        redeem carol 81                => no answer
        trouble of seat 0 of carol     => {trouble}
        "
    ));
}

#[test]
fn nor_if_the_first_shard_has_gone_on_in_a_lower_term() {
    carol_returns_to_a_term_that_has_not_jumped(5, "", "books_disagree");
}

#[test]
fn nor_if_it_has_done_so_and_now_has_no_leader() {
    let reboot = "separate alice from dave; restart shard of alice";
    carol_returns_to_a_term_that_has_not_jumped(5, reboot, "awaits_shards");
}

#[test]
fn nor_if_it_has_given_the_lost_term_again() {
    carol_returns_to_a_term_that_has_not_jumped(1, "", "books_disagree");
}

/// The cluster is founded again, and a slow disk spoils the first election of Alice's new shard. Then the other shards' true volumes return.
#[test]
fn nor_if_the_lost_term_is_before_the_first_that_it_knows() {
    let [save, swap] = ["save", "swap"].map(|verb| all(verb, &["bob", "carol", "dave"]));
    let found = all("found", &["alice", "bob", "carol", "dave"]);
    after_alice_has_paid_bob(&format!(
        "
        pay bob carol 80 safe          => completed
        term of alice                  => 1
        wait 200ms
        {save}
        separate bob from carol        # so that their new disks elect nobody
        {found}; slow disks 0 of alice by 700ms; wait 4500ms; slow disks of alice by 0ms; wait 6000ms => breaks P12
        term of alice                  => 2
        {swap}; reconnect; wait 5000ms
        restart the client
        redeem carol 81                => no answer
        trouble of seat 0 of carol     => books_disagree
        "
    ));
}

/// The receipt arrives after Carol's shard has answered Alice's, and before it answers Bob's.
#[test]
fn nor_if_the_receipt_that_passes_it_on_is_held_up() {
    let (swap, bob) = (all("swap", &["alice", "bob"]), all("swap", &["bob"]));
    after_alice_has_paid_bob(&format!(
        "
        stall bob towards carol for 2000ms
        pay bob carol 80 fast          => debited
        stall bob towards carol for 3000ms
        {swap}; wait 5000ms            => breaks P12
        redeem carol 81                => refused, FundsPending
        redeem alice 100               => completed
        {bob}; wait 10000ms
        trouble of seat 0 of bob       => books_disagree
        redeem carol 81                => refused, FundsPending
        "
    ));
}

/// Alice's shard has had Carol's answer to its reconciliation by then, and waits for Dave's.
#[test]
fn nor_if_it_arrives_between_two_rounds() {
    let swap = all("swap", &["alice", "bob"]);
    after_alice_has_paid_bob(&format!(
        "
        stall bob towards carol for 2000ms
        pay bob carol 80 fast          => debited
        stall bob towards carol for 3000ms
        slow disks of alice by 20ms; {swap}; wait 10ms; wait for an entry at seat 0 of alice; separate alice from dave; wait 5000ms => breaks P12
        redeem carol 81                => completed
        reconnect; wait 3000ms
        redeem alice 100               => no answer
        trouble of seat 0 of alice     => books_disagree
        "
    ));
}

/// Each shard passes the money to one that has answered Alice's, and goes back before it answers.
#[test]
fn nor_if_it_keeps_ahead_of_both_questions() {
    let [alice, bob, dave] = ["alice", "bob", "dave"].map(|name| all("swap", &[name]));
    let save = all("save", &["dave"]);
    let unwarned = "reconnect; separate bob from carol; separate bob from dave";
    after_alice_has_paid_bob(&format!(
        "
        {save}; separate alice from bob
        {alice}; wait 1000ms
        pay bob dave 80 safe           => completed
        {bob}; {unwarned}; separate alice from dave; wait 2000ms => breaks P12
        pay dave carol 80 safe         => completed
        {dave}; {unwarned}; separate dave from carol; wait 3000ms
        redeem carol 81                => completed
        redeem alice 100               => no answer
        "
    ));
}

/// Bug 303. Carol's shard knows the leader that paid Bob only through his, since that leader has been replaced.
#[test]
fn a_shard_that_has_gone_back_does_not_hold_up_one_that_its_money_was_passed_on_to() {
    let swap = all("swap", &["alice"]);
    after_alice_has_paid_bob(&format!(
        "
        hand over leader of alice to seat 1
        wait 500ms
        pay alice bob 1 safe           => completed
        hand over leader of alice to seat 2
        wait 500ms
        pay bob carol 80 safe          => completed
        wait 500ms
        {swap}; restart shard of carol; wait 5000ms
        trouble of seat 0 of alice     => missing_commit
        redeem carol 81                => completed
        {swap}; wait 3000ms
        balances                       => alice 19, bob 2, carol 0, dave 1
        "
    ));
}

/// The same, but Alice has meanwhile paid the money to Dave in another history. The first fix of bug 303 let Carol redeem it too.
#[test]
fn it_must_do_so_if_it_has_paid_that_money_to_a_fourth() {
    let (swap, save) = (all("swap", &["alice", "bob", "carol"]), all("save", &["alice"]));
    after_alice_has_paid_bob(&format!(
        "
        hand over leader of alice to seat 1
        wait 500ms
        pay alice bob 1 safe           => completed
        hand over leader of alice to seat 2
        wait 500ms
        pay bob carol 80 safe          => completed
        wait 500ms
        separate bob from carol        # so that their old disks elect nobody
        {swap}; {save}; restart shard of dave; wait 3000ms => breaks P12
        pay alice dave 80 safe         => completed
        {swap}; reconnect; wait 5000ms
        redeem dave 81                 => completed
        restart the client
        redeem carol 81                => no answer
        trouble of seat 0 of carol     => awaits_shards
        "
    ));
}

fn pay_a_fourth_that_then_has_no_leader(election: &str) {
    let (swap, save) = (all("swap", &["alice", "bob", "carol"]), all("save", &["alice"]));
    after_alice_has_paid_bob(&format!(
        "
        hand over leader of alice to seat 1
        wait 500ms
        pay alice bob 1 safe           => completed
        {election}
        pay bob carol 80 safe          => completed
        wait 500ms
        separate bob from carol        # so that their old disks elect nobody
        {swap}; {save}; restart shard of dave; wait 3000ms => breaks P12
        pay alice dave 80 safe         => completed
        redeem dave 81                 => completed
        {swap}; reconnect; separate bob from dave; restart shard of dave; wait 5000ms
        restart the client
        redeem carol 81                => no answer
        trouble of seat 0 of carol     => awaits_shards
        "
    ));
}

/// Bug 438. Dave's shard promises to reconcile, but it has paid the money out already.
#[test]
fn even_if_the_fourth_has_no_leader() {
    pay_a_fourth_that_then_has_no_leader("");
}

#[test]
fn a_leaderless_fourth_hides_nothing_after_a_further_election() {
    pay_a_fourth_that_then_has_no_leader("hand over leader of alice to seat 2; wait 500ms");
}

/// Carol's books record only a term of Alice's shard that it has long forgotten.
#[test]
fn a_quiet_channel_holds_up_no_return_from_a_power_cut() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections = String::from_iter((1..=4_200).map(hand_over));
    after_alice_has_paid_bob(&format!(
        "
        pay bob carol 80 safe          => completed
        {elections}
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        wait 3000ms
        balances                       => alice 20, bob 1, carol 81, dave 1
        "
    ));
}

/// The clocks give Alice's shard a term below the one that Carol's books come to record.
#[test]
fn nor_if_it_is_passed_on_late_and_the_first_shard_asks_in_a_lower_term() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let lost = String::from_iter((1..=5).map(hand_over));
    let (alice, bob) = (all("swap", &["alice"]), all("swap", &["bob"]));
    after_alice_has_paid_bob(&format!(
        "
        stop the wall clocks; separate alice from carol; separate alice from dave
        {lost}
        pay alice bob 1 safe           => completed
        stop shard of alice; reconnect; separate alice from bob
        {alice}; wait 1000ms
        pay bob carol 80 safe          => completed
        {bob}; reconnect; wait 3000ms  => breaks P12
        restart the client
        redeem carol 81                => completed
        redeem alice 100               => no answer
        "
    ));
}

/// Payments and elections elsewhere cause no third round.
#[test]
fn the_rounds_end_while_other_shards_pay_and_elect() {
    let busy = |turn| {
        format!(
            "pay bob carol 1 safe => completed\nhand over leader of dave to seat {}\nwait 20ms\n",
            turn % 3
        )
    };
    let busy = String::from_iter((1..=60).map(busy));
    after_alice_has_paid_bob(&format!(
        "
        restart shard of alice
        {busy}
        trouble of seat 0 of alice     => none
        redeem alice 20                => completed
        "
    ));
}

/// Dave's shard is slow to answer, so a follower of Bob's restarts in every round.
#[test]
fn and_while_a_follower_keeps_restarting() {
    let turn =
        "stall dave towards alice for 50ms; stop seat 2 of bob; start seat 2 of bob; wait 45ms; ";
    let turns = turn.repeat(60);
    after_alice_has_paid_bob(&format!(
        "
        restart shard of alice
        {turns} trouble of seat 0 of alice => none
        "
    ));
}

/// On her old disks Alice pays the 80 to Carol. Then Bob's true disks return, and hers are exchanged for those last saved.
fn alice_pays_carol_in_another_history(meanwhile: &str) {
    let swap = all("swap", &["alice", "bob"]);
    after_alice_has_paid_bob(&format!(
        "
        separate bob from carol        # so that his old disks elect nobody
        {swap}
        {meanwhile}
        restart shard of dave; wait 3000ms => breaks P12
        pay alice carol 80 safe        => completed
        {swap}; reconnect; wait 5000ms
        redeem carol 81                => completed
        restart the client
        redeem bob 81                  => no answer
        "
    ));
}

/// Bug 305. Her true disks fit Bob's, and Carol's record keeps them from electing a leader.
#[test]
fn two_shards_do_not_both_serve_money_from_two_histories_of_a_third() {
    alice_pays_carol_in_another_history("");
}

/// Bug 305. Her disks go back to before both payments.
#[test]
fn nor_if_the_third_has_gone_back_past_both() {
    alice_pays_carol_in_another_history(&all("save", &["alice"]));
}

/// No lineage reaches back to the fork, so only Alice's logs could show that the two records share a history.
#[test]
fn nor_if_the_second_history_has_had_many_leaders() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections = String::from_iter((1..=12).map(hand_over));
    alice_pays_carol_in_another_history(&format!(
        "restart shard of dave; wait 3000ms => breaks P12\n{elections}"
    ));
}

/// Carol's is the shard that returns. Alice's has her history, and elects a leader which Bob's keeps from serving.
#[test]
fn nor_if_the_third_has_a_leader_that_fits_the_one_which_returns() {
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| all("swap", &[name]));
    let hold = all("hold elections at", &["alice", "carol"]);
    after_alice_has_paid_bob(&format!(
        "
        wait 500ms; separate bob from carol
        {alice}; {bob}; restart shard of dave; wait 3000ms => breaks P12
        pay alice carol 80 safe        => completed
        {alice}; {bob}; {carol}; reconnect
        {hold}; wait 5000ms
        restart the client
        redeem bob 81                  => completed
        {alice}; {carol}; wait 5000ms
        restart the client
        redeem carol 81                => no answer
        trouble of seat 0 of alice     => books_disagree
        trouble of seat 0 of carol     => books_disagree
        "
    ));
}

/// Bob's and Carol's records of Alice's shard are too far apart for a lineage, and nothing is lost.
#[test]
fn records_that_are_far_apart_hold_up_no_return_from_a_power_cut() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections = String::from_iter((1..=12).map(hand_over));
    after_alice_has_paid_bob(&format!(
        "
        {elections}
        pay alice carol 10 safe        => completed
        restart shard of bob; wait 3000ms
        redeem bob 1                   => completed
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        separate alice from dave; wait 3000ms
        restart the client
        redeem bob 1                   => completed
        redeem carol 1                 => completed
        reconnect; wait 3000ms
        balances                       => alice 10, bob 79, carol 10, dave 1
        "
    ));
}

/// Both payees' shards return at once, so neither serves when the other asks.
#[test]
fn nor_if_both_payees_reconcile_at_once() {
    let swap = all("swap", &["alice", "bob"]);
    after_alice_has_paid_bob(&format!(
        "
        separate bob from carol
        {swap}; restart shard of dave; wait 3000ms => breaks P12
        pay alice carol 80 safe        => completed
        slow disks of bob by 20ms; slow disks of carol by 20ms
        {swap}; restart shard of carol; reconnect
        wait for an entry at seat 0 of carol; separate carol from dave; wait 5000ms
        restart the client
        redeem bob 81                  => no answer
        reconnect; wait 5000ms
        restart the client
        redeem carol 81                => no answer
        "
    ));
}

/// Alice's books keep the term that Carol's record, however many elections Carol's shard misses.
#[test]
fn a_record_that_is_kept_holds_up_neither_its_own_shard_nor_a_third() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections = String::from_iter((1..=4_200).map(hand_over));
    for reboots in [
        "restart shard of carol; reconnect; wait 3000ms
        trouble of seat 0 of carol     => none
        restart shard of alice; restart shard of carol",
        "restart shard of bob; wait 3000ms
        restart shard of alice; restart shard of bob; reconnect",
    ] {
        after_alice_has_paid_bob(&format!(
            "
            pay bob carol 10 safe          => completed
            separate alice from carol
            {elections}
            {reboots}; wait 3000ms
            balances                       => alice 20, bob 71, carol 11, dave 1
            "
        ));
    }
}
