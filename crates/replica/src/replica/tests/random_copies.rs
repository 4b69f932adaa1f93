//! Snapshots that are lent and fetched among random faults, from a seed. `SEEDS=0..100000` runs more.
//!
//! Unlike the simulator's, these faults go beyond what is promised: disks go back without a trace and
//! are trusted, so that the shard has several histories. A retention trims the archives meanwhile,
//! and seats move to joiners.
//!
//! **The invariant.** A replica's books are those of the position that it has applied. Its archive has
//! exactly the events that those books remember, or it knows that it lacks some, and then it neither
//! leads nor lends. Otherwise a key could pay twice. Whatever else its archive has is from one history.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashSet},
    sync::mpsc::{self, Sender},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tollgate_consensus::{Disk, Limits, Record, Recovered};
use tollgate_ledger::{
    Amount, Batch, Event, EventOrigin, Horizon, Kind, Mark, MemoryArchive, Op, PendingRead, Query,
    Reason, Transfer, TransferId,
};

use super::*;
use crate::{PeerMessage, Snapshot, recovery::short_nonce};

const STEPS: u64 = 2_000;
const STEP_MS: u64 = 20;
const EVENT_MS: u64 = 50;
const START_MS: u64 = 1_800_000_000_000;

#[derive(Clone)]
struct Drive {
    verdict: Disk,
    records: Vec<Record>,
    snapshot: Snapshot,
    archive: MemoryArchive,
}

impl Drive {
    fn empty(verdict: Disk) -> Self {
        let snapshot = Snapshot { position: Position::default(), books: Books::new(0, 1) };
        Self { verdict, records: Vec::new(), snapshot, archive: MemoryArchive::default() }
    }

    fn recover(&self) -> Recovered {
        let mut recovered = Recovered::new(self.verdict, self.snapshot.position);
        self.records.iter().for_each(|record| recovered.replay(record.clone()));
        recovered
    }
}

/// An archive whose reads in the background end when the test says so.
struct SlowArchive {
    inner: MemoryArchive,
    is_on_disk: bool,
    reads: RefCell<Vec<Read>>,
}

type Read = (Vec<Query>, Sender<Vec<Vec<Event>>>);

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

    fn cut_back(&mut self, last: u64) {
        self.inner.cut_back(last);
    }

    fn has_dropped_beyond(&self, horizon: &Horizon) -> bool {
        self.inner.has_dropped_beyond(horizon)
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.inner.read(from, limit)
    }

    fn read_from_memory(&self, query: &Query) -> Option<Vec<Event>> {
        self.inner.read_from_memory(query).filter(|_| !self.is_on_disk)
    }

    fn read_in_background(&self, queries: Vec<Query>) -> PendingRead {
        let (results, pending) = mpsc::channel();
        self.reads.borrow_mut().push((queries, results));
        pending
    }
}

struct Machine {
    replica: Replica<SlowArchive>,
    drive: Drive,
    /// An earlier state of its drive.
    backup: Drive,
    saving: Option<Snapshot>,
    clock_error_ms: u64,
    /// Machines reach each other only if they are on one side, or one is on side 0.
    side: u8,
    checked: Option<Position>,
    /// Where its archive ended when that was last checked.
    checked_event: u64,
}

/// How often the rare things have happened.
#[derive(Debug, Default)]
struct Tally {
    installs: u64,
    gaps: u64,
    diverged: u64,
    moves: u64,
}

