//! The answer to `GET /v1/cluster`.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tollgate_wire::Cluster;

/// The cluster file in JSON. All who ask for it share one copy, since they need no token.
#[derive(Default)]
pub struct ClusterJson(Mutex<Option<(Arc<Cluster>, Bytes)>>);

impl ClusterJson {
    pub fn of(&self, cluster: Arc<Cluster>) -> Bytes {
        let mut latest = self.0.lock().expect("nothing panics with it");
        latest.take_if(|(known, _)| !Arc::ptr_eq(known, &cluster));
        let (_, json) = latest.get_or_insert_with(|| {
            let json = serde_json::to_vec(&cluster).expect("the cluster file is JSON");
            (cluster, json.into())
        });
        json.clone()
    }
}
