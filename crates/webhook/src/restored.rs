//! Where a webhook goes on once its cluster has been lost and restored.
//!
//! The backup's events keep their numbers, so those that were delivered are skipped. All later ones are
//! delivered, and the receiver knows the repeats among them by their [IDs](crate::ids).

use anyhow::{Context, Result, ensure};
use tollgate_client::Client;
use tollgate_gateway::events::StreamCursor;
use tollgate_ledger::{EPOCH_SHIFT, ShardId, Term};
use tollgate_wire::{Cursor, Refusal};

/// Takes `cursor`, which is at the start of each feed, as far as the `lost` cluster's cursor still holds.
pub async fn go_on(
    client: &Client,
    cursor: &mut StreamCursor,
    lost: &str,
    is_one_shard: bool,
) -> Result<()> {
    let lost = StreamCursor::foreign_places(lost).context("the cursor in --dir is damaged")?;
    ensure!(
        !is_one_shard || lost.range(..cursor.shard_count()).count() <= 1,
        "this --shard has been doubled; start a webhook for each half, with a new --dir and --from-start"
    );
    for shard in cursor.covered(cursor.shard_count()) {
        let Some(place) = lost.get(&shard) else { continue };
        let end = client.feed(shard, None, None).await?.cursor;
        // A cluster that was itself restored from this one's ancestor has given the numbers to other events.
        if place.term != 0 && (place.term >> EPOCH_SHIFT) + 1 == end.term >> EPOCH_SHIFT {
            let event = last_from_backup(client, shard, place.event.min(end.event - 1)).await?;
            cursor.rewind(shard, Cursor { event, ..Cursor::default() });
        }
    }
    Ok(())
}

/// The last event up to `most` that the backup had. It searches from the top, since old history may be in a store.
async fn last_from_backup(client: &Client, shard: ShardId, most: u64) -> Result<u64> {
    let (mut inside, mut outside, mut stride) = (0, most + 1, 1_u64);
    while inside + 1 < outside {
        let event = outside.saturating_sub(stride).max(inside.midpoint(outside));
        if is_from_backup(client, shard, event).await? {
            inside = event;
        } else {
            outside = event;
        }
        stride = stride.saturating_mul(2);
    }
    Ok(inside)
}

/// A leader knows the term of every event but a backup's, and refuses a cursor that names another.
async fn is_from_backup(client: &Client, shard: ShardId, event: u64) -> Result<bool> {
    let misnamed = Cursor { event, term: Term::MAX, ..Cursor::default() };
    let Err(error) = client.feed_up_to(shard, Some(misnamed), None, 1).await else {
        return Ok(true);
    };
    match error.refusal() {
        Some(Refusal::LostHistory) => Ok(false),
        // Whoever goes on from here is told that undelivered events have been forgotten.
        Some(Refusal::Forgotten(..)) => Ok(true),
        _ => Err(error.into()),
    }
}
