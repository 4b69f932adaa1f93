//! `tollgate export`: balances, history and escrow at one checkpoint, or the history of a period, as CSV.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tollgate_backup::{Backup, ExportFolder, Exported, ExportedPeriod, export_period};
use tollgate_ledger::Period;
use tollgate_local::Remote;

use crate::{
    exit::Exit,
    output::{Format, counted, note, time},
    period::{PeriodArgs, note_if_incomplete},
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write, new or empty
    dir: PathBuf,
    /// Export this backup, and leave the cluster alone
    #[arg(long, value_name = "BACKUP")]
    from: Option<PathBuf>,
    #[command(flatten)]
    period: PeriodArgs,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { dir, from, period, format, remote }: Args) -> Result<Exit> {
    let period = period.period()?;
    let folder = ExportFolder::claim(&dir)?;
    let line = |name, rows: u64| format!("{}  {}", dir.join(name).display(), counted(rows, "row"));
    if period != Period::default() {
        let ExportedPeriod { rows, is_complete } = match from {
            Some(from) => Backup::open(&from)?.export_period(period, &dir)?,
            None => export_period(&remote.connect().await?, period, &dir).await?,
        };
        folder.finish()?;
        let report = json!({ "from_ms": period.from_ms, "to_ms": period.to_ms,
            "complete": is_complete, "rows": { "history": rows } });
        format.report(&report, line("history.csv", rows));
        note_if_incomplete(period, is_complete);
        return Ok(Exit::Done);
    }
    let mut cluster = None;
    let (backup, checkpoint) = match from {
        Some(from) => {
            let backup = Backup::open(&from)?;
            backup.verify().map(|checkpoint| (backup, checkpoint))?
        }
        None => Backup::take(cluster.insert(remote.connect().await?), &folder.scratch()).await?,
    };
    let flaw = tollgate_backup::flaw(&checkpoint.cuts).or_else(|| backup.manifest().flaw.clone());
    // Taking the backup may have shown that the shards have been doubled.
    let cluster = cluster.map(|it| it.into_current());
    let Exported { balances, history, escrow, holds, frozen, bounds } =
        backup.export_with(cluster.as_ref(), &dir).await?;
    folder.finish()?;
    let (checkpoint, at_ms) = (backup.manifest().checkpoint, backup.manifest().at_ms);
    let lines = [
        format!("checkpoint {checkpoint} at {}", time(Some(at_ms))),
        line("balances.csv", balances),
        line("history.csv", history),
        line("escrow.csv", escrow),
        line("holds.csv", holds),
        line("frozen.csv", frozen),
        line("bounds.csv", bounds),
    ];
    let rows = json!({ "balances": balances, "history": history, "escrow": escrow,
        "holds": holds, "frozen": frozen, "bounds": bounds });
    let report = json!({ "checkpoint": checkpoint, "at_ms": at_ms, "rows": rows });
    format.report(&report, lines.join("\n"));
    if let Some(flaw) = &flaw {
        note(format_args!("These files do not reconcile, because {flaw}."));
    }
    Ok(Exit::unless(flaw.is_none()))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    #[test]
    fn an_export_takes_no_folder_in_which_another_runs_or_has_finished() {
        let dir = TempDir::new().unwrap();
        let scratch = ExportFolder::claim(dir.path()).unwrap();
        assert!(ExportFolder::claim(dir.path()).is_err());

        std::fs::write(dir.path().join("balances.csv"), "").unwrap();
        scratch.finish().unwrap();
        assert!(ExportFolder::claim(dir.path()).is_err());
        assert_eq!(dir.path().read_dir().unwrap().count(), 1);
    }
}
