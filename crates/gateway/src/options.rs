//! How to run a gateway, and which combinations it refuses.

use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf};

use anyhow::{Context, ensure};
use tollgate_wire::{Cluster, tls::CompanyCertificate};

use crate::{certificates::Certificates, machines};

/// How to run a gateway.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster to serve.
    pub cluster: Cluster,
    /// Where its file is, if later revisions are to be taken up. A gateway that is idle asks no
    /// replica, and would go on showing tokens to a machine that has been removed.
    pub watch: Option<PathBuf>,
    /// Where to listen.
    pub listen: SocketAddr,
    /// The most connections that it keeps. Beyond that, a new one displaces the least useful.
    pub connections_max: NonZeroU32,
    /// The machine that it runs on: whose certificate it shows, and whose replicas its metrics
    /// tell of. With none, the first machine's certificate and every replica.
    pub machine: Option<String>,
    /// The folder of that machine's replicas. A server cannot tell of a full disk, since it stops.
    pub data: Option<PathBuf>,
    /// The folder of certificates, for a cluster with TLS.
    pub secrets: Option<PathBuf>,
    /// A certificate from outside the cluster, for the callers that ask for one of its names.
    pub company_certificate: Option<CompanyCertificate>,
    /// The machines whose gateways its status does not ask for.
    pub no_gateways: machines::NoGateways,
    /// Serve a cluster that has neither TLS nor tokens, though it is not a dev cluster.
    pub insecure: bool,
    /// Where a dev cluster's supervisor takes faults.
    pub dev_control: Option<SocketAddr>,
}

impl Options {
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let Self { cluster, listen, .. } = self;
        ensure!(
            !cluster.dev || listen.ip().is_loopback(),
            "a dev cluster listens on loopback only, not on {listen}"
        );
        ensure!(
            cluster.dev || cluster.root_token_hash.is_some() || self.insecure,
            "this cluster has neither TLS nor tokens, so anyone who can reach it can issue money; \
             make it with `tollgate init`, or pass --insecure"
        );
        if let Some(name) = &self.machine {
            cluster.machine(name).with_context(|| format!("the cluster has no machine {name}"))?;
        }
        Ok(())
    }

    /// There are none unless the cluster has TLS.
    pub(crate) fn certificates(&self) -> anyhow::Result<Option<Certificates>> {
        if self.cluster.root_token_hash.is_none() {
            return Ok(None);
        }
        let dir =
            self.secrets.as_ref().context("this cluster has TLS; pass its --secrets folder")?;
        let machine = self.machine.as_ref().unwrap_or(&self.cluster.machines[0].name);
        Ok(Some(Certificates::watch(dir, machine, self.company_certificate.clone())?))
    }
}
