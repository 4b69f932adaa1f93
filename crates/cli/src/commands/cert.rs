//! `tollgate cert`: new certificates for a cluster that is serving.

mod rotate;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use tollgate_client::{Client, Options};
use tollgate_local::latest_cluster;
use tollgate_wire::{
    Cluster, Machine,
    tls::{MACHINE_LIFETIME, Rotation, SecretsDir},
};

pub use self::rotate::Delivery;
use crate::{exit::Exit, output::println};

const SURVEY_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    files: super::certify::Args,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Give every machine new keys, and then have all earlier ones refused, a removed machine's too
    ///
    /// After each step it waits until the machines have its files, which they take up without a
    /// restart. Clients need nothing new. If it is interrupted, run it again.
    Rotate(rotate::Plan),
    /// Add a second authority to ca.pem. Give that to all clients, and then rotate with --new-authority
    AddAuthority,
    /// Give new certificates to a machine that a rotation has left out
    Admit {
        /// Its name in the cluster file
        machine: String,
        #[command(flatten)]
        lifetime: Lifetime,
    },
}

#[derive(clap::Args)]
struct Lifetime {
    /// How long the new certificates last, such as 90d, but no longer than the authority [default: 365d]
    #[arg(long, value_name = "TIME", value_parser = parse_lifetime)]
    valid_for: Option<Duration>,
}

impl Lifetime {
    fn get(&self) -> Duration {
        self.valid_for.unwrap_or(MACHINE_LIFETIME)
    }
}

/// `12m` is twelve minutes. Somebody who meant months must not get certificates that stop the cluster.
fn parse_lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    ensure!(lifetime >= Duration::from_hours(24), "it must be at least a day; write it like 90d");
    Ok(lifetime)
}

/// The cluster, and the operator's folder of its secrets.
struct Site {
    cluster: Cluster,
    dir: PathBuf,
    secrets: SecretsDir,
    rotation: Rotation,
}

pub async fn run(Args { action, files }: Args) -> Result<Exit> {
    let (cluster, dir) = files.read()?;
    let site = Site::open(cluster, dir)?;
    match action {
        Action::Rotate(plan) => rotate::run(&site.up_to_date().await?, &plan).await?,
        Action::AddAuthority => site.add_authority()?,
        Action::Admit { machine, lifetime } => {
            site.up_to_date().await?.admit(&machine, lifetime.get())?;
        }
    }
    Ok(Exit::Done)
}

/// Fails if the removal of these machines could not end with a rotation from the folder `dir`.
pub async fn check_rotation(
    cluster: &Cluster,
    dir: PathBuf,
    delivery: &Delivery,
    leaving: &[String],
) -> Result<()> {
    rotate::check(&Site::open(cluster.clone(), dir)?, delivery, leaving).await
}

/// Ends a removal, by having every machine refuse the keys of all that have been removed.
pub async fn refuse_removed(
    cluster: &Cluster,
    dir: PathBuf,
    delivery: &Delivery,
    timeout: Duration,
) -> Result<()> {
    let site = Site::open(cluster.clone(), dir)?.up_to_date().await?;
    rotate::refuse_removed(&site, delivery, timeout).await
}

impl Site {
    fn open(cluster: Cluster, dir: PathBuf) -> Result<Self> {
        let secrets = SecretsDir::new(&dir);
        Ok(Self { rotation: Rotation::open(&secrets)?, cluster, dir, secrets })
    }

    /// An old cluster file may lack a machine, or list one that has been removed and must get no key.
    async fn up_to_date(self) -> Result<Self> {
        Ok(Self { cluster: self.latest(self.cluster.clone()).await?, ..self })
    }

    async fn latest(&self, known: Cluster) -> Result<Cluster> {
        let options = Options {
            ca_pem: Some(self.secrets.ca_pem()?),
            follows_moves: false,
            deadline: SURVEY_WAIT,
            ..Options::default()
        };
        latest_cluster(&Client::new(known, options)?).await
    }

    fn member(&self, name: &str) -> Result<&Machine> {
        ensure!(!self.cluster.has_removed(name), "machine {name} has been taken out for good");
        self.cluster.machine(name).with_context(|| format!("there is no machine {name}"))
    }

    fn add_authority(&self) -> Result<()> {
        self.rotation.add_authority(&self.cluster)?;
        println!(
            "{} now has a second authority, which signs nothing yet.\n\
             Give that file to every client, and then run:\n\n  tollgate cert rotate --new-authority",
            self.secrets.ca_path().display(),
        );
        Ok(())
    }

    fn admit(&self, name: &str, lifetime: Duration) -> Result<()> {
        let series = self.rotation.latest_series(&self.cluster)?;
        self.rotation.issue(std::slice::from_ref(self.member(name)?), series, lifetime)?;
        let dir = self.dir.display();
        println!(
            "Give {name} {dir}/ca.pem and {dir}/machines/{name}/. It needs no restart.\n\
             If a removed machine that you do not trust could reach it meanwhile, first stop it, move its\n\
             data folder aside and give it the latest cluster file. Otherwise it passes on what it was told."
        );
        Ok(())
    }
}
