//! The clusters that a restored one descends from, and how much of each one's history it has.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Books, EPOCH_SHIFT, VERSION_20};

/// A cluster whose backup these books, or those of an earlier ancestor, were founded on. This is its stored form too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    /// The upper half of its terms. Two clusters that were restored from one backup have the same.
    pub epoch: u64,
    /// A hash of its ID, if that is known.
    cluster: Option<u64>,
    /// Through this number, the books have its events.
    pub last_event: u64,
}

impl Ancestor {
    /// Whether the cluster with this ID may be it, given that it has the same epoch.
    pub fn may_have_id(&self, id: &str) -> bool {
        self.cluster.is_none_or(|it| it == xxh3_64(id.as_bytes()))
    }
}

impl Books {
    /// Oldest first. It may lack those whose backups were from before version 20.
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.front.ancestors
    }

    /// Notes the cluster that took the backup of these books, as a new one is founded on them.
    pub fn descend_from(&mut self, id: &str, epoch: u64) {
        if self.version() >= VERSION_20 {
            let (cluster, last_event) = (Some(xxh3_64(id.as_bytes())), self.last_event());
            self.front.ancestors.push(Ancestor { epoch, cluster, last_event });
        }
    }

    /// Notes the ledger's first cluster as version 20 begins, if they are still recovering from a backup of that.
    pub(crate) fn recall_ancestor(&mut self) {
        let last_event = self.last_restored_event();
        if last_event > 0 && self.last_leader().0 >> EPOCH_SHIFT == 1 {
            self.front.ancestors.push(Ancestor { epoch: 0, cluster: None, last_event });
        }
    }
}
