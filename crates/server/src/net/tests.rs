//! Networks on real sockets, with texts for messages and no replica behind them.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
};

use tempfile::TempDir;
use tollgate_ledger::Versions;
use tollgate_replica::TokenId;
use tollgate_wire::{
    Machine, Placement, Refusal, Reply, Request, Response, Shard,
    frame::{self, ClientFrame, Hello, Welcome},
    spare::{Patch, Purpose},
    tls::{Secrets, SecretsDir},
};

use super::{limits::*, *};

mod busy;
mod dial_limit;
mod echoes;
mod loops;
mod lossy;
mod overload;
mod shared;
mod silence;
mod trunks;
mod unauthenticated;

const PATIENCE: Duration = Duration::from_secs(30);

impl Message for String {
    fn speaks_for_shard(&self) -> bool {
        self == "echo"
    }
}

fn node(seat: u8) -> Node {
    Node { shard: 0, seat }
}

/// Three seats on three machines, and all that each has received.
struct Shardlet {
    networks: Vec<Network<String>>,
    received: Vec<Vec<Incoming<String>>>,
}

impl Shardlet {
    fn open() -> Self {
        Self::start(|_| None)
    }

    /// Seat `n` holds the certificate of machine `certificates[n]`.
    fn secure(certificates: [u8; 3]) -> Self {
        let dir = TempDir::new().unwrap();
        Secrets::generate(&cluster()).unwrap().write(dir.path()).unwrap();
        let secrets = SecretsDir::new(dir.path());
        Self::start(|seat| secrets.replica(&format!("m{}", certificates[usize::from(seat)])).ok())
    }

    fn start(tls: impl Fn(u8) -> Option<ReplicaTls>) -> Self {
        let mut networks: Vec<_> =
            (0..3).map(|seat| bind(cluster(), seat, tls(seat)).unwrap()).collect();
        let mut cluster = cluster();
        for (placement, network) in cluster.shards[0].seats.iter_mut().zip(&networks) {
            placement.port =
                network.listeners.values().next().unwrap().local_addr().unwrap().port();
        }
        networks
            .iter_mut()
            .for_each(|each| each.reconfigure(Instant::now(), cluster.clone().into()));
        Self { networks, received: vec![vec![], vec![], vec![]] }
    }

    fn send(&mut self, from: usize, to: u8, text: &str) {
        let network = &mut self.networks[from];
        network.send(Instant::now(), network.own.seats[0].0, node(to), &text.to_owned());
    }

    fn turn(&mut self, seat: usize) {
        let network = &mut self.networks[seat];
        network.wait(Instant::now() + Duration::from_micros(100)).unwrap();
        self.received[seat].extend(network.receive(Instant::now(), 0).flat_map(in_blocks_of_one));
        network.flush(Instant::now());
    }

    fn run_until(&mut self, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !done(self) {
            assert!(Instant::now() < deadline, "it never happened");
            (0..self.networks.len()).for_each(|seat| self.turn(seat));
        }
    }

    fn run_until_heard(&mut self, seat: usize, from: u8, text: &str) {
        let expected = message(node(from), node(seat as u8), text);
        self.run_until(|all| all.received[seat].contains(&expected));
    }

    /// Connections are found by their routes, since another test may dial a port that was once its own.
    fn assert_that_both_write_where_seat_0_dialled(&self) {
        let [first, second, ..] = &self.networks[..] else { unreachable!() };
        assert!(!first.connections[&first.routes[&peer(1)].dialled.unwrap()].output.is_empty());
        assert!(!second.connections[&second.routes[&peer(0)].accepted.unwrap()].output.is_empty());
    }

    /// Connects to seat 0 without TLS.
    fn connect(&self, bytes: &[u8]) -> TcpStream {
        let mut socket =
            TcpStream::connect(self.networks[0].listeners[&node(0)].local_addr().unwrap()).unwrap();
        socket.write_all(bytes).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }

