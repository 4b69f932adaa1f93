//! Several groups on one log, with a power cut after every step, against a model of each.

use std::mem;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    shared::{delete_folder, log_bytes, machine, node, shared_cluster, write_of},
    *,
};
use crate::{Error, store::folder_name};

/// How many appends in a hundred each group has a write in.
const ACTIVITY: [u32; 4] = [90, 40, 3, 1];

#[derive(Clone)]
struct Group {
    verdict: Disk,
    /// All that has been acknowledged, but for the standings.
    records: Vec<Record>,
    standing: Option<Record>,
    /// The last snapshot that was saved in full, and the index of the last entry.
    snapshot: u64,
    last: u64,
    /// Set while it is not known whether the mark of damage has reached the disk.
    may_be_marked: bool,
}

impl Group {
    fn new(verdict: Disk) -> Self {
        Self {
            verdict,
            records: Vec::new(),
            standing: None,
            snapshot: 0,
            last: 0,
            may_be_marked: false,
        }
    }

    fn acknowledge(&mut self, write: &Write) {
        self.verdict = Disk::Intact;
        for record in write.records.iter().cloned() {
            self.last = record.index().unwrap_or(self.last);
            match record {
                Record::Standing(_) => self.standing = Some(record),
                _ => self.records.push(record),
            }
        }
    }

    /// Whether `kept` is all that was acknowledged, less a prefix that may be dropped.
    fn matches(&self, opened: &Opened<MemoryArchive>, kept: &[Record]) -> bool {
        let (standing, kept) = match kept {
            [standing @ Record::Standing(_), rest @ ..] => (Some(standing), rest),
            _ => (None, kept),
        };
        let skips = self.records.iter().filter(|it| matches!(it, Record::Skip(_)));
        let cover = skips.filter_map(Record::index).fold(opened.snapshot.index, u64::max);
        let dropped = self.records.strip_suffix(kept);
        (opened.disk, standing) == (self.verdict, self.standing.as_ref())
            && opened.snapshot.index >= self.snapshot
            && dropped.is_some_and(|it| it.iter().filter_map(Record::index).all(|at| at < cover))
    }

    fn draw_write(&self, rng: &mut SmallRng) -> Vec<Record> {
        let mut records = Vec::new();
        if self.standing.is_none() || rng.random_ratio(1, 20) {
            records.push(standing(rng.random()));
        }
        let mut next = self.last + 1;
        if rng.random_ratio(1, 60) {
            records.extend([Record::Skip(position(next + 9)), Record::Reset(position(next + 9))]);
            next += 10;
        } else if matches!(self.records.last(), Some(Record::Entry(_))) && rng.random_ratio(1, 10) {
            // A new leader overwrites the last entry.
            next -= 1;
        }
        for index in next..next + rng.random_range(1..=3) {
            let most = if rng.random_ratio(1, 50) { 20_000 } else { 900 };
            records.push(entry(index, rng.random_range(0..most)));
        }
        records
    }
}

#[derive(Clone)]
struct Model {
    cluster: Cluster,
    groups: Vec<Group>,
    /// Whether a seat may come back while its old folder is still there.
    keeps_folders: bool,
    /// Earlier generations whose folders are still there, each with a file that had its seat here.
    leftovers: Vec<(Cluster, usize, Group)>,
    /// The append that was under way.
    unacknowledged: Vec<(Node, Write)>,
}

impl Model {
    fn found(disk: &MemoryDisk, keeps_folders: bool) -> Self {
        let cluster = shared_cluster(ACTIVITY.len() as u16);
        disk.found(&cluster, &machine()).unwrap();
        let groups = vec![Group::new(Disk::Founding); ACTIVITY.len()];
        Self { cluster, groups, keeps_folders, leftovers: Vec::new(), unacknowledged: Vec::new() }
    }

    /// Starts the server, checks every group, and takes `turns` turns unless the disk fails first.
    fn live(&mut self, disk: &MemoryDisk, rng: &mut SmallRng, turns: usize) -> Result<()> {
        let (store, mut log) = disk.open(&self.cluster, &machine())?;
        for (cluster, shard, group) in &self.leftovers {
            let node = node(*shard as u16);
            let opened = store.open_replica(cluster, node)?;
            let kept = log.records(GroupId::new(cluster, node)?);
            assert!(group.matches(&opened, &kept), "the leftover of {node} is {:?}", opened.disk);
        }
        let mut replicas = Vec::new();
        for shard in 0..self.groups.len() {
            replicas.push(self.open(&store, &log, shard)?);
        }
        for _ in 0..turns {
            let shard = rng.random_range(0..replicas.len());
            match rng.random_range(0..400) {
                // The two quiet groups take no snapshots, so their records have to be copied.
                0..80 if shard < 2 => {
                    let (group, opened) = (&mut self.groups[shard], &mut replicas[shard]);
                    opened.snapshots.save(position(group.last), &opened.books)?;
                    group.snapshot = group.last;
                }
                fate @ 80..90 => {
                    self.stop(&store, shard, replicas.remove(shard), fate)?;
                    replicas.insert(shard, self.open(&store, &log, shard)?);
                }
                90..92 if !self.leftovers.is_empty() => {
                    let (cluster, shard, _) = self.leftovers.remove(0);
                    let id = GroupId::new(&cluster, node(shard as u16))?;
                    delete_folder(disk, &folder_name(&machine(), id))?;
                    store.retire_deleted(&self.cluster);
                }
                _ => self.append(&mut log, rng)?,
            }
        }
        Ok(())
    }

