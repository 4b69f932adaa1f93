//! The task that writes one leader's log, one object at a time, and decides when a base is due.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::join;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};
use tollgate_consensus::Position;
use tollgate_ledger::Nonce;
use tollgate_replica::Slice;
use tollgate_storage::EventReader;

use super::{
    base, check,
    home::Home,
    queue::{Item, Shared},
};
use crate::{
    Lane,
    bucket::Bucket,
    layout::{Bare, Base, Footing, Held, LogHeader, LogName, Writer},
    object::{self, Object, Unsound},
};

/// A call that hangs is soon made again, and a store that is merely slow then gets more time.
const PATIENCE_MIN: Duration = Duration::from_secs(2);
const PATIENCE_MAX: Duration = Duration::from_secs(32);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long a leader that has been replaced goes on trying.
const LINGER: Duration = Duration::from_secs(30);
/// A leader that finds a later term in the store takes itself for deposed, unless it leads for this many pauses more.
const PAUSES_IN_DOUBT: u32 = 10;
/// For how long a half waits for its parent's last objects, before it leaves a gap.
const PARENT_WAIT: Duration = Duration::from_secs(4);
/// An object takes no further slice beyond this size.
const OBJECT_BYTES: usize = 8 << 20;
/// A restore reads about this many objects of a shard's log at most.
const OBJECTS_PER_BASE_MAX: u64 = 1_800;

pub struct Job {
    pub home: Home,
    /// An entry of the leader's own term.
    pub led: Position,
    /// The index of the first.
    pub led_index: u64,
    /// In a salvage: the entries that the follower holds, and has not applied.
    pub held: Option<Slice>,
    /// The terms and nonces of the last leaders before it.
    pub earlier_leaders: Vec<(u64, Nonce)>,
    /// Whether the leader with this term and nonce is of another history, as that of a copy is.
    pub is_stranger: Box<dyn Fn(u64, u64) -> bool + Send + Sync>,
    /// Whether it is the first leader since a doubling, whose log tail goes back only a moment before that.
    pub is_first_of_half: bool,
    /// A base is due after this much log, or as much as the last base had if that is more.
    pub base_after_bytes: u64,
    pub events: EventReader,
}

/// The end of the log in the store.
struct Chain {
    next: LogName,
    /// The last object, and its last entry.
    last: Option<(LogName, Position)>,
    footing: Footing,
    /// The log has no gap from this index on.
    whole_from: u64,
    /// A base that has been shipped, and waits for the log to reach it.
    new_base: Option<Base>,
}

/// Ships a leader's log, or a follower's salvage, until a while after the shipment has ended.
pub async fn run(job: Job, shared: Arc<Shared>, is_salvage: bool) {
    let job = Arc::new(job);
    let linger = async {
        shared.ended.notified().await;
        sleep(LINGER).await;
    };
    tokio::select! {
        () = ship(job.clone(), &shared), if !is_salvage => {}
        () = check::run(&job, &shared), if !is_salvage => {}
        _ = join(salvage(&job, &shared), ship_held(&job, &shared)), if is_salvage => {}
        () = linger => {}
    }
}

/// Ships what a follower has applied of a leader that is gone, if that adds to the store's log.
async fn salvage(job: &Job, shared: &Shared) {
    let bucket = insist(job, shared, |_| async { job.home.open(Lane::Log) }).await;
    let found = insist(job, shared, |it| Chain::find(bucket.with_patience(it), job));
    let (mut chain, is_outranked) = found.await;
    let last = chain.last.map(|it| it.1);
    let (items, is_continued) = shared.take(last, usize::MAX);
    if is_continued && !is_outranked && last != Some(job.led) {
        let writer = &mut chain.next.writer;
        (writer.number, writer.salvage) = (writer.number - 1, Some(job.led.index));
        chain.write(job, shared, &bucket, items).await;
    }
}

/// A leader answers its clients before its followers hear of the commit. So a recovery names these entries.
async fn ship_held(job: &Job, shared: &Shared) {
    let Some(slice) = job.held.as_ref().filter(|it| !it.bytes.is_empty()) else { return };
    let name = &Held { after: slice.after.index, last: slice.last }.path();
    let put = |patience| async move {
        let bucket = job.home.open(Lane::Log)?.with_patience(patience);
        let key = job.home.target.key_bytes();
        bucket.put(name, object::seal(&bucket, name, &Bare {}, vec![&slice.bytes[..]], key)).await
    };
    insist(job, shared, put).await;
}

