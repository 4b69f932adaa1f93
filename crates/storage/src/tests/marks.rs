//! What a mark outside the volume says of a log.

use super::{
    shared::{machine, node, shared_cluster, write_of},
    *,
};
use crate::files::Files;

const SHARDS: u16 = 2;
const VOUCHED_FOR: (Disk, bool) = (Disk::Intact, true);
const UNMARKED: (Disk, bool) = (Disk::Intact, false);
const OLD: (Disk, bool) = (Disk::Old, false);

#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    memory: MemoryDisk,
}

struct Process {
    store: Store<MemoryArchive>,
    log: Log,
    /// For each replica, the verdict on its disk and whether the mark vouched for it.
    found: Vec<(Disk, bool)>,
}

impl Machine {
    /// Both its replicas have written, and the mark vouches for them.
    fn in_use() -> Self {
        let this = Self::default();
        this.disk.found(&shared_cluster(SHARDS), &machine()).unwrap();
        let mut process = this.start();
        (0..SHARDS).for_each(|shard| process.write(shard, 1));
        process.store.vouch_for(&[node(0), node(1)]).unwrap();
        this
    }

    fn start(&self) -> Process {
        let cluster = shared_cluster(SHARDS);
        let (store, log) = self.disk.open_with_mark(&cluster, &machine(), &self.memory).unwrap();
        let open =
            |node| (store.open_replica(&cluster, node).unwrap().disk, store.vouches_for(node));
        let found = (0..SHARDS).map(node).map(open).collect();
        Process { store, log, found }
    }

    fn reboot(&mut self) {
        self.memory = MemoryDisk::default();
    }
}

impl Process {
    fn write(&mut self, shard: u16, term: u8) {
        self.log.append(&[write_of(shard, [standing(term)])]).unwrap();
    }
}

#[test]
fn a_mark_outlives_any_number_of_processes_and_segments_but_no_reboot() {
    let mut machine = Machine::in_use();
    for term in 0..100 {
        let mut process = machine.start();
        assert_eq!(process.found, [VOUCHED_FOR; 2]);
        (0..term % 4).for_each(|_| process.write(0, term));
    }
    machine.reboot();
    for _ in 0..2 {
        let mut process = machine.start();
        assert_eq!(process.found, [UNMARKED; 2]);
        process.write(0, 2);
    }
    machine.start().store.vouch_for(&[node(1)]).unwrap();
    assert_eq!(machine.start().found, [UNMARKED, VOUCHED_FOR]);
    machine.start().store.vouch_for_all().unwrap();
    assert_eq!(machine.start().found, [VOUCHED_FOR; 2]);
}

#[test]
fn a_write_fails_if_its_mark_does_and_the_next_start_is_still_vouched_for() {
    let machine = Machine::in_use();
    for _ in 0..3 {
        let mut process = machine.start();
        assert_eq!(process.found, [VOUCHED_FOR; 2]);
        machine.memory.fail_after(0);
        assert!(process.log.append(&[write_of(0, [standing(2)])]).is_err());
        machine.memory.heal();
    }
}

#[test]
fn a_log_without_its_marked_frame_is_old_for_each_replica_until_that_one_has_written() {
    let mut machine = Machine::in_use();
    let before = machine.disk.image();
    machine.start().write(0, 2);
    machine.disk = before;
    assert_eq!(machine.start().found, [OLD; 2]);
    machine.reboot();
    machine.start().write(0, 3);
    assert_eq!(machine.start().found, [UNMARKED, OLD]);
}

#[test]
fn it_is_old_even_if_the_file_that_names_its_server_was_written_back_too() {
    let mut machine = Machine::in_use();
    let before = machine.disk.image();
    machine.start().write(0, 2);
    machine.disk = before;
    let bytes = machine.disk.read("server").unwrap().unwrap();
    Files::open(&machine.disk, "server").unwrap().write_at(0, &bytes).unwrap();
    assert_eq!(machine.start().found, [OLD; 2]);
}

#[test]
fn it_stays_old_wherever_the_start_that_found_it_out_is_killed() {
    for steps in 0..12 {
        let mut machine = Machine::in_use();
        let before = machine.disk.image();
        machine.start().write(0, 2);
        machine.disk = before;
        machine.disk.fail_after(steps);
        drop(machine.disk.open_with_mark(
            &shared_cluster(SHARDS),
            &self::machine(),
            &machine.memory,
        ));
        machine.disk.heal();
        assert_eq!(machine.start().found, [OLD; 2], "after {steps} steps");
    }
}

#[test]
fn another_frame_in_the_marked_place_does_not_pass_for_it() {
    let mut machine = Machine::in_use();
    let elsewhere = Machine { disk: machine.disk.image(), ..Machine::default() };
    machine.start().write(0, 2);
    elsewhere.start().write(0, 3);
    machine.disk = elsewhere.disk;
    assert_eq!(machine.start().found, [OLD; 2]);
}

#[test]
fn a_mark_says_nothing_of_a_log_that_has_gone_on_without_it() {
    let machine = Machine::in_use();
    let elsewhere = Machine { disk: machine.disk.clone(), ..Machine::default() };
    (2..4).for_each(|term| elsewhere.start().write(0, term));
    assert_eq!(machine.start().found, [UNMARKED; 2]);
}

#[test]
fn a_mark_neither_vouches_for_other_files_nor_accuses_them() {
    for is_behind in [false, true] {
        let mut machine = Machine::in_use();
        let copy = machine.disk.copy();
        if is_behind {
            machine.start().write(0, 2);
        }
        machine.disk = copy;
        assert_eq!(machine.start().found, [(Disk::Copied, false); 2]);
    }
}

/// The seat has made promises on the other files meanwhile.
#[test]
fn files_that_return_after_the_server_has_run_on_others_have_no_mark() {
    let mut machine = Machine::in_use();
    let first = machine.disk.clone();
    machine.disk = first.copy();
    machine.start().write(0, 2);
    machine.disk = first;
    assert_eq!(machine.start().found, [UNMARKED; 2]);
}

/// Bug 317.
#[test]
fn a_change_of_owner_is_not_held_against_a_disk_that_its_mark_proves_current() {
    let mut machine = Machine::in_use();
    for _ in 0..2 {
        machine.disk.change_owner();
        assert_eq!(machine.start().found, [VOUCHED_FOR; 2]);
    }
    (0..SHARDS).for_each(|shard| machine.start().write(shard, 2));
    machine.reboot();
    assert_eq!(machine.start().found, [UNMARKED; 2]);
    machine.disk.change_owner();
    assert_eq!(machine.start().found, [(Disk::Copied, false); 2]);
}

#[test]
fn nor_does_it_hide_a_rollback() {
    let mut machine = Machine::in_use();
    let before = machine.disk.image();
    machine.start().write(0, 2);
    machine.disk = before;
    machine.disk.change_owner();
    assert_eq!(machine.start().found, [(Disk::Copied, false); 2]);
}
