//! History that a replica has not applied itself gets its markers before anybody reads it.

use std::{
    collections::BTreeMap,
    fs, thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;
use tollgate_ledger::{FoundMarkers, Leg, Marker, Query};

use super::{folder::open, *};
use crate::{Error, found, found_from};

const WALLETS: [u64; 3] = [1, 2, 3];
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

/// Each payment has four events, since its leg to wallet 9 comes back.
fn pay(books: &mut Books, archive: &mut impl Archive, count: u64) {
    if books.last_event() == 0 {
        let issue = Transfer::new("1:issue".parse().unwrap(), Kind::Issue, Amount(1 << 40));
        books.apply(&Op::Open(WALLETS.map(wallet).into()), 0, archive).unwrap();
        books.apply(&Op::Post(issue, Acceptance::Durable), 0, archive).unwrap();
    }
    for _ in 0..count {
        let legs = [2, 9, 3].map(|to| Leg { to: wallet(to), amount: Amount(to) });
        let split =
            Transfer::split(format!("1:{}", books.last_event()).parse().unwrap(), legs.into());
        books.apply(&Op::Post(split, Acceptance::Durable), 0, archive).unwrap();
    }
}

fn history(payments: u64) -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    pay(&mut books, &mut archive, payments);
    (books, archive)
}

/// The markers that a replay of all the events gives.
fn replayed(archive: &DiskArchive) -> Vec<Marker> {
    let (mut balances, mut markers) = (BTreeMap::<_, i128>::new(), Vec::new());
    for (number, event) in (1..).zip(archive.read(1, usize::MAX)) {
        for id in WALLETS.map(wallet).into_iter().filter(|&id| event.earlier(id).is_some()) {
            let balance = balances.entry(id).or_default();
            *balance += event.change_of(id);
            let marker = || Marker::new(id, (number, &event), Amount(*balance as u64).into());
            markers.extend(Marker::is_due(number).then(marker));
        }
    }
    markers.sort_unstable();
    markers
}

fn stored(archive: &DiskArchive) -> Vec<Marker> {
    let mut markers = Vec::new();
    for wallet in WALLETS.map(wallet) {
        let mut next = Some(0);
        while let Some(after) = next {
            let found = FoundMarkers::default();
            let query = Query::Markers { wallet, after, found: found.clone() };
            archive.read_in_background(vec![query]).recv_timeout(PATIENCE).unwrap();
            markers.extend(found.get().unwrap());
            next = found.get().unwrap().last().map(|it| it.event);
        }
    }
    markers
}

/// Waits for all the markers of the events through number `through`.
fn await_markers(archive: &DiskArchive, through: u64) {
    let (expected, end) = (replayed(archive), Instant::now() + PATIENCE);
    assert!(expected.len() > 300);
    let early =
        |all: &[Marker]| Vec::from_iter(all.iter().copied().filter(|it| it.event <= through));
    while early(&stored(archive)) != early(&expected) {
        assert!(Instant::now() < end, "it has {} of {}", stored(archive).len(), expected.len());
        thread::sleep(Duration::from_millis(20));
    }
    assert!(stored(archive).iter().all(|it| expected.contains(it)));
}

#[test]
fn a_restored_history_has_them_at_once_and_gets_them_again_if_they_are_lost() {
    let (root, (books, events)) = (TempDir::new().unwrap(), history(10_000));
    let source =
        |_| Ok((books.clone(), events.read(1, usize::MAX).into_iter().map(Ok::<_, Error>)));
    found_from(root.path(), &cluster(3), &SERVER, position(1), source).unwrap();
    let folder = root.path().join("archive/markers");
    let names = Vec::from_iter(fs::read_dir(&folder).unwrap().map(|it| it.unwrap().file_name()));
    assert!(names.iter().any(|name| name.to_str().unwrap().ends_with("-0-40001")), "{names:?}");
    let archive = open(root.path()).archive;
    assert_eq!(stored(&archive), replayed(&archive));
    drop(archive);

    fs::remove_dir_all(folder).unwrap();
    await_markers(&open(root.path()).archive, u64::MAX);
}

#[test]
fn a_history_from_a_peer_gets_them_although_the_books_go_on_beyond_it() {
    let (root, (mut books, donor)) = (TempDir::new().unwrap(), history(10_000));
    found(root.path(), &cluster(3), &SERVER).unwrap();
    let Single { mut archive, mut snapshots, .. } = open(root.path());
    donor.read(1, usize::MAX).into_iter().for_each(|event| archive.append(event));
    pay(&mut books, &mut archive, 1_000);
    snapshots.save(position(1), &books).unwrap();
    let through = books.last_event();
    pay(&mut books, &mut archive, 1_000);
    await_markers(&archive, through);
}
