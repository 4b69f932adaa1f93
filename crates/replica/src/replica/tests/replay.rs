//! Replaying the log at a start.

use std::{cell::Cell, time::Instant};

use tollgate_consensus::{Disk, Entry, Position, Record, Recovered};
use tollgate_ledger::{
    Acceptance, Amount, Batch, Books, Event, Kind, Mark, MemoryArchive, Op, Transfer, TransferId,
    WalletId,
};
use tollgate_wire::Node;

use super::*;

/// Counts the IDs that are looked for in its index, and is full once it has `room` events.
struct Watched {
    inner: MemoryArchive,
    lookups: Cell<usize>,
    room: u64,
}

impl Archive for Watched {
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
        self.lookups.set(self.lookups.get() + 1);
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.inner.read(from, limit)
    }

    fn is_full(&self) -> bool {
        self.last() >= self.room
    }
}

fn open() -> Op {
    Op::Open(vec![WalletId::new(1).unwrap()])
}

fn issue(key: u64) -> Op {
    let id = format!("1:{key}").parse().unwrap();
    Op::Post(Transfer::new(id, Kind::Issue, Amount(1)), Acceptance::Durable)
}

fn applied(ops: &[Op]) -> (Books, MemoryArchive) {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    ops.iter().for_each(|op| _ = books.apply(op, 0, &mut archive));
    (books, archive)
}

/// A replica that has replayed a log with one entry for each op.
fn replayed(ops: &[Op], commit: u64, inner: MemoryArchive, room: u64) -> Replica<Watched> {
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    for (index, op) in (1..).zip(ops) {
        let data = Batch { at_ms: 0, ops: vec![op.clone()] }.encode().into();
        let position = Position { term: 1, index, nonce: 0 };
        recovered.replay(Record::Entry(Entry { position, data }));
    }
    recovered.replay(Record::Commit(commit));
    let (cluster, books) = (cluster(3).into(), Books::new(0, 1));
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
    let archive = Watched { inner, lookups: Cell::new(0), room };
    let mut replica = Replica::new(boot, archive, Instant::now());
    replica.replay();
    replica
}

#[test]
fn it_stops_before_settings_that_cannot_be_read() {
    let garbled = tollgate_ledger::FileSettings { revision: 1, text: "[sett".into() };
    let replica = replayed(&[open(), Op::Configure(garbled)], 2, Default::default(), u64::MAX);
    assert_eq!((replica.applied().index, replica.books().file_settings()), (1, None));
}

#[test]
fn it_builds_the_same_books_and_asks_the_index_only_about_what_is_not_the_next_event() {
    // Two IDs come twice, and the archive lacks the last ten events.
    let keys = (0..2_000).chain([1_999, 5]).chain(2_000..3_000);
    let ops: Vec<_> = [open()].into_iter().chain(keys.map(issue)).collect();
    let (books, archive) = applied(&ops);
    let replica = replayed(&ops, ops.len() as u64, applied(&ops[..ops.len() - 10]).1, u64::MAX);
    assert_eq!((replica.books(), books.last_event()), (&books, 3_000));
    assert_eq!(replica.archive().read(1, usize::MAX), archive.read(1, usize::MAX));
    assert_eq!(replica.archive().lookups.get(), 2 + 10);
    assert!(replica.is_rejoining());
}

#[test]
fn it_notes_the_reverts_that_it_passes() {
    let payment = Kind::Payment(WalletId::new(2).unwrap());
    let lost = Transfer::new("1:lost".parse().unwrap(), payment, Amount(1));
    let ops = [open(), issue(1), Op::Revert(lost, tollgate_ledger::Reason::LeaderLost, None)];
    let replica = replayed(&ops, 3, MemoryArchive::default(), u64::MAX);
    let reverts = &replica.state.counters.reverts;
    assert_eq!(tollgate_wire::RevertRuns::latest([reverts].into_iter()), [2..=2]);
}

#[test]
fn it_stops_at_the_commit_index_at_a_move_and_at_a_full_archive() {
    let ops = [open(), issue(1), issue(2), Op::Move(cluster(3).to_stored()), issue(3)];
    let replay = |commit, room| replayed(&ops, commit, MemoryArchive::default(), room);
    assert_eq!(replay(1, u64::MAX).applied().index, 1);
    assert_eq!(replay(5, 1).applied().index, 2);

    let mut replica = replay(5, u64::MAX);
    assert_eq!(replica.applied().index, 3);
    replica.poll(Instant::now(), 0, &mut Output::default());
    assert_eq!((replica.applied().index, replica.books()), (5, &applied(&ops).0));
}
