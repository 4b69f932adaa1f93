//! Connections: accepting them, bounding them, and letting them finish.

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    num::NonZeroU32,
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};

use hyper::{Request, body::Incoming, server::conn::http1, service::service_fn};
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

use crate::{
    connections::{Connections, Slot},
    door::Door,
    routes::RouteClass,
};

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
/// How long a connection that is evicted may take to finish its request.
const EVICTION_GRACE: Duration = Duration::from_secs(1);

/// How many connections there are descriptors for, up to `wanted`. Raises the process's limit as
/// far as it must and may.
pub fn connections_allowed(wanted: NonZeroU32) -> usize {
    // The other half is for connections that are closing, and for those to replicas.
    let wanted = u64::from(wanted.get());
    let allowed = rlimit::increase_nofile_limit(2 * wanted).map_or(wanted, |limit| limit / 2);
    if allowed < wanted {
        tracing::warn!(allowed, wanted, "the limit on open files allows fewer connections");
    }
    allowed.clamp(1, wanted) as usize
}

pub fn bind(address: SocketAddr) -> io::Result<TcpListener> {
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
    connections_max: usize,
    tls: Option<TlsAcceptor>,
    door: Arc<Door>,
    stopping: &CancellationToken,
) {
    let (mut tasks, mut connections) = (JoinSet::new(), Connections::new(connections_max));
    // The rest is room for those that were evicted and are finishing a request.
    let tasks_max = connections_max + connections_max.div_ceil(4);
    loop {
        tokio::select! {
            () = stopping.cancelled() => break,
            Some(ended) = tasks.join_next_with_id() => {
                connections.remove(ended.map_or_else(|panic| panic.id(), |(id, ())| id));
            }
            accepted = listener.accept(), if tasks.len() < tasks_max => match accepted {
                Ok((stream, _)) => {
                    let slot = Slot::new(Instant::now(), stopping.child_token());
                    let task = connection(stream, tls.clone(), door.clone(), slot.clone());
                    connections.insert(tasks.spawn(task).id(), slot);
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
    let drained = async { while tasks.join_next().await.is_some() {} };
    if timeout(DRAIN_TIME_MAX, drained).await.is_err() {
        tracing::warn!(connections = tasks.len(), "closing connections that are still busy");
    }
}

async fn connection(stream: TcpStream, tls: Option<TlsAcceptor>, door: Arc<Door>, slot: Arc<Slot>) {
    if let Err(error) = tune(&stream) {
        return tracing::debug!(%error, "a connection was lost at once");
    }
    let Some(tls) = tls else { return converse(stream, &door, &slot).await };
    let handshake = timeout(HANDSHAKE_TIME_MAX, tls.accept(stream));
    if let Some(Ok(Ok(stream))) = slot.closing.run_until_cancelled(handshake).await {
        converse(stream, &door, &slot).await;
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

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, door: &Door, slot: &Slot) {
    let service = service_fn(|request: Request<Incoming>| async {
        let route = RouteClass::of(request.uri().path());
        let response = door.handle(request).await;
        if response.status().is_success() {
            slot.note_success(Instant::now(), route);
        }
        Ok::<_, Infallible>(response)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_TIME_MAX)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service);
    let mut connection = std::pin::pin!(connection);
    if slot.closing.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let is_stopping = door.gateway.stopping.is_cancelled();
        _ = timeout(if is_stopping { DRAIN_TIME_MAX } else { EVICTION_GRACE }, connection).await;
    }
}
