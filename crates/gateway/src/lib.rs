//! The HTTP API and the dashboard, on the client library.
//!
//! A gateway keeps no state and holds no authority. It passes each caller's token to the replicas,
//! and tickets and cursors are kept by callers, so any gateway can take any request and one can die
//! at any time. A request goes from `listener` through `middleware` to one of the `routes`.
//!
//! A module uses only those below it. From the top, the layers are:
//!
//! 1. `middleware`, and then `routes`, which has a handler for each operation.
//! 2. `extract`, which gives handlers their inputs, and `state`, which is what they share.
//! 3. The work itself, such as `batch`, `submission`, `feed` and `survey`. Beside it are `listener`
//!    and the modules that bound connections, which know of no handler.
//! 4. `bearer`, `budget` and `decode`.
//! 5. `api`, which has the types of requests and answers.

mod advice;
mod answers;
pub mod api;
mod batch;
mod bearer;
mod budget;
mod capacity;
mod certificates;
mod cluster_json;
mod connections;
mod contract;
mod crowding;
mod cursor;
mod decode;
mod extract;
mod feed;
mod forward;
#[cfg(test)]
mod fuzz;
mod group;
mod hint;
mod hpack;
mod http1;
mod http2;
mod json;
mod limits;
mod listener;
mod lock;
mod long_poll;
pub mod machines;
mod metrics;
mod middleware;
mod newcomers;
mod options;
mod origin;
mod portable;
mod read_quota;
mod request_body;
mod request_id;
mod route_class;
mod routes;
#[cfg(test)]
#[path = "../../client/tests/scripted/mod.rs"]
mod scripted;
mod selection;
mod silence;
mod state;
mod submission;
mod survey;
mod threads;
mod time;
mod tokens;
mod unread_bodies;
mod woken;

/// What the event stream is made of, for other readers of events.
pub mod events {
    pub use crate::{
        cursor::{START, StreamCursor},
        feed::{FeedUpdate, Feeds, Follower, Legend, beginning},
        selection::{Selection, Types},
    };
}

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use futures::future::{join, join_all, select_all};
use tokio::{runtime::Handle, task::spawn_blocking, time::sleep};
use tokio_util::sync::CancellationToken;
use tollgate_client::Client;
use tollgate_wire::Cluster;

use crate::{
    middleware::Middleware,
    state::{Gateway, Shared},
    survey::Surveyor,
};
pub use crate::{options::Options, time::to_unix_ms};

/// How often it looks whether its cluster file has changed.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// Serves until `shutdown`, and then until the requests in flight are answered.
pub async fn run(options: Options, shutdown: impl Future) -> anyhow::Result<()> {
    run_on_threads(1, options, shutdown).await
}

/// Like [`run`], on so many threads. The caller's runtime counts as the first.
pub async fn run_on_threads(
    count: u16,
    options: Options,
    shutdown: impl Future,
) -> anyhow::Result<()> {
    options.check()?;
    let connections_max = listener::connections_allowed(options.connections_max);
    let shared = Arc::new(Shared::new(options.clone(), connections_max)?);
    let tls = shared.certificates.as_ref().map(|it| it.tls.clone());
    let Options { watch, listen, dev_control, .. } = options;
    let (mut handlers, ended) = (Vec::new(), CancellationToken::new());
    let mut deaths = Vec::new();
    let _end_threads = ended.clone().drop_guard();
    for number in 0..count {
        let (runtime, client) = if number == 0 {
            (Handle::current(), shared.client.clone())
        } else {
            let runtime = threads::start(&ended).context("the gateway cannot start a thread")?;
            let _there = runtime.enter();
            (runtime.clone(), shared.client.sibling()?)
        };
        let watched = client.clone();
        deaths.push(Box::pin(async move { watched.closed().await }));
        let gateway = Arc::new(Gateway::new(client, shared.clone()));
        let (router, contract) =
            routes::router(gateway.clone(), dev_control.filter(|_| shared.is_dev));
        handlers.push((runtime, Middleware { gateway, router, contract }));
    }
    let listener = listener::bind(listen)
        .with_context(|| format!("the gateway cannot listen on {listen}; choose another port"))?;
    tracing::info!(%listen, tls = tls.is_some(), "the gateway is listening");

    if let Some(path) = watch {
        tokio::spawn(
            shared
                .stopping
                .clone()
                .run_until_cancelled_owned(follow_file(path, shared.client.clone())),
        );
    }
    let stop = async {
        shutdown.await;
        shared.stopping.cancel();
    };
    let serve = listener::serve(listener, connections_max, tls, handlers, &shared.stopping);
    tokio::select! {
        _ = join(stop, serve) => Ok(()),
        // It could only refuse from now on, and a new process can serve.
        _ = select_all(deaths) => anyhow::bail!("the gateway has lost its way to the leaders"),
    }
}

/// Gives the client each revision of the cluster file at `path`.
async fn follow_file(path: PathBuf, client: Client) {
    let (mut seen, read) = (None, Cluster::reader_for(&path));
    loop {
        let (path, client) = (path.clone(), client.clone());
        let look = move || {
            let modified = fs::metadata(&path).and_then(|file| file.modified()).ok();
            if modified != seen {
                client.learn_cluster(&read(&path).ok()??);
            }
            modified
        };
        seen = spawn_blocking(look).await.ok().flatten();
        sleep(WATCH_INTERVAL).await;
    }
}

/// What `GET /v1/status` would answer, asked of the replicas with no gateway between.
pub async fn status(client: &Client) -> anyhow::Result<api::ClusterStatus> {
    let survey = async || routes::status_by(&Surveyor::new(client.clone(), None), client).await;
    let (given, hasty) = (client.cluster(), client.with_deadline(survey::REPLICA_WAIT));
    let refresh = join_all(given.nodes().map(|node| hasty.refresh_cluster(node)));
    let (mut status, _) = join(survey(), refresh).await;
    // With an old cluster file, replicas that have moved were looked for where they used to be.
    if client.cluster().epoch() > given.epoch() {
        status = survey().await;
    }
    status.map_err(|problem| anyhow::anyhow!(problem.detail))
}
