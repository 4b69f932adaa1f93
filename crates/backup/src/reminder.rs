//! Telling a shard that what it keeps for us is still wanted.
//!
//! A leader lets go of a cut's books, and of its oldest events, once nobody has asked for them for a while. On a
//! slow link a shard may wait longer than that for its turn, or even between two of its pieces.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use futures::future::join_all;
use tokio::{sync::watch, task::JoinSet, time::sleep};
use tollgate_client::Client;
use tollgate_ledger::{PAGES, ShardId};
use tollgate_wire::{Cursor, Refusal, Request};

/// The pause between requests, and the longest wait for its answer.
const GAP: Duration = Duration::from_secs(2);

/// Asks a shard for next to nothing, again and again, until it is dropped. Its client should be
/// [apart](Client::apart), since a server does not read a connection whose replies are queued.
pub(crate) struct Reminder {
    client: Client,
    shard: ShardId,
    request: watch::Sender<Request>,
    _task: JoinSet<()>,
}

impl Reminder {
    pub fn of_books(client: &Client, shard: ShardId, checkpoint: u64) -> Self {
        Self::start(client, shard, no_pages(checkpoint), GAP)
    }

    /// The shard waits for this by a quarter of its retention at most. A [`Bookmark`] needs the admin scope.
    pub fn of_events(client: &Client, shard: ShardId, after: Cursor) -> Self {
        let request = Request::Feed { after: Some(after), wallet: None, limit: 1 };
        Self::start(client, shard, request, Duration::ZERO)
    }

    /// Goes on until `work` is done.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> T {
        work.await
    }

    fn start(client: &Client, shard: ShardId, request: Request, mut pause: Duration) -> Self {
        let (client, mut task) = (client.with_deadline(GAP), JoinSet::new());
        let ((request, latest), asker) = (watch::channel(request), client.clone());
        task.spawn(async move {
            loop {
                sleep(std::mem::replace(&mut pause, GAP)).await;
                let request = latest.borrow().clone();
                // The work itself finds out if it was too late.
                _ = asker.insist(shard, request).await;
            }
        });
        Self { client, shard, request, _task: task }
    }

    /// Asks at once. Gives false if the shard says that it is too late.
    async fn ask(&self) -> bool {
        let request = self.request.borrow().clone();
        let reply = self.client.insist(self.shard, request).await;
        !reply.is_err_and(|it| matches!(it.refusal(), Some(Refusal::CheckpointGone(_))))
    }
}

/// Keeps a retention from forgetting those of a shard's events that have yet to be fetched.
pub(crate) struct Bookmark(Reminder);

impl Bookmark {
    /// Keeps the events after this one.
    pub fn new(client: &Client, shard: ShardId, event: u64) -> Self {
        let request = Request::Keep { backup: RandomState::new().hash_one(()), after: event };
        Self(Reminder::start(client, shard, request, GAP))
    }

    /// The events through this one have been fetched.
    pub fn advance(&self, event: u64) {
        self.0.request.send_modify(|request| {
            if let Request::Keep { after, .. } = request {
                *after = event;
            }
        });
    }

    /// Tells the shards at once. Gives false if any says that it is too late.
    pub async fn tell_all(all: &[Self]) -> bool {
        let answers = Vec::from_iter(all.iter().map(|it| it.0.ask()));
        !join_all(answers).await.contains(&false)
    }

    /// Without this, backups that follow each other closely would hold the horizons for good, even if they fail.
    pub async fn remove_all(all: &mut Vec<Self>) {
        all.iter().for_each(|it| it.advance(u64::MAX));
        Self::tell_all(all).await;
        all.clear();
    }
}

/// Has each shard's horizon stand still for a while, so that it does not move between a cut and its bookmark.
pub(crate) async fn announce_backup(client: &Client) {
    let client = client.with_deadline(GAP);
    join_all((0..client.shard_count()).map(|shard| client.insist(shard, no_pages(0)))).await;
}

fn no_pages(checkpoint: u64) -> Request {
    Request::Pages { checkpoint, from: PAGES as u32 }
}
