//! Folders on a real file system.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use tempfile::TempDir;
use tollgate_consensus::Disk;
use tollgate_ledger::{Mark, MemoryArchive};

use super::*;
use crate::{DiskArchive, Error, FolderState, found, found_from};

pub fn open(dir: &Path) -> Single<DiskArchive> {
    open_folder(dir, &cluster(3), NODE).unwrap()
}

/// A place for folders, and in it one with entries 1 to 10 and a snapshot of 100 wallets.
pub fn used_folder() -> (TempDir, PathBuf) {
    let root = TempDir::new().unwrap();
    let dir = root.path().join("data/0.0");
    found(&dir, &cluster(3), &SERVER).unwrap();
    let mut opened = open(&dir);
    assert_eq!(opened.disk, Disk::Founding);
    opened.log.append(&write((1..=10).map(|index| entry(index, 100)))).unwrap();
    fund(&mut opened.books, &mut opened.archive, 100);
    opened.snapshots.save(position(5), &opened.books).unwrap();
    (root, dir)
}

pub fn shell(dir: &Path, script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).current_dir(dir).status().unwrap().success());
}

pub fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 0x40;
    fs::write(file, bytes).unwrap();
}

#[test]
fn a_folder_comes_back_as_it_was_left_across_many_segments() {
    let (_root, dir) = used_folder();
    let mut opened = open(&dir);
    assert_eq!((opened.disk, opened.snapshot), (Disk::Intact, position(5)));
    let mut last = 10;
    while !dir.join("log-00000005").exists() {
        last += 1;
        opened.log.append(&write([entry(last, 20_000)])).unwrap();
    }
    fund(&mut opened.books, &mut opened.archive, 50_000);
    opened.snapshots.save(position(last), &opened.books).unwrap();
    assert!(!dir.join("log-00000002").exists());
    let books = opened.books.clone();
    drop(opened);

    let opened = open(&dir);
    assert_eq!((opened.disk, opened.snapshot), (Disk::Intact, position(last)));
    assert!(opened.books == books && opened.archive.last() == 50_100);
}

#[test]
fn a_folder_serves_one_replica_at_a_time_and_no_other() {
    let (_root, dir) = used_folder();
    let refusal = |cluster: &Cluster, node| open_folder(&dir, cluster, node).err().unwrap();
    let (mut other, mut moved) = (cluster(3), cluster(3));
    other.id = "other".into();
    moved.shards[0].seats[0].generation = 1;
    assert!(matches!(refusal(&other, NODE), Error::Foreign { .. }));
    assert!(matches!(refusal(&moved, NODE), Error::Foreign { .. }));
    assert!(matches!(refusal(&cluster(3), Node { seat: 1, ..NODE }), Error::Foreign { .. }));
    assert!(matches!(refusal(&cluster(3), Node { seat: 3, ..NODE }), Error::NoSuchReplica(_)));
    assert!(matches!(found(&dir, &cluster(3), &SERVER), Err(Error::AlreadyFounded)));

    let archive = open(&dir).archive;
    assert!(matches!(refusal(&cluster(3), NODE), Error::InUse));
    drop(archive);
    assert_eq!(open(&dir).disk, Disk::Intact);
}

/// The mark says where the log ended, and the replica may now add to that.
#[test]
fn a_replaced_replica_that_runs_again_loses_its_mark() {
    let (_root, dir) = used_folder();
    open(&dir).folder.mark_replaced(Default::default()).unwrap();
    assert!(dir.join(tollgate_wire::REPLACED_MARK).exists());
    assert_eq!(open(&dir).disk, Disk::Intact);
    assert!(!dir.join(tollgate_wire::REPLACED_MARK).exists());
}

#[test]
fn a_missing_folder_is_lost_and_never_founds() {
    let root = TempDir::new().unwrap();
    let dir = root.path().join("new");
    assert!(matches!(open_folder(&dir, &cluster(1), NODE), Err(Error::Empty)));
    assert_eq!(open(&dir).disk, Disk::Lost);
    assert_eq!(open(&dir).disk, Disk::Lost);
}

