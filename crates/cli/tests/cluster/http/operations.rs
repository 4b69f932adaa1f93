//! Status, metrics, and the gateway's own life.

use std::collections::BTreeSet;

use serde_json::json;
use tollgate_ledger::Tier;
use tollgate_local::Action;
use tollgate_wire::{Fault, Node, Request};

use super::{Http, has};
use crate::harness::{Dev, payment, until};

#[tokio::test]
async fn status_and_metrics_show_the_dead_and_the_equation() {
    let dev = Dev::start(2, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    http.pay("k", alice, bob, 30, "safe").await;
    let audit = http.post("/v1/checkpoints", "").await.ok();
    has(&audit, json!({"issued": 100, "final": 100, "escrow": 0, "pending": 0, "balanced": true}));
    has(&audit, json!({"backing": 0, "unbacked": 0, "unbacked_ids": []}));
    let status = async || http.get("/v1/status").await.ok();
    let healthy =
        until(status, |now| now["healthy"] == true && now["checkpoint"].is_object()).await;
    has(&healthy["checkpoint"], json!({"issued": 100, "balanced": true}));

    let leader = dev.leader(1).await.unwrap();
    http.post("/v1/faults", json!({"action": "kill-leader", "shard": 1})).await.ok();
    let is_replaced = |seat: Option<u64>| seat.is_some_and(|seat| seat != u64::from(leader.seat));
    let degraded = until(status, |now| is_replaced(now["shards"][1]["leader"].as_u64())).await;
    assert_eq!(degraded["healthy"], false);
    has(&degraded["shards"][1]["replicas"][usize::from(leader.seat)], json!({"up": false}));

    let wanted = [
        format!(r#"tollgate_replica_up{{shard="1",seat="{}"}} 0"#, leader.seat),
        r#"tollgate_gateway_latency_seconds_count{tier="safe"} 1"#.into(),
        r#"tier="safe"} 2"#.into(),
        "tollgate_checkpoint_balanced 1".into(),
        "tollgate_checkpoint_issued 100".into(),
        "tollgate_checkpoint_backing 0".into(),
    ];
    // What backed the last checkpoint was known only to the leader that was killed.
    http.post("/v1/checkpoints", "").await.ok();
    let scrape = async || http.get("/metrics").await.text;
    let metrics = until(scrape, |text| wanted.iter().all(|line| text.contains(line))).await;

    let exported =
        metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    let exported: BTreeSet<_> = exported.collect();
    let runbook = include_str!("../../../../../docs/runbook.md");
    for name in &exported {
        let short = name.strip_prefix("tollgate_").unwrap();
        assert!(runbook.contains(&format!("`{short}`")), "the runbook leaves out {name}");
    }
    let alerts = include_str!("../../../../../deploy/alerts.yml");
    for word in alerts.split(|c: char| !c.is_alphanumeric() && c != '_') {
        let name = word.trim_end_matches("_bucket").trim_end_matches("_count");
        assert!(!name.starts_with("tollgate_") || exported.contains(name), "no metric is {word}");
    }
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(runbook.contains(&format!("### {alert}\n")), "the runbook leaves out {alert}");
    }
}

#[tokio::test]
async fn the_api_document_names_every_path_and_code_that_openapi_does() {
    let dev = Dev::start(1, 1).await;
    let openapi = Http::new(&dev).get("/openapi.json").await.ok();
    let document = include_str!("../../../../../docs/api.md");
    let paths = openapi["paths"].as_object().unwrap().keys().map(|path| format!(" {path}`"));
    let names = ["Code", "EventType", "Status"].iter().flat_map(|schema| {
        let names = openapi["components"]["schemas"][schema]["enum"].as_array().unwrap();
        names.iter().map(|name| format!("`{}`", name.as_str().unwrap()))
    });
    for word in paths.chain(names) {
        assert!(document.contains(&word), "docs/api.md leaves out {word}");
    }
}

#[tokio::test]
async fn a_gateway_that_is_stopped_answers_what_it_has_taken_and_ends_its_streams() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let mut events = http.events(&format!("wallet={alice}")).await;
    dev.fault(Action::PauseLeader, 1).await.unwrap();

    let payment = json!({"key": "k", "from": alice, "to": bob, "amount": 1});
    let payment = http.once("POST /v1/transfers", payment);
    let meanwhile = async {
        events.next("debited").await;
        let streams_end = async {
            while events.message().await.is_some() {}
            dev.fault(Action::Heal, 1).await.unwrap();
        };
        tokio::join!(dev.gateway().unwrap().terminate(), streams_end);
    };
    let (answer, ()) = tokio::join!(payment, meanwhile);
    assert_eq!(answer.ok()["status"], "completed");
}

/// Bug 370.
#[tokio::test]
async fn a_leader_whose_followers_disks_hang_is_stalled_in_the_metrics() {
    let dev = Dev::start(1, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let scrape = async || http.get("/metrics").await.text;
    let leader_has = |text: &str, stalled| {
        let has = |name, seat, value| {
            text.contains(&format!("tollgate_{name}{{shard=\"0\",seat=\"{seat}\"}} {value}\n"))
        };
        (0..3).any(|seat| has("leader", seat, 1) && has("stalled", seat, stalled))
    };
    until(scrape, |text| leader_has(text, 0)).await;

    let leader = dev.leader(0).await.unwrap();
    for follower in (0..3).map(|seat| Node { shard: 0, seat }).filter(|&it| it != leader) {
        dev.client.ask_node(follower, Request::Fault(Fault::SlowDisk(60_000))).await.unwrap();
    }
    let _waiting = dev.client.submit(payment(alice, bob, 1), Tier::Fast, false);
    until(scrape, |text| leader_has(text, 1)).await;
}
