//! Keys in no order. An archive that calls a known one absent would let a payment happen twice.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_ledger::{Key, WalletId};
use uuid::Builder;

use super::*;
use crate::archive::undated::{Bloom, Undated};

/// From this number on every key is a UUIDv7, as it is once a cluster has a retention.
const DATED_FROM: u64 = 1 << 40;

/// A dated key has its event's number for its date.
fn mixed_id(number: u64) -> TransferId {
    let mut rng = SmallRng::seed_from_u64(number);
    let key: Key = match if number < DATED_FROM { number % 4 } else { 3 } {
        0 | 1 => Builder::from_random_bytes(rng.random()).into_uuid().into(),
        2 => format!("order-{:x}", rng.random::<u64>()).parse().unwrap(),
        _ => Builder::from_unix_timestamp_millis(number, &rng.random()).into_uuid().into(),
    };
    TransferId { wallet: WalletId::new(rng.random_range(1..1 << 40)).unwrap(), key }
}

/// An archive that should hold the events above `dropped`, each under the key of its number.
struct Model {
    archive: DiskArchive,
    dropped: u64,
}

impl Model {
    fn check(&self, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let is_held = (self.dropped + 1..=self.archive.last()).contains(&number);
            let found = self.archive.find(Mark::Decision, &mixed_id(number));
            assert_eq!(found, is_held.then_some(number), "{:?}", self.archive.failure());
        }
    }

    fn check_all(&self) {
        self.check(self.dropped.saturating_sub(100).max(1)..self.archive.last() + 100);
    }

    /// Each key is looked for just before it is appended, so that the miss may be remembered.
    fn append(&mut self, count: u64) {
        for number in self.archive.last() + 1..=self.archive.last() + count {
            self.check([number]);
            let transfer = Transfer::new(mixed_id(number), Kind::Issue, Amount(1));
            let (step, payer_earlier, payee_earlier) = (Step::Completed, 0, 0);
            let fact =
                Fact::Transfer { transfer, step, payer_earlier, payee_earlier, downgraded: None };
            self.archive.append(Event { by: Default::default(), at_ms: 0, fact });
            self.check([number]);
        }
    }

    fn sync(&self) {
        self.archive.handle().make_durable(self.archive.last()).unwrap();
    }

    /// Whatever is being written, merged or built is cut short, and what is in memory is lost.
    fn crash(self, server: &Server) -> Self {
        let dropped = self.dropped;
        drop(self);
        Self { archive: server.open(0), dropped }
    }

    fn filter_bytes(&self) -> usize {
        self.archive.handle.shared.lock().undated.filter_bytes()
    }

    fn wait_for_filter_above(&self, bytes: usize) {
        let began = Instant::now();
        while self.filter_bytes() <= bytes {
            assert!(began.elapsed() < PATIENCE, "no filter was built");
            self.check([self.dropped + 1, self.archive.last()]);
            thread::yield_now();
        }
    }
}

#[test]
fn no_key_is_lost_through_growth_crashes_skips_and_retention() {
    compare_with_model(Server::new(MIB / 4, 1));
}

#[test]
fn no_key_is_lost_behind_a_filter_that_is_full() {
    compare_with_model(Server::new(MIB / 8, 1));
}

/// For a server with little memory, so that the filter grows, fills up, and leaves many misses to
/// remember. The first part has enough batches for long merges.
fn compare_with_model(server: Server) {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut model = Model { archive: server.open(0), dropped: 0 };
    for round in 1..=600 {
        model.append(rng.random_range(1..300));
        if round == 450 || round == 500 {
            model.check_all();
            model.dropped = model.archive.last() + rng.random_range(0..100);
            if round == 500 {
                model.dropped += DATED_FROM;
            }
            model.archive.skip_to(model.dropped + 1);
            model.append(10);
        } else if round > 500 && round % 20 == 0 {
            model.dropped = model.dropped.max(model.archive.last() - 2_000);
            let floor = &mut model.archive.handle.shared.lock().floor;
            (floor.dropped, floor.keys_before_ms) = (model.dropped, model.dropped + 1);
        }
        model.sync();
        let durable = model.archive.last();
        model.append(rng.random_range(0..50));
        if rng.random_ratio(1, 25) {
            model = model.crash(&server);
            assert!(model.archive.last() >= durable);
        }
        let (first, last) = (model.dropped + 1, model.archive.last());
        model.check((0..100).map(|_| rng.random_range(first..=last)));
        model.check(last.saturating_sub(100).max(1)..last + 50);
        assert!(model.filter_bytes() <= server.share().undated_filter_bytes());
    }
    model.check_all();
}

