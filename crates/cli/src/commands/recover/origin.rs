//! Finds out which of the files' events the backup has.
//!
//! Numbers alone cannot tell. A backup from the middle of a recovery has given the next numbers to recovered
//! events, and may be restored to take the events of either cluster. So the events themselves are compared.

use anyhow::{Result, ensure};
use tollgate_client::Client;
use tollgate_ledger::{Event, ShardId};
use tollgate_wire::{Cursor, FeedItem, Refusal};

use super::{
    events::{Events, are_alike},
    spool::Told,
};

/// The last event that the files' history shares with a restored shard's, which is `restored_through` or later.
/// Fails if they differ before that.
pub async fn shared_through(
    client: &Client,
    events: &Events,
    shard: ShardId,
    restored_through: u64,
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
