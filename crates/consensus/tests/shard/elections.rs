//! Failover, handover, and elections that must not happen. All times are simulated.

use std::time::Duration;

use rand::Rng;
use tollgate_consensus::{Config, Disk, Role};

use crate::disk::Drive;
use crate::ms;
use crate::shard::{Id, Shard, Weather};

fn five() -> Shard {
    Shard::found(1, Config::new(0, 5))
}

/// From the leader's failure to its successor's first commit: the times in order, and how many
/// failovers took more than one term.
fn failovers(one_way: Duration, fail: fn(&mut Shard)) -> (Vec<Duration>, usize) {
    let (mut stalls, mut splits) = (Vec::new(), 0);
    for seed in 0..1000 {
        let mut shard = Shard::found(seed, Config::new(0, 5));
        shard.weather = Weather { delay: one_way..one_way * 11 / 10, ..Weather::CALM };
        for _ in 0..shard.rng.random_range(20..40) {
            shard.propose(0);
            shard.run(ms(3));
        }
        if seed % 2 == 0 {
            shard.run(ms(seed % 200));
        }
        fail(&mut shard);
        let succeeded = |shard: &Shard| {
            shard.leader().is_some_and(|id| shard.process(id).state.position.term > 1)
        };
        stalls.push(shard.until("another leads", succeeded));
        splits += usize::from(shard.process(1).consensus.term() > 2);
    }
    stalls.sort();
    println!(
        "median {:?}, p99 {:?}, worst {:?}, {splits} split",
        stalls[500], stalls[990], stalls[999]
    );
    (stalls, splits)
}

#[test]
fn a_silent_leader_is_replaced_within_400_ms() {
    let (stalls, splits) = failovers(ms(1), |shard| shard.pause(0, ms(60_000)));
    assert!(stalls[999] < ms(400) && splits <= 10);
}

#[test]
fn a_bare_majority_that_loses_messages_needs_no_second_term() {
    let (stalls, splits) = failovers(ms(1), |shard| {
        let neighbour = shard.rng.random_range(1..5);
        shard.cut(&[0, neighbour], &Vec::from_iter((1..5).filter(|&id| id != neighbour)));
        shard.weather.loss = 0.02;
    });
    assert!(stalls[999] < ms(450) && splits == 0);
}

#[test]
fn one_with_a_longer_log_does_not_depose_the_winner_of_a_slow_ballot() {
    let (stalls, _) = failovers(ms(1), |shard| {
        shard.weather.delay = ms(1)..ms(13);
        for _ in 0..10 {
            shard.propose(0);
            shard.run(ms(2));
        }
        shard.crash(0);
    });
    assert!(stalls[999] < ms(450));
}

#[test]
fn across_zones_it_takes_three_round_trips_more() {
    let (stalls, splits) = failovers(ms(15), |shard| shard.crash(0));
    assert!(stalls[990] < ms(500) && splits <= 10);
}

#[test]
fn a_refused_dial_spares_the_timeout() {
    let (stalls, _) = failovers(ms(1), |shard| {
        // The timeout and the lease both run from the leader's last word.
        shard.propose(0);
        shard.run(ms(3));
        shard.crash(0);
        shard.run(ms(2));
        for id in 1..5 {
            shard.act(id, |process, now| process.consensus.handle_peer_gone(now, 0, 0));
        }
    });
    // The lease of 208 ms is waited out, and the timeout of 250 ms is not.
    assert!(ms(200) < stalls[0] && stalls[990] < ms(240));
}

/// Runs until seat 0 has a successor, which it must not have while its lease lasts.
fn outlive_lease(shard: &mut Shard) {
    shard.until("another leads", |shard| (1..5).any(|id| shard.role(id) == Some(Role::Leader)));
    shard.act(0, |process, now| {
        let left = process.consensus.lease().unwrap().saturating_duration_since(now);
        assert_eq!(left, Duration::ZERO, "a replaced leader still has tenure");
    });
}

