//! Disks are exchanged after they have answered another shard, so that two shards' books do not fit.

use crate::witnesses::A_CREDIT_ON_ONE_DISK;

stories! {
    a_disk_that_returns_to_peers_who_have_forgotten_its_stand_in_brings_no_credit_back: "
        {A_CREDIT_ON_ONE_DISK}
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol        # so that his shard elects nobody yet
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        wipe seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        roll back seat 0 of bob; roll back seat 1 of bob; roll back seat 2 of bob
        reconnect
        wait 5000ms
        balance alice                  => final 99
        balance bob                    => no answer
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => books_disagree
        trouble of seat 1 of bob       => books_disagree
        pay alice carol 10 safe        => completed
        wait 20000ms
        balance bob                    => no answer
        trust seat 1 of bob
        wait 1000ms
        balance bob                    => no answer
        trust seat 2 of bob            # a majority has the override, and its operator the loss
        balance bob                    => final 82
    "
    nor_does_a_whole_shard_that_returns_after_its_old_disks_have_served: "
        stop the wall clocks
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        pay alice bob 80 safe          => completed
        hand over leader of bob to seat 1
        wait 500ms
        hand over leader of bob to seat 2  # so that the true disks have the later term
        wait 500ms
        stop shard of alice; stop shard of bob
        restart shard of carol; restart shard of dave   # which forget those terms
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        redeem alice 99                => completed
        balance bob                    => final 2
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => books_disagree
        kill seat 0 of bob; kill seat 1 of bob; kill seat 2 of bob
        launch seat 0 of bob; launch seat 1 of bob; launch seat 2 of bob
        wait 5000ms                    # no mark vouches for them
        balance bob                    => no answer
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms                    # the disks that fit are put in again
        restart the client             # which has seen a later term
        balances                       => alice 0, bob 2, carol 1, dave 1
    "
    nor_does_one_that_returns_while_the_payers_shard_has_no_leader: "
        stop the wall clocks
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        pay alice bob 80 safe          => completed
        hand over leader of bob to seat 1
        wait 500ms
        hand over leader of bob to seat 2
        wait 500ms
        stop shard of alice; stop shard of bob
        restart shard of carol; restart shard of dave   # which forget those terms
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        pay alice bob 7 safe           => completed   # another receipt with the same number
        redeem alice 92                => completed
        separate alice from carol      # so that her shard elects nobody yet
        restart shard of alice; swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        trouble of seat 0 of alice     => awaits_shards
        redeem bob 82                  => no answer
        reconnect
        wait 3000ms
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => books_disagree
    "
    nor_if_that_shard_has_since_served_with_a_shorter_log_and_no_receipt: "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        hand over leader of alice to seat 1
        wait 500ms
        hand over leader of alice to seat 2   # so that the debit has a later term than her next election
        wait 500ms
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of alice; stop shard of bob
        restart shard of carol; restart shard of dave   # which forget those terms
        separate bob from carol        # so that his old disks elect nobody
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        restart the client
        redeem alice 99                => completed
        stop shard of alice; stop shard of bob; reconnect
        separate alice from carol      # so that her shard elects nobody yet
        restart shard of alice; swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => awaits_shards
    "
    a_shard_that_has_gone_back_does_not_hold_up_its_rebooted_witness: "
        fund alice 100
        fund bob 1
        fund carol 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        hand over leader of alice to seat 1
        wait 500ms
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of alice; stop shard of bob
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice; restart shard of bob
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        pay bob carol 2 safe           => completed
        pay bob alice 5 fast           => debited
        balance alice                  => no answer
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice
        wait 3000ms
        balances                       => alice 24, bob 75, carol 3
    "
    a_shard_with_marks_is_a_witness_only_once_it_has_a_leader: "
        fund alice 100
        fund bob 1
        slow disks of bob by 9000ms    # so that its election takes long
        launch seat 0 of bob
        wait 500ms
        restart shard of alice
        wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        balance alice                  => no answer
        vouch for seat 1 of alice; vouch for seat 2 of alice
        balance alice                  => final 100
    "
    so_is_one_whose_logs_cannot_be_compared_unapplied: "
        the last version               # which has no partial accounts
        keep a short log
        fund alice 100
        fund bob 100
        fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        save seat 0 of bob; slow disks 0 of bob by 9000ms; cut 0 of bob from 1 of bob
        send bob carol 1 safe; wait 100ms   # so that seat 2 has the longest log
        stop shard of bob; slow disks of bob by 0ms; reconnect
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; roll back seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        reconnect
        wait 3000ms
        pay alice bob 1 safe           => completed
    "
    but_the_end_of_a_log_can_be_compared_without_its_history: "
        keep a short log
        fund alice 100; fund bob 100; fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        save seat 0 of bob; slow disks 0 of bob by 9000ms; cut 0 of bob from 1 of bob
        send bob carol 1 safe; wait 100ms   # so that seat 2 has the longest log
        stop shard of bob; slow disks of bob by 0ms; reconnect
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; roll back seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        wait 3000ms
        redeem alice 1                 => completed
    "
    shards_that_reboot_together_compare_what_their_logs_would_commit: "
        fund alice 100
        fund bob 100
        fund carol 1
        pay alice bob 10 safe          => completed
        pay bob alice 5 fast           => debited
        stop shard of alice; stop shard of bob
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 1000ms
        trouble of seat 0 of bob       => awaits_shards
        pay alice carol 1 safe         => completed
    "
    and_a_receipt_counts_although_no_disk_has_recorded_its_commit: "
        fund alice 100
        fund bob 100
        fund carol 1
        wait 200ms
        cut 0,1,2 of alice towards 0,1,2 of bob   # so that no later entry records it
        pay bob alice 5 fast           => debited
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 1000ms
        trouble of seat 0 of bob       => awaits_shards
        redeem alice 105               => completed
    "
    a_credit_counts_although_the_leader_that_took_it_has_yet_to_commit_it: "
        stop the wall clocks
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        separate alice from bob; separate alice from carol; separate alice from dave
        hand over leader of alice to seat 1
        wait 500ms
        hand over leader of alice to seat 2
        wait 500ms
        hand over leader of alice to seat 1  # these disks have later terms, of which no other shard knows
        wait 500ms
        stop shard of alice; reconnect
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice; wait 3000ms => breaks P12
        restart the client
        isolate leader of bob
        send alice bob 80 safe         # only his leader has the credit
        restart the client
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice
        wait 5000ms
        trouble of seat 0 of alice     => books_disagree
        redeem alice 99                => no answer
    "
    one_disk_from_another_history_cannot_displace_a_majority_that_has_been_reconciled: "
        stop the wall clocks
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        pay alice bob 80 safe          => completed
        hand over leader of bob to seat 1
        wait 500ms
        hand over leader of bob to seat 2  # so that the true disks have the later term
        wait 500ms
        stop shard of alice; stop shard of bob
        restart shard of carol; restart shard of dave   # which forget those terms
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        balance bob                    => final 2
        launch seat 1 of bob; launch seat 2 of bob; swap seat 0 of bob
        wait 8000ms
        restart the client
        redeem bob 82                  => rejected, insufficient_funds
    "
    a_restart_does_not_reconcile_a_doubted_disk_that_has_a_mark: "
        fund alice 100
        fund bob 1
        slow disks of bob by 9000ms    # so that its election takes long
        launch seat 0 of bob
        wait 500ms
        stop seat 2 of alice; wipe seat 1 of alice; launch seat 0 of alice
        wait 200ms
        vouch for seat 1 of alice      # which gives the empty disk a mark
        start seat 2 of alice
        wait 2000ms
        trouble of seat 1 of alice     => awaits_shards
        launch seat 1 of alice
        wait 2000ms
        balance alice                  => no answer
        trouble of seat 0 of alice     => awaits_shards
    "
    a_shard_that_has_been_reconciled_needs_no_other_for_an_election_or_a_restart: "
        fund alice 100
        fund bob 1
        restart shard of alice
        wait 2000ms
        stop shard of bob
        stop leader of alice
        wait 2000ms
        redeem alice 1                 => completed
        launch seat 0 of alice; launch seat 1 of alice; launch seat 2 of alice
        wait 3000ms
        redeem alice 1                 => completed
    "
    a_copied_disk_that_has_caught_up_is_sound_although_its_shard_is_not_reconciled: "
        machines in groups
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        save seat 1 of alice
        slow disks of dave by 9000ms   # so that its election takes long
        launch seat 0 of dave
        wait 500ms
        stop seat 2 of alice; restore the folder of seat 1 of alice
        wait 500ms
        start seat 2 of alice
        wait 2000ms
        disk of seat 1 of alice        => copied
        trouble of seat 1 of alice     => awaits_shards
        launch seat 1 of alice; wipe seat 2 of alice
        wait 1000ms
        heal
        wait 20000ms
        balance alice                  => final 100
    "
    a_doubted_disk_that_is_copying_the_history_holds_up_no_other_shard: "
        keep a short log
        fund alice 100
        fund bob 100
        fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        wipe seat 2 of bob
        wait 2000ms
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
    "
}

