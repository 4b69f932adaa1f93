//! Many replicas on one log: the evidence that stays each one's own, and what keeps the log short.

use std::{fs, sync::Mutex, thread};

use tempfile::TempDir;
use tollgate_consensus::Read;

use super::{
    folder::{flip, shell},
    *,
};
use crate::{Error, FolderState, files::Files, log};

pub fn machine() -> ServerId {
    ServerId::Machine("m".into())
}

/// Machine `m` has seat 0 of every shard.
pub fn shared_cluster(shards: u16) -> Cluster {
    let mut cluster = cluster(3);
    cluster.shards[0].seats[1..].iter_mut().for_each(|seat| seat.machine = "other".into());
    cluster.shards = vec![cluster.shards[0].clone(); shards.into()];
    cluster
}

pub fn node(shard: u16) -> Node {
    Node { shard, seat: 0 }
}

pub fn write_of(shard: u16, records: impl IntoIterator<Item = Record>) -> (Node, Write) {
    (node(shard), Write { number: 1, records: records.into_iter().collect() })
}

pub fn log_bytes(disk: &MemoryDisk) -> usize {
    segments(disk).iter().map(|name| disk.read(name).unwrap().unwrap().len()).sum()
}

fn segments(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| log::segment_number(name).is_some()).collect()
}

pub fn delete_folder(disk: &MemoryDisk, name: &str) -> Result<()> {
    let folder = disk.subfolder(name)?;
    folder.list()?.iter().try_for_each(|name| folder.remove(name))?;
    Ok(folder.sync_names()?)
}

fn indexes<A>(opened: &Opened<A>) -> Vec<u64> {
    opened.recovered.entries().map(|entry| entry.position.index).collect()
}

const SHARDS: u16 = 3;
const FULL_SEGMENT_BYTES: usize = 16 << 10;

struct Server {
    disk: MemoryDisk,
    cluster: Cluster,
    store: Store<MemoryArchive>,
    log: Log,
}

impl Server {
    fn start(disk: MemoryDisk, cluster: Cluster) -> Self {
        let (store, log) = disk.open(&cluster, &machine()).unwrap();
        Self { disk, cluster, store, log }
    }

    fn founded(shards: u16) -> Self {
        let (disk, cluster) = (MemoryDisk::default(), shared_cluster(shards));
        disk.found(&cluster, &machine()).unwrap();
        Self::start(disk, cluster)
    }

    /// Each replica has entries 1 to 10, and a snapshot of 5 events at entry 5.
    fn used(shards: u16) -> Self {
        let mut server = Self::founded(shards);
        for shard in 0..shards {
            let mut opened = server.open(shard);
            server.append(shard, [standing(1)]);
            (1..=10).for_each(|index| server.append(shard, [entry(index, 100)]));
            for number in 1..=5 {
                let wallet = WalletId::new(number * u64::from(shards) + u64::from(shard)).unwrap();
                let id = TransferId { wallet, key: "funding".parse().unwrap() };
                let issue = Transfer::new(id, Kind::Issue, Amount(100));
                opened.books.apply(&Op::Open(vec![wallet]), 0, &mut opened.archive).unwrap();
                opened
                    .books
                    .apply(&Op::Post(issue, Acceptance::Durable), 0, &mut opened.archive)
                    .unwrap();
            }
            opened.folder.save_archive(&opened.archive).unwrap();
            opened.snapshots.save(position(5), &opened.books).unwrap();
        }
        server
    }

    fn restart(self) -> Self {
        self.disk.crash(self.disk.syncs());
        Self::start(self.disk, self.cluster)
    }

    fn open(&self, shard: u16) -> Opened<MemoryArchive> {
        self.store.open_replica(&self.cluster, node(shard)).unwrap()
    }

    fn verdicts(&self) -> Vec<Disk> {
        (0..self.cluster.shard_count()).map(|shard| self.open(shard).disk).collect()
    }

