//! Finds out which of the files' events the backup has.
//!
//! Numbers alone cannot tell. A backup from the middle of a recovery has given the next numbers to recovered
//! events, and may be restored to take the events of either cluster. So the events themselves are compared.

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tollgate_client::Client;
use tollgate_ledger::{Event, Fact, ShardId};
use tollgate_wire::{Cursor, FeedItem, Refusal};

use super::{
    events::{Events, are_alike},
    spool::Told,
};

/// For each shard, the last event that the files' history shares with the backup's, which ends at `restored_through`.
/// Fails if they differ before that, unless the backup is of an empty cluster, which any history can follow.
pub async fn shared(
    client: &Client,
    events: &Events,
    restored_through: &[u64],
) -> Result<Vec<u64>> {
    let shards = (0..).zip(restored_through.iter().copied());
    let are_empty =
        try_join_all(shards.clone().map(|(shard, it)| is_empty(client, shard, it))).await?;
    let is_empty = !are_empty.contains(&false);
    try_join_all(shards.map(|it| shared_through(client, events, it, is_empty))).await
}

/// Whether a shard has only had elections, through this event.
async fn is_empty(client: &Client, shard: ShardId, through: u64) -> Result<bool> {
    for number in (1..=through).rev() {
        if !read(client, shard, number).await?.is_some_and(|it| matches!(it.fact, Fact::Term(..))) {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn shared_through(
    client: &Client,
    events: &Events,
    (shard, restored_through): (ShardId, u64),
    is_backup_empty: bool,
) -> Result<u64> {
    let end = client.feed(shard, None, None).await?.cursor.event;
    // Gives the number of the files' last event through this one, or 0, and whether the shard has the same.
    let compare = async |through: u64| {
        let Some(Told { number, event, .. }) = events.last_through(shard, through)? else {
            return Ok((0, true));
        };
        let ours = read(client, shard, number).await?;
        let agrees = |it: Event| it.at_ms == event.at_ms && are_alike(&it.fact, &event.fact);
        anyhow::Ok((number, ours.is_none_or(agrees)))
    };
    let (number, agrees) = compare(restored_through).await?;
    if !agrees && is_backup_empty {
        return Ok(0);
    }
    ensure!(
        agrees,
        "nothing was recovered, because these events are from another cluster, or another history of this \
         one: the backup has a different event {number} on shard {shard}"
    );
    // Two histories that have parted never meet again.
    let (mut shared, mut agreeing, mut differing) = (restored_through, restored_through, end + 1);
    while agreeing + 1 < differing {
        let middle = agreeing.midpoint(differing);
        match compare(middle).await? {
            (number, true) => (shared, agreeing) = (shared.max(number), middle),
            (_, false) => differing = middle,
        }
    }
    Ok(shared)
}

/// An event that the shard has committed, unless it has forgotten it.
async fn read(client: &Client, shard: ShardId, number: u64) -> Result<Option<Event>> {
    let mut cursor = Cursor { event: number.saturating_sub(1), ..Cursor::default() };
    loop {
        let feed = match client.feed_up_to(shard, Some(cursor), None, 1).await {
            Err(error) if matches!(error.refusal(), Some(Refusal::Forgotten(..))) => {
                return Ok(None);
            }
            feed => feed?,
        };
        for item in feed.items {
            if let FeedItem::Event(_, event) = item {
                return Ok(Some(event));
            }
        }
        cursor = feed.cursor;
    }
}
