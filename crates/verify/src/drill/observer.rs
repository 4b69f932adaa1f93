//! The clients that only look: they follow every feed, read balances, look transfers up and audit.
//!
//! They ask about what a feed has only just named, because that is where an answer can be stale
//! or ahead of itself. A request that fails says nothing, and is not recorded.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tokio::{sync::oneshot, time::sleep};
use tollgate_ledger::{Fact, ShardId, Tier, Transfer, WalletId};
use tollgate_wire::{Cursor, Feed, FeedItem, Refusal};

use crate::{
    history::{Event, Found, Lookup, Read, Record},
    load::{LoadContext, Task},
};

/// The rest between two pages of a feed: this much for each shard, within limits.
const PAGE_GAP_PER_SHARD: Duration = Duration::from_millis(3);
const PAGE_GAP_MAX: Duration = Duration::from_millis(100);

const AUDIT_GAP: Duration = Duration::from_millis(700);

/// A shard that is away holds an observer up for this long at a time.
const ASK_MAX: Duration = Duration::from_secs(2);

/// How long a feed may fail once all is healed.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Observer {
    stop: oneshot::Sender<()>,
    task: Task<()>,
}

impl Observer {
    pub async fn start(context: &LoadContext, audits: bool) -> Result<Self> {
        let cursors = try_join_all((0..context.shards()).map(async |shard| {
            let cursor = context.client.feed(shard, None, None).await?.cursor;
            let (at_us, after) = (context.clock.now_us(), cursor.event);
            context.recorder.record(|| Record::Following { at_us, reader: 0, shard, after });
            anyhow::Ok(cursor)
        }));
        let (cursors, (stop, stopped)) = (cursors.await?, oneshot::channel());
        let task = context.spawn("observer", async move |context: LoadContext| {
            let context = &LoadContext { client: context.client.with_deadline(ASK_MAX), ..context };
            let ended = &Cell::new(None);
            let feeds =
                (0..).zip(cursors).map(|(shard, cursor)| follow(context, shard, cursor, ended));
            let auditor = async {
                while audits && ended.get().is_none() {
                    context.audit().await;
                    sleep(AUDIT_GAP).await;
                }
            };
            let end = async { ended.set(Some((stopped.await, Instant::now()).1)) };
            tokio::join!(try_join_all(feeds), auditor, end).0.map(drop)
        })?;
        Ok(Self { stop, task })
    }

    /// Reads every feed to its end, which must be quiet by now.
    pub async fn finish(self) -> Result<()> {
        drop(self.stop);
        self.task.await
    }
}

async fn follow(
    context: &LoadContext,
    shard: ShardId,
    mut cursor: Cursor,
    ended: &Cell<Option<Instant>>,
) -> Result<()> {
    let gap = (PAGE_GAP_PER_SHARD * context.shards().into()).min(PAGE_GAP_MAX);
    loop {
        let (asked_us, quiet_since) = (context.clock.now_us(), ended.get());
        match (context.client.feed(shard, Some(cursor), None).await, quiet_since) {
            (Ok(feed), Some(_)) if feed.items.is_empty() => {
                context.recorder.record(|| Record::CaughtUp { asked_us, reader: 0, shard });
                return Ok(());
            }
            (Ok(feed), _) => {
                cursor = feed.cursor;
                if let Some(transfer) = record(context, shard, &feed) {
                    look_into(context, transfer).await;
                }
            }
            (Err(error), Some(since)) if since.elapsed() > PATIENCE => {
                return Err(error).context(format!("cannot read the feed of shard {shard}"));
            }
            (Err(_), _) => {}
        }
        sleep(gap).await;
    }
}

/// Records a page's events, and gives the last transfer that it names.
fn record<'a>(context: &LoadContext, shard: ShardId, feed: &'a Feed) -> Option<&'a Transfer> {
    let (at_us, mut latest) = (context.clock.now_us(), None);
    for item in &feed.items {
        match *item {
            FeedItem::Notice(_, ref transfer) => latest = Some(transfer),
            FeedItem::NoticesLost => {}
            FeedItem::Event(number, ref event) => {
                let news = event.into();
                context
                    .recorder
                    .record(|| Record::Event(Event { at_us, reader: 0, shard, number, news }));
                if let Fact::Transfer { transfer, .. } = &event.fact {
                    latest = Some(transfer);
                }
            }
        }
    }
    latest
}

async fn look_into(context: &LoadContext, transfer: &Transfer) {
    let lookup = async {
        let (asked_us, id) = (context.clock.now_us(), transfer.id.clone());
        let found = match context.client.lookup(id.clone(), None, Tier::Instant).await {
            Ok(found) => Some(Found {
                outcome: crate::history::Outcome::new(&found.status, &found.leg_statuses),
                transfer: found.transfer,
            }),
            Err(error) if error.refusal() == Some(&Refusal::NotFound) => None,
            Err(_) => return,
        };
        context.recorder.record(|| {
            Record::Lookup(Lookup { asked_us, at_us: context.clock.now_us(), id, found })
        });
    };
    let wallets = transfer.payer().into_iter().chain(transfer.payee());
    tokio::join!(lookup, join_all(wallets.map(|wallet| read(context, wallet))));
}

async fn read(context: &LoadContext, wallet: WalletId) {
    let asked_us = context.clock.now_us();
    if let Ok(Some(balance)) = context.client.balance(wallet).await {
        let read = Read::new(asked_us, context.clock.now_us(), wallet, &balance);
        context.recorder.record(|| Record::Read(read));
    }
}
