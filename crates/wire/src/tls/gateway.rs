//! Which certificate a gateway shows: its machine's, or the company's own.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use rustls::{
    ServerConfig,
    pki_types::ServerName,
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};

use super::{
    Identity, Kind, NATIVE_PROTOCOL, Roots, TlsError, Watched, bears_name, identity, parse_file,
    provider,
};

/// A certificate from outside the cluster, whose renewals are taken up.
#[derive(Clone, Debug)]
pub struct CompanyCertificate(Watched<Identity>);

impl CompanyCertificate {
    /// Reads the chain and its key, which without a file of its own is in the chain's.
    pub fn watch(chain: &Path, key: Option<&Path>) -> Result<Self, TlsError> {
        let [chain, key] = [chain, key.unwrap_or(chain)].map(PathBuf::from);
        let mut is_renewal = false;
        let watched = Watched::start(vec![chain.clone(), key.clone()], move || {
            let certificates = parse_file(&chain, identity::certificates)?;
            let identity = Identity::new(certificates, parse_file(&key, identity::key)?);
            let identity = identity.map_err(|error| match error {
                TlsError::Damaged => error.in_file(&chain),
                _ => error.in_file(&key),
            })?;
            if !identity.own.has_names {
                return Err(TlsError::Nameless.in_file(&chain));
            }
            // Wrong dates must not keep a machine from starting. The status tells of them.
            if std::mem::replace(&mut is_renewal, true) {
                identity.own.check_dates(Kind::Company).map_err(|error| error.in_file(&chain))?;
            }
            Ok(identity)
        });
        watched.map(Self)
    }

    /// When it begins, and when it expires or the intermediate that has signed it does.
    pub fn validity(&self) -> Range<SystemTime> {
        let Identity { own, issuers, .. } = &*self.0.get();
        let issuer = issuers.first().filter(|it| !it.is_from(it)).unwrap_or(own);
        own.starts..own.expires.min(issuer.expires)
    }

    /// When the first of the chain's further certificates expires. That only earns a warning, since
    /// callers go by their own copy of a root, which may be newer than ours or need no cross-signature.
    pub fn rest_of_chain_expires(&self) -> Option<SystemTime> {
        let Identity { issuers, .. } = &*self.0.get();
        let rest = issuers.iter().enumerate().filter(|&(level, it)| level > 0 || it.is_from(it));
        rest.map(|(_, it)| it.expires).min()
    }
}

/// How a gateway accepts its callers.
#[derive(Debug)]
pub struct GatewayTls {
    pub accept: Arc<ServerConfig>,
    /// When its machine's certificate expires, and the authority that has signed it.
    pub expiries: Vec<(Kind, SystemTime)>,
}

impl GatewayTls {
    pub(super) fn new(
        roots: &Roots,
        machine: Identity,
        company: Option<CompanyCertificate>,
    ) -> Result<Self, TlsError> {
        let mut expiries = vec![(Kind::Machine, machine.own.expires)];
        expiries.extend(roots.authority_expires(&machine.own).map(|at| (Kind::Authority, at)));
        let mut accept = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Choice { machine: machine.certified, company }));
        accept.alpn_protocols =
            [b"h2", &b"http/1.1"[..], &roots.fingerprint, NATIVE_PROTOCOL].map(Vec::from).into();
        Ok(Self { accept: accept.into(), expiries })
    }
}

#[derive(Debug)]
struct Choice {
    machine: Arc<CertifiedKey>,
    company: Option<CompanyCertificate>,
}

impl ResolvesServerCert for Choice {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let company = self.company.as_ref().map(|it| it.0.get()).filter(|it| suits(it, &hello));
        Some(company.map_or_else(|| self.machine.clone(), |it| it.certified.clone()))
    }
}

/// Whether a caller can use the company's certificate. Tollgate's own programs trust only the cluster's
/// authority, and a caller that has dialled an address sends no name.
fn suits(company: &Identity, hello: &ClientHello<'_>) -> bool {
    if hello.alpn().is_some_and(|mut offered| offered.any(|it| it == NATIVE_PROTOCOL)) {
        return false;
    }
    hello.server_name().map_or(company.own.names_an_address, |name| {
        ServerName::try_from(name).is_ok_and(|name| bears_name(&company.certified.cert[0], &name))
    })
}
