//! Connections: accepting them, bounding them, and letting them finish.

use std::{convert::Infallible, io, net::SocketAddr, os::fd::AsFd, sync::Arc, time::Duration};

use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tollgate_wire::tcp;

use crate::door::Door;

/// Further connections wait in the kernel's backlog.
const CONNECTIONS_MAX: usize = 10_000;
const BACKLOG: u32 = 4_096;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// From the end of one request until the next one's head is whole, so also the idle time.
const HEAD_TIME_MAX: Duration = Duration::from_secs(60);
/// Drops a caller that has vanished, or has read nothing for this long.
#[cfg(target_os = "linux")]
const UNREAD_TIME_MAX: Duration = Duration::from_secs(30);
/// Bounds a request's head, and what is queued for a reader that is slow.
const BUFFER_BYTES_MAX: usize = 64 << 10;
/// Longer than a transfer's deadline, so that none that was accepted goes unanswered.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(6);

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    // Connections to replicas need descriptors too. With too few, accepting waits and says so.
    let _ = rlimit::increase_nofile_limit(2 * CONNECTIONS_MAX as u64);
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // A connection's first timeout is fixed by its handshake, before it can be tuned itself.
    tune(&socket)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves until `stopping`, and then until the requests in flight are answered.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    door: Arc<Door>,
    stopping: &CancellationToken,
) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            () = stopping.cancelled() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => {
                    let stopping = stopping.child_token();
                    connections.spawn(connection(stream, tls.clone(), door.clone(), stopping));
                }
                Err(error) => {
                    // Out of descriptors, most likely, which trying again at once will not cure.
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
    drop(listener);
    let drained = async { while connections.join_next().await.is_some() {} };
    if timeout(DRAIN_TIME_MAX, drained).await.is_err() {
        tracing::warn!(connections = connections.len(), "closing connections that are still busy");
    }
}

async fn connection(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    door: Arc<Door>,
    stopping: CancellationToken,
) {
    if let Err(error) = tune(&stream) {
        return tracing::debug!(%error, "a connection was lost at once");
    }
    let Some(tls) = tls else { return converse(stream, &door, &stopping).await };
    let handshake = timeout(HANDSHAKE_TIME_MAX, tls.accept(stream));
    if let Some(Ok(Ok(stream))) = stopping.run_until_cancelled(handshake).await {
        converse(stream, &door, &stopping).await;
    }
}

/// The remedy for loss that replicas have, with more patience for callers who are idle or slow.
fn tune(socket: &impl AsFd) -> io::Result<()> {
    tcp::tune(socket)?;
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNREAD_TIME_MAX))?;
    // Thousands may be idle, and `HEAD_TIME_MAX` ends those whose callers have vanished.
    socket.set_keepalive(false)
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    door: &Door,
    stopping: &CancellationToken,
) {
    let service = service_fn(|request| async { Ok::<_, Infallible>(door.handle(request).await) });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIME_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection);
    if stopping.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        _ = connection.await;
    }
}
