//! Reading the end of a shard's log in the store, for a replica that may have to go on without a lost machine.
//!
//! After a reboot, a disk cannot show that it has not gone back. The store is outside every volume.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use anyhow::Result;
use tokio::time::sleep;
use tollgate_consensus::{Position, Shipped};

use super::home::Home;
use crate::{
    Lane, Url,
    layout::{LogHeader, Writer},
    lock,
    object::Object,
};

/// Before the first try too, since most waits end at once.
const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(8);

/// Asks the store until it answers, or until this is dropped.
pub struct Evidence(Arc<Answer>);

/// The last commit that the store has, or why the last try has failed.
type Answer = Mutex<Option<Result<Position, String>>>;

impl Evidence {
    pub fn seek(home: Home) -> Self {
        let answer = Arc::default();
        Lane::Log.runtime().spawn(insist(home, Arc::downgrade(&answer)));
        Self(answer)
    }

    pub fn shipped(&self) -> Shipped {
        match *lock(&self.0) {
            Some(Ok(last)) => Shipped::Through(last),
            Some(Err(_)) | None => Shipped::Unread,
        }
    }

    pub fn error(&self) -> Option<String> {
        lock(&self.0).clone()?.err()
    }
}

async fn insist(home: Home, answer: Weak<Answer>) {
    let root = Url::recorded(&home.target.url).map(|it| it.root()).unwrap_or_default();
    loop {
        sleep(PAUSE).await;
        let Some(answer) = answer.upgrade() else { return };
        let result = last_commit(&home).await.map_err(|it| format!("the store {root}: {it:#}"));
        let is_first = lock(&answer).replace(result.clone()).is_none();
        match result {
            Ok(_) => return,
            Err(error) if is_first => tracing::warn!(
                shard = home.shard,
                error,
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
