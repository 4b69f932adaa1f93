//! Requests to one gateway, over a pool of keep-alive connections.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Result, anyhow};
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
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};
use tollgate_client::{GatewayUrl, Options};
use tollgate_wire::tcp;

/// The most connections, and so the most requests under way. Others wait, and are late.
const CONNECTIONS_MAX: usize = 2_048;

/// The most connections being made at once.
const DIALS_MAX: usize = 4;
const REDIAL_GAP: Duration = Duration::from_millis(100);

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

/// With its place among the [`CONNECTIONS_MAX`].
type Connection = (SendRequest<String>, OwnedSemaphorePermit);

pub struct Gateway {
    url: GatewayUrl,
    headers: HeaderMap,
    deadline: Duration,
    /// The last one used is used next, so that few stay warm.
    idle: Mutex<Vec<Result<Connection>>>,
    /// A permit for each of `idle`.
    free: Semaphore,
    room: Arc<Semaphore>,
    dials: Arc<Semaphore>,
}

impl Gateway {
    pub fn new(url: &str, options: &Options) -> Result<Self> {
        let url = GatewayUrl::parse(url, options)?;
        let mut headers = HeaderMap::new();
        headers.insert(HOST, url.authority.as_str().try_into()?);
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(token) = &options.token {
            let mut bearer = HeaderValue::try_from(format!("Bearer {}", token.expose()))?;
            bearer.set_sensitive(true);
            headers.insert(AUTHORIZATION, bearer);
        }
        Ok(Self {
            url,
            headers,
            deadline: options.deadline + GRACE,
            idle: Mutex::default(),
            free: Semaphore::new(0),
            room: Semaphore::new(CONNECTIONS_MAX).into(),
            dials: Semaphore::new(DIALS_MAX).into(),
        })
    }

    /// Posts JSON, and gives the answer.
    pub async fn post(
        self: &Arc<Self>,
        path: &'static str,
        json: String,
    ) -> Result<(StatusCode, Bytes), Unanswered> {
        let mut is_sent = false;
        let exchange = async {
            let mut connection = self.connection().await?;
            let mut request = Request::post(Uri::from_static(path)).body(json)?;
            request.headers_mut().clone_from(&self.headers);
            is_sent = true;
            let (head, body) = connection.0.send_request(request).await?.into_parts();
            let body =
                Limited::new(body, ANSWER_BYTES_MAX).collect().await.map_err(|e| anyhow!(e))?;
            self.offer(Ok(connection));
            Ok((head.status, body.to_bytes()))
        };
        let answer = timeout(self.deadline, exchange).await.unwrap_or_else(|late| Err(late.into()));
        answer.map_err(if is_sent { Unanswered::Lost } else { Unanswered::Unsent })
    }

    /// The first connection to be free, old or new. Were each waiting request to make its own, one
    /// slow moment would start a storm of handshakes that makes the next moment slower.
    async fn connection(self: &Arc<Self>) -> Result<Connection> {
        loop {
            if self.free.available_permits() == 0
                && let Ok(dial) = self.dials.clone().try_acquire_owned()
                && let Ok(place) = self.room.clone().try_acquire_owned()
            {
                let gateway = self.clone();
                tokio::spawn(async move {
                    let sender = timeout(gateway.deadline, gateway.dial()).await;
                    gateway.offer(
                        sender.unwrap_or_else(|late| Err(late.into())).map(|it| (it, place)),
                    );
                    drop(dial);
                });
            }
            // If all dials are taken and none leaves a connection over, somebody must dial again.
            let Ok(free) = timeout(REDIAL_GAP, self.free.acquire()).await else { continue };
            free?.forget();
            let idle = self.idle.lock().expect("nothing panics with it").pop();
            let (mut sender, place) = idle.expect("there is one for each permit")?;
            if sender.ready().await.is_ok() {
                return Ok((sender, place));
            }
        }
    }

    /// A dial that failed is offered too, and fails one request.
    fn offer(&self, connection: Result<Connection>) {
        if connection.is_ok() || self.free.available_permits() == 0 {
            self.idle.lock().expect("nothing panics with it").push(connection);
            self.free.add_permits(1);
        }
    }

    async fn dial(&self) -> Result<SendRequest<String>> {
        let socket = TcpStream::connect((self.url.host.as_str(), self.url.port)).await?;
        tcp::tune(&socket)?;
        match &self.url.tls {
            Some((tls, name)) => greet(tls.connect(name.clone(), socket).await?).await,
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
