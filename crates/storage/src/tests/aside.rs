//! What is discarded as damaged is kept, since its sound parts may be the last copy of a commit.

use std::collections::BTreeMap;

use super::*;
use crate::{
    files::{ASIDE, Files},
    log::segment_number,
    snapshot::SNAPSHOT,
};

/// Appends so many entries, of which a few fill the first segment.
fn append(disk: &MemoryDisk, count: u64) {
    let mut opened = open_disk(disk, &cluster(3)).unwrap();
    (1..=count).for_each(|index| opened.log.append(&write([entry(index, 900)])).unwrap());
}

fn damage(disk: &MemoryDisk, name: &str) {
    let mut file = Files::open(disk, name).unwrap();
    file.write_at(30, b"damage").and_then(|()| file.sync()).unwrap();
}

fn contents(files: &dyn Files, is_wanted: fn(&str) -> bool) -> BTreeMap<String, Vec<u8>> {
    let names = files.list().unwrap().into_iter().filter(|name| is_wanted(name));
    names.map(|name| (name.clone(), files.read(&name).unwrap().unwrap())).collect()
}

fn is_segment(name: &str) -> bool {
    segment_number(name).is_some()
}

/// Damages these files, and kills the next start at each of its steps.
fn assert_all_is_kept(damaged: &[&str], is_wanted: fn(&str) -> bool) {
    let original = MemoryDisk::default();
    append(&original, 20);
    damaged.iter().for_each(|name| damage(&original, name));
    for steps in 0.. {
        let disk = original.image();
        disk.fail_after(steps);
        let is_done = open_disk(&disk, &cluster(3)).is_ok();
        disk.heal();
        open_disk(&disk, &cluster(3)).unwrap();
        let is_kept = contents(&disk.within(ASIDE), is_wanted) == contents(&original, is_wanted);
        assert!(is_kept, "killed after {steps} steps");
        if is_done {
            return;
        }
    }
}

#[test]
fn a_kill_loses_nothing_of_a_log_that_is_being_set_aside() {
    assert_all_is_kept(&["log-00000001"], is_segment);
}

#[test]
fn a_kill_loses_nothing_of_a_replica_that_is_being_set_aside() {
    assert_all_is_kept(&[SNAPSHOT], |name| name == SNAPSHOT);
}

/// A server of one replica has one folder for both.
#[test]
fn a_damaged_snapshot_does_not_push_out_the_damaged_log() {
    assert_all_is_kept(&["log-00000001", SNAPSHOT], |name| name == SNAPSHOT || is_segment(name));
}

#[test]
fn a_damaged_log_takes_the_place_of_the_whole_of_an_earlier_one() {
    let disk = MemoryDisk::default();
    for count in [20, 1] {
        append(&disk, count);
        damage(&disk, "log-00000001");
        let log = contents(&disk, is_segment);
        open_disk(&disk, &cluster(3)).unwrap();
        assert!(contents(&disk.within(ASIDE), is_segment) == log);
    }
}
