//! `tollgate reshard`: doubles the shards of a running cluster.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_local::{
    Remote,
    doubling::{self, Doubling, Obstacle},
};
use tollgate_wire::Cluster;

use crate::{
    exit::{Declined, Exit},
    output::{Format, counted, note},
};

/// How long the checks are repeated. The servers may be restarting for the order of an earlier run.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// How many shards to end with. It doubles as often as that takes, and not at all if it has that many
    /// [default: twice as many as the cluster was founded with]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    shards: Option<u16>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(Args { shards, format, remote }: Args) -> Result<Exit> {
    let client = remote.connect().await?;
    let before = doubling::refresh(&client).await;
    // The default does not depend on an earlier run, so running it again cannot double twice.
    let goal = shards.unwrap_or(before.max(2 * client.cluster().founding_shards()));
    ensure!(
        usize::from(goal) <= Cluster::SHARDS_MAX,
        "a cluster has at most {} shards",
        Cluster::SHARDS_MAX
    );
    ensure!(
        goal.is_multiple_of(before) && (goal / before).is_power_of_two(),
        "{} can only be doubled, so --shards must be {before}, {}, {} and so on",
        counted(before, "shard"),
        2 * before,
        4 * before,
    );
    let mut give_up_at = Instant::now() + PATIENCE;
    loop {
        let count = doubling::refresh(&client).await;
        let is_under_way = doubling::is_under_way(&client).await;
        if count > before || count >= goal || is_under_way {
            await_shards(&client, count).await?;
        }
        if client.current().shard_count() >= goal {
            break;
        }
        match Doubling::prepare(&client, count, goal).await? {
            Ok(doubling) => {
                note(format_args!(
                    "Doubling {}. Payments wait for a moment.",
                    counted(count, "shard")
                ));
                if let Err(Obstacle(why)) = doubling.order().await? {
                    bail!(Declined(format!(
                        "the cluster still has {}: {why}",
                        counted(count, "shard")
                    )));
                }
                await_shards(&client, 2 * count).await?;
                give_up_at = Instant::now() + PATIENCE;
            }
            Err(_) if Instant::now() < give_up_at => sleep(PATIENCE / 10).await,
            Err(Obstacle(why)) => {
                bail!(Declined(format!("this cannot double the shards now: {why}")))
            }
        }
    }
    let after = client.current().shard_count();
    let text = match after > before {
        true => format!(
            "The cluster has {after} shards. Take a full backup now, since no earlier one can be a \
             --base.\n`tollgate expand` spreads them over more machines."
        ),
        false => format!(
            "The cluster has {} already. To double them, pass --shards {}.",
            counted(after, "shard"),
            2 * after
        ),
    };
    format.report(&json!({"shards_before": before, "shards": after}), text);
    Ok(Exit::Done)
}

async fn await_shards(client: &Client, shards: u16) -> Result<()> {
    let style = ProgressStyle::with_template("{wide_bar} {pos} of {len} shards serve");
    let bar = ProgressBar::new(shards.into()).with_style(style.expect("it is a template"));
    let bar = bar.with_finish(ProgressFinish::AndClear);
    doubling::await_shards(client, shards, |serving| bar.set_position(serving as u64)).await
}
