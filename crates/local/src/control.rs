//! The loopback port on which a dev cluster's gateway asks its supervisor for faults: one line of
//! JSON in, with the caller's token and the fault, and one line out.
//!
//! A web page can make a browser connect here, but what it sends begins with an HTTP request line,
//! which is not JSON.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};
use tollgate_ledger::TokenHash;
use tollgate_wire::Token;

use crate::fault::Saboteur;

const LINE_BYTES_MAX: u64 = 1_024;
const LINE_WAIT_MAX: Duration = Duration::from_secs(10);
const CONNECTIONS_MAX: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The listener. Dropping it closes the port.
pub(crate) struct Control {
    address: SocketAddr,
    task: AbortHandle,
}

impl Control {
    /// If the cluster has tokens, it obeys only the `root` one.
    pub async fn listen(saboteur: Arc<Saboteur>, root: Option<TokenHash>) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        Ok(Self { address, task: tokio::spawn(serve(listener, saboteur, root)).abort_handle() })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn serve(listener: TcpListener, saboteur: Arc<Saboteur>, root: Option<TokenHash>) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() == CONNECTIONS_MAX {
            connections.join_next().await;
        }
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let saboteur = saboteur.clone();
        connections.spawn(async move {
            let answer = obey(&mut stream, &saboteur, root).await;
            let answer = answer.unwrap_or_else(|error| json!({ "error": format!("{error:#}") }));
            stream.write_all(format!("{answer}\n").as_bytes()).await
        });
    }
}

async fn obey(
    stream: &mut TcpStream,
    saboteur: &Saboteur,
    root: Option<TokenHash>,
) -> Result<Value> {
    let (mut reader, mut line) = (BufReader::new(stream.take(LINE_BYTES_MAX)), String::new());
    timeout(LINE_WAIT_MAX, reader.read_line(&mut line)).await??;
    let (token, fault): (Option<Token>, _) =
        serde_json::from_str(&line).context("that is not a fault")?;
    if root.is_some() && token.map(|it| it.hash()) != root {
        return Ok(json!("unauthenticated"));
    }
    let done = saboteur.strike(fault).await?;
    tracing::info!("{done}");
    Ok(json!({ "ok": done }))
}
