//! Gives the attached store each volume that it lacks, for as long as the replicas have any of its events.
//! It runs on a thread that may wait.
//!
//! A volume is copied from an earlier store if that has it, and is otherwise written again from the archive. The shelf
//! keeps its length and only gets another catalogue.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result};
use tollgate_ledger::{Books, ShelfStep};

use super::{
    catalogue::{Bounds, Catalogue, INDEX, Node, first_topic_key},
    inspector::Inspector,
    write::{Job, Place, put},
};
use crate::{
    Lane, Url,
    bucket::Bucket,
    object::{Unsound, unless_unsound},
};

/// How long an earlier store may take for one object. The archive has the same events, and the server's other shards
/// write no history meanwhile, so a store that is slow is given up like one that is silent.
const EARLIER_DEADLINE: Duration = Duration::from_secs(5);

pub struct Mending<'a> {
    /// All events must be due for it.
    pub job: Job<'a>,
    /// The attached store.
    pub store: Inspector,
    /// The URLs of other stores that may have any volume.
    pub copies: Vec<String>,
    /// The folder of a volume that has been read back with a wrong hash. A listing would not show that.
    pub damaged: Option<String>,
}

struct Run<'a> {
    of: Mending<'a>,
    /// It has seen to all events through this one.
    done: u64,
    forgotten: u64,
    /// No forgotten event is later.
    forgotten_until_ms: u64,
    /// The keys that the topics of forgotten events can have.
    forgotten_keys: Bounds,
    place: Place,
    /// The URLs of the earlier stores that have failed.
    failed: BTreeSet<String>,
}

fn wait<T>(work: impl Future<Output = T>) -> T {
    Lane::Bulk.runtime().block_on(work)
}

impl Mending<'_> {
    /// Gives `log` a step for each change, once the store has what it names.
    pub fn run(self, books: Books, mut log: impl FnMut(ShelfStep)) -> Result<()> {
        let (shelf, forgotten) =
            (books.shelf().context("no shelf")?.clone(), books.horizon().forgotten());
        let mut catalogue = Catalogue::decode(&shelf.catalogue)?;
        wait(self.store.0.check_volume())?;
        let mut run = Run {
            of: self,
            done: forgotten,
            forgotten,
            forgotten_until_ms: books.forgotten_until_ms(),
            forgotten_keys: Bounds(
                0,
                first_topic_key(books.whole_keys_from_ms()).saturating_sub(1),
            ),
            place: Place::of(books),
            failed: BTreeSet::new(),
        };
        while run.mend_next(&mut catalogue.nodes)? {
            log(catalogue.replacing(&shelf));
        }
        Ok(())
    }
}

