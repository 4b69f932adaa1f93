//! An event loop's side of shipping. It fills each leader's [`queue`], from which a task writes the [`log`],
//! and [`check`]s that a restore would find it.

mod base;
mod check;
mod evidence;
mod home;
mod log;
mod queue;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::task::JoinHandle;
use tollgate_consensus::{Position, Shipped};
use tollgate_ledger::{Books, Nonce, Stretch, VERSION_20};
use tollgate_replica::{Replica, Slice};
use tollgate_storage::DiskArchive;
use tollgate_wire::{Node, StoreStatus, StoreTarget};

use self::{
    evidence::Evidence,
    home::Home,
    queue::{Frozen, Item, Shared},
};
use crate::Lane;

/// How often a loop looks at its replicas.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// How often a busy shard writes an object.
const SHIP_INTERVAL: Duration = Duration::from_secs(1);
/// How often an idle one does. A restore ends at the oldest of these signs of life.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a follower waits for another leader before it ships what the last one may not have.
const SALVAGE_AFTER: Duration = Duration::from_secs(1);
/// The queues of a loop may have this share of its server's memory, but each gets enough for a few seconds.
const MEMORY_SHARES: u64 = 32;
const QUEUE_BYTES_MIN: usize = 1 << 20;
/// How many of its predecessors a writer names.
const EARLIER_LEADERS_MAX: usize = 32;
/// How long a server that stops waits for its last objects.
const FINISH_MAX: Duration = Duration::from_secs(2);

/// Ships the shards that one event loop leads.
pub struct Shipments {
    queue_bytes: usize,
    looked_at: Instant,
    active: BTreeMap<Node, Shipment>,
    /// The last entry that each replica has seen to, as a leader that has stepped down or in a salvage.
    seen_to: BTreeMap<Node, Position>,
    /// For each replica that waits for its peers: what its store says, if it has one.
    evidence: BTreeMap<Node, Option<Evidence>>,
    /// The tasks of those that have ended, which may still have something to write.
    ending: Vec<JoinHandle<()>>,
}

/// What one leader ships to one store.
struct Shipment {
    target: StoreTarget,
    /// The last entry that has been queued, which is of that leader's term.
    queued: Position,
    queued_at: Instant,
    /// The shard's time when this leader last knew that it had no successor.
    led_ms: u64,
    /// When the shard has last said that it is idle, unless an entry has been queued since.
    idle_at: Option<Instant>,
    shared: Arc<Shared>,
    task: JoinHandle<()>,
}

impl Shipments {
    pub fn new(now: Instant, memory_bytes: u64) -> Self {
        let queue_bytes = (memory_bytes / MEMORY_SHARES) as usize;
        Self {
            queue_bytes,
            looked_at: now,
            active: BTreeMap::new(),
            seen_to: BTreeMap::new(),
            evidence: BTreeMap::new(),
            ending: Vec::new(),
        }
    }

