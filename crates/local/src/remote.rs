//! The flags by which a command finds a running cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, anyhow};
use tollgate_client::{CaFile, Client, Error, ErrorKind, HttpAnswer, Options, ask_gateway};
use tollgate_wire::Token;

use crate::read_cluster;

/// Where a cluster is, and how to get in. Flatten it into a command's arguments.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Remote {
    /// A gateway of the cluster
    #[arg(long, global = true, env = "TOLLGATE_URL", default_value = "http://127.0.0.1:7400")]
    pub url: String,
    /// A cluster file, to reach the replicas without asking a gateway where they are
    #[arg(long, global = true, env = "TOLLGATE_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// An API token. The environment keeps it out of the list of processes
    #[arg(long, global = true, env = "TOLLGATE_TOKEN", hide_env_values = true)]
    pub token: Option<Token>,
    /// The cluster's ca.pem, if it has TLS
    #[arg(long, global = true, env = "TOLLGATE_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

impl Remote {
    /// A client's options, with the token and certificate filled in.
    pub fn options(&self) -> Result<Options> {
        let ca_file = self.ca.as_ref().map(CaFile::watch).transpose()?;
        Ok(Options { token: self.token.clone(), ca_file, ..Options::default() })
    }

    /// A client of the cluster.
    pub async fn connect(&self) -> Result<Client> {
        self.connect_with(self.options()?).await
    }

    /// A client that has the shards of today, although the cluster file may be from before a doubling.
    pub async fn connect_to_all_shards(&self) -> Result<Client> {
        let client = self.connect().await?;
        if self.cluster.is_some() {
            crate::doubling::refresh(&client).await;
        }
        Ok(client.into_current())
    }

    /// Like [`connect`](Self::connect), with [`options`](Self::options) that the caller has changed.
    pub async fn connect_with(&self, options: Options) -> Result<Client> {
        if let Some(file) = &self.cluster {
            return Ok(Client::new(read_cluster(file)?, options)?.searching(Some(file.clone())));
        }
        Client::connect(&self.url, options).await.map_err(advise)
    }

    /// Sends the gateway one request: a POST of `json`, or else a GET.
    pub async fn ask_gateway(
        &self,
        path: &str,
        json: Option<String>,
        deadline: Duration,
    ) -> Result<HttpAnswer> {
        let options = Options { deadline, ..self.options()? };
        ask_gateway(&self.url, path, json, &options).await.map_err(advise)
    }
}

fn advise(error: Error) -> anyhow::Error {
    let advice = match error.kind {
        ErrorKind::Unreachable(_) => "start a cluster with `tollgate dev`, or pass its --url",
        _ => "check --url and --ca",
    };
    anyhow!("{error}; {advice}")
}
