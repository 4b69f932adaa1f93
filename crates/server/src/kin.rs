//! Has a server copy the history from before a doubling only once, however many of the halves it runs.
//!
//! A replica without books waits while one of its kin is copying. Once that has its books, the events that they
//! share are linked into a new archive, the replica starts again with that, and it copies only the rest.
//! A shard that needs its replica is never kept waiting for another's copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use tollgate_ledger::{Archive, Fork, ShardId};
use tollgate_replica::{KinOrder, Replica, Urgency};
use tollgate_storage::{DiskArchive, LINKED_EVENTS_MIN, ReplicaFolder, fork_between};
use tollgate_wire::{Cluster, Node, clock};
use tracing::{info, warn};

/// A copy keeps its kin waiting for this long without a donor, which outlasts a change of those.
const COPY_LIFE: Duration = Duration::from_secs(10);
/// How many archives are made at a time.
const LINKINGS_MAX: usize = 4;
/// A half that has forgotten more is given so many pauses for the other to follow. That is two steps of a horizon.
const HORIZON_PAUSE: Duration = Duration::from_secs(10);
const HORIZON_TRIES: u32 = 13;

/// What all loops of a server know of each other's replicas.
#[derive(Clone, Default)]
pub struct Kin(Arc<Mutex<Families>>);

#[derive(Default)]
struct Families {
    /// The replicas that run.
    members: BTreeMap<Node, Member>,
    /// These outlast a replica's restart, until it has books.
    attempts: BTreeMap<Node, Attempts>,
}

/// What a replica last told.
#[derive(Clone)]
enum Member {
    /// With the doublings whose shared events it still has.
    Whole(Vec<Fork>),
    New(Progress),
}

#[derive(Clone, Copy)]
struct Progress {
    last_event: u64,
    /// The events that its shard is known to have forgotten.
    forgotten: u64,
    is_urgent: bool,
    has_room: bool,
    /// When it last had a donor and room.
    able_at: Option<Instant>,
    is_waiting: bool,
}

#[derive(Default)]
struct Attempts {
    linking: Linking,
    /// The kin from which it has linked, and those from which it could not.
    used: BTreeSet<Node>,
    failed: BTreeSet<Node>,
    horizon_tries: u32,
    paused_until: Option<Instant>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Linking {
    #[default]
    None,
    UnderWay,
    /// It is under way, but its replica has stopped or got its books since.
    CalledOff,
    Ended(Next),
}

/// What is to be done to a replica's folder before its next start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Next {
    Adopt,
    /// Its copy begins again, since only the first piece of one tells how much its shard has forgotten.
    DropCopy,
}

/// An archive to be made.
#[derive(Debug, PartialEq)]
struct Job {
    source: Node,
    fork: Fork,
    forgotten: u64,
}

impl Kin {
    /// Takes note of a replica, and tells it how to go on with its first copy. `folder` finds any replica's
    /// folder, and `has_room` says whether the disk is clear of its reserve.
    pub fn review(
        &self,
        replica: &mut Replica<DiskArchive>,
        folder: impl Fn(Node) -> Option<ReplicaFolder>,
        has_room: impl Fn() -> bool + Send + 'static,
    ) {
        let (now, node, books) = (clock::now(), replica.node(), replica.books());
        let mut families = self.lock();
        let Some(copy) = replica.first_copy() else {
            let least = books.horizon().forgotten() + LINKED_EVENTS_MIN;
            if replica.applied().index > 0 && books.shard() == node.shard {
                let forks = books.forks().iter().copied().filter(|it| it.event >= least);
                families.note_whole(node, forks.collect());
            }
            return replica.follow_kin(KinOrder::Copy);
        };
        let progress = Progress {
            last_event: replica.archive().last(),
            forgotten: replica.archive().dropped(),
            is_urgent: copy.urgency > Urgency::Routine,
            has_room: copy.has_room,
            able_at: (copy.has_donor && copy.has_room).then_some(now),
            is_waiting: false,
        };
        let cluster = replica.cluster();
        let shape = (cluster.shard_count(), doublings_max(cluster));
        let (order, job) = families.decide(now, node, progress, shape);
        drop(families);
        replica.follow_kin(order);
        let Some(Job { source, fork, forgotten }) = job else { return };
        let Some((own, theirs)) = folder(node).zip(folder(source)) else {
            return self.end(node, source, None);
        };
        let this = self.clone();
        let link = move || {
            tollgate_storage::give_way();
            let goes_on = || this.is_linking(node) && has_room();
            let linked = own.link_history(&theirs, forgotten, fork, goes_on);
            match &linked {
                Ok(true) => {
                    info!(%node, "linked the {} events that it shares with {source}", fork.event - forgotten)
                }
                Ok(false) => {}
                Err(error) => {
                    warn!(%node, %error, "cannot link the history that it shares with {source}")
                }
            }
            if !this.is_linking(node) {
                own.discard_linked();
            }
            this.end(
                node,
                source,
                linked.ok().map(|it| if it { Next::Adopt } else { Next::DropCopy }),
            );
        };
        if thread::Builder::new().name("kin".into()).spawn(link).is_err() {
            self.end(node, source, None);
        }
    }

