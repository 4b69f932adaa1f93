//! Books that go on from an earlier state than their archive on disk, and take another course.

use std::{
    fs,
    ops::Range,
    panic::{self, AssertUnwindSafe},
};

use tempfile::TempDir;
use tollgate_ledger::{Event, Fact, Key, Mark};
use uuid::Builder;

use super::{
    folder::{open, shell},
    *,
};
use crate::{Error, found, found_from};

/// Every other key is dated, so that both parts of the index are used.
fn id(number: u64) -> TransferId {
    let key: Key = match number % 2 {
        0 => Builder::from_unix_timestamp_millis(number + 1, &[0; 10]).into_uuid().into(),
        _ => number.to_string().parse().unwrap(),
    };
    TransferId { wallet: WalletId::new(1).unwrap(), key }
}

fn issue(books: &mut Books, archive: &mut impl Archive, keys: Range<u64>) {
    books.apply(&Op::Open(vec![id(0).wallet]), 0, archive).unwrap();
    for key in keys {
        let issue = Transfer::new(id(key), Kind::Issue, Amount(1));
        books.apply(&Op::Post(issue, Acceptance::Durable), 0, archive).unwrap();
    }
}

/// A folder whose snapshot has the first `kept` keys, and whose archive has all those below `last`.
fn ahead(kept: u64, last: u64) -> TempDir {
    let root = TempDir::new().unwrap();
    found(root.path(), &cluster(3), &SERVER).unwrap();
    let Single { mut books, mut archive, mut snapshots, .. } = open(root.path());
    issue(&mut books, &mut archive, 0..kept);
    snapshots.save(position(1), &books).unwrap();
    issue(&mut books, &mut archive, kept..last);
    archive.handle().make_durable(last).unwrap();
    root
}

fn stops_at_a_new_event(root: &Path) {
    let Single { mut books, mut archive, .. } = open(root);
    let goes_on = AssertUnwindSafe(|| issue(&mut books, &mut archive, 9_000..9_001));
    assert!(panic::catch_unwind(goes_on).is_err(), "a lost event was taken for a new one");
}

/// Goes on with new keys and with some lost ones, in several lives, and checks every key and event.
fn goes_on_as_if_nothing_was_ahead(root: &Path, kept: u64) {
    let (mut model, mut events) = (Books::new(0, 1), MemoryArchive::default());
    issue(&mut model, &mut events, 0..kept);
    let courses = [9_000..9_001, 400..450].into_iter();
    let courses = courses.chain((10..21).map(|life| life * 1_000..life * 1_000 + 70));
    for (life, keys) in (2..).zip(courses) {
        let Single { mut books, mut archive, mut snapshots, damage, .. } = open(root);
        assert_eq!((damage, archive.last()), (None, events.last()));
        assert_eq!(archive.read(1, usize::MAX), events.read(1, usize::MAX));
        for id in (0..500).chain(9_000..20_000).map(id) {
            assert_eq!(archive.find(Mark::Decision, &id), events.find(Mark::Decision, &id));
        }
        issue(&mut books, &mut archive, keys.clone());
        issue(&mut model, &mut events, keys);
        snapshots.save(position(life), &books).unwrap();
    }
}

#[test]
fn the_events_of_a_lost_history_are_cut_off_and_kept_for_the_operator() {
    // At the start, within a block, at the end of one, and within the last.
    for (kept, last) in [(0, 500), (70, 500), (128, 500), (70, 100)] {
        let root = ahead(kept, last);
        stops_at_a_new_event(root.path());
        goes_on_as_if_nothing_was_ahead(root.path(), kept);
        let lost = root.path().join(format!("lost-events-{}-0.txt", kept + 1));
        let lost = fs::read_to_string(lost).unwrap();
        assert_eq!(lost.lines().count() as u64, last - kept);
        assert!(lost.contains(&id(kept).key.to_string()), "{lost}");
    }
}

#[test]
fn a_cut_survives_a_crash_before_its_request_is_removed() {
    let root = ahead(70, 500);
    stops_at_a_new_event(root.path());
    let request = fs::read(root.path().join("archive-cut")).unwrap();
    drop(open(root.path()));
    fs::write(root.path().join("archive-cut"), request).unwrap();
    goes_on_as_if_nothing_was_ahead(root.path(), 70);
}