/// Restarts of a follower in Carol's shard. Each draws a random number, and so changes those of later claims.
fn restarts(count: usize) -> String {
    "launch seat 1 of carol; wait 7ms; ".repeat(count)
}

/// Chance decides whether that claim outranks its stand-in's. If it does not, the shard stops sooner.
#[test]
fn a_disk_that_returns_with_a_claim_that_nobody_has_heard_of_brings_no_credit_back() {
    let story = |draws: usize, trouble: &str| {
        let restarts = restarts(draws);
        tollgate_sim::tell(&format!(
            "
            fund alice 100
            fund bob 1
            fund carol 1
            pay alice bob 1 safe           => completed
            {restarts}wait 200ms
            save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
            isolate leader of bob
            send alice bob 80 safe         # only seat 0 has the credit
            restart the client
            stop shard of alice; stop shard of bob; reconnect
            separate bob from carol        # so that his shard elects nobody yet
            slow disks 0 of bob by 200ms
            restart shard of bob
            wait 300ms
            cut 0 of bob towards 1,2 of bob   # it is syncing its claim
            wait 500ms
            stop seat 0 of bob; slow disks 0 of bob by 0ms; save seat 0 of bob
            reconnect; separate bob from carol
            wipe seat 0 of bob
            roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
            roll back seat 0 of bob        # the true disk returns
            reconnect
            wait 5000ms
            balance bob                    => no answer
            balance alice                  => final 99
            trouble of seat 1 of bob       => {trouble}
            "
        ))
    };
    let mut has_outranked = false;
    for draws in 0..12 {
        match std::panic::catch_unwind(|| story(draws, "books_disagree")) {
            Ok(()) => has_outranked = true,
            Err(_) => story(draws, "superseded_log"),
        }
    }
    assert!(has_outranked);
}

