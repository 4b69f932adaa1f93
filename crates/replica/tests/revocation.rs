//! Once its revocation has succeeded, a token changes nothing, reads no balance or secret, and
//! holds no memory, whatever it asks and whatever the replica has missed.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_ledger::{
    Amount, Books, Grant, Kind, MemoryArchive, Reason, Scope, Status, Tier, Transfer, TransferId,
    WalletId,
};
use tollgate_replica::{Boot, Output, Replica, Session};
use tollgate_wire::{
    Call, Cluster, Cursor, Fault, Machine, Move, Node, Order, Refusal, Reply, Request,
    StatementQuery, Ticket, Token,
};

const SEATS: usize = 3;
const STEP: Duration = Duration::from_millis(5);
/// The sessions of the operator, and of whoever has stolen the root token.
const OPERATOR: Session = 1;
const THIEF: Session = 2;

type Answer = Result<Reply, Refusal>;

/// One shard of three replicas, in memory.
struct Shard {
    replicas: Vec<Replica<MemoryArchive>>,
    now: Instant,
    /// The seat that neither hears nor is heard.
    cut_off: Option<usize>,
    /// That seat does not run either.
    is_paused: bool,
    requests: u64,
    answers: Vec<(u64, Answer)>,
}

fn cluster() -> Cluster {
    let root = blake3::Hash::from(Token::from("root").hash());
    let machine =
        |name| format!("{{ name = '{name}', host = '{name}', zone = 'z', gateway_port = 1 }}");
    let seat = |name| format!("{{ machine = '{name}', port = 2 }}");
    let (machines, seats) =
        (["a", "b", "c", "d"].map(machine).join(","), ["a", "b", "c"].map(seat).join(","));
    let head = format!("id = 'ours'\nrevision = 1\nfirst_version = 19\nroot_token_hash = '{root}'");
    format!("{head}\nmachines = [{machines}]\nshards = [{{ seats = [{seats}] }}]").parse().unwrap()
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn id(key: &str) -> TransferId {
    TransferId { wallet: wallet(1), key: key.parse().unwrap() }
}

fn submit(key: &str, kind: Kind, amount: u64, tier: Tier) -> Request {
    let transfer = Transfer::new(id(key), kind, Amount(amount));
    Request::Submit { transfer, tier, handling: true.into(), after: Vec::new() }
}

fn grant(name: &str, scopes: &[Scope]) -> Request {
    let token = Token::from(name).hash();
    Request::Grant(Box::new(Grant { token, name: name.into(), scopes: scopes.into() }))
}

impl Shard {
    /// Wallet 1 has money, wallets 2 and 3 are open, and checkpoint 1 can be read.
    fn start() -> Self {
        let (replicas, now, answers) = (Vec::new(), Instant::now(), Vec::new());
        let mut it = Self { replicas, now, cut_off: None, is_paused: false, requests: 0, answers };
        it.replicas = (0..SEATS).map(|seat| it.boot(seat, Disk::Founding)).collect();
        for request in [
            grant("operator", &Scope::ALL),
            Request::Open([1, 2, 3].map(wallet).into()),
            submit("funds", Kind::Issue, 101, Tier::Safe),
            submit("cart", Kind::Hold { expires_in_ms: 3_600_000 }, 1, Tier::Safe),
            Request::Checkpoint(1),
        ] {
            it.ask(THIEF, request).unwrap();
        }
        it
    }

    fn boot(&self, seat: usize, disk: Disk) -> Replica<MemoryArchive> {
        let (node, snapshot) = (Node { shard: 0, seat: seat as u8 }, Position::default());
        let (books, recovered) = (Books::new(0, 1), Recovered::new(disk, snapshot));
        let entropy = [node.seat; 32];
        let boot = Boot { cluster: cluster().into(), node, books, snapshot, recovered, entropy };
        let mut replica = Replica::new(boot, MemoryArchive::default(), self.now);
        for (session, token) in [(OPERATOR, "operator"), (THIEF, "root")] {
            replica.handle_call(self.now, session, Call::Token(Some(token.into())));
        }
        replica
    }

    fn step(&mut self) {
        self.now += STEP;
        for seat in (0..SEATS).filter(|&seat| !self.is_paused || self.cut_off != Some(seat)) {
            let (replica, mut out) = (&mut self.replicas[seat], Output::default());
            replica.poll(self.now, 0, &mut out);
            out.writes.iter().for_each(|write| replica.handle_synced(write.number));
            for file in out.moves {
                let digest = file.digest();
                replica.adopt_cluster(self.now, &file.into(), digest);
            }
            out.snapshot.iter().for_each(|it| replica.handle_snapshot_saved(self.now, it.position));
            out.books_to_sum.iter().for_each(|books| replica.handle_summed(books.cut()));
            self.answers.extend(out.clients.into_iter().map(|(_, it, _)| (it.request, it.result)));
            let from = replica.node();
            for (to, message) in out.peers.into_iter().filter(|(to, _)| !to.is_joiner()) {
                let to = usize::from(to.seat);
                if ![Some(seat), Some(to)].contains(&self.cut_off) {
                    self.replicas[to].handle_peer(self.now, from, message);
                }
            }
        }
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds * 1_000 / STEP.as_millis() as u32).for_each(|_| self.step());
    }

    fn until<T>(&mut self, look: impl Fn(&Self) -> Option<T>) -> T {
        let found = (0..10_000).find_map(|_| {
            let found = look(self);
            found.is_none().then(|| self.step());
            found
        });
        found.expect("it happens within 50 seconds")
    }

    fn leader(&mut self) -> usize {
        self.until(|it| {
            (0..SEATS).find(|&seat| it.replicas[seat].is_leader() && it.cut_off != Some(seat))
        })
    }

    fn send(&mut self, seat: usize, session: Session, request: Request) -> u64 {
        self.requests += 1;
        self.replicas[seat].handle_call(self.now, session, Call::Request(self.requests, request));
        self.requests
    }

    fn answer(&mut self, request: u64) -> Answer {
        self.until(|it| it.answers.iter().find(|it| it.0 == request).map(|it| it.1.clone()))
    }

    fn ask(&mut self, session: Session, request: Request) -> Answer {
        let leader = self.leader();
        if request.is_asked_twice() {
            self.send(leader, session, request.clone());
        }
        let request = self.send(leader, session, request);
        self.answer(request)
    }

    fn revoke_root(&mut self) {
        assert_eq!(self.ask(OPERATOR, grant("root", &[])), Ok(Reply::Done));
    }

    /// All that a request could change, as the leader has it.
    fn state(&mut self) -> String {
        let leader = self.leader();
        let books = self.replicas[leader].books();
        let wallets = [1, 2, 3, 4].map(|it| books.wallet(wallet(it)));
        let files = Vec::from_iter(self.replicas.iter().map(Replica::cluster));
        format!("{:?}", (wallets, books.grants(), books.overrides(), books.checkpoint(), files))
    }

    /// Sends `seat` every request with the revoked token, and then lets it catch up.
    fn assert_powerless_at(mut self, seat: usize) {
        let before = self.state();
        let repeats = requests().into_iter().filter(Request::is_asked_twice);
        let all = requests().into_iter().chain(repeats);
        let sent = Vec::from_iter(all.map(|it| (self.send(seat, THIEF, it.clone()), it)));
        self.is_paused = false;
        self.run(3);
        assert_eq!(self.replicas[seat].usage().request_bytes, 0);
        self.cut_off = None;
        self.run(3);
        let is_served = |number| self.answers.iter().any(|it| it.0 == number && it.1.is_ok());
        let served = sent.iter().filter(|(number, it)| !is_harmless(it) && is_served(*number));
        assert_eq!(Vec::from_iter(served.map(|(_, request)| request)), Vec::<&Request>::new());
        assert_eq!(self.state(), before);
    }
}

