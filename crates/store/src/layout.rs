//! The names of the objects, and their headers. Changing anything here changes the store's format.
//!
//! ```text
//! CLUSTER.KEY/shard-3-of-64/
//!     log/NUMBER-TERM-NONCE/000012/012345   one leader's log, in folders of a thousand objects
//!     books/INDEX-TERM-NONCE/0              a base's pages, in parts
//!     events/AFTER-HASH-LAST-HASH           a segment of the history
//!     held/TERM-INDEX-NONCE-AFTER           entries that a follower held as it lost its leader
//! ```
//!
//! After a doubling, each half begins a folder, which goes on from its parent's. Nothing is copied.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_ledger::{Commit, Event, Nonce, ShardId};
use tollgate_replica::short_nonce;

use crate::{
    bucket::Bucket,
    object::{Object, Unsound, unless_unsound},
};

const LOGS_PER_FOLDER: u64 = 1_000;
/// A restore compares so many of the latest writers, in case the shard has had two histories.
pub const WRITERS_COMPARED: usize = 8;
/// Stands for the key of a cluster that has none.
pub const PLAIN: &str = "plain";

/// Tells keys apart. With a new key a cluster begins a new folder, so one key opens all that a restore needs.
pub fn key_name(public_key: Option<[u8; 32]>) -> String {
    public_key.map_or(PLAIN.into(), |it| blake3::hash(&it).to_hex()[..8].into())
}

pub fn cluster_folder(cluster: &str, key_name: &str) -> String {
    format!("{cluster}.{key_name}")
}

/// The cluster and the key's name.
pub fn parse_cluster_folder(name: &str) -> Option<(&str, &str)> {
    let is_key = |it: &str| it == PLAIN || it.len() == 8 && u32::from_str_radix(it, 16).is_ok();
    name.rsplit_once('.').filter(|(_, key)| is_key(key))
}

pub fn shard_folder(shard: ShardId, shards: u16) -> String {
    format!("shard-{shard}-of-{shards}")
}

/// A shard's folder in its cluster's. It inherits from those of the `earlier` numbers of shards, in rising order.
///
/// A parent has committed only what both halves have, and names tell terms and histories apart. So the log,
/// the bases and the events of a half go on from its parent's, as those of a new leader do.
pub fn open_shard(cluster: &Bucket, (shard, shards): (ShardId, u16), earlier: &[u16]) -> Bucket {
    let ancestors = earlier.iter().rev().map(|&it| shard_folder(shard % it, it));
    cluster.within_inheriting(&shard_folder(shard, shards), ancestors)
}

/// The number of shards.
pub fn parse_shard_folder(name: &str) -> Option<u16> {
    name.strip_prefix("shard-")?.split_once("-of-")?.1.parse().ok()
}

/// The folder that one leader writes its log to. Its number is above all that the leader has found there, and
/// no lower than its term unless `fc1cbfc0` wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Writer {
    pub number: u64,
    pub term: u64,
    pub nonce: u64,
    /// Set if it is a follower's, which has lost that leader and ships one object, through this index. It takes
    /// the highest number that it has found, so it never comes after a later leader's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salvage: Option<u64>,
}

impl Writer {
    pub fn name(self) -> String {
        let salvage = self.salvage.map(|index| format!(".{index}")).unwrap_or_default();
        format!("{:06}-{}-{:016x}{salvage}", self.number, self.term, self.nonce)
    }

    fn parse(name: &str) -> Option<Self> {
        let (name, salvage) = name.split_once('.').map_or((name, None), |it| (it.0, Some(it.1)));
        let salvage = salvage.map(str::parse).transpose().ok()?;
        let [number, term, nonce] = name.split('-').collect::<Vec<_>>()[..] else { return None };
        let nonce = u64::from_str_radix(nonce, 16).ok()?;
        Some(Self { number: number.parse().ok()?, term: term.parse().ok()?, nonce, salvage })
    }

    /// All of a shard's, in order, without a last salvage that its leader has overtaken.
    pub async fn list(shard: &Bucket) -> Result<Vec<Self>> {
        let mut all =
            Vec::from_iter(shard.list("log").await?.iter().filter_map(|it| Self::parse(it)));
        all.sort_unstable();
        // The follower may only have been cut off.
        if let Some(&last @ Self { salvage: Some(index), .. }) = all.last()
            && let leader = (Self { salvage: None, ..last })
            && let Some(end) = leader.last(shard).await?
            && let Some(end) = unless_unsound(Object::<LogHeader>::read(shard, &end.path()).await)?
            && end.header.last.index >= index
        {
            all.retain(|it| *it <= leader);
        }
        Ok(all)
    }

