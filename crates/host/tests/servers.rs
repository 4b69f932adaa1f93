//! What the replicas of a server hold and copy together, in a cluster of several hosts.
//!
//! Machine N has seat N of every shard. Disks take no time, and a message takes one step.

#[path = "servers/echo.rs"]
mod echo;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Limits, Position, Record, Recovered};
use tollgate_host::{
    Clock, Envelope, FROZEN_MAX, GossipFilter, Host, Output, Pools, Shared, SnapshotOrder, Stop,
};
use tollgate_ledger::{
    Amount, Books, Kind, MemoryArchive, Tier, Transfer, TransferId, VERSION_19, Version, WalletId,
};
use tollgate_replica::{Boot, Replica};
use tollgate_wire::{
    Call, Cluster, LoopId, Machine, Node, Placement, Refusal, Request, Settings, Shard, Trouble,
};

const STEP: Duration = Duration::from_millis(2);
const SECOND: usize = 500;
const SHARDS: u16 = 16;
const COPIES_MAX: usize = 4;
const SMALL_POOLS: Pools = Pools {
    log_bytes: 256 << 10,
    request_bytes: 16 << 20,
    wallets: usize::MAX,
    copies: COPIES_MAX,
};

struct Now(Instant);

impl Clock for Now {
    fn now(&self) -> Instant {
        self.0
    }

    fn wall_ms(&self) -> u64 {
        0
    }
}

struct Servers {
    cluster: Arc<Cluster>,
    hosts: Vec<Host<MemoryArchive>>,
    /// All that each replica has written.
    logs: BTreeMap<Node, Vec<Record>>,
    now: Instant,
    /// Whether a replica's messages are lost, in both directions.
    is_cut: Box<dyn Fn(Node) -> bool>,
    /// How many steps a piece of a snapshot takes, and those on their way with when they arrive.
    piece_steps: u32,
    pieces: VecDeque<(Instant, Envelope)>,
    /// The snapshots that are being saved, and whether saving has stalled.
    saving: Vec<SnapshotOrder>,
    is_saving_stalled: bool,
    /// By machine, and how many cluster files they have let through.
    gossip: Vec<GossipFilter<u8>>,
    files_sent: usize,
    are_files_lost: bool,
    last_lost_file: Option<Envelope>,
    /// How many questions of file checks have been sent.
    file_checks: usize,
    /// How many pings and echoes have.
    echo_messages: usize,
    requests: u64,
    overloaded: usize,
}

impl Servers {
    /// Every shard has a leader on machine 0.
    fn new(shards: u16, seats: u8, pools: Pools) -> Self {
        Self::evicting(shards, seats, pools, Limits::default().evicted_entries)
    }

    fn evicting(shards: u16, seats: u8, pools: Pools, evicted_entries: u64) -> Self {
        Self::uneven(shards, &vec![pools; seats.into()], evicted_entries, None)
    }

