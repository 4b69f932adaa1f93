//! Servers that run many replicas: four shards of three, with seat `n` of each on machine `n`.

use tollgate_wire::frame::ServerFrame;

use super::*;

pub const SHARDS: u16 = 4;

pub fn seat(shard: u16, seat: u8) -> Node {
    Node { shard, seat }
}

impl Shardlet {
    /// Runs these servers, in this order.
    fn of(servers: impl IntoIterator<Item = ServerId>) -> Self {
        Self::of_loops(servers.into_iter().map(|id| (id, LoopId::ONLY)))
    }

    pub fn of_loops(loops: impl Iterator<Item = (ServerId, LoopId)>) -> Self {
        let mut file = cluster();
        file.machines[2].host = "127.0.0.1".into();
        file.shards = vec![file.shards[0].clone(); SHARDS.into()];
        let mut networks: Vec<_> =
            loops.map(|(id, event_loop)| serve_loop(&file, id, event_loop)).collect();
        for (node, listener) in networks.iter().flat_map(|network| &network.listeners) {
            let placement = &mut file.shards[usize::from(node.shard)].seats[usize::from(node.seat)];
            placement.port = listener.local_addr().unwrap().port();
        }
        networks.iter_mut().for_each(|each| each.reconfigure(Instant::now(), file.clone().into()));
        Self { received: networks.iter().map(|_| Vec::new()).collect(), networks }
    }

    fn shared() -> Self {
        Self::of((0..3).map(machine))
    }

    /// Sends again and again, as a replica does, until it is heard.
    pub fn reach(&mut self, (sender, from): (usize, Node), (receiver, to): (usize, Node)) {
        self.run_until(|all| {
            all.networks[sender].send(Instant::now(), from, to, &"there?".into());
            all.received[receiver].contains(&message(from, to, "there?"))
        });
    }

    pub fn gone(&self, server: usize) -> BTreeSet<Node> {
        let gone = self.received[server].iter().filter_map(|incoming| match incoming {
            Incoming::PeerGone(node, _) => Some(*node),
            _ => None,
        });
        gone.collect()
    }
}

pub fn machine(number: u8) -> ServerId {
    ServerId::Machine(format!("m{number}"))
}

fn serve(file: &Cluster, id: ServerId) -> Network<String> {
    serve_loop(file, id, LoopId::ONLY)
}

pub fn serve_loop(file: &Cluster, id: ServerId, event_loop: LoopId) -> Network<String> {
    let mut nodes = id.nodes(file);
    nodes.retain(|node| event_loop.serves(node.shard, file.shard_count()));
    let machine = &file.placement(nodes[0]).unwrap().machine;
    let mut network = Network::new(file.clone().into(), id, event_loop, machine, None).unwrap();
    nodes.into_iter().for_each(|node| network.add_seat(file, node).unwrap());
    network
}

#[test]
fn all_the_replicas_of_two_servers_share_one_dial_and_one_dial_back() {
    let mut all = Shardlet::shared();
    let pairs = || (0..SHARDS).flat_map(|a| (0..SHARDS).map(move |b| (seat(a, 1), seat(b, 0))));
    pairs().for_each(|(from, to)| all.networks[1].send(Instant::now(), from, to, &"hi".into()));
    all.run_until(|all| all.received[0].len() == pairs().count());
    assert_eq!(all.received[0], Vec::from_iter(pairs().map(|(from, to)| message(from, to, "hi"))));
    assert_eq!(all.networks[0].last_id, 2);
}

#[test]
fn servers_of_both_layouts_find_each_other_whoever_dials_first() {
    for shared_dials_first in [true, false] {
        let alone = (0..SHARDS).map(|shard| ServerId::Replica(seat(shard, 1)));
        let mut all = Shardlet::of([machine(0)].into_iter().chain(alone));
        for shard in 0..SHARDS {
            let mut ends = [(0, seat(shard, 0)), (1 + usize::from(shard), seat(shard, 1))];
            ends.rotate_left(usize::from(!shared_dials_first));
            all.reach(ends[0], ends[1]);
            all.reach(ends[1], ends[0]);
        }
        assert_eq!(all.gone(0), BTreeSet::new());
    }
}

#[test]
fn when_a_server_dies_each_of_its_replicas_is_called_gone() {
    let mut all = Shardlet::shared();
    all.reach((0, seat(0, 0)), (2, seat(0, 2)));
    all.networks.pop();
    all.run_until(|all| all.gone(0) == (0..SHARDS).map(|shard| seat(shard, 2)).collect());
}

