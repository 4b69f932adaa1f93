//! Where a webhook goes on once its cluster has been lost and restored.
//!
//! The backup's events keep their numbers, so those that were delivered are skipped. All later ones are
//! delivered, and the receiver knows the repeats among them by their [IDs](crate::ids).

use anyhow::{Context, Result, ensure};
use tollgate_client::Client;
use tollgate_gateway::events::{StreamCursor, beginning};
use tollgate_ledger::{EPOCH_SHIFT, ShardId, ShardMap, Term, WalletId};
use tollgate_wire::{Cursor, Refusal};

use crate::{explain, progress::Place, upgrade::ask_status};

/// The cursor that skips what was delivered from `lost` clusters, as far as this one's backup has it.
pub async fn go_on(
    client: &Client,
    lost: &[Place],
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
) -> Result<StreamCursor> {
    let (cluster, latest) = (client.cluster(), &lost[0]);
    let all = cluster.shard_count();
    if latest.shards.is_none() && shard.is_some() {
        ensure!(
            client.forks(0).await?.lineage().next().is_none(),
            "an earlier release wrote --dir, and did not say whether its --shard is from before the \
             doubling; start a webhook for each of today's shards, with a new --dir and --from-start"
        );
    }
    // `--shard` goes on to mean what it did, and so covers the halves that it has had since.
    let shards = latest.shards.unwrap_or(all).min(all);
    let own = wallet.map(|it| ShardMap::first(shards).shard_of(it)).or(shard);
    let places = vec![Cursor::default(); if own.is_some() { 1 } else { shards.into() }];
    let mut cursor = StreamCursor::new(&cluster, shards, own.unwrap_or(0), places);

    let read = lost.iter().map(|it| Some((it, StreamCursor::foreign_places(&it.cursor)?)));
    let lost = read.collect::<Option<Vec<_>>>().context("the cursor in --dir is damaged")?;
    // A token may be tied to the wallet, and so read only its shard. That has all that it inherited from the others.
    let home = wallet.map(|it| client.shard_of(it));
    let mut has_delivered = false;
    for shard in cursor.covered(all) {
        let places =
            lost.iter().filter_map(|(it, all)| Some((it.cluster.as_deref(), *all.get(&shard)?)));
        let feed = Feed { client, shard: home.unwrap_or(shard), wallet };
        if let Some(event) = feed.last_delivered(places.collect()).await? {
            cursor.advance(shard, Cursor { event, ..Cursor::default() });
            has_delivered = true;
        } else if shard < shards && home.is_none() {
            cursor.advance(shard, beginning(client, shard, None).await.map_err(explain)?);
        }
    }
    if let Some(home) = home.filter(|_| !has_delivered) {
        cursor.advance(home, beginning(client, home, wallet).await.map_err(explain)?);
    }
    Ok(cursor)
}

/// One shard's feed, as the webhook's token may read it.
struct Feed<'a> {
    client: &'a Client,
    shard: ShardId,
    wallet: Option<WalletId>,
}

impl Feed<'_> {
    /// The last of its shard's events that was delivered from an ancestor. Each of the `places` comes with its cluster's ID.
    ///
    /// Only an ancestor has given the backup's events these numbers. Another cluster that was restored from it has not.
    async fn last_delivered(&self, places: Vec<(Option<&str>, Cursor)>) -> Result<Option<u64>> {
        let end = self.client.feed(self.shard, None, self.wallet).await?.cursor;
        let ancestors = ask_status(self.client, self.shard).await?.versions.ancestors;
        for (id, Cursor { event, term, .. }) in places.into_iter().filter(|(_, it)| it.term != 0) {
            match ancestors.iter().find(|it| it.epoch == term >> EPOCH_SHIFT) {
                Some(ancestor) if id.is_none_or(|id| ancestor.may_have_id(id)) => {
                    return Ok(Some(event.min(ancestor.last_event)));
                }
                // The backup was from before version 20.
                None if (term >> EPOCH_SHIFT) + 1 == end.term >> EPOCH_SHIFT => {
                    return self.last_from_backup(event.min(end.event - 1)).await.map(Some);
                }
                Some(_) | None => {}
            }
        }
        Ok(None)
    }

    /// The last event up to `most` that the backup had. It searches from the top, since old history may be in a store.
    async fn last_from_backup(&self, most: u64) -> Result<u64> {
        let (mut inside, mut outside, mut stride) = (0, most + 1, 1_u64);
        while inside + 1 < outside {
            let event = outside.saturating_sub(stride).max(inside.midpoint(outside));
            if self.is_from_backup(event).await? {
                inside = event;
            } else {
                outside = event;
            }
            stride = stride.saturating_mul(2);
        }
        Ok(inside)
    }

    /// A leader knows the term of every event but a backup's, and refuses a cursor that names another.
    async fn is_from_backup(&self, event: u64) -> Result<bool> {
        let misnamed = Cursor { event, term: Term::MAX, ..Cursor::default() };
        let Err(error) = self.client.feed_up_to(self.shard, Some(misnamed), self.wallet, 1).await
        else {
            return Ok(true);
        };
        match error.refusal() {
            Some(Refusal::LostHistory) => Ok(false),
            // Whoever goes on from here is told that undelivered events have been forgotten.
            Some(Refusal::Forgotten(..)) => Ok(true),
            _ => Err(error.into()),
        }
    }
}
