//! Leaders inside whole replicas, where no story reaches: a halted channel, 64 shards, thousands of
//! overdrafts, and the checks that a replica makes before its leader sees a call.

mod chains;

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_ledger::{
    Amount, Books, Kind, MemoryArchive, Op, Reason, ShardId, ShardMap, Status, Tier, Transfer,
    TransferId, WalletId,
};
use tollgate_shard::{Leader, LinkMessage};
use tollgate_wire::{
    Call, Cluster, Node, Placement, Refusal, Reply, Request, Settings, Shard, Token,
};

use crate::{Boot, Output, PeerMessage, Replica};

const STEP: Duration = Duration::from_millis(1);
const DECLINED: Result<Status, Refusal> = Ok(Status::Rejected(Reason::InsufficientFunds));

struct TestCluster {
    now: Instant,
    shards: u16,
    seats: u8,
    /// By shard, and then by seat.
    replicas: Vec<Replica<MemoryArchive>>,
    /// How long a message takes, and those that are under way.
    delay: Duration,
    messages: VecDeque<(Instant, Node, Node, PeerMessage)>,
    /// The shard that neither hears nor is heard.
    away: Option<ShardId>,
    requests: u64,
    answers: Vec<Result<Reply, Refusal>>,
    /// The number of each request that has been answered, in the order of the answers.
    answered: Vec<u64>,
}

impl TestCluster {
    fn start(shards: u16, seats: u8, delay: Duration) -> Self {
        Self::start_with_root(shards, seats, delay, None)
    }

    /// Session 0 shows the root token, if there is one.
    fn start_with_root(shards: u16, seats: u8, delay: Duration, root: Option<&Token>) -> Self {
        let list = |items: Vec<String>| format!("[{}]", items.join(","));
        let machine = |seat| {
            format!("{{ name = 'm{seat}', host = 'm{seat}', zone = 'z', gateway_port = 1 }}")
        };
        let shard = |shard: u16| {
            let seat = |seat| format!("{{ machine = 'm{seat}', port = {} }}", shard + 2);
            format!("{{ seats = {} }}", list((0..seats).map(seat).collect()))
        };
        let file = format!(
            "id = 'ours'\nrevision = 1\nmachines = {}\nshards = {}",
            list((0..seats).map(machine).collect()),
            list((0..shards).map(shard).collect())
        );
        let root_token_hash = root.map(|root| blake3::Hash::from(root.hash()).to_string());
        let cluster = std::sync::Arc::new(Cluster { root_token_hash, ..file.parse().unwrap() });
        let now = Instant::now();
        let boot = |node: Node| {
            let (books, snapshot) = (Books::new(node.shard, shards), Position::default());
            let (recovered, entropy) = (Recovered::new(Disk::Founding, snapshot), [node.seat; 32]);
            let boot = Boot { cluster: cluster.clone(), node, books, snapshot, recovered, entropy };
            let mut replica = Replica::new(boot, MemoryArchive::default(), now);
            replica.handle_call(now, 0, Call::Token(root.cloned()));
            replica
        };
        let nodes = (0..shards).flat_map(|shard| (0..seats).map(move |seat| Node { shard, seat }));
        let (replicas, messages, answers) =
            (nodes.map(boot).collect(), VecDeque::new(), Vec::new());
        let mut it = Self {
            now,
            shards,
            seats,
            replicas,
            delay,
            messages,
            away: None,
            requests: 0,
            answers,
            answered: Vec::new(),
        };
        it.run_until(|it| {
            let leaders = it.replicas.iter().filter_map(|replica| replica.leader.as_ref());
            let linked =
                leaders.filter(|leader| leader.peers().neighbours().len() + 1 == shards.into());
            linked.count() == shards.into()
        });
        it
    }

