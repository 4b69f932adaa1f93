//! The `wallet` mix against a toy ledger that tells one kind of lie.

use std::{sync::Mutex, task::Poll};

use foldhash::HashMap;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};
use tollgate_client::{Client, Options};
use tollgate_ledger::{Amount, Kind, Reason, Status};
use tollgate_wire::{
    Balance, Call, Cluster, Leadership, Machine, Placement, Reply, Request, Response, Settings,
    Shard,
    frame::{self, Accepted, CALL_BYTES_MAX, ClientFrame, Hello, ServerFrame, Welcome},
};

use super::{tests_of_loss::Doubts, *};
use crate::{
    check::{Rule, check},
    history::{Header, Outcome, Record, Recorder, Sent, Stage, Told},
};

pub const SHARDS: u16 = 2;

#[derive(Clone, Copy, Default, PartialEq)]
enum Lie {
    #[default]
    None,
    /// A read of one wallet gives the balance from before its latest change.
    StaleRead,
    /// A customer's payments are declined.
    FundedDeclined,
    /// Payments from empty wallets go through.
    OverdraftAccepted,
    /// Spends of money that was just received are declined.
    SpendRejected,
}

#[derive(Default)]
pub struct Toy {
    lie: Lie,
    /// Each wallet's balance, and the one before it.
    balances: HashMap<WalletId, (u64, u64)>,
    hurries: u64,
    doubts: Option<Doubts>,
}

impl Toy {
    pub fn with_doubts(doubts: Doubts) -> Self {
        Self { doubts: Some(doubts), ..Self::default() }
    }

    fn answer(&mut self, request: Request) -> Reply {
        match request {
            Request::Open(_) => Reply::Opened { closed: Vec::new(), created: 0 },
            Request::Balances(wallets) => {
                let is_stale = self.lie == Lie::StaleRead && wallets.len() == 1;
                let balance = |wallet| {
                    let (now, before) = self.balances.get(wallet).copied().unwrap_or_default();
                    let r#final = Amount(if is_stale { before } else { now });
                    Some(Balance { r#final, ..Balance::default() })
                };
                Reply::Balances(wallets.iter().map(balance).collect())
            }
            Request::Submit { transfer, .. } => Reply::Answer(self.decide(&transfer).into()),
            _ => Reply::Leadership(Leadership { term: 1, leader: Some(0), leaderless_ms: 0 }),
        }
    }

    fn decide(&mut self, transfer: &Transfer) -> Status {
        let amount = transfer.amount.0;
        if let Some(payer) = transfer.payer() {
            let (now, before) = self.balances.entry(payer).or_default();
            let is_customer = *now > 1_000_000;
            let accepts = match self.lie {
                Lie::FundedDeclined if is_customer => false,
                Lie::OverdraftAccepted => true,
                Lie::SpendRejected => is_customer,
                _ => *now >= amount,
            };
            if !accepts {
                return Status::Rejected(Reason::InsufficientFunds);
            }
            (*now, *before) = (now.saturating_sub(amount), *now);
        }
        let (now, before) = self.balances.entry(transfer.payee().unwrap()).or_default();
        (*now, *before) = (*now + amount, if transfer.payer().is_some() { *now } else { amount });
        Status::Completed
    }
}

async fn serve(mut socket: TcpStream, toy: Arc<Mutex<Toy>>) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut inbound, mut outbound, mut greeted) = (Vec::with_capacity(1 << 16), Vec::new(), false);
    while socket.read_buf(&mut inbound).await? > 0 {
        let mut rest = &inbound[..];
        if !greeted && frame::decode::<Hello>(&mut rest, CALL_BYTES_MAX).unwrap().is_some() {
            greeted = true;
            let welcome: Welcome = Ok(Accepted { epoch: 1, shared: None });
            frame::encode(&welcome, &mut outbound);
        }
        while let Some(frame) = frame::decode(&mut rest, CALL_BYTES_MAX).unwrap() {
            let mut toy = toy.lock().unwrap();
            match frame {
                ClientFrame::Call(stream, Call::Request(request, asked)) => {
                    let scripted = toy.doubts.as_mut().and_then(|it| it.respond(&asked));
                    for result in scripted.unwrap_or_else(|| vec![Ok(toy.answer(asked))]) {
                        let response = Response { request, result };
                        frame::encode(&ServerFrame::Response(stream, response), &mut outbound);
                    }
                }
                ClientFrame::Call(_, Call::Hurry(_)) => toy.hurries += 1,
                _ => {}
            }
        }
        inbound.drain(..inbound.len() - rest.len());
        socket.write_all(&std::mem::take(&mut outbound)).await?;
    }
    Ok(())
}

