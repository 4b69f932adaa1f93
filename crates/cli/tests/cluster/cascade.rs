//! Pending value spent onward through three shards, and both ways in which that can end.

use tollgate_client::Handle;
use tollgate_ledger::{Reason, Status, Tier, TransferId, WalletId};
use tollgate_local::Action;
use tollgate_wire::{FeedItem, Notice, Refusal};

use crate::harness::{Dev, patiently, payment};

/// Alice's leader is cut off. She pays Bob, who pays Carol out of that, who pays Dave.
struct Chain {
    wallets: [WalletId; 4],
    payments: Vec<(TransferId, Handle)>,
}

impl Chain {
    async fn build(dev: &Dev) -> Self {
        let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 5).await);
        let (carol, dave) = (dev.wallet(2, 0).await, dev.wallet(3, 0).await);
        dev.strand_leader(0).await;

        let mut payments: Vec<(TransferId, Handle)> = Vec::new();
        for (from, to, amount) in [(alice, bob, 80), (bob, carol, 50), (carol, dave, 30)] {
            let (acknowledgment, handle) = dev.pay(from, to, amount, Tier::Instant).await;
            let funded_by = Vec::from_iter(payments.last().map(|(id, _)| id.clone()));
            assert_eq!(acknowledgment.status, Status::Tentative);
            assert_eq!(acknowledgment.depends_on, funded_by);
            let id = acknowledgment.transfer.id;
            assert_eq!(dev.pending(to, amount).await.depends_on, std::slice::from_ref(&id));
            payments.push((id, handle));
        }
        Self { wallets: [alice, bob, carol, dave], payments }
    }
}

#[tokio::test]
async fn a_lost_leader_reverts_the_whole_chain_and_every_client_is_told() {
    let dev = Dev::start(4, 3).await;
    let Chain { wallets, payments } = Chain::build(&dev).await;
    let (erin, dave) = (dev.wallet(1, 10).await, wallets[3]);
    let (_, unrelated) = dev.pay(erin, wallets[2], 10, Tier::Instant).await;
    let mut cursor = dev.client.feed(3, None, Some(dave)).await.unwrap().cursor;

    dev.fault(Action::KillLeader, 0).await.unwrap();

    let mut expected = Status::Reverted { reason: Reason::LeaderLost, cause: None };
    for (id, handle) in payments {
        assert_eq!(patiently(handle.settled()).await.unwrap().status, expected);
        assert_eq!(dev.client.lookup(id.clone(), None, Tier::Safe).await.unwrap().status, expected);
        expected = Status::Reverted { reason: Reason::FundsWithdrawn, cause: Some(id.into()) };
    }
    patiently(async {
        loop {
            let feed = dev.client.feed(3, Some(cursor), Some(dave)).await.unwrap();
            if feed.items.iter().any(|item| matches!(item, FeedItem::Notice(Notice::Withdrawn, _)))
            {
                break;
            }
            cursor = feed.cursor;
        }
    })
    .await;
    assert_eq!(patiently(unrelated.settled()).await.unwrap().status, Status::Completed);
    for wallet in wallets {
        assert!(dev.pending(wallet, 0).await.reserved.is_zero());
    }
    assert_eq!(dev.finals(wallets).await, [100, 5, 10, 0]);
    dev.assert_balanced().await;
}

#[tokio::test]
async fn a_leader_that_comes_back_in_time_completes_the_whole_chain() {
    let dev = Dev::start(4, 3).await;
    let Chain { wallets, payments } = Chain::build(&dev).await;
    let safe = dev.client.submit(payment(wallets[3], wallets[1], 10), Tier::Safe, false);
    let refused = safe.acknowledged().await.unwrap_err();
    let is_pending = matches!(refused.refusal(), Some(Refusal::FundsPending(_)));
    assert!(is_pending, "dave's 30 are not final: {refused}");

    dev.fault(Action::Heal, 0).await.unwrap();

    for (_, handle) in payments {
        assert_eq!(patiently(handle.settled()).await.unwrap().status, Status::Completed);
    }
    assert_eq!(dev.finals(wallets).await, [20, 35, 20, 30]);
    dev.assert_balanced().await;
}