/// The whole cluster is founded again, and a disk of the last founding returns before Frank's shard
/// has a leader. Chance decides whether its peers' claims outrank those that it knows of.
#[test]
fn a_disk_that_returns_to_founders_brings_no_credit_back() {
    let shards = ["alice", "bob", "carol", "dave"].into_iter();
    let seats = shards.flat_map(|name| (0..3).map(move |it| format!("found seat {it} of {name}")));
    let found_all = Vec::from_iter(seats).join("; ");
    for restarts in (0..16).map(restarts) {
        tollgate_sim::tell(&format!(
            "
            fund alice 1; fund bob 1; fund carol 1; fund dave 1
            {restarts}wait 200ms
            {found_all}; wait 3000ms       => breaks P12  # so that the claims differ each time
            restart the client
            open erin beside alice; open frank beside bob
            fund erin 100
            pay erin frank 80 safe         => completed
            start seat 0 of frank          # its claim now outranks a founder's
            wait 2000ms
            save seat 0 of frank
            slow disks of frank by 200ms
            {found_all}; wait 900ms
            cut 1 of frank from 2 of frank; swap seat 0 of frank; slow disks of frank by 0ms
            wait 8000ms
            restart the client
            redeem frank 80                => no answer
            "
        ));
    }
}

/// Bug 255. Alice's shard has applied a refund that Bob's has yet to apply again.
#[test]
fn a_refund_that_no_disk_knows_to_be_committed_holds_up_no_other_shard() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1
        open erin beside bob
        close erin                     => closed
        wait 200ms
        stall bob towards alice for 100ms
        send alice erin 5 fast
        cut 0,1,2 of alice towards 0,1,2 of bob   # so that no later entry records the commit
        wait 200ms
        balance alice                  => final 100
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        ",
    );
}

/// Bob's shard has no leader, and one of its sound replicas has yet to fetch the books.
#[test]
fn a_sound_disk_that_is_copying_the_history_holds_up_no_other_shard() {
    tollgate_sim::tell(
        "
        keep a short log
        fund alice 100
        fund bob 100
        fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        ",
    );
}

/// Alice's shard reboots, does what is given as `lost`, and pays Bob 80. After `then`, it serves on its
/// old disks and spends that money again. Bob's true disks return while her shard has no leader.
fn bob_returns_after_alice_has_spent_it_again(lost: &str, then: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        restart shard of alice         # so that the lost history has a jump of its own
        wait 1000ms
        {lost}
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of alice; stop shard of bob
        {then}
        restart shard of carol; restart shard of dave   # which forget those terms
        separate bob from carol        # so that his old disks elect nobody
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        restart the client
        redeem alice 99                => completed
        stop shard of alice; stop shard of bob; reconnect
        separate alice from carol      # so that her shard elects nobody yet
        restart shard of alice; swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        redeem bob 82                  => no answer
        "
    ));
}