struct Storm<'a> {
    rng: SmallRng,
    now: Instant,
    now_ms: u64,
    limits: Limits,
    retention_ms: u64,
    crash_chance: f64,
    loss: f64,
    has_joiners: bool,
    /// Whether an event's date follows from its number, and its key is one of a few. Two histories
    /// then often have the same event in the same place.
    has_lookalikes: bool,
    /// Whether no disk goes back or is trusted, so that the shard has only one history.
    is_sound: bool,
    /// Whether the faults and the payments have ended.
    is_calm: bool,
    cluster: Arc<Cluster>,
    /// One for each seat, and then the joiner, if there is one.
    machines: Vec<Machine>,
    late: Vec<(Node, usize, PeerMessage)>,
    /// The keys that clients may send again.
    keys: Vec<TransferId>,
    /// By index, what each entry that was ever proposed leads to, with an archive that drops nothing.
    truth: BTreeMap<u64, Vec<(Position, Books, MemoryArchive)>>,
    /// Each two events that are neighbours in some history.
    neighbours: HashSet<Vec<u8>>,
    tally: &'a mut Tally,
}

fn neighbours(archive: &MemoryArchive, after: u64) -> Vec<Vec<u8>> {
    let first = after.max(archive.dropped() + 1);
    let encode = |pair: (u64, &[Event])| postcard::to_stdvec(&pair).unwrap();
    (first..).zip(archive.read(first, usize::MAX).windows(2)).map(encode).collect()
}

impl<'a> Storm<'a> {
    fn new(seed: u64, tally: &'a mut Tally) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let seats = *[3, 3, 5].choose(&mut rng).unwrap();
        let mut cluster = cluster(seats);
        (cluster.settings.strict, cluster.settings.rejoin_grace_ms) = (false, 250);
        cluster.settings.snapshot_bytes = *[500, 5_000, 1 << 20].choose(&mut rng).unwrap();
        let limits = Limits {
            tail_bytes: 0,
            kept_entries: *[2, 10, 100].choose(&mut rng).unwrap(),
            append_bytes: *[256, 256, 1 << 16].choose(&mut rng).unwrap(),
            ..Limits::default()
        };
        let start = (Position::default(), Books::new(0, 1), MemoryArchive::default());
        let mut storm = Self {
            now: Instant::now(),
            now_ms: START_MS,
            limits,
            retention_ms: *[300, 1_500, 5_000, 100_000].choose(&mut rng).unwrap(),
            crash_chance: *[0.0, 0.003, 0.02].choose(&mut rng).unwrap(),
            loss: *[0.0, 0.02, 0.2].choose(&mut rng).unwrap(),
            has_joiners: false,
            has_lookalikes: false,
            is_sound: false,
            is_calm: false,
            rng,
            cluster: cluster.into(),
            machines: Vec::new(),
            late: Vec::new(),
            keys: Vec::new(),
            truth: [(0, vec![start])].into(),
            neighbours: HashSet::new(),
            tally,
        };
        (0..seats).for_each(|_| storm.add_machine(Drive::empty(Disk::Founding)));
        storm
    }

    fn seats(&self) -> usize {
        self.cluster.seat_count().into()
    }

    fn add_machine(&mut self, drive: Drive) {
        let (replica, backup) = (self.boot(self.machines.len(), &drive), drive.clone());
        let (saving, clock_error_ms, side, checked, checked_event) = Default::default();
        self.machines.push(Machine {
            replica,
            drive,
            backup,
            saving,
            clock_error_ms,
            side,
            checked,
            checked_event,
        });
    }

    /// The test moves seats itself, and all hear of that at once.
    fn change_cluster(&mut self, change: impl FnOnce(&mut Cluster)) {
        change(Arc::make_mut(&mut self.cluster));
        let digest = self.cluster.digest();
        for Machine { replica, .. } in &mut self.machines {
            replica.adopt_cluster(self.now, &self.cluster, digest);
        }
    }