async fn ship(job: Arc<Job>, shared: &Arc<Shared>) {
    let bucket = insist(&job, shared, |_| async { job.home.open(Lane::Log) }).await;
    let find = || insist(&job, shared, |it| Chain::find(bucket.with_patience(it), &job));
    let (began, (mut chain, mut is_outranked)) = (Instant::now(), find().await);
    while job.is_first_of_half
        && chain.last.is_some_and(|(_, last)| !shared.continues(last))
        && began.elapsed() < PARENT_WAIT
    {
        sleep(RETRY_PAUSE / 5).await;
        (chain, is_outranked) = find().await;
    }
    // So a deposed leader comes before its successor, even if that has found none of its objects.
    chain.next.writer.number = chain.next.writer.number.max(job.led.term);
    // Only a shard that has lost commits goes on in an earlier term, and a restore takes it for that.
    for _ in (0..PAUSES_IN_DOUBT).filter(|_| is_outranked) {
        sleep(RETRY_PAUSE).await;
        if shared.lock().has_ended {
            return;
        }
    }
    shared.lock().stored_event = chain.footing.bases.last().map(|it| it.last_event);
    shared.lock().findings.ends = chain.footing.ends.clone();
    let mut bases = JoinSet::new();
    loop {
        shared.lock().next = Some(chain.next);
        chain.new_base = bases.try_join_next().and_then(Result::ok).flatten().or(chain.new_base);
        let has_ended = shared.lock().has_ended;
        let (items, is_continued) = shared.take(chain.last.map(|it| it.1), OBJECT_BYTES);
        if items.is_empty() {
            if has_ended {
                return;
            }
            tokio::select! {
                () = shared.changed.notified() => {}
                Some(base) = bases.join_next() => chain.new_base = base.ok().flatten(),
            }
            chain.new_base.inspect(|_| shared.push_mark());
            continue;
        }
        let (is_lost, outnumbered_by) = shared.lock().findings.take_orders();
        if is_lost {
            // A base that is under way may rest on what is lost.
            (bases, chain.new_base) = (JoinSet::new(), None);
        }
        if !is_continued || is_lost {
            chain.note_gap(&job, items[0].slice.after);
            let mut state = shared.lock();
            (state.is_restorable, state.stored_event) = (false, None);
            state.findings.begin_again();
        }
        if let Some(number) = outnumbered_by.filter(|&it| it > chain.next.writer.number) {
            let writer = Writer { number: number + 1, ..chain.next.writer };
            chain.next = LogName { writer, number: 0 };
        }
        chain.footing.ends = shared.lock().findings.ends.clone();
        let was_restorable = !chain.footing.bases.is_empty();
        chain.write(&job, shared, &bucket, items).await;

        let mut state = shared.lock();
        state.is_restorable = !chain.footing.bases.is_empty();
        let tip = chain.last.zip(chain.footing.bases.last());
        state.findings.tip = tip.map(|((name, _), &base)| check::Tip { name, base });
        state.based_at = if was_restorable { state.based_at } else { Some(super::now()) };
        state.behind_since = state.behind_since.filter(|_| !state.is_restorable);
        if !state.has_ended
            && bases.is_empty()
            && chain.needs_base(job.base_after_bytes, state.forgotten)
        {
            state.next = Some(chain.next);
            let base = base::ship(job.clone(), shared.clone());
            state.base_task = Some(bases.spawn_on(base, &Lane::Bulk.handle()));
        }
        drop(state);
        chain.new_base.inspect(|_| shared.push_mark());
    }
}

