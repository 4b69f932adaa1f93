//! Moving a replica, while the process that it replaces runs on.

use tollgate_consensus::{Config, Mute, Role};

use crate::ms;
use crate::shard::Shard;

#[test]
fn a_seat_moves_without_an_election() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let heir = shard.replace(3);
    shard.until("the heir takes over", |shard| shard.role(heir) == Some(Role::Follower));
    shard.commit();
    assert_eq!(shard.oracle.leaders.len(), 1);
}

#[test]
fn a_replaced_leader_commits_nothing_through_a_peer_that_has_not_heard() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.act(0, |process, now| process.consensus.hold_elections(now + ms(60_000)));
    let heir = shard.replace(0);
    shard.cut(&[0, 1], &[2, 3, 4, heir]);
    shard.until("the heir takes over", |shard| shard.role(heir) != Some(Role::Mute));
    shard.cuts.retain(|pair| ![(0, 2), (2, 0)].contains(pair));
    let index = shard.propose(0).expect("it still believes that it leads");
    shard.run(ms(2000));
    assert!(shard.applied(0) < index);
}

#[test]
fn followers_that_have_heard_take_nothing_more_from_a_replaced_leader() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let heir = shard.replace(0);
    shard.run(ms(10));
    shard.crash(heir);
    let index = shard.propose(0).expect("it still believes that it leads");
    shard.run(ms(100));
    assert!((1..5).all(|id| shard.process(id).consensus.last_index() < index));
    shard.commit();
}

/// Seat 1 and the old seat 4 have not heard of the heir, and with seat 2 would be a majority.
/// The old process learns its fate only if someone still sends to its address.
#[test]
fn a_replaced_replica_helps_nobody_to_a_majority() {
    for (heir_reaches_1, fate) in [(true, None), (false, Some(Mute::Replaced))] {
        let mut shard = Shard::found(1, Config::new(0, 5));
        let heir = shard.replace(4);
        shard.cut(&[1, 4], &[0, 2, 3, heir]);
        shard.until("the heir takes over", |shard| shard.role(heir) != Some(Role::Mute));
        [0, 3, heir].into_iter().for_each(|id| shard.crash(id));
        shard.cuts.retain(|pair| *pair == (heir, 1));
        if heir_reaches_1 {
            shard.machines[1].routes[4] = heir;
        }
        assert_eq!(shard.try_commit(ms(10_000)), None);
        assert_eq!(shard.process(4).consensus.mute(), fate);
    }
}

/// Above, seat 2 has the best log and sends only to the heir, so no guard is needed to stop it.
#[test]
fn nor_does_it_help_one_who_has_heard_and_still_has_its_address() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let heir = shard.replace(4);
    shard.cut(&[1, 4], &[0, 2, 3, heir]);
    shard.until("the heir takes over", |shard| shard.role(heir) != Some(Role::Mute));
    [0, 3, heir].into_iter().for_each(|id| shard.crash(id));
    shard.run(ms(100));
    shard.cuts.clear();
    shard.machines[2].routes[4] = 4;
    assert_eq!(shard.try_commit(ms(10_000)), None);
    assert_eq!(shard.process(4).consensus.mute(), Some(Mute::Replaced));
}

#[test]
fn the_old_folder_cannot_pass_for_its_heir() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.crash(2);
    shard.replace(2);
    shard.inform(2);
    for _ in 0..2 {
        shard.start(2);
        shard.run(ms(1000));
        assert_eq!(shard.process(2).consensus.mute(), Some(Mute::Replaced));
        shard.crash(2);
    }
}

#[test]
fn a_vote_from_a_process_that_has_since_been_replaced_elects_nobody() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    [0, 3].into_iter().for_each(|id| shard.crash(id));
    shard.machines[2].slowness = ms(100);
    shard.until("seat 4 is asked for its vote", |shard| shard.process(4).consensus.term() == 2);
    shard.run(ms(10));
    assert_eq!(shard.role(1), Some(Role::Candidate), "it waits only for the vote of seat 2");

    let heir = shard.replace(4);
    shard.crash(heir);
    shard.inform(1);
    shard.run(ms(2000));
    assert_eq!(shard.oracle.leaders.len(), 1);
}

#[test]
fn a_late_answer_from_a_dead_process_does_not_win_its_seat_back() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let answer = |shard: &Shard| shard.bound_for(0).find(|it| it.0 == 3).map(|it| it.1.clone());
    shard.until("seat 3 answers", |shard| answer(shard).is_some());
    let late = answer(&shard).unwrap();
    shard.crash(3);
    shard.start(3);
    shard.run(ms(500));

    [1, 2].into_iter().for_each(|id| shard.crash(id));
    shard.run(ms(500));
    shard.act(0, |process, now| process.consensus.handle_message(now, 3, late));
    // One round trip, where meeting the living process again would take another.
    assert!(shard.try_commit(ms(4)).is_some());
}
