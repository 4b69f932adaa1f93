//! Times what the stored forms cost: a log entry from its encoding to its events, and whole books.
//!
//! Usage: `cargo run --release -p tollgate-ledger --example cost WALLETS`

use std::{hint::black_box, ops::Range, time::Instant};

use tollgate_ledger::{
    Acceptance, Amount, Archive, Batch, Binder, Books, Event, Kind, Mark, Op, PAGES, Transfer,
    TransferId, WalletId, encode,
};
use xxhash_rust::xxh3::xxh3_64;

const ENTRIES: u64 = 20_000;
const OPS_PER_ENTRY: u64 = 64;
/// How many entries lie between two snapshots.
const PERIOD_ENTRIES: u64 = 1_000;

/// Encodes each event and keeps none, so that no index is timed.
#[derive(Default)]
struct Sink {
    last: u64,
    bytes: Vec<u8>,
}

impl Archive for Sink {
    fn last(&self) -> u64 {
        self.last
    }

    fn append(&mut self, event: Event) {
        self.last += 1;
        self.bytes.clear();
        encode(&event, black_box(&mut self.bytes));
    }

    fn skip_to(&mut self, _first: u64) {}

    fn find(&self, _mark: Mark, _id: &TransferId) -> Option<u64> {
        None
    }

    fn read(&self, _from: u64, _limit: usize) -> Vec<Event> {
        Vec::new()
    }
}

fn commit((books, sink): &mut (Books, Sink), ops: Vec<Op>) {
    let Batch { at_ms, ops } = Batch::decode(&Batch { at_ms: 1 << 40, ops }.encode()).unwrap();
    books.anticipate_ops(ops.iter(), sink);
    ops.iter().for_each(|op| books.apply(op, at_ms, sink).unwrap());
}

fn post(wallet: WalletId, key: u64, kind: Kind, amount: u64) -> Op {
    let id = TransferId { wallet, key: uuid::Uuid::from_u128(key.into()).into() };
    Op::Post(Transfer::new(id, kind, Amount(amount)), Acceptance::Durable)
}

fn time<T>(name: &str, count: u64, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), black_box(work()));
    println!("{name}: {:.1} ns", start.elapsed().as_nanos() as f64 / count as f64);
    result
}

fn main() {
    let rows: u64 = std::env::args().nth(1).and_then(|it| it.parse().ok()).expect("WALLETS");
    let wallet = |row: u64, shard: u64| WalletId::new(2 + 2 * (row % rows) + shard).unwrap();
    let mut shards = [0, 1].map(|shard| (Books::new(shard, 2), Sink::default()));
    for (number, shard) in (0..).zip(&mut shards) {
        for id in (0..rows).map(|row| wallet(row, number)) {
            commit(shard, vec![Op::Open(vec![id]), post(id, 0, Kind::Issue, 1 << 32)]);
        }
    }
    // Three in ten cross to the other shard, and one in five goes to one of eight merchants.
    let payment = |key: u64| {
        let dice = xxh3_64(&key.to_le_bytes());
        let payee = if dice.is_multiple_of(5) { (dice >> 8) % 8 } else { dice >> 8 };
        let payer = wallet(payee + 1 + (dice >> 32) % (rows - 1), 0);
        post(payer, key, Kind::Payment(wallet(payee, (key % 10 < 3).into())), 1 + dice % 999)
    };
    let [ours, theirs] = &mut shards;
    let mut pay = |ours: &mut (Books, Sink), entries: Range<u64>| {
        for entry in entries {
            if entry % PERIOD_ENTRIES == 1 {
                ours.0.note_snapshot([entry; 3]);
            }
            commit(
                ours,
                (0..OPS_PER_ENTRY).map(|it| payment(entry * OPS_PER_ENTRY + it)).collect(),
            );
            let receipts = ours.0.channel(1).outbox.iter().map(|it| it.receipt.clone());
            commit(
                theirs,
                receipts.map(|receipt| Op::Credit { source: 0, term: 1, receipt }).collect(),
            );
            commit(ours, vec![Op::Settle(1, theirs.0.channel(0).report())]);
        }
    };
    time("a payment", ENTRIES * OPS_PER_ENTRY, || pay(ours, 1..ENTRIES + 1));
    ours.0.freeze_for_checkpoint().cut();
    pay(ours, ENTRIES + 1..ENTRIES + 1 + PERIOD_ENTRIES);
    let frozen = time("freezing the books", 1, || ours.0.freeze_for_checkpoint());
    let books = &ours.0;
    time("a checkpoint after one period", 1, || frozen.cut());
    let changed = time("its changed pages", 1, || books.changed_pages().unwrap_or_default());
    println!("those: {} bytes", changed.iter().map(Vec::len).sum::<usize>());
    time("letting the books go", 1, || drop(frozen));
    time("a wallet's part of a checkpoint", rows, || books.cut());
    let pages =
        time("of writing the pages", rows, || Vec::from_iter((0..PAGES).map(|it| books.page(it))));
    time("of reading them", rows, || {
        let mut binder = Binder::default();
        pages.iter().for_each(|page| binder.add(page).unwrap());
        binder.finish().unwrap()
    });
    println!("the pages: {} bytes", pages.iter().map(Vec::len).sum::<usize>());
}