pub async fn cluster(toy: &Arc<Mutex<Toy>>) -> Cluster {
    let mut shards = Vec::new();
    for _ in 0..SHARDS {
        let (listener, toy) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), toy.clone());
        let port = listener.local_addr().unwrap().port();
        shards.push(Shard::new(vec![Placement::first("here", port)]));
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, toy.clone()));
            }
        });
    }
    let (name, host, zone) = ("here".into(), "127.0.0.1".into(), "a".into());
    Cluster {
        id: "toy".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: None,
        doublings: 0,
        machine_versions: Default::default(),
        settings: Settings::default(),
        machines: vec![Machine { name, host, zone, gateway_port: u16::MAX }],
        shards,
    }
}

/// Gives the tally of the traffic, and how often the toy was told to hurry.
async fn run(lie: Lie, traffic: impl Fn(&Grid) -> Vec<Box<dyn Traffic>>) -> (Tally, u64) {
    // A process remembers whom it has just paid, so tests must not share wallets.
    static FIRST_WALLET: AtomicU64 = AtomicU64::new(1);
    let first = FIRST_WALLET.fetch_add(1_000_000, Ordering::Relaxed);
    let toy = Arc::new(Mutex::new(Toy { lie, ..Toy::default() }));
    let client = Client::new(cluster(&toy).await, Options::default()).unwrap();
    let context = LoadContext::new(client, Options::default(), Recorder::default());
    let grid = Grid::new(SHARDS, first, 100, (0, 1)).unwrap();
    let accounts = Accounts::with_bounds(Arc::new(grid.clone()));
    accounts.prepare(&context, true).await.unwrap();
    let load = Load::start(&context, &accounts, &Scoring::default(), traffic(&grid), None).await;
    let tally = load.unwrap().finish().await.unwrap();
    (tally, toy.lock().unwrap().hurries)
}

async fn broken_rules(lie: Lie) -> (Vec<Rule>, Tally) {
    let mix = Mix { end_us: 1_000_000, ..Mix::wallet(500.0, SHARDS) };
    let lane = |grid: &Grid, seed| Box::new(Workload::new(&mix, grid, 0.5, 0.0..1.0, seed)) as _;
    let (tally, _) = run(lie, |grid| vec![lane(grid, 1), lane(grid, 2)]).await;
    (tally.verdict.by_rule.keys().copied().collect(), tally)
}

#[tokio::test]
async fn an_honest_ledger_breaks_no_rule_and_every_read_is_checked() {
    let (rules, tally) = broken_rules(Lie::None).await;
    assert_eq!(rules, []);
    assert!(tally.reads.count > 400 && tally.verdict.reads == tally.reads.count);
    assert!(tally.verdict.exact_reads > 0 && tally.declines.count > 0);
    assert_eq!(tally.declines.count, tally.rejections["insufficient_funds"]);
    assert_eq!(tally.declines.count, Score::sum(&tally.tiers).left_out);
}

#[tokio::test]
async fn a_stale_read_is_caught() {
    assert_eq!(broken_rules(Lie::StaleRead).await.0, [Rule::FinalBalance]);
}

#[tokio::test]
async fn a_decline_of_a_payment_that_had_its_funds_is_caught() {
    assert_eq!(broken_rules(Lie::FundedDeclined).await.0, [Rule::FalseRejection]);
}

#[tokio::test]
async fn a_payment_that_should_have_been_declined_is_caught() {
    let (rules, tally) = broken_rules(Lie::OverdraftAccepted).await;
    assert_eq!(rules, [Rule::FinalFunds]);
    assert_eq!((tally.declines.count, tally.declines.on_time), (tally.verdict.count, 0));
}

#[tokio::test]
async fn a_rejected_spend_is_caught() {
    let (rules, tally) = broken_rules(Lie::SpendRejected).await;
    assert_eq!(rules, [Rule::FalseRejection]);
    assert_eq!((tally.onward.count, tally.onward.on_time), (tally.rejected_spends, 0));
}

#[tokio::test]
async fn a_spend_from_another_client_does_not_hurry_its_funding() {
    let hurries = async |from_other_client| {
        let pair = |grid: &Grid, index: u64| {
            let pay = |wallet, payee| {
                let id = TransferId { wallet, key: tollgate_client::new_key() };
                let transfer = Transfer::new(id, Kind::Payment(payee), Amount(1));
                Order::new(index * 25_000, transfer, Tier::Instant)
            };
            let funding = pay(grid.customer(index, 0), grid.relay(index, 1));
            let spend = pay(grid.relay(index, 1), grid.customer(index, 1));
            let after = Some(funding.transfer.id.clone().into());
            [Order { after, from_other_client, ..spend }, funding]
        };
        let script = |grid: &Grid| {
            let orders = (0..40).flat_map(|index| pair(grid, index)).collect();
            vec![Box::new(Script::new(orders, Vec::new(), Default::default())) as _]
        };
        let (tally, hurries) = run(Lie::None, script).await;
        // Each spend comes first in the script, so it has had to wait for its funding.
        assert_eq!(tally.completed, 80);
        hurries
    };
    let (same, other) = tokio::join!(hurries(false), hurries(true));
    assert!(same > 0 && other == 0, "{other} hurries, and {same} from the same client");
}

