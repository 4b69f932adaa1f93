//! How the streams of many shards share connections, against servers that record what they read.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tollgate_client::{Client, Error, ErrorKind, Options};
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{
    Call, Cluster, Leadership, LoopId, Machine, Node, Placement, Reply, Request, Response,
    Settings, Shard,
    frame::{self, Accepted, CALL_BYTES_MAX, ClientFrame, Hello, ServerFrame, Welcome},
    spare::{Patch, Purpose},
};

const SHARDS: ShardId = 64;

/// What the servers of one machine do, and what they have seen. Each shard has one replica.
#[derive(Default)]
struct State {
    is_shared: bool,
    more_loops: u8,
    /// Its loops share out more shards than the client knows of, as they do just after a doubling.
    doublings: u8,
    /// The ports of these shards accept connections, as the kernel does, but nothing is read.
    paused: HashSet<ShardId>,
    /// These answer nothing.
    silent: HashSet<ShardId>,
    /// These close their streams.
    stopped: HashSet<ShardId>,
    /// Its spares bring copies of what lies far ahead in the stream.
    has_gaps: bool,
    spares: usize,
    dials: usize,
    /// How many connections have had a stream.
    used: usize,
    closed_by_client: Vec<ShardId>,
    /// The shard of each request, for each read.
    reads: Vec<Vec<ShardId>>,
    connections: JoinSet<std::io::Result<()>>,
}

struct Servers {
    state: Arc<Mutex<State>>,
    cluster: Cluster,
}

impl Servers {
    async fn start(is_shared: bool) -> Self {
        let state = Arc::new(Mutex::new(State { is_shared, ..State::default() }));
        let mut shards = Vec::new();
        for shard in 0..SHARDS {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let port = listener.local_addr().unwrap().port();
            shards.push(Shard::new(vec![Placement::first("here", port)]));
            tokio::spawn(accept(listener, shard, state.clone()));
        }
        let (name, host, zone) = ("here".into(), "127.0.0.1".into(), "a".into());
        let cluster = Cluster {
            id: "test".into(),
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
        };
        Self { state, cluster }
    }

    fn client(&self) -> Client {
        Client::new(self.cluster.clone(), Options::default()).unwrap()
    }

    fn with<T>(&self, work: impl FnOnce(&mut State) -> T) -> T {
        work(&mut self.state.lock().unwrap())
    }

    /// Closes every connection, and forgets all.
    fn restart(&self, is_shared: bool) {
        self.with(|state| *state = State { is_shared, ..State::default() });
    }

    /// A slow start brings a few probes, and one of them may overtake the first dial.
    fn assert_shared(&self) {
        let (dials, used) = self.with(|state| (state.dials, state.used));
        assert!(dials <= 12 && used <= 2, "{used} of {dials} connections were used");
    }
}

async fn accept(listener: TcpListener, shard: ShardId, shared: Arc<Mutex<State>>) {
    let mut unread = Vec::new();
    while let Ok((socket, _)) = listener.accept().await {
        let mut state = shared.lock().unwrap();
        state.dials += 1;
        if state.paused.contains(&shard) {
            unread.push(socket);
        } else {
            state.connections.spawn(serve(socket, shard, shared.clone()));
        }
    }
}

async fn serve(
    mut socket: TcpStream,
    dialled: ShardId,
    state: Arc<Mutex<State>>,
) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut input, mut output, mut greeted) = (Vec::with_capacity(1 << 16), Vec::new(), false);
    let mut streams = HashMap::new();
    while socket.read_buf(&mut input).await? > 0 {
        let purpose = || frame::decode::<Hello>(&mut &input[..], CALL_BYTES_MAX).ok()??.purpose;
        if !greeted
            && state.lock().unwrap().has_gaps
            && matches!(purpose(), Some(Purpose::Spare(_)))
        {
            state.lock().unwrap().spares += 1;
            return copy_beyond_a_gap(socket).await;
        }
        {
            let (mut rest, mut state) = (&input[..], state.lock().unwrap());
            let shards = SHARDS << state.doublings;
            let event_loop =
                LoopId::all(1 + state.more_loops).find(|it| it.serves(dialled, shards)).unwrap();
            if !greeted && frame::decode::<Hello>(&mut rest, CALL_BYTES_MAX).unwrap().is_some() {
                greeted = true;
                let accepted = Accepted { epoch: 1, shared: state.is_shared.then_some(event_loop) };
                frame::encode(&Welcome::Ok(accepted), &mut output);
            }
            state.reads.push(Vec::new());
            while let Some(frame) = frame::decode(&mut rest, CALL_BYTES_MAX).unwrap() {
                match frame {
                    ClientFrame::Open(stream, Node { shard, .. }) => {
                        assert!(state.is_shared || shard == dialled);
                        assert!(event_loop.serves(shard, shards));
                        state.used += usize::from(streams.is_empty());
                        streams.insert(stream, shard);
                    }
                    ClientFrame::Close(stream) => state.closed_by_client.push(streams[&stream]),
                    ClientFrame::Call(stream, Call::Request(request, _)) => {
                        let shard = streams[&stream];
                        state.reads.last_mut().unwrap().push(shard);
                        if state.stopped.contains(&shard) {
                            frame::encode(&<ServerFrame>::Closed(stream), &mut output);
                        } else if !state.silent.contains(&shard) {
                            let leads = Leadership { term: 1, leader: Some(0), leaderless_ms: 0 };
                            let response =
                                Response { request, result: Ok(Reply::Leadership(leads)) };
                            frame::encode(&ServerFrame::Response(stream, response), &mut output);
                        }
                    }
                    ClientFrame::Call(..) => {}
                }
            }
            input.drain(..input.len() - rest.len());
        }
        socket.write_all(&std::mem::take(&mut output)).await?;
    }
    Ok(())
}

