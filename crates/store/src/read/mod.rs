//! Reading a store back: finding one cluster's folder, and in it a moment at which all shards agree.

mod place;
mod replay;
mod shard;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_consensus::Position;
use tollgate_ledger::{Op, ShardId};

pub use self::replay::Replayed;
use self::{
    place::Place,
    shard::{End, Shard, TooEarly},
};
use crate::{
    Key, Lane, Url, block_on,
    bucket::Bucket,
    layout::{self, Bare, Held},
    object::{Object, Unsound},
};

/// A recovery goes on past the end of a shard's log if that is this much before the newest.
const STALE_MS: u64 = 2_000;
/// What was under way at a restore's moment has ended this much later, so the store has its end too.
const UNDER_WAY_MS: u64 = 250;
const SHARDS_AT_ONCE: usize = 16;

/// Which of the things in a store is meant.
#[derive(Clone, Default)]
pub struct Choice {
    pub key: Option<Key>,
    /// A cluster's ID, if the store has several.
    pub cluster: Option<String>,
    /// The folders of the logs to follow, for shards that have two histories.
    pub branches: Vec<String>,
}

/// One cluster's backup in a store. Its methods wait, so they must not be called from an async task.
pub struct Source {
    /// The cluster's ID.
    pub cluster: String,
    /// Whether the store also has this cluster under another key.
    pub has_other_key: bool,
    /// As many as it has had at last. Their logs lead back through every doubling.
    shards: Vec<Shard>,
    branches: Vec<String>,
}

/// A place in each shard's log.
pub struct Moment {
    /// It has nothing that is later.
    pub at_ms: u64,
    /// It has all that is this old, as far as the store tells.
    pub whole_ms: u64,
    /// The latest time that any shard has told of.
    pub newest_ms: u64,
    /// Whether a follower has outlived that time without a leader. The disaster may then have come much later.
    pub has_stood_still: bool,
    places: Vec<Place>,
}

impl Moment {
    fn new(at_ms: u64, whole_ms: u64, ends: &[End], places: Vec<Place>) -> Self {
        let newest_ms = newest_ms(ends);
        let is_last_word = |it: &End| {
            it.name.writer.salvage.is_some() && newest_ms - it.header.last_ms <= STALE_MS
        };
        Self { at_ms, whole_ms, newest_ms, has_stood_still: ends.iter().any(is_last_word), places }
    }

    fn of_cut(at_ms: u64, ends: &[End], mut places: Vec<Place>) -> Self {
        let whole_ms = places.iter().map(|it| it.whole_ms.min(it.stored_ms)).fold(at_ms, u64::min);
        // Before a doubling, the upper halves have only what the lower ones have.
        places.truncate(places.iter().map(Place::shard_count).max().unwrap_or(0));
        Self::new(at_ms, whole_ms, ends, places)
    }

    /// Whether some shards have been halved, and others have not.
    fn is_amid_doubling(&self) -> bool {
        self.places.iter().any(|it| it.shard_count() < self.places.len())
    }

    /// How many shards there were then.
    pub fn shard_count(&self) -> u16 {
        self.places.len() as u16
    }

    /// The last entry that it has of each shard.
    pub fn positions(&self) -> Vec<Position> {
        self.places.iter().map(Place::position).collect()
    }
}