/// Otherwise all its shards but one would wait for an election timeout.
#[test]
fn so_it_is_if_our_dials_had_failed_before_that_server_called_us() {
    let (mut all, seats) = (Shardlet::shared(), (0..SHARDS).map(|shard| seat(shard, 2)));
    all.reach((0, seat(0, 0)), (2, seat(0, 2)));
    seats.clone().for_each(|node| all.networks[2].remove_seat(Instant::now(), node));
    all.run_until(|all| {
        all.networks[0].send(Instant::now(), seat(0, 0), seat(0, 2), &"there?".into());
        all.networks[0].last_id >= 10 && all.networks[0].connections.is_empty()
    });
    let file = all.networks[2].cluster.clone();
    seats.clone().for_each(|node| all.networks[2].add_seat(&file, node).unwrap());
    all.reach((2, seat(0, 2)), (0, seat(0, 0)));

    all.received[0].clear();
    all.networks.pop();
    all.run_until(|all| all.gone(0) == seats.clone().collect());
}

#[test]
fn when_one_replica_stops_only_that_one_is_called_gone_and_it_is_heard_again_later() {
    let (mut all, stopped) = (Shardlet::shared(), seat(2, 1));
    all.reach((1, stopped), (0, seat(2, 0)));
    all.networks[1].remove_seat(Instant::now(), stopped);
    all.run_until(|all| !all.gone(0).is_empty());
    all.reach((1, seat(3, 1)), (0, seat(3, 0)));

    let file = all.networks[1].cluster.clone();
    all.networks[1].add_seat(&file, stopped).unwrap();
    all.reach((1, stopped), (0, seat(1, 0)));
    assert_eq!(all.gone(0), [stopped].into());
}

/// A refusal at one port must not end the leases of the server's other replicas, or keep them unreachable.
#[test]
fn a_refusal_at_one_port_says_nothing_of_the_others() {
    let (mut all, stopped) = (Shardlet::shared(), seat(0, 1));
    all.networks[1].remove_seat(Instant::now(), stopped);
    all.run_until(|all| {
        all.networks[0].send(Instant::now(), seat(0, 0), stopped, &"there?".into());
        all.networks[0].connections.values().any(|it| matches!(it.party, Party::Peer(_)))
    });
    all.reach((0, seat(1, 0)), (1, seat(1, 1)));
    assert_eq!(all.gone(0), [stopped].into());
}

#[test]
fn a_seat_that_has_moved_is_no_longer_heard_and_its_neighbours_are() {
    let (mut all, moved) = (Shardlet::shared(), seat(0, 1));
    all.reach((1, moved), (0, seat(0, 0)));
    let mut later = Cluster::clone(&all.networks[0].cluster);
    later.move_seat(moved, "m2", 1, &[0; 32]);
    all.networks[0].reconfigure(Instant::now(), later.into());
    all.networks[1].send(Instant::now(), moved, seat(0, 0), &"stale".into());
    all.reach((1, seat(1, 1)), (0, seat(1, 0)));
    assert!(!all.received[0].contains(&message(moved, seat(0, 0), "stale")));
    assert_eq!(all.networks[0].last_id, 2, "the connection was kept");
}

/// The host credits a refusal to the machine that has the seat now.
#[test]
fn a_refusal_is_passed_on_only_if_its_server_still_has_the_seat_that_was_dialled() {
    for has_moved in [false, true] {
        let (mut all, dialled) = (Shardlet::shared(), seat(0, 2));
        let mut later = Cluster::clone(&all.networks[0].cluster);
        let mut forged = later.clone();
        (0..SHARDS).for_each(|shard| forged.move_seat(seat(shard, 0), "m2", 1 + shard, &[0; 32]));
        all.networks[2].reconfigure(Instant::now(), forged.into());
        later.move_seat(dialled, "m1", 1, &[0; 32]);

        // The clock stands still, so the dial cannot time out.
        let now = Instant::now();
        all.networks[0].send(now, seat(0, 0), dialled, &"there?".into());
        if has_moved {
            all.networks[0].reconfigure(now, later.into());
        }
        let deadline = now + PATIENCE;
        while all.networks[0].routes.values().any(|route| route.dialled.is_some()) {
            assert!(Instant::now() < deadline, "it never happened");
            for (network, received) in all.networks.iter_mut().zip(&mut all.received) {
                network.wait(Instant::now() + Duration::from_micros(100)).unwrap();
                received.extend(network.receive(now, 0));
                network.flush(now);
            }
        }
        let is_passed_on = all.received[0].iter().any(|it| matches!(it, Incoming::Cluster(..)));
        assert_eq!(is_passed_on, !has_moved);
    }
}

#[test]
fn a_clone_of_a_shared_server_is_never_heard() {
    let mut all = Shardlet::shared();
    let mut clone =
        serve(&Cluster { shards: vec![cluster().shards[0].clone(); 4], ..cluster() }, machine(1));
    clone.reconfigure(Instant::now(), all.networks[1].cluster.clone());
    all.networks.push(clone);
    all.received.push(Vec::new());
    all.run_until(|all| {
        all.networks[3].send(Instant::now(), seat(1, 1), seat(2, 0), &"from the clone".into());
        all.networks[3].connections.values().any(|it| matches!(it.party, Party::Unwelcoming(_)))
            || all.networks[3].routes.values().any(|it| it.dial_after.is_some())
    });
    all.reach((1, seat(1, 1)), (0, seat(1, 0)));
    assert!(!all.heard_by_0().contains(&"from the clone"));
}

