//! A busy client's trunk, between the real client and a real server with two loops.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use tempfile::TempDir;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
    time::sleep,
};
use tollgate_client::{Client, Handle, Options};
use tollgate_ledger::{Status, Tier};
use tollgate_wire::{
    frame::{self, Hello},
    spare::Purpose,
};

use crate::{
    harness::{Dev, PATIENCE, patiently, payment, until},
    loops::with_two_loops,
    spare::{Path, carry},
};

/// Passes main connections and trunks on to `port`, each by its path, and drops spares. It counts the trunks.
async fn relay(
    listener: TcpListener,
    port: u16,
    [mains, trunks]: [watch::Receiver<Path>; 2],
    count: Arc<AtomicU32>,
) -> io::Result<()> {
    let mut connections = JoinSet::new();
    loop {
        let ((mut near, _), mut first) = (listener.accept().await?, Vec::new());
        let mut hello = None;
        while hello.is_none() && near.read_buf(&mut first).await.is_ok_and(|count| count > 0) {
            hello = frame::decode::<Hello>(&mut &first[..], usize::MAX).unwrap();
        }
        let path = match hello.and_then(|it| it.purpose) {
            Some(Purpose::Main(_)) => &mains,
            Some(Purpose::Trunk(_)) => {
                count.fetch_add(1, Relaxed);
                &trunks
            }
            Some(Purpose::Spare(_)) | None => continue,
        };
        let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
        [&near, &far].iter().try_for_each(|socket| socket.set_nodelay(true))?;
        far.write_all(&first).await?;
        let (near, far) = (near.into_split(), far.into_split());
        connections.spawn(carry(near.0, far.1, path.clone()));
        connections.spawn(carry(far.0, near.1, path.clone()));
    }
}

#[tokio::test]
async fn payments_on_two_loops_share_a_trunk_and_outlive_that() {
    const FUNDS: u64 = 1_000_000;
    let tools = TempDir::new().unwrap();
    let [binary, _] = with_two_loops(tools.path());
    let dev = Dev::start_with(2, 1, |it| (it.binary, it.machines) = (binary, Some(1))).await;
    let payers = [dev.wallet(0, FUNDS).await, dev.wallet(1, FUNDS).await];
    let payees = [dev.wallet(0, 0).await, dev.wallet(1, 0).await];
    let [mains, trunks] = [Path::Open; 2].map(watch::Sender::new);
    let (mut cluster, mut relays) = (dev.cluster().clone(), JoinSet::new());
    let dialled = Arc::<AtomicU32>::default();
    for shard in &mut cluster.shards {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port =
            std::mem::replace(&mut shard.seats[0].port, listener.local_addr().unwrap().port());
        relays.spawn(relay(
            listener,
            port,
            [mains.subscribe(), trunks.subscribe()],
            dialled.clone(),
        ));
    }
    let client =
        Client::new(cluster, Options { deadline: PATIENCE, ..Options::default() }).unwrap();

    let mut all: [Vec<Handle>; 2] = Default::default();
    // Says whether each shard had acknowledged one of these payments by the time that the last was sent.
    let mut pay = async |count| {
        let first = all[0].len();
        for _ in 0..count {
            for (shard, handles) in all.iter_mut().enumerate() {
                let transfer = payment(payers[shard], payees[shard], 1);
                handles.push(client.submit(transfer, Tier::Instant, true));
            }
            sleep(Duration::from_millis(1)).await;
        }
        let is_acknowledged =
            |it: &Handle| it.acknowledged().now_or_never().is_some_and(|it| it.is_ok());
        all.iter().all(|handles| handles[first..].iter().any(is_acknowledged))
    };
    let overtake = async || {
        for _ in 0..128 {
            try_join_all(payers.map(|it| client.balance(it))).await.unwrap();
        }
        mains.send_replace(Path::Stalled);
        let is_acknowledged = pay(10).await;
        mains.send_replace(Path::Open);
        is_acknowledged
    };
    until(overtake, |&is_acknowledged| is_acknowledged).await;
    assert_eq!(dialled.load(Relaxed), 1);

    for path in [Path::Stalled, Path::Cut] {
        trunks.send_replace(path);
        pay(200).await;
        for payer in payers {
            client.balance(payer).await.unwrap();
        }
    }
    for handle in all.iter().flatten() {
        assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Completed);
    }
    let paid = all[0].len() as u64;
    assert_eq!(
        (dev.finals(payers).await, dev.finals(payees).await),
        ([FUNDS - paid; 2], [paid; 2])
    );
}
