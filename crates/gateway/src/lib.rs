//! The HTTP API and the dashboard, on the client library.
//!
//! A gateway keeps no state and holds no authority. It passes each caller's token to the replicas,
//! and tickets and cursors are kept by callers, so any gateway can take any request and one can die
//! at any time. A request goes from `listener` through `middleware` to one of the `routes`.

mod advice;
mod answers;
pub mod api;
mod batch;
mod budget;
mod certificates;
mod connections;
mod contract;
mod crowding;
mod cursor;
mod extract;
mod feed;
mod forward;
#[cfg(test)]
mod fuzz;
mod group;
mod hint;
mod hpack;
mod http2;
mod idempotency;
mod json;
mod listener;
mod long_poll;
pub mod machines;
mod metrics;
mod middleware;
mod newcomers;
mod origin;
mod portable;
mod read_quota;
mod routes;
mod selection;
mod submission;
mod survey;
mod threads;
mod tokens;
mod unread_bodies;
mod woken;

/// What the event stream is made of, for other readers of events.
pub mod events {
    pub use crate::{
        cursor::{START, StreamCursor},
        feed::{FeedUpdate, Feeds, Follower, Legend},
        selection::{Selection, Types},
    };
}

use std::{
    fs,
    net::SocketAddr,
    num::NonZeroU32,
    ops::Deref,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use futures::future::{join, join_all};
use tokio::{runtime::Handle, task::spawn_blocking, time::sleep};
use tokio_util::sync::CancellationToken;
use tollgate_client::Client;
use tollgate_ledger::Tier;
use tollgate_wire::{Cluster, tls::CompanyCertificate};

use crate::{
    budget::{Budget, Budgets},
    certificates::Certificates,
    feed::Feeds,
    hint::Hints,
    metrics::Meters,
    middleware::Middleware,
    routes::ClusterJson,
    survey::Surveyor,
    threads::OwnClient,
    tokens::KnownTokens,
};

/// How long a request may take. It outlasts a failover several times over.
const DEADLINE: Duration = Duration::from_secs(5);
/// How often it looks whether its cluster file has changed.
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// How to run a gateway.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster to serve.
    pub cluster: Cluster,
    /// Where its file is, if later revisions are to be taken up. A gateway that is idle asks no
    /// replica, and would go on showing tokens to a machine that has been removed.
    pub watch: Option<PathBuf>,
    /// Where to listen.
    pub listen: SocketAddr,
    /// The most connections that it keeps. Beyond that, a new one displaces the least useful.
    pub connections_max: NonZeroU32,
    /// The machine that it runs on: whose certificate it shows, and whose replicas its metrics
    /// tell of. With none, the first machine's certificate and every replica.
    pub machine: Option<String>,
    /// The folder of certificates, for a cluster with TLS.
    pub secrets: Option<PathBuf>,
    /// A certificate from outside the cluster, for the callers that ask for one of its names.
    pub company_certificate: Option<CompanyCertificate>,
    /// The machines whose gateways its status does not ask for.
    pub no_gateways: machines::NoGateways,
    /// Serve a cluster that has neither TLS nor tokens, though it is not a dev cluster.
    pub insecure: bool,
    /// Where a dev cluster's supervisor takes faults.
    pub dev_control: Option<SocketAddr>,
}

/// What the requests of one thread share.
struct Gateway {
    own_client: OwnClient,
    hints: Hints,
    shared: Arc<Shared>,
}

impl Gateway {
    fn new(client: Client, shared: Arc<Shared>) -> Self {
        Self { hints: Hints::new(), own_client: OwnClient::new(client), shared }
    }
}

impl Deref for Gateway {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

/// What all requests share.
struct Shared {
    /// Has no token.
    client: Client,
    /// Whether the cluster has no tokens.
    is_open: bool,
    is_dev: bool,
    certificates: Option<Certificates>,
    everywhere: Surveyor,
    nearby: Surveyor,
    machines: machines::RecentLooks,
    meters: Meters,
    budgets: Budgets,
    known_tokens: KnownTokens,
    cluster_json: ClusterJson,
    /// Places for lookups that wait long. They may hold a fifth of the connections.
    long_polls: Budget,
    feeds: Feeds,
    stopping: CancellationToken,
}

impl Shared {
    fn new(options: Options, connections_max: usize) -> anyhow::Result<Self> {
        let certificates = options.certificates()?;
        let Options { cluster, machine, .. } = options;
        let client_options = tollgate_client::Options {
            ca_file: certificates.as_ref().map(|it| it.ca.clone()),
            deadline: DEADLINE,
            circuit_breaker: true,
            // It follows a transfer only so that a revert is committed and told.
            follow_until: Tier::Fast,
            ..Default::default()
        };
        let on_demand =
            tollgate_client::Options { circuit_breaker: false, ..client_options.clone() };
        let for_surveys = Client::new(cluster.clone(), on_demand)?;
        Ok(Self {
            is_open: cluster.root_token_hash.is_none(),
            is_dev: cluster.dev,
            client: Client::new(cluster, client_options)?.searching(None),
            certificates,
            everywhere: Surveyor::new(for_surveys.clone(), None),
            nearby: Surveyor::new(for_surveys, machine),
            machines: machines::RecentLooks::new(options.no_gateways),
            meters: Meters::new(),
            budgets: Budgets::new(),
            known_tokens: KnownTokens::default(),
            cluster_json: ClusterJson::default(),
            long_polls: Budget::new(connections_max / 5),
            feeds: Feeds::default(),
            stopping: CancellationToken::new(),
        })
    }
}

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
    let _end_threads = ended.clone().drop_guard();
    for number in 0..count {
        let (runtime, client) = if number == 0 {
            (Handle::current(), shared.client.clone())
        } else {
            let runtime = threads::start(&ended).context("the gateway cannot start a thread")?;
            let _there = runtime.enter();
            (runtime.clone(), shared.client.sibling()?)
        };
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
    tokio::join!(stop, listener::serve(listener, connections_max, tls, handlers, &shared.stopping));
    Ok(())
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

fn unix_ms() -> u64 {
    to_unix_ms(SystemTime::now())
}

/// A time as the API gives it.
pub fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

impl Options {
    fn check(&self) -> anyhow::Result<()> {
        let Self { cluster, listen, .. } = self;
        ensure!(
            !cluster.dev || listen.ip().is_loopback(),
            "a dev cluster listens on loopback only, not on {listen}"
        );
        ensure!(
            cluster.dev || cluster.root_token_hash.is_some() || self.insecure,
            "this cluster has neither TLS nor tokens, so anyone who can reach it can issue money; \
             make it with `tollgate init`, or pass --insecure"
        );
        if let Some(name) = &self.machine {
            cluster.machine(name).with_context(|| format!("the cluster has no machine {name}"))?;
        }
        Ok(())
    }

    /// There are none unless the cluster has TLS.
    fn certificates(&self) -> anyhow::Result<Option<Certificates>> {
        if self.cluster.root_token_hash.is_none() {
            return Ok(None);
        }
        let dir =
            self.secrets.as_ref().context("this cluster has TLS; pass its --secrets folder")?;
        let machine = self.machine.as_ref().unwrap_or(&self.cluster.machines[0].name);
        Ok(Some(Certificates::watch(dir, machine, self.company_certificate.clone())?))
    }
}
