//! Asks a gateway for the cluster file.

use http_body_util::{BodyExt, Limited};
use hyper::{Request, Uri, body::Bytes, client::conn::http1, header::HOST};
use hyper_util::rt::TokioIo;
use tollgate_wire::{Cluster, frame::FRAME_BYTES_MAX};

use crate::{
    Effect, Error, ErrorKind, Options,
    dial::{self, Stream},
    router::Loss,
};

pub(crate) async fn cluster(url: &str, options: &Options) -> Result<Cluster, Error> {
    let bad_url = || Error::config(format!("{url:?} is not a URL like http://127.0.0.1:7400"));
    let uri: Uri = url.parse().map_err(|_| bad_url())?;
    let host = uri.host().ok_or_else(bad_url)?.trim_matches(['[', ']']);
    let (tls, usual_port) = match (uri.scheme_str(), &options.ca_pem) {
        (Some("http"), _) => (None, 80),
        (Some("https"), Some(ca_pem)) => {
            let name = host.to_owned().try_into().map_err(|_| bad_url())?;
            (Some((dial::connector(ca_pem)?, name)), 443)
        }
        (Some("https"), None) => return Err(Error::config("https needs the cluster's ca.pem")),
        _ => return Err(bad_url()),
    };
    let request = Request::get(format!("{}/v1/cluster", uri.path().trim_end_matches('/')))
        .header(HOST, uri.authority().ok_or_else(bad_url)?.as_str())
        .body(String::new())
        .map_err(|_| bad_url())?;

    let fetch = async {
        let stream = dial::open(host, uri.port_u16().unwrap_or(usual_port), tls).await?;
        let body = get(stream, request).await?;
        serde_json::from_slice(&body).map_err(|error| Loss::Mismatch(error.to_string()))
    };
    let kind = match tokio::time::timeout(options.deadline, fetch).await {
        Ok(Ok(cluster)) => return Ok(cluster),
        Ok(Err(Loss::Mismatch(why))) => {
            ErrorKind::Mismatch(format!("{url} is not a gateway that this client can use: {why}"))
        }
        Ok(Err(Loss::Broken(why))) => {
            ErrorKind::Unreachable(format!("cannot reach {url}: {why}; is the cluster running?"))
        }
        Err(_) => ErrorKind::Unreachable(format!("{url} did not answer before the deadline")),
    };
    Err(Error { kind, effect: Effect::None })
}

async fn get(stream: Stream, request: Request<String>) -> Result<Bytes, Loss> {
    let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.map_err(broken)?;
    // It ends when the sender is dropped.
    tokio::spawn(connection);
    let response = sender.send_request(request).await.map_err(broken)?;
    if !response.status().is_success() {
        return Err(Loss::Mismatch(format!("it answered {}", response.status())));
    }
    let body = Limited::new(response.into_body(), FRAME_BYTES_MAX);
    Ok(body.collect().await.map_err(broken)?.to_bytes())
}

fn broken(error: impl ToString) -> Loss {
    Loss::Broken(error.to_string())
}
