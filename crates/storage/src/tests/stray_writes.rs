//! Sectors that were meant for another server's log.

use tollgate_ledger::{FIRST_VERSION, VERSION_18, Versions};

use super::*;
use crate::files::{Files, SECTOR_BYTES};

const SEGMENT: &str = "log-00000001";

/// A disk with one entry from before version 18, and a long one from a later start.
fn disk_of(cluster: &Cluster, filling: u8) -> MemoryDisk {
    let disk = MemoryDisk::default();
    disk.found(cluster, &SERVER).unwrap();
    let speaks = Versions { oldest: FIRST_VERSION, ..Versions::OURS };
    let (store, log) =
        disk.open_speaking(cluster, &SERVER, &MemoryDisk::default(), speaks).unwrap();
    let mut opened = Single::new((store.clone(), log), cluster, NODE).unwrap();
    opened.log.append(&write([standing(1), entry(1, 9)])).unwrap();
    store.accept(VERSION_18).unwrap();
    opened.log.append(&write([entry(2, 9)])).unwrap();
    drop((store, opened));
    let long = Entry { position: position(3), data: [filling; 900].into_iter().collect() };
    open_disk(&disk, cluster).unwrap().log.append(&write([Record::Entry(long)])).unwrap();
    disk
}

#[test]
fn a_sector_from_the_same_place_of_another_log_is_damage() {
    let (ours, theirs) = (cluster(3), Cluster { id: "other".into(), ..cluster(3) });
    let (disk, other) = (disk_of(&ours, 0xaa), disk_of(&theirs, 0xbb));
    let opened = open_disk(&disk, &ours).unwrap();
    assert!(opened.records().iter().filter_map(Record::index).eq(1..=3));
    drop(opened);

    let stray = other.read(SEGMENT).unwrap().unwrap();
    let is_inside_entry = |(_, sector): &(usize, &[u8])| sector.ends_with(&[0xbb; 502]);
    let (place, sector) = stray.chunks(SECTOR_BYTES).enumerate().find(is_inside_entry).unwrap();
    Files::open(&disk, SEGMENT).unwrap().write_at((place * SECTOR_BYTES) as u64, sector).unwrap();
    assert_eq!(open_disk(&disk, &ours).unwrap().disk, Disk::Lost);
}
