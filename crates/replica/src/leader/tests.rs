//! What a leader does in corners that no story reaches.

use tollgate_ledger::{Kind, MemoryArchive, Tier, Transfer};
use tollgate_wire::Counters;

use super::*;

/// Runs `test` on a new leader of shard 0 of two, whose books have applied `op`.
fn lead(op: &Op, test: impl FnOnce(&mut Leader, &mut Context)) {
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [&Op::Begin(1, [0; 32]), op] {
        books.apply(op, 0, &mut archive).unwrap();
    }
    let (counters, out) = (&mut Counters::default(), &mut Output::default());
    let mut cx = Context { now: Instant::now(), books: &books, archive: &archive, counters, out };
    test(&mut Leader::new(&cx, 0, 1, (0, 1), &Settings::default()), &mut cx);
}

#[test]
fn there_is_no_checkpoint_after_the_last_number() {
    lead(&Op::Cut(u64::MAX), |leader, cx| {
        cx.now += Duration::from_millis(leader.settings.checkpoint_interval_ms);
        leader.tick(cx);
        assert_eq!(leader.speculation.effects.ops, []);
    });
}

#[test]
fn a_shortfall_that_has_no_room_to_wait_is_refused_and_not_rejected() {
    lead(&Op::Open(vec!["2".parse().unwrap()]), |leader, cx| {
        for request in 0..=waiting::WAITING_MAX as u64 {
            let (id, payee) = (format!("2:{request}").parse().unwrap(), "1".parse().unwrap());
            let transfer = Transfer { id, kind: Kind::Payment(payee), amount: Amount(1) };
            leader.submit(cx, Caller { session: 0, request }, transfer, Tier::Safe, false).unwrap();
        }
        let answers: Vec<_> = cx.out.clients.iter().map(|(_, it, _)| &it.result).collect();
        assert_eq!(answers, [&Err(Refusal::Overloaded)]);
        assert_eq!(leader.speculation.effects.ops, []);
    });
}
