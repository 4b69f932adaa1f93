//! Whatever one caller asks for, a leader's turns stay short and the others are served.
//!
//! No clock is read. A turn is judged by the bytes that it answers and by what it reads from the
//! archive, and a wait is counted in turns.

use std::{
    cell::{Cell, RefCell},
    sync::mpsc::{self, Sender},
    time::{Duration, Instant},
};

use tollgate_consensus::{Disk, Position, Recovered};
use tollgate_ledger::{
    Amount, Archive, Books, Event, Grant, Kind, Mark, MemoryArchive, PendingRead, Query, Scope,
    Status, Tier, Transfer, TransferId, WalletId,
};
use tollgate_replica::{Boot, Output, Replica, Session};
use tollgate_wire::{
    BATCH_MAX, Call, Cluster, Cursor, Node, Placement, Refusal, Reply, Request, Settings, Shard,
    Token,
};

const TURN_BYTES_MAX: usize = 1_500_000;
const TURN_ARCHIVE_CALLS_MAX: usize = 200;
const TURN_EVENTS_MAX: usize = 5_000;
/// A payment is taken in one turn, and answered in the one after its sync.
const PAYMENT_TURNS: usize = 2;
const READ_TURNS_MAX: usize = 12;

/// Sessions, of which the first two have the root token. All others have the flooder's.
const PAYER: Session = 1;
const BYSTANDER: Session = 2;
const FLOODERS: std::ops::Range<Session> = 10..50;

/// Two wallets of this shard, and one of a shard that never answers.
const ALICE: u64 = 2;
const BOB: u64 = 4;
const AWAY: u64 = 1;

#[derive(Default)]
struct CountingArchive {
    inner: MemoryArchive,
    calls: Cell<usize>,
    events: Cell<usize>,
    finds: Cell<usize>,
    /// The events through this number are only on a disk that answers when the test says so.
    on_disk: u64,
    /// Those of them that a lookup has brought into the cache.
    cached: RefCell<Vec<u64>>,
    disk_reads: RefCell<Vec<DiskRead>>,
}

type DiskRead = (Vec<Query>, Sender<Vec<Vec<Event>>>);

impl CountingArchive {
    fn first_of(&self, query: &Query) -> Option<u64> {
        match query {
            Query::Transfer(id) => self.inner.find(Mark::Decision, id),
            Query::Events { .. }
            | Query::History { .. }
            | Query::Span(_)
            | Query::Refunds(_)
            | Query::Last { .. }
            | Query::Ended(_)
            | Query::Markers { .. } => query.first(),
        }
    }

    fn finish_disk_reads(&self) {
        for (queries, results) in self.disk_reads.take() {
            let lookups = queries.iter().filter(|query| query.first().is_none());
            self.cached.replace(lookups.filter_map(|query| self.first_of(query)).collect());
            let run = |query: &Query| query.run(|from, limit| self.inner.read(from, limit));
            results.send(queries.iter().map(run).collect()).unwrap();
        }
    }
}

impl Archive for CountingArchive {
    fn last(&self) -> u64 {
        self.inner.last()
    }

    fn append(&mut self, event: Event) {
        self.inner.append(event);
    }

    fn skip_to(&mut self, first: u64) {
        self.inner.skip_to(first);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.finds.update(|finds| finds + 1);
        self.inner.find(mark, id)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        let is_quick = from > self.on_disk || self.cached.borrow().contains(&from);
        assert!(is_quick, "a turn waited for the disk to read event {from}");
        let events = self.inner.read(from, limit);
        self.calls.update(|calls| calls + 1);
        self.events.update(|count| count + events.len());
        events
    }

    fn read_from_memory(&self, query: &Query) -> Option<Vec<Event>> {
        let read = |from, limit| if from > self.on_disk { self.read(from, limit) } else { vec![] };
        self.first_of(query).is_none_or(|first| first > self.on_disk).then(|| query.run(read))
    }

    fn read_in_background(&self, queries: Vec<Query>) -> PendingRead {
        let (results, pending) = mpsc::channel();
        self.disk_reads.borrow_mut().push((queries, results));
        pending
    }
}

