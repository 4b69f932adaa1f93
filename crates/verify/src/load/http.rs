//! Requests to one gateway, over a pool of keep-alive connections.

use std::{sync::Mutex, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use http_body_util::{BodyExt, Limited};
use hyper::{
    Request, StatusCode, Uri,
    body::Bytes,
    client::conn::http1::{self, SendRequest},
    header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderMap, HeaderValue},
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Semaphore,
    time::timeout,
};
use tokio_rustls::TlsConnector;
use tollgate_client::Options;
use tollgate_wire::{tcp, tls};

/// The most connections, and so the most requests under way. Others wait, and are late.
const CONNECTIONS_MAX: usize = 2_048;

const ANSWER_BYTES_MAX: usize = 1 << 20;

/// Added to the client's deadline, so that the gateway's own timeout is heard first.
const GRACE: Duration = Duration::from_secs(2);

/// Why a request has no answer.
#[derive(Debug, thiserror::Error)]
pub enum Unanswered {
    #[error("cannot reach the gateway: {0:#}")]
    Unsent(anyhow::Error),
    #[error("the gateway did not answer: {0:#}")]
    Lost(anyhow::Error),
}

pub struct Gateway {
    host: String,
    port: u16,
    tls: Option<TlsConnector>,
    headers: HeaderMap,
    deadline: Duration,
    /// The last one used is used next, so that few stay warm.
    idle: Mutex<Vec<SendRequest<String>>>,
    room: Semaphore,
}

impl Gateway {
    pub fn new(url: &str, options: &Options) -> Result<Self> {
        let bad_url = || format!("{url:?} is not a URL like http://127.0.0.1:7400");
        let uri: Uri = url.parse().with_context(bad_url)?;
        let authority = uri.authority().with_context(bad_url)?;
        let (tls, usual_port) = match (uri.scheme_str(), &options.ca_pem) {
            (Some("http"), _) => (None, 80),
            (Some("https"), Some(ca_pem)) => (Some(tls::client_config(ca_pem)?.into()), 443),
            (Some("https"), None) => bail!("https needs the cluster's ca.pem; pass --ca"),
            _ => bail!(bad_url()),
        };
        let mut headers = HeaderMap::new();
        headers.insert(HOST, authority.as_str().try_into()?);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(token) = &options.token {
            let mut bearer = HeaderValue::try_from(format!("Bearer {}", token.expose()))?;
            bearer.set_sensitive(true);
            headers.insert(AUTHORIZATION, bearer);
        }
        Ok(Self {
            host: authority.host().trim_matches(['[', ']']).into(),
            port: authority.port_u16().unwrap_or(usual_port),
            tls,
            headers,
            deadline: options.deadline + GRACE,
            idle: Mutex::default(),
            room: Semaphore::new(CONNECTIONS_MAX),
        })
    }

    /// Posts JSON, and gives the answer.
    pub async fn post(
        &self,
        path: &'static str,
        json: String,
    ) -> Result<(StatusCode, Bytes), Unanswered> {
        let mut is_sent = false;
        let exchange = async {
            let _room = self.room.acquire().await?;
            let mut connection = self.connection().await?;
            let mut request = Request::post(Uri::from_static(path)).body(json)?;
            request.headers_mut().clone_from(&self.headers);
            is_sent = true;
            let (head, body) = connection.send_request(request).await?.into_parts();
            let body =
                Limited::new(body, ANSWER_BYTES_MAX).collect().await.map_err(|e| anyhow!(e))?;
            self.idle.lock().expect("nothing panics with it").push(connection);
            Ok((head.status, body.to_bytes()))
        };
        let answer = timeout(self.deadline, exchange).await.unwrap_or_else(|late| Err(late.into()));
        answer.map_err(if is_sent { Unanswered::Lost } else { Unanswered::Unsent })
    }

    async fn connection(&self) -> Result<SendRequest<String>> {
        let pop = || self.idle.lock().expect("nothing panics with it").pop();
        while let Some(mut connection) = pop() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let socket = TcpStream::connect((self.host.as_str(), self.port)).await?;
        tcp::tune(&socket)?;
        match &self.tls {
            Some(tls) => greet(tls.connect(self.host.clone().try_into()?, socket).await?).await,
            None => greet(socket).await,
        }
    }
}

async fn greet(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<SendRequest<String>> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    // It ends when the sender is dropped.
    tokio::spawn(connection);
    Ok(sender)
}