/// No event contradicts the books here, so nothing is cut.
#[test]
fn an_index_that_a_crash_left_ahead_of_its_events_invents_no_decision() {
    let root = ahead(70, 70);
    shell(root.path(), "cp -a archive/events before");
    let Single { mut books, mut archive, .. } = open(root.path());
    issue(&mut books, &mut archive, 70..500);
    archive.handle().make_durable(500).unwrap();
    drop(archive);
    shell(root.path(), "rm -r archive/events && mv before archive/events");
    goes_on_as_if_nothing_was_ahead(root.path(), 70);
}

#[test]
fn an_archive_that_was_copied_from_another_history_is_damage() {
    let (other, root) = (ahead(70, 500), ahead(70, 70));
    let mut opened = open(root.path());
    issue(&mut opened.books, &mut opened.archive, 9_000..9_100);
    opened.snapshots.save(position(2), &opened.books).unwrap();
    drop(opened);
    shell(root.path(), &format!("rm -r archive && cp -a {}/archive .", other.path().display()));
    let opened = open(root.path());
    assert_eq!(opened.damage.as_deref(), Some("the archive is not the snapshot's"));
    assert_eq!((opened.books.last_event(), opened.archive.last()), (0, 0));
}

/// A copy from a peer has skipped ahead, and the shard then goes on from before the gap.
#[test]
fn an_archive_that_keeps_nothing_but_lost_events_is_rebuilt() {
    let root = ahead(70, 70);
    let mut archive = open(root.path()).archive;
    archive.skip_to(101);
    archive.append(Event { by: Default::default(), at_ms: 1, fact: Fact::Term(1, 0, Vec::new()) });
    archive.handle().make_durable(101).unwrap();
    drop(archive);

    let Single { mut books, mut archive, .. } = open(root.path());
    issue(&mut books, &mut archive, 70..100);
    assert!(archive.has_dropped_beyond(books.horizon()));
    assert!(
        panic::catch_unwind(AssertUnwindSafe(|| issue(&mut books, &mut archive, 100..101)))
            .is_err()
    );
    drop(archive);
    let opened = open(root.path());
    assert!(opened.damage.is_some() && opened.archive.last() == 0);
}

/// A copy from a peer has skipped ahead and broken off, and the log then leads the books into the gap.
#[test]
fn a_snapshot_of_books_within_a_skipped_stretch_survives_a_crash() {
    let root = ahead(70, 70);
    let mut opened = open(root.path());
    opened.archive.skip_to(101);
    opened.archive.append(Event {
        by: Default::default(),
        at_ms: 1,
        fact: Fact::Term(1, 0, Vec::new()),
    });
    issue(&mut opened.books, &mut opened.archive, 70..90);
    opened.snapshots.save(position(2), &opened.books).unwrap();
    drop(opened);
    assert_eq!(reopened(root.path()), (None, 90));
}

/// A copy does that if its donor has forgotten exactly the events that the archive has.
#[test]
fn a_skip_to_the_very_next_event_gives_up_the_earlier_ones_for_good() {
    for last in [70, 256, 500] {
        let root = ahead(70, last);
        let (mut opened, event) = (
            open(root.path()),
            Event { by: Default::default(), at_ms: 1, fact: Fact::Term(1, 0, Vec::new()) },
        );
        opened.archive.skip_to(last + 1);
        opened.archive.append(event.clone());
        opened.snapshots.save(position(2), &opened.books).unwrap();
        drop(opened);
        let Single { archive, damage, books, .. } = open(root.path());
        assert_eq!((damage, archive.read(last, 1)), (None, vec![]));
        assert_eq!(archive.read(last + 1, 2), [event]);
        assert!(archive.has_dropped_beyond(books.horizon()));
    }
}

/// A copy does that if its donor has forgotten only some of the events that lie ahead of the books.
#[test]
fn a_skip_within_the_archive_is_on_disk_with_the_next_event() {
    for (first, appends) in [(72, true), (256, true), (257, false), (500, true), (500, false)] {
        let root = ahead(70, 500);
        let (mut opened, last) = (open(root.path()), 500 + u64::from(appends));
        let mut kept = opened.archive.read(first, usize::MAX);
        opened.archive.skip_to(first);
        opened.archive.skip_to(2);
        assert!(opened.archive.has_dropped_beyond(opened.books.horizon()));
        if appends {
            kept.push(Event {
                by: Default::default(),
                at_ms: 1,
                fact: Fact::Term(1, 0, Vec::new()),
            });
            opened.archive.append(kept[kept.len() - 1].clone());
            opened.archive.handle().make_durable(last).unwrap();
        }
        opened.snapshots.save(position(2), &opened.books).unwrap();
        drop(opened);
        let Single { archive, damage, books, .. } = open(root.path());
        assert_eq!((damage, archive.last(), archive.read(first, usize::MAX)), (None, last, kept));
        assert_eq!(archive.find(Mark::Decision, &id(first - 1)), Some(first));
        // If nothing has been joined to them, the earlier events may come back, but only with their keys.
        assert_eq!(archive.has_dropped_beyond(books.horizon()), appends);
        assert_eq!(archive.find(Mark::Decision, &id(first - 2)).is_none(), appends);
    }
}

