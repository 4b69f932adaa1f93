//! Speaks HTTP/2 with the `h2` library: takes a connection's requests, and writes each one's answer.
//!
//! `hyper` could stand between, but it costs each request several copies, and asks for room in the
//! window before it sends an answer that is whole.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::Pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Poll, ready},
    time::{SystemTime, UNIX_EPOCH},
};

use axum::{
    body::HttpBody,
    http::{
        HeaderValue, Request, Response,
        header::{CONNECTION, CONTENT_LENGTH, DATE},
    },
};
use futures::FutureExt;
use h2::{
    Reason, RecvStream, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use tokio::io::{AsyncRead, AsyncWrite};

use super::{AnswerBody, Chunk, STREAMS_MAX};
use crate::{hpack::FRAME_BYTES_MAX, limits::BUFFER_BYTES_MAX};

/// Bounds a request's head, in which a few bytes can stand for a large one. The cursor of the
/// largest cluster fits.
const HEADER_LIST_BYTES_MAX: u32 = 32 << 10;
/// How much of a body is accepted before we have read it. One stream that is waiting for its
/// token to be checked leaves half of the connection's window to the others.
const STREAM_WINDOW_BYTES: u32 = 128 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAM_WINDOW_BYTES;

/// The way back for one request's answer.
pub struct Reply(SendResponse<Chunk>);

/// Passes each request to `take`, until the connection ends. Once it is polled with `is_finishing`
/// set, it tells the caller to send no more.
pub async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    is_finishing: &AtomicBool,
    mut take: impl FnMut(Request<RecvStream>, Reply),
) {
    let handshake = Builder::new()
        .max_concurrent_streams(STREAMS_MAX)
        .max_frame_size(FRAME_BYTES_MAX as u32)
        .max_header_list_size(HEADER_LIST_BYTES_MAX)
        .max_send_buffer_size(BUFFER_BYTES_MAX)
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .handshake(socket);
    let Ok(mut connection) = handshake.await else { return };
    poll_fn(|cx| {
        if is_finishing.load(Relaxed) {
            connection.graceful_shutdown();
        }
        while let Some(Ok((request, reply))) = ready!(connection.poll_accept(cx)) {
            take(request, Reply(reply));
        }
        Poll::Ready(())
    })
    .await;
}

impl Reply {
    pub fn refuse(&mut self, error: &h2::Error) {
        self.0.send_reset(error.reason().unwrap_or(Reason::INTERNAL_ERROR));
    }

    /// Waits for `work`, unless the caller gives the request up first.
    pub fn unless_reset<T>(
        &mut self,
        mut work: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        poll_fn(move |cx| match work.as_mut().poll(cx) {
            Poll::Ready(done) => Poll::Ready(Some(done)),
            Poll::Pending => self.0.poll_reset(cx).map(|_| None),
        })
    }

    /// Queues an answer. If its body has more to come, the returned future sends that.
    pub fn send(
        &mut self,
        response: Response<AnswerBody>,
    ) -> Option<Pin<Box<impl Future<Output = ()> + use<>>>> {
        let (mut head, mut body) = response.into_parts();
        // It is for HTTP/1.1, and illegal here.
        head.headers.remove(CONNECTION);
        head.headers.insert(DATE, date());
        let is_empty = body.is_end_stream();
        if let Some(length) = body.size_hint().exact().filter(|_| !is_empty) {
            head.headers.insert(CONTENT_LENGTH, length.into());
        }
        let mut stream = self.0.send_response(Response::from_parts(head, ()), is_empty).ok()?;
        // The first chunk is in memory whether or not the window has room for it.
        let is_sent = is_empty
            || body.frame().now_or_never().is_some_and(|it| send_frame(&mut stream, it, &body));
        (!is_sent).then(|| Box::pin(send_rest(stream, body)))
    }
}

type Polled = Option<Result<hyper::body::Frame<Chunk>, axum::Error>>;

/// Says whether the stream has ended.
fn send_frame(stream: &mut SendStream<Chunk>, frame: Polled, body: &AnswerBody) -> bool {
    let (chunk, is_last) = match frame.map(|it| it.map(|frame| frame.into_data())) {
        Some(Ok(Ok(chunk))) => (chunk, body.is_end_stream()),
        None => (Chunk::default(), true),
        // No answer has trailers.
        Some(Ok(Err(_)) | Err(_)) => {
            stream.send_reset(Reason::INTERNAL_ERROR);
            return true;
        }
    };
    stream.send_data(chunk, is_last).is_err() || is_last
}

/// Takes a chunk from the body only when the one before has been sent on, so a slow reader holds little.
async fn send_rest(mut stream: SendStream<Chunk>, mut body: AnswerBody) {
    loop {
        let frame = poll_fn(|cx| match stream.poll_reset(cx) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => Pin::new(&mut body).poll_frame(cx).map(Some),
        });
        let Some(frame) = frame.await else { return };
        // Room that was reserved without a chunk in hand could be missing for another stream.
        if matches!(frame, Some(Ok(_))) {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                let Some(Ok(_)) = poll_fn(|cx| stream.poll_capacity(cx)).await else { return };
            }
        }
        if send_frame(&mut stream, frame, &body) {
            return;
        }
    }
}

fn date() -> HeaderValue {
    thread_local!(static LAST: RefCell<Option<(u64, HeaderValue)>> = const { RefCell::new(None) });
    let now = SystemTime::now();
    let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    LAST.with_borrow_mut(|last| {
        last.take_if(|(at, _)| *at != second);
        let spell = || httpdate::fmt_http_date(now).try_into().expect("a date is ASCII");
        last.get_or_insert_with(|| (second, spell())).1.clone()
    })
}
