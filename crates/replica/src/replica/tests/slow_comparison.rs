//! A replica that crashed during a copy compares its events with the donor's, and its disk is slow.

use std::{
    cell::{Cell, RefCell},
    collections::{HashSet, VecDeque},
    sync::mpsc::{self, Sender},
};

use tollgate_consensus::{Disk, Limits, Recovered, Role};
use tollgate_ledger::{
    Amount, Batch, Event, EventOrigin, Kind, Mark, MemoryArchive, Op, PendingRead, Query, Reason,
    Transfer, TransferId,
};

use super::*;
use crate::{PeerMessage, fetch::CatchUp};

const LEADER: usize = 0;
const ASKER: usize = 2;
const EVENTS: u64 = 2_000;
const STEP: Duration = Duration::from_millis(5);

/// All its events are on a disk, which answers a read in the background when the test says so.
#[derive(Default)]
struct SlowArchive {
    inner: MemoryArchive,
    /// The most events that the replica's own thread has read at once.
    longest_read: Cell<usize>,
    /// How many reads were begun in the background, and those still under way.
    read_count: Cell<u64>,
    reads: RefCell<Vec<Read>>,
}

struct Read {
    events: Vec<Vec<Event>>,
    results: Sender<Vec<Vec<Event>>>,
    steps: usize,
}

impl Archive for SlowArchive {
    fn last(&self) -> u64 {
        self.inner.last()
    }

    fn append(&mut self, event: Event) {
        self.inner.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.inner.skip_to(first);
    }

    fn note_copied(&mut self, through: EventOrigin) {
        self.inner.note_copied(through);
    }

    fn copied(&self) -> Option<EventOrigin> {
        self.inner.copied()
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.longest_read.set(self.longest_read.get().max(limit));
        self.inner.read(from, limit)
    }

    fn read_from_memory(&self, _query: &Query) -> Option<Vec<Event>> {
        None
    }

    fn read_in_background(&self, queries: Vec<Query>) -> PendingRead {
        let (results, pending) = mpsc::channel();
        let events = self.inner.read_in_background(queries).recv().unwrap();
        self.read_count.set(self.read_count.get() + 1);
        self.reads.borrow_mut().push(Read { events, results, steps: 0 });
        pending
    }
}

struct Shard {
    now: Instant,
    replicas: [Replica<SlowArchive>; 3],
    /// How many steps the asker's disk takes over a read, and the others' disks.
    read_steps: usize,
    donor_read_steps: usize,
    /// If the path to the asker is slow, the pieces that wait for it.
    path: Option<VecDeque<(Node, PeerMessage)>>,
}

fn decide(key: u64) -> Op {
    let id = format!("2:{key}").parse().unwrap();
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    Op::Reject(transfer, Reason::InsufficientFunds, None)
}

