//! A payroll's money stays held from run to run.

use std::time::Duration;

use rustix::process::Signal;
use tollgate_client::authorization;
use tollgate_ledger::{Amount, TransferId};
use tollgate_wire::Node;

use super::{File, finals, wallets};
use crate::harness::{Daemon, Dev, patiently};

fn id(key: &str) -> TransferId {
    format!("90:{key}").parse().unwrap()
}

/// What version 17 leaves when it is killed after the first of two rows, of 10 and 20.
async fn half_paid(funds: u64, hold: &str, row: &str) -> Dev {
    let dev = Dev::start(2, 1).await;
    dev.run("wallet open 90 900001-900003").await.says(0, "");
    dev.run(&format!("issue --to 90 --amount {funds} --key funds")).await.says(0, "");
    let request = authorization(id(hold), Amount(30), Duration::from_secs(3_600));
    dev.client.authorize(request.with_reference("payroll".parse().ok())).await.unwrap();
    let capture = format!("--key {row} --hold 90:{hold} --keep");
    dev.run(&format!("transfer --from 90 --to 900001 --amount 10 {capture}")).await.says(0, "");
    dev
}

#[tokio::test]
async fn a_correction_that_is_not_funded_leaves_the_hold_and_one_that_is_takes_it_over() {
    let (dev, file) = (half_paid(35, "jan.hold1", "jan.to900001").await, File::new());
    let text = "from,to,amount\n90,900001,10\n90,900002,20\n";
    let pay = async |row| dev.run(&file.pay(&format!("{text}{row}\n"), "--key jan")).await;
    for (row, why) in [("90,900003,6", "insufficient_funds"), ("89,900003,1", "unknown_payer")] {
        pay(row).await.says(3, why);
        assert_eq!(dev.balance(id("any").wallet).await.held.0, 20);
    }
    let keyed = "key,to,amount\nann,900001,10\n";
    dev.run(&file.pay(keyed, "--from 90")).await.says(3, "ambiguous");
    pay("90,900003,5").await.says(0, "paid now: 2 rows");
    let hold = dev.client.hold(id("jan.hold3")).await.unwrap();
    assert_eq!(hold.transfer.takeover().unwrap().hold, id("jan.hold1"));
    assert_eq!(finals(&dev, 3).await, [10, 20, 5]);
}

#[tokio::test]
async fn each_run_holds_for_as_long_as_it_is_told() {
    let (dev, file) = (half_paid(30, "jan.hold1", "jan.to900001").await, File::new());
    let line = file.pay("to,amount\n900001,10\n900002,20\n", "--from 90 --key jan --hold-for 3d");
    dev.run(&line).await.says(0, "paid now: 1 row");
    let end = async |key| dev.client.hold(id(key)).await.unwrap().hold.unwrap().expires_at_ms;
    assert!(end("jan.hold2").await >= end("jan.hold1").await + 71 * 3_600_000);
}

#[tokio::test]
async fn a_new_least_key_does_not_strand_the_hold() {
    let (dev, file) = (half_paid(35, "bo.hold1", "bo").await, File::new());
    let text = "key,to,amount\nbo,900001,10\ncy,900002,20\nann,900003,5\n";
    dev.run(&file.pay(text, "--from 90")).await.says(0, "paid now: 2 rows");
    assert_eq!(finals(&dev, 3).await, [10, 20, 5]);
}

#[tokio::test]
async fn runs_that_overlap_claim_each_row_once() {
    const ROWS: u64 = 5_000;
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    dev.client.open(wallets(ROWS)).await.unwrap();
    let text = String::from_iter(wallets(ROWS).map(|id| format!("{id},1\n")));
    let flags = format!("--from {} --key jan --json", dev.wallet(0, ROWS).await);
    let line = file.pay(&format!("to,amount\n{text}"), &flags);
    let (a, b) = tokio::join!(dev.run(&line), dev.run(&line));
    let claims = [a, b].map(|ran| ran.says(0, "").stdout.matches("\"earlier\":false").count());
    assert_eq!(claims[0] + claims[1], ROWS as usize);
}

#[tokio::test]
async fn a_frozen_payers_hold_is_renewed_but_does_not_grow() {
    let (dev, file) = (half_paid(35, "jan.hold1", "jan.to900001").await, File::new());
    dev.client.set_frozen(id("any").wallet, true).await.unwrap();
    for more in ["", "900003,5\n"] {
        let text = format!("to,amount\n900001,10\n900002,20\n{more}");
        dev.run(&file.pay(&text, "--from 90 --key jan")).await.says(3, "payer_frozen");
        assert_eq!(dev.client.hold(id("jan.hold2")).await.unwrap().hold.unwrap().remaining.0, 20);
    }
}

/// So many rows of 1 take long enough for a run to be stopped on its way.
const MANY: u64 = 40_000;

async fn large_firm(rows: u64) -> Dev {
    let dev = Dev::start(2, 1).await;
    dev.client.open(wallets(rows).chain([id("any").wallet])).await.unwrap();
    dev.run(&format!("issue --to 90 --amount {rows} --key funds")).await.says(0, "");
    dev
}

