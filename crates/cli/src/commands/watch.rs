//! `tollgate watch`: events as they happen, through failovers.

use std::{io, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::sleep;
use tollgate_client::{Client, PendingTracker};
use tollgate_gateway::api::{self, Place};
use tollgate_ledger::{Fact, ShardId, TokenNames, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Cursor, FeedItem, Refusal};

use crate::{
    exit::Exit,
    output::{Format, time, warn},
};

/// How long it waits for a shard's leader before it begins without.
const LEADER_WAIT: Duration = Duration::from_millis(1_500);

#[derive(clap::Args)]
pub struct Args {
    /// Only what concerns this wallet
    wallet: Option<WalletId>,
    /// Begin with the oldest event that is kept, not with the next
    #[arg(long)]
    from_start: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: Args) -> Result<Exit> {
    let client = args.remote.connect().await?;
    let is_wanted = |shard: &ShardId| args.wallet.is_none_or(|w| client.shard_of(w) == *shard);
    let shards = (0..client.shard_count()).filter(is_wanted);
    let starts = try_join_all(shards.clone().map(|shard| start(&client, shard, &args))).await?;
    let feeds = shards.zip(starts).map(|(shard, start)| follow(&client, shard, start, &args));
    try_join_all(feeds).await?;
    Ok(Exit::Done)
}

/// Where to begin on a shard. One that is away commits much in the moment when it returns, so to
/// ask for its end only then would skip the very events that its watcher is waiting for.
async fn start(client: &Client, shard: ShardId, args: &Args) -> Result<Cursor> {
    if args.from_start {
        return Ok(Cursor::default());
    }
    match client.with_deadline(LEADER_WAIT).feed(shard, None, args.wallet).await {
        Ok(feed) => Ok(feed.cursor),
        Err(error) if error.retry_after().is_none() => Err(error.into()),
        Err(_) => Ok(client.furthest_event(shard).await),
    }
}

async fn follow(client: &Client, shard: ShardId, mut cursor: Cursor, args: &Args) -> Result<()> {
    let mut pending = PendingTracker::default();
    loop {
        match client.feed(shard, Some(cursor), args.wallet).await {
            Ok(feed) => {
                let items = pending.complete(feed.items, usize::MAX);
                items.into_iter().try_for_each(|item| print(shard, item, &feed.names, args))?;
                cursor = feed.cursor;
            }
            Err(error) => {
                // No leader has given this cursor, so the watch has not begun on this shard.
                if let (Some(&Refusal::Forgotten(through, term, nonce)), (0, _)) =
                    (error.refusal(), cursor.notice)
                {
                    warn(format_args!(
                        "shard {shard} has forgotten its events through number {through}"
                    ));
                    cursor = Cursor { event: through, term, nonce, ..cursor };
                    continue;
                }
                let Some(wait) = error.retry_after() else { return Err(error.into()) };
                warn(format_args!("waiting for shard {shard}: {error}"));
                sleep(wait).await;
            }
        }
    }
}

fn print(
    shard: ShardId,
    item: FeedItem,
    names: &TokenNames,
    &Args { wallet, format, .. }: &Args,
) -> io::Result<()> {
    let (number, event) = match item {
        FeedItem::Event(number, event) => (number, event),
        FeedItem::Notice(notice, transfer) => {
            return format.event(&api::Event::notice(shard, notice, transfer));
        }
        FeedItem::NoticesLost => return Ok(()),
    };
    let place = Place::new(shard, number, &event, names);
    match event.fact {
        Fact::Transfer { transfer, step, .. } => {
            format.event(&api::Event::committed(place, transfer, step, wallet))
        }
        Fact::Freeze(wallet, frozen, _) => {
            let (time, freeze) = (time(Some(event.at_ms)), api::Freeze::new(place, wallet, frozen));
            format
                .print(&freeze, format_args!("{time}  {:9}  wallet {wallet}", freeze.r#type.name()))
        }
        Fact::Term(term, ..) => {
            let time = time(Some(event.at_ms));
            let text = "what it had not committed by now is reverted";
            let text = format!("{time}  term {term:<4}  shard {shard} has a new leader; {text}");
            format.print(&api::NewTerm { term, place }, text)
        }
    }
}
