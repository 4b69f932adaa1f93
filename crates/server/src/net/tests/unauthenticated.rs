//! What a caller can cost before it has shown a certificate or a valid token.

use rustls::{ClientConnection, StreamOwned};
use tollgate_wire::{frame::CALL_BYTES_MAX, tls::replica_name};

use super::*;

type TlsStream = StreamOwned<ClientConnection, TcpStream>;

/// A shard with TLS, and what a caller without a certificate needs to reach it.
struct Secure {
    all: Shardlet,
    secrets: SecretsDir,
    _dir: TempDir,
}

impl Secure {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        Secrets::generate(&cluster()).unwrap().write(dir.path()).unwrap();
        let secrets = SecretsDir::new(dir.path());
        let all = Shardlet::start(|seat| secrets.replica(&format!("m{seat}")).ok());
        Self { all, secrets, _dir: dir }
    }

    /// A connection to seat 0 whose handshake has not begun.
    fn connect(&self) -> TlsStream {
        let tls = ClientConnection::new(self.secrets.client().unwrap(), replica_name(None));
        StreamOwned::new(tls.unwrap(), self.all.connect(&[]))
    }

    fn send(&mut self, stream: &mut TlsStream, bytes: &[u8]) {
        stream.conn.writer().write_all(bytes).unwrap();
        self.all.run_until(|_| {
            stream.conn.complete_io(&mut stream.sock).ok();
            !stream.conn.is_handshaking() && !stream.conn.wants_write()
        });
    }
}

impl Shardlet {
    /// Lets seat 0 notice, without reading, that so many connections have input.
    fn notice(&mut self, count: usize) {
        let deadline = Instant::now() + PATIENCE;
        while self.networks[0].agenda.clients_to_read.len() < count {
            assert!(Instant::now() < deadline, "it never happened");
            self.networks[0].wait(Instant::now()).unwrap();
        }
    }

    fn is_known(&self, id: Id) -> bool {
        self.networks[0].connections[&id].party == Party::Client { known: true }
    }
}

#[test]
fn where_there_are_tokens_no_reply_makes_a_client_known() {
    let mut all = Shardlet::open();
    Arc::make_mut(&mut all.networks[0].cluster).root_token_hash = Some("0".repeat(64));
    all.networks[0].clients_max = 2 * NEWCOMERS_ONE_IN;
    let (_payer, payer) = all.client_with(&[1]);
    let idle: Vec<_> = (0..4 * NEWCOMERS_ONE_IN).map(|_| all.client_with(&[])).collect();
    assert!(!all.is_known(idle.last().unwrap().1));
    assert!(all.is_known(payer));
}

#[test]
fn key_updates_count_as_work_with_a_token_and_without() {
    const UPDATES: usize = 600;
    for has_token in [false, true] {
        let mut secure = Secure::new();
        let mut streams: Vec<_> = (0..8).map(|_| secure.connect()).collect();
        for stream in &mut streams {
            secure.send(stream, &[framed(&hello()), 200_000u32.to_le_bytes().into()].concat());
        }
        secure.all.run_until(|all| all.networks[0].clients == 8 && !all.networks[0].has_input());
        let network = &mut secure.all.networks[0];
        for id in network.connections.keys().copied().filter(|_| has_token).collect::<Vec<_>>() {
            network.note_token(session(id), TokenId::of(&[1; 32]));
        }
        for stream in &mut streams {
            let mut records = Vec::new();
            for _ in 0..UPDATES {
                stream.conn.refresh_traffic_keys().unwrap();
                stream.conn.writer().write_all(&[0]).unwrap();
                while stream.conn.write_tls(&mut records).unwrap() > 0 {}
            }
            stream.sock.write_all(&records).unwrap();
        }
        secure.all.notice(8);
        let before = secure.all.networks[0].agenda.client_bytes;
        secure.all.turn(0);
        // Each update is followed by one byte.
        let updates = secure.all.networks[0].agenda.client_bytes - before;
        assert!(updates <= 2 * UPDATES, "one turn took {updates} key updates");
    }
}

