//! Requests to a gateway: for the cluster file, and for what only a gateway offers.

use std::{future::poll_fn, sync::Arc};

use h2::client::ResponseFuture;
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Method, Request, Response, Uri,
    body::Bytes,
    client::conn::http1,
    header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HOST, HeaderValue},
};
use hyper_util::rt::TokioIo;
use tokio_rustls::{TlsConnector, rustls::pki_types::ServerName};
use tollgate_wire::{Cluster, Hint, frame::FRAME_BYTES_MAX, tls};

use crate::{Effect, Error, ErrorKind, Options, Transport, dial, router::Loss};

const CLUSTER_PATH: &str = "/v1/cluster";
/// Twice what the largest cluster file takes as JSON. Any gateway may be asked for it, even a stranger.
const CLUSTER_BYTES_MAX: usize = 4 << 20;
/// How much HTTP/2 lets a gateway send before we have read it.
const WINDOW_BYTES: u32 = 4 << 20;

/// A gateway's URL, taken apart, and what every request to it carries.
pub struct GatewayUrl {
    /// As it stands in the URL, so an IPv6 address has its brackets.
    host: String,
    port: u16,
    /// For https: the connector, and the name that the certificate must bear.
    tls: Option<(TlsConnector, ServerName<'static>)>,
    version: HttpVersion,
    uri: Uri,
    /// What goes before every path. For HTTP/2 it begins with the scheme and the authority.
    prefix: String,
    headers: HeaderMap,
}

/// The version of HTTP to speak to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HttpVersion {
    /// HTTP/1.1.
    Http1,
    /// HTTP/2, by ALPN with TLS, and by prior knowledge without.
    Http2,
}

/// A connection to a gateway, which takes one request at a time unless it is
/// [shared](Self::share).
pub struct GatewayConnection(Sender);

enum Sender {
    Http1(http1::SendRequest<String>),
    /// Without `hyper`, which would add a task and two channels to each request.
    Http2(h2::client::SendRequest<Bytes>),
}

/// What a gateway answered.
#[derive(Clone, Debug)]
pub struct HttpAnswer {
    /// The HTTP status.
    pub status: u16,
    /// The whole body.
    pub body: Bytes,
    hint: Option<HeaderValue>,
}

impl GatewayUrl {
    /// Fails unless `url` is http, or https and `options` has the cluster's CA.
    pub fn parse(url: &str, version: HttpVersion, options: &Options) -> Result<Self, Error> {
        let bad_url = || Error::config(format!("{url:?} is not a URL like http://127.0.0.1:7400"));
        let uri: Uri = url.parse().map_err(|_| bad_url())?;
        let authority = uri.authority().ok_or_else(bad_url)?;
        let (tls, usual_port) = match (uri.scheme_str(), options.ca()?) {
            (Some("http"), _) => (None, 80),
            (Some("https"), Some(ca)) => {
                let name = bare(authority.host()).to_owned().try_into().map_err(|_| bad_url())?;
                (Some((connector(&ca, version), name)), 443)
            }
            (Some("https"), None) => return Err(Error::config("https needs the cluster's ca.pem")),
            _ => return Err(bad_url()),
        };
        let mut headers = HeaderMap::new();
        let path = uri.path().trim_end_matches('/');
        let prefix = match version {
            HttpVersion::Http1 => {
                headers.insert(HOST, authority.as_str().try_into().map_err(|_| bad_url())?);
                path.into()
            }
            HttpVersion::Http2 => {
                format!("{}://{authority}{path}", uri.scheme_str().ok_or_else(bad_url)?)
            }
        };
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(token) = &options.token {
            let bearer = format!("Bearer {}", token.expose());
            headers.insert(AUTHORIZATION, bearer.try_into().map_err(Error::config)?);
        }
        Ok(Self {
            host: authority.host().into(),
            port: authority.port_u16().unwrap_or(usual_port),
            tls,
            version,
            uri,
            prefix,
            headers,
        })
    }