#[test]
fn every_way_of_restoring_a_copy_shows() {
    let restores = [
        "rm -r 0.0; mv copy 0.0",
        "rm -r 0.0; cp -a copy 0.0",
        "cp -a copy/. 0.0",
        "cp -R copy/. 0.0",
        "cp -p copy/log-* 0.0",
        "mv copy/log-* 0.0",
    ];
    for (restore, running) in restores.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (_root, dir) = used_folder();
        // Only the log stays open: `cp` fails if the archive removes a file that it has listed.
        let (parent, log) = (dir.parent().unwrap(), running.then(|| open(&dir).log));
        shell(parent, "cp -a 0.0 copy");
        log.unwrap_or_else(|| open(&dir).log).append(&write([entry(11, 100)])).unwrap();
        // File times are coarse.
        thread::sleep(Duration::from_millis(50));
        shell(parent, restore);
        // The files alone must show it. These tests share one mark, so it is this folder's only by chance.
        fs::remove_file(crate::mark_path(&cluster(3), &SERVER).unwrap()).ok();
        assert_eq!(open(&dir).disk, Disk::Copied, "{restore}");
        assert_eq!(open(&dir).disk, Disk::Copied, "{restore}, again");
        open(&dir).log.append(&write([standing(1)])).unwrap();
        assert_eq!(open(&dir).disk, Disk::Intact, "{restore}, and a write");
    }
}

/// Opens the folder as after a reboot, once this command has run beside it.
fn disk_after(dir: &Path, command: &str) -> Disk {
    // File times are coarse.
    thread::sleep(Duration::from_millis(50));
    shell(dir.parent().unwrap(), command);
    fs::remove_file(crate::mark_path(&cluster(3), &SERVER).unwrap()).ok();
    open(dir).disk
}

const NEW_OWNER: &str = "chown -R $(id -u):$(id -g) 0.0; chmod -R g+r 0.0";

/// A known issue (bug 481). It leaves the files as [restoring in place](a_copy_that_truncates_nothing_shows) does.
#[test]
#[should_panic(expected = "it counts as a copy")]
fn a_new_owner_is_not_taken_for_a_copy() {
    let (_root, dir) = used_folder();
    assert_eq!(disk_after(&dir, NEW_OWNER), Disk::Intact, "it counts as a copy");
}

/// The same known issue.
#[test]
#[should_panic(expected = "it counts as a copy")]
fn nor_are_new_times() {
    let (_root, dir) = used_folder();
    assert_eq!(disk_after(&dir, "touch 0.0/log-*"), Disk::Intact, "it counts as a copy");
}

/// Bug 589. `rsync --checksum --inplace` writes only to the file that differs.
#[test]
fn old_bytes_in_the_active_segment_alone_show() {
    let (_root, dir) = used_folder();
    shell(dir.parent().unwrap(), "cp -a 0.0 copy");
    open(&dir).log.append(&write([entry(11, 100)])).unwrap();
    let restore = "dd status=none conv=notrunc if=copy/log-00000001 of=0.0/log-00000001";
    assert_eq!(disk_after(&dir, restore), Disk::Old);
    assert_eq!(disk_after(&dir, "true"), Disk::Old);
    open(&dir).log.append(&write([standing(1)])).unwrap();
    assert_eq!(disk_after(&dir, "true"), Disk::Intact);
}

#[test]
fn so_do_those_of_a_copy_that_was_made_while_the_server_ran() {
    let (_root, dir) = used_folder();
    let mut log = open(&dir).log;
    log.append(&write([entry(11, 100)])).unwrap();
    shell(&dir, "cp log-00000001 ../copy; sleep 0.02");
    log.append(&write([entry(12, 100)])).unwrap();
    drop(log);
    let restore = "dd status=none conv=notrunc if=copy of=0.0/log-00000001";
    assert_eq!(disk_after(&dir, restore), Disk::Old);
}

#[test]
fn a_gauge_that_is_behind_missing_or_new_accuses_nobody() {
    let (_root, dir) = used_folder();
    for (index, command) in (11..).zip(["touch -d @1", "touch -d @0", "touch", "rm"]) {
        open(&dir).log.append(&write([entry(index, 100)])).unwrap();
        assert_eq!(disk_after(&dir, &format!("{command} 0.0/synced")), Disk::Intact, "{command}");
    }
}

