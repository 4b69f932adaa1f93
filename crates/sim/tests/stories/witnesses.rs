//! Every volume of Alice's shard goes back, and Bob's shard, which knows better, has trouble of its own.

/// Alice's disks are saved, and she then pays Bob while his leader is isolated.
pub const A_CREDIT_ON_ONE_DISK: &str = "
    fund alice 100
    fund bob 1
    fund carol 1
    pay alice bob 1 safe           => completed
    wait 200ms
    save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
    isolate leader of bob
    send alice bob 80 safe         # only seat 0 has the credit
    restart the client
";

stories! {
    a_witness_that_gives_a_term_again_takes_no_frame_that_was_sent_to_its_namesake: "
        stop the wall clocks
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        separate bob from carol; separate bob from dave
        kill seat 0 of bob; kill seat 1 of bob; kill seat 2 of bob
        pay alice bob 80 fast          => debited
        restart the client
        cut 1,2 of alice towards 0,1,2 of bob; cut 0 of alice towards 1,2 of bob
        stall 0 of alice towards 0 of bob for 3500ms
        launch seat 0 of bob; launch seat 1 of bob; launch seat 2 of bob
        wait 1000ms                    # her leader opens a link, whose first frame has the receipt
        term of bob                    => 2
        leader of bob                  => seat 0
        stop shard of alice; stop shard of bob; reconnect
        separate alice from carol; separate bob from carol
        roll back seat 0 of bob; roll back seat 1 of bob; roll back seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 1000ms                    # his shard answers before it has a leader
        reconnect; separate alice from carol
        wait 2000ms                    => breaks P12   # and the frame comes before hers has one
        term of bob                    => 2
        leader of bob                  => seat 0
        reconnect; wait 3000ms
        balances                       => alice 99, bob 2, carol 1, dave 1
        pay alice bob 10 safe          => completed
        pay bob alice 5 safe           => completed
    "
    a_shard_whose_disks_are_missing_is_no_witness: "
        fund alice 100
        fund bob 1
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        cut off seat 2 of bob
        pay alice bob 80 safe          => completed
        stop shard of alice; stop shard of bob; reconnect
        save seat 0 of bob; save seat 1 of bob
        wipe seat 0 of bob; wipe seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        roll back seat 0 of bob; roll back seat 1 of bob   # the true disks return
        wait 3000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    one_that_has_lost_only_a_minority_still_is: "
        fund alice 100
        pay alice bob 80 safe          => completed
        stop shard of alice; stop shard of bob
        restart shard of alice; restart shard of bob; wipe seat 0 of bob
        balances                       => alice 20, bob 80
    "
    a_witness_tells_of_a_snapshot_that_it_has_yet_to_install: "
        keep a short log
        fund alice 100
        fund bob 100
        stop seat 2 of bob
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob; save seat 1 of bob
        pay alice bob 80 safe          => completed
        keep busy bob for 40 payments
        separate alice from bob
        slow the snapshots of seat 2 of bob
        start seat 2 of bob
        wait 1000ms
        trouble of seat 2 of bob       => copying_history
        stop shard of alice; stop seat 0 of bob; stop seat 1 of bob; reconnect
        roll back seat 0 of bob; roll back seat 1 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice
        wait 3000ms
        trouble of seat 2 of bob       => copying_history
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    vouching_ends_the_wait_for_a_shard_with_a_broken_path: "
        fund alice 100
        fund bob 1
        fund carol 1
        cut 0,1 of bob towards 2 of bob
        restart shard of alice; restart shard of bob; restart shard of carol
        wait 1000ms
        trouble of seat 0 of alice     => awaits_shards
        trouble of seat 2 of bob       => no_majority
        vouch for seat 0 of bob; vouch for seat 1 of bob; vouch for seat 2 of bob
        wait 5000ms
        pay alice carol 10 safe        => completed
        pay alice bob 10 safe          => completed
    "
    a_disk_with_a_mark_is_a_witness_without_a_claim: "
        fund alice 100
        fund bob 1
        kill seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice
        kill seat 0 of bob; stop seat 1 of bob; stop seat 2 of bob
        launch seat 0 of alice; start seat 1 of alice; start seat 2 of alice
        launch seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        wait 3000ms
        pay alice bob 10 safe          => completed
    "
    a_disk_that_returns_after_its_seat_has_answered_brings_no_credit_back: "
        {A_CREDIT_ON_ONE_DISK}
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol        # so that his shard elects nobody yet
        save seat 0 of bob
        wipe seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        roll back seat 0 of bob        # the true disk returns
        reconnect
        wait 5000ms
        trouble of seat 0 of bob       => superseded_log
        trouble of seat 1 of bob       => superseded_log
        restart shard of bob
        wait 5000ms
        trouble of seat 1 of bob       => superseded_log
        vouch for seat 1 of bob; vouch for seat 2 of bob
        wait 5000ms
        balances                       => alice 99, bob 2, carol 1
        pay alice bob 10 safe          => completed
    "
    an_empty_disk_is_no_witness_until_every_peer_has_synced_its_claim: "
        {A_CREDIT_ON_ONE_DISK}
        stop shard of alice; stop shard of bob; reconnect
        slow disks 2 of bob by 4000ms  # so that it has yet to sync the claim
        save seat 0 of bob
        wipe seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        roll back seat 0 of bob        # the true disk returns
        slow disks of bob by 0ms
        wait 5000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    an_empty_disk_that_has_read_no_report_is_not_taken_for_one_at_its_first_start: "
        the last version               # which sends no report through another shard
        set rejoin_grace_ms 5000       # so that his shard elects nobody yet
        {A_CREDIT_ON_ONE_DISK}
        stop shard of alice; stop seat 0 of bob; kill seat 1 of bob; kill seat 2 of bob; reconnect
        save seat 0 of bob
        cut 0 of bob towards 1,2 of bob
        wipe seat 0 of bob; launch seat 1 of bob; launch seat 2 of bob
        wait 200ms                     # the empty disk meets its peers
        reconnect; cut 1,2 of bob towards 0 of bob
        wait 200ms                     # they meet it, and their answers are lost
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 2000ms
        trouble of seat 0 of alice     => awaits_shards
        roll back seat 0 of bob        # the true disk returns
        reconnect
        wait 8000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
    nor_is_it_now_that_reports_may_go_through_another_shard: "
        set rejoin_grace_ms 5000       # so that his shard elects nobody yet
        {A_CREDIT_ON_ONE_DISK}
        fund dave 1
        stop shard of alice; stop seat 0 of bob; kill seat 1 of bob; kill seat 2 of bob; reconnect
        save seat 0 of bob
        cut 0 of bob towards 1,2 of bob; cut 0,1,2 of bob from 0,1,2 of carol; cut 0,1,2 of bob from 0,1,2 of dave
        wipe seat 0 of bob; launch seat 1 of bob; launch seat 2 of bob
        wait 200ms                     # the empty disk meets its peers
        reconnect; cut 1,2 of bob towards 0 of bob; cut 0,1,2 of bob from 0,1,2 of carol; cut 0,1,2 of bob from 0,1,2 of dave
        wait 200ms                     # they meet it, and their answers are lost
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 2000ms
        trouble of seat 0 of alice     => awaits_shards
        roll back seat 0 of bob        # the true disk returns
        reconnect
        wait 8000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
    "
}

