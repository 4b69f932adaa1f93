//! Snapshots that add to the file of an earlier one.

use std::io;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;
use crate::{
    Error,
    files::Files,
    snapshot::{self, SNAPSHOT},
};

type Replica = Single<MemoryArchive>;

fn open(disk: &MemoryDisk) -> Result<Replica> {
    let mut opened = open_disk(disk, &cluster(3))?;
    opened.books.note_snapshot(opened.snapshot);
    opened.archive.cut_back(opened.books.last_event());
    Ok(opened)
}

/// A replica whose first snapshot has so many wallets.
fn founded(wallets: u64) -> (MemoryDisk, Replica) {
    let disk = MemoryDisk::default();
    disk.found(&cluster(3), &SERVER).unwrap();
    let mut opened = open_disk(&disk, &cluster(3)).unwrap();
    opened.log.append(&write([standing(1)])).unwrap();
    let books = advance(&mut opened, wallets).unwrap();
    assert!(!save(&mut opened, &books).unwrap());
    (disk, opened)
}

/// Funds new wallets, pays from an old one, and freezes the books.
fn advance(opened: &mut Replica, wallets: u64) -> io::Result<Books> {
    let Single { books, archive, snapshot, log, folder, .. } = opened;
    fund(books, archive, wallets);
    *snapshot = position(snapshot.index + 1);
    let (id, payee) = (format!("1:{}", snapshot.index), WalletId::new(books.last_event()).unwrap());
    let payment = Transfer::new(id.parse().unwrap(), Kind::Payment(payee), Amount(1));
    _ = books.apply(&Op::Post(payment, Acceptance::Durable), 0, archive);
    log.append(&write([entry(snapshot.index, 3_000)]))?;
    folder.save_archive(archive)?;
    let frozen = books.clone();
    books.note_snapshot(*snapshot);
    Ok(frozen)
}

/// Says whether it saved an increment.
fn save(opened: &mut Replica, books: &Books) -> io::Result<bool> {
    let pages = opened.snapshots.encode(books.clone());
    opened.snapshots.save_pages(opened.snapshot, &pages).map(|()| pages.is_increment())
}

fn file(disk: &MemoryDisk) -> Vec<u8> {
    disk.read(SNAPSHOT).unwrap().unwrap()
}

#[test]
fn a_snapshot_writes_what_has_changed_and_the_file_stays_within_a_quarter_more() {
    let (disk, mut opened) = founded(60_000);
    let (base, mut rewrites) = (file(&disk).len(), 0);
    for _ in 0..60 {
        let (before, books) = (file(&disk).len(), advance(&mut opened, 5).unwrap());
        let is_increment = save(&mut opened, &books).unwrap();
        let after = file(&disk);
        assert!(after.len() < before + 3_000 && after.len() < base * 13 / 10);
        assert!(snapshot::decode(&after).unwrap().books == books);
        rewrites += usize::from(!is_increment);
    }
    assert!((1..=3).contains(&rewrites), "{rewrites}");
}

/// Kills, power cuts, errors that pass and full disks follow each other in any order. No start may
/// go back behind a snapshot that was confirmed, or that an earlier start has read.
#[test]
fn no_failure_at_any_step_loses_a_snapshot_or_looks_like_damage() {
    let mut increments = 0;
    for seed in 0..150 {
        let ((disk, opened), mut rng) = (founded(20), SmallRng::seed_from_u64(seed));
        let (mut sure, mut maybe) = ((opened.snapshot, opened.books.clone()), None);
        drop(opened);
        for _ in 0..30 {
            disk.fail_after(rng.random_range(0..50));
            let mut live = || -> Result<()> {
                let mut opened = open(&disk)?;
                assert_eq!((opened.disk, &opened.damage), (Disk::Intact, &None), "seed {seed}");
                let found = (opened.snapshot, opened.books.clone());
                assert!(found == sure || Some(&found) == maybe.as_ref(), "seed {seed}");
                sure = found;
                loop {
                    let books = advance(&mut opened, 3)?;
                    maybe = Some((opened.snapshot, books.clone()));
                    disk.set_full(rng.random_ratio(1, 8));
                    let pages = opened.snapshots.encode(books.clone());
                    while let Err(error) = opened.snapshots.save_pages(opened.snapshot, &pages) {
                        if rng.random() {
                            return Err(error.into());
                        }
                        disk.heal();
                        disk.set_full(false);
                        disk.fail_after(rng.random_range(0..12));
                    }
                    increments += usize::from(pages.is_increment());
                    sure = (opened.snapshot, books);
                }
            };
            assert!(matches!(live(), Err(Error::Io(_))));
            disk.set_full(false);
            if rng.random() { disk.heal() } else { disk.crash(rng.random()) }
        }
    }
    assert!(increments > 1_000, "{increments}");
}

#[test]
fn any_flipped_bit_and_any_missing_end_is_damage() {
    let (disk, mut opened) = founded(20);
    for _ in 0..2 {
        let books = advance(&mut opened, 3).unwrap();
        assert!(save(&mut opened, &books).unwrap());
    }
    let sound = file(&disk);
    for place in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[place] ^= 1 << (place % 8);
        for bytes in [&flipped, &sound[..place]] {
            assert!(matches!(snapshot::decode(bytes), Err(Error::Damaged(_))), "at {place}");
        }
    }
}

#[test]
fn books_are_saved_whole_unless_the_file_holds_their_last_snapshot() {
    let mishaps: [fn(&MemoryDisk, &mut Replica); 4] = [
        |_, opened| _ = advance(opened, 3).unwrap(),
        |_, opened| fund(&mut opened.books, &mut opened.archive, 3_000),
        |disk, _| disk.remove(SNAPSHOT).unwrap(),
        |disk, _| Files::open(disk, SNAPSHOT).unwrap().write_at(99, b"damaged").unwrap(),
    ];
    for mishap in mishaps {
        let (disk, mut opened) = founded(20);
        mishap(&disk, &mut opened);
        for is_increment in [false, true] {
            let books = advance(&mut opened, 3).unwrap();
            assert_eq!(save(&mut opened, &books).unwrap(), is_increment);
            assert!(snapshot::decode(&file(&disk)).unwrap().books == books);
        }
    }
}
