//! What a rotation writes to the operator's folder.
//!
//! First every machine gets a certificate of the next series, which all accept. Once all show it, `ca.pem`
//! is told to refuse the earlier series. No state is kept between the two: a rotation that is begun
//! again takes yet another series, so a machine that was removed meanwhile keeps nothing of value.

use std::{
    fs::{self, File},
    time::Duration,
};

use super::{
    Kind, Secrets, SecretsDir, Series, TlsError,
    authority::Authority,
    parse_file,
    secrets::{CA, CA_KEY},
};
use crate::{Cluster, Machine};

const NEXT_CA_KEY: &str = "ca.next.key";

/// The operator's folder, which no other command is changing.
pub struct Rotation {
    dir: SecretsDir,
    _lock: File,
}

impl Rotation {
    pub fn open(dir: &SecretsDir) -> Result<Self, TlsError> {
        dir.roots()?;
        let lock =
            File::open(&dir.0).map_err(|error| TlsError::Unreadable(dir.0.clone(), error))?;
        // A file system that has no locks for folders is no reason to stop.
        if matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock)) {
            return Err(TlsError::Busy(dir.0.clone()));
        }
        Ok(Self { dir: dir.clone(), _lock: lock })
    }

    /// Adds a second authority to `ca.pem`, unless one is already waiting there. It signs nothing yet.
    pub fn add_authority(&self, cluster: &Cluster) -> Result<(), TlsError> {
        if self.waiting_authority().is_some() {
            return Ok(());
        }
        let next = Authority::generate(cluster)?;
        let known = String::from_utf8_lossy(&self.dir.ca_pem()?).trim_end().to_owned();
        let both = format!("{known}\n{}", next.pem(0)?);
        self.write([(NEXT_CA_KEY, next.key.serialize_pem()), (CA, both)])
    }

    /// Fails unless the present authority can sign, or else the one that was added.
    pub fn check_authority(&self, added: bool) -> Result<(), TlsError> {
        let authority = if added { self.next_authority()? } else { self.dir.authority()? };
        authority.own.check_dates(Kind::Authority).map_err(|it| it.in_file(&self.dir.ca_path()))
    }

    /// Lets the authority that was added sign from now on. Everybody must already trust it.
    pub fn switch_authority(&self) -> Result<(), TlsError> {
        self.write([(CA_KEY, self.next_authority()?.key.serialize_pem())])
    }

    /// The highest series that this folder has given out.
    pub fn latest_series(&self, cluster: &Cluster) -> Result<Series, TlsError> {
        self.dir.latest_series(cluster)
    }

    /// Whether a rotation has left this machine out.
    pub fn has_left_out(&self, machine: &str) -> Result<bool, TlsError> {
        let roots = self.dir.roots()?;
        Ok(self.dir.certificate(machine).is_ok_and(|it| roots.has_revoked(&it)))
    }

    /// Gives these machines new keys and certificates.
    pub fn issue(
        &self,
        machines: &[Machine],
        series: Series,
        lifetime: Duration,
    ) -> Result<(), TlsError> {
        let (authority, mut secrets) = (self.dir.authority()?, Secrets::default());
        for machine in machines {
            secrets.add(&machine.name, authority.issue(machine, series, lifetime)?)?;
        }
        secrets.replace(&self.dir.0)
    }

    /// Makes `ca.pem` refuse every earlier series, and every authority whose key we have given up.
    /// The machines that `cluster` has removed must have got none of this series.
    pub fn revoke_before(&self, series: Series, cluster: &Cluster) -> Result<(), TlsError> {
        let mut text = self.dir.authority()?.pem_after_removals(series, cluster.removals())?;
        if let Some(next) = self.waiting_authority() {
            text += &next.pem(series)?;
        }
        self.write([(CA, text)])
    }

    /// Whether some certificates of the present authority bear no series, so that only Tollgate's own
    /// programs can be told to refuse them.
    pub fn has_unnumbered_certificates(&self) -> Result<bool, TlsError> {
        Ok(self.dir.authority()?.predates_series())
    }

    /// Ends any change of authority. Until then, the command that makes it can be run again.
    pub fn finish_switch(&self) -> Result<(), TlsError> {
        let path = self.dir.0.join(NEXT_CA_KEY);
        if !path.exists() || self.waiting_authority().is_some() {
            return Ok(());
        }
        fs::remove_file(&path).map_err(|error| TlsError::Unwritable(path, error))
    }

    /// The one that was added, unless it has begun to sign.
    fn waiting_authority(&self) -> Option<Authority> {
        let signs = |next: &Authority| self.dir.authority().is_ok_and(|it| it.own == next.own);
        self.next_authority().ok().filter(|next| !signs(next))
    }

    fn next_authority(&self) -> Result<Authority, TlsError> {
        let (roots, path) = (self.dir.roots()?, self.dir.0.join(NEXT_CA_KEY));
        if !path.exists() {
            return Err(TlsError::NoNextAuthority);
        }
        parse_file(&path, |pem| Authority::find(&roots, pem))
    }

    fn write<const N: usize>(&self, files: [(&str, String); N]) -> Result<(), TlsError> {
        Secrets { files: files.map(|(name, text)| (name.into(), text)).into() }.replace(&self.dir.0)
    }
}