impl Source {
    pub fn open(url: &Url, Choice { key, cluster, branches }: Choice) -> Result<Self> {
        let bucket = Bucket::open(url, Lane::Log)?;
        let names = block_on(bucket.list(""))?;
        let all = Vec::from_iter(names.iter().filter_map(|it| layout::parse_cluster_folder(it)));
        let ids = BTreeSet::from_iter(all.iter().map(|it| it.0));
        let cluster = match (cluster, &Vec::from_iter(ids.iter().copied())[..]) {
            (_, []) => bail!("there is no cluster's backup in {url}"),
            (Some(id), _) if ids.contains(&*id) => id,
            (Some(id), all) => bail!("{url} has no cluster {id}, only {}", all.join(", ")),
            (None, [only]) => (*only).into(),
            (None, all) => bail!(
                "{url} has several clusters; choose with --of. From the oldest, they are {}",
                all.join(", ")
            ),
        };
        let keys = Vec::from_iter(all.iter().filter(|it| it.0 == cluster).map(|it| it.1));
        let key = key.filter(|_| keys != [layout::PLAIN]);
        let key_name = layout::key_name(key.as_ref().map(Key::public));
        match (keys.contains(&&*key_name), &key) {
            (true, _) => {}
            (false, Some(_)) => bail!("{url} was encrypted for another key than this --store-key"),
            (false, None) => bail!("{url} is encrypted; pass --store-key FILE"),
        }
        let bucket = bucket.within(&layout::cluster_folder(&cluster, &key_name));
        let names = block_on(bucket.list(""))?;
        let counts =
            BTreeSet::from_iter(names.iter().filter_map(|it| layout::parse_shard_folder(it)));
        let mut earlier = Vec::from_iter(counts.into_iter().filter(|&it| it > 0));
        let count = earlier.pop().with_context(|| format!("{url} has no shard of {cluster}"))?;
        let shard = |it| Shard {
            bucket: layout::open_shard(&bucket, (it, count), &earlier),
            key: key.clone(),
        };
        let shards = (0..count).map(shard).collect();
        Ok(Self { cluster, has_other_key: keys.len() > 1, shards, branches })
    }

    /// If the store says that its cluster has left it: when, and the URL of the next store, which is empty if it had none.
    pub fn successor(&self) -> Option<(u64, String)> {
        // What cannot be read is an error only if a restore needs it.
        let last = async |shard: &Shard| Ok(shard.last_header().await.ok().flatten());
        let headers = block_on(self.each(|_, shard| last(shard))).ok()?;
        let last = headers.into_iter().flatten().filter_map(|it| Some((it.last_ms, it.successor?)));
        last.max()
    }

    /// Finds the latest moment that is no later than the wanted one, up to which the store has every shard's log,
    /// and at which no shard rests on a commit that another lacks.
    ///
    /// One time for all keeps the order of things that no receipt connects, such as a wallet's opening and the
    /// first payment to it, or a payroll's run and its rows.
    ///
    /// But if the shards' clocks differ, no one time may fit them all: one's first books or its doubling may be dated
    /// after the end of another's log. Unless a time is wanted, each then goes by its own end, and by receipts.
    pub fn moment(&self, at_ms: Option<u64>) -> Result<Moment> {
        block_on(async {
            let until_ms = at_ms.unwrap_or(u64::MAX);
            let ends = self.each(|_, shard| shard.end(&self.branches, until_ms)).await?;
            let last_ms = ends.iter().map(settled_ms).min().unwrap_or(0);
            let common = self.at_one_time(&ends, at_ms.unwrap_or(last_ms)).await;
            let is_unfit = match &common {
                Ok(moment) => moment.is_amid_doubling(),
                Err(error) => error.is::<TooEarly>() || error.is::<Unsound>(),
            };
            if at_ms.is_some() || !is_unfit {
                return common;
            }
            match self.at_own_times(&ends).await {
                Ok(own) if common.is_err() || !own.is_amid_doubling() => Ok(own),
                Err(error) if !error.is::<TooEarly>() && !error.is::<Unsound>() => Err(error),
                _ => common,
            }
        })
    }

    async fn at_one_time(&self, ends: &[End], mut at_ms: u64) -> Result<Moment> {
        loop {
            let places = self.cut(ends, |_| at_ms).await?;
            match places.iter().map(|it| it.stored_ms).min() {
                Some(stored_ms) if stored_ms < at_ms => at_ms = stored_ms,
                _ => return Ok(Moment::of_cut(at_ms, ends, places)),
            }
        }
    }

