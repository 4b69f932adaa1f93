//! The copies that a doubling of the shards makes of a server's replicas.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use tempfile::TempDir;
use tollgate_ledger::{Mark, Op, WalletId};

use super::{
    folder::shell,
    shared::{machine, node, shared_cluster, write_of},
    *,
};
use crate::{Error, ReplicaFolder, files::Files};

/// Two shards, doubled so many times.
fn doubled(doublings: u16) -> Cluster {
    let mut cluster = shared_cluster(2);
    cluster
        .machines
        .push(tollgate_wire::Machine { name: "other".into(), ..cluster.machines[0].clone() });
    let seats = cluster.shards.iter_mut().flat_map(|shard| &mut shard.seats);
    (2..).zip(seats).for_each(|(port, seat)| seat.port = port);
    (1..=doublings).fold(cluster, |it, round| {
        it.doubled(&Vec::from_iter((100 * round..).take(it.nodes().count()))).unwrap()
    })
}

#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    memory: MemoryDisk,
}

/// What a replica starts from: the verdict on its disk, its mark, its snapshot and its records.
type Found = (Disk, bool, u64, String);

fn find_one(store: &Store<impl Archive>, cluster: &Cluster, shard: u16) -> Found {
    let Opened { disk, snapshot, recovered, .. } =
        store.open_replica(cluster, node(shard)).unwrap();
    let records = (recovered.standing(), Vec::from_iter(recovered.entries()));
    (disk, store.vouches_for(node(shard)), snapshot.index, format!("{records:?}"))
}

impl Machine {
    /// Each replica has a vote, a snapshot at entry 5, and entries in several segments. The mark vouches for both.
    fn in_use() -> Self {
        let (this, cluster) = (Self::default(), doubled(0));
        this.disk.found(&cluster, &machine()).unwrap();
        let (store, mut log) = this.start(&cluster).unwrap();
        for shard in 0..2 {
            let mut opened = store.open_replica(&cluster, node(shard)).unwrap();
            log.append(&[write_of(shard, [standing(1 + shard as u8)])]).unwrap();
            for index in 1..=10 + u64::from(shard) {
                log.append(&[write_of(shard, [entry(index, 700)])]).unwrap();
            }
            opened.snapshots.save(position(5), &opened.books).unwrap();
        }
        store.vouch_for(&[node(0), node(1)]).unwrap();
        this
    }

    fn start(&self, cluster: &Cluster) -> Result<(Store<MemoryArchive>, Log)> {
        self.disk.open_with_mark(cluster, &machine(), &self.memory)
    }

    fn find(&self, cluster: &Cluster) -> Vec<Found> {
        let (store, _log) = self.start(cluster).unwrap();
        (0..cluster.shard_count()).map(|shard| find_one(&store, cluster, shard)).collect()
    }

    fn vote(&self, cluster: &Cluster, shard: u16, term: u8) {
        let (store, mut log) = self.start(cluster).unwrap();
        let _opened = store.open_replica(cluster, node(shard)).unwrap();
        log.append(&[write_of(shard, [standing(term)])]).unwrap();
    }
}

