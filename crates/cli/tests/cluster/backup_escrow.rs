//! Payments whose payees are opened or closed between two shards' cuts (bug 433).

use std::{sync::Arc, time::Duration};

use tempfile::TempDir;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::Mutex,
    time::sleep,
};
use tollgate_backup::Backup;
use tollgate_client::{Client, Options, Outcome};
use tollgate_ledger::{Reason, ShardId, Status, Tier, WalletId};
use tollgate_wire::{Cluster, Fault, Node, Refusal, Request};

use crate::{
    backup::replace,
    harness::{Dev, PATIENCE, payment, until},
};

/// Cuts a shard off from that of the payees.
const CUT_OFF: Fault = Fault::CutOff(Node { shard: 1, seat: 0 });

async fn inject(dev: &Dev, shard: ShardId, fault: Fault) {
    dev.client.ask_node(Node { shard, seat: 0 }, Request::Fault(fault)).await.unwrap();
}

/// Passes each request on to `port` after a delay, and once `gate` is free.
async fn relay(port: u16, gate: Arc<Mutex<()>>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own_port = listener.local_addr().unwrap().port();
    let pass_on = move |near: TcpStream, gate: Arc<Mutex<()>>| async move {
        let (mut requests, mut back) = near.into_split();
        let (mut replies, mut on) = TcpStream::connect(("127.0.0.1", port)).await?.into_split();
        tokio::spawn(async move { io::copy(&mut replies, &mut back).await });
        let mut bytes = Vec::new();
        while requests.read_buf(&mut bytes).await? > 0 {
            sleep(Duration::from_millis(100)).await;
            drop(gate.lock().await);
            on.write_all(&bytes).await?;
            bytes.clear();
        }
        io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(pass_on(near, gate.clone()));
        }
    });
    own_port
}

/// Replaces a cluster with one that is restored from the backup in `kept`, and has recovered its events.
async fn recover(dev: Dev, kept: &TempDir) -> Dev {
    let events = kept.path().join("events");
    dev.run(&format!("export {}", events.display())).await.says(0, "");
    let dev = replace(dev, &kept.path().join("backup")).await;
    let ran = dev.run(&format!("recover {}", events.display())).await;
    // On a busy machine, a payment that is stuck on shard 2 may have come after that shard's cut.
    let is_stuck = ran.stdout.contains("stopped   shard 2 at");
    ran.says(if is_stuck { 3 } else { 0 }, "0 refused");
    dev
}

/// Shard 0 pays the wallet that `prepare` gives after shard 1's cut, and before its own.
async fn ends_alike_after_a_restore(
    prepare: impl AsyncFn(&Dev, WalletId) -> WalletId,
    end: Status,
) {
    let dev = Dev::start(3, 1).await;
    let (paid, kept) = back_up_around(&dev, prepare, &[0]).await;
    assert_eq!(paid.status, end);

    let dev = recover(dev, &kept).await;
    let resent = dev.client.submit(paid.transfer, Tier::Safe, false);
    assert_eq!(resent.acknowledged().await.unwrap().status, end);
    dev.assert_balanced().await;
}

/// Takes backups, with such a payment in each checkpoint, until one has escrow for shard 1 from each
/// of `payers`. Gives the payment of its checkpoint.
async fn back_up_around(
    dev: &Dev,
    prepare: impl AsyncFn(&Dev, WalletId) -> WalletId,
    payers: &[usize],
) -> (Outcome, TempDir) {
    let gate = Arc::new(Mutex::new(()));
    let alice = dev.wallet(0, 1_000).await;
    let mut cluster = Cluster::clone(&dev.client.cluster());
    for shard in [0, 2] {
        let port = &mut cluster.shards[shard].seats[0].port;
        *port = relay(*port, gate.clone()).await;
    }
    let far = Client::new(cluster, Options::default()).unwrap().with_deadline(PATIENCE);

    let stage = async || {
        let (kept, mut opened, mut paid) = (TempDir::new().unwrap(), dev.wallet(1, 0).await, None);
        let dir = kept.path().join("backup");
        let is_taken = std::cell::Cell::new(false);
        let take = async {
            let (_, checkpoint) = Backup::take(&far, &dir).await.unwrap();
            is_taken.set(true);
            checkpoint
        };
        let pay = async {
            let mut met = Vec::new();
            while !is_taken.get() {
                sleep(Duration::from_millis(5)).await;
                let _closed = gate.lock().await;
                let leaders = dev.client.leaders().await.unwrap();
                if leaders[0].checkpoint < leaders[1].checkpoint
                    && !met.contains(&leaders[1].checkpoint)
                {
                    met.push(leaders[1].checkpoint);
                    paid = Some(dev.pay(alice, prepare(dev, opened).await, 5, Tier::Safe).await.0);
                    opened = dev.wallet(1, 0).await;
                }
            }
        };
        let checkpoint = tokio::join!(take, pay).0;
        assert!(checkpoint.is_balanced());
        // On a busy machine a payment may have come after its shard's cut.
        let has_escrow = |&payer: &usize| {
            let sent = &checkpoint.cuts[payer].channels[1];
            sent.settled + sent.outbox.len() as u64 > checkpoint.cuts[1].channels[payer].received
        };
        paid.zip(Some(kept)).filter(|_| payers.iter().all(has_escrow))
    };
    until(stage, Option::is_some).await.unwrap()
}