/// Whether a replica that has missed a revocation may serve this.
fn is_harmless(request: &Request) -> bool {
    match request {
        // Anybody may ask these.
        Request::Ping | Request::Describe | Request::Serves(..) | Request::Ready => true,
        // It holds no balance and no secret, and is most needed from a replica that is cut off.
        Request::Status => true,
        Request::Submit { .. }
        | Request::Group(_)
        | Request::Cancel(_)
        | Request::Lookup { .. }
        | Request::Open(_)
        | Request::OpenAs(..)
        | Request::Close(_)
        | Request::CloseAfter(..)
        | Request::Void(_)
        | Request::Run(_)
        | Request::Freeze(..)
        | Request::Bound(..)
        | Request::Balances(_)
        | Request::History { .. }
        | Request::Statement(_)
        | Request::Span(_)
        | Request::Search(..)
        | Request::Holds { .. }
        | Request::RecentHistory { .. }
        | Request::Feed { .. }
        | Request::Checkpoint(_)
        | Request::CutFrom { .. }
        | Request::Pages { .. }
        | Request::Keep { .. }
        | Request::Recover(_)
        | Request::Reshard(_)
        | Request::Lots
        | Request::Wallets(_)
        | Request::Grant(_)
        | Request::Grants
        | Request::GrantWithin(_)
        | Request::TokenLimits
        | Request::AdminActs
        | Request::HandOver(_)
        | Request::Reconfigure(_)
        | Request::Fault(_)
        | Request::Set(_)
        | Request::Store(_)
        | Request::Upgrade(_)
        | Request::Authorize(_)
        | Request::Move(_)
        | Request::CopyAndMove(_) => false,
    }
}

