//! The client over real sockets, against replicas that say what the test tells them to. That lets
//! the audit meet books that no real cluster would keep.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use scripted::{HURRIED, Script, cluster, listen};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    sync::watch,
};
use tollgate_client::{Audit, Client, ErrorKind, Options};
use tollgate_ledger::{
    Amount, Attempt, ChannelCut, Cut, Kind, ShardMap, Status, Tier, Transfer, WalletId,
};
use tollgate_wire::{
    BATCH_MAX, Balance, Cluster, InstantDebit, LeaderStatus, Leadership, Lot, Machine, Node,
    PendingCut, Refusal, Reply, Request, frame::Accepted,
};

mod scripted;

/// Starts a replica that believes `leader` leads, and gives its port.
async fn replica(
    epoch: Result<u64, String>,
    leader: u8,
    script: impl Fn(Request) -> Result<Reply, Refusal> + Send + Sync + 'static,
) -> u16 {
    let welcome = epoch.map(|epoch| Accepted { epoch, shared: None });
    let script: Script = Arc::new(move |request| match request {
        Request::Ping => {
            Ok(Reply::Leadership(Leadership { term: 1, leader: Some(leader), leaderless_ms: 0 }))
        }
        request => script(request),
    });
    listen(welcome, script).await
}

fn with_leader_moved_to(port: u16) -> Cluster {
    let mut cluster = cluster(&[&[DEAD, 2, 3]]);
    cluster.move_seat(tollgate_wire::Node { shard: 0, seat: 0 }, "here", port, &[0; 32]);
    cluster
}

/// A port that nobody listens on.
const DEAD: u16 = 1;

fn client(shards: &[&[u16]]) -> Client {
    Client::new(cluster(shards), Options::default()).unwrap()
}

fn transfer(key: u64) -> Transfer {
    let id = format!("1:{key}").parse().unwrap();
    Transfer::new(id, Kind::Payment("2".parse().unwrap()), Amount(5))
}

fn completes(_: Request) -> Result<Reply, Refusal> {
    Ok(Reply::Answer(Status::Completed.into()))
}

#[tokio::test]
async fn transfers_are_seen_through_after_the_client_is_dropped() {
    let cluster = cluster(&[&[replica(Ok(1), 0, completes).await]]);
    let options = Options { write_gap: Duration::from_millis(2), ..Options::default() };
    let client = Client::new(cluster, options).unwrap();
    let submit = |key| client.submit(transfer(key), Tier::Safe, false);
    submit(0).settled().await.unwrap();
    let handles: Vec<_> = (0..50_000).map(submit).collect();
    drop(client);
    for (key, handle) in (0..).zip(handles) {
        assert_eq!(handle.acknowledged().await.unwrap().transfer, transfer(key));
        assert_eq!(handle.settled().await.unwrap().status, Status::Completed);
    }
}

#[test]
fn nobody_waits_for_a_runtime_that_has_shut_down() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let first = runtime();
    let client = first.block_on(async { client(&[&[DEAD]]) });
    let before = client.submit(transfer(1), Tier::Safe, false);
    drop(first);
    for handle in [before, client.submit(transfer(2), Tier::Safe, false)] {
        assert_eq!(runtime().block_on(handle.settled()).unwrap_err().kind, ErrorKind::Closed);
    }
}

