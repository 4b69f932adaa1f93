//! The IDs by which callers trace their requests.

use super::Http;
use crate::harness::Dev;

const TRACE: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

#[tokio::test]
async fn they_are_echoed_and_logged_with_answers_and_with_problems() {
    let dev = Dev::start(1, 1).await;
    let (wallet, http) = (dev.wallet(0, 5).await, Http::new(&dev));
    let traced = http.with("X-Request-Id", "order \"17\"").with("traceparent", TRACE);
    let found = traced.get(&format!("/v1/wallets/{wallet}")).await;
    assert_eq!(found.headers["x-request-id"], "order \"17\"");
    assert_eq!(found.headers["traceparent"], TRACE);
    let refused = http.with("X-Request-Id", "bad").post("/v1/transfers?ticket=secret", "{}").await;
    assert_eq!(refused.headers["x-request-id"], "bad");
    let long = http.with("X-Request-Id", "x".repeat(201)).get("/healthz").await;
    assert!(long.status == 200 && !long.headers.contains_key("x-request-id"));

    let log = std::fs::read_to_string(dev.folder().logs().join("gateway.log")).unwrap();
    let has_line =
        |parts: &[&str]| log.lines().any(|it| parts.iter().all(|&part| it.contains(part)));
    assert!(
        has_line(&[r#"request_id="order \"17\"""#, TRACE, "/v1/wallets/", "status=200"]),
        "{log}"
    );
    assert!(has_line(&[r#"request_id="bad""#, "status=422", "invalid_input"]), "{log}");
    assert!(!log.contains("secret\"") && !log.contains("xxx"), "{log}");
}
