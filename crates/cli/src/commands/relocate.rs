//! `tollgate expand`, `shrink`, `move` and `replace`: seats go to other machines while the cluster serves.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::timeout;
use tollgate_local::{Pace, Remote, Reshaper, placement::nodes_on};
use tollgate_wire::{Cluster, Machine, Node, tls::SecretsDir};

use super::init::{MachineSpec, warn_of_single_points};
use crate::{exit::Exit, output::println};

#[derive(clap::Args)]
pub struct ExpandArgs {
    /// Each as [NAME=]HOST[:GATEWAY_PORT][@ZONE]. With none, the present machines are evened out
    #[arg(value_name = "MACHINE")]
    machines: Vec<MachineSpec>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct ShrinkArgs {
    /// The names of the machines to give up, dead or alive
    #[arg(required = true, value_name = "MACHINE")]
    machines: Vec<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// The replicas to move, each as SHARD.SEAT
    #[arg(required = true)]
    replicas: Vec<Node>,
    /// A machine's name, or a new machine as NAME=HOST[:GATEWAY_PORT][@ZONE]
    #[arg(long, value_name = "MACHINE")]
    to: String,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The machine to give up, dead or alive
    machine: String,
    /// Its successor, as for `move --to` [default: share its seats among the other machines]
    #[arg(long, value_name = "MACHINE")]
    with: Option<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// The folder with ca.key, for a new machine's certificates [default: beside --cluster]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// How long to wait for it all. Running the same command again carries on
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    remote: Remote,
}

pub async fn expand(ExpandArgs { machines, common }: ExpandArgs) -> Result<Exit> {
    common
        .reshape(async |reshaper| {
            common.add(reshaper, machines.into_iter().map(|spec| spec.0).collect(), None).await?;
            reshaper.spread().await?;
            reshaper.check_filled().await
        })
        .await
}

pub async fn shrink(ShrinkArgs { mut machines, common }: ShrinkArgs) -> Result<Exit> {
    common
        .reshape(async |reshaper| {
            machines.sort_unstable();
            machines.dedup();
            let named = machines.clone();
            machines.retain(|name| !is_gone(reshaper.cluster(), name));
            machines.iter().try_for_each(|name| reshaper.machine(name).map(drop))?;
            reshaper.vacate(&machines).await?;
            for name in &machines {
                reshaper.remove_machine(name).await?;
            }
            reshaper.announce_removal(&named).await;
            reshaper.check_removed().await
        })
        .await
}

pub async fn run_move(MoveArgs { replicas, to, common }: MoveArgs) -> Result<Exit> {
    common
        .reshape(async |reshaper| {
            let to = common.destination(reshaper, &to, &replicas).await?;
            reshaper.move_seats(replicas, Some(&to)).await
        })
        .await
}

pub async fn replace(ReplaceArgs { machine, with, common }: ReplaceArgs) -> Result<Exit> {
    common
        .reshape(async |reshaper| {
            if is_gone(reshaper.cluster(), &machine) {
                reshaper.announce_removal(&[machine]).await;
                return reshaper.check_removed().await;
            }
            reshaper.machine(&machine)?;
            let mut to = None;
            if let Some(with) = &with {
                let name = with.split('=').next();
                ensure!(name != Some(&machine), "a successor needs a name of its own");
                let seats = nodes_on(reshaper.cluster(), &machine);
                to = Some(common.destination(reshaper, with, &seats).await?);
            }
            // An interrupted run may have left replicas there that have yet to catch up.
            if let Some(to) = &to {
                reshaper.move_seats(nodes_on(reshaper.cluster(), to), Some(to)).await?;
            }
            reshaper.move_seats(nodes_on(reshaper.cluster(), &machine), to.as_deref()).await?;
            reshaper.finish_moves().await?;
            reshaper.remove_machine(&machine).await?;
            reshaper.announce_removal(&[machine]).await;
            reshaper.check_removed().await
        })
        .await
}

/// Whether a machine has been removed, and no seat has been given to it since.
fn is_gone(cluster: &Cluster, name: &str) -> bool {
    cluster.has_removed(name) && nodes_on(cluster, name).is_empty()
}

impl Common {
    async fn reshape(&self, work: impl AsyncFnOnce(&mut Reshaper) -> Result<()>) -> Result<Exit> {
        let mut reshaper =
            Reshaper::connect(&self.remote, self.pace, |news| println!("{news}")).await?;
        let before = reshaper.cluster().machines.clone();
        let late = "that took too long; see `tollgate status`, and run this again to carry on";
        timeout(self.timeout, work(&mut reshaper)).await.ok().context(late)??;
        let has_removed = before.iter().any(|it| reshaper.cluster().has_removed(&it.name));
        if has_removed && reshaper.cluster().root_token_hash.is_some() {
            println!(
                "Run `tollgate cert rotate` next, so that the machines refuse a removed machine's key.\n\
                 For HTTP clients to refuse it too, then run `tollgate cert add-authority`, give them \
                 ca.pem,\nrun `tollgate cert rotate --new-authority`, and give them ca.pem again."
            );
        }
        println!("Done.");
        warn_of_single_points(reshaper.cluster());
        Ok(Exit::Done)
    }

    /// The name of the machine that `text` means, once the cluster has it. It is to get `seats`.
    async fn destination(
        &self,
        reshaper: &mut Reshaper,
        text: &str,
        seats: &[Node],
    ) -> Result<String> {
        if !text.contains('=') {
            ensure!(!reshaper.cluster().has_removed(text), "machine {text} has been taken out");
            return Ok(reshaper.machine(text)?.name.clone());
        }
        let MachineSpec(machine) = text.parse()?;
        self.add(reshaper, vec![machine.clone()], Some(seats)).await?;
        Ok(machine.name)
    }

    /// Adds those of `machines` that the cluster does not have yet, unless it would refuse to give them
    /// `seats`, or else an even share.
    async fn add(
        &self,
        reshaper: &mut Reshaper,
        machines: Vec<Machine>,
        seats: Option<&[Node]>,
    ) -> Result<()> {
        let mut new = Vec::<Machine>::new();
        for machine in machines {
            ensure!(
                !reshaper.cluster().has_removed(&machine.name),
                "machine {} has been taken out for good; give it a new name",
                machine.name
            );
            match reshaper.cluster().machines.iter().chain(&new).find(|it| it.name == machine.name)
            {
                Some(known) => {
                    ensure!(*known == machine, "{} is another machine's name", known.name)
                }
                None => new.push(machine),
            }
        }
        if new.is_empty() {
            return Ok(());
        }
        let file = self.remote.cluster.as_ref();
        let file = file.context("a new machine needs the new cluster file; pass --cluster FILE")?;
        reshaper.check_addition(&new, seats).await?;
        let mut advice = Vec::new();
        for machine in &new {
            let (name, mut files, mut flags) =
                (&machine.name, file.display().to_string(), " --insecure");
            if reshaper.cluster().root_token_hash.is_some() {
                let dir = self.secrets.clone().unwrap_or_else(|| file.with_file_name("secrets"));
                SecretsDir::new(&dir).certify(reshaper.cluster(), machine)?;
                let dir = dir.display();
                (files, flags) = (format!("{files}, {dir}/ca.pem and {dir}/machines/{name}/"), "");
            }
            advice.push(format!(
                "Give {name} {files}, and run there:\n  tollgate up --machine {name}{flags}"
            ));
        }
        reshaper.add_machines(&new).await?;
        println!("{}", advice.join("\n"));
        Ok(())
    }
}
