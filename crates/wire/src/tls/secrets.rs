//! Makes a cluster's keys, and keeps them in a folder from which each machine needs only its part:
//!
//! ```text
//! ca.pem                        public: every machine and every client
//! ca.key                        the operator alone, and only for a new machine or host
//! machines/NAME/replica.pem     that machine alone: a certificate and its key
//! machines/NAME/gateway.pem     likewise
//! ```

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose as Purpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::{
    ServerConfig,
    client::{WebPkiServerVerifier, danger::ServerCertVerifier, verify_server_name},
    pki_types::{ServerName, UnixTime},
    server::ParsedCertificate,
};

use super::{Identity, REPLICA, ReplicaTls, TlsError, provider, replica_name, roots};
use crate::{Cluster, Machine, durable};

const CA: &str = "ca.pem";
const CA_KEY: &str = "ca.key";
const REPLICA_IDENTITY: &str = "replica.pem";
const GATEWAY_IDENTITY: &str = "gateway.pem";

/// Fresh keys and certificates, not yet on disk.
pub struct Secrets {
    files: Vec<(PathBuf, String)>,
}

impl Secrets {
    /// Makes an authority for `cluster`, and certificates for each of its machines.
    pub fn generate(cluster: &Cluster) -> Result<Self, TlsError> {
        let key = new_key()?;
        let ca_pem = authority(cluster).self_signed(&key)?.pem();
        let files = vec![(CA.into(), ca_pem), (CA_KEY.into(), key.serialize_pem())];
        let (mut secrets, issuer) = (Self { files }, Issuer::new(authority(cluster), key));
        cluster.machines.iter().try_for_each(|machine| secrets.issue(&issuer, machine))?;
        Ok(secrets)
    }

    fn issue(&mut self, issuer: &Issuer<'_, KeyPair>, machine: &Machine) -> Result<(), TlsError> {
        let Machine { name, host, .. } = machine;
        // Such a host would let the gateway's certificate pass for a replica's.
        if host.contains('*') || host.to_ascii_lowercase().contains(REPLICA) {
            return Err(TlsError::BadName(host.clone()));
        }
        let names = [None, Some(name.as_str())].map(|each| replica_name(each).to_str().into());
        let purposes = [Purpose::ServerAuth, Purpose::ClientAuth];
        let replica = identity(issuer, &format!("replicas on {name}"), names.into(), &purposes)?;
        let names = [host, "localhost", "127.0.0.1", "::1"].map(String::from);
        let purposes = [Purpose::ServerAuth];
        let gateway = identity(issuer, &format!("gateway on {name}"), names.into(), &purposes)?;
        let folder = machine_folder(name)?;
        self.files.push((folder.join(REPLICA_IDENTITY), replica));
        self.files.push((folder.join(GATEWAY_IDENTITY), gateway));
        Ok(())
    }

    /// Writes them under `dir`, for their owner's eyes only. It never overwrites a key.
    pub fn write(&self, dir: &Path) -> Result<(), TlsError> {
        self.files.iter().try_for_each(|(name, text)| {
            let path = dir.join(name);
            write_private(&path, text).map_err(|error| TlsError::Unwritable(path, error))
        })
    }
}

/// A folder of secrets, or the part of one that a machine was given.
#[derive(Clone, Debug)]
pub struct SecretsDir(PathBuf);

impl SecretsDir {
    /// Names the folder. Nothing is read yet.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    /// Where the authority's certificate is: all that a client needs besides its token.
    pub fn ca_path(&self) -> PathBuf {
        self.0.join(CA)
    }

    /// The authority's certificate.
    pub fn ca_pem(&self) -> Result<Vec<u8>, TlsError> {
        read(&self.ca_path())
    }

    /// For the replicas on `machine`. A certificate that their peers would refuse is an error here.
    pub fn replica(&self, machine: &str) -> Result<ReplicaTls, TlsError> {
        let path = self.0.join(machine_folder(machine)?).join(REPLICA_IDENTITY);
        let (roots, identity) = (roots(&self.ca_pem()?)?, Identity::from_pem(&read(&path)?)?);
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
            .build()
            .expect("there is a root, and no revocation list");
        let own = identity.chain.first().ok_or(rustls::Error::NoCertificatesPresented)?;
        verifier
            .verify_server_cert(own, &[], &replica_name(Some(machine)), &[], UnixTime::now())
            .map_err(|error| TlsError::Foreign(path, error))?;
        ReplicaTls::new(roots, identity)
    }

