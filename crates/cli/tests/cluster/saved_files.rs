//! Bug 314: a file as people save it reads as a clean one does, or the error names the cause.

use std::{fs, path::Path};

use tempfile::TempDir;
use tollgate_ledger::{Amount, Kind, Tier, Transfer, WalletId};
use tollgate_local::{birth, read_cluster};
use tollgate_wire::{
    Token,
    tls::{self, SecretsDir},
};

use crate::harness::Dev;

const FUNDING: &str = "wallet,amount\n9001,500\n9002,7\n";
const TRANSFERS: &str = "at_us,id,from,to,amount,tier\n0,rent,9001,9002,100,fast\n";

/// What release d3b4137 called the funding of those two files.
const FORMER_KEY: &str = "funding-b69a336f8eda20ff";

const WAYS_TO_SAVE: [fn(&str) -> String; 4] = [
    as_on_windows,
    str::to_owned,
    |text| text.replace(',', ";").replace("tier", "Tier").replace("fast", "FAST") + ";\n",
    |text| text.replace(',', "\t").replace('\n', "\n\n"),
];

fn as_on_windows(text: &str) -> String {
    format!("\u{feff}{}", text.replace('\n', "\r\n"))
}

fn wallets() -> [WalletId; 2] {
    [9001, 9002].map(|number| WalletId::new(number).unwrap())
}

fn replay_of(dir: &Path, funding: &str, transfers: &str) -> String {
    fs::write(dir.join("funding.csv"), funding).unwrap();
    fs::write(dir.join("transfers.csv"), transfers).unwrap();
    format!("bench --json --replay {}", dir.display())
}

async fn replay_in_every_way(dev: &Dev) {
    let dir = TempDir::new().unwrap();
    for save in WAYS_TO_SAVE {
        fs::write(dir.path().join("Reads.CSV"), save("at_us,wallet\n0,9001\n")).unwrap();
        let line = replay_of(dir.path(), &save(FUNDING), &save(TRANSFERS));
        let report = dev.run(&line).await.says(0, "").json();
        assert_eq!(dev.finals(wallets()).await, [400, 107]);
        assert_eq!([&report["tiers"]["fast"]["count"], &report["reads"]["count"]], [1, 1]);
    }
}

#[tokio::test]
async fn a_replay_is_funded_once_however_its_files_are_saved() {
    replay_in_every_way(&Dev::start_with(2, 1, |config| config.gateway = true).await).await;
}

#[tokio::test]
async fn funding_that_the_first_release_began_is_finished_and_not_repeated() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    dev.client.open(wallets()).await.unwrap();
    let id = format!("9002:{FORMER_KEY}").parse().unwrap();
    let issue = Transfer::new(id, Kind::Issue, Amount(7));
    dev.client.submit(issue, Tier::Safe, false).settled().await.unwrap();
    replay_in_every_way(&dev).await;
}

#[tokio::test]
async fn a_replay_that_could_be_misread_is_refused_before_it_funds_anything() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    let dir = TempDir::new().unwrap();
    for (transfers, cause) in [
        ("", "transfers.csv is empty"),
        ("at_us,id,from,to,amount\n", "no rows"),
        ("at_us,id,from,to,amount,note\n0,a,1,2,1,\"gift\n1,b,1,2,1,\n", "quote"),
    ] {
        dev.run(&replay_of(dir.path(), FUNDING, transfers)).await.says(1, cause);
    }
    assert_eq!(dev.client.balances(wallets()).await.unwrap(), [None, None]);
}

#[tokio::test]
async fn secrets_the_cluster_file_and_results_may_be_saved_on_windows() {
    let dev = Dev::start_with(1, 1, |config| config.gateway = true).await;
    let dir = TempDir::new().unwrap();
    let path = |name: &str| dir.path().join(name);
    let resave = |name: &str| {
        let text = as_on_windows(&fs::read_to_string(path(name)).unwrap());
        fs::write(path(name), &text).unwrap();
        text
    };
    let mut cluster = (*dev.client.cluster()).clone();
    birth::secure(&mut cluster, dir.path()).unwrap();
    tollgate_local::write_cluster(&path("cluster.toml"), &cluster).unwrap();
    let (token, machine) = (birth::root_token(dir.path()).unwrap(), &cluster.machines[0].name);

    assert_eq!(Token::from(resave("root.token").as_str()), token);
    assert_eq!(birth::root_token(dir.path()).unwrap(), token);
    tls::client_config(resave("ca.pem").as_bytes()).unwrap();
    resave(&format!("machines/{machine}/replica.pem"));
    SecretsDir::new(dir.path()).replica(machine).unwrap();
    assert_eq!(resave("cluster.toml").parse().ok().as_ref(), Some(&cluster));
    assert_eq!(read_cluster(&path("cluster.toml")).unwrap(), cluster);

    let [history, result] = ["history", "result"].map(|name| path(name).display().to_string());
    let flags = "--rate 100 --wallets 10 --warmup 0 --duration 100ms";
    dev.run(&format!("bench {flags} --history {history} --out {result}")).await.says(0, "");
    for (name, command) in [("history", "check"), ("result", "bench --merge")] {
        let line = format!("{command} {}", path(name).display());
        resave(name);
        dev.run(&line).await.says(0, "");
        fs::write(path(name), b"{\"caf\xe9").unwrap();
        dev.run(&line).await.says(1, "save it as UTF-8");
    }
}