fn only_a_superseded_disk_has_a_commit(ending: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100
        fund bob 1
        fund carol 1
        wait 200ms
        save seat 1 of bob
        cut off seat 2 of bob
        pay alice bob 80 safe          => completed
        stop shard of bob; reconnect
        separate bob from alice
        save seat 0 of bob
        wipe seat 0 of bob; roll back seat 1 of bob; start seat 2 of bob
        wait 1000ms
        roll back seat 0 of bob        # the true disk returns
        {ending}
        wait 5000ms
        balances                       => alice 20, bob 81, carol 1
        "
    ));
}

#[test]
fn a_commit_that_only_a_superseded_disk_has_is_saved_once_the_payer_confirms_it() {
    only_a_superseded_disk_has_a_commit("reconnect");
}

#[test]
fn the_override_saves_a_commit_that_only_a_superseded_disk_has() {
    only_a_superseded_disk_has_a_commit(
        "wait 3000ms
        trouble of seat 0 of bob       => superseded_log
        trust seat 0 of bob
        reconnect",
    );
}

/// Nothing exposes the old disk, and a peer's slow disk keeps it from claiming its seat.
#[test]
fn a_disk_that_returns_after_an_old_one_has_answered_without_a_claim_brings_no_credit_back() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        fund carol 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        save seat 0 of bob
        isolate leader of bob
        send alice bob 80 safe         # only seat 0 has the credit
        restart the client
        stop shard of alice; stop shard of bob; reconnect
        slow disks 2 of bob by 4000ms
        swap seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms
        trouble of seat 0 of alice     => awaits_shards
        swap seat 0 of bob             # the true disk returns
        slow disks of bob by 0ms
        wait 5000ms
        trouble of seat 0 of alice     => missing_commit
        it waits for good
        ",
    );
}

