//! `tollgate check`.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::Context;
use tollgate_wire::text;

use super::Checker;

/// The flags of `tollgate check`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// A history, as `tollgate bench --history` or `tollgate drill --history` writes it
    file: PathBuf,
    /// Report as JSON
    #[arg(long)]
    json: bool,
}

/// Checks a history's file, and gives whether it keeps the promises.
pub fn run(args: &Args) -> anyhow::Result<bool> {
    let path = args.file.display();
    let file = File::open(&args.file).with_context(|| format!("cannot open {path}"))?;
    let mut checker = Checker::default();
    for (line, number) in BufReader::new(file).split(b'\n').zip(1..) {
        let line = line.with_context(|| format!("cannot read {path}"))?;
        let line = text::decode(&line).with_context(|| format!("cannot read {path}"))?;
        if !line.trim().is_empty() {
            let record = serde_json::from_str(line);
            checker.add(record.with_context(|| format!("line {number} of {path} is no record"))?);
        }
    }
    let verdict = checker.finish();
    crate::print(args.json, &verdict)?;
    Ok(verdict.count == 0)
}
