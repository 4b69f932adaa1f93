//! The real tasks that ship and check, against a store that fails in every way. Time is paused, so minutes take none.
//!
//! Whenever the status says `current`, the real restore must work. And once the faults are over, it must say so.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::TempDir;
use tollgate_consensus::Entry;
use tollgate_ledger::{Amount, Batch, Kind, Op, Reason, ShardId, Stage, Transfer, VERSION_19};
use tollgate_replica::short_nonce;

use super::*;
use crate::{
    Choice, Source,
    bucket::fake::{Fake, Weather},
};

const SHARDS: u16 = 2;
const START_MS: u64 = 1_800_000_000_000;
const WEATHERS: [Weather; 7] = [
    Weather::Fine,
    Weather::Slow(2_000),
    Weather::Hung,
    Weather::Failing(0.3),
    Weather::Failing(1.0),
    Weather::LatePuts,
    Weather::StaleLists,
];

/// Does for one shard what its replicas and their event loops do.
struct Shard {
    books: Books,
    archive: DiskArchive,
    applied: Position,
    tail: VecDeque<Item>,
    /// What its leader ships, and where to.
    shipment: Option<(Arc<Shared>, StoreTarget)>,
    base_after_bytes: u64,
    _folder: TempDir,
}

impl Shard {
    fn new(shard: ShardId, base_after_bytes: u64) -> Self {
        let _folder = TempDir::new().unwrap();
        let archive = tollgate_storage::scratch_archive(_folder.path()).unwrap();
        let (books, applied) = (Books::new(shard, SHARDS), Position::default());
        Self {
            books,
            archive,
            applied,
            tail: VecDeque::new(),
            shipment: None,
            base_after_bytes,
            _folder,
        }
    }

    fn mark(&self) -> Item {
        Item::of(now(), Slice::empty(self.applied, &self.books).into())
    }

    fn commit(&mut self, term: u64, batch: Batch) -> Item {
        let (mut slice, data) = (Slice::empty(self.applied, &self.books), batch.encode());
        batch
            .ops
            .iter()
            .for_each(|op| self.books.apply(op, batch.at_ms, &mut self.archive).unwrap());
        self.applied = Position { term, index: self.applied.index + 1, nonce: term };
        slice.push(&Entry { position: self.applied, data: data.into() }, batch.at_ms);
        self.tail.push_back(Item::of(now(), slice.into()));
        self.tail.drain(..self.tail.len().saturating_sub(8));
        self.tail[self.tail.len() - 1].clone()
    }

    fn home(&self, target: StoreTarget) -> Home {
        let (shard, cluster_folder) = (self.books.shard(), "c.plain".into());
        Home { target, shard, cluster_folder, shards: SHARDS, earlier: Vec::new() }
    }

    fn elect(&mut self, target: StoreTarget, at_ms: u64) {
        self.shipment.take().inspect(|it| it.0.end());
        let ops = vec![Op::Upgrade(Stage::at(VERSION_19))];
        self.commit(self.applied.term + 1, Batch { at_ms, ops });
        let job = log::Job {
            home: self.home(target.clone()),
            led: self.applied,
            led_index: self.applied.index,
            held: None,
            earlier_leaders: (1..self.applied.term).map(|it| (it, short_nonce(it))).collect(),
            is_stranger: Box::new(|_, _| false),
            is_first_of_half: false,
            base_after_bytes: self.base_after_bytes,
            events: self.archive.handle().reader(),
        };
        let shared = Arc::new(Shared::new(now(), self.mark(), &self.books));
        shared.push(self.tail.iter().cloned().collect(), self.mark(), usize::MAX);
        tokio::spawn(log::run(job, shared.clone(), false));
        self.shipment = Some((shared, target));
    }

