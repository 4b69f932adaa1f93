//! How much room a replica takes, and how much its server has for more.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The least that a copy leaves free on a disk. It holds a few segments of the log.
const RESERVE_BYTES_MIN: u64 = 24 << 20;
/// Beyond that, a server's reserve is this part of its data, and at most twice that part of its volume.
const DATA_PER_RESERVE: u64 = 32;

/// A replica's part of its server's disk and memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomStatus {
    /// Its server's volume.
    pub disk: DiskRoom,
    /// The [size of its books](tollgate_ledger::Books::size_in_wallets).
    pub size_in_wallets: u64,
    /// What its server's memory budget holds of all books together, if the server has a budget.
    pub wallets_max: Option<u64>,
    /// Set while it needs a copy of its shard, and has no room for that.
    pub lack: Option<Lack>,
    /// How many of its shard's events are forgotten, and so are no part of its history.
    #[serde(default)]
    pub forgotten: u64,
}

impl RoomStatus {
    /// A full server is over its budget for wallets by up to this part, and its like must be able to copy them.
    pub const OVERSHOOT: u64 = 32;
    /// A server that is full of wallets still lets holds have this part of its budget.
    pub const BUDGET_PER_HOLDS: u64 = 8;
}

/// A server's volume, as of about a second ago.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRoom {
    /// What is free on it.
    pub free_bytes: u64,
    /// What a new replica's copy must leave free, for the replicas that serve.
    pub reserve_bytes: u64,
    /// The size of this replica's snapshot and history, or 0 until that has been measured.
    pub own_bytes: u64,
    /// How much of that is in files which the halves of a shard can share. None if its server shares none with a copy.
    #[serde(default)]
    pub sealed_bytes: Option<u64>,
    /// How much of its own bytes is its snapshot.
    #[serde(default)]
    pub snapshot_bytes: u64,
}

impl DiskRoom {
    /// The reserve for replicas with so much data, which must be able to write their largest snapshot again.
    pub fn reserve(data_bytes: u64, snapshot_bytes: u64, volume_bytes: u64) -> u64 {
        let wanted = Self::reserve_added_by(data_bytes) + snapshot_bytes;
        RESERVE_BYTES_MIN + wanted.min(2 * Self::reserve_added_by(volume_bytes))
    }

    /// Counts a replica's snapshot at the size that its books have now, if they have outgrown the one on the disk.
    #[must_use]
    pub fn with_books(mut self, page_bytes: u64) -> Self {
        if self.own_bytes > 0 {
            self.own_bytes += page_bytes.saturating_sub(self.snapshot_bytes);
            self.snapshot_bytes = self.snapshot_bytes.max(page_bytes);
        }
        self
    }

    /// What the reserve lacks for writing a snapshot of this size again, beside the first.
    pub fn bytes_to_rewrite(self, snapshot_bytes: u64) -> u64 {
        snapshot_bytes.saturating_sub(self.reserve_bytes.saturating_sub(RESERVE_BYTES_MIN))
    }

    /// By how much so much more data raises a reserve.
    pub fn reserve_added_by(data_bytes: u64) -> u64 {
        data_bytes / DATA_PER_RESERVE
    }

    /// The part of the reserve that not even a repair may take, nor a copy that a shard is waiting for.
    pub fn last_reserve_bytes(self) -> u64 {
        RESERVE_BYTES_MIN + self.reserve_bytes.saturating_sub(RESERVE_BYTES_MIN) / 4
    }
}

/// What a server lacks for a copy, at the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lack {
    /// Free space on its volume.
    Disk {
        /// How much more it needs.
        bytes: u64,
    },
    /// Room in its memory budget.
    Memory {
        /// For how many more wallets.
        wallets: u64,
    },
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Disk { bytes } => {
                write!(f, "at least {} MiB more on its disk", bytes.div_ceil(1 << 20))
            }
            Self::Memory { wallets } => write!(f, "--memory for {wallets} more wallets"),
        }
    }
}