#[tokio::test]
async fn bulk_reads_are_split_and_put_back_in_order() {
    let echo = |shard| {
        replica(Ok(1), 0, move |request| {
            let Request::Balances(wallets) = request else { panic!("{request:?}") };
            assert!(
                wallets.len() <= BATCH_MAX
                    && wallets.iter().all(|&id| ShardMap::first(2).shard_of(id) == shard)
            );
            let balance =
                |id: &WalletId| Balance { r#final: Amount(id.get()), ..Balance::default() };
            Ok(Reply::Balances(wallets.iter().map(balance).map(Some).collect()))
        })
    };
    let client = client(&[&[echo(0).await], &[echo(1).await]]);
    let numbers = (1..45_000).rev();
    let balances = client.balances(numbers.clone().filter_map(WalletId::new)).await.unwrap();
    assert!(balances.into_iter().map(|balance| balance.unwrap().r#final.0).eq(numbers));
}

#[tokio::test]
async fn nothing_goes_to_a_leader_whose_successor_a_sibling_has_found() {
    let leader = watch::Sender::new(0);
    let mut ports = Vec::new();
    for seat in 0..3 {
        let leader = leader.subscribe();
        let script = move |request| {
            let leader = *leader.borrow();
            let term = u64::from(leader) + 1;
            match request {
                Request::Ping => Ok(Reply::Leadership(Leadership {
                    term,
                    leader: Some(leader),
                    leaderless_ms: 0,
                })),
                request if seat == leader => completes(request),
                _ => Ok(Reply::Done),
            }
        };
        ports.push(listen(Ok(Accepted { epoch: 1, shared: None }), Arc::new(script)).await);
    }
    let pay = async |client: &Client| client.submit(transfer(1), Tier::Safe, false).settled().await;
    let first = client(&[&ports]);
    pay(&first).await.unwrap();
    leader.send_replace(1);
    pay(&first.sibling().unwrap()).await.unwrap();
    pay(&first).await.expect("it went to the former leader");
    assert_eq!((first.leaders_lost(0), first.leader(0).map(|it| it.seat)), (1, Some(1)));
}

#[tokio::test]
async fn a_leader_that_has_moved_is_found() {
    let new_home = replica(Ok(2), 0, completes).await;
    let moved = with_leader_moved_to(new_home);
    let follower = replica(Ok(2), 0, move |_| Ok(Reply::Cluster(moved.clone().into()))).await;
    let client = client(&[&[DEAD, follower, 3]]);
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
    assert_eq!(client.cluster().shards[0].seats[0].generation, 1);
}

/// Starts a gateway that knows of a move from its second answer on, and gives its port.
async fn gateway_that_learns() -> u16 {
    let mut file = cluster(&[&[DEAD, 2, 3]]);
    let moved = with_leader_moved_to(replica(Ok(2), 0, completes).await);
    let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = gateway.local_addr().unwrap().port();
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = gateway.accept().await {
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(socket.read_u8().await.unwrap());
            }
            let answer =
                format!("HTTP/1.1 200 OK\r\n\r\n{}", serde_json::to_string(&file).unwrap());
            socket.write_all(answer.as_bytes()).await.unwrap();
            file = moved.clone();
        }
    });
    port
}

#[tokio::test]
async fn a_lost_client_asks_the_gateways_in_its_file() {
    let mut old = cluster(&[&[DEAD, 2, 3]]);
    old.machines[0].gateway_port = gateway_that_learns().await;
    let client = Client::new(old, Options::default()).unwrap().searching(None);
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
}

#[tokio::test]
async fn a_lost_client_reads_its_file_again() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let client = client(&[&[DEAD, 2, 3]]).searching(Some(file.path().into()));
    let moved = with_leader_moved_to(replica(Ok(2), 0, completes).await);
    std::fs::write(&file, moved.to_string()).unwrap();
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
}

#[tokio::test]
async fn the_gateway_is_asked_again_once_every_replica_has_moved() {
    let url = format!("http://127.0.0.1:{}", gateway_that_learns().await);
    let client = Client::connect(&url, Options::default()).await.unwrap();
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
}

#[tokio::test]
async fn a_former_holder_of_the_leaders_seat_does_not_keep_the_client() {
    let new_home = replica(Ok(2), 0, completes).await;
    let moved = with_leader_moved_to(new_home);
    let follower = replica(Ok(2), 0, move |_| Ok(Reply::Cluster(moved.clone().into()))).await;
    // It has not heard of the move. It answers every ping, and never leads again.
    let former = replica(Ok(1), 2, completes).await;
    let client = client(&[&[former, follower, 3]]);
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
}

#[tokio::test]
async fn a_move_is_learnt_of_though_no_connection_opens_or_breaks() {
    let new_home = replica(Ok(2), 0, completes).await;
    let moved = with_leader_moved_to(new_home);
    // All three greet the client before the move, and only the last hears of it.
    let former = replica(Ok(1), 2, completes).await;
    let behind = replica(Ok(1), 0, completes).await;
    let follower = replica(Ok(1), 0, move |_| Ok(Reply::Cluster(moved.clone().into()))).await;
    let client = client(&[&[former, behind, follower]]);
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
}

#[tokio::test]
async fn a_leader_is_found_though_the_client_has_a_later_address_for_it() {
    // A copy of its machine was started there. It has died, or it runs and reaches no peer.
    for copy in [DEAD, replica(Ok(2), 2, completes).await] {
        let accepted = cluster(&[&[replica(Ok(1), 0, completes).await, 2, 3]]);
        let follower = replica(Ok(1), 0, move |_| Ok(Reply::Cluster(accepted.clone().into())));
        let mut later = cluster(&[&[copy, follower.await, 3]]);
        later.machine_versions.insert("here".into(), 1);
        let client = Client::new(later, Options::default()).unwrap();
        client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
    }
}

