//! `tollgate certify`: new certificates for the gateways whose hosts have changed.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tollgate_local::read_cluster;
use tollgate_wire::tls::SecretsDir;

use crate::{exit::Exit, output::println};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file, with the new hosts
    #[arg(long, env = "TOLLGATE_CLUSTER", default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// The folder with ca.key [default: secrets, beside the cluster file]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<Exit> {
    let cluster = read_cluster(&args.cluster)?;
    ensure!(
        cluster.root_token_hash.is_some(),
        "this cluster has no TLS, and needs no certificates"
    );
    let dir = args.secrets.unwrap_or_else(|| args.cluster.with_file_name("secrets"));
    for machine in cluster.machines.iter().filter(|it| cluster.has_member(&it.name)) {
        if SecretsDir::new(&dir).certify(&cluster, machine)? {
            let (name, dir) = (&machine.name, dir.display());
            println!("Give {name} {dir}/machines/{name}/, and restart it.");
        }
    }
    println!("Done: every gateway has a certificate for its host.");
    Ok(Exit::Done)
}