#[test]
fn nor_does_that_of_a_log_which_was_discarded() {
    let (_root, dir) = used_folder();
    flip(&dir.join("log-00000001"), 30);
    assert_eq!(disk_after(&dir, "touch -d @99 0.0/synced"), Disk::Lost);
    assert!(fs::metadata(dir.join("synced")).unwrap().mtime() > 1_000_000_000);
    open(&dir).log.append(&write([standing(1)])).unwrap();
    assert_eq!(disk_after(&dir, "true"), Disk::Intact);
}

/// Bug 535. `restic restore` writes over each file, and then sets its times back.
#[test]
fn a_copy_that_truncates_nothing_shows() {
    let (_root, dir) = used_folder();
    shell(dir.parent().unwrap(), "cp -a 0.0 copy");
    open(&dir).log.append(&write([entry(11, 100)])).unwrap();
    let restore = "cd copy; for file in $(find . -type f); do \
        dd status=none conv=notrunc if=$file of=../0.0/$file; touch -r $file ../0.0/$file; done";
    assert_eq!(disk_after(&dir, restore), Disk::Copied);
}

/// Bug 535. The copy has the active segment, a prepared one, and an empty last file that has since been filled.
#[test]
fn so_does_a_plain_copy_of_a_log_that_has_since_gone_on_by_a_segment() {
    let (_root, dir) = used_folder();
    let (mut opened, mut index) = (open(&dir), 10);
    let mut write_until = |file: &str| {
        while !dir.join(file).exists() {
            index += 1;
            opened.log.append(&write([entry(index, 100)])).unwrap();
        }
    };
    write_until("log-00000003");
    shell(dir.parent().unwrap(), "mkdir copy; cp 0.0/log-* copy");
    write_until("log-00000004");
    drop(opened);
    assert_eq!(disk_after(&dir, "cp copy/log-* 0.0"), Disk::Lost);
}

#[test]
fn a_new_owner_hides_no_copy() {
    for restore in
        ["cp -a copy/. 0.0", "cp -R copy/. 0.0", "cp -p copy/log-* 0.0", "cp copy/log-* 0.0"]
    {
        let (_root, dir) = used_folder();
        shell(dir.parent().unwrap(), "cp -a 0.0 copy");
        open(&dir).log.append(&write([entry(11, 100)])).unwrap();
        let command = format!("{restore}; sleep 0.05; {NEW_OWNER}");
        assert_eq!(disk_after(&dir, &command), Disk::Copied, "{restore}");
        assert_eq!(disk_after(&dir, NEW_OWNER), Disk::Copied, "{restore}, again");
    }
}

#[test]
fn nor_does_it_after_a_start_that_wrote_nothing() {
    let (_root, dir) = used_folder();
    shell(dir.parent().unwrap(), "cp -a 0.0 copy");
    open(&dir).log.append(&write([entry(11, 100)])).unwrap();
    assert_eq!(disk_after(&dir, "cp -R copy/. 0.0"), Disk::Copied);
    assert_eq!(disk_after(&dir, NEW_OWNER), Disk::Copied);
}

/// Bug 514.
#[test]
fn a_plain_copy_of_the_log_alone_shows() {
    let (_root, dir) = used_folder();
    shell(dir.parent().unwrap(), "cp -a 0.0 copy");
    open(&dir).log.append(&write([entry(11, 100)])).unwrap();
    assert_eq!(disk_after(&dir, "cp copy/log-* 0.0"), Disk::Copied);
    assert_eq!(disk_after(&dir, NEW_OWNER), Disk::Copied);
    open(&dir).log.append(&write([standing(1)])).unwrap();
    assert_eq!(disk_after(&dir, REWRITE_SEGMENT), Disk::Intact);
}

/// Writes the first segment over itself, and leaves the others alone.
const REWRITE_SEGMENT: &str = "cp 0.0/log-00000001 same; cp same 0.0/log-00000001";

