//! A whole copy of an archive keeps its IDs. Here one is put over the original with `cp -r`, which
//! leaves the files that the copy does not have.

use std::process::Command;

use super::*;

fn copy(root: &Path, from: &str, to: &str) {
    let mut command = Command::new("cp");
    assert!(
        command
            .args(["-r", &format!("{from}/."), to])
            .current_dir(root)
            .status()
            .unwrap()
            .success()
    );
}

/// Copies `from` over `to`. The result must be damaged, or else know every key that its head keeps.
fn assert_forgets_nothing(root: &Path, (from, to): (&str, &str), dates: Dates) {
    copy(root, from, to);
    let history = match History::open(&root.join(to), dates) {
        Err(Error::Damaged(_)) => return,
        history => history.unwrap(),
    };
    let is_forgotten = |&number: &u64| {
        let event = dated_event(number, dates);
        let key = IndexKey::of(&event, history.store.secret()).unwrap();
        match key.date {
            Some(_) => history.find(number) != Some(number),
            None => !history.store.undated.find(key.fingerprint).unwrap().contains(&number),
        }
    };
    assert_eq!((1..=history.last()).find(is_forgotten), None, "a key would pay again");
}

/// The operator goes back to an old copy, and then thinks better of it.
fn two_lives_are_mixed(dates: Dates) {
    let root = folder_in_memory();
    let open = |name| History::open(&root.path().join(name), dates).unwrap();
    open("newer").write(10);
    copy(root.path(), "newer", "archive");
    let (mut newer, mut archive) = (open("newer"), open("archive"));
    (0..4).for_each(|_| newer.write(100));
    (0..3).for_each(|_| archive.write(10));
    while archive.tidy() {}
    assert_forgets_nothing(root.path(), ("newer", "archive"), dates);
}

#[test]
fn dated_keys_of_two_lives_are_not_taken_for_one_index() {
    two_lives_are_mixed(rising);
}

#[test]
fn undated_keys_of_two_lives_are_not_taken_for_one_index() {
    two_lives_are_mixed(|_| UNDATED);
}

#[test]
fn an_old_head_does_not_pass_with_an_index_that_has_followed_a_later_horizon() {
    let root = folder_in_memory();
    let mut history = History::open(&root.path().join("archive"), rising).unwrap();
    history.write(300);
    copy(root.path(), "archive", "old");
    history.floor = Floor { dropped: 1, keys_before_ms: rising(100) };
    (0..3).for_each(|_| history.write(300));
    while history.tidy() {}
    assert_forgets_nothing(root.path(), ("old", "archive"), rising);
}

/// The horizon can also move with a write that has no dated key, and so is not counted.
#[test]
fn nor_does_a_head_that_is_only_one_write_older() {
    for dates in [rising, |_| UNDATED] {
        let root = folder_in_memory();
        let mut history = History::open(&root.path().join("archive"), rising).unwrap();
        (0..2).for_each(|_| history.write(300));
        copy(root.path(), "archive", "old");
        (history.dates, history.floor) = (dates, Floor { dropped: 1, keys_before_ms: rising(500) });
        history.write(1);
        while history.tidy() {}
        assert_forgets_nothing(root.path(), ("old", "archive"), rising);
    }
}

/// On a full disk each new life may find room for its keys and none for its events.
#[test]
fn writes_that_never_reach_the_head_do_not_pile_up() {
    let root = folder_in_memory();
    let dir = root.path().join("archive");
    let dates = |number| if number % 2 == 0 { UNDATED } else { rising(number) };
    History::open(&dir, dates).unwrap().write(10);
    let head = fs::read(dir.join("events/current")).unwrap();
    for _ in 0..200 {
        let mut history = History::open(&dir, dates).unwrap();
        while history.tidy() {}
        assert!(!history.store.is_cluttered());
        history.write(10);
        fs::write(dir.join("events/current"), &head).unwrap();
    }
}

/// The operator repairs one table with a copy from before the override.
#[test]
fn a_table_of_events_from_a_lost_history_of_the_same_archive_is_damage() {
    let root = folder_in_memory();
    let dir = root.path().join("archive");
    let mut history = History::open(&dir, rising).unwrap();
    (0..3).for_each(|_| history.write(700));
    let table = dir.join("events/tables/0");
    let lost = fs::read(&table).unwrap();
    history.writer.cut_back(&history.store, 0).unwrap();
    history.dates = |number| rising(number) + 500_000;
    (0..3).for_each(|_| history.write(700));
    fs::write(table, lost).unwrap();

    let mut events = Vec::new();
    let read = History::open(&dir, rising).and_then(|it| it.store.events.read(1..2, &mut events));
    assert!(
        read.is_err() || events == [dated_event(1, history.dates)],
        "a lost event was believed"
    );
}

