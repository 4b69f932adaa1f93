//! The file that tells a store's folder from the bare mount point under it, and from any other store's folder.

use std::{
    fs::{self, Permissions},
    io::ErrorKind,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_wire::durable;

use super::{Bucket, Url, url::Place};
use crate::object::Unsound;

const NAME: &str = "tollgate-store";
const NOTE: &str = "Tollgate ships to this folder only while this file is here.\n";
const ID_LABEL: &str = "id: ";

/// The markers of `fc1cbfc0` have none.
fn id_in(marker: &[u8]) -> Option<&str> {
    str::from_utf8(marker).ok()?.lines().find_map(|it| it.strip_prefix(ID_LABEL)).map(str::trim)
}

fn read(dir: &Path) -> Result<Option<Vec<u8>>> {
    let path = dir.join(NAME);
    match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

impl Url {
    /// Creates its folder and its marker as far as they are missing, and gives the ID in that. S3 has neither.
    pub fn create_folder(&self) -> Result<Option<String>> {
        let Place::Folder(dir) = &self.place else { return Ok(None) };
        if let Some(id) = read(dir)?.as_deref().and_then(id_in) {
            return Ok(Some(id.into()));
        }
        let (path, id) = (dir.join(NAME), format!("{:032x}", rand::random::<u128>()));
        durable::create_folder(dir, 0o700)
            .and_then(|()| {
                durable::replace_file(&path, format!("{NOTE}{ID_LABEL}{id}\n").as_bytes())
            })
            .with_context(|| format!("cannot create {}", dir.display()))?;
        // It holds no secret, and the servers may run as another user. Some file servers have no modes to set.
        _ = fs::set_permissions(path, Permissions::from_mode(0o644));
        Ok(Some(id))
    }

    /// Whether this machine has the store there, which has this `id` if it has any.
    pub fn is_mounted(&self, id: Option<&str>) -> Result<bool> {
        let Place::Folder(dir) = &self.place else { return Ok(true) };
        Ok(read(dir)?.is_some_and(|marker| id.is_none() || id_in(&marker) == id))
    }
}

impl Bucket {
    /// Passes `result` on, unless it tells of a loss while the volume is away, which is no loss.
    pub async fn unless_away<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|it| it.is::<Unsound>()) {
            self.check_volume().await?;
        }
        result
    }

    /// Fails if the store is a folder whose volume is away, or has been replaced by another store's.
    pub async fn check_volume(&self) -> Result<()> {
        const FAILURE: &str = "cannot write to the store";
        if !self.is_on_disk {
            return Ok(());
        }
        let top = Self { folder: String::new(), inherited: Vec::new(), ..self.clone() };
        if let Some(id) = &self.store_id {
            if let Some((_, marker)) = top.get(NAME).await.context(FAILURE)? {
                ensure!(
                    id_in(&marker) == Some(id),
                    "the folder's file {NAME} is not that of the attached store; mount the right volume"
                );
                return Ok(());
            }
        } else if top.has(NAME).await.context(FAILURE)? {
            return Ok(());
        }
        bail!("the store's folder lacks the file {NAME}; mount its volume")
    }
}
