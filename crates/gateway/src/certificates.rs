//! The gateway's certificates, as they now are on disk.

use std::{path::Path, time::SystemTime};

use tollgate_wire::tls::{
    CaFile, CompanyCertificate, GatewayTls, Kind, SecretsDir, TlsError, Watched,
};

pub struct Certificates {
    /// For accepting callers.
    pub tls: Watched<GatewayTls>,
    /// For trusting replicas.
    pub ca: CaFile,
    pub company: Option<CompanyCertificate>,
    machine: String,
}

impl Certificates {
    pub fn watch(
        secrets: &Path,
        machine: &str,
        company: Option<CompanyCertificate>,
    ) -> Result<Self, TlsError> {
        let secrets = SecretsDir::new(secrets);
        let tls = secrets.watch_gateway(machine, company.clone())?;
        Ok(Self { tls, ca: secrets.watch_ca()?, company, machine: machine.into() })
    }

    pub fn expiries(&self) -> Vec<(Kind, SystemTime)> {
        let mut expiries = self.tls.get().expiries.clone();
        expiries.extend(self.company.as_ref().map(|it| (Kind::Company, it.validity().end)));
        let rest = self.company.as_ref().and_then(CompanyCertificate::rest_of_chain_expires);
        expiries.extend(rest.map(|at| (Kind::Intermediate, at)));
        expiries
    }

    /// A sentence on each that expires soon.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.expiries().into_iter().filter_map(|(kind, at)| kind.warning(&self.machine, at))
    }
}