    /// Each machine has its own pools.
    fn uneven(
        shards: u16,
        pools: &[Pools],
        evicted_entries: u64,
        first_version: Option<Version>,
    ) -> Self {
        let seats = pools.len() as u8;
        let settings = Settings { snapshot_bytes: 4_096, ..Settings::default() };
        let cluster = Arc::new(Cluster { first_version, ..cluster(shards, seats, settings) });
        let now = Instant::now();
        let host = |&pools| Host::of_loop(LoopId::ONLY, Shared::new(pools), cluster.clone(), now);
        let mut hosts: Vec<_> = pools.iter().map(host).collect();
        for (number, node) in (0_u64..).zip(cluster.nodes()) {
            let (books, snapshot) = (Books::new(node.shard, shards), Position::default());
            let (cluster, recovered) = (cluster.clone(), Recovered::new(Disk::Founding, snapshot));
            let mut entropy = [0; 32];
            entropy[..8].copy_from_slice(&number.to_le_bytes());
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy };
            // With small pieces, a copy takes many round trips.
            let limits = Limits { append_bytes: 256, evicted_entries, ..Limits::default() };
            let replica = Replica::new(boot, MemoryArchive::default(), now).with_limits(limits);
            hosts[usize::from(node.seat)].start(replica);
        }
        let mut servers = Self {
            cluster,
            hosts,
            logs: BTreeMap::new(),
            now,
            is_cut: Box::new(|_| false),
            piece_steps: 0,
            pieces: VecDeque::new(),
            saving: Vec::new(),
            is_saving_stalled: false,
            gossip: (0..seats).map(|_| GossipFilter::default()).collect(),
            files_sent: 0,
            are_files_lost: false,
            last_lost_file: None,
            file_checks: 0,
            echo_messages: 0,
            requests: 0,
            overloaded: 0,
        };
        servers.run_until(|it| it.hosts[0].replicas().all(Replica::is_leader));
        servers.run(SECOND);
        servers
    }

    /// The last `behind` machines have missed more than the leaders' logs hold, and are back.
    fn with_machines_behind(seats: u8, behind: u8) -> Self {
        Self::new(SHARDS, seats, SMALL_POOLS).fall_behind(behind)
    }

    /// The same for one machine of three, whose log-only replicas are full once their memory is.
    fn with_a_machine_behind_that_evicts_nothing() -> Self {
        Self::evicting(SHARDS, 3, SMALL_POOLS, 0).fall_behind(1)
    }

    fn fall_behind(self, behind: u8) -> Self {
        let (seats, mut servers) = (self.cluster.seat_count(), self);
        servers.is_cut = Box::new(move |node| node.seat >= seats - behind);
        for _ in 0..100 {
            (0..SHARDS).for_each(|shard| servers.open_wallets(shard, 50));
            servers.run(3);
        }
        servers.is_cut = Box::new(|_| false);
        servers
    }

    fn step(&mut self) {
        self.now += STEP;
        let mut sent = Vec::new();
        for host in &mut self.hosts {
            host.note_read(self.now);
            let mut out = Output::default();
            let clock = Now(self.now);
            host.poll(&clock, &mut out, |_, _| {});
            assert_eq!(out.stopped, []);
            if !out.batch.is_empty() {
                host.handle_synced(self.now);
            }
            for (node, write) in out.batch {
                self.logs.entry(node).or_default().extend(write.records);
            }
            for (node, read) in out.reads {
                let mut answer = read.answer();
                self.logs[&node].iter().for_each(|record| answer.take(record.clone()));
                host.handle_read(node, answer.entries);
            }
            let answers = out.clients.iter().map(|(_, response, _)| &response.result);
            self.overloaded += answers.filter(|it| **it == Err(Refusal::Overloaded)).count();
            self.saving.append(&mut out.snapshots);
            sent.append(&mut out.peers);
        }
        for order in self.saving.extract_if(.., |_| !self.is_saving_stalled) {
            let host = &mut self.hosts[usize::from(order.node.seat)];
            host.handle_snapshot_ended(order.node, Some(order.snapshot.position));
        }
        let arrival = self.now + self.piece_steps * STEP;
        let pieces = sent.extract_if(.., |it| it.message.is_snapshot_piece());
        self.pieces.extend(pieces.map(|piece| (arrival, piece)));
        while let Some((_, piece)) = self.pieces.pop_front_if(|(at, _)| *at <= self.now) {
            sent.push(piece);
        }
        for Envelope { from, to, message } in sent {
            if !self.gossip[usize::from(from.seat)].allows(self.now, &message, || to.seat) {
                continue;
            }
            let is_file = message.cluster_file().is_some();
            self.files_sent += usize::from(is_file);
            self.file_checks += usize::from(message.is_file_check());
            self.echo_messages += usize::from(message.echo().is_some());
            if is_file && self.are_files_lost {
                self.last_lost_file = Some(Envelope { from, to, message });
            } else if !(self.is_cut)(from) && !(self.is_cut)(to) {
                self.hosts[usize::from(to.seat)].handle_peer(from, to, Box::new(message));
            }
        }
    }

    fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    /// Gives the number of steps.
    fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) -> usize {
        let steps = (1..200 * SECOND).find(|_| {
            self.step();
            is_done(self)
        });
        steps.expect("it never happened")
    }

    fn ask(&mut self, shard: u16, session: u64, request: Request) {
        self.requests += 1;
        let call = Call::Request(self.requests, request);
        self.hosts[0].handle_call(Node { shard, seat: 0 }, session, call);
    }

    fn new_wallets(&self, shard: u16) -> impl Iterator<Item = WalletId> + use<> {
        let map = self.cluster.shard_map();
        let unused = ((self.requests + 1) * 10_000..).filter_map(WalletId::new);
        unused.filter(move |&wallet| map.shard_of(wallet) == shard)
    }

    fn open_wallets(&mut self, shard: u16, count: usize) {
        self.ask(shard, 1, Request::Open(self.new_wallets(shard).take(count).collect()));
    }

    /// The shards whose replicas on this machine have installed a peer's snapshot.
    fn copied(&self, machine: usize) -> Vec<u16> {
        let statuses = self.hosts[machine].replicas().map(|it| it.status(self.now));
        statuses.filter(|it| it.counters.snapshots_fetched > 0).map(|it| it.node.shard).collect()
    }

    /// How many replicas on this machine are being sent a snapshot.
    fn copying(&self, machine: usize) -> usize {
        let troubles = self.hosts[machine].replicas().map(Replica::trouble);
        troubles.filter(|it| matches!(it, Some(Trouble::CopyingHistory { .. }))).count()
    }

    fn log_bytes(&self, machine: usize) -> usize {
        self.hosts[machine].replicas().map(|it| it.usage().log_bytes).sum()
    }

    fn wallets(&self, shard: u16) -> u64 {
        self.hosts[0].replica(Node { shard, seat: 0 }).expect("it runs").books().wallet_count()
    }

    /// Sends a leader so many requests, and gives the number that it admits.
    fn flood(&mut self, shard: u16, count: usize, request: fn(WalletId) -> Request) -> usize {
        let before = self.overloaded;
        for wallet in self.new_wallets(shard).take(count) {
            self.ask(shard, wallet.get() % 100, request(wallet));
        }
        self.step();
        count - (self.overloaded - before)
    }
}

