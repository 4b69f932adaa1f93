//! `tollgate watch`: events as they happen, through failovers.

use std::io;

use anyhow::Result;
use futures::future::try_join_all;
use tokio::time::sleep;
use tollgate_client::{Client, PendingTracker};
use tollgate_gateway::api::{self, Place};
use tollgate_ledger::{Fact, ShardId, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Cursor, FeedItem};

use crate::{
    exit::Exit,
    output::{Format, time, warn},
};

#[derive(clap::Args)]
pub struct Args {
    /// Only what concerns this wallet
    wallet: Option<WalletId>,
    /// Begin with the first event ever, not with the next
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
    try_join_all(shards.map(|shard| follow(&client, shard, &args))).await?;
    Ok(Exit::Done)
}

async fn follow(client: &Client, shard: ShardId, args: &Args) -> Result<()> {
    let mut cursor = args.from_start.then(Cursor::default);
    let mut pending = PendingTracker::default();
    loop {
        match client.feed(shard, cursor, args.wallet).await {
            Ok(feed) => {
                let items = pending.complete(feed.items, usize::MAX);
                items.into_iter().try_for_each(|item| print(shard, item, args))?;
                cursor = Some(feed.cursor);
            }
            Err(error) => {
                let Some(wait) = error.retry_after() else { return Err(error.into()) };
                warn(format_args!("waiting for shard {shard}: {error}"));
                sleep(wait).await;
            }
        }
    }
}

fn print(shard: ShardId, item: FeedItem, &Args { wallet, format, .. }: &Args) -> io::Result<()> {
    let (number, event) = match item {
        FeedItem::Event(number, event) => (number, event),
        FeedItem::Notice(notice, transfer) => {
            return format.event(&api::Event::notice(shard, notice, transfer));
        }
        FeedItem::NoticesLost => return Ok(()),
    };
    let place = Place { shard, number, at_ms: event.at_ms };
    match event.fact {
        Fact::Transfer { transfer, step, .. } => {
            format.event(&api::Event::committed(place, transfer, step, wallet))
        }
        Fact::Term(term) => {
            let time = time(Some(event.at_ms));
            let text = "what it had not committed by now is reverted";
            let text = format!("{time}  term {term:<4}  shard {shard} has a new leader; {text}");
            format.print(&api::NewTerm { term, place }, text)
        }
    }
}