#[test]
fn a_copy_has_all_that_its_original_had_promised_however_many_doublings_it_has_missed() {
    for doublings in [1, 2] {
        let machine = Machine::in_use();
        let originals = machine.find(&doubled(0));
        assert!(originals.iter().all(|it| (it.0, it.1, it.2) == (Disk::Intact, true, 5)));
        let expected = Vec::from_iter(originals.iter().cycle().take(2 << doublings).cloned());
        assert_eq!(machine.find(&doubled(doublings)), expected);
        assert_eq!(machine.find(&doubled(doublings)), expected);
    }
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_loses_nothing() {
    let expected = Machine::in_use().find(&doubled(1));
    for steps in 0.. {
        let mut is_done = false;
        for crash in [None, Some(1), Some(2), Some(3), Some(4)] {
            let machine = Machine::in_use();
            machine.disk.fail_after(steps);
            is_done = machine.start(&doubled(1)).is_ok();
            crash.map_or_else(|| machine.disk.heal(), |seed| machine.disk.crash(steps * 5 + seed));
            assert_eq!(machine.find(&doubled(1)), expected, "after {steps} steps and {crash:?}");
        }
        if is_done {
            return assert!(steps > 20);
        }
    }
}

#[test]
fn a_copy_is_doubted_with_its_original() {
    let verdicts =
        |it: &Machine| Vec::from_iter(it.find(&doubled(1)).iter().map(|it| (it.0, it.1)));
    let mut machine = Machine::in_use();
    let before = machine.disk.image();
    machine.vote(&doubled(1), 2, 9);
    machine.disk = before;
    assert_eq!(verdicts(&machine), [(Disk::Old, false); 4]);

    let machine = Machine::in_use();
    let folder =
        |shard| machine.disk.replica_folder(&doubled(0), &super::shared::machine(), node(shard));
    folder(0).replace_with_copy_of(&folder(0).copy());
    folder(1).wipe();
    let [copied, lost] = [(Disk::Copied, false), (Disk::Lost, false)];
    assert_eq!(verdicts(&machine), [copied, lost, copied, lost]);
}

#[test]
fn the_halves_are_never_copied_again_nor_run_by_the_old_file() {
    let machine = Machine::in_use();
    machine.vote(&doubled(1), 0, 9);
    let apart = machine.find(&doubled(1));
    assert_ne!(apart[0], apart[2]);
    machine.disk.remove("doubled-1").unwrap();
    assert_eq!(machine.find(&doubled(1)), apart);
    assert!(matches!(machine.start(&doubled(0)), Err(Error::Doubled)));
}

/// A founded folder on the real disk, with its cluster files from before and after a doubling.
fn real_folder(name: &str) -> (TempDir, [Cluster; 2]) {
    let id = format!("{name}-{}", std::process::id());
    let files = [0, 1].map(|doublings| Cluster { id: id.clone(), ..doubled(doublings) });
    let dir = TempDir::new().unwrap();
    crate::found(dir.path(), &files[0], &machine()).unwrap();
    (dir, files)
}

#[test]
fn a_snapshot_that_both_halves_share_is_not_added_to() {
    let (dir, [_, new]) = real_folder("shared-snapshot");
    let (store, _log) = crate::open(dir.path(), &new, &machine(), u64::MAX).unwrap();
    let mut lower = store.open_replica(&new, node(0)).unwrap();
    lower.books.note_snapshot(lower.snapshot);
    lower.snapshots.save(position(5), &lower.books).unwrap();
    assert_eq!(store.open_replica(&new, node(2)).unwrap().snapshot, Position::default());
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}

#[test]
fn the_history_is_linked_and_each_half_then_writes_its_own() {
    let (dir, [old, new]) = real_folder("shared-history");
    let open = |cluster: &Cluster, shard| {
        let (store, _) = crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap();
        store.open_replica(cluster, node(shard)).unwrap().archive
    };
    let event = |shard: u16, number| super::archive::event(number + 10_000 * u64::from(shard));
    let grow = |mut archive: DiskArchive, shard, last| {
        (archive.last() + 1..=last).for_each(|number| archive.append(event(shard, number)));
        archive.handle().make_durable(last).unwrap();
    };
    grow(open(&old, 0), 1, 2_500);
    [0, 2].into_iter().for_each(|shard| grow(open(&new, shard), shard, 5_000));

    for shard in [0, 2] {
        let expected = |number| event(if number <= 2_500 { 1 } else { shard }, number);
        let archive = open(&new, shard);
        assert!(archive.read(1, usize::MAX).into_iter().eq((1..=5_000).map(expected)));
        for number in [1, 2, 2_495, 2_501, 4_999] {
            let event = expected(number);
            assert_eq!(archive.find(Mark::Decision, event.mark().unwrap().1), Some(number));
        }
    }
    let first = fs::metadata(dir.path().join("2.0/archive/events/tables/0")).unwrap();
    assert_eq!(first.nlink(), 2);
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}

/// Bug 556. A server that was away has had no chance to refuse. `/dev/shm` is another volume.
#[test]
fn the_halves_get_histories_of_their_own_whatever_is_a_symbolic_link_or_on_another_volume() {
    let parts = ["0.0", "0.0/archive", "0.0/archive/events", "0.0/archive/events/tables/2"];
    for (part, is_apart) in parts.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (dir, [old, new]) = real_folder("linked");
        let open = |cluster| crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap().0;
        advance(&mut open(&old).open_replica(&old, node(0)).unwrap(), 2);
        let elsewhere =
            if is_apart { TempDir::new_in("/dev/shm") } else { TempDir::new() }.unwrap();
        let target = elsewhere.path().join("moved");
        shell(dir.path(), &format!("mv {part} {0} && ln -s {0} {part}", target.display()));
        let store = open(&old);
        store.preparation().expect_doubling(Instant::now());
        let mut whole = store.open_replica(&old, node(0)).unwrap();
        whole.snapshots.save(position(3), &whole.books).unwrap();
        let is_refused = ReplicaFolder::all_in(dir.path())[0].unlinkable(dir.path()).is_some();
        assert_eq!(is_refused, is_apart || part != "0.0", "{part}");
        let is_history_apart = is_apart && ["0.0/archive", "0.0/archive/events"].contains(&part);
        assert_eq!(store.preparation().take_failure(node(0)).is_some(), is_history_apart, "{part}");
        drop((whole, store));

        let event = |shard: u16, number| super::archive::event(number + 10_000 * u64::from(shard));
        for shard in [0, 2] {
            let mut archive = open(&new).open_replica(&new, node(shard)).unwrap().archive;
            assert_eq!(archive.last(), 2_500, "{part}");
            (2_501..=4_000).for_each(|number| archive.append(event(shard, number)));
            archive.handle().make_durable(4_000).unwrap();
        }
        for shard in [0, 2] {
            let archive = open(&new).open_replica(&new, node(shard)).unwrap().archive;
            let expected = |number| event(if number <= 2_500 { 0 } else { shard }, number);
            assert!(
                archive.read(1, usize::MAX).into_iter().eq((1..=4_000).map(expected)),
                "{part}"
            );
        }
        assert!(
            ReplicaFolder::all_in(dir.path()).iter().all(|it| it.sharer_of_history().is_none())
        );
        fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
    }
}

