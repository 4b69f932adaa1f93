//! `tollgate watch`: events as they happen, through failovers.

use anyhow::{Result, anyhow};
use futures::{StreamExt, stream};
use tollgate_gateway::{
    api::{self, Code, Committed, Positive},
    events::{FeedUpdate, Feeds, Follower, Legend, START, Selection, Types},
};
use tollgate_ledger::{ShardId, WalletId};
use tollgate_local::Remote;
use tollgate_wire::FeedItem;

use crate::{
    exit::Exit,
    output::{Format, print_lines, time, warn},
};

const LINES_AT_ONCE: usize = 2_048;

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
    let explain = |api::Problem { code, detail, .. }| match code {
        Code::Unauthenticated => anyhow!("{detail}; set TOLLGATE_TOKEN"),
        _ => anyhow!(detail),
    };
    let types = Types::parse(args.types.as_deref()).map_err(explain)?;
    let client = args.remote.connect_to_all_shards().await?;
    let selection =
        Selection::new(&client, args.wallet, args.shard, args.from_start.then_some(START))
            .map_err(explain)?;
    let is_marked = args.format.json && selection.is_filtered(&types);
    let tells_kept = args.format.json && !is_marked;
    let (cursor, followers) = match selection.open(&client, &Feeds::default()).await {
        Err(problem) if problem.is_transient() => {
            warn(format_args!("the watch has not begun: {}", problem.detail));
            return Ok(Exit::NotNow);
        }
        opened => opened.map_err(explain)?,
    };
    for shard in followers.iter().map(Follower::shard).filter(|_| args.from_start) {
        if let through @ 1.. = cursor.place(shard).event {
            warn(format_args!("shard {shard} has forgotten its events through number {through}"));
        }
    }
    let updates = |follower: Follower| follower.into_stream().boxed();
    let mut feeds = stream::select_all(followers.into_iter().map(updates));
    // Whatever is ready is printed in one write.
    while let Some(ready) = feeds.by_ref().ready_chunks(LINES_AT_ONCE).next().await {
        let (mut lines, mut refusal) = (Vec::new(), None);
        for (shard, update) in ready {
            match update {
                FeedUpdate::Item(item, legend) => {
                    lines.extend(line(shard, item, &legend, &types, tells_kept, &args))
                }
                FeedUpdate::Halved(halves) => feeds.extend(halves.into_iter().map(updates)),
                FeedUpdate::Through(_) => {}
                FeedUpdate::Stalled => warn(format_args!("waiting for shard {shard}")),
                FeedUpdate::Refused(problem) => refusal = Some(problem),
            }
        }
        print_lines(lines.into_iter().map(|it| if is_marked { marked(it) } else { it }))?;
        refusal.map_or(Ok(()), |problem| Err(explain(problem)))?;
    }
    Ok(Exit::Done)
}

/// Adds to a JSON object that its stream is filtered, for `recover`. A line of its own would upset other readers.
fn marked(mut object: String) -> String {
    object.insert_str(object.len() - 1, r#","filtered":true"#);
    object
}

fn line(
    shard: ShardId,
    item: FeedItem,
    legend: &Legend,
    types: &Types,
    tells_kept: bool,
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
    let place = legend.place(number, &event);
    if let Some(kept) = api::Kept::of(&place, &event.fact) {
        return tells_kept.then(|| format.line(&kept, String::new()));
    }
    let (shard, told) = (place.shard, Committed::of(place, event.fact, wallet)?);
    let about = |wallets: &[Positive]| {
        let wallets = Vec::from_iter(wallets.iter().map(|it| it.0.to_string()));
        format!("{time}  {:9}  wallet {}", told.name(), wallets.join(", "))
    };
    let text = match &told {
        _ if !types.admits(&told) => return None,
        Committed::Event(event) => return Some(format.event(event)),
        Committed::Freeze(freeze) => about(&[freeze.wallet]),
        Committed::Bounded(api::Bounded { wallet, min, max, .. }) => {
            let max = max.map_or("none".into(), |it| it.0.to_string());
            format!("{}  min {}  max {max}", about(&[*wallet]), min.0)
        }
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
