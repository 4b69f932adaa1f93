//! Single requests to a gateway: for the cluster file, and for what only a gateway offers.

use http_body_util::{BodyExt, Limited};
use hyper::{Method, Request, Uri, body::Bytes, client::conn::http1, header};
use hyper_util::rt::TokioIo;
use tokio_rustls::{TlsConnector, rustls::pki_types::ServerName};
use tollgate_wire::{Cluster, frame::FRAME_BYTES_MAX};

use crate::{
    Effect, Error, ErrorKind, Options,
    dial::{self, Stream},
    router::Loss,
};

/// A gateway's URL, taken apart.
pub struct GatewayUrl {
    /// The name or address to connect to.
    pub host: String,
    /// The port that the URL names, or else its scheme's.
    pub port: u16,
    /// For https: the connector, and the name that the certificate must bear.
    pub tls: Option<(TlsConnector, ServerName<'static>)>,
    /// What goes in the `Host` header.
    pub authority: String,
    /// What goes before every path.
    prefix: String,
}

impl GatewayUrl {
    /// Fails unless `url` is http, or https and `options` has the cluster's CA.
    pub fn parse(url: &str, options: &Options) -> Result<Self, Error> {
        let bad_url = || Error::config(format!("{url:?} is not a URL like http://127.0.0.1:7400"));
        let uri: Uri = url.parse().map_err(|_| bad_url())?;
        let authority = uri.authority().ok_or_else(bad_url)?;
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let (tls, usual_port) = match (uri.scheme_str(), &options.ca_pem) {
            (Some("http"), _) => (None, 80),
            (Some("https"), Some(ca_pem)) => {
                let name = host.clone().try_into().map_err(|_| bad_url())?;
                (Some((dial::connector(ca_pem)?, name)), 443)
            }
            (Some("https"), None) => return Err(Error::config("https needs the cluster's ca.pem")),
            _ => return Err(bad_url()),
        };
        Ok(Self {
            host,
            port: authority.port_u16().unwrap_or(usual_port),
            tls,
            authority: authority.to_string(),
            prefix: uri.path().trim_end_matches('/').into(),
        })
    }
}

/// What a gateway answered.
#[derive(Clone, Debug)]
pub struct HttpAnswer {
    /// The HTTP status.
    pub status: u16,
    /// The whole body.
    pub body: Bytes,
}

pub(crate) async fn cluster(url: &str, options: &Options) -> Result<Cluster, Error> {
    let anonymous = Options { token: None, ..options.clone() };
    let why = match ask_gateway(url, "/v1/cluster", None, &anonymous).await? {
        HttpAnswer { status: 200, body } => match serde_json::from_slice(&body) {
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
    let GatewayUrl { host, port, tls, authority, prefix } = GatewayUrl::parse(url, options)?;
    let method = if json.is_some() { Method::POST } else { Method::GET };
    let mut request = Request::builder()
        .method(&method)
        .uri(format!("{prefix}{path}"))
        .header(header::HOST, authority)
        .header(header::CONTENT_TYPE, "application/json");
    if let Some(token) = &options.token {
        request = request.header(header::AUTHORIZATION, format!("Bearer {}", token.expose()));
    }
    let request = request.body(json.unwrap_or_default()).map_err(Error::config)?;

    let mut effect = Effect::None;
    let fetch = async {
        let stream = dial::open(&host, port, tls).await?;
        effect = if method.is_safe() { Effect::None } else { Effect::Unknown };
        exchange(stream, request).await
    };
    let kind = match tokio::time::timeout(options.deadline, fetch).await {
        Ok(Ok(answer)) => return Ok(answer),
        Ok(Err(Loss::Mismatch(why))) => mismatch(url, why),
        Ok(Err(Loss::Broken(why))) => ErrorKind::Unreachable(format!("cannot reach {url}: {why}")),
        Err(_) => ErrorKind::Unreachable(format!("{url} did not answer before the deadline")),
    };
    Err(Error { kind, effect })
}

fn mismatch(url: &str, why: String) -> ErrorKind {
    ErrorKind::Mismatch(format!("{url} is not a gateway that this client can use: {why}"))
}

async fn exchange(stream: Stream, request: Request<String>) -> Result<HttpAnswer, Loss> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.map_err(broken)?;
    // It ends when the sender is dropped.
    tokio::spawn(connection);
    let response = sender.send_request(request).await.map_err(broken)?;
    let status = response.status().as_u16();
    let body = Limited::new(response.into_body(), FRAME_BYTES_MAX);
    Ok(HttpAnswer { status, body: body.collect().await.map_err(broken)?.to_bytes() })
}

fn broken(error: impl ToString) -> Loss {
    Loss::Broken(error.to_string())
}