fn requests() -> Vec<Request> {
    let mut forged = cluster();
    forged.add_machine(Machine { name: "planted".into(), ..forged.machines[0].clone() });
    let order = Move { seat: 2, generation: 0, machine: "d".into(), port: 2 };
    vec![
        submit("instant", Kind::Payment(wallet(2)), 1, Tier::Instant),
        submit("safe", Kind::Issue, 1, Tier::Safe),
        Request::Lookup { id: id("funds"), ticket: None, wait: Tier::Instant },
        Request::Cancel(Transfer::new(id("funds"), Kind::Issue, Amount(1))),
        Request::Group(vec![tollgate_wire::Member::new(
            Transfer::new(id("member"), Kind::Payment(wallet(2)), Amount(1)),
            Tier::Fast,
        )]),
        Request::Open(vec![wallet(4)]),
        Request::OpenAs(vec![wallet(5)], "EUR".parse().unwrap()),
        Request::Close(wallet(3)),
        Request::CloseAfter(wallet(3), 0),
        Request::Void(id("cart")),
        Request::Run(Box::new(tollgate_wire::RunRequest {
            run: tollgate_ledger::RunId { owner: None, name: id("jan").key },
            action: tollgate_wire::RunAction::Read(tollgate_ledger::RunSlot::Revision(1)),
        })),
        Request::Freeze(wallet(1), tollgate_wire::Freeze { frozen: true, version: 0 }),
        Request::Bound(wallet(1), tollgate_wire::BoundsChange { min: Some(-5), max: None }, 0),
        Request::Balances(vec![wallet(1)]),
        Request::History { wallet: wallet(1), from: None, limit: 10 },
        Request::Statement(
            StatementQuery::new(wallet(1), Default::default(), Order::Oldest).into(),
        ),
        Request::Search(
            StatementQuery::new(wallet(1), Default::default(), Order::Oldest).into(),
            "order".parse().unwrap(),
        ),
        Request::Span(Default::default()),
        Request::Holds { wallet: wallet(1), after: None, limit: 10 },
        Request::RecentHistory { wallet: wallet(1), from: None, limit: 10 },
        Request::Feed { after: Some(Cursor::default()), wallet: None, limit: 10 },
        Request::Checkpoint(1),
        Request::Checkpoint(2),
        Request::CutFrom { checkpoint: 1, from: 0 },
        Request::Pages { checkpoint: 1, from: 0 },
        Request::Keep { backup: 1, after: 0 },
        Request::Recover(Vec::new()),
        Request::Reshard(tollgate_wire::ReshardOrder { shards: 1, ports: vec![7, 8, 9] }),
        Request::Lots,
        Request::Wallets(0),
        grant("planted", &Scope::ALL),
        Request::Grants,
        Request::GrantWithin(Box::new((
            Grant { token: [7; 32], name: "narrow".into(), scopes: vec![Scope::Read] },
            Default::default(),
        ))),
        Request::TokenLimits,
        Request::AdminActs,
        Request::Ping,
        Request::Status,
        Request::Describe,
        Request::Reconfigure(forged.into()),
        Request::Fault(Fault::Isolate),
        Request::Set(vec![("caps.amount".into(), Some(1))]),
        Request::Store(None),
        Request::Upgrade(Default::default()),
        Request::Authorize(Scope::Admin),
        Request::CopyAndMove(order.clone()),
        Request::Move(order),
        Request::Serves(0, Default::default()),
        Request::Ready,
        Request::HandOver(None),
    ]
}

#[test]
fn every_kind_of_request_is_tried_and_is_served_with_a_valid_token() {
    let tag = |request: &Request| postcard::to_extend(request, Vec::new()).unwrap()[0];
    let tags = BTreeSet::from_iter(requests().iter().map(tag));
    // Serde reports a tag beyond the last variant, and otherwise that the fields are missing.
    let exists =
        |&tag: &u8| postcard::from_bytes::<Request>(&[tag]) != Err(postcard::Error::SerdeDeCustom);
    assert_eq!(tags, BTreeSet::from_iter((0..127).filter(exists)));

    // Only a dev cluster takes faults, and only a restored one takes outcomes.
    let is_taken = |it: &Request| !matches!(it, Request::Fault(_) | Request::Recover(_));
    for request in requests().into_iter().filter(is_taken) {
        let answer = Shard::start().ask(THIEF, request.clone());
        assert!(answer.is_ok() || is_harmless(&request), "{request:?} was answered {answer:?}");
    }
}

#[test]
fn a_revoked_token_is_powerless_at_the_leader() {
    let mut shard = Shard::start();
    shard.revoke_root();
    let leader = shard.leader();
    shard.assert_powerless_at(leader);
}

