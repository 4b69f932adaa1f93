//! The few calls that are made of a store. Each names its object if it fails.
//!
//! A call says that an object is absent only if the store has said so, and any other outcome is an error. A call
//! fails after a time without progress, however long the whole of it takes, unless its caller sets a deadline.

#[cfg(test)]
pub mod fake;
mod folder;
mod http;
mod marker;
mod s3;
#[cfg(test)]
mod tests;
mod url;
mod worker;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use tokio::time::timeout;
use tollgate_wire::StoreTarget;

pub use self::url::Url;
use self::{
    url::Place,
    worker::{Call, Worker},
};
use crate::{Lane, object::Unsound};

/// How long a call may be silent, unless its caller says otherwise.
const PATIENCE: Duration = Duration::from_secs(30);

/// A folder of a store.
#[derive(Clone)]
pub struct Bucket {
    worker: Arc<Worker>,
    is_on_disk: bool,
    /// What the marker in the store's folder must say, if that is known.
    store_id: Option<String>,
    /// Its name from the store's URL on, which is how users know it.
    folder: String,
    /// The folders whose objects it shows beside its own, nearest first. Nothing is written there.
    inherited: Vec<String>,
    patience: Duration,
    /// The most that a call may take, although it makes progress.
    deadline: Option<Duration>,
    /// Its calls end once this is gone.
    owner: Option<Weak<()>>,
}

impl Bucket {
    /// Opens a store for calls from the threads of `lane`. That asks nothing of the store, so it cannot hang.
    pub fn open(url: &Url, lane: Lane) -> Result<Self> {
        Ok(Self {
            worker: Worker::of(url, lane)?,
            is_on_disk: matches!(url.place, Place::Folder(_)),
            store_id: None,
            folder: String::new(),
            inherited: Vec::new(),
            patience: PATIENCE,
            deadline: None,
            owner: None,
        })
    }

    /// Opens the store that a cluster has attached.
    pub fn attached(target: &StoreTarget, lane: Lane) -> Result<Self> {
        Ok(Self { store_id: target.id.clone(), ..Self::open(&Url::recorded(&target.url)?, lane)? })
    }

    /// One of its folders.
    pub fn within(&self, folder: &str) -> Self {
        let inherited = self.inherited.iter().map(|it| format!("{it}{folder}/")).collect();
        Self { folder: self.full_name(folder) + "/", inherited, ..self.clone() }
    }

    /// One of its folders, which also shows what these others of its folders have.
    pub fn within_inheriting(&self, folder: &str, others: impl Iterator<Item = String>) -> Self {
        let inherited = others.map(|it| self.full_name(&it) + "/").collect();
        Self { inherited, ..self.within(folder) }
    }

    /// The full names that an object may have.
    fn full_names(&self, name: &str) -> Vec<String> {
        [&self.folder].into_iter().chain(&self.inherited).map(|it| format!("{it}{name}")).collect()
    }

    /// What to call an object that it lacks.
    pub fn missing_name(&self, name: &str) -> String {
        let others = self.inherited.iter().map(|it| format!(" (or in {it})")).collect::<String>();
        self.full_name(name) + &others
    }

    /// The same folder, where each call may be silent for this long.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// The same folder, where each call must end in this time. It is for a caller that can do without the answer.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { deadline: Some(deadline), ..self.with_patience(deadline * 4 / 5) }
    }

    /// An object's name from the store's URL on.
    pub fn full_name(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    /// The same folder, whose calls fail soon after `owner` has been dropped.
    pub fn owned_by(&self, owner: Weak<()>) -> Self {
        Self { owner: Some(owner), ..self.clone() }
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.check_volume().await?;
        let (name, backend) = (&self.full_name(name), self.worker.backend());
        let room = self.worker.room_for(bytes.len()).await;
        self.call("write", name, |call| backend.put(name, bytes, call)).await?;
        drop(room);
        self.check_volume().await
    }

    /// Gives an object's full name and its bytes, and none only if the store says that there is no such object.
    pub async fn get(&self, name: &str) -> Result<Option<(String, Bytes)>> {
        for name in self.full_names(name) {
            let get = |call| self.worker.backend().get(&name, None, call);
            if let Some(bytes) = self.call("read", &name, get).await? {
                return Ok(Some((name, bytes)));
            }
        }
        Ok(None)
    }

    /// Some bytes of an object. It gives fewer if the object is too short, and none if there is no such object.
    pub async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let name = &self.full_name(name);
        self.call("read", name, |call| self.worker.backend().get(name, Some(range), call)).await
    }

    pub async fn has(&self, name: &str) -> Result<bool> {
        let names = self.full_names(name);
        // Most objects are in its own folder. The others are asked together, so that a miss takes two round trips.
        for names in [&names[..1], &names[1..]] {
            let has = |name| self.call("read", name, |call| self.worker.backend().has(name, call));
            for answer in join_all(Vec::from_iter(names.iter().map(String::as_str).map(has))).await
            {
                if answer? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Fails with [`Unsound`] unless it has these objects. It lists their folders, and asks for any that are not listed.
    pub async fn require(&self, names: &BTreeSet<String>) -> Result<()> {
        let mut listed = BTreeMap::<_, BTreeSet<_>>::new();
        for name in names {
            let (folder, file) = name.rsplit_once('/').unwrap_or(("", name));
            if !listed.contains_key(folder) {
                listed.insert(folder, self.list(folder).await?.into_iter().collect());
            }
            if !listed[folder].contains(file) && !self.has(name).await? {
                bail!(Unsound { name: self.missing_name(name), how: "missing" });
            }
        }
        Ok(())
    }

    /// The names of the folders and objects directly in `folder`.
    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.list_from(folder, None).await
    }

    /// The names that sort behind `after`, in a folder that has only objects.
    pub async fn list_long(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        self.list_from(folder, Some(after)).await
    }

    async fn list_from(&self, folder: &str, after: Option<&str>) -> Result<Vec<String>> {
        let (mut names, folders) = (BTreeSet::new(), self.full_names(folder));
        let list = |it| self.call("list", it, |call| self.worker.backend().list(it, after, call));
        for listed in join_all(Vec::from_iter(folders.iter().map(String::as_str).map(list))).await {
            names.extend(listed?);
        }
        Ok(Vec::from_iter(names))
    }

    /// Makes a call about the object or folder with this full name.
    async fn call<'a, T>(
        &self,
        verb: &str,
        name: &str,
        work: impl FnOnce(Call) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        // Some names come from the store itself.
        ensure!(name.split('/').all(|it| it != ".."), "/{name} is outside the store");
        let call = self.worker.call(self.patience, self.owner.as_ref(), work);
        let result = match self.deadline {
            Some(deadline) => {
                timeout(deadline, call).await.unwrap_or_else(|_| bail!("it is too slow"))
            }
            None => call.await,
        };
        result.map_err(|error| anyhow!("cannot {verb} /{name} in the store: {error:#}"))
    }
}
