//! The real tasks that write, prove and mend a shelf, against stores that lose objects, fail, and are replaced.

use std::{collections::HashMap, ops::Range};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tempfile::TempDir;
use tollgate_ledger::{
    Acceptance, Amount, Archive as _, Books, FoundMarkers, Kind, MemoryArchive, Op, Query, Stage,
    Transfer, TransferId, VERSION_19, WalletId,
};

use super::{
    catalogue::Catalogue,
    inspector::Inspector,
    late::Late,
    mend::Mending,
    pieces::{CACHE, Pieces},
    proof::{Lack, Pass},
    read::Volumes,
    write::Job,
    *,
};
use crate::{
    Lane, block_on,
    bucket::{
        Bucket,
        fake::{Fake, Weather},
    },
};

const START_MS: u64 = 20_000 * DAY_MS;

/// An archive that has dropped the events through this number.
struct Kept<'a>(&'a MemoryArchive, u64);

impl Events for Kept<'_> {
    fn last(&self) -> Result<u64> {
        Events::last(self.0)
    }

    fn each(&self, after: u64, through: u64, take: &mut Take) -> Result<()> {
        assert!(after >= self.1.min(through), "event {} has been forgotten", after + 1);
        self.0.each(after, through, take)
    }
}

struct Shard {
    books: Books,
    archive: MemoryArchive,
    /// With the number of each one's event.
    payments: Vec<(TransferId, u64)>,
    /// The last is attached.
    stores: Vec<Fake>,
    at_ms: u64,
    scratch: TempDir,
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

impl Shard {
    fn new(seed: u64) -> Self {
        let mut shard = Self {
            books: Books::new(0, 1),
            archive: MemoryArchive::default(),
            payments: Vec::new(),
            stores: vec![Fake::new(seed)],
            at_ms: START_MS,
            scratch: TempDir::new().unwrap(),
        };
        let issue = Transfer::new("1:a".parse().unwrap(), Kind::Issue, Amount(1 << 40));
        shard.apply(Op::Upgrade(Stage::at(VERSION_19)));
        shard.attach(Fake::new(seed));
        shard.apply(Op::Open(vec![wallet(1), wallet(2)]));
        shard.apply(Op::Post(issue, Acceptance::Durable));
        shard
    }

    fn apply(&mut self, op: Op) {
        self.books.apply(&op, self.at_ms, &mut self.archive).unwrap();
    }

    fn attach(&mut self, store: Fake) {
        self.apply(Op::Store(tollgate_wire::StoreTarget::to_stored(Some(&store.target()))));
        self.stores.push(store);
    }

    fn store(&self) -> &Fake {
        &self.stores[self.stores.len() - 1]
    }

    fn forgotten(&self) -> u64 {
        self.books.horizon().forgotten()
    }

    fn pay(&mut self, count: usize) {
        for _ in 0..count {
            self.at_ms += 1;
            let id = format!(
                "1:{:08x}-{:04x}-7000-8000-000000000000",
                self.at_ms >> 16,
                self.at_ms as u16
            );
            let payment = Transfer::new(id.parse().unwrap(), Kind::Payment(wallet(2)), Amount(1));
            self.payments.push((payment.id.clone(), self.books.last_event() + 1));
            self.apply(Op::Post(payment, Acceptance::Durable));
        }
    }

    /// Mends the shelf if there is a `lack`, and otherwise extends it. Either may fail halfway.
    fn write(&mut self, lack: Option<Lack>) {
        let (mut steps, events) = (Vec::new(), &Kept(&self.archive, self.forgotten()));
        let store = Bucket::open(&self.store().url, Lane::Bulk).unwrap();
        let job = Job {
            events,
            scratch: super::scratch::Scratch {
                folder: self.scratch.path().into(),
                reserve_bytes: 0,
            },
            spare_bytes: 0,
            url: self.store().url.to_string(),
            bucket: store.within("c/history"),
            until_ms: if lack.is_some() { u64::MAX } else { self.at_ms + 1 },
            now_ms: self.at_ms,
            events_max: 1 << 20,
        };
        let (books, log) = (self.books.clone(), |step| steps.push(step));
        let result = match lack {
            None => job.run(books, log),
            Some(Lack { damaged }) => {
                Mending { job, store: Inspector(store), copies: Vec::new(), damaged }
                    .run(books, log)
            }
        };
        assert!(result.is_ok() || self.store().state().weather != Weather::Fine, "{result:?}");
        steps.into_iter().for_each(|it| self.apply(Op::Shelf(it.into())));
    }

    fn prove(&self, due: u64, is_survey: bool) -> Pass {
        let catalogue = self.books.shelf().unwrap().catalogue.clone();
        let pass = Pass::new(self.store().target(), HashMap::new());
        block_on(pass.run(catalogue, (self.forgotten(), due), is_survey))
    }