/// A client that knows the leader's seat to have left machine `gone` for a replica that is down, and
/// the file that then removes `gone`. Its follower knows neither, and `gone` says that it still leads.
async fn client_of_a_follower_that_missed_a_removal() -> (Client, Cluster) {
    let mut old = cluster(&[&[replica(Ok(1), 0, completes).await, 2, 3]]);
    old.machines.push(Machine { name: "gone".into(), gateway_port: 4, ..old.machines[0].clone() });
    old.shards[0].seats[0].machine = "gone".into();
    let mut latest = old.clone();
    let follower = replica(Ok(1), 0, move |_| Ok(Reply::Cluster(old.clone().into()))).await;
    latest.shards[0].seats[1].port = follower;
    latest.move_seat(Node { shard: 0, seat: 0 }, "here", DEAD, &[0; 32]);
    let client = Client::new(latest.clone(), Options::default()).unwrap();
    latest.remove_machine("gone");
    (client, latest)
}

async fn assert_reaches_no_leader(client: &Client) {
    let transfer =
        client.with_deadline(Duration::from_secs(3)).submit(transfer(2), Tier::Safe, false);
    assert!(transfer.settled().await.is_err(), "it has believed the removed machine");
}

/// Bug 282.
#[tokio::test]
async fn a_follower_cannot_lead_a_client_to_a_machine_that_it_knows_to_be_removed() {
    let (client, removal) = client_of_a_follower_that_missed_a_removal().await;
    client.learn_cluster(&removal);
    assert_reaches_no_leader(&client).await;
}

#[tokio::test]
async fn a_client_that_was_led_to_a_machine_leaves_it_when_it_hears_of_its_removal() {
    let (client, removal) = client_of_a_follower_that_missed_a_removal().await;
    client.submit(transfer(1), Tier::Safe, false).settled().await.unwrap();
    client.learn_cluster(&removal);
    assert_reaches_no_leader(&client).await;
}

/// The news does not wake the client's task, so the answer is the first thing that it sees.
#[tokio::test]
async fn an_answer_that_comes_just_after_the_news_of_its_machines_removal_is_not_believed() {
    let news = Arc::new(OnceLock::<(Client, Cluster)>::new());
    let to_tell = news.clone();
    let gone = replica(Ok(1), 0, move |request| {
        let (client, removal) = to_tell.get().unwrap();
        client.learn_cluster(removal);
        completes(request)
    });
    let mut old = cluster(&[&[gone.await, 2, 3]]);
    old.machines.push(Machine { name: "gone".into(), gateway_port: 4, ..old.machines[0].clone() });
    old.shards[0].seats[0].machine = "gone".into();
    let mut removal = old.clone();
    removal.move_seat(Node { shard: 0, seat: 0 }, "here", DEAD, &[0; 32]);
    removal.remove_machine("gone");
    let (client, _) = news.get_or_init(|| (Client::new(old, Options::default()).unwrap(), removal));
    assert_reaches_no_leader(client).await;
}

#[tokio::test]
async fn another_cluster_is_a_clear_error() {
    let client = client(&[&[replica(Err("this is cluster b".into()), 0, completes).await]]);
    let error = client.ping(0).await.unwrap_err();
    assert!(matches!(error.kind, ErrorKind::Mismatch(why) if why.ends_with("this is cluster b")));
}

/// What a shard of a cluster of one tells an audit.
#[derive(Clone)]
struct Books {
    balances: u128,
    unspent: u64,
    /// The transfer whose debit it has for the attempt of its one lot.
    source: Option<Transfer>,
    /// For how long that lot has been shown, against a timeout of 5,000.
    age_ms: u64,
    /// Whether its leader made the cut.
    has_cut: bool,
    halted: Vec<u16>,
}

impl Books {
    fn sound() -> Self {
        let source = Some(transfer(1));
        Self { balances: 100, unspent: 3, source, age_ms: 5_001, has_cut: true, halted: Vec::new() }
    }

    fn pending(&self) -> PendingCut {
        let attempt = Attempt { term: 1, number: 1 };
        let (unspent, age_ms) = (Amount(self.unspent), self.age_ms);
        let debits = self.source.iter().map(|transfer| {
            let (payee, amount) = (transfer.payee().unwrap(), transfer.amount);
            InstantDebit { attempt, payee, amount, asset: Default::default(), receipt: None }
        });
        let lots = vec![Lot { transfer: transfer(1), attempt, unspent, age_ms }];
        PendingCut { lots, timeout_ms: 5_000, debits: debits.collect() }
    }