#[test]
fn a_revoked_token_is_powerless_at_a_leader_that_was_paused() {
    let mut shard = Shard::start();
    let paused = shard.leader();
    (shard.cut_off, shard.is_paused) = (Some(paused), true);
    shard.revoke_root();
    shard.assert_powerless_at(paused);
}

#[test]
fn a_revoked_token_is_powerless_at_a_leader_or_a_follower_that_is_cut_off() {
    for seat in 0..SEATS {
        let mut shard = Shard::start();
        shard.cut_off = Some(seat);
        shard.revoke_root();
        shard.assert_powerless_at(seat);
    }
}

#[test]
fn a_revoked_token_is_powerless_at_an_empty_replica_whether_it_is_alone_or_rejoining() {
    for is_alone in [true, false] {
        let mut shard = Shard::start();
        shard.revoke_root();
        let seat = (shard.leader() + 1) % SEATS;
        shard.replicas[seat] = shard.boot(seat, Disk::Lost);
        shard.cut_off = is_alone.then_some(seat);
        shard.assert_powerless_at(seat);
    }
}

#[test]
fn nothing_of_a_token_follows_its_revocation_in_the_log() {
    let mut shard = Shard::start();
    let leader = shard.leader();
    let revoked = shard.send(leader, OPERATOR, grant("root", &[]));
    let sent = [grant("planted", &Scope::ALL), grant("operator", &[])];
    let sent = sent.map(|request| shard.send(leader, THIEF, request));
    assert_eq!(shard.answer(revoked), Ok(Reply::Done));
    assert_eq!(sent.map(|request| shard.answer(request).ok()), [None, None]);
}

#[test]
fn a_payment_that_waits_for_money_is_dropped_when_its_token_is_revoked() {
    let mut shard = Shard::start();
    let leader = shard.leader();
    let mut theft = submit("theft", Kind::Payment(wallet(2)), 150, Tier::Safe);
    let Request::Submit { after, .. } = &mut theft else { unreachable!() };
    after.push(id("more"));
    let theft = shard.send(leader, THIEF, theft);
    shard.send(leader, OPERATOR, grant("root", &[]));
    shard.send(leader, OPERATOR, submit("more", Kind::Issue, 100, Tier::Safe));
    assert_eq!(shard.answer(theft).ok(), None);
}

/// Gives many tokens these scopes, and asks again where the leader says so.
fn fill(shard: &mut Shard, names: std::ops::Range<u32>, session: Session, scopes: &[Scope]) {
    let leader = shard.leader();
    for chunk in Vec::from_iter(names.map(|name| grant(&name.to_string(), scopes))).chunks(500) {
        let sent = Vec::from_iter(chunk.iter().map(|it| shard.send(leader, session, it.clone())));
        for (mut number, request) in sent.into_iter().zip(chunk) {
            if shard.answer(number) == Err(Refusal::Undecided) {
                number = shard.send(leader, session, request.clone());
            }
            assert_eq!(shard.answer(number), Ok(Reply::Done));
        }
        shard.answers.clear();
    }
}

#[test]
fn a_full_list_of_tokens_neither_shields_the_root_token_nor_stays_full() {
    let mut shard = Shard::start();
    fill(&mut shard, 1..10_000, THIEF, &[Scope::Read]);
    assert!(matches!(shard.ask(THIEF, grant("new", &[Scope::Read])), Err(Refusal::Invalid(_))));
    shard.revoke_root();

    // Revoked tokens give up their places, all but the root token, which would come back to life.
    fill(&mut shard, 1..100, OPERATOR, &[]);
    fill(&mut shard, 20_000..20_500, OPERATOR, &[]);
    fill(&mut shard, 30_001..30_100, OPERATOR, &[Scope::Read]);
    assert_eq!(shard.ask(THIEF, Request::Grants), Err(Refusal::Unauthenticated));
    let Ok(Reply::Grants(grants)) = shard.ask(OPERATOR, Request::Grants) else { panic!() };
    let valid = grants.iter().filter(|grant| !grant.scopes.is_empty());
    assert_eq!((valid.count(), grants.len()), (10_000, 10_001));
}

#[test]
fn not_even_a_valid_token_commits_a_move_whose_cluster_file_would_be_refused() {
    let order = Move { seat: 2, generation: 0, machine: "d".into(), port: 0 };
    for request in [Request::CopyAndMove(order.clone()), Request::Move(order)] {
        assert!(matches!(Shard::start().ask(OPERATOR, request), Err(Refusal::Invalid(_))));
    }
}

