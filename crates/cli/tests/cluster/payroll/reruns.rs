//! A payroll is run again after a recovery, an outage or the start of a retention.

use std::time::Duration;

use tempfile::TempDir;
use tollgate_client::{authorization, new_key};
use tollgate_ledger::{Amount, Key, Tier};
use tollgate_wire::Node;
use uuid::Builder;

use super::{File, finals};
use crate::harness::{Dev, until};

async fn fund(dev: &Dev) {
    dev.run("wallet open 90 900001-900003").await.says(0, "");
    dev.run(&format!("issue --to 90 --amount 100 --key {}", new_key())).await.says(0, "");
}

#[tokio::test]
async fn a_recovered_payroll_is_found_although_its_failures_are_missing() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    fund(&dev).await;
    let hold =
        authorization("90:jan.hold9".parse().unwrap(), Amount(10), Duration::from_secs(3_600));
    dev.client.authorize(hold.with_reference("payroll".parse().ok())).await.unwrap();
    let capture = "--key jan.to900001.try9 --hold 90:jan.hold9 --keep";
    dev.run(&format!("transfer --from 90 --to 900001 --amount 10 {capture}")).await.says(0, "");
    let pay = async |to| {
        dev.run(&file.pay(&format!("to,amount\n{to},10\n"), "--from 90 --key jan")).await
    };
    pay(900_002).await.says(3, "90:jan.to900001.try9 has paid");
    pay(900_001).await.says(0, "paid earlier: 1 row");
    assert_eq!(finals(&dev, 2).await, [10, 0]);
}

#[tokio::test]
async fn an_earlier_runs_debit_is_not_taken_for_paid_at_the_fast_tier() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    let (from, to, node) = (dev.wallet(0, 10).await, dev.unopened(1), Node { shard: 1, seat: 0 });
    dev.pause(node).await;
    dev.run(&format!("transfer --from {from} --to {to} --amount 10 --key ann --tier fast"))
        .await
        .says(0, "debited");
    let flags = format!("--from {from} --tier fast");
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
    let keyed = |more: &str| file.pay(&format!("key,from,to,amount\nann,90,900003,7\n{more}"), "");
    dev.run(&keyed("")).await.says(0, "");
    dev.stop().await;
    let dev = start(Some(24.0)).await;
    until(async || dev.run("lookup 90:unused").await.stderr, |it| it.contains("retention")).await;
    dev.run(&pay("")).await.says(0, "paid earlier: 1 row");
    dev.run(&pay("900002,20\n")).await.says(3, "row 2  unpaid").says(3, "put only such rows");
    assert_eq!(finals(&dev, 2).await, [10, 0]);
    let key = new_key();
    dev.run(&keyed(&format!("{key},900003,900002,7\n"))).await.says(0, "paid now: 1 row");
    // Wallet 90 could not record that payer.
    dev.run(&keyed(&format!("{key},900001,900002,7\n"))).await.says(3, "ambiguous");
}

#[tokio::test]
async fn a_row_outlasts_the_expired_hold_that_has_paid_it() {
    let dev = Dev::start_with(1, 1, |it| it.settings.retention_hours = Some(20.0 / 3_600.0)).await;
    fund(&dev).await;
    let (alice, bob) = (dev.wallet(0, 1 << 30).await, dev.wallet(0, 0).await);
    let forgotten = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        dev.client.take_checkpoint().await.unwrap().cuts[0].forgotten
    };
    until(forgotten, |&it| it > 0).await;
    let (file, old) = (File::new(), new_key());
    let young = Key::from(
        Builder::from_unix_timestamp_millis(old.date_ms() + 19_000, &[0; 10]).into_uuid(),
    );
    let pay = async |key: Key, to| {
        let text = format!("key,to,amount\n{young},900001,10\n{key},{to},10\n");
        dev.run(&file.pay(&text, "--from 90")).await
    };
    pay(old.clone(), 900_002).await.says(0, "paid now: 2 rows");
    let look_up = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        dev.run(&format!("lookup 90:{old}")).await.stderr
    };
    until(look_up, |it| it.contains("retention")).await;
    pay(new_key(), 900_003).await.says(0, "paid now: 1 row");
    assert_eq!(finals(&dev, 3).await, [10; 3]);
}

#[tokio::test]
async fn a_row_that_was_recovered_as_a_plain_payment_is_noticed_if_it_leaves_the_file() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    fund(&dev).await;
    let hold = authorization("90:jan.hold1".parse().unwrap(), Amount(10), Duration::from_secs(1));
    dev.client.authorize(hold.with_reference("payroll".parse().ok())).await.unwrap();
    until(async || dev.balance("90".parse().unwrap()).await.held.0, |&held| held == 0).await;
    dev.run("transfer --from 90 --to 900003 --amount 10 --key rent").await.says(0, "");
    dev.run("transfer --from 90 --to 900001 --amount 10 --key jan.to900001.try2").await.says(0, "");
    let pay =
        async |rows| dev.run(&file.pay(&format!("to,amount\n{rows}"), "--from 90 --key jan")).await;
    pay("900002,10\n").await.says(3, "90:jan.to900001.try2 has paid");
    pay("900001,10\n900002,10\n").await.says(0, "paid now: 1 row");
}
