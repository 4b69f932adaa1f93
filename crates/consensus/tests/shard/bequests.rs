//! A holder resigns in favour of the process that takes its seat, and another seat dies just then.

use tollgate_consensus::{Config, Disk, Recovering, Role};

use crate::disk::Drive;
use crate::ms;
use crate::shard::{Id, Shard};

/// The last seat's holder has resigned, and whoever it reaches has the bequest. The heir is cut off.
fn resign_last_seat(shard: &mut Shard) -> Id {
    let old = shard.holders.len() - 1;
    let heir = shard.replace(old as u8);
    let everybody = Vec::from_iter(0..heir);
    shard.cut(&[heir], &everybody);
    assert!(shard.resign(old, heir));
    shard.run(ms(100));
    heir
}

fn connect(shard: &mut Shard, a: Id, b: Id) {
    shard.cuts.retain(|pair| ![(a, b), (b, a)].contains(pair));
}

#[test]
fn an_heir_makes_a_majority_with_any_minority_dead() {
    let minorities: [(u8, &[Id]); 4] = [(3, &[0]), (3, &[1]), (5, &[0, 1]), (5, &[2, 3])];
    for (strict, (seats, dead)) in
        [false, true].into_iter().flat_map(|a| minorities.map(|b| (a, b)))
    {
        let mut shard = Shard::found(1, Config { strict, ..Config::new(0, seats) });
        let heir = resign_last_seat(&mut shard);
        dead.iter().chain([&(heir - 1)]).for_each(|&id| shard.crash(id));
        shard.cuts.clear();
        assert!(shard.try_commit(ms(3_000)).is_some(), "{}", shard.describe());
    }
}

#[test]
fn an_heir_elects_nobody_who_lacks_what_the_old_holder_helped_to_commit() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.cut(&[0], &[1]);
    let index = shard.commit();
    shard.act(1, |process, now| process.consensus.hold_elections(now + ms(1_000)));
    shard.crash(0);
    let heir = shard.replace(2);
    shard.cut(&[heir], &[1]);
    assert!(shard.resign(2, heir));
    shard.run(ms(5));
    shard.crash(2);
    shard.cuts.clear();
    assert_eq!(shard.try_commit(ms(10_000)), None);
    shard.start(0);
    shard.until("the follower has it", |shard| shard.applied(1) >= index);
}

#[test]
fn the_follower_copies_that_from_the_old_holder() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.cut(&[0], &[1]);
    let index = shard.commit();
    shard.crash(0);
    resign_last_seat(&mut shard);
    shard.until("it has the log", |shard| shard.process(1).consensus.last_index() >= index);
    shard.crash(2);
    shard.cuts.clear();
    assert!(shard.try_commit(ms(3_000)).is_some());
}

/// Seat 0 never hears of the move.
#[test]
fn a_holder_that_has_resigned_makes_no_majority_even_after_a_restart() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.cut(&[0], &[1, 2]);
    let heir = resign_last_seat(&mut shard);
    connect(&mut shard, 1, heir);
    shard.cut(&[1], &[2]);
    shard.until("the heir joins", |shard| shard.role(heir) != Some(Role::Recovering));
    connect(&mut shard, 0, 2);
    for _ in 0..2 {
        shard.run(ms(8_000));
        assert_eq!(shard.process(2).consensus.recovering(), Some(Recovering::Suspect));
        shard.crash(2);
        shard.start(2);
    }
}

/// Seat 1 still has the bequest, and has missed a commit that the heir helped with.
#[test]
fn an_heir_that_has_lost_its_disk_inherits_nothing() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let heir = resign_last_seat(&mut shard);
    shard.crash(2);
    shard.cut(&[0], &[1]);
    connect(&mut shard, 0, heir);
    shard.commit();
    shard.crash(0);
    shard.restart_with(heir, Drive::empty(Disk::Lost));
    shard.cuts.clear();
    assert_eq!(shard.try_commit(ms(10_000)), None);
}

/// The heir's claim is the higher, so it never hears of the twin's.
#[test]
fn nor_does_one_whose_twin_has_taken_part() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let heir = resign_last_seat(&mut shard);
    shard.crash(2);
    let twin = shard.twin(heir, Drive::empty(Disk::Lost));
    let reach = |shard: &mut Shard, id: Id| {
        for peer in [0, 1] {
            connect(shard, id, peer);
            shard.machines[peer].routes[2] = id;
        }
    };
    for id in [twin, heir] {
        reach(&mut shard, id);
        shard.until("it has claimed", |it| it.process(id).consensus.holders()[2].disk_epoch > 0);
        shard.cut(&[id], &[0, 1]);
        shard.commit();
        shard.run(ms(500));
    }
    reach(&mut shard, twin);
    shard.until("the twin has a floor", |shard| {
        shard.process(twin).consensus.recovering() != Some(Recovering::Suspect)
    });
    shard.cut(&[1], &[0, twin]);
    shard.commit();
    [0, twin].into_iter().for_each(|id| shard.crash(id));
    reach(&mut shard, heir);
    assert_eq!(shard.try_commit(ms(10_000)), None);
}

/// As when the move has been lost with `trust-disk`.
#[test]
fn a_holder_that_nobody_follows_rejoins() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    assert_eq!(shard.act(2, |it, now| it.consensus.resign(now, 7)), Some(true));
    shard.run(ms(5_000));
    shard.crash(0);
    assert!(shard.try_commit(ms(3_000)).is_some());
}

/// The last seat's holder is an heir. Its floor came while a peer was away, and no election has skipped the
/// terms that it may have forgotten.
fn with_an_heir() -> (Shard, Id) {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let first = resign_last_seat(&mut shard);
    [1, 2].into_iter().for_each(|id| shard.crash(id));
    shard.cuts.clear();
    shard.act(0, |process, now| process.consensus.hold_elections(now + ms(5_000)));
    shard.commit();
    shard.start(1);
    shard.run(ms(5_000));
    assert_eq!(shard.oracle.leaders.len(), 1);
    (shard, first)
}

/// Bug 526. The second heir's clock is far behind, so only the bequest can make it skip those terms.
#[test]
fn an_heir_can_resign_in_its_turn() {
    for dead in [0, 1] {
        let (mut shard, first) = with_an_heir();
        let second = shard.replace(2);
        shard.machines[second].clock_error_s = -1_000_000;
        shard.cut(&[second], &[0, 1]);
        assert!(shard.resign(first, second), "the heir has not resigned");
        shard.run(ms(100));
        [dead, first].into_iter().for_each(|id| shard.crash(id));
        shard.cuts.clear();
        assert!(shard.try_commit(ms(3_000)).is_some());
        assert!(shard.process(second).consensus.term() > 1_800_000_000);
    }
}

#[test]
fn its_bequest_costs_no_election_if_nobody_dies() {
    let (mut shard, first) = with_an_heir();
    let second = shard.replace(2);
    assert!(shard.resign(first, second));
    shard.until("it joins", |shard| shard.role(second) == Some(Role::Follower));
    shard.run(ms(2_000));
    assert_eq!(shard.oracle.leaders.len(), 1);
}