/// Bug 184.
#[test]
fn one_broken_path_within_a_shard_holds_up_no_shard_after_a_power_cut() {
    tollgate_sim::tell(
        "
        fund alice 100
        fund bob 1
        fund carol 1
        fund dave 1
        cut 0 of bob towards 2 of bob
        restart shard of alice; restart shard of bob; restart shard of carol; restart shard of dave
        wait 1000ms
        pay alice carol 10 safe        => completed
        pay alice bob 10 safe          => completed
        ",
    );
}

/// Bug 184.
#[test]
fn a_broken_path_to_a_log_only_replica_holds_up_no_shard_on_other_servers() {
    tollgate_sim::tell(
        "
        machines in groups
        keep a short log
        fund alice 1
        fund bob 100
        fund carol 1
        fund dave 1
        stop seat 2 of bob
        keep busy bob for 30 payments
        withhold history from seat 2 of bob
        start seat 2 of bob
        wait 3000ms
        trouble of seat 2 of bob       => seeking_history
        cut 0 of bob from 2 of bob
        restart shard of bob; restart shard of dave
        wait 5000ms
        trouble of seat 0 of dave      => none
        ",
    );
}

/// Seat 3 starts on an empty disk. While it copies the history it takes an entry that only its leader
/// has, and then that leader's disk is lost and the other three reboot.
#[test]
fn an_empty_disk_is_not_taken_for_a_superseded_one() {
    tollgate_sim::tell(
        "
        five seats
        keep a short log
        fund alice 100
        fund bob 1
        wait 2000ms
        keep busy alice for 40 payments
        slow the snapshots of seat 3 of alice
        wipe seat 3 of alice
        wait 500ms
        cut 1,2,4 of alice from 0 of alice; send alice bob 10 safe
        wait 30ms
        kill seat 3 of alice; wipe seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice; stop seat 4 of alice
        reconnect; start seat 1 of alice; start seat 2 of alice; launch seat 3 of alice; start seat 4 of alice
        wait 15000ms
        trouble of seat 1 of alice     => none
        ",
    );
}

/// Bug 251.
#[test]
fn nor_is_one_that_has_since_taken_its_leaders_log() {
    tollgate_sim::tell(
        "
        five seats
        keep a short log
        fund alice 100
        fund bob 1
        wait 2000ms
        save seat 3 of alice
        wipe seat 3 of alice
        wait 2000ms
        stop seat 3 of alice
        keep busy alice for 40 payments
        slow the snapshots of seat 3 of alice
        roll back seat 3 of alice      # the superseded disk is put back
        wait 500ms
        cut 1,2,4 of alice from 0 of alice; send alice bob 10 safe
        wait 30ms
        kill seat 3 of alice; wipe seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice; stop seat 4 of alice
        reconnect; start seat 1 of alice; start seat 2 of alice; launch seat 3 of alice; start seat 4 of alice
        wait 15000ms
        trouble of seat 1 of alice     => none
        ",
    );
}

/// The same with a damaged log. Seat 3 keeps its snapshot, and so is taken for superseded at first.
#[test]
fn a_disk_is_no_longer_superseded_once_it_has_a_leaders_log() {
    tollgate_sim::tell(
        "
        five seats
        keep a short log
        fund alice 1000
        fund bob 1
        stop seat 3 of alice
        keep busy alice for 40 payments
        start seat 3 of alice
        wait 2000ms
        snapshots fetched by seat 3 of alice => 1
        stop seat 3 of alice
        keep busy alice for 40 payments
        slow the snapshots of seat 3 of alice
        damage the log of seat 3 of alice
        wait 500ms
        cut 1,2,4 of alice from 0 of alice; send alice bob 10 safe
        wait 30ms
        kill seat 3 of alice; wipe seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice; stop seat 4 of alice
        reconnect; start seat 1 of alice; start seat 2 of alice; launch seat 3 of alice; start seat 4 of alice
        wait 15000ms
        trouble of seat 1 of alice     => none
        ",
    );
}

