//! Servers with several event loops, each of which has a network of its own.

use super::{
    shared::{SHARDS, machine, seat, serve_loop},
    *,
};

/// Machine 0 has two loops, which are networks 0 and 1. Machine 1 has four, one for each shard.
fn uneven() -> Shardlet {
    let loops = |number, count| LoopId::all(count).map(move |id| (machine(number), id));
    Shardlet::of_loops(loops(0, 2).chain(loops(1, 4)))
}

fn ends(first: u16, second: u16) -> [(usize, Node); 2] {
    [(usize::from(first / 2), seat(first, 0)), (usize::from(2 + second), seat(second, 1))]
}

#[test]
fn loops_find_each_other_whoever_dials_first_however_many_each_server_has() {
    for first in [0, 1] {
        let mut all = uneven();
        for pair in (0..SHARDS).flat_map(|one| (0..SHARDS).map(move |other| ends(one, other))) {
            all.reach(pair[first], pair[1 - first]);
            all.reach(pair[1 - first], pair[first]);
        }
        assert!((0..6).all(|network| all.gone(network).is_empty()));
    }
}

#[test]
fn a_loop_needs_a_connection_only_with_the_loops_that_have_its_shards() {
    let mut all = uneven();
    (0..SHARDS).map(|shard| ends(shard, shard)).for_each(|[one, other]| all.reach(other, one));
    let peers = |network: &Network<String>| {
        network.routes.values().filter(|route| route.dialled.is_some()).count()
    };
    all.run_until(|all| all.networks.iter().map(peers).eq([2, 2, 1, 1, 1, 1]));
}

#[test]
fn when_a_server_dies_each_loop_hears_that_the_peers_of_its_shards_are_gone() {
    let mut all = uneven();
    (0..SHARDS).map(|shard| ends(shard, shard)).for_each(|[one, other]| all.reach(one, other));
    all.networks.truncate(2);
    all.run_until(|all| (0..SHARDS).all(|it| all.gone(usize::from(it / 2)).contains(&seat(it, 1))));
}

/// Its last frames may still be on their way, and would undo what the replicas know of its successor.
#[test]
fn an_earlier_process_is_no_longer_heard_however_many_loops_its_successor_has() {
    let first_of = |count| LoopId::all(count).next().unwrap();
    let (ours, theirs) = (seat(0, 0), seat(0, 1));
    for (before, after) in [(2, 2), (1, 2), (4, 1)] {
        let loops = [(machine(0), LoopId::ONLY), (machine(1), first_of(before))];
        let mut all = Shardlet::of_loops(loops.into_iter());
        all.reach((1, theirs), (0, ours));
        let mut earlier = all.networks.remove(1);
        earlier.listeners.clear();
        all.networks.push(serve_loop(&earlier.cluster, machine(1), first_of(after)));
        (0..100).for_each(|_| all.turn(0));
        all.received[0].clear();
        all.reach((1, theirs), (0, ours));

        earlier.send(Instant::now(), theirs, ours, &"late".into());
        earlier.flush(Instant::now());
        (0..100).for_each(|_| all.turn(0));
        let is_heard = all.received[0].contains(&message(theirs, ours, "late"));
        assert!(!is_heard, "with {before} loops and then {after}");
    }
}

/// Two machines of two loops, which are networks 0 and 1, and 2 and 3. These pairs are connected.
fn with_siblings(pairs: &[(usize, usize)]) -> Shardlet {
    let loops = |number| LoopId::all(2).map(move |id| (machine(number), id));
    let mut all = Shardlet::of_loops(loops(0).chain(loops(1)));
    let siblings = Siblings::of_loops(2).chain(Siblings::of_loops(2));
    all.networks.iter_mut().zip(siblings).for_each(|(network, it)| network.set_siblings(it));
    let end = |network: usize| (network, seat(network as u16 % 2 * 2, network as u8 / 2));
    for &(one, other) in pairs {
        all.reach(end(one), end(other));
        all.reach(end(other), end(one));
    }
    all.received.iter_mut().for_each(Vec::clear);
    all
}

/// A replica of network 0, and one of network 3. Network 1 carries what the first says to the second.
const SENDER: Node = Node { shard: 0, seat: 0 };
const RECEIVER: Node = Node { shard: 2, seat: 1 };

impl Shardlet {
    fn post(&mut self, text: &str) {
        self.networks[0].post(long_after_the_greeting(), SENDER, RECEIVER, text.into());
        self.exchange_parcels(0);
    }