    /// Moves the deposed leaders among `all` ahead of their successor, if they have begun to write later than that
    /// one. Any other writer that outnumbers the highest term is of a second history, and stays where it is.
    pub async fn order_by_lineage(all: &mut [Self], shard: &Bucket) -> Result<()> {
        let Some(top) = (0..all.len()).max_by_key(|&it| all[it].term) else { return Ok(()) };
        if top + 1 < all.len() {
            let first = LogName { writer: all[top], number: 0 }.path();
            let first = unless_unsound(Object::<LogHeader>::read(shard, &first).await)?;
            let known = first.map(|it| it.header.earlier_leaders).unwrap_or_default();
            all[top..].sort_by_key(|it| !known.contains(&(it.term, short_nonce(it.nonce))));
        }
        Ok(())
    }

    /// Its last object, if it has any.
    pub async fn last(self, shard: &Bucket) -> Result<Option<LogName>> {
        let numbers = async |folder: String| {
            let names = shard.list(&folder).await?;
            let mut all = Vec::from_iter(names.iter().filter_map(|it| it.parse::<u64>().ok()));
            all.sort_unstable();
            anyhow::Ok(all)
        };
        let mut last = None;
        for folder in numbers(format!("log/{}", self.name())).await?.into_iter().rev() {
            if let Some(number) = numbers(format!("log/{}/{folder:06}", self.name())).await?.pop() {
                last = Some(LogName { writer: self, number });
                break;
            }
        }
        // A store's listings may lag behind its objects. The search gallops, so it also ends while the log grows.
        let (mut count, mut step, mut lacked) = (last.map_or(0, |it| it.number + 1), 1, u64::MAX);
        while count < lacked {
            let number = (count + step - 1).min(count.midpoint(lacked));
            if shard.has(&LogName { writer: self, number }.path()).await? {
                (count, step) = (number + 1, 2 * step);
            } else {
                lacked = number;
            }
        }
        Ok(count.checked_sub(1).map(|number| LogName { writer: self, number }))
    }
}

/// Names an object of the log. Each writer numbers its own from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogName {
    pub writer: Writer,
    pub number: u64,
}

impl LogName {
    pub fn path(self) -> String {
        let Self { writer, number } = self;
        format!("log/{}/{:06}/{number:09}", writer.name(), number / LOGS_PER_FOLDER)
    }

    pub fn hash(self) -> u64 {
        let hash = blake3::hash(self.path().as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Another of the same writer.
    pub fn at(self, number: u64) -> Self {
        Self { number, ..self }
    }
}

/// The header of an object of the log, whose body is the bytes of a [`Slice`](tollgate_replica::Slice).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogHeader {
    /// The object before. Unless there is a gap, that has the entry `after`, and may have later ones too.
    pub previous: Option<LogName>,
    /// The entry before its first, and its last.
    pub after: Position,
    pub last: Position,
    /// The shard's time at those two.
    pub after_ms: u64,
    pub last_ms: u64,
    /// By shard, the commits that the books record at `after`.
    pub witnessed: Vec<Commit>,
    /// Whether nothing has committed for a while since `last`.
    pub is_idle: bool,
    /// For at least how long, by the shard's clock while its writer had the lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub idle_ms: Option<u64>,
    /// The first index of its writer's term, or a later one. No earlier leader can have committed that one.
    pub led_index: u64,
    /// In a writer's first object: the terms and nonces of the last leaders before it. `fc1cbfc0` does not write them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_leaders: Vec<(u64, Nonce)>,
    /// In the last objects before a cluster has left this store: the URL of the next, which is empty after `detach`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<String>,
    pub footing: Footing,
}

impl LogHeader {
    /// The shard has no later entry up to this time.
    pub fn seen_ms(&self) -> u64 {
        self.last_ms.saturating_add(self.idle_ms.unwrap_or(0))
    }
}

/// What an object of the log rests on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Footing {
    /// The last two bases since the last gap, oldest first. With none, it cannot be restored.
    pub bases: Vec<Base>,
    /// The last object before that gap which can.
    pub before_gap: Option<LogName>,
    /// How much log there is since the last base.
    pub objects: u64,
    pub bytes: u64,
    /// Where the latest earlier writers end. A restore compares those, and their objects may have been archived.
    #[serde(default, skip_serializing_if = "Ends::is_empty")]
    pub ends: Ends,
}

/// The index of the last entry in some objects of the log, by [their names](LogName::hash).
pub type Ends = BTreeMap<u64, u64>;

/// Names the entries that a follower has held without hearing whether they had committed. Its body is the bytes of a
/// [`Slice`](tollgate_replica::Slice). They are never applied, and nothing rests on them.
#[derive(Clone, Copy)]
pub struct Held {
    /// The index before the first, and the last.
    pub after: u64,
    pub last: Position,
}

