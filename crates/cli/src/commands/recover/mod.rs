//! `tollgate recover`: brings back the outcomes that a restored backup lacks.
//!
//! All files are read into `events` and made into a `plan` before anything is sent, so malformed input changes
//! nothing. The `driver` keeps no record of its progress: each shard says which outcomes it has already.

mod driver;
mod events;
mod old_export;
mod origin;
mod plan;
mod runs;
mod store;
mod stream;

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tollgate_client::{Client, Forks};
use tollgate_ledger::{Books, VERSION_19};
use tollgate_local::Remote;
use tollgate_wire::{Reply, Request};

use self::{
    driver::{Driver, Report},
    events::Events,
    plan::Plan,
};
use crate::{
    exit::{Declined, Exit},
    output::{Format, counted, note, warn},
    store_flags::SourceFlags,
};

/// How many refusals, doubts and gaps are shown without `--json`.
const SHOWN_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The lost cluster's events: an export's folder, a store's URL, or a saved stream, as from
    /// `tollgate watch --json`
    #[arg(required = true)]
    events: Vec<PathBuf>,
    /// Go on although the files are filtered or have gaps, or a store lacks the end of a payment: what they
    /// lack is lost, or already recovered
    #[arg(long)]
    past_gaps: bool,
    /// Take the likeliest reading where an earlier release's export has two
    #[arg(long)]
    guess: bool,
    #[command(flatten)]
    source: SourceFlags,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { events, past_gaps, guess, source, format, remote }: Args) -> Result<Exit> {
    let client = remote.connect().await?;
    let (url, files) = store::split_off(events)?;
    let forks = try_join_all((0..client.shard_count()).map(|shard| client.forks(shard))).await?;
    let doubled_after = forks.iter().map(Forks::last_before_doubling).collect();
    let mut events = Events::read(&files, client.shard_map(), doubled_after)?;
    if let Some(path) = events.filtered.as_ref().filter(|_| !past_gaps) {
        bail!(Declined(format!(
            "nothing was recovered, because {} has only some wallets, shards or types of event, and a \
             payroll whose run it lacks could be paid again. Give an export or an unfiltered stream, or \
             pass --past-gaps if you have none",
            path.display()
        )));
    }
    if is_restored_from_older_release(&client).await? {
        Plan::new(&events, &vec![0; client.shard_count().into()])?;
        note(
            "The backup is from an earlier release, so the upgrade of this cluster is finalized first.",
        );
        super::upgrade::require_newest(&client, &remote.options()?).await?;
    }
    let mut driver = Driver::begin(&client).await?;
    driver.refuses_endless = url.is_some() && !past_gaps;
    let edge = match url {
        Some(url) => {
            let through = Vec::from_iter(driver.restored_through());
            store::read(&client, (url, source), &through, &mut events).await?
        }
        None => store::Edge::default(),
    };
    let restored = (0..).zip(driver.restored_through());
    let shared = restored.map(|(shard, it)| origin::shared_through(&client, &events, shard, it));
    let shared = try_join_all(shared).await?;
    let guesses = events.guesses(&shared);
    for (id, why) in guesses.iter().take(SHOWN_MAX) {
        warn(format_args!("the export does not say of {id} {why}"));
    }
    ensure!(
        guess || guesses.is_empty(),
        Declined(format!(
            "nothing was recovered, because the export leaves {} open. Give a saved stream too, or pass \
             --guess",
            counted(guesses.len() as u64, "transfer"),
        ))
    );
    let gaps = events.gaps(&shared);
    driver.whole = events.whole_shards(&shared);
    driver.awaiting_events =
        gaps.iter().filter(|_| !past_gaps).map(|it| it.0 % client.shard_count()).collect();
    edge.remove_from(&mut events);
    driver.closed_in_edge.extend(edge.closed);
    let mut plan = Plan::new(&events, &shared)?;
    // A payment that came back shows that its payee was closed by then, which may be after a chosen moment.
    let origin = tollgate_backup::StoreMoment::of(&client.cluster());
    if files.is_empty() && origin.is_some_and(|it| it.is_chosen) {
        plan.closings.clear();
    }
    let runs = runs::gather(&events, &shared);
    drop(events);
    plan.look_up_refunded(&client).await?;
    let mut refused_runs = runs::send(&client, runs).await?;
    let paid = runs::paid_rows(&client, &plan, edge.unrecorded).await?;
    refused_runs
        .extend(runs::complete(&client, paid, &refused_runs, &driver.awaiting_events).await?);
    let Report { recovered, present, mut refused, in_doubt, in_doubt_count } =
        driver.run(plan).await?;
    refused.extend(refused_runs);

    for (shard, first, last) in gaps.iter().take(SHOWN_MAX) {
        warn(format_args!("the files lack events {first} to {last} of shard {shard}"));
    }
    let mut lines = Vec::from_iter(
        refused.iter().take(SHOWN_MAX).map(|(name, why)| format!("refused   {name}: {why}")),
    );
    lines.extend(
        in_doubt.iter().take(SHOWN_MAX).map(|id| format!("in doubt  {id}: no event tells its end")),
    );
    lines.push(format!(
        "{} recovered, {present} already there, {} refused, {in_doubt_count} in doubt",
        counted(recovered, "outcome"),
        refused.len(),
    ));
    if refused.is_empty() {
        lines.push("If you have no more events, run `tollgate set --reset recovering`.".into());
    }
    let report = json!({
        "recovered": recovered,
        "present": present,
        "refused": Vec::from_iter(refused.iter().map(|(id, why)| json!({"id": id, "reason": why}))),
        "in_doubt": in_doubt,
        "in_doubt_count": in_doubt_count,
        "guessed": Vec::from_iter(guesses.iter().map(|(id, why)| json!({"id": id, "unknown": why}))),
        "gaps": Vec::from_iter(gaps.iter().map(|it| json!({"shard": it.0, "first": it.1, "last": it.2}))),
    });
    format.report(&report, lines.join("\n"));
    Ok(Exit::unless(refused.is_empty()))
}

/// Whether a shard is recovering, and lacks the version that takes outcomes.
async fn is_restored_from_older_release(client: &Client) -> Result<bool> {
    let mut is_older = false;
    for reply in client.ask_all(Request::Status).await {
        is_older |= matches!(reply?, Reply::Status(it) if it.versions.stage.active < VERSION_19
            && it.overridden.iter().any(|name| name == Books::RECOVERING));
    }
    Ok(is_older)
}
