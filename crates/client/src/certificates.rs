//! The certificates of servers: looking at one, and hanging up once it has been rotated out.

use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Interval, MissedTickBehavior, interval},
};
use tokio_rustls::{client::TlsStream, rustls::pki_types::ServerName};
use tollgate_wire::tls::{self, CaFile, Certificate, Roots};

use crate::{dial::handshake, router::Loss};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a server or a gateway shows in a handshake.
#[derive(Clone, Debug)]
pub struct Shown {
    /// It is genuine, but may have expired or been rotated out.
    pub certificate: Certificate,
    /// Whether it goes by the same `ca.pem` as we do.
    pub has_same_ca: bool,
}

/// Shakes hands, and sends nothing. It needs no token and no leader.
pub async fn inspect(
    (host, port): (&str, u16),
    name: ServerName<'static>,
    roots: &Roots,
) -> Result<Shown, Loss> {
    let stream = handshake(host, port, tls::inspector_config(roots).into(), name).await?;
    let (_, connection) = stream.get_ref();
    let own = &connection.peer_certificates().expect("the handshake has verified them")[0];
    let certificate = Certificate::parse(own).map_err(|error| Loss::Mismatch(error.to_string()))?;
    Ok(Shown { certificate, has_same_ca: roots.is_shared_by(connection) })
}

/// A connection that breaks once `ca.pem` refuses the certificate which began it.
pub(crate) struct Revocable {
    stream: TlsStream<TcpStream>,
    ca: CaFile,
    checked_by: Arc<Roots>,
    checks: Interval,
}

impl Revocable {
    pub async fn open(
        (host, port): (&str, u16),
        name: ServerName<'static>,
        ca: CaFile,
    ) -> Result<Self, Loss> {
        let checked_by = ca.get();
        let connector = Arc::new(tls::client_config_for(&checked_by)).into();
        let stream = handshake(host, port, connector, name).await?;
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { stream, ca, checked_by, checks })
    }
}

impl crate::dial::Duplex for Revocable {
    fn tcp(&self) -> &TcpStream {
        self.stream.get_ref().0
    }
}

impl AsyncRead for Revocable {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { stream, ca, checked_by, checks } = self.get_mut();
        while checks.poll_tick(context).is_ready() {
            if ca.refresh(checked_by) && checked_by.has_revoked_peer(stream.get_ref().1) {
                return Poll::Ready(Err(io::Error::other("its certificate has been rotated out")));
            }
        }
        Pin::new(stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Revocable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
