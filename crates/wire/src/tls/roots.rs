//! What `ca.pem` says: which authorities are trusted, and from which series on.

use std::{path::PathBuf, sync::Arc, time::SystemTime};

use rustls::{
    CommonState, RootCertStore,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier},
    pki_types::{ServerName, UnixTime},
};

use super::{
    Certificate, Identity, Kind, Series, TlsError, Watched, identity, parse_file, provider,
};

/// The contents of `ca.pem`. It has one authority, and two while that is being replaced.
#[derive(Debug)]
pub struct Roots {
    pub(super) store: Arc<RootCertStore>,
    pub(super) authorities: Vec<Certificate>,
    /// A protocol name that stands for exactly this file. A server accepts its own in ALPN, so a
    /// handshake shows whether it has the same file.
    pub(super) fingerprint: Vec<u8>,
}

/// A `ca.pem` whose changes are taken up.
pub type CaFile = Watched<Roots>;

impl CaFile {
    /// Reads the file, and keeps watching it.
    pub fn watch(path: impl Into<PathBuf>) -> Result<Self, TlsError> {
        let path = path.into();
        Self::start(vec![path.clone()], move || parse_file(&path, Roots::from_pem))
    }
}

impl Roots {
    pub fn from_pem(ca_pem: &[u8]) -> Result<Self, TlsError> {
        let (mut store, mut authorities) = (RootCertStore::empty(), Vec::new());
        let mut hasher = blake3::Hasher::new();
        for der in identity::certificates(ca_pem)? {
            authorities.push(Certificate::parse(&der)?);
            hasher.update(&der);
            store.add(der)?;
        }
        // They only exclude the earlier series, which `has_revoked` refuses with a clearer error.
        store.roots.iter_mut().for_each(|root| root.name_constraints = None);
        let fingerprint = format!("tollgate-ca-{}", &hasher.finalize().to_hex()[..32]).into();
        Ok(Self { store: store.into(), authorities, fingerprint })
    }

    /// Whether the certificate that a handshake has verified, perhaps by an earlier file, has since been
    /// rotated out. It is false if the other end has shown none.
    pub fn has_revoked_peer(&self, connection: &CommonState) -> bool {
        matches!(connection.peer_certificates(), Some([own, ..]) if self.has_revoked_der(own))
    }

    /// Whether a certificate is of a series that is too old, or of an authority that is not here.
    pub fn has_revoked(&self, certificate: &Certificate) -> bool {
        self.authority_of(certificate).is_none_or(|it| certificate.series < it.series)
    }

    pub(super) fn has_revoked_der(&self, der: &[u8]) -> bool {
        Certificate::parse(der).ok().is_none_or(|it| self.has_revoked(&it))
    }

    /// Whether a server that was dialled with [`inspector_config`](super::inspector_config) has this file too.
    pub fn is_shared_by(&self, connection: &CommonState) -> bool {
        connection.alpn_protocol() == Some(&self.fingerprint)
    }

    /// When the authority that has signed `certificate` expires.
    pub fn authority_expires(&self, certificate: &Certificate) -> Option<SystemTime> {
        Some(self.authority_of(certificate)?.expires)
    }

    /// The series of the last rotation that was completed.
    pub fn series(&self) -> Series {
        self.authorities.iter().map(|it| it.series).max().unwrap_or(0)
    }

    /// How many machines had been removed when that rotation began. Their keys are refused.
    pub fn removals(&self) -> u32 {
        self.authorities.iter().map(|it| it.removals).max().unwrap_or(0)
    }

    fn authority_of(&self, certificate: &Certificate) -> Option<&Certificate> {
        let copies = self.authorities.iter().filter(|it| it.subject == certificate.issuer);
        copies.max_by_key(|it| it.series)
    }

    pub(super) fn verifier(&self) -> Arc<WebPkiServerVerifier> {
        WebPkiServerVerifier::builder_with_provider(self.store.clone(), provider())
            .build()
            .expect("there is a root, and no revocation list")
    }

    /// Fails if those who have this file would refuse a machine's certificate under `name`.
    pub(super) fn check(&self, identity: &Identity, name: &ServerName) -> Result<(), TlsError> {
        identity.own.check_dates(Kind::Machine)?;
        self.verifier().verify_server_cert(
            &identity.certified.cert[0],
            &[],
            name,
            &[],
            UnixTime::now(),
        )?;
        if self.has_revoked(&identity.own) { Err(TlsError::Revoked) } else { Ok(()) }
    }
}
