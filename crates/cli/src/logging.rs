//! Logs, for the commands that keep running. They go to standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

/// Our own news, and only the warnings of libraries. `TOLLGATE_LOG=debug` says more.
///
/// The archive's engine calls it an error when a replica that stops cancels a compaction. A real
/// failure is returned to us, and logged with its replica.
const DEFAULT_FILTER: &str = "warn,tollgate=info,lsm_tree::compaction::worker=off";

#[derive(clap::Args)]
pub struct Logging {
    /// Log one JSON object a line
    #[arg(long)]
    pub json_logs: bool,
}

impl Logging {
    pub fn start(&self) {
        let filter =
            EnvFilter::try_from_env("TOLLGATE_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        // Complaining that a log is on a full disk would panic, since that goes to the same log.
        let logs = logs.log_internal_errors(false);
        if self.json_logs {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(io::stderr().is_terminal()).with_target(false).init();
        }
    }
}
