//! A replica that is not serving says what it waits for.

use tollgate_consensus::{Config, Disk, Evidence, WaitingFor};

use crate::disk::Drive;
use crate::ms;
use crate::shard::{Id, Shard};

fn waiting_for(shard: &Shard, id: Id) -> Option<WaitingFor> {
    shard.process(id).consensus.waiting_for()
}

#[test]
fn a_stalled_leader_names_its_late_followers_and_they_name_their_disks() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    assert!((0..5).all(|id| waiting_for(&shard, id).is_none()));
    (2..5).for_each(|id| shard.machines[id].sync_time = ms(60_000));
    shard.propose(0);
    shard.run(ms(3000));
    assert_eq!(waiting_for(&shard, 0), Some(WaitingFor::Followers(vec![2, 3, 4])));
    assert!(matches!(waiting_for(&shard, 2), Some(WaitingFor::Disk(time)) if time > ms(2900)));
}

#[test]
fn one_without_a_leader_names_the_peers_that_it_does_not_hear() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    [0, 1, 4].into_iter().for_each(|id| shard.crash(id));
    shard.run(ms(2000));
    assert_eq!(waiting_for(&shard, 2), Some(WaitingFor::Leader(vec![0, 1, 4])));
}

#[test]
fn one_that_cannot_get_a_longer_log_names_its_holder() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.cut(&[0], &[1, 2, 3, 4]);
    shard.propose(0);
    shard.run(ms(10));
    (0..5).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    (0..4).for_each(|id| shard.start(id));
    // That is time enough for its reports, but not for its log to be copied.
    shard.run(ms(20));
    shard.cuts.extend([(1, 0), (2, 0), (3, 0)]);
    shard.run(ms(2580));
    assert_eq!(waiting_for(&shard, 1), Some(WaitingFor::Log(vec![0])));
}

#[test]
fn a_doubted_replica_says_what_speaks_against_its_disk() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let old = shard.machines[2].drive.clone();
    shard.commit();
    shard.run(ms(500));
    [0, 1].into_iter().for_each(|id| shard.crash(id));
    let copy = shard.machines[2].drive.copied();
    for (drive, evidence) in
        [(copy, Evidence::Copied), (old, Evidence::Old), (Drive::empty(Disk::Lost), Evidence::Lost)]
    {
        shard.restart_with(2, drive);
        shard.run(ms(100));
        assert_eq!(shard.process(2).consensus.peer_summary().evidence, Some(evidence));
    }
}