    fn append(&mut self, shard: u16, records: impl IntoIterator<Item = Record>) {
        self.log.append(&[write_of(shard, records)]).unwrap();
    }

    fn folder(&self, shard: u16) -> MemoryDisk {
        self.disk.replica_folder(&self.cluster, &machine(), node(shard))
    }

    /// Has shard 0 write many segments, with snapshots. Returns the largest size of the log.
    fn churn(&mut self, entries: u64) -> usize {
        let (mut opened, mut most) = (self.open(0), 0);
        let last = indexes(&opened).last().copied().unwrap_or(opened.snapshot.index);
        self.append(0, [standing(2)]);
        for index in last + 1..=last + entries {
            self.append(0, [entry(index, 1_000)]);
            if index.is_multiple_of(10) {
                most = most.max(log_bytes(&self.disk));
                opened.snapshots.save(position(index), &opened.books).unwrap();
            }
        }
        most
    }
}

#[test]
fn entries_are_read_back_by_position_also_after_they_have_been_copied_forward() {
    let mut server = Server::used(2);
    let _opened = server.open(1);
    let at = |term, index| Position { term, ..position(index) };
    let replacement = |index| Record::Entry(Entry { position: at(2, index), data: [7][..].into() });
    (11..=40).for_each(|index| server.append(1, [entry(index, 100)]));
    (13..=60).for_each(|index| server.append(1, [replacement(index)]));
    let before = segments(&server.disk);
    server.churn(300);
    assert!(!segments(&server.disk).contains(&before[before.len() - 3]));

    let read = |first, bytes| server.store.read_log(node(1), Read { first, bytes }).unwrap();
    let records = |first, bytes| Vec::from_iter(read(first, bytes).into_iter().map(Record::Entry));
    assert_eq!(records(at(1, 6), 0), [entry(6, 100)]);
    assert_eq!(records(at(1, 39), 1 << 20), [entry(39, 100), entry(40, 100)]);
    assert_eq!(records(at(2, 13), 500)[..2], [replacement(13), replacement(14)]);
    assert_eq!(records(at(2, 20), 1 << 20), Vec::from_iter((20..=60).map(replacement)));
    assert_eq!([read(at(1, 2), 0), read(at(3, 20), 0), read(at(2, 61), 0)], [[], [], []]);
}

#[test]
fn an_append_for_many_replicas_is_one_write_and_one_sync() {
    let mut server = Server::used(SHARDS);
    let steps = server.disk.foreground_steps();
    let writes: Vec<_> = (0..SHARDS).map(|shard| write_of(shard, [entry(11, 10)])).collect();
    server.log.append(&writes).unwrap();
    assert_eq!(server.disk.foreground_steps() - steps, 2);
}

#[test]
fn a_start_takes_no_sync_for_each_replica() {
    let syncs = |shards| {
        let mut server = Server::used(shards);
        server.append(0, [standing(2)]);
        let before = server.disk.syncs();
        let server = server.restart();
        assert!(server.verdicts().iter().all(|&disk| disk == Disk::Intact));
        server.disk.syncs() - before
    };
    assert_eq!([1, 64].map(syncs), [2, 2]);
}

#[test]
fn a_verdict_stands_until_that_very_replica_writes() {
    let lost = Server::start(MemoryDisk::default(), shared_cluster(SHARDS));
    let copied = Server::start(Server::used(SHARDS).disk.copy(), shared_cluster(SHARDS));
    let cases =
        [(Server::founded(SHARDS), Disk::Founding), (lost, Disk::Lost), (copied, Disk::Copied)];
    for (mut server, verdict) in cases {
        // At first the others are not even opened.
        for _ in 0..3 {
            server.churn(100);
            server = server.restart();
            server.churn(100);
            server = server.restart();
            assert_eq!(server.verdicts(), [Disk::Intact, verdict, verdict]);
        }
        server.append(1, [standing(3)]);
        assert_eq!(server.restart().verdicts(), [Disk::Intact, Disk::Intact, verdict]);
    }
}

