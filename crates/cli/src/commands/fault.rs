//! `tollgate fault`: trouble for one shard of a dev cluster.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tollgate_gateway::api::{FaultDone, Problem};
use tollgate_ledger::ShardId;
use tollgate_local::{Action, FaultRequest, Remote};
use tollgate_wire::Seat;

use crate::{exit::Exit, output::Format};

/// A fault may first have to wait for a leader to strike.
const DEADLINE: Duration = Duration::from_secs(70);

const ACTIONS: &str = "\
Actions:
  kill-leader     SIGKILL its leader. This also ends a --hold
  pause-leader    SIGSTOP its leader
  isolate-leader  cut its leader from its followers; clients and other shards still reach it
  lose-majority   SIGKILL its leader and others, until fewer than half are left
  lose-home       SIGKILL every server in its home region, under `dev --homes`
  wipe-follower   SIGKILL a follower and delete its data
  slow-disk       make each sync of its logs take longer
  heal            undo all of that: what a fault stops stays stopped until then

With `tollgate dev --machines`, all but isolate-leader strike a whole server, with its other replicas.";

#[derive(clap::Args)]
#[command(after_help = ACTIONS)]
pub struct Args {
    /// What to do
    #[arg(value_parser = actions(), hide_possible_values = true)]
    action: Action,
    /// To which shard. A wallet lives on its number modulo the number of shards
    #[arg(long)]
    shard: ShardId,
    /// With isolate-leader: keep it leading this long, such as 30s, so that there is time to send
    /// it a payment that will be reverted
    #[arg(long, value_parser = humantime::parse_duration)]
    hold: Option<Duration>,
    /// With slow-disk: how much longer [default: 500ms]
    #[arg(long, value_parser = humantime::parse_duration, conflicts_with = "hold")]
    delay: Option<Duration>,
    /// With wipe-follower or slow-disk: which replica
    #[arg(long)]
    seat: Option<Seat>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

fn actions() -> impl TypedValueParser<Value = Action> {
    PossibleValuesParser::new(Action::ALL.map(Action::name)).try_map(|name| name.parse::<Action>())
}

pub async fn run(Args { action, shard, hold, delay, seat, format, remote }: Args) -> Result<Exit> {
    ensure!(hold.is_none() || action == Action::IsolateLeader, "--hold goes with isolate-leader");
    ensure!(delay.is_none() || action == Action::SlowDisk, "--delay goes with slow-disk");
    let is_dev = remote.connect().await?.cluster().dev;
    ensure!(is_dev, "only a cluster started by `tollgate dev` takes faults");

    let hold_ms = hold.or(delay).map(|time| time.as_millis().try_into()).transpose()?;
    let request = serde_json::to_string(&FaultRequest { action, shard, hold_ms, seat })?;
    let answer = remote.ask_gateway("/v1/faults", Some(request), DEADLINE).await?;
    let unreadable = || format!("the gateway answered {}", answer.status);
    if answer.status != 200 {
        bail!(serde_json::from_slice::<Problem>(&answer.body).with_context(unreadable)?.detail);
    }
    let done: FaultDone = serde_json::from_slice(&answer.body).with_context(unreadable)?;
    format.report(&done, &done.ok);
    Ok(Exit::Done)
}
