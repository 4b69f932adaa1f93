//! What each tier promises, on a healthy cluster and on one that shows the difference.

use tollgate_ledger::{Amount, Reason, Status, Tier, Transfer};
use tollgate_local::Action;
use tollgate_wire::Refusal;

use crate::harness::{Dev, patiently, payment};

#[tokio::test]
async fn every_tier_pays_within_a_shard_and_across_shards() {
    let dev = Dev::start(2, 5).await;
    for (tier, shard) in Tier::ALL.into_iter().flat_map(|tier| [(tier, 0), (tier, 1)]) {
        let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(shard, 0).await);
        let (acknowledgment, handle) = dev.pay(alice, bob, 30, tier).await;
        assert!(acknowledgment.tier == tier && acknowledgment.status.satisfies(tier));
        assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Completed);
        assert_eq!(dev.finals([alice, bob]).await, [70, 30]);
    }
    dev.assert_balanced().await;
}

#[tokio::test]
async fn instant_needs_no_commit_and_fast_does() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.strand_leader(0).await;

    let fast = dev.client.submit(payment(alice, bob, 10), Tier::Fast, false);
    let (acknowledgment, instant) = dev.pay(alice, bob, 30, Tier::Instant).await;
    assert!(acknowledgment.status == Status::Tentative && acknowledgment.ticket.is_some());
    assert_eq!(dev.pending(bob, 30).await.r#final, Amount(0));
    assert!(futures::poll!(Box::pin(fast.acknowledged())).is_pending());

    dev.fault(Action::Heal, 0).await.unwrap();
    for handle in [fast, instant] {
        assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Completed);
    }
    assert_eq!(dev.pending(bob, 0).await.r#final, Amount(40));
}

#[tokio::test]
async fn fast_needs_only_the_payers_shard_and_safe_needs_both() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();

    let safe = dev.client.submit(payment(alice, bob, 10), Tier::Safe, false);
    let (acknowledgment, fast) = dev.pay(alice, bob, 30, Tier::Fast).await;
    assert_eq!(acknowledgment.status, Status::Debited);
    assert_eq!(dev.finals([alice]).await, [60]);
    assert!(futures::poll!(Box::pin(safe.acknowledged())).is_pending());

    dev.fault(Action::Heal, 1).await.unwrap();
    assert_eq!(safe.acknowledged().await.unwrap().status, Status::Completed);
    assert_eq!(patiently(fast.settled()).await.unwrap().status, Status::Completed);
    assert_eq!(dev.finals([alice, bob]).await, [60, 40]);
}

#[tokio::test]
async fn a_payee_that_cannot_take_the_money_gets_it_refunded_to_the_payer() {
    let dev = Dev::start(2, 3).await;
    let (alice, closed, unknown) =
        (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.unopened(1));
    dev.client.close(closed).await.unwrap();
    for tier in Tier::ALL {
        for (payee, reason) in [(closed, Reason::PayeeClosed), (unknown, Reason::UnknownPayee)] {
            let (_, handle) = dev.pay(alice, payee, 100, tier).await;
            assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Refunded(reason));
            assert_eq!(dev.finals([alice]).await, [100]);
        }
    }
    dev.assert_balanced().await;
}

#[tokio::test]
async fn an_id_is_decided_once_and_its_successors_remember() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let send = async |transfer: &Transfer| {
        let handle = dev.client.submit(transfer.clone(), Tier::Safe, false);
        handle.acknowledged().await.map(|outcome| outcome.status)
    };
    let (paid, too_much) = (payment(alice, bob, 60), payment(bob, alice, 50));
    let rejected = Status::Rejected(Reason::InsufficientFunds);
    assert_eq!(send(&too_much).await, Ok(rejected.clone()));
    assert_eq!(send(&paid).await, Ok(Status::Completed));

    dev.fault(Action::KillLeader, 0).await.unwrap();
    dev.fault(Action::KillLeader, 1).await.unwrap();
    assert_eq!(send(&paid).await, Ok(Status::Completed));
    assert_eq!(send(&too_much).await, Ok(rejected), "though bob could pay it now");
    let conflict = send(&Transfer { amount: Amount(1), ..paid }).await.unwrap_err();
    assert_eq!(conflict.refusal(), Some(&Refusal::Conflict));
    assert_eq!(dev.finals([alice, bob]).await, [40, 60]);
}