    /// Raises the horizon as a leader does, and gives the events that it forgets.
    fn forget(&mut self, before_ms: u64, is_survey: bool) -> Range<u64> {
        let (first, horizon) = (self.forgotten() + 1, self.books.horizon());
        let Pass { proven, lack, .. } = self.prove(horizon.forgotten_next(before_ms), is_survey);
        let limit_ms = horizon.limit_to_keep(proven.max(first - 1)).unwrap_or(u64::MAX);
        if before_ms.min(limit_ms) > horizon.at_ms() {
            self.apply(Op::Forget(before_ms.min(limit_ms)));
        }
        if lack.is_some() {
            self.write(lack);
        }
        first..self.forgotten() + 1
    }

    fn ask(&self, query: &Query) -> Result<Vec<(u64, Event)>> {
        let nodes = Catalogue::decode(&self.books.shelf().unwrap().catalogue)?.nodes;
        let pieces = Pieces { copies: vec![self.store().url.to_string()], ..Pieces::default() };
        block_on(Volumes { pieces, nodes }.answer(query))
    }

    /// Reads these events with all earlier stores down. A payment whose key has not expired has no other answer.
    fn assert_stored(&self, events: Range<u64>, from_ms: u64, what: &str) {
        let weathers = Vec::from_iter(self.stores.iter().map(|it| it.state().weather));
        self.stores.iter().for_each(|it| it.state().weather = Weather::Failing(1.0));
        self.store().state().weather = Weather::Fine;
        CACHE.clear();
        for from in events.clone() {
            let found = self.ask(&Query::Events { from, limit: 1 }).map_err(|it| it.to_string());
            assert_eq!(found, Ok(vec![(from, self.archive.read(from, 1).remove(0))]), "{what}");
        }
        for (id, number) in &self.payments {
            if events.contains(number) && id.key.date_ms() >= from_ms {
                let found = self.ask(&Query::Transfer(id.clone())).map_err(|it| it.to_string());
                assert_eq!(found.map(|all| all[0].0), Ok(*number), "{what}");
            }
        }
        self.stores.iter().zip(weathers).for_each(|(it, weather)| it.state().weather = weather);
    }
}

/// Bug 542.
#[test]
fn nothing_is_forgotten_that_the_attached_store_cannot_give_back() {
    for seed in 0..std::env::var("STORE_SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (mut shard, retention_ms) = (Shard::new(seed), dice.random_range(2..24) * DAY_MS);
        let (mut lost, mut expired_ms) = (Vec::new(), 0);
        for step in 0..150 {
            let (what, is_calm) = (format!("seed {seed}, step {step}"), step >= 130);
            shard.at_ms += DAY_MS / 3;
            shard.pay(dice.random_range(1..4));
            let store = shard.store().clone();
            let weather = if !is_calm && dice.random_bool(0.2) {
                Weather::Failing(0.2)
            } else {
                Weather::Fine
            };
            store.state().weather = weather;
            if step % 3 == 1 {
                shard.write(None);
            }
            let (objects, luck) = (store.state().objects.clone(), dice.random_range(0..40));
            match (luck, objects.keys().choose(dice)) {
                _ if is_calm => {}
                (0, _) => store.state().objects.clear(),
                (1 | 2, Some(name)) => _ = store.state().objects.remove(name),
                (3 | 4, Some(name)) => store.damage(name),
                (5, _) => shard.attach(Fake::new(seed)),
                (6, _) => {
                    store.state().weather = Weather::Failing(1.0);
                    shard.attach(Fake::new(seed));
                }
                _ => {}
            }
            lost.push((store, objects));
            let horizon_ms = shard.books.horizon().at_ms();
            let count = shard.store().state().objects.len();
            let events = shard.forget(shard.at_ms - retention_ms, dice.random_bool(0.3));
            shard.assert_stored(events, expired_ms, &what);
            if shard.store().state().objects.len() != count {
                expired_ms = horizon_ms.max(shard.books.horizon().at_ms());
            }
        }
        let behind_ms = shard.at_ms - retention_ms - shard.books.horizon().at_ms();
        assert!(behind_ms <= DAY_MS, "seed {seed}: the retention is {behind_ms} ms behind");

        // If all that was lost comes back, all history is there, and once.
        for (store, objects) in lost.into_iter().rev() {
            store.state().objects.extend(objects);
            store.state().weather = Weather::Fine;
        }
        assert_whole(&shard, &format!("seed {seed}"));
    }
}

fn assert_whole(shard: &Shard, what: &str) {
    let through = shard.forgotten();
    for (id, number) in shard.payments.iter().filter(|it| it.1 <= through) {
        let found = shard.ask(&Query::Transfer(id.clone())).unwrap();
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.0)), [*number], "{what}");

        let (found, paid) =
            (FoundMarkers::default(), shard.payments.partition_point(|it| it.1 <= *number));
        shard
            .ask(&Query::Markers { wallet: wallet(2), after: number - 1, found: found.clone() })
            .unwrap();
        let markers = found.get().unwrap();
        assert!(markers.is_sorted_by(|one, next| one.event < next.event), "{what}");
        let balance = markers[0].balance_after(&shard.archive.read(markers[0].event, 1)[0]);
        assert_eq!(balance.unwrap().0, paid as i128, "{what}");
    }
}

