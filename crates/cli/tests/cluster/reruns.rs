//! Bugs 374, 391, 398 and 399: exports reconcile, and an interrupted command can be run again.

use std::{collections::BTreeMap, fs, path::Path};

use tempfile::TempDir;
use tokio::process::Command;
use tollgate_backup::Backup;
use tollgate_client::new_key;
use tollgate_ledger::{Tier, WalletId};

use crate::{
    backup::{add, rows, run},
    harness::{Dev, until},
};

/// Kills the command once `sign` is in `dir`. If it has written `end` by then, it tries again.
async fn interrupt(command: impl Fn() -> Command, dir: &Path, [sign, end]: [&str; 2]) {
    let is_unfinished = async || {
        _ = fs::remove_dir_all(dir);
        let mut child = command().spawn().unwrap();
        while !dir.join(sign).exists() && child.try_wait().unwrap().is_none() {
            tokio::task::yield_now().await;
        }
        _ = child.kill().await;
        dir.join(sign).exists() && !dir.join(end).exists()
    };
    until(is_unfinished, |&it| it).await;
}

#[tokio::test]
async fn a_backup_an_export_and_a_restore_that_were_killed_can_be_run_again() {
    let (dev, kept) = (Dev::start(2, 1).await, TempDir::new().unwrap());
    dev.client.open((1..20_000).filter_map(WalletId::new)).await.unwrap();
    let restore = format!("restore {}/backup --dev --replicas 1 --dir", kept.path().display());
    for (words, name, signs) in [
        ("backup", "backup", ["shard-0.books", "manifest.json"]),
        ("export", "csv", ["balances.draft", "frozen.csv"]),
        (&restore, "copy", ["replicas", "cluster.toml"]),
    ] {
        let dir = kept.path().join(name);
        let line = format!("{words} {}", dir.display());
        interrupt(|| dev.command(&line), &dir, signs).await;
        dev.run(&line).await.says(0, "");
        dev.run(&line).await.says(1, "a new ");
    }
    assert_eq!(kept.path().join("csv").read_dir().unwrap().count(), 7);
}

#[tokio::test]
async fn an_export_without_a_start_brings_forgotten_history_forward_with_its_asset() {
    let dev = Dev::start_with(1, 1, |config| {
        config.settings.retention_hours = Some(0.003);
        config.secure = true;
    })
    .await;
    let (kept, alice, bob) =
        (TempDir::new().unwrap(), dev.wallet(0, 1 << 30).await, dev.wallet(0, 0).await);
    let (root, quiet) = (kept.path(), dev.unopened(0));
    dev.run(&format!("wallet open {quiet} --asset EUR")).await.says(0, "");
    dev.run(&format!("issue --to {quiet} --amount 7 --asset EUR --key {}", new_key()))
        .await
        .says(0, "");
    let issued = dev.client.take_checkpoint().await.unwrap().cuts[0].last_event;
    let pay = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        dev.client.take_checkpoint().await.unwrap().cuts[0].forgotten
    };
    until(pay, |&forgotten| forgotten > issued).await;

    Backup::take(&dev.client, &root.join("backup")).await.unwrap();
    run(root, "export kept --from backup --until 2100-01-01").await.says(0, "");
    // The wallets take several pages.
    dev.client.open((900_000..910_000).filter_map(WalletId::new)).await.unwrap();
    let reader = dev.run("token create reader --scopes read --json").await.json();
    let reader = reader["token"].as_str().unwrap();
    dev.run(&format!("export {}/live --until 2100-01-01 --token {reader}", root.display()))
        .await
        .says(0, "");
    for name in ["kept", "live"] {
        let (rows, mut sums) = (rows(&root.join(name).join("history.csv")), BTreeMap::new());
        add(&mut sums, &rows, "wallet", "change");
        let wallets = [alice, bob, quiet];
        assert_eq!(wallets.map(|it| sums[&it] as u64), dev.finals(wallets).await);
        let row = rows.iter().find(|row| row["wallet"] == quiet.to_string()).unwrap();
        assert_eq!([&row["step"], &row["asset"]], ["brought_forward", "EUR"]);
    }
}
