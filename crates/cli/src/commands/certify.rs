//! `tollgate certify`: new certificates for the gateways whose hosts have changed.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tollgate_local::read_cluster;
use tollgate_wire::{Cluster, tls::SecretsDir};

use crate::{exit::Exit, output::println};

/// Where the operator keeps the cluster's files.
#[derive(clap::Args)]
#[group(id = "files")]
pub struct Args {
    /// The cluster file, with each machine's present host
    #[arg(long, env = "TOLLGATE_CLUSTER", default_value = "cluster.toml", value_name = "FILE")]
    #[arg(global = true)]
    cluster: PathBuf,
    /// The folder with ca.key [default: secrets, beside the cluster file]
    #[arg(long, global = true, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

impl Args {
    /// The cluster, and its folder of secrets.
    pub fn read(self) -> Result<(Cluster, PathBuf)> {
        let cluster = read_cluster(&self.cluster)?;
        ensure!(
            cluster.root_token_hash.is_some(),
            "this cluster has no TLS, and needs no certificates"
        );
        Ok((cluster, self.secrets.unwrap_or_else(|| self.cluster.with_file_name("secrets"))))
    }
}

pub fn run(args: Args) -> Result<Exit> {
    let (cluster, dir) = args.read()?;
    for machine in cluster.machines.iter().filter(|it| cluster.has_member(&it.name)) {
        if SecretsDir::new(&dir).certify(&cluster, machine)? {
            let (name, dir) = (&machine.name, dir.display());
            println!("Give {name} {dir}/machines/{name}/, and restart it.");
        }
    }
    println!("Done: every gateway has a certificate for its host.");
    Ok(Exit::Done)
}
