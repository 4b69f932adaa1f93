//! A store with a long history: what it costs, and what a crash leaves of it. These tests do the
//! work of the background jobs on their own thread, so that all of it can be counted and stopped.

mod copies;
mod crash_loop;
mod kin;
mod stray_writes;
mod two_crashes;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::{Cell, RefCell},
    collections::HashMap,
    fs::File,
    os::unix::fs::{FileExt, MetadataExt},
};

use uuid::Builder;

use super::*;
use crate::archive::{
    disk::Disk,
    store::{Floor, PARTS, Store, Writer},
    write_chunks::Pacing,
};

/// The date of the key of each event.
type Dates = fn(u64) -> u64;

/// Nearly in order, as keys come from clients whose clocks are right.
fn rising(number: u64) -> u64 {
    1_000 + number - number * 7 % 100
}

/// Some are very late, and some far ahead.
fn unruly(number: u64) -> u64 {
    match number % 16 {
        3 => number / 7,
        9 => (1 << 40) + number,
        _ => rising(number),
    }
}

/// In the place of a date, for a key that has none.
const UNDATED: u64 = u64::MAX;

fn dated_event(number: u64, dates: Dates) -> Event {
    if dates(number) == UNDATED {
        return event(number);
    }
    let random = *u128::from(number.wrapping_mul(key::SCATTER)).to_be_bytes().last_chunk().unwrap();
    let mut event = event(number);
    let Fact::Transfer { transfer, .. } = &mut event.fact else { unreachable!() };
    transfer.id.key =
        Builder::from_unix_timestamp_millis(dates(number), &random).into_uuid().into();
    event
}

struct History {
    store: Store,
    writer: Writer,
    dates: Dates,
    floor: Floor,
}

impl History {
    fn open(dir: &Path, dates: Dates) -> Result<Self> {
        let pool = ArchivePool::new(MIB, 1).shared;
        let disk = Disk { dir: dir.into(), archive: 0, cache: pool.cache.clone() };
        let (store, writer) = Store::open(disk, || Pacing::new(&pool, &Arc::default()))?;
        Ok(Self { floor: writer.floor(), store, writer, dates })
    }

    fn last(&self) -> u64 {
        self.writer.last()
    }

    fn write(&mut self, count: u64) {
        let first = self.last().max(self.floor.dropped) + 1;
        let mut batch = Batch::new(first, batch::EVENTS_MIN);
        (first..first + count).for_each(|it| batch.push(&dated_event(it, self.dates), None));
        self.writer.write(&self.store, vec![Arc::new(batch)], self.floor, |_| {}).unwrap();
    }

    fn tidy(&self) -> bool {
        self.store.tidy(self.writer.floor()).unwrap()
    }

    fn keep_newest(&mut self, count: u64) {
        let dropped = self.floor.dropped.max(self.last().saturating_sub(count));
        self.floor = Floor { dropped, keys_before_ms: dropped };
    }

    fn find(&self, number: u64) -> Option<u64> {
        let event = dated_event(number, self.dates);
        let key = IndexKey::of(&event, self.store.secret()).unwrap().dated().unwrap();
        self.store.dated.find(&key).unwrap()
    }

    fn assert_has(&self, number: u64) {
        let mut events = Vec::new();
        self.store.events.read(number..number + 1, &mut events).unwrap();
        assert_eq!(events, [dated_event(number, self.dates)]);
        if (self.dates)(number) >= self.writer.floor().keys_before_ms {
            assert_eq!(self.find(number), Some(number));
        }
    }

    fn assert_has_one_in(&self, stride: usize) {
        (self.writer.floor().dropped + 1..=self.last()).rev().step_by(stride).for_each(|number| {
            self.assert_has(number);
        });
    }

    /// Gives the bytes that it verified.
    fn scrub(&self) -> Result<u64> {
        let mut total = 0;
        for part in 0..PARTS {
            let mut below = u64::MAX;
            while let Some((number, bytes)) = self.store.verify(part, below)? {
                (below, total) = (number, total + bytes);
            }
        }
        Ok(total)
    }
}

/// These tests sync many thousand times, and do not need a disk for it.
fn folder_in_memory() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn bytes_under(dir: &Path) -> u64 {
    files_under(dir).iter().map(|file| file.metadata().unwrap().len()).sum()
}

thread_local!(static HELD: Cell<i64> = const { Cell::new(0) });

/// Counts what each thread has allocated and not freed.
struct Counting;

#[global_allocator]
static COUNTING: Counting = Counting;

#[allow(unsafe_code, reason = "it only passes calls on")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as i64);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as i64);
        unsafe { System.dealloc(memory, layout) }
    }
}