    /// Names a joiner, or gives it the seat if some leader could go on from its copy.
    fn advance_move(&mut self, seat: usize) {
        let Some((node, placement)) = self.cluster.joining(0).map(|(at, it)| (at, it.clone()))
        else {
            let (node, name) = (Node { shard: 0, seat: seat as u8 }, self.now_ms.to_string());
            let [host, zone] = [name.clone(), name.clone()];
            let machine =
                tollgate_wire::Machine { name: name.clone(), host, zone, gateway_port: 2 };
            self.change_cluster(|file| {
                file.add_machine(machine);
                file.begin_joining(node, &name, 1);
            });
            return self.add_machine(Drive::empty(Disk::Lost));
        };
        let copy = self.machines[self.seats()].replica.applied;
        let mut all = self.machines.iter().map(|it| &it.replica.consensus);
        if copy.index > 0
            && all.any(|it| it.role() == consensus::Role::Leader && it.can_continue(copy))
        {
            self.machines.swap_remove(node.seat.into());
            self.change_cluster(|file| file.move_seat(node, &placement.machine, 1, &[0; 32]));
            self.tally.moves += 1;
        } else {
            let (to, from) = (self.seats(), Node { seat: (node.seat + 1) % 3, ..node });
            self.machines[to].replica.handle_peer(self.now, from, Body::CopyAgain(copy).into());
        }
    }