impl Shard {
    /// The asker has missed all commits, and has the events of these keys from an earlier copy.
    fn after_a_broken_copy(keys: impl Iterator<Item = u64>, read_steps: usize) -> Self {
        let now = Instant::now();
        let replicas = [0, 1, 2].map(|seat| {
            let (node, snapshot) = (Node { shard: 0, seat }, Position::default());
            let (cluster, books) = (cluster(3).into(), Books::new(0, 1));
            let recovered = Recovered::new(Disk::Founding, snapshot);
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [seat; 32] };
            let limits = Limits { kept_entries: 4, ..Limits::default() };
            let mut replica = Replica::new(boot, SlowArchive::default(), now).with_limits(limits);
            // It never takes the lead, since the test proposes the ops itself.
            (replica.begun, replica.snapshot_transfers) =
                (Term::MAX, SnapshotTransfers::new(4 << 10));
            replica
        });
        let mut shard = Self { now, replicas, read_steps, donor_read_steps: 0, path: None };
        shard.run(1_000, None);
        for first in (0..EVENTS).step_by(50) {
            shard.propose((first..first + 50).map(decide).collect());
            shard.run(20, Some(ASKER));
        }
        shard.run(1_000, Some(ASKER));
        let (mut books, archive) = (Books::new(0, 1), shard.replicas[ASKER].archive_mut());
        keys.for_each(|key| books.apply(&decide(key), 1, archive).unwrap());
        shard
    }

    fn propose(&mut self, ops: Vec<Op>) -> u64 {
        let data = Batch { at_ms: 1, ops }.encode().into();
        self.replicas[LEADER].consensus.propose(data).expect("it leads")
    }

    fn run(&mut self, steps: usize, away: Option<usize>) {
        for _ in 0..steps {
            self.now += STEP;
            for seat in (0..3).filter(|&seat| Some(seat) != away) {
                let (replica, mut out) = (&mut self.replicas[seat], Output::default());
                let is_done = |read: &mut Read| {
                    read.steps += 1;
                    read.steps
                        >= if seat == ASKER { self.read_steps } else { self.donor_read_steps }
                };
                for read in replica.archive().reads.borrow_mut().extract_if(.., is_done) {
                    _ = read.results.send(read.events);
                }
                replica.poll(self.now, 1, &mut out);
                out.writes.iter().for_each(|write| replica.handle_synced(write.number));
                out.snapshot.inspect(|it| replica.handle_snapshot_saved(self.now, it.position));
                let from = replica.node;
                for (to, message) in out.peers {
                    if let (Some(path), Body::CatchUp(CatchUp::Piece(_))) =
                        (&mut self.path, &message.0)
                    {
                        path.extend((path.len() < 12).then_some((from, message)));
                    } else if Some(usize::from(to.seat)) != away {
                        self.replicas[usize::from(to.seat)].handle_peer(self.now, from, message);
                    }
                }
            }
        }
    }
}

/// The slower reads outlast the timeout of a piece, and then that of a snapshot transfer.
#[test]
fn the_copy_ends_and_the_replicas_thread_reads_nothing_but_seams() {
    for read_steps in [1, 400, 1_400] {
        let mut shard = Shard::after_a_broken_copy(0..EVENTS - 300, read_steps);
        shard.run(2_000 + 30 * read_steps, None);
        let [leader, _, asker] = &shard.replicas;
        assert_eq!((asker.applied, asker.archive().last()), (leader.applied, EVENTS));
        assert_eq!(asker.archive().longest_read.get(), 1);
    }
}

#[test]
fn it_counts_toward_commits_while_its_disk_hangs() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, usize::MAX);
    shard.run(1_000, Some(1));
    let index = shard.propose(vec![decide(EVENTS)]);
    shard.run(20, Some(1));
    assert!(shard.replicas[ASKER].is_log_only());
    assert_eq!(shard.replicas[LEADER].applied.index, index);
}

/// The wrong event is at no seam, and the leader is the only donor.
#[test]
fn a_lost_event_is_found_in_what_was_read_in_the_background() {
    let keys = (0..EVENTS).map(|key| if key == 1_000 { EVENTS } else { key });
    let mut shard = Shard::after_a_broken_copy(keys, 10);
    shard.run(4_000, Some(1));
    assert_eq!(shard.replicas[ASKER].consensus.recovering(), Some(Recovering::Diverged));
}

/// Each transfer breaks off after a few pieces, and the next goes to the other donor.
#[test]
fn the_copy_ends_although_its_donors_keep_failing_under_one_leader() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, 50);
    let mut donors_lost = 0;
    while shard.replicas[ASKER].applied != shard.replicas[LEADER].applied {
        assert!(donors_lost < 10, "it keeps beginning again");
        let enough = shard.replicas[ASKER].archive().read_count.get() + 4;
        for _ in 0..2_000 {
            if shard.replicas[ASKER].archive().read_count.get() < enough {
                shard.run(1, None);
            }
        }
        shard.replicas[ASKER].snapshots.end_fetch();
        donors_lost += 1;
    }
    assert!(donors_lost > 3);
}