#[test]
fn only_a_caller_with_a_certificate_has_room_for_a_list_of_seats() {
    let mut secure = Secure::new();
    let mut stream = secure.connect();
    let began = Instant::now();
    secure.send(&mut stream, &(GREETING_BYTES_MAX as u32 + 1).to_le_bytes());
    let network = &mut secure.all.networks[0];
    while !network.connections.is_empty() {
        assert!(began.elapsed() < PATIENCE, "it waits for the rest of the greeting");
        network.wait(Instant::now()).unwrap();
        // Without a flush, no deadline closes it.
        network.receive(Instant::now(), 0).for_each(drop);
    }
}

#[test]
fn silent_connections_do_not_displace_a_handshake_under_way() {
    let mut secure = Secure::new();
    let mut stream = secure.connect();
    stream.conn.write_tls(&mut stream.sock).unwrap();
    secure.all.run_until(|_| stream.sock.peek(&mut [0]).is_ok());
    let _silent: Vec<_> =
        (0..UNAUTHENTICATED_CALLERS_MAX + 20).map(|_| secure.all.connect(&[])).collect();
    let network = &mut secure.all.networks[0];
    while network.last_id <= UNAUTHENTICATED_CALLERS_MAX as u64 + 20 {
        network.wait(Instant::now()).unwrap();
        network.receive(Instant::now(), 0).for_each(drop);
    }
    assert!(network.unauthenticated_callers.contains(&1));
}

#[test]
fn a_newcomer_does_not_wait_for_every_flooder() {
    const FLOODERS: usize = 200;
    let large = Call::Request(1, Request::Set(vec![(String::new(), None); 10_000]));
    for flood in
        [called(Call::Request(1, Request::Describe)).repeat(1_000), called(large).repeat(5)]
    {
        let mut all = Shardlet::open();
        let mut flooders: Vec<_> = (0..FLOODERS).map(|_| all.client()).collect();
        flooders.iter_mut().for_each(|(socket, _)| _ = socket.write(&flood).unwrap());
        all.notice(FLOODERS);
        // Twice as long as it takes them to use up what a newcomer may bring.
        for _ in 0..2 * FLOODERS * NEWCOMER_WORK / CLIENTS_WORK_PER_TURN {
            all.turn(0);
        }
        assert!(all.networks[0].agenda.clients_to_read.len() > FLOODERS / 2, "the flood is over");
        all.received[0].clear();

        let _newcomer = all.connect(&[framed(&hello()), open(), called(ping())].concat());
        all.run_until(|all| all.networks[0].last_id > FLOODERS as u64);
        let mut turns = 0;
        all.run_until(|all| {
            turns += 1;
            all.received[0]
                .drain(..)
                .any(|it| matches!(it, Incoming::Calls(.., calls) if calls.contains(&ping())))
        });
        assert!(turns < 20, "it waited for {turns} turns");
    }
}

#[test]
fn a_frame_that_cannot_be_read_counts_as_work() {
    let mut all = Shardlet::open();
    let mut callers: Vec<_> = (0..10).map(|_| all.client()).collect();
    all.run_until(|all| !all.networks[0].has_input());
    for (socket, _) in &mut callers {
        socket.write_all(&(CALL_BYTES_MAX as u32 + 1).to_le_bytes()).unwrap();
    }
    all.notice(callers.len());
    all.turn(0);
    assert_eq!(all.networks[0].clients, callers.len() - 1);
}

#[test]
#[cfg(target_os = "linux")]
fn the_kernel_queues_little_for_a_client_until_it_is_known() {
    let mut all = Shardlet::open();
    let (socket, id) = all.client();
    socket2::SockRef::from(&socket).set_recv_buffer_size(16 << 10).unwrap();
    all.respond(id, megabyte(), Duration::ZERO);
    all.turn(0);
    assert!(all.networks[0].connections[&id].unsent_bytes() > 700 << 10);

    all.networks[0].note_token(session(id), TokenId::of(&[1; 32]));
    let ours = socket2::SockRef::from(all.networks[0].connections[&id].socket.tcp());
    assert_eq!(ours.tcp_notsent_lowat().unwrap(), 0);
}
