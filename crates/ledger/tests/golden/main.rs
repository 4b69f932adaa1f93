//! The bytes of every stored form, and what old entries lead to.
//!
//! `version-N.txt` is the transcript that `./transcribe` made of the [log] with pages of that version.
//! Version 1 is d3b4137's. A released transcript never changes, and the latest only grows at its end.

mod log;

use tollgate_ledger::{
    Archive, BadPage, Batch, Binder, Books, Digest, Event, MemoryArchive, PAGES,
};
use xxhash_rust::xxh3::xxh3_64;

const TRANSCRIPTS: [&str; 2] = [include_str!("version-1.txt"), include_str!("version-2.txt")];

/// One entry, the events that it yielded, and the books after it.
struct Stage {
    entry: Vec<u8>,
    events: Vec<Vec<u8>>,
    pages: Vec<Vec<u8>>,
    digest: Vec<u8>,
}

fn stages(transcript: &str) -> Vec<Stage> {
    let mut stages: Vec<Stage> = Vec::new();
    for (name, bytes) in transcript.lines().map(|line| line.split_once(' ').unwrap()) {
        let bytes = hex::decode(bytes).unwrap();
        match (name, stages.last_mut()) {
            ("entry", last) => {
                let pages = last.map_or(vec![vec![0]; PAGES], |it| it.pages.clone());
                stages.push(Stage { entry: bytes, events: vec![], pages, digest: vec![] });
            }
            ("event", stage) => stage.unwrap().events.push(bytes),
            ("digest", stage) => stage.unwrap().digest = bytes,
            (number, stage) => stage.unwrap().pages[number.parse::<usize>().unwrap()] = bytes,
        }
    }
    stages
}

fn bind(pages: &[Vec<u8>]) -> Result<(Books, Digest), BadPage> {
    let mut binder = Binder::default();
    pages.iter().try_for_each(|page| binder.add(page))?;
    binder.finish_with_digest()
}

fn last_pages(transcript: &str) -> Vec<Vec<u8>> {
    stages(transcript).pop().unwrap().pages
}

fn replay(stage: &Stage, books: &mut Books, archive: &mut MemoryArchive) {
    let Batch { at_ms, ops } = Batch::decode(&stage.entry).unwrap();
    ops.iter().for_each(|op| books.apply(op, at_ms, archive).unwrap());
}

#[test]
fn every_op_keeps_its_bytes() {
    assert_eq!(stages(TRANSCRIPTS[1]).len(), log::log().len());
    for transcript in TRANSCRIPTS {
        for (stage, batch) in stages(transcript).into_iter().zip(log::log()) {
            assert_eq!(batch.encode(), stage.entry, "{batch:?}");
            assert_eq!(Batch::decode(&stage.entry), Some(batch));
        }
    }
}

#[test]
fn an_old_op_yields_the_very_same_events() {
    for transcript in TRANSCRIPTS {
        let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
        for stage in stages(transcript) {
            let first = books.last_event() + 1;
            replay(&stage, &mut books, &mut archive);
            let events = archive.read(first, usize::MAX);
            assert_eq!(events.len(), stage.events.len());
            for (event, bytes) in events.into_iter().zip(stage.events) {
                assert_eq!(postcard::to_stdvec(&event).unwrap(), bytes, "{event:?}");
                assert_eq!(postcard::from_bytes(&bytes), Ok(event));
            }
        }
    }
}

/// A snapshot may have been taken after any entry, and the log's tail may end with any later one.
#[test]
fn converting_and_then_replaying_equals_replaying_and_then_converting() {
    for stages in TRANSCRIPTS.map(stages) {
        let converted = Vec::from_iter(stages.iter().map(|it| bind(&it.pages).unwrap().0));
        let mut archive = MemoryArchive::default();
        for (snapshot, stage) in stages.iter().enumerate() {
            stage.events.iter().for_each(|it| archive.append(postcard::from_bytes(it).unwrap()));
            let (mut books, mut archive) = (converted[snapshot].clone(), archive.clone());
            for (stage, expected) in stages.iter().zip(&converted).skip(snapshot + 1) {
                replay(stage, &mut books, &mut archive);
                assert!(books == *expected, "from the snapshot after entry {snapshot}");
                assert_eq!(books.cut(), expected.cut());
            }
        }
    }
}

#[test]
fn books_of_any_version_are_written_as_those_of_the_latest() {
    for transcript in TRANSCRIPTS {
        for (stage, latest) in stages(transcript).into_iter().zip(stages(TRANSCRIPTS[1])) {
            let (books, _) = bind(&stage.pages).unwrap();
            assert!((0..PAGES).map(|number| books.page(number)).eq(latest.pages));
            assert_eq!(Ok(books.cut().digest), postcard::from_bytes(&latest.digest));
        }
    }
}