#[test]
fn a_reset_connection_replaces_no_leader_within_its_lease() {
    let mut shard = five();
    shard.run(ms(500));
    shard.cut(&[0], &[1, 2, 3, 4]);
    shard.run(ms(2));
    for id in 1..5 {
        shard.act(id, |process, now| process.consensus.handle_peer_lost(now, 0));
    }
    outlive_lease(&mut shard);
}

#[test]
fn a_leader_with_a_longer_timeout_has_only_the_lease_that_its_followers_grant() {
    let mut shard = Shard::format(1, Config::new(0, 5));
    shard.machines[0].config.election_timeout = ms(1_000);
    shard.start_all();
    shard.commit();
    assert_eq!(shard.leader(), Some(0));
    shard.cut(&[0], &[1, 2, 3, 4]);
    outlive_lease(&mut shard);
}

#[test]
fn followers_that_restart_with_a_shorter_timeout_honour_the_lease_that_they_granted() {
    let mut shard = Shard::found(1, Config { election_timeout: ms(3_000), ..Config::new(0, 5) });
    shard.cut(&[0], &[1, 2, 3, 4]);
    for id in 1..5 {
        shard.crash(id);
        let config = Config::new(id as u8, 5);
        shard.machines[id].config = Config { may_have_changed: true, grace: ms(0), ..config };
        shard.start(id);
    }
    outlive_lease(&mut shard);
}

#[test]
fn a_successor_that_is_not_running_replaces_no_leader_within_its_lease() {
    let mut shard = five();
    shard.cut(&[0], &[1, 2, 3, 4]);
    let successor = shard.replace(0);
    shard.crash(successor);
    shard.run(ms(2));
    for id in 1..5 {
        shard.inform(id);
        shard.act(id, |process, now| process.consensus.handle_peer_gone(now, 0, 1));
    }
    outlive_lease(&mut shard);
}

#[test]
fn a_firewall_that_refuses_both_ways_ends_the_lease_too() {
    let mut shard = five();
    shard.cut(&[0], &[1, 2, 3, 4]);
    shard.run(ms(2));
    for id in 1..5 {
        shard.act(id, |process, now| process.consensus.handle_peer_gone(now, 0, 0));
        shard.act(0, |process, now| process.consensus.handle_peer_lost(now, id as u8));
    }
    outlive_lease(&mut shard);
}

#[test]
fn a_firewall_that_refuses_only_the_followers_replaces_no_leader_within_its_lease() {
    let mut shard = five();
    shard.run(ms(500));
    shard.cut(&[0], &[1, 2, 3, 4]);
    shard.run(ms(2));
    for id in 1..5 {
        shard.act(id, |process, now| process.consensus.handle_peer_gone(now, 0, 0));
    }
    outlive_lease(&mut shard);
}

#[test]
fn a_handover_that_was_given_up_and_arrives_late_replaces_no_leader_within_its_lease() {
    let mut shard = five();
    shard.pause(4, ms(400));
    shard.act(0, |process, now| process.consensus.hand_over(now, Some(4)));
    shard.run(ms(399));
    assert!(!shard.process(0).consensus.is_handing_over());
    shard.cut(&[0], &[1, 2, 3, 4]);
    outlive_lease(&mut shard);
}

/// The followers sync an entry slowly, and never get the copy of it that is sent after a reset.
#[test]
fn an_answer_to_an_earlier_sending_does_not_renew_the_lease() {
    let mut shard = five();
    (1..5).for_each(|id| shard.machines[id].slowness = ms(200));
    shard.propose(0);
    shard.run(ms(30));
    shard.cuts.extend((1..5).map(|id| (0, id)));
    shard.run(ms(160));
    for seat in 1..5 {
        shard.act(0, |process, now| process.consensus.handle_peer_lost(now, seat));
        shard.machines[usize::from(seat)].slowness = ms(0);
    }
    shard.run(ms(40));
    shard.cut(&[0], &[1, 2, 3, 4]);
    outlive_lease(&mut shard);
}