#[test]
fn a_replica_that_floods_a_connection_neither_drops_nor_holds_up_the_others() {
    let mut all = Shardlet::shared();
    all.reach((0, seat(0, 0)), (1, seat(0, 1)));
    let (network, flood) = (&mut all.networks[0], "x".repeat(64 << 10));
    for _ in 0..2 * PEER_BYTES_MAX / flood.len() {
        network.send(Instant::now(), seat(0, 0), seat(0, 1), &flood);
    }
    network.send(Instant::now(), seat(1, 0), seat(1, 1), &"heartbeat".into());
    let heartbeat = message(seat(1, 0), seat(1, 1), "heartbeat");
    all.run_until(|all| all.received[1].contains(&heartbeat));
    let before = all.received[1].iter().take_while(|it| **it != heartbeat);
    let floods = before.filter(|it| **it == message(seat(0, 0), seat(0, 1), &flood)).count();
    assert!(floods * flood.len() <= 2 * PEER_WRITE_BYTES, "it waited behind {floods}");
}

#[test]
fn a_client_reaches_every_replica_on_one_connection_and_hears_when_one_stops() {
    let mut all = Shardlet::shared();
    let frames = [
        ClientFrame::Open(1, seat(1, 0)),
        ClientFrame::Open(2, seat(2, 0)),
        ClientFrame::Open(3, seat(2, 1)),
        ClientFrame::Call(3, ping()),
        ClientFrame::Call(1, ping()),
        ClientFrame::Close(1),
        ClientFrame::Call(1, ping()),
        ClientFrame::Call(2, ping()),
    ];
    let mut socket =
        all.connect(&[framed(&hello()), frames.iter().flat_map(framed).collect()].concat());
    all.run_until(|all| all.received[0].len() == 3);
    let [first, second] = [1, 2].map(|stream| streams::session(1, stream));
    let expected = [
        Incoming::Calls(seat(1, 0), first, vec![ping()]),
        Incoming::ClientGone(seat(1, 0), first),
        Incoming::Calls(seat(2, 0), second, vec![ping()]),
    ];
    assert_eq!(all.received[0], expected);

    all.networks[0].remove_seat(Instant::now(), seat(2, 0));
    all.turn(0);
    // A number that was used before would bring back a session, and its token with it.
    socket.write_all(&framed(&<ClientFrame>::Open(2, seat(3, 0)))).unwrap();
    let words = all.last_words(socket);
    let rest = &mut &words[..];
    let welcome: Welcome = frame::decode(rest, usize::MAX).unwrap().unwrap();
    assert!(welcome.unwrap().shared.is_some());
    let closed = std::iter::from_fn(|| frame::decode::<ServerFrame>(rest, usize::MAX).unwrap());
    assert_eq!(Vec::from_iter(closed), [3, 2].map(ServerFrame::Closed));
}

#[test]
fn only_processes_that_share_a_shard_probe_their_idle_connection_often() {
    let nodes = [seat(0, 0), seat(0, 1), seat(1, 1)];
    let mut all = Shardlet::of(nodes.map(ServerId::Replica));
    for other in [1, 2] {
        all.reach((0, nodes[0]), (other, nodes[other]));
        all.reach((other, nodes[other]), (0, nodes[0]));
    }
    let is_probed_often = |network: &Network<String>, node| {
        let party = Party::Peer(PeerId::Replica(node));
        let connection = network.connections.values().find(|it| it.party == party).unwrap();
        let idle = socket2::SockRef::from(connection.socket.tcp()).tcp_keepalive_time().unwrap();
        idle < Duration::from_secs(10)
    };
    for (other, shares_shard) in [(1, true), (2, false)] {
        assert_eq!(is_probed_often(&all.networks[0], nodes[other]), shares_shard);
        assert_eq!(is_probed_often(&all.networks[other], nodes[0]), shares_shard);
    }
}

#[test]
fn all_the_processes_of_a_large_cluster_can_greet_one_at_once() {
    let mut file = cluster();
    file.shards = vec![file.shards[0].clone(); 107];
    let network = serve(&file, ServerId::Replica(seat(0, 0)));
    let mut all = Shardlet { networks: vec![network], received: vec![Vec::new()] };
    let peers: Vec<_> = file.nodes().skip(1).map(|_| all.connect(&[])).collect();
    let network = &mut all.networks[0];
    while network.last_id < peers.len() as u64 {
        network.wait(Instant::now()).unwrap();
        network.receive(Instant::now(), 0).for_each(drop);
    }
    assert_eq!(network.unauthenticated_callers.len(), 320);
}
