//! The everyday commands: what they print, and how they exit.

use std::{fs::File, process::Stdio, time::Duration};

use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;
use tollgate_ledger::{Amount, Tier};
use tollgate_local::Action;
use tollgate_wire::{BATCH_MAX, Call, Cluster, Node, Refusal, Request};

use crate::harness::{Daemon, Dev, Raw, patiently, tollgate};

#[tokio::test]
async fn a_wallets_life_with_tls_and_a_token() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    dev.run("wallet open 1 2 100-25099").await.says(0, "25002 wallets open");
    dev.run("issue --to 1 --amount 100 --key pay").await.says(0, "completed  1:pay");
    dev.run("transfer --from 1 --to 2 --amount 101 --key much")
        .await
        .says(3, "rejected, insufficient_funds");
    dev.run("transfer --from 1 --to 4 --amount 10 --key astray")
        .await
        .says(3, "refunded, unknown_payee");
    for _ in 0..2 {
        dev.run("transfer --from 1 --to 2 --amount 30 --key rent").await.says(0, "completed");
    }
    dev.run("transfer --from 1 --to 2 --amount 31 --key rent").await.says(3, "use a new key");
    dev.run("lookup 1:rent").await.says(0, "completed  1:rent  30 from 1 to 2");
    dev.run("lookup 1:never").await.says(3, "no such transfer");

    let expected = json!({
        "id": 1, "final": 70, "reserved": 0, "pending": 0, "depends_on": [], "closed": false,
        "held": 0, "frozen": false, "freeze_version": 0, "asset": null,
        "min": 0, "max": null, "bounds_version": 0
    });
    assert_eq!(dev.run("wallet show 1 --json").await.json(), expected);
    dev.run("wallet close 2").await.says(3, "still has a balance");
    dev.run("redeem --from 2 --amount 30 --key out").await.says(0, "30 redeemed from 2");
    dev.run("wallet close 2").await.says(0, "closed");
    dev.run("wallet open 2").await.says(3, "for good");
    dev.run("wallet show 3").await.says(3, "there is no wallet 3");
    let history = dev.run("wallet history 2 --json").await;
    assert_eq!((history.stdout.lines().count(), &history.json()["type"]), (2, &json!("credited")));

    let audit = dev.run("audit --json").await.says(0, "").json();
    let fields = ["issued", "final", "escrow", "pending", "balanced"].map(|name| &audit[name]);
    assert_eq!(json!(fields), json!([70, 70, 0, 0, true]));
    dev.run("status --token wrong").await.says(1, "token");
    dev.run("wallet show 1 --token wrong").await.says(1, "set TOLLGATE_TOKEN");
}

#[tokio::test]
async fn a_capped_transfer_says_which_cap() {
    let dev = Dev::start(2, 1).await;
    let (alice, bob) = (dev.wallet(0, 5_000).await, dev.wallet(1, 0).await);
    let pay = format!("transfer --from {alice} --to {bob} --amount 2000 --tier instant");
    dev.run(&format!("{pay} --key a")).await.says(0, "moved to fast by the amount cap");
    dev.run(&format!("{pay} --key b --no-downgrade"))
        .await
        .says(5, "was not made")
        .says(5, "amount cap");
}

/// Bug 567.
#[tokio::test]
async fn a_window_that_would_take_too_long_to_drain_is_refused_or_narrowed() {
    let dev = Dev::start_with(8, 1, |it| it.machines = Some(1)).await;
    dev.run("set window=100000").await.says(0, "window = 100000");
    dev.run("reshard --shards 16").await.says(0, "16");
    dev.run("set").await.says(0, "window = 62500");
    dev.run("set window=62501").await.says(3, "with 16 shards, window must be at most 62500");
    dev.run("init a=127.0.0.1 --insecure --shards 144 --replicas 1 --set window=100000")
        .await
        .says(1, "must be at most 6944");
}

