//! Logs, for the commands that keep running.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    fs::File,
    io::{self, IsTerminal},
    os::fd::AsFd,
    sync::{Mutex, PoisonError, mpsc},
    thread,
    time::Duration,
};

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{
    EnvFilter, Layer, fmt::writer::BoxMakeWriter, layer::SubscriberExt, util::SubscriberInitExt,
};

use crate::output::note;

/// Our own news, and only the warnings of libraries. `TOLLGATE_LOG=debug` says more.
const DEFAULT_FILTER: &str = "warn,tollgate=info";
/// How many lines wait for a reader that has stalled. Later ones are dropped.
const WAITING_LINES_MAX: usize = 16_384;

static WRITING_THREAD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(clap::Args)]
pub struct Logging {
    /// Log one JSON object a line
    #[arg(long)]
    pub json_logs: bool,
}

impl Logging {
    /// Logs to standard error.
    pub fn start(&self) {
        self.start_with(io::stderr());
    }

    pub fn start_on_stdout(&self) {
        self.start_with(io::stdout());
    }

    fn start_with(&self, stream: impl AsFd) {
        let Ok(output) = stream.as_fd().try_clone_to_owned().map(File::from) else { return };
        let (is_terminal, writer) = (output.is_terminal(), writer(output));
        let filter = filter(EnvFilter::try_from_env("TOLLGATE_LOG").ok());
        // Complaining that a log is on a full disk would panic, since that goes to the same log.
        let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let lines = if self.json_logs {
            lines.json().flatten_event(true).boxed()
        } else {
            lines.with_ansi(is_terminal).with_target(false).boxed()
        };
        tracing_subscriber::registry().with(lines).with(filter).init();
        std::panic::set_hook(Box::new(|panic| {
            let (thread, trace) = (thread::current(), Backtrace::capture());
            note(format_args!("thread '{}' {panic}", thread.name().unwrap_or_default()));
            if trace.status() == BacktraceStatus::Captured {
                note(trace);
            }
        }));
    }
}

/// The lines of `h2` are always left out, because any caller can cause one with every frame that it sends.
fn filter(chosen: Option<EnvFilter>) -> EnvFilter {
    let without_h2 = "h2=off".parse().expect("that is a directive");
    chosen.unwrap_or_else(|| DEFAULT_FILTER.into()).add_directive(without_h2)
}

/// A file is written at once, so that it has the last lines before a crash. All else has a reader,
/// for whom nothing may wait.
fn writer(output: File) -> BoxMakeWriter {
    if output.metadata().is_ok_and(|it| it.is_file()) {
        return BoxMakeWriter::new(output);
    }
    let (writer, thread) =
        NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES_MAX).finish(output);
    *WRITING_THREAD.lock().unwrap_or_else(PoisonError::into_inner) = Some(thread);
    BoxMakeWriter::new(writer)
}

/// Gives the lines that still wait about a second to be written.
pub fn finish() {
    let Some(guard) = WRITING_THREAD.lock().unwrap_or_else(PoisonError::into_inner).take() else {
        return;
    };
    // With a full queue the guard complains on standard output, which may be what has stalled.
    wait_briefly_for(move || drop(guard));
}

/// Whether this command keeps running, so that it must never wait long for its output.
pub fn has_started() -> bool {
    tracing::dispatcher::has_been_set()
}

/// Gives a write that may stall about a second.
pub fn wait_briefly_for(write: impl FnOnce() + Send + 'static) {
    let (done, wait) = mpsc::channel::<()>();
    let _thread = thread::Builder::new().spawn(move || {
        write();
        drop(done);
    });
    wait.recv_timeout(Duration::from_secs(1)).ok();
}

#[cfg(test)]
mod tests {
    use tracing::{Level, enabled};

    use super::*;

    #[test]
    fn more_detail_lets_no_caller_fill_the_log() {
        let _guard =
            tracing_subscriber::registry().with(filter(Some("debug".into()))).set_default();
        assert!(enabled!(target: "tollgate_gateway", Level::DEBUG));
        assert!(!enabled!(target: "h2::proto", Level::WARN));
    }
}