    fn reply(self, request: Request) -> Result<Reply, Refusal> {
        Ok(match request {
            Request::Status => Reply::Status(Box::new(scripted::status(LeaderStatus {
                halted: self.halted,
                ..LeaderStatus::default()
            }))),
            Request::Checkpoint(number) => Reply::Cut(
                Box::new(Cut {
                    version: tollgate_ledger::FIRST_VERSION,
                    forgotten: 0,
                    term: 1,
                    number,
                    at_ms: 0,
                    issued: 100,
                    balances: self.balances.cast_signed(),
                    issued_by_asset: Default::default(),
                    balances_by_asset: Default::default(),
                    last_event: 0,
                    channels: vec![ChannelCut::default()],
                    digest: Default::default(),
                }),
                self.has_cut.then(|| self.pending().into()),
            ),
            Request::Balances(_) => Reply::Balances(Vec::new()),
            other => panic!("an audit asked {other:?}"),
        })
    }

    async fn port(self) -> u16 {
        replica(Ok(1), 0, move |request| self.clone().reply(request)).await
    }

    async fn audit(self) -> Audit {
        client(&[&[self.port().await]]).audit().await
    }
}

#[tokio::test]
async fn a_leader_that_keeps_forgetting_its_part_of_a_cut_is_overloaded_and_not_unreachable() {
    let audit = Books { has_cut: false, ..Books::sound() }.audit().await;
    assert_eq!(
        (audit.balanced, audit.unreachable[0].1.refusal()),
        (false, Some(&Refusal::Overloaded))
    );
}

/// Each of two shards has the other's lot, and its debit in the part for that shard. Unless
/// `keeps_leader`, the later part comes from a successor, which knows of no debits.
#[tokio::test]
async fn a_cut_that_comes_in_parts_is_put_together() {
    for keeps_leader in [true, false] {
        let serve = |shard: u16| {
            let (attempt, amount) = (Attempt { term: 1, number: 1 }, Amount(5));
            let wallet = |shard: u16| WalletId::new(u64::from(shard) + 2).unwrap();
            let (ours, theirs) = (wallet(shard), wallet(1 - shard));
            let id = format!("{theirs}:k").parse().unwrap();
            let transfer = Transfer::new(id, Kind::Payment(ours), amount);
            let pending = PendingCut {
                lots: vec![Lot { transfer, attempt, unspent: amount, age_ms: 0 }],
                timeout_ms: 5_000,
                debits: vec![InstantDebit {
                    attempt,
                    payee: theirs,
                    amount,
                    asset: Default::default(),
                    receipt: None,
                }],
            };
            let mut cut = Cut { number: 7, ..tollgate_ledger::Books::new(shard, 2).cut() };
            cut.channels[1 - usize::from(shard)].outbox = vec![Amount(1); 150_000];
            replica(Ok(1), 0, move |request| {
                let from = match request {
                    Request::Checkpoint(_) => 0,
                    Request::CutFrom { from, .. } => from,
                    other => return Books::sound().reply(other),
                };
                let mut part = cut.part(from);
                assert_eq!(part.channels.len(), 1);
                let pending = (keeps_leader || from == 0)
                    .then(|| pending.part(&mut part, from, ShardMap::first(2)));
                Ok(Reply::Cut(part.into(), pending.map(Box::new)))
            })
        };
        let client = client(&[&[serve(0).await], &[serve(1).await]]);
        let checkpoint = client.take_checkpoint().await.unwrap();
        assert_eq!(checkpoint.totals().unwrap().escrow, 300_000);
        let backing = checkpoint.backing.map(|it| (it.lots, it.total, it.unbacked.len()));
        assert_eq!(backing, keeps_leader.then_some((2, 300_010, 0)));
    }
}

#[test]
fn many_lots_are_shared_out_among_the_parts() {
    let (attempt, amount) = (Attempt { term: 1, number: 1 }, Amount(1));
    let lot = |source: u64| {
        let id = format!("{}:k", source + 4).parse().unwrap();
        let transfer = Transfer::new(id, Kind::Payment(WalletId::new(8).unwrap()), amount);
        Lot { transfer, attempt, unspent: amount, age_ms: 0 }
    };
    let lots = [vec![lot(1); 60_000], vec![lot(2); 120_000], vec![lot(3); 1]].concat();
    let (whole, pending) =
        (tollgate_ledger::Books::new(0, 4).cut(), PendingCut { lots, ..PendingCut::default() });
    let sizes = [0, 2, 3, 4, u16::MAX].map(|from| {
        let mut cut = whole.part(from);
        (pending.part(&mut cut, from, ShardMap::first(4)).lots.len(), cut.channels.len())
    });
    assert_eq!(sizes, [(60_000, 2), (120_000, 1), (1, 1), (0, 0), (0, 0)]);
}

