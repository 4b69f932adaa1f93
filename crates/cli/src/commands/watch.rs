//! `tollgate watch`: events as they happen, through failovers.

use anyhow::{Result, anyhow};
use futures::future::try_join_all;
use tokio::time::sleep;
use tollgate_client::{Client, PendingTracker};
use tollgate_gateway::{
    api::{self, Committed, Place, Positive},
    events::{Selection, Types, present},
};
use tollgate_ledger::{ShardId, TokenNames, WalletId};
use tollgate_local::Remote;
use tollgate_wire::{Cursor, FeedItem, Refusal};

use crate::{
    exit::Exit,
    output::{Format, print_lines, time, warn},
};

#[derive(clap::Args)]
pub struct Args {
    /// Only what concerns this wallet
    wallet: Option<WalletId>,
    /// Only this shard's events
    #[arg(long, conflicts_with = "wallet")]
    shard: Option<ShardId>,
    /// Only these types of event, separated by commas. `any_credit` stands for every event that raises
    /// a final balance, and `any_debit` for every one that lowers one
    #[arg(long, value_name = "LIST")]
    types: Option<String>,
    /// Begin with the oldest event that is kept, not with the next
    #[arg(long)]
    from_start: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

pub async fn run(args: Args) -> Result<Exit> {
    let explain = |problem: api::Problem| anyhow!(problem.detail);
    let types = Types::parse(args.types.as_deref()).map_err(explain)?;
    let client = args.remote.connect().await?;
    let selection = Selection::new(&client, args.wallet, args.shard, None).map_err(explain)?;
    let is_marked = args.format.json && selection.is_filtered(&client, &types);
    let shards = selection.shards;
    let starts = if args.from_start {
        vec![Cursor::default(); shards.len()]
    } else {
        match present(&client, shards.clone(), args.wallet).await {
            Err(error) if error.retry_after().is_some() => {
                warn(format_args!("the watch has not begun: {error}"));
                return Ok(Exit::NotNow);
            }
            starts => starts?,
        }
    };
    let feeds = shards
        .zip(starts)
        .map(|(shard, start)| follow(&client, shard, start, (&types, is_marked), &args));
    try_join_all(feeds).await?;
    Ok(Exit::Done)
}

async fn follow(
    client: &Client,
    shard: ShardId,
    mut cursor: Cursor,
    (types, is_marked): (&Types, bool),
    args: &Args,
) -> Result<()> {
    let mut pending = PendingTracker::default();
    loop {
        match client.feed(shard, Some(cursor), args.wallet).await {
            Ok(feed) => {
                let items = pending.complete(feed.items, usize::MAX);
                let to_line = |item| line(shard, item, &feed.names, types, args);
                let lines = items.into_iter().filter_map(to_line);
                print_lines(lines.map(|it| if is_marked { marked(it) } else { it }))?;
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

/// Adds to a JSON object that its stream is filtered, for `recover`. A line of its own would upset other readers.
fn marked(mut object: String) -> String {
    object.insert_str(object.len() - 1, r#","filtered":true"#);
    object
}

fn line(
    shard: ShardId,
    item: FeedItem,
    names: &TokenNames,
    types: &Types,
    &Args { wallet, format, .. }: &Args,
) -> Option<String> {
    let if_wanted = |event| types.matches(&event).then(|| format.event(&event));
    let (number, event) = match item {
        FeedItem::Event(number, event) => (number, event),
        FeedItem::Notice(notice, transfer) => {
            return if_wanted(api::Event::notice(shard, notice, transfer));
        }
        FeedItem::NoticesLost => return None,
    };
    let time = time(Some(event.at_ms));
    let told = Committed::of(Place::new(shard, number, &event, names), event.fact, wallet)?;
    let about = |wallets: &[Positive]| {
        let wallets = Vec::from_iter(wallets.iter().map(|it| it.0.to_string()));
        format!("{time}  {:9}  wallet {}", told.name(), wallets.join(", "))
    };
    let text = match &told {
        _ if !types.admits(&told) => return None,
        Committed::Event(event) => return Some(format.event(event)),
        Committed::Freeze(freeze) => about(&[freeze.wallet]),
        Committed::Lifecycle(change) => about(&change.wallets),
        Committed::Run(api::RunEvent { name, revision, .. }) => match revision {
            Some(it) => format!("{time}  {:9}  {} has revision {}", told.name(), name.0, it.number),
            // Its rows are many, and only a recovery needs them.
            None if !format.json => return None,
            None => String::new(),
        },
        Committed::Term(api::NewTerm { term, .. }) => {
            let text = "what it had not committed by now is reverted";
            format!("{time}  term {term:<4}  shard {shard} has a new leader; {text}")
        }
    };
    Some(format.line(&told, text))
}
