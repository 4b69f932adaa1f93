//! What a host does for its replicas, one poll at a time. The simulator has the rest.

use std::{
    cell::Cell,
    collections::BTreeSet,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_host::{Clock, Host, Note, Output, Shared, Stop};
use tollgate_ledger::{
    Archive, Books, Event, Grant, Mark, MemoryArchive, Scope, TransferId, WalletId,
};
use tollgate_replica::{Boot, PeerMessage, Replica, TokenId};
use tollgate_wire::{
    Call, Cluster, LoopId, Machine, Node, Placement, Request, Settings, Shard, Token, Trouble,
};

const MS: Duration = Duration::from_millis(1);
const A: Node = Node { shard: 0, seat: 0 };
const B: Node = Node { shard: 1, seat: 0 };

/// Once the flag is set, it panics when it is asked anything that a poll asks.
struct FragileArchive(MemoryArchive, Rc<Cell<bool>>);

impl Archive for FragileArchive {
    fn last(&self) -> u64 {
        self.0.last()
    }

    fn append(&mut self, event: Event) {
        self.0.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.0.skip_to(first);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.0.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.0.read(from, limit)
    }

    fn is_full(&self) -> bool {
        assert!(!self.1.get(), "an invariant is broken");
        false
    }
}

struct TestClock(Cell<Instant>);

impl TestClock {
    fn advance(&self, by: Duration) {
        self.0.set(self.0.get() + by);
    }
}

impl Clock for TestClock {
    fn now(&self) -> Instant {
        self.0.get()
    }

    fn wall_ms(&self) -> u64 {
        0
    }
}

/// A host that runs a whole cluster.
struct Server {
    host: Host<FragileArchive>,
    clock: TestClock,
    /// Breaks the archive of `A`.
    is_broken: Rc<Cell<bool>>,
    wallets: u64,
}

impl Server {
    /// It has run until every shard has a leader and the disk is at rest.
    fn new(shards: u16, seats: u8) -> Self {
        Self::of(cluster(shards, seats))
    }

    fn of(cluster: Cluster) -> Self {
        let (shards, cluster, now) = (cluster.shard_count(), Arc::new(cluster), Instant::now());
        let (mut host, is_broken) = (Host::new(cluster.clone(), now), Rc::new(Cell::new(false)));
        for (number, node) in (0..).zip(cluster.nodes()) {
            let (books, snapshot) = (Books::new(node.shard, shards), Position::default());
            let (cluster, recovered) = (cluster.clone(), Recovered::new(Disk::Founding, snapshot));
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [number; 32] };
            let flag = if node == A { is_broken.clone() } else { Rc::default() };
            host.start(Replica::new(boot, FragileArchive(MemoryArchive::default(), flag), now));
        }
        let mut server = Self { host, clock: TestClock(Cell::new(now)), is_broken, wallets: 0 };
        server.run(500 * MS);
        assert_eq!(server.host.replicas().filter(|it| it.is_leader()).count(), shards.into());
        server
    }

    fn poll(&mut self) -> Output {
        let mut out = Output::default();
        self.host.poll(&self.clock, &mut out, |_, _| {});
        out
    }

    /// Lets time pass on a disk that takes none.
    fn run(&mut self, time: Duration) {
        let end = self.clock.now() + time;
        while self.clock.now() < end {
            while !self.poll().batch.is_empty() {
                self.host.handle_synced(self.clock.now());
            }
            self.clock.advance(MS);
        }
    }

    /// Gives a leader something to write.
    fn open_wallet(&mut self, node: Node) {
        let map = self.host.cluster().shard_map();
        let mut unused = (self.wallets + 1..).filter_map(WalletId::new);
        let wallet = unused.find(|&it| map.shard_of(it) == node.shard).expect("there are enough");
        self.wallets += 100;
        self.host.handle_call(node, 1, Call::Request(self.wallets, Request::Open(vec![wallet])));
    }

    /// Polls until a sync begins. Gives whose writes it has, and how long that took.
    fn begin_sync(&mut self) -> (Vec<Node>, Duration) {
        let began = self.clock.now();
        loop {
            let batch = self.poll().batch;
            if !batch.is_empty() {
                return (batch.iter().map(|(node, _)| *node).collect(), self.clock.now() - began);
            }
            let wake = self.host.next_wake().expect("it has replicas");
            self.clock.0.set(wake.max(self.clock.now()));
        }
    }

    /// Lets time pass while the disk is busy.
    fn wait_for_disk(&mut self, time: Duration) {
        for _ in 0..time.as_millis() {
            assert!(self.poll().batch.is_empty(), "there is one batch at a time");
            self.clock.advance(MS);
        }
    }

    fn end_sync(&mut self) {
        self.host.handle_synced(self.clock.now());
    }

    fn break_invariant(&mut self) -> Output {
        self.is_broken.set(true);
        self.host.handle_call(A, 2, Call::Request(0, Request::Ping));
        self.poll()
    }
}

