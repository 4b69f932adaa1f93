//! A log entry. An op of a released variant must lead to the same events for good, or replaying an
//! old log would cut the archive back.

use serde::{Deserialize, Serialize};

use crate::{
    Acceptance, Amount, Asset, Attempt, Batch, Cap, FileSettings, Grant, HoldEnd, Op, Reason,
    Receipt, Recovered, Report, Scope, Stage, Step, Stretch, Tally, TokenId, TokenLimits, Transfer,
    TransferId, WalletId,
};

stored_as! {
    Batch => StoredBatch,
    Op => StoredOp,
    Recovered => StoredRecovered,
    Acceptance => StoredAcceptance,
    Stretch => StoredStretch,
    FileSettings => StoredFileSettings,
    Stage => StoredStage,
    Grant => StoredGrant,
    Scope => StoredScope,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Batch")]
struct StoredBatch {
    at_ms: u64,
    ops: Vec<Op>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Op")]
enum StoredOp {
    Post(Transfer, Acceptance),
    Reject(Transfer, Reason, Option<Cap>),
    Revert(Transfer, Reason, Option<Box<TransferId>>),
    Credit { source: u16, term: u64, receipt: Receipt },
    Settle(u16, Report),
    Open(Vec<WalletId>),
    Close(WalletId),
    Cut(u64),
    Begin(u64, [u8; 32], u32),
    Grant(Box<Grant>),
    Set(Vec<(String, Option<u64>)>),
    Forget(u64),
    Witness(u16, u64, u64),
    Move(Box<[u8]>),
    Supersede(Transfer),
    SealKey(u16, [u8; 32]),
    TrimGrants(u32, [u8; 32]),
    Lineage(u16, Vec<Stretch>),
    Succeed(Stretch),
    WitnessAll(Vec<(u16, (u64, u64))>),
    Release(TransferId, HoldEnd),
    Freeze(WalletId, bool),
    Upgrade(Stage),
    By(TokenId),
    Limit([u8; 32], Box<TokenLimits>),
    Act(String),
    OpenAs(Vec<WalletId>, Asset),
    Configure(FileSettings),
    Setbacks(Vec<(u64, u64)>),
    Pace(u64),
    Keep(std::ops::Range<u64>, Vec<TransferId>),
    RecordedBy(u16, u64),
    RefuseClose(WalletId),
    Run(Vec<crate::RunFact>),
    Recover(Vec<Recovered>),
    Doubt,
    EndDoubt(bool),
    Reshard(crate::ReshardStep),
    Group(Vec<(Transfer, Acceptance)>),
    Store(String),
    Bound(WalletId, crate::Bounds),
    Shelf(Box<crate::ShelfStep>),
    StoreLag(u64),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Recovered")]
enum StoredRecovered {
    Opened(WalletId, Asset),
    Closed(WalletId),
    Frozen(WalletId, bool, u64),
    Decided(Vec<(Transfer, Step)>, Option<Tally>),
    Released(TransferId, HoldEnd),
    Arrived(u16, u64, Option<Reason>),
    Group(Vec<crate::recovered::Decision>),
    Bounded(WalletId, crate::Bounds, u64),
    LastRun(u64),
    Lending,
    Unrecorded(u16, u64),
    Debts(Option<WalletId>),
    Versions(WalletId, crate::WalletVersions),
    Unforced,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "FileSettings")]
struct StoredFileSettings {
    revision: u64,
    text: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Acceptance")]
enum StoredAcceptance {
    Durable,
    Instant(Attempt),
    Downgraded(Cap),
    Refund {
        tally: Tally,
        attempt: Option<Attempt>,
        downgraded: Option<Cap>,
    },
    FirstRefund {
        refundable: Amount,
        voucher: u64,
        attempt: Option<Attempt>,
        downgraded: Option<Cap>,
    },
    /// Real variants go before this one.
    #[cfg(feature = "successor")]
    Awaited,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stage")]
struct StoredStage {
    accepted: u32,
    active: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Stretch")]
struct StoredStretch {
    term: u64,
    nonce: u32,
    end: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Grant")]
struct StoredGrant {
    token: [u8; 32],
    name: String,
    scopes: Vec<Scope>,
}

/// The names are those of `tollgate token --json`.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Scope", rename_all = "snake_case")]
enum StoredScope {
    Read,
    Transfer,
    Issue,
    Admin,
    Force,
    Redeem,
    Freeze,
    Audit,
}
