//! Reading wallets and their histories.

use serde_json::json;

use super::Http;
use crate::harness::Dev;

#[tokio::test]
async fn no_cache_may_keep_a_read_or_its_error() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    http.pay("k", alice, bob, 5, "safe").await;
    let paths = [
        format!("/v1/wallets/{alice}"),
        format!("/v1/wallets/{alice}/history"),
        format!("/v1/wallets/{}", dev.unopened(0)),
        format!("/v1/transfers/{alice}:k"),
        format!("/v1/transfers/{alice}:unsent"),
        "/v1/status".into(),
        "/healthz".into(),
    ];
    for path in paths {
        assert_eq!(http.get(&path).await.headers["cache-control"], "no-store", "{path}");
    }
}

#[tokio::test]
async fn a_history_cursor_serves_only_its_own_wallet() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    for key in ["a", "b"] {
        http.pay(key, alice, bob, 5, "safe").await;
    }
    let page = async |wallet, query: &str| {
        http.get(&format!("/v1/wallets/{wallet}/history?limit=1{query}")).await
    };
    let cursor = format!("&cursor={}", page(alice, "").await.ok()["next"].as_str().unwrap());
    let second = page(alice, &cursor).await.ok();
    assert_eq!(second["events"][0]["key"], json!("a"));
    page(bob, &cursor).await.problem(422, "invalid_cursor");

    // The first release gave the bare number of the event.
    let released = format!("&cursor={}", second["events"][0]["number"]);
    assert_eq!(page(alice, &released).await.ok(), second);
}

#[tokio::test]
async fn many_wallets_are_read_in_the_order_asked_and_only_with_a_token() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let bearing = |token| Http::new(&dev).with("authorization", format!("Bearer {token}"));
    let root = dev.root_token().unwrap();
    let http = bearing(root.expose());
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 7).await);
    let alone = async |wallet| http.get(&format!("/v1/wallets/{wallet}")).await.ok();

    let path = format!("/v1/wallets?ids={bob},{}%2C{alice},{bob}", dev.unopened(0));
    let expected = json!([alone(bob).await, null, alone(alice).await, alone(bob).await]);
    assert_eq!(http.get(&path).await.ok()["wallets"], expected);
    bearing("guess").get(&path).await.problem(401, "unauthenticated");

    let longest =
        |count| format!("/v1/wallets?ids={}", vec![u64::MAX.to_string(); count].join(","));
    assert_eq!(http.get(&longest(1_000)).await.ok()["wallets"], json!(vec![(); 1_000]));
    http.get(&longest(1_001)).await.problem(422, "batch_too_large");
    for query in ["", "?ids=", "?ids=0", "?ids=1,,2", "?ids=1;2", "?ids=1&ids=2"] {
        http.get(&format!("/v1/wallets{query}")).await.problem(422, "invalid_input");
    }
}

#[tokio::test]
async fn of_all_who_open_a_wallet_only_one_has_created_it() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    let open = async |body| http.post("/v1/wallets", body).await.ok();
    let answers = futures::future::join_all((0..8).map(|_| open(json!({"id": 7})))).await;
    assert_eq!(answers.iter().filter(|it| it["created"] == true).count(), 1, "{answers:?}");
    let some = open(json!({"ids": [6, 7, 8, 8]})).await;
    assert_eq!(some, json!({"count": 4, "created": false, "created_count": 2}));
}
