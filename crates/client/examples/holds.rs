//! Fills shard 0 with holds, and times other payments there while they are made, summed, captured and expired.
//!
//! Usage: `cargo run --release -p tollgate-client --example holds URL HOLDS SECONDS`. All the holds expire
//! at one moment, so many seconds after the start. It issues money, so give it a dev cluster.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use tokio::time::{sleep, sleep_until};
use tollgate_client::{Client, Options, authorization, new_key};
use tollgate_ledger::{Amount, Capture, Kind, Status, Tier, Transfer, TransferId, WalletId};

const WALLETS: u64 = 500_000;
const FUNDS: Amount = Amount(1_000_000_000);
const IN_FLIGHT: usize = 256;

struct Shard(Client);

impl Shard {
    fn wallet(&self, row: u64) -> WalletId {
        WalletId::new((row + 1) * u64::from(self.0.shard_count())).unwrap()
    }

    fn new_id(&self, row: u64) -> TransferId {
        TransferId { wallet: self.wallet(row), key: new_key() }
    }

    fn payment(&self, id: TransferId) -> Transfer {
        Transfer::new(id, Kind::Payment(self.wallet(WALLETS)), Amount(1))
    }

    async fn complete(&self, transfers: impl IntoIterator<Item = Transfer>) {
        let send = async |transfer| {
            let outcome = self.0.submit(transfer, Tier::Safe, false).acknowledged().await;
            assert_eq!(outcome.unwrap().status, Status::Completed);
        };
        stream::iter(transfers).for_each_concurrent(IN_FLIGHT, send).await;
    }

    async fn held(&self, wallets: impl IntoIterator<Item = WalletId>) -> u64 {
        self.0.balances(wallets).await.unwrap().iter().flatten().map(|it| it.held.0).sum()
    }

    /// Makes one safe payment after the other for as long as `work` takes.
    async fn time(&self, name: &str, work: impl Future) {
        let (start, took, mut times) = (Instant::now(), Cell::new(None), Vec::new());
        let pay = async {
            while times.is_empty() || took.get().is_none() {
                let sent = Instant::now();
                self.complete([self.payment(self.new_id(1))]).await;
                times.push(sent.elapsed());
            }
        };
        tokio::join!(pay, async {
            work.await;
            took.set(Some(start.elapsed()));
        });
        times.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100]);
        let took = took.get().unwrap();
        println!("{name}: {took:.2?}; payments {median:.1?}, p99 {p99:.1?}, at most {most:.1?}");
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let [_, url, count, seconds] = &Vec::from_iter(std::env::args())[..] else {
        panic!("usage: holds URL HOLDS SECONDS");
    };
    let [count, seconds] = [count, seconds].map(|it| it.parse::<u64>().unwrap());
    let shard = &Shard(Client::connect(url, Options::default()).await.unwrap());
    let all = || (0..=WALLETS).map(|row| shard.wallet(row));
    shard.0.open(all()).await.unwrap();
    shard
        .complete((0..WALLETS).map(|it| Transfer::new(shard.new_id(it), Kind::Issue, FUNDS)))
        .await;

    // One hold in five is in the first wallet.
    let row = |number| if number % 5 == 0 { 0 } else { rand::random_range(0..WALLETS) };
    let ids = Vec::from_iter((0..count).map(|number| shard.new_id(row(number))));
    let end = Instant::now() + Duration::from_secs(seconds);
    let hold = |id: &TransferId| authorization(id.clone(), Amount(9), end - Instant::now());
    let capture = |id: &TransferId| {
        let payment = shard.payment(TransferId { wallet: id.wallet, key: new_key() });
        payment.with_capture(Some(Capture { hold: id.key.clone(), keep: true }))
    };
    let plain = |number| shard.payment(shard.new_id(row(number)));
    shard.time("at rest", sleep(Duration::from_secs(2))).await;
    shard.time("plain payments", shard.complete((0..count.div_ceil(2)).map(plain))).await;
    shard.time("authorising", shard.complete(ids.iter().map(hold))).await;
    let audit = async { assert!(shard.0.audit().await.balanced) };
    shard.time("a checkpoint", audit).await;
    shard.time("capturing from half", shard.complete(ids.iter().step_by(2).map(capture))).await;
    assert_eq!(shard.held(all()).await, 9 * count - count.div_ceil(2));
    sleep_until(end.into()).await;
    let expiry = async {
        while shard.held([shard.wallet(0)]).await > 0 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    shard.time("expiring", expiry).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(shard.held(all()).await, 0);
}
