//! The status is true while payments queue.

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tollgate_local::write_cluster;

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
