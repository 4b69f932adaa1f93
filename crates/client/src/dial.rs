//! Where the replicas are, and how to reach one. A client shares this with its task, and with its siblings.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc, PoisonError, RwLock,
        atomic::{AtomicU16, AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpSocket, TcpStream, lookup_host},
    sync::watch,
    time::timeout,
};
use tokio_rustls::{TlsConnector, client::TlsStream, rustls::pki_types::ServerName};
use tollgate_ledger::{ShardMap, Versions};
use tollgate_wire::{
    Cluster, Node,
    frame::Hello,
    spare::Purpose,
    tcp,
    tls::{self, CaFile},
};

use crate::{
    Error, certificates::Revocable, forks::KnownForks, router::Loss, sightings::Sightings,
    socket::Socket,
};

/// What the kernel may hold unsent. Beyond that, calls wait where the shards can take turns.
const KERNEL_UNSENT_BYTES: u32 = 128 << 10;
/// How long one of a name's addresses is tried alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(100);

/// A stream of bytes over TCP.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {
    /// The socket beneath it.
    fn tcp(&self) -> &TcpStream;
}

impl Duplex for TcpStream {
    fn tcp(&self) -> &TcpStream {
        self
    }
}

impl Duplex for TlsStream<TcpStream> {
    fn tcp(&self) -> &TcpStream {
        self.get_ref().0
    }
}

/// A socket, with TLS or without.
pub type Transport = Box<dyn Duplex>;

/// A replica, and the cluster file whose address for it is to be used.
#[derive(Clone)]
pub(crate) struct Target {
    pub node: Node,
    pub cluster: Arc<Cluster>,
}

pub(crate) struct Dialer {
    cluster: RwLock<Arc<Cluster>>,
    /// How many that file has, for those who ask with every request.
    shards: AtomicU16,
    /// Where that file is in memory. To read this writes to no cache line that threads share.
    address: AtomicUsize,
    pub forks: KnownForks,
    pub ca: Option<CaFile>,
    /// Signalled while a shard answers at none of its addresses.
    pub lost: watch::Sender<()>,
    pub sightings: Sightings,
}

impl Dialer {
    pub fn new(cluster: Cluster, ca: Option<CaFile>) -> Result<Self, Error> {
        let cluster = Arc::new(cluster);
        match (&cluster.root_token_hash, &ca) {
            (Some(_), None) => Err(Error::config("this cluster has TLS; give its ca.pem")),
            // Or whoever could forge a cluster file would be sent the token in the clear.
            (None, Some(_)) => Err(Error::config("a CA was given, but this cluster has no TLS")),
            _ => Ok(Self {
                sightings: Sightings::new(Cluster::SHARDS_MAX as u16),
                shards: cluster.shard_count().into(),
                forks: KnownForks::default(),
                address: Arc::as_ptr(&cluster).addr().into(),
                cluster: RwLock::new(cluster),
                ca,
                lost: watch::Sender::new(()),
            }),
        }
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        self.cluster.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn has(&self, cluster: &Arc<Cluster>) -> bool {
        self.address.load(Ordering::Acquire) == Arc::as_ptr(cluster).addr()
    }

    pub fn shard_map(&self) -> ShardMap {
        ShardMap::first(self.shards.load(Ordering::Acquire))
    }

    /// Takes what is new in a replica's copy of the cluster file. Says whether the copy was acceptable.
    pub fn learn(&self, theirs: &Cluster) -> bool {
        let mut ours = self.cluster.write().unwrap_or_else(PoisonError::into_inner);
        if **ours == *theirs {
            return true;
        }
        let is_acceptable = theirs.check().is_ok() && ours.is_same_cluster(theirs);
        if is_acceptable {
            let merged = ours.merged(theirs);
            if merged != **ours {
                *ours = Arc::new(merged);
                self.address.store(Arc::as_ptr(&ours).addr(), Ordering::Release);
                self.shards.store(ours.shard_count(), Ordering::Release);
            }
        }
        is_acceptable
    }

    pub fn dial(&self, target: &Target, purpose: Purpose) -> Socket {
        let Target { node, cluster } = target.clone();
        let ca = self.ca.clone();
        let hello = Hello {
            versions: Versions::OURS,
            cluster: Some(cluster.id.clone()),
            to: Some(node),
            from: None,
            epoch: cluster.epoch(),
            purpose: Some(purpose),
        };
        let dialing = async move {
            let (host, port) = cluster.address(node).expect("the cluster file was checked");
            let name = tls::replica_name(cluster.placement(node).map(|it| it.machine.as_str()));
            match ca {
                Some(ca) => Ok(Box::new(Revocable::open((host, port), name, ca).await?) as _),
                None => open(host, port, None).await,
            }
        };
        Socket::new(&hello, dialing.boxed())
    }
}

pub(crate) async fn open(
    host: &str,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
) -> Result<Transport, Loss> {
    Ok(match tls {
        Some((connector, name)) => Box::new(handshake(host, port, connector, name).await?),
        None => Box::new(connect_tcp(host, port).await?),
    })
}

pub(crate) async fn handshake(
    host: &str,
    port: u16,
    connector: TlsConnector,
    name: ServerName<'static>,
) -> Result<TlsStream<TcpStream>, Loss> {
    let socket = connect_tcp(host, port).await?;
    connector.connect(name, socket).await.map_err(|error| {
        match error.get_ref().and_then(|cause| cause.downcast_ref()).map(tls::advice) {
            Some(advice) => Loss::Mismatch(format!("TLS failed ({error}); {advice}")),
            None => error.into(),
        }
    })
}

/// Connects to whichever of the host's addresses answers first.
pub async fn connect_tcp(host: &str, port: u16) -> io::Result<TcpStream> {
    connect_to_any(lookup_host((host, port)).await?).await
}

/// Each attempt begins when another fails or the last has had its head start, as in RFC 8305.
async fn connect_to_any(mut addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(connect_to));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_elapsed) => {}
        }
    }
}

/// The socket is tuned first, since a connection's first timeout is fixed by its handshake.
async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    tcp::tune(&socket)?;
    tcp::limit_unsent(&socket, KERNEL_UNSENT_BYTES);
    socket.connect(address).await
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_or_refuses_does_not_hide_the_next() {
        let sockets = [(); 3].map(|()| tcp::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap());
        let [drops, refuses, answers] =
            sockets.each_ref().map(|it| it.local_addr().unwrap().as_socket().unwrap());
        // Linux drops the packets for a port whose queue is full.
        sockets[0].listen(0).unwrap();
        let _queued = TcpStream::connect(drops).await.unwrap();
        assert!(timeout(HEAD_START, connect_to(drops)).await.is_err());
        sockets[2].listen(8).unwrap();

        let dial = connect_to_any([drops, refuses, answers].into_iter());
        let stream = timeout(crate::router::SILENCE_MAX, dial).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), answers);
        let error = connect_to_any([refuses; 2].into_iter()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