#[test]
fn an_empty_folder_with_the_name_of_a_copy_does_not_pass_for_one() {
    let (dir, [old, new]) = real_folder("forestalled");
    let open = |cluster| crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap().0;
    advance(&mut open(&old).open_replica(&old, node(0)).unwrap(), 2);
    fs::create_dir(dir.path().join("2.0")).unwrap();
    assert_eq!(open(&new).open_replica(&new, node(2)).unwrap().snapshot, position(2));
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}

/// Opens wallet `number`, with a history that has grown by 2,500 events, and saves a snapshot.
fn advance(opened: &mut Opened<DiskArchive>, number: u64) {
    let open = Op::Open(vec![WalletId::new(number).unwrap()]);
    opened.books.apply(&open, 0, &mut MemoryArchive::default()).unwrap();
    let last = opened.archive.last() + 2_500;
    (last - 2_499..=last).for_each(|it| opened.archive.append(super::archive::event(it)));
    opened.archive.handle().make_durable(last).unwrap();
    opened.snapshots.save(position(number), &opened.books).unwrap();
}

#[test]
fn a_prepared_doubling_takes_the_books_and_the_links_that_are_current_and_no_others() {
    for is_stale in [false, true] {
        let (dir, [old, new]) = real_folder(&format!("prepared-{is_stale}"));
        let open = |cluster| crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap().0;
        let store = open(&old);
        let (preparation, mut whole) =
            (store.preparation().clone(), store.open_replica(&old, node(0)).unwrap());
        preparation.expect_doubling(Instant::now());
        // Only books that have stayed in memory can know of this.
        whole.books.note_snapshot(position(1));
        advance(&mut whole, 2);
        if is_stale {
            whole.snapshots.preparation = Default::default();
            advance(&mut whole, 4);
        }
        let (books, events) = (whole.books.clone(), whole.archive.read(1, usize::MAX));
        drop((whole, store));
        let tables = |folder: &str| dir.path().join(folder).join("archive/events/tables");
        let staged = fs::metadata(tables("0.0/staged")).unwrap().ino();
        // It is copied only if the folder is listed, which would take longer with each table.
        fs::write(tables("0.0").join("99"), "x").unwrap();

        let store = open(&new);
        store.preparation().inherit(&preparation, (0..4).map(node));
        for (shard, is_first_opening) in [(0, true), (2, true), (2, false)] {
            let half = store.open_replica(&new, node(shard)).unwrap();
            assert!(half.books == books && half.archive.read(1, usize::MAX) == events);
            assert_eq!(half.books.changed_since().is_some(), is_first_opening && !is_stale);
        }
        assert_eq!(fs::metadata(tables("2.0")).unwrap().ino(), staged);
        assert!(!tables("2.0").join("99").exists() && !dir.path().join("0.0/staged").exists());
        fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
    }
}