    /// Forgets a replica that has stopped, and says what its next start must do.
    pub fn note_stopped(&self, node: Node) -> Option<Next> {
        let mut families = self.lock();
        // One that only starts again keeps the others waiting.
        if let Some(Member::Whole(_)) = families.members.get(&node) {
            families.members.remove(&node);
        }
        let linking = &mut families.attempts.get_mut(&node)?.linking;
        let (after, next) = match *linking {
            Linking::UnderWay | Linking::CalledOff => (Linking::CalledOff, None),
            Linking::Ended(next) => (Linking::None, Some(next)),
            Linking::None => (Linking::None, None),
        };
        *linking = after;
        next
    }

    fn is_linking(&self, node: Node) -> bool {
        self.lock().attempts.get(&node).is_some_and(|it| it.linking == Linking::UnderWay)
    }

    fn end(&self, node: Node, source: Node, next: Option<Next>) {
        self.lock().end(clock::now(), node, source, next);
    }

    fn lock(&self) -> MutexGuard<'_, Families> {
        self.0.lock().expect("no holder panics")
    }
}

/// The books of a restored cluster may have been through doublings of which its file does not tell.
fn doublings_max(cluster: &Cluster) -> u32 {
    match cluster.restored_from {
        Some(_) => cluster.shard_count().trailing_zeros(),
        None => cluster.doublings.into(),
    }
}

impl Families {
    fn note_whole(&mut self, node: Node, forks: Vec<Fork>) {
        self.members.insert(node, Member::Whole(forks));
        if let Some(attempts) = self.attempts.get_mut(&node) {
            let is_busy = matches!(attempts.linking, Linking::UnderWay | Linking::CalledOff);
            let linking = if is_busy { Linking::CalledOff } else { Linking::None };
            *attempts = Attempts { linking, ..Attempts::default() };
        }
    }

    fn decide(
        &mut self,
        now: Instant,
        node: Node,
        mut own: Progress,
        (shards, doublings_max): (u16, u32),
    ) -> (KinOrder, Option<Job>) {
        if let Some(Member::New(earlier)) = self.members.get(&node) {
            (own.able_at, own.is_waiting) = (own.able_at.or(earlier.able_at), earlier.is_waiting);
        }
        let source = self.best_source(node, own);
        // Any books tell how many of the doublings still have their events.
        let known = self.members.values().filter_map(|it| match it {
            Member::Whole(forks) => Some(forks.len() as u32),
            Member::New(_) => None,
        });
        let doublings = known.max().unwrap_or(doublings_max);
        let closer = (1..=doublings).map(|it| shards >> it);
        let mut closer = closer.filter(|&it| it > source.map_or(0, |(_, fork)| fork.shards));
        let waits = !own.is_urgent && closer.any(|it| self.is_behind_kin(now, node, own, it));

        let is_busy = |it: &&Attempts| matches!(it.linking, Linking::UnderWay | Linking::CalledOff);
        let has_thread = self.attempts.values().filter(is_busy).count() < LINKINGS_MAX;
        let attempts = self.attempts.entry(node).or_default();
        let gains = |&(_, fork): &(Node, Fork)| fork.event >= own.last_event + LINKED_EVENTS_MIN;
        // It must first hear how much its shard has forgotten, unless it has no room even for that.
        let source = source.filter(gains).filter(|_| own.last_event > 0 || !own.has_room);
        let hold = if own.is_urgent { KinOrder::Copy } else { KinOrder::Wait };
        let mut job = None;
        let order = match (attempts.linking, source) {
            (Linking::Ended(Next::DropCopy), _) if own.is_urgent => KinOrder::Copy,
            (Linking::Ended(_), _) => KinOrder::Restart,
            (Linking::UnderWay | Linking::CalledOff, _) => hold,
            _ if waits => KinOrder::Wait,
            (Linking::None, None) => KinOrder::Copy,
            (Linking::None, Some((source, fork))) => {
                if has_thread && attempts.paused_until.is_none_or(|it| it <= now) {
                    attempts.linking = Linking::UnderWay;
                    job = Some(Job { source, fork, forgotten: own.forgotten });
                }
                hold
            }
        };
        own.is_waiting = waits && attempts.linking == Linking::None;
        if attempts.linking != Linking::None {
            own.able_at = Some(now);
        }
        self.members.insert(node, Member::New(own));
        (order, job)
    }

    /// The replica with books that shares the most with `node`.
    fn best_source(&self, node: Node, own: Progress) -> Option<(Node, Fork)> {
        let attempts = self.attempts.get(&node);
        // Without room, it would drop the same links again and again.
        let is_barred = |it: &Node| {
            attempts.is_some_and(|past| {
                past.failed.contains(it) || !own.has_room && past.used.contains(it)
            })
        };
        let shared = |(&other, member): (&Node, &Member)| match member {
            Member::Whole(forks) => Some((other, fork_between(forks, node.shard, other.shard)?)),
            Member::New(_) => None,
        };
        let sources = self.members.iter().filter(|it| !is_barred(it.0)).filter_map(shared);
        sources.max_by_key(|(_, fork)| fork.shards)
    }

