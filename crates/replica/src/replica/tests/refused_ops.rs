//! A shard whose replicas' books differ.

use tollgate_ledger::{Op, Stage};

use super::{trio::Shard, *};

#[test]
fn a_leader_stops_if_most_replicas_refuse_its_op_but_not_if_one_does() {
    for faulty in [1, 2] {
        let mut shard = Shard::new(0);
        for (seat, replica) in shard.replicas.iter_mut().enumerate() {
            let State { books, archive, .. } = &mut replica.state;
            let close = (1..=faulty).contains(&seat).then(|| Op::Close("1".parse().unwrap()));
            for op in close.into_iter().chain([Op::Upgrade(Stage::at(tollgate_ledger::VERSION_19))])
            {
                books.apply(&op, books.clock_ms(), archive).unwrap();
            }
        }
        assert!(shard.issue(0));
        shard.pass(500);
        let skipped = shard.replicas.iter().map(|it| it.status(shard.now()).counters.skipped_ops);
        assert_eq!(skipped.sum::<u64>(), faulty as u64);
        assert_eq!(shard.diverged, [faulty == 2, false, false]);
    }
}
