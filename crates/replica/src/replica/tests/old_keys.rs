//! A request that has taken effect gets its answer, however old its key.

use tollgate_ledger::{Amount, Kind, Status, Tier, Transfer};
use tollgate_wire::{Reply, Request, Seal, Ticket};

use super::trio::*;

#[test]
fn a_key_that_is_about_to_expire_is_remembered_while_its_sender_may_be_waiting() {
    let mut shard = Shard::new(0);
    assert!((0..40).all(|_| shard.issue(0)));
    let date_ms = shard.elapsed_ms + 100 - RETENTION_MS;
    let resend = |shard: &mut Shard| shard.issue(date_ms as i64 - shard.elapsed_ms as i64);
    for _ in 0..14 {
        assert!(resend(&mut shard), "it was paid, and has expired already");
    }
    shard.pass(1_000);
    assert!(!resend(&mut shard), "it is kept for good");
}

#[test]
fn so_is_one_that_was_cancelled() {
    let mut shard = Shard::new(0);
    assert!((0..40).all(|_| shard.issue(0)));
    let transfer = Transfer::new(shard.id(100 - RETENTION_MS as i64), Kind::Issue, Amount(1));
    shard.send(Request::Cancel(transfer.clone()));
    for _ in 0..13 {
        shard.send(Request::Cancel(transfer.clone()));
        shard.answer.take().unwrap().expect("it is remembered");
    }
}

#[test]
fn and_one_that_its_ticket_has_reverted() {
    let mut shard = Shard::new(0);
    assert!((0..40).all(|_| shard.issue(0)));
    let id = shard.id(100 - RETENTION_MS as i64);
    let transfer = Transfer::new(id.clone(), Kind::Payment("2".parse().unwrap()), Amount(1));
    let seal = Seal::new(shard.replicas[0].books().secret().unwrap(), 0, &transfer, None);
    let ticket = Some(Box::new(Ticket { transfer, seal }));
    for _ in 0..14 {
        shard.send(Request::Lookup { id: id.clone(), ticket: ticket.clone(), wait: Tier::Safe });
        let reply = shard.answer.take().unwrap().expect("it is remembered");
        assert!(matches!(reply, Reply::Answer(it) if matches!(it.status, Status::Reverted { .. })));
    }
}

#[test]
fn a_void_that_is_resent_finds_the_end_of_a_hold_that_outlasted_the_retention() {
    let mut shard = Shard::new(0);
    shard.issue(0);
    let id = shard.id(0);
    let transfer = Transfer::new(id.clone(), Kind::Hold { expires_in_ms: 900_000 }, Amount(1));
    shard.send(Request::Submit {
        transfer,
        tier: Tier::Safe,
        handling: false.into(),
        after: vec![],
    });
    assert!((0..40).all(|_| shard.issue(0)));
    assert!(!shard.replicas[0].books().knows(&id, shard.replicas[0].archive()));
    let [first, resent] = [(); 2].map(|()| {
        shard.send(Request::Void(id.clone()));
        shard.answer.take().unwrap()
    });
    assert!(first.is_ok());
    assert_eq!(resent, first);
}
