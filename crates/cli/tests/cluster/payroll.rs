//! `tollgate transfer --csv`.

mod corrections;
mod holds;
mod malformed;
mod owners;
mod reruns;
mod runs;
mod sequences;

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tollgate_client::new_key;
use tollgate_ledger::WalletId;

use crate::harness::{Daemon, Dev, patiently, until};

/// A file, and the command line that pays it.
struct File(TempDir);

impl File {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn pay(&self, text: &str, flags: &str) -> String {
        let path = self.0.path().join("payroll.csv");
        fs::write(&path, text).unwrap();
        format!("transfer --csv {} {flags}", path.display())
    }
}

fn wallets(count: u64) -> impl Iterator<Item = WalletId> {
    (1..=count).map(|number| WalletId::new(900_000 + number).unwrap())
}

async fn finals(dev: &Dev, count: u64) -> Vec<u64> {
    let balances = dev.client.balances(wallets(count)).await.unwrap();
    balances.into_iter().map(|it| it.map_or(0, |it| it.r#final.0)).collect()
}

/// With a mark, other line ends, semicolons and quotes, and with the rows in reverse.
fn resaved(text: &str) -> String {
    let mut lines =
        Vec::from_iter(text.lines().map(|it| format!("\"{}\"\r\n", it.replace(',', "\";\""))));
    lines[1..].reverse();
    format!("\u{feff}{}", lines.concat())
}

const STAFF: &str =
    "name,to,amount,reference\nAnn,900001,100,pay\nBo,900002,200,pay\nAnn,900001,5,bonus\n";

#[tokio::test]
async fn a_payroll_pays_nobody_until_all_is_well_and_then_each_row_once() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    let firm = dev.wallet(0, 304).await;
    let pay =
        async |text: &str, key| dev.run(&file.pay(text, &format!("--from {firm} {key}"))).await;
    dev.client.open(wallets(1)).await.unwrap();
    pay(STAFF, "").await.says(1, "name this payroll");
    pay(STAFF, "--key jan").await.says(3, "200 to 900002: unknown_payee");
    dev.client.open(wallets(3)).await.unwrap();
    pay(STAFF, "--key jan")
        .await
        .says(3, "cannot hold the 305 that its unpaid rows need: insufficient_funds");
    for (row, cause) in [
        ("Cy,900003,1.50,".to_string(), "row 4"),
        ("Cy,900003,0,".to_string(), "at least 1"),
        ("Total,,305,".to_string(), "`to` is empty"),
        (format!("Us,{firm},1,"), "cannot pay itself"),
        (format!("Cy,900003,{},", u64::MAX), "add up to more than"),
        (format!("Cy,900003,1,{}", "x".repeat(129)), "128 bytes"),
    ] {
        pay(&format!("{STAFF}{row}\n"), "--key jan").await.says(1, cause);
    }
    assert_eq!(finals(&dev, 3).await, [0, 0, 0]);

    dev.run(&format!("issue --to {firm} --amount 1000 --key more")).await.says(0, "");
    pay(STAFF, "--key jan")
        .await
        .says(0, &format!("row 2  completed  {firm}:jan.to900002  200 to 900002"));
    pay(&resaved(STAFF), "--key jan").await.says(0, "nobody was paid now");
    let longer = format!("{STAFF}Cy,900003,7,\n");
    pay(&longer, "--key jan").await.says(3, "row 4  conflict").says(3, "add --amend");
    for changed in [longer.replace("200", "201"), longer.replace("Ann,900001,5,bonus\n", "")] {
        pay(&changed, "--key jan --amend")
            .await
            .says(3, "a paid row cannot be changed or left out");
    }
    assert_eq!(finals(&dev, 3).await, [105, 200, 0]);

    let report =
        pay(&longer, "--key jan --amend --json").await.says(0, "paid now: 1 row").stdout.clone();
    let rows = report.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert_eq!(Vec::from_iter(rows.map(|row| row["earlier"].clone())), [true, true, true, false]);
    pay(STAFF, "--key feb --again").await.says(0, "paid now: 3 rows");
    assert_eq!(finals(&dev, 3).await, [210, 400, 7]);
    assert_eq!(dev.balance(firm).await.held.0, 0);
}

#[tokio::test]
async fn rows_may_have_their_own_keys_and_payers_who_pay_all_or_none() {
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    let (rich, poor) = (dev.wallet(0, 100).await, dev.wallet(1, 1).await);
    dev.client.open(wallets(2)).await.unwrap();
    let text =
        format!("key,from,to,amount\na,{rich},900001,5\nb,{rich},900001,5\na,{poor},900002,2\n");
    let pay = async |text: &str| dev.run(&file.pay(text, "--key jan")).await;
    pay(&text).await.says(3, "insufficient_funds");
    pay(&text.replace("\nb,", "\na,")).await.says(1, "rows 1 and 2");
    dev.run(&file.pay(&text, "")).await.says(1, "name this payroll");
    assert_eq!((finals(&dev, 2).await, dev.balance(rich).await.held.0), (vec![0, 0], 0));

    dev.run(&format!("transfer --from {rich} --to 900001 --amount 5 --key b")).await.says(0, "");
    pay(&text.replace(",2\n", ",1\n")).await.says(0, "row 2  completed earlier");
    assert_eq!(finals(&dev, 2).await, [10, 1]);
}

#[tokio::test]
async fn with_a_retention_a_payroll_is_named_by_a_dated_key() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(1.0)).await;
    let (file, firm, key) = (File::new(), dev.wallet(0, 1_000).await, new_key());
    dev.client.open(wallets(2)).await.unwrap();
    dev.run(&file.pay(STAFF, &format!("--from {firm} --key jan")))
        .await
        .says(1, "must be a UUIDv7");
    for _ in 0..2 {
        dev.run(&file.pay(STAFF, &format!("--from {firm} --key {key}"))).await.says(0, "");
    }
    assert_eq!(finals(&dev, 2).await, [105, 200]);
}

