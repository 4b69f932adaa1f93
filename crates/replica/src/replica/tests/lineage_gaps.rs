//! A replica returns with a commit whose leader its peers have left out of their lineage.

use tollgate_consensus::{Disk, Record, Recovered, Standing};
use tollgate_ledger::{Amount, Kind, MemoryArchive, Op, Reason, Transfer};

use super::*;

fn reject(at_ms: u64, number: u8) -> (u64, Op) {
    let id = format!("1:00000000-{at_ms:04x}-7000-8000-{number:012x}");
    let transfer = Transfer::new(id.parse().unwrap(), Kind::Issue, Amount(1));
    (at_ms, Op::Reject(transfer, Reason::InsufficientFunds, None))
}

fn begin(at_ms: u64, term: u64) -> (u64, Op) {
    (at_ms, Op::Begin(term, [0; 32], 7))
}

/// Its snapshot is at the end of its `lineage`.
fn start(
    now: Instant,
    seat: u8,
    lineage: &[Position],
    ops: &[(u64, Op)],
) -> Replica<MemoryArchive> {
    let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
    ops.iter().for_each(|(at_ms, op)| books.apply(op, *at_ms, &mut archive).unwrap());
    archive.forget(books.horizon());
    let (node, snapshot) = (Node { shard: 0, seat }, *lineage.last().unwrap());
    // A standing is opaque, but it ends with its lineage.
    let mut standing = postcard::to_stdvec(&Standing::default()).unwrap();
    standing.pop();
    standing.extend(postcard::to_stdvec(lineage).unwrap());
    let mut recovered = Recovered::new(Disk::Founding, snapshot);
    recovered.replay(Record::Standing(postcard::from_bytes(&standing).unwrap()));
    let cluster = cluster(3).into();
    Replica::new(
        Boot { cluster, node, books, snapshot, recovered, entropy: [seat; 32] },
        archive,
        now,
    )
}

/// Whether the replica has stopped with its own books. Otherwise it must have its peers'.
fn is_stopped(own: &[(u64, Op)], peers: &[(u64, Op)], is_lost: fn(&CatchUp) -> bool) -> bool {
    let (begun, at) = (Instant::now(), |term, index, nonce| Position { term, index, nonce });
    let with_gap = [at(1, 1, 7), at(2, 3, u64::MAX), at(400, 900, 7)];
    let mut replicas = [0, 1, 2].map(|seat| match seat {
        2 => start(begun, seat, &[at(1, 1, 7), at(2, 5, 7)], own),
        _ => start(begun, seat, &with_gap, peers),
    });
    run_together(&mut replicas, begun, 2_000, |_, it| is_lost(it));
    let [.., returned] = replicas;
    let is_stopped = returned.consensus.recovering() == Some(Recovering::Diverged);
    assert!(if is_stopped { returned.applied.index == 5 } else { returned.applied.index >= 900 });
    is_stopped
}

/// The comparison before a skip, and the one before a copy, must each be enough.
const LOSSES: [fn(&CatchUp) -> bool; 2] =
    [|it| matches!(it, CatchUp::Ask(_)), |it| matches!(it, CatchUp::Compare(_))];

#[test]
fn the_history_tells_whether_a_commit_in_a_gap_is_lost() {
    let kept = [begin(1, 1), begin(2, 2), reject(10, 1), begin(20, 3), reject(30, 2)];
    let stale = [&kept[..3], &[reject(15, 3)]].concat();
    assert!(!is_stopped(&kept[..3], &kept, |_| false));
    assert!(LOSSES.into_iter().all(|is_lost| is_stopped(&stale, &kept, is_lost)));
}

#[test]
fn a_lost_commit_in_a_gap_is_kept_although_the_history_is_forgotten_too() {
    let shared = [begin(1, 1), begin(2, 2), reject(10, 1)];
    let stale = [&shared[..], &[reject(15, 3)]].concat();
    let rest = [
        begin(20, 3),
        reject(30, 2),
        (30, Op::Forget(1)),
        reject(40, 4),
        reject(50, 5),
        (60, Op::Forget(41)),
    ];
    let kept = [&shared[..], &rest].concat();
    assert!(LOSSES.into_iter().all(|is_lost| is_stopped(&stale, &kept, is_lost)));
}