fn cluster(shards: u16, seats: u8, settings: Settings) -> Cluster {
    let machine = |number: u8| Machine {
        name: format!("m{number}"),
        host: format!("127.0.0.{}", number + 1),
        zone: "here".into(),
        gateway_port: u16::MAX,
    };
    let seat = |shard: u16, seat: u8| Placement::first(format!("m{seat}"), 1 + shard);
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
        settings,
        machines: (0..seats).map(machine).collect(),
        shards: (0..shards).map(shard).collect(),
    }
}

fn read(wallet: WalletId) -> Request {
    Request::Balances(vec![wallet])
}

fn issue(wallet: WalletId) -> Request {
    let id = TransferId { wallet, key: "issue".parse().unwrap() };
    let transfer = Transfer::new(id, Kind::Issue, Amount(1));
    Request::Submit { transfer, tier: Tier::Safe, handling: false.into(), after: Vec::new() }
}

#[test]
fn a_machine_that_is_far_behind_fetches_a_few_snapshots_at_a_time() {
    let (mut servers, mut most) = (Servers::with_machines_behind(3, 1), 0);
    servers.run_until(|it| {
        most = most.max(it.copying(2));
        it.copied(2).len() == SHARDS.into()
    });
    assert_eq!(most, COPIES_MAX);
}

/// The first four make history faster than it is copied.
#[test]
fn copies_that_never_end_do_not_hold_up_the_others() {
    let pools = [SMALL_POOLS, SMALL_POOLS, Pools::default()];
    let mut servers = Servers::uneven(SHARDS, &pools, 0, None).fall_behind(1);
    servers.is_cut = Box::new(|node| node.seat == 2);
    let pay = |servers: &mut Servers| {
        for shard in 0..COPIES_MAX as u16 {
            let wallets = servers.new_wallets(shard).take(8);
            servers.open_wallets(shard, 8);
            servers.run(3);
            wallets.for_each(|wallet| servers.ask(shard, 1, issue(wallet)));
        }
    };
    (0..300).for_each(|_| pay(&mut servers));
    servers.piece_steps = 400;
    servers.is_cut = Box::new(|node| node.seat == 2 && usize::from(node.shard) >= COPIES_MAX);
    (0..200).for_each(|_| pay(&mut servers));
    assert_eq!(servers.copying(2), COPIES_MAX);
    servers.is_cut = Box::new(|_| false);
    let has_another_had_a_turn = (0..2_000).any(|_| {
        pay(&mut servers);
        let mut others =
            servers.hosts[2].replicas().filter(|it| it.node().shard >= COPIES_MAX as u16);
        others.any(|it| matches!(it.trouble(), Some(Trouble::CopyingHistory { .. })))
    });
    assert!(has_another_had_a_turn && servers.copied(2).is_empty());
    servers.piece_steps = 0;
    servers.run_until(|it| it.copied(2).len() == SHARDS.into());
}

#[test]
fn a_donor_sends_a_few_snapshots_at_a_time() {
    let (mut servers, mut most) = (Servers::with_machines_behind(5, 2), 0);
    // Only machine 1 is asked first, so the others would hardly be.
    servers.run_until(|it| {
        most = most.max(it.hosts[1].replicas().map(|it| it.usage().snapshot_transfers).sum());
        it.copied(3).len() + it.copied(4).len() == (2 * SHARDS).into()
    });
    assert_eq!(most, COPIES_MAX);
}

#[test]
fn a_copy_that_a_majority_needs_does_not_wait_for_those_under_way() {
    let mut servers = Servers::with_machines_behind(3, 1);
    servers.piece_steps = 50;
    servers.run_until(|it| it.copying(2) == COPIES_MAX);
    let is_queued = |it: &&Replica<_>| it.trouble() == Some(Trouble::SeekingHistory);
    servers.run(SECOND / 2);
    let shard = servers.hosts[2].replicas().filter(is_queued).last().unwrap().node().shard;

    servers.is_cut = Box::new(move |node| node == Node { shard, seat: 1 });
    servers.open_wallets(shard, 1);
    servers.run_until(|it| {
        assert!(it.copying(2) <= COPIES_MAX);
        assert_eq!(it.copied(2), []);
        let trouble = it.hosts[2].replica(Node { shard, seat: 2 }).unwrap().trouble();
        matches!(trouble, Some(Trouble::CopyingHistory { .. }))
    });
    servers.piece_steps = 0;
    servers.run_until(|it| it.copied(2).len() == SHARDS.into());
}

/// Every shard needs its replica on machine 2, where all turns go to copies of long histories. Gives
/// those shards, and one that waits for a turn.
fn with_all_turns_taken_by_needed_copies(mut servers: Servers) -> (Servers, Vec<u16>, u16) {
    servers.piece_steps = 400;
    servers.run_until(|it| it.hosts[2].replicas().all(Replica::is_log_only));
    servers.is_cut = Box::new(|node| node.seat == 1);
    (0..SHARDS).for_each(|shard| servers.open_wallets(shard, 1));
    servers.run(7 * SECOND);
    let (queued, copying): (Vec<_>, Vec<_>) =
        servers.hosts[2].replicas().partition(|it| it.trouble() == Some(Trouble::SeekingHistory));
    let copying: Vec<_> = copying.iter().map(|it| it.node().shard).collect();
    let queued = queued.last().unwrap().node().shard;
    assert_eq!((copying.len(), servers.copied(2)), (COPIES_MAX, Vec::new()));
    (servers, copying, queued)
}

