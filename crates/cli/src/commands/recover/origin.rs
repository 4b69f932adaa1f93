//! Finds out which of the files' events the backup has.
//!
//! Numbers alone cannot tell. A backup from the middle of a recovery has given the next numbers to recovered
//! events, and may be restored to take the events of either cluster. So the events themselves are compared.

use anyhow::{Result, ensure};
use tollgate_client::Client;
use tollgate_ledger::{Event, ShardId};
use tollgate_wire::{Cursor, FeedItem, Refusal};

use super::events::{Events, are_alike};

/// The last event that the files' history shares with a restored shard's, which is `restored_through` or later.
/// Fails if they differ before that.
pub async fn shared_through(
    client: &Client,
    events: &Events,
    shard: ShardId,
    restored_through: u64,
) -> Result<u64> {
    let end = client.feed(shard, None, None).await?.cursor.event;
    let given = Vec::from_iter(events.all.range((shard, 0)..=(shard, end)));
    let agrees = async |place: usize| {
        let (&(_, number), (at_ms, fact)) = given[place];
        let ours = read(client, shard, number).await?;
        anyhow::Ok(ours.is_none_or(|it| it.at_ms == *at_ms && are_alike(&it.fact, fact)))
    };
    let number = |place: usize| given[place].0.1;
    let (mut agreeing, mut differing) =
        (given.partition_point(|((_, number), _)| *number <= restored_through), given.len());
    if let Some(last) = agreeing.checked_sub(1) {
        ensure!(
            agrees(last).await?,
            "nothing was recovered, because these events are from another cluster, or another history \
             of this one: the backup has a different event {} on shard {shard}",
            number(last)
        );
    }
    // Two histories that have parted never meet again.
    while agreeing < differing {
        let middle = agreeing.midpoint(differing);
        if agrees(middle).await? { agreeing = middle + 1 } else { differing = middle }
    }
    Ok(agreeing.checked_sub(1).map_or(0, number).max(restored_through))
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
