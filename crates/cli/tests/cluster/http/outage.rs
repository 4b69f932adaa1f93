//! While one shard is down, what waits for it takes nothing that the others need.

use std::time::{Duration, Instant};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tollgate_ledger::{Status, Tier, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Call, Fault, Node, Refusal, Reply, Request};

use super::{Http, events::revive_gateway, has};
use crate::harness::{Daemon, Dev, Raw, until};

fn payment(key: &str, from: WalletId, to: WalletId, tier: &str) -> Value {
    json!({"key": key, "from": from, "to": to, "amount": 10, "tier": tier})
}

/// Asserts that this is a 503 for the reason given, and so not for a deadline that ran out.
#[track_caller]
fn assert_unavailable(problem: &Value, reason: &str) {
    has(problem, json!({"status": 503, "code": "unavailable", "effect": "unknown"}));
    assert!(problem["detail"].as_str().unwrap().contains(reason), "{problem}");
}

#[tokio::test]
async fn a_dead_shard_is_not_waited_for_and_payments_to_it_enter_escrow() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 100).await, dev.wallet(0, 0).await);
    http.pay("before", alice, bob, 10, "safe").await;

    // It closes no connection. These two are under way when the gateway gives up on it.
    dev.fault(Action::PauseLeader, 1).await.unwrap();
    let pay = |from, to| http.once("POST /v1/transfers", payment("early", from, to, "safe"));
    let (from_it, to_it) = tokio::join!(pay(bob, alice), pay(alice, bob));
    assert_unavailable(&from_it.problem(503, "unavailable"), "shard 1 has no leader that answers");
    assert_unavailable(&to_it.problem(503, "unavailable"), "the payee's shard 1 cannot be reached");

    let batch = json!([
        payment("from", bob, alice, "instant"),
        payment("to", alice, bob, "safe"),
        payment("fast", alice, bob, "fast"),
        payment("before", alice, bob, "safe"),
        payment("apart", alice, carol, "safe"),
    ]);
    let results = http.post("/v1/transfers/batch", &batch).await.ok()["results"].take();
    assert_unavailable(&results[0], "shard 1 has no leader that answers");
    assert_unavailable(&results[1], "the payment is in escrow");
    has(&results[2], json!({"status": "debited"}));
    has(&results[3], json!({"status": "completed", "tier": "safe"}));
    has(&results[4], json!({"status": "completed"}));
    assert_eq!(dev.finals([alice, carol]).await, [50, 10]);

    dev.fault(Action::Heal, 1).await.unwrap();
    has(&http.pay("to", alice, bob, 10, "safe").await, json!({"status": "completed"}));
    // What was refused at once was never sent.
    http.get(&format!("/v1/transfers/{bob}:from")).await.problem(404, "not_found");
}

#[tokio::test]
async fn a_gateway_is_ready_exactly_while_it_reaches_some_leader() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let http = Http::new(&dev);
    let until_status = async |status| {
        until(async || http.once("GET /readyz", "").await, |answer| answer.status == status).await
    };
    until_status(200).await;
    for shard in 0..2 {
        dev.fault(Action::PauseLeader, shard).await.unwrap();
    }
    until_status(503).await.problem(503, "unavailable");
    http.once("GET /healthz", "").await.ok();
    dev.fault(Action::Heal, 1).await.unwrap();
    until_status(200).await;
}

/// Bug 224. A leader that is cut off answers pings, and so is slow and not down.
#[tokio::test]
async fn a_slow_shard_has_5_s_for_a_lookup_with_a_short_wait() {
    let dev = Dev::start(1, 3).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    http.get(&format!("/v1/wallets/{alice}")).await.ok();
    dev.strand_leader(0).await;
    let lookup = format!("GET /v1/transfers/{alice}:k?wait=safe&timeout_ms=1");
    let asked_at = Instant::now();
    let problem = http.once(&lookup, "").await.problem(503, "unavailable");
    let is_down = problem["detail"].as_str().unwrap().contains("no leader that answers");
    assert!(is_down || asked_at.elapsed() >= Duration::from_secs(5), "{problem}");
}

/// The part of bug 208 that has no fix. The time runs from before the gateway starts, so a slow machine cannot make this pass.
#[tokio::test]
#[should_panic(expected = "the new gateway waited")]
async fn a_gateway_that_starts_during_an_outage_does_not_wait_for_the_dead_shard() {
    let dev = Dev::start(2, 1).await;
    let read = format!("GET /v1/wallets/{}", dev.wallet(1, 100).await);
    let reason = "shard 1 has no leader that answers";
    let assert_refused = async |http: Http| {
        let problem = http.once(&read, "").await.problem(503, "unavailable");
        assert!(problem["detail"].as_str().unwrap().starts_with(reason), "{problem}");
    };
    dev.fault(Action::PauseLeader, 1).await.unwrap();
    assert_refused(Http::new(&dev)).await;

    dev.gateway().unwrap().kill().await;
    let started_at = Instant::now();
    assert_refused(revive_gateway(&dev).await).await;
    let waited = started_at.elapsed();
    assert!(waited < Duration::from_secs(2), "the new gateway waited {waited:?}");
}

