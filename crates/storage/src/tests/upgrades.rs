//! Folders of an earlier format open in place, and what cannot be decoded is never discarded.

use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::{
    Error,
    files::Files,
    identity::{self, signed},
    whole::verified,
};

const RECORDS: u64 = 3;

/// A replica's disk, and the memory that has its mark.
#[derive(Default)]
struct Machine {
    disk: MemoryDisk,
    memory: MemoryDisk,
}

impl Machine {
    /// Its folder has format 13 and a log, and its mark vouches for that.
    fn released() -> Self {
        let this = Self::default();
        let text =
            "Tollgate data folder, format 13\nreplica 0.0 (generation 0) of cluster \"test\"";
        this.save(identity::SERVER, signed(text).as_bytes());
        this.save(identity::IDENTITY, signed(text).as_bytes());
        let speaks = tollgate_ledger::Versions { oldest: 17, newest: 17 };
        let (store, log) =
            this.disk.open_speaking(&cluster(3), &SERVER, &this.memory, speaks).unwrap();
        let mut opened = Single::new((store.clone(), log), &cluster(3), NODE).unwrap();
        opened.log.append(&write([standing(1)])).unwrap();
        opened.log.append(&write((1..=RECORDS).map(|index| entry(index, 9)))).unwrap();
        store.vouch_for_all().unwrap();
        this.save(identity::SERVER, signed(text).as_bytes());
        this
    }

    fn save(&self, name: &str, bytes: &[u8]) {
        let mut file = Files::open(&self.disk, name).unwrap();
        file.write_at(0, bytes).and_then(|()| file.sync()).unwrap();
        self.disk.sync_names().unwrap();
    }

    fn start(&self) -> Result<(Store<MemoryArchive>, Single<MemoryArchive>)> {
        let (store, log) = self.disk.open_with_mark(&cluster(3), &SERVER, &self.memory)?;
        Ok((store.clone(), Single::new((store, log), &cluster(3), NODE)?))
    }

    fn has_format(&self, format: u32) -> bool {
        let file = self.disk.read(identity::SERVER).unwrap().unwrap();
        file.starts_with(format!("Tollgate data folder, format {format}\n").as_bytes())
    }
}

/// Interrupts the first start at each step. The next must come to this verdict, and fence the folder for good.
fn assert_survives_any_crash(make: fn() -> Machine, verdict: Disk) {
    for steps in 0.. {
        let mut has_finished = false;
        for power_cut in [None].into_iter().chain((0..12).map(Some)) {
            let machine = make();
            assert!(machine.has_format(13));
            machine.disk.fail_after(steps);
            has_finished = machine.start().is_ok();
            match power_cut {
                Some(seed) => machine.disk.crash(seed),
                None => machine.disk.heal(),
            }
            let (store, opened) = machine.start().unwrap();
            let found = (opened.disk, &opened.damage, store.vouches_for(NODE));
            assert_eq!(found, (verdict, &None, verdict == Disk::Intact), "{steps}, {power_cut:?}");
            assert!(opened.records().iter().filter_map(Record::index).eq(1..=RECORDS));
            for seed in 0..12 {
                let later = Machine { disk: machine.disk.image(), ..Machine::default() };
                later.disk.crash(seed);
                assert!(later.has_format(16), "{steps}, {power_cut:?}, {seed}");
            }
        }
        if has_finished {
            return;
        }
    }
}

#[test]
fn a_folder_of_format_13_keeps_its_log_and_its_mark() {
    assert_survives_any_crash(Machine::released, Disk::Intact);
}

#[test]
fn a_copy_of_one_stays_a_copy() {
    let copy = || {
        let machine = Machine::released();
        Machine { disk: machine.disk.copy(), ..machine }
    };
    assert_survives_any_crash(copy, Disk::Copied);
}

#[test]
fn one_that_has_gone_back_in_time_stays_old() {
    let rolled_back = || {
        let machine = Machine::released();
        let disk = machine.disk.image();
        machine.start().unwrap().1.log.append(&write([standing(2)])).unwrap();
        Machine { disk, ..machine }
    };
    assert_survives_any_crash(rolled_back, Disk::Old);
}

#[test]
fn a_snapshot_with_a_right_checksum_that_cannot_be_decoded_stops_the_start() {
    let machine = Machine::released();
    let sound = machine.disk.read("snapshot").unwrap().unwrap();
    let body = verified(&sound).unwrap();
    // It ends with an empty page. That gets a section of a later release, gets a byte behind it, or goes.
    let endings: [(&[u8], _); 3] =
        [(&[4, 1, 99, 1, 7], "section 99"), (&[1, 0, 0], "unknown bytes"), (&[], "end of buffer")];
    for (ending, cause) in endings {
        let mut file = [&body[..body.len() - 2], ending].concat();
        file.extend(xxh3_64(&file).to_le_bytes());
        machine.disk.remove("snapshot").unwrap();
        machine.save("snapshot", &file);
        let error = machine.start().err().expect("it was taken for damage");
        assert!(matches!(&error, Error::Undecodable(why) if why.contains(cause)), "{error}");
        assert_eq!(machine.disk.read("snapshot").unwrap(), Some(file));
    }
    machine.save("snapshot", &sound);
    let (_, opened) = machine.start().unwrap();
    assert_eq!((opened.disk, &opened.damage), (Disk::Intact, &None));
    assert!(opened.records().iter().filter_map(Record::index).eq(1..=RECORDS));
}

#[test]
fn a_folder_admits_the_programs_that_speak_its_version_whenever_raising_that_is_cut_short() {
    use tollgate_ledger::Versions;

    let (cluster, server) = (cluster(3), SERVER);
    let open = |disk: &MemoryDisk, oldest, newest| {
        disk.open_speaking(&cluster, &server, &MemoryDisk::default(), Versions { oldest, newest })
    };
    let admits = |disk: &MemoryDisk, oldest, newest| match open(disk, oldest, newest) {
        Ok((store, _)) => store.open_replica(&cluster, NODE).unwrap().damage.is_none(),
        Err(Error::Format { .. }) => false,
        Err(other) => panic!("{other}"),
    };
    for (steps, seed) in (0..8).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
        let disk = MemoryDisk::default();
        disk.found(&cluster, &server).unwrap();
        assert!(!admits(&disk, 17, 18) && admits(&disk, 18, 19) && admits(&disk, 19, 20));
        let opened = open(&disk, 19, 20).unwrap();
        disk.fail_after(steps);
        let is_raised = opened.0.accept(20).is_ok();
        drop(opened);
        disk.crash(seed);
        let [old, new] = [(18, 19), (19, 20)].map(|it| admits(&disk, it.0, it.1));
        assert!(new && !(old && is_raised) && (is_raised || steps < 7), "{steps}");
        assert!(old || steps > 0, "it was raised although nothing was written");
    }
}
