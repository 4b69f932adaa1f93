//! Where a reader without a cursor begins: at a proven "now", or not at all.

use serde_json::{Value, json};
use tollgate_ledger::{Tier, WalletId};
use tollgate_wire::Node;

use super::{Http, has};
use crate::harness::{Dev, until};

const AWAY: Node = Node { shard: 1, seat: 0 };

/// Shard 1 has a history, and no replica that answers.
async fn lose_a_shard() -> (Dev, [WalletId; 2]) {
    let dev = Dev::start(2, 1).await;
    let wallets = [dev.wallet(0, 100).await, dev.wallet(1, 100).await];
    dev.pay(wallets[0], wallets[1], 1, Tier::Safe).await;
    dev.kill(AWAY).await;
    (dev, wallets)
}

async fn status_of_stream(http: &Http, query: &str) -> u16 {
    http.request(&format!("GET /v1/events?{query}")).send().await.unwrap().status().as_u16()
}

#[tokio::test]
async fn a_new_stream_is_refused_until_its_shards_answer_and_then_tells_nothing_old() {
    let (dev, [alice, bob]) = lose_a_shard().await;
    let http = Http::new(&dev);
    assert_eq!(status_of_stream(&http, "").await, 503);
    drop(http.events(&format!("wallet={alice}")).await);

    dev.resume(AWAY).await;
    let mut events = http.events("").await;
    http.pay("new", alice, bob, 10, "safe").await;
    has(&events.next("credited").await, json!({"key": "new"}));
}

#[tokio::test]
async fn a_new_watch_is_refused_likewise() {
    let (dev, _) = lose_a_shard().await;
    dev.run("watch").await.says(5, "shard 1");
}

#[tokio::test]
async fn the_cursor_of_a_status_has_no_place_on_a_shard_that_did_not_answer() {
    let (dev, [alice, bob]) = lose_a_shard().await;
    let http = Http::new(&dev);
    let is_led = |status: &Value| [0, 1].map(|shard| status["shards"][shard]["leader"].is_u64());
    let status =
        until(async || http.get("/v1/status").await.ok(), |it| is_led(it) == [true, false]);
    let cursor = format!("cursor={}", status.await["cursor"].as_str().unwrap());
    dev.resume(AWAY).await;
    http.pay("new", alice, bob, 10, "safe").await;

    assert_eq!(status_of_stream(&http, &cursor).await, 410);
    let mut events = http.events(&format!("wallet={alice}&{cursor}")).await;
    has(&events.next("debited").await, json!({"key": "new"}));
}

/// For all that it knows, a successor has committed more.
#[tokio::test]
async fn a_leader_that_is_cut_off_does_not_say_where_now_is() {
    let dev = Dev::start(1, 3).await;
    let http = Http::new(&dev);
    drop(http.events("").await);
    dev.strand_leader(0).await;
    assert_eq!(status_of_stream(&http, "").await, 503);
}