#[test]
fn a_filter_grows_with_its_keys_and_is_built_again_only_for_an_archive_in_use() {
    let server = Server::new(8 * MIB, 1);
    let mut model = Model { archive: server.open(0), dropped: 0 };
    model.append(10);
    let first = model.filter_bytes();
    assert!((1..32 << 10).contains(&first), "{first}");
    model.append(first as u64);
    model.sync();
    model.wait_for_filter_above(first);
    model.check_all();

    model = model.crash(&server);
    model.check_all();
    assert_eq!(model.filter_bytes(), 0);
    model.append(10);
    model.sync();
    model.wait_for_filter_above(first);
    model.check_all();
    let recent = model.archive.handle.shared.lock();
    let new = (1 << 30..).step_by(4).take(10_000);
    let secret = model.archive.handle.shared.store.secret();
    let is_ruled_out =
        |id: &TransferId| recent.undated.rules_out(&IndexKey::new(Mark::Decision, id, secret));
    assert!(new.map(mixed_id).filter(|id| !is_ruled_out(id)).count() < 100);
}

#[test]
fn a_new_filter_holds_the_keys_that_have_not_reached_the_disk() {
    let server = Server::new(8 * MIB, 1);
    let mut model = Model { archive: server.open(0), dropped: 0 };
    model.append(1_000);
    model.sync();
    model = model.crash(&server);
    let _release = stall(&model.archive);
    let shared = model.archive.handle.shared.clone();
    model.append(100);
    shared.seal(&mut shared.recent());
    model.append(100);
    shared.build_filter().unwrap();
    assert!(model.filter_bytes() > 0);
    model.check_all();
}

#[test]
fn a_key_that_is_appended_while_a_filter_is_built_is_never_ruled_out() {
    let (ids, secret) =
        ([0, 1, 2, 4, 5].map(mixed_id), std::array::from_fn(|place| (place * 167) as u8));
    let [early, on_disk, sealed, late, new] =
        ids.each_ref().map(|id| IndexKey::new(Mark::Decision, id, &secret));
    let mut undated = Undated::new(1_000, 1 << 20);
    let mut filter = Bloom::new(undated.begin_filter());
    undated.note_miss(&early, 9);
    assert!(undated.has_missed(&early, 9) && !undated.has_missed(&on_disk, 9));
    assert!(!undated.has_missed(&early, 10));
    undated.add(&early);
    filter.add(&undated.take_backlog());
    filter.add(&[on_disk.hash()]);
    undated.add(&sealed);
    undated.note_sealed();
    undated.add(&late);
    let keys = [&early, &on_disk, &sealed, &late];
    assert!(!keys.iter().any(|key| undated.rules_out(key)));
    undated.finish_filter(filter);
    assert!(!keys.iter().any(|key| undated.rules_out(key)) && undated.rules_out(&new));

    // The next filter gets the open batch's keys again.
    let filter = Bloom::new(undated.begin_filter());
    undated.finish_filter(filter);
    assert!(!undated.rules_out(&late));
}

#[test]
fn no_key_is_lost_when_an_archive_is_opened_with_more_or_less_memory() {
    let mut server = Server::new(MIB / 4, 1);
    for memory_bytes in [MIB / 8, MIB / 4, MIB / 8, MIB / 4] {
        let mut model = Model { archive: server.open(0), dropped: 0 };
        for _ in 0..55 {
            model.append(100);
            model.sync();
        }
        model.check_all();
        drop(model);
        server.pool.wait_until_closed(&server.dir(0)).unwrap();
        server.pool = ArchivePool::new(memory_bytes, 1);
    }
}
