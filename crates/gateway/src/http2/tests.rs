//! A real HTTP/2 client on a pipe, with a clock that jumps whenever all are waiting.

use std::{
    future::pending,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use axum::{
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use h2::{
    Reason,
    client::{Builder, ResponseFuture, SendRequest},
};
use http_body_util::BodyExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use tollgate_wire::Token;

use super::*;
use crate::{
    limits::TOKEN_TRUSTED_FOR,
    listener::{Endpoint, Handler},
    newcomers::{DOWNLOADS_MAX, NEWCOMERS_MAX, TURN},
    read_quota::with_quota,
    request_body::RequestBody,
};

const CONNECTIONS_MAX: usize = 8;
const LARGEST_CLUSTER_FILE_BYTES: usize = 345_000;
const SECOND: Duration = Duration::from_secs(1);

/// Counts the requests that reach it, and has a list of valid tokens.
#[derive(Default)]
struct Routes(AtomicUsize, Mutex<Vec<Token>>);

impl Handler for Routes {
    async fn handle(&self, request: Box<Request<RequestBody>>) -> Response {
        self.0.fetch_add(1, Relaxed);
        match request.uri().path() {
            "/v1/ok" | "/healthz" => "ok".into_response(),
            "/v1/slow" => sleep(2 * SECOND).map(|()| "ok".into_response()).await,
            "/v1/upload" => {
                _ = request.into_body().collect().await;
                StatusCode::BAD_REQUEST.into_response()
            }
            "/v1/cluster" => vec![0; LARGEST_CLUSTER_FILE_BYTES].into_response(),
            "/v1/large" => vec![0; 100_000].into_response(),
            "/v1/events" => {
                let silence = futures::stream::pending::<std::io::Result<Bytes>>();
                Body::from_stream(silence).into_response()
            }
            _ => pending().await,
        }
    }

    async fn check_token(&self, token: Token) -> Option<bool> {
        if token.expose() == "slow" {
            sleep(SECOND).await;
        }
        (token.expose() != "uncheckable").then(|| self.1.lock().unwrap().contains(&token))
    }
}

struct Gateway(Arc<Endpoint<Routes>>);

struct Caller {
    requests: SendRequest<Bytes>,
    slot: Arc<Slot>,
    /// The gateway's side of the connection.
    serving: JoinHandle<()>,
}

impl Gateway {
    fn new(connections_max: usize) -> Self {
        Self(Endpoint::new(Routes::default(), connections_max, CancellationToken::new()))
    }

    fn accept(&self) -> (DuplexStream, Arc<Slot>, JoinHandle<()>) {
        let (ours, theirs) = duplex(1 << 20);
        let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
        (theirs, slot.clone(), tokio::spawn(self.0.clone().converse(ours, slot)))
    }

    async fn connect_with(&self, builder: &mut Builder) -> Caller {
        let (pipe, slot, serving) = self.accept();
        let (requests, connection) = builder.handshake(pipe).await.unwrap();
        tokio::spawn(connection);
        settle().await;
        Caller { requests, slot, serving }
    }

    async fn connect(&self) -> Caller {
        self.connect_with(&mut Builder::new()).await
    }

    fn requests_seen(&self) -> usize {
        self.0.handler.0.load(Relaxed)
    }
}

impl Caller {
    async fn send(&mut self, path: &str) -> ResponseFuture {
        let request = Request::get(format!("http://localhost{path}")).body(()).unwrap();
        let (answer, _) = self.requests.clone().send_request(request, true).unwrap();
        settle().await;
        answer
    }

    async fn succeed(&mut self, path: &str) {
        assert_eq!(self.send(path).await.await.unwrap().status(), StatusCode::OK);
    }

    /// Sends requests until one is refused, and gives those that were not.
    async fn fill(&mut self, path: &str) -> Vec<Box<dyn Send>> {
        let mut admitted: Vec<Box<dyn Send>> = Vec::new();
        while admitted.len() < 100 {
            let mut answer = self.send(path).await;
            match timeout(Duration::ZERO, &mut answer).await {
                Ok(Ok(head)) => admitted.push(Box::new(head)),
                Ok(Err(error)) => {
                    assert_eq!(error.reason(), Some(Reason::REFUSED_STREAM));
                    break;
                }
                Err(_) => admitted.push(Box::new(answer)),
            }
        }
        admitted
    }

    async fn is_open_after(&self, time: Duration) -> bool {
        sleep(time).await;
        !self.serving.is_finished()
    }
}

/// Lets every task do what it can.
async fn settle() {
    sleep(Duration::from_millis(1)).await;
}

#[tokio::test(start_paused = true)]
async fn the_streams_of_all_connections_are_bounded_and_each_connection_keeps_one() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (mut first, mut second) = (gateway.connect().await, gateway.connect().await);
    first.succeed("/v1/ok").await;
    second.succeed("/v1/ok").await;
    assert_eq!(first.requests.current_max_send_streams(), STREAMS_MAX as usize);

    let waiting = first.fill("/v1/hang").await;
    assert_eq!(waiting.len(), 1 + CONNECTIONS_MAX);
    assert_eq!(gateway.requests_seen(), 2 + waiting.len(), "a refused request has no effect");
    second.succeed("/v1/ok").await;
    assert_eq!(second.fill("/v1/hang").await.len(), 1);

    drop(waiting);
    settle().await;
    assert_eq!(second.fill("/v1/hang").await.len(), 1 + CONNECTIONS_MAX);
}

#[tokio::test(start_paused = true)]
async fn callers_without_a_token_take_no_place_from_those_with_one() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (mut flooder, mut payer) = (gateway.connect().await, gateway.connect().await);
    flooder.succeed("/healthz").await;
    let flood = flooder.fill("/v1/hang").await;
    assert_eq!(flood.len(), 1 + CONNECTIONS_MAX / 4);

    payer.succeed("/v1/ok").await;
    assert_eq!(payer.fill("/v1/hang").await.len(), 1 + CONNECTIONS_MAX);
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_not_read_keep_their_places_and_then_end_the_connection() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    // With room for one byte, `hyper` takes a whole answer and is done with its request.
    let mut caller = gateway.connect_with(Builder::new().initial_window_size(1)).await;
    let unread = caller.fill("/v1/large").await;
    assert_eq!(unread.len(), 1 + CONNECTIONS_MAX);

    assert!(caller.is_open_after(UNREAD_TIME_MAX - SECOND).await);
    assert!(!caller.is_open_after(3 * SECOND).await);
    let mut next = gateway.connect().await;
    next.succeed("/v1/ok").await;
    assert_eq!(next.fill("/v1/hang").await.len(), 1 + CONNECTIONS_MAX);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_reads_slowly_gets_its_whole_answer() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut caller = gateway.connect_with(Builder::new().initial_window_size(10_000)).await;
    let mut body = caller.send("/v1/large").await.await.unwrap().into_body();
    let mut bytes = 0;
    while let Some(data) = body.data().await {
        let length = data.unwrap().len();
        bytes += length;
        sleep(UNREAD_TIME_MAX / 2).await;
        body.flow_control().release_capacity(length).unwrap();
    }
    assert_eq!(bytes, 100_000);
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_closed_when_it_is_idle_but_not_while_a_request_waits() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut caller = gateway.connect().await;
    let waiting = caller.send("/v1/hang").await;
    assert!(caller.is_open_after(3 * IDLE_TIME_MAX).await);
    drop(waiting);
    assert!(caller.is_open_after(IDLE_TIME_MAX - SECOND).await);
    assert!(!caller.is_open_after(3 * SECOND).await);
}