    /// Everything that seat 0 says before it hangs up.
    fn last_words(&mut self, mut socket: TcpStream) -> Vec<u8> {
        let mut words = Vec::new();
        self.run_until(|_| {
            !socket.read_to_end(&mut words).is_err_and(|e| e.kind() == ErrorKind::WouldBlock)
        });
        words
    }

    /// A client of seat 0, and its session.
    fn client(&mut self) -> (TcpStream, Id) {
        let socket = self.connect(&[framed(&hello()), open(), called(ping())].concat());
        self.received[0].clear();
        let call = |incoming: &Incoming<_>| match incoming {
            Incoming::Calls(_, session, _) => Some(streams::split(*session).0),
            _ => None,
        };
        self.run_until(|all| all.received[0].iter().any(|each| call(each).is_some()));
        (socket, self.received[0].iter().find_map(call).unwrap())
    }

    /// A client that has shown these valid tokens, and has been answered.
    fn client_with(&mut self, tokens: &[u8]) -> (TcpStream, Id) {
        let (socket, id) = self.client();
        for &token in tokens {
            self.networks[0].note_token(session(id), TokenId::of(&[token; 32]));
        }
        self.respond(id, Ok(Reply::Done), Duration::ZERO);
        (socket, id)
    }

    fn respond(&mut self, id: Id, result: Result<Reply, Refusal>, patience: Duration) {
        self.networks[0].respond(
            Instant::now(),
            session(id),
            [&Response { request: 1, result }],
            patience,
        );
    }
}

/// How calls fall into blocks depends on when they are read.
fn in_blocks_of_one(incoming: Incoming<String>) -> Vec<Incoming<String>> {
    let Incoming::Calls(to, session, calls) = incoming else { return vec![incoming] };
    calls.into_iter().map(|call| Incoming::Calls(to, session, vec![call])).collect()
}

/// A server that runs one seat of the shard.
fn bind(cluster: Cluster, seat: u8, tls: Option<ReplicaTls>) -> anyhow::Result<Network<String>> {
    let (cluster, node) = (Arc::new(cluster), node(seat));
    let machine = &cluster.placement(node).unwrap().machine;
    let mut network =
        Network::new(cluster.clone(), ServerId::Replica(node), LoopId::ONLY, machine, tls)?;
    network.add_seat(&cluster, node).map(|()| network)
}

fn message(from: Node, to: Node, text: &str) -> Incoming<String> {
    Incoming::Peer { from, to, message: Box::new(text.to_owned()) }
}

fn peer(seat: u8) -> PeerId {
    PeerId::Replica(node(seat))
}

/// Opens a client's one stream, to seat 0.
fn open() -> Vec<u8> {
    framed(&<ClientFrame>::Open(0, node(0)))
}

fn called(call: Call) -> Vec<u8> {
    framed(&ClientFrame::Call(0, call))
}

fn session(id: Id) -> Session {
    streams::session(id, 0)
}

pub(crate) fn cluster() -> Cluster {
    let machine = |n: usize| Machine {
        name: format!("m{n}"),
        host: ["127.0.0.1", "127.0.0.1", "localhost"][n].into(),
        zone: "a".into(),
        gateway_port: u16::MAX,
    };
    let seat = |n| Placement::first(format!("m{n}"), 0);
    let mut machines: Vec<_> = (0..3).map(machine).collect();
    machines[1].gateway_port = 1;
    Cluster {
        id: "ours".into(),
        revision: 1,
        dev: false,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Default::default(),
        machines,
        shards: vec![Shard::new((0..3).map(seat).collect())],
    }
}

fn hello() -> Hello {
    Hello {
        versions: Versions::OURS,
        cluster: Some("ours".into()),
        to: Some(node(0)),
        from: None,
        epoch: 0,
        purpose: None,
    }
}

fn posing_as(node: Node) -> Option<Box<ServerInfo>> {
    let mut info = ServerInfo::of_replica(&cluster(), Node { seat: 0, ..node }, 1)?;
    (info.id, info.seats[0].0) = (ServerId::Replica(node), node);
    Some(info.into())
}

