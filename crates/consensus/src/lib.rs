//! Raft for one shard, with safe rejoining after an old or lost disk. No I/O and no clock.
#![allow(dead_code)] // Until the state machine that reads these types lands.

mod record;
mod recovered;

pub use record::{Entry, Known, Position, Record, Seat, Standing, Write};
pub use recovered::{Disk, Recovered};
use serde::{Deserialize, Serialize};

/// What a replica is to its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Has not yet shown that it remembers all that its seat ever promised. Must not answer.
    Mute,
    /// Takes entries from a leader, and votes.
    Follower,
    /// Is asking for votes.
    Candidate,
    /// Takes proposals.
    Leader,
}
