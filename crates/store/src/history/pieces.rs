//! Fetches the pieces of the stored history, checks each against its hash, and keeps the latest in memory.

use std::{
    collections::BTreeSet,
    fmt,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, try_join_all},
    stream::FuturesUnordered,
};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use tokio::time::timeout;

use super::{
    DEADLINE,
    catalogue::{Extent, INDEX, Key, Node, Part, Table},
    inspector::Inspector,
    table::{self, Row},
};
use crate::{Lane, Url, bucket::Bucket, object::Unsound};

/// For how long the stores that are likely to have a piece are the only ones that are asked.
const HEAD_START: Duration = Duration::from_millis(250);
/// It holds what leads to a month of a busy shard's entries several times over.
const CACHE_BYTES: u64 = 16 << 20;
/// What the cache spends on each piece, beside its contents.
const PIECE_BYTES: usize = 256;
pub(super) static CACHE: LazyLock<Cache<Name, (Piece, usize), ByBytes>> = LazyLock::new(|| {
    // In shards, each would be too small for the largest pieces.
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(4_096).weight_capacity(CACHE_BYTES);
    let options = options.build().expect("it has both capacities");
    Cache::with_options(options, ByBytes, Default::default(), Default::default())
});

/// The hash of some bytes, and which table or wallet of theirs is kept.
type Name = ([u8; 16], u64);
type Piece = Arc<dyn std::any::Any + Send + Sync>;

#[derive(Clone)]
pub(super) struct ByBytes;

impl Weighter<Name, (Piece, usize)> for ByBytes {
    fn weight(&self, _: &Name, &(_, bytes): &(Piece, usize)) -> u64 {
        (PIECE_BYTES + bytes) as u64
    }
}

/// Those rows of one group whose keys have one first part, and the first key of the next group if there is one.
pub type Group = (Arc<Vec<Row>>, Option<Key>);

/// No store has given a piece.
#[derive(Debug)]
pub struct Unfound {
    text: String,
    /// Whether each has answered that it lacks it.
    pub is_lost: bool,
}

impl fmt::Display for Unfound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// The way to a shelf's pieces.
#[derive(Clone, Default)]
pub struct Pieces {
    /// The URLs of the attached store, and of the one that the cluster was restored from.
    pub copies: Vec<String>,
    /// Those of all stores that it has had. They are asked only if the others fail or are slow.
    pub earlier: BTreeSet<String>,
}