/// The bytes that `work` reads and writes.
#[cfg(target_os = "linux")]
fn traffic_of(work: impl FnOnce()) -> u64 {
    let so_far = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().take(2).map(|it| it["rchar: ".len()..].parse::<u64>().unwrap()).sum()
    };
    let before = so_far();
    work();
    so_far() - before
}

#[cfg(target_os = "linux")]
#[derive(Debug, Default)]
struct Costs {
    /// The bytes read and written for an average batch, merging included.
    batch: u64,
    /// The most for one write, or for one step of merging, which is all that a write can wait for.
    step: u64,
    opening: u64,
    /// For reading one event and finding its key, with a cold cache.
    lookup: u64,
    /// The most that was allocated between two batches, and the most files open after many reads.
    memory: i64,
    open_files: usize,
}

/// The costs of the last of so many batches, which go on from those that are in `dir`.
#[cfg(target_os = "linux")]
fn costs_after(dir: &Path, batches: u64, dates: Dates) -> Costs {
    const EVENTS: u64 = 24;
    const MEASURED: u64 = 1_000;
    let mut history = History::open(dir, dates).unwrap();
    while history.last() < (batches - MEASURED) * EVENTS {
        history.write(EVENTS);
        while history.tidy() {}
    }
    drop(history);

    let (mut costs, before, mut history) = (Costs::default(), HELD.get(), None);
    costs.opening = traffic_of(|| history = History::open(dir, dates).ok());
    let mut history = history.unwrap();
    costs.lookup = traffic_of(|| history.assert_has(history.last() / 3));
    for _ in 0..MEASURED {
        let (mut bytes, mut has_more) = (traffic_of(|| history.write(EVENTS)), true);
        loop {
            (costs.batch, costs.step) = (costs.batch + bytes, costs.step.max(bytes));
            costs.memory = costs.memory.max(HELD.get() - before);
            if !has_more {
                break;
            }
            bytes = traffic_of(|| has_more = history.tidy());
        }
    }
    costs.batch /= MEASURED;
    history.assert_has_one_in(history.last() as usize / 2_000);
    costs.memory = costs.memory.max(HELD.get() - before);
    costs.open_files = open_files_under(dir);
    println!("after {batches} batches: {costs:?}");
    costs
}

/// A busy shard makes 5,000 batches a day, so `TOLLGATE_TEST_BATCHES=1825000` is a year. The batches
/// are small here, and so are the tables, so that about as many keys are settled for each merge.
#[cfg(target_os = "linux")]
#[test]
fn work_memory_and_open_files_do_not_grow_with_the_history() {
    let batches = std::env::var("TOLLGATE_TEST_BATCHES").map_or(12_000, |it| it.parse().unwrap());
    let dir = folder_in_memory();
    let [young, old] = [2_000, batches].map(|batches| costs_after(dir.path(), batches, rising));
    assert!(old.batch <= young.batch * 5 / 4 && old.step <= young.step * 5 / 4);
    assert!(old.opening < 8 << 10 && old.lookup < 12 << 10);
    assert!(old.memory < MIB as i64 / 2 && old.open_files == 0);
}

/// Keys that cannot be settled are merged again and again, and still no write waits for long.
#[cfg(target_os = "linux")]
#[test]
fn keys_in_no_order_cost_only_the_logarithm_of_their_number() {
    let (dir, scattered) = (folder_in_memory(), |number: u64| number.reverse_bits() >> 20);
    let [young, old] = [1_500, 6_000].map(|batches| costs_after(dir.path(), batches, scattered));
    assert!(old.batch <= young.batch * 2 && old.step <= young.step * 5 / 4);
    assert!(old.memory < MIB as i64 / 2 && old.open_files == 0);
}

#[test]
fn every_key_is_found_while_merges_overlap_and_restarts_cut_them_short() {
    for dates in [rising, unruly] {
        let dir = folder_in_memory();
        let mut history = History::open(dir.path(), dates).unwrap();
        for round in 1..=120 {
            history.write(1 + round * 37 % 700);
            history.tidy();
            history.assert_has_one_in(101);
            if round % 50 == 0 {
                history = History::open(dir.path(), dates).unwrap();
            }
        }
        history.assert_has_one_in(1);
        assert!((1..2_000).all(|more| history.find(history.last() + more).is_none()));
        assert!(files_under(&dir.path().join("index/settled")).len() > 1);
    }
}

/// A key can be used again once it has been forgotten, and an index can be ahead of another history.
#[test]
fn the_number_that_was_added_last_counts_even_if_an_earlier_one_was_settled() {
    let dir = folder_in_memory();
    let mut history = History::open(dir.path(), rising).unwrap();
    let event = dated_event(5, rising);
    let key = IndexKey::of(&event, history.store.secret()).unwrap().dated().unwrap();
    for again in [900, 800, 700] {
        history.store.dated.add(vec![(key, again)]).unwrap();
        for _ in 0..20 {
            assert_eq!(
                history.find(5),
                Some(if again == 900 && history.last() > 0 { 5 } else { again })
            );
            history.write(500);
            while history.tidy() {}
        }
    }
}

