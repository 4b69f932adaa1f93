//! What a replica does while its archive is full.

use tollgate_consensus::{Disk, Entry, Recovered};
use tollgate_ledger::{
    Acceptance, Amount, Batch, Event, Kind, Mark, MemoryArchive, Op, Transfer, TransferId, WalletId,
};
use tollgate_wire::{Placement, Shard};

use super::*;
use crate::fetch::{Content, Fetch, Piece, Seam};

/// It is full once it has `room` events.
struct SmallArchive {
    inner: MemoryArchive,
    room: u64,
}

impl Archive for SmallArchive {
    fn last(&self) -> u64 {
        self.inner.last()
    }

    fn append(&mut self, event: Event) {
        self.inner.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.inner.skip_to(first);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.inner.read(from, limit)
    }

    fn is_behind(&self) -> bool {
        self.is_full()
    }

    fn is_full(&self) -> bool {
        self.last() >= self.room
    }
}

/// Ops that make one event.
fn funding(number: u64) -> Vec<Op> {
    let wallet = WalletId::new(number).unwrap();
    let id = TransferId { wallet, key: "funding".parse().unwrap() };
    vec![
        Op::Open(vec![wallet]),
        Op::Post(Transfer::new(id, Kind::Issue, Amount(1)), Acceptance::Durable),
    ]
}

#[test]
fn it_applies_nothing_and_does_not_spin_until_there_is_room() {
    let cluster = Cluster {
        id: "ours".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: Some(tollgate_ledger::VERSION_19),
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard::new(vec![Placement::first("m", 1)])],
    };
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    for index in 1..=10 {
        let data = Batch { at_ms: 0, ops: funding(index) }.encode().into();
        let position = Position { term: 1, index, nonce: 0 };
        recovered.replay(consensus::Record::Entry(Entry { position, data }));
        recovered.replay(consensus::Record::Commit(index));
    }
    let books = Books::new(0, 1);
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy: [0; 32] };
    let (archive, mut now) =
        (SmallArchive { inner: MemoryArchive::default(), room: 4 }, Instant::now());
    let one_at_a_time = consensus::Limits { apply_bytes: 0, ..Default::default() };
    let mut replica = Replica::new(boot, archive, now).with_limits(one_at_a_time);
    let mut run = |replica: &mut Replica<SmallArchive>| {
        for _ in 0..300 {
            let mut out = Output::default();
            now += Duration::from_millis(10);
            replica.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
        }
        now
    };

    let now = run(&mut replica);
    assert_eq!((replica.archive().last(), replica.is_leader()), (4, false));
    assert!(replica.next_wake() > now);

    replica.archive_mut().room = u64::MAX;
    run(&mut replica);
    assert_eq!((replica.books().wallet_count(), replica.is_leader()), (10, true));

    assert_eq!(replica.trouble(), None);
    replica.archive_mut().room = 0;
    assert_eq!(replica.trouble(), Some(Trouble::ArchiveBehind));
}

#[test]
fn it_takes_no_piece_of_history_and_asks_again_when_there_is_room() {
    let (mut books, mut donor) = (Books::new(0, 1), MemoryArchive::default());
    (1..=3).flat_map(funding).for_each(|op| books.apply(&op, 0, &mut donor).unwrap());
    let mut archive = SmallArchive { inner: MemoryArchive::default(), room: 1 };
    let (mut fetch, now) = (Fetch::new(1, Instant::now(), 0), Instant::now());
    assert!(matches!(fetch.poll(now, 1, &archive), Ok(Some(CatchUp::Ask(_)))));
    for number in 0..3 {
        let first = u64::from(number) + 1;
        let slices = vec![postcard::to_stdvec(&donor.read(first, 1)).unwrap().into()];
        let content = Content::Events { first, oldest: false, leader: None, slices };
        let piece = Piece {
            stream: 1,
            number,
            seam: Seam::default(),
            position: Position::default(),
            last_event: 3,
            content,
        };
        assert!(matches!(fetch.take(now, piece, &mut archive), Ok(None)));
    }
    assert_eq!(archive.last(), 1);
    assert!(matches!(fetch.poll(now, 1, &archive), Ok(None)));

    archive.room = u64::MAX;
    let asked = fetch.poll(fetch.next_wake(), 1, &archive);
    assert!(matches!(asked, Ok(Some(CatchUp::Ask(ask))) if ask.last_event == 1));
}