#[test]
fn followers_that_restart_replace_no_leader_within_its_lease_however_short_the_grace() {
    let mut shard = Shard::found(1, Config { grace: ms(0), ..Config::new(0, 5) });
    shard.act(0, |process, now| process.consensus.hand_over(now, Some(1)));
    shard.until("seat 1 leads", |shard| shard.leader() == Some(1));
    shard.commit();
    shard.run(ms(500));
    shard.cut(&[1], &[0, 2, 3, 4]);
    for id in [0, 2, 3, 4] {
        shard.restart_with(id, shard.machines[id].drive.clone());
    }
    shard.until("another leads", |shard| shard.leader() != Some(1));
    assert!(shard.process(1).consensus.lease() <= Some(shard.now));
}

/// Seat 0 leads, and its lease rests on seat 1 alone. A twin of it has long been waiting for that
/// seat, which now turns from the leader to the twin. Then `befall` has its turn.
fn let_in_a_twin_of_the_leader(copy: fn(&Drive) -> Drive, befall: fn(&mut Shard)) {
    let mut shard = Shard::format(1, Config { strict: true, ..Config::new(0, 3) });
    shard.keeps_marks = true;
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    assert_eq!(shard.leader(), Some(0));
    shard.cut(&[0], &[2]);
    let twin = shard.twin(0, copy(&shard.machines[0].drive));
    shard.cut(&[twin], &[1]);
    shard.run(ms(2000));
    shard.cuts.clear();
    shard.cut(&[0], &[1, 2]);
    shard.machines[1].routes[0] = twin;
    befall(&mut shard);
    let is_replaced = |shard: &Shard| (1..=twin).any(|id| shard.role(id) == Some(Role::Leader));
    let stall = shard.until("another leads", is_replaced);
    let lease = shard.process(0).consensus.lease();
    assert!(lease <= Some(shard.now), "it was replaced within its lease, after {stall:?}");
    assert!(stall < ms(600), "{stall:?}");
}

/// A clone, a copy and an empty disk.
const TWINS: [fn(&Drive) -> Drive; 3] = [Drive::clone, Drive::copied, |_| Drive::empty(Disk::Lost)];

#[test]
fn a_twin_of_the_leader_does_not_help_to_replace_it_within_its_lease() {
    TWINS.into_iter().for_each(|copy| let_in_a_twin_of_the_leader(copy, |_| {}));
}

#[test]
fn nor_does_a_follower_that_restarts_and_hears_the_twin_in_its_place() {
    for copy in TWINS {
        let_in_a_twin_of_the_leader(copy, |shard| {
            shard.crash(1);
            shard.start(1);
        });
    }
}

#[test]
fn nor_does_one_that_reboots_within_the_lease() {
    for copy in TWINS {
        let_in_a_twin_of_the_leader(copy, |shard| {
            shard.restart_with(1, shard.machines[1].drive.clone())
        });
    }
}

/// A shard of three with marks, led by seat 0.
fn three_with_marks(election_timeout: Duration) -> Shard {
    let config = Config { strict: true, election_timeout, ..Config::new(0, 3) };
    let mut shard = Shard::format(1, config);
    shard.keeps_marks = true;
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    shard
}

#[track_caller]
fn outlive_the_lease_of_seat_0(shard: &mut Shard) {
    let is_replaced = |shard: &Shard| shard.leader().is_some_and(|id| id != 0);
    let stall = shard.until("another leads", is_replaced);
    let lease = shard.process(0).consensus.lease();
    assert!(lease <= Some(shard.now), "it was replaced within its lease, after {stall:?}");
}