/// Bob's first leader is cut off after `lead`, and never hears that its successor takes a credit. His other
/// disks go back, and so do Alice's. Just after they have rejoined, a disk with the credit returns.
fn a_disk_returns_to_the_followers_of_a_replaced_leader(lead: &str) {
    let each = |step: &str, first: u8, name: &str| {
        Vec::from_iter((first..5).map(|seat| format!("{step} seat {seat} of {name}"))).join("; ")
    };
    let (save_alice, save_bob) = (each("save", 0, "alice"), each("save", 1, "bob"));
    let (roll_back_alice, swap_bob) = (each("roll back", 0, "alice"), each("swap", 1, "bob"));
    let hold_bob = each("hold elections at", 1, "bob");
    tollgate_sim::tell(&format!(
        "
        five seats
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        {lead}; {save_bob}; wait 5ms; isolate leader of bob
        separate leader of bob from alice; separate leader of bob from carol; separate leader of bob from dave
        slow disks of bob by 0ms; wait 200ms; {save_alice}
        elect another leader of bob
        wait 2000ms
        start seat 1 of bob            # so that its claim outranks its stand-in's
        wait 2000ms
        restart the client
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of alice; restart shard of carol; restart shard of dave
        {swap_bob}; {roll_back_alice}; reconnect; separate bob from carol; wait 3000ms => breaks P12
        restart the client
        redeem alice 100               => completed
        {hold_bob}; slow disks 1,2,3,4 of bob by 200ms; reconnect
        wait 180ms                     # they have rejoined, and synced nothing yet
        cut 2,3,4 of bob towards 0 of bob; swap seat 1 of bob; slow disks of bob by 0ms
        wait 2000ms
        stop seat 0 of bob
        wait 5000ms
        restart the client
        redeem bob 80                  => no answer
        trouble of seat 1 of bob       => books_disagree
        "
    ));
}

#[test]
fn a_replaced_leader_cannot_spare_its_rebooted_followers_a_reconciliation() {
    a_disk_returns_to_the_followers_of_a_replaced_leader("wait 200ms");
}

/// The followers get the entry that ends its reconciliation, and the returning disk commits that.
#[test]
fn nor_if_they_do_not_hear_it_commit() {
    a_disk_returns_to_the_followers_of_a_replaced_leader(
        "slow disks of bob by 20ms
        restart shard of bob
        wait for an entry at seat 2 of bob
        wait for an entry at seat 2 of bob",
    );
}

fn nine_quick_elections() -> String {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    (1..=9).map(hand_over).collect()
}

#[test]
fn a_log_that_went_on_ranks_above_a_lost_one_that_had_a_jump_too() {
    bob_returns_after_alice_has_spent_it_again(&nine_quick_elections(), "wait 20000ms");
}

#[test]
fn no_credit_comes_back_although_the_clocks_have_gone_back_too() {
    bob_returns_after_alice_has_spent_it_again("", "turn the wall clocks back by 3600 seconds");
}

#[test]
fn no_credit_comes_back_although_elections_have_outrun_the_clocks() {
    bob_returns_after_alice_has_spent_it_again(&nine_quick_elections(), "");
}

/// Her new log then ends in a term before all that his lineage names, as one does that has only gone back.
#[test]
fn no_credit_comes_back_although_the_clocks_have_gone_back_past_the_whole_lineage() {
    let turn = "turn the wall clocks back by 3600 seconds";
    bob_returns_after_alice_has_spent_it_again(&nine_quick_elections(), turn);
}

#[test]
fn wrong_clocks_at_one_power_cut_do_no_harm_at_later_ones() {
    let power_cut = "
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        wait 2000ms
        pay alice bob 1 safe           => completed
        ticket alice:1                 => completed
    ";
    // 1970, the last minute that a term takes from a clock, the last that would fit, and 2200.
    for time_s in [0, 0xF000_0000 - 60, (1 << 32) - 60, 7_260_000_000_i64] {
        let by_s = time_s - 1_800_000_000;
        let (there, home) = if by_s < 0 { ("back", "ahead") } else { ("ahead", "back") };
        let turn = |way| format!("turn the wall clocks {way} by {} seconds", by_s.abs());
        let start = "fund alice 100\npay alice bob 1 instant => tentative\nwait 200ms";
        let (later, end) = (power_cut.repeat(3), "balance bob => final 6");
        let steps = [start, power_cut, &turn(there), power_cut, &turn(home), &later, end];
        tollgate_sim::tell(&steps.join("\n"));
    }
}

/// Alice's shard goes back to before those `elections` and a payment, while Bob's reboots.
fn bob_pays_while_alice_has_gone_back(elections: usize) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections: String = (1..=elections).map(hand_over).collect();
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1; fund carol 1
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        {elections}
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of alice; stop shard of bob
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice; restart shard of bob
        wait 3000ms
        pay bob carol 2 safe           => completed
        swap seat 0 of alice; swap seat 1 of alice; swap seat 2 of alice
        wait 3000ms
        balances                       => alice 20, bob 79, carol 3
        "
    ));
}

#[test]
fn a_shard_that_has_gone_back_past_seven_elections_does_not_hold_up_its_witness() {
    bob_pays_while_alice_has_gone_back(7);
}

