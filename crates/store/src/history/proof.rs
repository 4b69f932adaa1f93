//! Reads volumes back from the attached store just before the retention forgets their events.
//!
//! The books record only that a volume was once written somewhere. That store may have been lost, emptied or
//! replaced since, so a proof holds for a short time, and for one leader and one store.

use std::{
    collections::HashMap,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::task::JoinSet;
use tollgate_ledger::Books;
use tollgate_wire::StoreTarget;

use super::{
    catalogue::{Catalogue, Node},
    inspector::Inspector,
};
use crate::{Lane, bucket::Bucket, object::Unsound};

/// A proof is renewed as often as the horizon moves, within these limits.
const INTERVAL_MIN: Duration = Duration::from_millis(250);
const INTERVAL_MAX: Duration = Duration::from_secs(30);
/// A volume is read this long before it is due, so that the retention need not wait for that.
const LEAD_MIN: Duration = Duration::from_secs(2);
const LEAD_MAX: Duration = Duration::from_secs(3_600);
/// A renewal only looks for a volume's files, until this many times as long has passed as it took to read them.
const READ_AGAIN_AFTER: u32 = 200;
/// All volumes that have unforgotten events are looked for this often, and a little less often for each.
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
const SURVEY_PAUSE_PER_VOLUME: Duration = Duration::from_secs(1);

/// What one leader knows of the history in one store.
pub struct Prover {
    /// It has one at most, which ends when this is dropped.
    task: JoinSet<Pass>,
    /// By folder: when each volume that has been read must be read again.
    read: HashMap<String, Instant>,
    /// The last event that has been read back, and until when that counts.
    proof: Option<(u64, Instant)>,
    next_at: Instant,
    survey_at: Instant,
    /// Set until the store has been given what it lacks.
    pub lack: Option<Lack>,
    /// Why it cannot tell what the store has.
    pub error: Option<String>,
}

/// The attached store lacks a volume, or the catalogue looks for one in another store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lack {
    /// The folder of one that it has been found without, or that is damaged.
    pub damaged: Option<String>,
}

/// One look at the store.
pub struct Pass {
    target: StoreTarget,
    read: HashMap<String, Instant>,
    /// How many volumes it has looked for, if it has looked for all.
    surveyed: Option<u32>,
    pub proven: u64,
    pub lack: Option<Lack>,
    pub error: Option<String>,
}

impl Prover {
    pub fn new(now: Instant) -> Self {
        Self {
            task: JoinSet::new(),
            read: HashMap::new(),
            proof: None,
            next_at: now,
            survey_at: now,
            lack: None,
            error: None,
        }
    }

    /// The last event that may be forgotten now.
    pub fn proven(&self, now: Instant) -> u64 {
        self.proof.filter(|&(_, until)| now < until).map_or(0, |it| it.0)
    }

    /// Ends a pass, or begins one. It waits for nothing.
    pub fn poll(
        &mut self,
        (now, now_ms): (Instant, u64),
        books: &Books,
        retention: Option<Duration>,
        target: &StoreTarget,
    ) {
        let interval =
            retention.map_or(INTERVAL_MAX, |it| it / 32).clamp(INTERVAL_MIN, INTERVAL_MAX);
        if let Some(Ok(pass)) = self.task.try_join_next() {
            self.proof = Some((pass.proven, now + LEAD_MIN.max(3 * interval)));
            if let Some(count) = pass.surveyed {
                self.survey_at = now + SURVEY_INTERVAL + SURVEY_PAUSE_PER_VOLUME * count;
            }
            if pass.error.is_some() && self.error.is_none() {
                tracing::warn!(error = pass.error, "the retention waits for the store");
            }
            self.next_at = now + if pass.error.is_some() { LEAD_MIN } else { interval };
            (self.read, self.lack, self.error) = (pass.read, pass.lack, pass.error);
        }
        let Some(shelf) = books.shelf() else { return };
        if !self.task.is_empty() || now < self.next_at || self.lack.is_some() {
            return;
        }
        self.next_at = now + interval;
        let (forgotten, is_survey) = (books.horizon().forgotten(), now >= self.survey_at);
        let due = retention.map_or(0, |it| last_due(books, now_ms, it));
        let (target, catalogue) = (target.clone(), shelf.catalogue.clone());
        let pass = Pass::new(target, mem::take(&mut self.read));
        self.task.spawn_on(pass.run(catalogue, (forgotten, due), is_survey), &Lane::Bulk.handle());
    }
}

