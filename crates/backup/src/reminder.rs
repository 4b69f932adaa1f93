//! Telling a shard that what it keeps for us is still wanted.
//!
//! A leader lets go of a cut's books, and of its oldest events, once nobody has asked for them for a while. On a
//! slow link a shard may wait longer than that for its turn, or even between two of its pieces.

use std::time::Duration;

use tokio::{task::JoinSet, time::sleep};
use tollgate_client::Client;
use tollgate_ledger::{PAGES, ShardId};
use tollgate_wire::{Cursor, Request};

/// The pause before each request, and the longest wait for its answer.
const GAP: Duration = Duration::from_secs(2);

/// Asks a shard for next to nothing, again and again, until it is dropped. Its client should be
/// [apart](Client::apart), since a server does not read a connection whose replies are queued.
pub(crate) struct Reminder(JoinSet<()>);

impl Reminder {
    pub fn of_books(client: &Client, shard: ShardId, checkpoint: u64) -> Self {
        Self::start(client, shard, Request::Pages { checkpoint, from: PAGES as u32 })
    }

    pub fn of_events(client: &Client, shard: ShardId, after: Cursor) -> Self {
        Self::start(client, shard, Request::Feed { after: Some(after), wallet: None, limit: 1 })
    }

    /// Goes on until `work` is done.
    pub async fn during<T>(mut self, work: impl Future<Output = T>) -> T {
        let result = work.await;
        self.0.abort_all();
        result
    }

    fn start(client: &Client, shard: ShardId, request: Request) -> Self {
        let (client, mut task) = (client.with_deadline(GAP), JoinSet::new());
        task.spawn(async move {
            loop {
                sleep(GAP).await;
                // The work itself finds out if it was too late.
                _ = client.insist(shard, request.clone()).await;
            }
        });
        Self(task)
    }
}
