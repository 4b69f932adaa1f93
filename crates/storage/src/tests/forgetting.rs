//! An archive on disk that drops its past, or never had it.

use std::path::Path;

use tempfile::TempDir;
use tollgate_ledger::{Acceptance, Mark, MemoryArchive};
use uuid::Builder;

use super::{folder::open, *};
use crate::{DiskArchive, Error, found, found_from};

/// A millisecond passes with each event.
const KEPT: u64 = 3_000;

fn id(number: u64) -> TransferId {
    let key = Builder::from_unix_timestamp_millis(KEPT + number, &[0; 10]).into_uuid().into();
    TransferId { wallet: WalletId::new(1).unwrap(), key }
}

fn grow(books: &mut Books, archive: &mut impl Archive, count: u64) {
    books.apply(&Op::Open(vec![id(0).wallet]), 0, archive).unwrap();
    for number in books.last_event() + 1..=books.last_event() + count {
        let issue = Transfer::new(id(number), Kind::Issue, Amount(1));
        books.apply(&Op::Post(issue, Acceptance::Durable), KEPT + number, archive).unwrap();
    }
    books.apply(&Op::Forget(books.last_event()), KEPT + books.last_event(), archive).unwrap();
}

fn assert_holds_what_is_kept(books: &Books, archive: &DiskArchive) {
    let first = books.horizon().forgotten() + 1;
    let events = archive.read(first, usize::MAX);
    assert_eq!(events.len() as u64, books.last_event() + 1 - first);
    for (number, event) in (first..).zip(events) {
        assert_eq!(event.mark(), Some((Mark::Decision, &id(number))));
        assert_eq!(
            books.knows(&id(number), archive),
            KEPT + number >= books.horizon().unindexed_before_ms()
        );
    }
}

fn tables(root: &Path, tree: &str) -> usize {
    root.join("archive").join(tree).join("tables").read_dir().unwrap().count()
}

#[test]
fn both_trees_shed_their_files_and_keep_the_rest_across_restarts() {
    let root = TempDir::new().unwrap();
    found(root.path(), &cluster(3), &SERVER).unwrap();
    for life in 0..12 {
        let Single { mut books, mut archive, mut snapshots, damage, .. } = open(root.path());
        assert_eq!(damage, None);
        assert_holds_what_is_kept(&books, &archive);
        for round in 1..=5 {
            grow(&mut books, &mut archive, 1_001);
            snapshots.save(position(5 * life + round), &books).unwrap();
            assert_holds_what_is_kept(&books, &archive);
        }
    }
    let archive = open(root.path()).archive;
    assert_eq!((archive.read(1, 1), archive.find(Mark::Decision, &id(1))), (Vec::new(), None));
    drop(archive);
    // Sixty were written to each.
    assert!(tables(root.path(), "events") < 25 && tables(root.path(), "index") < 25);
}

#[test]
fn an_archive_skips_what_its_donor_has_forgotten() {
    let root = TempDir::new().unwrap();
    found(root.path(), &cluster(3), &SERVER).unwrap();
    let (mut books, mut donor) = (Books::new(0, 1), MemoryArchive::default());
    for life in 1..=3 {
        let Single { mut archive, mut snapshots, .. } = open(root.path());
        (0..6).for_each(|_| grow(&mut books, &mut donor, 1_001));
        donor.read(archive.last() + 1, 7).into_iter().for_each(|event| archive.append(event));
        let first = books.horizon().forgotten() + 1;
        archive.skip_to(first);
        donor.read(first, usize::MAX).into_iter().for_each(|event| archive.append(event));
        assert_holds_what_is_kept(&books, &archive);
        snapshots.save(position(life), &books).unwrap();
        drop((archive, snapshots));

        let archive = open(root.path()).archive;
        assert_holds_what_is_kept(&books, &archive);
        assert!(archive.read(first - 1, 1).is_empty());
    }
}

/// A restore fails if it cannot make its markers, and the first kept event may be anywhere in its block.
#[test]
fn a_long_history_whose_start_is_forgotten_can_be_restored() {
    for forgotten in [1, 64, 1_001, 1_024, 2_500] {
        let (mut books, mut events) = (Books::new(0, 1), MemoryArchive::default());
        [forgotten, 17_000].into_iter().for_each(|count| grow(&mut books, &mut events, count));
        assert_eq!(books.horizon().forgotten(), forgotten);
        let (root, kept) = (TempDir::new().unwrap(), events.read(forgotten + 1, usize::MAX));
        let source = |_| Ok((books.clone(), kept.iter().cloned().map(Ok::<_, Error>)));
        found_from(root.path(), &cluster(3), &SERVER, position(1), source).unwrap();
        assert!(root.path().join("archive/markers").is_dir());
        assert_holds_what_is_kept(&books, &open(root.path()).archive);
    }
}
