//! Keeps a cluster's keys in a folder from which each machine needs only its part:
//!
//! ```text
//! ca.pem                        public: every machine and every client
//! ca.key                        the operator alone, to rotate, and for a new machine or host
//! ca.next.key                   likewise, while the authority is being replaced
//! machines/NAME/replica.pem     that machine alone: a certificate and its key
//! machines/NAME/gateway.pem     likewise
//! ```

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use rustls::{ServerConfig, pki_types::ServerName};

use super::{
    CaFile, Certificate, CompanyCertificate, GatewayTls, Identity, MACHINE_LIFETIME, ReplicaTls,
    Roots, Series, TlsError, Watched,
    authority::{Authority, Issued},
    bears_name, parse_file, replica_name, roots,
};
use crate::{Cluster, Machine, durable};

pub(super) const CA: &str = "ca.pem";
pub(super) const CA_KEY: &str = "ca.key";
const MACHINES: &str = "machines";
const REPLICA_IDENTITY: &str = "replica.pem";
const GATEWAY_IDENTITY: &str = "gateway.pem";

/// Fresh keys and certificates, not yet on disk.
#[derive(Default)]
pub struct Secrets {
    pub(super) files: Vec<(PathBuf, String)>,
}

impl Secrets {
    /// Makes an authority for `cluster`, and certificates for each of its machines.
    pub fn generate(cluster: &Cluster) -> Result<Self, TlsError> {
        let authority = Authority::generate(cluster)?;
        let files =
            vec![(CA.into(), authority.pem(0)?), (CA_KEY.into(), authority.key.serialize_pem())];
        let mut secrets = Self { files };
        for machine in &cluster.machines {
            secrets.add(&machine.name, authority.issue(machine, 0, MACHINE_LIFETIME)?)?;
        }
        Ok(secrets)
    }

    pub(super) fn add(&mut self, machine: &str, issued: Issued) -> Result<(), TlsError> {
        let folder = machine_folder(machine)?;
        self.files.push((folder.join(REPLICA_IDENTITY), issued.replica));
        self.files.push((folder.join(GATEWAY_IDENTITY), issued.gateway));
        Ok(())
    }

    /// Writes them under `dir`, for their owner's eyes only. It never overwrites a key.
    pub fn write(&self, dir: &Path) -> Result<(), TlsError> {
        self.save(dir, |path, text| create_private(path, text)?.sync_all())
    }

    /// Writes them in order, each in place of the file that is there.
    pub(super) fn replace(&self, dir: &Path) -> Result<(), TlsError> {
        self.save(dir, replace_file)
    }

    fn save(&self, dir: &Path, write: fn(&Path, &str) -> io::Result<()>) -> Result<(), TlsError> {
        self.files.iter().try_for_each(|(name, text)| {
            let path = dir.join(name);
            let folder = path.parent().expect("it was joined to one");
            durable::create_folder(folder, 0o700)
                .and_then(|()| write(&path, text))
                .and_then(|()| durable::sync_folder(folder))
                .map_err(|error| TlsError::Unwritable(path, error))
        })
    }
}