    /// Whether it is time for [`Self::poll`].
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.looked_at + LOOK_INTERVAL
    }

    /// Looks at all of the loop's replicas. It waits for nothing.
    pub fn poll<'a>(
        &mut self,
        now: Instant,
        replicas: impl Iterator<Item = &'a mut Replica<DiskArchive>>,
    ) {
        self.look(now, replicas, Replica::is_leader);
    }

    /// Ships what is left, unless the store keeps the server from stopping for too long.
    pub fn finish<'a>(
        &mut self,
        now: Instant,
        patience: Duration,
        replicas: impl Iterator<Item = &'a mut Replica<DiskArchive>>,
    ) {
        self.look(now, replicas, |_| false);
        if !self.ending.is_empty() {
            let all = futures::future::join_all(self.ending.drain(..));
            _ = crate::block_on(async {
                tokio::time::timeout(FINISH_MAX.min(patience), all).await
            });
        }
    }

    fn look<'a>(
        &mut self,
        now: Instant,
        replicas: impl Iterator<Item = &'a mut Replica<DiskArchive>>,
        ships: fn(&Replica<DiskArchive>) -> bool,
    ) {
        self.looked_at = now;
        self.ending.retain(|it| !it.is_finished());
        let room = (self.queue_bytes / self.active.len().max(1)).max(QUEUE_BYTES_MIN);
        let mut earlier = mem::take(&mut self.active);
        let mut sought = mem::take(&mut self.evidence);
        for replica in replicas {
            self.evidence.extend(sought.remove_entry(&replica.node()));
            let shipped = self.shipped(replica);
            replica.set_shipped(shipped);
            let evidence = self.evidence.get(&replica.node()).and_then(Option::as_ref);
            replica.set_unread_log(evidence.and_then(Evidence::error));
            let target = if ships(replica) { replica.store() } else { None };
            let mut shipment = earlier.remove(&replica.node());
            let is_same_term = |it: &Shipment| it.queued.has_leader_of(replica.applied());
            let goes_on = shipment.as_ref().is_some_and(is_same_term);
            if let Some(mut over) =
                shipment.take_if(|it| !goes_on || target.as_ref() != Some(&it.target))
            {
                // A later leader's entries are that one's to ship.
                if goes_on {
                    let url = replica.store().map(|it| it.url).unwrap_or_default();
                    over.shared.lock().successor = Some(url).filter(|it| *it != over.target.url);
                    over.idle_at = None;
                    over.queue(now, replica, room, true);
                    self.seen_to.insert(replica.node(), replica.applied());
                }
                self.end(over);
                replica.set_store_status(None);
            }
            let Some(target) = target else {
                self.salvage(now, replica);
                continue;
            };
            let mut shipment =
                shipment.unwrap_or_else(|| Shipment::begin(now, replica, target, false));
            shipment.poll(now, replica, room);
            self.active.insert(replica.node(), shipment);
        }
        earlier.into_values().for_each(|stopped| self.end(stopped));
    }

    /// What the store is known to have of a replica's shard. It is asked anew for each wait.
    fn shipped(&mut self, replica: &Replica<DiskArchive>) -> Shipped {
        let (node, cluster) = (replica.node(), replica.cluster());
        if !replica.wants_shipped() {
            self.evidence.remove(&node);
            return Shipped::Unread;
        }
        let seek = |target| Evidence::seek(Home::new(target, cluster, node.shard));
        let evidence =
            self.evidence.entry(node).or_insert_with(|| replica.logged_store().map(seek));
        evidence.as_ref().map_or(Shipped::Nowhere, Evidence::shipped)
    }

    /// No leader may come that would ship the last one's last second, as in a disaster that takes its time.
    fn salvage(&mut self, now: Instant, replica: &mut Replica<DiskArchive>) {
        if replica.stranded_for(now) >= SALVAGE_AFTER
            && self.seen_to.insert(replica.node(), replica.applied()) != Some(replica.applied())
            && let Some(target) = replica.store()
        {
            self.end(Shipment::begin(now, replica, target, true));
        }
    }

    fn end(&mut self, shipment: Shipment) {
        shipment.shared.end();
        self.ending.push(shipment.task);
    }
}

/// The time, which a test may have paused.
fn now() -> Instant {
    if cfg!(test) { tokio::time::Instant::now().into_std() } else { tollgate_wire::clock::now() }
}

/// What the books should say of the store's lag, if not what they have `recorded`. A later leader goes on from that.
fn lag_to_record(status: &StoreStatus, now_ms: u64, recorded_ms: u64) -> Option<u64> {
    let is_behind = status.lag_ms > StoreStatus::LAG_MS_MAX;
    let from_ms = now_ms.saturating_sub(status.lag_ms).max(1);
    if recorded_ms == 0 {
        is_behind.then_some(from_ms)
    } else if !status.is_restorable {
        // This leader may not have seen the store work yet, and then knows only of its own term.
        None
    } else if is_behind {
        (from_ms > recorded_ms + StoreStatus::LAG_MS_MAX).then_some(from_ms)
    } else {
        Some(0)
    }
}

/// The index with which the term of the `applied` entry began, or else that entry's own.
fn first_index(books: &Books, applied: Position) -> u64 {
    match books.lineage()[..] {
        [present, Stretch { end: Some(end), .. }, ..] if present.term == applied.term => end + 1,
        _ => applied.index,
    }
}