/// The successor is paused, and reads the request to take over only once that has been recalled.
#[test]
fn nor_does_a_restarted_follower_take_a_recalled_handover_for_a_release() {
    let mut shard = three_with_marks(ms(250));
    let twin = shard.twin(0, shard.machines[0].drive.clone());
    shard.cut(&[twin], &[1, 2]);
    shard.pause(2, ms(400));
    shard.act(0, |process, now| process.consensus.hand_over(now, Some(2)));
    shard.run(ms(10));
    shard.cut(&[0], &[2]);
    shard.run(ms(385));
    assert!(shard.process(0).consensus.lease() > Some(shard.now));
    shard.cuts.clear();
    shard.cut(&[0], &[1, 2]);
    shard.crash(1);
    shard.start(1);
    (1..3).for_each(|id| shard.machines[id].routes[0] = twin);
    outlive_the_lease_of_seat_0(&mut shard);
}

/// The twin's only report to it is the first from which it learns that its seat has taken part.
#[test]
fn nor_does_a_follower_that_has_lost_its_disk_help_a_twin_that_it_has_heard_only_once() {
    let mut shard = three_with_marks(ms(1000));
    shard.cut(&[0], &[2]);
    let twin = shard.twin(0, shard.machines[0].drive.clone());
    shard.cut(&[twin], &[1]);
    shard.run(ms(2000));
    shard.cuts.clear();
    shard.cut(&[0], &[1, 2]);
    shard.machines[1].routes[0] = twin;
    let holder = shard.process(1).consensus.holders()[1];
    shard.restart_with(1, Drive::empty(Disk::Lost));
    shard.cuts.extend([(1, 2), (1, twin), (2, twin)]);
    let holder_of = |shard: &Shard, id, seat: usize| shard.process(id).consensus.holders()[seat];
    shard.until("it knows the holders", |shard| holder_of(shard, 1, 0) == holder_of(shard, 2, 0));
    shard.cuts.remove(&(1, twin));
    let incarnation = shard.process(1).incarnation;
    shard.until("they meet", |it| it.process(twin).consensus.incarnations()[1] == incarnation);
    shard.run(ms(2));
    shard.cuts.insert((twin, 1));
    shard.cuts.remove(&(1, 2));
    shard.until("it claims", |shard| holder_of(shard, 1, 1) > holder);
    shard.cuts.remove(&(2, twin));
    outlive_the_lease_of_seat_0(&mut shard);
}

/// Only the leader has heard that the seat's new disk has taken part.
#[test]
fn nor_does_one_that_has_lost_its_disk_just_after_a_move() {
    let mut shard = three_with_marks(ms(250));
    shard.crash(1);
    let successor = shard.replace(1);
    [0, 2].into_iter().for_each(|id| shard.inform(id));
    let twin = shard.twin(0, shard.machines[0].drive.clone());
    shard.cut(&[twin], &[2, successor]);
    shard.until("it has a floor", |shard| shard.process(successor).consensus.sure_term().is_some());
    shard.cut(&[2], &[0, successor]);
    shard.run(ms(600));
    shard.cuts.clear();
    shard.cut(&[0], &[2, successor]);
    shard.restart_with(successor, Drive::empty(Disk::Lost));
    [2, successor].into_iter().for_each(|id| shard.machines[id].routes[0] = twin);
    outlive_the_lease_of_seat_0(&mut shard);
}

/// Seats 0 and 1 are cloned, and the clones meet only each other and seat 2. Returns the new leader.
fn clone_a_majority(shard: &mut Shard) -> Id {
    shard.oracle.has_two_majorities = true;
    shard.cut(&[0, 1], &[2]);
    let clones = [0, 1].map(|id| shard.twin(id, shard.machines[id].drive.clone()));
    shard.cut(&[0, 1], &clones);
    clones.iter().for_each(|&id| shard.machines[id].routes = shard.holders.clone());
    shard.until("another leads", |shard| shard.leader().is_some_and(|id| id > 1));
    shard.leader().expect("it leads")
}

