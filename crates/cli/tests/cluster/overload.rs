//! A host with too few cores for its processes.

use std::time::{Duration, Instant};

use tokio::{io::AsyncReadExt, net::TcpListener, sync::mpsc, time::sleep};
use tollgate_ledger::Tier;
use tollgate_wire::{
    Node, ServerId,
    frame::{self, Hello},
};

use crate::harness::{Dev, PATIENCE, patiently};

/// Listens in place of a dead replica, and tells which servers dial it.
async fn callers_of(dev: &Dev, dead: Node) -> mpsc::UnboundedReceiver<ServerId> {
    let listener = TcpListener::bind(dev.cluster().address(dead).unwrap()).await.unwrap();
    let (sender, callers) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let sender = sender.clone();
            tokio::spawn(async move {
                let mut bytes = Vec::new();
                while socket.read_buf(&mut bytes).await.is_ok_and(|count| count > 0) {
                    if let Ok(Some(Hello { from, .. })) = frame::decode(&mut &bytes[..], 1 << 20) {
                        return from.into_iter().for_each(|from| _ = sender.send(from.id));
                    }
                }
            });
        }
    });
    callers
}

/// A follower dials another shard only to pass on its leader's search for a route.
#[tokio::test]
async fn a_starved_process_passes_on_no_flood_until_it_has_recovered() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 1).await, dev.wallet(1, 0).await);
    let leader = dev.leader(0).await.unwrap();
    let [starved, healthy] = [1, 2].map(|step| Node { seat: (leader.seat + step) % 3, ..leader });
    for seat in 0..3 {
        dev.kill(Node { shard: 1, seat }).await;
    }
    let _in_escrow = dev.pay(alice, bob, 1, Tier::Fast).await;
    dev.caught_up(starved).await;

    // Lets it run for a tenth of the time. Says no if this test has stalled, and let it recover.
    let starve = async || {
        sleep(Duration::from_millis(250)).await;
        let resumed = Instant::now();
        dev.resume(starved).await;
        sleep(Duration::from_millis(30)).await;
        dev.pause(starved).await;
        resumed.elapsed() < Duration::from_millis(300)
    };
    let mut is_starved = true;
    for _ in 0..4 {
        is_starved &= starve().await;
    }
    let mut callers = callers_of(&dev, Node { shard: 1, seat: 0 }).await;
    let (began, mut floods) = (Instant::now(), 0);
    while floods < 3 {
        assert!(began.elapsed() < PATIENCE, "the leader looks for no route");
        is_starved &= starve().await;
        while let Ok(caller) = callers.try_recv() {
            floods += usize::from(caller == ServerId::Replica(healthy));
            assert!(!is_starved || caller != ServerId::Replica(starved), "it passed on a flood");
        }
    }
    dev.resume(starved).await;
    patiently(async { while callers.recv().await != Some(ServerId::Replica(starved)) {} }).await;
}