/// Tries until it works, and shows the error meanwhile. Each attempt is told how long it may be silent.
async fn insist<T, F: Future<Output = Result<T>>>(
    job: &Job,
    shared: &Shared,
    mut attempt: impl FnMut(Duration) -> F,
) -> T {
    let mut patience = PATIENCE_MIN;
    loop {
        let (began, result) = (Instant::now(), attempt(patience).await);
        let error = result.as_ref().err().map(|it| format!("{it:#}"));
        let earlier = std::mem::replace(&mut shared.lock().log_error, error.clone());
        match (earlier, error) {
            (None, Some(error)) => {
                tracing::warn!(shard = job.home.shard, error, "cannot ship the log")
            }
            (Some(_), None) => {
                tracing::info!(shard = job.home.shard, "the store takes the log again")
            }
            _ => {}
        }
        match result {
            Ok(done) => return done,
            Err(_) if began.elapsed() >= patience => patience = PATIENCE_MAX.min(2 * patience),
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}

impl Chain {
    /// Finds where the last leader of its history has stopped. Also says whether any has had as high a term.
    async fn find(bucket: Bucket, job: &Job) -> Result<(Self, bool)> {
        let led = job.led;
        bucket.check_volume().await?;
        let mut writers = Writer::list(&bucket).await?;
        let number = writers.last().map_or(0, |it| it.number + 1);
        // A history that was given up may have been archived. At worst, the log gets a gap.
        _ = Writer::order_by_lineage(&mut writers, &bucket).await;
        let writer = Writer { number, term: led.term, nonce: led.nonce, salvage: None };
        let next = LogName { writer, number: 0 };
        let mut chain =
            Self { next, last: None, footing: Footing::default(), whole_from: 0, new_base: None };
        for earlier in writers.iter().rev().filter(|it| !(job.is_stranger)(it.term, it.nonce)) {
            let Some(name) = earlier.last(&bucket).await? else { continue };
            match Object::<LogHeader>::read(&bucket, &name.path()).await {
                Ok(Object { header, .. }) => {
                    (chain.last, chain.footing) = (Some((name, header.last)), header.footing);
                    chain.footing.ends.insert(name.hash(), header.last.index);
                }
                Err(error) if error.is::<Unsound>() => tracing::warn!("{error}"),
                Err(error) => return Err(error),
            }
            break;
        }
        let outranks =
            |it: &Writer| it.term > led.term || it.term == led.term && it.nonce != led.nonce;
        Ok((chain, writers.iter().any(outranks)))
    }

    /// The log goes on after this entry, which the store lacks or cannot be restored to.
    fn note_gap(&mut self, job: &Job, after: Position) {
        let Footing { bases, before_gap, .. } = std::mem::take(&mut self.footing);
        let restorable = self.last.filter(|_| !bases.is_empty()).map(|it| it.0);
        if restorable.is_some() {
            tracing::warn!(
                shard = job.home.shard,
                "the log in the store has a gap, so it needs new books"
            );
        }
        (self.footing.before_gap, self.whole_from) = (restorable.or(before_gap), after.index);
    }

    /// Writes the next object, however long that takes.
    async fn write(&mut self, job: &Job, shared: &Shared, bucket: &Bucket, items: Vec<Item>) {
        let (name, mut header) = (self.next.path(), self.extend(&items, job));
        header.successor = shared.lock().successor.clone();
        let body = Vec::from_iter(items.iter().map(|it| &it.slice.bytes[..]));
        let bytes = object::seal(bucket, &name, &header, body, job.home.target.key_bytes());
        drop(items);
        let put = |it| {
            let (bucket, name, bytes) = (bucket.with_patience(it), &name, bytes.clone());
            async move { bucket.put(name, bytes).await }
        };
        insist(job, shared, put).await;
    }

    /// Gives the header of the next object, which has these slices, and moves on.
    fn extend(&mut self, items: &[Item], job: &Job) -> LogHeader {
        let (first, last) = (&items[0].slice, &items[items.len() - 1]);
        let footing = &mut self.footing;
        let reached = self.new_base.take_if(|it| it.position.index <= last.slice.last.index);
        if let Some(base) = reached.filter(|it| it.position.index >= self.whole_from) {
            footing.bases = footing.bases.pop().into_iter().chain([base]).collect();
            (footing.objects, footing.bytes) = (0, 0);
        }
        footing.objects += 1;
        footing.bytes += items.iter().map(|it| it.slice.bytes.len() as u64).sum::<u64>();
        let previous = self.last.replace((self.next, last.slice.last)).map(|it| it.0);
        let earlier_leaders =
            if self.next.number == 0 { job.earlier_leaders.clone() } else { Vec::new() };
        self.next.number += 1;
        LogHeader {
            previous,
            after: first.after,
            last: last.slice.last,
            after_ms: first.after_ms,
            last_ms: last.slice.last_ms,
            witnessed: first.witnessed.clone(),
            is_idle: last.idle.is_some(),
            idle_ms: last.idle.map(|it| it.as_millis() as u64),
            led_index: job.led_index,
            earlier_leaders,
            successor: None,
            footing: footing.clone(),
        }
    }

    fn needs_base(&self, after_bytes: u64, forgotten: u64) -> bool {
        let Footing { bases, objects, bytes, .. } = &self.footing;
        let is_old =
            |it: &Base| *objects >= OBJECTS_PER_BASE_MAX || *bytes >= after_bytes.max(it.bytes);
        // A check could not tell which events such a base needs.
        let is_vague = |it: &Base| it.forgotten.is_none() && forgotten > 0;
        self.new_base.is_none() && bases.last().is_none_or(|it| is_old(it) || is_vague(it))
    }
}