#[tokio::test]
async fn set_changes_a_cap_with_no_restart_and_status_shows_only_what_is_enforced() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 5_000).await, dev.wallet(1, 0).await);
    let pay = format!("transfer --from {alice} --to {bob} --amount 11 --tier instant");
    let shown = async || {
        let status = dev.run("status --json").await.json();
        let caps = [&status, &status["shards"][0], &status["shards"][1]].map(|it| &it["caps"]);
        json!(caps.map(|caps| &caps["amount"]))
    };

    // A later cluster file binds every leader at once, and an override beats it.
    let mut revised = Cluster { revision: dev.cluster().revision + 1, ..dev.cluster().clone() };
    revised.settings.caps.amount = Amount(5);
    for reply in dev.client.ask_all(Request::Reconfigure(revised.into())).await {
        reply.unwrap();
    }
    assert_eq!(shown().await, json!([5, 5, 5]));

    dev.run("set caps.amount=10").await.says(0, "caps.amount = 10  (tollgate set)");
    assert_eq!(shown().await, json!([10, 10, 10]));
    dev.run(&format!("{pay} --key a")).await.says(0, "by the amount cap");
    dev.fault(Action::KillLeader, 0).await.unwrap();
    dev.run(&format!("{pay} --key b")).await.says(0, "by the amount cap");

    dev.run("set strict=true").await.says(2, "a restart");
    dev.run("set caps.depth=300").await.says(2, "too large");
    dev.run("set window=0").await.says(2, "from 1 to");
    let flawed = Request::Set(vec![("window".into(), Some(0))]);
    let refused = dev.client.ask(1, flawed).await.unwrap_err();
    assert!(matches!(refused.refusal(), Some(Refusal::Invalid(_))), "{refused}");
    dev.run("set --reset caps.amount").await.says(0, "caps.amount = 5  (cluster file)");
    dev.run("set --reset window").await.says(0, "window = 32768  (cluster file)");
    dev.run("set").await.says(0, "heartbeat_ms = ");
}

#[tokio::test]
async fn the_exit_code_tells_the_outcome_whatever_becomes_of_the_output() {
    let dev = Dev::start(1, 1).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    for output in [full, closed] {
        let run = async |line: String| {
            let mut command = dev.command(&line);
            command.stdout(output()).stderr(output()).status().await.unwrap().code()
        };
        let pay = |amount| {
            format!("transfer --from {alice} --to {bob} --amount {amount} --key k{amount}")
        };
        assert_eq!(run(pay(1)).await, Some(0));
        assert_eq!(run(pay(1_000)).await, Some(3));
        assert_eq!(run(format!("lookup {alice}:k1000")).await, Some(3));

        let wallets = [dev.wallet(0, 0).await, dev.wallet(0, 0).await];
        assert_eq!(run(format!("wallet close {} {}", wallets[0], wallets[1])).await, Some(0));
        assert!(dev.balance(wallets[1]).await.closed);
    }
}

#[tokio::test]
async fn a_command_that_has_closed_a_wallet_does_not_exit_as_if_nothing_was_done() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 0).await, dev.wallet(1, 0).await);

    // Openings that cannot commit take all of the room that Bob's shard has for such requests.
    dev.strand_leader(1).await;
    let (leader, mut connections) = (dev.leader(1).await.unwrap(), Vec::new());
    for _ in 0..8 {
        let mut raw = Raw::client(dev.cluster(), leader, None).await;
        let wallets = Vec::from_iter((0..BATCH_MAX).map(|_| dev.unopened(1)));
        raw.write(&Raw::call(Call::Request(0, Request::Open(wallets)))).await.unwrap();
        raw.ask(Request::Ping).await.unwrap();
        connections.push(raw);
    }
    assert_eq!(connections[7].ask(Request::Close(bob)).await, Err(Refusal::Overloaded));

    let ran = dev.run(&format!("wallet close {alice} {bob}")).await;
    assert!(dev.balance(alice).await.closed);
    ran.says(4, &format!("cannot close wallet {bob}"));
}

#[tokio::test]
async fn a_missing_wallet_decides_the_exit_code_although_nobody_reads_the_others() {
    let dev = Dev::start(1, 1).await;
    let (open, missing) = (dev.wallet(0, 0).await, dev.unopened(0));
    for (first, second, code) in [(missing, open, 3), (open, missing, 3), (open, open, 0)] {
        let mut command = dev.command(&format!("wallet show {first} {second}"));
        command.stdout(std::io::pipe().unwrap().1).stderr(Stdio::null());
        assert_eq!(command.status().await.unwrap().code(), Some(code));
    }
}

