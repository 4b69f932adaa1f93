//! A backup of two shards, made by hand, with every kind of step and escrow in it.

use std::fs;

use tempfile::TempDir;
use tollgate_ledger::{
    Acceptance, Amount, Archive, Event, Fact, Kind, MemoryArchive, Op, PAGES, Reason, Transfer,
};
use tollgate_wire::{Cluster, Machine, Node, Placement, ServerId, Shard};

use super::*;
use crate::file::Writer;

const TERM: u64 = (2 << 32) + 7;

fn transfer(id: &str, to: Option<&str>, amount: u64) -> Transfer {
    let kind = to.map_or(Kind::Issue, |to| Kind::Payment(to.parse().unwrap()));
    Transfer::new(id.parse().unwrap(), kind, Amount(amount))
}

async fn backup() -> TempDir {
    let mut shards = [0, 1].map(|shard| (Books::new(shard, 2), MemoryArchive::default()));
    let apply = |(books, archive): &mut (Books, MemoryArchive), op| {
        books.apply(&op, 9, archive).unwrap();
    };
    let open = |ids: &[&str]| Op::Open(ids.iter().map(|id| id.parse().unwrap()).collect());
    apply(&mut shards[0], open(&["2", "4"]));
    apply(&mut shards[1], open(&["1"]));
    let posts = [("a", None, 100), ("b", Some("4"), 1), ("c", Some("1"), 2)];
    for (key, to, amount) in posts.into_iter().chain([("d", Some("9"), 4), ("e", Some("1"), 8)]) {
        apply(
            &mut shards[0],
            Op::Post(transfer(&format!("2:{key}"), to, amount), Acceptance::Durable),
        );
    }
    apply(
        &mut shards[0],
        Op::Reject(transfer("4:f", Some("2"), 50), Reason::InsufficientFunds, None),
    );
    for slot in 0..2 {
        let receipt = shards[0].0.channel(1).outbox[slot].receipt.clone();
        apply(&mut shards[1], Op::Credit { source: 0, term: TERM, receipt });
    }

    let dir = TempDir::new().unwrap();
    let mut manifest = Manifest {
        cluster: "old".into(),
        checkpoint: 0,
        at_ms: 9,
        shards: vec![],
        flaw: None,
        from_store: None,
        base: None,
        version: None,
    };
    for (books, archive) in shards {
        let create = |part: Part| Writer::create(part.path(dir.path(), books.shard()));
        let mut pages = create(Part::Books).await.unwrap();
        pages.append(&(0..PAGES).map(|page| books.page(page)).collect::<Vec<_>>()).await.unwrap();
        let mut events = create(Part::Events).await.unwrap();
        events.append(&archive.read(1, usize::MAX)).await.unwrap();
        manifest.shards.push(ShardManifest {
            shared: None,
            events: books.last_event(),
            digest: books.cut().digest.hash,
            term: TERM,
            books_hash: pages.finish().await.unwrap(),
            events_hash: events.finish().await.unwrap(),
        });
    }
    manifest.write(dir.path(), Vec::new()).unwrap();
    dir
}

#[tokio::test]
async fn an_export_reconciles() {
    let (dir, out) = (backup().await, TempDir::new().unwrap());
    let backup = Backup::open(dir.path()).unwrap();
    let totals = backup.verify().unwrap().totals().unwrap();
    assert_eq!((totals.issued, totals.balances, totals.escrow), (100, 88, 12));

    assert_eq!(
        backup.export(out.path()).unwrap(),
        Exported { balances: 3, history: 8, escrow: 2, holds: 0, frozen: 0, bounds: 0 }
    );
    let read = |name| fs::read_to_string(out.path().join(name)).unwrap();
    assert_eq!(
        read("balances.csv"),
        "wallet,final,closed,asset\n2,85,false,\n4,1,false,\n1,2,false,\n"
    );
    assert_eq!(
        read("escrow.csv"),
        "id,kind,from,to,amount,returning,asset,reference\n2:e,payment,2,1,8,false,,\n2:d,payment,2,9,4,true,,\n"
    );
    assert_eq!(
        read("history.csv"),
        "wallet,change,step,id,kind,from,to,amount,reason,cause,at_ms,event,hold,refund_of,by_id,asset,reference\n\
         2,100,completed,2:a,issue,,2,100,,,9,1,,,,,\n\
         2,-1,completed,2:b,payment,2,4,1,,,9,2,,,,,\n\
         4,1,completed,2:b,payment,2,4,1,,,9,2,,,,,\n\
         2,-2,debited,2:c,payment,2,1,2,,,9,3,,,,,\n\
         2,-4,debited,2:d,payment,2,9,4,,,9,4,,,,,\n\
         2,-8,debited,2:e,payment,2,1,8,,,9,5,,,,,\n\
         4,0,rejected,4:f,payment,4,2,50,insufficient_funds,,9,6,,,,,\n\
         1,2,credited,2:c,payment,2,1,2,,,9,1,,,,,\n"
    );
}