#[test]
fn a_segment_with_only_a_new_time_of_writing_is_not_taken_for_a_copy() {
    let (_root, dir) = used_folder();
    for _ in 0..2 {
        assert_eq!(disk_after(&dir, REWRITE_SEGMENT), Disk::Intact);
    }
}

#[test]
fn damage_takes_only_what_depends_on_it_and_is_kept() {
    // The file, and how many events the books and the archive are left with.
    let cases = [("log-00000001", 100, 100), ("snapshot", 0, 100), ("identity", 0, 0)];
    for (file, in_books, in_archive) in cases {
        let (_root, dir) = used_folder();
        flip(&dir.join(file), 30);
        let opened = open(&dir);
        assert!(opened.disk == Disk::Lost && opened.damage.is_some(), "{file}");
        assert_eq!((opened.books.last_event(), opened.archive.last()), (in_books, in_archive));
        assert!(dir.join("aside").join(file).exists());
    }
}

#[test]
fn what_is_set_aside_replaces_only_the_files_of_the_same_names() {
    let (_root, dir) = used_folder();
    flip(&dir.join("log-00000001"), 30);
    for _ in 0..2 {
        let mut opened = open(&dir);
        fund(&mut opened.books, &mut opened.archive, 1);
        opened.snapshots.save(position(20), &opened.books).unwrap();
        opened.folder.mark_damaged("a test").unwrap();
    }
    let snapshot = fs::read(dir.join("snapshot")).unwrap();
    open(&dir);
    assert_eq!(fs::read(dir.join("aside/snapshot")).unwrap(), snapshot);
    assert!(dir.join("aside/archive/events").exists() && dir.join("aside/log-00000001").exists());
}

#[test]
fn a_marked_folder_is_rebuilt_unless_it_is_the_only_one() {
    let (_root, dir) = used_folder();
    open(&dir).folder.mark_damaged("other books").unwrap();
    let refusal = open_folder(&dir, &cluster(1), NODE).err().unwrap();
    assert!(matches!(refusal, Error::Damaged(why) if why.contains("other books")));
    assert!(!dir.join("aside").exists());

    let opened = open(&dir);
    assert_eq!((opened.disk, opened.books.last_event(), opened.archive.last()), (Disk::Lost, 0, 0));
}

#[test]
fn a_folder_can_be_founded_on_given_books() {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    fund(&mut books, &mut archive, 70);
    let root = TempDir::new().unwrap();
    let source = |_| Ok((books.clone(), archive.read(1, 70).into_iter().map(Ok::<_, Error>)));
    found_from(root.path(), &cluster(3), &SERVER, position(1), source).unwrap();

    let opened = open(root.path());
    assert_eq!((opened.disk, opened.snapshot), (Disk::Founding, position(1)));
    assert_eq!(opened.books, books);
    assert_eq!(opened.archive.find(Mark::Decision, &"70:funding".parse().unwrap()), Some(70));
}

#[test]
fn only_a_folder_that_has_never_seen_data_counts_as_unfounded() {
    let root = TempDir::new().unwrap();
    let (founded, started) = (root.path().join("founded"), root.path().join("started"));
    let state = |dir| crate::inspect(dir).unwrap();
    assert_eq!(state(&founded), FolderState::Empty);
    found(&founded, &cluster(3), &SERVER).unwrap();
    assert_eq!(state(&founded), FolderState::Founded);
    open(&founded).log.append(&write([standing(0)])).unwrap();
    assert_eq!(state(&founded), FolderState::Used);

    drop(open(&started));
    assert_eq!(state(&started), FolderState::Unfounded);
    open(&started).log.append(&write([entry(1, 10)])).unwrap();
    assert_eq!(state(&started), FolderState::Used);

    // Damage empties the folder, and what was set aside still tells of its past.
    open(&started).folder.mark_damaged("a test").unwrap();
    assert_eq!(open(&started).disk, Disk::Lost);
    assert_eq!(state(&started), FolderState::Used);
}