/// Bug 278, which is open.
#[test]
#[should_panic(expected = "at `pay bob carol 2 safe`\n  left: \"no answer\"")]
fn a_shard_that_has_gone_back_past_eight_elections_does_not_hold_up_its_witness() {
    bob_pays_while_alice_has_gone_back(8);
}

/// Her first leader is in the lineage of the lost payment, and never hears that it was replaced.
/// It would step down if nobody vouched for its followers.
#[test]
fn no_credit_comes_back_although_a_replaced_leader_has_outlived_the_rollback() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        cut 0 of alice from 0,1,2 of bob; cut 0 of alice from 0,1,2 of carol; cut 0 of alice from 0,1,2 of dave
        isolate leader of alice; elect another leader of alice
        redeem alice 1                 => completed   # so that the client finds the new leader
        pay alice bob 80 safe          => completed
        stop shard of bob; stop seat 1 of alice; stop seat 2 of alice
        restart shard of carol; restart shard of dave
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 1 of alice; roll back seat 2 of alice; wait 100ms; vouch for seat 1 of alice; vouch for seat 2 of alice; wait 100ms; reconnect; separate bob from carol; wait 3000ms => breaks P12
        restart the client
        term of alice                  => 1
        redeem alice 90                => completed
        stop shard of alice; stop shard of bob; reconnect
        separate alice from carol      # so that her shard elects nobody yet
        restart shard of alice; swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => awaits_shards
        ",
    );
}

/// The followers hold the entry that ends the reconciliation, and do not hear that it has committed.
#[test]
fn a_shard_that_has_just_reconciled_survives_its_leader_without_asking_again() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        slow disks of alice by 20ms
        restart shard of alice
        wait for an entry at seat 2 of alice   # which begins the term
        wait for an entry at seat 2 of alice   # which ends the reconciliation
        cut 0 of alice towards 1,2 of alice
        separate alice from bob
        wait 50ms
        leader of alice                => seat 0
        stop seat 0 of alice
        wait 3000ms
        redeem alice 1                 => completed
        ",
    );
}

/// Bug 279. The next leader is lost too before its followers have heard of a commit.
#[test]
fn and_the_next_leader_too() {
    tollgate_sim::tell(
        "
        five seats
        fund alice 100
        fund bob 1
        slow disks of alice by 20ms
        restart shard of alice
        wait for an entry at seat 2 of alice   # which begins the term
        wait for an entry at seat 2 of alice   # which ends the reconciliation
        cut 0 of alice towards 1,2,3,4 of alice
        separate alice from bob
        wait 50ms
        leader of alice                => seat 0
        stop seat 0 of alice
        wait for an entry at seat 2 of alice   # which begins the term of seat 1
        stop seat 1 of alice
        wait 10000ms
        redeem alice 1                 => completed
        ",
    );
}

/// Seat 0 of Alice's shard is put out of date by `fault`, and rejoins while there is no leader. Seat 2 then fails.
/// Seat 1 has run all along, and no majority has rebooted.
fn alice_loses_a_replica_after_a_rejoin_without_a_leader(fault: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100
        fund bob 1
        {fault}
        wait 3000ms
        replicas serving alice         => 3
        stop seat 2 of alice; separate alice from bob; allow elections at seat 1 of alice
        wait 10000ms
        redeem alice 1                 => completed
        "
    ));
}

/// A wait that came with the fix of bug 301.
#[test]
fn a_disk_that_was_emptied_between_two_leaders_does_not_make_its_shard_ask_the_others() {
    alice_loses_a_replica_after_a_rejoin_without_a_leader(
        "hold elections at seat 1 of alice; hold elections at seat 2 of alice
        wipe seat 0 of alice; wait 1ms; hold elections at seat 0 of alice",
    );
}

#[test]
fn nor_does_a_rebooted_one_that_has_missed_a_term() {
    alice_loses_a_replica_after_a_rejoin_without_a_leader(
        "hand over leader of alice to seat 1
        wait 500ms
        stop seat 0 of alice; hand over leader of alice to seat 2
        wait 500ms
        leader of alice                => seat 2
        hold elections at seat 1 of alice; launch seat 2 of alice; wait 1ms; hold elections at seat 2 of alice
        start seat 0 of alice; wait 1ms; hold elections at seat 0 of alice",
    );
}

/// A leader of Alice's shard stays in place, and never hears that its successor has paid Bob 80. Her followers go back
/// and hear his old disks. While they wait for Dave's shard, they promise Bob's true disks a reconciliation.
fn bob_returns_while_a_replaced_leader_is_in_place(replace: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        {replace}
        restart the client
        redeem alice 1                 => completed
        pay alice bob 80 safe          => completed
        stop shard of bob; stop seat 1 of alice; stop seat 2 of alice
        restart shard of carol; restart shard of dave
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 1 of alice; roll back seat 2 of alice
        reconnect; separate bob from carol; separate alice from dave
        wait 3000ms
        trouble of seat 1 of alice     => awaits_shards
        stop shard of bob; reconnect; separate alice from dave
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        restart the client
        redeem bob 82                  => completed   # since her leader has stepped down
        reconnect; wait 3000ms         => breaks P12
        restart the client
        redeem alice 90                => no answer
        trouble of seat 1 of alice     => books_disagree
        "
    ));
}