/// Fills the logs of the log-only replicas of these shards, and counts those that are then copying.
fn stalled_and_copying(servers: &mut Servers, shards: &[u16]) -> usize {
    for _ in 0..50 {
        shards.iter().for_each(|&shard| servers.open_wallets(shard, 2_000));
        servers.run(10);
    }
    servers.run(3 * SECOND);
    assert_eq!(servers.copied(2), []);
    let troubles = servers.hosts[2].replicas().filter_map(Replica::trouble);
    troubles.filter(|it| matches!(it, Trouble::CopyingHistory { takes_entries: false, .. })).count()
}

#[test]
fn a_shard_that_has_stalled_does_not_wait_for_the_copies_of_those_that_still_commit() {
    let servers = Servers::with_a_machine_behind_that_evicts_nothing();
    let (mut servers, _, queued) = with_all_turns_taken_by_needed_copies(servers);
    assert_eq!(stalled_and_copying(&mut servers, &[queued]), 1);
    assert_eq!(servers.copying(2), COPIES_MAX);
    servers.piece_steps = 0;
    servers.run_until(|it| it.copied(2).len() == SHARDS.into());
}

/// Each of these shards writes many times its share of the memory, and none of them stalls.
#[test]
fn no_shard_waits_for_the_copies_of_others_however_many_depend_on_log_only_replicas() {
    let servers = Servers::with_machines_behind(3, 1);
    let (mut servers, mut shards, queued) = with_all_turns_taken_by_needed_copies(servers);
    shards.push(queued);
    let before = Vec::from_iter(shards.iter().map(|&shard| servers.wallets(shard)));
    assert_eq!(stalled_and_copying(&mut servers, &shards), 0, "it waits behind other copies");
    for (&shard, before) in shards.iter().zip(before) {
        assert_eq!(servers.wallets(shard), before + 50 * 2_000);
    }
    assert!(servers.log_bytes(0).max(servers.log_bytes(2)) <= SMALL_POOLS.log_bytes);

    // Machine 1 is fed from the leaders' disks.
    servers.is_cut = Box::new(|_| false);
    servers.run_until(|it| {
        it.hosts[1].replicas().all(|own| own.books().wallet_count() == it.wallets(own.node().shard))
    });
    assert_eq!(servers.copied(1), []);
}

/// What is left of bug 42, with the limit on evicted entries scaled down.
#[test]
#[should_panic(expected = "it waits behind other copies")]
fn nor_for_the_copies_of_other_shards_that_have_stalled() {
    let servers = Servers::with_a_machine_behind_that_evicts_nothing();
    let (mut servers, mut shards, queued) = with_all_turns_taken_by_needed_copies(servers);
    shards.push(queued);
    let copying = stalled_and_copying(&mut servers, &shards);
    assert!(copying >= COPIES_MAX);
    assert!(copying == shards.len(), "it waits behind other copies");
}

#[test]
fn no_turn_at_fetching_is_spent_on_a_donor_that_is_dead() {
    let steps = |is_dead: bool| {
        let mut servers = Servers::with_machines_behind(5, 1);
        servers.is_cut = Box::new(move |node| is_dead && node.seat == 1);
        servers.run_until(|it| it.copied(4).len() == SHARDS.into())
    };
    // All wait for it at once, and so for one timeout in all.
    assert!(steps(true) < steps(false) + 2 * SECOND);
}

#[test]
fn logs_stay_within_their_pool_and_every_shard_has_room_while_all_depend_on_log_only_replicas() {
    let mut servers = Servers::with_a_machine_behind_that_evicts_nothing();
    servers.piece_steps = u32::MAX;
    servers.run_until(|it| it.hosts[2].replicas().all(Replica::is_log_only));
    servers.is_cut = Box::new(|node| node.seat == 1);
    let before: Vec<_> = (0..SHARDS).map(|shard| servers.wallets(shard)).collect();
    // One shard at a time takes all that it can get, and so the last finds the least.
    for shard in 0..SHARDS {
        loop {
            let wallets = servers.wallets(shard);
            servers.open_wallets(shard, 100);
            let has_committed = (0..SECOND).any(|_| {
                servers.step();
                servers.wallets(shard) > wallets
            });
            // Each may be over by the entry that fills it.
            let most = SMALL_POOLS.log_bytes + usize::from(SHARDS) * 1_024;
            assert!(servers.log_bytes(2) <= most, "{} bytes", servers.log_bytes(2));
            if !has_committed {
                break;
            }
        }
    }
    let share = SMALL_POOLS.log_bytes / 2 / usize::from(SHARDS);
    let held: Vec<_> = servers.hosts[2].replicas().map(|it| it.usage().log_bytes).collect();
    assert!(held[0] > 8 * share && held.iter().all(|&bytes| bytes >= share), "{held:?}");
    assert!((0..SHARDS).all(|shard| servers.wallets(shard) > before[usize::from(shard)]));
    // The leaders must keep the same entries, and what was there before.
    assert!(servers.log_bytes(0) <= SMALL_POOLS.log_bytes * 5 / 4);

    (servers.piece_steps, servers.pieces) = (0, VecDeque::new());
    servers.run_until(|it| it.copied(2).len() == SHARDS.into());
    servers.run(SECOND);
    assert!(servers.log_bytes(0).max(servers.log_bytes(2)) <= SMALL_POOLS.log_bytes / 2);
}