/// Bug 538.
#[test]
fn a_copy_is_checked_without_asking_the_original() {
    let mut shard = Shard::new(0);
    shard.pay(3);
    shard.write(None);
    let (copy, calls) = (shard.store().copy(), shard.store().state().calls);
    assert!(check_shelf(&shard.books, "c", &copy.url).unwrap().is_empty());
    copy.state().objects.pop_first();
    assert!(check_shelf(&shard.books, "c", &copy.url).unwrap_err().to_string().contains("missing"));

    // Once it is an earlier store, it is asked only on behalf of one at the same service.
    let (earlier, folder) = (shard.store().clone(), TempDir::new().unwrap());
    shard.attach(Fake::new(0));
    let url = format!("file://{}", folder.path().display()).parse().unwrap();
    assert_eq!(check_shelf(&shard.books, "c", &url).unwrap().len(), 1);
    assert_eq!(earlier.state().calls, calls);
    assert!(check_shelf(&shard.books, "c", &shard.store().url).unwrap().is_empty());
}

/// Bug 546. Meanwhile, no other shard of its server could write its history.
#[test]
fn an_earlier_store_that_trickles_is_not_waited_for() {
    let mut shard = Shard::new(0);
    shard.pay(20_000);
    shard.write(None);
    // It moves something each second, and the volume would take it a minute.
    shard.store().state().weather = Weather::Slow(16 << 10);
    assert!(shard.store().state().objects.values().map(|it| it.len()).sum::<usize>() > 1 << 20);
    shard.attach(Fake::new(0));
    let calls = shard.stores[1].state().calls;
    shard.write(Some(Lack::default()));
    assert!(shard.stores[1].state().calls <= calls + 2, "it asks for the index and for one file");
    shard.assert_stored(1..9, 0, "after the mending");
}

/// Bug 549.
#[test]
fn a_new_leader_reads_only_the_events_after_the_saved_index() {
    let mut shard = Shard::new(0);
    shard.pay(3);
    shard.write(None);
    // Its key is older than the shelf's end, and its event is beyond that.
    let id: TransferId = "1:00000000-0001-7000-8000-000000000000".parse().unwrap();
    let late = Transfer::new(id.clone(), Kind::Payment(wallet(2)), Amount(1));
    shard.apply(Op::Post(late, Acceptance::Durable));
    let number = shard.books.last_event();
    shard.pay(200);

    let (shelf, pieces) = (shard.books.shelf().unwrap().clone(), Pieces::default());
    let mut index = Late::default();
    index.catch_up((&shard.archive, &pieces), &shelf, 0).unwrap();
    assert!(index.is_worth_saving(&shelf, None));
    let bucket = Bucket::open(&shard.store().url, Lane::Bulk).unwrap().within("c/history");
    let saved = index.save(shard.store().url.to_string(), &bucket).unwrap();
    assert!(!index.is_worth_saving(&shelf, Some(&saved)));
    let catalogue = Catalogue { late: Some(saved), ..Catalogue::decode(&shelf.catalogue).unwrap() };
    shard.apply(Op::Shelf(catalogue.replacing(&shelf).into()));
    shard.pay(5);

    let look_up = || {
        let (events, shelf) = (Counting(&shard.archive, 0.into()), shard.books.shelf().unwrap());
        let found = Late::default().find((&events, &pieces), shelf, (&id, None)).unwrap();
        assert_eq!(Vec::from_iter(found.events.iter().map(|it| it.0)), [number]);
        assert_eq!(found.through, shard.books.last_event());
        events.1.get()
    };
    assert_eq!(look_up(), 6);
    shard.store().state().objects.retain(|name, _| !name.contains("/late/"));
    assert_eq!(look_up(), 207, "it can do without");
}

/// An archive that counts the events which are read.
struct Counting<'a>(&'a MemoryArchive, std::cell::Cell<u64>);

impl Events for Counting<'_> {
    fn last(&self) -> Result<u64> {
        Events::last(self.0)
    }

    fn each(&self, after: u64, through: u64, take: &mut Take) -> Result<()> {
        self.1.update(|it| it + through - after);
        self.0.each(after, through, take)
    }
}