/// A leader that has been replaced does not know it. It could not commit a payment, but it could
/// treat one that the balance covers differently from one that it does not.
#[test]
fn a_replaced_leader_tells_a_revoked_token_nothing_by_how_it_treats_a_payment() {
    let seen = |funds| {
        let mut shard = Shard::start();
        shard.ask(THIEF, submit("more", Kind::Issue, funds, Tier::Safe)).unwrap();
        let paused = shard.leader();
        (shard.cut_off, shard.is_paused) = (Some(paused), true);
        shard.revoke_root();
        shard.answers.clear();
        let transfer = Transfer::new(id("probe"), Kind::Payment(wallet(2)), Amount(150));
        let (tier, after) = (Tier::Instant, Vec::new());
        shard.send(
            paused,
            THIEF,
            Request::Submit { transfer, tier, handling: false.into(), after },
        );
        shard.is_paused = false;
        shard.run(3);
        shard.answers
    };
    assert_eq!(seen(49), seen(50));
}

#[test]
fn a_replaced_leader_tells_a_revoked_token_no_outcome_for_a_resend_or_a_ticket() {
    let mut shard = Shard::start();
    let payment = submit("paid", Kind::Payment(wallet(2)), 1, Tier::Instant);
    let Ok(Reply::Answer(answer)) = shard.ask(THIEF, payment.clone()) else { panic!() };
    let Request::Submit { transfer, .. } = payment.clone() else { unreachable!() };
    let ticket = Some(Box::new(Ticket { transfer, seal: answer.seal.unwrap() }));
    shard.run(1);
    let paused = shard.leader();
    (shard.cut_off, shard.is_paused) = (Some(paused), true);
    shard.revoke_root();
    let lookup = Request::Lookup { id: id("paid"), ticket, wait: Tier::Instant };
    let sent = [payment, lookup].map(|request| shard.send(paused, THIEF, request));
    shard.is_paused = false;
    assert_eq!(sent.map(|request| shard.answer(request).ok()), [None, None]);
}

#[test]
fn a_leader_whose_lease_has_lapsed_serves_a_valid_token_once_a_majority_answers() {
    let mut shard = Shard::start();
    let leader = shard.leader();
    // All three stand still, so nobody is elected.
    shard.now += Duration::from_millis(shard.replicas[0].cluster().settings.election_timeout_ms);
    let sent = shard.send(leader, THIEF, submit("late", Kind::Payment(wallet(2)), 1, Tier::Safe));
    assert!(matches!(shard.answer(sent), Ok(Reply::Answer(_))));
}

#[test]
fn a_replaced_leader_does_not_call_a_new_token_invalid() {
    let mut shard = Shard::start();
    let old = shard.leader();
    (shard.cut_off, shard.is_paused) = (Some(old), true);
    shard.ask(OPERATOR, grant("new", &Scope::ALL)).unwrap();
    shard.replicas[old].handle_call(shard.now, OPERATOR, Call::Token(Some("new".into())));
    let sent = shard.send(old, OPERATOR, submit("rent", Kind::Payment(wallet(2)), 1, Tier::Safe));
    shard.is_paused = false;
    assert_eq!(shard.answer(sent), Err(Refusal::Undecided));
}

#[test]
fn a_set_that_changes_nothing_is_not_logged_as_an_act() {
    let mut shard = Shard::start();
    let leader = shard.leader();
    let before = shard.replicas[leader].books().admin_acts().len();
    shard.ask(OPERATOR, Request::Set(Vec::new())).unwrap();
    assert_eq!(shard.replicas[leader].books().admin_acts().len(), before);
}

/// The lease comes back before the read index passes, or more payments wait than a turn serves reads.
#[test]
fn a_payment_that_has_found_the_lease_lapsed_is_not_overtaken() {
    for (is_heartbeat_ahead, ahead_count) in [(true, 0), (false, 2_000)] {
        let mut shard = Shard::start();
        let leader = shard.leader();
        let timeout_ms = shard.replicas[0].cluster().settings.election_timeout_ms;
        shard.now += Duration::from_millis(timeout_ms);
        if is_heartbeat_ahead {
            shard.step();
        }
        let pay =
            |key: &str, to, amount| submit(key, Kind::Payment(wallet(to)), amount, Tier::Safe);
        for number in 0..ahead_count {
            shard.send(leader, THIEF, pay(&number.to_string(), 4, 1));
        }
        let first = shard.send(leader, THIEF, pay("first", 2, 100));
        (0..2 - u32::from(is_heartbeat_ahead)).for_each(|_| shard.step());
        shard.send(leader, THIEF, pay("second", 2, 100));
        let Ok(Reply::Answer(answer)) = shard.answer(first) else { panic!("it was refused") };
        assert_eq!(answer.status, Status::Completed, "behind {ahead_count} others");
    }
}

