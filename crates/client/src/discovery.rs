//! Finding a cluster by the URL of a gateway, and finding it again once its replicas have moved.

use std::{path::PathBuf, sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use tollgate_wire::Cluster;

use crate::{Client, Error, Options, dial::Dialer, http};

/// The least time between two questions to the gateway.
const GAP: Duration = Duration::from_secs(1);
/// How long one of several gateways may take, before another is drawn.
const GATEWAY_WAIT: Duration = Duration::from_secs(3);

/// The cluster file. With TLS it is a replica's, since a gateway is not trusted with it.
pub(crate) async fn ask(url: &str, options: &Options) -> Result<Cluster, Error> {
    confirm(http::cluster(url, options).await?, options).await
}

async fn confirm(hearsay: Cluster, options: &Options) -> Result<Cluster, Error> {
    if options.ca()?.is_none() {
        return Ok(hearsay);
    }
    Client::new(hearsay, Options { token: None, ..options.clone() })?.fetch_cluster().await
}

/// Where a later cluster file may be found.
pub(crate) enum Source {
    Url(String),
    File(PathBuf),
    /// Those of the machines in the file that the client has.
    Gateways,
}

impl Source {
    async fn consult(&self, ours: &Cluster, options: &Options) -> Option<Cluster> {
        match self {
            Self::Url(url) => ask(url, options).await.ok(),
            Self::File(path) => {
                let path = path.clone();
                let read = move || std::fs::read_to_string(path).ok()?.parse().ok();
                tokio::task::spawn_blocking(read).await.ok()?
            }
            Self::Gateways => {
                let members = ours.machines.iter().filter(|it| ours.has_member(&it.name));
                let url = ours.gateway_url(members.choose(&mut rand::rng())?);
                let options = Options { deadline: GATEWAY_WAIT, ..options.clone() };
                let hearsay = http::cluster(&url, &options).await.ok().filter(|it| it != ours)?;
                confirm(hearsay, &options).await.ok()
            }
        }
    }
}

/// Starts a task that ends with `dialer`.
pub(crate) fn ask_whenever_lost(dialer: &Arc<Dialer>, source: Source, options: Options) {
    if !options.follows_moves {
        return;
    }
    let (mut lost, dialer) = (dialer.lost.subscribe(), Arc::downgrade(dialer));
    tokio::spawn(async move {
        while lost.changed().await.is_ok() {
            let Some(ours) = dialer.upgrade().map(|it| it.cluster()) else { return };
            let found = source.consult(&ours, &options).await;
            if let (Some(cluster), Some(dialer)) = (found, dialer.upgrade()) {
                dialer.learn(&cluster);
            }
            tokio::time::sleep(GAP).await;
        }
    });
}
