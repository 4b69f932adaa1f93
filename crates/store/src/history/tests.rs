//! Volumes must answer every query as the archive that they were made from does.

use std::{ops::ControlFlow, path::Path};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tollgate_ledger::{
    Acceptance, Amount, Archive, Books, FoundMarkers, Kind, MemoryArchive, Op, Period, Query,
    Reason, ShelfStep, Stage, Transfer, TransferId, VERSION_19, WalletId,
};

use super::{
    DAY_MS, Events, Take,
    catalogue::{Catalogue, Table},
    inspector::Inspector,
    pieces::Pieces,
    read::Volumes,
    write::Job,
};
use crate::{Lane, Url, bucket::Bucket};

const START_MS: u64 = 20_000 * DAY_MS;
/// Wallet 1 is in most payments. The last two share a chain, and are opened late or never.
const WALLETS: [u64; 6] = [1, 2, 3, 400, 500, 1_521];

impl Events for MemoryArchive {
    fn last(&self) -> Result<u64> {
        Ok(Archive::last(self))
    }

    fn each(&self, after: u64, through: u64, take: &mut Take) -> Result<()> {
        for number in after + 1..=through {
            if take(number, self.read(number, 1).remove(0))? == ControlFlow::Break(()) {
                break;
            }
        }
        Ok(())
    }
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

/// Books with so many payments on each of some days, and the IDs of those.
fn history(days: &[u64], dice: &mut StdRng) -> (Books, MemoryArchive, Vec<TransferId>) {
    let (mut books, mut archive, mut ids) =
        (Books::new(0, 1), MemoryArchive::default(), Vec::new());
    let mut apply = |op, at_ms| books.apply(&op, at_ms, &mut archive).unwrap();
    apply(Op::Upgrade(Stage::at(VERSION_19)), START_MS);
    apply(Op::Shelf(ShelfStep::Open.into()), START_MS);
    apply(Op::Open((1..=400).map(wallet).collect()), START_MS);
    for id in 1..=400 {
        let issue = Transfer::new(format!("{id}:a").parse().unwrap(), Kind::Issue, Amount(1 << 40));
        apply(Op::Post(issue, Acceptance::Durable), START_MS);
    }
    for (day, &count) in (0..).zip(days) {
        for at_ms in (0..count).map(|nth| START_MS + day * DAY_MS + nth / 3) {
            let (payer, tail) = (dice.random_range(2..=400), ids.len());
            let id =
                format!("{payer}:{:08x}-{:04x}-7000-8000-{tail:012x}", at_ms >> 16, at_ms as u16);
            let pay = |to| Transfer::new(id.parse().unwrap(), Kind::Payment(wallet(to)), Amount(7));
            let op = match dice.random_range(0..50) {
                0 => Op::Revert(pay(500), Reason::LeaderLost, None),
                1 => Op::Revert(pay(1_521), Reason::LeaderLost, None),
                _ => Op::Post(pay(1), Acceptance::Durable),
            };
            apply(op, at_ms);
            ids.push(id.parse().unwrap());
        }
    }
    apply(Op::Open(vec![wallet(500)]), START_MS + (days.len() as u64 - 1) * DAY_MS + 1_000_000);
    (books, archive, ids)
}

fn open(folder: &Path) -> Inspector {
    let url: Url = format!("file://{}", folder.display()).parse().unwrap();
    url.create_folder().unwrap();
    Inspector(Bucket::open(&url, Lane::Bulk).unwrap())
}

fn shelve(books: &mut Books, archive: &mut MemoryArchive, folder: &Path) -> Volumes {
    shelve_beside(0, books, archive, folder)
}

fn shelve_beside(
    reserve_bytes: u64,
    books: &mut Books,
    archive: &mut MemoryArchive,
    folder: &Path,
) -> Volumes {
    let url = format!("file://{}", folder.display());
    let (now_ms, mut steps) = (START_MS + 999 * DAY_MS, Vec::new());
    let (bucket, scratch) = (open(folder).0.within("history"), folder.into());
    let job = Job {
        events: archive,
        scratch: super::scratch::Scratch { folder: scratch, reserve_bytes },
        spare_bytes: 0,
        url,
        bucket,
        until_ms: now_ms,
        now_ms,
        events_max: 1 << 20,
    };
    job.run(books.clone(), |step| steps.push(step)).unwrap();
    let at_ms = archive.read(books.last_event(), 1)[0].at_ms;
    steps.into_iter().for_each(|it| books.apply(&Op::Shelf(it.into()), at_ms, archive).unwrap());
    let shelf = books.shelf().unwrap();
    assert_eq!((shelf.through, shelf.until_ms), (books.last_event(), now_ms));
    Volumes { pieces: Pieces::default(), nodes: Catalogue::decode(&shelf.catalogue).unwrap().nodes }
}

/// Bug 692.
#[test]
fn a_day_is_cut_into_volumes_that_memory_can_sort_if_the_disk_has_only_its_reserve() {
    let volume_count = |reserve_bytes| {
        let (folder, dice) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let (mut books, mut archive, _) = history(&[100_000], dice);
        shelve_beside(reserve_bytes, &mut books, &mut archive, folder.path()).nodes.len()
    };
    assert_eq!(volume_count(0), 1);
    assert!(volume_count(1 << 60) > 1);
}

#[test]
fn volumes_answer_as_the_archive_did() {
    let (folder, dice) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
    // One day takes several files of each table, and the others make a catalogue of two levels.
    let days = Vec::from_iter((0..40).map(|day| if day == 20 { 140_000 } else { 60 }));
    let (mut books, mut archive, ids) = history(&days, dice);
    let volumes = shelve(&mut books, &mut archive, folder.path());
    assert_eq!(Vec::from_iter(volumes.nodes.iter().map(|it| it.level))[..3], [1, 1, 0]);
    let answer = |query: &Query| {
        let events = crate::block_on(volumes.answer(query)).unwrap();
        Vec::from_iter(events.into_iter().map(|(_, event)| event))
    };
    let (last, expected) =
        (books.last_event(), |query: &Query| archive.read_from_memory(query).unwrap());

    let mut from = 1;
    while from <= last {
        let events = answer(&Query::Events { from, limit: 3_000 });
        assert!(!events.is_empty() && events == archive.read(from, events.len()), "from {from}");
        from += events.len() as u64;
    }
    for id in WALLETS.map(wallet) {
        let ours = |&number: &u64| archive.read(number, 1)[0].earlier_in_chain(id).is_some();
        let from = (1..=last).rfind(ours).unwrap();
        let query = Query::History { wallet: id, from, after: 0, limit: usize::MAX };
        let events = answer(&query);
        assert!(events.len() > 100 && events == expected(&query), "wallet {id}");
        for after in [0, last / 2, from - 1].into_iter().filter(|_| id.get() <= 400) {
            let found = FoundMarkers::default();
            answer(&Query::Markers { wallet: id, after, found: found.clone() });
            assert_eq!(Some(found.get().unwrap()[0].event), (after + 1..=last).find(ours));
            for marker in found.get().unwrap() {
                let changes =
                    archive.read(1, marker.event as usize).into_iter().map(|it| it.change_of(id));
                let balance = marker.balance_after(&archive.read(marker.event, 1)[0]).unwrap();
                assert_eq!(balance.0, changes.sum());
            }
        }
    }
    for _ in 0..200 {
        let id = &ids[dice.random_range(0..ids.len())];
        let events = answer(&Query::Transfer(id.clone()));
        let number = archive.find(tollgate_ledger::Mark::Decision, id).unwrap();
        assert_eq!(events, archive.read(number, 1));

        let from_ms = Some(START_MS + dice.random_range(0..40) * DAY_MS + dice.random_range(0..20));
        let search = books.search_span(Period { from_ms, to_ms: Some(id.key.date_ms()) });
        let [ours, theirs] =
            [answer(&Query::Span(search)), expected(&Query::Span(search))].map(|events| {
                let mut search = search;
                events.iter().for_each(|it| search.take(it.at_ms));
                (search.needs(), search.found())
            });
        assert_eq!(ours, theirs);
    }
    assert_eq!(answer(&Query::Transfer("1:a".parse().unwrap())).len(), 1);
    assert_eq!(answer(&Query::Transfer("1:b".parse().unwrap())), []);
}

/// Bug 507.
#[test]
fn a_list_of_files_goes_on_past_a_lost_node_and_names_it() {
    let (folder, dice) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(2));
    let (mut books, mut archive, _) = history(&[5; 20], dice);
    let Volumes { pieces, nodes } = shelve(&mut books, &mut archive, folder.path());
    let lost = folder.path().join(&nodes[0].folder).join("index");
    std::fs::remove_file(&lost).unwrap();
    let url = nodes[0].url.clone();
    let list = crate::block_on(super::list::files(&pieces, &url, nodes)).unwrap();
    let (list, is_whole) = (list.csv, !list.may_change);
    let file =
        |row: &str| Path::new(&row.strip_suffix("\",1").unwrap()[1..]).join(Table::Entries.file(0));
    let files = Vec::from_iter(list.lines().skip(1).map(file));
    assert_eq!((files[0].parent(), files.len(), is_whole), (lost.parent(), 5, false));
    assert!(!files[0].exists() && files[1..].iter().all(|it| it.exists()));
}

/// Bug 516.
#[test]
fn a_check_names_a_file_that_has_any_other_bytes() {
    let (folder, dice) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(3));
    let (mut books, mut archive, _) = history(&[5_000], dice);
    let Volumes { nodes, .. } = shelve(&mut books, &mut archive, folder.path());
    let check =
        || crate::block_on(open(folder.path()).read(&nodes[0])).map_err(|it| it.to_string());
    for name in [Table::Events, Table::Entries, Table::Keys].map(|it| it.file(0)) {
        let path = folder.path().join(&nodes[0].folder).join(&name);
        let whole = std::fs::read(&path).unwrap();
        let flipped = [0, 100, whole.len() - 20].map(|place| {
            let mut bytes = whole.clone();
            bytes[place] ^= 1;
            bytes
        });
        let resized = [whole[..whole.len() - 1].to_vec(), [&whole[..], &[0]].concat()];
        for bytes in flipped.into_iter().chain(resized) {
            std::fs::write(&path, bytes).unwrap();
            assert!(check().unwrap_err().contains(&format!("{name} is damaged")));
        }
        std::fs::write(&path, whole).unwrap();
        assert_eq!(check(), Ok(()));
    }
}