/// A folder of secrets, or the part of one that a machine was given.
#[derive(Clone, Debug)]
pub struct SecretsDir(pub(super) PathBuf);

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
        self.parse(CA, |pem| Ok(pem.to_vec()))
    }

    /// What that file says.
    pub fn roots(&self) -> Result<Arc<Roots>, TlsError> {
        self.parse(CA, roots)
    }

    /// The same, kept up to date.
    pub fn watch_ca(&self) -> Result<CaFile, TlsError> {
        let dir = self.clone();
        Watched::start(vec![self.ca_path()], move || dir.parse(CA, Roots::from_pem))
    }

    /// For the replicas on `machine`. A certificate that their peers would refuse is an error here.
    pub fn replica(&self, machine: &str) -> Result<ReplicaTls, TlsError> {
        let (roots, name) = (self.roots()?, replica_name(Some(machine)));
        let identity = self.checked_identity(&roots, machine, REPLICA_IDENTITY, &name)?;
        ReplicaTls::new(roots, identity)
    }

    /// The same, kept up to date.
    pub fn watch_replica(&self, machine: &str) -> Result<Watched<ReplicaTls>, TlsError> {
        self.watch(machine, REPLICA_IDENTITY, Self::replica)
    }

    /// For the gateway on `machine`.
    pub fn gateway(&self, machine: &str) -> Result<ServerConfig, TlsError> {
        Ok(Arc::unwrap_or_clone(self.gateway_tls(machine, None)?.accept))
    }

    /// The same, kept up to date, and with the company's certificate for the callers that it suits.
    pub fn watch_gateway(
        &self,
        machine: &str,
        company: Option<CompanyCertificate>,
    ) -> Result<Watched<GatewayTls>, TlsError> {
        self.watch(machine, GATEWAY_IDENTITY, move |dir, machine| {
            dir.gateway_tls(machine, company.clone())
        })
    }

    fn gateway_tls(
        &self,
        machine: &str,
        company: Option<CompanyCertificate>,
    ) -> Result<GatewayTls, TlsError> {
        let (roots, name) = (self.roots()?, "localhost".try_into().expect("it is a valid name"));
        let identity = self.checked_identity(&roots, machine, GATEWAY_IDENTITY, &name)?;
        GatewayTls::new(&roots, identity, company)
    }

    /// For a client of the cluster.
    pub fn client(&self) -> Result<Arc<rustls::ClientConfig>, TlsError> {
        super::client_config(&self.ca_pem()?)
    }

    /// Whether the certificate of a machine's gateway is for the host that it has now.
    pub fn gateway_names_host(&self, machine: &Machine) -> Result<bool, TlsError> {
        let Identity { certified, .. } = self.identity(&machine.name, GATEWAY_IDENTITY)?;
        let host = ServerName::try_from(machine.host.as_str());
        Ok(host.is_ok_and(|host| bears_name(&certified.cert[0], &host)))
    }

    /// Gives a machine its certificates if it lacks any or has yet to join, or a new one for its
    /// gateway if its host has changed. Returns whether it made any, for which it needs `ca.key`.
    pub fn certify(&self, cluster: &Cluster, machine: &Machine) -> Result<bool, TlsError> {
        let folder = machine_folder(&machine.name)?;
        let mut secrets = Secrets::default();
        let is_written =
            |name| fs::metadata(self.0.join(&folder).join(name)).is_ok_and(|it| it.len() > 0);
        // A failed attempt to add it may have left some, and rotations pass over all but members.
        let is_left_over = !cluster.has_member(&machine.name);
        if is_left_over || ![REPLICA_IDENTITY, GATEWAY_IDENTITY].into_iter().all(is_written) {
            let series = self.latest_series(cluster)?;
            secrets
                .add(&machine.name, self.authority()?.issue(machine, series, MACHINE_LIFETIME)?)?;
            return secrets.replace(&self.0).map(|()| true);
        }
        self.replica(&machine.name)?;
        if self.gateway_names_host(machine)? {
            return Ok(false);
        }
        // The two expire together, so the gateway can warn for both.
        let Certificate { series, expires, .. } = self.certificate(&machine.name)?;
        let left = expires.duration_since(SystemTime::now()).unwrap_or_default();
        let issued = self.authority()?.issue(machine, series, left)?;
        secrets.files.push((folder.join(GATEWAY_IDENTITY), issued.gateway));
        secrets.replace(&self.0).map(|()| true)
    }

    /// The authority that signs.
    pub(super) fn authority(&self) -> Result<Authority, TlsError> {
        let (roots, path) = (self.roots()?, self.0.join(CA_KEY));
        if !path.exists() {
            return Err(TlsError::NoAuthorityKey(path));
        }
        parse_file(&path, |pem| Authority::find(&roots, pem))
    }

    /// The certificate of a machine's replicas, unchecked.
    pub(super) fn certificate(&self, machine: &str) -> Result<Certificate, TlsError> {
        Ok(self.identity(machine, REPLICA_IDENTITY)?.own)
    }

    /// The highest series that has been given out, also to a machine that has since been removed.
    pub(super) fn latest_series(&self, cluster: &Cluster) -> Result<Series, TlsError> {
        let names =
            cluster.machines.iter().map(|it| &it.name).chain(cluster.machine_versions.keys());
        let issued = names.filter_map(|name| self.certificate(name).ok());
        Ok(issued.map(|it| it.series).fold(self.roots()?.series(), Series::max))
    }

    fn identity(&self, machine: &str, file: &str) -> Result<Identity, TlsError> {
        self.parse(machine_folder(machine)?.join(file), Identity::from_pem)
    }

    fn checked_identity(
        &self,
        roots: &Roots,
        machine: &str,
        file: &str,
        name: &ServerName,
    ) -> Result<Identity, TlsError> {
        let identity = self.identity(machine, file)?;
        let path = self.0.join(machine_folder(machine)?).join(file);
        match roots.check(&identity, name) {
            Ok(()) => Ok(identity),
            Err(TlsError::Unusable(error)) => Err(TlsError::Foreign(path, error)),
            Err(error) => Err(error.in_file(&path)),
        }
    }

    fn watch<T: Send + Sync + 'static>(
        &self,
        machine: &str,
        file: &str,
        load: impl Fn(&Self, &str) -> Result<T, TlsError> + Send + 'static,
    ) -> Result<Watched<T>, TlsError> {
        let paths = vec![self.ca_path(), self.0.join(machine_folder(machine)?).join(file)];
        let (dir, machine) = (self.clone(), machine.to_owned());
        Watched::start(paths, move || load(&dir, &machine))
    }

    fn parse<T>(
        &self,
        name: impl AsRef<Path>,
        parse: impl FnOnce(&[u8]) -> Result<T, TlsError>,
    ) -> Result<T, TlsError> {
        parse_file(&self.0.join(name), parse).map_err(|error| match error {
            TlsError::Unreadable(path, error) => TlsError::NotCopied(path, error),
            other => other,
        })
    }
}

fn machine_folder(name: &str) -> Result<PathBuf, TlsError> {
    if Path::new(name).file_name() != Some(name.as_ref()) {
        return Err(TlsError::BadName(name.to_owned()));
    }
    Ok(Path::new(MACHINES).join(name))
}

fn create_private(path: &Path, text: &str) -> io::Result<File> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    Ok(file)
}

/// The new file has the old one's owner and mode, so that whoever could read it still can.
fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    if draft.exists() {
        fs::remove_file(&draft)?;
    }
    let file = create_private(&draft, text)?;
    if let Ok(old) = fs::metadata(path) {
        fchown(&file, Some(old.uid()), Some(old.gid()))?;
        file.set_permissions(old.permissions())?;
    }
    file.sync_all()?;
    durable::sync_folder(path.parent().expect("it was joined to one"))?;
    fs::rename(draft, path)
}