#[test]
fn no_credit_comes_back_on_a_promise_that_does_not_bind_the_leader_in_place() {
    bob_returns_while_a_replaced_leader_is_in_place(
        "save seat 1 of alice; save seat 2 of alice
        cut 0 of alice from 0,1,2 of bob; cut 0 of alice from 0,1,2 of carol; cut 0 of alice from 0,1,2 of dave
        isolate leader of alice; elect another leader of alice",
    );
}

/// Its followers have answered it, and have its first entry, but it has not heard that they have synced that.
#[test]
fn nor_if_that_leader_has_yet_to_commit_in_its_term() {
    bob_returns_while_a_replaced_leader_is_in_place(
        "hand over leader of alice to seat 1
        wait 500ms
        slow disks of alice by 200ms
        hand over leader of alice to seat 0; wait for an entry at seat 0 of alice
        wait 100ms
        cut 0 of alice from 0,1,2 of bob; cut 0 of alice from 0,1,2 of carol; cut 0 of alice from 0,1,2 of dave
        cut 0 of alice from 1,2 of alice; hold elections at seat 0 of alice; slow disks of alice by 0ms
        save seat 1 of alice; save seat 2 of alice
        wait 3000ms",
    );
}

/// The same with a leader that is elected after a reboot, and gets as far as `lead`. It is not reconciled, so it
/// and one follower make the promise. It stays in place, since an operator wrongly vouches for the other.
fn bob_returns_while_a_vouched_disk_keeps_a_replaced_leader_in_place(
    sync: &str,
    lead: &str,
    end: &str,
) {
    tollgate_sim::tell(&format!(
        "
        set rejoin_grace_ms 20000      # so that the vouched disk waits too
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        slow disks of alice by {sync}; restart shard of alice
        wait for an entry at seat 0 of alice; {lead}
        reconnect; cut off seat 0 of alice; hold elections at seat 0 of alice; slow disks of alice by 0ms
        save seat 1 of alice; save seat 2 of alice
        wait 3000ms
        restart the client
        redeem alice 1                 => completed
        pay alice bob 80 safe          => completed
        stop shard of bob; stop seat 1 of alice; stop seat 2 of alice
        restart shard of carol; restart shard of dave
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob; roll back seat 2 of alice
        wait 100ms; vouch for seat 2 of alice; wait 100ms
        roll back seat 1 of alice; reconnect; separate bob from carol; separate alice from dave
        cut 0 of alice towards 2 of alice   # they have met, and seat 2 has yet to copy the leader's log
        wait 3000ms
        trouble of seat 1 of alice     => awaits_shards
        stop shard of bob; reconnect; separate alice from dave; cut 0 of alice towards 2 of alice
        swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        restart the client
        redeem bob 82                  => no answer
        trouble of seat 0 of bob       => awaits_shards
        {end}
        "
    ));
}

/// It has heard Bob's shard before the payment, and waits only for Dave's.
#[test]
fn no_credit_comes_back_on_the_promise_of_a_leader_that_has_asked_already() {
    bob_returns_while_a_vouched_disk_keeps_a_replaced_leader_in_place(
        "20ms",
        "separate alice from dave; wait 1000ms",
        "
        reconnect; wait 3000ms
        restart the client
        redeem alice 90                => no answer
        trouble of seat 1 of alice     => missing_commit
        redeem bob 82                  => no answer
        it waits for good
        ",
    );
}

/// Its followers are vouched for, so it may serve before it has committed anything.
#[test]
fn nor_on_that_of_one_whose_followers_have_let_it_serve() {
    bob_returns_while_a_vouched_disk_keeps_a_replaced_leader_in_place(
        "500ms",
        "vouch for seat 1 of alice; vouch for seat 2 of alice; wait 300ms",
        "
        reconnect; wait 3000ms         => breaks P12
        restart the client
        redeem alice 90                => completed
        trouble of seat 0 of bob       => books_disagree
        ",
    );
}