/// Only the leader of Alice's shard has its side of that `payment`, and a copy of its disk is put back.
fn the_longest_log_is_restored_after_a_power_cut(payment: &str, balances: &str) {
    tollgate_sim::tell(&format!(
        "
        fund alice 100
        fund bob 1
        wait 200ms
        isolate leader of alice
        send {payment} safe
        stop shard of alice; reconnect
        save seat 0 of alice
        separate alice from bob        # so that her shard claims its seats, but elects nobody
        start seat 0 of alice; start seat 1 of alice; start seat 2 of alice
        wait 1000ms
        restore seat 0 of alice
        reconnect
        wait 10000ms
        trouble of seat 1 of alice     => none
        balances                       => {balances}
        "
    ));
}

#[test]
fn a_shard_serves_after_a_power_cut_although_its_longest_log_is_restored_from_a_copy() {
    the_longest_log_is_restored_after_a_power_cut("alice bob 10", "alice 90, bob 11");
}

#[test]
fn and_even_if_only_that_log_has_a_credit() {
    the_longest_log_is_restored_after_a_power_cut("bob alice 1", "alice 101, bob 0");
}

/// Seats 0 and 1 alone have a credit whose debit is lost, and seat 0 has one more entry of its shard's own.
/// Both disks return, and seat 0 hears that they are superseded while seat 1 still says that it is sound.
#[test]
fn one_superseded_disk_cannot_speak_for_the_log_of_another() {
    let each = |step: &str| {
        Vec::from_iter((0..5).map(|seat| format!("{step} seat {seat} of alice"))).join("; ")
    };
    let (save_alice, roll_back_alice) = (each("save"), each("roll back"));
    tollgate_sim::tell(&format!(
        "
        five seats
        fund alice 100; fund bob 1; fund carol 1
        wait 200ms
        {save_alice}
        isolate leader of bob; reconnect; cut 0,1 of bob from 2,3,4 of bob
        send alice bob 80 safe; wait for an entry at seat 1 of bob; wait 100ms
        cut 0 of bob from 1 of bob; send bob carol 1 safe; wait for an entry at seat 0 of bob
        restart the client
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol        # so that his shard elects nobody yet
        save seat 0 of bob; save seat 1 of bob
        wipe seat 0 of bob; start seat 2 of bob; start seat 3 of bob; start seat 4 of bob; wipe seat 1 of bob
        {roll_back_alice}; wait 3000ms => breaks P12
        balance alice                  => final 100
        cut 0,1 of bob from 2,3,4 of bob; roll back seat 0 of bob; roll back seat 1 of bob
        wait 500ms                     # the two meet
        reconnect; cut 0 of bob towards 1 of bob; cut 1 of bob from 2,3,4 of bob
        wait 500ms
        reconnect
        wait 5000ms
        trouble of seat 2 of bob       => superseded_log
        vouch for seat 2 of bob; vouch for seat 3 of bob; vouch for seat 4 of bob
        wait 5000ms
        balances                       => alice 100, bob 1, carol 1
        "
    ));
}

/// The claim goes through seat 1, so the true disk is known for a superseded one, as if no path were broken.
#[test]
fn a_disk_that_returns_after_a_claim_by_a_detour_brings_no_credit_back() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1
        pay alice bob 1 safe           => completed
        wait 200ms
        save seat 0 of alice; save seat 1 of alice; save seat 2 of alice
        isolate leader of bob
        send alice bob 80 safe         # only seat 0 has the credit
        restart the client
        stop shard of alice; stop shard of bob; reconnect
        separate bob from carol; cut 0 of bob from 2 of bob
        save seat 0 of bob
        wipe seat 0 of bob; start seat 1 of bob; start seat 2 of bob
        roll back seat 0 of alice; roll back seat 1 of alice; roll back seat 2 of alice; wait 3000ms => breaks P12
        roll back seat 0 of bob        # the true disk returns
        reconnect; cut 0 of bob from 2 of bob
        wait 5000ms
        trouble of seat 1 of bob       => superseded_log
        vouch for seat 1 of bob; vouch for seat 2 of bob
        wait 5000ms
        balances                       => alice 99, bob 2, carol 1
        ",
    );
}