/// Both decisions are in the batch that takes events, and then in one write.
#[test]
fn a_key_that_a_skip_within_the_archive_gave_up_does_not_hide_its_later_decision() {
    let root = ahead(70, 70);
    let mut opened = open(root.path());
    issue(&mut opened.books.clone(), &mut opened.archive, 70..80);
    let decisions = opened.archive.read(71, 2);
    opened.archive.skip_to(75);
    decisions.into_iter().for_each(|event| opened.archive.append(event));
    let find =
        |archive: &crate::DiskArchive| [70, 71].map(|it| archive.find(Mark::Decision, &id(it)));
    assert_eq!(find(&opened.archive), [Some(81), Some(82)], "the keys would pay again");
    opened.archive.handle().make_durable(82).unwrap();
    drop(opened);
    assert_eq!(find(&open(root.path()).archive), [Some(81), Some(82)]);
}

/// What was found damaged, and the last event of the books.
fn reopened(root: &Path) -> (Option<String>, u64) {
    let opened = open(root);
    (opened.damage, opened.books.last_event())
}

#[test]
fn an_index_that_is_lost_after_a_cut_is_damage() {
    let root = ahead(70, 500);
    stops_at_a_new_event(root.path());
    assert_eq!(reopened(root.path()), (None, 70));
    shell(root.path(), "rm -r archive/index");
    assert_eq!(reopened(root.path()), (Some("the archive's index is behind its events".into()), 0));
}

#[test]
fn the_first_snapshot_of_a_restore_knows_its_archive_too() {
    let (mut books, mut events) = (Books::new(0, 1), MemoryArchive::default());
    issue(&mut books, &mut events, 9_000..9_070);
    let (other, root) = (ahead(70, 500), TempDir::new().unwrap());
    let source = |_| Ok((books.clone(), events.read(1, 70).into_iter().map(Ok::<_, Error>)));
    found_from(root.path(), &cluster(3), &SERVER, position(1), source).unwrap();
    assert_eq!(reopened(root.path()), (None, 70));
    shell(root.path(), &format!("rm -r archive && cp -a {}/archive .", other.path().display()));
    assert_eq!(reopened(root.path()), (Some("the archive is not the snapshot's".into()), 0));
}

/// A folder with a snapshot and an archive of the keys below the last of `ends`, written in those pieces.
fn written_in(ends: &[u64]) -> TempDir {
    let root = TempDir::new().unwrap();
    found(root.path(), &cluster(3), &SERVER).unwrap();
    let Single { mut books, mut archive, mut snapshots, .. } = open(root.path());
    for &end in ends {
        let keys = books.last_event()..end;
        issue(&mut books, &mut archive, keys);
        snapshots.save(position(end), &books).unwrap();
    }
    root
}

/// Replicas write the same events in different pieces, so a count of writes says nothing of a peer's files.
#[test]
fn a_part_of_the_index_that_was_copied_from_a_peer_is_damage() {
    let copies: [(&[u64], _); 2] = [
        (&[20, 50], "rm -r archive/undated && cp -a $peer/undated archive"),
        (&[20, 50], "cp $peer/index/tables/0-1 archive/index/tables"),
    ];
    for (ends, copy) in copies {
        let (peer, root) = (written_in(ends), written_in(&[70, 100]));
        shell(root.path(), &format!("peer={}/archive; {copy}", peer.path().display()));
        let Single { archive, damage, .. } = open(root.path());
        let is_forgotten = |&key: &u64| archive.find(Mark::Decision, &id(key)).is_none();
        assert_eq!((0..archive.last()).find(is_forgotten), None, "{copy}");
        assert_eq!(damage.as_deref(), Some("the archive's index has files of another"));
    }
}

