//! The parts of the books that their [pages](super::pages) hold.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    Amount, Channel, Escrowed, Head, Horizon, Receipt, TermStart, TransferId, Wallet,
    horizon::Milestone, terms::Terms,
};

stored_as! {
    Channel => StoredChannel,
    Escrowed => StoredEscrowed,
    Horizon => StoredHorizon,
    Milestone => StoredMilestone,
    Terms => StoredTerms,
}

/// A wallet as pages had it before they had [columns](super::columns).
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredWallet {
    balance: Amount,
    last_event: u64,
    closed: bool,
}

impl From<StoredWallet> for Wallet {
    fn from(StoredWallet { balance, last_event, closed }: StoredWallet) -> Self {
        Self { last_event, closed, ..Self::default() }.with_balance(balance)
    }
}

impl From<Wallet> for StoredWallet {
    fn from(Wallet { balance, last_event, closed, .. }: Wallet) -> Self {
        Self { balance, last_event, closed }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Channel")]
struct StoredChannel {
    sent: Head,
    /// Receipts can be many, so they are spread over the pages.
    #[serde(skip)]
    outbox: VecDeque<Escrowed>,
    received: Head,
    last_return: u64,
    peer_term: u64,
    peer_index: u64,
    seal_key: Option<[u8; 32]>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Escrowed")]
struct StoredEscrowed {
    receipt: Receipt,
    since_ms: u64,
    refunded: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Horizon")]
struct StoredHorizon {
    at_ms: u64,
    forgotten: u64,
    youngest_ms: u64,
    milestones: Vec<Milestone>,
    outliers: BTreeSet<TransferId>,
    /// These two came later, and have a section of their own.
    #[serde(skip)]
    paced_ms: u64,
    #[serde(skip)]
    skewed_until_ms: u64,
    /// So has each of these.
    #[serde(skip)]
    unnamed: crate::kept::Unnamed,
    #[serde(skip)]
    shelf: Option<crate::Shelf>,
    #[serde(skip)]
    closed_shelves: Vec<crate::Shelf>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Milestone")]
struct StoredMilestone {
    event: u64,
    at_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Terms")]
struct StoredTerms {
    roots: Vec<TermStart>,
    count: u64,
}