/// Seat 0 knows each of seat 2's processes only by hearsay.
#[test]
fn a_replica_may_restart_again_behind_a_broken_path() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1
        separate alice from bob; cut 0 of bob from 2 of bob
        restart shard of alice; restart shard of bob; wait 1000ms
        stop seat 2 of bob; start seat 2 of bob; wait 1000ms
        reconnect; cut 0 of bob from 2 of bob
        wait 3000ms
        pay alice bob 10 safe          => completed
        ",
    );
}

#[test]
fn a_superseded_disk_gets_its_confirmation_through_its_peers() {
    only_a_superseded_disk_has_a_commit("reconnect; cut 0 of bob from 0,1,2 of alice");
}

/// Only floods reach seat 2 of his shard, and it gives its first answer before it has met its peers.
#[test]
fn an_answer_that_cannot_count_does_not_end_the_floods() {
    tollgate_sim::tell(
        "
        fund alice 100; fund bob 1; fund carol 1
        separate bob from carol        # so that his shard elects nobody
        cut 1,2 of alice from 0,1,2 of bob; cut 0 of alice from 1,2 of bob; cut 0 of bob from 2 of bob
        slow disks 2 of bob by 5000ms
        restart shard of alice; restart shard of bob
        wait 4000ms
        slow disks of bob by 0ms
        wait 10000ms
        pay alice carol 1 safe         => completed
        ",
    );
}

/// Bug 456. Two machines of Alice's shard are dead, and seat 2 reboots, and reaches seat 3 only through seat 4.
fn a_disk_without_a_mark_hears_a_majority_through_a_peer(reboot: &str, ending: &str) {
    tollgate_sim::tell(&format!(
        "
        set strict false
        five seats
        fund alice 100; fund bob 1
        wait 200ms
        save seat 2 of alice
        cut 0,1,2 of alice from 3,4 of alice
        pay alice bob 80 safe          => completed
        stop seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice
        reconnect; cut 2 of alice from 3 of alice; cut 2 of alice from 0,1,2,3,4 of bob
        {reboot} seat 2 of alice; wait 5000ms
        trouble of seat 2 of alice     => no_majority
        reconnect; cut 2 of alice from 3 of alice; wait 5000ms
        {ending}
        "
    ));
}

#[test]
fn without_strict_a_relayed_majority_is_enough_once_every_shard_has_answered() {
    a_disk_without_a_mark_hears_a_majority_through_a_peer("start", "balances => alice 20, bob 81");
}

#[test]
fn so_such_a_disk_is_exposed_if_it_has_gone_back() {
    let ending = "trouble of seat 2 of alice => missing_commit\nit waits for good";
    a_disk_without_a_mark_hears_a_majority_through_a_peer("roll back", ending);
}

/// Bug 715. Seat 4 of Bob's shard has missed the payment, and is the only one there that Alice's shard reaches.
#[test]
fn but_the_answer_of_a_stale_follower_is_not_that_of_its_shard() {
    tollgate_sim::tell(
        "
        set strict false
        five seats
        fund alice 100; fund bob 1
        hand over leader of bob to seat 0
        wait 200ms
        save seat 2 of alice
        cut 0,1,2 of alice from 3,4 of alice; cut 4 of bob from 0,1,2,3 of bob
        cut 0,1,2 of alice from 4 of bob; cut 3,4 of alice from 0,1,2,3 of bob
        pay alice bob 80 safe          => completed
        stop seat 0 of alice; stop seat 1 of alice; stop seat 2 of alice
        reconnect; cut 2 of alice from 3 of alice; cut 4 of bob from 0,1,2,3 of bob; cut 2,3,4 of alice from 0,1,2,3 of bob
        separate bob from carol; separate bob from dave
        roll back seat 2 of alice; wait 8000ms
        trouble of seat 2 of alice     => no_majority
        it waits for good
        ",
    );
}
