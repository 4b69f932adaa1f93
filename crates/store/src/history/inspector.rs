//! Reads the history in one store, past every cache, to learn whether that store has it.

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_ledger::Books;
use tollgate_wire::StoreTarget;

use super::catalogue::{self, Catalogue, Extent, INDEX, Node, Part, Table};
use crate::{Lane, Url, bucket::Bucket, object::Unsound};

const READS_AT_ONCE: usize = 8;

/// It has a store's top folder. Its errors are [`Unsound`] only if an object is missing or damaged.
#[derive(Clone)]
pub struct Inspector(pub Bucket);

impl Inspector {
    pub async fn extent(&self, name: &str, extent: Extent) -> Result<Bytes> {
        match self.0.get_range(name, extent.offset..extent.offset + extent.length).await? {
            Some(bytes) if Extent::of(extent.offset, &bytes).hash == extent.hash => Ok(bytes),
            Some(_) => bail!(Unsound { name: name.into(), how: "damaged" }),
            None => bail!(Unsound { name: name.into(), how: "missing" }),
        }
    }

    async fn listed<T: serde::de::DeserializeOwned>(
        &self,
        node: &Node,
        extent: Extent,
    ) -> Result<T> {
        Ok(postcard::from_bytes(&self.extent(&format!("{}{INDEX}", node.folder), extent).await?)?)
    }

    /// The nodes below one that is no volume.
    pub async fn children(&self, node: &Node) -> Result<Vec<Node>> {
        self.listed(node, node.contents).await
    }

    /// A volume's files but for its index, each with what that says of it.
    pub async fn files(&self, volume: &Node) -> Result<Vec<(String, Part)>> {
        let tables: [Vec<Part>; 3] = self.listed(volume, volume.contents).await?;
        let named = [Table::Events, Table::Entries, Table::Keys].into_iter().zip(tables).flat_map(
            |(table, files)| {
                files.into_iter().enumerate().map(move |(nth, it)| (table.file(nth), it))
            },
        );
        Ok(named.collect())
    }

    /// Fails unless the store has each file of a volume. It reads none but the index.
    pub async fn find(&self, volume: &Node) -> Result<()> {
        let names = self.files(volume).await?.into_iter().map(|it| volume.folder.clone() + &it.0);
        self.0.require(&names.collect()).await
    }

    /// Reads all that a volume has, and fails if any of it is missing or damaged.
    pub async fn read(&self, volume: &Node) -> Result<()> {
        for (name, file) in self.files(volume).await? {
            let (_, cover): (Vec<Part>, Vec<Extent>) = self.listed(volume, file.extent).await?;
            let name = &format!("{}{name}", volume.folder);
            let reads = Vec::from_iter(cover.into_iter().map(|it| self.extent(name, it)));
            let mut reads = stream::iter(reads).buffered(READS_AT_ONCE);
            while reads.try_next().await?.is_some() {}
        }
        Ok(())
    }

    /// Reads a node, and gives those below it.
    async fn read_node(&self, node: &Node) -> Result<Vec<Node>> {
        match node.level {
            0 => self.read(node).await.map(|()| Vec::new()),
            _ => self.children(node).await,
        }
    }
}

/// Reads all the history that `books` list, which are of `cluster` and come from the store at `url`.
///
/// That store may be a copy, so it must itself have all that was written to the original. What was written to an
/// earlier store is read there if need be, unless that would send credentials to another service. Gives the URLs of
/// the stores that it has left unread for that reason.
pub fn check_shelf(books: &Books, cluster: &str, url: &Url) -> Result<Vec<Url>> {
    let attached = books.store().and_then(StoreTarget::from_stored);
    // Without a word in the books, the cluster file has named the store.
    let is_own = |node: &Node| match &attached {
        Some(target) => node.url == target.url,
        None => node.folder.starts_with(cluster),
    };
    let open = |url: &Url| Bucket::open(url, Lane::Log).map(Inspector);
    let (here, mut nodes, mut unread) = (open(url)?, Vec::new(), Vec::new());
    for shelf in catalogue::shelves(books) {
        nodes.extend(Catalogue::decode(&shelf.catalogue)?.nodes);
    }
    let mut copies = catalogue::known_stores(books);
    copies.retain(|it| attached.as_ref().is_none_or(|target| target.url != *it));
    // Gives no nodes if only a store that it may not ask can have this one.
    let mut read_elsewhere = |node: &Node| {
        let (mut errors, mut unasked) = (Vec::new(), Vec::new());
        for earlier in [&node.url].into_iter().chain(copies.iter().filter(|it| **it != node.url)) {
            let earlier = Url::recorded(earlier)?;
            if !url.vouches_for(&earlier) {
                unasked.push(earlier);
                continue;
            }
            match crate::block_on(open(&earlier)?.read_node(node)) {
                Ok(below) => return Ok(below),
                Err(error) => {
                    errors.push(error.context(format!("in the earlier store {}", earlier.root())))
                }
            }
        }
        if !unasked.is_empty() {
            unread.append(&mut unasked);
            return Ok(Vec::new());
        }
        // It is lost only if every store says so.
        errors.sort_by_key(|it| it.is::<Unsound>());
        Err(errors.swap_remove(0))
    };
    while let Some(node) = nodes.pop() {
        nodes.extend(match crate::block_on(here.read_node(&node)) {
            Err(error) if error.is::<Unsound>() && !is_own(&node) => read_elsewhere(&node)?,
            result => result?,
        });
    }
    Ok(unread)
}