    /// Decides a transfer, and moves the horizon if there is a retention.
    fn work(&mut self, at_ms: u64, retention_ms: Option<u64>) {
        let wallet = 2 + self.books.shard();
        let id =
            format!("{wallet}:{:08x}-{:04x}-7000-8000-000000000000", at_ms >> 16, at_ms as u16);
        let issue = Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(1));
        let mut ops = vec![Op::Reject(issue, Reason::UnknownPayee, None)];
        ops.extend(retention_ms.map(|it| Op::Forget(at_ms - it)));
        let item = self.commit(self.applied.term, Batch { at_ms, ops });
        let (shared, _) = self.shipment.as_ref().unwrap();
        shared.push(vec![item], self.mark(), 10_000);
        if let Some(asker) = shared.note_books(&self.books) {
            _ = asker.send(Frozen { position: self.applied, books: self.books.clone() });
        }
    }

    fn status(&self) -> StoreStatus {
        let (shared, target) = self.shipment.as_ref().unwrap();
        shared.status(now(), target)
    }
}

struct Cluster {
    store: Fake,
    shards: Vec<Shard>,
    at_ms: u64,
    retention_ms: Option<u64>,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.shards.iter().flat_map(|it| &it.shipment).for_each(|it| it.0.end());
        self.store.state().objects.clear();
    }
}

impl Cluster {
    fn new(seed: u64, retention_ms: Option<u64>) -> Self {
        // Frequent bases can hide a loss from a check, and rare ones leave it in the way of a restore.
        let (store, base_after_bytes) = (Fake::new(seed), [3_000, u64::MAX][seed as usize % 2]);
        let mut shards = Vec::from_iter((0..SHARDS).map(|it| Shard::new(it, base_after_bytes)));
        shards.iter_mut().for_each(|it| it.elect(store.target(), START_MS));
        Self { store, shards, at_ms: START_MS, retention_ms }
    }

