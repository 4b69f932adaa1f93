//! Reading in order from another thread, as a store's jobs do.

use super::*;

/// All of `wanted`, however many reads that takes.
fn read_all(reader: &EventReader, mut wanted: std::ops::Range<u64>) -> io::Result<Vec<Event>> {
    let mut all = Vec::new();
    while !wanted.is_empty() {
        let some = reader.read(wanted.clone())?;
        assert!(!some.is_empty(), "event {} is missing", wanted.start);
        wanted.start += some.len() as u64;
        all.extend(some);
    }
    Ok(all)
}

#[test]
fn a_reader_gets_any_range_from_full_tables_the_open_one_the_head_and_memory() {
    let server = Server::new(64 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 2_300);
    (2_301..=3_500).for_each(|number| archive.append(event(number)));
    let reader = archive.handle().reader();
    let edges =
        [1, 2, 64, 65, 1_024, 1_025, 2_048, 2_049, 2_240, 2_241, 2_300, 2_301, 3_500, 3_501];
    for (start, end) in edges.iter().flat_map(|&start| edges.map(|end| (start, end))) {
        assert_eq!(read_all(&reader, start..end).unwrap(), Vec::from_iter((start..end).map(event)));
    }
}

#[test]
fn a_reader_puts_no_block_of_events_in_the_cache() {
    let server = Server::new(64 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 10_000);
    grow(&mut archive, 1);
    let cached = || server.pool.shared.cache.len();
    let before = cached();
    read_all(&archive.handle().reader(), 1..10_001).unwrap();
    // Those are the offsets of each table.
    assert!(cached() <= before + 10, "{} pieces", cached());
}

#[test]
fn a_reader_gets_nothing_that_was_dropped_and_what_follows_it() {
    let server = Server::new(64 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 100);
    archive.skip_to(1_500);
    grow(&mut archive, 1_000);
    let reader = archive.handle().reader();
    assert!([1, 1_499].iter().all(|&start| reader.read(start..1_600).unwrap().is_empty()));
    assert_eq!(read_all(&reader, 1_500..2_500).unwrap(), Vec::from_iter((1_500..2_500).map(event)));
}

#[test]
fn a_reader_that_meets_damage_fails_the_archive() {
    let server = Server::new(64 * MIB, 1);
    let mut archive = server.open(0);
    grow(&mut archive, 3_000);
    server.damage(0);
    assert!(read_all(&archive.handle().reader(), 1..3_001).is_err());
    assert!(archive.failure().is_some() && server.is_marked(0));
}
