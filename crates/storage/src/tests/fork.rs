//! The copies that a doubling of the shards makes of a server's replicas.

use std::{fs, os::unix::fs::MetadataExt};

use tempfile::TempDir;
use tollgate_ledger::Mark;

use super::{
    shared::{machine, node, shared_cluster, write_of},
    *,
};
use crate::{Error, files::Files};

/// Two shards, doubled so many times.
fn doubled(doublings: u16) -> Cluster {
    let mut cluster = shared_cluster(2);
    cluster
        .machines
        .push(tollgate_wire::Machine { name: "other".into(), ..cluster.machines[0].clone() });
    let seats = cluster.shards.iter_mut().flat_map(|shard| &mut shard.seats);
    (2..).zip(seats).for_each(|(port, seat)| seat.port = port);
    (1..=doublings).fold(cluster, |it, round| {
        it.doubled(&Vec::from_iter((100 * round..).take(it.nodes().count()))).unwrap()
    })
}

#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    memory: MemoryDisk,
}

/// What a replica starts from: the verdict on its disk, its mark, its snapshot and its records.
type Found = (Disk, bool, u64, String);

impl Machine {
    /// Each replica has a vote, a snapshot at entry 5, and entries in several segments. The mark vouches for both.
    fn in_use() -> Self {
        let (this, cluster) = (Self::default(), doubled(0));
        this.disk.found(&cluster, &machine()).unwrap();
        let (store, mut log) = this.start(&cluster).unwrap();
        for shard in 0..2 {
            let mut opened = store.open_replica(&cluster, node(shard)).unwrap();
            log.append(&[write_of(shard, [standing(1 + shard as u8)])]).unwrap();
            for index in 1..=10 + u64::from(shard) {
                log.append(&[write_of(shard, [entry(index, 700)])]).unwrap();
            }
            opened.snapshots.save(position(5), &opened.books).unwrap();
        }
        store.vouch_for(&[node(0), node(1)]).unwrap();
        this
    }

    fn start(&self, cluster: &Cluster) -> Result<(Store<MemoryArchive>, Log)> {
        self.disk.open_with_mark(cluster, &machine(), &self.memory)
    }

    fn find(&self, cluster: &Cluster) -> Vec<Found> {
        let (store, _log) = self.start(cluster).unwrap();
        let open = |shard| {
            let Opened { disk, snapshot, recovered, .. } =
                store.open_replica(cluster, node(shard)).unwrap();
            let records = (recovered.standing(), Vec::from_iter(recovered.entries()));
            (disk, store.vouches_for(node(shard)), snapshot.index, format!("{records:?}"))
        };
        (0..cluster.shard_count()).map(open).collect()
    }

    fn vote(&self, cluster: &Cluster, shard: u16, term: u8) {
        let (store, mut log) = self.start(cluster).unwrap();
        let _opened = store.open_replica(cluster, node(shard)).unwrap();
        log.append(&[write_of(shard, [standing(term)])]).unwrap();
    }
}

#[test]
fn a_copy_has_all_that_its_original_had_promised_however_many_doublings_it_has_missed() {
    for doublings in [1, 2] {
        let machine = Machine::in_use();
        let originals = machine.find(&doubled(0));
        assert!(originals.iter().all(|it| (it.0, it.1, it.2) == (Disk::Intact, true, 5)));
        let expected = Vec::from_iter(originals.iter().cycle().take(2 << doublings).cloned());
        assert_eq!(machine.find(&doubled(doublings)), expected);
        assert_eq!(machine.find(&doubled(doublings)), expected);
    }
}

#[test]
fn a_kill_or_a_power_cut_at_any_step_loses_nothing() {
    let expected = Machine::in_use().find(&doubled(1));
    for steps in 0.. {
        let mut is_done = false;
        for crash in [None, Some(1), Some(2), Some(3), Some(4)] {
            let machine = Machine::in_use();
            machine.disk.fail_after(steps);
            is_done = machine.start(&doubled(1)).is_ok();
            crash.map_or_else(|| machine.disk.heal(), |seed| machine.disk.crash(steps * 5 + seed));
            assert_eq!(machine.find(&doubled(1)), expected, "after {steps} steps and {crash:?}");
        }
        if is_done {
            return assert!(steps > 20);
        }
    }
}

