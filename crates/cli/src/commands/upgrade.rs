//! `tollgate upgrade`: which versions the machines speak, and making the newest one active.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::sleep;
use tollgate_client::{Client, Options};
use tollgate_gateway::machines::{NoGateways, survey_gateways};
use tollgate_ledger::{Stage, Version, Versions};
use tollgate_local::latest_cluster;
use tollgate_wire::{
    Cluster, Node, ReplicaStatus, Request, Role,
    upgrade::{Step, Survey},
};

use crate::{
    exit::Exit,
    output::{BOLD, GREEN, YELLOW},
};

/// A replica that takes longer counts as silent.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// How long replicas may take to apply what their shards have accepted, and how often they are asked.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Followers hear of a new token a moment after their leaders.
const NEW_TOKEN_WAIT: Duration = Duration::from_secs(1);

const RUN_AGAIN: &str =
    "the upgrade may be half done, which is safe; keep the new release, and run this again";

pub type Args = super::Group<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the active version, what each machine speaks, and what is left to do
    Status,
    /// Make the newest version active, once every machine speaks it. After that there is no way back
    Finalize {
        /// Go ahead although native clients of the older release are connected. They are turned away
        #[arg(long)]
        cut_off_clients: bool,
    },
}

#[derive(Serialize)]
struct Report {
    state: State,
    active_version: Version,
    /// The version that finalizing leads to.
    target_version: Version,
    machines: Vec<Machine>,
    /// Why finalizing would be refused.
    obstacles: Vec<String>,
    #[serde(skip)]
    accepted_version: Version,
    #[serde(skip)]
    step: Step,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Finalized,
    NotFinalized,
    HalfFinalized,
    /// A shard has no leader, so its replicas may have yet to apply their logs after a restart.
    Unknown,
}

#[derive(Serialize)]
struct Machine {
    name: String,
    /// Those of its oldest process, if any has answered.
    speaks: Option<Versions>,
}

pub async fn run(Args { command, format, remote }: Args) -> Result<Exit> {
    let options = remote.options()?;
    let client = remote.connect_to_all_shards().await?;
    let (report, must_be_done) = match command {
        Command::Status => (look(&client, &options, false).await?, false),
        Command::Finalize { cut_off_clients } => {
            (finalize(&client, &options, cut_off_clients).await?, true)
        }
    };
    format.report(&report, describe(&report));
    Ok(Exit::unless(report.state == State::Finalized || !must_be_done))
}

/// Finalizes the upgrade for a command that needs the newest version.
pub async fn require_newest(client: &Client, options: &Options) -> Result<()> {
    let report = finalize(client, options, false).await?;
    anyhow::ensure!(
        report.state == State::Finalized,
        "cannot finalize the upgrade: {}",
        describe(&report)
    );
    Ok(())
}

/// Gives the last report, which is of a finalized cluster or has obstacles.
async fn finalize(client: &Client, options: &Options, cut_off_clients: bool) -> Result<Report> {
    let mut ordered_at = Instant::now();
    loop {
        let report = look(client, options, cut_off_clients).await?;
        match &report.step {
            Step::Order(stage, shards) if report.obstacles.is_empty() => {
                let orders = shards.iter().map(|&it| client.insist(it, Request::Upgrade(*stage)));
                for (shard, reply) in shards.iter().zip(join_all(orders).await) {
                    match reply {
                        Err(error) if is_of_token(&error) => bail!(error),
                        reply => {
                            reply.with_context(|| format!("{RUN_AGAIN}. Shard {shard} said"))?
                        }
                    };
                }
                ordered_at = Instant::now();
            }
            Step::Await(late) if ordered_at.elapsed() > PATIENCE => {
                let cluster = client.cluster();
                let named = |&it: &Node| Some(format!("{it} on {}", cluster.machine_of(it)?.name));
                let late = Vec::from_iter(late.iter().filter_map(named)).join(", ");
                bail!("{RUN_AGAIN} once these replicas have caught up: {late}");
            }
            Step::Await(_) => sleep(LOOK_INTERVAL).await,
            Step::Order(..) | Step::Refuse(_) | Step::Done => return Ok(report),
        }
    }
}

fn is_of_token(error: &tollgate_client::Error) -> bool {
    use tollgate_wire::Refusal::{Forbidden, Unauthenticated};
    matches!(error.refusal(), Some(Unauthenticated | Forbidden(_)))
}

