//! Wallets.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Asset, TransferId, WalletId};
use tollgate_wire::{Balance, Statement};
use utoipa::ToSchema;

use super::{Positive, Sum, Text};

/// The wallets to open. Give exactly one of `id`, `ids` and `range`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"id": 7}))]
pub struct OpenRequest {
    /// One wallet.
    pub id: Option<Positive>,
    /// Up to 100,000 wallets.
    pub ids: Option<Vec<Positive>>,
    /// Up to 100,000 wallets in a row.
    pub range: Option<Range>,
    /// What they hold, for life, such as `EUR`. It is the default asset unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
}

/// Wallets in a row, both ends included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Range {
    /// The lowest.
    pub first: Positive,
    /// The highest.
    pub last: Positive,
}

/// The wallets are open.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Opened {
    /// The wallet, if the request had an `id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<Positive>,
    /// How many the request named, whether or not they were open before.
    pub count: usize,
    /// Whether this request made every wallet that it named. Of all the requests that name a
    /// wallet, at most one is told so. After a failover it may be none.
    pub created: bool,
    /// How many of them it made.
    pub created_count: usize,
}

impl Opened {
    /// The answer to a request that named `count` wallets.
    pub fn new(id: Option<Positive>, count: usize, created_count: usize) -> Self {
        Self { id, count, created: count > 0 && created_count == count, created_count }
    }
}

/// The wallet is closed, for good.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Closed {
    /// Which.
    pub id: Positive,
    /// Always true.
    pub closed: bool,
}

/// What to change about a wallet: either `frozen`, or one or both of `min` and `max`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"min": -5000, "max": 300000, "bounds_version": 0}))]
pub struct WalletChange {
    /// A frozen wallet can be paid. Its payments, redemptions, holds and captures are rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frozen: Option<bool>,
    /// The wallet's `freeze_version`, as you have just read it. Keep it the same when you resend.
    #[serde(default)]
    pub freeze_version: u64,
    /// Its floor, which is 0 at first. Below zero it is an overdraft, which incoming money repays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min: Option<Sum>,
    /// Its ceiling, or null for none. A payment that would pass it is rejected or refunded as `payee_limit`.
    #[serde(
        default,
        deserialize_with = "super::bounds::given",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = Option<Sum>)]
    pub max: Option<Option<Sum>>,
    /// The wallet's `bounds_version`, as you have just read it. Keep it the same when you resend.
    #[serde(default)]
    pub bounds_version: u64,
}

/// A wallet, now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Wallet {
    /// Its number.
    pub id: Positive,
    /// The committed balance, read linearizably. It is below zero while the wallet owes money.
    pub r#final: Sum,
    /// The part of `final`, or of its overdraft, that is promised to debits that have not committed.
    pub reserved: Sum,
    /// Incoming value that is neither final nor spent onward. It may be withdrawn.
    pub pending: Sum,
    /// The transfers behind `pending`; the oldest, if there are very many.
    #[schema(value_type = Vec<String>)]
    pub depends_on: Vec<Text<TransferId>>,
    /// Whether it has been closed.
    pub closed: bool,
    /// The part of `final` that its active holds have left. It is no part of `reserved`.
    pub held: Sum,
    /// Whether it is frozen.
    pub frozen: bool,
    /// Rises with each request to freeze or unfreeze it. The next such request must name it.
    #[serde(default)]
    #[schema(required)]
    pub freeze_version: u64,
    /// What it holds. Null for the default asset.
    #[schema(value_type = Option<String>, pattern = "^[A-Z0-9]{1,8}$")]
    pub asset: Option<Text<Asset>>,
    /// Its floor: the least `final` that a payment or a hold may leave.
    #[serde(default)]
    #[schema(required)]
    pub min: Sum,
    /// Its ceiling: the most `final` that a payment to it may bring about. Null if it has none.
    pub max: Option<Sum>,
    /// Rises with each change of `min` or `max`. The next such request must name it.
    #[serde(default)]
    #[schema(required)]
    pub bounds_version: u64,
}

/// A wallet's final balance at a given time.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PastBalance {
    /// Its number.
    pub id: Positive,
    /// The balance after all events through `at_ms`.
    pub r#final: Sum,
    /// What it holds. Null for the default asset.
    #[schema(value_type = Option<String>)]
    pub asset: Option<Text<Asset>>,
    /// The time that was asked for.
    pub at_ms: u64,
    /// Whether the shard has committed something later, so that this answer can no longer change.
    pub complete: bool,
}

impl PastBalance {
    pub(crate) fn new(id: Positive, at_ms: u64, page: &Statement) -> Self {
        let asset = page.asset.named().map(Text);
        Self { id, r#final: page.closing.into(), asset, at_ms, complete: page.is_complete }
    }
}

/// The fields of a `Wallet`, or those of a `PastBalance` if `at_ms` was given.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum WalletRead {
    Now(Wallet),
    Past(PastBalance),
}

/// Many wallets, each as it was at some moment during the request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Wallets {
    /// One for each that was asked for, in that order. It is null if it was never opened.
    pub wallets: Vec<Option<Wallet>>,
}

impl Wallet {
    /// The JSON for what a leader said of wallet `id`.
    pub fn new(id: WalletId, balance: Balance) -> Self {
        Self {
            id: id.into(),
            r#final: balance.signed().into(),
            min: Sum(balance.bounds.min.into()),
            max: balance.bounds.max.map(Sum::from),
            bounds_version: balance.bounds_version,
            reserved: balance.reserved.into(),
            pending: balance.pending.into(),
            depends_on: balance.depends_on.into_iter().map(Text).collect(),
            closed: balance.closed,
            held: balance.held.into(),
            frozen: balance.frozen,
            freeze_version: balance.freeze_version,
            asset: balance.asset.named().map(Text),
        }
    }
}
