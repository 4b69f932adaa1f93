//! A start has little to replay, and replays it in short polls.
//!
//! No clock is read. A replay is judged by the transfers and the wallets that it applies.

use std::time::{Duration, Instant};

use tollgate_consensus::{Disk, Position, Record, Recovered};
use tollgate_ledger::{Amount, Books, Kind, MemoryArchive, Tier, Transfer, TransferId, WalletId};
use tollgate_replica::{Boot, Output, Replica, Snapshot};
use tollgate_wire::{BATCH_MAX, Call, Cluster, Node, Placement, Request, Settings, Shard};

/// Several times the log that these tests write, so that its bytes never make a snapshot due.
const SNAPSHOT_BYTES: u64 = 4 << 20;
const WALLETS: u64 = 50_000;
const TRANSFERS: u64 = 40_000;
/// Two full entries of the smallest transfers.
const POLL_TRANSFERS_MAX: u64 = 1_024;

/// The only replica of a cluster, and its disk.
struct Machine {
    replica: Replica<MemoryArchive>,
    now: Instant,
    records: Vec<Record>,
    snapshot: Snapshot,
}

impl Machine {
    fn start(records: Vec<Record>, snapshot: Snapshot, archive: MemoryArchive) -> Self {
        let cluster = Cluster {
            id: "ours".into(),
            revision: 1,
            dev: true,
            root_token_hash: None,
            restored_from: None,
            first_version: None,
            doublings: 0,
            machine_versions: Default::default(),
            settings: Settings { snapshot_bytes: SNAPSHOT_BYTES, ..Settings::default() },
            machines: Vec::new(),
            shards: vec![Shard::new(vec![Placement::first("m", 1)])],
        };
        let Snapshot { position, books } = snapshot.clone();
        let mut recovered = Recovered::new(Disk::Founding, position);
        records.iter().for_each(|record| recovered.replay(record.clone()));
        let (node, now) = (Node { shard: 0, seat: 0 }, Instant::now());
        let boot = Boot {
            cluster: cluster.into(),
            node,
            books,
            snapshot: position,
            recovered,
            entropy: [0; 32],
        };
        Self { replica: Replica::new(boot, archive, now), now, records, snapshot }
    }

    /// It has just opened all its wallets at once, and then funded most of them in large bursts.
    fn after_a_burst() -> Self {
        let empty = Snapshot { position: Position::default(), books: Books::new(0, 1) };
        let mut machine = Self::start(Vec::new(), empty, MemoryArchive::default());
        machine.run_until(Replica::is_leader);
        let wallets: Vec<_> = (1..=WALLETS).filter_map(WalletId::new).collect();
        wallets.chunks(BATCH_MAX).for_each(|some| machine.send(Request::Open(some.to_vec())));
        machine.run_until(|replica| replica.books().wallet_count() == WALLETS);
        for burst in wallets[..TRANSFERS as usize].chunks(5_000) {
            let end = machine.replica.books().last_event() + burst.len() as u64;
            burst.iter().for_each(|&wallet| machine.send(fund(wallet)));
            machine.run_until(|replica| replica.books().last_event() == end);
        }
        machine
    }

    fn restart(self) -> Self {
        Self::start(self.records, self.snapshot, self.replica.archive().clone())
    }

    fn send(&mut self, request: Request) {
        self.replica.handle_call(self.now, 1, Call::Request(0, request));
    }

    /// Returns how many responses it gave.
    fn poll(&mut self) -> usize {
        self.now += Duration::from_millis(1);
        let mut out = Output::default();
        self.replica.poll(self.now, 0, &mut out);
        for write in out.writes {
            self.records.extend(write.records);
            self.replica.handle_synced(write.number);
        }
        if let Some(snapshot) = out.snapshot {
            self.replica.handle_snapshot_saved(self.now, snapshot.position);
            self.snapshot = snapshot;
        }
        out.clients.len()
    }

    fn run_until(&mut self, is_done: impl Fn(&Replica<MemoryArchive>) -> bool) {
        for _ in 0..10_000 {
            if is_done(&self.replica) {
                return;
            }
            self.poll();
        }
        panic!("it never happened");
    }

    fn transfers_and_wallets(&self) -> (u64, u64) {
        // Each transfer issues one unit.
        let books = self.replica.books();
        (
            Books::new(0, 1).issuable(Default::default()).0 - books.issuable(Default::default()).0,
            books.wallet_count(),
        )
    }
}

fn fund(wallet: WalletId) -> Request {
    let id = TransferId { wallet, key: "funding".parse().unwrap() };
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    Request::Submit { transfer, tier: Tier::Safe, handling: false.into(), after: Vec::new() }
}

#[test]
fn a_burst_of_small_ops_is_soon_in_a_snapshot() {
    let mut machine = Machine::after_a_burst();
    (0..11_000).for_each(|_| _ = machine.poll());
    assert_eq!(machine.restart().transfers_and_wallets(), (TRANSFERS, WALLETS));
}

#[test]
fn a_replay_takes_short_polls_and_answers_between_them() {
    let mut machine = Machine::after_a_burst().restart();
    assert_eq!(machine.transfers_and_wallets(), (0, 0));
    for _ in 0..1_000 {
        let before = machine.transfers_and_wallets();
        machine.send(Request::Status);
        assert_eq!(machine.poll(), 1);
        let after = machine.transfers_and_wallets();
        let (transfers, wallets) = (after.0 - before.0, after.1 - before.1);
        assert!(transfers <= POLL_TRANSFERS_MAX, "one poll replayed {transfers} transfers");
        assert!(wallets <= BATCH_MAX as u64, "one poll opened {wallets} wallets");
    }
    assert_eq!(machine.transfers_and_wallets(), (TRANSFERS, WALLETS));
    assert!(machine.replica.is_leader());
}
