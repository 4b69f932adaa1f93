//! Times dated reads of three wallets on shard 0, after adding so many payments to their history.
//!
//! Usage: `cargo run --release -p tollgate-client --example statements URL PAYMENTS`. The wallets get about
//! a half, a fiftieth and a thousandth of the payments. It issues money, so give it a dev cluster of its own.

use std::{
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use tollgate_client::{Client, Options, new_key};
use tollgate_ledger::{Amount, Kind, Period, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_wire::{Cursor, FeedItem, Order, StatementQuery};

const PAYERS: std::ops::Range<u64> = 10..20_010;
const READS: usize = 200;

fn random(below: u64) -> u64 {
    RandomState::new().hash_one(0) % below
}

/// The time of one of the shard's events, drawn at random.
async fn random_time(client: &Client) -> u64 {
    let last = client.feed(0, None, None).await.unwrap().cursor.event;
    let after = Cursor { event: random(last), ..Cursor::default() };
    let feed = client.feed_up_to(0, Some(after), None, 1).await.unwrap();
    let FeedItem::Event(_, event) = &feed.items[0] else { panic!("{feed:?} has no event") };
    event.at_ms
}

async fn timed<T>(times: &mut Vec<Duration>, work: impl Future<Output = T>) -> T {
    let (start, result) = (Instant::now(), work.await);
    times.push(start.elapsed());
    result
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [_, url, payments] = &Vec::from_iter(std::env::args())[..] else {
        panic!("usage: statements URL PAYMENTS");
    };
    let client = Client::connect(url, Options::default()).await.unwrap();
    let client = &client.with_deadline(Duration::from_secs(600));
    let wallet = |row| WalletId::new(row * u64::from(client.shard_count())).unwrap();
    client.open((1..PAYERS.end).map(wallet)).await.unwrap();
    let payments = (0..payments.parse().unwrap()).map(|_: u64| {
        let payee = 1 + [500, 520, 521].binary_search(&(1 + random(1_000))).unwrap_or_else(|it| it);
        (PAYERS.start + random(PAYERS.end - PAYERS.start), Kind::Payment(wallet(payee as u64)), 1)
    });
    let transfers = PAYERS.map(|row| (row, Kind::Issue, 1 << 30)).chain(payments);
    let send = async |(row, kind, amount)| {
        let id = TransferId { wallet: wallet(row), key: new_key() };
        let handle = client.submit(Transfer::new(id, kind, Amount(amount)), Tier::Safe, false);
        // A refusal only makes the history shorter.
        assert!(!handle.acknowledged().await.is_ok_and(|it| it.status != Status::Completed));
    };
    stream::iter(transfers).for_each_concurrent(1_024, send).await;

    for id in [1, 2, 3].map(wallet) {
        let [mut balances, mut newest, mut oldest] = Default::default();
        for _ in 0..READS {
            let at_ms = random_time(client).await;
            let page = |from_ms, to_ms, order| {
                let query = StatementQuery::new(id, Period { from_ms, to_ms }, order);
                client.statement(StatementQuery { limit: 100, ..query })
            };
            let then = timed(&mut balances, client.balance_at(id, at_ms - 1)).await.unwrap();
            let before = timed(&mut newest, page(None, Some(at_ms), Order::Newest)).await.unwrap();
            let after = timed(&mut oldest, page(Some(at_ms), None, Order::Oldest)).await.unwrap();
            assert_eq!([before.closing, after.opening], [then.closing; 2]);
        }
        print!("{} events:", client.balance(id).await.unwrap().unwrap().r#final);
        for (name, mut times) in [("balance", balances), ("newest", newest), ("oldest", oldest)] {
            times.sort_unstable();
            print!("  {name} {:.1?}, at most {:.1?};", times[READS / 2], times[READS - 1]);
        }
        println!();
    }
}
