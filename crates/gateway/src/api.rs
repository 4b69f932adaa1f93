//! The JSON of the HTTP API, in both directions, for the gateway and for programs that call it.
//!
//! The comments on these types are the descriptions in the OpenAPI document. Requests refuse
//! fields that they do not know: a misspelt `key` would otherwise make a retry pay twice.

pub(crate) mod bounds;
mod event;
mod fault;
mod health;
mod hold;
mod idempotency;
mod problem;
mod readiness;
mod run;
mod run_event;
mod scalar;
mod status;
mod transfer;
mod wallet;

pub use bounds::Bounded;
pub use event::{Committed, Event, EventType, Freeze, History, Kept, Lifecycle, NewTerm, Place};
pub use fault::{FaultDone, FaultRequest};
pub use health::{Advice, Expiry, Finding, GatewayStatus, Machines, Reverts, Severity};
pub use hold::{Hold, HoldRequest, HoldStatus, Holds};
pub(crate) use idempotency::IdempotencyKey;
pub use problem::{Code, Effect, Problem};
pub use readiness::Readiness;
pub use run::{Run, RunConflict, RunRequest, RunRow, RunRowRequest, RunStatus};
pub use run_event::{RecordedRow, RunEvent, RunName, RunPage, RunRevision, RunTurn};
pub use scalar::{Object, Positive, Sum, Text};
pub(crate) use scalar::{TierName, TransferIdText, asset_or_default};
pub use status::{
    Activity, AssetSums, Audit, Checkpoint, ClusterStatus, Limits, Replica, Shard, StoreCopy,
    Trouble, VersionRange,
};
pub use transfer::{
    Batch, BatchResult, BatchResults, IssueRequest, LegOutcome, LegRequest, Membership, Movement,
    Outcome, RedemptionRequest, Status, TransferKind, TransferRequest,
};
pub use wallet::{
    Closed, OpenRequest, Opened, PastBalance, Range, Wallet, WalletChange, WalletRead, Wallets,
};