fn ping() -> Call {
    Call::Request(1, Request::Ping)
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    bytes
}

fn megabyte() -> Result<Reply, Refusal> {
    Err(Refusal::Invalid("x".repeat(1 << 20)))
}

#[test]
fn one_connection_carries_both_directions_in_order() {
    for mut all in [Shardlet::open(), Shardlet::secure([0, 1, 2])] {
        let texts = ["first".to_owned(), "long".repeat(1 << 20), "last".to_owned()];
        texts.iter().for_each(|text| all.send(1, 0, text));
        all.run_until_heard(0, 1, "last");
        assert!(all.received[0] == texts.map(|text| message(node(1), node(0), &text)));
        all.send(0, 1, "answer");
        all.run_until_heard(1, 0, "answer");
        // The other is the one by which seat 0 dialled back.
        let with_servers = all.networks[0].connections.values().filter(|it| it.party.is_server());
        assert_eq!(with_servers.count(), 2);
        all.run_until(|all| all.networks[0].connections.values().all(|it| it.deadline.is_none()));
        all.send(0, 1, "again");
        all.send(1, 0, "again");
        all.assert_that_both_write_where_seat_0_dialled();
    }
}

#[test]
fn simultaneous_dials_lose_nothing_and_settle_on_one_connection() {
    let mut all = Shardlet::secure([0, 1, 2]);
    all.send(0, 1, "from 0");
    all.send(1, 0, "from 1");
    all.run_until_heard(0, 1, "from 1");
    all.run_until_heard(1, 0, "from 0");
    let dialled = all.networks[0].routes[&peer(1)].dialled.unwrap();
    all.run_until(|all| all.networks[0].connections[&dialled].party == Party::Peer(peer(1)));
    all.send(0, 1, "again");
    all.send(1, 0, "again");
    all.assert_that_both_write_where_seat_0_dialled();
}

#[test]
fn a_dead_peer_is_reported_and_reached_again_by_name_when_it_returns() {
    let mut all = Shardlet::open();
    let reach = |all: &mut Shardlet| {
        all.send(0, 2, "there?");
        !std::mem::take(&mut all.received[2]).is_empty()
    };
    all.run_until(reach);
    let cluster = all.networks.pop().unwrap().cluster;
    all.run_until(|all| all.received[0].contains(&Incoming::PeerLost(node(2))));
    all.run_until(|all| all.received[0].contains(&Incoming::PeerGone(node(2), 0)));
    all.networks.push(bind(Cluster::clone(&cluster), 2, None).unwrap());
    all.run_until(reach);
}

#[test]
fn a_peer_whose_connection_is_reset_is_dialled_again_and_not_called_gone() {
    let mut all = Shardlet::open();
    all.send(0, 1, "hello");
    all.run_until_heard(1, 0, "hello");
    all.run_until(|all| all.networks[0].connections.values().all(|it| it.deadline.is_none()));
    [1, 2].into_iter().for_each(|id| all.networks[1].close(Instant::now(), id, Hangup::Slow));
    all.run_until(|all| {
        all.networks[1].connections.values().any(|it| it.party == Party::Peer(peer(0)))
    });
    assert_eq!(all.received[0], [Incoming::PeerLost(node(1))]);
}

#[test]
fn messages_for_a_stuck_peer_are_dropped() {
    let mut all = Shardlet::open();
    all.send(0, 1, "hello");
    all.run_until_heard(1, 0, "hello");
    for _ in 0..64 {
        all.send(0, 1, &"x".repeat(1 << 20));
        all.turn(0);
        assert!(all.networks[0].agenda.peer_bytes < PEER_BYTES_MAX + (2 << 20));
    }
}