    /// Its host and port, as a [`Hint`] would name them.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// Whether it is https.
    pub fn is_secure(&self) -> bool {
        self.tls.is_some()
    }

    /// Its host and port, as they stand in the URL.
    pub fn authority(&self) -> &str {
        self.uri.authority().expect("it was checked").as_str()
    }

    /// What goes before every path.
    pub fn path(&self) -> &str {
        self.uri.path().trim_end_matches('/')
    }

    /// The value of the `Authorization` header, if there is a token.
    pub fn authorization(&self) -> Option<&str> {
        self.headers.get(AUTHORIZATION)?.to_str().ok()
    }

    /// Opens a socket, for a caller that speaks HTTP itself.
    pub async fn open(&self) -> Result<Transport, Loss> {
        dial::open(bare(&self.host), self.port, self.tls.clone()).await
    }

    fn request(&self, path: &str, json: Option<String>) -> Result<Request<String>, Loss> {
        let method = if json.is_some() { Method::POST } else { Method::GET };
        let request = Request::builder().method(method).uri([&self.prefix, path].concat());
        let mut request = request.body(json.unwrap_or_default()).map_err(broken)?;
        request.headers_mut().clone_from(&self.headers);
        Ok(request)
    }

    /// Opens a connection, tuned like those to replicas.
    pub async fn connect(&self) -> Result<GatewayConnection, Loss> {
        let stream = self.open().await?;
        // The connection's task ends when its senders have been dropped.
        let sender = match self.version {
            HttpVersion::Http1 => {
                let (sender, connection) =
                    http1::handshake(TokioIo::new(stream)).await.map_err(broken)?;
                tokio::spawn(connection);
                Sender::Http1(sender)
            }
            HttpVersion::Http2 => {
                let handshake = h2::client::Builder::new()
                    .enable_push(false)
                    .initial_window_size(WINDOW_BYTES)
                    .initial_connection_window_size(WINDOW_BYTES)
                    .handshake(stream);
                let (sender, connection) = handshake.await.map_err(broken)?;
                tokio::spawn(connection);
                Sender::Http2(sender)
            }
        };
        Ok(GatewayConnection(sender))
    }
}

impl GatewayConnection {
    /// Whether it can take a request, as it cannot once the gateway has closed it.
    pub async fn is_usable(&mut self) -> bool {
        match &mut self.0 {
            Sender::Http1(sender) => sender.ready().await.is_ok(),
            Sender::Http2(sender) => poll_fn(|cx| sender.poll_ready(cx)).await.is_ok(),
        }
    }

    /// With HTTP/2, a handle for one more request at a time on the same socket.
    pub fn share(&self) -> Option<Self> {
        match &self.0 {
            Sender::Http1(_) => None,
            Sender::Http2(sender) => Some(Self(Sender::Http2(sender.clone()))),
        }
    }

    /// Sends a POST of `json`, or else a GET, to the `url` that it was opened to.
    pub async fn ask(
        &mut self,
        url: &GatewayUrl,
        path: &str,
        json: Option<String>,
    ) -> Result<HttpAnswer, Loss> {
        let limit = if path == CLUSTER_PATH { CLUSTER_BYTES_MAX } else { FRAME_BYTES_MAX };
        match &mut self.0 {
            Sender::Http1(sender) => {
                let response = sender.send_request(url.request(path, json)?);
                // Boxed, so that a request of HTTP/2 does not carry the room for it.
                Box::pin(async {
                    let (head, body) = response.await.map_err(broken)?.into_parts();
                    let body = Limited::new(body, limit).collect().await.map_err(broken)?;
                    Ok(HttpAnswer::new(Response::from_parts(head, body.to_bytes())))
                })
                .await
            }
            Sender::Http2(sender) => {
                poll_fn(|cx| sender.poll_ready(cx)).await.map_err(broken)?;
                let response = send_http2(sender, url.request(path, json)?).map_err(broken)?;
                receive_http2(response, limit).await
            }
        }
    }
}

