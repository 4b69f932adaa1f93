//! Tollgate seen from outside: the load generator, the history checker and the drills.
//!
//! Everything here knows a cluster only as its clients do. [`bench`](mod@bench) offers a load and
//! times it, [`history`] is the record of what was sent and heard, and [`check`] holds such a
//! record against the promises. [`drill`] puts them together with faults. [`echo`] times the
//! network alone.

pub mod bench;
pub mod check;
pub mod drill;
pub mod echo;
pub mod history;
mod load;

use std::{
    fmt::Display,
    io::{self, Write},
};

/// Prints a report, for programs or for people. Its verdict stands whether or not anybody reads it.
fn print(json: bool, report: &(impl serde::Serialize + Display)) -> anyhow::Result<()> {
    let text = if json { serde_json::to_string(report)? } else { report.to_string() };
    if let Err(error) = writeln!(io::stdout(), "{text}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        let _ = writeln!(io::stderr(), "cannot print this result ({error}):\n{text}");
    }
    Ok(())
}