#[test]
fn a_certificate_speaks_only_for_the_seats_of_its_machine() {
    let mut all = Shardlet::secure([0, 2, 2]);
    all.send(1, 0, "I am seat 1");
    all.run_until(|all| all.networks[1].connections.is_empty());
    all.send(0, 1, "for seat 1 alone");
    all.run_until(|all| all.networks[0].connections.is_empty());
    assert!(!all.received.iter().flatten().any(|each| matches!(each, Incoming::Peer { .. })));
}

#[test]
fn a_replaced_replica_is_turned_away_and_shown_why() {
    let mut all = Shardlet::open();
    let mut later = Cluster::clone(&all.networks[0].cluster);
    later.move_seat(node(1), "m1", 2, &[0; 32]);
    all.networks[0].reconfigure(Instant::now(), later.clone().into());
    all.send(1, 0, "I am back");
    all.run_until(|all| {
        all.received[1].contains(&Incoming::Cluster(node(0), later.clone().into()))
    });
    assert_eq!(all.received[0], []);
}

#[test]
fn servers_on_either_side_of_a_doubling_do_not_hear_each_other_and_the_one_behind_is_shown_why() {
    let mut all = Shardlet::open();
    let doubled = all.networks[0].cluster.doubled(&[2, 3, 4]).unwrap();
    all.networks[0].reconfigure(Instant::now(), doubled.clone().into());
    all.send(0, 2, "from a half");
    all.run_until(|all| all.networks[0].connections.is_empty() || !all.received[2].is_empty());
    all.send(1, 0, "from the whole");
    let is_answered =
        |it: &Incoming<_>| matches!(it, Incoming::Cluster(..) | Incoming::Peer { .. });
    all.run_until(|all| all.received.iter().flatten().any(is_answered));
    assert!(!all.received.iter().flatten().any(|each| matches!(each, Incoming::Peer { .. })));
    assert!(all.received[1].contains(&Incoming::Cluster(node(0), doubled.into())));
}

#[test]
fn a_newcomer_is_not_heard_until_the_replica_has_believed_it() {
    for (certificate, is_passed_on) in [(2, true), (1, false)] {
        let mut all = Shardlet::secure([0, certificate, 2]);
        let mut later = Cluster::clone(&all.networks[1].cluster);
        later.move_seat(node(1), "m2", later.shards[0].seats[1].port, &[0; 32]);
        let tls = all.networks.remove(1).tls;
        all.networks.insert(1, bind(later.clone(), 1, tls).unwrap());
        all.send(1, 0, "I am new");
        all.run_until(|all| all.networks[1].connections.is_empty());
        let newcomer = Incoming::Newcomer(later.introduction(node(1)).unwrap().into());
        assert_eq!(all.received[0], Vec::from_iter(is_passed_on.then_some(newcomer)));
    }
}

impl Shardlet {
    /// Starts a fourth process, with the cluster file of seat 1 and a port that nobody knows.
    fn clone_seat_1(&mut self) {
        let mut clone = bind(cluster(), 1, None).unwrap();
        clone.reconfigure(Instant::now(), self.networks[1].cluster.clone());
        self.networks.push(clone);
        self.received.push(Vec::new());
    }

    fn is_turned_away(&mut self, from: usize) -> bool {
        self.send(from, 0, "from the clone");
        let pause = self.networks[from].routes[&peer(0)].dial_after;
        pause.is_some_and(|until| until > Instant::now() + Duration::from_millis(500))
    }

    fn heard_by_0(&self) -> Vec<&str> {
        let heard = self.received[0].iter().filter_map(|incoming| match incoming {
            Incoming::Peer { message, .. } => Some(message.as_str()),
            _ => None,
        });
        heard.collect()
    }
}

#[test]
fn a_clone_is_never_heard_whether_it_calls_before_or_after_the_replica() {
    for is_first in [true, false] {
        let mut all = Shardlet::open();
        all.clone_seat_1();
        if is_first {
            all.run_until(|all| all.is_turned_away(3));
        }
        all.send(1, 0, "genuine");
        all.run_until_heard(0, 1, "genuine");
        all.run_until(|all| all.is_turned_away(3));
        all.send(0, 1, "answer");
        all.run_until_heard(1, 0, "answer");
        assert_eq!(all.heard_by_0(), ["genuine"]);
    }
}

