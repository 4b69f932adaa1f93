//! Snapshots that are lent and fetched among random faults, from a seed. `SEEDS=0..100000` runs more.
//!
//! Unlike the simulator's, these faults go beyond what is promised: disks go back without a trace and
//! are trusted, so that the shard has several histories. A retention trims the archives meanwhile.
//!
//! **The invariant.** A replica's books are those of the position that it has applied. Its archive has
//! exactly the events that those books remember, or it knows that it lacks some, and then it neither
//! leads nor lends. Otherwise a key could pay twice.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tollgate_consensus::{Disk, Limits, Record, Recovered};
use tollgate_ledger::{Amount, Batch, Kind, MemoryArchive, Op, Reason, Transfer, TransferId};

use super::{tests::cluster, *};
use crate::{PeerMessage, Snapshot};

const STEPS: u64 = 2_000;
const STEP_MS: u64 = 20;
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

struct Machine {
    replica: Replica<MemoryArchive>,
    drive: Drive,
    /// An earlier state of its drive.
    backup: Drive,
    saving: Option<Snapshot>,
    clock_error_ms: u64,
    /// Machines reach each other only if they are on one side, or one is on side 0.
    side: u8,
    checked: Option<Position>,
}

/// How often the rare things have happened.
#[derive(Debug, Default)]
struct Tally {
    installs: u64,
    gaps: u64,
    diverged: u64,
}

struct Storm<'a> {
    rng: SmallRng,
    now: Instant,
    now_ms: u64,
    limits: Limits,
    retention_ms: u64,
    crash_chance: f64,
    loss: f64,
    cluster: Arc<Cluster>,
    machines: Vec<Machine>,
    late: Vec<(Node, usize, PeerMessage)>,
    /// The keys that clients may send again.
    keys: Vec<TransferId>,
    /// By index, what each entry that was ever proposed leads to, with an archive that drops nothing.
    truth: BTreeMap<u64, Vec<(Position, Books, MemoryArchive)>>,
    tally: &'a mut Tally,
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
            rng,
            cluster: cluster.into(),
            machines: Vec::new(),
            late: Vec::new(),
            keys: Vec::new(),
            truth: [(0, vec![start])].into(),
            tally,
        };
        for seat in 0..seats {
            let drive = Drive::empty(Disk::Founding);
            let (replica, backup) = (storm.boot(seat, &drive), drive.clone());
            let (saving, clock_error_ms, side, checked) = Default::default();
            let machine = Machine { replica, drive, backup, saving, clock_error_ms, side, checked };
            storm.machines.push(machine);
        }
        storm
    }

    fn boot(&mut self, seat: usize, drive: &Drive) -> Replica<MemoryArchive> {
        let Snapshot { position: snapshot, books } = drive.snapshot.clone();
        let (cluster, node) = (self.cluster.clone(), Node { shard: 0, seat: seat as u8 });
        let (recovered, entropy) = (drive.recover(), self.rng.random());
        let boot = Boot { cluster, node, books, snapshot, recovered, entropy };
        let mut replica =
            Replica::new(boot, drive.archive.clone(), self.now).with_limits(self.limits);
        // It never takes office, since the test proposes the ops itself.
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
        (machine.saving, machine.checked) = (None, None);
    }

    /// Its drive as a power cut would leave it, which may take the newest events.
    fn drive(&mut self, seat: usize) -> Drive {
        let Machine { replica, drive, .. } = &self.machines[seat];
        let mut archive = replica.archive().clone();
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

    fn cause_trouble(&mut self) {
        let seats = self.machines.len();
        let seat = self.rng.random_range(0..seats);
        match self.rng.random_range(0..400) {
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
        let (at_ms, mut ops) = (self.now_ms, Vec::new());
        for _ in 0..self.rng.random_range(1..4) {
            let (high, low) = (at_ms >> 16, at_ms & 0xffff);
            let key = format!("1:{high:08x}-{low:04x}-7000-8000-{:012x}", self.keys.len());
            self.keys.push(key.parse().unwrap());
            let id = self.keys[self.keys.len().saturating_sub(60)..].choose(&mut self.rng).unwrap();
            let transfer = Transfer { id: id.clone(), kind: Kind::Issue, amount: Amount(1) };
            ops.push(Op::Reject(transfer, Reason::InsufficientFunds, None));
        }
        ops.extend(self.rng.random_bool(0.3).then_some(Op::Forget(at_ms - self.retention_ms)));
        ops.retain(|op| books.apply(op, at_ms, &mut archive).is_ok());
        self.machines[seat].replica.consensus.propose(Batch { at_ms, ops }.encode().into());
    }

    fn note_entry(&mut self, seat: usize, entry: &Entry) {
        let Position { index, .. } = entry.position;
        if self.truth.get(&index).is_some_and(|all| all.iter().any(|it| it.0 == entry.position)) {
            return;
        }
        let (mut books, mut archive) = self.truth_at(seat, index - 1).expect("it has proposed it");
        let Batch { at_ms, ops } = Batch::decode(&entry.data).unwrap_or_default();
        ops.iter().for_each(|op| books.apply(op, at_ms, &mut archive).unwrap());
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
        let from = self.machines[seat].replica.node;
        for (to, message) in out.peers {
            let to = usize::from(to.seat);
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
        replica.archive_mut().forget(snapshot.books.horizon());
        drive.snapshot = snapshot;
        if !self.may_crash(seat, self.crash_chance * 10.0) {
            let replica = &mut self.machines[seat].replica;
            self.tally.installs += u64::from(position.index > replica.applied.index);
            replica.handle_snapshot_saved(self.now, position);
        }
    }

    fn check(&mut self, seat: usize) {
        let Machine { replica, checked, .. } = &mut self.machines[seat];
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
        let ours = events(replica.archive());
        assert!(ours == events(archive), "seat {seat} has other events at {applied:?}");
        for (_, id) in ours.iter().filter_map(|event| event.mark()) {
            assert_eq!(books.knows(id, replica.archive()), books.knows(id, archive));
        }
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(STEP_MS);
        self.now_ms += STEP_MS;
        self.cause_trouble();
        for (from, to, message) in self.late.extract_if(.., |_| self.rng.random_bool(0.05)) {
            self.machines[to].replica.handle_peer(self.now, from, message);
        }
        for seat in 0..self.machines.len() {
            let leads = self.machines[seat].replica.consensus.role() == consensus::Role::Leader;
            if leads && self.rng.random_bool(0.3) {
                self.propose(seat);
            }
            if self.rng.random_bool(0.2) {
                self.finish_saving(seat);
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
}

#[test]
fn no_replica_has_wrong_books_or_events_however_its_donors_differ() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..60".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is a range");
    let mut tally = Tally::default();
    let fails = |&seed: &u64| {
        let mut storm = Storm::new(seed, &mut tally);
        let run = std::panic::AssertUnwindSafe(|| (0..STEPS).for_each(|_| storm.step()));
        std::panic::catch_unwind(run).is_err()
    };
    let failed: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap()).filter(fails).collect();
    println!("{tally:?}");
    assert!(failed.is_empty(), "{} failed; repeat with SEEDS=n..n+1: {failed:?}", failed.len());
}
