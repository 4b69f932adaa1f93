//! The flags by which a command finds a running cluster.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use clap::{ArgMatches, Args, Command, FromArgMatches, error, parser::ValueSource};
use tollgate_client::{CaFile, Client, Error, ErrorKind, HttpAnswer, Options, ask_gateway};
use tollgate_wire::Token;

use crate::read_cluster;

/// Where a cluster is, and how to get in. Flatten it into a command's arguments.
#[derive(Clone, Debug)]
pub struct Remote {
    /// The gateway to ask, unless there is a `cluster`.
    pub url: String,
    /// The cluster file to go by.
    pub cluster: Option<PathBuf>,
    /// An API token.
    pub token: Option<Token>,
    /// The cluster's ca.pem.
    pub ca: Option<PathBuf>,
}

#[derive(Args)]
#[command(next_help_heading = "Connection")]
struct RemoteFlags {
    /// A gateway of the cluster. As a flag, it overrides TOLLGATE_CLUSTER
    #[arg(long, global = true, env = "TOLLGATE_URL", default_value = "http://127.0.0.1:7400")]
    url: String,
    /// A cluster file, to reach the replicas without asking a gateway where they are
    #[arg(long, global = true, env = "TOLLGATE_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// An API token. The environment keeps it out of the list of processes
    #[arg(long, global = true, env = "TOLLGATE_TOKEN", hide_env_values = true)]
    token: Option<Token>,
    /// The cluster's ca.pem, if it has TLS
    #[arg(long, global = true, env = "TOLLGATE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

impl Args for Remote {
    fn augment_args(command: Command) -> Command {
        RemoteFlags::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        RemoteFlags::augment_args_for_update(command)
    }
}

/// A URL and a file may name different clusters, so a flag for either overrides the variable for the other.
impl FromArgMatches for Remote {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let RemoteFlags { url, cluster, token, ca } = RemoteFlags::from_arg_matches(matches)?;
        let is_flag = |name| matches.value_source(name) == Some(ValueSource::CommandLine);
        if is_flag("url") && is_flag("cluster") {
            let flaw = "--url and --cluster each name a cluster; give only one of them";
            return Err(clap::Error::raw(error::ErrorKind::ArgumentConflict, flaw));
        }
        Ok(Self { url, cluster: cluster.filter(|_| !is_flag("url")), token, ca })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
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

    /// Sends one request to the gateway, or to the cluster file's first: a POST of `json`, or else a GET.
    pub async fn ask_gateway(
        &self,
        path: &str,
        json: Option<String>,
        deadline: Duration,
    ) -> Result<HttpAnswer> {
        let options = Options { deadline, ..self.options()? };
        let url = match self.cluster.as_deref().map(read_cluster).transpose()? {
            Some(it) => it.gateway_url(it.machines.first().context("it has no machines")?),
            None => self.url.clone(),
        };
        ask_gateway(&url, path, json, &options).await.map_err(advise)
    }
}

fn advise(error: Error) -> anyhow::Error {
    let advice = match error.kind {
        ErrorKind::Unreachable(_) => "start a cluster with `tollgate dev`, or pass its --url",
        _ => "check --url and --ca",
    };
    anyhow!("{error}; {advice}")
}
