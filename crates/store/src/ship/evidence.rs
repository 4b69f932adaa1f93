//! Reading the end of a shard's log in the store, for a replica that may have to go on without a lost machine.
//!
//! After a reboot, a disk cannot show that it has not gone back. The store is outside every volume.

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use anyhow::Result;
use tokio::time::sleep;
use tollgate_consensus::{Position, Shipped};

use super::home::Home;
use crate::{
    Lane,
    layout::{LogHeader, Writer},
    object::Object,
};

/// Before the first try too, since most waits end at once.
const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(8);

/// Asks the store until it answers, or until this is dropped.
pub struct Evidence(Arc<OnceLock<Position>>);

impl Evidence {
    pub fn seek(home: Home) -> Self {
        let found = Arc::default();
        Lane::Log.runtime().spawn(insist(home, Arc::downgrade(&found)));
        Self(found)
    }

    pub fn shipped(&self) -> Shipped {
        self.0.get().map_or(Shipped::Unread, |&it| Shipped::Through(it))
    }
}

async fn insist(home: Home, found: Weak<OnceLock<Position>>) {
    for attempt in 0.. {
        sleep(PAUSE).await;
        let Some(found) = found.upgrade() else { return };
        match last_commit(&home).await {
            Ok(last) => return found.set(last).expect("nobody else sets it"),
            Err(error) if attempt == 0 => tracing::warn!(
                shard = home.shard,
                error = format!("{error:#}"),
                "cannot check the disks against the store, so lost_after_ms has to wait"
            ),
            Err(_) => {}
        }
    }
}

/// It goes by the latest writer, and not by the highest term, which may be of commits that an operator has given up.
pub(super) async fn last_commit(home: &Home) -> Result<Position> {
    let bucket = home.open(Lane::Log)?.with_patience(PATIENCE);
    bucket.check_volume().await?;
    let mut writers = Writer::list(&bucket).await?;
    Writer::order_by_lineage(&mut writers, &bucket).await?;
    for writer in writers.into_iter().rev() {
        if let Some(name) = writer.last(&bucket).await? {
            return Ok(Object::<LogHeader>::read(&bucket, &name.path()).await?.header.last);
        }
    }
    Ok(Position::default())
}