#[tokio::test(start_paused = true)]
async fn a_connection_that_stalls_after_its_preface_is_closed() {
    let (mut pipe, _, serving) = Gateway::new(CONNECTIONS_MAX).accept();
    pipe.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    timeout(IDLE_TIME_MAX + 2 * SECOND, serving).await.unwrap().unwrap();
}

/// Bug 635.
#[tokio::test(start_paused = true)]
async fn a_late_first_byte_gives_a_head_no_more_time() {
    let (mut pipe, _, serving) = Gateway::new(CONNECTIONS_MAX).accept();
    sleep(IDLE_TIME_MAX - 10 * SECOND).await;
    pipe.write_all(b"G").await.unwrap();
    timeout(12 * SECOND, serving).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_busy_connection_of_http1_is_not_taken_for_idle() {
    let (mut pipe, _, _serving) = Gateway::new(CONNECTIONS_MAX).accept();
    for _ in 0..5 {
        pipe.write_all(b"GET /v1/ok HTTP/1.1\r\n\r\n").await.unwrap();
        sleep(IDLE_TIME_MAX / 2).await;
        let mut answer = Vec::with_capacity(1_000);
        pipe.read_buf(&mut answer).await.unwrap();
        assert!(answer.starts_with(b"HTTP/1.1 200"));
    }
}

#[tokio::test(start_paused = true)]
async fn rapid_resets_end_the_connection_after_a_bounded_amount_of_work() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (mut pipe, _, serving) = gateway.accept();
    // By hand, because a real client would heed the gateway's GOAWAY.
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags], &stream.to_be_bytes()[..], payload].concat()
    };
    let (headers, reset, settings, whole_request) = (1, 3, 4, 5);
    pipe.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    pipe.write_all(&frame(settings, 0, 0, &[])).await.unwrap();
    for stream in (1..).step_by(2).take(2 * ABANDONED_MAX as usize) {
        // GET, http and /, from the static table. The reset comes only once it has been accepted.
        _ = pipe.write_all(&frame(headers, whole_request, stream, &[0x82, 0x86, 0x84])).await;
        settle().await;
        _ = pipe.write_all(&frame(reset, 0, stream, &[0, 0, 0, 8])).await;
        settle().await;
    }
    assert_eq!(gateway.requests_seen(), ABANDONED_MAX as usize + 1);
    timeout(2 * SECOND, serving).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_caller_may_abandon_some_of_its_requests_for_ever() {
    let mut caller = Gateway::new(CONNECTIONS_MAX).connect().await;
    for _ in 0..2 * ABANDONED_MAX {
        drop(caller.send("/v1/hang").await);
        caller.succeed("/v1/ok").await;
    }
    assert!(caller.is_open_after(2 * SECOND).await);
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_spared_eviction_exactly_while_it_carries_an_event_stream() {
    let mut caller = Gateway::new(CONNECTIONS_MAX).connect().await;
    let mut events = vec![caller.send("/v1/events").await, caller.send("/v1/events").await];
    caller.succeed("/v1/ok").await;
    while let Some(stream) = events.pop() {
        assert!(caller.slot.is_streaming());
        drop(stream);
        settle().await;
    }
    assert!(!caller.slot.is_streaming());
}

#[tokio::test(start_paused = true)]
async fn an_evicted_connection_gives_its_places_back() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (mut evicted, mut other) = (gateway.connect().await, gateway.connect().await);
    let _waiting = evicted.fill("/v1/hang").await;
    evicted.slot.closing.cancel();
    assert!(!evicted.is_open_after(2 * SECOND).await);
    assert_eq!(other.fill("/v1/hang").await.len(), 1 + CONNECTIONS_MAX / 4);
}