fn cluster(shards: u16, seats: u8) -> Cluster {
    let machine = |name: &str| Machine {
        name: name.into(),
        host: "127.0.0.1".into(),
        zone: "here".into(),
        gateway_port: u16::MAX,
    };
    let seat = |shard: u16, seat: u8| Placement::first("ours", 1 + 10 * shard + u16::from(seat));
    let shard = |shard| Shard::new((0..seats).map(|it| seat(shard, it)).collect());
    Cluster {
        id: "hosted".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: vec![machine("ours"), machine("another")],
        shards: (0..shards).map(shard).collect(),
    }
}

#[test]
fn the_writes_that_arrive_during_a_sync_share_the_next() {
    let mut server = Server::new(3, 1);
    server.open_wallet(Node { shard: 2, seat: 0 });
    server.begin_sync();
    server.open_wallet(A);
    server.wait_for_disk(5 * MS);
    server.open_wallet(B);
    server.wait_for_disk(5 * MS);
    assert!(server.host.unwritten_bytes() > 0);
    server.end_sync();
    assert_eq!(server.begin_sync(), (vec![A, B], Duration::ZERO));
    assert_eq!(server.host.unwritten_bytes(), 0);
}

#[test]
fn on_a_slow_disk_a_write_that_closely_follows_a_sync_is_not_left_out_of_the_next() {
    let mut server = Server::new(2, 1);
    server.open_wallet(A);
    server.begin_sync();
    server.open_wallet(B);
    server.wait_for_disk(1_200 * MS);
    server.end_sync();
    server.wait_for_disk(20 * MS);
    server.open_wallet(A);
    let (writers, wait) = server.begin_sync();
    assert!(writers.contains(&A) && writers.contains(&B), "{writers:?}");
    assert_eq!(wait, 80 * MS);
}

#[test]
fn a_replica_does_not_count_a_neighbours_sync_as_part_of_its_own() {
    let mut server = Server::new(2, 1);
    server.open_wallet(B);
    server.begin_sync();
    server.open_wallet(A);
    server.wait_for_disk(3_000 * MS);
    server.end_sync();
    assert!(server.begin_sync().0.contains(&A));
    server.wait_for_disk(2_900 * MS);
    let trouble = server.host.replica(A).expect("it runs").trouble();
    assert!(matches!(trouble, Some(Trouble::SlowDisk { ms: ..=3_000 })), "{trouble:?}");
}

#[test]
fn a_replica_that_panics_stops_alone_and_nothing_more_of_it_leaves() {
    let mut server = Server::new(2, 1);
    server.open_wallet(B);
    server.begin_sync();
    server.open_wallet(A);
    server.open_wallet(B);
    server.wait_for_disk(5 * MS);

    let out = server.break_invariant();
    assert_eq!(out.stopped, [(A, Stop::Failed("an invariant is broken".into()))]);
    assert!(out.clients.is_empty() && server.host.replica(A).is_none());
    assert!(server.host.can_start(A), "its writes were only waiting");
    server.end_sync();
    assert_eq!(server.begin_sync().0, [B]);
}

#[test]
fn a_replica_cannot_start_again_until_its_last_sync_has_ended() {
    let mut server = Server::new(2, 1);
    server.open_wallet(A);
    server.begin_sync();
    server.break_invariant();
    assert!(!server.host.can_start(A));
    server.end_sync();
    assert!(server.host.can_start(A));
}

#[test]
fn the_neighbours_of_a_leader_that_has_stopped_wait_for_no_timeout() {
    let mut server = Server::new(1, 3);
    // The timeout and the lease both run from its last word.
    server.open_wallet(A);
    server.run(MS * 5);
    server.break_invariant();
    // They wait only for its lease, which is five sixths of the timeout.
    server.run(MS * (Settings::default().election_timeout_ms as u32 * 5 / 6 - 10));
    assert!(!server.host.replicas().any(Replica::is_leader));
    server.run(MS * 35);
    assert!(server.host.replicas().any(Replica::is_leader));
}