/// Bug 289. A command's sending is held up on a connection that it gives up. It succeeds on another,
/// and a later command sets another value. Only then does that sending arrive.
#[test]
fn a_change_of_settings_that_was_held_up_does_not_undo_a_later_one() {
    const GIVEN_UP: Session = 3;
    let set = |amount| Request::Set(vec![("caps.amount".into(), Some(amount))]);
    for (had_asked_once, changes_leader) in [(false, false), (true, false), (true, true)] {
        let mut shard = Shard::start();
        let (first, now) = (shard.leader(), shard.now);
        shard.replicas[first].handle_call(now, GIVEN_UP, Call::Token(Some("operator".into())));
        if had_asked_once {
            shard.send(first, GIVEN_UP, set(500));
        }
        shard.cut_off = changes_leader.then_some(first);
        assert_eq!(shard.ask(OPERATOR, set(500)), Ok(Reply::Done));
        assert_eq!(shard.ask(OPERATOR, set(0)), Ok(Reply::Done));
        let before = shard.state();
        shard.cut_off = None;
        shard.run(3);
        shard.ask(OPERATOR, Request::HandOver(Some(first as u8))).unwrap();
        shard.run(3);
        assert_eq!(shard.leader(), first);

        shard.send(first, GIVEN_UP, set(500));
        shard.run(1);
        assert_eq!(shard.state(), before);
    }
}

/// Bug 294. Neither naming a joiner nor calling it off ends a generation, so either could undo the other.
#[test]
fn an_order_about_a_joiner_that_was_held_up_does_not_undo_a_later_one() {
    const GIVEN_UP: Session = 3;
    let to = |machine: &str| {
        Request::CopyAndMove(Move { seat: 2, generation: 0, machine: machine.into(), port: 2 })
    };
    for orders in [&["d", "c"][..], &["d", "c", "d"]] {
        for had_asked_once in [false, true] {
            let mut shard = Shard::start();
            let (leader, now) = (shard.leader(), shard.now);
            shard.replicas[leader].handle_call(now, GIVEN_UP, Call::Token(Some("operator".into())));
            let held_up = orders.len() - 2;
            for (place, machine) in orders.iter().enumerate() {
                if had_asked_once && place == held_up {
                    shard.send(leader, GIVEN_UP, to(machine));
                }
                assert_eq!(shard.ask(OPERATOR, to(machine)), Ok(Reply::Done));
                shard.run(1);
            }
            let before = shard.state();
            shard.send(leader, GIVEN_UP, to(orders[held_up]));
            shard.run(1);
            assert_eq!(shard.state(), before);
        }
    }
}

/// Each is answered in turn, and so asks again just after the others have. In every round one is taken.
#[test]
fn operators_who_change_settings_at_once_all_succeed() {
    let set = |session| Request::Set(vec![("caps.amount".into(), Some(session))]);
    let mut shard = Shard::start();
    let (leader, now) = (shard.leader(), shard.now);
    let mut waiting = Vec::from_iter(10..20);
    for &session in &waiting {
        shard.replicas[leader].handle_call(now, session, Call::Token(Some("operator".into())));
    }
    for _ in 0..2 * waiting.len() {
        let sent = Vec::from_iter(waiting.iter().map(|&it| (it, shard.send(leader, it, set(it)))));
        let is_refused = |&(_, number): &_| shard.answer(number) == Err(Refusal::Undecided);
        waiting = sent.into_iter().filter(is_refused).map(|(session, _)| session).collect();
    }
    assert_eq!(waiting, []);
}

#[test]
fn no_transfer_in_a_block_has_the_rights_of_an_earlier_one() {
    let mut shard = Shard::start();
    shard.ask(OPERATOR, grant("payer", &[Scope::Transfer])).unwrap();
    let token = |name: &str| Call::Token(Some(name.into()));
    let call =
        |number: u64, kind| Call::Request(number, submit(&number.to_string(), kind, 1, Tier::Safe));
    let pay = |number| call(number, Kind::Payment(wallet(2)));
    let block = vec![
        token("payer"),
        pay(101),
        pay(102),
        call(103, Kind::Issue),
        pay(104),
        token("false"),
        pay(105),
    ];
    let leader = shard.leader();
    shard.replicas[leader].handle_calls(shard.now, THIEF, block);
    let refusals = [101, 102, 103, 104, 105].map(|number| shard.answer(number).err());
    let (forbidden, unknown) = (Refusal::Forbidden(Scope::Issue), Refusal::Unauthenticated);
    assert_eq!(refusals, [None, None, Some(forbidden), None, Some(unknown)]);
}

/// Bug 371.
#[test]
fn a_follower_that_has_just_resumed_calls_no_token_invalid() {
    let mut shard = Shard::start();
    let follower = (shard.leader() + 1) % SEATS;
    (shard.cut_off, shard.is_paused) = (Some(follower), true);
    shard.ask(OPERATOR, grant("reader", &[Scope::Read])).unwrap();
    let calls = vec![Call::Token(Some("reader".into())), Call::Request(101, Request::Status)];
    shard.replicas[follower].handle_calls(shard.now, THIEF, calls);
    shard.is_paused = false;
    assert_eq!(shard.answer(101), Err(Refusal::Undecided));
}