/// The only replica of shard 0 of two.
struct Leader {
    replica: Replica<CountingArchive>,
    now: Instant,
    is_disk_stalled: bool,
    written: u64,
    requests: u64,
    answers: Vec<(Session, u64, Result<Reply, Refusal>)>,
}

impl Leader {
    /// Alice has money, and has paid Bob 3,000 times while somebody read the feed.
    fn start(flooders_scope: Scope) -> Self {
        let (root, flooder) = (Token::from("root"), Token::from("flooder"));
        let seat = Placement::first("m", 1);
        let cluster = Cluster {
            id: "ours".into(),
            revision: 1,
            dev: false,
            root_token_hash: Some(blake3::Hash::from(root.hash()).to_string()),
            restored_from: None,
            first_version: None,
            doublings: 0,
            machine_versions: Default::default(),
            settings: Settings { round_gap_us: 0, ..Settings::default() },
            machines: Vec::new(),
            shards: vec![Shard::new(vec![seat]); 2],
        };
        let (snapshot, now) = (Position::default(), Instant::now());
        let [mut replica, mut witness] = [0, 1].map(|shard| {
            let (node, cluster) = (Node { shard, seat: 0 }, cluster.clone().into());
            let (books, recovered) =
                (Books::new(shard, 2), Recovered::new(Disk::Founding, snapshot));
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
            Replica::new(boot, CountingArchive::default(), now)
        });
        // A first start needs answers from the other shard, which is then silent for good.
        let pass = |from: &mut Replica<_>, to: &mut Replica<_>| {
            let mut out = Output::default();
            from.poll(now, 0, &mut out);
            out.writes.iter().for_each(|write| from.handle_synced(write.number));
            out.peers.into_iter().for_each(|(_, it)| to.handle_peer(now, from.node(), it));
        };
        for _ in 0..10 {
            pass(&mut replica, &mut witness);
            pass(&mut witness, &mut replica);
        }
        assert!(replica.is_leader());
        let answers = Vec::new();
        let mut it =
            Self { replica, now, is_disk_stalled: false, written: 0, requests: 0, answers };
        for session in [PAYER, BYSTANDER].into_iter().chain(FLOODERS) {
            let token = if FLOODERS.contains(&session) { &flooder } else { &root };
            it.replica.handle_call(it.now, session, Call::Token(Some(token.clone())));
        }
        it.ask(PAYER, grant(vec![flooders_scope])).0.unwrap();
        it.ask(PAYER, Request::Open(vec![wallet(ALICE), wallet(BOB)])).0.unwrap();
        it.ask(PAYER, submit("fund", Kind::Issue, 1 << 40, Tier::Safe)).0.unwrap();
        it.feed_end();
        it.pay_many("past", BOB, Tier::Instant, 3_000);
        it
    }

    fn send(&mut self, session: Session, request: Request) -> u64 {
        self.requests += 1;
        self.replica.handle_call(self.now, session, Call::Request(self.requests, request));
        self.requests
    }

    /// Sends `request` so many times, over all of the flooder's connections.
    fn flood(&mut self, request: &Request, count: usize) {
        FLOODERS.cycle().take(count).for_each(|session| _ = self.send(session, request.clone()));
    }

    /// Polls once, and checks all that has been done since the last turn.
    fn turn(&mut self) {
        let mut out = Output::default();
        self.now += Duration::from_micros(500);
        self.replica.poll(self.now, 0, &mut out);
        out.books_to_sum.iter().for_each(|books| self.replica.handle_summed(books.cut()));
        self.written = out.writes.last().map_or(self.written, |write| write.number);
        if !self.is_disk_stalled {
            self.replica.handle_synced(self.written);
        }
        let mut bytes = Vec::new();
        for (session, response, _) in out.clients {
            if response.result.is_ok() {
                tollgate_ledger::encode(&response, &mut bytes);
            }
            self.answers.push((session, response.request, response.result));
        }
        let archive = self.replica.archive();
        let (calls, events) = (archive.calls.take(), archive.events.take());
        assert!(bytes.len() <= TURN_BYTES_MAX, "a turn answered {} bytes", bytes.len());
        assert!(calls <= TURN_ARCHIVE_CALLS_MAX, "a turn read the archive {calls} times");
        assert!(events <= TURN_EVENTS_MAX, "a turn read {events} events");
    }

