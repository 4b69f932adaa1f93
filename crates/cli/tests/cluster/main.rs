//! Tollgate from outside: real processes, sockets and disks, driven by the client and the commands.
//!
//! It is one test binary so that it links once, and so that its tests can take turns with the
//! cores. They assert what happens and never how fast: every wait is for a condition.

mod abuse;
mod backup;
mod backup_chains;
mod backup_escrow;
mod bad_input;
mod bench;
mod caps;
mod cascade;
mod commands;
mod disks;
mod drills;
mod failover;
mod families;
mod halted;
mod harness;
mod http;
mod loops;
mod machines;
mod marks;
mod overload;
mod payroll;
mod readme;
mod reruns;
mod rollback;
mod saved_files;
mod security;
mod shared;
mod slow_link;
mod spare;
mod store;
mod supervision;
mod suspend;
mod synced_names;
mod tiers;
mod trunk;
mod users_text;
mod versions;
