//! Keys that are decided again after a skip or a cut has given up their events, against a plain map.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tollgate_ledger::{Key, WalletId};
use uuid::Builder;

use super::*;

struct Model {
    rng: SmallRng,
    /// The key of each event, and the events of each key. Both keep those that a skip has given up,
    /// since a crash may undo it.
    keys: BTreeMap<u64, u64>,
    numbers: BTreeMap<u64, Vec<u64>>,
    dropped: u64,
    /// What no crash may undo.
    durable: u64,
    durably_dropped: u64,
    /// Keys count from 1, and a dated one is its own date. Under a retention all are dated.
    newest_key: u64,
    has_retention: bool,
    keys_before: u64,
}

impl Model {
    fn id(&self, key: u64) -> TransferId {
        let key: Key = if self.has_retention || !key.is_multiple_of(3) {
            Builder::from_unix_timestamp_millis(key, &[0; 10]).into_uuid().into()
        } else {
            key.to_string().parse().unwrap()
        };
        TransferId { wallet: WalletId::new(1).unwrap(), key }
    }

    fn event(&self, key: u64) -> Event {
        let mut event = event(0);
        let Fact::Transfer { transfer, .. } = &mut event.fact else { unreachable!() };
        transfer.id = self.id(key);
        event
    }

    fn last(&self) -> u64 {
        self.keys.last_key_value().map_or(0, |(&number, _)| number)
    }

    /// Says whether the key is decided.
    fn check(&self, archive: &DiskArchive, key: u64) -> bool {
        let latest = self.numbers.get(&key).and_then(|it| it.last().copied());
        let kept = latest.filter(|&number| number > self.dropped);
        assert_eq!(archive.find(Mark::Decision, &self.id(key)), kept, "key {key}");
        kept.inspect(|&number| assert_eq!(archive.read(number, 1), [self.event(key)])).is_some()
    }

    /// One that is not forgotten, and most often a recent one.
    fn some_key(&mut self) -> u64 {
        let reach = [20, 300, u64::MAX][self.rng.random_range(0..3)];
        let oldest = self.newest_key.saturating_sub(reach).max(self.keys_before).max(1);
        self.rng.random_range(oldest..=self.newest_key)
    }

    fn append(&mut self, archive: &mut DiskArchive, count: u64) {
        for _ in 0..count {
            let mut key = self.some_key();
            while self.check(archive, key) {
                self.newest_key += 1;
                key = self.newest_key;
            }
            archive.append(self.event(key));
            self.keys.insert(archive.last(), key);
            self.numbers.entry(key).or_default().push(archive.last());
            assert!(self.check(archive, key));
        }
    }

    fn note_reopened(&mut self, archive: &DiskArchive) {
        let dropped = archive.handle.shared.lock().floor.dropped;
        assert!((self.durable..=self.last()).contains(&archive.last()));
        assert!((self.durably_dropped..=self.dropped).contains(&dropped));
        self.dropped = dropped;
        for key in self.keys.split_off(&(archive.last() + 1)).values() {
            self.numbers.get_mut(key).unwrap().pop();
        }
    }
}

fn compare_with_map(seed: u64) {
    let server = Server::new([MIB / 8, MIB / 4, 8 * MIB][(seed % 3) as usize], 1);
    let mut model = Model {
        rng: SmallRng::seed_from_u64(seed),
        keys: BTreeMap::new(),
        numbers: BTreeMap::new(),
        dropped: 0,
        durable: 0,
        durably_dropped: 0,
        newest_key: 1,
        has_retention: seed.is_multiple_of(2),
        keys_before: 0,
    };
    let (mut archive, mut stalled) = (server.open(0), None);
    model.append(&mut archive, 1);
    for _ in 0..300 {
        let reach = [10, 200, u64::MAX][model.rng.random_range(0..3)];
        let oldest = model.last().saturating_sub(reach).max(model.dropped + 1);
        let kept = model.rng.random_range(oldest..=model.last());
        match model.rng.random_range(0..40) {
            0..16 => {
                let count = model.rng.random_range(1..=reach.min(600));
                model.append(&mut archive, count);
            }
            16..21 => {
                archive.skip_to(kept);
                model.dropped = kept - 1;
            }
            21 => {
                model.dropped = model.last() + model.rng.random_range(0..reach.min(3_000));
                archive.skip_to(model.dropped + 1);
                model.append(&mut archive, 1);
            }
            22..28 => {
                model.append(&mut archive, 1);
                let shared = &archive.handle.shared;
                let mut recent = shared.recent();
                if recent.is_unsealed(model.last()) {
                    shared.seal(&mut recent);
                }
            }
            28..33 => {
                stalled = None;
                model.append(&mut archive, 1);
                archive.handle().make_durable(model.last()).unwrap();
                (model.durable, model.durably_dropped) = (model.last(), model.dropped);
            }
            33..36 => stalled = stalled.or_else(|| Some(stall(&archive))),
            36 if model.has_retention => {
                model.keys_before += (model.newest_key - model.keys_before) / 4;
                archive.handle.shared.lock().floor.keys_before_ms = model.keys_before;
            }
            choice => {
                let is_cut = choice == 39;
                if is_cut {
                    let cut = AssertUnwindSafe(|| archive.cut_back(kept));
                    panic::catch_unwind(cut).unwrap_err();
                    model.durable = model.durable.min(kept);
                }
                drop(archive);
                stalled = None;
                archive = server.open(0);
                assert!(!is_cut || archive.last() <= kept);
                model.note_reopened(&archive);
                model.append(&mut archive, 1);
            }
        }
        for _ in 0..50 {
            let key = model.some_key();
            model.check(&archive, key);
        }
    }
    (model.keys_before.max(1)..=model.newest_key).for_each(|key| _ = model.check(&archive, key));
    assert_eq!(archive.failure(), None);
}

#[test]
fn a_key_leads_to_its_latest_decision_through_skips_cuts_merges_and_crashes() {
    for seed in 972_700_000..972_700_006 {
        println!("seed {seed}");
        compare_with_map(seed);
    }
}