#[test]
fn nor_is_it_heard_while_the_replica_is_down() {
    let mut all = Shardlet::open();
    all.clone_seat_1();
    all.networks.remove(1);
    all.run_until(|all| all.is_turned_away(2));
    assert_eq!(all.heard_by_0(), [""; 0]);
}

#[test]
fn a_restarted_peer_is_heard_though_its_old_connections_were_never_closed() {
    let mut all = Shardlet::open();
    all.send(1, 0, "before");
    all.run_until_heard(0, 1, "before");
    let old = all.networks.remove(1);
    let (cluster, _still_open) = (old.cluster, old.connections);
    drop(old.listeners);
    all.networks.insert(1, bind(Cluster::clone(&cluster), 1, None).unwrap());
    all.send(1, 0, "after");
    all.run_until_heard(0, 1, "after");
    all.send(0, 1, "answer");
    all.run_until_heard(1, 0, "answer");
}

#[test]
fn a_wrong_hello_is_told_what_is_wrong() {
    let mut all = Shardlet::open();
    for (bytes, expected) in [
        (framed(&Hello { versions: Versions { oldest: 99, newest: 99 }, ..hello() }), "not 99"),
        (framed(&(99u32, "a hello of the future")), "not 99"),
        // As d3b4137 begins its own.
        (framed(&(16u32, Some("ours"))), "not 16;"),
        (framed(&Hello { cluster: Some("theirs".into()), ..hello() }), "cluster ours, not"),
        (framed(&Hello { to: Some(node(1)), ..hello() }), "replica 0.0, not 0.1"),
        (framed(&Hello { from: posing_as(node(7)), ..hello() }), "no peer 0.7"),
        (framed(&Hello { from: posing_as(node(0)), ..hello() }), "no peer that is replica 0.0"),
    ] {
        let words = all.last_words(all.connect(&[bytes, open(), called(ping())].concat()));
        let welcome: Welcome = frame::decode(&mut &words[..], usize::MAX).unwrap().unwrap();
        assert!(welcome.as_ref().is_err_and(|why| why.contains(expected)), "{welcome:?}");
    }
    assert_eq!(all.received[0], []);
}

#[test]
fn garbage_ends_the_connection() {
    let mut all = Shardlet::open();
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0; 4], &[2, 0, 0, 0, 255, 255]] {
        all.last_words(all.connect(garbage));
        all.last_words(all.connect(&[&framed(&hello()), &open(), garbage].concat()));
    }
    assert!(all.received[0].iter().all(|each| matches!(each, Incoming::ClientGone(..))));
    assert_eq!((all.networks[0].clients, all.networks[0].agenda.client_bytes), (0, 0));
}

#[test]
fn a_silent_unauthenticated_caller_is_dropped_in_time() {
    let mut all = Shardlet::open();
    let socket = all.connect(&[]);
    all.run_until(|all| all.networks[0].unauthenticated_callers.len() == 1);
    all.networks[0].flush(Instant::now() + GREETING_TIMEOUT);
    assert_eq!(all.last_words(socket), [0u8; 0]);
}

#[test]
fn our_own_stall_is_not_held_against_a_caller() {
    let mut all = Shardlet::open();
    let mut socket = all.connect(&[]);
    all.run_until(|all| all.networks[0].unauthenticated_callers.len() == 1);
    socket.write_all(&[framed(&hello()), open(), called(ping())].concat()).unwrap();
    // The hello arrives during a turn that lasts as long as the timeout.
    let network = &mut all.networks[0];
    network.busy_since = Instant::now() - GREETING_TIMEOUT;
    network.flush(Instant::now() + GREETING_TIMEOUT);
    assert_eq!(network.unauthenticated_callers.len(), 1);
    all.run_until(|all| all.received[0].iter().any(|each| matches!(each, Incoming::Calls(..))));
}