#[test]
fn a_copied_log_stays_a_copy_wherever_its_first_start_is_cut_off() {
    for steps in 0..15 {
        let Server { disk, cluster, .. } = Server::used(SHARDS);
        let copy = disk.copy();
        for name in segments(&disk) {
            disk.remove(&name).unwrap();
            let bytes = copy.read(&name).unwrap().unwrap();
            let mut file = Files::open(&disk, &name).unwrap();
            file.write_at(0, &bytes).and_then(|()| file.sync()).unwrap();
        }
        disk.sync_names().unwrap();
        disk.fail_after(steps);
        drop(disk.open(&cluster, &machine()));
        disk.crash(steps);
        assert_eq!(Server::start(disk, cluster).verdicts(), [Disk::Copied; 3], "{steps}");
    }
}

/// The start writes the log's last frame again, and with that the file's times look genuine.
#[test]
fn a_log_that_was_overwritten_stays_a_copy_wherever_its_first_start_is_cut_off() {
    for steps in 0..15 {
        let Server { disk, cluster, .. } = Server::used(SHARDS);
        segments(&disk).iter().for_each(|name| disk.backdate(name));
        disk.fail_after(steps);
        drop(disk.open(&cluster, &machine()));
        disk.crash(steps);
        assert_eq!(Server::start(disk, cluster).verdicts(), [Disk::Copied; 3], "{steps}");
    }
}

#[test]
fn a_replica_folder_that_was_wiped_or_put_back_is_noticed_beside_an_intact_log() {
    let mut server = Server::used(4);
    let old = server.folder(3).copy();
    let mut opened = server.open(3);
    opened.snapshots.save(position(9), &opened.books).unwrap();
    drop(opened);
    server.append(3, [entry(11, 10)]);
    server.folder(1).wipe();
    server.folder(2).replace_with_copy_of(&server.folder(2).copy());
    server.folder(3).replace_with_copy_of(&old);
    for _ in 0..3 {
        server = server.restart();
        assert_eq!(server.verdicts(), [Disk::Intact, Disk::Lost, Disk::Copied, Disk::Lost]);
        server.churn(100);
    }
    assert_eq!([1, 2, 3].map(|shard| indexes(&server.open(shard)).len()), [0, 5, 0]);
}

#[test]
fn a_log_that_is_damaged_or_gone_loses_every_replica_and_each_keeps_its_books() {
    let harms: [fn(&MemoryDisk); 3] = [
        |disk| {
            let mut file = Files::open(disk, &segments(disk)[1]).unwrap();
            file.write_at(20, b"rot").and_then(|()| file.sync()).unwrap();
        },
        |disk| segments(disk).iter().for_each(|name| disk.remove(name).unwrap()),
        |disk| disk.remove("server").unwrap(),
    ];
    for (harm, steps) in harms.iter().flat_map(|harm| (0..40).map(move |steps| (harm, steps))) {
        let Server { disk, cluster, .. } = Server::used(SHARDS);
        harm(&disk);
        disk.sync_names().unwrap();
        disk.fail_after(steps);
        drop(disk.open(&cluster, &machine()));
        disk.crash(steps);
        let server = Server::start(disk, cluster);
        for opened in (0..SHARDS).map(|shard| server.open(shard)) {
            assert_eq!((opened.disk, opened.snapshot), (Disk::Lost, position(5)), "{steps}");
            assert_eq!((opened.books.last_event(), opened.archive.last()), (5, 5));
        }
    }
}

