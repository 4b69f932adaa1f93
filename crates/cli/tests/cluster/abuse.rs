//! Clients that send garbage, flood, stall or vanish. The replica must live, stay small, and go on
//! giving everyone else right answers.

use std::{fs, time::Duration};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{task::JoinSet, time::timeout};
use tollgate_ledger::{Status, Tier};
use tollgate_wire::{BATCH_MAX, Call, Node, Refusal, Request, frame::CALL_BYTES_MAX};

use crate::harness::{Dev, Load, Raw, patiently, payment, peak_bytes, until};

/// What a replica may take, whatever its clients do.
const MEMORY_BYTES_MAX: u64 = 256 << 20;

/// One replica's process, and that it stays the same one.
struct Watched {
    node: Node,
    pid: u32,
}

impl Watched {
    async fn leader(dev: &Dev) -> Self {
        let node = dev.leader(0).await.unwrap();
        Self { node, pid: dev.pid_of(node).unwrap() }
    }

    fn descriptors(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.pid)).unwrap().count()
    }

    fn assert_alive_and_small(&self, dev: &Dev) {
        assert_eq!(dev.pid_of(self.node), Some(self.pid), "it has crashed");
        let peak_bytes = peak_bytes(self.pid);
        println!("replica {} peaked at {} MiB", self.node, peak_bytes >> 20);
        assert!(peak_bytes < MEMORY_BYTES_MAX);
    }
}

fn call(request: Request) -> Vec<u8> {
    Raw::call(Call::Request(1, request))
}

#[tokio::test]
async fn garbage_and_oversized_frames_end_only_their_own_connections() {
    let dev = Dev::start(1, 3).await;
    let (watched, load) = (Watched::leader(&dev).await, Load::start(&dev.client).await);
    let too_long = (CALL_BYTES_MAX as u32 + 1).to_le_bytes();
    // A request to open 2^62 wallets, on the first stream, in a few bytes.
    let boast = Raw::frame(&(0u8, 1u8, 0u8, 1u8, 2u8, 1u64 << 62));
    for garbage in [&too_long[..], &[255; 4], &[0; 4], &boast, b"GET / HTTP/1.1\r\n\r\n"] {
        let stranger = Raw::to_replica(dev.cluster(), watched.node, None).await.unwrap();
        for mut raw in [stranger, Raw::client(dev.cluster(), watched.node, None).await] {
            raw.write(garbage).await.unwrap();
            raw.last_words().await;
        }
    }
    let mut raw = Raw::client(dev.cluster(), watched.node, None).await;
    let batch = Request::Open(vec![dev.unopened(0); BATCH_MAX + 1]);
    assert!(matches!(raw.ask(batch).await, Err(Refusal::Invalid(_))));

    load.advance(50).await;
    load.finish().await;
    watched.assert_alive_and_small(&dev);
    let log = fs::read_to_string(dev.process(watched.node).log()).unwrap();
    assert!(log.contains("a frame of 262145 bytes is too large"), "{log}");
}

#[tokio::test]
async fn mangled_requests_crash_nothing() {
    let dev = Dev::start(2, 1).await;
    let (alice, bob) = (dev.wallet(0, 1_000).await, dev.wallet(1, 0).await);
    let (watched, transfer) = (Watched::leader(&dev).await, payment(alice, bob, 1));
    let requests = [
        Request::Lookup { id: transfer.id.clone(), ticket: None, wait: Tier::Instant },
        Request::Submit { transfer, tier: Tier::Instant, handling: true.into(), after: Vec::new() },
        Request::Balances(vec![alice; 3]),
        Request::History { wallet: alice, from: Some(2), limit: 9 },
        Request::Feed { after: Some(Default::default()), wallet: Some(alice), limit: u16::MAX },
        Request::Pages { checkpoint: 1, from: 1 },
    ];
    let mut random = StdRng::seed_from_u64(1);
    for request in requests.iter().cycle().take(1_200) {
        let mut frame = call(request.clone());
        // Past the length, the stream and the kind of request, so that it cannot become a fault.
        for _ in 0..random.random_range(1..=2) {
            let index = random.random_range(9..frame.len());
            frame[index] = random.random::<u8>() >> random.random_range(0..8);
        }
        let mut raw = Raw::client(dev.cluster(), watched.node, None).await;
        raw.write(&[frame, call(Request::Ping)].concat()).await.unwrap();
        raw.response().await;
    }
    until(async || dev.client.audit().await, |audit| audit.balanced).await;
    watched.assert_alive_and_small(&dev);
}