#[test]
fn a_peer_gets_in_past_any_number_of_unauthenticated_callers() {
    let mut all = Shardlet::open();
    let _sockets: Vec<_> =
        (0..UNAUTHENTICATED_CALLERS_MAX + 20).map(|_| all.connect(&[])).collect();
    all.send(1, 0, "let me in");
    all.run_until_heard(0, 1, "let me in");
    assert!(all.networks[0].connections.len() <= UNAUTHENTICATED_CALLERS_MAX + 1);
}

#[test]
fn clients_without_a_token_cannot_keep_others_out() {
    let mut all = Shardlet::open();
    all.networks[0].clients_max = 2;
    let ((_known, known), (unknown, _)) = (all.client(), all.client());
    all.respond(known, Ok(Reply::Done), Duration::ZERO);
    let (_newcomer, newcomer) = all.client();
    all.last_words(unknown);
    all.respond(newcomer, Ok(Reply::Done), Duration::ZERO);
    let words = all.last_words(all.connect(&framed(&hello())));
    assert!(String::from_utf8_lossy(&words).contains("2 clients already"));
}

#[test]
fn a_flood_takes_its_turn() {
    let mut all = Shardlet::open();
    let (mut flooder, _) = all.client();
    flooder.write_all(&called(ping()).repeat(4 * CLIENT_WORK_PER_TURN)).unwrap();
    let mut calls = 0;
    all.received[0].clear();
    all.run_until(|all| {
        assert!(all.received[0].len() <= CLIENT_WORK_PER_TURN);
        calls += all.received[0].drain(..).count();
        calls == 4 * CLIENT_WORK_PER_TURN
    });
}

#[test]
fn a_token_gets_no_more_turns_by_opening_many_connections() {
    let mut all = Shardlet::open();
    let mut flooders: Vec<_> = (0..40).map(|_| all.client_with(&[1])).collect();
    // A gateway, which has carried the flooder's token too.
    let (mut gateway, id) = all.client_with(&[1, 2]);
    for (flooder, _) in &mut flooders {
        flooder.write_all(&called(ping()).repeat(8 * CLIENT_WORK_PER_TURN)).unwrap();
    }
    all.run_until(|all| all.networks[0].agenda.clients_to_read.len() == flooders.len());
    gateway.write_all(&called(ping())).unwrap();
    while !all.networks[0].connections[&id].filed.to_read {
        all.networks[0].wait(Instant::now()).unwrap();
    }
    all.received[0].clear();
    all.turn(0);
    assert!(all.received[0].contains(&Incoming::Calls(node(0), session(id), vec![ping()])));
}

#[test]
fn a_token_that_has_taken_every_place_gives_way_to_newcomers() {
    let mut all = Shardlet::open();
    all.networks[0].clients_max = 2 * NEWCOMERS_ONE_IN;
    let (_modest, modest) = all.client_with(&[2]);
    let _greedy: Vec<_> = (1..2 * NEWCOMERS_ONE_IN).map(|_| all.client_with(&[1])).collect();
    let (_newcomer, newcomer) = all.client();
    let _greedier: Vec<_> = (0..5).map(|_| all.client_with(&[1])).collect();
    assert!([modest, newcomer].iter().all(|id| all.networks[0].connections.contains_key(id)));

    // Those who show no token soon displace only each other.
    let _anonymous: Vec<_> = (0..10).map(|_| all.client()).collect();
    let with_token = all.networks[0].connections.values().filter(|it| it.owner.has_token());
    assert_eq!(with_token.count(), 2 * NEWCOMERS_ONE_IN - 2);
}

