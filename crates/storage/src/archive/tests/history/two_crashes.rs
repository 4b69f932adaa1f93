//! A kill at any sync, and then a power cut in the next life. What that life finds on opening may
//! not be durable yet, and each folder may lose its unsynced names while the others keep theirs.

use super::*;

const FOLDERS: [&str; 4] = ["events", "events/tables", "index/tables", "undated"];
/// The last event that the cut leaves, and the last before the cut.
const KEPT: u64 = 150;
const LOST: u64 = 4 * BATCH;
const BATCH: u64 = 70;

fn before_the_cut(number: u64) -> u64 {
    if number.is_multiple_of(3) { UNDATED } else { rising(number) }
}

fn after_the_cut(number: u64) -> u64 {
    before_the_cut(number).saturating_add(if number > KEPT { 5_000 } else { 0 })
}

/// What the store has been asked to do, and what it has said to be durable.
#[derive(Default)]
struct Progress {
    is_cut_requested: bool,
    promised: u64,
}

fn write(history: &mut History, progress: &mut Progress) {
    history.write(BATCH);
    progress.promised = history.last();
    while history.tidy() {}
}

fn cut(history: &mut History) {
    if history.last() > KEPT {
        history.writer.cut_back(&history.store, KEPT).unwrap();
    }
    history.dates = after_the_cut;
}

/// Merges both kinds of run, cuts, and begins a retention, which deletes the undated keys.
fn first_life(dir: &Path, progress: &mut Progress) {
    let mut history = History::open(dir, before_the_cut).unwrap();
    (0..LOST / BATCH).for_each(|_| write(&mut history, progress));
    *progress = Progress { is_cut_requested: true, promised: KEPT };
    cut(&mut history);
    progress.is_cut_requested = false;
    write(&mut history, progress);
    history.keep_newest(100);
    write(&mut history, progress);
}

/// The events are all of one history, and each key that is still wanted leads to its event.
fn assert_sound(dir: &Path, promised: u64) {
    let history = History::open(dir, before_the_cut).unwrap();
    let (store, floor, mut events) = (&history.store, history.writer.floor(), Vec::new());
    let numbers = floor.dropped + 1..history.last() + 1;
    while let Some(next) = numbers.clone().nth(events.len()) {
        store.events.read(next..numbers.end, &mut events).unwrap();
    }
    let is_history = |dates| numbers.clone().map(|it| dated_event(it, dates)).eq(events.clone());
    assert!(history.last() >= promised);
    assert!(is_history(before_the_cut) || is_history(after_the_cut));
    for (number, event) in numbers.zip(&events).step_by(7) {
        let key = IndexKey::of(event, store.secret()).unwrap();
        assert!(match key.dated() {
            Some(key) => store.dated.find(&key).unwrap() == Some(number),
            None if floor.keys_before_ms > 0 => true,
            None => store.undated.find(key.fingerprint).unwrap().contains(&number),
        });
    }
}

fn try_power_cuts(promised: u64) {
    let crashes = CRASHES.take().unwrap();
    let try_one = |keeps_names: &dyn Fn(&Path) -> bool| {
        let image = folder_in_memory();
        crashes.copy(&crashes.root, image.path(), keeps_names, false);
        assert_sound(&image.path().join("archive"), promised);
    };
    try_one(&|_| false);
    FOLDERS.into_iter().for_each(|behind| try_one(&|folder| !folder.ends_with(behind)));
    CRASHES.set(Some(crashes));
}

#[test]
fn a_power_cut_after_a_kill_at_any_step_loses_nothing_that_was_durable() {
    for kill_at in 0.. {
        let (root, mut progress) = (folder_in_memory(), Progress::default());
        let (dir, kill_at) = (root.path().join("archive"), Some(kill_at));
        CRASHES.set(Some(Crashes { root: root.path().into(), kill_at, ..Crashes::default() }));
        if let Err(cause) =
            panic::catch_unwind(AssertUnwindSafe(|| first_life(&dir, &mut progress)))
        {
            assert!(cause.is::<()>(), "it was not killed, and failed");
        } else {
            return assert!(kill_at > Some(50));
        }
        try_power_cuts(progress.promised);

        let mut history = History::open(&dir, before_the_cut).unwrap();
        try_power_cuts(progress.promised);
        if progress.is_cut_requested {
            cut(&mut history);
        } else if !history.last().is_multiple_of(BATCH) {
            history.dates = after_the_cut;
        }
        while history.tidy() {}
        try_power_cuts(progress.promised);
        write(&mut history, &mut progress);
        try_power_cuts(progress.promised);
    }
}

/// A lost payment that is sent again gets another number, so the index must not have that number
/// while the head from before the cut can still come back.
#[test]
fn a_key_that_is_used_again_after_a_cut_survives_a_kill_and_a_power_cut() {
    let resend = |history: &mut History| {
        let mut batch = Batch::new(KEPT + 1, batch::EVENTS_MIN);
        batch.push(&dated_event(LOST, before_the_cut), None);
        history.writer.write(&history.store, vec![Arc::new(batch)], history.floor, |_| {}).unwrap();
    };
    for syncs in 0.. {
        let (root, image) = (folder_in_memory(), folder_in_memory());
        let (dir, kill_at) = (root.path().join("archive"), Some(usize::MAX));
        CRASHES.set(Some(Crashes { root: root.path().into(), kill_at, ..Crashes::default() }));
        let is_killed_after = |syncs: usize, step: &dyn Fn(&mut History)| {
            let mut history = History::open(&dir, before_the_cut).unwrap();
            let crashes = CRASHES.take().unwrap();
            CRASHES.set(Some(Crashes { kill_at: Some(crashes.syncs + syncs), ..crashes }));
            panic::catch_unwind(AssertUnwindSafe(|| step(&mut history))).is_err()
        };
        History::open(&dir, before_the_cut).unwrap().write(LOST);
        // The new head has its name by then, though not durably.
        assert!(is_killed_after(1, &cut));
        if !is_killed_after(syncs, &resend) {
            return assert!(syncs > 5);
        }
        let crashes = CRASHES.take().unwrap();
        crashes.copy(&crashes.root, image.path(), &|_| false, false);
        assert_sound(&image.path().join("archive"), KEPT);
    }
}
