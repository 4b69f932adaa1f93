//! What a replica may take of its server's resources in its next turn, and what it has taken.
//!
//! A replica knows nothing of its neighbours. Its host reads its [`Usage`] after each turn, and
//! gives it an [`Allowance`] before the next. An allowance only lowers the replica's own limits.

use serde::{Deserialize, Serialize};
use tollgate_ledger::Footprint;
use tollgate_shard::Room;

/// How much it matters that a replica copies a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// Its shard has a majority without it.
    Routine,
    /// Its shard has no leader, or has no majority with the history but for it.
    Needed,
    /// It is needed and its log is full, so its shard commits little or nothing until the copy ends.
    Stalled,
}

/// Whether a replica may fetch a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchTurn {
    /// It has no neighbours to take turns with.
    Always,
    /// It may, from a donor that it has found.
    Now,
    /// It may only look for a donor, and gives up a fetch that is under way.
    NotNow,
}

/// What a replica may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// The log that it may always hold in memory.
    pub log_share_bytes: usize,
    /// The log that it may hold while it cannot apply it.
    pub log_bytes: usize,
    /// What a leader divides among its classes of requests.
    pub request_bytes: usize,
    /// What its books may grow by.
    pub room: Room,
    /// Whether its server could hold all its books twice, as it may have to for a while when the shards double.
    pub may_double: bool,
    /// What its server's budget holds of all books together, or `usize::MAX` if there is no budget.
    pub wallets_max: usize,
    /// What the other replicas of its server have or are copying, if there are any. Its bytes are only those
    /// that their copies have yet to write.
    pub neighbours: Option<Footprint>,
    /// Whether it may freeze its books for a snapshot of its own.
    pub may_freeze: bool,
    /// Whether it may fetch a snapshot from a peer.
    pub fetch: FetchTurn,
    /// It sends no further peer a snapshot once it is sending this many.
    pub snapshot_transfers: usize,
    /// The same for those that are [needed](Urgency::Needed), which do not count the others.
    pub needed_snapshot_transfers: usize,
    /// And again for those whose shards have [stalled](Urgency::Stalled).
    pub stalled_snapshot_transfers: usize,
}

impl Allowance {
    /// That of a replica which has a server to itself.
    pub const UNLIMITED: Self = Self {
        log_share_bytes: usize::MAX,
        log_bytes: usize::MAX,
        request_bytes: usize::MAX,
        room: Room::WalletsAndHolds,
        may_double: true,
        wallets_max: usize::MAX,
        neighbours: None,
        may_freeze: true,
        fetch: FetchTurn::Always,
        snapshot_transfers: usize::MAX,
        needed_snapshot_transfers: usize::MAX,
        stalled_snapshot_transfers: usize::MAX,
    };
}

/// What a replica has, or is waiting for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The log that it holds in memory.
    pub log_bytes: usize,
    /// What its clients' requests and transfers hold.
    pub request_bytes: usize,
    /// The [size of its books](tollgate_ledger::Books::size_in_wallets).
    pub size_in_wallets: usize,
    /// How much of that is wallets.
    pub wallets: usize,
    /// What its server is to keep free for the books that it is copying.
    pub incoming: Footprint,
    /// Whether its books are frozen for a snapshot.
    pub is_frozen: bool,
    /// Set while it is fetching a snapshot, or has found a donor and waits to be allowed to.
    pub fetch: Option<Urgency>,
    /// How many peers it is sending a snapshot.
    pub snapshot_transfers: usize,
    /// How many of those are needed.
    pub needed_snapshot_transfers: usize,
    /// How many of those are for a shard that has stalled.
    pub stalled_snapshot_transfers: usize,
}
