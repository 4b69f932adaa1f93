//! The sockets, disks and threads around a set of replicas. It decides nothing about money or consensus.
//!
//! A server runs either all the replicas of its machine or one of them, and the code is the same. It
//! has one log, and a few event loops. Each loop owns some of the replicas, and has its own connections
//! with other servers and with clients. The cost of a transfer is mostly in packets, wake-ups and syncs,
//! so one loop does all that lies between a packet and its answer. A server with a single loop runs it on
//! the main thread. The other threads take only what could keep a loop waiting:
//!
//! | thread     | does                                                                      |
//! |------------|---------------------------------------------------------------------------|
//! | `loop-N`   | sockets and TLS (`net`), and the replicas' turns (`event_loop`)           |
//! | `log`      | the log's syncs, so that a slow disk never delays an instant answer       |
//! | `loader`   | reading a replica's folder, and saving a snapshot that a replica awaits   |
//! | `snapshot` | saving the other snapshots, at leisure                                    |
//! | `watch`    | noticing that the cluster file has changed                                |
//! | `orders`   | noticing what an operator has said of the disk                            |
//! | `disk ...` | watching the room on the volume, and measuring the replicas' folders      |
//! | `store`    | shipping the log to an object store, and `store-bases` the books          |
//! | `dns`      | one lookup of a host's name                                               |

mod boot;
mod cgroup;
mod disk_room;
mod donors;
mod doubling;
mod event_loop;
mod events;
mod kin;
mod lifecycle;
mod log_writer;
pub mod loops;
mod lost;
mod memory;
mod net;
mod orders;
mod overload;
mod pool;
mod saved_cluster;
mod socket_thread;

use std::path::PathBuf;

use tollgate_wire::{Cluster, ServerId};

pub use self::{
    memory::{MEMORY_BYTES_DEFAULT, MEMORY_BYTES_MIN, default_memory_bytes},
    orders::{Answer, GivenOrder, Order},
};

/// Which server to run, and with what.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster file. It is merged with what the data folder has learnt.
    pub cluster: Cluster,
    /// Where that file is, if later revisions of it are to be taken up. A machine that has no seats
    /// yet hears from no other server, and learns of its first seat only in this way.
    pub watch: Option<PathBuf>,
    /// Which of the cluster's replicas it runs.
    pub server: ServerId,
    /// The machine that a server of one replica runs on. Without it, that is the seat's present
    /// holder's. It is another for a joiner.
    pub machine: Option<String>,
    /// The data folder. Replicas that it lacks are filled from their peers.
    pub dir: PathBuf,
    /// The folder with `ca.pem` and this machine's certificate, if the cluster has TLS.
    pub secrets: Option<PathBuf>,
    /// The operator's consent to run without TLS and tokens.
    pub insecure: bool,
    /// The operator's consent to bring books of version 17 or 18 to version 19, which cannot be undone.
    /// It then talks to no server that could run at those versions.
    pub leaves_old_version: bool,
    /// What its replicas may use together. A server of one replica has fixed limits within that.
    pub memory_bytes: u64,
    /// How many event loops a shared server runs, if not as many as suit its machine.
    pub loops: Option<u8>,
    /// Whether a supervisor has started it, which would also start the replicas that a doubling adds.
    pub is_supervised: bool,
}

/// Why a server stopped, if it was not for an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It was sent SIGTERM or SIGINT, and handed over what it could.
    Drained,
    /// Its one seat, or its whole machine, is now elsewhere or out of the cluster. It must not be
    /// started again.
    Moved,
    /// The shards have been doubled, and it has saved the new cluster file, but some thread is stuck in the
    /// data folder. Run it again at once, in a new process.
    Doubled,
}

/// Runs a server until it stops. The process should end when this returns.
pub fn run(options: Options) -> anyhow::Result<Exit> {
    let mut process = boot::Process::new()?;
    if !doubling::await_copy(&options, || process.is_stopping()) {
        return Ok(Exit::Drained);
    }
    while let Some(loops) = boot::boot(&options, &mut process)? {
        let exit = loops::run(loops)?;
        tracing::info!(?exit, "stopped");
        if exit != Exit::Doubled {
            return Ok(exit);
        }
        let is_closed = doubling::await_closing(&options.dir);
        if process.is_stopping() {
            return Ok(Exit::Drained);
        } else if !is_closed {
            return Ok(exit);
        }
    }
    Ok(Exit::Moved)
}
