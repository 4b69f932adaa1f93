//! Backups over a link that is slow but steady, as in bug 375.

use std::{
    path::Path,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::OnceCell,
    time::sleep,
};
use tollgate_backup::Backup;
use tollgate_client::{Client, Options};
use tollgate_ledger::{Tier, WalletId};
use tollgate_wire::{Cluster, Node};

use crate::harness::{Dev, files_in, payment};

const STEP_BYTES: usize = 1 << 10;
/// So much of the first piece of books takes 13 s, for which a leader would not keep them by itself.
const SLOW_BYTES: usize = 130 * STEP_BYTES;

static DOWNLOADED: AtomicUsize = AtomicUsize::new(0);

async fn relay(client: TcpStream, port: u16) -> io::Result<()> {
    let (mut from_client, mut to_client) = client.into_split();
    let (mut from_replica, mut to_replica) =
        TcpStream::connect(("127.0.0.1", port)).await?.into_split();
    tokio::spawn(async move { io::copy(&mut from_client, &mut to_replica).await });
    // A real link acknowledges steadily. A full socket here would not, and the server would hang up.
    let (mut link, mut entrance) = io::duplex(1 << 20);
    tokio::spawn(async move { io::copy(&mut from_replica, &mut entrance).await });
    let mut bytes = [0; STEP_BYTES];
    while let count @ 1.. = link.read(&mut bytes).await? {
        if DOWNLOADED.fetch_add(count, Relaxed) < SLOW_BYTES && count == STEP_BYTES {
            sleep(Duration::from_millis(100)).await;
        }
        to_client.write_all(&bytes[..count]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_backup_over_a_slow_link_fetches_nothing_twice() {
    let dev = Dev::start(1, 1).await;
    dev.client.open((0..40_000).filter_map(|_| WalletId::new(rand::random()))).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut cluster = Cluster::clone(&dev.client.cluster());
    let port = std::mem::replace(
        &mut cluster.shards[0].seats[0].port,
        listener.local_addr().unwrap().port(),
    );
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, port));
        }
    });

    let (client, dir) =
        (Client::new(cluster, Options::default()).unwrap(), dev.folder().path().join("backup"));
    let (_, checkpoint) = Backup::take(&client, &dir).await.unwrap();
    assert!(checkpoint.is_balanced());
    let stored: u64 = files_in(&dir).iter().map(|it| it.metadata().unwrap().len()).sum();
    let downloaded = DOWNLOADED.load(Relaxed);
    assert!(downloaded < stored as usize + (20 << 10), "{downloaded} bytes for {stored}");
}

async fn poll_until_books_are_begun(mut backup: impl Future + Unpin, dir: &Path) {
    while !dir.join("shard-0.books").exists() {
        assert!(futures::FutureExt::now_or_never(&mut backup).is_none());
        sleep(Duration::from_millis(5)).await;
    }
}

/// Bug 400. The backup is not polled for longer than the retention, as on a slow disk, but its reminders run.
#[tokio::test]
async fn a_backup_may_take_longer_than_the_retention() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(0.001)).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let dir = dev.folder().path().join("backup");
    let mut backup = Box::pin(Backup::take(&dev.client, &dir));
    poll_until_books_are_begun(&mut backup, &dir).await;
    let last_event = dev.client.feed(0, None, None).await.unwrap().cursor.event;
    for _ in 0..70 {
        dev.client.submit(payment(alice, bob, 1), Tier::Fast, false);
        sleep(Duration::from_millis(100)).await;
    }
    let (_, checkpoint) = backup.await.unwrap();
    assert!(checkpoint.cuts[0].last_event <= last_event, "it had to begin again");
    assert!(checkpoint.is_balanced());
}

#[tokio::test]
async fn a_backup_that_fails_lets_the_horizon_go() {
    let dev = Dev::start_with(1, 1, |config| config.settings.retention_hours = Some(0.001)).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let dir = dev.folder().path().join("backup");
    let mut backup = Box::pin(Backup::take(&dev.client, &dir));
    poll_until_books_are_begun(&mut backup, &dir).await;
    std::fs::create_dir(dir.join("shard-0.events")).unwrap();
    backup.await.unwrap_err();
    dev.pay_until_forgotten((alice, bob), alice).await;
}

/// The backup's request reaches the payer's shard only once a payroll has been paid there.
#[tokio::test]
async fn a_backup_has_the_run_of_each_row_that_it_has() {
    let dev = Dev::start_with(2, 1, |it| it.settings.checkpoint_interval_ms = 3_600_000).await;
    let (payer, payee) = (dev.wallet(1, 100).await, dev.wallet(1, 0).await);
    let (kept, listener) =
        (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (file, dir) = (kept.path().join("jan.csv"), kept.path().join("backup"));
    std::fs::write(&file, format!("to,amount\n{payee},10\n")).unwrap();
    let pay = format!("transfer --csv {} --from {payer} --key jan", file.display());
    dev.part_first_two_shards().await;
    let mut cluster = Cluster::clone(&dev.client.cluster());
    let port = &mut cluster.shards[1].seats[0].port;
    let port = std::mem::replace(port, listener.local_addr().unwrap().port());

    let owners_cut = async || dev.status(Node { shard: 0, seat: 0 }).await.unwrap().checkpoint;
    let (before, paid) = (owners_cut().await, OnceCell::new());
    let relay = async |client: TcpStream| {
        let (mut from_client, mut to_client) = client.into_split();
        let (mut from_replica, mut to_replica) =
            TcpStream::connect(("127.0.0.1", port)).await?.into_split();
        tokio::spawn(async move { io::copy(&mut from_replica, &mut to_client).await });
        let mut bytes = vec![0; 1 << 16];
        while let count @ 1.. = from_client.read(&mut bytes).await? {
            sleep(Duration::from_millis(100)).await;
            if owners_cut().await > before {
                paid.get_or_init(async || _ = dev.run(&pay).await.says(0, "paid now")).await;
            }
            to_replica.write_all(&bytes[..count]).await?;
        }
        io::Result::Ok(())
    };
    let callers = stream::repeat(()).then(async |()| listener.accept().await.unwrap().0);
    let client = Client::new(cluster, Options::default()).unwrap();
    tokio::select! {
        taken = Backup::take(&client, &dir) => drop(taken.unwrap()),
        () = callers.for_each_concurrent(None, async |it| _ = relay(it).await) => unreachable!(),
    }
    assert!(paid.initialized());

    let dev = crate::backup::replace(dev, &dir).await;
    dev.run("set --reset recovering").await.says(0, "");
    dev.run(&format!("{pay}uary")).await;
    assert_eq!(dev.finals([payer, payee]).await, [90, 10], "it was paid twice");
}