    fn boot(&mut self, seat: usize, drive: &Drive) -> Replica<SlowArchive> {
        let Snapshot { position: snapshot, books } = drive.snapshot.clone();
        let node = Node { shard: 0, seat: seat as u8 };
        let holder = self.cluster.placement(node).map(|placement| (node, placement));
        let (node, placement) = holder.or(self.cluster.joining(0)).unwrap();
        let (cluster, machine) = (self.cluster.clone(), &placement.machine);
        let (recovered, entropy) = (drive.recover(), self.rng.random());
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy };
        let is_on_disk = self.has_lookalikes && self.rng.random();
        let archive =
            SlowArchive { inner: drive.archive.clone(), is_on_disk, reads: RefCell::default() };
        let mut replica =
            Replica::on_machine(machine, boot, archive, self.now).with_limits(self.limits);
        // It never takes the lead, since the test proposes the ops itself.
        replica.begun = Term::MAX;
        replica.replay();
        replica
    }

    fn start_on(&mut self, seat: usize, mut drive: Drive) {
        if drive.verdict == Disk::Intact && drive.recover().disowns_snapshot() {
            drive = Drive::empty(Disk::Lost);
        }
        let replica = self.boot(seat, &drive);
        let machine = &mut self.machines[seat];
        (machine.replica, machine.drive) = (replica, drive);
        (machine.saving, machine.checked, machine.checked_event) = (None, None, 0);
    }

    /// Its drive as a power cut would leave it, which may take the newest events.
    fn drive(&mut self, seat: usize) -> Drive {
        let Machine { replica, drive, .. } = &self.machines[seat];
        let mut archive = replica.archive().inner.clone();
        let kept = drive.snapshot.books.last_event().max(archive.dropped() + 1);
        if kept < archive.last() && self.rng.random() {
            archive.cut_back(self.rng.random_range(kept..archive.last()));
        }
        Drive { archive, ..drive.clone() }
    }

    /// Says whether it has crashed, and started again.
    fn may_crash(&mut self, seat: usize, chance: f64) -> bool {
        let crashes = self.rng.random_bool(chance);
        if crashes {
            let drive = self.drive(seat);
            self.start_on(seat, drive);
        }
        crashes
    }

    /// A move is then not committed, or it might leave a majority with new disks.
    fn has_recovering_seat(&self) -> bool {
        let is_recovering = |it: &Machine| {
            it.replica.consensus.recovering().is_some() || it.drive.verdict == Disk::Lost
        };
        self.machines[..self.seats()].iter().any(is_recovering)
    }

    fn cause_trouble(&mut self) {
        let seats = self.machines.len();
        let seat = self.rng.random_range(0..seats);
        match self.rng.random_range(0..400) {
            16..20 | 23..60 | 63 | 64 if self.is_sound => {}
            0..6 => self.machines[seat].side = self.rng.random_range(0..4),
            6..10 => self.machines[seat].side = 0,
            10..16 => self.machines[seat].backup = self.drive(seat),
            16..19 => self.start_on(seat, self.machines[seat].backup.clone()),
            19 if self.rng.random_bool(0.3) => self.start_on(seat, Drive::empty(Disk::Lost)),
            20 => self.machines[seat].clock_error_ms = self.rng.random_range(0..2) * 3_600_000,
            21..23 => _ = self.may_crash(seat, 1.0),
            23..50 => _ = self.machines[seat].replica.trust_disk(),
            50..60 if self.machines[seat].replica.consensus.is_halted() => {
                self.tally.diverged += 1;
                if !self.may_crash(seat, 0.5) {
                    self.start_on(seat, Drive::empty(Disk::Lost));
                }
            }
            60..63 => (0..seats).for_each(|seat| self.machines[seat].backup = self.drive(seat)),
            63 | 64 => {
                // The others go on without the commits that this one keeps.
                for other in (0..seats).filter(|&other| other != seat) {
                    self.start_on(other, self.machines[other].backup.clone());
                    self.machines[other].side = self.rng.random_range(0..2);
                }
                self.machines[seat].side = 2;
            }
            65..75 if self.is_sound && self.has_recovering_seat() => {}
            65..75 if self.has_joiners => self.advance_move(seat),
            _ => {}
        }
    }

    /// What the entry at `index` of this replica's log leads to.
    fn truth_at(&self, seat: usize, index: u64) -> Option<(Books, MemoryArchive)> {
        let consensus = &self.machines[seat].replica.consensus;
        let found = self.truth.get(&index)?.iter().find(|it| consensus.can_continue(it.0))?;
        Some((found.1.clone(), found.2.clone()))
    }

    /// Decides some keys that are new to its history, though perhaps not to another.
    fn propose(&mut self, seat: usize) {
        let last = self.machines[seat].replica.consensus.last_index();
        let Some((mut books, mut archive)) = self.truth_at(seat, last) else { return };
        if self.has_lookalikes {
            return self.propose_lookalike(seat, books, archive);
        }
        let (at_ms, mut ops) = (self.now_ms, Vec::new());
        for _ in 0..self.rng.random_range(1..4) {
            let (high, low) = (at_ms >> 16, at_ms & 0xffff);
            let key = format!("1:{high:08x}-{low:04x}-7000-8000-{:012x}", self.keys.len());
            self.keys.push(key.parse().unwrap());
            let id = self.keys[self.keys.len().saturating_sub(60)..].choose(&mut self.rng).unwrap();
            let transfer = Transfer::new(id.clone(), Kind::Issue, Amount(1));
            ops.push(Op::Reject(transfer, Reason::InsufficientFunds, None));
        }
        ops.extend(self.rng.random_bool(0.3).then_some(Op::Forget(at_ms - self.retention_ms)));
        ops.retain(|op| books.apply(op, at_ms, &mut archive).is_ok());
        self.machines[seat].replica.consensus.propose(Batch { at_ms, ops }.encode().into());
    }

    fn propose_lookalike(&mut self, seat: usize, mut books: Books, mut archive: MemoryArchive) {
        let consensus = &mut self.machines[seat].replica.consensus;
        // Its own term would make it take the lead.
        let (term, nonce) = (consensus.term() << 32, short_nonce(consensus.nonce()));
        let number = books.last_event() + 1;
        let mut ops = Vec::new();
        if books.last_leader() == (term, nonce) {
            let is_late = self.rng.random_bool(0.3);
            let key = number + if is_late { self.rng.random_range(0..20) } else { 20 };
            let date_ms = START_MS + key.saturating_sub(20) * EVENT_MS;
            let (high, low, kind) = (date_ms >> 16, date_ms & 0xffff, u8::from(is_late));
            let id = format!("1:{high:08x}-{low:04x}-7000-8000-{kind:012x}").parse().unwrap();
            let transfer = Transfer::new(id, Kind::Issue, Amount(1));
            ops.push(Op::Reject(transfer, Reason::InsufficientFunds, None));
        } else {
            ops.push(Op::Begin(term, [0; 32], nonce));
        }
        let at_ms = START_MS + number * EVENT_MS;
        ops.extend(self.rng.random_bool(0.3).then_some(Op::Forget(at_ms - self.retention_ms)));
        ops.retain(|op| books.apply(op, at_ms, &mut archive).is_ok());
        consensus.propose(Batch { at_ms, ops }.encode().into());
    }

    fn note_entry(&mut self, seat: usize, entry: &Entry) {
        let Position { index, .. } = entry.position;
        if self.truth.get(&index).is_some_and(|all| all.iter().any(|it| it.0 == entry.position)) {
            return;
        }
        let (mut books, mut archive) = self.truth_at(seat, index - 1).expect("it has proposed it");
        let Batch { at_ms, ops } = Batch::decode(&entry.data).unwrap_or_default();
        let last = archive.last();
        ops.iter().for_each(|op| books.apply(op, at_ms, &mut archive).unwrap());
        self.neighbours.extend(neighbours(&archive, last));
        self.truth.entry(index).or_default().push((entry.position, books, archive));
    }

    fn poll(&mut self, seat: usize) {
        let (machine, mut out) = (&mut self.machines[seat], Output::default());
        machine.replica.poll(self.now, self.now_ms + machine.clock_error_ms, &mut out);
        machine.saving = out.snapshot.or(machine.saving.take());
        for record in out.writes.iter().flat_map(|write| &write.records) {
            if let Record::Entry(entry) = record {
                self.note_entry(seat, entry);
            }
        }
        self.check(seat);
        let replica = &self.machines[seat].replica;
        let from = if replica.is_joiner() { Node::joiner(0) } else { replica.node };
        for (to, message) in out.peers {
            let to = if to.is_joiner() { self.seats() } else { usize::from(to.seat) };
            if to >= self.machines.len() {
                continue;
            }
            let sides = [seat, to].map(|seat| self.machines[seat].side);
            if self.rng.random_bool(self.loss / 10.0) {
                self.late.push((from, to, message));
            } else if (sides.contains(&0) || sides[0] == sides[1])
                && !self.rng.random_bool(self.loss)
            {
                self.machines[to].replica.handle_peer(self.now, from, message);
            }
        }
        for write in out.writes {
            if self.may_crash(seat, self.crash_chance / 2.0) {
                return;
            }
            let Machine { replica, drive, .. } = &mut self.machines[seat];
            drive.records.extend(write.records);
            drive.verdict = Disk::Intact;
            replica.handle_synced(write.number);
            if self.may_crash(seat, self.crash_chance / 2.0) {
                return;
            }
        }
    }

    fn finish_saving(&mut self, seat: usize) {
        let Machine { replica, drive, saving, .. } = &mut self.machines[seat];
        let Some(snapshot) = saving.take() else { return };
        let position = snapshot.position;
        replica.archive_mut().inner.forget(snapshot.books.horizon());
        drive.snapshot = snapshot;
        if !self.may_crash(seat, self.crash_chance * 10.0) {
            let replica = &mut self.machines[seat].replica;
            self.tally.installs += u64::from(position.index > replica.applied.index);
            replica.handle_snapshot_saved(self.now, position);
        }
    }

    fn check(&mut self, seat: usize) {
        let Machine { replica, checked, checked_event, .. } = &mut self.machines[seat];
        let after = std::mem::replace(checked_event, replica.archive().last());
        let archive = &replica.archive().inner;
        let is_whole = neighbours(archive, after).iter().all(|it| self.neighbours.contains(it));
        assert!(is_whole, "seat {seat} has joined two histories after event {after}");
        let has_diverged = replica.consensus.recovering() == Some(Recovering::Diverged);
        assert!(!(self.is_sound && has_diverged), "seat {seat} has diverged");
        let applied = replica.applied;
        if checked.replace(applied) == Some(applied) {
            return;
        }
        let (_, books, archive) =
            self.truth[&applied.index].iter().find(|it| it.0 == applied).unwrap();
        assert!(replica.books() == books, "seat {seat} has other books at {applied:?}");
        if replica.is_missing_history() {
            assert!(!replica.may_lend());
            self.tally.gaps += 1;
            return;
        }
        let (forgotten, last) = (books.horizon().forgotten(), books.last_event());
        let events = |archive: &MemoryArchive| archive.read(forgotten + 1, (last - forgotten) as _);
        let ours = events(&replica.archive().inner);
        assert!(ours == events(archive), "seat {seat} has other events at {applied:?}");
        for (_, id) in ours.iter().filter_map(|event| event.mark()) {
            assert_eq!(books.knows(id, replica.archive()), books.knows(id, archive));
        }
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(STEP_MS);
        self.now_ms += STEP_MS;
        if !self.is_calm {
            self.cause_trouble();
        }
        for (from, to, message) in self.late.extract_if(.., |_| self.rng.random_bool(0.05)) {
            if let Some(machine) = self.machines.get_mut(to) {
                machine.replica.handle_peer(self.now, from, message);
            }
        }
        for seat in 0..self.machines.len() {
            let leads = self.machines[seat].replica.consensus.role() == consensus::Role::Leader;
            if leads && !self.is_calm && self.rng.random_bool(0.3) {
                self.propose(seat);
            }
            if self.rng.random_bool(0.2) {
                self.finish_saving(seat);
            }
            let SlowArchive { inner, reads, .. } = self.machines[seat].replica.archive();
            for (queries, results) in
                reads.borrow_mut().extract_if(.., |_| self.rng.random_bool(0.3))
            {
                _ = results.send(inner.read_in_background(queries).recv().unwrap());
            }
            // A donor makes one slice in each poll.
            for _ in 0..self.rng.random_range(1..200) {
                self.poll(seat);
                if self.machines[seat].replica.next_wake() > self.now {
                    break;
                }
            }
        }
    }

    /// Ends all faults, after which every replica must catch up and have its whole history.
    fn settle(&mut self) {
        (self.is_calm, self.crash_chance, self.loss) = (true, 0.0, 0.0);
        self.machines.iter_mut().for_each(|machine| machine.side = 0);
        (0..STEPS).for_each(|_| self.step());
        let replicas = || self.machines[..self.seats()].iter().map(|it| &it.replica);
        let last = replicas().map(|it| it.consensus.commit_index()).max();
        let all =
            Vec::from_iter(replicas().map(|it| (it.consensus.recovering(), it.applied.index)));
        for replica in replicas() {
            let state = (replica.consensus.recovering(), replica.is_missing_history());
            assert_eq!((state, Some(replica.applied.index)), ((None, false), last), "{all:?}");
        }
    }
}

