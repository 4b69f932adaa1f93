//! `tollgate expand`, `shrink`, `move` and `replace`: seats go to other machines while the cluster serves.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::timeout;
use tollgate_local::{
    Pace, Remote, Reshaper,
    placement::{check_homes, nodes_on},
};
use tollgate_wire::{Cluster, Machine, Node, tls::SecretsDir};

use super::{
    cert::{self, Delivery},
    init::{MachineSpec, warn_of_single_points},
};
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
    #[command(flatten)]
    rotation: Rotation,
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
    #[command(flatten)]
    rotation: Rotation,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The rotation of certificates that ends a removal")]
struct Rotation {
    /// Leave it to a later removal or `tollgate cert rotate`. Until then the removed machine's key
    /// works, and the cluster is degraded
    #[arg(long, conflicts_with = "copy")]
    rotate_later: bool,
    #[command(flatten)]
    delivery: Delivery,
}

#[derive(clap::Args)]
struct Common {
    /// The folder with ca.key, for new certificates [default: beside --cluster]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// How long to wait for the moves, and for each step of a rotation. Running the same command again carries on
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
            let machines = Vec::from_iter(machines.into_iter().map(|spec| spec.0));
            check_homes(reshaper.cluster(), &machines)?;
            common.add(reshaper, machines, None).await?;
            reshaper.spread().await?;
            reshaper.check_filled().await
        })
        .await
}

pub async fn shrink(ShrinkArgs { mut machines, common, rotation }: ShrinkArgs) -> Result<Exit> {
    machines.sort_unstable();
    machines.dedup();
    let named = machines.clone();
    common
        .remove(&named, &rotation, async |reshaper| {
            machines.retain(|name| !is_gone(reshaper.cluster(), name));
            machines.iter().try_for_each(|name| reshaper.machine(name).map(drop))?;
            reshaper.vacate(&machines).await?;
            for name in &machines {
                reshaper.remove_machine(name).await?;
            }
            Ok(())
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

pub async fn replace(ReplaceArgs { machine, with, common, rotation }: ReplaceArgs) -> Result<Exit> {
    common
        .remove(std::slice::from_ref(&machine), &rotation, async |reshaper| {
            if is_gone(reshaper.cluster(), &machine) {
                return Ok(());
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
            reshaper.remove_machine(&machine).await
        })
        .await
}

/// Whether a machine has been removed, and no seat has been given to it since.
fn is_gone(cluster: &Cluster, name: &str) -> bool {
    cluster.has_removed(name) && nodes_on(cluster, name).is_empty()
}

impl Common {
    async fn reshape(&self, work: impl AsyncFnOnce(&mut Reshaper) -> Result<()>) -> Result<Exit> {
        let mut reshaper = self.connect().await?;
        self.in_time(work(&mut reshaper)).await?;
        println!("Done.");
        warn_of_single_points(reshaper.cluster());
        Ok(Exit::Done)
    }

    /// Does the `work` that takes these machines out, and then has their keys refused.
    async fn remove(
        &self,
        names: &[String],
        Rotation { rotate_later, delivery }: &Rotation,
        work: impl AsyncFnOnce(&mut Reshaper) -> Result<()>,
    ) -> Result<Exit> {
        let mut reshaper = self.connect().await?;
        let secrets = if *rotate_later { None } else { self.secrets_of(reshaper.cluster())? };
        if let Some(dir) = secrets.clone() {
            let checked = cert::check_rotation(reshaper.cluster(), dir, delivery, names).await;
            checked.context("a removal ends with a rotation, unless you pass --rotate-later")?;
        }
        self.in_time(async {
            work(&mut reshaper).await?;
            reshaper.announce_removal(names).await;
            reshaper.check_removed().await
        })
        .await?;
        if let Some(dir) = secrets {
            let refused = cert::refuse_removed(reshaper.cluster(), dir, delivery, self.timeout);
            refused.await.context("the removal is done, but the removed key may still work")?;
        } else if reshaper.cluster().root_token_hash.is_some() {
            println!("Done. The removed key works until you run `tollgate cert rotate`.");
        } else {
            println!("Done.");
        }
        warn_of_single_points(reshaper.cluster());
        Ok(Exit::Done)
    }

    async fn connect(&self) -> Result<Reshaper> {
        Reshaper::connect(&self.remote, self.pace, |news| println!("{news}")).await
    }

    async fn in_time(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let late = "that took too long; see `tollgate status`, and run this again to carry on";
        timeout(self.timeout, work).await.ok().context(late)?
    }

    /// The operator's folder of secrets, if the cluster has TLS.
    fn secrets_of(&self, cluster: &Cluster) -> Result<Option<PathBuf>> {
        let beside = || Some(self.remote.cluster.as_ref()?.with_file_name("secrets"));
        let dir = || self.secrets.clone().or_else(beside);
        let needed = "this needs ca.key, to make new certificates; pass --secrets DIR";
        cluster.root_token_hash.is_some().then(|| dir().context(needed)).transpose()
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
            if let Some(dir) = self.secrets_of(reshaper.cluster())? {
                SecretsDir::new(&dir).certify(reshaper.cluster(), machine)?;
                let dir = dir.display();
                (files, flags) = (format!("{files}, {dir}/ca.pem and {dir}/machines/{name}/"), "");
            }
            let cluster = reshaper.cluster();
            let is_known = |zone| cluster.machines.iter().any(|it| it.zone == zone);
            let homes = &cluster.settings.homes.0;
            if !(homes.is_empty() || homes.contains(&machine.zone) || is_known(&*machine.zone)) {
                advice.push(format!(
                    "Machine {name} is in a new region, {}, which is no home. If that is mistyped, stop \
                     this and run `tollgate shrink {name}`.",
                    machine.zone
                ));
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