/// It has yet to take its first snapshot, so the archive is all that it has left.
#[test]
fn nor_does_a_folder_count_as_unfounded_that_has_lost_its_log_but_not_its_events() {
    let root = TempDir::new().unwrap();
    found(root.path(), &cluster(3), &SERVER).unwrap();
    let mut opened = open(root.path());
    fund(&mut opened.books, &mut opened.archive, 100);
    opened.archive.handle().make_durable(100).unwrap();
    drop(opened);
    shell(root.path(), "rm log-*");
    assert_eq!(crate::inspect(root.path()).unwrap(), FolderState::Used);
}

#[test]
fn the_log_behind_a_fetched_snapshot_stays_until_the_complete_index_has_reached_that() {
    let dir = TempDir::new().unwrap();
    crate::found(dir.path(), &cluster(3), &SERVER).unwrap();
    let first_kept = |opened: &Single<_>| opened.records().iter().find_map(Record::index);
    let mut opened = open(dir.path());
    opened.log.append(&write([standing_through(1, 3)])).unwrap();
    (1..=9).for_each(|index| opened.log.append(&write([entry(index, 100)])).unwrap());
    opened.snapshots.save(position(7), &opened.books).unwrap();
    assert_eq!(first_kept(&opened), Some(3));
    drop(opened);

    let mut opened = open(dir.path());
    assert_eq!((opened.disk, first_kept(&opened)), (Disk::Intact, Some(3)));
    opened.log.append(&write([standing_through(1, 9)])).unwrap();
    assert_eq!(first_kept(&opened), Some(7));
}

/// How long a disk takes to read the snapshots of so many wallets, with all the increments that
/// those may have. Balances are of every size up to 100 million.
fn seconds_to_read(wallets: u64, mib_a_second: u64) -> u64 {
    const SAMPLE: u64 = 300_000;
    let (mut books, mut archive) = (Books::new(0, 8), MemoryArchive::default());
    for (number, dice) in (1..=SAMPLE).map(|it| (it, xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes())))
    {
        let id: TransferId = format!("{}:funding", 8 * number).parse().unwrap();
        books.apply(&Op::Open(vec![id.wallet]), 0, &mut archive).unwrap();
        let amount = Amount(1 + (dice >> 8) % 100_u64.pow(dice as u32 % 5));
        let issue = Op::Post(Transfer::new(id, Kind::Issue, amount), Acceptance::Durable);
        books.apply(&issue, 0, &mut archive).unwrap();
    }
    let bytes = (0..tollgate_ledger::PAGES).map(|it| books.page(it).len() as u64).sum::<u64>();
    bytes * 5 / 4 * wallets / SAMPLE / (mib_a_second << 20)
}

#[test]
fn the_snapshots_of_62_million_wallets_leave_a_disk_of_125_mib_a_second_time_for_the_log() {
    assert!(seconds_to_read(62_000_000, 125) < 6);
}

/// Bug 41, which is open for slow disks. A server at the target's size has 40 million wallets, and
/// no shard serves before its books have been read.
#[test]
#[should_panic(expected = "the snapshots alone take")]
fn a_server_of_the_targets_size_starts_within_10_s_on_a_disk_of_20_mib_a_second() {
    let seconds = seconds_to_read(40_000_000, 20);
    assert!(seconds < 10, "the snapshots alone take {seconds} s");
}

/// A start that finds no records writes no reset. If they came back later, the entries that continue
/// the snapshot would follow a gap, and the disk would count as lost.
#[test]
fn records_that_one_start_has_let_go_do_not_come_back_at_the_next() {
    let dir = TempDir::new().unwrap();
    crate::found(dir.path(), &cluster(3), &SERVER).unwrap();
    let first_kept = |opened: &Single<_>| opened.records().iter().find_map(Record::index);
    let mut opened = open(dir.path());
    opened.log.append(&write([standing_through(1, 0), entry(1, 100), entry(2, 100)])).unwrap();
    opened.snapshots.save(position(7), &opened.books).unwrap();
    drop(opened);

    let mut opened = open(dir.path());
    let kept = first_kept(&opened);
    opened.log.append(&write([standing_through(1, 1)])).unwrap();
    drop(opened);
    assert_eq!(first_kept(&open(dir.path())), kept);
}
