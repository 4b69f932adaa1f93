//! Life after life of one archive, each killed at a random sync. Some end with a power cut, in which
//! each folder may lose its unsynced names. No opening may find damage.

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

/// Settles keys, cuts, follows a retention, and skips as a copy does.
fn live(dir: &Path, rng: &mut SmallRng, promised: &mut u64, has_retention: bool) {
    let dates = |number| if number % 5 == 2 { UNDATED } else { unruly(number) };
    let mut history = History::open(dir, dates).unwrap();
    assert!(history.last() >= *promised);
    let numbers = (history.floor.dropped + 1..=history.last()).rev().step_by(211);
    numbers.filter(|&it| dates(it) != UNDATED).for_each(|it| history.assert_has(it));
    history.scrub().unwrap();
    for _ in 0..40 {
        match rng.random_range(0..100) {
            0..45 => _ = history.tidy(),
            45..50 if history.last() > history.floor.dropped + 1 => {
                let last = history.last().saturating_sub(rng.random_range(1..1_500));
                *promised = last.max(history.floor.dropped + 1);
                history.writer.cut_back(&history.store, *promised).unwrap();
            }
            turn => {
                if has_retention && turn == 99 {
                    history.floor.dropped = history.last() + rng.random_range(1..2_000);
                } else if has_retention {
                    history.keep_newest(6_000);
                }
                history.write(rng.random_range(1..900));
                *promised = history.last();
            }
        }
    }
}

/// Begins to watch a folder, all of which is durable.
fn watch(root: &Path) {
    fn sync_all(path: &Path) {
        note_sync(path, true);
        if path.is_dir() {
            names_in(path).iter().for_each(|(path, _)| sync_all(path));
        }
    }
    let kill_at = Some(usize::MAX);
    CRASHES.set(Some(Crashes { root: root.into(), kill_at, ..Crashes::default() }));
    sync_all(root);
}

#[test]
fn no_series_of_kills_and_power_cuts_looks_like_damage_or_swells_the_head() {
    const LIVES: usize = 150;
    for seed in 0..std::env::var("TOLLGATE_TEST_SEEDS").map_or(4, |it| it.parse().unwrap()) {
        let (mut root, mut promised) = (folder_in_memory(), 0);
        let mut rng = SmallRng::seed_from_u64(seed);
        watch(root.path());
        for life in 0..LIVES {
            let (dir, crashes) = (root.path().join("archive"), CRASHES.take().unwrap());
            let most = if rng.random() { 4 } else { 40 };
            let kill_at = Some(crashes.syncs + rng.random_range(0..most));
            CRASHES.set(Some(Crashes { kill_at, ..crashes }));
            let has_retention = seed % 2 == 1 && life > LIVES / 4;
            let life = AssertUnwindSafe(|| live(&dir, &mut rng, &mut promised, has_retention));
            let failure = panic::catch_unwind(life).err().filter(|cause| !cause.is::<()>());
            assert!(failure.is_none(), "seed {seed} failed");
            if rng.random_ratio(1, 3) {
                let (crashes, image) = (CRASHES.take().unwrap(), folder_in_memory());
                let (keeps_bytes, rng) = (rng.random(), RefCell::new(&mut rng));
                let keeps_names = |_: &Path| rng.borrow_mut().random();
                crashes.copy(root.path(), image.path(), &keeps_names, keeps_bytes);
                root = image;
                watch(root.path());
            }
        }
        CRASHES.take();
        // Only a life that has finished a table stays in the head, where it takes at most 12 bytes.
        let dir = root.path().join("archive");
        let head = History::open(&dir, unruly).unwrap().store.events.head();
        let [events, settled] =
            [disk::EVENT_TABLES, disk::SETTLED_TABLES].map(|it| files_under(&dir.join(it)).len());
        assert!(postcard::to_stdvec(&head.origins).unwrap().len() <= 12 * (events + settled + 10));
        assert!(settled > 0 || seed % 2 == 1);
    }
}
