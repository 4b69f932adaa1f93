//! The sockets, disks and threads around one replica. It decides nothing about money or consensus.
//!
//! A shard sees about a thousand events a second, and shares its cores with seven others, so the
//! cost is in wake-ups and system calls. One thread therefore does all that lies between a packet
//! and its answer, and others take only what could keep it waiting:
//!
//! | thread     | does                                                                   |
//! |------------|------------------------------------------------------------------------|
//! | main       | sockets and TLS (`net`), the replica (`server`), a follower's syncs    |
//! | `log`      | a leader's syncs, so that a slow disk never delays an instant answer   |
//! | `snapshot` | saving the books                                                       |
//! | `dns`      | one lookup of a host's name                                            |

mod boot;
mod faults;
mod log_writer;
mod net;
mod saved_cluster;
mod server;
mod snapshot_writer;

use std::path::PathBuf;

use tollgate_wire::{Cluster, Node};

/// Which replica to run, and with what.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster file. It is merged with what the data folder has learnt.
    pub cluster: Cluster,
    /// Which of its replicas.
    pub node: Node,
    /// The data folder. An empty one is filled from the shard's other replicas.
    pub dir: PathBuf,
    /// The folder with `ca.pem` and this machine's certificate, if the cluster has TLS.
    pub secrets: Option<PathBuf>,
    /// The operator's consent to run without TLS and tokens.
    pub insecure: bool,
}

/// Why a replica stopped, if it was not for an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was sent SIGTERM or SIGINT, and handed over what it could.
    Drained,
    /// Its seat has gone to another replica, or to another address. It must not be started again.
    Moved,
}

/// Runs a replica on this thread until it stops. The process should end when this returns.
pub fn run(options: Options) -> anyhow::Result<Exit> {
    let _span = tracing::error_span!("replica", node = %options.node).entered();
    match boot::boot(&options)? {
        Some(server) => server.run(),
        None => Ok(Exit::Moved),
    }
}
