//! A request that has taken effect gets its answer, however old its key.

use tollgate_ledger::{Amount, Kind, Tier, Transfer};
use tollgate_wire::Request;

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
fn a_void_that_is_resent_finds_the_end_of_a_hold_that_outlasted_the_retention() {
    let mut shard = Shard::new(0);
    shard.issue(0);
    let id = shard.id(0);
    let transfer = Transfer::new(id.clone(), Kind::Hold { expires_in_ms: 900_000 }, Amount(1));
    shard.send(Request::Submit { transfer, tier: Tier::Safe, downgrade: false, after: vec![] });
    assert!((0..40).all(|_| shard.issue(0)));
    assert!(!shard.replicas[0].books().knows(&id, shard.replicas[0].archive()));
    let [first, resent] = [(); 2].map(|()| {
        shard.send(Request::Void(id.clone()));
        shard.answer.take().unwrap()
    });
    assert!(first.is_ok());
    assert_eq!(resent, first);
}
