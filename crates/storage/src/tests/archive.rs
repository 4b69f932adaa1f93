//! The archive on disk, held against the one in memory.

use std::{
    fs,
    panic::{self, AssertUnwindSafe},
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::TempDir;
use tollgate_consensus::Disk;
use tollgate_ledger::{Event, Fact, Key, Mark, MemoryArchive, Reason, Step};
use uuid::Builder;

use super::{
    folder::{flip, open, shell, used_folder},
    *,
};
use crate::DiskArchive;

/// The same for the same `number`. Keys are of every kind, and two wallets share each.
fn id(number: u64) -> TransferId {
    let (pair, wallet) = (number / 2, WalletId::new(u64::MAX >> (number % 64)).unwrap());
    let mut rng = SmallRng::seed_from_u64(pair);
    let key: Key = match pair % 8 {
        0 => Builder::from_random_bytes(rng.random()).into_uuid().into(),
        1 => format!("{pair}").parse().unwrap(),
        2 => format!("{pair:064}").parse().unwrap(),
        _ => {
            let at_ms = pair + rng.random_range(0..1_000);
            Builder::from_unix_timestamp_millis(at_ms, &rng.random()).into_uuid().into()
        }
    };
    TransferId { wallet, key }
}

pub fn event(number: u64) -> Event {
    let (of, step) = match number % 10 {
        0 => (number - 1, Step::Refunded(Reason::PayeeClosed)),
        3 => (number, Step::Credited),
        4 => (number, Step::Reverted(Reason::FundsWithdrawn, Some(Box::new(id(4))))),
        _ => (number, Step::Debited(number)),
    };
    let transfer = Transfer::new(id(of), Kind::Redemption, Amount(number));
    let fact =
        Fact::Transfer { transfer, step, payer_earlier: of, payee_earlier: 0, downgraded: None };
    Event { by: Default::default(), at_ms: number, fact }
}

fn grow(archive: &mut impl Archive, through: u64) {
    (archive.last() + 1..=through).for_each(|number| archive.append(event(number)));
}

fn compare(archive: &DiskArchive, model: &MemoryArchive, rng: &mut SmallRng) {
    let last = archive.last();
    for _ in 0..2_000 {
        let near_the_end = last.saturating_sub(100).max(1);
        let lowest = if rng.random() { 1 } else { near_the_end };
        let number = rng.random_range(lowest..last + 100);
        for mark in [Mark::Decision, Mark::Returned] {
            let expected = model.find(mark, &id(number)).filter(|&found| found <= last);
            assert_eq!(archive.find(mark, &id(number)), expected);
        }
    }
    for _ in 0..50 {
        let (from, limit) = (rng.random_range(1..last + 5), rng.random_range(0..200));
        let expected: Vec<_> = (from..=last).take(limit).map(event).collect();
        assert_eq!(archive.read(from, limit), expected);
    }
}

#[test]
fn it_agrees_with_the_model_through_batches_compaction_and_restarts() {
    let (root, mut model) = (TempDir::new().unwrap(), MemoryArchive::default());
    let (mut archive, mut rng) = (open(root.path()).archive, SmallRng::seed_from_u64(1));
    for round in 0..30 {
        let more = [1, 63, 64, 500, 5_000, 70_000][round % 6];
        let (durable, last) = (archive.last() + more, archive.last() + more + 7);
        grow(&mut model, last);
        grow(&mut archive, durable);
        archive.handle().make_durable(durable).unwrap();
        grow(&mut archive, last);
        compare(&archive, &model, &mut rng);
        if round % 4 == 3 {
            drop(archive);
            archive = open(root.path()).archive;
            assert!((durable..=last).contains(&archive.last()));
            compare(&archive, &model, &mut rng);
        }
    }
    let all = archive.read(1, usize::MAX);
    assert!(all.into_iter().eq((1..=archive.last()).map(event)));
}

/// A folder whose `tree` was copied at event 100 and put back at event 200.
fn with_old_tree(tree: &str) -> TempDir {
    let root = TempDir::new().unwrap();
    for (last, then) in
        [(100, "cp -a archive/$t old"), (200, "rm -r archive/$t; mv old archive/$t")]
    {
        let mut archive = open(root.path()).archive;
        grow(&mut archive, last);
        archive.handle().make_durable(last).unwrap();
        drop(archive);
        shell(root.path(), &format!("t={tree}; {then}"));
    }
    root
}

#[test]
fn an_index_ahead_of_the_events_is_what_a_crash_leaves() {
    let root = with_old_tree("events");
    let mut opened = open(root.path());
    assert_eq!((opened.damage, opened.archive.last()), (None, 100));
    assert_eq!(opened.archive.find(Mark::Decision, &id(155)), None);
    grow(&mut opened.archive, 200);
    opened.archive.handle().make_durable(200).unwrap();
    assert_eq!(opened.archive.find(Mark::Decision, &id(155)), Some(155));
}

#[test]
fn an_index_behind_the_events_is_damage() {
    for part in ["index", "undated"] {
        let root = with_old_tree(part);
        let opened = open(root.path());
        assert!(opened.damage.unwrap().contains("index is behind") && opened.archive.last() == 0);
    }
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn damage_to_any_file_of_a_small_archive_is_found_on_opening() {
    let (root, original) = used_folder();
    // This removes manifests that are no longer in use, and settles compaction.
    (0..2).for_each(|_| drop(open(&original)));
    let (dir, files) = (root.path().join("trial"), files_under(&original.join("archive")));
    for file in &files {
        let length = fs::metadata(file).unwrap().len() as usize;
        let ends = (1..length.min(300)).step_by(37).map(|back| Some(length - back));
        for at in [None, Some(0), Some(length / 2)].into_iter().chain(ends) {
            shell(root.path(), "rm -rf trial; cp -a data/0.0 trial");
            let victim = dir.join(file.strip_prefix(&original).unwrap());
            at.map_or_else(|| fs::remove_file(&victim).unwrap(), |at| flip(&victim, at));
            let opened = open(&dir);
            // A marker is checked when it is used, and a bad one must not cost the replica its events.
            let is_hint = file.starts_with(original.join("archive/markers"));
            let expected = if is_hint { (Disk::Copied, 100) } else { (Disk::Lost, 0) };
            assert_eq!((opened.disk, opened.archive.last()), expected, "{file:?} {at:?}");
        }
    }
}

#[test]
fn a_read_that_meets_damage_unwinds_and_marks_the_folder() {
    let dir = TempDir::new().unwrap();
    let mut archive = open(dir.path()).archive;
    grow(&mut archive, 1_000);
    archive.handle().make_durable(1_000).unwrap();
    drop(archive);
    let archive = open(dir.path()).archive;
    // In the middle, since opening has cached both ends.
    flip(&files_under(&dir.path().join("archive/events/tables"))[0], 25_000);
    let why = panic::catch_unwind(AssertUnwindSafe(|| archive.read(1, 1_000))).unwrap_err();
    assert!(why.downcast_ref::<String>().unwrap().contains("damaged"));
    assert!(archive.failure().is_some());
    drop(archive);
    assert!(open(dir.path()).damage.unwrap().contains("marked"));
}

#[test]
fn a_damaged_replica_of_a_shared_server_is_opened_again_at_once_and_the_other_goes_on() {
    let (root, server, mut cluster) =
        (TempDir::new().unwrap(), ServerId::Machine("m".into()), cluster(3));
    cluster.shards.push(cluster.shards[0].clone());
    let (store, _log) = crate::open(root.path(), &cluster, &server, 16 << 20).unwrap();
    let open = |node| store.open_replica(&cluster, node).unwrap();
    let mut other = open(Node { shard: 1, seat: 0 }).archive;
    for _ in 0..5 {
        let mut archive = open(NODE).archive;
        grow(&mut archive, 1_000);
        archive.handle().make_durable(1_000).unwrap();
        drop(archive);
        let archive = open(NODE).archive;
        flip(&files_under(&root.path().join("0.0/archive/events/tables"))[0], 25_000);
        panic::catch_unwind(AssertUnwindSafe(|| archive.read(1, 1_000))).unwrap_err();
        drop(archive);
        let opened = open(NODE);
        assert!(opened.damage.unwrap().contains("marked") && opened.archive.last() == 0);

        let last = other.last() + 100;
        grow(&mut other, last);
        other.handle().make_durable(last).unwrap();
    }
}