#[test]
fn a_cut_may_fall_anywhere_in_a_table_and_leaves_nothing_in_the_cache() {
    for kept in [0, 1, 64, 1_023, 1_024, 1_025, 1_500, 3_072, 3_100, 3_499] {
        let dir = folder_in_memory();
        let mut history = History::open(dir.path(), rising).unwrap();
        (0..5).for_each(|_| history.write(700));
        history.assert_has_one_in(7);
        history.writer.cut_back(&history.store, kept).unwrap();
        History::open(dir.path(), rising).unwrap().assert_has_one_in(7);
        history.dates = |number| rising(number) + 500_000;
        (0..6).for_each(|_| history.write(700));
        (kept + 1..=history.last()).for_each(|number| history.assert_has(number));
        history.dates = rising;
        (1..=kept).for_each(|number| history.assert_has(number));
        history.scrub().unwrap();
    }
}

#[test]
fn a_key_of_the_date_0_lasts_for_as_long_as_its_event() {
    let dir = folder_in_memory();
    let dates = |number| if number % 10 == 0 { 0 } else { rising(number) };
    let mut history = History::open(dir.path(), dates).unwrap();
    for _ in 0..100 {
        history.keep_newest(10_000);
        history.write(500);
        while history.tidy() {}
        let oldest = (history.floor.dropped + 1).next_multiple_of(10);
        assert_eq!(history.find(oldest), Some(oldest));
    }
    assert_eq!(history.find(10), None);
}

#[test]
fn with_a_retention_the_files_level_off() {
    let dir = folder_in_memory();
    let mut history = History::open(dir.path(), rising).unwrap();
    let mut most_bytes_in = |rounds| {
        let round = |_| {
            history.keep_newest(10_000);
            history.write(500);
            while history.tidy() {}
            history.assert_has_one_in(97);
            bytes_under(dir.path())
        };
        (0..rounds).map(round).max().unwrap()
    };
    let (early, late) = (most_bytes_in(60), most_bytes_in(200));
    assert!(late <= early * 5 / 4, "{early} and then {late}");

    // The traffic all but ends.
    for _ in 0..3 {
        history.keep_newest(1);
        history.floor.keys_before_ms += 2_000;
        history.write(1);
        while history.tidy() {}
    }
    assert!(bytes_under(dir.path()) < early / 10 && history.scrub().is_ok());
}

#[test]
fn a_damaged_or_missing_file_is_found_and_never_gives_a_wrong_answer() {
    let dir = folder_in_memory();
    let mut history = History::open(dir.path(), rising).unwrap();
    for _ in 0..23 {
        history.write(401);
        while history.tidy() {}
    }
    let last = history.last();
    for file in files_under(dir.path()) {
        let sound = fs::read(&file).unwrap();
        for place in (0..=8).map(|eighths| (sound.len() - 1) * eighths / 8).map(Some).chain([None])
        {
            let mut bytes = sound.clone();
            place.inspect(|&place| bytes[place] ^= 1);
            place.map_or_else(|| fs::remove_file(&file), |_| fs::write(&file, bytes)).unwrap();
            let found = History::open(dir.path(), rising).and_then(|history| {
                for number in (1..=last).step_by(53) {
                    let event = dated_event(number, rising);
                    let key = IndexKey::of(&event, history.store.secret()).unwrap();
                    let found = history.store.dated.find(&key.dated().unwrap());
                    assert!(found.is_err() || found.unwrap() == Some(number));
                }
                history.scrub()
            });
            assert!(matches!(found, Err(Error::Damaged(_))), "{file:?} {place:?}");
        }
        fs::write(file, sound).unwrap();
    }
}

#[test]
fn a_walk_gives_the_events_of_all_tables_and_none_that_is_damaged() {
    let dir = folder_in_memory();
    let mut history = History::open(dir.path(), rising).unwrap();
    history.write(3_500);
    let walked = || {
        let mut walk = crate::archive::events::Walk::new(&history.store.events);
        let events = (1..=3_500).rev().filter_map(|number| Some((number, walk.event(number)?)));
        events.inspect(|(number, event)| assert_eq!(*event, dated_event(*number, rising))).count()
    };
    assert_eq!(walked(), 3_500);
    let table = dir.path().join("events/tables/1");
    File::options().write(true).open(&table).unwrap().write_all_at(b"damage", 40).unwrap();
    assert_eq!(walked(), 3_500 - 64);
    fs::remove_file(table).unwrap();
    assert_eq!(walked(), 3_500 - 1_024);
}

thread_local!(static CRASHES: RefCell<Option<Crashes>> = const { RefCell::new(None) });