    /// The first answer to a request, and how many turns it took.
    fn answer(&mut self, number: u64) -> (Result<Reply, Refusal>, usize) {
        for turns in 1..100_000 {
            self.turn();
            let mut answers = std::mem::take(&mut self.answers).into_iter();
            if let Some((.., result)) = answers.find(|answer| answer.1 == number) {
                self.answers = answers.collect();
                return (result, turns);
            }
        }
        panic!("request {number} was never answered");
    }

    fn ask(&mut self, session: Session, request: Request) -> (Result<Reply, Refusal>, usize) {
        let number = self.send(session, request);
        self.answer(number)
    }

    fn pay_many(&mut self, prefix: &str, to: u64, tier: Tier, count: usize) {
        for number in 0..count {
            self.send(PAYER, pay(&format!("{prefix}{number:040}"), to, tier));
        }
        (0..50).for_each(|_| self.turn());
    }

    fn feed_end(&mut self) -> Cursor {
        match self.ask(BYSTANDER, Request::Feed { after: None, wallet: None, limit: 1 }).0 {
            Ok(Reply::Feed(feed)) => feed.cursor,
            other => panic!("the feed gave {other:?}"),
        }
    }

    /// Has the flooder send `request` again and again, while others go about their business.
    #[track_caller]
    fn withstand(&mut self, request: &Request, count: usize) {
        let start = self.feed_end();
        self.flood(request, count);
        let (paid, turns) = self.ask(PAYER, pay(&format!("k{}", self.requests), BOB, Tier::Safe));
        assert!(matches!(paid, Ok(Reply::Answer(it)) if it.status == Status::Completed));
        assert_eq!(turns, PAYMENT_TURNS);

        let others = [
            (FLOODERS.start, Request::Balances(vec![wallet(BOB)])),
            (BYSTANDER, Request::Feed { after: Some(start), wallet: None, limit: 1 }),
            (BYSTANDER, Request::Lookup { id: id("fund"), ticket: None, wait: Tier::Safe }),
            (BYSTANDER, Request::History { wallet: wallet(BOB), from: None, limit: 10 }),
            (BYSTANDER, Request::Balances(vec![wallet(BOB); 10])),
        ];
        for (session, other) in others {
            self.flood(request, count);
            let (result, turns) = self.ask(session, other.clone());
            assert!(result.is_ok(), "{other:?} gave {result:?}");
            // With the flooder's own token, it waits for a step of each of its connections.
            let turns_max =
                READ_TURNS_MAX + if session == BYSTANDER { 0 } else { FLOODERS.count() };
            assert!(turns <= turns_max, "{other:?} took {turns} turns");
        }
    }
}

fn wallet(number: u64) -> WalletId {
    WalletId::new(number).unwrap()
}

fn id(key: &str) -> TransferId {
    TransferId { wallet: wallet(ALICE), key: key.parse().unwrap() }
}

fn submit(key: &str, kind: Kind, amount: u64, tier: Tier) -> Request {
    let transfer = Transfer::new(id(key), kind, Amount(amount));
    Request::Submit { transfer, tier, handling: false.into(), after: Vec::new() }
}

fn pay(key: &str, to: u64, tier: Tier) -> Request {
    submit(key, Kind::Payment(wallet(to)), 1, tier)
}

/// Sets the flooder's rights.
fn grant(scopes: Vec<Scope>) -> Request {
    let token = Token::from("flooder").hash();
    Request::Grant(Box::new(Grant { token, name: "flooder".into(), scopes }))
}

#[test]
fn a_flood_of_feeds_that_copy_every_event() {
    let feed = Request::Feed { after: Some(Cursor::default()), wallet: None, limit: u16::MAX };
    Leader::start(Scope::Read).withstand(&feed, 10_000);
}

#[test]
fn a_flood_of_feeds_that_copy_every_notice() {
    let mut leader = Leader::start(Scope::Read);
    let end = leader.feed_end();
    let after = Cursor { notice: (end.notice.0, 0), ..end };
    leader.withstand(&Request::Feed { after: Some(after), wallet: None, limit: u16::MAX }, 10_000);
}

