//! Logs, for the commands that keep running.

use std::io::{self, IsTerminal};

use tracing_subscriber::{
    EnvFilter, Layer, fmt::writer::BoxMakeWriter, layer::SubscriberExt, util::SubscriberInitExt,
};

/// Our own news, and only the warnings of libraries. `TOLLGATE_LOG=debug` says more. Those of `h2`
/// are left out, because any caller can cause one with every frame that it sends.
const DEFAULT_FILTER: &str = "warn,h2=off,tollgate=info";

#[derive(clap::Args)]
pub struct Logging {
    /// Log one JSON object a line
    #[arg(long)]
    pub json_logs: bool,
}

impl Logging {
    /// Logs to standard error.
    pub fn start(&self) {
        self.start_with(BoxMakeWriter::new(io::stderr), io::stderr().is_terminal());
    }

    pub fn start_on_stdout(&self) {
        self.start_with(BoxMakeWriter::new(io::stdout), io::stdout().is_terminal());
    }

    fn start_with(&self, writer: BoxMakeWriter, is_terminal: bool) {
        let filter =
            EnvFilter::try_from_env("TOLLGATE_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
        // Complaining that a log is on a full disk would panic, since that goes to the same log.
        let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let lines = if self.json_logs {
            lines.json().flatten_event(true).boxed()
        } else {
            lines.with_ansi(is_terminal).with_target(false).boxed()
        };
        tracing_subscriber::registry().with(lines).with(filter).init();
    }
}