    /// Stops one replica. It may be found damaged, or its seat may leave and come back, with or without
    /// its old folder.
    fn stop(
        &mut self,
        store: &Store<MemoryArchive>,
        shard: usize,
        opened: Opened<MemoryArchive>,
        fate: u32,
    ) -> Result<()> {
        if fate == 80 {
            self.groups[shard].may_be_marked = true;
            opened.folder.mark_damaged("a test")?;
            self.groups[shard] = Group::new(Disk::Lost);
        } else if fate == 81 {
            store.retire(&self.cluster, node(shard as u16));
            self.cluster.shards[shard].seats[0].generation += 2;
            self.groups[shard] = Group::new(Disk::Lost);
        } else if fate == 82 && self.keeps_folders {
            let group = mem::replace(&mut self.groups[shard], Group::new(Disk::Lost));
            self.leftovers.push((self.cluster.clone(), shard, group));
            self.cluster.shards[shard].seats[0].generation += 2;
            store.retire_deleted(&self.cluster);
        }
        Ok(())
    }

    fn append(&mut self, log: &mut Log, rng: &mut SmallRng) -> Result<()> {
        for (shard, group) in self.groups.iter().enumerate() {
            if rng.random_ratio(ACTIVITY[shard], 100) {
                self.unacknowledged.push(write_of(shard as u16, group.draw_write(rng)));
            }
        }
        log.append(&self.unacknowledged)?;
        self.acknowledge();
        Ok(())
    }

    fn acknowledge(&mut self) {
        for (node, write) in self.unacknowledged.drain(..) {
            self.groups[usize::from(node.shard)].acknowledge(&write);
        }
    }

    fn open(
        &mut self,
        store: &Store<MemoryArchive>,
        log: &Log,
        shard: usize,
    ) -> Result<Opened<MemoryArchive>> {
        let node = node(shard as u16);
        let opened = store.open_replica(&self.cluster, node)?;
        let kept = log.records(GroupId::new(&self.cluster, node)?);
        let group = &mut self.groups[shard];
        if mem::take(&mut group.may_be_marked) && opened.disk == Disk::Lost && kept.is_empty() {
            *group = Group::new(Disk::Lost);
        }
        // The first group of the last append shows whether all of it was kept, or none.
        if self.unacknowledged.first().is_some_and(|(first, _)| *first == node) {
            if group.matches(&opened, &kept) {
                self.unacknowledged.clear()
            } else {
                self.acknowledge()
            }
        }
        assert!(self.groups[shard].matches(&opened, &kept), "{node} is {:?}", opened.disk);
        Ok(opened)
    }

    fn live_bytes(&self) -> usize {
        let live = |group: &Group| {
            let live = group.records.iter().filter(|it| it.index() >= Some(group.snapshot));
            live.map(|it| postcard::to_stdvec(it).unwrap().len()).sum::<usize>()
        };
        self.groups.iter().chain(self.leftovers.iter().map(|it| &it.2)).map(live).sum()
    }
}

#[test]
fn a_crash_after_any_step_loses_no_write_of_any_group_and_looks_like_no_damage() {
    crash_after_each_step(false);
}

#[test]
fn a_crash_after_any_step_keeps_the_generations_of_one_seat_apart() {
    crash_after_each_step(true);
}

fn crash_after_each_step(keeps_folders: bool) {
    for seed in 0..3 {
        let (original, mut rng) = (MemoryDisk::default(), SmallRng::seed_from_u64(seed));
        let mut before = Model::found(&original, keeps_folders);
        before.live(&original, &mut rng, 150).unwrap();
        for steps in 0.. {
            let (disk, mut model) = (original.image(), before.clone());
            disk.fail_after(steps);
            let result = model.live(&disk, &mut rng.clone(), 200);
            assert!(matches!(result, Ok(()) | Err(Error::Io(_))), "seed {seed}, step {steps}");
            disk.crash(steps);
            model.live(&disk, &mut SmallRng::seed_from_u64(steps), 5).unwrap();
            if result.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn many_lives_with_kills_power_cuts_and_full_disks_lose_nothing_and_keep_the_log_short() {
    live_many_lives(false);
}

#[test]
fn the_folders_of_earlier_generations_keep_their_records_and_do_not_pin_the_log() {
    live_many_lives(true);
}

fn live_many_lives(keeps_folders: bool) {
    for seed in 0..100 {
        let (disk, mut rng) = (MemoryDisk::default(), SmallRng::seed_from_u64(seed));
        let (mut model, mut most_live) = (Model::found(&disk, keeps_folders), 0);
        for _ in 0..40 {
            let most = if rng.random_ratio(1, 3) { 15 } else { 400 };
            disk.fail_after(rng.random_range(0..most));
            disk.set_full(rng.random_ratio(1, 8));
            let error = model.live(&disk, &mut rng, usize::MAX).unwrap_err();
            assert!(matches!(error, Error::Io(_)), "seed {seed}: {error}");
            if rng.random_ratio(1, 3) {
                disk.heal()
            } else {
                disk.crash(rng.random())
            }
            most_live = most_live.max(model.live_bytes());
            assert!(log_bytes(&disk) < 4 * most_live + (200 << 10), "seed {seed}");
        }
    }
}
