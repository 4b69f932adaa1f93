//! Whether each machine's gateway can take payments, asked over HTTP as a user would reach it.
//!
//! The request carries no token. A gateway can use any token that it sees, and the operator's may be root.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use serde::Serialize;
use tollgate_client::{Options, ask_gateway};
use tollgate_gateway::api::Readiness;
use tollgate_wire::{Cluster, Machine};

use crate::output::YELLOW;

const ANSWER_WAIT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Exemptions {
    /// Ask no gateway, or with =A,B none on those machines. For machines that run none on purpose
    #[arg(long, value_name = "MACHINES", num_args = 0..=1, require_equals = true)]
    #[arg(value_delimiter = ',')]
    no_gateways: Option<Vec<String>>,
}

impl Exemptions {
    /// Whether a machine should have a gateway. A dev cluster has one, which is its first machine's.
    pub fn expects_gateway(&self, cluster: &Cluster, machine: &Machine) -> bool {
        let names = self.no_gateways.as_ref();
        let is_exempt =
            names.is_some_and(|names| names.is_empty() || names.contains(&machine.name));
        !is_exempt && (!cluster.dev || *machine == cluster.machines[0])
    }
}

#[derive(Serialize)]
pub struct Gateway {
    pub machine: String,
    url: String,
    /// Why it cannot take payments for every shard, if it cannot.
    trouble: Option<String>,
    #[serde(skip)]
    pub company_certificate_expires_ms: Option<u64>,
}

impl Gateway {
    pub fn is_ready(&self) -> bool {
        self.trouble.is_none()
    }
}

/// Asks all gateways at once.
pub async fn survey(cluster: &Cluster, options: Options, exempt: &Exemptions) -> Vec<Gateway> {
    let options = Options { token: None, deadline: ANSWER_WAIT, ..options };
    let ask = async |machine: &Machine| {
        let url = gateway_url(cluster, machine);
        let checked = check(&url, cluster, &options).await;
        Gateway {
            machine: machine.name.clone(),
            url,
            trouble: checked.as_ref().err().map(|error| error.to_string()),
            company_certificate_expires_ms: checked
                .ok()
                .and_then(|it| it.company_certificate_expires_ms),
        }
    };
    let members = cluster.machines.iter().filter(|it| cluster.has_member(&it.name));
    let machines = members.filter(|it| exempt.expects_gateway(cluster, it));
    join_all(machines.map(ask)).await
}

pub fn gateway_url(cluster: &Cluster, machine: &Machine) -> String {
    let scheme = if cluster.root_token_hash.is_some() { "https" } else { "http" };
    format!("{scheme}://{}", machine.gateway())
}

async fn check(url: &str, cluster: &Cluster, options: &Options) -> Result<Readiness> {
    let answer = ask_gateway(url, "/readyz", None, options).await?;
    let readiness: Readiness = match (answer.status, serde_json::from_slice(&answer.body)) {
        (200, Ok(readiness)) => readiness,
        (503, _) => bail!("it reaches no shard's leader"),
        (status, _) => bail!("{url} answered {status}, and not as a gateway of this release does"),
    };
    ensure!(readiness.cluster == cluster.id, "{url} is a gateway of another cluster");
    let unreachable = &readiness.unreachable;
    ensure!(unreachable.is_empty(), "it reaches no leader of the shards {unreachable:?}");
    Ok(readiness)
}

/// A paragraph on the gateways that are not ready, or nothing.
pub fn troubles(gateways: &[Gateway]) -> String {
    let line = |Gateway { machine, trouble, .. }: &Gateway| {
        Some(format!("{YELLOW}The gateway on {machine}{YELLOW:#}: {}\n", trouble.as_ref()?))
    };
    let lines = String::from_iter(gateways.iter().filter_map(line));
    if lines.is_empty() {
        return lines;
    }
    lines
        + "  If every shard has a leader, read the gateway's log before you stop another machine.\n\n"
}
