//! A wallet's events in a period, with its balances.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Asset, Event, Period, Signed, TokenNames, WalletId};

/// Which events come first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    #[default]
    Newest,
    Oldest,
}

/// Asks for one page of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementQuery {
    pub wallet: WalletId,
    pub period: Period,
    pub order: Order,
    /// The [`next`](Statement::next) of the page before, which had the same period and order.
    pub from: Option<u64>,
    /// The most events to give. With 0 the page has only the balance at its start.
    pub limit: u16,
}

impl StatementQuery {
    /// The first page, with as many events as a leader gives at once.
    pub fn new(wallet: WalletId, period: Period, order: Order) -> Self {
        Self { wallet, period, order, from: None, limit: u16::MAX }
    }
}

/// One page of a statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    /// In the order asked for.
    pub lines: Vec<StatementLine>,
    /// The wallet's final balance before the oldest of them, and after the newest.
    pub opening: Signed,
    pub closing: Signed,
    pub asset: Asset,
    /// The number of the next page's first event, if there is one.
    pub next: Option<u64>,
    /// Whether the period has ended on the wallet's shard, so that it can get no more events.
    pub is_complete: bool,
    /// Of the tokens in its events.
    pub names: TokenNames,
}

/// An event, and what it left in the wallet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementLine {
    pub number: u64,
    pub event: Event,
    pub balance_after: Signed,
}