/// Keeps track of what has been synced, and tries every crash just before and after each sync.
#[derive(Default)]
struct Crashes {
    root: PathBuf,
    /// The synced bytes of each inode, and the synced names in each folder. Holding the files open
    /// keeps their inodes from being used again.
    contents: HashMap<u64, (File, Vec<u8>)>,
    names: HashMap<u64, (File, Vec<(PathBuf, File)>)>,
    /// The last event that was said to be durable.
    promised: u64,
    tried: usize,
    /// If it is set, no crash is tried, and the store is killed in place of its sync with this number.
    kill_at: Option<usize>,
    syncs: usize,
}

/// Called by the store, which has just synced the file or folder at `path` if `is_synced`.
pub(in crate::archive) fn note_sync(path: &Path, is_synced: bool) {
    // It is taken, so that the stores which are opened here stage no crashes of their own.
    let Some(mut crashes) = CRASHES.take() else { return };
    if is_synced {
        let file = File::open(path).unwrap();
        let inode = file.metadata().unwrap().ino();
        if path.is_dir() {
            crashes.names.insert(inode, (file, names_in(path)));
        } else {
            crashes.contents.insert(inode, (file, fs::read(path).unwrap()));
        }
    }
    if crashes.kill_at.is_none() {
        for kept in [(true, true), (true, false), (false, true), (false, false)] {
            crashes.try_one(kept);
        }
    }
    let is_killed = !is_synced && crashes.kill_at == Some(crashes.syncs);
    crashes.syncs += usize::from(!is_synced);
    CRASHES.set(Some(crashes));
    if is_killed {
        panic::resume_unwind(Box::new(()));
    }
}

fn names_in(dir: &Path) -> Vec<(PathBuf, File)> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), File::open(path).unwrap())).collect()
}

impl Crashes {
    /// `kept` says whether names, and whether bytes, survive without having been synced.
    fn try_one(&mut self, (keeps_names, keeps_bytes): (bool, bool)) {
        let image = folder_in_memory();
        self.copy(&self.root, image.path(), &|_| keeps_names, keeps_bytes);
        let mut history = History::open(&image.path().join("archive"), unruly).unwrap();
        assert!(history.last() >= self.promised);
        history.assert_has_one_in(199);
        history.write(70);
        history.tidy();
        history.assert_has_one_in(211);
        history.scrub().unwrap();
        self.tried += 1;
    }

    fn copy(&self, from: &Path, to: &Path, keeps_names: &dyn Fn(&Path) -> bool, keeps_bytes: bool) {
        self.copy_folder((from, fs::metadata(from).unwrap().ino()), to, keeps_names, keeps_bytes);
    }

    /// A folder's synced names go with its inode, since it may have been renamed or replaced.
    fn copy_folder(
        &self,
        (from, inode): (&Path, u64),
        to: &Path,
        keeps_names: &dyn Fn(&Path) -> bool,
        keeps_bytes: bool,
    ) {
        let live = keeps_names(from).then(|| names_in(from));
        let synced = self.names.get(&inode).map(|(_, names)| names);
        for (path, file) in live.as_ref().or(synced).into_iter().flatten() {
            let (copy, metadata) = (to.join(path.file_name().unwrap()), file.metadata().unwrap());
            if metadata.is_dir() {
                fs::create_dir(&copy).unwrap();
                self.copy_folder((path, metadata.ino()), &copy, keeps_names, keeps_bytes);
            } else if keeps_bytes {
                let mut bytes = vec![0; metadata.len() as usize];
                file.read_exact_at(&mut bytes, 0).unwrap();
                fs::write(copy, bytes).unwrap();
            } else {
                let synced = self.contents.get(&metadata.ino());
                fs::write(copy, synced.map_or(&[][..], |(_, bytes)| bytes)).unwrap();
            }
        }
    }
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_loses_nothing_that_was_durable() {
    let root = folder_in_memory();
    let dir = root.path().join("archive");
    CRASHES.set(Some(Crashes { root: root.path().into(), ..Crashes::default() }));
    let (mut history, mut has_settled) = (History::open(&dir, unruly).unwrap(), false);
    for round in 0..26 {
        match round {
            // A copy skips within a table, and then beyond it.
            17 => history.floor.dropped = history.last() + 130,
            21 => history.floor.dropped = history.last() + 5_000,
            12.. => history.keep_newest(2_000),
            _ => {}
        }
        history.write([700, 1, 900, 63, 1_000][round % 5]);
        CRASHES.with_borrow_mut(|crashes| crashes.as_mut().unwrap().promised = history.last());
        history.tidy();
        has_settled |= dir.join("index/settled/0").exists();
    }
    assert!(CRASHES.take().unwrap().tried > 1_000);
    assert!(has_settled && !dir.join("index/settled/0").exists());
    assert!(!dir.join("events/tables/0").exists());
}