#[test]
fn a_flood_of_feeds_that_look_at_everything_and_find_nothing() {
    let (after, wallet) = (Some(Cursor { event: 1, ..Cursor::default() }), Some(wallet(1_000)));
    Leader::start(Scope::Read).withstand(&Request::Feed { after, wallet, limit: 1 }, 10_000);
}

#[test]
fn a_flood_of_history() {
    let history = Request::History { wallet: wallet(BOB), from: None, limit: u16::MAX };
    Leader::start(Scope::Read).withstand(&history, 2_000);
}

#[test]
fn a_flood_of_bulk_reads() {
    Leader::start(Scope::Read).withstand(&Request::Balances(vec![wallet(BOB); BATCH_MAX]), 50);
}

#[test]
fn a_flood_of_lookups_of_decided_transfers() {
    let lookup = Request::Lookup { id: id("fund"), ticket: None, wait: Tier::Safe };
    Leader::start(Scope::Read).withstand(&lookup, 50_000);
}

#[test]
fn a_flood_of_lookups_that_wait_for_a_shard_that_is_away() {
    let mut leader = Leader::start(Scope::Read);
    leader.ask(PAYER, pay("stuck", AWAY, Tier::Fast)).0.unwrap();
    let lookup = Request::Lookup { id: id("stuck"), ticket: None, wait: Tier::Safe };
    // They are sent bit by bit, so that each gets past its read index and waits.
    for _ in 0..2_100 {
        leader.flood(&lookup, 100);
        leader.turn();
    }
    leader.withstand(&lookup, 100);
}

#[test]
fn a_flood_of_checkpoints_that_list_much_escrow() {
    let mut leader = Leader::start(Scope::Read);
    leader.pay_many("stuck", AWAY, Tier::Fast, 10_000);
    leader.ask(PAYER, Request::Checkpoint(1)).0.unwrap();
    leader.withstand(&Request::Checkpoint(1), 5_000);
    leader.flood(&Request::Checkpoint(1), 5_000);
    leader.ask(PAYER, Request::Checkpoint(2)).0.unwrap();
}

#[test]
fn a_bulk_read_of_a_busy_wallet_has_an_answer_of_bounded_size() {
    let mut leader = Leader::start(Scope::Read);
    leader.is_disk_stalled = true;
    leader.pay_many("pending", BOB, Tier::Instant, 100);
    for (wallets, named) in [(1, 64), (64, 64), (BATCH_MAX, 1)] {
        let read = leader.ask(FLOODERS.start, Request::Balances(vec![wallet(BOB); wallets])).0;
        let Ok(Reply::Balances(balances)) = read else { panic!("the read gave {read:?}") };
        assert_eq!(balances.len(), wallets);
        for balance in balances.into_iter().map(Option::unwrap) {
            assert_eq!((balance.pending, balance.depends_on.len()), (Amount(100), named));
        }
    }
}

#[test]
fn a_flood_of_openings_keeps_out_neither_payments_nor_its_own_revocation() {
    let mut leader = Leader::start(Scope::Transfer);
    leader.flood(&Request::Open(vec![wallet(BOB); BATCH_MAX]), 50);
    leader.flood(&Request::Open(vec![wallet(BOB)]), 50_000);
    let revocation = leader.send(PAYER, grant(Vec::new()));
    let opening = leader.send(PAYER, Request::Open(vec![wallet(6)]));
    let payment = leader.send(PAYER, pay("k", BOB, Tier::Safe));
    (0..50).for_each(|_| leader.turn());
    for number in [revocation, opening, payment] {
        assert!(leader.answers.iter().any(|answer| answer.1 == number && answer.2.is_ok()));
    }
}

/// Each refusal gives the next resend its turn, and must not cost a look at all the others.
#[test]
fn a_flood_of_resends_of_a_payment_that_waits_in_vain() {
    let (mut leader, resends) = (Leader::start(Scope::Transfer), 2_000);
    let mut overdraft = pay("short", BOB, Tier::Safe);
    if let Request::Submit { transfer, after, .. } = &mut overdraft {
        transfer.amount = Amount(1 << 50);
        after.push(TransferId { wallet: wallet(AWAY), ..id("funding") });
    }
    leader.answers.clear();
    leader.replica.archive().finds.take();
    leader.flood(&overdraft, resends);
    while leader.answers.len() < resends {
        leader.turn();
        let finds = leader.replica.archive().finds.get();
        assert!(finds < 10 * resends, "{finds} searches for {resends} resends");
    }
}