#[test]
fn pages_have_the_digest_that_their_own_version_gave() {
    for (old, new) in stages(TRANSCRIPTS[0]).into_iter().zip(stages(TRANSCRIPTS[1])) {
        let [first, second] = [&old, &new].map(|stage| bind(&stage.pages).unwrap().1);
        assert_eq!(first, Digest { version: 1, hash: postcard::from_bytes(&old.digest).unwrap() });
        assert_eq!(Ok(second), postcard::from_bytes(&new.digest));
        assert!(!first.contradicts(second) && second.contradicts(Digest { version: 2, ..first }));
    }
}

/// A backup lists the digest that its release gave, of which the hash of the first page is one half.
#[test]
fn so_have_those_of_backups_that_say_less_of_their_terms() {
    let whole = stages(TRANSCRIPTS[0]).remove(1).pages;
    let other_half = bind(&whole).unwrap().1.hash ^ xxh3_64(&whole[0]);
    // Format 7 lacks the tree of terms, of five bytes. Format 6 also lacks the end of the chains,
    // which takes three, a list of one term, which takes four, and the empty lineages.
    for (lacking, leader) in [(5, (1, 0)), (13, (0, 0))] {
        let mut pages = whole.clone();
        pages[0].truncate(whole[0].len() - lacking);
        let (books, digest) = bind(&pages).unwrap();
        assert_eq!((books.last_event(), books.last_leader()), (1, leader));
        assert_eq!(digest.hash, other_half ^ xxh3_64(&pages[0]));
    }
}

#[test]
fn no_byte_after_the_end_of_a_page_is_passed_over() {
    for mut pages in TRANSCRIPTS.map(last_pages) {
        for number in [0, 1, PAGES - 1] {
            pages[number].push(0);
            assert_eq!(bind(&pages).err(), Some(BadPage::Malformed), "page {number}");
            pages[number].pop();
        }
    }
}

#[test]
fn nor_is_a_version_or_a_section_of_a_later_release() {
    let with = |number: usize, change: fn(&mut Vec<u8>)| {
        let mut pages = last_pages(TRANSCRIPTS[1]);
        change(&mut pages[number]);
        bind(&pages).err()
    };
    assert_eq!(with(0, |page| page[2] = 3), Some(BadPage::UnknownVersion(3)));
    let add_section = |page: &mut Vec<u8>| {
        page[3] += 1;
        page.extend([99, 1, 7]);
    };
    assert_eq!(with(0, add_section), Some(BadPage::UnknownSection(99)));
    assert_eq!(with(1, |page| *page = vec![1, 99, 1, 7]), Some(BadPage::UnknownSection(99)));
    // An empty list of wallets: with a byte after it, and twice.
    assert_eq!(with(1, |page| *page = vec![1, 64, 2, 0, 0]), Some(BadPage::Malformed));
    assert_eq!(with(1, |page| *page = vec![2, 64, 1, 0, 64, 1, 0]), Some(BadPage::Malformed));
}

#[test]
fn nor_is_an_op_or_an_event_of_a_later_release() {
    for filler in [[0; 200], [1; 200]] {
        let entry = [&[0, 1, 99], &filler[..]].concat();
        assert_eq!(postcard::from_bytes::<Batch>(&entry), Err(postcard::Error::SerdeDeCustom));
        let event = [&[0, 99], &filler[..]].concat();
        assert_eq!(postcard::from_bytes::<Event>(&event), Err(postcard::Error::SerdeDeCustom));
    }
}

/// The log cannot have these, since they take over 16,384 transfers.
#[test]
fn a_kept_id_keeps_its_bytes() {
    let id: tollgate_ledger::TransferId = "1:a".parse().unwrap();
    let bytes = postcard::to_stdvec(&id).unwrap();
    let batch = Batch { at_ms: 5, ops: vec![tollgate_ledger::Op::Keep(2..4, vec![id.clone()])] };
    assert!(batch.encode().ends_with(&[&[30, 2, 4, 1][..], &bytes].concat()));
    let event =
        Event { at_ms: 5, fact: tollgate_ledger::Fact::Kept(id, true), by: Default::default() };
    assert_eq!(postcard::to_stdvec(&event).unwrap(), [&[5, 6][..], &bytes, &[1]].concat());
}

/// The log stays at version 17, which has none of these.
#[test]
fn openings_closings_and_recovered_outcomes_keep_their_bytes() {
    use tollgate_ledger::{Asset, Fact, HoldEnd, Op, Reason, Recovered};
    let wallet = "3".parse().unwrap();
    let event =
        |fact| postcard::to_stdvec(&Event { at_ms: 5, fact, by: Default::default() }).unwrap();
    assert_eq!(event(Fact::Opened(vec![wallet], Asset::DEFAULT)), [5, 8, 1, 3, 0]);
    assert_eq!(event(Fact::Closed(wallet)), [5, 9, 3]);
    let op = Op::Recover(vec![
        Recovered::Opened(wallet, Asset::DEFAULT),
        Recovered::Closed(wallet),
        Recovered::Frozen(wallet, true, 7),
        Recovered::Decided(Vec::new(), None),
        Recovered::Released("3:a".parse().unwrap(), HoldEnd::Voided),
        Recovered::Arrived(1, 9, Some(Reason::PayeeClosed)),
    ]);
    let bytes = [34, 6, 0, 3, 0, 1, 3, 2, 3, 1, 7, 3, 0, 0, 4, 3, 1, 1, b'a', 1, 5, 1, 9, 1, 4];
    assert_eq!(postcard::to_stdvec(&op).unwrap(), bytes);
}