#[test]
fn the_connections_of_revoked_tokens_give_way_like_those_that_have_shown_none() {
    let mut all = Shardlet::open();
    all.networks[0].clients_max = 2 * NEWCOMERS_ONE_IN;
    let stolen = 2..2 * NEWCOMERS_ONE_IN as u8;
    let honest = [all.client_with(&[0]), all.client_with(&[2, 0])];
    let _thieves: Vec<_> = stolen.clone().map(|token| all.client_with(&[token])).collect();
    all.networks[0]
        .note_revoked(Instant::now(), stolen.map(|token| TokenId::of(&[token; 32])).collect());
    let more: Vec<_> = (0..5).map(|_| all.client_with(&[0])).collect();
    assert!(honest.iter().chain(&more).all(|(_, id)| all.networks[0].connections.contains_key(id)));
}

#[test]
fn a_token_that_fills_the_buffers_by_many_connections_loses_those_and_not_a_larger_one() {
    let mut all = Shardlet::open();
    let (_reader, reader) = all.client_with(&[2]);
    let hoarders: Vec<_> = (0..16).map(|_| all.client_with(&[1])).collect();
    (0..10).for_each(|_| all.respond(reader, megabyte(), PATIENCE));
    for (_, hoarder) in &hoarders {
        (0..4).for_each(|_| all.respond(*hoarder, megabyte(), PATIENCE));
    }
    all.networks[0].shed(Instant::now());
    assert!(all.networks[0].clients <= hoarders.len());
    assert!(all.networks[0].connections.contains_key(&reader));
}

#[test]
fn a_client_that_does_not_read_is_not_read_from_and_then_dropped() {
    let mut all = Shardlet::open();
    let (mut socket, id) = all.client();
    all.run_until(|all| {
        all.respond(id, megabyte(), Duration::ZERO);
        all.networks[0].agenda.client_bytes > CLIENT_BYTES_MAX / 2
    });
    all.received[0].clear();
    socket.write_all(&called(ping())).unwrap();
    all.run_until(|all| {
        all.respond(id, megabyte(), Duration::ZERO);
        !all.received[0].is_empty()
    });
    assert_eq!(all.received[0], [Incoming::ClientGone(node(0), session(id))]);
}

#[test]
fn slow_clients_together_are_held_to_one_bound() {
    let mut all = Shardlet::open();
    let clients: Vec<_> = (0..12).map(|_| all.client()).collect();
    for _ in 0..14 {
        clients.iter().for_each(|(_, id)| all.respond(*id, megabyte(), Duration::ZERO));
        all.turn(0);
        assert!(all.networks[0].agenda.client_bytes <= CLIENTS_BYTES_MAX);
    }
    assert!((1..12).contains(&all.networks[0].clients));
}

#[test]
fn a_patient_response_waits_for_the_next_write_or_its_time() {
    let mut all = Shardlet::open();
    let (_socket, id) = all.client();
    let unsent = |all: &Shardlet| all.networks[0].connections[&id].unsent_bytes();
    all.respond(id, Ok(Reply::Done), PATIENCE);
    all.turn(0);
    assert_ne!(unsent(&all), 0);
    all.respond(id, Ok(Reply::Done), Duration::ZERO);
    all.turn(0);
    assert_eq!((unsent(&all), all.networks[0].agenda.wakes.len()), (0, 0));
    all.respond(id, Ok(Reply::Done), Duration::from_millis(5));
    all.run_until(|all| unsent(all) == 0);
}

#[test]
fn a_simulated_network_delays_each_frame() {
    let mut all = Shardlet::open();
    all.networks[1].simulated_rtt = Duration::from_millis(100);
    let start = Instant::now();
    all.send(1, 0, "slowly");
    all.run_until_heard(0, 1, "slowly");
    assert!(start.elapsed() >= Duration::from_millis(50));
}

#[test]
fn a_taken_port_names_the_remedy() {
    let (taken, mut cluster) = (TcpListener::bind("127.0.0.1:0").unwrap(), cluster());
    cluster.shards[0].seats[0].port = taken.local_addr().unwrap().port();
    let error = bind(cluster, 0, None).err().unwrap();
    assert!(error.to_string().contains("is taken; stop what is using it"));
}