    /// Gives the loops that it has woken.
    fn exchange_parcels(&mut self, network: usize) -> Vec<usize> {
        let mut woken = Vec::new();
        self.networks[network].exchange_parcels(long_after_the_greeting(), |it| woken.push(it));
        woken
    }

    /// All that the receiver's loop has heard, once it has caught up with both of its connections.
    fn heard_from_sender(&mut self) -> Vec<String> {
        self.reach((0, seat(1, 0)), (3, RECEIVER));
        self.reach((1, seat(3, 0)), (3, RECEIVER));
        let heard = self.received[3].drain(..).filter_map(|incoming| match incoming {
            Incoming::Peer { from: SENDER, to: RECEIVER, message } => Some(*message),
            _ => None,
        });
        heard.filter(|it| it != "there?").collect()
    }
}

fn long_after_the_greeting() -> Instant {
    Instant::now() + GREETING_TIMEOUT
}

#[test]
fn a_sibling_carries_messages_for_its_shards_in_order() {
    let mut all = with_siblings(&[(0, 3), (1, 3)]);
    ["one", "two"].into_iter().for_each(|text| all.post(text));
    assert!(all.heard_from_sender().is_empty());
    assert!(all.exchange_parcels(1).is_empty());
    all.run_until(|all| all.received[3].contains(&message(SENDER, RECEIVER, "two")));
    assert_eq!(all.heard_from_sender(), ["one", "two"]);
}

#[test]
fn no_message_is_lost_while_the_sibling_is_held_up() {
    let mut all = with_siblings(&[(0, 3), (1, 3)]);
    (0..5_000).for_each(|_| all.post("one of many"));
    all.exchange_parcels(1);
    let sent = message(SENDER, RECEIVER, "one of many");
    all.run_until(|all| all.received[3].iter().filter(|it| **it == sent).count() == 5_000);
}

#[test]
fn a_message_takes_its_own_connection_while_that_is_new_or_the_sibling_has_none() {
    let mut all = with_siblings(&[(0, 3)]);
    all.networks[0].post(Instant::now(), SENDER, RECEIVER, "early".into());
    all.post("returned");
    assert_eq!(all.exchange_parcels(1), [0]);
    all.exchange_parcels(0);
    assert_eq!(all.heard_from_sender(), ["early", "returned"]);
}

#[test]
fn a_parcel_is_not_heard_once_its_sender_has_been_started_again() {
    let mut all = with_siblings(&[(0, 3), (1, 3)]);
    all.post("late");
    let placement = all.networks[0].own.seats[0].clone();
    all.networks[0].remove_seat(Instant::now(), SENDER);
    all.networks[0].own.seats.push(placement);
    all.networks[0].announce();
    assert!(all.heard_from_sender().is_empty());
    all.post("fresh");
    all.exchange_parcels(1);
    all.run_until(|all| all.received[3].contains(&message(SENDER, RECEIVER, "fresh")));
    assert_eq!(all.heard_from_sender(), ["fresh"]);
}

#[test]
fn a_parcel_is_not_heard_for_a_seat_that_its_loop_does_not_hold() {
    let mut all = with_siblings(&[(0, 3), (1, 3)]);
    let stranger = seat(0, 2);
    all.networks[0].post(long_after_the_greeting(), stranger, RECEIVER, "forged".into());
    all.post("true");
    all.exchange_parcels(1);
    all.run_until(|all| all.received[3].contains(&message(SENDER, RECEIVER, "true")));
    assert!(!all.received[3].contains(&message(stranger, RECEIVER, "forged")));
}

#[test]
fn a_parcel_speaks_for_its_shard_only_if_its_sender_has_answered_at_its_address() {
    for (is_confirmed, heard) in [(true, &["echo", "frame"][..]), (false, &["frame"])] {
        let mut all = with_siblings(&[(0, 3), (1, 3)]);
        let sender = all.networks[0].own.process;
        let remotes = all.networks[3].connections.values_mut().filter_map(|it| it.remote.as_mut());
        remotes
            .filter(|it| it.info.process == sender)
            .for_each(|it| it.is_confirmed = is_confirmed);
        ["echo", "frame"].into_iter().for_each(|text| all.post(text));
        all.exchange_parcels(1);
        all.run_until(|all| all.received[3].contains(&message(SENDER, RECEIVER, "frame")));
        assert_eq!(all.heard_from_sender(), heard);
    }
}