#[test]
fn the_steps_of_a_last_recovery_keep_their_bytes() {
    use tollgate_ledger::{Op, Recovered::*};
    let op = Op::Recover(vec![LastRun(7), Lending, Unrecorded(1, 9), Debts("3".parse().ok())]);
    assert_eq!(postcard::to_stdvec(&op).unwrap(), [34, 4, 8, 7, 9, 10, 1, 9, 11, 1, 3]);
    assert_eq!(postcard::to_stdvec(&Unforced).unwrap(), [13]);
}

#[test]
fn recovered_versions_keep_their_bytes() {
    use tollgate_ledger::{Op, Recovered::Versions, WalletVersions};
    let versions = WalletVersions { freeze: 4, bounds: 5, close: 6 };
    let op = Op::Recover(vec![Versions("3".parse().unwrap(), versions)]);
    assert_eq!(postcard::to_stdvec(&op).unwrap(), [34, 1, 12, 3, 4, 5, 6]);
}

#[test]
fn openings_and_closings_name_their_token_from_version_20() {
    use tollgate_ledger::{Op, Stage, TokenId, VERSION_19, VERSION_20};
    let (wallet, token) = ("3".parse().unwrap(), TokenId::of(&[7; 32]));
    let by = [&[5, 5][..], &postcard::to_stdvec(&token).unwrap()].concat();
    for (version, head) in [(VERSION_19, &[5][..]), (VERSION_20, &by)] {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let upgrade = Op::Upgrade(Stage::at(version));
        for op in [upgrade, Op::By(token), Op::Open(vec![wallet]), Op::Close(wallet)] {
            books.apply(&op, 5, &mut archive).unwrap();
        }
        let bytes = archive.read(1, 9).into_iter().map(|it| postcard::to_stdvec(&it).unwrap());
        let expected = [&[8, 1, 3, 0][..], &[9, 3]].map(|fact| [head, fact].concat());
        assert_eq!(Vec::from_iter(bytes), expected);
    }
}

#[test]
fn a_doubt_keeps_its_bytes() {
    let ops = vec![tollgate_ledger::Op::Doubt, tollgate_ledger::Op::EndDoubt(true)];
    assert!(Batch { at_ms: 5, ops }.encode().ends_with(&[35, 36, 1]));
}

#[test]
fn an_ancestor_keeps_its_bytes_and_waits_for_version_20() {
    use tollgate_ledger::{Op, Stage, VERSION_20};
    let mut books = Books::new(0, 1);
    books.descend_from("a", 2);
    assert!(books == Books::new(0, 1));
    let upgrade = Op::Upgrade(Stage { accepted: VERSION_20, active: VERSION_20 });
    books.apply(&upgrade, 0, &mut MemoryArchive::default()).unwrap();
    books.descend_from("a", 2);
    let hash = postcard::to_stdvec(&xxh3_64(b"a")).unwrap();
    assert!(books.page(0).ends_with(&[&[33, 14, 1, 2, 1][..], &hash, &[0]].concat()));
    let pages = Vec::from_iter((0..PAGES).map(|it| books.page(it)));
    assert_eq!(bind(&pages).unwrap().0.ancestors(), books.ancestors());
}

#[test]
fn a_stores_lag_and_a_closed_shelf_keep_their_bytes_and_wait_for_version_20() {
    use tollgate_ledger::{Op, ShelfStep, Stage, VERSION_19, VERSION_20};
    assert_eq!(postcard::to_stdvec(&Op::StoreLag(7)).unwrap(), [42, 7]);
    let open = |wallet: &str| Op::Open(vec![wallet.parse().unwrap()]);
    let stored = ShelfStep::Extend { after: 0, through: 1, until_ms: 4, catalogue: [9].into() };
    let attached = [Op::Store("a".into()), open("1"), Op::Shelf(stored.into()), open("2")];
    let detached = [Op::Store(String::new()), Op::Forget(1), open("3"), Op::Forget(8)];
    for version in [VERSION_19, VERSION_20] {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let upgrade = [Op::Upgrade(Stage::at(version))];
        for (at_ms, op) in (1..).zip(upgrade.iter().chain(&attached).chain(&detached)) {
            books.apply(op, at_ms, &mut archive).unwrap();
        }
        let is_new = version == VERSION_20;
        assert_eq!(books.apply(&Op::StoreLag(7), 9, &mut archive).is_ok(), is_new);
        let sections = [46, 1, 7, 48, 10, 1, 0, 1, 4, 1, 9, 0, 0, 0, 1];
        assert_eq!(books.page(0).windows(sections.len()).any(|it| it == sections), is_new);
        assert_eq!((books.shelf(), books.closed_shelves().len()), (None, usize::from(is_new)));
        let pages = Vec::from_iter((0..PAGES).map(|it| books.page(it)));
        assert!(bind(&pages).unwrap().0 == books);
    }
}
