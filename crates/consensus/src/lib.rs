//! Raft for one shard, with safe rejoining after an old or lost disk.
//!
//! [`Consensus`] is a pure state machine over opaque entries: messages, syncs and the time go in
//! through `handle_*`, and [`Consensus::poll`] returns the work to do. It has no I/O and no clock,
//! and its only randomness comes from its incarnation, so a simulator replays it exactly.
//!
//! The rules of Raft, on votes, matching entries and commits, are in `node` and `progress`.
//! The other modules decide *when* things happen and *who may take part*:
//!
//! | module | its one idea |
//! |---|---|
//! | `consensus::recovery` | every start is recovering until it has shown that it forgot nothing that matters |
//! | `roster` | which disk and process hold each seat, and how far each seat is known to have got |
//! | `lineage` | who led each stretch of the log, so that two histories never pass for one |
//! | `election` | when to stand, so that failover is quick and votes rarely split |
//! | `consensus::view` | a third party can tell that a leader has no successor |
//! | `log_fetch` | a log whose holder cannot win is copied by those who can |
//! | `backfill` | a leader whose log begins at a fetched snapshot gets the part before from a peer |
//! | `leadership`, `follower` | what a leader sends to whom, in as few packets as it can |
//! | `loss` | a leader whose messages often go missing is replaced, though it is never long silent |
//! | `consensus::log_only` | a replica that is far behind counts toward commits before it has a snapshot |
//! | `evicted` | a long log that cannot be trimmed leaves memory, and is read back from the disk |
//! | `writer`, `outbox` | no promise leaves before it is on disk |
//!
//! Left out on purpose: configuration changes (seats are fixed, and a replica moves by taking over
//! its seat under a higher generation), leases on reads, and the bytes of snapshots.

mod backfill;
mod config;
mod consensus;
mod election;
mod entry;
mod evicted;
mod follower;
mod leadership;
mod lineage;
mod log;
mod log_fetch;
mod loss;
mod message;
mod node;
mod outbox;
mod progress;
mod record;
mod recovered;
mod roster;
mod sync_delay;
mod writer;

pub use config::{Config, Limits};
pub use consensus::{
    Applying, Bequeathed, Consensus, Evidence, Objection, Output, PeerSummary, Recovering, Role,
    Shipped, View, WaitingFor,
};
pub use entry::{Entry, MAX_SEATS, Position, Read, Seat};
pub use leadership::UnconfirmedRead;
pub use message::Message;
pub use record::{Answer, Holder, Record, Standing, Write};
pub use recovered::{Disk, Recovered};
pub use sync_delay::sync_delay;