/// The last leaders before that of the `applied` entry. A deposed one gives up its writing within a minute.
fn earlier_leaders(books: &Books, applied: Position) -> Vec<(u64, Nonce)> {
    let mut all = Vec::from_iter(books.leaders().filter(|&(term, _)| term < applied.term));
    all.split_off(all.len().saturating_sub(EARLIER_LEADERS_MAX))
}

impl Shipment {
    fn begin(
        now: Instant,
        replica: &mut Replica<DiskArchive>,
        target: StoreTarget,
        is_salvage: bool,
    ) -> Self {
        let (books, cluster, led) = (replica.books(), replica.cluster(), replica.applied());
        let job = log::Job {
            home: Home::new(target.clone(), cluster, books.shard()),
            led,
            is_stranger: Box::new(replica.stranger_test()),
            led_index: first_index(books, led),
            held: is_salvage.then(|| replica.unapplied()),
            earlier_leaders: earlier_leaders(books, led),
            is_first_of_half: books.forks().last().is_some_and(|fork| {
                books.lineage().get(1).is_some_and(|before| before.term == fork.leader.0)
            }),
            base_after_bytes: cluster.settings.snapshot_bytes,
            events: replica.archive().handle().reader(),
        };
        let shared = Arc::new(Shared::new(now, Item::empty(now, replica, None), replica.books()));
        // The last leader may not have shipped these.
        let inherited = replica.log_tail().after(0).map(|slice| Item::of(now, slice));
        // Without a leader, a shard is idle.
        shared.push(
            inherited.collect(),
            Item::empty(now, replica, is_salvage.then_some(Duration::ZERO)),
            usize::MAX,
        );
        shared.push_mark();
        let task = Lane::Log.runtime().spawn(log::run(job, shared.clone(), is_salvage));
        Self { target, queued: led, queued_at: now, led_ms: 0, idle_at: None, shared, task }
    }

    fn poll(&mut self, now: Instant, replica: &mut Replica<DiskArchive>, room: usize) {
        let wants_books = self.shared.note_books(replica.books());
        // A recovery does not stop at an idle shard, so its log must be in the store before all that may follow from it.
        let has_woken = self.idle_at.is_some() && self.queued != replica.applied();
        if wants_books.is_some() || has_woken || now >= self.queued_at + SHIP_INTERVAL {
            let is_idle = wants_books.is_none() && self.queued == replica.applied();
            self.queue(now, replica, room, is_idle);
        }
        if let Some(asker) = wants_books {
            _ = asker.send(Frozen { position: replica.applied(), books: replica.books().clone() });
        }
        let status = self.shared.status(now, &self.target);
        let (recorded_ms, version) =
            (replica.books().store_lags_from_ms(), replica.books().version());
        if let Some(shelving) = replica.shelving().filter(|_| version >= VERSION_20) {
            shelving.lags_from_ms = lag_to_record(&status, shelving.wall_ms, recorded_ms);
        }
        replica.set_store_status(Some(status));
    }

    /// An idle shard says so now and then, since a restore could not tell it from one that cannot write.
    fn queue(
        &mut self,
        now: Instant,
        replica: &mut Replica<DiskArchive>,
        room: usize,
        is_idle: bool,
    ) {
        let since = mem::replace(&mut self.queued_at, now);
        self.led_ms = replica.leased_time_ms(now).unwrap_or(self.led_ms);
        let has_said_so = self.idle_at.is_some_and(|at| now < at + IDLE_INTERVAL);
        if self.queued == replica.applied() && (!is_idle || has_said_so) {
            return;
        }
        let idle = Duration::from_millis(self.led_ms.saturating_sub(replica.books().clock_ms()));
        let slices = Vec::<Arc<Slice>>::from_iter(replica.log_tail().after(self.queued.index));
        let is_reached = slices.last().is_some_and(|it| it.last == replica.applied());
        let items = slices.into_iter().map(|slice| Item::of(since, slice)).collect();
        self.shared.push(items, Item::empty(now, replica, is_idle.then_some(idle)), room);
        if is_idle || !is_reached {
            self.shared.push_mark();
        }
        (self.queued, self.idle_at) = (replica.applied(), is_idle.then_some(now));
    }
}
