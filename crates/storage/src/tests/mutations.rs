//! Arbitrary bytes in the log and the snapshot: no panic, and no allocation that they dictate.

use proptest::{collection::vec, prelude::*, sample::Index};
use tollgate_consensus::Disk;
use xxhash_rust::xxh3::xxh3_64;

use super::{crashes::used_disk, *};
use crate::{
    MemoryDisk,
    files::{Files, SECTOR_BYTES},
    log, snapshot,
    whole::verified,
};

/// Overwrites bytes, often with runs that read as huge lengths.
fn edits() -> impl Strategy<Value = Vec<(Index, Vec<u8>)>> {
    let huge = (3..10_usize).prop_map(|length| [vec![0xff; length], vec![1]].concat());
    vec((any::<Index>(), prop_oneof![vec(any::<u8>(), 1..20), huge]), 1..4)
}

fn apply(edits: &[(Index, Vec<u8>)], bytes: &mut [u8], within: usize) {
    for (at, edit) in edits {
        let at = at.index(bytes.len().min(within));
        bytes[at..].iter_mut().zip(edit).for_each(|(byte, new)| *byte = *new);
    }
}

fn replace(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    disk.remove(name).unwrap();
    Files::open(disk, name).unwrap().write_at(0, bytes).unwrap();
}

#[test]
fn a_segment_that_is_cut_short_at_any_sector_is_lost() {
    for seed in 0..20 {
        let disk = used_disk(seed, 30);
        for name in disk.list().unwrap().iter().filter(|name| log::segment_number(name).is_some()) {
            let bytes = disk.read(name).unwrap().unwrap();
            let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            for length in (0..written).step_by(SECTOR_BYTES) {
                let disk = used_disk(seed, 30);
                replace(&disk, name, &bytes[..length]);
                let verdict = open_disk(&disk, &cluster(3)).unwrap().disk;
                assert_eq!(verdict, Disk::Lost, "seed {seed}: {name} cut to {length} bytes");
            }
        }
    }
}

#[test]
fn a_record_with_an_index_that_no_log_can_reach_is_damage() {
    let disk = MemoryDisk::default();
    disk.found(&cluster(3), &SERVER).unwrap();
    let records = write([standing(1), entry(u64::MAX, 5), entry(2, 5)]);
    open_disk(&disk, &cluster(3)).unwrap().log.append(&records).unwrap();
    assert_eq!(open_disk(&disk, &cluster(3)).unwrap().disk, Disk::Lost);
}

proptest! {
    #[test]
    fn a_changed_file_is_lost(seed in 0..50_u64, file: Index, edits in edits(), cut: Option<Index>) {
        let disk = used_disk(seed, 30);
        let mut names = disk.list().unwrap();
        names.retain(|name| disk.read(name).unwrap().unwrap().iter().any(|&byte| byte != 0));
        let name = file.get(&names);
        let original = disk.read(name).unwrap().unwrap();
        let mut bytes = original.clone();
        apply(&edits, &mut bytes, usize::MAX);
        prop_assume!(bytes.iter().zip(&original).any(|(new, old)| new != old && *new != 0));
        bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len().min(2_000))));
        replace(&disk, name, &bytes);
        prop_assert_eq!(open_disk(&disk, &cluster(3)).unwrap().disk, Disk::Lost);
    }

    #[test]
    fn a_snapshot_with_a_right_checksum_may_hold_anything(edits in edits(), front: bool) {
        let file = used_disk(1, 60).read("snapshot").unwrap().unwrap();
        let mut body = verified(&file).unwrap().to_vec();
        apply(&edits, &mut body, if front { 64 } else { usize::MAX });
        body.extend(xxh3_64(&body).to_le_bytes());
        prop_assert!(!matches!(snapshot::decode(&body), Err(crate::Error::Damaged(_))));
    }

    #[test]
    fn a_frame_with_right_checksums_may_hold_anything(edits in edits()) {
        let disk = MemoryDisk::default();
        disk.found(&cluster(3), &SERVER).unwrap();
        let records = write([standing(1), entry(1, 5), Record::Commit(1), entry(2, 5)]);
        open_disk(&disk, &cluster(3)).unwrap().log.append(&records).unwrap();
        let file = disk.read("log-00000001").unwrap().unwrap();
        let forged = log::frame::forge(&disk, 1, &file, |payload| apply(&edits, payload, usize::MAX));
        replace(&disk, "log-00000001", &forged);
        open_disk(&disk, &cluster(3)).unwrap();
    }
}
