//! `tollgate cert rotate`: the steps of a rotation, and the wait for the machines after each.
//!
//! A machine that has one step's files works with those that have the previous step's. So no request
//! fails as long as every machine has taken a step before any takes the next.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use tollgate_gateway::machines::inspection::{self, Seen, Unseen};
use tollgate_wire::{Cluster, Machine, tls::Series};

use super::{Lifetime, Site};
use crate::{
    commands::status::Exemptions,
    output::{note, println},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a wait lasts before the command says what it is for.
const QUIET_WAIT: Duration = Duration::from_secs(3);
/// How long a process takes, once it has new files, to replace the connections that it had.
const SETTLING: Duration = Duration::from_secs(2);
/// That of the step which comes before any new certificate.
const ANY_SERIES: Series = 0;
const AGAIN: &str = "the rotation is not finished, so run it again";

#[derive(clap::Args)]
pub struct Plan {
    /// Also change to the authority that `cert add-authority` has made, and stop trusting the old one.
    /// Every client must already have the ca.pem that has both
    #[arg(long)]
    new_authority: bool,
    #[command(flatten)]
    delivery: Delivery,
    /// How long to wait for the machines at each step
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

/// How the machines get their new files. `shrink` and `replace` have these flags too.
#[derive(clap::Args)]
pub struct Delivery {
    /// A shell command that gives the machines their files. It runs after each step, with their names
    /// in $TOLLGATE_MACHINES. Without it, copy the files yourself while this waits
    #[arg(long, value_name = "COMMAND")]
    copy: Option<String>,
    /// Leave out these machines, as A,B, because they are down. Each then needs `cert admit`
    #[arg(long, value_name = "MACHINES", value_delimiter = ',')]
    without: Vec<String>,
    /// Do not check that the machines have taken each step. For a cluster that is stopped, or a --copy
    /// that itself waits for them
    #[arg(long)]
    unchecked: bool,
    #[command(flatten)]
    lifetime: Lifetime,
    #[command(flatten)]
    exempt: Exemptions,
}

struct Rollout<'a> {
    site: &'a Site,
    plan: &'a Delivery,
    timeout: Duration,
    machines: Vec<Machine>,
    /// Where the seats were last known to be.
    cluster: Cluster,
}

pub(super) async fn run(site: &Site, plan: &Plan) -> Result<()> {
    site.rotation.check_authority(plan.new_authority)?;
    rotate(Rollout::new(site, &plan.delivery, plan.timeout)?, plan.new_authority).await
}

/// Fails if a rotation could not begin once these machines had gone.
pub(super) async fn check(site: &Site, plan: &Delivery, leaving: &[String]) -> Result<()> {
    site.rotation.check_authority(false)?;
    let machines = participants(site, &plan.without, leaving)?;
    let rollout =
        Rollout { site, plan, timeout: Duration::ZERO, machines, cluster: site.cluster.clone() };
    rollout.latest_series().await.map(drop)
}

/// Rotates, unless a rotation since the last removal has come to its last step. Then it only finishes that.
pub(super) async fn refuse_removed(site: &Site, plan: &Delivery, timeout: Duration) -> Result<()> {
    let (mut rollout, roots) = (Rollout::new(site, plan, timeout)?, site.secrets.roots()?);
    if roots.removals() < site.cluster.removals() {
        println!("Rotating the certificates, so that no removed machine's key is accepted.");
        return rotate(rollout, false).await;
    }
    rollout.deliver_refusal(roots.series()).await
}

async fn rotate(mut rollout: Rollout<'_>, new_authority: bool) -> Result<()> {
    let Rollout { site, plan, .. } = rollout;
    let (rotation, dir) = (&site.rotation, site.dir.display());
    let series = rollout.latest_series().await? + 1;
    if new_authority {
        println!("Trusting the new authority: each machine needs {dir}/ca.pem.");
        rollout.deliver(ANY_SERIES).await?;
        rotation.switch_authority()?;
    }
    rotation.issue(&rollout.machines, series, plan.lifetime.get())?;
    println!("Changing to new keys: each machine needs its own {dir}/machines/NAME/.");
    rollout.deliver(series).await?;
    rotation.revoke_before(series, &site.cluster)?;
    rollout.deliver_refusal(series).await
}

/// The members, but for those that the operator leaves out, and those that are `leaving`.
fn participants(site: &Site, without: &[String], leaving: &[String]) -> Result<Vec<Machine>> {
    let cluster = &site.cluster;
    // A removal may name the machine that it takes out, since that is down.
    let mut remaining = without.iter().filter(|name| !cluster.has_removed(name));
    remaining.try_for_each(|name| site.member(name).map(drop))?;
    for (number, shard) in cluster.shards.iter().enumerate() {
        let left_out = shard.seats.iter().filter(|it| without.contains(&it.machine)).count();
        ensure!(
            2 * left_out < shard.seats.len(),
            "without {}, shard {number} would have no majority; bring more machines back first",
            without.join(" and "),
        );
    }
    let mut machines = cluster.machines.clone();
    machines.retain(|it| cluster.has_member(&it.name) && !without.contains(&it.name));
    machines.retain(|it| !leaving.contains(&it.name));
    for Machine { name, .. } in &machines {
        ensure!(
            !site.rotation.has_left_out(name)?,
            "machine {name} has missed a rotation; run `tollgate cert admit {name}` first, or pass \
             --without {name}"
        );
    }
    Ok(machines)
}

impl<'a> Rollout<'a> {
    fn new(site: &'a Site, plan: &'a Delivery, timeout: Duration) -> Result<Self> {
        let machines = participants(site, &plan.without, &[])?;
        Ok(Self { site, plan, timeout, machines, cluster: site.cluster.clone() })
    }

    /// The last step, once the folder's `ca.pem` refuses all that is older than `series`.
    async fn deliver_refusal(&mut self, series: Series) -> Result<()> {
        let (rotation, dir) = (&self.site.rotation, self.site.dir.display());
        println!("Refusing the old keys: each machine needs the new {dir}/ca.pem.");
        self.deliver(series).await?;
        rotation.finish_switch()?;
        let names = self.names().join(", ");
        let when = if self.plan.unchecked { "Once they have those files" } else { "From now on" };
        println!("Done. {when}, {names} use series {series}, and refuse every earlier key.");
        let blind = if rotation.has_unnumbered_certificates()? { "HTTP" } else { "Java" };
        println!(
            "So does each client that you give {dir}/ca.pem, and one with an older copy still works.\n\
             For {blind} clients to refuse those keys, also replace the authority: see docs/certificates.md."
        );
        for name in &self.plan.without {
            println!("Machine {name} is shut out until you run `tollgate cert admit {name}`.");
        }
        Ok(())
    }

    fn names(&self) -> Vec<&str> {
        self.machines.iter().map(|it| it.name.as_str()).collect()
    }

    /// The highest series in the folder or on a machine. It fails if the folder is an old copy, whose
    /// `ca.pem` would let earlier keys back in.
    async fn latest_series(&self) -> Result<Series> {
        let ours = self.site.rotation.latest_series(&self.site.cluster)?;
        let seen = Vec::from_iter(self.look().await?.into_iter().flatten());
        let shown = || seen.iter().flatten();
        let is_foreign =
            shown().next().is_none() && seen.iter().any(|it| matches!(it, Err(Unseen::Foreign)));
        ensure!(
            !is_foreign && shown().all(|it| it.has_same_ca || it.certificate.series <= ours),
            "the machines have certificates that {} knows nothing of, so it is an old copy or another \
             cluster's; use the latest, or a folder with only ca.key and a machine's ca.pem",
            self.site.dir.display(),
        );
        Ok(shown().map(|it| it.certificate.series).fold(ours, Series::max))
    }

    /// Waits until every process has the folder's `ca.pem`, and a certificate of at least this series.
    async fn deliver(&mut self, series: Series) -> Result<()> {
        if let Some(command) = &self.plan.copy {
            let mut shell = std::process::Command::new("sh");
            shell.args(["-ec", command]).env("TOLLGATE_MACHINES", self.names().join(" "));
            let status = shell.status().context("cannot run sh")?;
            ensure!(status.success(), "the --copy command failed with {status}; {AGAIN}");
        }
        if self.plan.unchecked {
            return Ok(());
        }
        let (start, mut told) = (Instant::now(), String::new());
        loop {
            let line = |(name, seen): (&str, Vec<Seen>)| {
                Some(format!("\n  {name} {}", seen.iter().find_map(|it| lack(it, series))?))
            };
            let seen = self.look().await?;
            let may_have_moved = seen.iter().flatten().any(Result::is_err);
            let machines = self.names().into_iter().zip(seen);
            let awaited = String::from_iter(machines.filter_map(line));
            if awaited.is_empty() {
                sleep(SETTLING).await;
                return self.refresh().await;
            }
            ensure!(start.elapsed() < self.timeout, "{AGAIN}. It was waiting because:{awaited}");
            let is_long = start.elapsed() >= QUIET_WAIT;
            if is_long && awaited != told {
                note(format_args!("Waiting, because:{awaited}"));
                told = awaited;
            }
            sleep(if is_long { 4 * POLL_INTERVAL } else { POLL_INTERVAL }).await;
            if may_have_moved {
                self.refresh().await?;
            }
        }
    }

    /// Learns where the seats are now. It fails if the members have changed.
    async fn refresh(&mut self) -> Result<()> {
        self.cluster = self.site.latest(self.cluster.clone()).await?;
        let (now, before) = (&self.cluster, &self.site.cluster);
        let is_as_before = |it: &Machine| now.has_member(&it.name) == before.has_member(&it.name);
        ensure!(
            now.machines.iter().chain(&before.machines).all(is_as_before),
            "a machine has been added or removed; {AGAIN}"
        );
        Ok(())
    }

    /// What the processes of each machine show.
    async fn look(&self) -> Result<Vec<Vec<Seen>>> {
        let (cluster, roots) = (&self.cluster, self.site.secrets.roots()?);
        let look = async |machine: &Machine| {
            let mut seen = inspection::replicas(cluster, &machine.name, &roots).await;
            if self.plan.exempt.expects_gateway(cluster, machine) {
                seen.push(inspection::gateway(machine, &roots).await);
            }
            seen
        };
        Ok(join_all(self.machines.iter().map(look)).await)
    }
}

/// Why a process has not taken a step, if it has not.
fn lack(seen: &Seen, series: Series) -> Option<&'static str> {
    match seen {
        Err(Unseen::Silent) => Some(
            "has a replica or gateway that does not answer. Start it, or use --without or --no-gateways",
        ),
        Err(Unseen::Foreign) => Some("shows a certificate of another authority"),
        Ok(shown) if shown.certificate.series < series => {
            Some("shows an old certificate. If it has been given the new ones, its log says why")
        }
        // It takes up `ca.pem` only with a valid certificate, and nobody can connect to it until then.
        Ok(shown) if series == ANY_SERIES && shown.certificate.expires < SystemTime::now() => None,
        Ok(shown) if !shown.has_same_ca => Some("has another ca.pem"),
        Ok(_) => None,
    }
}
