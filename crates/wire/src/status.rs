//! What a replica says about itself, for people and for metrics.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Amount, ShardId};

use crate::{Cap, Leadership, Node, Seat, Settings, Trouble};

/// What part a replica plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Back from a restart, and not yet sure that it has all that it once had; or so far behind that
    /// it is copying history from a peer.
    Rejoining,
    /// Following, or waiting for a leader.
    Follower,
    /// Standing for election, or elected and not yet speaking.
    Candidate,
    /// Answering clients.
    Leader,
}

/// One replica, now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Which.
    pub node: Node,
    /// Its part.
    pub role: Role,
    /// Why it is not serving, if it is not.
    pub trouble: Option<Trouble>,
    /// The seats of its shard that it has not heard from lately.
    pub silent: Vec<Seat>,
    /// Whom it follows.
    pub leadership: Leadership,
    /// The index of its last log entry.
    pub last_index: u64,
    /// The index of the last entry that it has applied.
    pub applied_index: u64,
    /// The number of its last event.
    pub last_event: u64,
    /// The term that this event belongs to and its leader's nonce, or zeros if they are not known.
    pub last_event_leader: (tollgate_ledger::Term, tollgate_ledger::Nonce),
    /// For each doubling of its books: how many shards there were, and the last event that both halves have.
    #[serde(default)]
    pub forks: Vec<(u16, crate::Cursor)>,
    /// How many wallets were ever opened on its shard.
    pub wallets: u64,
    /// How many holds are active there.
    pub holds: u64,
    /// The last checkpoint that it has cut.
    pub checkpoint: u64,
    /// Whether most of its peers have other books than its own.
    pub diverged: bool,
    /// Whether its server keeps a mark outside the volume. If not, each restart counts as a reboot.
    pub keeps_mark: bool,
    /// Whether its volume has no room, whatever other trouble it has.
    #[serde(default)]
    pub is_disk_full: bool,
    /// The seats of its shard whose machines were declared lost, and have not returned.
    #[serde(default)]
    pub vacant: Vec<Seat>,
    /// What it takes of its server's disk and memory, and what those have left.
    #[serde(default)]
    pub room: Option<crate::RoomStatus>,
    /// False if it has rejoined, but a restart would undo that. It gets no mark until it has a commit
    /// of a leader that serves, and a disk that was doubted needs one more sync to say that it is not.
    pub is_reconciled: bool,
    /// What it goes by: its shard's rules and overrides, and otherwise the file that it started with.
    pub settings: Settings,
    /// The names of the settings that are overridden.
    pub overridden: Vec<String>,
    pub versions: crate::upgrade::VersionStatus,
    /// Where it is in a doubling of the shards, if one is under way.
    #[serde(default)]
    pub resharding: Option<crate::Resharding>,
    /// Whether it has the trouble [`PredatesDoubling`](Trouble::PredatesDoubling).
    #[serde(default)]
    pub predates_doubling: bool,
    /// What only a leader knows.
    pub leader: Option<LeaderStatus>,
    /// How far the object store lags, if it leads and has one.
    #[serde(default)]
    pub store: Option<crate::StoreStatus>,
    /// Why an earlier store that has some of its history cannot be read, if it leads.
    #[serde(default)]
    pub unread_history: Option<String>,
    /// Why it cannot read the end of its shard's log in the store, if `lost_after_ms` needs that.
    #[serde(default)]
    pub unread_log: Option<String>,
    /// Since it started.
    pub counters: Counters,
}

impl ReplicaStatus {
    /// Its [trouble](Self::trouble), or the cause behind it that version 19 could not read there.
    pub fn worst_trouble(&self) -> Option<Trouble> {
        let no_room = self.room.and_then(|it| it.lack).map(Trouble::NoRoom);
        let too_old = self.predates_doubling.then_some(Trouble::PredatesDoubling);
        no_room.or(too_old).or_else(|| self.trouble.clone())
    }

    /// Whether it has rejoined and earned its mark, so that its shard can count on it after a restart too.
    pub fn has_settled_in(&self) -> bool {
        self.role != Role::Rejoining && self.is_reconciled
    }
}

