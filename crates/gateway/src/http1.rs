//! Speaks HTTP/1.1 with the `hyper` library.

use std::{
    convert::Infallible,
    future::poll_fn,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::http::{Request, Response};
use hyper::{body::Incoming, server::conn::http1::Builder, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{
    http2::AnswerBody,
    limits::{BUFFER_BYTES_MAX, IDLE_TIME_MAX},
};

/// Has `answer` answer each request, until the connection ends. Once it is polled with
/// `is_finishing` set, it takes no further one.
pub async fn serve<F: Future<Output = Response<AnswerBody>>>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    is_finishing: &AtomicBool,
    answer: impl Fn(Request<Incoming>) -> F,
) {
    // The body has been read by the time that this future is first polled.
    let service = service_fn(async |request| Ok::<_, Infallible>(answer(request).await));
    let connection = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIME_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(socket), service);
    let (mut connection, mut is_told) = (pin!(connection), false);
    poll_fn(|cx| {
        if is_finishing.load(Relaxed) && !std::mem::replace(&mut is_told, true) {
            connection.as_mut().graceful_shutdown();
        }
        connection.as_mut().poll(cx).map(drop)
    })
    .await;
}
