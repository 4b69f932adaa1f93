//! Logs, for the commands that keep running. They go to standard error.

use std::{
    fmt,
    io::{self, IsTerminal},
};

use tollgate_storage::JOB_CANCELLED;
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{
    EnvFilter, Layer,
    fmt::MakeWriter,
    layer::{Context, SubscriberExt},
    util::SubscriberInitExt,
};

/// Our own news, and only the warnings of libraries. `TOLLGATE_LOG=debug` says more.
const DEFAULT_FILTER: &str = "warn,tollgate=info";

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
        self.subscriber(filter, io::stderr).init();
    }

    fn subscriber(
        &self,
        filter: EnvFilter,
        writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    ) -> impl Subscriber + Send + Sync + 'static {
        // Complaining that a log is on a full disk would panic, since that goes to the same log.
        let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let lines = if self.json_logs {
            lines.json().flatten_event(true).boxed()
        } else {
            lines.with_ansi(io::stderr().is_terminal()).with_target(false).boxed()
        };
        tracing_subscriber::registry().with(lines).with(HideCancelledCompactions).with(filter)
    }
}

/// The archive's engine logs an error when a replica that stops cancels a compaction. Its real
/// failures have the same module and level, so only the message tells them apart.
struct HideCancelledCompactions;

impl<S: Subscriber> Layer<S> for HideCancelledCompactions {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let mut is_cancellation = false;
        if *event.metadata().level() == Level::ERROR {
            event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
                if field.name() == "message" {
                    let message = format!("{value:?}");
                    is_cancellation =
                        message.starts_with("Compaction failed") && message.contains(JOB_CANCELLED);
                }
            });
        }
        !is_cancellation
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancelled_compaction_is_hidden_and_the_engines_other_complaints_are_not() {
        const WORKER: &str = "lsm_tree::compaction::worker";

        for json_logs in [false, true] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let subscriber =
                Logging { json_logs }.subscriber(DEFAULT_FILTER.into(), file.reopen().unwrap());
            let _installed = subscriber.set_default();

            // The engine logs through the `log` crate, in these words.
            log::error!(target: WORKER, "Compaction failed: {:?}", io::Error::other(JOB_CANCELLED));
            log::error!(target: WORKER, "Compaction failed: {:?}", io::Error::other("no space"));
            log::warn!(target: WORKER, "Compaction task tried to compact tables that do not exist");
            log::info!(target: WORKER, "Compaction is done");

            let logged = std::fs::read_to_string(file.path()).unwrap();
            let lines: Vec<_> = logged.lines().collect();
            assert_eq!(lines.len(), 2, "{logged}");
            assert!(lines[0].contains("no space") && lines[1].contains("do not exist"), "{logged}");
        }
    }
}