/// No design can pass this: the clones see what the originals would see after a reboot.
#[test]
#[should_panic(expected = "it was replaced within its lease")]
fn clones_of_a_majority_do_not_replace_a_leader_that_they_cannot_reach() {
    let mut shard = three_with_marks(ms(250));
    clone_a_majority(&mut shard);
    outlive_the_lease_of_seat_0(&mut shard);
}

/// Nor this, for the same reason.
#[test]
#[should_panic(expected = "two replicas applied different entries")]
fn nor_do_they_commit_beside_their_originals() {
    let mut shard = three_with_marks(ms(250));
    let successor = clone_a_majority(&mut shard);
    shard.propose(successor);
    shard.propose(0);
    shard.run(ms(500));
}

#[test]
fn a_healthy_leader_outlasts_whatever_befalls_one_follower() {
    let mut shard = five();
    shard.pause(1, ms(3000));
    shard.run(ms(4000));
    shard.cut(&[2], &[0]);
    shard.run(ms(3000));
    shard.cuts.clear();
    shard.act(3, |process, now| process.consensus.handle_peer_gone(now, 0, 0));
    shard.run(ms(1000));
    shard.crash(4);
    shard.start(4);
    shard.run(ms(1000));
    assert_eq!((shard.leader(), shard.oracle.leaders.len()), (Some(0), 1));
}

#[test]
fn a_pause_of_the_whole_machine_causes_no_election() {
    let mut shard = five();
    for _ in 0..20 {
        (0..5).for_each(|id| shard.pause(id, ms(2000)));
        shard.run(ms(3010));
    }
    assert_eq!((shard.leader(), shard.oracle.leaders.len()), (Some(0), 1));
}

#[test]
fn slow_disks_cause_no_election_but_a_leaders_stuck_disk_does() {
    let mut shard = five();
    shard.machines.iter_mut().for_each(|machine| machine.slowness = ms(800));
    for _ in 0..300 {
        shard.propose(0);
        shard.run(ms(10));
    }
    shard.machines.iter_mut().for_each(|machine| machine.slowness = ms(0));
    shard.commit();
    assert_eq!(shard.oracle.leaders.len(), 1);
    shard.machines[0].slowness = ms(60_000);
    shard.commit();
    assert_ne!(shard.leader(), Some(0));
}

#[test]
fn a_leader_that_is_cut_off_passes_no_read_index_and_steps_down_unless_held() {
    let mut shard = five();
    shard.act(0, |process, now| process.consensus.hold_elections(now + ms(60_000)));
    shard.cut(&[0], &[1, 2, 3, 4]);
    shard.read_index(0);
    shard.run(ms(3000));
    assert_eq!((shard.role(0), shard.process(0).read_index_passed), (Some(Role::Leader), 0));
    shard.act(0, |process, now| process.consensus.hold_elections(now));
    shard.run(ms(1));
    assert_eq!(shard.role(0), Some(Role::Follower));
}

/// The second restarts as soon as the first has rejoined, which may be before the leader has heard that one.
#[test]
fn a_quick_rolling_restart_of_the_followers_deposes_no_leader() {
    for seed in 0..20 {
        let mut shard = Shard::found(seed, Config::new(0, 3));
        let term = shard.process(0).consensus.term();
        for id in [1, 2] {
            shard.restart_with(id, shard.machines[id].drive.clone());
            shard.until("it has rejoined", |shard| shard.role(id) == Some(Role::Follower));
        }
        shard.commit();
        assert_eq!(shard.process(0).consensus.term(), term, "seed {seed}");
    }
}

#[test]
fn followers_that_only_ever_restart_neither_renew_a_lease_nor_keep_a_leader() {
    let config = Config::new(0, 3);
    let mut shard = Shard::found(1, config.clone());
    let limit = shard.now + config.election_timeout * 2 + ms(20);
    [1, 2].into_iter().for_each(|id| shard.machines[id].slowness = ms(60_000));
    while shard.now < limit {
        [1, 2].into_iter().for_each(|id| shard.restart_with(id, Drive::empty(Disk::Lost)));
        shard.run(ms(10));
        assert!(shard.process(0).consensus.lease() <= Some(shard.now));
    }
    assert_ne!(shard.role(0), Some(Role::Leader));
}