#[test]
fn and_although_its_leader_changes_with_each_donor() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, 200);
    let mut changes = 0;
    while shard.replicas[ASKER].books().last_event() < EVENTS {
        assert!(changes < 20, "it keeps beginning again");
        shard.run(600, None);
        let leads = |seat: &usize| shard.replicas[*seat].consensus.role() == Role::Leader;
        let leader = (0..ASKER).find(leads).expect("one of them leads");
        shard.run(500, Some(leader));
        // The asker can win too, once its copy has ended.
        let propose = |seat: usize| shard.replicas[seat].consensus.propose(Default::default());
        [1 - leader, ASKER].into_iter().find_map(propose).expect("there is a new leader");
        shard.run(20, None);
        shard.replicas[ASKER].snapshots.end_fetch();
        changes += 1;
    }
    assert!(changes > 2);
}

/// The donor's notices that it is reading fill the asker's inbox, so pieces are lost.
#[test]
fn the_copy_ends_although_both_disks_are_slow() {
    for steps in [(2_000, 900), (4_000, 900), (1_500, 500), (3_000, 1_500), (4_000, 300)] {
        let mut shard = Shard::after_a_broken_copy(0..EVENTS, steps.0);
        shard.donor_read_steps = steps.1;
        // There are 16 pieces of events.
        shard.run(100 * (steps.0 + steps.1), None);
        assert_eq!(shard.replicas[ASKER].books().last_event(), EVENTS, "{steps:?}");
    }
}

#[test]
fn a_disk_that_hangs_keeps_no_snapshot_transfer_from_others_and_the_copy_ends_when_it_answers() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, usize::MAX);
    shard.run(4_000, None);
    assert_eq!(shard.replicas[ASKER].archive().read_count.get(), 1);
    assert!(shard.replicas.iter().all(|it| it.snapshot_transfers.count(Urgency::Routine) == 0));
    shard.read_steps = 1;
    shard.run(2_000, None);
    assert_eq!(shard.replicas[ASKER].books().last_event(), EVENTS);
}

/// The next fetch goes to another donor, and begins with the same piece.
#[test]
fn a_read_that_outlasts_its_fetch_is_not_used() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, usize::MAX);
    shard.run(1_000, None);
    let asker = &mut shard.replicas[ASKER];
    asker.archive().reads.borrow_mut()[0].events[0].reverse();
    asker.snapshots.end_fetch();
    shard.run(1_000, None);
    assert_eq!(shard.replicas[ASKER].archive().reads.borrow().len(), 2);
    shard.read_steps = 1;
    shard.run(2_000, None);
    assert_eq!(shard.replicas[ASKER].books().last_event(), EVENTS);
}

/// The follower lends wrong events. It has the right ones, and leads, by the time they are compared.
#[test]
fn a_piece_from_before_its_donor_led_does_not_halt_the_asker() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, usize::MAX);
    let (mut books, mut wrong) = (Books::new(0, 1), MemoryArchive::default());
    (1..=EVENTS).for_each(|key| books.apply(&decide(key), 1, &mut wrong).unwrap());
    let right = std::mem::replace(&mut shard.replicas[1].archive_mut().inner, wrong);
    shard.run(1_000, None);
    assert_eq!(shard.replicas[ASKER].archive().read_count.get(), 1);
    shard.replicas[1].archive_mut().inner = right;
    shard.run(2_000, Some(LEADER));
    assert_eq!(shard.replicas[ASKER].consensus.leader(), Some(1));
    shard.read_steps = 1;
    shard.run(2_000, None);
    assert_eq!(shard.replicas[ASKER].consensus.recovering(), None);
    assert_eq!(shard.replicas[ASKER].books().last_event(), EVENTS);
}