/// The last event that the retention will soon want to forget, or 0.
fn last_due(books: &Books, now_ms: u64, retention: Duration) -> u64 {
    let (horizon, lead) = (books.horizon(), (retention / 8).clamp(LEAD_MIN, LEAD_MAX));
    let due_ms = (now_ms + lead.as_millis() as u64).saturating_sub(retention.as_millis() as u64);
    let is_any_due = horizon.limit_to_keep(horizon.forgotten()).is_some_and(|it| it <= due_ms);
    if is_any_due { horizon.forgotten_next(due_ms) } else { 0 }
}

impl Pass {
    pub fn new(target: StoreTarget, read: HashMap<String, Instant>) -> Self {
        Self { target, read, surveyed: None, proven: 0, lack: None, error: None }
    }

    /// Proves the events after the `forgotten` ones, through the last that is `due`. A survey looks for the rest too.
    pub async fn run(
        mut self,
        catalogue: Arc<[u8]>,
        (forgotten, due): (u64, u64),
        is_survey: bool,
    ) -> Self {
        let survey = (forgotten, if is_survey { u64::MAX } else { 0 });
        let surveyed = self.walk(&catalogue, survey, Depth::Survey).await;
        self.surveyed = self.surveyed.filter(|_| is_survey);
        // To read them may take hours, so it then makes sure that they are all still there.
        let read = self.walk(&catalogue, (forgotten, due), Depth::Read).await;
        let found = self.walk(&catalogue, (forgotten, self.proven), Depth::Find).await;
        if let Err(error) = surveyed.and(read).and(found) {
            self.error = Some(format!("cannot read the history back: {error:#}"));
        }
        self
    }

    /// Goes through the volumes that have any events `after` one and `through` another, up to the first that fails.
    async fn walk(
        &mut self,
        catalogue: &[u8],
        (after, through): (u64, u64),
        depth: Depth,
    ) -> Result<()> {
        self.proven = 0;
        let store = Inspector(Bucket::attached(&self.target, Lane::Bulk)?);
        let (mut nodes, mut count) = (Catalogue::decode(catalogue)?.nodes, 0);
        nodes.reverse();
        let mut earlier =
            if depth == Depth::Read { mem::take(&mut self.read) } else { HashMap::new() };
        while let Some(node) = nodes.pop() {
            if node.through.min(through) <= node.after.max(after) {
                continue;
            }
            if node.url != self.target.url {
                self.lack.get_or_insert_default();
            }
            let result = match (node.level, depth) {
                (0, Depth::Read) => {
                    self.read_volume(&store, &node, earlier.remove(&node.folder)).await
                }
                (0, Depth::Survey | Depth::Find) => store.find(&node).await,
                _ => store.children(&node).await.map(|it| nodes.extend(it.into_iter().rev())),
            };
            match store.0.unless_away(result).await {
                Err(error) if error.is::<Unsound>() => {
                    if node.url == self.target.url {
                        tracing::warn!("{error}, so that history is stored again");
                    }
                    self.read.remove(&node.folder);
                    self.lack = Some(Lack { damaged: Some(node.folder) });
                    return Ok(());
                }
                result => result?,
            }
            if node.level == 0 {
                (self.proven, count) = (node.through, count + 1);
            }
        }
        self.surveyed = self.surveyed.or((depth == Depth::Survey).then_some(count));
        Ok(())
    }

    async fn read_volume(
        &mut self,
        store: &Inspector,
        volume: &Node,
        again_at: Option<Instant>,
    ) -> Result<()> {
        let began = Instant::now();
        let again_at = match again_at.filter(|&it| began < it) {
            Some(again_at) => again_at,
            None => {
                store.read(volume).await.map(|()| began + READ_AGAIN_AFTER * began.elapsed())?
            }
        };
        self.read.insert(volume.folder.clone(), again_at);
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Depth {
    /// Looks for the files of all volumes.
    Survey,
    /// Reads each volume, unless it has lately done so.
    Read,
    /// Looks for the files of the volumes that it has read.
    Find,
}