#[test]
fn a_handover_keeps_every_proposal() {
    let mut shard = five();
    assert!(shard.process(0).consensus.is_caught_up(4));
    let index = shard.propose(0).unwrap();
    shard.act(0, |process, now| process.consensus.hand_over(now, Some(4)));
    assert_eq!(shard.propose(0), None);
    assert!(shard.until("seat 4 leads", |shard| shard.leader() == Some(4)) < ms(20));
    assert!(shard.applied(0) >= index);
}

/// It has the whole log, and its shard would wait for it to apply that if it were handed the lead.
#[test]
fn a_replica_that_is_replaying_does_not_count_as_caught_up() {
    let mut shard = Shard::format(1, Config::new(0, 3));
    (shard.limits.apply_bytes, shard.limits.replay_bytes) = (100, 2_000);
    shard.start_all();
    (0..200).for_each(|_| _ = shard.commit());
    shard.run(ms(100));
    shard.crash(1);
    shard.start(1);
    shard.act(1, |process, _| process.apply_time = ms(10));
    let index = shard.commit();
    shard.run(ms(1_000));
    assert_eq!(shard.process(1).consensus.commit_index(), index);
    assert!(shard.process(1).consensus.is_replaying());
    assert!(!shard.process(0).consensus.is_caught_up(1));

    shard.act(1, |process, _| process.apply_time = ms(0));
    shard.until("it has caught up", |shard| shard.process(0).consensus.is_caught_up(1));
}

/// It would have to apply its debt before it could lead, and its server would be late meanwhile.
#[test]
fn a_follower_that_gets_more_than_a_slice_between_its_turns_runs_up_no_debt() {
    let mut shard = Shard::format(1, Config::new(0, 3));
    shard.limits.apply_bytes = 100;
    shard.start_all();
    shard.commit();
    shard.act(1, |process, _| process.apply_time = ms(10));
    for _ in 0..5_000 {
        shard.propose(0).unwrap();
        shard.run(ms(1));
    }
    let debt = shard.applied(0) - shard.applied(1);
    assert!(debt <= 100, "{debt} entries");
}

#[test]
fn a_retired_replica_is_passed_over_and_refuses_but_still_votes() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.act(1, |process, _| process.consensus.retire());
    shard.run(ms(100));
    assert!(!shard.process(0).consensus.is_caught_up(1));
    shard.act(0, |process, now| process.consensus.hand_over(now, Some(1)));
    shard.until("it gives up", |shard| !shard.process(0).consensus.is_handing_over());
    assert_eq!(shard.leader(), Some(0));
    shard.crash(0);
    shard.commit();
    assert_eq!(shard.leader(), Some(2));
}

#[test]
fn a_single_seat_leads_only_once_its_term_is_on_disk() {
    let mut shard = Shard::format(1, Config::new(0, 1));
    shard.machines[0].slowness = ms(100);
    shard.start_all();
    shard.until("it stands", |shard| shard.process(0).consensus.term() == 1);
    assert_eq!((shard.role(0), shard.propose(0)), (Some(Role::Candidate), None));
    shard.commit();
}