/// Two copies go on with other events of the same sizes. Then one gets each table of the other in
/// turn, while it is closed or else while it has all footers in its cache.
fn a_table_of_another_life_is_put_in(folder: &str, is_running: bool) {
    const FORK: u64 = 4 * 701;
    let root = folder_in_memory();
    let ours: Dates = |number| 1_000 + 2 * number;
    let theirs: Dates = |number| 1_000 + 2 * number + u64::from(number > FORK);
    let grow = |name, dates, rounds| {
        let mut history = History::open(&root.path().join(name), dates).unwrap();
        for _ in 0..rounds {
            history.write(701);
            while history.tidy() {}
        }
    };
    grow("archive", ours, 4);
    copy(root.path(), "archive", "other");
    (0..3).for_each(|_| grow("archive", ours, 7));
    grow("other", theirs, 21);

    let (dir, mut refused) = (root.path().join("archive"), 0);
    for file in files_under(&dir.join(folder)) {
        let other = root.path().join("other").join(file.strip_prefix(&dir).unwrap());
        let (own, other) = (fs::read(&file).unwrap(), fs::read(other).unwrap());
        let running = is_running.then(|| History::open(&dir, ours).unwrap());
        running.iter().for_each(|history| history.assert_has_one_in(499));
        fs::write(&file, &other).unwrap();
        let checked = running.map_or_else(|| History::open(&dir, ours), Ok).and_then(|history| {
            for number in 1..=history.last() {
                let (event, mut events) = (dated_event(number, ours), Vec::new());
                if history.store.events.read(number..number + 1, &mut events).is_ok() {
                    assert_eq!(events[0], event, "a lost event was believed");
                }
                let key = IndexKey::of(&event, history.store.secret()).unwrap().dated().unwrap();
                if let Ok(found) = history.store.dated.find(&key) {
                    assert_eq!(found, Some(number), "a key would pay again");
                }
            }
            history.scrub()
        });
        assert_eq!(matches!(checked, Err(Error::Damaged(_))), own != other, "{file:?}");
        refused += usize::from(own != other);
        fs::write(file, own).unwrap();
    }
    assert!(refused > 1);
}

#[test]
fn no_table_of_events_from_another_life_is_believed() {
    a_table_of_another_life_is_put_in("events/tables", false);
}

#[test]
fn no_settled_table_from_another_life_is_believed() {
    a_table_of_another_life_is_put_in("index/settled", false);
}

#[test]
fn nor_is_either_kind_if_it_is_put_in_while_the_archive_is_open() {
    a_table_of_another_life_is_put_in("events/tables", true);
    a_table_of_another_life_is_put_in("index/settled", true);
}

/// The head of format 10 lists no lives, so any table of the right number would pass with it.
#[test]
fn a_head_that_lists_no_lives_is_damage() {
    let root = folder_in_memory();
    let mut history = History::open(root.path(), rising).unwrap();
    (0..3).for_each(|_| history.write(700));
    let head = history.store.events.head();
    let mut bytes = postcard::to_stdvec(&head).unwrap();
    bytes.truncate(bytes.len() - postcard::to_stdvec(&head.origins).unwrap().len());
    bytes.extend(disk::checksum(disk::Name::Head, 0, &bytes));
    fs::write(root.path().join("events/current"), bytes).unwrap();
    assert!(matches!(History::open(root.path(), rising), Err(Error::Damaged(_))));
}

#[test]
fn a_head_does_not_pass_with_an_index_that_has_merged_any_later_write() {
    for (later, dates) in (1..=3).flat_map(|it| [(it, rising as Dates), (it, |_| UNDATED)]) {
        let root = folder_in_memory();
        let mut history = History::open(root.path(), dates).unwrap();
        (later..4).for_each(|_| history.write(10));
        let head = fs::read(root.path().join("events/current")).unwrap();
        (0..later).for_each(|_| history.write(10));
        while history.tidy() {}
        fs::write(root.path().join("events/current"), head).unwrap();
        assert!(matches!(History::open(root.path(), dates), Err(Error::Damaged(_))), "{later}");
    }
}

/// A table that it settled then would be unknown to the head that the next opening finds.
#[test]
fn a_merge_before_the_first_write_of_a_life_leaves_a_sound_archive() {
    let root = folder_in_memory();
    let mut history = History::open(root.path(), rising).unwrap();
    (0..4).for_each(|_| history.write(700));
    let history = History::open(root.path(), rising).unwrap();
    history.store.events.confirm().unwrap();
    assert!(history.tidy());
    while history.tidy() {}
    History::open(root.path(), rising).expect("a sound archive was refused").assert_has_one_in(7);
}

#[test]
fn an_event_of_a_later_release_is_not_taken_for_damage() {
    let root = folder_in_memory();
    let mut history = History::open(root.path(), rising).unwrap();
    history.write(3);
    let mut bytes = postcard::to_stdvec(&history.store.events.head()).unwrap();
    let fact =
        postcard::to_stdvec(&Event { at_ms: 0, ..dated_event(1, rising) }).unwrap().split_off(1);
    let variant = bytes.windows(fact.len()).position(|it| it == fact).unwrap();
    bytes[variant] = 99;
    bytes.extend(disk::checksum(disk::Name::Head, 0, &bytes));
    fs::write(root.path().join("events/current"), bytes).unwrap();
    let read =
        History::open(root.path(), rising).and_then(|it| it.store.events.read(1..2, &mut vec![]));
    assert!(matches!(read, Err(Error::Undecodable(_))), "{read:?}");
}
