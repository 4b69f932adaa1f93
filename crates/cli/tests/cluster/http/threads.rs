//! A gateway on several threads, however many cores the tests have.

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tollgate_local::Action;

use super::Http;
use crate::harness::{Daemon, Dev, until};

async fn restart_gateway(dev: &Dev, connections: usize) -> (Daemon, Http) {
    dev.gateway().unwrap().kill().await;
    let line = format!("gateway --machine local --threads 3 --connections-max {connections}");
    let (gateway, http) = (Daemon::start(dev.command(&line)), Http::new(dev));
    until(async || http.request("GET /healthz").send().await, Result::is_ok).await.unwrap();
    (gateway, http)
}

#[tokio::test]
async fn every_thread_pays_once_through_a_failover() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let _gateway = restart_gateway(&dev, 100).await;
    // Each has a connection of its own, and all send the same payments.
    let callers = [(); 6].map(|()| Http::new(&dev));
    for (paid, key) in [(1, "before"), (2, "after")] {
        let pay = async |http: &Http| {
            assert_eq!(http.pay(key, alice, bob, 1, "safe").await["status"], "completed");
            assert_eq!(http.get(&format!("/v1/wallets/{bob}")).await.ok()["final"], paid);
        };
        join_all(callers.iter().map(pay)).await;
        if key == "before" {
            dev.fault(Action::KillLeader, 0).await.unwrap();
        }
    }
    assert_eq!(dev.finals([alice, bob]).await, [98, 2]);
}

#[tokio::test]
async fn a_limit_holds_for_all_threads_together() {
    const LONG_POLLS: usize = 6;
    let dev = Dev::start(2, 1).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let (_gateway, http) = restart_gateway(&dev, 5 * LONG_POLLS).await;
    dev.fault(Action::PauseLeader, 1).await.unwrap();
    http.pay("k", alice, bob, 1, "fast").await;

    let path = format!("/v1/transfers/{alice}:k?wait=safe&timeout_ms=60000");
    let lookup = async |_| http.get(&path).await.ok()["status"].take();
    let mut lookups = FuturesUnordered::from_iter((0..3 * LONG_POLLS).map(lookup));
    let cut_short: Vec<_> = lookups.by_ref().take(2 * LONG_POLLS).collect().await;
    assert_eq!(cut_short, ["debited"; 2 * LONG_POLLS]);
    dev.fault(Action::Heal, 1).await.unwrap();
    assert_eq!(lookups.collect::<Vec<_>>().await, ["completed"; LONG_POLLS]);
}
