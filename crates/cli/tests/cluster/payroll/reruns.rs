//! A payroll is run again after a recovery, an outage or the start of a retention.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use tempfile::TempDir;
use tokio::time::sleep;
use tollgate_client::{
    new_key,
    runs::{Payment, Run},
};
use tollgate_ledger::{Amount, RunId, Tier};
use tollgate_wire::{Node, Refusal};

use super::{File, finals};
use crate::harness::{Dev, until};

async fn fund(dev: &Dev) {
    dev.run("wallet open 90 900001-900003").await.says(0, "");
    dev.run(&format!("issue --to 90 --amount 100 --key {}", new_key())).await.says(0, "");
}

#[tokio::test]
async fn an_earlier_runs_debit_is_not_taken_for_paid_at_the_fast_tier() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    let (from, to, node) = (dev.wallet(0, 10).await, dev.unopened(1), Node { shard: 1, seat: 0 });
    dev.pause(node).await;
    dev.run(&format!("transfer --from {from} --to {to} --amount 10 --key ann --tier fast"))
        .await
        .says(0, "debited");
    let flags = format!("--from {from} --key jan --tier fast");
    dev.run(&file.pay(&format!("key,to,amount\nann,{to},10\n"), &flags)).await.says(4, "debited");
    dev.resume(node).await;
}

#[tokio::test]
async fn a_payroll_from_before_a_retention_names_the_rows_that_need_new_keys() {
    let (kept, file) = (TempDir::new().unwrap(), File::new());
    let start = async |hours| {
        Dev::start_with(1, 1, |it| {
            (it.dir, it.settings.retention_hours) = (kept.path().join("dev"), hours)
        })
        .await
    };
    let pay = |more| file.pay(&format!("to,amount\n900001,10\n{more}"), "--from 90 --key jan");
    let dev = start(None).await;
    fund(&dev).await;
    dev.run(&pay("")).await.says(0, "");
    dev.stop().await;
    let dev = start(Some(24.0)).await;
    until(async || dev.run("lookup 90:unused").await.stderr, |it| it.contains("retention")).await;
    dev.run(&pay("")).await.says(0, "paid earlier: 1 row");
    dev.run(&pay("900002,20\n")).await.says(3, "row 2  unknown").says(3, "Put only such rows");
    assert_eq!(finals(&dev, 2).await, [10, 0]);
}

#[tokio::test]
async fn the_first_payroll_of_a_shard_with_a_retention_is_noticed_under_a_second_name() {
    let dev = Dev::start_with(4, 1, |it| it.settings.retention_hours = Some(720.0)).await;
    let file = File::new();
    fund(&dev).await;
    // The run is on shard 0, which has had no key yet, so its horizon is about to jump.
    let pay = || file.pay("to,amount\n900001,10\n", &format!("--from 90 --key {}", new_key()));
    dev.run(&pay()).await.says(0, "paid now: 1 row");
    let of_2023 = "lookup 4:01890a5d-ac96-774b-bcce-b302099a8057";
    until(async || dev.run(of_2023).await.stderr, |it| it.contains("retention")).await;
    dev.run(&pay()).await.says(3, "repeat");
}

#[tokio::test]
async fn a_run_is_not_paid_while_a_row_is_in_escrow() {
    let dev = Dev::start(2, 1).await;
    let (from, to, node) = (dev.wallet(0, 10).await, dev.unopened(1), Node { shard: 1, seat: 0 });
    dev.pause(node).await;
    let debited = dev.pay(from, to, 10, Tier::Fast).await.0.transfer;
    let row =
        Payment { from, to, amount: debited.amount, reference: None, key: Some(debited.id.key) };
    let run = Run::new(RunId { owner: Some(from), name: "jan".parse().unwrap() }, vec![row]);
    let client = dev.client.with_deadline(Duration::from_secs(3));
    let sent = until(async || client.pay_run(&run).await, Result::is_ok).await.unwrap();
    let read = until(async || client.read_run(&run.id, &()).await, Result::is_ok).await.unwrap();
    dev.resume(node).await;
    for report in [sent, read.unwrap()] {
        assert_eq!((report.rows[0].state.name(), report.is_paid()), ("debited", false));
    }
}

#[tokio::test]
async fn a_new_run_is_paid_while_the_retention_eats_its_payees_history() {
    let dev = Dev::start_with(1, 1, |it| {
        it.settings.retention_hours = Some(8.0 / 3_600.0);
        it.settings.simulated_rtt_us = 100_000;
    })
    .await;
    let (from, to) = (dev.wallet(0, 1 << 30).await, dev.wallet(0, 0).await);
    let is_over = AtomicBool::new(false);
    let trade = async {
        while !is_over.load(Relaxed) {
            join_all((0..40).map(|_| dev.pay(from, to, 1, Tier::Fast))).await;
        }
    };
    let pay = async |number: u64| {
        sleep(Duration::from_millis(100 * number)).await;
        let row = Payment { from, to, amount: Amount(1 + number), reference: None, key: None };
        let run = Run::new(RunId { owner: Some(from), name: new_key() }, vec![row]);
        dev.client.pay_run(&Run { dry_run: true, ..run }).await.err()
    };
    let payrolls = async {
        dev.pay_until_forgotten((from, to), to).await;
        let errors = join_all((0..40).map(pay)).await;
        is_over.store(true, Relaxed);
        errors
    };
    // On a slow machine the name itself may expire.
    let errors = tokio::join!(payrolls, trade).0.into_iter().flatten();
    errors.for_each(|it| assert_eq!(it.refusal(), Some(&Refusal::Expired)));
}