async fn copy_beyond_a_gap(mut spare: TcpStream) -> std::io::Result<()> {
    let mut output = Vec::new();
    frame::encode(&Welcome::Ok(Accepted { epoch: 1, shared: None }), &mut output);
    loop {
        frame::encode(&Patch { offset: 1 << 30, bytes: vec![0].into() }, &mut output);
        spare.write_all(&std::mem::take(&mut output)).await?;
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Asks once, so that it fails if the stream is lost.
async fn ask(client: &Client, shard: ShardId) -> Result<Reply, Error> {
    client.ask_node(Node { shard, seat: 0 }, Request::Ping).await
}

async fn ping_all(client: &Client) {
    for result in join_all((0..SHARDS).map(|shard| client.ping(shard))).await {
        result.unwrap();
    }
}

fn assert_lost(result: Result<Reply, Error>, reason: &str) {
    let kind = result.unwrap_err().kind;
    assert!(matches!(&kind, ErrorKind::Unreachable(why) if why.contains(reason)), "{kind}");
}

#[tokio::test]
async fn connections_follow_the_layout_through_restarts() {
    let servers = Servers::start(true).await;
    let client = servers.client();
    for is_shared in [true, true, false, true] {
        servers.restart(is_shared);
        // The client hears of the restart before it has anything to ask.
        tokio::time::sleep(Duration::from_millis(10)).await;
        ping_all(&client).await;
        if is_shared {
            servers.assert_shared();
        } else {
            assert_eq!(servers.with(|state| (state.dials, state.used)), (64, 64));
        }
    }
}

#[tokio::test]
async fn each_event_loop_of_a_server_gets_one_connection() {
    let servers = Servers::start(true).await;
    servers.with(|state| state.more_loops = 3);
    let client = servers.client();
    client.ping(0).await.unwrap();
    ping_all(&client).await;
    assert_eq!(servers.with(|state| state.used), 4);
}

#[tokio::test]
async fn the_calls_of_all_shards_leave_in_one_write() {
    let servers = Servers::start(true).await;
    let client = servers.client();
    client.ping(0).await.unwrap();
    ping_all(&client).await;
    servers.with(|state| state.reads.clear());
    // Unlike `join_all`, this polls them all before the client's task has a turn.
    let mut pings: Vec<_> = (0..SHARDS).map(|shard| Box::pin(client.ping(shard))).collect();
    for ping in &mut pings {
        assert!(futures::poll!(ping).is_pending());
    }
    join_all(pings).await;
    servers.with(|state| assert_eq!(state.reads[0], Vec::from_iter(0..SHARDS)));
}

#[tokio::test]
async fn a_refused_dial_speaks_only_of_its_own_seat() {
    for is_shared in [true, false] {
        let mut servers = Servers::start(is_shared).await;
        servers.cluster.shards[0].seats[0].port = 1;
        let client = servers.client();
        let (refused, neighbour) = tokio::join!(ask(&client, 0), ask(&client, 1));
        assert_lost(refused, "refused");
        neighbour.unwrap();
    }
}

#[tokio::test]
async fn paused_processes_do_not_hold_up_their_neighbours() {
    let servers = Servers::start(false).await;
    servers.with(|state| state.paused.extend([0, 1]));
    let client = servers.client();
    tokio::select! {
        biased;
        _ = join_all([0, 1].map(|shard| ask(&client, shard))) => panic!("the others waited"),
        results = join_all((2..SHARDS).map(|shard| ask(&client, shard))) => {
            assert!(results.iter().all(Result::is_ok), "{results:?}");
        }
    }
}

/// Bug 520. The probe for shard 41 reaches a loop that seems to serve only shard 1, and is closed with that stream.
#[tokio::test]
async fn a_probe_may_be_taken_over_and_closed_while_its_stream_still_waits() {
    let servers = Servers::start(true).await;
    servers.with(|state| {
        (state.more_loops, state.doublings) = (1, 1);
        (state.paused, state.stopped) = ([40].into(), [1].into());
    });
    let client = servers.client();
    let neighbour = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_lost(ask(&client, 1).await, "has stopped");
    };
    let (paused, ..) = tokio::join!(ask(&client, 40), ask(&client, 41), neighbour);
    assert_lost(paused, "does not answer");
    client.ping(41).await.unwrap();
}

#[tokio::test]
async fn a_paused_shared_server_is_not_dialled_for_every_shard() {
    let servers = Servers::start(true).await;
    servers.with(|state| state.paused.extend(0..SHARDS));
    let client = servers.client();
    for result in join_all((0..SHARDS).map(|shard| ask(&client, shard))).await {
        assert_lost(result, "does not answer");
    }
    servers.assert_shared();
}

#[tokio::test]
async fn a_stopped_or_silent_replica_loses_only_its_own_stream() {
    let servers = Servers::start(true).await;
    let client = servers.client();
    client.ping(0).await.unwrap();
    servers.with(|state| (state.stopped, state.silent) = ([1].into(), [2].into()));
    assert_lost(ask(&client, 1).await, "has stopped");
    let neighbour = async {
        loop {
            ask(&client, 0).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        silent = ask(&client, 2) => assert_lost(silent, "does not answer"),
        () = neighbour => {}
    }
    servers.with(|state| (state.stopped, state.silent) = Default::default());
    ping_all(&client).await;
    servers.with(|state| assert_eq!((state.dials, &state.closed_by_client[..]), (1, &[2][..])));
}

#[tokio::test]
async fn a_client_says_when_its_task_has_died() {
    let client = Servers::start(true).await.client();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let doomed = {
        let _there = runtime.enter();
        client.sibling().unwrap()
    };
    assert!(futures::poll!(Box::pin(doomed.closed())).is_pending());
    runtime.shutdown_background();
    doomed.closed().await;
    assert!(futures::poll!(Box::pin(client.closed())).is_pending());
}

#[tokio::test]
async fn a_silent_server_loses_its_connection() {
    let servers = Servers::start(true).await;
    let client = servers.client();
    for shard in [0, 1] {
        client.ping(shard).await.unwrap();
    }
    servers.with(|state| state.silent.extend(0..SHARDS));
    assert_lost(ask(&client, 0).await, "does not answer");
    servers.with(|state| state.silent.clear());
    client.ping(1).await.unwrap();
    assert_eq!(servers.with(|state| state.dials), 2);
}

/// Bug 562.
#[tokio::test]
async fn so_does_one_that_is_stuck_while_useless_copies_come_by_its_spare() {
    let servers = Servers::start(true).await;
    servers.with(|state| state.has_gaps = true);
    let client = servers.client();
    client.ping(1).await.unwrap();
    while servers.with(|state| state.spares == 0) {
        client.ping(0).await.unwrap();
    }
    let dials = servers.with(|state| {
        state.silent.extend(0..SHARDS);
        state.dials
    });
    assert_lost(ask(&client, 0).await, "does not answer");
    servers.with(|state| state.silent.clear());
    client.ping(1).await.unwrap();
    assert_eq!(servers.with(|state| state.dials), dials + 1);
}

#[tokio::test]
async fn one_shards_backlog_does_not_hold_up_another_shard() {
    let servers = Servers::start(true).await;
    let client = servers.client();
    for shard in [0, 1] {
        client.ping(shard).await.unwrap();
    }
    servers.with(|state| state.reads.clear());
    // Each is 10 kB long, and they are all queued before the other shard's request.
    let large = Request::Balances(vec![WalletId::new(1 << 62).unwrap(); 1_100]);
    let node = Node { shard: 0, seat: 0 };
    let backlog = (0..2_000).map(|_| Box::pin(client.ask_node(node, large.clone())));
    let mut backlog: Vec<_> = backlog.collect();
    for request in &mut backlog {
        assert!(futures::poll!(request).is_pending());
    }
    ask(&client, 1).await.unwrap();
    assert!(join_all(backlog).await.iter().all(Result::is_ok));
    let ahead = servers.with(|state| state.reads.concat().iter().rposition(|&shard| shard == 1));
    assert!(ahead.unwrap() < 20, "{ahead:?} requests went first");
}
