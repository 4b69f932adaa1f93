//! A real process on a real folder, killed in the middle of whatever it is doing.

use std::{
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use tempfile::TempDir;
use tollgate_consensus::Disk;
use tollgate_ledger::Mark;

use super::{folder::open, *};
use crate::found;

const VICTIM: &str = "TOLLGATE_TEST_VICTIM";
const SYNCED: &str = "synced ";

/// Writes entries, events and snapshots for ever, and prints each index that is synced.
fn work(dir: &Path) -> ! {
    let mut opened = open(dir);
    let mut index = last_index(&opened);
    loop {
        index += 1;
        opened.log.append(&write([entry(index, 30_000)])).unwrap();
        println!("{SYNCED}{index}");
        fund(&mut opened.books, &mut opened.archive, 100);
        if index.is_multiple_of(2) {
            opened.snapshots.save(position(index), &opened.books).unwrap();
        }
    }
}

fn last_index<A: Archive>(opened: &Single<A>) -> u64 {
    opened.records().last().and_then(Record::index).unwrap_or(0)
}

#[test]
fn a_killed_process_leaves_its_folder_intact() {
    if let Some(dir) = env::var_os(VICTIM) {
        work(dir.as_ref());
    }
    let dir = TempDir::new().unwrap();
    found(dir.path(), &cluster(3), &SERVER).unwrap();
    for round in 0..40 {
        let mut child = Command::new(env::current_exe().unwrap());
        child.args(["a_killed_process_leaves", "--nocapture"]).env(VICTIM, dir.path());
        let mut child = child.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut synced = lines.filter_map(|line| line.split_once(SYNCED)?.1.parse::<u64>().ok());
        let first = synced.next().unwrap();
        thread::sleep(Duration::from_micros(round * 700));
        child.kill().unwrap();
        child.wait().unwrap();

        let opened = open(dir.path());
        assert_eq!((opened.disk, &opened.damage), (Disk::Intact, &None));
        assert!(last_index(&opened) >= synced.last().unwrap_or(first));
        for number in (1..=opened.archive.last()).rev().step_by(37) {
            let id = format!("{number}:funding").parse().unwrap();
            assert_eq!(opened.archive.find(Mark::Decision, &id), Some(number));
        }
    }
}
