//! `tollgate gateway`: one gateway's process.

use std::{
    ffi::OsString,
    net::{IpAddr, SocketAddr},
    num::NonZeroU32,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use tollgate_local::read_cluster;
use tollgate_wire::{Cluster, cores, tcp, tls::CompanyCertificate};

use crate::{exit::Exit, logging::Logging, signals};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// This machine's name in it
    #[arg(long, env = "TOLLGATE_MACHINE")]
    machine: String,
    /// Where to listen [default: the machine's gateway port]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The most connections that it keeps. Beyond that, a new one displaces the least useful
    #[arg(
        long,
        env = "TOLLGATE_GATEWAY_CONNECTIONS_MAX",
        default_value = "10000",
        value_name = "N"
    )]
    connections_max: NonZeroU32,
    /// The folder of certificates, if the cluster has TLS
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    #[command(flatten)]
    company: CompanyFiles,
    #[command(flatten)]
    exempt: super::status::Exemptions,
    /// Agree to run without TLS and tokens
    #[arg(long)]
    insecure: bool,
    /// How many cores it may use [default: 3 on a machine of 16 or more, 2 on one of 8, and otherwise 1]
    #[arg(long, env = "TOLLGATE_GATEWAY_THREADS", default_value_t = usual_threads())]
    #[arg(hide_default_value = true, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// The folder of this machine's replicas, whose volume it watches
    #[arg(long, hide = true)]
    data: Option<PathBuf>,
    /// Where a dev cluster's supervisor takes faults
    #[arg(long, hide = true)]
    dev_control: Option<SocketAddr>,
    #[command(flatten)]
    logging: Logging,
}

/// Where a company's own certificate is.
#[derive(clap::Args)]
pub struct CompanyFiles {
    /// Your own certificate and its chain, in PEM, for the gateway to show to callers that ask for one
    /// of its names. A renewal needs no restart
    #[arg(long, env = "TOLLGATE_GATEWAY_CERT", value_name = "FILE")]
    gateway_cert: Option<PathBuf>,
    /// Its private key [default: in the same file]
    #[arg(long, env = "TOLLGATE_GATEWAY_KEY", value_name = "FILE", requires = "gateway_cert")]
    gateway_key: Option<PathBuf>,
}

impl CompanyFiles {
    fn watch(&self, cluster: &Cluster) -> Result<Option<CompanyCertificate>> {
        let Some(chain) = &self.gateway_cert else { return Ok(None) };
        ensure!(cluster.root_token_hash.is_some(), "--gateway-cert needs a cluster that has TLS");
        Ok(Some(CompanyCertificate::watch(chain, self.gateway_key.as_deref())?))
    }

    /// The flags that pass these files on to a gateway. It fails if the gateway would.
    pub fn arguments(&self, cluster: &Cluster) -> Result<Vec<OsString>> {
        self.watch(cluster)?;
        let flags = [("--gateway-cert", &self.gateway_cert), ("--gateway-key", &self.gateway_key)];
        let given = flags.into_iter().filter_map(|(flag, path)| Some((flag, path.as_ref()?)));
        Ok(given.flat_map(|(flag, path)| [flag.into(), path.into()]).collect())
    }
}

/// Each thread has connections to the leaders, so more threads mean smaller packets for them to read.
fn usual_threads() -> u16 {
    match std::thread::available_parallelism().map_or(1, usize::from) {
        16.. => 3,
        8.. => 2,
        _ => 1,
    }
}

pub async fn run(args: Args) -> Result<Exit> {
    let Args { machine: name, connections_max, secrets, insecure, dev_control, .. } = args;
    args.logging.start();
    // Its other threads inherit this.
    cores::undisturbed().inspect(|it| cores::keep_to(it));
    let stop = signals::stop()?;
    let cluster = read_cluster(&args.cluster)?;
    let machine = cluster.machine(&name).with_context(|| format!("there is no machine {name}"))?;
    let ip: IpAddr = tcp::listen_ip(&machine.host);
    let listen = args.listen.unwrap_or((ip, machine.gateway_port).into());
    // A dev cluster has one gateway, which reports the replicas of all its machines.
    let machine = (!cluster.dev).then_some(name);
    let options = tollgate_gateway::Options {
        company_certificate: args.company.watch(&cluster)?,
        no_gateways: args.exempt.machines(),
        cluster,
        watch: Some(args.cluster),
        machine,
        data: args.data,
        listen,
        connections_max,
        secrets,
        insecure,
        dev_control,
    };
    tollgate_gateway::run_on_threads(args.threads, options, stop).await?;
    Ok(Exit::Done)
}