#[test]
fn a_prepared_doubling_links_the_tables_that_follow_a_later_skip() {
    let (dir, [old, new]) = real_folder("skipped");
    let open = |cluster| crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap().0;
    let store = open(&old);
    store.preparation().expect_doubling(Instant::now());
    let mut whole = store.open_replica(&old, node(0)).unwrap();
    advance(&mut whole, 2);
    whole.snapshots.preparation = Default::default();
    whole.archive.skip_to(50_000);
    advance(&mut whole, 4);
    let events = whole.archive.read(50_000, usize::MAX);
    drop((whole, store));
    let half = open(&new).open_replica(&new, node(2)).unwrap();
    assert!(events.len() == 2_500 && half.archive.read(50_000, usize::MAX) == events);
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}

#[test]
fn links_for_a_doubling_that_does_not_come_are_removed() {
    let (dir, [old, _]) = real_folder("unprepared");
    let staged = dir.path().join("0.0/staged");
    let (store, _log) = crate::open(dir.path(), &old, &machine(), u64::MAX).unwrap();
    store.preparation().expect_doubling(Instant::now());
    advance(&mut store.open_replica(&old, node(0)).unwrap(), 2);
    assert!(staged.exists());
    let mut opened = store.open_replica(&old, node(0)).unwrap();
    assert!(!staged.exists());

    advance(&mut opened, 4);
    store.expire_preparation(Instant::now() + Duration::from_secs(600));
    let is_gone = |_| {
        std::thread::sleep(Duration::from_millis(10));
        !staged.exists()
    };
    assert!((0..3_000).any(is_gone));
    advance(&mut opened, 6);
    assert!(!staged.exists());
    fs::remove_file(crate::mark_path(&old, &machine()).unwrap()).ok();
}

#[test]
fn the_room_that_a_doubling_needs_includes_the_table_that_each_half_copies() {
    let (dir, [old, _]) = real_folder("room");
    let (store, _log) = crate::open(dir.path(), &old, &machine(), u64::MAX).unwrap();
    let mut archive = store.open_replica(&old, node(0)).unwrap().archive;
    (1..=2_500).for_each(|number| archive.append(super::archive::event(number)));
    archive.handle().make_durable(2_500).unwrap();
    let open_table = fs::metadata(dir.path().join("0.0/archive/events/tables/2")).unwrap().len();
    let with_history = crate::bytes_to_double(dir.path());
    fs::remove_dir_all(dir.path().join("0.0/archive/events")).unwrap();
    assert!(open_table > 0 && with_history >= crate::bytes_to_double(dir.path()) + open_table);
    fs::remove_file(crate::mark_path(&old, &machine()).unwrap()).ok();
}

/// Replicas that have processes of their own, in folders beside each other on the real disk.
struct Apart {
    all: TempDir,
    files: [Cluster; 3],
}

impl Apart {
    /// Shard 0's has a vote and some entries, and its mark vouches for it.
    fn in_use(name: &str) -> Self {
        let id = format!("{name}-{}", std::process::id());
        let files = [0, 1, 2].map(|doublings| Cluster { id: id.clone(), ..doubled(doublings) });
        let this = Self { all: TempDir::new().unwrap(), files };
        crate::found(&this.dir(0), &this.files[0], &ServerId::Replica(node(0))).unwrap();
        let (store, mut log) = this.start(0, 0);
        let _opened = store.open_replica(&this.files[0], node(0)).unwrap();
        log.append(&[write_of(0, [standing(3)])]).unwrap();
        (1..=10).for_each(|index| log.append(&[write_of(0, [entry(index, 700)])]).unwrap());
        store.vouch_for(&[node(0)]).unwrap();
        this
    }