#[tokio::test]
async fn the_audit_passes_sound_books_and_no_others() {
    let audit = Books::sound().audit().await;
    assert!(audit.balanced);
    assert_eq!((audit.checkpoint, audit.issued, audit.r#final), (7, 100, 100));
    assert_eq!((audit.backing.pending, audit.backing.total), (3, 5));

    let smaller = Transfer { amount: Amount(4), ..transfer(1) };
    let unsound = [
        Books { balances: 101, ..Books::sound() },
        Books { halted: vec![1], ..Books::sound() },
        Books { has_cut: false, ..Books::sound() },
        Books { unspent: 6, ..Books::sound() },
        Books { source: None, ..Books::sound() },
        Books { source: Some(smaller), ..Books::sound() },
    ];
    let audits = futures::future::join_all(unsound.map(Books::audit)).await;
    let found: Vec<_> = audits.iter().map(|it| (it.balanced, it.backing.overdue.len())).collect();
    assert_eq!(found, [0, 0, 0, 1, 1, 1].map(|overdue| (false, overdue)));

    let young = Books { source: None, age_ms: 5_000, ..Books::sound() }.audit().await;
    assert!(young.balanced && young.backing.unbacked_value(Default::default()) == 5);
}

#[tokio::test]
async fn no_checkpoint_is_taken_on_the_word_of_a_leader_that_cannot_prove_that_it_leads() {
    let deposed = replica(Ok(1), 0, |request| match request {
        Request::Balances(_) => Err(Refusal::Undecided),
        request => Books::sound().reply(request),
    });
    let client = client(&[&[deposed.await]]).with_deadline(Duration::from_millis(200));
    assert!(client.take_checkpoint().await.is_err());
}

#[tokio::test]
async fn the_audit_names_a_shard_that_it_cannot_reach() {
    let client = client(&[&[Books::sound().port().await], &[DEAD]]);
    let audit = client.with_deadline(Duration::from_secs(1)).audit().await;
    assert!(!audit.balanced && audit.unreachable.iter().any(|(shard, _)| *shard == 1));
}

#[tokio::test]
async fn spending_what_has_just_been_paid_tells_the_leader_that_it_came_from_to_hurry() {
    let client = client(&[&[replica(Ok(1), 0, completes).await], &[DEAD]]);
    let pay = |id: &str, payee: &str| {
        let (id, kind) = (id.parse().unwrap(), Kind::Payment(payee.parse().unwrap()));
        client.submit(Transfer::new(id, kind, Amount(5)), Tier::Instant, false)
    };
    // A payment is remembered only briefly, so a busy machine may need several tries.
    for _ in 0..1_000 {
        let funding = pay("70:a", "71");
        pay("71:a", "73");
        funding.settled().await.unwrap();
        if *HURRIED.borrow() == Some(1) {
            return;
        }
    }
    panic!("it was never told");
}

/// What a gateway sends is parsed before it can be checked, and then takes ten times the room.
#[tokio::test]
async fn a_gateway_cannot_send_a_cluster_file_that_is_larger_than_any_cluster_has() {
    for (bytes, is_read) in [(2 << 20, true), (8 << 20, false)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            let (mut socket, _) = listener.accept().await?;
            let mut request = Vec::new();
            while !request.ends_with(b"\r\n\r\n") {
                request.push(socket.read_u8().await?);
            }
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {bytes}\r\n\r\n");
            socket.write_all((head + &" ".repeat(bytes)).as_bytes()).await
        });
        let options = Options { deadline: Duration::from_secs(60), ..Options::default() };
        let answer = tollgate_client::ask_gateway(&url, "/v1/cluster", None, &options).await;
        assert_eq!(answer.is_ok(), is_read, "with {bytes} bytes");
    }
}

/// The shard counts such a refusal, which rules out every earlier sending.
#[tokio::test]
async fn a_refused_closing_is_sure_although_an_earlier_sending_was_in_doubt() {
    for refusal in [Refusal::NotEmpty, Refusal::NotFound] {
        let first = OnceLock::new();
        let script = move |_| Err(first.set(()).map_or(refusal.clone(), |()| Refusal::Undecided));
        let client = client(&[&[replica(Ok(1), 0, script).await]]);
        let error = client.close("1".parse().unwrap()).await.unwrap_err();
        assert_eq!(error.effect, tollgate_client::Effect::None, "{error}");
    }
}
