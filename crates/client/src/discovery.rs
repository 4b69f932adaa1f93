//! Finding a cluster by the URL of a gateway.

use std::{sync::Arc, time::Duration};

use tollgate_wire::Cluster;

use crate::{Client, Error, Options, dial::Dialer, http};

/// The least time between two questions to the gateway.
const GAP: Duration = Duration::from_secs(1);

/// The cluster file. With TLS it is a replica's, since a gateway is not trusted with it.
pub(crate) async fn ask(url: &str, options: &Options) -> Result<Cluster, Error> {
    let hearsay = http::cluster(url, options).await?;
    if options.ca()?.is_none() {
        return Ok(hearsay);
    }
    Client::new(hearsay, Options { token: None, ..options.clone() })?.fetch_cluster().await
}

/// Starts a task that ends with `dialer`.
pub(crate) fn ask_whenever_lost(dialer: &Arc<Dialer>, url: String, options: Options) {
    let (mut lost, dialer) = (dialer.lost.subscribe(), Arc::downgrade(dialer));
    tokio::spawn(async move {
        while lost.changed().await.is_ok() {
            if let (Ok(cluster), Some(dialer)) = (ask(&url, &options).await, dialer.upgrade()) {
                dialer.learn(&cluster);
            }
            tokio::time::sleep(GAP).await;
        }
    });
}
