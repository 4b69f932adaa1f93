//! What a gateway's requests share.

use std::{ops::Deref, sync::Arc};

use tokio_util::sync::CancellationToken;
use tollgate_client::Client;
use tollgate_ledger::Tier;

use crate::{
    budget::{Budget, Budgets},
    certificates::Certificates,
    cluster_json::ClusterJson,
    feed::Feeds,
    hint::Hints,
    limits::DEADLINE,
    machines,
    metrics::Meters,
    options::Options,
    request_id::RequestLog,
    survey::Surveyor,
    threads::OwnClient,
    tokens::KnownTokens,
};

/// What the requests of one thread share.
pub struct Gateway {
    pub own_client: OwnClient,
    pub hints: Hints,
    pub shared: Arc<Shared>,
}

impl Gateway {
    pub fn new(client: Client, shared: Arc<Shared>) -> Self {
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
pub struct Shared {
    /// Has no token.
    pub client: Client,
    /// Whether the cluster has no tokens.
    pub is_open: bool,
    pub is_dev: bool,
    pub disk: crate::silence::OwnDisk,
    pub certificates: Option<Certificates>,
    pub everywhere: Surveyor,
    pub nearby: Surveyor,
    pub machines: machines::RecentLooks,
    pub meters: Meters,
    pub request_log: RequestLog,
    pub budgets: Budgets,
    pub known_tokens: KnownTokens,
    pub cluster_json: ClusterJson,
    /// Places for lookups that wait long. They may hold a fifth of the connections.
    pub long_polls: Budget,
    pub feeds: Feeds,
    pub stopping: CancellationToken,
}

impl Shared {
    pub fn new(options: Options, connections_max: usize) -> anyhow::Result<Self> {
        let certificates = options.certificates()?;
        let Options { cluster, machine, .. } = options;
        let client_options = tollgate_client::Options {
            ca_file: certificates.as_ref().map(|it| it.ca.clone()),
            deadline: DEADLINE,
            circuit_breaker: true,
            hurries_nearby: true,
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
            disk: crate::silence::OwnDisk::watch(options.data)?,
            client: Client::new(cluster, client_options)?.searching(None),
            certificates,
            everywhere: Surveyor::new(for_surveys.clone(), None),
            nearby: Surveyor::new(for_surveys, machine),
            machines: machines::RecentLooks::new(options.no_gateways),
            meters: Meters::new(),
            request_log: RequestLog::new(),
            budgets: Budgets::new(),
            known_tokens: KnownTokens::default(),
            cluster_json: ClusterJson::default(),
            long_polls: Budget::new(connections_max / 5),
            feeds: Feeds::default(),
            stopping: CancellationToken::new(),
        })
    }
}