    /// For the gateway on `machine`. The caller adds the protocols that it speaks.
    pub fn gateway(&self, machine: &str) -> Result<ServerConfig, TlsError> {
        let path = self.0.join(machine_folder(machine)?).join(GATEWAY_IDENTITY);
        let Identity { chain, key } = Identity::from_pem(&read(&path)?)?;
        let builder = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?;
        Ok(builder.with_no_client_auth().with_single_cert(chain, key)?)
    }

    /// For a client of the cluster.
    pub fn client(&self) -> Result<Arc<rustls::ClientConfig>, TlsError> {
        super::client_config(&self.ca_pem()?)
    }

    /// Whether the certificate of a machine's gateway is for the host that it has now.
    pub fn gateway_names_host(&self, machine: &Machine) -> Result<bool, TlsError> {
        let path = self.0.join(machine_folder(&machine.name)?).join(GATEWAY_IDENTITY);
        let Identity { chain, .. } = Identity::from_pem(&read(&path)?)?;
        let own = chain.first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let own = ParsedCertificate::try_from(own)?;
        let host = ServerName::try_from(machine.host.as_str());
        Ok(host.is_ok_and(|host| verify_server_name(&own, &host).is_ok()))
    }

    /// Gives a machine its certificates if it has none, or a new one for its gateway if its host has
    /// changed. Returns whether it made any, for which it needs `ca.key`.
    pub fn certify(&self, cluster: &Cluster, machine: &Machine) -> Result<bool, TlsError> {
        let folder = self.0.join(machine_folder(&machine.name)?);
        let is_new = !folder.exists();
        let is_due = is_new || !self.gateway_names_host(machine)?;
        if is_due {
            let key = KeyPair::from_pem(&String::from_utf8_lossy(&read(&self.0.join(CA_KEY))?))?;
            let mut secrets = Secrets { files: Vec::new() };
            secrets.issue(&Issuer::new(authority(cluster), key), machine)?;
            if is_new {
                secrets.write(&self.0)?;
            } else {
                let (_, text) = secrets.files.pop().expect("the gateway's comes last");
                let path = folder.join(GATEWAY_IDENTITY);
                replace_private(&path, &text).map_err(|error| TlsError::Unwritable(path, error))?;
            }
        }
        self.replica(&machine.name).map(|_| is_due)
    }
}

/// The authority's certificate but for its key. It depends on the cluster's ID alone, so it need
/// not be parsed back in order to issue more.
fn authority(cluster: &Cluster) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Tollgate {}", cluster.id));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// A new key and its certificate, in one PEM text.
fn identity(
    issuer: &Issuer<'_, KeyPair>,
    subject: &str,
    names: Vec<String>,
    purposes: &[Purpose],
) -> Result<String, TlsError> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.is_ca = IsCa::ExplicitNoCa;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = purposes.to_vec();
    params.use_authority_key_identifier_extension = true;
    let key = new_key()?;
    Ok(params.signed_by(&key, issuer)?.pem() + &key.serialize_pem())
}

fn machine_folder(name: &str) -> Result<PathBuf, TlsError> {
    if Path::new(name).file_name() != Some(name.as_ref()) {
        return Err(TlsError::BadName(name.to_owned()));
    }
    Ok(Path::new("machines").join(name))
}

fn read(path: &Path) -> Result<Vec<u8>, TlsError> {
    let text = crate::text::read(path).map(String::into_bytes);
    text.map_err(|error| TlsError::Unreadable(path.to_owned(), error))
}

fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let folder = path.parent().expect("it was joined to one");
    durable::create_folder(folder, 0o700)?;
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    durable::sync_folder(folder)
}

fn replace_private(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    if draft.exists() {
        fs::remove_file(&draft)?;
    }
    write_private(&draft, text)?;
    fs::rename(draft, path)?;
    durable::sync_folder(path.parent().expect("it was joined to one"))
}

/// Not the library's default, P-384: `ring` has no fast code for that curve, and a burst of
/// handshakes took seconds to clear.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

#[test]
fn handshakes_use_only_curves_that_are_fast() {
    let groups: Vec<_> = provider().kx_groups.iter().map(|group| group.name()).collect();
    assert_eq!(groups, [rustls::NamedGroup::X25519, rustls::NamedGroup::secp256r1]);
    let key = KeyPair::from_pem(&new_key().unwrap().serialize_pem()).unwrap();
    assert_eq!(key.algorithm(), &PKCS_ECDSA_P256_SHA256);
}