impl Held {
    pub fn path(self) -> String {
        let Position { term, index, nonce } = self.last;
        format!("held/{term}-{index:012}-{nonce:016x}-{:012}", self.after)
    }

    pub async fn list(shard: &Bucket) -> Result<Vec<Self>> {
        let parse = |name: &String| {
            let [term, index, nonce, after] = name.split('-').collect::<Vec<_>>()[..] else {
                return None;
            };
            let (term, index) = (term.parse().ok()?, index.parse().ok()?);
            let last = Position { term, index, nonce: u64::from_str_radix(nonce, 16).ok()? };
            Some(Self { after: after.parse().ok()?, last })
        };
        Ok(shard.list("held").await?.iter().filter_map(parse).collect())
    }
}

/// Books that are whole in the store, as are all events that they remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The last entry that they include.
    pub position: Position,
    /// No object before this one has a later entry.
    pub log: LogName,
    pub parts: u32,
    pub bytes: u64,
    pub last_event: EventId,
    /// The last event that they have forgotten. `fc1cbfc0` does not write it, and ignores it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forgotten: Option<u64>,
}

impl Base {
    pub fn part(&self, number: u32) -> String {
        let Position { term, index, nonce } = self.position;
        format!("books/{index:012}-{term}-{nonce:016x}/{number}")
    }

    /// The objects of the log that have the entries after it, through `last`.
    pub async fn log_through(&self, shard: &Bucket, mut last: LogName) -> Result<Vec<String>> {
        let mut names = Vec::new();
        while last.writer > self.log.writer {
            names.extend((0..=last.number).rev().map(|it| last.at(it).path()));
            let first = Object::<LogHeader>::read(shard, &last.at(0).path()).await?;
            let Some(previous) = first.header.previous else { break };
            last = previous;
        }
        if last.writer == self.log.writer {
            names.extend((self.log.number..=last.number).rev().map(|it| last.at(it).path()));
        }
        names.reverse();
        Ok(names)
    }

    /// Those of `all` segments that lead from its last event back to the `forgotten` ones, in that order.
    pub fn segments(
        &self,
        shard: &Bucket,
        all: &[Segment],
        forgotten: u64,
    ) -> Result<Vec<Segment>> {
        let rooted = Segment::rooted(all, forgotten);
        let (mut needed, mut end) = (Vec::new(), self.last_event);
        while end.number > forgotten {
            let Some(segment) = rooted.get(&end).or_else(|| Segment::ending_at(all, end)) else {
                let name = format!("events/*-{:012}-{:016x}", end.number, end.hash);
                bail!(Unsound { name: shard.missing_name(&name), how: "missing" });
            };
            needed.push(*segment);
            end = segment.after;
        }
        Ok(needed)
    }
}

/// An event's number and its hash, which tells it from the event of another history that has that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EventId {
    pub number: u64,
    pub hash: u64,
}

impl EventId {
    pub fn of(number: u64, event: &Event) -> Self {
        let mut bytes = Vec::new();
        event.encode(&mut bytes);
        let hash = *blake3::hash(&bytes).as_bytes().first_chunk().expect("32 bytes");
        Self { number, hash: u64::from_le_bytes(hash) }
    }

    /// The last event that has been forgotten, or none if the number is 0.
    pub fn forgotten(number: u64) -> Self {
        Self { number, hash: 0 }
    }
}

/// Names consecutive events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub last: EventId,
    pub after: EventId,
}

impl Segment {
    /// None has more.
    pub const EVENTS_MAX: u64 = 1 << 24;

    pub fn path(self) -> String {
        let [after, last] =
            [self.after, self.last].map(|it| format!("{:012}-{:016x}", it.number, it.hash));
        format!("events/{after}-{last}")
    }

    fn ending_at(all: &[Self], end: EventId) -> Option<&Self> {
        all.get(all.partition_point(|it| it.last < end)).filter(|it| it.last == end)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let id = |number: &str, hash| {
            Some(EventId {
                number: number.parse().ok()?,
                hash: u64::from_str_radix(hash, 16).ok()?,
            })
        };
        let [a, b, c, d] = name.split('-').collect::<Vec<_>>()[..] else { return None };
        Some(Self { after: id(a, b)?, last: id(c, d)? })
            .filter(|it| it.after.number < it.last.number)
    }

    /// Those of a shard's that end after the `forgotten` events, and a few more, in the order of their last events.
    pub async fn list(shard: &Bucket, forgotten: u64) -> Result<Vec<Self>> {
        // Names sort by number only while those have twelve digits.
        let first = if forgotten < 900_000_000_000 { forgotten } else { 0 };
        let after = format!("{:012}", first.saturating_sub(Self::EVENTS_MAX));
        let names = shard.list_long("events", &after).await?;
        let mut all = Vec::from_iter(names.iter().filter_map(|it| Self::parse(it)));
        all.sort_unstable();
        Ok(all)
    }