/// A donor's history is checked once in a stream, so a late piece must not pass for one of a later stream.
#[test]
fn no_two_fetches_give_a_stream_the_same_number() {
    let mut shard = Shard::after_a_broken_copy(0..EVENTS, usize::MAX);
    shard.run(1_000, None);
    let (asker, mut out) = (&mut shard.replicas[ASKER], Output::default());
    for step in 0..100 {
        if step % 10 == 0 {
            asker.snapshots.end_fetch();
        }
        asker.poll(shard.now + STEP * step, 1, &mut out);
    }
    let stream = |(_, message): &(Node, PeerMessage)| match &message.0 {
        Body::CatchUp(CatchUp::Ask(ask)) => Some(ask.stream),
        _ => None,
    };
    let streams: Vec<u32> = out.peers.iter().filter_map(stream).collect();
    assert!(streams.len() > 2);
    assert_eq!(streams.iter().collect::<HashSet<_>>().len(), streams.len());
}

/// A fetch breaks off with a window under way, which takes longer to arrive than a stream may be silent.
#[test]
fn the_copy_ends_although_new_streams_wait_behind_old_ones_on_a_slow_path() {
    let mut stuck = Vec::new();
    for away in [None, Some(1)] {
        for piece_steps in [20, 40, 50, 60, 80, 100, 120, 150, 190] {
            let mut shard = Shard::after_a_broken_copy(0..0, 1);
            shard.path = Some(VecDeque::new());
            let mut is_broken = false;
            for _ in 0..400 {
                shard.run(piece_steps, away);
                let asker = &mut shard.replicas[ASKER];
                if let Some((from, piece)) = shard.path.as_mut().and_then(VecDeque::pop_front) {
                    asker.handle_peer(shard.now, from, piece);
                    if asker.archive().last() > 300 && !is_broken {
                        asker.snapshots.end_fetch();
                        is_broken = true;
                    }
                }
            }
            if shard.replicas[ASKER].books().last_event() != EVENTS {
                stuck.push((away, piece_steps, shard.replicas[ASKER].archive().last()));
            }
        }
    }
    assert!(stuck.is_empty(), "{stuck:?}");
}

/// Bug 384. The slower path also outlasts the time for which a donor keeps its books.
#[test]
fn the_copy_ends_although_each_piece_takes_longer_than_the_first_timeout() {
    for piece_steps in [300, 1_500] {
        let mut shard = Shard::after_a_broken_copy(0..0, 1);
        shard.path = Some(VecDeque::new());
        for _ in 0..200 {
            // The path carries one piece at a time, and begins only once it has one.
            let next = shard.path.as_mut().and_then(VecDeque::pop_front);
            shard.run(if next.is_some() { piece_steps } else { 20 }, None);
            if let Some((from, piece)) = next {
                shard.replicas[ASKER].handle_peer(shard.now, from, piece);
            }
        }
        assert_eq!(shard.replicas[ASKER].books().last_event(), EVENTS, "{piece_steps}");
    }
}

/// There are 16 pieces of events, and each life of the asker lasts for eight.
#[test]
fn the_copy_of_the_events_ends_although_the_asker_keeps_crashing() {
    let mut shard = Shard::after_a_broken_copy(0..0, 1);
    shard.path = Some(VecDeque::new());
    for life in 1..=20 {
        let mut taken = 0;
        for _ in 0..200 {
            shard.run(10, None);
            if taken < 8
                && let Some((from, piece)) = shard.path.as_mut().and_then(VecDeque::pop_front)
            {
                shard.replicas[ASKER].handle_peer(shard.now, from, piece);
                taken += 1;
            }
        }
        // Its log and its archive survive, and all else that it knew of the copy is gone.
        let asker = &mut shard.replicas[ASKER];
        asker.snapshots = Snapshots::new(shard.now, asker.node, 3, u64::MAX >> 8, life << 16);
        shard.path = Some(VecDeque::new());
    }
    let last = shard.replicas[ASKER].archive().last();
    assert!(last > 0, "nothing was copied");
    assert!(last == EVENTS, "bug 283: 20 lives have copied only {last} events");
}