/// Bug 366. By the time that a token's first grant arrives, it has been revoked and forgotten.
#[test]
fn a_grant_that_was_held_up_does_not_bring_a_forgotten_token_back() {
    const GIVEN_UP: Session = 3;
    for had_asked_once in [false, true] {
        let mut shard = Shard::start();
        fill(&mut shard, 1..9_999, OPERATOR, &[Scope::Read]);
        let (leader, now, late) = (shard.leader(), shard.now, grant("shop", &Scope::ALL));
        shard.replicas[leader].handle_call(now, GIVEN_UP, Call::Token(Some("operator".into())));
        if had_asked_once {
            shard.send(leader, GIVEN_UP, late.clone());
        }
        for name in ["shop", "another"] {
            assert_eq!(shard.ask(OPERATOR, grant(name, &[])), Ok(Reply::Done));
        }
        shard.send(leader, GIVEN_UP, late);
        shard.run(1);
        assert_eq!(shard.replicas[leader].books().grants().get(&Token::from("shop").hash()), None);
    }
}

/// Loses an instant payment with its leader. Returns the lookup that shows its ticket.
fn lose_a_payment(shard: &mut Shard) -> Request {
    let lost = shard.leader();
    shard.cut_off = Some(lost);
    let payment = submit("lost", Kind::Payment(wallet(2)), 1, Tier::Instant);
    let sent = shard.send(lost, THIEF, payment.clone());
    let Ok(Reply::Answer(answer)) = shard.answer(sent) else { panic!("it was refused") };
    let Request::Submit { transfer, .. } = payment else { unreachable!() };
    let ticket = Some(Box::new(Ticket { transfer, seal: answer.seal.unwrap() }));
    Request::Lookup { id: id("lost"), ticket, wait: Tier::Fast }
}

/// Bug 363. The gateway that follows an instant payment has only its payer's token.
#[test]
fn the_ticket_of_a_revoked_token_still_has_its_lost_payment_reverted() {
    let mut shard = Shard::start();
    let lookup = lose_a_payment(&mut shard);
    shard.revoke_root();

    assert_eq!(shard.ask(THIEF, lookup.clone()), Err(Refusal::Undecided));
    shard.run(1);
    assert_eq!(shard.ask(THIEF, lookup), Err(Refusal::Unauthenticated));
    let lookup = Request::Lookup { id: id("lost"), ticket: None, wait: Tier::Instant };
    let Ok(Reply::Answer(answer)) = shard.ask(OPERATOR, lookup) else { panic!("it is unknown") };
    assert!(matches!(answer.status, Status::Reverted { .. }));
}

/// Bug 363.
#[test]
fn the_ticket_of_a_revoked_token_still_has_its_superseded_payment_recorded() {
    let mut shard = Shard::start();
    let lookup = lose_a_payment(&mut shard);
    shard.revoke_root();
    shard.ask(OPERATOR, submit("lost", Kind::Payment(wallet(2)), 2, Tier::Safe)).unwrap();

    assert_eq!(shard.ask(THIEF, lookup.clone()), Err(Refusal::Undecided));
    shard.run(1);
    assert_eq!(shard.ask(THIEF, lookup.clone()), Err(Refusal::Unauthenticated));
    let Ok(Reply::Answer(answer)) = shard.ask(OPERATOR, lookup) else { panic!("it has no record") };
    assert_eq!(answer.status.reason(), Some(Reason::Superseded));
}

#[test]
fn a_read_token_gains_no_right_to_show_a_ticket_by_being_revoked() {
    const READER: Session = 3;
    let mut shard = Shard::start();
    shard.ask(OPERATOR, grant("reader", &[Scope::Read])).unwrap();
    let lookup = lose_a_payment(&mut shard);
    let (leader, now) = (shard.leader(), shard.now);
    shard.replicas[leader].handle_call(now, READER, Call::Token(Some("reader".into())));
    assert_eq!(shard.ask(READER, lookup.clone()), Err(Refusal::Forbidden(Scope::Transfer)));

    shard.ask(OPERATOR, grant("reader", &[])).unwrap();
    shard.ask(READER, lookup).unwrap_err();
    shard.run(1);
    let resend = submit("lost", Kind::Payment(wallet(2)), 1, Tier::Safe);
    let Ok(Reply::Answer(answer)) = shard.ask(OPERATOR, resend) else { panic!("it was refused") };
    assert_eq!(answer.status, Status::Completed, "the reader has used up the ID");
}

