//! What a replica does with a log that no story can give it.

use tollgate_consensus::{Disk, Record, Recovered};
use tollgate_ledger::{MemoryArchive, WalletId};
use tollgate_wire::{Placement, Shard};

use super::*;

/// Seat 0 of a shard of `seats`, which has run for ten seconds on a committed log of `entries`.
fn run(seats: usize, entries: Vec<Vec<u8>>) -> Replica<MemoryArchive> {
    let seat = Placement::first("m", 1);
    let cluster = Cluster {
        id: "ours".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![Shard { seats: vec![seat; seats] }],
    };
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    for (index, data) in (1..).zip(entries) {
        let position = Position { term: 1, index };
        recovered.replay(Record::Entry(Entry { position, data: data.into() }));
        recovered.replay(Record::Commit(index));
    }
    let books = Books::new(0, 1);
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
    let start = Instant::now();
    let mut replica = Replica::new(boot, MemoryArchive::default(), start);
    for step in 0..1_000 {
        let mut out = Output::default();
        replica.poll(start + step * Duration::from_millis(10), 0, &mut out);
        out.writes.iter().for_each(|write| replica.handle_synced(write.number));
    }
    replica
}

fn open(wallet: &str) -> Vec<u8> {
    Batch { at_ms: 0, ops: vec![Op::Open(vec![wallet.parse::<WalletId>().unwrap()])] }.encode()
}

#[test]
fn a_replica_stops_at_a_committed_entry_that_it_cannot_decode() {
    let sound = run(1, vec![open("1"), open("2"), open("3")]);
    assert_eq!((sound.is_leader(), sound.books().wallet_count()), (true, 3));

    let unknown_op = vec![0, 1, 0x7f];
    let with_more_fields = [open("2"), vec![0]].concat();
    for (seats, unreadable) in [(1, unknown_op.clone()), (3, unknown_op), (1, with_more_fields)] {
        let replica = run(seats, vec![open("1"), unreadable, open("3")]);
        let status = replica.status(Instant::now());
        assert_eq!((status.applied_index, status.wallets), (1, 1));
        assert_eq!(status.role, Role::Rejoining);
        assert_eq!(status.trouble, Some(Trouble::UnreadableEntry { index: 2 }));
    }
}