/// After `before`, seat 2 of Bob's shard hears no more of his leader, which takes a credit and then wins two more
/// terms. The other seats forget all that, and reconcile with Alice's old disks in a lower term. Seat 2 has a mark,
/// and is killed before it has written that term's commit. Then the disk with the credit returns.
fn a_disk_returns_with_a_forgotten_term(before: &str) {
    let win_a_term = "
        launch seat 0 of bob; hold elections at seat 1 of bob; slow disks 1 of bob by 100ms; reconnect; cut 0,1 of bob from 2 of bob
        wait for an entry at seat 0 of bob; cut 0 of bob from 1 of bob
        wait 200ms";
    let story = |draws: usize, ending: &str| {
        let restarts = restarts(draws);
        tollgate_sim::tell(&format!(
            "
            stop the wall clocks
            fund alice 100; fund bob 1; fund carol 1; fund dave 1
            pay alice bob 1 safe           => completed
            {restarts}wait 200ms
            {before}
            cut 0,1 of bob towards 2 of bob; hold elections at seat 2 of bob; slow disks of bob by 0ms
            wait 500ms
            save seat 0 of alice; save seat 1 of alice; save seat 2 of alice; save seat 1 of bob
            cut 0 of bob from 1 of bob; cut 0,1 of bob from 2 of bob; send alice bob 80 safe
            wait 1000ms
            restart the client; stop shard of alice
            {win_a_term}{win_a_term}
            stop seat 0 of bob; stop seat 1 of bob; slow disks of bob by 0ms; slow disks 0 of bob by 200ms
            reconnect; separate bob from carol; cut 0,1 of bob from 2 of bob; start seat 0 of bob; roll back seat 1 of bob
            wait 1000ms
            reconnect; separate bob from carol; wait 150ms; cut 0 of bob towards 1,2 of bob   # it is syncing its claim
            wait 600ms
            stop seat 0 of bob; slow disks of bob by 0ms; save seat 0 of bob
            restart shard of carol; restart shard of dave; reconnect; separate bob from carol
            wipe seat 0 of bob; roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms {ending}
            "
        ))
    };
    let redeems = |draws, answer: &str| {
        let ending = format!(
            "=> breaks P12
            restart the client
            redeem alice 90                => completed
            slow disks of bob by 20ms; reconnect; wait for an entry at seat 2 of bob; wait 1ms; slow disks 2 of bob by 3000ms
            wait 1000ms
            kill seat 2 of bob; slow disks of bob by 0ms; swap seat 0 of bob; launch seat 1 of bob; launch seat 2 of bob
            wait 8000ms
            restart the client
            redeem bob 80                  => {answer}"
        );
        std::panic::catch_unwind(|| story(draws, &ending)).is_ok()
    };
    // Chance decides whether its claim outranks its stand-in's, and whether it is then elected.
    // Now and then the rollback is found out, so that Alice's shard never serves.
    let is_elected = |draws| {
        let is_elected = redeems(draws, "no answer");
        if !is_elected && !redeems(draws, "rejected, insufficient_funds") {
            story(draws, "\ntrouble of seat 0 of alice => missing_commit\nit waits for good");
        }
        is_elected
    };
    assert!((0..64).any(is_elected));
}

#[test]
fn a_disk_with_a_forgotten_term_is_not_reconciled_by_its_peers_marks() {
    a_disk_returns_with_a_forgotten_term("");
}

/// Seat 2 has only the entry that ended an earlier reconciliation, and gets its mark with the next leader's commit.
#[test]
fn nor_by_a_mark_that_the_next_leaders_commit_has_given() {
    a_disk_returns_with_a_forgotten_term(
        "slow disks of bob by 20ms
        restart shard of bob
        wait for an entry at seat 2 of bob
        wait for an entry at seat 2 of bob",
    );
}

/// Bug 255. Only their lineage shows that the other logs hold all of seat 2's.
#[test]
fn a_disk_that_is_copying_the_history_and_has_missed_an_election_holds_up_no_other_shard() {
    tollgate_sim::tell(
        "
        keep a short log
        fund alice 100; fund bob 100; fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        stop seat 2 of bob; hand over leader of bob to seat 1; wait 500ms
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        ",
    );
}

/// Bob's shard is cut off during so many of her `elections`, and then reboots.
fn bob_reboots_after_missing(elections: usize) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let elections: String = (1..=elections).map(hand_over).collect();
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of bob
        {elections}
        restart shard of bob; wait 3000ms
        trouble of seat 0 of bob       => none
        "
    ));
}

#[test]
fn a_shard_may_miss_a_hundred_elections_of_another() {
    bob_reboots_after_missing(100);
}

/// Bug 431.
#[test]
fn a_shard_may_miss_any_number_of_elections_of_another() {
    bob_reboots_after_missing(4_200);
}

/// Her books then keep that term only because his shard has said that it records it.
#[test]
fn even_if_it_has_seen_hundreds_before() {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let [seen, missed] = [399, 4_200].map(|count| String::from_iter((1..=count).map(hand_over)));
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1
        {seen}
        pay alice bob 80 safe          => completed
        wait 200ms
        stop shard of bob
        {missed}
        restart shard of bob; wait 3000ms
        balance bob                    => final 81
        "
    ));
}

