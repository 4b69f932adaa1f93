//! How a command ends, in a form that a script can act on.

use std::{fmt, io, process::ExitCode};

use tollgate_client::{Effect, ErrorKind};
use tollgate_ledger::TransferId;
use tollgate_wire::Refusal;

use crate::output::{RED, note};

pub const HELP: &str = "\
Exit codes:
  0  done
  1  it could not be done, as when the token is refused
  2  the command line is wrong
  3  the answer is no: rejected, refunded, reverted, refused for a lasting reason, or a failed check
  4  the outcome is unknown: send it again under the same key, or look it up
  5  not now: nothing was done, for a reason that may pass, so send it again under the same key";

/// See [`HELP`]. Code 2 is the parser's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    Failed = 1,
    No = 3,
    Unknown = 4,
    NotNow = 5,
}

impl Exit {
    /// For a command that gives a verdict.
    pub fn unless(passed: bool) -> Self {
        if passed { Self::Done } else { Self::No }
    }
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// The context of a refusal that came before any look at the transfer. That may well have been made,
/// so the command must not exit as if the answer were no.
#[derive(Debug)]
pub struct NoVerdict(pub TransferId);

impl fmt::Display for NoVerdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this did nothing, and does not tell whether {} has been made", self.0)
    }
}

/// Why the answer is no, for a command that cannot go on.
#[derive(Debug)]
pub struct Declined(pub String);

impl fmt::Display for Declined {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Prints an error, on one line so that a supervisor can quote it, and classifies it.
pub fn report(error: &anyhow::Error) -> Exit {
    // The reader of a listing has seen enough, as `head` does.
    if error.is::<io::Error>() && error.chain().count() == 1 && is_broken_pipe(error) {
        return Exit::Done;
    }
    let cause = error.downcast_ref::<tollgate_client::Error>();
    let remedy = match cause.and_then(|cause| cause.refusal()) {
        Some(Refusal::Unauthenticated) => "; set TOLLGATE_TOKEN",
        _ => "",
    };
    // A refusal by itself reads as if nothing had been done.
    let doubt = match cause.map(|cause| (&cause.kind, cause.effect)) {
        Some((ErrorKind::Refused(_), Effect::Unknown)) => {
            "; the outcome is unknown, since an earlier try or another part may have been carried out"
        }
        _ => "",
    };
    note(format_args!("{RED}error:{RED:#} {error:#}{remedy}{doubt}"));
    if error.is::<Declined>() {
        return Exit::No;
    }
    let Some(cause) = cause else { return Exit::Failed };
    match (&cause.kind, cause.effect) {
        (_, Effect::Unknown) => Exit::Unknown,
        (_, Effect::None) if cause.is_about_token() => Exit::Failed,
        (ErrorKind::Refused(_), Effect::None) if cause.retry_after().is_some() => Exit::NotNow,
        (ErrorKind::Refused(_), Effect::None) if !error.is::<NoVerdict>() => Exit::No,
        (_, Effect::None) => Exit::Failed,
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|e| e.kind() == io::ErrorKind::BrokenPipe)
}