impl Gateway {
    fn set_valid_tokens(&self, tokens: &[&str]) {
        *self.0.handler.1.lock().unwrap() = tokens.iter().map(|&token| token.into()).collect();
    }
}

impl Caller {
    /// Sends a request with these headers, and does not let the gateway see it yet.
    fn queue(&mut self, path: &str, headers: &[(&str, &str)]) -> ResponseFuture {
        let request = Request::get(format!("http://localhost{path}"));
        let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
        self.requests.clone().send_request(request.body(()).unwrap(), true).unwrap().0
    }
}

const VALID: (&str, &str) = ("authorization", "Bearer valid");

#[tokio::test(start_paused = true)]
async fn a_request_with_too_many_headers_is_refused_as_with_http1() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut caller = gateway.connect().await;
    for (count, status) in [(100, 200), (101, 431)] {
        let answer = caller.queue("/healthz", &vec![("a", ""); count]).await.unwrap();
        assert_eq!(answer.status(), status);
    }
    assert_eq!(gateway.requests_seen(), 1);
}

#[tokio::test(start_paused = true)]
async fn one_poll_reads_a_bounded_amount_however_much_has_arrived() {
    let (ours, mut theirs) = duplex(1 << 20);
    theirs.write_all(&[0; 1 << 20]).await.unwrap();
    let reads = AtomicUsize::new(0);
    let reading = with_quota(ours, async |mut socket| {
        while reads.load(Relaxed) < 256 {
            socket.read_exact(&mut [0; 4 << 10]).await.unwrap();
            reads.fetch_add(1, Relaxed);
        }
    });
    let mut reading = std::pin::pin!(reading);
    assert!(futures::poll!(reading.as_mut()).is_pending());
    assert_eq!(reads.load(Relaxed), 4);
    reading.await;
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_with_a_valid_token_gets_places_though_a_flood_holds_those_for_newcomers()
{
    let gateway = Gateway::new(10 * CONNECTIONS_MAX);
    gateway.set_valid_tokens(&["valid"]);
    let mut flooder = gateway.connect().await;
    let _flood = flooder.fill("/v1/hang").await;
    let guess = flooder.queue("/v1/hang", &[("authorization", "Bearer guess")]).await;
    assert_eq!(guess.unwrap_err().reason(), Some(Reason::REFUSED_STREAM));

    let (mut payer, seen) = (gateway.connect().await, gateway.requests_seen());
    let _waiting: Vec<_> = (0..20).map(|_| payer.queue("/v1/hang", &[VALID])).collect();
    settle().await;
    assert_eq!(gateway.requests_seen(), seen + 20);
}

#[tokio::test(start_paused = true)]
async fn reading_other_answers_or_single_bytes_does_not_keep_an_unread_answer_alive() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut caller = gateway.connect_with(Builder::new().initial_window_size(2)).await;
    let mut body = caller.send("/v1/large").await.await.unwrap().into_body();
    for _ in 0..2 {
        assert!(caller.is_open_after(UNREAD_TIME_MAX / 3).await);
        caller.succeed("/healthz").await;
        let length = body.data().await.unwrap().unwrap().len();
        body.flow_control().release_capacity(length).unwrap();
    }
    assert!(!caller.is_open_after(UNREAD_TIME_MAX / 3 + 2 * SECOND).await);
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_is_still_being_read_ends_with_its_token() {
    for path in ["/v1/large", "/v1/events"] {
        let gateway = Gateway::new(CONNECTIONS_MAX);
        gateway.set_valid_tokens(&["valid"]);
        let (ours, mut pipe) = duplex(100);
        let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
        let serving = tokio::spawn(gateway.0.clone().converse(ours, slot));
        let request = format!("GET {path} HTTP/1.1\r\nAuthorization: Bearer valid\r\n\r\n");
        pipe.write_all(request.as_bytes()).await.unwrap();
        sleep(3 * TOKEN_TRUSTED_FOR + SECOND).await;
        assert!(!serving.is_finished());
        gateway.set_valid_tokens(&[]);
        sleep(TOKEN_TRUSTED_FOR + 3 * SECOND).await;
        assert!(serving.is_finished(), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_has_been_read_does_not_tie_its_connection_to_its_token() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut caller = gateway
        .connect_with(
            Builder::new().initial_connection_window_size(1 << 20).initial_window_size(1 << 20),
        )
        .await;
    let _answer = caller.queue("/v1/large", &[VALID]).await.unwrap();
    assert!(caller.is_open_after(3 * TOKEN_TRUSTED_FOR).await);
}

#[tokio::test(start_paused = true)]
async fn a_connection_whose_token_no_longer_succeeds_counts_as_new_again() {
    let mut caller = Gateway::new(CONNECTIONS_MAX).connect().await;
    caller.succeed("/v1/ok").await;
    sleep(TOKEN_TRUSTED_FOR).await;
    caller.succeed("/healthz").await;
    assert_eq!(caller.fill("/v1/hang").await.len(), 1 + CONNECTIONS_MAX / 4);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_refused_takes_no_task() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (ours, mut pipe) = duplex(1 << 20);
    let empty_settings = [0, 0, 0, 4, 0, 0, 0, 0, 0];
    pipe.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    pipe.write_all(&empty_settings).await.unwrap();
    for stream in (1..=u8::MAX).step_by(2) {
        // A whole request: GET, http and /, from the static table.
        pipe.write_all(&[0, 0, 3, 1, 5, 0, 0, 0, stream, 0x82, 0x86, 0x84]).await.unwrap();
    }
    // No other task runs meanwhile, as when many connections are ready at once.
    let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
    let mut serving = std::pin::pin!(tokio::task::unconstrained(gateway.0.converse(ours, slot)));
    assert!(futures::poll!(serving.as_mut()).is_pending());
    let tasks = tokio::runtime::Handle::current().metrics().num_alive_tasks();
    assert_eq!(tasks, 1 + CONNECTIONS_MAX / 4);
}

impl Gateway {
    /// Opens connections that send `request` and then nothing.
    async fn stall(&self, count: usize, request: &str) -> Vec<(DuplexStream, JoinHandle<()>)> {
        let mut stalled = Vec::new();
        for _ in 0..count {
            let (mut pipe, _, serving) = self.accept();
            pipe.write_all(request.as_bytes()).await.unwrap();
            stalled.push((pipe, serving));
        }
        settle().await;
        stalled
    }
}

fn count_open(stalled: &[(DuplexStream, JoinHandle<()>)]) -> usize {
    stalled.iter().filter(|(_, serving)| !serving.is_finished()).count()
}

#[tokio::test(start_paused = true)]
async fn few_connections_without_a_token_are_read_at_a_time_and_each_gets_its_turn() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let guess = "GET /v1/hang HTTP/1.1\r\nAuthorization: Bearer guess\r\n\r\n";
    let flood = gateway.stall(5 * NEWCOMERS_MAX, guess).await;
    assert_eq!(gateway.requests_seen(), NEWCOMERS_MAX);

    let mut payer = gateway.connect().await;
    timeout(2 * TURN, payer.succeed("/v1/ok")).await.unwrap();
    assert!(count_open(&flood) <= NEWCOMERS_MAX);
}

#[tokio::test(start_paused = true)]
async fn any_number_of_callers_with_tokens_may_arrive_at_once() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.set_valid_tokens(&["valid"]);
    let quick = gateway.stall(2 * NEWCOMERS_MAX, "GET /v1/ok HTTP/1.1\r\n\r\n").await;
    assert_eq!(gateway.requests_seen(), quick.len(), "a success frees its place at once");

    let waits = "GET /v1/hang HTTP/1.1\r\nAuthorization: Bearer valid\r\n\r\n";
    let slow = gateway.stall(2 * NEWCOMERS_MAX, waits).await;
    sleep(4 * TURN).await;
    assert_eq!(gateway.requests_seen(), quick.len() + slow.len());
    assert_eq!(count_open(&quick) + count_open(&slow), quick.len() + slow.len());
}

#[tokio::test(start_paused = true)]
async fn a_connection_without_a_token_keeps_its_place_while_nobody_waits() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let probes = gateway.stall(NEWCOMERS_MAX, "GET /healthz HTTP/1.1\r\n\r\n").await;
    sleep(4 * TURN).await;
    assert_eq!(count_open(&probes), NEWCOMERS_MAX);
}

