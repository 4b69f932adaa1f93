//! The parts of the books that their [pages](super::pages) hold.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    Amount, Asset, Channel, Escrowed, Head, Horizon, Receipt, TermStart, TransferId, Wallet,
    horizon::Milestone, terms::Terms,
};

stored_as! {
    Wallet => StoredWallet,
    Channel => StoredChannel,
    Escrowed => StoredEscrowed,
    Horizon => StoredHorizon,
    Milestone => StoredMilestone,
    Terms => StoredTerms,
}

/// A wallet as pages had it before they had [columns](super::columns).
#[derive(Serialize, Deserialize)]
#[serde(remote = "Wallet")]
struct StoredWallet {
    balance: Amount,
    last_event: u64,
    closed: bool,
    /// It follows from the holds and the frozen wallets, which have sections of their own.
    #[serde(skip)]
    restrained: bool,
    /// This form is older than assets.
    #[serde(skip)]
    asset: Asset,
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
