//! Faults. The route exists on a dev cluster only, whose supervisor does the work.

use std::{io, net::SocketAddr, time::Duration};

use axum::{Extension, http::HeaderMap};
use serde::Deserialize;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};
use tollgate_wire::Token;

use crate::{
    api::{Code, FaultDone, FaultRequest, Problem},
    bearer::bearer,
    extract::Body,
    json::Json,
};

const SUPERVISOR_TIME_MAX: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Ok(String),
    Error(String),
    Unauthenticated,
}

/// Make trouble for a shard
///
/// What a fault stops stays stopped until `heal`. On a dev cluster only. If that has tokens it
/// takes the root token, since no replica may be left to vouch for another.
#[utoipa::path(post, path = "/v1/faults", tag = "cluster", request_body = FaultRequest,
    responses((status = 200, description = "It is in place", body = FaultDone)))]
pub async fn fault(
    Extension(supervisor): Extension<SocketAddr>,
    headers: HeaderMap,
    Body(request): Body<FaultRequest>,
) -> Result<Json<FaultDone>, Problem> {
    let asking = ask(supervisor, bearer(&headers).ok(), &request);
    let verdict = tokio::time::timeout(SUPERVISOR_TIME_MAX, asking).await;
    match verdict.unwrap_or_else(|late| Err(late.into())) {
        Ok(Verdict::Ok(ok)) => Ok(Json(FaultDone { ok })),
        Ok(Verdict::Error(why)) => Err(Problem::new(Code::InvalidInput, why)),
        Ok(Verdict::Unauthenticated) => {
            Err(Problem::new(Code::Unauthenticated, "a fault takes the root token"))
        }
        Err(error) => {
            Err(Problem::new(Code::Unavailable, format_args!("the dev supervisor: {error}")))
        }
    }
}

async fn ask(
    supervisor: SocketAddr,
    token: Option<Token>,
    request: &FaultRequest,
) -> io::Result<Verdict> {
    let mut stream = TcpStream::connect(supervisor).await?;
    stream.write_all((serde_json::to_string(&(token, request))? + "\n").as_bytes()).await?;
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