    /// Whether another replica is copying what was one shard with that of `node` when there were so many `shards`.
    fn is_behind_kin(&self, now: Instant, node: Node, own: Progress, shards: ShardId) -> bool {
        self.members.iter().any(|(&other, member)| {
            let Member::New(theirs) = member else { return false };
            let kept = |it: &Progress| it.last_event.saturating_sub(it.forgotten);
            // After a restart, the one that has got much further goes on.
            let overtakes = own.is_waiting && kept(&own) > 2 * kept(theirs) + LINKED_EVENTS_MIN;
            other != node
                && other.shard % shards == node.shard % shards
                && theirs.able_at.is_some_and(|at| now < at + COPY_LIFE)
                && !(theirs.is_waiting || overtakes)
        })
    }

    fn end(&mut self, now: Instant, node: Node, source: Node, next: Option<Next>) {
        let attempts = self.attempts.entry(node).or_default();
        if std::mem::take(&mut attempts.linking) == Linking::CalledOff {
            return;
        }
        match next {
            Some(Next::Adopt) => _ = attempts.used.insert(source),
            Some(Next::DropCopy) if attempts.horizon_tries < HORIZON_TRIES => {
                attempts.horizon_tries += 1;
                attempts.paused_until = Some(now + HORIZON_PAUSE);
            }
            Some(Next::DropCopy) | None => {
                attempts.failed.insert(source);
                return;
            }
        }
        attempts.linking = next.map_or(Linking::None, Linking::Ended);
    }
}

#[cfg(test)]
mod tests {
    use KinOrder::{Copy, Restart, Wait};

    use super::*;

    const FORKS: [Fork; 2] = [
        Fork { shards: 1, event: 1 << 20, leader: (1, 1) },
        Fork { shards: 2, event: 2 << 20, leader: (2, 2) },
    ];

    fn node(shard: ShardId) -> Node {
        Node { shard, seat: 0 }
    }

    fn copying(now: Instant, last_event: u64) -> Progress {
        let (is_urgent, has_room, able_at, is_waiting) = (false, true, Some(now), false);
        Progress { last_event, forgotten: 0, is_urgent, has_room, able_at, is_waiting }
    }

    /// Of one shard that has become four. Gives the order, and the shard to link from.
    fn ask(families: &mut Families, shard: ShardId, own: Progress) -> (KinOrder, Option<ShardId>) {
        let (order, job) = families.decide(own.able_at.unwrap(), node(shard), own, (4, 2));
        (order, job.map(|it| it.source.shard))
    }

    /// Bug 554.
    #[test]
    fn each_stretch_of_history_is_copied_by_one_of_its_heirs_and_linked_by_the_others() {
        let (families, now) = (&mut Families::default(), clock::now());
        let own = copying(now, 9);
        assert_eq!([0, 1, 2, 3].map(|it| ask(families, it, own).0), [Copy, Wait, Wait, Wait]);
        families.note_whole(node(0), FORKS.into());
        let orders = [1, 2, 3].map(|it| ask(families, it, own));
        assert_eq!(orders, [(Wait, Some(0)), (Wait, Some(0)), (Wait, None)]);
        families.end(now, node(1), node(0), Some(Next::Adopt));
        assert_eq!([1, 3].map(|it| ask(families, it, own)), [(Restart, None), (Wait, None)]);
        families.note_whole(node(1), FORKS.into());
        assert_eq!(ask(families, 3, own), (Wait, Some(1)));
    }

    #[test]
    fn nobody_waits_if_its_shard_needs_it_or_for_a_copy_that_has_stopped_or_failed() {
        let (families, now) = (&mut Families::default(), clock::now());
        let own = copying(now, 9);
        assert_eq!([0, 1].map(|it| ask(families, it, own).0), [Copy, Wait]);
        assert_eq!(ask(families, 2, Progress { is_urgent: true, ..own }).0, Copy);
        let own = copying(now + COPY_LIFE, 9);
        assert_eq!(ask(families, 1, own).0, Copy);
        families.note_whole(node(3), FORKS.into());
        assert_eq!(ask(families, 1, own), (Wait, Some(3)));
        families.end(now, node(1), node(3), None);
        assert_eq!(ask(families, 1, own), (Copy, None));
    }

    #[test]
    fn after_a_restart_the_copy_that_has_got_furthest_goes_on() {
        let (families, now) = (&mut Families::default(), clock::now());
        let mut round =
            || [(0, 9), (1, 1 << 19)].map(|(it, last)| ask(families, it, copying(now, last)).0);
        assert_eq!([round(), round(), round()], [[Copy, Wait], [Copy, Copy], [Wait, Copy]]);
    }
}
