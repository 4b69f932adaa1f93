//! Saves snapshots on a thread of their own, so that they never pause the shard.

use std::{
    io,
    sync::{
        Arc,
        mpsc::{self, Receiver, SyncSender, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, bail};
use mio::Waker;
use tollgate_consensus::Position;
use tollgate_replica::Snapshot;
use tollgate_storage::Snapshots;
use tracing::{Span, debug, error};

/// A snapshot that fails loses nothing, and a full disk may get room, so it is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct SnapshotWriter {
    queue: SyncSender<(Snapshot, bool)>,
    saved: Receiver<Position>,
}

impl SnapshotWriter {
    pub fn new(mut snapshots: Snapshots, waker: Arc<Waker>) -> io::Result<Self> {
        let ((queue, queued), (report, saved)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let span = Span::current();
        thread::Builder::new().name("snapshot".into()).spawn(move || {
            tollgate_storage::give_way();
            let _span = span.entered();
            for (snapshot, is_awaited) in queued {
                if is_awaited {
                    snapshots.hurry();
                }
                if report.send(save(&mut snapshots, snapshot)).is_err() || waker.wake().is_err() {
                    return;
                }
            }
        })?;
        Ok(Self { queue, saved })
    }

    /// The replica gives one at a time.
    pub fn save(&self, snapshot: Snapshot, is_awaited: bool) -> Result<()> {
        self.queue
            .try_send((snapshot, is_awaited))
            .map_err(|error| anyhow!("cannot start a snapshot: {error}"))
    }

    pub fn poll_saved(&self) -> Result<Option<Position>> {
        match self.saved.try_recv() {
            Err(TryRecvError::Disconnected) => bail!("the snapshots' thread has died"),
            saved => Ok(saved.ok()),
        }
    }
}

fn save(snapshots: &mut Snapshots, Snapshot { position, books }: Snapshot) -> Position {
    let start = Instant::now();
    while let Err(error) = snapshots.save(position, &books) {
        error!(%error, "cannot save a snapshot, so the log keeps growing; is the disk full?");
        thread::sleep(RETRY_AFTER);
    }
    debug!(index = position.index, took = ?start.elapsed(), "saved a snapshot");
    position
}
