//! Following one shard's feed, for one reader.
//!
//! The next page is asked for only once the reader has taken the last, so a slow reader costs one
//! page a shard and falls behind in the shard's archive instead of in the gateway's memory. Every
//! page is asked for by event number, which is the same under any leader, so none is skipped.

use std::time::Duration;

use futures::{Stream, StreamExt, future::join_all, stream};
use tollgate_client::Client;
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Cursor, FeedItem, Node, Refusal, Reply, Request};

use crate::api::Problem;

/// How long a new stream waits for a shard's leader before it starts without.
const LEADER_WAIT: Duration = Duration::from_millis(1_500);
const REPLICA_WAIT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What following a shard yields.
pub enum News {
    Item(FeedItem),
    /// Everything through this event has been yielded, or does not concern the reader.
    Through(u64),
    /// The shard cannot be reached. Its events follow once it can.
    Stalled,
    /// The reader may not go on.
    Refused(Problem),
}

/// Where a shard's feed ends now. Asking also checks the reader's token.
pub async fn end(client: &Client, shard: ShardId) -> Result<Cursor, Problem> {
    Ok(client.with_deadline(LEADER_WAIT).feed(shard, None, None).await?.cursor)
}

/// A place in the feed of a shard without a leader that is not past its end: the furthest that any
/// replica has applied, or else the beginning. Starting early repeats events, and loses none.
pub async fn before_end(client: &Client, shard: ShardId) -> u64 {
    let client = client.with_deadline(REPLICA_WAIT);
    let ask = async |seat| match client.ask_node(Node { shard, seat }, Request::Status).await {
        Ok(Reply::Status(status)) => status.last_event,
        _ => 0,
    };
    join_all((0..client.cluster().seat_count()).map(ask)).await.into_iter().max().unwrap_or(0)
}

/// The place before the oldest event that a shard keeps. If it cannot say, following will tell.
pub async fn beginning(client: &Client, shard: ShardId) -> u64 {
    let page = client.with_deadline(LEADER_WAIT).feed(shard, Some(Cursor::default()), None).await;
    match page.as_ref().map_err(|error| error.refusal()) {
        Err(Some(&Refusal::Forgotten(through))) => through,
        _ => 0,
    }
}

/// Everything on `shard` after `cursor`, for ever.
pub fn follow(
    client: Client,
    shard: ShardId,
    cursor: Cursor,
    wallet: Option<WalletId>,
) -> impl Stream<Item = News> {
    let follower = Follower { client, shard, cursor, wallet, stalled: false };
    let pages = stream::unfold(follower, |mut follower| async {
        let (items, last) = follower.next_page().await;
        Some((stream::iter(items.into_iter().map(News::Item).chain([last])), follower))
    });
    pages.flatten()
}

struct Follower {
    client: Client,
    shard: ShardId,
    cursor: Cursor,
    wallet: Option<WalletId>,
    stalled: bool,
}

impl Follower {
    async fn next_page(&mut self) -> (Vec<FeedItem>, News) {
        loop {
            let page = self.client.feed(self.shard, Some(self.cursor), self.wallet).await;
            match page.map_err(Problem::from) {
                Ok(page) => {
                    (self.cursor, self.stalled) = (page.cursor, false);
                    return (page.items, News::Through(page.cursor.event));
                }
                Err(problem) if !problem.is_transient() => {
                    return (Vec::new(), News::Refused(problem));
                }
                Err(_) if self.stalled => tokio::time::sleep(RETRY_PAUSE).await,
                Err(_) => {
                    self.stalled = true;
                    return (Vec::new(), News::Stalled);
                }
            }
        }
    }
}
