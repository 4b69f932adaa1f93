//! Fetches the pieces of the stored history, checks each against its hash, and keeps the latest in memory.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, future::try_join_all};
use quick_cache::{Weighter, sync::Cache};
use tokio::{
    sync::{Mutex, Semaphore},
    task::spawn_blocking,
};

use super::{
    DEADLINE,
    catalogue::{Extent, INDEX, Key, Node, Part, Table},
    table::{self, Row},
};
use crate::{bucket::Bucket, object::Unsound};

/// It holds a month of one wallet's row groups, with room to spare.
const CACHE_BYTES: u64 = 32 << 20;
static FETCHES: Semaphore = Semaphore::const_new(128);
static CACHE: LazyLock<Cache<[u8; 16], (Piece, usize), ByBytes>> =
    LazyLock::new(|| Cache::with_weighter(256, CACHE_BYTES, ByBytes));
/// By URL.
static BUCKETS: LazyLock<Mutex<HashMap<String, Bucket>>> = LazyLock::new(Mutex::default);

type Piece = Arc<dyn std::any::Any + Send + Sync>;

#[derive(Clone)]
struct ByBytes;

impl Weighter<[u8; 16], (Piece, usize)> for ByBytes {
    fn weight(&self, _: &[u8; 16], &(_, bytes): &(Piece, usize)) -> u64 {
        bytes as u64
    }
}

/// The rows of one group, and the first key of the next if there is one.
pub type Group = (Arc<Vec<Row>>, Option<Key>);

/// The way to a shelf's pieces.
pub struct Pieces {
    /// The store that is attached. It is asked first, since it may be a copy of the one that a node names.
    pub url: Option<String>,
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

    pub async fn files(&self, volume: &Node) -> Result<Arc<[Vec<Part>; 3]>> {
        self.listed(volume, volume.contents).await
    }

    /// A list in a node's index.
    pub async fn listed<T: serde::de::DeserializeOwned + Send + Sync + 'static>(
        &self,
        node: &Node,
        extent: Extent,
    ) -> Result<Arc<T>> {
        let decode = |bytes: Bytes| Ok((postcard::from_bytes::<T>(&bytes)?, 2 * bytes.len() + 256));
        self.piece(node, INDEX, extent, decode).await
    }

    /// The row group in which `key` is or would be, unless the table is empty.
    pub async fn group(&self, volume: &Node, table: Table, key: Key) -> Result<Option<Group>> {
        let files = self.files(volume).await?;
        let Some((number, file, next_file)) = part_with(&files[table as usize], key) else {
            return Ok(None);
        };
        let groups = self.listed::<Vec<Part>>(volume, file.extent).await?;
        let (_, group, next) = part_with(&groups, key).context("a file has no rows")?;
        let decode = |bytes| {
            let rows = table::read_group(bytes, group.rows as usize)?;
            let bytes = rows.iter().map(Row::bytes).sum();
            Ok((rows, bytes))
        };
        let rows = self.piece(volume, &table.file(number), group.extent, decode).await?;
        Ok(Some((rows, next.or(next_file))))
    }

    /// Pieces with the same bytes are of the same kind, since each has keys or hashes of its own.
    async fn piece<T: Send + Sync + 'static>(
        &self,
        node: &Node,
        name: &str,
        extent: Extent,
        decode: impl FnOnce(Bytes) -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        let load = async {
            let name = format!("{}{name}", node.folder);
            let moved = match self.url.as_ref().filter(|it| **it != node.url) {
                Some(url) => fetch(url, &name, extent).await.ok(),
                None => None,
            };
            let bytes = match moved {
                Some(bytes) => bytes,
                None => fetch(&node.url, &name, extent).await?,
            };
            let (piece, bytes) = decode(bytes).with_context(|| format!("cannot decode {name}"))?;
            anyhow::Ok((Arc::new(piece) as Piece, bytes))
        };
        let (piece, _) = CACHE.get_or_insert_async(&extent.hash, load).await?;
        piece.downcast().ok().context("two pieces of the history have one hash")
    }
}

/// The part in which `key` is or would be, with its place, and the first key of the next.
pub fn part_with(parts: &[Part], key: Key) -> Option<(usize, Part, Option<Key>)> {
    let place = parts.partition_point(|it| it.first <= key).saturating_sub(1);
    Some((place, *parts.get(place)?, parts.get(place + 1).map(|it| it.first)))
}

async fn fetch(url: &str, name: &str, extent: Extent) -> Result<Bytes> {
    let (bucket, _turn) = (open(url).await?, FETCHES.acquire().await?);
    let bytes = bucket.get_range(name, extent.offset..extent.offset + extent.length).await?;
    match bytes {
        Some(bytes) if Extent::of(extent.offset, &bytes).hash == extent.hash => Ok(bytes),
        Some(_) => bail!(Unsound { name: name.into(), how: "damaged" }),
        None => bail!(Unsound { name: name.into(), how: "missing" }),
    }
}

async fn open(text: &str) -> Result<Bucket> {
    let mut all = BUCKETS.lock().await;
    if !all.contains_key(text) {
        let url = text.parse()?;
        let bucket = spawn_blocking(move || Bucket::open(&url)).await??;
        all.insert(text.into(), bucket.with_patience(DEADLINE * 2 / 3));
    }
    Ok(all[text].clone())
}
