//! What only a look from outside can tell of the machines: their gateways and their certificates.
//!
//! `tollgate status` looks for itself. For the HTTP API, a gateway does.

mod certificates;
mod gateways;
pub mod inspection;
mod removals;

use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tollgate_client::{CaFile, Options};
use tollgate_wire::{Cluster, Machine, clock};

use self::certificates::Certificates;
pub use self::gateways::{NoGateways, survey as survey_gateways};
use crate::{
    api::{Advice, GatewayStatus, Machines},
    survey::REPLICA_WAIT,
};

const GATEWAYS_FRESH: Duration = Duration::from_millis(400);
/// That look takes a handshake with every replica.
const CERTIFICATES_FRESH: Duration = Duration::from_secs(60);

/// Looks at every machine now. It shows nobody the token in `options`.
pub async fn survey(
    cluster: &Cluster,
    options: &Options,
    has_gateway: impl Fn(&Machine) -> bool,
) -> Machines {
    let (gateways, certificates) = tokio::join!(
        gateways::survey(cluster, options.clone(), has_gateway),
        certificates::survey(cluster, options.ca_file.as_ref()),
    );
    describe(cluster, gateways, certificates)
}

fn describe(
    cluster: &Cluster,
    gateways: Vec<GatewayStatus>,
    mut certificates: Certificates,
) -> Machines {
    certificates.add_companies(&gateways);
    let mut advice = Vec::from_iter(gateways::advice(&gateways));
    advice.extend(removals::advice(cluster, &gateways, &certificates.unproven));
    let warnings = certificates.warnings();
    Machines { advice, warnings, gateways, certificates: certificates.expiries }
}

impl Machines {
    /// No gateway is ready while a shard has no leader, and to say so would only hide the cause.
    #[must_use]
    pub fn unless_leaderless(mut self, is_every_shard_led: bool) -> Self {
        self.advice.retain(|_| is_every_shard_led);
        self
    }
}

/// A gateway's last looks, which all its callers share.
#[derive(Default)]
pub(crate) struct RecentLooks {
    exempt: NoGateways,
    gateways: Mutex<Option<(Instant, Vec<GatewayStatus>)>>,
    certificates: Mutex<Option<(Instant, Certificates)>>,
}

impl RecentLooks {
    pub fn new(exempt: NoGateways) -> Self {
        Self { exempt, ..Self::default() }
    }

    /// What is wrong, as far as the gateways alone can tell.
    pub async fn gateway_advice(&self, cluster: &Cluster, ca: Option<&CaFile>) -> Vec<Advice> {
        let gateways = self.gateways(cluster, ca).await;
        describe(cluster, gateways, Certificates::default()).advice
    }

    async fn gateways(&self, cluster: &Cluster, ca: Option<&CaFile>) -> Vec<GatewayStatus> {
        let options =
            Options { ca_file: ca.cloned(), deadline: REPLICA_WAIT, ..Options::default() };
        let look =
            gateways::survey(cluster, options, |it| self.exempt.expects_gateway(cluster, it));
        recent(&self.gateways, GATEWAYS_FRESH, look).await
    }

    pub async fn survey(&self, cluster: &Cluster, ca: Option<&CaFile>) -> Machines {
        let (gateways, certificates) = tokio::join!(
            self.gateways(cluster, ca),
            recent(&self.certificates, CERTIFICATES_FRESH, certificates::survey(cluster, ca)),
        );
        describe(cluster, gateways, certificates)
    }
}

async fn recent<T: Clone>(
    last: &Mutex<Option<(Instant, T)>>,
    fresh: Duration,
    look: impl Future<Output = T>,
) -> T {
    let mut last = last.lock().await;
    if let Some((_, seen)) = last.as_ref().filter(|(at, _)| clock::now() - *at < fresh) {
        return seen.clone();
    }
    let seen = look.await;
    last.insert((clock::now(), seen)).1.clone()
}
