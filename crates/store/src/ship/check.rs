//! A leader's check that a restore would find what it has shipped. A put that has succeeded proves nothing later,
//! since a store can be emptied, damaged or swapped.
//!
//! It has four parts, whose costs do not grow with the history:
//!
//! - [`find`] looks for the end of the log, a base, the log between them and the events, as a restore does.
//! - [`scrub`] reads those objects in turn, and checks their hashes.
//! - [`compare`] reads the ends of earlier writers' logs once, so that a restore need not.
//! - [`watch`] sees the next shard's log grow. If all leaders do, they all ship to one store.
//!
//! Only "not found" or a wrong hash is a loss, after which the leader ships a new base. Any other error is a doubt.

use std::{
    collections::BTreeSet,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::seq::SliceRandom;
use serde::de::IgnoredAny;
use tokio::time::sleep;
use tollgate_ledger::ShardId;

use super::{log::Job, now, queue::Shared};
use crate::{
    Lane,
    bucket::Bucket,
    layout::{Base, Ends, LogHeader, LogName, Segment, WRITERS_COMPARED, Writer},
    object::{Object, Unsound, unless_unsound},
};

/// How often each part does its work.
const INTERVAL: Duration = Duration::from_secs(10);
/// In between, it asks this often for one object, which shows a store that has been emptied.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The pause while something has yet to be found.
const PAUSE: Duration = Duration::from_millis(250);
const COMPARE_PAUSE_MAX: Duration = Duration::from_secs(600);
/// For how long a finding holds, if no other follows.
const VALIDITY: Duration = Duration::from_secs(30);
/// The events are listed less often once they have many segments: this much later for each.
const PAUSE_PER_SEGMENT: Duration = Duration::from_millis(10);
/// What a scrub reads in each interval, on average, and the least that it counts for an object.
const SCRUB_BYTES: usize = 256 << 10;
const SCRUBBED_BYTES_MIN: usize = 8 << 10;
/// Even an idle shard writes several objects in this time.
const STALL: Duration = Duration::from_secs(8);
/// If a shard's latest writer has stalled, it looks at so many. That one may have been a copy's.
const WRITERS_WATCHED: usize = 8;

/// The last object that a leader has written, and the latest base which that names.
#[derive(Clone, Copy)]
pub struct Tip {
    pub name: LogName,
    pub base: Base,
}

/// What the check is told by the tasks that write, and what it has found.
pub struct Findings {
    pub tip: Option<Tip>,
    /// Counts the gaps in the log. What was found before one says nothing of the log after it.
    era: u64,
    /// The objects that a restore would have read at the last look.
    needed: Arc<Needed>,
    own: Finding,
    neighbour: Option<Finding>,
    /// Set while a scrub cannot read some object, and tries it again and again.
    unread: Option<Finding>,
    /// Where earlier writers end, for the log to say, and the doubt while one of those cannot be read.
    pub ends: Ends,
    uncompared: Option<Finding>,
    is_lost: bool,
    /// Whether it has lost anything since it was last found whole.
    has_lost: bool,
    /// What it has lost again, in that case.
    pub repeated_loss: Option<String>,
    /// Those that the next base must write again.
    pub damaged: BTreeSet<Segment>,
    /// The number of an earlier leader's writer that has begun after this leader's.
    outnumbered_by: Option<u64>,
}

#[derive(Default)]
struct Needed {
    /// Those of the log and the books.
    names: BTreeSet<String>,
    /// There may be years of these, so one look passes them to the next as they are.
    segments: Arc<BTreeSet<Segment>>,
}

impl Needed {
    fn all(&self) -> Vec<String> {
        self.names.iter().cloned().chain(self.segments.iter().map(|it| it.path())).collect()
    }

    fn contains(&self, name: &str) -> bool {
        self.names.contains(name) || segment_of(name).is_some_and(|it| self.segments.contains(&it))
    }
}

fn segment_of(name: &str) -> Option<Segment> {
    Segment::parse(name.strip_prefix("events/")?)
}

struct Finding {
    /// When all was last well, or else when the doubt began.
    at: Instant,
    holds: bool,
    error: Option<String>,
}

pub struct Doubt {
    pub since: Instant,
    /// There is none while a first look is under way.
    pub why: Option<String>,
}

impl Finding {
    fn new(at: Instant, holds: bool) -> Self {
        Self { at, holds, error: None }
    }

    /// One error may be chance, but one that follows an `earlier` is a doubt.
    fn failed(earlier: Option<Self>, error: &anyhow::Error) -> Self {
        let (at, holds) = earlier.map_or((now(), true), |it| (it.at, false));
        Self { at, holds, error: Some(format!("{error:#}")) }
    }

    fn doubt(&self, now: Instant) -> Option<Doubt> {
        let is_stale = self.holds && now > self.at + VALIDITY;
        let why = self.error.clone().or(is_stale.then(|| "the store is slow to read".into()));
        (is_stale || !self.holds).then_some(Doubt { since: self.at, why })
    }
}

impl Findings {
    pub fn new(now: Instant) -> Self {
        Self {
            tip: None,
            era: 0,
            needed: Arc::default(),
            own: Finding::new(now, false),
            neighbour: None,
            unread: None,
            ends: Ends::new(),
            uncompared: None,
            is_lost: false,
            has_lost: false,
            repeated_loss: None,
            damaged: BTreeSet::new(),
            outnumbered_by: None,
        }
    }

    /// There is none only if a restore would have worked at the last look, and that was lately.
    pub fn doubt(&self, now: Instant) -> Option<Doubt> {
        [&self.own]
            .into_iter()
            .chain(&self.unread)
            .chain(&self.uncompared)
            .chain(&self.neighbour)
            .find_map(|it| it.doubt(now))
    }

    /// Says whether the log needs a gap because something is lost, and above which number its writer must go on.
    pub fn take_orders(&mut self) -> (bool, Option<u64>) {
        (mem::take(&mut self.is_lost), self.outnumbered_by.take())
    }

    /// The log has a gap, so nothing is known until it names a base again.
    pub fn begin_again(&mut self) {
        let since = if self.own.holds { now() } else { self.own.at };
        (self.tip, self.needed, self.own) = (None, Arc::default(), Finding::new(since, false));
        (self.era, self.unread) = (self.era + 1, None);
    }

    fn note_whole(&mut self, needed: Needed) {
        (self.own, self.needed) = (Finding::new(now(), true), needed.into());
        (self.has_lost, self.repeated_loss) = (false, None);
    }

    fn note_error(&mut self, shard: ShardId, error: &anyhow::Error) {
        if !error.is::<Unsound>() {
            // One error may be chance, but a second is a doubt.
            self.own.holds &= self.own.error.replace(format!("{error:#}")).is_none();
            return;
        }
        tracing::warn!(shard, "{error}, so the store needs new books");
        let is_again = mem::replace(&mut self.has_lost, true);
        self.repeated_loss = is_again.then(|| format!("the store keeps losing objects: {error}"));
        self.begin_again();
        self.is_lost = true;
    }
}

/// It never ends.
pub async fn run(job: &Job, shared: &Shared) {
    let neighbour = job.home.neighbour();
    shared.lock().findings.neighbour = neighbour.map(|_| Finding::new(now(), false));
    let (own, next) = loop {
        let next = neighbour.map(|it| job.home.open_shard(it, Lane::Log)).transpose();
        match (job.home.open(Lane::Log), next) {
            (Ok(own), Ok(next)) => break (own, neighbour.zip(next)),
            // The log's task reports that.
            _ => sleep(PROBE_INTERVAL).await,
        }
    };
    let watch = async {
        if let Some((shard, bucket)) = &next {
            watch(shared, *shard, bucket).await;
        }
    };
    tokio::join!(find(job, shared, &own), scrub(job, shared, &own), compare(shared, &own), watch);
}

async fn find(job: &Job, shared: &Shared, bucket: &Bucket) {
    let mut search = Search::default();
    loop {
        let (tip, era, forgotten) = {
            let state = shared.lock();
            let Findings { tip, era, is_lost, .. } = state.findings;
            (tip.filter(|_| !is_lost), era, state.forgotten)
        };
        let Some(tip) = tip else {
            sleep(PAUSE / 2).await;
            continue;
        };
        let forgotten = tip.base.forgotten.unwrap_or(forgotten);
        if search.era != era {
            search = Search { era, ..Search::default() };
        }
        let result = bucket.unless_away(search.run(job, bucket, tip, forgotten).await).await;
        let is_whole = result.is_ok() && search.outnumbered_by.is_none();
        match (&mut shared.lock().findings, result) {
            (findings, _) if findings.era != era => continue,
            (findings, _) if search.outnumbered_by.is_some() => {
                (findings.outnumbered_by, findings.own.holds) =
                    (search.outnumbered_by.take(), false);
            }
            (findings, Ok(needed)) => findings.note_whole(needed),
            (findings, Err(error)) => findings.note_error(job.home.shard, &error),
        }
        let (again_at, found) = (now() + INTERVAL, tip.name.path());
        sleep(if is_whole { PROBE_INTERVAL } else { 4 * PAUSE }).await;
        while is_whole
            && now() < again_at
            && shared.lock().findings.era == era
            && bucket.has(&found).await.unwrap_or(false)
        {
            sleep(PROBE_INTERVAL).await;
        }
    }
}

/// What one look keeps for the next.
#[derive(Default)]
struct Search {
    era: u64,
    /// The objects of the log from this tip's base to it. To learn them, it reads one of each earlier writer.
    log: Option<(Tip, Vec<String>)>,
    /// The segments that it has last found, and when to list them again.
    segments: Option<(Instant, Arc<BTreeSet<Segment>>)>,
    outnumbered_by: Option<u64>,
}

impl Search {
    /// Gives the objects that a restore of `tip` would read, if the store has them all.
    async fn run(
        &mut self,
        job: &Job,
        bucket: &Bucket,
        tip: Tip,
        forgotten: u64,
    ) -> Result<Needed> {
        let Tip { name, base } = tip;
        bucket.check_volume().await?;
        let mut needed = BTreeSet::from_iter(self.log(bucket, tip).await?);
        needed.extend((0..base.parts).map(|it| base.part(it)).chain([name.path()]));
        bucket.require(&needed).await?;

        let writers = Writer::list(bucket).await?;
        ensure!(
            writers.contains(&name.writer)
                && name.writer.last(bucket).await?.is_some_and(|it| it.number >= name.number),
            "the store has {}, but does not list it",
            bucket.full_name(&name.path())
        );
        // After an outage, a deposed leader may begin to write later than its successor. A restore would take
        // that for a second history.
        let is_earlier =
            |it: &&Writer| it.term < name.writer.term && !(job.is_stranger)(it.term, it.nonce);
        self.outnumbered_by = writers.last().filter(is_earlier).map(|it| it.number);

        if self.segments.as_ref().is_none_or(|&(again_at, _)| again_at <= now()) {
            let all = Segment::list(bucket, forgotten).await?;
            let again_at = now() + PAUSE_PER_SEGMENT * all.len() as u32;
            let chain = BTreeSet::from_iter(base.segments(bucket, &all, forgotten)?);
            self.segments = Some((again_at, chain.into()));
        }
        let segments = self.segments.as_ref().map(|it| it.1.clone()).unwrap_or_default();
        Ok(Needed { names: needed, segments })
    }

    async fn log(&mut self, bucket: &Bucket, tip: Tip) -> Result<Vec<String>> {
        let names = match self.log.take() {
            Some((Tip { name, base }, mut names))
                if (base, name.writer) == (tip.base, tip.name.writer) =>
            {
                names.extend((name.number + 1..=tip.name.number).map(|it| name.at(it).path()));
                names
            }
            _ => tip.base.log_through(bucket, tip.name).await?,
        };
        self.log = Some((tip, names.clone()));
        Ok(names)
    }
}

async fn scrub(job: &Job, shared: &Shared, bucket: &Bucket) {
    let (mut rest, mut bytes) = (Vec::<String>::new(), 0);
    loop {
        let (era, needed) = {
            let findings = &shared.lock().findings;
            (findings.era, findings.needed.clone())
        };
        let Some(name) = rest.pop() else {
            sleep(if needed.names.is_empty() || bytes == 0 { 4 * PAUSE } else { INTERVAL }).await;
            // In a fixed order, leaders that change often would never reach the last.
            let needed = shared.lock().findings.needed.clone();
            (rest, bytes) = (needed.all(), 0);
            rest.shuffle(&mut rand::rng());
            continue;
        };
        if !needed.contains(&name) {
            shared.lock().findings.unread = None;
            continue;
        }
        let result = bucket.unless_away(Object::<IgnoredAny>::read(bucket, &name).await).await;
        let is_read = result.is_ok();
        bytes += result.as_ref().map_or(0, |it| it.bytes().max(SCRUBBED_BYTES_MIN));
        match (&mut shared.lock().findings, result) {
            (findings, Err(error)) if findings.era == era && error.is::<Unsound>() => {
                findings.damaged.extend(segment_of(&name));
                findings.note_error(job.home.shard, &error);
            }
            (findings, Err(error)) if findings.era == era => {
                findings.unread = Some(Finding::failed(findings.unread.take(), &error));
                rest.push(name);
            }
            (findings, _) => findings.unread = None,
        }
        sleep(if is_read { INTERVAL * (bytes / SCRUB_BYTES) as u32 } else { PROBE_INTERVAL }).await;
        bytes %= SCRUB_BYTES;
    }
}

/// A deposed leader may write for a while yet, and a copy of the cluster at any time. So it looks again, ever less often.
async fn compare(shared: &Shared, bucket: &Bucket) {
    let mut pause = INTERVAL;
    loop {
        let (tip, known) = {
            let findings = &shared.lock().findings;
            (findings.tip, findings.ends.clone())
        };
        let Some(tip) = tip else {
            sleep(PAUSE).await;
            continue;
        };
        let result = earlier_ends(bucket, tip.name.writer, known).await;
        let is_read = result.is_ok();
        match (&mut shared.lock().findings, result) {
            (findings, Ok(ends)) => (findings.ends, findings.uncompared) = (ends, None),
            (findings, Err(error)) => {
                findings.uncompared = Some(Finding::failed(findings.uncompared.take(), &error));
            }
        }
        sleep(if is_read { pause } else { PROBE_INTERVAL }).await;
        pause = COMPARE_PAUSE_MAX.min(if is_read { 2 * pause } else { pause });
    }
}

/// Gives the ends of the writers that a restore would compare with our `own`. It passes over those that are unsound.
async fn earlier_ends(bucket: &Bucket, own: Writer, known: Ends) -> Result<Ends> {
    // A folder whose volume is away lists no writers, and what is known must not be dropped for that.
    let (names, mut ends) = (last_objects(bucket, WRITERS_COMPARED).await?, Ends::new());
    if !names.iter().any(|it| it.writer == own) {
        ends.clone_from(&known);
    }
    for name in names.into_iter().filter(|it| it.writer != own) {
        let index = match known.get(&name.hash()) {
            Some(&index) => Some(index),
            None => unless_unsound(Object::<LogHeader>::read(bucket, &name.path()).await)?
                .map(|it| it.header.last.index),
        };
        ends.extend(index.map(|it| (name.hash(), it)));
    }
    Ok(ends)
}

async fn watch(shared: &Shared, shard: ShardId, bucket: &Bucket) {
    let (mut count, mut seen, mut moved_at) = (1, None::<Vec<LogName>>, now());
    loop {
        let ends = last_objects(bucket, count).await;
        let is_new = |it: &LogName| seen.as_ref().is_some_and(|seen| !seen.contains(it));
        let moved = ends.as_ref().ok().and_then(|all| all.iter().position(is_new));
        let is_stalled = moved.is_none() && ends.is_ok() && now() > moved_at + STALL;
        if let Some(finding) = &mut shared.lock().findings.neighbour {
            if moved.is_some() {
                (*finding, moved_at) = (Finding::new(now(), true), now());
            } else if let Err(error) = &ends {
                finding.error = Some(format!("{error:#}"));
            } else if is_stalled {
                finding.holds = false;
                finding.error = Some(format!(
                    "its leader sees no new log of shard {shard}; unless that shard lags too, their \
                     machines have different stores at this URL"
                ));
            }
        }
        seen = ends.ok().or(seen);
        if let Some(place) = moved {
            count = place + 1;
            sleep(INTERVAL).await;
        } else if is_stalled && count < WRITERS_WATCHED {
            (count, seen) = (WRITERS_WATCHED, None);
        } else {
            sleep(if now() > moved_at + STALL { PROBE_INTERVAL } else { PAUSE }).await;
        }
    }
}

/// The last objects of a shard's latest writers, newest first.
async fn last_objects(bucket: &Bucket, count: usize) -> Result<Vec<LogName>> {
    let mut names = Vec::new();
    for writer in Writer::list(bucket).await?.into_iter().rev().take(count) {
        names.extend(writer.last(bucket).await?);
    }
    Ok(names)
}