#[test]
fn floods_of_every_leader_stay_within_one_pool_and_leave_each_its_share() {
    for request in [read, issue] {
        let mut servers = Servers::new(SHARDS, 3, SMALL_POOLS);
        servers.is_cut = Box::new(|node| node.seat > 0);
        let admitted: Vec<_> = (0..SHARDS).map(|it| servers.flood(it, 5_000, request)).collect();
        let held: usize = servers.hosts[0].replicas().map(|it| it.usage().request_bytes).sum();
        // Every request holds at least this much.
        assert!(admitted.iter().sum::<usize>() * 256 <= held);
        assert!(held <= SMALL_POOLS.request_bytes, "{held} bytes");
        assert!(admitted.iter().all(|count| (50..5_000).contains(count)), "{admitted:?}");
        assert!(admitted[0] > admitted[usize::from(SHARDS) - 1], "{admitted:?}");
    }
}

#[test]
fn a_replica_that_is_alone_keeps_its_own_limits() {
    let mut servers = Servers::new(1, 3, SMALL_POOLS);
    servers.is_cut = Box::new(|node| node.seat > 0);
    assert_eq!([read, issue].map(|it| servers.flood(0, 20_000, it)), [20_000; 2]);
}

#[test]
fn only_a_few_books_are_frozen_for_a_disk_that_is_stalled_and_then_all_get_their_turn() {
    let mut servers = Servers::new(SHARDS, 1, Pools::default());
    servers.is_saving_stalled = true;
    (0..SHARDS).for_each(|shard| servers.open_wallets(shard, 3_000));
    servers.run(SECOND);
    let first: Vec<_> = servers.saving.drain(..).collect();
    assert_eq!(first.len(), FROZEN_MAX);

    for SnapshotOrder { node, snapshot, .. } in &first {
        servers.hosts[0].handle_snapshot_ended(*node, Some(snapshot.position));
    }
    servers.run(SECOND);
    assert_eq!(servers.saving.len(), usize::from(SHARDS) - FROZEN_MAX);
}

#[test]
fn books_are_not_kept_frozen_while_their_shard_depends_on_a_log_only_replica() {
    let mut servers = Servers::with_machines_behind(3, 1);
    servers.piece_steps = u32::MAX;
    servers.run_until(|it| it.hosts[2].replicas().all(Replica::is_log_only));
    servers.is_cut = Box::new(|node| node.seat == 1);
    servers.open_wallets(0, 2_000);
    let is_frozen = |it: &mut Servers| it.hosts[0].replicas().any(|it| it.usage().is_frozen);
    servers.run_until(is_frozen);
    servers.run(SECOND);
    assert!(!is_frozen(&mut servers));

    (servers.is_cut, servers.is_saving_stalled) = (Box::new(|_| false), true);
    servers.run_until(|it| it.saving.iter().any(|it| it.node == Node { shard: 0, seat: 0 }));
}

#[test]
fn a_change_to_the_cluster_file_is_sent_to_each_server_and_not_to_each_replica() {
    let mut servers = Servers::new(64, 5, Pools::default());
    let mut changed = Cluster::clone(&servers.cluster);
    changed.add_machine(Machine { name: "new".into(), ..changed.machines[0].clone() });
    servers.hosts[0].handle_cluster(&changed);
    let steps = servers.run_until(|it| it.hosts.iter().all(|host| **host.cluster() == changed));
    assert!(steps <= 5, "it took {steps} steps");
    servers.run(SECOND);
    assert!(servers.files_sent <= 2 * 5 * 4, "{} files were sent", servers.files_sent);
}

#[test]
fn a_cluster_file_that_is_lost_is_sent_again() {
    let mut servers = Servers::new(SHARDS, 3, Pools::default());
    let mut changed = Cluster::clone(&servers.cluster);
    changed.add_machine(Machine { name: "new".into(), ..changed.machines[0].clone() });
    servers.hosts[0].handle_cluster(&changed);
    servers.are_files_lost = true;
    servers.run(10);
    assert!(servers.files_sent >= 2 && **servers.hosts[2].cluster() != changed);
    servers.are_files_lost = false;
    servers.run_until(|it| it.hosts.iter().all(|host| **host.cluster() == changed));
}

#[test]
fn a_shard_that_has_a_joiner_borrows_to_keep_the_log_that_the_copy_will_need() {
    let mut servers = Servers::new(SHARDS, 3, SMALL_POOLS);
    let mut changed = Cluster::clone(&servers.cluster);
    changed.add_machine(Machine { name: "new".into(), ..changed.machines[0].clone() });
    changed.begin_joining(Node { shard: 0, seat: 2 }, "new", 1_000);
    servers.hosts[0].handle_cluster(&changed);
    for _ in 0..200 {
        (0..2).for_each(|shard| servers.open_wallets(shard, 50));
        servers.run(3);
    }
    let held: Vec<_> = servers.hosts[0].replicas().map(|it| it.usage().log_bytes).collect();
    let share = SMALL_POOLS.log_bytes / 2 / usize::from(SHARDS);
    assert!(held[0] > 4 * share && held[1] <= share, "{held:?}");
}