#[tokio::test]
async fn a_violation_and_a_change_keep_their_exit_codes_whatever_becomes_of_the_output() {
    let full = || Stdio::from(File::create("/dev/full").unwrap());
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    for output in [closed, full] {
        let dir = tempfile::TempDir::new().unwrap();
        let run = async |line: &str| {
            let mut command = tollgate(dir.path(), line);
            command.stdout(output()).stderr(output()).status().await.unwrap().code()
        };
        // A history without a header is a violation.
        assert_eq!(run("check /dev/null").await, Some(3));
        assert_eq!(run("init a=127.0.0.1 --shards 1 --replicas 1").await, Some(0));
        assert_eq!(run("certify").await, Some(0));
    }
}

#[tokio::test]
async fn payer_and_payee_both_see_a_revert() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 1).await);
    let mut watch = Daemon::start(dev.command(&format!("watch {bob} --from-start")));
    watch.prints("credited").await;
    dev.run("fault isolate-leader --shard 0 --hold 10m").await.says(0, "stays in office");

    let pay =
        format!("transfer --from {alice} --to {bob} --amount 80 --key k --tier instant --follow");
    let mut payer = Daemon::start(dev.command(&pay));
    let ticket = payer.prints("ticket ").await;
    watch.prints("pending").await;
    dev.run("fault kill-leader --shard 0").await.says(0, "killed");

    payer.prints("reverted, leader_lost").await;
    assert_eq!(payer.ended().await, Some(3));
    watch.prints("withdrawn").await;
    assert_eq!(
        dev.run(&format!("lookup --ticket {ticket} --json")).await.json()["status"],
        "reverted"
    );
}

#[tokio::test]
async fn a_watch_that_lasts_through_an_outage_skips_nothing_when_the_shard_returns() {
    for dead_seats in [2, 3] {
        let dev = Dev::start(2, 3).await;
        let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(1, 0).await);
        let mut watch = Daemon::start(dev.command("watch"));
        let keep_paying = async {
            loop {
                dev.pay(alice, dev.unopened(0), 1, Tier::Safe).await;
                sleep(Duration::from_millis(25)).await;
            }
        };
        tokio::select! { _ = watch.prints("rejected") => {}, () = keep_paying => {} }
        let dead = (0..dead_seats).map(|seat| Node { shard: 1, seat });
        for node in dead.clone() {
            dev.kill(node).await;
        }

        // The credit commits before the command has found the shard's new leader.
        watch.signal(Signal::STOP);
        let (_, in_escrow) = dev.pay(alice, bob, 7, Tier::Fast).await;
        for node in dead {
            dev.resume(node).await;
        }
        let id = patiently(in_escrow.settled()).await.unwrap().transfer.id;
        watch.signal(Signal::CONT);
        watch.prints(&format!("credited   {id}")).await;
    }
}

#[tokio::test]
async fn a_watch_from_the_start_begins_with_the_oldest_event_that_is_kept() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(0.001)).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    dev.pay_until_forgotten((alice, bob), alice).await;

    // A shard never forgets its last event.
    let mut watch = Daemon::start(dev.command("watch --from-start"));
    watch.prints("has forgotten").await;
    watch.prints("completed").await;
}

#[tokio::test]
async fn a_shard_without_a_majority_fails_the_audit_and_shows_in_the_status() {
    let dev = Dev::start(2, 3).await;
    dev.run("fault lose-majority --shard 1").await.says(0, "no majority");
    dev.run("fault kill-leader --shard 1").await.says(1, "tollgate fault heal --shard 1");
    dev.run("status").await.says(0, "no leader").says(0, "4 of 6 replicas up");
    let audit = dev.run("audit --json").await;
    assert_eq!(audit.says(1, "shard 1 is unreachable").json()["balanced"], false);

    dev.fault(Action::Heal, 1).await.unwrap();
    dev.ready().await.unwrap();
    dev.run("audit").await.says(0, "balanced");
}

#[tokio::test]
async fn a_refused_token_exits_as_the_guide_says() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let ran = dev.command("wallet show 1 --token wrong").output().await.unwrap();
    assert_eq!(ran.status.code(), Some(1));
}

#[tokio::test]
async fn two_changes_of_one_setting_do_not_both_succeed_if_the_shards_differ_afterwards() {
    let dev = Dev::start_with(16, 1, |config| config.machines = Some(4)).await;
    for _ in 0..100 {
        let set = |line| dev.command(line).output();
        let (one, other) = tokio::join!(set("set caps.amount=1"), set("set caps.amount=2"));
        if one.unwrap().status.success() && other.unwrap().status.success() {
            let shown = String::from_utf8(set("set").await.unwrap().stdout).unwrap();
            assert!(!shown.contains("only on shards"), "{shown}");
        }
    }
}