impl Run<'_> {
    /// Replaces the next of `nodes` that needs it, and says whether there was one.
    fn mend_next(&mut self, nodes: &mut Vec<Node>) -> Result<bool> {
        for (place, node) in nodes.clone().iter().enumerate() {
            let new = match node.level {
                _ if node.through <= self.done => continue,
                0 => self.mend_volume(node)?,
                _ => self.mend_parent(node)?,
            };
            if let Some(new) = new {
                nodes.splice(place..=place, new);
                return Ok(true);
            }
            self.done = node.through;
        }
        Ok(false)
    }

    /// Gives what replaces it, if anything must.
    fn mend_volume(&mut self, node: &Node) -> Result<Option<Vec<Node>>> {
        let store = self.of.store.clone();
        let is_here = self.of.damaged.as_ref() != Some(&node.folder)
            && unless_unsound(wait(store.find(node)))?.is_some();
        if is_here && node.url == self.of.job.url {
            return Ok(None);
        }
        self.done = node.through;
        if is_here || self.copy(node)? {
            return Ok(Some(vec![Node { url: self.of.job.url.clone(), ..node.clone() }]));
        }
        self.write_again(node).map(Some)
    }

    fn mend_parent(&mut self, node: &Node) -> Result<Option<Vec<Node>>> {
        let here = unless_unsound(wait(self.of.store.children(node)))?;
        let is_sound = here.is_some() && node.url == self.of.job.url;
        let elsewhere = || {
            let mut stores = self.earlier_stores(node).into_iter();
            stores.find_map(|(url, it)| self.note_failure(&url, wait(it.children(node))))
        };
        let children = match here.or_else(elsewhere) {
            Some(mut children) => {
                if !self.mend_next(&mut children)? && is_sound {
                    return Ok(None);
                }
                children
            }
            None => {
                self.done = node.through;
                self.write_again(node)?
            }
        };
        Ok(Some(vec![self.of.job.write_parent(&children, node.level)?]))
    }

    fn earlier_stores(&self, node: &Node) -> Vec<(String, Inspector)> {
        let urls = BTreeSet::from_iter(self.of.copies.iter().chain([&node.url]).cloned());
        let open = |url: String| {
            let bucket = Bucket::open(&Url::recorded(&url).ok()?, Lane::Bulk).ok()?;
            Some((url, Inspector(bucket.with_deadline(EARLIER_DEADLINE))))
        };
        let is_wanted = |url: &String| *url != self.of.job.url && !self.failed.contains(url);
        urls.into_iter().filter(is_wanted).filter_map(open).collect()
    }

    /// An earlier store that fails is not asked again, since it may hang each time.
    fn note_failure<T>(&mut self, url: &str, result: Result<T>) -> Option<T> {
        if result.as_ref().is_err_and(|it| !it.is::<Unsound>()) {
            self.failed.insert(url.into());
        }
        result.ok()
    }

    /// Copies a volume under its own name, so that other programs count it once. Says whether that has worked.
    fn copy(&mut self, volume: &Node) -> Result<bool> {
        'stores: for (url, earlier) in self.earlier_stores(volume) {
            let Some(files) = self.note_failure(&url, wait(earlier.files(volume))) else {
                continue;
            };
            for name in files.iter().map(|it| &*it.0).chain([INDEX]) {
                let name = format!("{}{name}", volume.folder);
                let found = self.note_failure(&url, wait(earlier.0.get(&name))).flatten();
                let Some((_, bytes)) = found else { continue 'stores };
                put(&self.of.store.0, &name, bytes)?;
            }
            if unless_unsound(wait(self.of.store.read(volume)))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Writes new volumes with all events of `node` that are not forgotten.
    ///
    /// For any that are, the node stays in front of those, in case its store comes back. It then has events that they
    /// repeat, so each topic is looked up in one or the other, and other programs read only the old files.
    fn write_again(&mut self, node: &Node) -> Result<Vec<Node>> {
        let (job, mut nodes, mut keys) = (&self.of.job, Vec::new(), node.topic_keys);
        let is_cut = node.after < self.forgotten;
        if is_cut {
            let mut stub = Node { through: self.forgotten, ..node.clone() };
            stub.times.1 = stub.times.1.min(self.forgotten_until_ms).max(stub.times.0);
            stub.topic_keys.iter_mut().for_each(|it| it.narrow(self.forgotten_keys));
            keys.iter_mut().for_each(|it| it.narrow(Bounds(self.forgotten_keys.1 + 1, u64::MAX)));
            nodes.push(stub);
        }
        let is_repeat = is_cut || (node.level, node.entry_files) == (0, 0);
        self.place.seek(job.events, node.after.max(self.forgotten))?;
        while self.place.through < node.through {
            let mut volume = job.write_volume(&mut self.place, node.through)?;
            // Otherwise a store that keeps nothing would be filled again and again, with no error.
            wait(self.of.store.find(&volume))?;
            volume.topic_keys.iter_mut().zip(keys).for_each(|(it, keys)| it.narrow(keys));
            volume.entry_files *= usize::from(!is_repeat);
            nodes.push(volume);
        }
        Ok(nodes)
    }
}