#[test]
fn a_spare_overtakes_its_client_and_no_call_is_taken_twice() {
    let mut all = Shardlet::open();
    let greeting = |purpose| framed(&Hello { purpose: Some(purpose), ..hello() });
    let call = |number| Call::Request(number, Request::Ping);
    let start = [greeting(Purpose::Main(7)), open(), called(call(1))].concat();
    let mut main = all.connect(&start);
    all.run_until(|all| !all.received[0].is_empty());
    let Incoming::Calls(_, first, _) = all.received[0][0] else { panic!("it is a call") };
    let (id, _) = streams::split(first);

    // Neither a client that has shown no token, nor a wrong name, gets a spare.
    let is_refused = |all: &mut Shardlet, name| {
        let words = all.last_words(all.connect(&greeting(Purpose::Spare(name))));
        matches!(frame::decode::<Welcome>(&mut &words[..], usize::MAX), Ok(Some(Err(_))))
    };
    assert!(is_refused(&mut all, 7));
    all.respond(id, Ok(Reply::Done), Duration::ZERO);
    assert!(is_refused(&mut all, 8));

    let patch = Patch { offset: start.len() as u64, bytes: called(call(2)).into() };
    let spare = all.connect(&[greeting(Purpose::Spare(7)), framed(&patch)].concat());
    all.run_until(|all| all.received[0].len() == 2);
    main.write_all(&[called(call(2)), called(call(3))].concat()).unwrap();
    all.run_until(|all| {
        all.received[0].contains(&Incoming::Calls(node(0), session(id), vec![call(3)]))
    });
    assert_eq!(
        all.received[0],
        [1, 2, 3].map(|number| Incoming::Calls(node(0), session(id), vec![call(number)]))
    );

    drop(main);
    all.last_words(spare);
    assert_eq!((all.networks[0].connections.len(), all.networks[0].clients), (0, 0));
}

/// Bug 569.
#[test]
fn a_spare_or_a_trunk_that_is_refused_is_no_cause_for_a_warning() {
    let mut all = Shardlet::open();
    for purpose in [Purpose::Spare(7), Purpose::Trunk(7)] {
        all.last_words(all.connect(&framed(&Hello { purpose: Some(purpose), ..hello() })));
    }
    assert_eq!(all.networks[0].complaints.count(), 0);
    all.last_words(all.connect(&framed(&Hello { cluster: Some("theirs".into()), ..hello() })));
    assert_eq!(all.networks[0].complaints.count(), 1);
}

#[test]
fn a_spare_gives_its_place_to_a_client() {
    let mut all = Shardlet::open();
    let greeting = |purpose| framed(&Hello { purpose: Some(purpose), ..hello() });
    let _main = all.connect(&[greeting(Purpose::Main(7)), open(), called(ping())].concat());
    all.run_until(|all| !all.received[0].is_empty());
    let Incoming::Calls(_, first, _) = all.received[0][0] else { panic!("it is a call") };
    let (id, _) = streams::split(first);
    all.respond(id, Ok(Reply::Done), Duration::ZERO);
    let _spare = all.connect(&greeting(Purpose::Spare(7)));
    all.run_until(|all| all.networks[0].clients == 2);

    all.networks[0].clients_max = 2;
    let _newcomer = all.client();
    assert_eq!((all.networks[0].connections[&id].spare, all.networks[0].clients), (None, 2));
}

#[test]
fn a_client_loses_its_spare_with_its_last_token() {
    let mut all = Shardlet::open();
    let (_main, id) = all.client_with(&[1, 2]);
    all.networks[0].connection(id).name = Some(7);
    let _spare = all.connect(&framed(&Hello { purpose: Some(Purpose::Spare(7)), ..hello() }));
    all.run_until(|all| all.networks[0].clients == 2);

    for (token, clients) in [(1, 2), (2, 1)] {
        let revoked = [TokenId::of(&[token; 32])].into_iter().collect();
        all.networks[0].note_revoked(Instant::now(), revoked);
        assert_eq!(all.networks[0].clients, clients);
    }
    assert_eq!(all.networks[0].connections[&id].spare, None);
}