    fn step(&mut self) {
        self.now += STEP;
        while let Some((_, from, to, message)) = self.messages.pop_front_if(|it| it.0 <= self.now) {
            if self.away.is_none_or(|away| (from.shard == away) == (to.shard == away)) {
                let index = usize::from(to.shard) * usize::from(self.seats) + usize::from(to.seat);
                self.replicas[index].handle_peer(self.now, from, message);
            }
        }
        for replica in &mut self.replicas {
            let (from, due, mut out) = (replica.node(), self.now + self.delay, Output::default());
            replica.poll(self.now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            self.answered.extend(out.clients.iter().map(|(_, it, _)| it.request));
            self.answers.extend(out.clients.into_iter().map(|(_, it, _)| it.result));
            let sent = out.peers.into_iter().filter(|(to, _)| !to.is_joiner());
            self.messages.extend(sent.map(|(to, message)| (due, from, to, message)));
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let end = self.now + Duration::from_secs(20);
        while !is_done(self) {
            assert!(self.now < end, "it did not happen");
            self.step();
        }
    }

    fn wait(&mut self, time: Duration) {
        let end = self.now + time;
        self.run_until(|it| it.now >= end);
    }

    fn leader(&mut self, shard: ShardId) -> &mut Replica<MemoryArchive> {
        self.replicas.iter_mut().find(|it| it.node().shard == shard && it.is_leader()).unwrap()
    }

    fn halt(&mut self, shard: ShardId, peer: ShardId) {
        self.leader(shard).leader.as_mut().unwrap().peers_mut().halt(peer);
    }

    /// Sends all of these at once, and gives their answers in the order in which they came.
    fn ask(&mut self, requests: Vec<(ShardId, Request)>) -> Vec<Result<Reply, Refusal>> {
        let (now, count) = (self.now, requests.len());
        for (number, (shard, request)) in (0..).zip(requests) {
            self.leader(shard).handle_call(now, 0, Call::Request(number, request));
        }
        self.run_until(|it| it.answers.len() == count);
        std::mem::take(&mut self.answers)
    }

    /// Opens so many empty wallets on `shard`.
    fn open(&mut self, shard: ShardId, count: usize) -> Vec<WalletId> {
        let all = (1..)
            .filter_map(WalletId::new)
            .filter(|&it| ShardMap::first(self.shards).shard_of(it) == shard);
        let wallets = Vec::from_iter(all.take(count));
        self.ask(vec![(shard, Request::Open(wallets.clone()))]).remove(0).unwrap();
        wallets
    }

    /// Has each of these empty wallets redeem something, all at once.
    fn overdraw(&mut self, wallets: &[WalletId]) -> Vec<Result<Status, Refusal>> {
        self.requests += 1;
        let request = |&wallet: &WalletId| {
            let id = TransferId { wallet, key: self.requests.to_string().parse().unwrap() };
            let transfer = Transfer::new(id, Kind::Redemption, Amount(1));
            let (tier, after) = (Tier::Safe, Vec::new());
            (
                ShardMap::first(self.shards).shard_of(wallet),
                Request::Submit { transfer, tier, handling: false.into(), after },
            )
        };
        let status = |reply| match reply {
            Reply::Answer(answer) => answer.status,
            other => panic!("a transfer gave {other:?}"),
        };
        let answers = self.ask(wallets.iter().map(request).collect());
        answers.into_iter().map(|answer| answer.map(status)).collect()
    }

    /// Has an empty wallet redeem something, and does not wait for the answer.
    fn send_overdraft(&mut self, wallet: WalletId, number: u64) {
        let id = TransferId { wallet, key: format!("lone-{number}").parse().unwrap() };
        let transfer = Transfer::new(id, Kind::Redemption, Amount(1));
        let (tier, after, now) = (Tier::Safe, Vec::new(), self.now);
        let request = Request::Submit { transfer, tier, handling: false.into(), after };
        self.leader(ShardMap::first(self.shards).shard_of(wallet)).handle_call(
            now,
            0,
            Call::Request(number, request),
        );
    }

    /// Demands that overdrafts on both ends of a halted channel are declined, at first and later.
    fn assert_declines_despite_halt(mut self, shard: ShardId, peer: ShardId) {
        let wallets = [self.open(shard, 1)[0], self.open(peer, 1)[0]];
        self.halt(shard, peer);
        for round in 0..4 {
            let answers = self.overdraw(&wallets);
            assert_eq!(answers, [DECLINED; 2], "{shard} has halted {peer}, in round {round}");
            self.wait(Duration::from_millis(600));
        }
    }
}

#[test]
fn a_halted_channel_stops_no_declines_even_if_one_end_is_the_usual_hub() {
    for (shard, peer) in [(0, 1), (1, 0), (1, 2), (0, 2)] {
        TestCluster::start(3, 1, STEP).assert_declines_despite_halt(shard, peer);
    }
}

/// A reply takes a round trip to the hub and another for the read index, each of 30 ms.
#[test]
fn nor_does_it_across_zones() {
    for (shard, peer) in [(0, 1), (0, 2)] {
        TestCluster::start(3, 3, 15 * STEP).assert_declines_despite_halt(shard, peer);
    }
}

/// Shard 0 hears shard 3 only through shard 1, and shard 4 only through shard 2.
#[test]
fn nor_do_two_that_only_different_hubs_can_bridge() {
    let mut cluster = TestCluster::start(5, 1, STEP);
    let wallets = cluster.open(0, 100);
    for (shard, peer) in [(0, 3), (0, 4), (1, 4), (2, 3)] {
        cluster.halt(shard, peer);
    }
    for count in [1, 1, 1, 1, 1, 1, 100, 100] {
        assert_eq!(cluster.overdraw(&wallets[..count]), vec![DECLINED; count]);
        cluster.wait(Duration::from_millis(600));
    }

    // Nobody waits for a hub that has gone, although it was the only way to shard 4.
    cluster.away = Some(2);
    for most in [1_500 * STEP, 20 * STEP, 20 * STEP] {
        let (start, answers) = (cluster.now, cluster.overdraw(&wallets[..1]));
        assert!(matches!(answers[..], [Err(Refusal::FundsPending(Some(2 | 4)))]), "{answers:?}");
        assert!(cluster.now - start <= most, "it took {:?}", cluster.now - start);
    }
    cluster.away = None;
    cluster.wait(500 * STEP);
    assert_eq!(cluster.overdraw(&wallets[..1]), [DECLINED]);
}

/// An overdraft that comes between a call and its detour needs the word of both hubs too.
#[test]
fn overdrafts_that_overlap_are_declined_behind_those_two() {
    let mut cluster = TestCluster::start(5, 1, STEP);
    let wallets = cluster.open(0, 2);
    for (shard, peer) in [(0, 3), (0, 4), (1, 4), (2, 3)] {
        cluster.halt(shard, peer);
    }
    for _ in 0..6 {
        assert_eq!(cluster.overdraw(&wallets[..1]), [DECLINED]);
        cluster.wait(Duration::from_millis(600));
    }
    for gap in 1..20 {
        for (number, &wallet) in (2 * u64::from(gap)..).zip(&wallets) {
            cluster.send_overdraft(wallet, number);
            cluster.wait(gap * STEP);
        }
        cluster.wait(Duration::from_millis(600));
        let declined = DECLINED.map(|status| Reply::Answer(status.into()));
        assert_eq!(std::mem::take(&mut cluster.answers), vec![declined; 2], "{gap} ms apart");
    }
}

/// The results of calls and of detours then come in any order.
#[test]
fn and_so_is_a_steady_stream_of_them() {
    let mut cluster = TestCluster::start(6, 3, STEP);
    let wallets = cluster.open(0, 1);
    for (shard, peer) in [(0, 3), (0, 4), (1, 4), (2, 3), (5, 3), (5, 4)] {
        cluster.halt(shard, peer);
    }
    for _ in 0..8 {
        cluster.overdraw(&wallets);
        cluster.wait(Duration::from_millis(600));
    }
    for number in 0..1_000 {
        cluster.send_overdraft(wallets[0], number);
        cluster.step();
    }
    cluster.run_until(|it| it.answers.len() == 1_000);
    assert_eq!(cluster.answers.iter().filter(|it| it.is_err()).count(), 0);
}

/// The hubs have been proven, and their results keep coming. Each shard is away in its turn.
#[test]
fn but_none_that_comes_once_a_shard_is_away() {
    for away in 1..5 {
        let mut cluster = TestCluster::start(5, 1, STEP);
        let wallets = cluster.open(0, 2);
        for (shard, peer) in [(0, 3), (0, 4), (1, 4), (2, 3)] {
            cluster.halt(shard, peer);
        }
        for _ in 0..6 {
            assert_eq!(cluster.overdraw(&wallets[..1]), [DECLINED]);
            cluster.wait(Duration::from_millis(600));
        }
        for number in 0..1_000 {
            cluster.away = (number >= 100).then_some(away);
            cluster.send_overdraft(wallets[usize::from(number >= 100)], number);
            cluster.wait(2 * STEP);
        }
        cluster.run_until(|it| it.answers.len() == 1_000);
        let leader = cluster.leader(0);
        let is_decided = |wallet: WalletId, number| {
            let id = format!("{wallet}:lone-{number}").parse().unwrap();
            leader.books().knows(&id, leader.archive())
        };
        assert!(is_decided(wallets[0], 0));
        assert!(!(100..1_000).any(|number| is_decided(wallets[1], number)), "without {away}");
    }
}

#[test]
fn across_zones_a_decline_needs_no_second_call() {
    let mut cluster = TestCluster::start(3, 3, 15 * STEP);
    let wallets = cluster.open(0, 1);
    for _ in 0..3 {
        let start = cluster.now;
        assert_eq!(cluster.overdraw(&wallets), [DECLINED]);
        // The call, the poll, the read index and the commit take a round trip each.
        assert!(cluster.now - start < 135 * STEP, "it took {:?}", cluster.now - start);
        cluster.wait(100 * STEP);
    }
}

#[test]
fn at_64_shards_a_halted_channel_stops_no_declines_and_a_shard_that_is_away_holds_up_no_answer() {
    let mut cluster = TestCluster::start(64, 1, STEP);
    let wallets = Vec::from_iter((0..63).map(|shard| cluster.open(shard, 1)[0]));
    cluster.halt(1, 40);
    assert_eq!(cluster.overdraw(&wallets), [DECLINED; 63]);

    cluster.away = Some(63);
    for most in [1_500 * STEP, 20 * STEP] {
        let (start, answers) = (cluster.now, cluster.overdraw(&wallets));
        let named = answers.iter().filter(|it| **it == Err(Refusal::FundsPending(Some(63))));
        assert_eq!(named.count(), 63, "{answers:?}");
        assert!(cluster.now - start <= most, "it took {:?}", cluster.now - start);
    }
    cluster.away = None;
    cluster.wait(500 * STEP);
    assert_eq!(cluster.overdraw(&wallets), [DECLINED; 63]);
}

/// A call names only so many wallets, and the rest are told to try again.
#[test]
fn more_overdrafts_than_a_call_can_name_are_declined_in_turn_behind_a_halted_channel() {
    let mut cluster = TestCluster::start(3, 1, STEP);
    // A roll call names 1,024 wallets at most.
    let wallets = cluster.open(0, 3 * 1_024);
    cluster.halt(0, 2);
    // So many are called directly at first, which shows that the shard is silent.
    assert_eq!(cluster.overdraw(&wallets[..10]), [DECLINED; 10]);
    let mut left = wallets.len();
    for _ in 0..3 {
        cluster.wait(Duration::from_millis(1_100));
        let answers = cluster.overdraw(&wallets[..left]);
        left = answers.iter().filter(|it| **it == Err(Refusal::FundsPending(Some(2)))).count();
    }
    assert_eq!(left, 0);
}

/// A shard that has halted a channel on an old disk may come back on its true one, and then lead
/// in an earlier term.
#[test]
fn a_notice_of_a_halt_does_not_outlast_an_answer_over_that_channel() {
    let mut cluster = TestCluster::start(2, 1, STEP);
    let is_halted =
        |it: &mut TestCluster| it.leader(0).leader.as_ref().unwrap().peers().is_halted(1);
    let term = cluster.leader(1).leader.as_ref().unwrap().term() + 5;
    let notice = crate::message::Body::Link(LinkMessage::Halted(term));
    let now = cluster.now;
    cluster.leader(0).handle_peer(now, Node { shard: 1, seat: 0 }, notice.into());
    assert!(is_halted(&mut cluster));
    cluster.wait(Duration::from_secs(10));
    assert!(!is_halted(&mut cluster));
}

#[test]
fn but_it_stands_for_as_long_as_the_halt() {
    let mut cluster = TestCluster::start(2, 3, STEP);
    cluster.halt(1, 0);
    cluster.wait(Duration::from_secs(7));
    for _ in 0..10_000 {
        cluster.step();
        assert!(cluster.leader(0).leader.as_ref().unwrap().peers().is_halted(1));
    }
}

/// Shard 0 of two, whose root token this is, with a leader that has a link to the other.
fn linked_replica(now: Instant, root: &Token, checkpoint: u64) -> Replica<MemoryArchive> {
    let shard = Shard::new(vec![Placement::first("m", 1)]);
    let cluster = Cluster {
        id: "ours".into(),
        revision: 1,
        dev: false,
        root_token_hash: Some(blake3::Hash::from(root.hash()).to_string()),
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: Vec::new(),
        shards: vec![shard; 2],
    };
    let (mut books, mut archive) = (Books::new(0, 2), MemoryArchive::default());
    for op in [Op::Begin(1, [0; 32], 0), Op::Cut(checkpoint)] {
        books.apply(&op, 0, &mut archive).unwrap();
    }
    let (node, snapshot) = (Node { shard: 0, seat: 0 }, Position::default());
    let recovered = Recovered::new(Disk::Founding, snapshot);
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy: [0; 32] };
    let mut replica = Replica::new(boot, archive, now);
    let cx = &mut replica.state.at(now);
    let mut leader = Leader::new(cx, 0, 1, (0, 1), &Settings::default());
    leader.handle_link(cx, Node { shard: 1, seat: 0 }, LinkMessage::Hello(1, None));
    replica.leader = Some(leader);
    replica
}

#[test]
fn an_offer_that_is_gathering_leaves_when_a_client_with_a_token_hurries_it() {
    let root = Token::from("root");
    let mut cluster = TestCluster::start_with_root(2, 1, STEP, Some(&root));
    let (payer, payee) = (cluster.open(0, 1)[0], cluster.open(1, 1)[0]);
    let submit = |key: u64, kind, amount| {
        let id = TransferId { wallet: payer, key: key.to_string().parse().unwrap() };
        let transfer = Transfer::new(id, kind, Amount(amount));
        Request::Submit { transfer, tier: Tier::Instant, handling: false.into(), after: Vec::new() }
    };
    cluster.ask(vec![(0, submit(0, Kind::Issue, 100))]).remove(0).unwrap();
    let (now, mut replica) = (cluster.now, cluster.replicas.remove(0));
    let has_sent = |replica: &mut Replica<_>| {
        let mut out = Output::default();
        replica.poll(now, 0, &mut out);
        !out.peers.is_empty()
    };
    // No time passes, so the budget runs out.
    assert!((1..100).any(|key| {
        replica.handle_call(now, 0, Call::Request(key, submit(key, Kind::Payment(payee), 1)));
        !has_sent(&mut replica)
    }));
    let mut hurry = |token, to| {
        replica.handle_call(now, 7, Call::Token(token));
        replica.handle_call(now, 7, Call::Hurry(to));
        has_sent(&mut replica)
    };
    assert!(!hurry(None, 1) && !hurry(Some("guess".into()), 1));
    assert!(!hurry(Some(root.clone()), 0) && !hurry(Some(root.clone()), ShardId::MAX));
    assert!(hurry(Some(root.clone()), 1));
    assert!(!hurry(Some(root), 1), "nothing is left to hurry");
}

#[test]
fn the_checkpoint_with_the_last_number_can_be_asked_for() {
    let (now, root) = (Instant::now(), Token::from("root"));
    let mut replica = linked_replica(now, &root, u64::MAX);
    replica.handle_call(now, 7, Call::Token(Some(root)));
    replica.handle_call(now, 7, Call::Request(1, Request::Checkpoint(u64::MAX)));
    let (leader, cx) = (replica.leader.as_mut().unwrap(), &mut replica.state.at(now));
    leader.handle_read_index(cx, 1);
    (0..2).for_each(|_| _ = replica.lead(0));
    // It was cut before this replica started, so there is no sum.
    let answers = Vec::from_iter(replica.state.out.clients.iter().map(|(_, it, _)| &it.result));
    assert_eq!(answers, [&Err(Refusal::CheckpointGone(u64::MAX))]);
}

#[test]
fn a_status_claims_no_office_that_consensus_does_not_hold() {
    let now = Instant::now();
    let status = linked_replica(now, &Token::from("root"), 1).status(now);
    assert!(status.leader.is_none() && status.role != tollgate_wire::Role::Leader);
}

/// The change may be the last thing that is applied in a turn, after the leader's own poll.
#[test]
fn a_lot_goes_in_the_turn_that_shortens_its_timeout() {
    let mut cluster = TestCluster::start(2, 3, 5 * STEP);
    let (payer, payee) = (cluster.open(0, 1)[0], cluster.open(1, 1)[0]);
    for (key, kind, tier) in
        [("fund", Kind::Issue, Tier::Safe), ("pay", Kind::Payment(payee), Tier::Instant)]
    {
        let id = TransferId { wallet: payer, key: key.parse().unwrap() };
        let transfer = Transfer::new(id, kind, Amount(1));
        cluster.ask(vec![(
            0,
            Request::Submit { transfer, tier, handling: false.into(), after: vec![] },
        )]);
    }
    cluster.run_until(|it| it.replicas.iter().any(|replica| !replica.lots().is_empty()));
    cluster.away = Some(0);
    cluster.wait(200 * STEP);
    let (now, replica) = (cluster.now, cluster.leader(1));
    assert_eq!(replica.lots().len(), 1);
    let settings = Settings { pending_timeout_ms: 100, ..Settings::default() };
    replica.leader.as_mut().unwrap().reconfigure(&mut replica.state.at(now), settings);
    assert_eq!(replica.lots().len(), 0);
}

/// Each of three spends follows the acknowledgment of its own funding, so no order declines any.
#[test]
fn a_spend_is_not_declined_for_what_a_later_one_took_during_its_roll_call() {
    let mut cluster = TestCluster::start(2, 1, STEP);
    let [wallet, source] = [0, 1].map(|shard| cluster.open(shard, 1)[0]);
    cluster.wait(Duration::from_secs(1));
    // Sends a transfer, lets time pass, and gives all that shard 1 has sent meanwhile, undelivered.
    let send = |cluster: &mut TestCluster, wallet: WalletId, kind, amount| {
        cluster.requests += 1;
        let id = TransferId { wallet, key: cluster.requests.to_string().parse().unwrap() };
        let (transfer, now) = (Transfer::new(id, kind, Amount(amount)), cluster.now);
        let request = Request::Submit {
            transfer,
            tier: Tier::Fast,
            handling: false.into(),
            after: Vec::new(),
        };
        cluster.leader(ShardMap::first(2).shard_of(wallet)).handle_call(
            now,
            0,
            Call::Request(0, request),
        );
        let mut held = VecDeque::new();
        for _ in 0..20 {
            cluster.step();
            let (late, others): (VecDeque<_>, _) =
                cluster.messages.drain(..).partition(|it| it.1.shard == 1);
            held.extend(late);
            cluster.messages = others;
        }
        held
    };
    let pay = Kind::Payment(wallet);
    let first = [
        (source, Kind::Issue, 90),
        (wallet, Kind::Issue, 100),
        (source, pay, 40),
        (wallet, Kind::Redemption, 40),
        (wallet, Kind::Redemption, 100),
    ];
    let mut up_to_the_roll_call = VecDeque::new();
    for (payer, kind, amount) in first {
        up_to_the_roll_call.extend(send(&mut cluster, payer, kind, amount));
    }
    let mut after_it = send(&mut cluster, source, pay, 50);
    after_it.extend(send(&mut cluster, wallet, Kind::Redemption, 50));
    assert_eq!(cluster.answers.iter().flatten().count(), 5, "the spend of 50 waits behind the 100");

    cluster.messages.extend(up_to_the_roll_call);
    after_it.extend(send(&mut cluster, source, Kind::Issue, 1));
    cluster.messages.extend(after_it);
    cluster.wait(50 * STEP);
    assert!(!cluster.answers.contains(&DECLINED.map(|status| Reply::Answer(status.into()))));
    assert_eq!(cluster.leader(0).books().wallet(wallet).unwrap().balance, Amount::ZERO);
}
