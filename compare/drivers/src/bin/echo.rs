//! Round trips on thin streams, over TCP with TLS as Tollgate sets it up, or over QUIC.
//!
//! Each connection sends a small message now and then, and waits for its echo.

use std::{
    fs,
    net::SocketAddr,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use quinn::{AckFrequencyConfig, Endpoint, TransportConfig};
use serde_json::json;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, join},
    net::{TcpListener, TcpSocket},
    time::sleep,
};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{self, RootCertStore, crypto::CryptoProvider, pki_types::PrivateKeyDer},
};
use tollgate_compare::{Score, gap};
use tollgate_wire::tcp;

const NAME: &str = "echo";
const MESSAGE: [u8; 256] = [1; 256];
const CONNECTIONS: usize = 100;
const PINGS_PER_S: f64 = 10.0;

#[derive(Parser)]
struct Args {
    protocol: Protocol,
    address: SocketAddr,
    /// The server writes its certificate here, once it listens
    certificate: PathBuf,
    /// Be the client, for this long
    #[arg(long, value_name = "SECONDS")]
    ping: Option<u64>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Protocol {
    Tcp,
    Quic,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let Some(seconds) = args.ping else { return serve(&args).await };
    let mut roots = RootCertStore::empty();
    roots.add(fs::read(&args.certificate)?.into())?;
    let roots = Arc::new(roots);
    // One at a time, or QUIC would take the queue of handshakes for the network's round trip.
    let mut streams = Vec::new();
    for _ in 0..CONNECTIONS {
        streams.push(dial(&args, roots.clone()).await?);
    }
    let scored = Instant::now()..Instant::now() + Duration::from_secs(seconds);
    let scores = try_join_all(streams.into_iter().map(|it| ping(it, scored.clone()))).await?;
    let score = scores.into_iter().fold(Score::new(scored), Score::merged);
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| score.quantile_ms(quantile));
    println!("{}", json!({ "count": score.count(), "p50": p50, "p99": p99, "p999": p999 }));
    Ok(())
}

async fn serve(args: &Args) -> Result<()> {
    let issued = rcgen::generate_simple_self_signed([NAME.into()])?;
    let (chain, key) = (vec![issued.cert.der().clone()], PrivateKeyDer::from(issued.signing_key));
    match args.protocol {
        Protocol::Tcp => {
            let config = rustls::ServerConfig::builder_with_provider(provider());
            let config = config.with_safe_default_protocol_versions()?.with_no_client_auth();
            let acceptor = TlsAcceptor::from(Arc::new(config.with_single_cert(chain, key)?));
            let listener = TcpListener::bind(args.address).await?;
            tcp::tune(&listener)?;
            fs::write(&args.certificate, issued.cert.der())?;
            loop {
                let (socket, acceptor) = (listener.accept().await?.0, acceptor.clone());
                tcp::tune(&socket)?;
                tokio::spawn(async move { echo(Box::new(acceptor.accept(socket).await?)).await });
            }
        }
        Protocol::Quic => {
            let mut config = quinn::ServerConfig::with_single_cert(chain, key)?;
            config.transport_config(transport());
            let endpoint = Endpoint::server(config, args.address)?;
            fs::write(&args.certificate, issued.cert.der())?;
            while let Some(incoming) = endpoint.accept().await {
                tokio::spawn(async move {
                    let (send, receive) = incoming.await?.accept_bi().await?;
                    echo(Box::new(join(receive, send))).await
                });
            }
            Ok(())
        }
    }
}

async fn dial(args: &Args, roots: Arc<RootCertStore>) -> Result<Stream> {
    match args.protocol {
        Protocol::Tcp => {
            let config = rustls::ClientConfig::builder_with_provider(provider());
            let config =
                config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
            let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
            let socket = TcpSocket::new_v4()?;
            tcp::tune(&socket)?;
            let socket = socket.connect(args.address).await?;
            Ok(Box::new(connector.connect(NAME.try_into()?, socket).await?))
        }
        Protocol::Quic => {
            let mut config = quinn::ClientConfig::with_root_certificates(roots)?;
            config.transport_config(transport());
            let endpoint = Endpoint::client(([0, 0, 0, 0], 0).into())?;
            let connection = endpoint.connect_with(config, args.address, NAME)?.await?;
            let (send, receive) = connection.open_bi().await?;
            Ok(Box::new(join(receive, send)))
        }
    }
}

#[allow(deprecated, reason = "Tollgate uses it too")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// QUIC waits for as long as an acknowledgment may be delayed, so it is given what TCP asks for.
fn transport() -> Arc<TransportConfig> {
    let (mut transport, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    acks.max_ack_delay(Some(Duration::from_millis(5)));
    transport.ack_frequency_config(Some(acks)).initial_rtt(Duration::from_millis(10));
    transport.mtu_discovery_config(None);
    Arc::new(transport)
}

async fn echo(mut stream: Stream) -> Result<()> {
    let mut message = MESSAGE;
    loop {
        stream.read_exact(&mut message).await?;
        stream.write_all(&message).await?;
    }
}

async fn ping(mut stream: Stream, scored: Range<Instant>) -> Result<Score> {
    let mut score = Score::new(scored.clone());
    while Instant::now() < scored.end {
        sleep(gap(PINGS_PER_S)).await;
        let sent = Instant::now();
        stream.write_all(&MESSAGE).await?;
        stream.read_exact(&mut [0; MESSAGE.len()]).await?;
        score.record(sent, Instant::now());
    }
    Ok(score)
}

trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

type Stream = Box<dyn Duplex>;