#[test]
fn a_long_turn_leaves_the_other_replicas_for_the_next_poll() {
    let mut server = Server::new(2, 1);
    [A, B].into_iter().for_each(|node| server.open_wallet(node));
    let mut turns = Vec::new();
    server.host.poll(&server.clock, &mut Output::default(), |replica, _| {
        turns.push(replica.node());
        server.clock.advance(10 * MS);
    });
    assert_eq!((turns, server.host.waiting_calls()), (vec![A], 1));
    assert!(server.host.next_wake() <= Some(server.clock.now()));
}

#[test]
fn a_moved_seat_stops_its_replica_and_the_others_share_the_new_file() {
    let mut server = Server::new(3, 1);
    let mut next = Cluster::clone(server.host.cluster());
    next.move_seat(A, "another", 100, &[0; 32]);
    server.host.handle_cluster(&next);
    let out = server.poll();
    assert_eq!((out.stopped, out.cluster_changed), (vec![(A, Stop::Moved)], true));
    assert_eq!(**server.host.cluster(), next);
    let shares = |replica: &&Replica<_>| Arc::ptr_eq(replica.cluster(), server.host.cluster());
    assert_eq!(server.host.replicas().filter(shares).count(), 2);
}

#[test]
fn replicas_that_each_hear_of_another_move_in_one_poll_lose_neither() {
    let mut server = Server::new(4, 1);
    let moved = [2, 3].map(|shard| Node { shard, seat: 0 });
    for (hearer, node) in [A, B].into_iter().zip(moved) {
        let mut next = Cluster::clone(server.host.cluster());
        next.move_seat(node, "another", 100 + node.shard, &[0; 32]);
        server.host.handle_call(hearer, 1, Call::Request(0, Request::Reconfigure(next.into())));
    }
    server.poll();
    assert_eq!(moved.map(|node| server.host.cluster().generation(node)), [Some(1); 2]);
}

#[test]
fn a_replica_that_fails_in_a_poll_takes_nobody_else_s_output_with_it() {
    let mut server = Server::new(2, 1);
    server.host.handle_call(B, 3, Call::Request(0, Request::Ping));
    let out = server.break_invariant();
    assert_eq!(Vec::from_iter(out.clients.iter().map(|(session, ..)| *session)), [3]);
    assert_eq!(Vec::from_iter(out.stopped.iter().map(|(node, _)| *node)), [A]);
}

#[test]
fn idle_leaders_wake_together_and_a_busy_one_does_not_wait_for_them() {
    let mut server = Server::new(16, 3);
    for shard in 0..16 {
        server.open_wallet(Node { shard, seat: 0 });
        server.run(3 * MS);
    }
    let count_wakes = |server: &mut Server| {
        let (end, mut wakes) = (server.clock.now() + 1_000 * MS, BTreeSet::new());
        while server.clock.now() < end {
            while !server.poll().batch.is_empty() {
                server.end_sync();
            }
            let wake = server.host.next_wake().expect("it has replicas").max(server.clock.now());
            server.clock.0.set(wake);
            wakes.insert(wake);
        }
        wakes.len()
    };
    assert!(count_wakes(&mut server) > 200);
    server.run(2_000 * MS);
    // They still send a heartbeat every 50 ms or so.
    let idle_wakes = count_wakes(&mut server);
    assert!((18..40).contains(&idle_wakes), "{idle_wakes}");
}

#[test]
fn a_token_that_was_shown_before_its_grant_is_reported_with_its_next_call() {
    let (root, token) = (Token::from("root"), Token::from("late"));
    let root_token_hash = Some(root.hash().iter().map(|byte| format!("{byte:02x}")).collect());
    let mut server = Server::of(Cluster { root_token_hash, ..cluster(1, 1) });
    server.host.handle_call(A, 1, Call::Token(Some(token.clone())));
    assert_eq!(server.poll().tokens, []);

    let grant = Grant { token: token.hash(), name: "late".into(), scopes: vec![Scope::Read] };
    server.host.handle_call(A, 2, Call::Token(Some(root)));
    server.host.handle_call(A, 2, Call::Request(1, Request::Grant(grant.into())));
    server.run(100 * MS);
    server.host.handle_call(A, 1, Call::Request(1, Request::Ping));
    assert_eq!(server.poll().tokens, [(1, TokenId::of(&token.hash()))]);
}

