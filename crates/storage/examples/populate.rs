//! Replaces the data of a stopped dev cluster of shared servers with very many funded wallets. It takes
//! seconds, where funding them through the cluster would take half an hour. Their history is forgotten.
//!
//! Usage: `cargo run --release -p tollgate-storage --example populate DEV_FOLDER WALLETS`

use std::{fs, path::PathBuf, thread};

use tollgate_consensus::Position;
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, Event, Kind, Mark, Op, ShardId, ShardMap, Transfer,
    TransferId, WalletId,
};
use tollgate_storage::{Error, found_from, mark_path};
use tollgate_wire::{Cluster, Node, ServerId};
use xxhash_rust::xxh3::xxh3_64;

/// Where `tollgate bench` begins to count, and what it wants each wallet to have.
const FIRST_WALLET: u64 = 1_000_000_000;
const FUNDS: u64 = 10_000_000_000;

/// Keeps only the last event.
#[derive(Default)]
struct Forgetful(u64, Option<Event>);

impl Archive for Forgetful {
    fn append(&mut self, event: Event) {
        *self = Self(self.0 + 1, Some(event));
    }

    fn last(&self) -> u64 {
        self.0
    }

    fn find(&self, _: Mark, _: &TransferId) -> Option<u64> {
        None
    }

    fn skip_to(&mut self, _: u64) {}

    fn read(&self, _: u64, _: usize) -> Vec<Event> {
        Vec::new()
    }
}

fn funded(shard: ShardId, shards: u16, wallets: u64) -> (Books, Option<Result<Event, Error>>) {
    let (mut books, mut archive) = (Books::new(shard, shards), Forgetful::default());
    let mut apply = |op, at_ms| books.apply(&op, at_ms, &mut archive).unwrap();
    apply(Op::Begin(1, [shard as u8; 32], 1), 1);
    let ids = (FIRST_WALLET..FIRST_WALLET + wallets).filter_map(WalletId::new);
    let mut ids = Vec::from_iter(ids.filter(|&id| ShardMap::first(shards).shard_of(id) == shard));
    // Neither balances nor last events may follow the wallets' numbers, or they would pack too well.
    let dice = |id: &WalletId| xxh3_64(&id.get().to_le_bytes());
    ids.sort_by_cached_key(dice);
    for group in ids.chunks(64) {
        apply(Op::Open(group.to_vec()), 1);
        for &wallet in group {
            let id = TransferId { wallet, key: "funding".parse().unwrap() };
            let amount = Amount(FUNDS + dice(&wallet) % 100_000_000);
            apply(Op::Post(Transfer::new(id, Kind::Issue, amount), Acceptance::Durable), 1);
        }
    }
    apply(Op::Forget(1), 1);
    apply(Op::Begin(2, [0; 32], 2), 3);
    apply(Op::Forget(2), 3);
    books.forget_terms();
    (books, archive.1.map(Ok))
}

fn main() {
    let dir = PathBuf::from(std::env::args().nth(1).expect("DEV_FOLDER"));
    let wallets = std::env::args().nth(2).and_then(|it| it.parse().ok()).expect("WALLETS");
    let cluster: &Cluster = &fs::read_to_string(dir.join("cluster.toml")).unwrap().parse().unwrap();
    assert!(cluster.dev, "this would erase a real cluster");
    let position = Position { term: 1 << 32, index: 1, nonce: 0 };
    let source = |node: Node| Ok(funded(node.shard, cluster.shard_count(), wallets));
    thread::scope(|scope| {
        for name in cluster.machines.iter().map(|machine| &machine.name) {
            let (folder, server) = (dir.join("server").join(name), ServerId::Machine(name.clone()));
            fs::remove_dir_all(&folder).unwrap();
            fs::remove_file(mark_path(cluster, &server).unwrap()).ok();
            scope.spawn(move || found_from(&folder, cluster, &server, position, source).unwrap());
        }
    });
}
