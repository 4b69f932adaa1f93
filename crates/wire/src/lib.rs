//! What clients and replicas say to each other, how it is framed, and the cluster file.
//!
//! What replicas say among themselves is defined where it is understood, in the replica crate.

mod bounds;
mod buffer;
mod by_name;
pub mod clock;
mod cluster;
pub mod cores;
pub mod descriptors;
pub mod durable;
pub mod frame;
mod freeze;
mod group;
mod handling;
mod hint;
mod homes;
pub mod loss;
mod needs;
mod outage;
pub mod queueing;
mod reach;
mod recovery;
mod reply;
mod request;
mod reshard;
mod reverts;
mod room;
mod run;
mod settings;
pub mod spare;
mod statement;
mod status;
mod store;
pub mod tcp;
pub mod text;
mod ticket;
pub mod tls;
mod token;
mod trial;
mod trouble;
pub mod trunk;
pub mod upgrade;

pub use bounds::BoundsChange;
pub use buffer::Buffer;
pub use cluster::{
    ASIDE, BadCluster, Cluster, Introduction, Joining, LOST_EVENTS, LogEnd, LoopId, Machine, Node,
    Placement, ProcessId, REPLACED_MARK, Recognition, Seat, ServerId, ServerInfo, Shard,
};
pub use freeze::Freeze;
pub use group::Member;
pub use handling::Handling;
pub use hint::Hint;
pub use homes::Homes;
pub use needs::{Budget, Gate, Needs};
pub use outage::{Outage, Presence};
pub use reach::{Reach, limits_flaw};
pub use recovery::{RECOVERY_WORK_MAX, Recovery};
pub use reply::{
    Answer, Balance, Feed, FeedItem, InstantDebit, Leadership, Lot, PendingCut, REPLY_LOTS_MAX,
    RETRY_AFTER, Refusal, Reply, Response,
};
pub use request::{AFTER_MAX, BATCH_MAX, Call, Cursor, Fault, Move, Request, after_flaw};
pub use reshard::{ReshardOrder, Resharding};
pub use reverts::RevertRuns;
pub use room::{DiskRoom, Lack, RoomStatus};
pub use run::{RunAction, RunRequest};
pub use settings::Settings;
pub use statement::{Order, Statement, StatementLine, StatementQuery};
pub use status::{
    CopyProgress, Counters, LATENCY_BOUNDS_US, Latency, LeaderStatus, ReplicaStatus, Role,
};
pub use store::{StoreStatus, StoreTarget};
pub use ticket::{BadTicket, Recipient, Seal, Ticket};
pub use token::Token;
pub use tollgate_speculation::{Cap, Caps, Notice, Weights};
pub use trial::Trial;
pub use trouble::{DiskEvidence, Trouble};
