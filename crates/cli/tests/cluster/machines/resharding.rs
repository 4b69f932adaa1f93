//! `tollgate reshard` on a cluster as it is deployed, under a load whose every answer is checked.

use rustix::process::Signal;
use tollgate_client::ErrorKind;
use tollgate_ledger::WalletId;

use super::{ALL, NONE, Site};
use crate::harness::{Daemon, PATIENCE, until};

#[tokio::test]
async fn a_cluster_doubles_twice_and_grows_while_no_payment_fails() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    let old = site.client().with_deadline(PATIENCE);
    let wallets = || (1..=40).filter_map(WalletId::new);
    old.open(wallets()).await.unwrap();

    site.run("reshard").await.says(0, "has 4 shards");
    load.advance(100).await;
    site.run("reshard").await.says(0, "To double them, pass --shards 8");
    // A client that has slept through it gives whole answers, or none.
    assert!(old.balances(wallets()).await.unwrap().iter().all(Option::is_some));
    assert_eq!(old.feed(1, None, None).await.unwrap_err().kind, ErrorKind::Resharded);
    assert_eq!((old.shard_count(), old.current().shard_count()), (2, 4));

    site.run("reshard --shards 8").await.says(0, "has 8 shards");
    site.healthy().await;
    let mut expanding = Daemon::start(site.command(&format!("expand {}", site.spec("d"))));
    expanding.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(expanding.ended().await, Some(0));
    load.advance(100).await;
    let told = load.finish().await;
    assert_eq!(told.errors, []);
    site.healthy().await;
}

#[tokio::test]
async fn a_machine_restarts_from_the_file_that_it_had_before_a_doubling() {
    let (mut site, load) = Site::init_with(ALL, 2).await.start().await;
    site.run("reshard").await.says(0, "has 4 shards");
    let told = load.finish().await;
    assert_eq!((told.errors.len(), told.reverted()), (0, 0));
    site.stop("b", Signal::KILL).await;
    site.run("reshard --shards 8").await.says(3, "does not answer");
    site.up("b", "--cluster first.toml");
    site.healthy().await;
    told.check(&site.client()).await;
}

#[tokio::test]
async fn a_command_that_is_killed_and_run_again_doubles_once() {
    let (site, load) = Site::init_with(ALL, 2).await.start().await;
    let mut first = Daemon::start(site.command("reshard"));
    first.prints("Doubling 2 shards").await;
    load.advance(1).await;
    drop(first);
    site.run("reshard").await.says(0, "has 4 shards");
    until(async || site.run("status").await, |it| it.stdout.contains("4 of 4 shards led")).await;
    assert_eq!(load.finish().await.errors, []);
}

#[tokio::test]
async fn a_doubling_that_cannot_work_is_refused() {
    let (site, load) = Site::init_with(NONE, 2).await.start().await;
    site.run("reshard --shards 6").await.says(1, "must be 2, 4, 8");
    site.run("reshard --shards 512").await.says(3, "3840 families");
    site.run("reshard").await.says(3, "still has 2 shards");
    assert_eq!(load.finish().await.errors, []);
}