    async fn live(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.at_ms += 1_000;
            self.shards.iter_mut().for_each(|it| it.work(self.at_ms, self.retention_ms));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    fn is_current(&self) -> bool {
        let is_current = |it: StoreStatus| {
            it.is_restorable && it.error.is_none() && it.lag_ms <= StoreStatus::LAG_MS_MAX
        };
        self.shards.iter().map(Shard::status).all(is_current)
    }

    async fn await_current(&mut self, what: &str) {
        for _ in 0..120 {
            if self.is_current() {
                return self.assert_restorable(what);
            }
            self.live(1).await;
        }
        panic!("{what}: {:#?}", Vec::from_iter(self.shards.iter().map(Shard::status)));
    }

    fn assert_restorable(&self, what: &str) {
        let copy = self.store.copy();
        let (url, at_ms) = (copy.url.clone(), self.at_ms);
        let restore = move || {
            let source = Source::open(&url, Choice::default())?;
            let moment = source.moment(None)?;
            anyhow::ensure!(at_ms - moment.whole_ms <= 2 * StoreStatus::LAG_MS_MAX, "it is old");
            (0..SHARDS).try_for_each(|shard| {
                source.replay(&moment, shard, u64::MAX, TempDir::new()?.path()).map(drop)
            })
        };
        let result = std::thread::spawn(restore).join().unwrap();
        // Its worker lives as long as the process.
        copy.state().objects.clear();
        result.unwrap_or_else(|error| panic!("{what}: the store is current, but {error:#}"));
    }

    fn log_of(&self, folder: &str) -> Vec<String> {
        self.store.state().objects.keys().filter(|it| it.contains(folder)).cloned().collect()
    }

    /// One of the latest objects in some shard's folder of this kind, or any segment of events.
    fn pick(&self, dice: &mut StdRng) -> Option<String> {
        let kind = *["log", "books", "events"].choose(dice)?;
        let folder = format!("shard-{}-of-{SHARDS}/{kind}/", dice.random_range(0..SHARDS));
        let state = self.store.state();
        let names = Vec::from_iter(state.objects.keys().filter(|it| it.contains(&folder)));
        let count = if kind == "events" { names.len() } else { 1 };
        names[names.len().saturating_sub(count)..].choose(dice).map(|&it| it.clone())
    }
}

/// The tasks take turns that all clusters of a process share, so one test has them all.
#[tokio::test(start_paused = true)]
async fn a_store_is_current_only_if_it_can_be_restored_and_always_gets_there() {
    let seeds = std::env::var("STORE_SEEDS").map_or(12, |it| it.parse().unwrap());
    // In seed 59, a new leader's base needs events that the books have since forgotten. In seed 154, a deposed
    // leader's put lands in a store that has been emptied.
    for seed in (0..seeds).chain([59, 154]) {
        live_through_faults(seed).await;
    }
    a_loss_in_a_long_log_is_noticed_before_a_scrub_gets_there().await;
    two_stores_at_one_url_are_not_current().await;
    a_deposed_leader_that_writes_late_makes_no_second_history().await;
    a_store_that_refuses_an_earlier_leaders_log_is_not_current().await;
    an_earlier_leaders_log_may_be_archived().await;
}

/// Bugs 543 and 545.
async fn live_through_faults(seed: u64) {
    let dice = &mut StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::new(seed, dice.random_bool(0.5).then_some(200_000));
    cluster.await_current(&format!("seed {seed}")).await;
    cluster.live(dice.random_range(0..300)).await;
    for round in 0..6 {
        let (weather, earlier) =
            (*WEATHERS.choose(dice).unwrap(), cluster.store.state().objects.clone());
        cluster.store.state().weather = weather;
        let mut what = format!("seed {seed}, round {round}, {weather:?}");
        for _ in 0..dice.random_range(1..8) {
            cluster.live(dice.random_range(1..12)).await;
            if cluster.is_current() {
                cluster.assert_restorable(&what);
            }
            if dice.random_bool(0.15) {
                let (target, at_ms) = (cluster.store.target(), cluster.at_ms);
                cluster.shards[dice.random_range(0..usize::from(SHARDS))].elect(target, at_ms);
            }
        }
        cluster.store.state().weather = Weather::Fine;
        // It may take this long to notice. Only a scrub finds damage.
        let (mishap, seconds) = match (dice.random_range(0..5), cluster.pick(dice)) {
            (0, _) => {
                cluster.store.state().objects.clear();
                ("emptied".into(), 31)
            }
            (1, _) => {
                cluster.store.state().objects = earlier;
                ("swapped for an older copy".into(), 31)
            }
            (2, Some(name)) => {
                cluster.store.state().objects.remove(&name);
                (format!("lost {name}"), 31)
            }
            (3, Some(name)) => {
                cluster.store.damage(&name);
                (format!("damaged {name}"), 120 + (cluster.at_ms - START_MS) / 1_000)
            }
            _ => ("no mishap".into(), 0),
        };
        what = format!("{what}, {mishap}");
        cluster.live(seconds).await;
        cluster.await_current(&what).await;
    }
}

/// Bug 543.
async fn a_loss_in_a_long_log_is_noticed_before_a_scrub_gets_there() {
    let mut cluster = Cluster::new(1, None);
    cluster.live(900).await;
    cluster.store.state().objects.retain(|name, _| !name.ends_with("/000000400"));
    cluster.live(13).await;
    cluster.await_current("13 s after the loss").await;
}

/// Bug 543. That is what a machine has whose volume is not mounted.
async fn two_stores_at_one_url_are_not_current() {
    let mut cluster = Cluster::new(0, None);
    cluster.await_current("at first").await;
    cluster.shards[1].elect(cluster.store.copy().target(), cluster.at_ms);
    cluster.live(25).await;
    for status in cluster.shards.iter().map(Shard::status) {
        assert!(!status.is_restorable && status.lag_ms > StoreStatus::LAG_MS_MAX, "{status:?}");
        assert!(status.unverified.unwrap().contains("different stores"));
    }
    cluster.shards[1].elect(cluster.store.target(), cluster.at_ms);
    cluster.await_current("once they share it").await;
}

async fn a_deposed_leader_that_writes_late_makes_no_second_history() {
    let mut cluster = Cluster::new(0, None);
    cluster.await_current("at first").await;
    let first = cluster.store.state().objects.keys().find(|it| it.contains("/log/")).cloned();
    cluster.shards[0].elect(cluster.store.target(), cluster.at_ms);
    cluster.live(5).await;
    // The first leader's first object, as if that had found higher numbers, and written only now.
    let (name, home) =
        (first.unwrap(), crate::bucket::Bucket::open(&cluster.store.url, Lane::Log).unwrap());
    let header =
        crate::object::Object::<serde_json::Value>::read(&home, &name).await.unwrap().header;
    let put = async |name: &str| {
        home.put(name, crate::object::seal(&home, name, &header, Vec::new(), None)).await.unwrap();
    };
    put(&name.replace("/log/000001-", "/log/000009-")).await;
    // Bug 550. The disaster may come before the present leader has noticed.
    cluster.assert_restorable("just after its late write");
    let evidence = evidence::last_commit(&cluster.shards[0].home(cluster.store.target())).await;
    assert_eq!(evidence.unwrap().term, 2);
    cluster.live(15).await;
    cluster.await_current("after its late write").await;

    put(&name.replace("/log/000001-1-0000", "/log/000099-1-0007")).await;
    let url = cluster.store.url.clone();
    let restore = move || Source::open(&url, Choice::default())?.moment(None).map(drop);
    let error = std::thread::spawn(restore).join().unwrap().unwrap_err();
    assert!(error.to_string().contains("two histories"), "a stranger has written, and {error}");
}

/// Bug 607.
async fn an_earlier_leaders_log_may_be_archived() {
    let mut cluster = Cluster::new(0, None);
    for _ in 0..3 {
        cluster.await_current("at first").await;
        cluster.shards[0].elect(cluster.store.target(), cluster.at_ms);
    }
    let names = cluster.log_of("shard-0-of-2/log/");
    cluster.live(200).await;
    cluster.store.state().refused.extend(names);
    cluster.shards[0].elect(cluster.store.target(), cluster.at_ms);
    cluster.live(60).await;
    cluster.await_current("once those logs are archived").await;
    let url = cluster.store.url.clone();
    let restore = move || Source::open(&url, Choice::default())?.moment(None).map(drop);
    std::thread::spawn(restore).join().unwrap().unwrap();
}

/// Bug 607. No leader has read the last object of that log, so it may be of a second history.
async fn a_store_that_refuses_an_earlier_leaders_log_is_not_current() {
    let mut cluster = Cluster::new(0, None);
    cluster.await_current("at first").await;
    cluster.shards[0].elect(cluster.store.target(), cluster.at_ms);
    cluster.live(200).await;
    let mut old = cluster.log_of("shard-0-of-2/log/000001-");
    let folder = old[0].rsplit_once('/').unwrap().0;
    old.push(format!("{folder}/{:09}", old.len()));
    cluster.store.state().objects.insert(old[old.len() - 1].clone(), "later".into());
    cluster.store.state().refused.extend(old.clone());
    cluster.live(200).await;
    let status = cluster.shards[0].status();
    assert!(!cluster.is_current(), "{status:?}");
    assert!(status.unverified.unwrap().contains("log/000001-"));

    let url = cluster.store.url.clone();
    let find = move |branches| {
        let source = Source::open(&url, Choice { branches, ..Choice::default() })?;
        source.moment(None).map(drop)
    };
    let restore = move || {
        let error = format!("{:#}", find(Vec::new()).unwrap_err());
        let branch = error.split("--branch ").nth(1).expect(&error).split([' ', ':']).next();
        find(Vec::from_iter(branch.map(String::from))).unwrap();
    };
    std::thread::spawn(restore).join().unwrap();

    cluster.store.state().refused.clear();
    cluster.store.state().objects.retain(|name, _| !old.contains(name));
    cluster.await_current("once that log is deleted").await;
}
