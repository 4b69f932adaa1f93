//! The status is true while payments queue, and during outages.

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tollgate_ledger::{Grant, Scope};
use tollgate_local::write_cluster;
use tollgate_wire::{Node, Request, Token};

use super::Http;
use crate::harness::{Daemon, Dev, patiently, until};

const KEY: &str = "at-the-head-of-a-long-queue";

/// Passes a connection on, until the payment with [`KEY`]. All behind that waits, as in a replica's queue.
async fn relay(from: TcpStream, port: u16, queued: mpsc::UnboundedSender<()>) -> io::Result<()> {
    let (mut calls, mut to_gateway) = from.into_split();
    let (mut answers, mut to_replica) = TcpStream::connect(("127.0.0.1", port)).await?.into_split();
    tokio::spawn(async move { io::copy(&mut answers, &mut to_gateway).await });
    let mut bytes = Vec::with_capacity(1 << 16);
    while calls.read_buf(&mut bytes).await? > 0 {
        if bytes.windows(KEY.len()).any(|it| it == KEY.as_bytes()) {
            _ = queued.send(());
            return io::copy(&mut calls, &mut io::sink()).await.map(drop);
        }
        to_replica.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

#[tokio::test]
async fn a_leader_with_a_queue_of_the_gateways_payments_is_not_shown_as_missing() {
    let dev = Dev::start(1, 1).await;
    let (alice, bob) = (dev.wallet(0, 1).await, dev.wallet(0, 0).await);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (mut cluster, dir) = (dev.cluster().clone(), tempfile::tempdir().unwrap());
    let relay_port = listener.local_addr().unwrap().port();
    let port = std::mem::replace(&mut cluster.shards[0].seats[0].port, relay_port);
    let (file, (queued, mut has_queued)) = (dir.path().join("c.toml"), mpsc::unbounded_channel());
    write_cluster(&file, &cluster).unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay(socket, port, queued.clone()));
        }
    });
    dev.gateway().unwrap().kill().await;
    let line = format!("gateway --machine local --threads 1 --cluster {}", file.display());
    let (_gateway, http) = (Daemon::start(dev.command(&line)), Http::new(&dev));
    until(async || http.request("GET /healthz").send().await, Result::is_ok).await.unwrap();

    let status = async {
        patiently(has_queued.recv()).await;
        http.get("/v1/status").await.ok()
    };
    tokio::select! {
        paid = http.pay(KEY, alice, bob, 1, "safe") => panic!("it did not wait: {paid}"),
        status = status => assert_eq!(status["shards"][0]["leader"], 0),
    }
}

/// The root, and a reader whose token only shard 0 knows.
async fn root_and_reader(dev: &Dev) -> [Http; 2] {
    let token = Token::from("reader");
    let grant = Grant { token: token.hash(), name: "reader".into(), scopes: vec![Scope::Read] };
    dev.client.ask(0, Request::Grant(grant.into())).await.unwrap();
    for node in dev.cluster().nodes() {
        dev.caught_up(node).await;
    }
    [dev.root_token().unwrap(), &token]
        .map(|it| Http::new(dev).with("authorization", format!("Bearer {}", it.expose())))
}

#[tokio::test]
async fn an_empty_replica_calls_no_token_invalid() {
    let dev = Dev::start_with(1, 3, |config| config.secure = true).await;
    let [root, reader] = root_and_reader(&dev).await;
    for node in dev.cluster().nodes() {
        dev.kill(node).await;
    }
    let empty = Node { shard: 0, seat: 2 };
    dev.wipe(empty).await.unwrap();
    dev.resume(empty).await;
    root.get("/v1/status").await.ok();
    reader.once("GET /v1/status", "").await.problem(503, "unavailable");
}

#[tokio::test]
async fn one_live_replica_is_enough_for_a_status() {
    let dev = Dev::start_with(4, 3, |config| config.secure = true).await;
    let [root, _] = root_and_reader(&dev).await;
    for node in dev.cluster().nodes().skip(1) {
        dev.kill(node).await;
    }
    // Each request begins at another replica. A busy machine may fail one, so the round is repeated.
    let ask = async |_| root.once("GET /v1/status", "").await.status;
    let round = async || futures::future::join_all((0..12).map(ask)).await;
    until(round, |statuses| statuses.iter().all(|&it| it == 200)).await;
}

#[tokio::test]
async fn a_token_that_one_shard_refuses_changes_nobody_elses_status() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let [root, reader] = root_and_reader(&dev).await;
    let trouble = async |http: &Http| {
        let answer = until(async || http.get("/v1/status").await, |it| it.status == 200).await;
        answer.ok()["shards"][1]["replicas"][0]["trouble"]["code"].clone()
    };
    until(async || trouble(&reader).await, |code| code == "refused").await;
    assert_ne!(trouble(&root).await, "refused");
}

#[tokio::test]
async fn a_token_that_has_expired_gets_no_status_in_an_outage() {
    let dev = Dev::start_with(1, 3, |config| config.secure = true).await;
    let reader = async |life: &str| {
        let line = format!("token create t{life} --scopes read --expires {life} --json");
        let token = dev.run(&line).await.says(0, "").json()["token"].clone();
        Http::new(&dev).with("authorization", format!("Bearer {}", token.as_str().unwrap()))
    };
    // A replica that knows the second grant knows the first.
    let (brief, lasting) = (reader("6s").await, reader("1h").await);
    let expiry = tokio::time::sleep(std::time::Duration::from_secs(6));
    let alone = Node { shard: 0, seat: 0 };
    // Its log learns of a commit only with later entries.
    for _ in 0..3 {
        dev.wallet(0, 1).await;
        dev.caught_up(alone).await;
    }
    for node in dev.cluster().nodes().skip(1) {
        dev.kill(node).await;
    }
    dev.restart(alone).await;
    expiry.await;
    lasting.get("/v1/status").await.ok();
    assert_ne!(brief.once("GET /v1/status", "").await.status, 200);
}
