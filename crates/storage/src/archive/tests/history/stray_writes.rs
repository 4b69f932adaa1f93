//! Blocks that were meant for another archive, in an index of this release or of an earlier one.

use super::*;
use crate::archive::{
    disk::{self, CHECKSUM_BYTES, Name, RUN_TABLES},
    run::Run,
    table::{PAGE_BYTES, Summary},
};

const BLOCK_BYTES: usize = 512;
const EVENTS: u64 = 2_400;

fn ours(number: u64) -> u64 {
    if number.is_multiple_of(3) { UNDATED } else { rising(number) }
}

fn theirs(number: u64) -> u64 {
    ours(number).saturating_add(5_000)
}

fn fill(dir: &Path, dates: Dates) {
    History::open(dir, dates).unwrap().write(EVENTS);
}

/// Asserts that each key leads to its event, until it meets damage.
fn find_all(history: &History) -> Result<()> {
    for number in 1..=EVENTS {
        let (store, event) = (&history.store, dated_event(number, ours));
        let key = IndexKey::of(&event, store.secret()).unwrap();
        let is_found = match key.dated() {
            Some(key) => store.dated.find(&key)? == Some(number),
            None => store.undated.find(key.fingerprint)?.contains(&number),
        };
        assert!(is_found, "the key of event {number} would pay again");
    }
    Ok(())
}

#[test]
fn a_block_from_the_same_place_of_another_archive_is_damage_and_hides_no_key() {
    let (dir, other) = (folder_in_memory(), folder_in_memory());
    fill(dir.path(), ours);
    fill(other.path(), theirs);
    for file in files_under(dir.path()) {
        let sound = fs::read(&file).unwrap();
        let stray = fs::read(other.path().join(file.strip_prefix(&dir).unwrap())).unwrap();
        let shared = sound.len().min(stray.len());
        for start in (0..shared).step_by(BLOCK_BYTES) {
            let (mut bytes, block) = (sound.clone(), start..shared.min(start + BLOCK_BYTES));
            bytes[block.clone()].copy_from_slice(&stray[block]);
            fs::write(&file, &bytes).unwrap();
            let found =
                History::open(dir.path(), ours).and_then(|it| find_all(&it).and(it.scrub()));
            assert!(bytes == sound || matches!(found, Err(Error::Damaged(_))), "{file:?} {start}");
        }
        fs::write(file, sound).unwrap();
    }
}

/// Takes the IDs out of the one table of dated keys, which `288e0d4b` did not write. Gives its pages.
fn as_released(dir: &Path) -> Vec<Vec<u8>> {
    let table = fs::read(dir.join(RUN_TABLES).join("0-1")).unwrap();
    let (body, count) = (PAGE_BYTES - CHECKSUM_BYTES, (table.len() / PAGE_BYTES) as u64);
    let convert = |(mut number, page): (u64, &[u8])| {
        let mut page = page[..body - 8].to_vec();
        if number + 1 == count {
            let mut summary: Summary = postcard::from_bytes(&page).unwrap();
            summary.id = None;
            (number, page) = (u64::MAX, postcard::to_stdvec(&summary).unwrap());
        }
        page.resize(body, 0);
        page.extend(disk::checksum(Name::Run(0, 1), number, &page));
        page
    };
    (0..).zip(table.chunks(PAGE_BYTES)).map(convert).collect()
}

/// Opens an archive with the earlier release's index, and kills that after so many syncs. Gives whether it
/// opened, unless it was killed, and the folders that the kill and a power cut leave.
fn cut_indexing_short(
    syncs: usize,
    edit: impl Fn(&mut [Vec<u8>]),
) -> (Option<bool>, [tempfile::TempDir; 2]) {
    let (root, image) = (folder_in_memory(), folder_in_memory());
    let (dir, kill_at) = (root.path().join("archive"), Some(usize::MAX));
    CRASHES.set(Some(Crashes { root: root.path().into(), kill_at, ..Crashes::default() }));
    fill(&dir, ours);
    let (table, mut pages) = (dir.join(RUN_TABLES).join("0-1"), as_released(&dir));
    edit(&mut pages);
    fs::write(&table, pages.concat()).unwrap();
    note_sync(&table, true);

    let crashes = CRASHES.take().unwrap();
    CRASHES.set(Some(Crashes { kill_at: Some(crashes.syncs + syncs), ..crashes }));
    let opened = panic::catch_unwind(|| History::open(&dir, ours).is_ok());
    CRASHES.take().unwrap().copy(root.path(), image.path(), &|_| false, false);
    (opened.ok(), [root, image])
}

#[test]
fn an_earlier_index_that_holds_a_stray_block_is_made_again_whenever_that_is_cut_short() {
    let other = folder_in_memory();
    fill(other.path(), theirs);
    for syncs in 0.. {
        let (opened, folders) =
            cut_indexing_short(syncs, |pages| pages[0] = as_released(other.path()).remove(0));
        for survivor in folders.iter().map(|it| it.path().join("archive")) {
            let history = History::open(&survivor, ours).unwrap();
            find_all(&history).and(history.scrub()).unwrap();
        }
        if let Some(has_opened) = opened {
            return assert!(has_opened && syncs > 20);
        }
    }
}

/// A sparse file makes the index larger than the disk.
#[test]
fn a_new_indexing_does_not_begin_without_room() {
    let root = folder_in_memory();
    let dir = root.path().join("archive");
    fill(&dir, ours);
    fs::write(dir.join(RUN_TABLES).join("0-1"), as_released(&dir).concat()).unwrap();
    let large = dir.join(disk::SETTLED_TABLES).join("large");
    fs::File::create(&large).unwrap().set_len(1 << 43).unwrap();
    let error = History::open(&dir, ours).map(drop).unwrap_err();
    assert!(error.to_string().contains("MiB of free space"), "{error}");
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    fs::remove_file(large).unwrap();
    find_all(&History::open(&dir, ours).unwrap()).unwrap();
}

/// Bug 338. `288e0d4b` knows no marker, and opens whatever index is there by the head that is there.
#[test]
fn the_earlier_release_can_take_over_whenever_the_new_indexing_is_cut_short() {
    let pool = ArchivePool::new(MIB, 1).shared;
    let pacing = || Pacing::new(&pool, &Arc::default());
    for syncs in 0.. {
        let (opened, folders) = cut_indexing_short(syncs, |_| {});
        for dir in folders.iter().map(|it| it.path().join("archive")) {
            let disk = Disk { dir, archive: 0, cache: pool.cache.clone() };
            disk.clear_cache();
            let events = crate::archive::events::Events::open(disk.clone(), pacing()).unwrap();
            let head = events.head();
            Store::open_index(&disk, events, head, &pacing).unwrap();
        }
        if opened.is_some() {
            return assert_eq!(fs::read_dir(folders[0].path()).unwrap().count(), 1);
        }
    }
}

#[test]
fn an_index_of_this_release_is_kept() {
    let dir = folder_in_memory();
    fill(dir.path(), ours);
    let (_, secret) = Run::open(&dir.path().join("undated"), 0..1).unwrap();
    assert_eq!(*History::open(dir.path(), ours).unwrap().store.secret(), secret);
}