#[test]
fn a_replica_that_is_marked_damaged_loses_only_its_own_wherever_that_is_cut_off() {
    for steps in 0..40 {
        let server = Server::used(SHARDS);
        server.open(1).folder.mark_damaged("a test").unwrap();
        server.disk.fail_after(steps);
        let is_done = server.store.open_replica(&server.cluster, node(1)).is_ok();
        assert!(is_done || steps < 39);
        let server = server.restart();
        assert_eq!(server.verdicts(), [Disk::Intact, Disk::Lost, Disk::Intact], "{steps}");
        let kept = |opened: Opened<MemoryArchive>| {
            (indexes(&opened).len(), opened.books.last_event(), opened.archive.last())
        };
        assert_eq!([0, 1, 2].map(|it| kept(server.open(it))), [(5, 5, 5), (0, 0, 0), (5, 5, 5)]);
    }
}

#[test]
fn a_replica_that_is_idle_log_only_or_never_opened_does_not_pin_the_log() {
    let mut server = Server::used(4);
    server.append(2, [Record::Skip(position(500)), Record::Reset(position(500))]);
    (501..=510).for_each(|index| server.append(2, [entry(index, 100)]));
    for _ in 0..3 {
        server = server.restart();
        let _running = (server.open(1), server.open(2));
        let most = server.churn(1_000);
        assert!(most < 8 * FULL_SEGMENT_BYTES, "{most}");
    }
    let server = server.restart();
    assert_eq!(server.verdicts(), [Disk::Intact; 4]);
    assert_eq!([1, 3].map(|shard| indexes(&server.open(shard))), [[6, 7, 8, 9, 10]; 2]);
    assert!(indexes(&server.open(2)).into_iter().eq(501..=510));
    assert_eq!(server.open(2).recovered.start(), position(500));
}

#[test]
fn copying_forward_writes_less_than_the_replicas_do_and_a_little_at_a_time() {
    const IDLE_BYTES: usize = 300_000;
    let mut server = Server::used(2);
    (11..311).for_each(|index| server.append(1, [entry(index, 1_000)]));
    let last = |disk: &MemoryDisk| log::segment_number(segments(disk).last().unwrap()).unwrap();
    let (before, most) = (last(&server.disk), server.churn(5_000));
    let written = (last(&server.disk) - before) as usize * FULL_SEGMENT_BYTES;
    assert!(most < 3 * IDLE_BYTES, "{most}");
    assert!(written < 5_000 * 1_000 * 9 / 4, "{written}");
    // A frame that held much more than its own write would have made its segment grow.
    let lengths =
        segments(&server.disk).into_iter().map(|it| server.disk.read(&it).unwrap().unwrap().len());
    assert_eq!(lengths.max(), Some(FULL_SEGMENT_BYTES));
    assert!(indexes(&server.restart().open(1)).into_iter().eq(6..311));
}

#[test]
fn records_that_rot_before_they_are_copied_stop_the_log() {
    let mut server = Server::used(2);
    let mut opened = server.open(0);
    Files::open(&server.disk, &segments(&server.disk)[1]).unwrap().write_at(20, b"rot").unwrap();
    let failure = (11..500).find_map(|index| {
        opened.snapshots.save(position(index - 1), &opened.books).unwrap();
        server.log.append(&[write_of(0, [entry(index, 1_000)])]).err()
    });
    assert!(failure.unwrap().to_string().contains("unreadable"));
}

#[test]
fn a_seat_that_has_moved_away_keeps_nothing_in_the_log_and_comes_back_empty() {
    // It is retired, or else the server hears of the move only when it starts.
    for is_retired in [true, false] {
        let mut server = Server::used(2);
        (11..311).for_each(|index| server.append(1, [entry(index, 1_000)]));
        if is_retired {
            let steps = server.disk.foreground_steps();
            server.store.retire(&server.cluster, node(1));
            assert_eq!(server.disk.foreground_steps(), steps);
            server.append(1, [entry(311, 10)]);
            server.append(0, [standing(2)]);
        } else {
            server.cluster.shards[1].seats[0].generation = 1;
            delete_folder(&server.disk, "1.0").unwrap();
        }
        server = server.restart();
        server.churn(30);
        assert!(log_bytes(&server.disk) <= 4 * FULL_SEGMENT_BYTES);

        for generation in [0, 2] {
            server.cluster.shards[1].seats[0].generation = generation;
            let opened = server.open(1);
            assert_eq!((opened.disk, indexes(&opened)), (Disk::Lost, vec![]));
        }
        server.append(1, [standing(3), entry(1, 10)]);
        let opened = server.restart().open(1);
        assert_eq!((opened.disk, indexes(&opened)), (Disk::Intact, vec![1]));
    }
}