#[test]
fn a_copy_is_doubted_with_its_original() {
    let verdicts =
        |it: &Machine| Vec::from_iter(it.find(&doubled(1)).iter().map(|it| (it.0, it.1)));
    let mut machine = Machine::in_use();
    let before = machine.disk.image();
    machine.vote(&doubled(1), 2, 9);
    machine.disk = before;
    assert_eq!(verdicts(&machine), [(Disk::Old, false); 4]);

    let machine = Machine::in_use();
    let folder =
        |shard| machine.disk.replica_folder(&doubled(0), &super::shared::machine(), node(shard));
    folder(0).replace_with_copy_of(&folder(0).copy());
    folder(1).wipe();
    let [copied, lost] = [(Disk::Copied, false), (Disk::Lost, false)];
    assert_eq!(verdicts(&machine), [copied, lost, copied, lost]);
}

#[test]
fn the_halves_are_never_copied_again_nor_run_by_the_old_file() {
    let machine = Machine::in_use();
    machine.vote(&doubled(1), 0, 9);
    let apart = machine.find(&doubled(1));
    assert_ne!(apart[0], apart[2]);
    machine.disk.remove("doubled-1").unwrap();
    assert_eq!(machine.find(&doubled(1)), apart);
    assert!(matches!(machine.start(&doubled(0)), Err(Error::Doubled)));
}

/// A founded folder on the real disk, with its cluster files from before and after a doubling.
fn real_folder(name: &str) -> (TempDir, [Cluster; 2]) {
    let id = format!("{name}-{}", std::process::id());
    let files = [0, 1].map(|doublings| Cluster { id: id.clone(), ..doubled(doublings) });
    let dir = TempDir::new().unwrap();
    crate::found(dir.path(), &files[0], &machine()).unwrap();
    (dir, files)
}

#[test]
fn a_snapshot_that_both_halves_share_is_not_added_to() {
    let (dir, [_, new]) = real_folder("shared-snapshot");
    let (store, _log) = crate::open(dir.path(), &new, &machine(), u64::MAX).unwrap();
    let mut lower = store.open_replica(&new, node(0)).unwrap();
    lower.books.note_snapshot(lower.snapshot);
    lower.snapshots.save(position(5), &lower.books).unwrap();
    assert_eq!(store.open_replica(&new, node(2)).unwrap().snapshot, Position::default());
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}

#[test]
fn the_history_is_linked_and_each_half_then_writes_its_own() {
    let (dir, [old, new]) = real_folder("shared-history");
    let open = |cluster: &Cluster, shard| {
        let (store, _) = crate::open(dir.path(), cluster, &machine(), u64::MAX).unwrap();
        store.open_replica(cluster, node(shard)).unwrap().archive
    };
    let event = |shard: u16, number| super::archive::event(number + 10_000 * u64::from(shard));
    let grow = |mut archive: DiskArchive, shard, last| {
        (archive.last() + 1..=last).for_each(|number| archive.append(event(shard, number)));
        archive.handle().make_durable(last).unwrap();
    };
    grow(open(&old, 0), 1, 2_500);
    [0, 2].into_iter().for_each(|shard| grow(open(&new, shard), shard, 5_000));

    for shard in [0, 2] {
        let expected = |number| event(if number <= 2_500 { 1 } else { shard }, number);
        let archive = open(&new, shard);
        assert!(archive.read(1, usize::MAX).into_iter().eq((1..=5_000).map(expected)));
        for number in [1, 2, 2_495, 2_501, 4_999] {
            let event = expected(number);
            assert_eq!(archive.find(Mark::Decision, event.mark().unwrap().1), Some(number));
        }
    }
    let first = fs::metadata(dir.path().join("2.0/archive/events/tables/0")).unwrap();
    assert_eq!(first.nlink(), 2);
    fs::remove_file(crate::mark_path(&new, &machine()).unwrap()).ok();
}