#[tokio::test]
async fn a_revert_is_told_after_an_outage_in_which_the_gateway_gave_up_on_all_else() {
    let dev = Dev::start(1, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let mut events = http.events(&format!("wallet={alice}")).await;
    let leader = dev.leader(0).await.unwrap();
    dev.strand_leader(0).await;
    let lost = http.pay("k", alice, bob, 80, "instant").await;
    // The others' elections stay on hold.
    dev.kill(leader).await;
    events.next("stalled").await;
    let read = http.once(&format!("GET /v1/wallets/{alice}"), "").await.problem(503, "unavailable");
    assert!(read["detail"].as_str().unwrap().contains("no leader that answers"), "{read}");

    for node in dev.cluster().nodes().filter(|&node| node != leader) {
        dev.client.ask_node(node, Request::Fault(Fault::Heal)).await.unwrap();
    }
    has(&events.next("reverted").await, json!({"id": lost["id"], "reason": "leader_lost"}));
}

#[tokio::test]
async fn neither_idle_connections_nor_waiting_lookups_keep_a_payment_out() {
    const CONNECTIONS: usize = 20;
    const LONG_POLLS: usize = CONNECTIONS / 5;
    let dev = Dev::start(2, 1).await;
    let (alice, bob, carol) =
        (dev.wallet(0, 100).await, dev.wallet(1, 100).await, dev.wallet(0, 0).await);
    dev.gateway().unwrap().kill().await;
    let line = format!("gateway --machine local --connections-max {CONNECTIONS}");
    let _gateway = Daemon::start(dev.command(&line));
    let http = Http::new(&dev);
    until(async || http.request("GET /healthz").send().await, Result::is_ok).await.unwrap();
    http.pay("k", bob, alice, 10, "safe").await;
    let mut events = http.events(&format!("wallet={carol}")).await;

    // Only a few lookups are left waiting for the shard, and those get their answer.
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    let lookup = format!("GET /v1/transfers/{bob}:k?wait=safe&timeout_ms=60000");
    let mut lookups: FuturesUnordered<_> =
        (0..3 * LONG_POLLS).map(|_| http.once(&lookup, "")).collect();
    for _ in 0..2 * LONG_POLLS {
        lookups.next().await.unwrap().problem(503, "unavailable");
    }
    dev.fault(Action::Heal, 1).await.unwrap();
    while let Some(answer) = lookups.next().await {
        assert_eq!(answer.ok()["status"], "completed");
    }

    let connect = async |_| TcpStream::connect(("127.0.0.1", dev.port())).await.unwrap();
    let _idle = join_all((0..5 * CONNECTIONS).map(connect)).await;
    Http::new(&dev).pay("k", alice, carol, 10, "safe").await;
    events.next("credited").await;
}

#[tokio::test]
async fn those_who_ask_again_about_escrow_hold_nothing_at_the_healthy_leader() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    let transfer = dev.pay(alice, bob, 10, Tier::Fast).await.0.transfer;
    let lookup = format!("/v1/transfers/{}?wait=safe&timeout_ms=60000", transfer.id);

    // The leader ends a resend with its answer, so before it reads the next request.
    let mut raw = Raw::client(dev.cluster(), Node { shard: 0, seat: 0 }, None).await;
    let resend =
        Request::Submit { transfer, tier: Tier::Fast, handling: false.into(), after: vec![] };
    assert_eq!(raw.ask(resend).await, Ok(Reply::Answer(Status::Debited.into())));
    raw.write(&Raw::call(Call::Request(0, Request::Ping))).await.unwrap();
    assert_eq!(raw.response().await.unwrap().result, Err(Refusal::Undecided));

    // A lookup that waits in the gateway still hears of the credit.
    http.once(&format!("GET /v1/wallets/{bob}"), "").await.problem(503, "unavailable");
    let (found, healed) = tokio::join!(http.get(&lookup), dev.fault(Action::Heal, 1));
    healed.unwrap();
    assert_eq!(found.ok()["status"], "completed");
}

#[tokio::test]
async fn escrow_for_a_dead_shard_is_not_waited_for_under_the_payers_next_leader_either() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    http.pay("k", alice, bob, 10, "fast").await;
    let payers_leader = Node { shard: 0, seat: 0 };
    dev.kill(payers_leader).await;
    dev.resume(payers_leader).await;
    http.get(&format!("/v1/wallets/{alice}")).await.ok();
    http.once(&format!("GET /v1/wallets/{bob}"), "").await.problem(503, "unavailable");

    // Its predecessor may have said `completed`, so this leader cannot say `debited`.
    let batch = json!([payment("k", alice, bob, "fast"), payment("k", alice, bob, "safe")]);
    for result in http.post("/v1/transfers/batch", &batch).await.ok()["results"].as_array().unwrap()
    {
        assert_unavailable(result, "the payee's shard 1 cannot be reached");
    }

    let lookup = format!("GET /v1/transfers/{alice}:k?wait=safe&timeout_ms=60000");
    let (found, healed) = tokio::join!(http.once(&lookup, ""), dev.fault(Action::Heal, 1));
    healed.unwrap();
    assert_eq!(found.ok()["status"], "completed");
}