/// One replica has made a piece for its shard's joiner. In the same poll another learns of the next joiner,
/// which goes by the same name.
#[test]
fn a_snapshot_piece_for_one_joiner_does_not_go_to_the_next() {
    let mut servers = Servers::with_machines_behind(3, 1);
    servers.piece_steps = 10;
    servers.run_until(|it| !it.pieces.is_empty());
    let (_, piece) = servers.pieces.pop_front().unwrap();
    let (shard, clock) = (piece.from.shard, Now(servers.now));
    let is_for_joiner = |it: &Envelope| it.to.is_joiner() && it.message.is_snapshot_piece();
    let mut file = Cluster::clone(&servers.cluster);
    file.add_machine(Machine { name: "new".into(), ..file.machines[0].clone() });
    file.begin_joining(Node { shard, seat: 2 }, "new", 1_000);
    servers.hosts[0].handle_cluster(&file);
    let mut out = Output::default();
    out.peers.push(Envelope { to: Node::joiner(shard), ..piece });
    servers.hosts[0].poll(&clock, &mut out, |_, _| {});
    assert!(out.peers.iter().any(is_for_joiner));

    file.begin_joining(Node { shard, seat: 0 }, "new", 1_001);
    servers.hosts[1].handle_cluster(&file);
    servers.are_files_lost = true;
    let has_news = |it: &Envelope| it.message.cluster_file().is_some_and(|it| **it == file);
    servers.run_until(|it| it.last_lost_file.as_ref().is_some_and(has_news));
    let Envelope { from, message, .. } = servers.last_lost_file.take().unwrap();
    servers.hosts[0].handle_peer(from, Node { seat: 0, ..from }, Box::new(message));
    servers.hosts[0].poll(&Now(servers.now), &mut out, |_, _| {});
    assert_eq!(servers.hosts[0].cluster().joining(shard), file.joining(shard));
    assert!(!out.peers.iter().any(is_for_joiner));
}

/// As when a machine is started by mistake on an empty disk, and is soon stopped again.
#[test]
fn a_replica_whose_seat_was_claimed_by_a_dead_process_is_stopped_so_that_it_can_claim_again() {
    let (mut servers, node) = (Servers::new(1, 3, Pools::default()), Node { shard: 0, seat: 2 });
    let (cluster, snapshot) = (servers.cluster.clone(), Position::default());
    let mut twin = Host::new(cluster.clone(), servers.now);
    let (books, recovered) = (Books::new(0, 1), Recovered::new(Disk::Lost, snapshot));
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [7; 32] };
    twin.start(Replica::new(boot, MemoryArchive::default(), servers.now));
    let real = std::mem::replace(&mut servers.hosts[2], twin);
    servers.run(SECOND);
    servers.hosts[2] = real;
    servers
        .run_until(|it| it.hosts[2].replica(node).unwrap().trouble() == Some(Trouble::Superseded));

    let (mut out, clock) = (Output::default(), Now(servers.now + Duration::from_secs(2)));
    servers.hosts[2].poll(&clock, &mut out, |_, _| {});
    assert_eq!(out.stopped, [(node, Stop::Superseded)]);
}

#[test]
fn an_idle_cluster_makes_no_file_check_even_while_a_machine_is_down() {
    for (shards, seats) in [(1, 1), (4, 1), (1, 3), (4, 5)] {
        let mut servers = Servers::new(shards, seats, Pools::default());
        servers.run(10 * SECOND);
        servers.is_cut = Box::new(|node| node.seat == 2);
        servers.run(10 * SECOND);
        assert_eq!(servers.file_checks, 0, "with {shards} shards of {seats} seats");
    }
}

#[test]
fn a_bare_majority_makes_one_file_check_each_and_commits_within_2_s_of_meeting_again() {
    let mut servers = Servers::new(1, 3, Pools::default());
    servers.is_cut = Box::new(|_| true);
    servers.run(3 * SECOND);
    servers.is_cut = Box::new(|node| node.seat == 2);
    let steps = servers.run_until(|it| {
        it.open_wallets(0, 1);
        it.wallets(0) > 0
    });
    assert!(steps <= 2 * SECOND, "it took {steps} steps");
    servers.run(10 * SECOND);
    // Each asks the other once, and the machine that is down in all four rounds.
    assert_eq!(servers.file_checks, 2 * (1 + 4));
}

/// The file that replaces the machine of seat `liar`, and one in which that machine takes seat 0.
fn truth_and_forgery(servers: &Servers, liar: u8) -> (Cluster, Cluster) {
    let (name, mut truth) = (format!("m{liar}"), Cluster::clone(&servers.cluster));
    let mut forged = truth.clone();
    forged.move_seat(Node { shard: 0, seat: 0 }, &name, 9, &[0; 32]);
    truth.add_machine(Machine { name: "new".into(), ..truth.machines[usize::from(liar)].clone() });
    truth.move_seat(Node { shard: 0, seat: liar }, "new", 9, &[0; 32]);
    truth.remove_machine(&name);
    (truth, forged)
}

