//! `tollgate export`: balances, history and escrow at one checkpoint, as CSV.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tempfile::TempDir;
use tollgate_backup::{Backup, Exported, create_empty};
use tollgate_local::Remote;

use crate::{
    exit::Exit,
    output::{Format, counted, time},
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write, new or empty
    dir: PathBuf,
    /// Export this backup, and leave the cluster alone
    #[arg(long, value_name = "BACKUP")]
    from: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { dir, from, format, remote }: Args) -> Result<Exit> {
    create_empty(&dir)?;
    // Beside the output, since the usual place for temporary files may be small, or in memory.
    let scratch = TempDir::with_prefix_in("backup-", &dir)?;
    let backup = match from {
        Some(from) => Backup::open(&from)?,
        None => Backup::take(&remote.connect().await?, scratch.path()).await?.0,
    };
    let Exported { balances, history, escrow } = backup.export(&dir)?;
    let (checkpoint, at_ms) = (backup.manifest().checkpoint, backup.manifest().at_ms);
    let line = |name, rows| format!("{}  {}", dir.join(name).display(), counted(rows, "row"));
    let lines = [
        format!("checkpoint {checkpoint} at {}", time(Some(at_ms))),
        line("balances.csv", balances),
        line("history.csv", history),
        line("escrow.csv", escrow),
    ];
    let rows = json!({ "balances": balances, "history": history, "escrow": escrow });
    let report = json!({ "checkpoint": checkpoint, "at_ms": at_ms, "rows": rows });
    format.report(&report, lines.join("\n"));
    Ok(Exit::Done)
}