/// Loses a payment of the token `shop`, which is then revoked and forgotten. Says whether the payment
/// is reverted once `bearer` has shown its ticket. An old ticket is one of version 17, which names no token.
fn is_reverted_for_forgotten_token(bearer: &str, is_old: bool) -> bool {
    let mut shard = Shard::start();
    let show = |shard: &mut Shard, token: &str| {
        for replica in &mut shard.replicas {
            replica.handle_call(shard.now, THIEF, Call::Token(Some(token.into())));
        }
    };
    fill(&mut shard, 1..9_999, OPERATOR, &[Scope::Read]);
    shard.ask(OPERATOR, grant("shop", &[Scope::Transfer])).unwrap();
    show(&mut shard, "shop");
    let mut lookup = lose_a_payment(&mut shard);
    if is_old && let Request::Lookup { ticket: Some(ticket), .. } = &mut lookup {
        let secret = shard.replicas[0].books().secret().unwrap();
        ticket.seal = tollgate_wire::Seal::new(secret, ticket.seal.term, &ticket.transfer, None);
    }
    for name in ["shop", "another"] {
        shard.ask(OPERATOR, grant(name, &[])).unwrap();
    }
    let leader = shard.leader();
    assert_eq!(shard.replicas[leader].books().grants().get(&Token::from("shop").hash()), None);

    show(&mut shard, bearer);
    shard.ask(THIEF, lookup).unwrap_err();
    shard.run(1);
    let lookup = Request::Lookup { id: id("lost"), ticket: None, wait: Tier::Instant };
    let is_revert =
        |it| matches!(it, Reply::Answer(it) if matches!(it.status, Status::Reverted { .. }));
    shard.ask(OPERATOR, lookup).is_ok_and(is_revert)
}

/// Bug 363.
#[test]
fn the_ticket_of_a_forgotten_token_has_its_lost_payment_reverted() {
    assert!(is_reverted_for_forgotten_token("shop", false));
    assert!(!is_reverted_for_forgotten_token("stranger", false));
}

/// A known issue (bug 363).
#[test]
#[should_panic(expected = "nobody is told")]
fn so_does_one_from_before_version_18() {
    assert!(is_reverted_for_forgotten_token("shop", true), "nobody is told");
}

/// Bug 363. To the books, a reader that an earlier release has revoked looks just like this payer.
#[test]
fn a_revoked_token_cannot_show_the_ticket_of_another() {
    const OTHER: Session = 3;
    let mut shard = Shard::start();
    shard.ask(OPERATOR, grant("other", &[Scope::Transfer])).unwrap();
    shard.ask(OPERATOR, grant("other", &[])).unwrap();
    let lookup = lose_a_payment(&mut shard);
    let (leader, now) = (shard.leader(), shard.now);
    shard.replicas[leader].handle_call(now, OTHER, Call::Token(Some("other".into())));
    assert_eq!(shard.ask(OTHER, lookup), Err(Refusal::Unauthenticated));
    let lookup = Request::Lookup { id: id("lost"), ticket: None, wait: Tier::Instant };
    assert_eq!(shard.ask(OPERATOR, lookup), Err(Refusal::NotFound));
}

#[test]
fn a_closing_that_was_held_up_does_not_land_after_its_resend_was_refused() {
    let mut shard = Shard::start();
    let (leader, close) = (shard.leader(), Request::Close(wallet(2)));
    shard.ask(OPERATOR, submit("there", Kind::Payment(wallet(2)), 1, Tier::Safe)).unwrap();
    let first = shard.send(leader, THIEF, close.clone());
    shard.answer(first).unwrap_err();
    assert_eq!(shard.ask(OPERATOR, close.clone()), Err(Refusal::NotEmpty));

    let transfer = Transfer::new("2:back".parse().unwrap(), Kind::Payment(wallet(1)), Amount(1));
    let back =
        Request::Submit { transfer, tier: Tier::Safe, handling: false.into(), after: Vec::new() };
    shard.ask(OPERATOR, back).unwrap();
    let late = shard.send(leader, THIEF, close);
    assert!(matches!(shard.answer(late), Err(Refusal::StaleClose(_))));
}

/// Bug 424. The late sending is asked twice, as by a gateway that had been paused.
#[test]
fn nor_does_one_whose_resend_found_no_wallet() {
    let mut shard = Shard::start();
    let (leader, close) = (shard.leader(), Request::Close(wallet(4)));
    let resend = shard.send(leader, OPERATOR, close.clone());
    assert_eq!(shard.answer(resend), Err(Refusal::NotFound));
    shard.ask(OPERATOR, Request::Open(vec![wallet(4)])).unwrap();
    shard.cut_off = Some(leader);
    assert_eq!(shard.ask(THIEF, close), Err(Refusal::StaleClose(1)));
    assert_eq!(shard.ask(OPERATOR, Request::CloseAfter(wallet(4), 1)), Ok(Reply::Done));
}
