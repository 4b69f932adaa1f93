//! The whole cluster is founded again under its old file.

/// Formats every disk as for a first start.
fn found_all() -> String {
    let shards = ["alice", "bob", "carol", "dave"].into_iter();
    let seats = shards.flat_map(|name| (0..3).map(move |it| format!("found seat {it} of {name}")));
    Vec::from_iter(seats).join("; ")
}

/// Bob's shard goes on because two of Alice's three replicas will reconcile. The third is elected.
#[test]
fn a_founder_whose_peers_have_promised_a_reconciliation_does_not_serve_without_one() {
    let found_all = found_all();
    tollgate_sim::tell(&format!(
        "
        fund alice 1; fund bob 1; fund carol 1; fund dave 1
        {found_all}; wait 1ms; hold elections at seat 0 of alice; hold elections at seat 1 of alice; hold elections at seat 2 of alice; wait 3000ms => breaks P12
        start seat 1 of alice; start seat 2 of alice; wait 1ms; hold elections at seat 1 of alice; hold elections at seat 2 of alice
        wait 3000ms
        restart shard of bob
        wait 3000ms
        trouble of seat 0 of bob       => none
        separate alice from bob
        allow elections at seat 0 of alice
        wait 5000ms
        trouble of seat 0 of alice     => awaits_shards
        reconnect
        wait 3000ms
        trouble of seat 0 of alice     => none
        "
    ));
}

/// Alice's shard has served on its new disks, in a term below her payment's.
#[test]
fn a_shard_that_has_served_since_it_was_founded_again_is_not_taken_for_one_that_has_gone_back() {
    let found_all = found_all();
    tollgate_sim::tell(&format!(
        "
        fund alice 100; fund bob 1; fund carol 1; fund dave 1
        hand over leader of alice to seat 1
        wait 500ms
        pay alice bob 80 safe          => completed
        wait 200ms
        save seat 0 of bob; save seat 1 of bob; save seat 2 of bob
        {found_all}; wait 3000ms       => breaks P12
        restart the client
        open erin beside alice
        fund erin 5
        redeem erin 5                  => completed
        separate alice from carol      # so that her shard elects nobody yet
        restart shard of alice; swap seat 0 of bob; swap seat 1 of bob; swap seat 2 of bob
        wait 5000ms
        restart the client
        redeem bob 81                  => no answer
        "
    ));
}

/// Bug 311. Erin's first leader never meets Grace's, and her money gets there through Frank. Then his
/// shard and hers go back to before their first start, and only Grace's records her commit.
#[test]
fn a_first_leader_does_not_serve_while_another_shard_records_a_commit_that_it_lacks() {
    let found_all = found_all();
    tollgate_sim::tell(&format!(
        "
        fund alice 1; fund bob 1; fund carol 1; fund dave 1
        slow disks of alice by 200ms
        {found_all}; wait 900ms; separate alice from carol; separate alice from dave; slow disks of alice by 0ms; wait 4000ms => breaks P12
        vouch for seat 0 of alice; vouch for seat 1 of alice; vouch for seat 2 of alice
        vouch for seat 0 of carol; vouch for seat 1 of carol; vouch for seat 2 of carol; wait 1000ms
        restart the client
        open erin beside alice; open frank beside bob; open grace beside carol
        fund erin 100
        pay erin frank 80 safe         => completed
        stop shard of erin; reconnect; separate erin from frank
        found seat 0 of erin; found seat 1 of erin; found seat 2 of erin; wait 1000ms
        pay frank grace 80 safe        => completed
        found seat 0 of frank; found seat 1 of frank; found seat 2 of frank; reconnect; wait 3000ms
        restart the client
        trouble of seat 0 of frank     => missing_commit
        redeem grace 80                => completed
        trouble of seat 0 of erin      => books_disagree
        balance erin                   => no answer
        "
    ));
}