#[test]
fn a_revocation_is_reported_once_it_is_applied() {
    let (root, token) = (Token::from("root"), Token::from("stolen").hash());
    let root_token_hash = Some(root.hash().map(|byte| format!("{byte:02x}")).concat());
    let mut server = Server::of(Cluster { root_token_hash, ..cluster(1, 1) });
    let revocation = Grant { token, name: "stolen".into(), scopes: Vec::new() };
    server.host.handle_call(A, 1, Call::Token(Some(root)));
    server.host.handle_call(A, 1, Call::Request(1, Request::Grant(revocation.into())));
    let revoked = (0..100).flat_map(|_| {
        server.clock.advance(MS);
        let out = server.poll();
        if !out.batch.is_empty() {
            server.host.handle_synced(server.clock.now());
        }
        out.revoked
    });
    assert_eq!(Vec::from_iter(revoked), [TokenId::of(&token)]);
}

/// The hosts of two loops of one server, which have the replicas `A` and `B`.
fn two_loops() -> (Arc<Shared>, [Host<MemoryArchive>; 2], TestClock) {
    let (cluster, now, shared) =
        (Arc::new(cluster(2, 1)), Instant::now(), Arc::<Shared>::default());
    let hosts = [A, B].map(|node| {
        let id = LoopId::all(2).nth(node.shard.into()).unwrap();
        let (books, snapshot) = (Books::new(node.shard, 2), Position::default());
        let (cluster, recovered) = (cluster.clone(), Recovered::new(Disk::Founding, snapshot));
        let mut host = Host::of_loop(id, shared.clone(), cluster.clone(), now);
        let boot =
            Boot { cluster, node, books, snapshot, recovered, entropy: [node.shard as u8; 32] };
        host.start(Replica::new(boot, MemoryArchive::default(), now));
        host
    });
    (shared, hosts, TestClock(Cell::new(now)))
}

/// Polls one of them and passes its notes on. Gives the writers of its batch.
fn poll_loop(hosts: &mut [Host<MemoryArchive>; 2], index: usize, clock: &TestClock) -> Vec<Node> {
    let mut out = Output::default();
    hosts[index].poll(clock, &mut out, |_, _| {});
    out.notes.into_iter().for_each(|(to, note)| hosts[to.index()].handle_note(note));
    out.batch.iter().map(|(node, _)| *node).collect()
}

#[test]
fn the_writes_of_two_loops_share_a_sync_and_both_hear_of_it() {
    let (shared, mut hosts, clock) = two_loops();
    for step in 0..2_000 {
        if !poll_loop(&mut hosts, step % 2, &clock).is_empty() {
            shared.end_sync(clock.now());
        }
        clock.advance(MS);
    }
    let mut open = |node: Node, wallet| {
        let request = Request::Open(vec![WalletId::new(wallet).unwrap()]);
        hosts[usize::from(node.shard)].handle_call(node, 1, Call::Request(wallet, request));
        poll_loop(&mut hosts, node.shard.into(), &clock)
    };
    let began = clock.now();
    assert_eq!(open(A, 2), [A]);
    clock.advance(2 * MS);
    assert_eq!([open(B, 3), open(A, 4)], [[]; 2], "the disk is busy");
    assert_eq!(shared.end_sync(began), Vec::from_iter(LoopId::all(2)));
    assert_eq!(poll_loop(&mut hosts, 0, &clock), [B, A]);
    assert_eq!(shared.end_sync(clock.now()), Vec::from_iter(LoopId::all(2)));
}

#[test]
fn what_one_loop_hears_of_the_cluster_file_reaches_the_other() {
    let (_, mut hosts, clock) = two_loops();
    let mut next = Cluster::clone(hosts[0].cluster());
    next.move_seat(B, "another", 100, &[0; 32]);
    hosts[0].handle_cluster(&next);
    for index in [0, 1] {
        poll_loop(&mut hosts, index, &clock);
    }
    assert_eq!((&**hosts[1].cluster(), hosts[1].replicas().count()), (&next, 0));
}

#[test]
fn a_loop_does_not_hear_another_loop_s_replica_once_that_seat_has_moved() {
    for has_moved in [false, true] {
        let (_, [mut host, _], clock) = two_loops();
        if has_moved {
            let mut next = Cluster::clone(host.cluster());
            next.move_seat(B, "another", 100, &[0; 32]);
            host.handle_cluster(&next);
        }
        host.handle_note(Note::Peer(B, A, Box::new(PeerMessage::file_check(7, 0))));
        let mut is_answered = false;
        host.poll(&clock, &mut Output::default(), |_, out| {
            is_answered |= out.peers.iter().any(|(_, it)| it.answer_to_file_check().is_some());
        });
        assert_eq!(is_answered, !has_moved);
    }
}
