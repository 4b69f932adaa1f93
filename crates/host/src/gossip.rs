//! Sending the cluster file once to each server, and not once to each of its replicas.
//!
//! Replicas gossip as if each had a copy of its own, so hundreds may find in the same moment that
//! another server lacks a change. The digests by which they find that are tiny, and the file is not.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_replica::PeerMessage;
use tollgate_wire::Cluster;

/// A file may have been lost on the way, so after this long it may be sent again.
const REPEAT_AFTER: Duration = Duration::from_millis(200);

/// Drops repeats of the cluster file. It belongs to a host's driver, which alone knows which server
/// runs a replica of another machine. `S` names a server.
pub struct GossipFilter<S> {
    /// The file that was last sent, and when to which servers.
    file: Option<Arc<Cluster>>,
    sent_at: BTreeMap<S, Instant>,
}

impl<S> Default for GossipFilter<S> {
    fn default() -> Self {
        Self { file: None, sent_at: BTreeMap::new() }
    }
}

impl<S: Ord> GossipFilter<S> {
    /// Whether to send this message to its `server`.
    pub fn allows(
        &mut self,
        now: Instant,
        message: &PeerMessage,
        server: impl FnOnce() -> S,
    ) -> bool {
        let Some(file) = message.cluster_file() else { return true };
        if !self.file.replace(file.clone()).is_some_and(|last| Arc::ptr_eq(&last, file)) {
            self.sent_at.clear();
        }
        let server = server();
        let is_repeat = self.sent_at.get(&server).is_some_and(|&at| now < at + REPEAT_AFTER);
        if !is_repeat {
            self.sent_at.insert(server, now);
        }
        !is_repeat
    }
}