#[test]
fn readers_that_are_still_queued_when_their_token_is_revoked_are_told_nothing_more() {
    let mut leader = Leader::start(Scope::Read);
    let feed = Request::Feed { after: Some(Cursor::default()), wallet: None, limit: u16::MAX };
    leader.flood(&feed, 1_000);
    leader.ask(PAYER, grant(Vec::new())).0.unwrap();
    (0..100).for_each(|_| leader.turn());
    assert!(leader.answers.len() > 900);
    for (.., result) in leader.answers {
        assert_eq!(result, Err(Refusal::Undecided));
    }
}

/// A page of history that begins in memory and ends on disk, a feed from the start, and a lookup.
fn reads_of_the_past() -> [Request; 3] {
    [
        Request::History { wallet: wallet(BOB), from: Some(2_950), limit: u16::MAX },
        Request::Feed { after: Some(Cursor::default()), wallet: None, limit: 100 },
        Request::Lookup { id: id("fund"), ticket: None, wait: Tier::Safe },
    ]
}

#[test]
fn reads_that_wait_for_the_disk_hold_up_nothing_else_and_give_the_same_answers() {
    for request in reads_of_the_past() {
        let mut leader = Leader::start(Scope::Read);
        let expected = leader.ask(BYSTANDER, request.clone()).0.unwrap();
        leader.replica.archive_mut().on_disk = 2_900;
        let number = leader.send(BYSTANDER, request.clone());
        (0..10).for_each(|_| leader.turn());
        assert!(leader.answers.iter().all(|answer| answer.1 != number));
        assert!(leader.replica.next_wake() > leader.now, "it spins while it waits");

        let end = leader.feed_end();
        assert_eq!(leader.ask(PAYER, pay("k", BOB, Tier::Safe)).1, PAYMENT_TURNS);
        let live = Request::Feed { after: Some(end), wallet: None, limit: 1 };
        let recent = Request::History { wallet: wallet(BOB), from: None, limit: 10 };
        [live, recent].into_iter().for_each(|it| _ = leader.ask(BYSTANDER, it).0.unwrap());

        for _ in 0..20 {
            leader.replica.archive().finish_disk_reads();
            leader.turn();
        }
        let answer = leader.answers.into_iter().find(|answer| answer.1 == number);
        assert_eq!(answer.unwrap().2, Ok(expected));
    }
}

#[test]
fn a_flood_has_one_turn_of_reads_on_the_disk_and_shares_it_with_others() {
    for request in reads_of_the_past() {
        let mut leader = Leader::start(Scope::Read);
        leader.replica.archive_mut().on_disk = 3_000;
        leader.flood(&request, 1_000);
        (0..50).for_each(|_| leader.turn());
        let history = Request::History { wallet: wallet(BOB), from: Some(2_000), limit: 10 };
        let number = leader.send(BYSTANDER, history);
        (0..5).for_each(|_| leader.turn());
        for _ in 0..2 {
            assert_eq!(leader.replica.archive().disk_reads.borrow().len(), 1);
            leader.replica.archive().finish_disk_reads();
            leader.turn();
        }
        assert!(leader.answers.iter().any(|answer| answer.1 == number && answer.2.is_ok()));
    }
}

#[test]
fn no_payment_passes_those_of_its_wallet_that_found_no_room_to_wait() {
    let mut leader = Leader::start(Scope::Transfer);
    leader.send(PAYER, submit("overdraft", Kind::Payment(wallet(BOB)), 1 << 41, Tier::Safe));
    for number in 0..30_000 {
        leader.send(PAYER, pay(&format!("row{number}"), BOB, Tier::Safe));
    }
    let last = || pay("last", BOB, Tier::Safe);
    assert_eq!(leader.ask(BYSTANDER, last()).0, Err(Refusal::Overloaded));
    for _ in 0..200 {
        leader.now += Duration::from_millis(20);
        leader.turn();
    }
    assert!(leader.ask(BYSTANDER, last()).0.is_ok());
}
