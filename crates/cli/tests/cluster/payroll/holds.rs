//! A payroll's money stays held from run to run.

use std::time::Duration;

use tokio::sync::Notify;
use tollgate_client::{
    Effect, authorization,
    runs::{Observer, Payment, Run},
};
use tollgate_ledger::{Amount, RunId, TransferId};

use super::{File, finals, wallets};
use crate::harness::Dev;

fn id(key: &str) -> TransferId {
    format!("90:{key}").parse().unwrap()
}

/// What a release without runs leaves when it is killed after the first of two rows, of 10 and 20.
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
    let pay = async |row| dev.run(&file.pay(&format!("{text}{row}\n"), "--key jan --again")).await;
    for (row, why) in [("90,900003,6", "insufficient_funds"), ("89,900003,1", "unknown_payer")] {
        pay(row).await.says(3, why);
        assert_eq!(dev.balance(id("any").wallet).await.held.0, 20);
    }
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
async fn a_frozen_payers_hold_stays_and_does_not_grow() {
    let (dev, file) = (half_paid(35, "jan.hold1", "jan.to900001").await, File::new());
    dev.client.set_frozen(id("any").wallet, true).await.unwrap();
    for more in ["", "900003,5\n"] {
        let text = format!("to,amount\n900001,10\n900002,20\n{more}");
        dev.run(&file.pay(&text, "--from 90 --key jan --again")).await.says(3, "payer_frozen");
        assert_eq!(dev.balance(id("any").wallet).await.held.0, 20);
    }
}

/// Bug 648. The payer's shard stops once the hold is granted, so only a read fails, and the hold cannot be voided.
#[tokio::test]
async fn a_call_that_leaves_a_hold_does_not_claim_to_have_had_no_effect() {
    struct Recording(Notify);
    impl Observer for Recording {
        fn progress(&self, step: &'static str, _: usize, _: usize) {
            (step == "recording").then(|| self.0.notify_one());
        }
    }
    let (dev, recording) = (Dev::start(2, 1).await, Recording(Notify::new()));
    let (to, from) = (dev.wallet(0, 0).await, dev.wallet(1, 10).await);
    let row = Payment { from, to, amount: Amount(10), reference: None, key: None };
    let run = Run::new(RunId { owner: Some(to), name: "jan".parse().unwrap() }, vec![row]);
    let (client, payer) =
        (dev.client.with_deadline(Duration::from_secs(2)), dev.leader(1).await.unwrap());
    let mut paying = std::pin::pin!(client.pay_run_with(&run, &recording));
    tokio::select! {
        biased;
        () = recording.0.notified() => dev.pause(payer).await,
        early = &mut paying => panic!("{early:?}"),
    }
    assert_eq!(paying.await.unwrap_err().effect, Effect::Unknown);
    dev.resume(payer).await;
    assert!(dev.client.pay_run(&run).await.unwrap().is_paid());
    assert_eq!(dev.balance(from).await.held.0, 0);
}
