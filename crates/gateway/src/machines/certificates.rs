//! When the certificates that the machines are using expire, and which machines have missed a rotation.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use futures::future::join_all;
use tollgate_wire::{
    Cluster,
    tls::{CaFile, Kind},
};

use super::inspection::{self, Unseen};
use crate::{
    api::{Expiry, GatewayStatus},
    time::to_unix_ms,
};

#[derive(Clone, Default)]
pub struct Certificates {
    pub expiries: Vec<Expiry>,
    /// The machines whose certificates our `ca.pem` refuses.
    refused: Vec<String>,
    /// Those that answer, and do not show that they refuse every removed machine's key.
    pub unproven: Vec<String>,
}

/// Looks at the replicas of all machines at once.
pub async fn survey(cluster: &Cluster, ca: Option<&CaFile>) -> Certificates {
    let mut found = Certificates::default();
    let Some(roots) = ca.map(CaFile::get) else { return found };
    let members = cluster.machines.iter().map(|it| &it.name).filter(|it| cluster.has_member(it));
    let looks = members.clone().map(|name| inspection::replicas(cluster, name, &roots));
    for (name, seen) in members.zip(join_all(looks).await) {
        let shown = || seen.iter().flatten().map(|it| &it.certificate);
        let is_foreign = seen.iter().any(|it| matches!(it, Err(Unseen::Foreign)));
        let has_all = roots.removals() >= cluster.removals();
        if cluster.removals() > 0 && seen.iter().flatten().any(|it| !(has_all && it.has_same_ca)) {
            found.unproven.push(name.clone());
        }
        if is_foreign || shown().any(|it| roots.has_revoked(it)) {
            found.refused.push(name.clone());
        } else if let Some(first) = shown().min_by_key(|it| it.expires) {
            found.add(name, Kind::Machine, Some(to_unix_ms(first.expires)));
            found.add(name, Kind::Authority, roots.authority_expires(first).map(to_unix_ms));
        }
    }
    found
}

impl Certificates {
    pub fn add_companies(&mut self, gateways: &[GatewayStatus]) {
        for gateway in gateways {
            self.add(&gateway.machine, Kind::Company, gateway.company_certificate_expires_ms);
            self.add(&gateway.machine, Kind::Intermediate, gateway.intermediate_expires_ms);
        }
    }

    fn add(&mut self, machine: &str, kind: Kind, expires_ms: Option<u64>) {
        let expiry = |expires_ms| Expiry { machine: machine.into(), kind, expires_ms };
        self.expiries.extend(expires_ms.map(expiry));
    }

    /// Machines whose certificates expire together share a sentence.
    pub fn warnings(&self) -> Vec<String> {
        let mut groups = BTreeMap::<_, Vec<&str>>::new();
        for Expiry { machine, kind, expires_ms } in &self.expiries {
            groups.entry((*kind, *expires_ms)).or_default().push(machine);
        }
        let expiring = groups.into_iter().filter_map(|((kind, ms), machines)| {
            kind.warning(&machines.join(", "), UNIX_EPOCH + Duration::from_millis(ms))
        });
        let refused = self.refused.iter().map(|name| {
            format!(
                "Machine {name} shows a certificate that ca.pem refuses. If that file is the latest, \
                 the machine has missed a rotation, and needs `tollgate cert admit {name}`."
            )
        });
        expiring.chain(refused).collect()
    }
}