#[tokio::test]
async fn a_payment_to_a_wallet_that_is_opened_between_two_cuts_stays_completed() {
    ends_alike_after_a_restore(async |dev, _| dev.wallet(1, 0).await, Status::Completed).await;
}

#[tokio::test]
async fn and_one_to_a_wallet_that_is_closed_between_them_stays_refunded() {
    let close = async |dev: &Dev, wallet| dev.client.close(wallet).await.map(|()| wallet).unwrap();
    ends_alike_after_a_restore(close, Status::Refunded(Reason::PayeeClosed)).await;
}

async fn use_and_close(dev: &Dev, wallet: WalletId) -> WalletId {
    let bank = dev.wallet(1, 1).await;
    dev.pay(bank, wallet, 1, Tier::Safe).await;
    dev.pay(wallet, bank, 1, Tier::Safe).await;
    dev.client.close(wallet).await.map(|()| wallet).unwrap()
}

#[tokio::test]
async fn also_if_that_wallet_was_used_between_them() {
    ends_alike_after_a_restore(use_and_close, Status::Refunded(Reason::PayeeClosed)).await;
}

#[tokio::test]
async fn a_payment_stays_completed_beside_one_that_is_stuck() {
    let strand_and_open = async |dev: &Dev, _| {
        let (payer, payee) = (dev.wallet(2, 5).await, dev.unopened(1));
        inject(dev, 2, CUT_OFF).await;
        dev.pay(payer, payee, 5, Tier::Fast).await;
        dev.run(&format!("wallet open {payee}")).await.says(0, "");
        payee
    };
    ends_alike_after_a_restore(strand_and_open, Status::Completed).await;
}

#[tokio::test]
async fn a_payment_that_came_back_before_its_payee_was_opened_is_not_paid_by_a_restore() {
    let returned = std::cell::Cell::new(None);
    let pay_and_open = async |dev: &Dev, _| {
        let (payer, payee) = (dev.wallet(2, 5).await, dev.unopened(1));
        returned.set(Some(dev.pay(payer, payee, 5, Tier::Safe).await.0.transfer));
        dev.run(&format!("wallet open {payee}")).await.says(0, "");
        payee
    };
    let dev = Dev::start(3, 1).await;
    let (paid, kept) = back_up_around(&dev, pay_and_open, &[0, 2]).await;
    let dev = recover(dev, &kept).await;
    let outcome = dev.client.lookup(returned.take().unwrap().id, None, Tier::Safe).await;
    assert_eq!(outcome.unwrap().status, Status::Refunded(Reason::UnknownPayee));

    let payee = paid.transfer.payee().unwrap();
    let outcome = dev.client.lookup(paid.transfer.id, None, Tier::Safe).await;
    assert_eq!(outcome.unwrap().status, Status::Completed);
    // Nor does its leader count the money that has gone back.
    let overdraft = payment(payee, dev.wallet(1, 0).await, 6);
    let refused = dev.client.submit(overdraft, Tier::Instant, false).acknowledged().await;
    assert_eq!(
        refused.unwrap_err().refusal(),
        Some(&Refusal::Recovering(Reason::InsufficientFunds))
    );
    dev.assert_balanced().await;
}