#[test]
fn a_seat_that_has_moved_away_keeps_its_records_for_as_long_as_its_folder() {
    let mut server = Server::used(2);
    let held = indexes(&server.open(1));
    // It leaves while the server runs, is away at a start, and comes back to another folder.
    server.cluster.shards[1].seats[0].generation = 1;
    server.store.retire_deleted(&server.cluster);
    server = server.restart();
    assert_eq!(server.open(1).disk, Disk::Lost);
    server.append(1, [standing(3), entry(1, 10)]);
    server.churn(30);

    server.cluster.shards[1].seats[0].generation = 0;
    server = server.restart();
    assert_eq!(indexes(&server.open(1)), held);

    server.cluster.shards[1].seats[0].generation = 1;
    delete_folder(&server.disk, "1.0").unwrap();
    server.store.retire_deleted(&server.cluster);
    assert_eq!(indexes(&server.open(1)), [1]);
    server.append(1, [standing(4)]);
    server.cluster.shards[1].seats[0].generation = 0;
    let opened = server.restart().open(1);
    assert_eq!((opened.disk, indexes(&opened)), (Disk::Lost, vec![]));
}

#[test]
fn a_replica_cannot_be_opened_twice_and_cannot_write_unopened() {
    let mut server = Server::founded(2);
    let snapshots = server.open(0).snapshots;
    assert!(matches!(
        server.store.open_replica(&server.cluster, node(0)),
        Err(Error::StillOpen(_))
    ));
    drop(snapshots);
    server.open(0);
    assert!(server.log.append(&[write_of(1, [standing(1)])]).is_err());
}

#[test]
fn an_interrupted_founding_founds_all_replicas_or_none() {
    for steps in 0..90 {
        let (disk, cluster) = (MemoryDisk::default(), shared_cluster(SHARDS));
        disk.fail_after(steps);
        let is_done = disk.found(&cluster, &machine()).is_ok();
        assert!(is_done || steps < 89);
        disk.crash(steps);
        let state = disk.inspect().unwrap();
        assert!(state == FolderState::Founded || !is_done);
        let expected = if state == FolderState::Founded { Disk::Founding } else { Disk::Lost };
        assert_eq!(Server::start(disk, cluster).verdicts(), [expected; 3], "{steps}");
    }
}

#[test]
fn one_replica_that_has_been_used_is_enough_to_bar_founding() {
    let mut server = Server::founded(SHARDS);
    server.verdicts();
    assert_eq!(server.disk.inspect().unwrap(), FolderState::Founded);
    server.append(2, [standing(1)]);
    assert_eq!(server.disk.inspect().unwrap(), FolderState::Used);
    server.store.retire(&server.cluster, node(2));
    server.append(2, [standing(1)]);
    assert_eq!(server.disk.inspect().unwrap(), FolderState::Used);
}