    /// By its last event, each of these from which others lead back to all that is not `forgotten`.
    pub fn rooted(all: &[Self], forgotten: u64) -> HashMap<EventId, Self> {
        let mut rooted = HashMap::new();
        for segment in all.iter().filter(|it| it.last.number > forgotten) {
            if segment.after.number <= forgotten || rooted.contains_key(&segment.after) {
                rooted.insert(segment.last, *segment);
            }
        }
        rooted
    }
}

/// The header of a part of a base, or of a segment. Their names say all that there is to say so far.
#[derive(Serialize, Deserialize)]
pub struct Bare {}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stores that exist have these.
    #[test]
    fn format_1_keeps_its_names_and_its_header() {
        let text = r#"{"previous":{"writer":{"number":2,"term":7,"nonce":255},"number":1234},"after":{"term":7,"index":8,"nonce":255},"last":{"term":7,"index":9,"nonce":255},"after_ms":1,"last_ms":2,"witnessed":[[0,0],[3,4]],"is_idle":false,"led_index":5,"footing":{"bases":[{"position":{"term":7,"index":6,"nonce":255},"log":{"writer":{"number":2,"term":7,"nonce":255},"number":1},"parts":1,"bytes":10,"last_event":{"number":3,"hash":16}}],"before_gap":null,"objects":1,"bytes":2}}"#;
        let header: LogHeader = serde_json::from_str(text).unwrap();
        assert_eq!(serde_json::to_string(&header).unwrap(), text);
        let base = header.footing.bases[0];
        let segment = Segment { after: EventId::forgotten(0), last: base.last_event };
        assert_eq!(
            [header.previous.unwrap().path(), base.part(0), segment.path()],
            [
                "log/000002-7-00000000000000ff/000001/000001234",
                "books/000000000006-7-00000000000000ff/0",
                "events/000000000000-0000000000000000-000000000003-0000000000000010",
            ]
        );
    }

    /// Bug 544.
    #[tokio::test]
    async fn the_end_of_a_log_is_found_although_a_listing_lags() {
        use crate::bucket::fake::{Fake, Weather};
        let (store, writer) =
            (Fake::new(0), Writer { number: 0, term: 1, nonce: 1, salvage: None });
        let bucket = Bucket::open(&store.url, crate::Lane::Log).unwrap();
        assert_eq!(writer.last(&bucket).await.unwrap(), None);
        for name in (0..40).map(|number| LogName { writer, number }) {
            store.state().weather =
                if name.number == 9 { Weather::Fine } else { Weather::StaleLists };
            bucket.put(&name.path(), "x".into()).await.unwrap();
            assert_eq!(writer.last(&bucket).await.unwrap(), Some(name));
        }
    }

    /// Bug 608.
    #[tokio::test(start_paused = true)]
    async fn more_doublings_make_a_far_store_no_slower_to_search() {
        use crate::bucket::fake::{Fake, Weather};
        let (store, writer) =
            (Fake::new(0), Writer { number: 0, term: 1, nonce: 1, salvage: None });
        let (cluster, name) =
            (Bucket::open(&store.url, crate::Lane::Log).unwrap(), LogName { writer, number: 0 });
        open_shard(&cluster, (0, 1), &[]).put(&name.path(), "x".into()).await.unwrap();
        store.state().weather = Weather::Far(600);
        let time = async |shards, earlier: &[u16]| {
            let (shard, began) =
                (open_shard(&cluster, (1, shards), earlier), tokio::time::Instant::now());
            assert_eq!(writer.last(&shard).await.unwrap(), Some(name));
            began.elapsed().as_secs()
        };
        assert_eq!(time(32, &[1, 2, 4, 8, 16]).await, time(2, &[1]).await);
    }

    #[test]
    fn a_list_of_segments_leaves_out_most_that_are_forgotten() {
        let folder = tempfile::tempdir().unwrap();
        let url: crate::Url = format!("file://{}", folder.path().display()).parse().unwrap();
        url.create_folder().unwrap();
        let bucket = Bucket::open(&url, crate::Lane::Log).unwrap();
        let end = |nth| EventId { number: nth * Segment::EVENTS_MAX, hash: nth };
        let all = Vec::from_iter((0..9).map(|nth| Segment { after: end(nth), last: end(nth + 1) }));
        for segment in &all {
            crate::block_on(bucket.put(&segment.path(), "x".into())).unwrap();
        }
        let list = |forgotten| crate::block_on(Segment::list(&bucket, forgotten)).unwrap();
        assert_eq!(list(0), all);
        assert_eq!(list(end(7).number), all[6..]);
        assert_eq!(list(end(7).number + 1), all[7..]);
    }
}