/// The leader dies, and so do `dead`. The others reach only `hub`. If one of them is `ahead`, it alone has the last entry.
fn elects_the_hub(seed: u64, hub: Id, dead: &[Id], ahead: Option<Id>) {
    let mut shard = Shard::found(seed, Config::new(0, 5));
    let spokes = Vec::from_iter((1..5).filter(|id| *id != hub && !dead.contains(id)));
    if let Some(ahead) = ahead {
        shard.cut(&[0], &Vec::from_iter((1..5).filter(|&id| id != ahead)));
        shard.propose(0).unwrap();
        shard.run(ms(20));
    }
    let sync_time = ms([0, 100, 1000][seed as usize % 3]);
    shard.machines.iter_mut().for_each(|machine| machine.sync_time = sync_time);
    shard.cut(&spokes, &spokes);
    dead.iter().chain(&[0]).for_each(|&id| shard.crash(id));
    let case = format!("seed {seed}, hub {hub}, dead {dead:?}, ahead {ahead:?}");
    assert!(shard.try_commit(ms(10_000)).is_some(), "{case}\n{}", shard.describe());
    assert_eq!((shard.leader(), shard.process(hub).consensus.term()), (Some(hub), 2), "{case}");
}

#[test]
fn the_only_replica_that_reaches_a_majority_is_elected_whatever_its_claim() {
    for seed in 0..12 {
        for hub in 2..5 {
            for ahead in [None, Some(2), Some(4)] {
                elects_the_hub(seed, hub, &[1], ahead);
                elects_the_hub(seed, hub, &[], ahead);
            }
        }
    }
}

/// Bug 456.
#[test]
fn even_if_one_of_the_others_has_restarted() {
    let mut shard = Shard::found(0, Config::new(0, 5));
    shard.cut(&[2], &[3]);
    [0, 1, 2].into_iter().for_each(|id| shard.crash(id));
    shard.start(2);
    assert!(shard.try_commit(ms(10_000)).is_some(), "nobody was elected\n{}", shard.describe());
}

/// Seats 2 and 3 reach only 4, and the others die just after a commit that only `holder` shares with them.
/// Also returns the disk of seat 2 from before that commit.
fn spokes_with_marks(seed: u64, holder: Id) -> (Shard, Drive) {
    let mut shard = Shard::found(seed, Config { strict: true, ..Config::new(0, 5) });
    shard.keeps_marks = true;
    shard.run(ms(500));
    let before = shard.machines[2].drive.clone();
    shard.cut(&[0], &Vec::from_iter((2..5).filter(|&id| id != holder)));
    shard.commit();
    shard.cut(&[2], &[3]);
    [0, 1].into_iter().for_each(|id| shard.crash(id));
    (shard, before)
}

/// The oracle objects to any leader that lacks the commit.
#[test]
fn a_restarted_replica_with_a_mark_votes_although_it_hears_a_majority_only_through_a_peer() {
    for seed in 0..6 {
        for holder in 2..5 {
            for restarted in [&[2][..], &[2, 3], &[2, 4], &[2, 3, 4]] {
                let (mut shard, _) = spokes_with_marks(seed, holder);
                restarted.iter().for_each(|&id| shard.crash(id));
                restarted.iter().for_each(|&id| shard.start(id));
                let case = format!("seed {seed}, holder {holder}, restarted {restarted:?}");
                assert!(shard.try_commit(ms(10_000)).is_some(), "{case}\n{}", shard.describe());
            }
        }
    }
}

#[test]
fn but_not_without_one_since_its_disk_may_have_gone_back() {
    let (mut shard, before) = spokes_with_marks(0, 2);
    shard.restart_with(2, before);
    assert_eq!(shard.try_commit(ms(30_000)), None);
}

#[test]
fn a_patient_shard_keeps_a_silent_leader_for_longer_but_not_one_that_is_gone() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    (0..3).for_each(|id| _ = shard.act(id, |it, _| it.consensus.set_patience(ms(3_000))));
    shard.run(ms(100));
    shard.cut(&[0], &[1, 2]);
    shard.run(ms(2_500));
    shard.cuts.clear();
    shard.commit();
    assert_eq!(shard.oracle.leaders.len(), 1);

    shard.crash(0);
    (1..3).for_each(|id| _ = shard.act(id, |it, now| it.consensus.handle_peer_gone(now, 0, 0)));
    assert!(shard.try_commit(ms(500)).is_some());
}