#[tokio::test]
async fn damage_to_any_file_is_found() {
    let dir = backup().await;
    let verify = || Backup::open(dir.path()).and_then(|backup| backup.verify());
    for path in dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        let sound = fs::read(&path).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [&flipped, &sound[..sound.len() / 2]] {
            fs::write(&path, damaged).unwrap();
            let error = verify().unwrap_err().to_string();
            assert!(error.contains(&format!("{} is damaged", path.display())), "{error}");
        }
        fs::write(&path, sound).unwrap();
    }
    verify().unwrap();
}

#[tokio::test]
async fn another_format_is_not_mistaken_for_damage() {
    let dir = backup().await;
    fs::write(dir.path().join("manifest.json"), r#"{"format":99,"id":"","backup":[]}"#).unwrap();
    assert!(Backup::open(dir.path()).unwrap_err().to_string().contains("has format 99"));
}

#[tokio::test]
async fn a_restore_starts_in_the_next_epoch() {
    assert_eq!(Backup::open(backup().await.path()).unwrap().start().term, 3 << 32);
}

/// With any other, its shard would not wait for every replica's first start (bug 161).
#[tokio::test]
async fn a_restored_log_begins_with_the_nonce_zero() {
    let (dir, data) = (backup().await, TempDir::new().unwrap());
    let backup = Backup::open(dir.path()).unwrap();
    let machine =
        Machine { name: "m".into(), host: "localhost".into(), zone: "a".into(), gateway_port: 1 };
    let cluster = Cluster {
        id: format!("restored-{}", std::process::id()),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: Some(backup.origin(false)),
        first_version: Some(backup.first_version()),
        doublings: 0,
        machine_versions: Default::default(),
        settings: Default::default(),
        machines: vec![machine],
        shards: [2, 3].map(|port| Shard::new(vec![Placement::first("m", port)])).into(),
    };
    let node = Node { shard: 0, seat: 0 };
    let server = ServerId::Replica(node);
    backup.restore(&cluster, &server, data.path()).unwrap();
    let (store, _log) = tollgate_storage::open(data.path(), &cluster, &server, u64::MAX).unwrap();
    let start = store.open_replica(&cluster, node).unwrap().snapshot;
    tollgate_storage::mark_path(&cluster, &server).map(fs::remove_file).ok();
    assert_eq!((start.index, start.nonce), (1, 0));
}

/// Changes the events of shard 0 and makes the hashes right, as an earlier release did if that
/// shard lost commits during the backup.
async fn assert_is_refused(change: impl FnOnce(&mut [Event])) {
    let dir = backup().await;
    let mut backup = Backup::open(dir.path()).unwrap();
    let mut events: Vec<_> = backup.events(0).unwrap().map(Result::unwrap).collect();
    change(&mut events);
    let mut file = Writer::create(Part::Events.path(dir.path(), 0)).await.unwrap();
    file.append(&events).await.unwrap();
    backup.manifest.shards[0].events_hash = file.finish().await.unwrap();

    let backup = Backup::new(dir.path(), backup.manifest).unwrap();
    backup.check_history(1).unwrap();
    for checked in [backup.verify().map(drop), backup.check_history(0)] {
        let error = checked.expect_err("two histories passed for one");
        assert!(error.to_string().contains("from another history"), "{error}");
    }
}

fn transfer_of(event: &mut Event) -> &mut Transfer {
    let Fact::Transfer { transfer, .. } = &mut event.fact else { unreachable!() };
    transfer
}

/// Each of these is found by one check alone. The last event is a rejection, and moves nothing.
#[tokio::test]
async fn events_of_another_history_are_found_although_the_hashes_are_right() {
    assert_is_refused(|events| events[5].fact = Fact::Term(TERM + 1, 0, Vec::new())).await;
    assert_is_refused(|events| events.swap(4, 5)).await;
    assert_is_refused(|events| transfer_of(&mut events[1]).amount = Amount(3)).await;
}

/// One leader gave the books, and its rival in the same term gave the cursor and all events.
#[tokio::test]
async fn so_are_events_that_fit_but_end_with_another_leader_than_the_books() {
    let dir = backup().await;
    let backup = Backup::open(dir.path()).unwrap();
    let (term, nonce) = backup.books(1).unwrap().last_leader();
    let end = Cursor { term, nonce, ..Cursor::default() };
    assert_eq!(backup.read_back(&[end, end], None).unwrap().1, None);
    let rival = Cursor { nonce: nonce + 1, ..end };
    assert_eq!(backup.read_back(&[end, rival], None).unwrap().1, Some(1));
}

/// Both histories lead to the very same books.
#[tokio::test]
#[should_panic(expected = "two histories passed for one")]
async fn even_if_they_differ_only_in_their_keys() {
    assert_is_refused(|events| transfer_of(&mut events[1]).id = "2:z".parse().unwrap()).await;
}
