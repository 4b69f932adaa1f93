//! A whole cluster on one thread, from a seed.
//!
//! The replicas, their hosts, their logs and snapshots, and the clients' routers are the real ones, and all that
//! they say passes through its real encoding. Only time, the network and the disks are made up, and
//! all their chance comes from one number. So whatever goes wrong goes wrong again on demand.
//!
//! | module | its one idea |
//! |---|---|
//! | `world` | servers, network and clients, and the trouble that each can be put in |
//! | `oracle` | the simulator's own view of what is true, and every check against it |
//! | `plan` | what a seed stands for: shape, settings, workload and faults |
//! | `workload` | what clients ask, and the history of it for the black-box checker |
//! | `nemesis` | which fault strikes when, within what the design promises to survive |
//! | `liveness` | progress while the faults outside a majority go on |
//! | `run` | one seed: trouble, then the liveness check, then healing, then the verdicts |
//! | `paths` | the rare paths, so that a batch can show that it reached them |
//! | `story` | scenarios in a few words, on the same world and under the same oracle |
//! | `fuzz` | frames that nobody honest would send |

mod agenda;
mod dice;
mod fuzz;
mod liveness;
mod nemesis;
mod oracle;
mod paths;
mod plan;
mod run;
mod story;
mod workload;
mod world;

pub use oracle::Violation;
pub use paths::Paths;
pub use run::{Batch, Mode, SeedResult, run};
pub use story::tell;
pub use world::Layout;