#[test]
fn a_folder_refuses_the_other_layout_another_machine_and_an_earlier_format() {
    let (root, cluster) = (TempDir::new().unwrap(), shared_cluster(2));
    let (shared, single) = (root.path().join("server"), root.path().join("0.0"));
    crate::found(&shared, &cluster, &machine()).unwrap();
    crate::found(&single, &cluster, &SERVER).unwrap();
    let refusal = |dir: &Path, server| crate::open(dir, &cluster, &server, u64::MAX).err().unwrap();
    assert!(matches!(refusal(&shared, SERVER), Error::Layout { .. }));
    assert!(matches!(refusal(&single, machine()), Error::Layout { .. }));
    assert!(matches!(refusal(&shared, ServerId::Machine("other".into())), Error::Foreign { .. }));

    let body = "Tollgate data folder, format 4\nreplica 0.0";
    let checksum = xxhash_rust::xxh3::xxh3_64(body.as_bytes());
    fs::write(single.join("identity"), format!("{body}\n{checksum:016x}\n")).unwrap();
    fs::remove_file(single.join("server")).unwrap();
    assert!(matches!(refusal(&single, SERVER), Error::Format { .. }));
    assert!(single.join("log-00000001").exists());
}

#[test]
fn what_is_done_to_the_files_of_a_real_shared_folder_shows() {
    use Disk::{Copied, Intact, Lost};
    let cases = [
        ("true", [Intact, Intact]),
        ("rm -r server/1.0", [Intact, Lost]),
        ("rm -r server/1.0; mv copy/1.0 server", [Intact, Copied]),
        ("cp -R copy/1.0/. server/1.0", [Intact, Copied]),
        ("rm server/log-*", [Lost, Lost]),
        ("cp -p copy/log-* server", [Copied, Copied]),
        ("mv copy/log-* server", [Copied, Copied]),
        ("rm -r server; mv copy server", [Copied, Copied]),
    ];
    for (script, expected) in cases {
        let (root, cluster) = (TempDir::new().unwrap(), shared_cluster(2));
        let dir = root.path().join("server");
        crate::found(&dir, &cluster, &machine()).unwrap();
        // It starts, and has the first `writers` of its replicas write.
        let run = |writers| {
            let (store, mut log) = crate::open(&dir, &cluster, &machine(), 64 << 20).unwrap();
            let verdicts = [0, 1].map(|it| store.open_replica(&cluster, node(it)).unwrap().disk);
            (0..writers).for_each(|shard| log.append(&[write_of(shard, [standing(1)])]).unwrap());
            verdicts
        };
        run(2);
        shell(root.path(), "cp -a server copy");
        run(2);
        // File times are coarse.
        thread::sleep(std::time::Duration::from_millis(50));
        shell(root.path(), script);
        assert_eq!(run(1), expected, "{script}");
        assert_eq!(run(0), [Intact, expected[1]], "{script}");
        flip(&dir.join("log-00000001"), 30);
        assert_eq!(run(0), [Lost, Lost], "{script}");
    }
}

#[test]
fn replicas_are_opened_and_discarded_while_the_log_is_written_and_cleaned() {
    let Server { disk, cluster, store, log } = Server::used(4);
    let (log, open) = (Mutex::new(log), |shard| store.open_replica(&cluster, node(shard)).unwrap());
    thread::scope(|scope| {
        let busy = scope.spawn(|| {
            let mut opened = open(0);
            for index in 11..3_000 {
                log.lock().unwrap().append(&[write_of(0, [entry(index, 1_000)])]).unwrap();
                opened.snapshots.save(position(index), &opened.books).unwrap();
            }
        });
        let reread =
            |shard| (0..3_000).for_each(|_| assert_eq!(indexes(&open(shard)), [6, 7, 8, 9, 10]));
        scope.spawn(move || reread(1));
        scope.spawn(move || reread(2));
        while !busy.is_finished() {
            open(3).folder.mark_damaged("a test").unwrap();
            assert_eq!(open(3).disk, Disk::Lost);
            log.lock().unwrap().append(&[write_of(3, [standing(1), entry(1, 100)])]).unwrap();
            assert_eq!(indexes(&open(3)), [1]);
        }
    });
    disk.crash(0);
    let server = Server::start(disk, cluster);
    assert_eq!(server.verdicts(), [Disk::Intact; 4]);
    assert_eq!(indexes(&server.open(1)), [6, 7, 8, 9, 10]);
}
