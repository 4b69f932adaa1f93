//! Payments at every tier, which are then held against what the cluster says.
//!
//! Each payer sends its next once the last is acknowledged, so a slow machine gets a light load. No
//! payer can run out of funds, so every payment must end completed or, if it was instant, reverted.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream};
use tokio::{task::JoinSet, time::sleep};
use tollgate_client::{Client, Error, Handle, Outcome};
use tollgate_ledger::{Kind, Status, Tier, Transfer, WalletId};

use super::{PATIENCE, patiently, payment, until};

/// Above the wallets that scenarios open for themselves.
const FIRST_WALLET: u64 = 1_000_000;
const PAYERS: u64 = 12;
const FUNDS: u64 = 1_000_000_000;
const PAUSE: Duration = Duration::from_millis(10);
const LOOKUPS_AT_ONCE: usize = 256;

pub struct Load {
    client: Client,
    wallets: Vec<WalletId>,
    shared: Arc<Shared>,
    payers: JoinSet<Record>,
}

#[derive(Default)]
struct Shared {
    acknowledged: AtomicU64,
    stop: AtomicBool,
}

#[derive(Default)]
struct Record {
    payments: Vec<(Outcome, Handle)>,
    errors: Vec<Error>,
}

/// What the clients were told.
pub struct Told {
    wallets: Vec<WalletId>,
    outcomes: Vec<Outcome>,
    /// Each was followed by sending the same payment again.
    pub errors: Vec<Error>,
}

impl Load {
    pub async fn start(client: &Client) -> Self {
        let client = client.with_deadline(PATIENCE);
        let wallets: Vec<_> =
            (FIRST_WALLET..FIRST_WALLET + PAYERS).filter_map(WalletId::new).collect();
        client.open(wallets.clone()).await.unwrap();
        for &wallet in &wallets {
            let issue = Transfer { kind: Kind::Issue, ..payment(wallet, wallet, FUNDS) };
            let issued = client.submit(issue, Tier::Safe, false).acknowledged().await.unwrap();
            assert_eq!(issued.status, Status::Completed);
        }
        let shared = Arc::new(Shared::default());
        let payer = |&from| keep_paying(client.clone(), from, wallets.clone(), shared.clone());
        let payers = wallets.iter().map(payer).collect();
        let load = Self { client, wallets, shared, payers };
        load.advance(100).await;
        load
    }

    /// Waits until this many more payments have been acknowledged.
    pub async fn advance(&self, count: u64) {
        let acknowledged = async || self.shared.acknowledged.load(Relaxed);
        let goal = acknowledged().await + count;
        until(acknowledged, |&seen| seen >= goal).await;
    }

    /// Stops paying, waits for every payment's end, and [checks](Told::check) it all.
    pub async fn finish(self) -> Told {
        self.shared.stop.store(true, Relaxed);
        let mut told = Told { wallets: self.wallets, outcomes: Vec::new(), errors: Vec::new() };
        for Record { payments, errors } in patiently(self.payers.join_all()).await {
            told.errors.extend(errors);
            for (acknowledgment, handle) in payments {
                let end = patiently(handle.settled()).await.unwrap();
                let may_revert = acknowledgment.status == Status::Tentative;
                let is_reverted = matches!(end.status, Status::Reverted { .. });
                let is_right = end.status == Status::Completed || may_revert && is_reverted;
                assert!(is_right, "{acknowledgment:?} ended as {}", end.status);
                told.outcomes.push(end);
            }
        }
        told.check(&self.client).await;
        told
    }
}

async fn keep_paying(
    client: Client,
    from: WalletId,
    mut payees: Vec<WalletId>,
    shared: Arc<Shared>,
) -> Record {
    payees.retain(|&payee| payee != from);
    let mut record = Record::default();
    while !shared.stop.load(Relaxed) {
        let to = payees[rand::random_range(0..payees.len())];
        let transfer = payment(from, to, rand::random_range(1..100));
        let tier = Tier::ALL[rand::random_range(0..Tier::ALL.len())];
        loop {
            let handle = client.submit(transfer.clone(), tier, true);
            let answer = handle.acknowledged().await;
            sleep(PAUSE).await;
            match answer {
                Ok(acknowledgment) => break record.payments.push((acknowledgment, handle)),
                Err(error) => record.errors.push(error),
            }
        }
        shared.acknowledged.fetch_add(1, Relaxed);
    }
    record
}

impl Told {
    /// How many payments were reverted.
    pub fn reverted(&self) -> usize {
        self.outcomes.iter().filter(|outcome| outcome.status != Status::Completed).count()
    }

    /// Asserts that the cluster still gives each outcome, that every balance is what they add up
    /// to, and that the audit passes.
    pub async fn check(&self, client: &Client) {
        let client = client.with_deadline(PATIENCE);
        let look_up = async |told: &Outcome| {
            let now = client.lookup(told.transfer.id.clone(), None, Tier::Safe).await;
            assert_eq!(now.map(|now| now.status), Ok(told.status.clone()), "{told:?}");
        };
        stream::iter(&self.outcomes).for_each_concurrent(LOOKUPS_AT_ONCE, look_up).await;

        let mut expected: BTreeMap<_, _> = self.wallets.iter().map(|&w| (w, FUNDS)).collect();
        for Outcome { transfer, .. } in
            self.outcomes.iter().filter(|o| o.status == Status::Completed)
        {
            *expected.get_mut(&transfer.payer().unwrap()).unwrap() -= transfer.amount.0;
            *expected.get_mut(&transfer.payee().unwrap()).unwrap() += transfer.amount.0;
        }
        for (wallet, expected) in expected {
            let balance = client.balance(wallet).await.unwrap().unwrap();
            assert_eq!(balance.r#final.0, expected, "wallet {wallet}");
        }
        let audit = client.audit().await;
        assert!(audit.balanced && audit.escrow == 0, "{audit:?}");
    }
}