#[tokio::test(start_paused = true)]
async fn a_revoked_token_cannot_keep_its_connection_with_requests_that_need_none() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.set_valid_tokens(&["valid"]);
    let mut caller = gateway.connect().await;
    caller.queue("/v1/ok", &[VALID]).await.unwrap();
    for _ in 0..4 {
        assert!(caller.is_open_after(IDLE_TIME_MAX / 2 + SECOND).await);
        caller.succeed("/healthz").await;
    }
    gateway.set_valid_tokens(&[]);
    sleep(IDLE_TIME_MAX / 2).await;
    caller.succeed("/healthz").await;
    assert!(!caller.is_open_after(IDLE_TIME_MAX / 2).await);
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_token_no_leader_can_check_is_answered_although_others_wait() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let status = "GET /v1/slow HTTP/1.1\r\nAuthorization: Bearer uncheckable\r\n\r\n";
    let mut operator = gateway.stall(1, status).await;
    let _crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;
    let mut answer = Vec::with_capacity(1_000);
    operator[0].0.read_buf(&mut answer).await.unwrap();
    assert!(answer.starts_with(b"HTTP/1.1 200"));
}

#[tokio::test(start_paused = true)]
async fn a_token_that_no_leader_can_check_does_not_keep_a_place_for_long() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let waits = "GET /v1/hang HTTP/1.1\r\nAuthorization: Bearer uncheckable\r\n\r\n";
    let _flood = gateway.stall(NEWCOMERS_MAX, waits).await;
    timeout(4 * SECOND, gateway.connect().await.succeed("/healthz")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_is_evicted_gives_its_place_to_one_that_waits_at_once() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let mut flood = Vec::new();
    for (mut pipe, slot, _) in (0..NEWCOMERS_MAX).map(|_| gateway.accept()) {
        pipe.write_all(b"GET /v1/hang HTTP/1.1\r\n\r\n").await.unwrap();
        flood.push((pipe, slot.closing.clone()));
    }
    let mut payer = gateway.connect().await;
    flood.iter().for_each(|(_, closing)| closing.cancel());
    timeout(TURN / 2, payer.succeed("/v1/ok")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_false_token_does_not_cut_another_callers_request_on_the_same_connection() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.set_valid_tokens(&["valid"]);
    let mut proxy = gateway.connect().await;
    proxy.queue("/v1/ok", &[VALID]).await.unwrap();
    sleep(IDLE_TIME_MAX - SECOND / 2).await;
    let payment = proxy.queue("/v1/slow", &[VALID]);
    proxy.queue("/healthz", &[("authorization", "Bearer guess")]).await.unwrap();
    assert_eq!(payment.await.unwrap().status(), StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_place_on_a_cluster_without_tokens() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.set_valid_tokens(&[""]);
    let waiting = gateway.stall(2 * NEWCOMERS_MAX, "GET /v1/hang HTTP/1.1\r\n\r\n").await;
    assert_eq!(gateway.requests_seen(), waiting.len());
}

/// A request without a token that leaves a `:scheme` in the table of headers. The library then keeps
/// the whole buffer in which that arrived, with a further header of 16,000 bytes.
fn request_that_pins_its_buffer(stream: u32) -> Vec<u8> {
    let head =
        [&b"\x82\x46\x01h\x04\x08/healthz\x00\x01a\x7f\x81\x7c"[..], &[b'a'; 16_000]].concat();
    [&(head.len() as u32).to_be_bytes()[1..], &[1, 5], &stream.to_be_bytes(), &head].concat()
}

#[tokio::test(start_paused = true)]
async fn what_all_open_connections_without_a_token_have_sent_is_bounded() {
    let gateway = Gateway::new(100_000);
    let mut flood = Vec::new();
    for _ in 0..100 {
        let (mut pipe, _, serving) = gateway.accept();
        pipe.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
        for stream in (1..120).step_by(2) {
            pipe.write_all(&request_that_pins_its_buffer(stream)).await.unwrap();
        }
        flood.push((pipe, serving));
    }
    sleep(TURN / 2).await;
    assert_eq!(count_open(&flood), flood.len());
    let pinned_bytes = gateway.requests_seen() * 16_000;
    assert!((60 << 20..70 << 20).contains(&pinned_bytes), "{pinned_bytes}");

    let mut payer = gateway.connect().await;
    timeout(2 * TURN, payer.succeed("/v1/ok")).await.unwrap();
}

impl Caller {
    /// Sends a body of 1 MiB, which is read whole and refused.
    async fn upload(&mut self, authorization: &str) {
        let request =
            Request::post("http://localhost/v1/upload").header("authorization", authorization);
        let (answer, mut body) =
            self.requests.send_request(request.body(()).unwrap(), false).unwrap();
        body.send_data(vec![0; 1 << 20].into(), true).unwrap();
        assert_eq!(answer.await.unwrap().status(), StatusCode::BAD_REQUEST);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_request_that_is_large_waits_for_no_place_if_its_token_is_valid() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.set_valid_tokens(&["valid"]);
    let _crowd = gateway.stall(NEWCOMERS_MAX - 2, "").await;
    // With the quota of a real connection, the head is seen long before the body has been read.
    let (ours, pipe) = duplex(1 << 20);
    let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
    let (endpoint, its_slot) = (gateway.0.clone(), slot.clone());
    let serving = tokio::spawn(with_quota(ours, |socket| endpoint.converse(socket, its_slot)));
    let (requests, connection) = Builder::new().handshake(pipe).await.unwrap();
    tokio::spawn(connection);
    let mut payer = Caller { requests, slot, serving };
    timeout(TURN / 2, payer.upload("Bearer valid")).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_large_request_with_a_false_token_is_answered_while_places_are_free() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    gateway.connect().await.upload("Bearer guess").await;
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_file_reaches_a_slow_caller_without_a_token_although_others_wait() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (ours, mut pipe) = duplex(64 << 10);
    let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
    tokio::spawn(gateway.0.clone().converse(ours, slot));
    pipe.write_all(b"GET /v1/cluster HTTP/1.1\r\nConnection: close\r\n\r\n").await.unwrap();
    settle().await;
    let _crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;

    let mut received = 0;
    while let count @ 1.. = pipe.read(&mut [0; 16 << 10]).await.unwrap() {
        received += count;
        sleep(SECOND / 20).await;
    }
    assert!(received > 0);
    assert!(received > LARGEST_CLUSTER_FILE_BYTES, "the cluster file was cut short");
}

impl Gateway {
    /// Opens a connection that sends `request`, and has room for only a little of the answer.
    async fn download(&self, request: &str) -> (DuplexStream, JoinHandle<()>) {
        let (ours, mut pipe) = duplex(8 << 10);
        let slot = Slot::new(std::time::Instant::now(), CancellationToken::new());
        let serving = tokio::spawn(self.0.clone().converse(ours, slot));
        pipe.write_all(request.as_bytes()).await.unwrap();
        (pipe, serving)
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_downloads_is_bounded_and_displaces_none_that_is_being_read() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (request, mut flood) = ("GET /v1/cluster HTTP/1.1\r\n\r\n", Vec::new());
    let (mut pipe, _) = gateway.download(request).await;
    let received = tokio::spawn(async move {
        let mut received = 0;
        while let count @ 1.. = pipe.read(&mut [0; 8 << 10]).await.unwrap() {
            received += count;
            sleep(SECOND / 20).await;
        }
        received
    });
    settle().await;
    for _ in 0..5 * NEWCOMERS_MAX {
        flood.push(gateway.download(request).await);
    }
    timeout(2 * TURN, gateway.connect().await.succeed("/v1/ok")).await.unwrap();
    assert!(count_open(&flood) <= NEWCOMERS_MAX + DOWNLOADS_MAX);
    assert!(received.await.unwrap() > LARGEST_CLUSTER_FILE_BYTES, "the cluster file was cut short");
}

#[tokio::test(start_paused = true)]
async fn a_download_without_a_place_is_read_no_more_and_does_not_last() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let (mut pipe, serving) = gateway.download("GET /v1/cluster HTTP/1.1\r\n\r\n").await;
    let _crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;
    sleep(2 * TURN).await;
    let more = timeout(SECOND, pipe.write_all(&[b'a'; (8 << 10) + 1])).await;
    assert!(more.is_err(), "it was read or closed");
    timeout(UNREAD_TIME_MAX, serving).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_the_answer_to_a_small_request_is_finished_without_a_place() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    let large = format!("GET /v1/cluster HTTP/1.1\r\na: {}\r\n\r\n", "a".repeat(5_000));
    let unanswered = "GET /healthz HTTP/1.1\r\n\r\nGET /v1/hang HTTP/1.1\r\n\r\n";
    let closed = [gateway.download(&large).await, gateway.download(unanswered).await];
    let mut pipelined = gateway.download(&"GET /v1/cluster HTTP/1.1\r\n\r\n".repeat(2)).await;
    let _crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;
    sleep(2 * TURN).await;
    assert_eq!(count_open(&closed), 0);

    let mut answers = Vec::new();
    pipelined.0.read_to_end(&mut answers).await.unwrap();
    assert_eq!(answers.len() / LARGEST_CLUSTER_FILE_BYTES, 1);
}

#[tokio::test(start_paused = true)]
async fn large_requests_in_an_outage_keep_no_health_check_waiting_beyond_a_turn() {
    let gateway = Gateway::new(CONNECTIONS_MAX);
    // A slot keeps its places for as long as anyone holds it.
    let mut payer = gateway.connect().await.requests;
    let _resending = tokio::spawn(async move {
        loop {
            let request = Request::post("http://localhost/v1/upload")
                .header("authorization", "Bearer uncheckable");
            let Ok((answer, mut body)) = payer.send_request(request.body(()).unwrap(), false)
            else {
                break;
            };
            if body.send_data(vec![0; 4 << 20].into(), true).is_err() || answer.await.is_err() {
                break;
            }
        }
    });
    settle().await;
    assert!(gateway.requests_seen() >= 16, "it has sent 64 MiB");
    let check = timeout(2 * TURN, async { gateway.connect().await.succeed("/healthz").await });
    check.await.expect("one caller's batches kept a health check waiting");
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_that_grow_large_only_after_their_grace_has_begun() {
    let gateway = Gateway::new(100);
    let mut proxy = gateway.connect().await.requests;
    let mut uploads = Vec::new();
    for _ in 0..20 {
        let request = Request::post("http://localhost/v1/upload")
            .header("authorization", "Bearer uncheckable");
        uploads.push(proxy.send_request(request.body(()).unwrap(), false).unwrap());
    }
    let crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;
    sleep(TURN + TURN / 10).await;
    drop(crowd);

    for (_, body) in &mut uploads {
        body.send_data(vec![0; 4 << 20].into(), true).unwrap();
    }
    settle().await;
    let check = timeout(2 * TURN, async { gateway.connect().await.succeed("/healthz").await });
    check.await.expect("one caller's batches kept a health check waiting");
}

#[tokio::test(start_paused = true)]
async fn while_others_wait_a_slow_download_by_http2_needs_a_token() {
    for (headers, arrives) in [(&[VALID][..], true), (&[], false)] {
        let gateway = Gateway::new(CONNECTIONS_MAX);
        gateway.set_valid_tokens(&["valid"]);
        let mut caller = gateway.connect().await;
        let mut body = caller.queue("/v1/cluster", headers).await.unwrap().into_body();
        let _crowd = gateway.stall(3 * NEWCOMERS_MAX, "").await;
        let mut received = 0;
        while let Some(Ok(data)) = body.data().await {
            received += data.len();
            sleep(SECOND / 5).await;
            _ = body.flow_control().release_capacity(data.len());
        }
        assert_eq!(received == LARGEST_CLUSTER_FILE_BYTES, arrives);
    }
}

#[tokio::test(start_paused = true)]
async fn while_a_body_waits_for_the_check_of_its_token_little_more_is_read() {
    // The upload fills its own window, and the heads bring 16,000 bytes each.
    for (heads, is_held_up) in [(5, false), (50, true)] {
        let gateway = Gateway::new(CONNECTIONS_MAX);
        gateway.set_valid_tokens(&["", "slow"]);
        let (mut flooder, mut caller) = (gateway.connect().await, gateway.connect().await);
        let _places = (flooder.fill("/v1/hang").await, caller.send("/v1/hang").await);
        let (requests, slot) = (caller.requests.clone(), caller.slot.clone());
        let mut uploader = Caller { requests, slot, serving: tokio::spawn(async {}) };
        let upload = tokio::spawn(async move { uploader.upload("Bearer slow").await });
        settle().await;

        let large = Request::get("http://localhost/v1/ok").header("large", "~".repeat(10_000));
        let large = large.body(()).unwrap();
        let mut send = || caller.requests.send_request(large.clone(), true).unwrap().0;
        let mut answers = futures::future::join_all((0..heads).map(|_| send()));
        assert_eq!(timeout(SECOND / 2, &mut answers).await.is_err(), is_held_up);
        timeout(SECOND, upload).await.unwrap().unwrap();
        if is_held_up {
            timeout(SECOND, answers).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_answer_has_its_date_and_its_length() {
    let mut caller = Gateway::new(CONNECTIONS_MAX).connect().await;
    let answer = caller.send("/v1/ok").await.await.unwrap();
    assert_eq!(answer.headers()["content-length"], "2");
    let date = httpdate::parse_http_date(answer.headers()["date"].to_str().unwrap()).unwrap();
    assert!(date.elapsed().unwrap() < 60 * SECOND);
    assert_eq!(answer.into_body().data().await.unwrap().unwrap(), "ok");
}