#[tokio::test]
async fn clients_that_flood_and_never_read_are_shed() {
    let dev = Dev::start(1, 3).await;
    let (watched, load) = (Watched::leader(&dev).await, Load::start(&dev.client).await);
    let (alice, bob) = (dev.wallet(0, 1 << 40).await, dev.wallet(0, 0).await);
    let busy: Vec<_> = (0..1_000).map(|_| dev.pay(bob, alice, 1, Tier::Safe)).collect();
    join_all(busy).await;
    let floods = [
        Request::Describe,
        Request::History { wallet: bob, from: None, limit: 1_000 },
        Request::Feed { after: Some(Default::default()), wallet: None, limit: u16::MAX },
        Request::Balances(vec![alice; BATCH_MAX]),
    ];
    let mut flooders = JoinSet::new();
    for request in floods.iter().cycle().take(32) {
        let mut raw = Raw::client(dev.cluster(), watched.node, None).await;
        let frame = call(request.clone());
        let burst = frame.repeat((64 << 10) / frame.len());
        // It ends when the replica hangs up, or has stopped taking what it sends.
        let stall = Duration::from_secs(2);
        flooders.spawn(async move {
            while let Ok(Ok(())) = timeout(stall, raw.write(&burst)).await {}
            raw
        });
    }
    let _stalled = patiently(flooders.join_all()).await;
    load.advance(100).await;
    load.finish().await;
    watched.assert_alive_and_small(&dev);
}

#[tokio::test]
async fn stalled_and_vanished_clients_leave_nothing_behind() {
    let dev = Dev::start(1, 3).await;
    let (alice, bob) = (dev.wallet(0, 1_000).await, dev.wallet(0, 0).await);
    let watched = Watched::leader(&dev).await;
    let before = watched.descriptors();

    // Each holds a place, or nearly a whole frame, and says no more.
    let unfinished =
        [&(CALL_BYTES_MAX as u32).to_le_bytes()[..], &[1; CALL_BYTES_MAX - 1]].concat();
    let (mut strangers, mut hoarders) = (Vec::new(), Vec::new());
    tollgate_local::raise_open_files_limit();
    for _ in 0..MEMORY_BYTES_MAX as usize / CALL_BYTES_MAX {
        let mut hoarder = Raw::client(dev.cluster(), watched.node, None).await;
        hoarder.write(&unfinished).await.ok();
        hoarders.push(hoarder);
    }
    for _ in 0..400 {
        strangers.push(Raw::to_replica(dev.cluster(), watched.node, None).await.unwrap());
    }
    let follower = Node { seat: (watched.node.seat + 1) % 3, ..watched.node };
    dev.restart(follower).await;
    dev.caught_up(follower).await;

    // These are gone before their answers, and their payments happen all the same, once.
    let payments: Vec<_> = (0..50).map(|_| payment(alice, bob, 1)).collect();
    for transfer in payments.iter().cloned() {
        let submit = Request::Submit {
            transfer,
            tier: Tier::Safe,
            handling: false.into(),
            after: Vec::new(),
        };
        let mut raw = Raw::client(dev.cluster(), watched.node, None).await;
        raw.write(&call(submit)).await.unwrap();
    }
    for transfer in payments {
        let resent = dev.client.submit(transfer, Tier::Safe, false).settled().await;
        assert_eq!(resent.unwrap().status, Status::Completed);
    }
    assert_eq!(dev.finals([alice, bob]).await, [950, 50]);

    join_all(strangers.into_iter().map(Raw::last_words)).await;
    drop(hoarders);
    until(async || watched.descriptors(), |&open| open < before + 10).await;
    watched.assert_alive_and_small(&dev);
}
