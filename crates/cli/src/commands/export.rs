//! `tollgate export`: balances, history and escrow at one checkpoint, as CSV.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tempfile::TempDir;
use tollgate_backup::{Backup, Exported, create_empty};
use tollgate_local::Remote;

use crate::{
    exit::Exit,
    output::{Format, counted, note, time},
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
    let (backup, checkpoint) = match from {
        Some(from) => {
            let backup = Backup::open(&from)?;
            backup.verify().map(|checkpoint| (backup, checkpoint))?
        }
        None => Backup::take(&remote.connect().await?, scratch.path()).await?,
    };
    let flaw = tollgate_backup::flaw(&checkpoint.cuts).or_else(|| backup.manifest().flaw.clone());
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
    if let Some(flaw) = &flaw {
        note(format_args!("These files do not reconcile, because {flaw}."));
    }
    Ok(Exit::unless(flaw.is_none()))
}