    async fn at_own_times(&self, ends: &[End]) -> Result<Moment> {
        let at_ms = ends.iter().map(settled_ms).max().unwrap_or(0);
        Ok(Moment::of_cut(at_ms, ends, self.cut(ends, settled_ms).await?))
    }

    /// Each shard's last place by this time that can be replayed, whatever the others have. Its `whole_ms` is the time
    /// from which on a transfer may be in one shard's log, and not yet in another's.
    pub fn ends(&self, until_ms: u64) -> Result<Moment> {
        block_on(async {
            let ends = self.each(|_, shard| shard.end(&self.branches, until_ms)).await?;
            let newest_ms = newest_ms(&ends);
            let is_busy =
                |it: &&End| !it.header.is_idle && newest_ms - it.header.last_ms <= STALE_MS;
            let whole_ms = ends.iter().filter(is_busy).map(settled_ms).fold(newest_ms, u64::min);
            let places = self.each(|it, shard| Place::at(shard, &ends[it], until_ms)).await?;
            Ok(Moment::new(newest_ms, whole_ms, &ends, places))
        })
    }

    /// One shard's books and events at `moment`. It keeps the events in `scratch`, which must be an empty folder.
    /// If its books have forgotten any after number `needed_after`, it has as much history as the store.
    pub fn replay(
        &self,
        moment: &Moment,
        shard: ShardId,
        needed_after: u64,
        scratch: &Path,
    ) -> Result<Replayed> {
        let place = &moment.places[usize::from(shard)];
        block_on(replay::run(&self.shards[usize::from(shard)], place, needed_after, scratch))
    }

    /// The ops beyond `moment` that followers held as they lost their leaders. Any may have been acknowledged, and any
    /// may never have committed.
    pub fn held_ops(&self, moment: &Moment) -> Result<Vec<Op>> {
        let of_shard = async |shard: &Shard, end: Position| {
            // A later leader's commit has settled all entries of earlier terms.
            let is_beyond = |it: Position| (it.term, it.index) > (end.term, end.index);
            let mut entries = BTreeMap::new();
            for held in Held::list(&shard.bucket).await?.into_iter().filter(|it| is_beyond(it.last))
            {
                let object = Object::<Bare>::read(&shard.bucket, &held.path()).await?;
                let all = place::batches(shard, &object)?.into_iter();
                entries.extend(all.filter(|it| is_beyond(it.0)));
            }
            Ok(Vec::from_iter(entries.into_values().flatten().flat_map(|it| it.ops)))
        };
        let ends = moment.positions();
        Ok(block_on(self.each(|it, shard| of_shard(shard, ends[it])))?.concat())
    }

    async fn cut(&self, ends: &[End], at_ms: impl Fn(&End) -> u64) -> Result<Vec<Place>> {
        let mut places =
            self.each(|it, shard| Place::at(shard, &ends[it], at_ms(&ends[it]))).await?;
        loop {
            let limits = Vec::from_iter(places.iter().map(Place::commit));
            let pulls =
                places.iter_mut().zip(&self.shards).map(|(it, shard)| it.pull_back(shard, &limits));
            stream::iter(pulls).buffered(SHARDS_AT_ONCE).try_collect::<()>().await?;
            if places.iter().map(Place::commit).eq(limits) {
                return Ok(places);
            }
        }
    }

    async fn each<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        work: impl Fn(usize, &'a Shard) -> F,
    ) -> Result<Vec<T>> {
        let all = self.shards.iter().enumerate().map(|(number, shard)| work(number, shard));
        stream::iter(all).buffered(SHARDS_AT_ONCE).try_collect().await
    }
}

/// The latest time that any shard has told of.
fn newest_ms(ends: &[End]) -> u64 {
    ends.iter().map(|it| it.header.seen_ms()).max().unwrap_or(0)
}

/// The latest time such that a shard has shipped the end of all that it then had under way.
fn settled_ms(End { header, .. }: &End) -> u64 {
    if header.is_idle { header.seen_ms() } else { header.last_ms.saturating_sub(UNDER_WAY_MS) }
}