#[test]
fn no_replica_has_wrong_books_or_events_however_its_donors_differ() {
    run_seeds(|_| {});
}

#[test]
fn nor_does_a_joiner_before_or_after_it_takes_its_seat() {
    run_seeds(|storm| storm.has_joiners = true);
}

#[test]
fn nor_if_its_histories_look_alike_and_its_disks_are_slow() {
    run_seeds(|storm| (storm.has_lookalikes, storm.has_joiners) = (true, storm.rng.random()));
}

#[test]
fn a_shard_with_one_history_refuses_no_copy_for_good_and_stops_no_replica() {
    run_seeds(|storm| {
        (storm.is_sound, storm.has_lookalikes, storm.has_joiners) =
            (true, true, storm.rng.random());
    });
}

fn run_seeds(prepare: fn(&mut Storm)) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..60".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let mut tally = Tally::default();
    let fails = |&seed: &u64| {
        let mut storm = Storm::new(seed, &mut tally);
        prepare(&mut storm);
        let run = std::panic::AssertUnwindSafe(|| {
            (0..STEPS).for_each(|_| storm.step());
            if storm.is_sound {
                storm.settle();
            }
        });
        std::panic::catch_unwind(run).is_err()
    };
    let failed: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    println!("{tally:?}");
    assert!(failed.is_empty(), "{} failed; repeat with SEEDS=n..n+1: {failed:?}", failed.len());
}
