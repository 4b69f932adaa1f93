//! The files of undated keys.

use std::collections::HashMap;

use super::*;
use crate::archive::{run::Entry, runs::Runs, write_chunks::Pacing};

fn open(server: &Server, writes: Option<u64>) -> Result<Runs> {
    Runs::open(&server.dir(0), writes, Pacing::new(&server.pool.shared, &Arc::default()))
}

fn fingerprint(number: u64) -> u64 {
    number.wrapping_mul(key::SCATTER) >> (u64::BITS - key::FINGERPRINT_BITS)
}

fn add(runs: &Runs, count: u64) {
    let numbers = runs.len() as u64..runs.len() as u64 + count;
    runs.add(numbers.map(|number| Entry::new(fingerprint(number), number)).collect()).unwrap();
}

fn assert_holds(runs: &Runs, count: u64) {
    assert_eq!(runs.len() as u64, count);
    assert!((0..count).all(|number| runs.find(fingerprint(number)).unwrap().contains(&number)));
}

fn names(server: &Server) -> Vec<String> {
    let names = fs::read_dir(server.dir(0)).unwrap().map(|it| it.unwrap().file_name());
    let mut names: Vec<_> = names.map(|name| name.into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn merging_keeps_every_key_in_few_files() {
    let server = Server::new(MIB, 1);
    let runs = open(&server, Some(0)).unwrap();
    for _ in 0..100 {
        add(&runs, 300);
        while runs.tidy(u64::MAX).unwrap() {}
        assert!(names(&server).len() <= 8, "{:?}", names(&server));
    }
    assert_holds(&runs, 30_000);
    assert_holds(&open(&server, Some(100)).unwrap(), 30_000);
    runs.clear();
    assert!(names(&server).is_empty());
}

#[test]
fn a_long_merge_gives_way_to_those_of_newer_runs() {
    let server = Server::new(MIB, 1);
    let runs = open(&server, Some(0)).unwrap();
    (0..3).for_each(|_| add(&runs, 40_000));
    assert!(runs.tidy(u64::MAX).unwrap());
    (0..3).for_each(|_| add(&runs, 100));
    assert!(runs.tidy(u64::MAX).unwrap());
    assert_eq!(names(&server), ["0-1", "0-3.draft", "1-2", "2-3", "3-6"]);
    while runs.tidy(u64::MAX).unwrap() {}
    assert_eq!(names(&server), ["0-3", "3-6"]);
    assert_holds(&runs, 120_300);
}

#[cfg(target_os = "linux")]
#[test]
fn few_files_stay_open_however_many_runs_there_are() {
    let server = Server::new(MIB, 1);
    let runs = open(&server, Some(0)).unwrap();
    (0..40).for_each(|_| add(&runs, 10));
    assert_holds(&runs, 400);
    assert_eq!(open_files_under(&server.dir(0)), 16);
}

#[test]
fn opening_removes_what_a_crash_leaves_of_a_merge_and_misses_any_file_that_is_lost() {
    let server = Server::new(MIB, 1);
    let (runs, path) = (open(&server, Some(0)).unwrap(), |name| server.dir(0).join(name));
    (0..3).for_each(|_| add(&runs, 100));
    let inputs = ["0-1", "2-3"].map(|name| (path(name), fs::read(path(name)).unwrap()));
    assert!(runs.tidy(u64::MAX).unwrap());
    (0..3).for_each(|_| add(&runs, 100));
    inputs.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    fs::write(path("0-5.draft"), "half of it").unwrap();
    // The last write's events did not reach the disk.
    assert_holds(&open(&server, Some(5)).unwrap(), 500);
    assert_eq!(names(&server), ["0-3", "3-4", "4-5"]);

    for name in ["0-3", "3-4", "4-5"] {
        let bytes = fs::read(path(name)).unwrap();
        fs::remove_file(path(name)).unwrap();
        assert!(matches!(open(&server, Some(5)), Err(Error::Damaged(_))), "{name}");
        fs::write(path(name), bytes).unwrap();
    }
    fs::copy(path("3-4"), path("4-5")).unwrap();
    assert!(matches!(open(&server, Some(5)), Err(Error::Damaged(_))));
    assert_holds(&open(&server, None).unwrap(), 0);
    assert!(names(&server).is_empty());
}

/// No crash leaves a merge of such a write, since a merge waits for the head.
#[test]
fn a_write_that_the_head_lacks_is_discarded_or_else_is_damage() {
    for is_merged in [false, true] {
        let server = Server::new(MIB, 1);
        let runs = open(&server, Some(0)).unwrap();
        (0..3).for_each(|_| add(&runs, 100));
        if is_merged {
            assert!(runs.tidy(u64::MAX).unwrap());
            assert!(matches!(open(&server, Some(2)), Err(Error::Damaged(_))));
        } else {
            let runs = open(&server, Some(2)).unwrap();
            assert_holds(&runs, 200);
            assert_eq!(names(&server), ["0-1", "1-2"]);
            add(&runs, 100);
            assert_holds(&runs, 300);
            let writes = names(&server)[2].strip_prefix("2-").unwrap().parse().unwrap();
            assert_holds(&open(&server, Some(writes)).unwrap(), 300);
        }
    }
}

#[test]
fn a_flipped_bit_never_hides_a_key_and_is_found_by_verifying() {
    let (server, count) = (Server::new(MIB, 1), 12_000);
    add(&open(&server, Some(0)).unwrap(), count);
    let path = server.dir(0).join("0-1");
    let sound = fs::read(&path).unwrap();
    for at in (0..sound.len()).step_by(8_009).chain([140, 150, 290, 311, sound.len() - 1]) {
        let mut bytes = sound.clone();
        bytes[at] ^= 0x40;
        fs::write(&path, bytes).unwrap();
        let Ok(runs) = open(&server, Some(1)) else { continue };
        let is_hidden =
            |&number: &u64| runs.find(fingerprint(number)).is_ok_and(|it| !it.contains(&number));
        assert_eq!((0..count).find(is_hidden), None);
        let mut verified = runs.verify(u64::MAX);
        while let Ok(Some((piece, _))) = verified {
            verified = runs.verify(piece);
        }
        assert!(matches!(verified, Err(Error::Damaged(_))), "{at}");
    }
}

#[test]
fn keys_that_share_a_fingerprint_are_told_apart() {
    let server = Server::new(MIB / 8, 1);
    let mut archive = server.open(0);
    let (secret, mut seen) = (*archive.handle.shared.store.secret(), HashMap::new());
    let fingerprint = |number| IndexKey::new(Mark::Decision, &id(number), &secret).fingerprint;
    let twin = |number| Some([seen.insert(fingerprint(number), number)?, number]);
    let twins = (1_000_000..).find_map(twin).unwrap();
    let find = |archive: &DiskArchive| twins.map(|it| archive.find(Mark::Decision, &id(it)));

    archive.append(event(twins[0]));
    assert_eq!(find(&archive), [Some(1), None]);
    grow(&mut archive, 5_000);
    assert_eq!(find(&archive), [Some(1), None]);
    archive.append(event(twins[1]));
    assert_eq!(find(&archive), [Some(1), Some(5_002)]);
    grow(&mut archive, 5_000);
    assert_eq!(find(&archive), [Some(1), Some(5_002)]);
}