    fn dir(&self, shard: u16) -> PathBuf {
        self.all.path().join(node(shard).to_string())
    }

    fn start(&self, doublings: usize, shard: u16) -> (Store, Log) {
        let server = ServerId::Replica(node(shard));
        crate::open(&self.dir(shard), &self.files[doublings], &server, u64::MAX).unwrap()
    }

    fn find(&self, doublings: usize, shard: u16) -> Found {
        find_one(&self.start(doublings, shard).0, &self.files[doublings], shard)
    }

    fn is_awaited(&self, doublings: usize, shard: u16) -> bool {
        crate::awaited_original(&self.dir(shard), &self.files[doublings], node(shard)).is_some()
    }

    fn remove_mark(&self, shard: u16) {
        let server = ServerId::Replica(node(shard));
        fs::remove_file(crate::mark_path(&self.files[2], &server).unwrap()).ok();
    }
}

impl Drop for Apart {
    fn drop(&mut self) {
        (0..8).for_each(|shard| self.remove_mark(shard));
    }
}

#[test]
fn a_replica_with_a_process_of_its_own_makes_folders_for_its_copies_which_wait_until_then() {
    for path in [&[1][..], &[2], &[1, 2]] {
        let (apart, last) = (Apart::in_use("apart"), *path.last().unwrap());
        let original = apart.find(0, 0);
        assert_eq!((original.0, original.1), (Disk::Intact, true));
        for &doublings in path {
            assert!(apart.is_awaited(doublings, (2 << doublings) - 2));
            for shard in (0..2 << doublings).step_by(2) {
                assert!(!apart.is_awaited(doublings, shard));
                assert_eq!(apart.find(doublings, shard), original);
            }
        }
        // Shard 1's original has no folder, so its copy is filled by its peers.
        assert!(!apart.is_awaited(last, 3));
    }
}

#[test]
fn such_a_copy_has_a_mark_only_if_its_original_had_and_is_never_made_twice() {
    let apart = Apart::in_use("apart-unmarked");
    apart.remove_mark(0);
    assert_eq!([0, 2].map(|shard| apart.find(1, shard).1), [false; 2]);
    fs::remove_dir_all(apart.dir(2)).unwrap();
    apart.find(1, 0);
    assert!(!apart.is_awaited(1, 2));
    assert_eq!(apart.find(1, 2).0, Disk::Lost);
}

#[test]
fn such_a_fork_is_finished_or_made_again_after_an_interruption() {
    for inside in ["doubled-1", "doubling-1"] {
        let apart = Apart::in_use("apart-interrupted");
        let (original, inner) = (apart.find(1, 0), apart.dir(0).join(inside));
        fs::rename(apart.dir(0).join("doubled-1"), &inner).unwrap();
        fs::rename(apart.dir(2), inner.join("2.0")).unwrap();
        assert!(apart.is_awaited(1, 2));
        assert_eq!([0, 2].map(|shard| apart.find(1, shard)), [original.clone(), original]);
    }
}

/// Bug 522. The second command puts an old folder back beside the true log.
#[test]
fn a_new_mode_is_held_against_neither_half_and_hides_no_copy() {
    for (command, disk) in [("true", Disk::Intact), ("cp -a old/. 0.0", Disk::Copied)] {
        let (dir, [old, new]) = real_folder("relabelled");
        let open = |cluster| crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap();
        let (store, mut log) = open(&old);
        let mut whole = store.open_replica(&old, node(0)).unwrap();
        log.append(&[write_of(0, (1..=9).map(|index| entry(index, 10)))]).unwrap();
        shell(dir.path(), "mkdir old; cp -a 0.0/identity 0.0/snapshot old");
        whole.snapshots.save(position(5), &whole.books).unwrap();
        log.append(&[write_of(0, [standing(1)])]).unwrap();
        store.vouch_for_all().unwrap();
        drop((whole, store, log));
        shell(dir.path(), &format!("sleep 0.05; {command}; rm -r old; chmod -R g+r ."));

        let (store, _log) = open(&new);
        assert_eq!([0, 2].map(|it| find_one(&store, &new, it).0), [disk; 2], "{command}");
        fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
    }
}
