//! Delivers committed events to a URL, at least once and in each shard's order.
//!
//! It is an ordinary reader of the shards' feeds, and asks for a page only once the last one has been
//! delivered. So the archives are its queue, and a receiver that is down costs the cluster nothing.

#![warn(missing_docs)]

mod ids;
mod message;
mod progress;
mod receiver;
mod restored;
mod signature;
mod upgrade;

use std::{
    num::NonZeroU16,
    path::PathBuf,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
pub use receiver::Receiver;
pub use signature::Secrets;
use tokio::{sync::RwLock, task::JoinSet};
use tollgate_client::Client;
use tollgate_gateway::{
    api::{Code, EventType, Problem},
    events::{FeedUpdate, Feeds, Follower, START, Selection, StreamCursor, Types},
};
use tollgate_ledger::{ShardId, WalletId};

use crate::{
    ids::Naming,
    message::{Composer, Message},
    progress::Progress,
    receiver::Delivery,
    upgrade::Upgrade,
};

/// After a crash, what was delivered in about this long is delivered again.
const SAVE_INTERVAL: Duration = Duration::from_millis(250);
/// How long a stop waits for the receiver to answer the messages that are under way.
const STOP_WAIT: Duration = Duration::from_secs(3);

/// How often the replicas are asked where they are.
const MOVES_INTERVAL: Duration = Duration::from_secs(2);

/// How often the log says why the cluster cannot be reached.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

/// What to deliver.
pub struct Options {
    /// The folder that keeps the cursor.
    pub dir: PathBuf,
    /// Only what concerns this wallet.
    pub wallet: Option<WalletId>,
    /// Only this shard.
    pub shard: Option<ShardId>,
    /// Only these types, from [`parse_types`].
    pub types: Types,
    /// Whether a new folder begins with the oldest event, and not with the next.
    pub from_start: bool,
    /// Sends lists of up to this many events, in place of single ones.
    pub batch: Option<NonZeroU16>,
}

/// Reads a list of types as the event stream does, but refuses those that are never committed.
pub fn parse_types(list: &str) -> Result<Types> {
    let types = Types::parse(Some(list)).map_err(explain)?;
    let notices = [EventType::Tentative, EventType::Pending, EventType::Withdrawn];
    if let Some(notice) = types.named().find(|name| notices.contains(name)) {
        bail!("`{}` events are not committed, so only the event stream has them", notice.name());
    }
    Ok(types)
}

/// Delivers until `stop` ends, or until the cluster or the receiver refuses for good.
pub async fn run(
    client: &Client,
    receiver: Receiver,
    Options { dir, wallet, shard, types, from_start, batch }: Options,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    // The cursor may know of shards that an old cluster file lacks.
    if let Ok(cluster) = client.with_deadline(MOVES_INTERVAL).fetch_cluster().await {
        client.learn_cluster(&cluster);
    }
    let fresh = Selection::new(client, wallet, shard, from_start.then_some(START));
    let mut selection = fresh.map_err(explain)?;
    let mut progress = Progress::open(&dir, wallet, shard, &client.cluster())
        .with_context(|| format!("cannot use the folder {}", dir.display()))?;
    let select =
        |cursor: &str| Selection::new(client, wallet, shard, Some(cursor)).map_err(explain);
    if let Some(cursor) = progress.cursor() {
        selection = select(cursor)?;
    } else if !progress.lost().is_empty() {
        let cursor = restored::go_on(client, progress.lost(), wallet, shard).await?;
        selection = select(&cursor.text())?;
    }
    let (cursor, followers) = selection.open(client, &Feeds::default()).await.map_err(explain)?;
    // Otherwise a crash before the first delivery would move the beginning.
    progress.save(&cursor)?;
    tracing::info!("delivering events, and keeping the cursor in {}", dir.display());

    let naming = Naming::new(&client.cluster(), wallet);
    let is_filtered = selection.is_filtered(&types);
    let composer = Composer { naming, is_filtered, wallet, types, batch };
    let (delivered, batch_limit) = (Mutex::new(cursor), AtomicUsize::new(usize::MAX));
    let webhook = Arc::new(Webhook {
        client: client.clone(),
        receiver,
        composer,
        delivered,
        batch_limit,
        sending: RwLock::new(()),
    });
    let mut shards: JoinSet<_> =
        followers.into_iter().map(|it| webhook.clone().follow(it)).collect();
    shards.spawn(follow_moves(client.clone()));
    let mut stop = pin!(async {
        stop.await;
        tokio::time::timeout(STOP_WAIT, webhook.sending.write()).await
    });
    loop {
        let end = tokio::select! {
            () = tokio::time::sleep(SAVE_INTERVAL) => None,
            // Nothing more may be sent, since the cursor would not have it.
            _is_alone = &mut stop => {
                shards.shutdown().await;
                Some(Ok(()))
            }
            Some(ended) = shards.join_next() => match ended? {
                Ok(followers) => {
                    followers.into_iter().for_each(|it| _ = shards.spawn(webhook.clone().follow(it)));
                    None
                }
                Err(error) => Some(Err(error)),
            },
        };
        let cursor = webhook.delivered().clone();
        progress.save(&cursor)?;
        if let Some(end) = end {
            return end;
        }
    }
}

/// A client learns of moves only as it asks, and no page is asked for while the receiver is down.
async fn follow_moves(client: Client) -> Result<Vec<Follower>> {
    let mut warn_at = Instant::now();
    loop {
        tokio::time::sleep(MOVES_INTERVAL).await;
        match client.fetch_cluster().await {
            Ok(cluster) => client.learn_cluster(&cluster),
            Err(error) if Instant::now() >= warn_at => {
                warn_at = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(
                    "no replica of the cluster answers: {error}; if it was restored, start this \
                     again with the new token and certificate, and the same --dir"
                );
            }
            Err(_) => {}
        }
    }
}

struct Webhook {
    client: Client,
    receiver: Receiver,
    composer: Composer,
    delivered: Mutex<StreamCursor>,
    /// Half of the smallest batch that the receiver has found too large.
    batch_limit: AtomicUsize,
    /// Shared by the messages that are under way, until the cursor has passed them.
    sending: RwLock<()>,
}

impl Webhook {
    fn delivered(&self) -> MutexGuard<'_, StreamCursor> {
        self.delivered.lock().expect("nothing panics while it holds the cursor")
    }

    /// Delivers a message, in parts if it is a batch that is too large for the receiver.
    async fn deliver(&self, shard: ShardId, message: Message) -> Result<()> {
        let mut unsent = vec![message];
        while let Some(message) = unsent.pop() {
            let (count, limit) = (message.event_count(), self.batch_limit.load(Relaxed));
            if count > limit {
                unsent.extend(self.composer.split(message, limit).into_iter().rev());
                continue;
            }
            let _sending = self.sending.read().await;
            match self.receiver.deliver(&message).await? {
                Delivery::Taken => self.delivered().advance(shard, message.through),
                Delivery::TooLarge => {
                    let half = count / 2;
                    tracing::warn!("the receiver answered 413 to {count} events; sending {half}");
                    self.batch_limit.fetch_min(half, Relaxed);
                    unsent.push(message);
                }
            }
        }
        Ok(())
    }

    /// Delivers until the shards are doubled, and then gives the followers that go on.
    async fn follow(self: Arc<Self>, mut follower: Follower) -> Result<Vec<Follower>> {
        let mut upgrade = Upgrade::default();
        loop {
            let (page, update) = follower.next_page().await;
            let shard = follower.shard();
            let after = self.delivered().place(shard);
            let last_of_19 = upgrade.last_event_of_19(&self.client, shard, &page).await?;
            for message in self.composer.compose(after, page, &follower.legend, last_of_19) {
                self.deliver(shard, message).await?;
            }
            match update {
                FeedUpdate::Through(cursor) => self.delivered().advance(shard, cursor),
                FeedUpdate::Halved(halves) => {
                    return Ok(halves.into_iter().chain([follower]).collect());
                }
                FeedUpdate::Stalled => tracing::warn!("waiting for shard {shard}"),
                FeedUpdate::Refused(problem) => {
                    return Err(explain(problem).context(format!("cannot read shard {shard}")));
                }
                FeedUpdate::Item(..) => unreachable!("items come in the page"),
            }
        }
    }
}

fn explain(Problem { code, detail, .. }: Problem) -> anyhow::Error {
    match code {
        Code::InvalidCursor => anyhow!("the cursor in --dir is damaged, or from another cluster"),
        Code::CursorExpired => anyhow!(
            "events that were not delivered have been forgotten, or a delivered one has been lost; \
             read the wallets afresh, and begin again with a new --dir"
        ),
        Code::Unauthenticated => anyhow!("no valid token; set TOLLGATE_TOKEN to one that may read"),
        _ => anyhow!(detail),
    }
}