impl Pieces {
    /// The volumes among and below `nodes` that are `wanted`, in order. It must want each node above those.
    pub fn volumes<'a>(
        &'a self,
        nodes: &'a [Node],
        wanted: &'a (impl Fn(&Node) -> bool + Sync),
    ) -> BoxFuture<'a, Result<Vec<Node>>> {
        let below = move |node: &'a Node| async move {
            if node.level == 0 {
                return Ok(vec![node.clone()]);
            }
            self.volumes(&self.listed::<Vec<Node>>(node, node.contents).await?, wanted).await
        };
        let all = Vec::from_iter(nodes.iter().filter(|it| wanted(it)).map(below));
        async move { Ok(try_join_all(all).await?.concat()) }.boxed()
    }

    pub async fn files(&self, volume: &Node, table: Table) -> Result<Arc<Vec<Part>>> {
        let decode = |bytes: Bytes| {
            let mut tables = postcard::from_bytes::<[Vec<Part>; 3]>(&bytes)?;
            let files = std::mem::take(&mut tables[table as usize]);
            let bytes = size_of_val(&files[..]);
            Ok((files, bytes))
        };
        self.piece(volume, INDEX, (volume.contents, table as u64), decode).await
    }

    /// A list in a node's index.
    pub async fn listed<T: serde::de::DeserializeOwned + Send + Sync + 'static>(
        &self,
        node: &Node,
        extent: Extent,
    ) -> Result<Arc<T>> {
        let decode = |bytes: Bytes| Ok((postcard::from_bytes::<T>(&bytes)?, 2 * bytes.len()));
        self.piece(node, INDEX, (extent, 0), decode).await
    }

    /// The row group in which `key` is or would be, unless the table is empty.
    pub async fn group(&self, volume: &Node, table: Table, key: Key) -> Result<Option<Group>> {
        let files = self.files(volume, table).await?;
        let Some((number, file, next_file)) = part_with(&files, key) else {
            return Ok(None);
        };
        let groups = self.listed::<Vec<Part>>(volume, file.extent).await?;
        let (_, group, next) = part_with(&groups, key).context("a file has no rows")?;
        let decode = |bytes| {
            let rows = table::read_group(bytes, group.rows as usize, key.0)?;
            let bytes = rows.iter().map(Row::bytes).sum();
            Ok((rows, bytes))
        };
        let rows = self.piece(volume, &table.file(number), (group.extent, key.0), decode).await?;
        Ok(Some((rows, next.or(next_file))))
    }

    /// Gives some bytes of an object that was written to the store at `home`, and the URL of the first store that
    /// has given them. It waits for none before it asks the next, since any may hang.
    pub async fn find(&self, home: &String, name: &str, extent: Extent) -> Result<(String, Bytes)> {
        let ask = async |url: &String| (fetch(url, name, extent).await, url.clone());
        let likely = BTreeSet::from_iter(self.copies.iter().chain([home]));
        let mut others = Vec::from_iter(self.earlier.iter().filter(|it| !likely.contains(it)));
        let mut answers = FuturesUnordered::from_iter(likely.iter().copied().map(ask));
        let mut errors = Vec::new();
        while !answers.is_empty() || !others.is_empty() {
            match timeout(HEAD_START, answers.next()).await.ok().flatten() {
                Some((Ok(bytes), url)) => return Ok((url, bytes)),
                Some((Err(error), url)) => errors.push((url, error)),
                None => answers.extend(others.drain(..).map(ask)),
            }
        }
        errors.retain(|(url, error)| likely.contains(url) || !error.is::<Unsound>());
        errors.sort_by_key(|(url, _)| url != home);
        let is_lost = errors.iter().all(|(_, error)| error.is::<Unsound>());
        let describe = |(url, error): (String, anyhow::Error)| match Url::recorded(&url) {
            Ok(earlier) if !self.copies.contains(&url) => {
                format!("in the earlier store {}: {error:#}", earlier.root())
            }
            _ => format!("{error:#}"),
        };
        let mut texts = Vec::from_iter(errors.into_iter().map(describe));
        texts.dedup();
        bail!(Unfound { text: texts.join("; in another store: "), is_lost })
    }

    /// Pieces with the same bytes are of the same kind, since each has keys or hashes of its own.
    async fn piece<T: Send + Sync + 'static>(
        &self,
        node: &Node,
        name: &str,
        (extent, kept): (Extent, u64),
        decode: impl FnOnce(Bytes) -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        let load = async {
            let name = format!("{}{name}", node.folder);
            let (_, bytes) = self.find(&node.url, &name, extent).await?;
            let (piece, bytes) = decode(bytes).with_context(|| format!("cannot decode {name}"))?;
            anyhow::Ok((Arc::new(piece) as Piece, bytes))
        };
        let (piece, _) = CACHE.get_or_insert_async(&(extent.hash, kept), load).await?;
        piece.downcast().ok().context("two pieces of the history have one hash")
    }
}

/// The part in which `key` is or would be, with its place, and the first key of the next.
pub fn part_with(parts: &[Part], key: Key) -> Option<(usize, Part, Option<Key>)> {
    let place = parts.partition_point(|it| it.first <= key).saturating_sub(1);
    Some((place, *parts.get(place)?, parts.get(place + 1).map(|it| it.first)))
}

pub async fn fetch(url: &str, name: &str, extent: Extent) -> Result<Bytes> {
    let bucket = Bucket::open(&Url::recorded(url)?, Lane::Reads)?.with_deadline(DEADLINE * 5 / 6);
    Inspector(bucket).extent(name, extent).await
}