#[tokio::test]
async fn no_crash_void_expiry_freeze_or_second_run_pays_a_row_twice() {
    const PAYEES: u64 = 40_000;
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    dev.client.open(wallets(PAYEES)).await.unwrap();
    // The first payee has very many rows.
    let rows = wallets(PAYEES).map(|id| format!("{id},{}\n900001,1\n", id.get() % 7 + 1));
    let text = format!("to,amount\n{}", String::from_iter(rows));
    let mut due = Vec::from_iter(wallets(PAYEES).map(|id| id.get() % 7 + 1));
    due[0] += PAYEES;
    // So a second hold for the same rows would be unfunded.
    let firm = dev.wallet(0, due.iter().sum()).await;
    let flags = format!("--from {firm} --key jan");
    let begin = async |text: &str, more: &str| {
        let before = dev.balance(firm).await.r#final;
        let run = Daemon::start(dev.command(&file.pay(text, &format!("{flags} {more}"))));
        patiently(async { while dev.balance(firm).await.r#final == before {} }).await;
        run.signal(Signal::STOP);
        run
    };

    begin(&text, "--hold-for 3s").await.stop(Signal::KILL).await;
    until(async || dev.balance(firm).await, |it| it.held.is_zero()).await;

    let run = begin(&resaved(&text), "").await;
    dev.client.set_frozen(firm, true).await.unwrap();
    assert_eq!(run.stop(Signal::CONT).await, Some(3));
    let left = dev.client.set_frozen(firm, false).await.unwrap();
    assert_eq!(left.held, left.r#final);

    begin(&text, "").await.stop(Signal::KILL).await;
    let left = dev.balance(firm).await;
    assert!(left.held == left.r#final && !left.held.is_zero(), "{left:?}");

    let mut first = begin(&resaved(&text), "").await;
    dev.client.void(format!("{firm}:jan.hold4").parse().unwrap()).await.unwrap();
    let mut second = begin(&text, "").await;
    [&first, &second].iter().for_each(|run| run.signal(Signal::CONT));
    assert_eq!([first.ended().await, second.ended().await], [Some(0); 2]);
    assert!(finals(&dev, PAYEES).await == due);
}

#[tokio::test]
async fn the_guides_payroll_prints_what_the_guide_shows() {
    let guide = include_str!("../../../../docs/payroll.md");
    let (dev, file) = (Dev::start(2, 1).await, File::new());
    dev.run("wallet open 90 91 92").await.says(0, "");
    dev.run("issue --to 90 --amount 560000 --key funds").await.says(0, "");
    let lines = guide.lines().filter_map(|line| line.strip_prefix("> ").filter(|it| *it != "END"));
    let flags =
        guide.lines().find_map(|it| it.strip_prefix("$ tollgate transfer --csv payroll.csv"));
    let ran = dev.run(&file.pay(&Vec::from_iter(lines).join("\n"), flags.unwrap())).await;
    assert!(
        guide.contains(&format!("{}\n{}{}```", flags.unwrap(), ran.stdout, ran.stderr)),
        "{ran:?}"
    );
}

#[tokio::test]
async fn a_row_of_totals_is_not_paid_though_it_names_a_wallet() {
    let (dev, file) = (Dev::start(1, 1).await, File::new());
    let flags = format!("--from {} --key jan", dev.wallet(0, 1_000).await);
    dev.run("wallet open 100-400").await.says(0, "");
    for last in ["Cy,103,30\nSumme,306,60", "TOTAL,203,30"] {
        let text = format!("name,to,amount\nAnn,101,10\nBo,102,20\n{last}\n");
        dev.run(&file.pay(&text, &flags)).await.says(1, "looks like the total");
    }
}

#[tokio::test]
async fn a_large_payroll_tells_paid_rows_from_changed_and_new_ones() {
    let dev = Dev::start(2, 1).await;
    let (file, flags) = (File::new(), format!("--from {} --key jan", dev.wallet(0, 9_000).await));
    dev.client.open(wallets(1_001)).await.unwrap();
    let text =
        format!("to,amount\n{}", String::from_iter(wallets(1_000).map(|id| format!("{id},2\n"))));
    let pay = async |text: &str| dev.run(&file.pay(text, &flags)).await;
    pay(&text).await.says(0, "paid now: 1000 rows");
    pay(&text.replace("900500,2", "900500,3")).await.says(3, "row 500  conflict");
    dev.run(&file.pay(&format!("{text}901001,2\n"), &format!("{flags} --amend")))
        .await
        .says(0, "paid now: 1 row of 2 in all; paid earlier: 1000 rows");
    assert_eq!(finals(&dev, 1_001).await, [2; 1_001]);
}
