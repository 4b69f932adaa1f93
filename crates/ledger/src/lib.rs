//! The books of one shard: balances, escrow, receipts and outcomes.
//!
//! [`Books`] is the replicated state machine. Its log holds [`Op`]s, each a fact that never needs
//! undoing, and it checks every one of them itself: whatever a leader proposes, no unit is lost or
//! made. It knows nothing of leaders, clocks, sockets or speculation.
//!
//! What the books have decided is written as [`Event`]s to an [`Archive`], so that their memory
//! does not grow with history.

// A new kind of transfer, step or op must be considered wherever money is.
#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod access;
mod ancestors;
mod anticipate;
mod archive;
mod asset;
mod books;
mod bounds;
mod cap;
mod channel;
mod copy_on_write;
mod cut;
mod details;
mod doubt;
mod event;
mod families;
mod footprint;
mod format;
mod group;
mod hold;
mod horizon;
mod journal;
mod kept;
mod legs;
mod marker;
mod money;
mod names;
mod op;
mod period;
mod posting;
mod recovered;
mod refund;
mod reshard;
mod restraints;
pub mod rules;
mod run;
mod shard_map;
mod shelf;
#[cfg(feature = "successor")]
pub mod successor;
mod sums;
mod table;
mod terms;
mod transfer;
mod version;
mod wallets;

pub use access::{
    ADMIN_ACTS_KEPT, AdminAct, Grant, Scope, TokenHash, TokenId, TokenLimits, TokenNames,
    WalletRange,
};
pub use ancestors::Ancestor;
pub use anticipate::{ANTICIPATED_MAX, prefetch, prefetch_whole};
pub use archive::{Archive, EventOrigin, Mark, MemoryArchive, PendingRead, Query};
pub use asset::Asset;
pub use books::WalletVersions;
pub use books::{Books, Breach, Outcome, PartOutcome};
pub use bounds::Bounds;
pub use cap::Cap;
pub use channel::{Channel, Escrowed, Head, Receipt, Report, Return};
pub use cut::{AssetTotals, ChannelCut, Cut, Torn, Totals};
pub use details::{Capture, Details, Reference};
pub use doubt::Doubt;
pub use event::{Event, Fact, Step, shared_chain};
pub use families::Families;
pub use footprint::Footprint;
pub use format::{BadPage, Binder, Digest, PAGES, encode, plain, with_encoding};
pub use group::{MEMBERS_MAX, Membership, group_flaw};
pub use hold::{Hold, HoldEnd, HoldState, Release, Takeover};
pub use horizon::Horizon;
pub use journal::SnapshotId;
pub use legs::{LEGS_MAX, Leg, LegPlace, PartId};
pub use marker::{FoundMarkers, Marker, Rewind};
pub use money::{Amount, Signed};
pub use names::{Attempt, BadName, EPOCH_SHIFT, Key, Nonce, ShardId, Term, TransferId, WalletId};
pub use op::{Acceptance, Batch, Commit, FileSettings, Op, Stretch};
pub use period::{Period, Span, SpanSearch};
pub use posting::{Account, Change, Destination, Posting};
pub use recovered::{Fit, Recovered};
pub use refund::Tally;
pub use reshard::{Fork, ReshardAttempt, ReshardStep};
pub use restraints::{Expiry, Restraint};
pub use run::{
    RUN_PAGE_ROWS, Repeat, RowTurn, RunEntry, RunFact, RunId, RunRecord, RunRow, RunSlot,
};
pub use shard_map::ShardMap;
pub use shelf::{Recalled, Shelf, ShelfStep, Topic};
pub use sums::Unsummed;
pub use terms::{TermSearch, TermStart};
pub use transfer::{Kind, Reason, Status, Tier, Transfer};
pub use version::{FIRST_VERSION, Stage, VERSION_18, VERSION_19, VERSION_20, Version, Versions};
pub use wallets::Wallet;
