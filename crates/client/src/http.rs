//! Requests to a gateway: for the cluster file, and for what only a gateway offers.

use std::sync::Arc;

use http_body_util::{BodyExt, Limited};
use hyper::{
    Method, Request, Uri,
    body::Bytes,
    client::conn::http1,
    header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue},
};
use hyper_util::rt::TokioIo;
use tokio_rustls::{TlsConnector, rustls::pki_types::ServerName};
use tollgate_wire::{Cluster, Hint, frame::FRAME_BYTES_MAX, tls};

use crate::{Effect, Error, ErrorKind, Options, Transport, dial, router::Loss};

const CLUSTER_PATH: &str = "/v1/cluster";
/// Twice what the largest cluster file takes as JSON. Any gateway may be asked for it, even a stranger.
const CLUSTER_BYTES_MAX: usize = 4 << 20;

/// A gateway's URL, taken apart, and what every request to it carries.
pub struct GatewayUrl {
    /// As it stands in the URL, so an IPv6 address has its brackets.
    host: String,
    port: u16,
    /// For https: the connector, and the name that the certificate must bear.
    tls: Option<(TlsConnector, ServerName<'static>)>,
    authority: String,
    path: String,
    authorization: Option<String>,
}

/// The version of HTTP to speak to a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HttpVersion {
    /// HTTP/1.1.
    Http1,
    /// HTTP/2, by ALPN with TLS, and by prior knowledge without.
    Http2,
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
        let authorization = options.token.as_ref().map(|it| format!("Bearer {}", it.expose()));
        authorization.as_deref().map(HeaderValue::from_str).transpose().map_err(Error::config)?;
        Ok(Self {
            host: authority.host().into(),
            port: authority.port_u16().unwrap_or(usual_port),
            tls,
            authority: authority.as_str().into(),
            path: uri.path().trim_end_matches('/').into(),
            authorization,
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
        &self.authority
    }

    /// What goes before every path.
    pub fn path(&self) -> &str {
        &self.path
    }

    /// The value of the `Authorization` header, if there is a token.
    pub fn authorization(&self) -> Option<&str> {
        self.authorization.as_deref()
    }

    /// Opens a socket, tuned like those to replicas.
    pub async fn open(&self) -> Result<Transport, Loss> {
        dial::open(bare(&self.host), self.port, self.tls.clone()).await
    }

    /// Sends a POST of `json`, or else a GET, in HTTP/1.1.
    async fn ask(
        &self,
        socket: Transport,
        path: &str,
        json: Option<String>,
    ) -> Result<HttpAnswer, Loss> {
        let mut request = Request::builder()
            .method(if json.is_some() { Method::POST } else { Method::GET })
            .uri([&self.path, path].concat())
            .header(HOST, &self.authority)
            .header(CONTENT_TYPE, "application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header(AUTHORIZATION, authorization);
        }
        let request = request.body(json.unwrap_or_default()).map_err(broken)?;
        let (mut sender, connection) =
            http1::handshake(TokioIo::new(socket)).await.map_err(broken)?;
        // The connection's task ends when its sender has been dropped.
        tokio::spawn(connection);
        let (mut head, body) = sender.send_request(request).await.map_err(broken)?.into_parts();
        let limit = if path == CLUSTER_PATH { CLUSTER_BYTES_MAX } else { FRAME_BYTES_MAX };
        let body = Limited::new(body, limit).collect().await.map_err(broken)?.to_bytes();
        Ok(HttpAnswer {
            status: head.status.as_u16(),
            body,
            hint: head.headers.remove(Hint::HEADER),
        })
    }
}

impl HttpAnswer {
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
        let socket = gateway.open().await?;
        effect = if json.is_some() { Effect::Unknown } else { Effect::None };
        gateway.ask(socket, path, json).await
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
