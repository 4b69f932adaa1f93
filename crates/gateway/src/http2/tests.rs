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
use h2::{
    Reason,
    client::{Builder, ResponseFuture, SendRequest},
};
use hyper::body::Incoming;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::listener::{Endpoint, Handler};

const CONNECTIONS_MAX: usize = 8;
const SECOND: Duration = Duration::from_secs(1);

/// Counts the requests that reach it.
#[derive(Default)]
struct Routes(AtomicUsize);

impl Handler for Routes {
    async fn handle(&self, request: Request<Incoming>) -> Response {
        self.0.fetch_add(1, Relaxed);
        match request.uri().path() {
            "/v1/ok" | "/healthz" => "ok".into_response(),
            "/v1/large" => vec![0; 100_000].into_response(),
            "/v1/events" => {
                let silence = futures::stream::pending::<std::io::Result<Bytes>>();
                Body::from_stream(silence).into_response()
            }
            _ => pending().await,
        }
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