async fn stopped_below(dev: &Dev, balance: u64, line: &str) -> Daemon {
    let run = Daemon::start(dev.command(line));
    patiently(async { while dev.balance(id("any").wallet).await.r#final.0 >= balance {} }).await;
    run.signal(Signal::STOP);
    run
}

async fn assert_all_is_held(dev: &Dev) {
    let left = dev.balance(id("any").wallet).await;
    assert_eq!(left.held, left.r#final);
}

#[tokio::test]
async fn an_overtaken_run_leaves_its_successors_hold() {
    let (dev, files) = (large_firm(2 * MANY).await, [File::new(), File::new()]);
    let [short, long] = [0, 1].map(|place| {
        let rows = wallets(MANY << place).map(|id| format!("{id},1\n"));
        files[place].pay(&format!("to,amount\n{}", String::from_iter(rows)), "--from 90 --key jan")
    });
    let first = stopped_below(&dev, 2 * MANY, &short).await;
    stopped_below(&dev, MANY, &long).await.stop(Signal::KILL).await;
    assert_eq!(first.stop(Signal::CONT).await, Some(0));
    assert_all_is_held(&dev).await;
}

#[tokio::test]
async fn an_extract_leaves_the_rest_of_its_payroll_held() {
    let (dev, file) = (large_firm(MANY).await, File::new());
    let rows = Vec::from_iter(wallets(MANY).map(|id| format!("pay-{id},{id},1\n")));
    let pay = |rows: &[String]| file.pay(&format!("key,to,amount\n{}", rows.concat()), "--from 90");
    stopped_below(&dev, MANY, &pay(&rows)).await.stop(Signal::KILL).await;
    dev.run(&pay(&rows[rows.len() - 1..])).await.says(0, "");
    assert_all_is_held(&dev).await;
    dev.run(&pay(&rows)).await.says(0, "");
    assert!(finals(&dev, MANY).await.iter().all(|&it| it == 1));
}

#[tokio::test]
async fn a_row_that_another_run_pays_during_the_survey_is_noticed() {
    for (rows, code, words) in
        [("900002,15\n900003,10", 0, "paid earlier: 2 rows"), ("900003,5", 3, "ambiguous")]
    {
        let (dev, file) = (half_paid(35, "jan.hold1", "jan.to900001").await, File::new());
        let line = file.pay(&format!("to,amount\n900001,10\n{rows}\n"), "--from 90 --key jan");
        // The survey ends with a look at the payees, which waits for this shard.
        let node = Node { shard: 1, seat: 0 };
        dev.pause(node).await;
        let other_run = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let capture = "--key jan.to900002 --hold 90:jan.hold1 --keep";
            dev.run(&format!("transfer --from 90 --to 900002 --amount 15 {capture}"))
                .await
                .says(0, "");
            dev.resume(node).await;
        };
        tokio::join!(dev.run(&line), other_run).0.says(code, words);
    }
}

#[tokio::test]
async fn a_file_with_some_rows_of_a_wider_one_neither_spends_its_money_nor_releases_it() {
    let (dev, file) = (large_firm(MANY).await, File::new());
    let rows = Vec::from_iter(wallets(MANY).map(|id| format!("pay-{id},{id},1\n")));
    let pay = |rows: String| file.pay(&format!("key,to,amount\n{rows}"), "--from 90");
    stopped_below(&dev, MANY, &pay(rows.concat())).await.stop(Signal::KILL).await;
    let bonus = format!("bonus,900001,5\n{}", rows[rows.len() - 1]);
    dev.run(&pay(bonus)).await.says(3, "insufficient_funds");

    // It has the least key, and every key of the hold's sample.
    let extract = String::from_iter(rows.iter().rev().step_by(10).chain(&rows[..1]).cloned());
    dev.run(&format!("issue --to 90 --amount {MANY} --key spare")).await.says(0, "");
    dev.run(&pay(extract)).await.says(0, "");
    let left = dev.balance(id("any").wallet).await;
    assert!(left.held.0 + MANY >= left.r#final.0, "{left:?}");
    dev.run(&pay(rows.concat())).await.says(0, "");
    assert!(finals(&dev, MANY).await.iter().all(|&it| it == 1));
    assert_eq!(dev.balance(id("any").wallet).await.held.0, 0);
}

#[tokio::test]
async fn the_hold_of_a_payer_without_due_rows_is_taken_over_before_any_row_is_paid() {
    let (dev, file) = (half_paid(30, "jan.hold1", "jan.to900001").await, File::new());
    dev.run("issue --to 900003 --amount 20 --key funds").await.says(0, "");
    let text = "from,to,amount\n90,900001,10\n900003,900002,20\n";
    dev.run(&file.pay(text, "--key jan")).await.says(0, "paid now: 1 row");
    let hold = dev.client.hold(id("jan.hold2")).await.unwrap();
    assert_eq!(hold.transfer.takeover().unwrap().hold, id("jan.hold1"));
    assert_eq!(dev.balance(id("any").wallet).await.held.0, 0);
}
