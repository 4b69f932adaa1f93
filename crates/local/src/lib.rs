//! One machine's processes: where replicas go, keeping them running, and dev clusters.
//!
//! Every server and gateway is the `tollgate` binary in a process of its own. This crate starts
//! them and sends them signals; whatever else it learns of them, it learns as a client does.
//!
//! A [`Supervisor`] runs one machine's share of a cluster, which is `tollgate up`. A [`LocalCluster`] is
//! a supervisor whose share is everything, and which takes faults, which is `tollgate dev`.

pub mod birth;
mod control;
mod dev;
pub mod doubling;
mod fault;
mod folder;
mod layout;
mod leftovers;
mod new_address;
mod newcomers;
mod outage;
mod own_copy;
pub mod placement;
mod ports;
mod process;
mod remote;
mod reshape;
mod spare;
mod spawner;
mod supervisor;
mod survey;

pub use dev::{Config, LocalCluster};
pub use fault::{Action, FaultRequest};
pub use folder::{Folder, read_cluster, write_cluster};
pub use layout::{Layout, dev_machines};
pub use process::{Process, State};
pub use remote::Remote;
pub use reshape::{Pace, Reshaper};
pub use spawner::{die_with_supervisor, is_supervised, raise_open_files_limit};
pub use supervisor::{Launch, Supervisor};
pub use survey::{latest_cluster, machine_at_its_reserve};
