//! Whether each machine's gateway can take payments, asked over HTTP as a user would reach it.
//!
//! The request carries no token. A gateway can use any token that it sees, and the operator's may be root.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use tollgate_client::{Options, ask_gateway};
use tollgate_wire::{Cluster, Machine};

use crate::api::{Advice, Finding, GatewayStatus, Readiness, Severity};

const ANSWER_WAIT: Duration = Duration::from_secs(3);

/// The machines that run no gateway on purpose. An empty list stands for all.
#[derive(Clone, Debug, Default)]
pub struct NoGateways(pub Option<Vec<String>>);

impl NoGateways {
    /// Whether a machine should have a gateway. A dev cluster has one, which is its first machine's.
    pub fn expects_gateway(&self, cluster: &Cluster, machine: &Machine) -> bool {
        let is_exempt =
            self.0.as_ref().is_some_and(|it| it.is_empty() || it.contains(&machine.name));
        !is_exempt && (!cluster.dev || *machine == cluster.machines[0])
    }
}

/// Asks all gateways at once.
pub async fn survey(
    cluster: &Cluster,
    options: Options,
    is_expected: impl Fn(&Machine) -> bool,
) -> Vec<GatewayStatus> {
    let options = Options { token: None, deadline: options.deadline.min(ANSWER_WAIT), ..options };
    let ask = async |machine: &Machine| {
        let url = cluster.gateway_url(machine);
        let checked = check(&url, cluster, &options).await;
        let expires_ms = checked.as_ref().ok().and_then(|it| it.company_certificate_expires_ms);
        // We are shown the cluster's certificate, and users the company's.
        let expired = expires_ms.filter(|&at_ms| at_ms < crate::time::unix_ms());
        let expired = expired.map(|_| "its company certificate has expired".into());
        let starts_ms = checked.as_ref().ok().and_then(|it| it.company_certificate_starts_ms);
        let early = starts_ms.filter(|&at_ms| at_ms > crate::time::unix_ms());
        let early = early.map(|_| "its company certificate is not valid yet".into());
        GatewayStatus {
            machine: machine.name.clone(),
            url,
            removals_refused: checked.as_ref().ok().and_then(|it| it.removals_refused),
            intermediate_expires_ms: checked
                .as_ref()
                .ok()
                .and_then(|it| it.intermediate_expires_ms),
            trouble: checked.err().map(|error| error.to_string()).or(expired).or(early),
            company_certificate_expires_ms: expires_ms,
        }
    };
    let members = cluster.machines.iter().filter(|it| cluster.has_member(&it.name));
    let machines = Vec::from_iter(members.filter(|it| is_expected(it)));
    join_all(machines.into_iter().map(ask)).await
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

/// What to do about the gateways that are not ready, if there are any.
pub fn advice(gateways: &[GatewayStatus]) -> Option<Advice> {
    let finding = |GatewayStatus { machine, trouble, .. }: &GatewayStatus| {
        Some(Finding { subject: format!("The gateway on {machine}"), reason: trouble.clone()? })
    };
    let remedy = "Read the gateway's log before you stop another machine.";
    Advice::new(
        Severity::Degraded,
        "gateway_not_ready",
        gateways.iter().filter_map(finding),
        remedy,
    )
}
