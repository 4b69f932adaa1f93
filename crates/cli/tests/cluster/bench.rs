//! `tollgate bench`: what it counts, and that its checks can fail.

use std::{
    fs,
    path::Path,
    time::{SystemTime, UNIX_EPOCH},
};

use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_ledger::{Tier, WalletId};

use crate::harness::{Dev, until};

const SMALL: &str =
    "bench --mix brief --json --rate 300 --wallets 200 --warmup 200ms --duration 1s";

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn write_replay(dir: &Path, funding: &str, transfers: &str) {
    fs::write(dir.join("funding.csv"), funding).unwrap();
    fs::write(dir.join("transfers.csv"), transfers).unwrap();
}

#[tokio::test]
async fn a_drawn_workload_runs_natively_and_over_https() {
    let dev = Dev::start_with(2, 1, |config| (config.secure, config.gateway) = (true, true)).await;
    let files = TempDir::new().unwrap();
    let history = files.path().join("history").display().to_string();
    for (flags, funded) in [("--keys random", 201), ("--via http --skip-setup", 0)] {
        let line = format!("{SMALL} --hot-payer-rate 30 --onward 0.2 --history {history} {flags}");
        let report = dev.run(&line).await.says(0, "").json();
        let tiers = ["instant", "fast", "safe"].map(|tier| &report["tiers"][tier]["count"]);
        assert_eq!(report["offered"], tiers.iter().filter_map(|it| it.as_u64()).sum::<u64>());
        assert!(report["goodput"].as_f64() > Some(0.0), "{report}");
        assert_eq!(report["setup"]["funded"], funded);
        assert_eq!(report["audit"]["balanced"], true);
        dev.run(&format!("check {history}")).await.says(0, "No violation");
    }
    let recorded = fs::read_to_string(&history).unwrap();
    fs::write(&history, recorded.replace(r#""balance":0}"#, r#""balance":1}"#)).unwrap();
    dev.run(&format!("check {history}")).await.says(3, "should have had");
}

#[tokio::test]
async fn a_replay_copes_with_awkward_rows_and_faults_and_pays_only_once() {
    let dev = Dev::start_with(2, 3, |config| config.gateway = true).await;
    let dir = TempDir::new().unwrap();
    write_replay(
        dir.path(),
        "amount,wallet\n100,9001\n0,9002\n50,9003\n",
        "tier,amount,to,from,id,at_us\n\
         safe,30,9002,9001,a,0\n\
         fast,30,9002,9001,a,1000\n\
         safe,31,9002,9001,a,2000\n\
         safe,500,9002,9001,overdraft,3000\n\
         safe,5,9004,9001,nobody,4000\n\
         safe,5,9003,9003,self,5000\n\
         safe,20,9001,9003,a,600000\n",
    );
    let faults = dir.path().join("faults.csv");
    fs::write(&faults, "shard,action,at_us\n1,lose-majority,300000\n").unwrap();
    for _ in 0..2 {
        let line = format!("bench --json --deadline 80s --replay {}", dir.path().display());
        let report = dev.run(&line).await.says(0, "").json();
        assert_eq!((&report["offered"], &report["violations"]), (&json!(7), &json!(0)));
        assert_eq!(report["refusals"], json!({"conflict": 1, "invalid_input": 1}));
        assert_eq!(report["refunds"], json!({"unknown_payee": 1}));
        assert_eq!(report["tiers"]["safe"]["left_out"], 2);
        assert_eq!(dev.finals([9001, 9002, 9003].map(wallet)).await, [90, 30, 30]);
        if fs::remove_file(&faults).is_ok() {
            let made = |fault: &Value| (fault["action"].clone(), fault["error"].clone());
            let made: Vec<_> = report["faults"].as_array().unwrap().iter().map(made).collect();
            assert_eq!(made, ["lose-majority", "heal"].map(|it| (json!(it), Value::Null)));
        }
    }
}

#[tokio::test]
async fn money_that_no_client_was_told_of_is_a_violation() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let (dir, stranger) = (TempDir::new().unwrap(), dev.wallet(0, 10).await);
    let rows = "at_us,id,from,to,amount,tier\n0,a,9001,9002,1,safe\n3000000,b,9001,9002,1,safe\n";
    write_replay(dir.path(), "wallet,amount\n9001,100\n9002,0\n", rows);
    let meddle = async {
        let paid = async || dev.client.balance(wallet(9002)).await.unwrap();
        until(paid, |seen| seen.as_ref().is_some_and(|it| !it.r#final.is_zero())).await;
        dev.pay(stranger, wallet(9002), 7, Tier::Safe).await;
    };
    let line = format!("bench --replay {}", dir.path().display());
    tokio::join!(dev.run(&line), meddle).0.says(3, "wallet 9002 has 9, not 2");
}

#[tokio::test]
async fn timeouts_that_outlive_the_retention_are_no_violation() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(0.002)).await;
    let line = "bench --mix brief --json --rate 50 --wallets 200";
    dev.run(&format!("{line} --setup-only")).await.says(0, "");
    // So each transfer is committed after its deadline.
    dev.run("fault slow-disk --shard 0 --seat 0 --delay 300ms").await.says(0, "");
    let line = format!("{line} --skip-setup --duration 25s --deadline 100ms");
    let report = dev.run(&line).await.says(0, "").json();
    assert!(report["expired"].as_u64() > Some(0), "{report}");
}

#[tokio::test]
async fn parts_merge_into_one_run() {
    let dev = Dev::start_with(3, 1, |config| config.gateway = true).await;
    let files = TempDir::new().unwrap();
    let [first, second] = ["1", "2"].map(|name| files.path().join(name).display().to_string());
    dev.run(&format!("{SMALL} --setup-only")).await.says(0, "funded");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 5;
    let part = async |part, file| {
        let flags = format!("--split-by-shard --hot-payer-rate 30 --start-at {start}");
        dev.run(&format!("{SMALL} {flags} --part {part}/2 --out {file}")).await.says(0, "").json()
    };
    let (one, other) = tokio::join!(part(1, &first), part(2, &second));
    let whole = dev.run(&format!("bench --json --merge {first} {second}")).await.says(0, "").json();
    let offered = |report: &Value| report["offered"].as_u64().unwrap();
    assert_eq!(offered(&whole), offered(&one) + offered(&other));
    assert_eq!(whole["audit"]["balanced"], true);
    dev.run(&format!("bench --merge {first} {first}")).await.says(1, "each one's file once");

    let saved = fs::read_to_string(&first).unwrap();
    fs::write(&first, saved.replacen(r#""told":"#, r#""told":1"#, 1)).unwrap();
    dev.run(&format!("bench --merge {first} {second}")).await.says(3, "moved by");
}

const WALLET: &str = "bench --json --rate 400 --wallets 200 --warmup 0 --duration 1s";

fn count(figures: &Value) -> u64 {
    figures["count"].as_u64().unwrap()
}

fn in_five_seconds() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 5
}

#[tokio::test]
async fn the_wallet_mix_runs_natively_and_over_https_and_the_checker_agrees() {
    let dev = Dev::start_with(2, 1, |config| (config.secure, config.gateway) = (true, true)).await;
    let files = TempDir::new().unwrap();
    let history = files.path().join("history").display().to_string();
    for via in ["native", "http"] {
        let line = format!("{WALLET} --via {via} --history {history}");
        let report = dev.run(&line).await.says(0, "").json();
        assert_eq!((&report["mix"], &report["failed_reads"]), (&json!("wallet"), &json!({})));
        assert!(count(&report["reads"]) > 200 && count(&report["declines"]) > 0, "{report}");
        assert!(report["balances_checked"].as_u64() > Some(count(&report["reads"])));
        dev.run(&format!("check {history}")).await.says(0, "No violation");
    }
}

#[tokio::test]
async fn each_part_of_the_wallet_mix_checks_its_reads_and_the_merge_reports_them() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let (files, stranger) = (TempDir::new().unwrap(), dev.wallet(0, 10).await);
    let [first, second] = ["0", "1"].map(|name| files.path().join(name).display().to_string());
    let flags = "--json --rate 400 --wallets 8 --first-wallet 10000 --warmup 0 --duration 3s";
    dev.run(&format!("bench {flags} --setup-only")).await.says(0, "funded");
    // The merchant has the first row, and 258 rows later comes the first part's busiest payer.
    let (merchant, customer, start) = (wallet(10_000), wallet(10_516), in_five_seconds());
    let meddle = async {
        let paid = async || dev.client.balance(merchant).await.unwrap();
        until(paid, |seen| seen.as_ref().is_some_and(|it| !it.r#final.is_zero())).await;
        dev.pay(stranger, customer, 7, Tier::Safe).await;
    };
    let part = async |part, file| {
        dev.run(&format!("bench {flags} --start-at {start} --part {part}/2 --out {file}")).await
    };
    let (one, other, ()) = tokio::join!(part(0, &first), part(1, &second), meddle);
    let wrong_read = "wallet 10516 showed";
    let (one, other) = (one.says(3, wrong_read).json(), other.says(0, "").json());
    let merge = dev.run(&format!("bench --json --merge {first} {second}")).await;
    let whole = merge.says(3, wrong_read).json();
    for class in ["reads", "declines"] {
        assert_eq!(count(&whole[class]), count(&one[class]) + count(&other[class]));
    }
}

#[tokio::test]
async fn a_replay_from_two_machines_is_checked_as_a_whole() {
    tokio::join!(replay_in_two_parts("native"), replay_in_two_parts("http"));
}

async fn replay_in_two_parts(via: &str) {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let dir = TempDir::new().unwrap();
    // Both parts pay 9004. The spends are due before their fundings, and so have to wait for them.
    write_replay(
        dir.path(),
        "wallet,amount\n9001,100\n9002,100\n9003,0\n9004,0\n9006,0\n",
        "at_us,id,from,to,amount,tier,after\n\
         50000,a,9001,9006,30,instant,\n\
         0,b,9006,9004,30,fast,9001:a\n\
         50000,c,9002,9003,20,instant,\n\
         0,d,9003,9004,20,safe,9002:c\n\
         0,overdraft,9001,9004,500,fast,\n",
    );
    fs::write(dir.path().join("reads.csv"), "at_us,wallet\n0,9001\n0,9004\n200000,9004\n").unwrap();
    let [first, second] = ["0", "1"].map(|name| dir.path().join(name).display().to_string());
    let (replay, start) = (dir.path().display(), in_five_seconds());
    let part = async |part, file| {
        let flags = format!("--via {via} --start-at {start} --part {part}/2 --out {file}");
        dev.run(&format!("bench --replay {replay} {flags}")).await.says(0, "");
    };
    tokio::join!(part(0, &first), part(1, &second));
    let merge = format!("bench --json --merge {first} {second}");
    let whole = dev.run(&merge).await.says(0, "").json();
    let counts = [&whole["reads"], &whole["declines"]].map(count);
    assert_eq!((&whole["offered"], counts), (&json!(5), [3, 1]));
    assert_eq!(dev.finals([9001, 9002, 9003, 9004, 9006].map(wallet)).await, [70, 80, 0, 50, 0]);
    for (file, funding) in [(&first, "9002:c"), (&second, "9001:a")] {
        let saved = fs::read_to_string(file).unwrap();
        assert!(saved.contains(&format!(r#""after":["{funding}"]"#)));
        fs::write(file, saved.replace(r#""final":50,"reserved""#, r#""final":51,"reserved""#))
            .unwrap();
    }
    dev.run(&merge).await.says(3, "wallet 9004 showed 51");
}

#[tokio::test]
async fn the_national_mix_with_a_burst_accounts_for_every_transfer() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let report =
        dev.run(&format!("{WALLET} --mix national --burst 400ms")).await.says(0, "").json();
    let sum = |outcomes: &Value| -> u64 {
        outcomes.as_object().unwrap().values().filter_map(Value::as_u64).sum()
    };
    let (burst, offered) = (&report["burst"], sum(&report["outcomes"]));
    assert_eq!((&report["mix"], &report["offered"]), (&json!("national"), &json!(offered)));
    assert_eq!([&burst["from_s"], &burst["to_s"]], [0.3, 0.7]);
    assert!((offered / 3..offered).contains(&sum(&burst["outcomes"])), "{report}");
    assert!(count(&report["reads"]) > 4 * offered, "{report}");
}

#[tokio::test]
async fn the_market_mix_runs_natively_and_over_http_and_passes_the_checker() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let files = TempDir::new().unwrap();
    let history = files.path().join("history").display().to_string();
    for flags in ["", "--via http"] {
        let line = format!("{WALLET} --mix market --history {history} {flags}");
        let report = dev.run(&line).await.says(0, "").json();
        assert_eq!((&report["mix"], &report["violations"]), (&json!("market"), &json!(0)));
        assert!(report["holds"]["count"].as_u64() > Some(0), "{report}");
        let recorded = fs::read_to_string(&history).unwrap();
        assert!(["\"legs\"", "\"captures\""].iter().all(|field| recorded.contains(field)));
        assert!(report["refusals"].get("invalid_input").is_none(), "{report}");
        dev.run(&format!("check {history}")).await.says(0, "No violation");
    }
}