/// A shard's speculation and escrow, now.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    /// The shard's Unix time, which a minority of its clocks cannot move.
    pub wall_ms: u64,
    /// The value acknowledged as instant and not committed.
    pub exposure: Amount,
    /// The number of such transfers.
    pub exposure_count: u32,
    /// How many of them depend on pending value.
    pub dependent: u32,
    /// The value of the lots shown from other shards.
    pub incoming: Amount,
    /// The unspent part of all lots.
    pub pending: Amount,
    /// The value of the receipts not yet reported.
    pub escrow: u128,
    /// How many there are.
    pub escrow_count: u64,
    /// How many there are for the peer with the most.
    pub escrow_count_max: u64,
    /// The age of the oldest.
    pub escrow_age_ms: u64,
    /// How much longer a slow round takes than a quick one, or 0 if there are too few to tell.
    pub strain_us: u64,
    /// The peers without a live link.
    pub links_down: Vec<ShardId>,
    /// The peers whose leader is reached only through other replicas.
    pub links_relayed: Vec<ShardId>,
    /// The peers whose channel has halted because its ends disagree.
    pub halted: Vec<ShardId>,
    /// What the shard's joiner has last reported, if it has one.
    pub joiner: Option<CopyProgress>,
}

/// How far a replica has got with copying its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    /// How many events it lacks. They are copied first.
    pub events_left: u64,
    /// How much it has of the books.
    pub books_percent: u8,
}

/// What a replica has done since it started. Only leaders count transfers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// From arrival to acknowledgment, by the tier given, in the order of `Tier::ALL`.
    pub latency: [Latency; 3],
    /// Instant requests downgraded, in the order of [`Cap::ALL`].
    pub downgraded: [u64; Cap::ALL.len()],
    /// Transfers refused, for any reason but leadership or rights.
    pub refused: u64,
    /// Transfers rejected.
    pub rejected: u64,
    /// Transfers refunded.
    pub refunded: u64,
    /// Transfers that depended on pending value.
    pub dependent: u64,
    /// Transfers reverted on a ticket, their leader having been lost.
    pub reverted_roots: u64,
    /// Transfers reverted because pending value was withdrawn.
    pub reverted_dependents: u64,
    /// The value of all those reverted.
    pub reverted_value: u64,
    /// Lots withdrawn.
    pub lots_withdrawn: u64,
    /// Those of them that had waited too long.
    pub lots_expired: u64,
    /// The highest that [`LeaderStatus::exposure`] has been.
    pub exposure_peak: Amount,
    /// The highest that [`LeaderStatus::exposure_count`] has been.
    pub exposure_count_peak: u32,
    /// The highest that [`LeaderStatus::incoming`] has been.
    pub incoming_peak: Amount,
    /// Frames sent to other shards.
    pub link_frames: u64,
    /// Those of them that opened a link or carried withdrawals.
    pub withdrawal_frames: u64,
    /// Log entries proposed.
    pub rounds: u64,
    /// Terms in which it led.
    pub elections_won: u64,
    /// Times that it handed over because its machine was slow.
    pub flights: u64,
    /// When the first commit of its latest term as leader was applied, in Unix time.
    pub leading_since_ms: u64,
    /// The latest reverts that it has applied, as a follower too.
    pub reverts: crate::RevertRuns,
    /// Whether no event has come to it in a snapshot.
    #[serde(default)]
    pub has_applied_all: bool,
    /// Snapshots fetched from a peer.
    pub snapshots_fetched: u64,
    /// Rounds of the echo that confirmed a read index.
    pub echoed_read_indexes: u64,
    /// Rounds of the echo that answered a roll call.
    pub echoed_roll_calls: u64,
    /// Roll calls that it made to some shard directly.
    pub direct_roll_calls: u64,
    /// Committed ops that its books have refused, as a follower.
    #[serde(default)]
    pub skipped_ops: u64,
}

/// The upper bounds of [`Latency`]'s buckets. One more bucket has none.
pub const LATENCY_BOUNDS_US: [u64; 13] = [
    100, 250, 500, 1_000, 2_500, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 1_000_000,
    5_000_000,
];

/// A histogram of waits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    /// How many fell in each bucket.
    pub buckets: [u64; LATENCY_BOUNDS_US.len() + 1],
    /// Their sum.
    pub sum_us: u64,
}

impl Latency {
    /// Counts one wait.
    pub fn record(&mut self, wait_us: u64) {
        self.record_in(Self::bucket(wait_us), wait_us);
    }

    /// The bucket that counts this wait.
    pub fn bucket(wait_us: u64) -> usize {
        LATENCY_BOUNDS_US.partition_point(|&bound| bound < wait_us)
    }

    /// Counts a wait whose bucket is known.
    #[inline]
    pub fn record_in(&mut self, bucket: usize, wait_us: u64) {
        self.buckets[bucket] += 1;
        self.sum_us += wait_us;
    }

    /// How many were counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}
