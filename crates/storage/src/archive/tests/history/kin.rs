//! An archive that begins with links to another half's (bug 554).

use super::*;

const SHARED: u64 = 20_500;

fn grow_to(history: &mut History, last: u64) {
    while history.last() < last {
        history.write(500.min(last - history.last()));
        while history.tidy() {}
    }
}

fn lower_half(dir: &Path, dates: Dates) -> History {
    let mut history = History::open(&dir.join("lower"), dates).unwrap();
    grow_to(&mut history, 30_000);
    history
}

fn link_half(dir: &Path, forgotten: u64, last: u64) -> Result<bool> {
    link((&dir.join("lower"), &dir.join("upper")), forgotten, (last, (3, 4)), || true)
}

fn later(number: u64) -> u64 {
    unruly(number) + u64::from(number > SHARED)
}

#[test]
fn it_has_the_shared_events_and_their_keys_in_little_room_and_both_go_their_own_ways() {
    let dir = folder_in_memory();
    let mut lower = lower_half(dir.path(), unruly);
    assert!(link_half(dir.path(), 0, SHARED).unwrap());
    let own = crate::space::unshared_bytes(&dir.path().join("upper"));
    assert!(own < bytes_under(&dir.path().join("upper")) / 4, "{own}");
    let settled = files_under(&dir.path().join("upper").join(disk::SETTLED_TABLES));
    assert!(settled.iter().any(|it| it.metadata().unwrap().nlink() == 2));

    let mut upper = History::open(&dir.path().join("upper"), unruly).unwrap();
    assert_eq!((upper.last(), upper.writer.0.copied), (SHARED, Some((SHARED, (3, 4)))));
    assert!((SHARED + 1..30_000).all(|it| upper.find(it).is_none()));
    upper.dates = later;
    grow_to(&mut upper, 40_000);
    grow_to(&mut lower, 40_000);
    for (name, dates) in [("lower", unruly as Dates), ("upper", later)] {
        let history = History::open(&dir.path().join(name), dates).unwrap();
        history.assert_has_one_in(1);
        history.scrub().unwrap();
    }
}

#[test]
fn it_may_end_anywhere_in_a_table_and_never_lacks_what_its_own_shard_remembers() {
    for last in [20 << 10, (20 << 10) + 1, (20 << 10) + 64, 30_001] {
        let dir = folder_in_memory();
        let mut lower = lower_half(dir.path(), rising);
        lower.keep_newest(20_000);
        grow_to(&mut lower, 30_001);
        assert!(!link_half(dir.path(), 9_999, last).unwrap());
        assert!(link_half(dir.path(), 12_000, last).unwrap());
        let mut upper = History::open(&dir.path().join("upper"), rising).unwrap();
        grow_to(&mut upper, last + 2_000);
        assert_eq!(upper.writer.floor().dropped, 12_000);
        upper.assert_has_one_in(1);
    }
}

#[test]
fn damage_of_the_other_half_is_never_taken_over() {
    for (file, is_linked) in [("events/tables/3", false), ("index/settled/1", true)] {
        let dir = folder_in_memory();
        drop(lower_half(dir.path(), rising));
        let file = File::options().write(true).open(dir.path().join("lower").join(file)).unwrap();
        file.write_all_at(b"damage", 1_000).unwrap();
        assert_eq!(link_half(dir.path(), 0, SHARED).is_ok(), is_linked);
        if is_linked {
            let upper = History::open(&dir.path().join("upper"), rising).unwrap();
            upper.assert_has_one_in(1);
            upper.scrub().unwrap();
        }
    }
}

/// The key that is settled under number 700 is of a history that the shard has lost.
#[test]
fn a_stale_key_does_not_stand_for_the_event_that_has_its_number_now() {
    let dir = folder_in_memory();
    let mut lower = History::open(&dir.path().join("lower"), rising).unwrap();
    grow_to(&mut lower, 10_000);
    lower.writer.cut_back(&lower.store, 699).unwrap();
    lower.dates = |number| rising(number) + u64::from(number == 700);
    grow_to(&mut lower, 30_000);
    assert!(matches!(link_half(dir.path(), 0, SHARED), Err(Error::Damaged(_))));
}
