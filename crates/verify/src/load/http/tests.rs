//! A lane's HTTP against toy gateways. Those of HTTP/2 are built on the `h2` library, which ends the
//! connection of a client that breaks the protocol.

use std::{
    collections::BTreeSet,
    mem,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use bytes::Bytes;
use h2::{Reason, RecvStream, server::SendResponse};
use hyper::{Request, Response};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, duplex},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    time::sleep,
};
use tollgate_client::{Client, GatewayUrl, HttpVersion, Options};
use tollgate_ledger::{Amount, Kind, Tier, Transfer};

use super::{
    gateways::SILENCE_MAX_US,
    http2::Http2,
    protocol::{Message, Protocol, Tag},
    *,
};
use crate::{history::Recorder, load::tests::cluster};

const PATIENCE: Duration = Duration::from_secs(60);
const VERSIONS: [HttpVersion; 2] = [HttpVersion::Http1, HttpVersion::Http2];

/// What a request came to: a read's balance or a payment's 0, or an error and whether it had no effect.
type End = Result<u64, (String, bool)>;

/// Gives its URL. It gives each connection to `serve`.
async fn gateway<F: Future<Output: Send> + Send + 'static>(
    serve: impl Fn(TcpStream) -> F + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            tokio::spawn(serve(socket));
        }
    });
    url
}

/// A wallet's balance is its number, and every payment completes.
fn answer_to(path: &str) -> String {
    match path.strip_prefix("/v1/wallets/") {
        Some(wallet) => format!(
            r#"{{"final":{wallet},"reserved":"0","pending":0,"depends_on":[],"closed":false}}"#
        ),
        None => r#"{"status":"completed"}"#.into(),
    }
}

/// Gives the path of the next request, which must be a GET.
async fn next_path(socket: &mut BufReader<TcpStream>) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        socket.read_line(&mut head).await.ok().filter(|&count| count > 0)?;
    }
    assert!(socket.buffer().is_empty(), "requests were pipelined");
    head.split(' ').nth(1).map(String::from)
}

/// Answers in either version, with `hint`, and calls `on_request`.
async fn serve(socket: TcpStream, version: HttpVersion, hint: String, on_request: impl Fn()) {
    if version == HttpVersion::Http2 {
        let mut connection = h2::server::handshake(socket).await.unwrap();
        while let Some(Ok((request, respond))) = connection.accept().await {
            on_request();
            tokio::spawn(answer(request, respond, ("tollgate-leader".into(), hint.clone())));
        }
        return;
    }
    let mut socket = BufReader::new(socket);
    while let Some(path) = next_path(&mut socket).await {
        on_request();
        let body = answer_to(&path);
        let head = format!("Tollgate-Leader: {hint}\r\nContent-Length: {}", body.len());
        _ = socket.write_all(format!("HTTP/1.1 200 OK\r\n{head}\r\n\r\n{body}").as_bytes()).await;
    }
}

/// Reads a request of HTTP/2, and answers it in two parts and with one more header.
async fn answer(
    mut request: Request<RecvStream>,
    mut respond: SendResponse<Bytes>,
    (name, value): (String, String),
) -> Result<(), h2::Error> {
    let mut body = Vec::new();
    while let Some(data) = request.body_mut().data().await.transpose()? {
        request.body_mut().flow_control().release_capacity(data.len())?;
        body.extend(data);
    }
    assert!(body.is_empty() || serde_json::from_slice::<serde_json::Value>(&body).is_ok());
    let head = Response::builder().header("content-type", "application/json").header(name, value);
    let mut stream = respond.send_response(head.body(()).unwrap(), false)?;
    stream.send_data(vec![b' '; 10_000].into(), false)?;
    stream.send_data(answer_to(request.uri().path()).into(), true)
}

async fn context(
    gateways: &[String],
    http_version: HttpVersion,
    deadline: Duration,
) -> LoadContext {
    let client = Client::new(cluster(&Arc::default()).await, Options::default()).unwrap();
    let options = Options { deadline, ..Options::default() };
    let context = LoadContext::new(client, options, Recorder::default());
    LoadContext { gateways: gateways.into(), http_version, ..context }
}

async fn connected(context: &LoadContext) -> Http {
    let mut http = Http::new(context).unwrap();
    http.connect().await;
    http
}

/// One of so many lanes that each opens a single connection of HTTP/2.
async fn lane(gateways: &[String], version: HttpVersion, deadline: Duration) -> Http {
    connected(&LoadContext { lanes: 12, ..context(gateways, version, deadline).await }).await
}

