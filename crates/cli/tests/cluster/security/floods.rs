//! Every known attack by a caller with no token and no certificate, all at once and without a pause.

use std::{
    fs,
    future::pending,
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::{
    ClientConfig,
    pki_types::{PrivateKeyDer, ServerName},
    sign::{CertifiedKey, SingleCertAndKey},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use tollgate_local::Action;
use tollgate_wire::{
    Call, Cluster, Node, Placement, Request, Shard,
    frame::{ClientFrame, Hello},
    tls::replica_name,
};

use super::{create_token, https, tls};
use crate::harness::{Dev, Load, Raw, in_both_layouts, peak_bytes, until};

type Socket = TlsStream<TcpStream>;

/// More than a server has places for.
const IDLE_CONNECTIONS: usize = 2_100;
/// Two kinds of frame in HTTP/2.
const HEADERS: u8 = 1;
const PING: u8 = 6;

/// What an attacker knows. It trusts the cluster's authority only to spare this test a verifier.
struct Target {
    cluster: Cluster,
    leader: Node,
    tls: Arc<ClientConfig>,
    made_up_chain: Arc<ClientConfig>,
}

impl Target {
    async fn connect(
        to: (&str, u16),
        tls: &Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Socket> {
        let socket = TcpStream::connect(to).await?;
        socket.set_nodelay(true)?;
        TlsConnector::from(tls.clone()).connect(name, socket).await
    }

    async fn server(&self, tls: &Arc<ClientConfig>) -> io::Result<Socket> {
        Self::connect(self.cluster.address(self.leader).unwrap(), tls, replica_name(None)).await
    }

    /// A connection to the leader that has said hello and opened a stream.
    async fn client(&self) -> io::Result<Socket> {
        let mut socket = self.server(&self.tls).await?;
        let hello = Raw::frame(&Raw::hello(&self.cluster, self.leader));
        let open = Raw::frame(&<ClientFrame>::Open(1, self.leader));
        socket.write_all(&[hello, open].concat()).await?;
        Ok(socket)
    }

    /// Sends the gateway these frames of HTTP/2, and gives its answers no window.
    async fn http2(&self, frames: &[u8]) -> io::Result<Socket> {
        let (settings, no_window) = (4, [0, 4, 0, 0, 0, 0]);
        let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
        let (host, port) = (&self.cluster.machines[0].host, self.cluster.machines[0].gateway_port);
        let name = host.clone().try_into().unwrap();
        let mut socket = Self::connect((host, port), &self.tls, name).await?;
        socket.write_all(&[preface, &*frame(settings, 0, 0, &no_window), frames].concat()).await?;
        socket.flush().await.map(|()| socket)
    }

    /// Sends the gateway 250 requests with this head.
    async fn burst(&self, head: &[u8]) -> io::Result<Socket> {
        let whole_request = 5;
        let requests = (1..500).step_by(2).flat_map(|it| frame(HEADERS, whole_request, it, head));
        self.http2(&Vec::from_iter(requests)).await
    }
}

#[derive(Clone, Copy, Debug)]
enum Attack {
    IdleConnections,
    MadeUpChain,
    LongGreeting,
    KeyUpdates,
    LargeFrames,
    ManyHeaders,
    UnreadAnswers,
    FalseTokens,
    UnaskedPingAcks,
}

impl Attack {
    /// Each with the number of attackers that make it.
    const ALL: [(Self, usize); 9] = [
        (Self::IdleConnections, IDLE_CONNECTIONS),
        (Self::MadeUpChain, 1),
        (Self::LongGreeting, 2),
        (Self::KeyUpdates, 16),
        (Self::LargeFrames, 64),
        (Self::ManyHeaders, 32),
        (Self::UnreadAnswers, 11),
        (Self::FalseTokens, 2),
        (Self::UnaskedPingAcks, 1),
    ];

    /// Makes the attack on one connection, which it gives back.
    async fn make(self, target: &Target) -> io::Result<Socket> {
        let request = |request| Raw::call(Call::Request(1, request));
        let (mut socket, bytes) = match self {
            Self::IdleConnections => {
                (target.client().await?, request(Request::Serves(0, Default::default())))
            }
            Self::MadeUpChain => (target.server(&target.made_up_chain).await?, Vec::new()),
            Self::LongGreeting => {
                let cluster = Some("\x7f".repeat(900));
                let hello = Hello { cluster, ..Raw::hello(&target.cluster, target.leader) };
                (target.server(&target.tls).await?, Raw::frame(&hello))
            }
            Self::KeyUpdates => {
                let mut socket = target.client().await?;
                socket.write_all(&200_000u32.to_le_bytes()).await?;
                for _ in 0..500 {
                    socket.get_mut().1.refresh_traffic_keys().map_err(io::Error::other)?;
                    socket.write_all(&[0]).await?;
                }
                (socket, Vec::new())
            }
            Self::LargeFrames => {
                let large = Request::Set(vec![(String::new(), None); 30_000]);
                (target.client().await?, request(large))
            }
            Self::ManyHeaders => {
                // One empty header goes into HPACK's table, and each further byte repeats it.
                let many = [&b"\x40\x01a\x00"[..], &[0xbe; 900]].concat();
                return target.burst(&[head("GET", "/healthz"), many].concat()).await;
            }
            Self::UnreadAnswers => return target.burst(&head("GET", "/v1/cluster")).await,
            Self::FalseTokens => {
                let token = field("authorization", "Bearer guess");
                return target.burst(&[head("POST", "/v1/checkpoints"), token].concat()).await;
            }
            Self::UnaskedPingAcks => {
                // The last frame is a real ping, whose answer shows that all have been read.
                let ping = |flags| frame(PING, flags, 0, &[0; 8]);
                return target.http2(&[ping(1).repeat(5_000), ping(0)].concat()).await;
            }
        };
        socket.write_all(&bytes).await?;
        socket.flush().await.map(|()| socket)
    }

    /// Makes it again whenever the other end hangs up, or, unless its point is to stay, after a while.
    async fn repeat(self, target: Arc<Target>, made: Arc<AtomicUsize>) {
        let stays = matches!(self, Self::IdleConnections | Self::UnreadAnswers);
        let mut is_counted = false;
        loop {
            if let Ok(mut socket) = self.make(&target).await {
                made.fetch_add((!std::mem::replace(&mut is_counted, true)).into(), Relaxed);
                tokio::select! {
                    _ = async { while socket.read(&mut [0; 1_024]).await.is_ok_and(|n| n > 0) {} } => {}
                    () = sleep(Duration::from_secs(1)), if !stays => {}
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Reads up to the end of the next frame of this kind.
async fn skip_past(socket: &mut Socket, kind: u8) {
    loop {
        let mut header = [0; 9];
        socket.read_exact(&mut header).await.unwrap();
        let length = u16::from_be_bytes([header[1], header[2]]);
        socket.read_exact(&mut vec![0; length.into()]).await.unwrap();
        if header[3] == kind {
            return;
        }
    }
}

fn field(name: &str, value: &str) -> Vec<u8> {
    [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
}

fn head(method: &str, path: &str) -> Vec<u8> {
    [(":method", method), (":scheme", "https"), (":authority", "localhost"), (":path", path)]
        .map(|(name, value)| field(name, value))
        .concat()
}

/// Shows six layers of eight authorities, in which a search for a path has 8^6 ways to go.
fn with_made_up_chain(tls: &ClientConfig) -> Arc<ClientConfig> {
    let named = |layer: usize| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, layer.to_string());
        params.is_ca =
            if layer == 0 { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
        params
    };
    let certificate = |layer: usize, key: &KeyPair| {
        let issuer = Issuer::new(named(layer + 1), key);
        named(layer).signed_by(key, &issuer).unwrap().der().clone()
    };
    let key = KeyPair::generate().unwrap();
    // Layer 9 leads nowhere, and only makes each step of the search longer.
    let layers = (1..=6).flat_map(|layer| [layer; 8]).chain([9; 100]);
    let others = layers.map(|layer| certificate(layer, &KeyPair::generate().unwrap()));
    let chain = [certificate(0, &key)].into_iter().chain(others).collect();
    let key = PrivateKeyDer::try_from(key.serialize_der()).unwrap();
    let identity = CertifiedKey::from_der(chain, key, tls.crypto_provider()).unwrap();
    let mut config = tls.clone();
    config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(identity));
    config.into()
}

/// The attackers' own thread, so that they do not hold up the honest callers of this test.
struct Attackers(Option<Runtime>);

impl Attackers {
    /// Returns once each has made its attack.
    async fn start(target: Target) -> Self {
        tollgate_local::raise_open_files_limit();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (attackers, target) = (Self(Some(runtime)), Arc::new(target));
        for (attack, count) in Attack::ALL {
            let (made, runtime) = (Arc::new(AtomicUsize::new(0)), attackers.0.as_ref().unwrap());
            for started in (0..count).step_by(100) {
                let goal = count.min(started + 100);
                for _ in started..goal {
                    runtime.spawn(attack.repeat(target.clone(), made.clone()));
                }
                until(async || (attack, made.load(Relaxed)), |&(_, made)| made == goal).await;
            }
        }
        attackers
    }
}

impl Drop for Attackers {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

async fn terms(dev: &Dev) -> Vec<u64> {
    let term = async |node| {
        let status = until(async || dev.status(node).await, Option::is_some).await;
        status.unwrap().leadership.term
    };
    join_all(dev.cluster().nodes().map(term)).await
}

in_both_layouts!(callers_with_tokens_are_served_under_every_attack_at_once, None, Some(3));
async fn callers_with_tokens_are_served_under_every_attack_at_once(machines: Option<u16>) {
    let dev = Dev::start_with(1, 3, |config| {
        (config.secure, config.machines) = (true, machines);
        // A leader that hands over of its own accord would look like one that was deposed.
        config.settings.strain_limit_percent = 0;
    })
    .await;
    let (load, wallet) = (Load::start(&dev.client).await, dev.wallet(0, 7).await);
    let stolen = create_token(&dev, "stolen", "read").await;
    let (leader, tls) = (dev.leader(0).await.unwrap(), tls(&dev).unwrap());
    let logs = [dev.process(leader).log(), dev.gateway().unwrap().log()];
    let log_bytes = || logs.iter().map(|log| fs::metadata(log).unwrap().len()).sum::<u64>();
    let (terms_before, log_bytes_before) = (terms(&dev).await, log_bytes());

    let made_up_chain = with_made_up_chain(&tls);
    let target = Target { cluster: dev.cluster().clone(), leader, tls, made_up_chain };
    let attackers = Attackers::start(target).await;
    load.advance(200).await;
    let read = format!("GET /v1/wallets/{wallet}");
    assert_eq!(https(&dev, Some(&stolen), &read, "").await.0, 200);
    dev.run(&format!("wallet show {wallet}")).await.says(0, "7");
    dev.run("token revoke stolen").await.says(0, "");
    assert_eq!(https(&dev, Some(&stolen), &read, "").await.0, 401);
    drop(attackers);

    load.finish().await;
    assert_eq!(terms(&dev).await, terms_before);
    let logged = log_bytes() - log_bytes_before;
    assert!(logged < 200_000, "the leader and the gateway logged {logged} bytes");
    for pid in [dev.pid_of(leader), dev.gateway().unwrap().pid()] {
        let peak = peak_bytes(pid.unwrap());
        assert!(peak < 256 << 20, "a process took {} MiB", peak >> 20);
    }
}

#[tokio::test]
async fn a_stranger_adds_only_a_few_short_lines_to_the_log() {
    let dev = Dev::start(1, 1).await;
    let node = Node { shard: 0, seat: 0 };
    let hello = Hello { cluster: Some("\x7f".repeat(900)), ..Raw::hello(dev.cluster(), node) };
    for _ in 0..200 {
        let mut raw = Raw::to_replica(dev.cluster(), node, None).await.unwrap();
        raw.greet(&hello).await.unwrap().unwrap_err();
    }
    let log = fs::read_to_string(dev.process(node).log()).unwrap();
    let complaints: Vec<_> = log.lines().filter(|it| it.contains("a connection failed")).collect();
    assert!((1..=120).contains(&complaints.len()), "{} lines", complaints.len());
    assert!(complaints.iter().all(|line| line.len() < 500));
}

#[tokio::test]
async fn a_caller_that_breaks_the_rules_of_http2_adds_nothing_to_a_gateways_log() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let (tls, leader) = (tls(&dev).unwrap(), Node { shard: 0, seat: 0 });
    let target = Target { cluster: dev.cluster().clone(), leader, made_up_chain: tls.clone(), tls };
    let mut socket = Attack::UnaskedPingAcks.make(&target).await.unwrap();
    skip_past(&mut socket, PING).await;
    let lines = fs::read_to_string(dev.gateway().unwrap().log()).unwrap().lines().count();
    assert!(lines < 10, "the gateway logged {lines} lines");
}

#[tokio::test]
async fn a_gateway_does_not_wait_for_the_rest_of_a_long_handshake() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let mut socket = TcpStream::connect(("127.0.0.1", dev.port())).await.unwrap();
    // Two records of 15,000 bytes, which begin a ClientHello of 65,000.
    let record = [&[22, 3, 1, 0x3a, 0x98, 1, 0, 0xfd, 0xe8][..], &[0; 14_996]].concat();
    _ = socket.write_all(&record.repeat(2)).await;
    // Any handshake is given up after 10 s.
    let closed = timeout(Duration::from_secs(8), socket.read_u8()).await;
    assert!(closed.is_ok(), "it is still buffered");
}

#[tokio::test]
async fn answers_that_are_left_unread_do_not_keep_a_large_cluster_file_from_others() {
    let dev = Dev::start_with(1, 1, |config| (config.secure, config.gateway) = (true, false)).await;
    // A gateway serves the file whether or not those shards run.
    let (mut cluster, leader) = (dev.cluster().clone(), Node { shard: 0, seat: 0 });
    let seat = |port| Placement { port, ..cluster.shards[0].seats[0].clone() };
    let shard = |first: u16| Shard::new((first..first + 3).map(seat).collect());
    cluster.shards = (62_000..).step_by(3).take(Cluster::SHARDS_MAX).map(shard).collect();
    let options = tollgate_gateway::Options {
        cluster: cluster.clone(),
        watch: None,
        listen: ([127, 0, 0, 1], dev.port()).into(),
        connections_max: 10_000.try_into().unwrap(),
        machine: None,
        secrets: Some(dev.folder().secrets()),
        company_certificate: None,
        no_gateways: Default::default(),
        insecure: false,
        dev_control: None,
        data: None,
    };
    tokio::spawn(async { tollgate_gateway::run(options, pending::<()>()).await.unwrap() });
    let tls = tls(&dev).unwrap();
    let target = Target { cluster, leader, made_up_chain: tls.clone(), tls };
    let mut socket =
        until(async || Attack::UnreadAnswers.make(&target).await, Result::is_ok).await.unwrap();
    for _ in 0..250 {
        skip_past(&mut socket, HEADERS).await;
    }
    assert_eq!(https(&dev, None, "GET /v1/cluster", "").await.0, 200);
}

#[tokio::test]
async fn a_false_token_starts_no_audit() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let mut raw = Raw::to_gateway(dev.cluster(), tls(&dev)).await.unwrap();
    let status = raw.http("POST /v1/checkpoints", &["Authorization: Bearer guess"], "").await;
    assert_eq!(status, Some(401));
    // An audit that has been tried names the shards that have refused it.
    let answer = raw.last_words().await;
    assert!(!answer.contains("no audit without shards"), "{answer}");
}

/// Bug 194.
#[tokio::test]
async fn a_reader_cannot_keep_megabytes_of_a_gateway_with_each_connection() {
    const CONNECTIONS: u64 = 100;
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let token = create_token(&dev, "reader", "read").await;
    let (tls, leader) = (tls(&dev).unwrap(), Node { shard: 0, seat: 0 });
    let target = Target { cluster: dev.cluster().clone(), leader, made_up_chain: tls.clone(), tls };
    let authorization = field("authorization", &format!("Bearer {}", token.expose()));
    let read = [head("HEAD", &format!("/v1/wallets/{}", dev.wallet(0, 7).await)), authorization];
    // A `:scheme` of one letter goes into HPACK's table, from a frame with a header of 16,000 bytes.
    let (scheme, large) = (b"\x46\x01h", b"\x00\x01a\x7f\x81\x7c");
    let (method, path) = (field(":method", "HEAD"), field(":path", "/healthz"));
    let pinning = [&method[..], scheme, &path, large, &[b'a'; 16_000]].concat();

    let (gateway, whole_request) = (dev.gateway().unwrap().pid().unwrap(), 5);
    let (before, mut idle) = (peak_bytes(gateway), Vec::new());
    for _ in 0..CONNECTIONS {
        let first = frame(HEADERS, whole_request, 1, &read.concat());
        let mut socket = target.http2(&first).await.unwrap();
        skip_past(&mut socket, HEADERS).await;
        for stream in (3..).step_by(2).take(100) {
            socket.write_all(&frame(HEADERS, whole_request, stream, &pinning)).await.unwrap();
        }
        socket.flush().await.unwrap();
        for _ in 0..100 {
            skip_past(&mut socket, HEADERS).await;
        }
        idle.push(socket);
    }
    let kib = ((peak_bytes(gateway) - before) / CONNECTIONS) >> 10;
    assert!(kib < 512, "idle connections keep {kib} KiB each");
}

/// Bug 194. However long the check takes, it cannot make this fail.
#[tokio::test]
async fn nor_with_small_frames_of_a_body_while_its_token_is_being_checked() {
    const CONNECTIONS: u64 = 20;
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let token = create_token(&dev, "reader", "read").await;
    let (tls, leader) = (tls(&dev).unwrap(), Node { shard: 0, seat: 0 });
    let target = Target { cluster: dev.cluster().clone(), leader, made_up_chain: tls.clone(), tls };
    let authorization = field("authorization", &format!("Bearer {}", token.expose()));
    let wallet = format!("/v1/wallets/{}", dev.wallet(0, 7).await);
    let [read, batch] = [("HEAD", &*wallet), ("POST", "/v1/transfers/batch")]
        .map(|(method, path)| [head(method, path), authorization.clone()].concat());
    let (data, settings, unknown_kind) = (0, 4, 99);
    let (acknowledged, whole_head, whole_request) = (1, 4, 5);
    // Over 4 KiB the token is checked. Each further frame then shares a buffer with one that is ignored.
    let pinning = [frame(data, 0, 3, &[b' '; 256]), frame(unknown_kind, 0, 0, &[0; 7_900])];
    let attack = [
        frame(settings, acknowledged, 0, &[]),
        frame(HEADERS, whole_head, 3, &batch),
        frame(data, 0, 3, &[b' '; 5_000]),
        pinning.concat().repeat(450),
        frame(PING, 0, 0, &[0; 8]),
    ]
    .concat();

    let mut sockets = Vec::new();
    for _ in 0..CONNECTIONS {
        let mut socket = target.http2(&frame(HEADERS, whole_request, 1, &read)).await.unwrap();
        skip_past(&mut socket, HEADERS).await;
        sockets.push(socket);
    }
    let gateway = dev.gateway().unwrap().pid().unwrap();
    dev.fault(Action::PauseLeader, 0).await.unwrap();
    let before = peak_bytes(gateway);
    join_all(sockets.iter_mut().map(async |socket| {
        socket.write_all(&attack).await.unwrap();
        socket.flush().await.unwrap();
        skip_past(socket, PING).await;
    }))
    .await;
    let kib = ((peak_bytes(gateway) - before) / CONNECTIONS) >> 10;
    assert!(kib < 1_536, "each connection kept {kib} KiB");
}
