//! The flags that say which machine this is, and where its files are.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tollgate_local::{Folder, Launch, read_cluster};
use tollgate_wire::Cluster;

#[derive(clap::Args)]
pub struct Place {
    /// The cluster file
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// This machine's name in it
    #[arg(long, env = "TOLLGATE_MACHINE")]
    machine: String,
    /// Where to keep data and logs
    #[arg(long, default_value = "tollgate-data")]
    pub dir: PathBuf,
    /// The folder of certificates [default: secrets, beside the cluster file]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// Give each replica a process of its own, in place of one server for all. A folder that has
    /// data keeps its layout, so this is needed only for a new one
    #[arg(long, env = "TOLLGATE_PROCESS_PER_REPLICA")]
    process_per_replica: bool,
    /// Agree to run a cluster that has no TLS and no tokens
    #[arg(long)]
    insecure: bool,
}

impl Place {
    /// Reads the cluster file, and says how to run this machine of it with no other flags.
    pub fn read(&self) -> Result<(Launch, Cluster)> {
        let cluster = read_cluster(&self.cluster)?;
        let is_secure = cluster.root_token_hash.is_some();
        ensure!(!cluster.dev, "that is a dev cluster's file; run it with `tollgate dev --dir`");
        ensure!(
            is_secure || self.insecure,
            "this cluster has no TLS and no tokens, so whoever can reach it can make money; pass \
             --insecure if that is what you want"
        );
        let beside = || self.cluster.parent().unwrap_or(Path::new("")).join("secrets");
        let folder = Folder::new(&self.dir);
        let launch = Launch {
            binary: std::env::current_exe()?,
            layout: folder.layout(self.process_per_replica)?,
            folder,
            machine: self.machine.clone(),
            secrets: is_secure.then(|| self.secrets.clone().unwrap_or_else(beside)),
            gateway_arguments: Vec::new(),
            insecure: self.insecure,
            leaves_old_version: false,
            memory_bytes: None,
            json_logs: false,
            log_to_stdout: false,
        };
        Ok((launch, cluster))
    }
}