#[test]
fn a_snapshot_and_archive_of_another_leader_are_damage_beside_an_intact_log() {
    let with_nonce = |index, nonce| Position { nonce, ..position(index) };
    // Of a later term, of a rival in the same term, and of one from before the lineage begins.
    for foreign in [
        Position { term: 2, ..position(20) },
        with_nonce(20, 7),
        Position { term: 0, ..position(5) },
    ] {
        let (other, root) = (written_in(&[50]), written_in(&[]));
        let mut opened = open(other.path());
        opened.snapshots.save(foreign, &opened.books).unwrap();
        drop(opened);
        // A standing ends with its lineage, and this one has been trimmed.
        let mut begins_later = postcard::to_stdvec(&standing(1)).unwrap();
        let start = postcard::to_stdvec(&position(8)).unwrap();
        begins_later.splice(begins_later.len() - start.len().., start);
        let entries = (1..=10).map(|index| entry(index, 10));
        let records = [postcard::from_bytes(&begins_later).unwrap()].into_iter().chain(entries);
        open(root.path()).log.append(&write(records.chain([Record::Commit(10)]))).unwrap();
        assert_eq!(reopened(root.path()), (None, 0));

        shell(
            root.path(),
            &format!("o={}; cp -r $o/snapshot $o/archive .", other.path().display()),
        );
        let Single { damage, archive, disk, .. } = open(root.path());
        assert_eq!(damage.as_deref(), Some("the snapshot is from another history than the log"));
        assert_eq!((disk, archive.last()), (Disk::Lost, 0));
    }
}

/// The log has nothing to hold against them, as after a restore or if the positions happen to fit.
#[test]
fn a_snapshot_and_archive_of_another_cluster_are_damage_whatever_the_log_knows() {
    let (other, theirs) = (TempDir::new().unwrap(), Cluster { id: "other".into(), ..cluster(3) });
    found(other.path(), &theirs, &SERVER).unwrap();
    let mut opened = open_folder(other.path(), &theirs, NODE).unwrap();
    issue(&mut opened.books, &mut opened.archive, 9_000..9_050);
    opened.snapshots.save(position(50), &opened.books).unwrap();
    drop(opened);

    let unstarted = TempDir::new().unwrap();
    found(unstarted.path(), &cluster(3), &SERVER).unwrap();
    let used = written_in(&[50]);
    open(used.path()).log.append(&write([standing(1), entry(51, 10), Record::Commit(51)])).unwrap();
    for root in [unstarted, used] {
        let from = other.path().display();
        shell(root.path(), &format!("rm -rf archive; cp -r {from}/snapshot {from}/archive ."));
        let Single { damage, archive, disk, .. } = open(root.path());
        assert_eq!(damage.as_deref(), Some("the snapshot is from another cluster"));
        assert_eq!((disk, archive.last()), (Disk::Lost, 0));
    }
}

#[test]
fn another_shards_snapshot_takes_the_archive_with_it_only_if_they_came_together() {
    for (keys, kept) in [(0..50, 0), (9_000..9_050, 50)] {
        let root = written_in(&[50]);
        let (mut books, mut events) = (Books::new(1, 2), MemoryArchive::default());
        issue(&mut books, &mut events, keys);
        let seam = crate::snapshot::seam(&events.read(50, 1)[0]);
        let files = open(root.path()).folder.0;
        let header = crate::snapshot::Header::new(&cluster(3), position(50));
        crate::snapshot::write(&*files, header, &books, Some(seam), <_>::default()).unwrap();
        drop(files);
        let Single { damage, archive, .. } = open(root.path());
        assert_eq!(damage.as_deref(), Some("the snapshot is another shard's"));
        assert_eq!(archive.last(), kept);
    }
}

/// The snapshot's last event is not in that table, so its hash shows nothing.
#[test]
fn a_table_of_events_that_was_copied_from_another_history_is_damage() {
    let (other, root) = (written_in(&[0]), written_in(&[1_100]));
    let mut opened = open(other.path());
    issue(&mut opened.books, &mut opened.archive, 9_000..10_100);
    opened.snapshots.save(position(1), &opened.books).unwrap();
    drop(opened);
    let tables = "archive/events/tables";
    shell(root.path(), &format!("cp {}/{tables}/0 {tables}", other.path().display()));
    // A start verifies only as much as it has time for, and leaves the rest to the first read.
    let Single { archive, .. } = open(root.path());
    let lookup = AssertUnwindSafe(|| archive.find(Mark::Decision, &id(0)));
    let is_forgotten = panic::catch_unwind(lookup).is_ok_and(|found| found.is_none());
    assert!(archive.last() == 0 || !is_forgotten, "the key would pay again");
}
