//! `tollgate backup`: the whole cluster at one checkpoint, in a folder.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tollgate_backup::Backup;
use tollgate_gateway::api::{AssetSums, Sum};
use tollgate_ledger::Totals;
use tollgate_local::Remote;

use crate::{
    exit::Exit,
    output::{Format, GREEN, RED, counted, equation, note, time},
};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write, new or empty
    dir: PathBuf,
    /// Leave out the history that this earlier backup has. The new one is then useless without it
    #[arg(long, value_name = "BACKUP", conflicts_with = "verify")]
    base: Option<PathBuf>,
    /// Take no backup: read the one in the folder back, and check it
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { dir, base, verify, format, remote }: Args) -> Result<Exit> {
    let (backup, checkpoint) = if verify {
        let backup = Backup::open(&dir)?;
        backup.verify().map(|checkpoint| (backup, checkpoint))?
    } else {
        let base = base.as_deref().map(Backup::open).transpose()?;
        Backup::take_after(&remote.connect_to_all_shards().await?, &dir, base).await?
    };
    let (manifest, (totals, torn)) = (backup.manifest(), Totals::without_torn(&checkpoint.cuts));
    if let Some(torn) = torn {
        note(format_args!("In this backup {torn}, and so would those that are restored from it."));
    } else if let Some(flaw) = &manifest.flaw {
        note(format_args!("In this backup {flaw}, so only --unbalanced restores it."));
    }
    let is_balanced = torn.is_none() && totals.is_balanced() && manifest.flaw.is_none();
    let (id, events) = (manifest.id(), manifest.shards.iter().map(|it| it.events).sum::<u64>());
    let verdict = match is_balanced {
        true => format!("{GREEN}balanced{GREEN:#}"),
        false => format!("{RED}NOT BALANCED{RED:#}"),
    };
    let folders = Vec::from_iter(backup.base_folders().map(|it| it.display().to_string()));
    let inherited = manifest.base.as_ref().map_or_else(String::new, |base| {
        let events = counted(base.inherited.iter().sum::<u64>(), "event");
        let folders = String::from_iter(folders.iter().map(|it| format!("\n  found in {it}")));
        format!("\nit needs backup {} for {events}{folders}", base.id)
    });
    let text = format!(
        "backup {id} in {}\ncheckpoint {} at {}: {}, {}{inherited}\n{verdict}: final {} + escrow {}, issued {}",
        dir.display(),
        manifest.checkpoint,
        time(Some(manifest.at_ms)),
        counted(backup.shard_count(), "shard"),
        counted(events, "event"),
        totals.balances,
        totals.escrow,
        totals.issued,
    );
    let text = totals.assets.iter().map(equation).fold(text, |text, line| text + "\n" + &line);
    let report = json!({
        "id": id,
        "checkpoint": manifest.checkpoint,
        "at_ms": manifest.at_ms,
        "events": events,
        "base": manifest.base.as_ref().map(|base| &base.id),
        "base_folders": folders,
        "issued": Sum(totals.issued),
        "final": Sum::from(totals.balances),
        "escrow": Sum::from(totals.escrow),
        "assets": AssetSums::all(&totals, None),
        "balanced": is_balanced,
    });
    format.report(&report, text);
    Ok(Exit::unless(is_balanced))
}