fn send_http2(
    sender: &mut h2::client::SendRequest<Bytes>,
    request: Request<String>,
) -> Result<ResponseFuture, h2::Error> {
    let (mut head, body) = request.into_parts();
    if body.is_empty() {
        return Ok(sender.send_request(Request::from_parts(head, ()), true)?.0);
    }
    head.headers.insert(CONTENT_LENGTH, body.len().into());
    let (response, mut stream) = sender.send_request(Request::from_parts(head, ()), false)?;
    stream.send_data(body.into(), true)?;
    Ok(response)
}

async fn receive_http2(response: ResponseFuture, limit: usize) -> Result<HttpAnswer, Loss> {
    let (mut answer, mut stream) = {
        let (head, stream) = response.await.map_err(broken)?.into_parts();
        (HttpAnswer::new(Response::from_parts(head, Bytes::new())), stream)
    };
    let mut body = Vec::new();
    while let Some(chunk) = stream.data().await {
        let chunk = chunk.map_err(broken)?;
        if body.len() + chunk.len() > limit {
            return Err(broken("the answer is too long"));
        }
        stream.flow_control().release_capacity(chunk.len()).map_err(broken)?;
        body.extend_from_slice(&chunk);
    }
    answer.body = body.into();
    Ok(answer)
}

impl HttpAnswer {
    fn new(response: Response<Bytes>) -> Self {
        let (mut head, body) = response.into_parts();
        Self { status: head.status.as_u16(), body, hint: head.headers.remove(Hint::HEADER) }
    }

    /// Which gateway is beside the leader that answered, if it says.
    pub fn hint(&self) -> Option<Hint<'_>> {
        Hint::parse(self.hint.as_ref()?.to_str().ok()?)
    }
}

pub(crate) async fn cluster(url: &str, options: &Options) -> Result<Cluster, Error> {
    let anonymous = Options { token: None, ..options.clone() };
    let why = match ask_gateway(url, CLUSTER_PATH, None, &anonymous).await? {
        HttpAnswer { status: 200, body, .. } => match serde_json::from_slice(&body) {
            Ok(cluster) => return Ok(cluster),
            Err(error) => error.to_string(),
        },
        HttpAnswer { status, .. } => format!("it answered {status}"),
    };
    Err(Error { kind: mismatch(url, why), effect: Effect::None })
}

/// Sends the gateway at `url` one request, once: a POST of `json`, or else a GET.
pub async fn ask_gateway(
    url: &str,
    path: &str,
    json: Option<String>,
    options: &Options,
) -> Result<HttpAnswer, Error> {
    let (gateway, mut effect) =
        (GatewayUrl::parse(url, HttpVersion::Http1, options)?, Effect::None);
    let fetch = async {
        let mut connection = gateway.connect().await?;
        effect = if json.is_some() { Effect::Unknown } else { Effect::None };
        connection.ask(&gateway, path, json).await
    };
    let kind = match tokio::time::timeout(options.deadline, fetch).await {
        Ok(Ok(answer)) => return Ok(answer),
        Ok(Err(Loss::Mismatch(why))) => mismatch(url, why),
        Ok(Err(Loss::Broken(why))) => ErrorKind::Unreachable(format!("cannot reach {url}: {why}")),
        Err(_) => ErrorKind::Unreachable(format!("{url} did not answer before the deadline")),
    };
    Err(Error { kind, effect })
}

fn connector(ca: &tls::CaFile, version: HttpVersion) -> TlsConnector {
    let mut config = tls::client_config_for(&ca.get());
    let protocol = if version == HttpVersion::Http2 { "h2" } else { "http/1.1" };
    config.alpn_protocols = vec![protocol.into(), tls::NATIVE_PROTOCOL.into()];
    Arc::new(config).into()
}

fn bare(host: &str) -> &str {
    host.trim_matches(['[', ']'])
}

fn mismatch(url: &str, why: String) -> ErrorKind {
    ErrorKind::Mismatch(format!("{url} is not a gateway that this client can use: {why}"))
}

fn broken(error: impl ToString) -> Loss {
    Loss::Broken(error.to_string())
}
