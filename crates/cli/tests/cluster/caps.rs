//! Each cap: what is under it goes instant, and what is over is refused or made fast, and told so.
//!
//! The first payer's leader is cut off, so nothing commits and exposure stays where the test put it.

use std::time::Duration;

use tollgate_client::Effect;
use tollgate_ledger::{Amount, Status, Tier, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Cap, Caps, Refusal};

use crate::harness::{Dev, patiently, payment};

/// Alice on shard 0, whose leader is cut off, and Bob on shard 1.
async fn stranded(change: impl FnOnce(&mut Caps)) -> (Dev, WalletId, WalletId) {
    let dev = Dev::start_with(2, 3, |config| change(&mut config.settings.caps)).await;
    let (alice, bob) = (dev.wallet(0, 10_000).await, dev.wallet(1, 0).await);
    dev.strand_leader(0).await;
    (dev, alice, bob)
}

async fn assert_instant(dev: &Dev, from: WalletId, to: WalletId, amount: u64) {
    assert_eq!(dev.pay(from, to, amount, Tier::Instant).await.0.status, Status::Tentative);
}

async fn assert_capped(dev: &Dev, from: WalletId, to: WalletId, amount: u64, cap: Cap) {
    // Both go down one connection, so by the time of the refusal the first has been judged too.
    let willing = dev.client.submit(payment(from, to, amount), Tier::Instant, true);
    let unwilling = dev.client.submit(payment(from, to, amount), Tier::Instant, false);
    let error = unwilling.acknowledged().await.unwrap_err();
    assert_eq!((error.refusal(), error.effect), (Some(&Refusal::Capped(cap)), Effect::None));

    dev.fault(Action::Heal, 0).await.unwrap();
    let acknowledgment = willing.acknowledged().await.unwrap();
    assert_eq!((acknowledgment.tier, acknowledgment.downgraded), (Tier::Fast, Some(cap)));
    assert_ne!(acknowledgment.status, Status::Tentative);
    patiently(willing.settled()).await.unwrap();
    dev.assert_balanced().await;
}

#[tokio::test]
async fn amount() {
    let (dev, alice, bob) = stranded(|caps| caps.amount = Amount(100)).await;
    assert_instant(&dev, alice, bob, 100).await;
    assert_capped(&dev, alice, bob, 101, Cap::Amount).await;
}

/// A client sends again by itself when a connection breaks, so this may be the only answer that its caller gets.
#[tokio::test]
async fn a_resend_beyond_the_amount_names_that_cap_too() {
    let dev = Dev::start_with(1, 3, |config| config.settings.caps.amount = Amount(100)).await;
    let transfer = payment(dev.wallet(0, 10_000).await, dev.wallet(0, 0).await, 101);
    for _ in 0..2 {
        let sent = dev.client.submit(transfer.clone(), Tier::Instant, true);
        let answer = sent.acknowledged().await.unwrap();
        assert_eq!((answer.tier, answer.downgraded), (Tier::Fast, Some(Cap::Amount)));
    }
}

#[tokio::test]
async fn total() {
    let (dev, alice, bob) = stranded(|caps| caps.total = Amount(150)).await;
    assert_instant(&dev, alice, bob, 100).await;
    assert_instant(&dev, alice, bob, 50).await;
    assert_capped(&dev, alice, bob, 1, Cap::Total).await;
}

#[tokio::test]
async fn count() {
    let (dev, alice, bob) = stranded(|caps| caps.count = 2).await;
    assert_instant(&dev, alice, bob, 1).await;
    assert_instant(&dev, alice, bob, 1).await;
    assert_capped(&dev, alice, bob, 1, Cap::Count).await;
}

#[tokio::test]
async fn age() {
    let (dev, alice, bob) = stranded(|caps| caps.age_ms = 100).await;
    assert_instant(&dev, alice, bob, 1).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_capped(&dev, alice, bob, 1, Cap::Age).await;
}

#[tokio::test]
async fn depth() {
    let (dev, alice, bob) = stranded(|caps| caps.depth = 2).await;
    let carol = dev.wallet(1, 0).await;
    assert_instant(&dev, alice, bob, 100).await;
    dev.pending(bob, 100).await;
    assert_instant(&dev, bob, carol, 100).await;
    assert_capped(&dev, carol, bob, 10, Cap::Depth).await;
}

#[tokio::test]
async fn allowance() {
    let (dev, alice, bob) = stranded(|caps| caps.incoming = Amount(400)).await;
    assert_instant(&dev, alice, bob, 100).await;
    assert_capped(&dev, alice, bob, 301, Cap::Allowance).await;
}