fn pay(http: &mut Http, slot: usize) {
    let (id, kind) = (format!("1:{slot}").parse().unwrap(), Kind::Payment("2".parse().unwrap()));
    let (transfer, tier, after) = (Transfer::new(id, kind, Amount(5)), Tier::Safe, Vec::new());
    let (downgrade, no_wait_for_funds) = (true, false);
    http.send(
        slot,
        Sent { at_us: 0, call: 0, transfer, tier, downgrade, no_wait_for_funds, after },
    );
}

/// Takes turns until `is_done`, and gives the ends by their slots.
async fn turn_until(http: &mut Http, mut is_done: impl FnMut(usize) -> bool) -> Vec<End> {
    let mut news = Vec::new();
    let turns = poll_fn(|cx| {
        http.receive(cx, &mut news);
        http.flush(cx, &mut news);
        if is_done(news.len()) { Poll::Ready(()) } else { Poll::Pending }
    });
    timeout(PATIENCE, turns).await.unwrap();
    let mut ends = Vec::from_iter(news.into_iter().map(|news| match news {
        LoadEvent::Transfer(slot, end) => (slot, end.map(|_| 0)),
        LoadEvent::Read(slot, end) => (slot, end.map(|(_, balance)| balance.r#final.0)),
    }));
    ends.sort_by_key(|(slot, _)| *slot);
    ends.into_iter().map(|(_, end)| end.map_err(|it| (it.code.into(), it.no_effect))).collect()
}

/// Reads these wallets at once, and checks that each gets its own answer.
async fn read_all(http: &mut Http, wallets: std::ops::Range<u64>) {
    wallets.clone().for_each(|wallet| http.read(wallet as usize, WalletId::new(wallet).unwrap()));
    let expected = Vec::from_iter(wallets.map(Ok));
    assert_eq!(turn_until(http, |ends| ends == expected.len()).await, expected);
}

#[tokio::test]
async fn requests_of_http2_have_the_bytes_that_the_h2_library_sends() {
    let token = "x9_-".repeat(60);
    let options = Options { token: Some(token.as_str().into()), ..Options::default() };
    let url = GatewayUrl::parse("http://db1:7400/pay", HttpVersion::Http2, &options).unwrap();
    let (near, mut far) = duplex(1 << 20);
    let (mut library, connection) = h2::client::handshake(near).await.unwrap();
    tokio::spawn(connection);
    // The preface, and empty settings.
    far.read_exact(&mut [0; 33]).await.unwrap();
    let mut ours = Http2::new(&url, &mut Vec::new());
    for (path, body) in [("/v1/transfers", "{}"), ("/v1/wallets/1907", ""), ("/v1/holds", "[1]")] {
        let mut request = Request::builder()
            .uri(format!("http://db1:7400/pay{path}"))
            .header("content-type", "application/json")
            .header("authorization", format!("Bearer {token}"));
        if !body.is_empty() {
            request = request.method("POST").header("content-length", body.len());
        }
        library = library.ready().await.unwrap();
        let mut sent = library.send_request(request.body(()).unwrap(), body.is_empty()).unwrap();
        if !body.is_empty() {
            sent.1.send_data(body.into(), true).unwrap();
        }
        let mut output = Vec::new();
        ours.send(Tag::default(), &Message { path: path.into(), body: body.into() }, &mut output);
        let mut theirs = vec![0; output.len()];
        timeout(PATIENCE, far.read_exact(&mut theirs)).await.unwrap().unwrap();
        assert_eq!(output, theirs, "{path}");
        mem::forget(sent);
    }
}

#[test]
fn the_balance_of_another_wallet_is_a_wrong_answer() {
    let body = br#"{"id":7,"final":1,"reserved":0,"pending":0,"depends_on":[],"closed":false}"#;
    let error = |wallet| json::read_balance(WalletId::new(wallet).unwrap(), 200, body).err();
    assert_eq!([error(7), error(8)], [None, Some("wrong_answer".into())]);
}

/// The answers are more than our window, and their headers more than the table and than a frame.
#[tokio::test]
async fn http2_keeps_to_a_gateways_small_windows_few_streams_and_no_table() {
    let url = gateway(async |socket| {
        let mut limits = h2::server::Builder::new();
        limits.initial_window_size(7).max_concurrent_streams(3).header_table_size(0);
        let mut connection = limits.handshake::<_, Bytes>(socket).await.unwrap();
        let mut count = 0;
        while let Some(Ok((request, respond))) = connection.accept().await {
            count += 1;
            let length = if count % 100 == 0 { 30_000 } else { count % 7 * 150 };
            let name = ["server", "x-filler", "via"][count % 3];
            tokio::spawn(answer(request, respond, (name.into(), "z".repeat(length))));
        }
    });
    let mut http = lane(&[url.await], HttpVersion::Http2, PATIENCE).await;
    for _ in 0..3 {
        (0..600).for_each(|slot| pay(&mut http, slot));
        assert_eq!(turn_until(&mut http, |ends| ends == 600).await, vec![Ok(0); 600]);
        read_all(&mut http, 1..100).await;
    }
}

#[tokio::test]
async fn a_refused_stream_is_sent_once_more_and_a_reset_one_may_have_had_an_effect() {
    let refused = Some(Reason::REFUSED_STREAM);
    let script = [refused, None, refused, refused, Some(Reason::INTERNAL_ERROR)];
    let url = gateway(move |socket| async move {
        let mut connection = h2::server::handshake(socket).await.unwrap();
        let mut script = script.into_iter();
        while let Some(Ok((request, mut respond))) = connection.accept().await {
            match script.next().unwrap() {
                Some(reason) => respond.send_reset(reason),
                None => _ = tokio::spawn(answer(request, respond, ("a".into(), "b".into()))),
            }
        }
    });
    let mut http = lane(&[url.await], HttpVersion::Http2, PATIENCE).await;
    for end in [Ok(0), Err(("unreachable".into(), true)), Err(("timeout".into(), false))] {
        pay(&mut http, 0);
        assert_eq!(turn_until(&mut http, |ends| ends == 1).await, [end]);
    }
}

#[tokio::test]
async fn a_gateway_that_says_goodbye_after_a_few_streams_loses_no_request() {
    let (farewells, mut heard) = mpsc::unbounded_channel();
    let url = gateway(move |socket| {
        let farewells = farewells.clone();
        async move {
            let mut connection = h2::server::handshake(socket).await.unwrap();
            while let Some(Ok((request, respond))) = connection.accept().await {
                connection.graceful_shutdown();
                tokio::spawn(answer(request, respond, ("a".into(), "b".into())));
            }
            farewells.send(())
        }
    });
    let mut http = lane(&[url.await], HttpVersion::Http2, PATIENCE).await;
    for _ in 0..10 {
        read_all(&mut http, 1..20).await;
    }
    assert!(heard.try_recv().is_ok());
}

#[tokio::test]
async fn http1_reads_chunks_that_trickle_in_and_leaves_a_connection_that_is_closing() {
    let url = gateway(async |socket| {
        let mut socket = BufReader::new(socket);
        let body = answer_to(&next_path(&mut socket).await?);
        let answer = format!(
            "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\
             connection: close\r\n\r\n1\r\n \r\n{:x}\r\n{body}\r\n0\r\n\r\n",
            body.len()
        );
        for byte in answer.bytes() {
            socket.write_u8(byte).await.ok()?;
            tokio::task::yield_now().await;
        }
        // A second request would never be answered.
        socket.read_to_end(&mut Vec::new()).await.ok()
    });
    let mut http = lane(&[url.await], HttpVersion::Http1, PATIENCE).await;
    read_all(&mut http, 1..40).await;
}

#[tokio::test]
async fn requests_follow_a_hint_and_otherwise_take_turns() {
    for version in VERSIONS {
        let (hint, counts) =
            (Arc::new(Mutex::new(String::new())), Arc::<[AtomicUsize; 2]>::default());
        let mut urls = Vec::new();
        for index in 0..2 {
            let (hint, counts) = (hint.clone(), counts.clone());
            let url = gateway(move |socket| {
                let (hint, counts) = (hint.lock().unwrap().clone(), counts.clone());
                serve(socket, version, hint, move || _ = counts[index].fetch_add(1, Relaxed))
            });
            urls.push(url.await);
        }
        *hint.lock().unwrap() = format!("{}; shard=0; shards=2", &urls[1]["http://".len()..]);
        let shares = loop {
            let (mut http, began) = (lane(&urls, version, PATIENCE).await, Instant::now());
            let mut shares = Vec::new();
            for _ in 0..2 {
                read_all(&mut http, 1..21).await;
                shares.push(counts.each_ref().map(|it| it.swap(0, Relaxed)));
            }
            // A stall of this machine makes a gateway seem silent, and it is then rightly shunned.
            if began.elapsed() < Duration::from_micros(SILENCE_MAX_US) {
                break shares;
            }
            drop(http);
            sleep(Duration::from_millis(100)).await;
            counts.iter().for_each(|it| it.store(0, Relaxed));
        };
        assert_eq!(shares, [[10, 10], [0, 20]]);
    }
}

/// A lane with one gateway, which notes the port of each request's connection.
async fn lane_noting_ports(
    http_version: HttpVersion,
    peak_per_s: f64,
) -> (Http, Arc<Mutex<Vec<u16>>>) {
    let used = Arc::new(Mutex::new(Vec::new()));
    let noted = used.clone();
    let url = gateway(move |socket| {
        let (port, noted) = (socket.peer_addr().unwrap().port(), noted.clone());
        serve(socket, http_version, String::new(), move || noted.lock().unwrap().push(port))
    });
    let context = context(&[url.await], http_version, PATIENCE).await;
    (connected(&LoadContext { peak_per_s, ..context }).await, used)
}

#[tokio::test]
async fn http1_starts_with_a_pool_for_its_load_and_reuses_the_last_connection() {
    let (mut http, used) = lane_noting_ports(HttpVersion::Http1, 2_500.0).await;
    let (warm, began) = (http.gateways.connections(), Instant::now());
    assert!((50..60).contains(&warm), "{warm}");
    for _ in 0..50 {
        read_all(&mut http, 1..2).await;
    }
    // Each sweep brings up one that has been idle.
    let sweeps = began.elapsed().div_duration_f64(SWEEP_GAP) as usize + 1;
    assert!(BTreeSet::from_iter(used.lock().unwrap().iter()).len() <= 1 + sweeps);
    read_all(&mut http, 1..41).await;
    assert_eq!(http.gateways.connections(), warm);
}

#[tokio::test]
async fn the_turns_of_http2_are_spread_over_its_connections() {
    let (mut http, used) = lane_noting_ports(HttpVersion::Http2, 0.0).await;
    for _ in 0..12 {
        read_all(&mut http, 1..6).await;
    }
    let used = used.lock().unwrap();
    assert!(used.chunks(5).all(|turn| turn == [turn[0]; 5]), "{used:?}");
    assert_eq!(BTreeSet::from_iter(&*used).len(), 12);
}

#[tokio::test]
async fn what_a_silent_or_dead_gateway_owes_goes_to_another_and_is_taken_back() {
    for version in VERSIONS {
        let (taken_back, mut heard) = mpsc::unbounded_channel();
        let silent = gateway(move |mut socket| {
            let taken_back = taken_back.clone();
            async move {
                if version == HttpVersion::Http1 {
                    _ = taken_back.send(socket.read_to_end(&mut Vec::new()).await.is_ok());
                    return;
                }
                let mut connection = h2::server::handshake(socket).await.unwrap();
                while let Some(Ok((_, mut respond))) = connection.accept().await {
                    let taken_back = taken_back.clone();
                    tokio::spawn(async move {
                        let reason = poll_fn(|cx| respond.poll_reset(cx)).await;
                        taken_back.send(reason.is_ok_and(|it| it == Reason::CANCEL))
                    });
                }
            }
        });
        let good = gateway(move |socket| serve(socket, version, String::new(), || ()));
        let dead = tollgate_wire::tcp::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let dead_url = format!("http://{}", dead.local_addr().unwrap().as_socket().unwrap());
        let good = good.await;
        for urls in [[silent.await, good.clone()], [dead_url.clone(), good]] {
            let mut http = lane(&urls, version, PATIENCE).await;
            read_all(&mut http, 1..5).await;
            if urls[0] != dead_url {
                turn_until(&mut http, |_| !heard.is_empty()).await;
                assert_eq!(heard.try_recv(), Ok(true));
            }
        }
    }
}

#[tokio::test]
async fn the_only_gateway_fails_a_payment_by_its_deadline_or_at_once_and_is_used_when_it_is_back() {
    let test = async |version| {
        let socket = tollgate_wire::tcp::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", socket.local_addr().unwrap().as_socket().unwrap());
        let mut http = lane(&[url], version, Duration::from_secs(1)).await;
        pay(&mut http, 0);
        assert_eq!(turn_until(&mut http, |it| it == 1).await, [Err(("unreachable".into(), true))]);

        // The kernel takes its connections, and nothing reads them yet.
        socket.listen(64).unwrap();
        pay(&mut http, 0);
        assert_eq!(turn_until(&mut http, |it| it == 1).await, [Err(("timeout".into(), false))]);

        let listener = TcpListener::from_std(socket.into()).unwrap();
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, version, String::new(), || ()));
            }
        });
        read_all(&mut http, 1..30).await;
    };
    tokio::join!(test(VERSIONS[0]), test(VERSIONS[1]));
}
