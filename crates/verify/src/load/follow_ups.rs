//! Learns the ends of transfers from their leaders, so that the gateways see one request a transfer.
//!
//! Nobody times these lookups, but they must not delay what is timed. Sent one by one, they would cost
//! the leaders more packets than the transfers do. Sent by the thousand, they would stall a leader.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{sync::mpsc, time::sleep};
use tollgate_client::{self as client, Client, Effect};
use tollgate_ledger::{ShardId, Tier, TransferId};
use tollgate_wire::Ticket;

use super::{
    Clock, LoadContext,
    via::{LoadEvent, heard},
};

/// So many lookups for one shard leave together.
const BATCH: usize = 32;
/// After this long a transfer has usually ended, and so its leader can answer at once.
const RIPE_US: u64 = 25_000;
/// The longest that one waits for a batch to fill.
const WAIT_MAX_US: u64 = 100_000;
/// How often the queues are looked at.
const LOOK_GAP_US: u64 = 500;

struct Lookup {
    since_us: u64,
    slot: usize,
    id: TransferId,
    ticket: Option<Ticket>,
}

/// One lane's transfers that have been acknowledged, and not asked about.
pub struct FollowUps {
    client: Client,
    clock: Clock,
    news: mpsc::UnboundedSender<LoadEvent>,
    queues: Mutex<Queues>,
}

struct Queues {
    by_shard: Vec<VecDeque<Lookup>>,
    next_look_us: u64,
}

impl FollowUps {
    pub fn new(context: &LoadContext, news: mpsc::UnboundedSender<LoadEvent>) -> Self {
        let by_shard = (0..context.shards()).map(|_| VecDeque::new()).collect();
        let queues = Queues { by_shard, next_look_us: 0 }.into();
        Self { client: context.client.clone(), clock: context.clock, news, queues }
    }

    pub fn add(&self, shard: ShardId, slot: usize, id: TransferId, ticket: Option<Ticket>) {
        let lookup = Lookup { since_us: self.clock.now_us(), slot, id, ticket };
        self.queues().by_shard[usize::from(shard)].push_back(lookup);
    }

    /// Call it in every turn of the lane.
    pub fn send_due(&self) {
        let (now_us, mut queues) = (self.clock.now_us(), self.queues());
        if now_us < queues.next_look_us {
            return;
        }
        queues.next_look_us = now_us + LOOK_GAP_US;
        for queue in &mut queues.by_shard {
            let has_waited = |queue: &VecDeque<Lookup>, place: usize, wait_us| {
                queue.get(place).is_some_and(|it| it.since_us + wait_us <= now_us)
            };
            while has_waited(queue, BATCH - 1, RIPE_US) || has_waited(queue, 0, WAIT_MAX_US) {
                self.send(queue.drain(..BATCH.min(queue.len())).collect());
            }
        }
    }

    fn send(&self, batch: Vec<Lookup>) {
        let (client, clock, news) = (self.client.clone(), self.clock, self.news.clone());
        tokio::spawn(async move {
            let mut ends = FuturesUnordered::from_iter(batch.iter().map(|it| ask(&client, it)));
            while let Some((slot, end)) = ends.next().await {
                _ = news.send(LoadEvent::Transfer(slot, heard(end, clock.now_us())));
            }
        });
    }

    fn queues(&self) -> MutexGuard<'_, Queues> {
        self.queues.lock().expect("nothing panics with it")
    }
}

async fn ask(client: &Client, lookup: &Lookup) -> (usize, Result<client::Outcome, client::Error>) {
    let Lookup { slot, id, ticket, .. } = lookup;
    loop {
        let wait = match client.lookup(id.clone(), ticket.clone(), Tier::Safe).await {
            Ok(outcome) => return (*slot, Ok(outcome)),
            Err(error) => match error.retry_after() {
                Some(wait) => wait,
                None => return (*slot, Err(client::Error { effect: Effect::Unknown, ..error })),
            },
        };
        sleep(wait).await;
    }
}
