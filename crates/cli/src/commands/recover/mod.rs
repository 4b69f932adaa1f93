//! `tollgate recover`: brings back the outcomes that a restored backup lacks.
//!
//! This reads the files and the store, and talks to the cluster. [`tollgate_recovery`] decides what is applied, and in
//! which order. All input is read before anything is sent, so malformed input changes nothing.

mod events;
mod old_export;
mod origin;
mod runs;
mod shards;
mod spool;
mod store;
mod stream;
mod summary;
mod unconfirmed;

use std::{collections::BTreeMap, mem::take, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tollgate_backup::{Later, StoreMoment};
use tollgate_client::Forks;
use tollgate_local::{Remote, machine_at_its_reserve};
use tollgate_recovery::{Input, Mode, Plan};

use self::{
    events::Events,
    runs::{PaidRows, Trusted},
    shards::Restored,
    summary::{SHOWN_MAX, Summary},
};
use crate::{
    exit::{Declined, Exit},
    output::{Format, counted, warn},
    store_flags::SourceFlags,
};

#[derive(clap::Args)]
pub struct Args {
    /// The lost cluster's events: an export's folder, a store's URL, or a saved stream, as from
    /// `tollgate watch --json`
    #[arg(required = true)]
    events: Vec<PathBuf>,
    /// Make this the last run, with all the events that there are: it also applies what follows a gap, and puts a
    /// payer whose funding is lost into debt. No other events are taken afterwards
    #[arg(long)]
    past_gaps: bool,
    /// Take the likeliest reading where an earlier release's export has two
    #[arg(long)]
    guess: bool,
    /// Believe that this hold from before version 20 belongs to the payroll run that its reference names. For a
    /// hold that is lost, give the run's name too, and its owner if it has one
    #[arg(long, value_name = "ID[=NAME[@OWNER]]")]
    trust_hold: Vec<Trusted>,
    #[command(flatten)]
    source: SourceFlags,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(
    Args { events, past_gaps, guess, trust_hold, source, format, remote }: Args,
) -> Result<Exit> {
    let client = remote.connect_to_all_shards().await?;
    let mode = if past_gaps { Mode::PastGaps } else { Mode::Ordinary };
    let (url, files) = store::split_off(events)?;
    let forks = try_join_all((0..client.shard_count()).map(|shard| client.forks(shard))).await?;
    let doubled_after = forks.iter().map(Forks::last_before_doubling).collect();
    let events = Events::read(&files, client.shard_map(), doubled_after)?;
    if let Some(path) = events.filtered.as_ref().filter(|_| !past_gaps) {
        bail!(Declined(format!(
            "nothing was recovered, because {} has only some wallets, shards or types of event, and a \
             payroll whose run it lacks could be paid again. Give an export or an unfiltered stream, or \
             pass --past-gaps if you have none",
            path.display()
        )));
    }
    let mut restored = Restored::new(&client);
    let through = restored.through().await?;
    let (mut events, Later { escrow_steps, end_ms, has_stood_still, held, unrecorded, versions }) =
        match url {
            Some(url) => store::read(&client, (url, source), through.clone(), events).await?,
            None => (events, Later::default()),
        };
    let shared = origin::shared(&client, &events, &through).await?;
    let guesses = events.guesses(&shared)?;
    check_guesses(&guesses, guess)?;

    let input = Input {
        shared,
        escrow_steps,
        wallets: take(&mut events.wallets),
        versions: [versions, take(&mut events.versions)].concat(),
        are_numbered: events.are_numbered,
        are_filtered: events.filtered.is_some(),
        recent_after_ms: end_ms
            .map_or(u64::MAX, |it| it.saturating_sub(store::RECENT_MS).max(events.newest_ms)),
        events: &events,
    };
    let mut plan = Plan::new(input).context("nothing was recovered")?;
    restored.finalize_upgrade(&remote).await?;
    restored.look_up_refunded(&mut plan).await?;
    ensure!(
        tollgate_recovery::admit(&mut restored, &plan, mode).await?,
        Declined(
            "nothing was recovered, because a run with --past-gaps has had other events, and has gone past \
             what those lack. Give the same events again, or restore again and give all events to one run"
                .into()
        )
    );

    let records = plan.runs();
    restored.paid_rows = PaidRows::new(unrecorded, &records);
    let mut refused_runs = runs::send(&client, records).await?;
    let mut report = tokio::select! {
        report = tollgate_recovery::recover(&mut restored, &plan, mode) => report?,
        name = machine_at_its_reserve(&client) => bail!(
            "the recovery has stopped, because the disk of machine {name} is down to its reserve. Make room \
             there, and run this again to carry on"
        ),
    };
    if has_stood_still && !past_gaps {
        report.count_as_old();
    }
    // A revision that is made up would take the place of the true one, so it waits until no more events can come.
    let is_chosen =
        files.is_empty() && StoreMoment::of(&client.cluster()).is_some_and(|it| it.is_chosen);
    let (runs, refused) =
        restored.paid_rows.complete(&client, &trust_hold, past_gaps || is_chosen).await?;
    refused_runs.extend(refused);
    report.refused.extend(refused_runs);
    let unconfirmed = unconfirmed::list(&client, held).await;
    Ok(Summary { mode, report, unconfirmed, gaps: plan.gaps(), guesses, runs }.print(format))
}

/// Names what an earlier release's export leaves open, and fails unless that may be guessed.
fn check_guesses(guesses: &BTreeMap<String, String>, may_guess: bool) -> Result<()> {
    for (id, why) in guesses.iter().take(SHOWN_MAX) {
        warn(format_args!("the export does not say of {id} {why}"));
    }
    ensure!(
        may_guess || guesses.is_empty(),
        Declined(format!(
            "nothing was recovered, because the export leaves {} open. Give a saved stream too, or pass \
             --guess",
            counted(guesses.len() as u64, "transfer"),
        ))
    );
    Ok(())
}
