//! The gateway's roofline: a server that gives every request the same answer, over the same TLS.

use std::{convert::Infallible, future::pending, path::PathBuf, sync::Arc, thread};

use anyhow::{Result, anyhow};
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response,
    body::{Bytes, Incoming},
    service::service_fn,
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime,
};
use tokio_rustls::TlsAcceptor;
use tollgate_wire::{tcp, tls::SecretsDir};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// As long as the answer to an instant payment.
const ANSWER: &[u8] = &[b' '; 370];

#[derive(Parser)]
struct Args {
    #[arg(long)]
    listen: String,
    /// A dev cluster's folder of secrets
    #[arg(long)]
    secrets: PathBuf,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Parse nothing, and take each read for one request of HTTP/1.1
    #[arg(long)]
    unparsed: bool,
}

async fn serve(socket: std::net::TcpStream, tls: TlsAcceptor, unparsed: bool) -> Result<()> {
    tcp::tune(&socket)?;
    let mut socket = tls.accept(TcpStream::from_std(socket)?).await?;
    if unparsed {
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", ANSWER.len());
        let (answer, mut request) = ([head.as_bytes(), ANSWER].concat(), [0; 1024]);
        while socket.read(&mut request).await? > 0 {
            socket.write_all(&answer).await?;
        }
        return Ok(());
    }
    let service = service_fn(async |request: Request<Incoming>| {
        _ = request.into_body().collect().await;
        Ok::<_, Infallible>(Response::new(Full::new(Bytes::from_static(ANSWER))))
    });
    let http = auto::Builder::new(TokioExecutor::new());
    http.serve_connection(TokioIo::new(socket), service).await.map_err(|error| anyhow!(error))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let mut config = SecretsDir::new(&args.secrets).gateway("m0")?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let tls = TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind(&args.listen).await?;
    let mut threads = Vec::new();
    for _ in 0..args.threads {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        threads.push(runtime.handle().clone());
        thread::spawn(move || runtime.block_on(pending::<()>()));
    }
    for thread in threads.iter().cycle() {
        thread.spawn(serve(listener.accept().await?.0.into_std()?, tls.clone(), args.unparsed));
    }
    Ok(())
}