async fn look(client: &Client, options: &Options, cut_off_clients: bool) -> Result<Report> {
    let hasty = client.with_deadline(ANSWER_WAIT);
    client.learn_cluster(&latest_cluster(&hasty).await?);
    let cluster = client.cluster();
    let absent = if cut_off_clients { Vec::new() } else { absent_spares(&cluster, options).await };
    let mut answers = hasty.status().await;
    if answers.iter().any(|(_, it)| it.as_ref().is_err_and(|it| it.refusal().is_some())) {
        sleep(NEW_TOKEN_WAIT).await;
        answers = hasty.status().await;
    }
    let statuses = Vec::from_iter(answers.iter().filter_map(|(_, it)| it.as_ref().ok()));
    let survey = Survey::new(&cluster, statuses.iter().copied());
    let Some((Stage { accepted, active }, target)) = survey.stage().zip(survey.target()) else {
        let errors = answers.iter().filter_map(|(_, it)| it.clone().err());
        return Err(tollgate_client::Error::most_telling(errors))
            .context("no replica has answered");
    };
    let step = survey.next_step();
    let is_led =
        |shard| statuses.iter().any(|it| it.node.shard == shard && it.role == Role::Leader);
    let state = match step {
        Step::Done => State::Finalized,
        _ if !(0..cluster.shard_count()).all(is_led) => State::Unknown,
        _ if active < accepted => State::HalfFinalized,
        _ => State::NotFinalized,
    };
    let mut obstacles = Vec::new();
    if let Step::Refuse(machines) = &step {
        obstacles.extend(machines.iter().map(ToString::to_string));
    } else if target > Versions::OURS.newest {
        obstacles.push(format!("This program speaks {}. Run the new one.", Versions::OURS));
    } else if state != State::Finalized && active == accepted && !cut_off_clients {
        obstacles.extend(absent);
        obstacles.extend(survey.older_clients().into_iter().map(|(address, newest)| {
            format!(
                "A client or gateway at {address} speaks no version after {newest}, and would be \
                 turned away. Upgrade it, or pass --cut-off-clients."
            )
        }));
    }
    let machines = machines(&cluster, &statuses);
    Ok(Report {
        state,
        active_version: active,
        target_version: target,
        machines,
        obstacles,
        accepted_version: accepted,
        step,
    })
}

/// An obstacle for each machine without seats whose gateway is not connected to the replicas. Only
/// that connection shows them which release it runs.
async fn absent_spares(cluster: &Cluster, options: &Options) -> Vec<String> {
    let gateways = survey_gateways(cluster, options.clone(), |machine| {
        NoGateways::default().expects_gateway(cluster, machine)
            && !cluster.nodes().any(|it| cluster.is_on(it, &machine.name))
    });
    Vec::from_iter(gateways.await.into_iter().filter_map(|it| {
        Some(format!(
            "Machine {} has no seats, and may come back with an older release: {}. Start it with the \
             new one, `tollgate shrink` it, or pass --cut-off-clients.",
            it.machine, it.trouble?,
        ))
    }))
}

/// Those that have seats.
fn machines(cluster: &Cluster, statuses: &[&ReplicaStatus]) -> Vec<Machine> {
    let names = cluster.machines.iter().map(|it| &it.name);
    let machine = |name: &String| {
        let here = statuses.iter().filter(|it| cluster.is_on(it.node, name));
        let speaks = here.map(|it| it.versions.speaks).min_by_key(|it| it.newest);
        Machine { name: name.clone(), speaks }
    };
    names.filter(|name| cluster.nodes().any(|it| cluster.is_on(it, name))).map(machine).collect()
}

fn describe(report: &Report) -> String {
    let Report {
        state, active_version: active, target_version: target, machines, obstacles, ..
    } = report;
    let width = machines.iter().map(|it| it.name.len()).fold("MACHINE".len(), usize::max);
    let mut lines = vec![format!("{BOLD}{:width$}  SPEAKS{BOLD:#}", "MACHINE")];
    lines.extend(machines.iter().map(|Machine { name, speaks }| {
        format!("{name:width$}  {}", speaks.map_or("no answer".into(), |it| it.to_string()))
    }));
    lines.push(match state {
        State::Finalized => format!("\n{GREEN}Version {active} is active{GREEN:#} on every shard."),
        State::Unknown if report.accepted_version == *target => format!(
            "\n{YELLOW}Version {target} is at least half finalized{YELLOW:#}, so no machine can go \
             back. Ask again once every shard has a leader."
        ),
        State::Unknown => format!(
            "\n{YELLOW}Finalizing version {target} may have begun.{YELLOW:#} Ask again once every \
             shard has a leader."
        ),
        State::NotFinalized => format!(
            "\n{YELLOW}Version {target} is not finalized.{YELLOW:#} Version {active} is active, and \
             any machine can go back."
        ),
        State::HalfFinalized => format!(
            "\n{YELLOW}Version {target} is half finalized.{YELLOW:#} The cluster serves, and no \
             machine can go back."
        ),
    });
    if *state != State::Finalized && obstacles.is_empty() {
        lines.push("Every machine is ready for `tollgate upgrade finalize`.".into());
    }
    lines.extend(obstacles.iter().cloned());
    lines.join("\n")
}