#[test]
fn a_server_that_returns_from_a_partition_does_not_believe_the_removed_machine_that_it_hears_first()
{
    let mut servers = Servers::new(1, 5, Pools::default());
    let taken = Node { shard: 0, seat: 0 };
    let (truth, forged) = truth_and_forgery(&servers, 4);
    servers.is_cut = Box::new(|node| node.seat >= 3);
    servers.hosts[0].handle_cluster(&truth);
    servers.run(3 * SECOND);
    let has_heard = |machine: usize| servers.hosts[machine].cluster().has_removed("m4");
    assert!(has_heard(2) && !has_heard(3));

    servers.hosts[4].handle_cluster(&forged);
    servers.is_cut = Box::new(|node| node.seat < 3);
    servers.run(SECOND / 2);
    servers.is_cut = Box::new(|node| node.seat == 4);
    servers.run(2 * SECOND);
    for host in &servers.hosts[..4] {
        assert!(host.cluster().has_removed("m4") && host.cluster().is_on(taken, "m0"));
    }
}

/// Machine 1 of three was away while machine 2 was removed. Says whether it has believed that one,
/// which it hears first, although machine 0 answers in time.
fn is_one_of_three_deceived(liar_removes_the_other: bool) -> bool {
    let mut servers = Servers::new(1, 3, Pools::default());
    let taken = Node { shard: 0, seat: 0 };
    let (truth, mut forged) = truth_and_forgery(&servers, 2);
    if liar_removes_the_other {
        forged.remove_machine("m0");
    }
    servers.is_cut = Box::new(|node| node.seat > 0);
    servers.hosts[0].handle_cluster(&truth);
    servers.run(3 * SECOND);

    servers.hosts[2].handle_cluster(&forged);
    servers.is_cut = Box::new(|node| node.seat == 0);
    servers.run(SECOND / 10);
    // Machine 0 answers the file check, but the liar's gossip gets through before its own.
    servers.is_cut = Box::new(|node| node.seat == 2);
    servers.are_files_lost = true;
    servers.run(SECOND / 2);
    servers.is_cut = Box::new(|node| node.seat == 0);
    servers.are_files_lost = false;
    // The liar may go on until its removal is known, since a real network then turns it away.
    let has_news = (0..200 * SECOND).any(|_| {
        servers.step();
        servers.hosts[1].cluster().epoch() > servers.cluster.epoch()
    });
    assert!(has_news || liar_removes_the_other, "it has not taken a file that nobody disputes");
    servers.hosts[1].cluster().is_on(taken, "m2")
}

#[test]
fn one_of_three_machines_is_not_deceived_if_the_other_answers_its_file_check() {
    assert!(!is_one_of_three_deceived(false));
}

#[test]
fn even_if_the_removed_machine_says_that_the_other_was_removed() {
    assert!(!is_one_of_three_deceived(true), "it has believed the removed machine");
}

/// Bug 280.
#[test]
fn a_server_that_hears_of_a_removal_during_its_file_check_drops_the_removed_machines_answer() {
    let mut servers = Servers::new(1, 3, Pools::default());
    let taken = Node { shard: 0, seat: 0 };
    let (truth, forged) = truth_and_forgery(&servers, 2);
    servers.is_cut = Box::new(|node| node.seat > 0);
    servers.hosts[0].handle_cluster(&truth);
    servers.run(3 * SECOND);

    servers.hosts[2].handle_cluster(&forged);
    servers.is_cut = Box::new(|node| node.seat == 0);
    servers.run(SECOND / 10);
    // `up` brings the news, so that machine 0's answer has none.
    servers.hosts[1].handle_cluster(&truth);
    servers.is_cut = Box::new(|node| node.seat == 2);
    servers.run(2 * SECOND);
    for host in &servers.hosts[..2] {
        assert!(host.cluster().is_on(taken, "m0"), "it has believed the removed machine");
    }
}

#[test]
fn a_server_hears_neither_of_two_machines_that_accuse_each_other_until_it_knows_which_is_removed() {
    let mut servers = Servers::new(1, 3, Pools::default());
    let [own, liar] = [1, 2].map(|seat| Node { shard: 0, seat });
    let (truth, mut forged) = truth_and_forgery(&servers, 2);
    forged.remove_machine("m0");
    servers.is_cut = Box::new(|node| node.seat > 0);
    servers.hosts[0].handle_cluster(&truth);
    servers.run(3 * SECOND);
    servers.hosts[1].note_read(servers.now);
    servers.hosts[1].handle_refusal(liar, forged.clone());
    servers.is_cut = Box::new(|node| node.seat == 2);

    // A refusal is no way around it, and nor is the silence after which another check would begin.
    for _ in 0..3 {
        servers.run(3 * SECOND);
        servers.hosts[1].handle_refusal(liar, forged.clone());
        assert_eq!(servers.hosts[1].cluster(), &servers.cluster);
    }
    assert!(!servers.hosts[0].replicas().any(Replica::is_leader));

    servers.hosts[1].handle_cluster(&truth);
    let steps = servers.run_until(|it| {
        it.open_wallets(0, 1);
        it.hosts[1].replica(own).unwrap().books().wallet_count() > 0
    });
    assert!(steps <= 3 * SECOND, "it took {steps} steps");
    assert_eq!(**servers.hosts[1].cluster(), truth);
}

