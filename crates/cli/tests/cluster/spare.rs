//! A busy client's spare connection, between the real client and a real replica, under TLS.

use std::{fs, time::Duration};

use futures::FutureExt;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::sleep,
};
use tollgate_client::{Client, Handle, Options};
use tollgate_ledger::{Status, Tier};

use crate::harness::{Dev, PATIENCE, patiently, payment, until};

/// What becomes of a connection's bytes, in both directions.
#[derive(Clone, Copy, PartialEq)]
pub enum Path {
    Open,
    Stalled,
    Cut,
}

/// Passes on two connections to `port`, and no third. The first is a client's main one.
fn relay(listener: TcpListener, port: u16, paths: [watch::Receiver<Path>; 2]) -> JoinSet<()> {
    let relay = async move {
        let mut connections = JoinSet::new();
        for path in paths {
            let (near, _) = listener.accept().await.unwrap();
            let far = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
            [&near, &far].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            let (near, far) = (near.into_split(), far.into_split());
            connections.spawn(carry(near.0, far.1, path.clone()));
            connections.spawn(carry(far.0, near.1, path));
        }
        connections.join_all().await;
    };
    JoinSet::from_iter([relay])
}

pub async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut path: watch::Receiver<Path>,
) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(1 << 16);
    while from.read_buf(&mut bytes).await? > 0
        && path.wait_for(|&path| path != Path::Stalled).await.is_ok_and(|it| *it == Path::Open)
    {
        to.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

#[tokio::test]
async fn payments_overtake_a_stalled_connection_by_its_spare_and_outlive_that() {
    const FUNDS: u64 = 1_000_000;
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let (alice, bob) = (dev.wallet(0, FUNDS).await, dev.wallet(0, 0).await);
    let (listener, mut cluster) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), dev.cluster().clone());
    let port = &mut cluster.shards[0].seats[0].port;
    let port = std::mem::replace(port, listener.local_addr().unwrap().port());
    let [main, spare] = [Path::Open; 2].map(watch::Sender::new);
    let _relay = relay(listener, port, [main.subscribe(), spare.subscribe()]);
    let (token, ca_pem) = (dev.root_token().cloned(), fs::read(dev.ca_path().unwrap()).ok());
    let options = Options { token, ca_pem, deadline: PATIENCE, ..Options::default() };
    let client = Client::new(cluster, options).unwrap();
    // Only a client that has used its token gets a spare.
    client.balance(alice).await.unwrap();

    let mut all: Vec<Handle> = Vec::new();
    // Says whether any of these payments was acknowledged by the time that the last was sent.
    let mut pay = async |count| {
        let first = all.len();
        for _ in 0..count {
            all.push(client.submit(payment(alice, bob, 1), Tier::Instant, true));
            sleep(Duration::from_millis(1)).await;
        }
        all[first..].iter().any(|it| it.acknowledged().now_or_never().is_some_and(|it| it.is_ok()))
    };
    let overtake = async || {
        for _ in 0..128 {
            client.ping(0).await.unwrap();
        }
        main.send_replace(Path::Stalled);
        let is_acknowledged = pay(10).await;
        main.send_replace(Path::Open);
        is_acknowledged
    };
    until(overtake, |&is_acknowledged| is_acknowledged).await;

    // The relay takes no new connection, so what follows gets through on the main one or never.
    for path in [Path::Stalled, Path::Cut] {
        spare.send_replace(path);
        pay(200).await;
        client.ping(0).await.unwrap();
    }
    for handle in &all {
        assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Completed);
    }
    assert_eq!(dev.finals([alice, bob]).await, [FUNDS - all.len() as u64, all.len() as u64]);
}