/// Bug 296. Each gateway takes the payment and hangs up. Had one of them given a ticket, the other's
/// sending could have superseded that attempt, and the checker must not call that a violation.
#[tokio::test]
async fn a_resend_to_a_second_gateway_is_a_call_of_its_own() {
    let (recorder, recording) = Recorder::start_keeping(None, false, true).unwrap();
    let client = Client::new(cluster(&Arc::default()).await, Options::default()).unwrap();
    let mut context = LoadContext::new(client, Options::default(), recorder);
    for _ in 0..2 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        context.gateways.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = listener.accept().await {
                tokio::spawn(async move { socket.read_u8().await });
            }
        });
    }
    let (id, kind) = ("1:a".parse().unwrap(), Kind::Payment("2".parse().unwrap()));
    let (transfer, call) = (Transfer::new(id, kind, Amount(5)), context.recorder.next_call());
    let sent = Sent {
        at_us: 0,
        call,
        transfer,
        tier: Tier::Instant,
        downgrade: true,
        no_wait_for_funds: false,
        after: vec![],
    };
    context.recorder.record(|| Record::Header(Header::new(SHARDS, &Settings::default(), false)));
    context.recorder.record(|| Record::Sent(sent.clone()));
    let (mut via, mut news) = (http::Http::new(&context).unwrap(), Vec::new());
    via.connect().await;
    via.send(0, sent);
    let heard = std::future::poll_fn(|cx| {
        via.receive(cx, &mut news);
        via.flush(cx, &mut news);
        if news.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    });
    heard.await;
    drop(via);

    for (outcome, ticket_term) in [(Stage::Tentative.into(), Some(1)), (Outcome::SUPERSEDED, None)]
    {
        let (at_us, depends_on) = (context.clock.now_us(), Vec::new());
        let told =
            Told { at_us, call, outcome, downgraded: None, ticket_term, depends_on, resent: false };
        context.recorder.record(|| Record::Told(told));
    }
    let verdict = check(recording.finish().await.unwrap().records);
    assert_eq!(verdict.count, 0, "{verdict}");
}

/// Bug 320. The gateway answers nothing until the burst is over.
#[tokio::test]
async fn a_burst_through_http_takes_a_bounded_pool_and_leaves_a_bounded_backlog() {
    const BURST: u64 = 20_000;
    const AFTERWARDS: u64 = 40;
    const LANES: u64 = 4;
    tollgate_local::raise_open_files_limit();
    let client = Client::new(cluster(&Arc::default()).await, Options::default()).unwrap();
    let options = Options { deadline: Duration::from_secs(100), ..Options::default() };
    let mut context = LoadContext::new(client, options, Recorder::default());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    context.gateways.push(format!("http://{}", listener.local_addr().unwrap()));
    let (connections, clock) = (Arc::new(AtomicU64::new(0)), context.clock);
    let accepted = connections.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            accepted.fetch_add(1, Ordering::Relaxed);
            tokio::spawn(complete_every_payment(socket, clock, 3_000_000));
        }
    });

    let grid = Grid::new(SHARDS, 1, 100, (0, 1)).unwrap();
    let order = |due_us| {
        let id = TransferId { wallet: grid.customer(0, 0), key: tollgate_client::new_key() };
        let transfer = Transfer::new(id, Kind::Payment(grid.merchant()), Amount(1));
        Order::new(due_us, transfer, Tier::Safe)
    };
    let lane = |_| {
        let burst = (0..BURST / LANES).map(|index| index * 400);
        let orders = burst.chain((0..AFTERWARDS / LANES).map(|_| 8_000_000)).map(order);
        Box::new(Script::new(orders.collect(), Vec::new(), Default::default())) as _
    };
    let (traffic, accounts) = ((0..LANES).map(lane).collect(), Accounts::new(Arc::new(grid)));
    let load = Load::start(&context, &accounts, &Scoring::default(), traffic, None).await;
    let tally = load.unwrap().finish().await.unwrap();

    let connections = connections.load(Ordering::Relaxed);
    assert!(connections <= 4_096, "{connections}");
    assert_eq!(Vec::from_iter(tally.refusals.keys()), ["backlog"]);
    assert_eq!(tally.completed + tally.refusals["backlog"], BURST + AFTERWARDS);
    assert_eq!(tally.seconds[8].waits.count(), AFTERWARDS);
}

/// A gateway that is silent until `from_us`.
async fn complete_every_payment(mut socket: TcpStream, clock: Clock, from_us: u64) {
    let answer = b"HTTP/1.1 200 OK\r\ncontent-length: 22\r\n\r\n{\"status\":\"completed\"}";
    clock.sleep_until(from_us).await;
    let mut request = Vec::with_capacity(512);
    while socket.read_buf(&mut request).await.is_ok_and(|count| count > 0) {
        if request.ends_with(b"}") {
            request.clear();
            socket.write_all(answer).await.unwrap();
        }
    }
}
