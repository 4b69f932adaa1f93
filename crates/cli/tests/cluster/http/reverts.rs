//! The list of recent reverts is whole, or says that it is not.

use serde_json::json;
use tollgate_ledger::Tier;
use tollgate_local::Action;
use tollgate_wire::Node;

use super::{Http, has};
use crate::harness::{Dev, until};

#[tokio::test]
async fn a_cascade_is_listed_whole_while_somebody_follows_its_shard() {
    let dev = Dev::start(2, 3).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 10).await);
    let [bob, carol] = [dev.wallet(1, 0).await, dev.wallet(1, 0).await];
    let mut events = http.events("shard=1").await;
    dev.strand_leader(0).await;
    has(&http.pay("first", alice, bob, 10, "instant").await, json!({"status": "tentative"}));
    dev.pending(bob, 10).await;
    has(&http.pay("onward", bob, carol, 10, "instant").await, json!({"status": "tentative"}));
    dev.fault(Action::KillLeader, 0).await.unwrap();
    events.next("reverted").await;

    let list = async || http.get("/v1/reverts").await.ok();
    let list = until(list, |it| it["events"].as_array().unwrap().len() == 2).await;
    has(&list, json!({"truncated": false}));
}

#[tokio::test]
async fn the_list_says_so_if_no_running_replica_has_seen_the_whole_history() {
    let dev = Dev::start_with(1, 1, |it| it.settings.snapshot_bytes = 1_024).await;
    let (http, node) = (Http::new(&dev), Node { shard: 0, seat: 0 });
    let [alice, bob] = [dev.wallet(0, 100_000).await, dev.wallet(0, 0).await];
    let pay = async || dev.pay(alice, bob, 1, Tier::Safe).await;
    let snapshot = || std::fs::read(dev.dir_of(node).join("snapshot")).ok();
    let first = snapshot();
    until(pay, |_| snapshot() != first).await;
    dev.restart(node).await;
    dev.caught_up(node).await;
    let list = async || http.get("/v1/reverts").await.ok();
    until(list, |it| it["truncated"] == true).await;
}

#[tokio::test]
async fn or_if_only_a_replica_without_a_leader_has_answered() {
    let dev = Dev::start(1, 3).await;
    let http = Http::new(&dev);
    let list = async || http.get("/v1/reverts").await.ok();
    until(list, |it| it["unreachable"] == json!([])).await;
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    until(list, |it| it["unreachable"] == json!([0])).await;
}
