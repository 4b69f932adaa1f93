//! `tollgate ready`: whether one machine has caught up, as an orchestrator asks before it stops the next.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use tollgate_client::{Client, Options, ask_gateway};
use tollgate_local::{Folder, Remote, placement::nodes_on, read_cluster};
use tollgate_wire::Request;

use crate::{exit::Exit, output::println};

const ANSWER_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// This machine's name
    #[arg(long, env = "TOLLGATE_MACHINE")]
    machine: String,
    /// Its data folder
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
    /// The cluster's ca.pem, if it has TLS
    #[arg(long, env = "TOLLGATE_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
}

pub async fn run(Args { machine: name, dir, ca }: Args) -> Result<Exit> {
    let cluster = read_cluster(&Folder::new(dir).cluster_file())?;
    let machine = cluster.machine(&name).with_context(|| format!("there is no machine {name}"))?;
    let url = cluster.gateway_url(machine);
    let remote = Remote { url: url.clone(), cluster: None, token: None, ca };
    let options = Options { deadline: ANSWER_WAIT, ..remote.options()? };
    let client = Client::new(cluster.clone(), options.clone())?;

    let ask = async |node| {
        let error = client.ask_node(node, Request::Ready).await.err()?;
        Some(format!("replica {node}: {error}"))
    };
    let (replicas, gateway) = tokio::join!(
        join_all(nodes_on(&cluster, &name).into_iter().map(ask)),
        ask_gateway(&url, "/readyz", None, &options),
    );
    let gateway = match gateway {
        Ok(answer) if answer.status == 200 => None,
        Ok(answer) => Some(format!("the gateway: {url}/readyz answered {}", answer.status)),
        Err(error) => Some(format!("the gateway: {error}")),
    };
    let troubles = Vec::from_iter(replicas.into_iter().flatten().chain(gateway));
    if troubles.is_empty() {
        println!("{name} is ready");
    } else {
        println!("{name} is not ready\n{}", troubles.join("\n"));
    }
    Ok(Exit::unless(troubles.is_empty()))
}