/// Bob's shard returns for a while between two such absences, and renews its record.
fn bob_misses_thousands_twice(between_ms: u32) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let missed = String::from_iter((1..=4_200).map(hand_over));
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1
        pay alice bob 80 safe          => completed
        stop shard of bob
        {missed}
        restart shard of bob; wait {between_ms}ms; stop shard of bob
        {missed}
        restart shard of bob; wait 3000ms
        trouble of seat 0 of bob       => none
        "
    ));
}

#[test]
fn or_if_it_misses_as_many_again() {
    bob_misses_thousands_twice(15_000);
}

#[test]
fn however_briefly_it_has_returned() {
    bob_misses_thousands_twice(3_000);
}

/// His shard cannot tell hers of the term that it has learned through Carol's.
#[test]
fn or_if_it_was_paid_through_a_third_shard_meanwhile() {
    bob_is_paid_through_carol("", "trouble of seat 0 of bob => none");
}

#[test]
fn that_wait_ends_for_good_once_his_shard_is_vouched_for() {
    bob_is_paid_through_carol(
        "the last version",
        "trouble of seat 0 of bob      => books_disagree
        vouch for seat 0 of bob; vouch for seat 1 of bob; vouch for seat 2 of bob; wait 3000ms
        restart shard of alice; restart shard of bob; wait 3000ms
        balances                       => alice 20, bob 81, carol 1",
    );
}

fn bob_is_paid_through_carol(version: &str, ending: &str) {
    let hand_over = |turn| format!("hand over leader of alice to seat {}\nwait 50ms\n", turn % 3);
    let [some, more] = [399, 4_200].map(|count| String::from_iter((1..=count).map(hand_over)));
    tollgate_sim::tell(&format!(
        "
        {version}
        fund alice 100; fund bob 1; fund carol 1
        separate alice from bob
        {some}
        pay alice carol 80 safe        => completed
        pay carol bob 80 safe          => completed
        {more}
        stop shard of bob; reconnect
        restart shard of bob; wait 3000ms
        {ending}
        "
    ));
}

/// Bug 255. Seat 2's log ends with an entry that the next leader has replaced.
#[test]
fn a_disk_that_is_copying_the_history_and_has_a_dead_entry_holds_up_no_other_shard() {
    tollgate_sim::tell(
        "
        five seats
        keep a short log
        fund alice 100; fund bob 100; fund carol 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        cut 0,2 of bob from 1,3,4 of bob
        send bob carol 1 safe; wait for an entry at seat 2 of bob; wait 100ms
        restart the client
        stop seat 2 of bob; wait 2000ms; reconnect; wait 1000ms
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        ",
    );
}

/// Bug 661. No disk of Bob's shard knows that his payment has committed. Its receipt names the asset, and its op does not.
#[test]
fn a_payment_in_an_asset_that_no_disk_knows_to_be_committed_holds_up_no_other_shard() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1
        open erin beside bob in EUR; open fred beside alice in EUR; fund erin 100
        wait 2000ms
        send erin fred 80 safe; wait for an entry at seat 1 of alice; stop shard of bob
        restart the client
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        balance fred                   => final 80
        ",
    );
}

/// Bug 662. Seat 2 holds the entry which ended the reconciliation, and then falls so far behind that it skips.
#[test]
fn a_shard_that_has_reconciled_does_not_ask_again_because_a_replica_has_skipped() {
    tollgate_sim::tell(
        "
        keep a short log
        fund alice 100; fund bob 1
        slow disks of alice by 20ms
        restart shard of alice
        wait for an entry at seat 2 of alice   # which begins the term
        wait for an entry at seat 2 of alice; cut 0,1 of alice from 2 of alice   # which ends the reconciliation
        slow disks of alice by 0ms; wait 100ms
        keep busy alice for 40 payments
        stop seat 0 of alice; reconnect; separate alice from bob
        wait 5000ms
        redeem alice 1                 => completed
        "
    );
}

/// Seats 0 and 2 of Bob's shard take a credit of 80 that the next leader replaces, and seat 2 is log-only.
#[test]
fn nor_does_one_whose_dead_entry_is_a_credit() {
    tollgate_sim::tell(
        "
        five seats
        keep a short log
        fund alice 100; fund bob 100; fund carol 1; fund dave 1
        stop seat 2 of bob
        keep busy bob for 40 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 2000ms
        cut 0,2 of bob from 1,3,4 of bob; cut 1,3,4 of bob from 0,1,2,3,4 of alice
        send alice bob 80 safe; wait for an entry at seat 2 of bob; wait 100ms
        restart the client
        stop seat 2 of bob; stop shard of alice; wait 2000ms; reconnect; wait 1000ms
        separate bob from carol        # so that his shard elects nobody
        restart shard of alice; restart shard of bob
        wait 3000ms
        pay alice carol 1 safe         => completed
        ",
    );
}