/// Bug 280. The driver turns a removed machine away only after the next poll.
#[test]
fn a_removed_machine_is_not_heard_in_the_turn_that_brings_the_news() {
    for is_refusal in [false, true] {
        let mut servers = Servers::new(1, 3, Pools::default());
        let [taken, own, liar] = [0, 1, 2].map(|seat| Node { shard: 0, seat });
        let (truth, forged) = truth_and_forgery(&servers, 2);
        servers.hosts[2].handle_cluster(&forged);
        servers.are_files_lost = true;
        servers.run_until(|it| it.last_lost_file.as_ref().is_some_and(|file| file.from == liar));
        let lie = servers.last_lost_file.take().unwrap().message;
        // Another machine has been heard in this turn, so no file check is due.
        servers.hosts[1].handle_refusal(taken, Cluster::clone(&servers.cluster));

        servers.hosts[1].handle_cluster(&truth);
        if is_refusal {
            servers.hosts[1].handle_refusal(liar, forged);
        } else {
            servers.hosts[1].handle_peer(liar, own, Box::new(lie));
        }
        servers.is_cut = Box::new(|_| true);
        servers.run(SECOND);
        assert_eq!(**servers.hosts[1].cluster(), truth, "it has believed the removed machine");
    }
}

/// Bug 31.
#[test]
fn the_answer_that_ends_a_stalled_file_check_is_not_believed_if_its_machine_is_in_dispute() {
    let mut servers = Servers::new(1, 3, Pools::default());
    let [taken, _, liar] = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    let (truth, mut forged) = truth_and_forgery(&servers, 2);
    forged.remove_machine("m0");
    servers.is_cut = Box::new(|_| true);
    servers.run(3 * SECOND);
    servers.hosts[1].handle_refusal(liar, forged.clone());
    servers.hosts[1].handle_refusal(taken, truth);

    servers.now += Duration::from_secs(3);
    servers.hosts[1].note_read(servers.now);
    servers.hosts[1].handle_refusal(liar, forged);
    servers.run(3 * SECOND);
    assert_eq!(servers.hosts[1].cluster(), &servers.cluster, "it has believed the removed machine");
}

/// Only a follower's server is small. Opens 100 wallets on each of `shards`, and gives one of shard 0.
fn beside_a_small_follower(shards: &[u16]) -> (Servers, WalletId) {
    let pools = [10_000, 10_000, 320].map(|wallets| Pools { wallets, ..Pools::default() });
    let mut servers =
        Servers::uneven(3, &pools, Limits::default().evicted_entries, Some(VERSION_19));
    let payer = servers.new_wallets(0).next().unwrap();
    for &shard in shards {
        servers.open_wallets(shard, 100);
        servers.run(SECOND);
    }
    (servers, payer)
}

/// Bug 367.
#[test]
fn a_shard_stops_growing_once_any_of_its_servers_is_full() {
    let (mut servers, payer) = beside_a_small_follower(&[0, 1, 2, 2, 0]);
    assert_eq!([0, 1, 2].map(|shard| servers.wallets(shard)), [100, 100, 200]);
    servers.run(10 * SECOND);
    servers.open_wallets(0, 1);
    servers.run(SECOND);
    assert_eq!(servers.wallets(0), 100);

    // Holds still get an eighth of the pool, and each counts as eleven wallets.
    assert_eq!(ask_for_holds(&mut servers, payer, 19, 2 * SECOND), 4);
}

/// Funds a wallet of shard 0, asks for so many holds, and says how many the shard then has.
fn ask_for_holds(servers: &mut Servers, payer: WalletId, count: u32, gap: usize) -> u64 {
    for key in 0..=count {
        let (kind, amount) = if key == 0 {
            (Kind::Issue, 100)
        } else {
            (Kind::Hold { expires_in_ms: 3_600_000 }, 1)
        };
        let id = TransferId { wallet: payer, key: key.to_string().parse().unwrap() };
        let (transfer, after) = (Transfer::new(id, kind, Amount(amount)), Vec::new());
        servers.ask(
            0,
            1,
            Request::Submit { transfer, tier: Tier::Safe, handling: true.into(), after },
        );
        servers.run(gap);
    }
    let leader = servers.hosts[0].replica(Node { shard: 0, seat: 0 }).unwrap();
    leader.books().hold_count()
}

#[test]
fn a_burst_of_holds_overshoots_a_full_follower_only_until_its_next_report() {
    let (mut servers, payer) = beside_a_small_follower(&[0, 1, 2, 2]);
    // Four fill it, it reports once a second, and ten come in that time.
    let holds = ask_for_holds(&mut servers, payer, 60, SECOND / 10);
    assert!((4..=4 + 10).contains(&holds), "{holds}");
}
