//! Following one shard's feed, for one reader.
//!
//! The next page is asked for only once the reader has taken the last, so a slow reader costs one
//! page a shard and falls behind in the shard's archive instead of in the gateway's memory. Every
//! page is asked for by event number, which is the same under any leader, so none is skipped.
//!
//! After a doubling both halves have a shard's old events. A reader gets them from the lower half, and its
//! follower of the upper half waits until they have all been taken, so each wallet's events stay in order.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{
    Stream, StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use tokio::sync::watch;
use tollgate_client::{Client, Error, ErrorKind, Forks, PendingTracker};
use tollgate_ledger::{Event, Fact, ShardId, Term, Tier, TokenId, TokenNames, WalletId};
use tollgate_wire::{Cursor, FeedItem, Refusal, Reply, Request};

use crate::{
    api::{Code, Place, Problem},
    budget::{Budget, Charge},
    time::unix_ms,
};

/// The most feeds followed for one token. A stream follows one for each shard that it covers.
const FEEDS_MAX: usize = 2_048;
/// A page is this, divided among the feeds open when it is asked for. So even if each reader stalls
/// as it comes, all of them hold under five times as many items.
const SHARED_ITEMS: usize = 64 * PAGE_ITEMS_MAX;
const PAGE_ITEMS_MAX: usize = 2_048;

/// How long a stream that has a cursor waits for a shard's leader before it starts without.
const LEADER_WAIT: Duration = Duration::from_millis(1_500);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What following a shard yields.
pub enum FeedUpdate {
    /// An event or a notice, and what its page says of it.
    Item(FeedItem, Arc<Legend>),
    /// The shards have been doubled, and the reader must take these followers too.
    Halved(Vec<Follower>),
    /// Everything through this event has been yielded, or does not concern the reader.
    Through(Cursor),
    /// The shard cannot be reached. Its events follow once it can.
    Stalled,
    /// The reader may not go on.
    Refused(Problem),
}

/// What it takes to say where the events of a page happened, and for whom.
#[derive(Default)]
pub struct Legend {
    /// Of their tokens.
    pub names: TokenNames,
    /// Of their shard.
    pub forks: Forks,
}

impl Legend {
    /// That of the event with this number.
    pub fn place(&self, number: u64, event: &Event) -> Place {
        Place::new(self.forks.origin(number), number, event, &self.names)
    }
}

/// For each shard that a reader follows, the last event that it has taken.
pub(crate) type Taken = watch::Sender<BTreeMap<ShardId, u64>>;

/// Where a reader begins on one shard.
pub struct Start {
    pub cursor: Cursor,
    /// When a gateway chose it, in Unix time, if no leader could say which event is its oldest.
    pub guessed_at_ms: Option<u64>,
}

/// Where the shards' feeds end now. Asking also checks the reader's token. A stream with a cursor can
/// start without a slow shard but not without all, and then they get as long as for any request.
pub async fn ends(
    client: &Client,
    shards: &[ShardId],
    wallet: Option<WalletId>,
) -> Vec<Result<Cursor, Problem>> {
    let ask_all = async |client: &Client| {
        let ask = async |shard| Ok(client.feed(shard, None, wallet).await?.cursor);
        join_all(shards.iter().copied().map(ask)).await
    };
    let ends: Vec<Result<_, Problem>> = ask_all(&client.with_deadline(LEADER_WAIT)).await;
    if ends.iter().all(|end| end.as_ref().is_err_and(|problem| problem.code == Code::Unavailable)) {
        return ask_all(client).await;
    }
    ends
}

/// Where a reader without a cursor begins. Every shard must answer: any earlier place would repeat
/// old events, and to ask a shard once it is back would skip what it commits as it returns.
pub async fn present(
    client: &Client,
    shards: &[ShardId],
    wallet: Option<WalletId>,
) -> Result<Vec<Cursor>, Error> {
    let ask = async |shard| Ok(client.feed(shard, None, wallet).await?.cursor);
    try_join_all(shards.iter().copied().map(ask)).await
}

/// The date for a guess, given the shards that have answered. One that is too late would let the
/// reader skip events in silence, so it takes the earliest of their times and this machine's.
/// Without a date the stream might expire although it has missed nothing, so it must not open.
pub async fn date_of_guess(client: &Client, shards: &[ShardId]) -> Result<u64, Problem> {
    let ask = async |shard| match client.ask(shard, Request::Status).await {
        Ok(Reply::Status(status)) => status.leader.map(|leader| leader.wall_ms),
        _ => None,
    };
    let times_ms = join_all(shards.iter().copied().map(ask)).await.into_iter().flatten();
    let date_ms = times_ms.min().map(|earliest_ms| earliest_ms.min(unix_ms()));
    date_ms.ok_or_else(|| Problem::new(Code::Unavailable, "no shard's leader answers"))
}

/// The place before the oldest event that a shard keeps. Its leader may have to read its disk.
pub async fn beginning(
    client: &Client,
    shard: ShardId,
    wallet: Option<WalletId>,
) -> Result<Cursor, Problem> {
    let Err(error) = client.feed_up_to(shard, Some(Cursor::default()), wallet, 1).await else {
        return Ok(Cursor::default());
    };
    match error.refusal() {
        Some(&Refusal::Forgotten(event, term, nonce)) => {
            Ok(Cursor { event, term, nonce, ..Cursor::default() })
        }
        _ => Err(error.into()),
    }
}

/// The same for a shard without a leader. It is a guess, which following will correct.
pub async fn before_beginning(client: &Client, shard: ShardId, wallet: Option<WalletId>) -> Cursor {
    beginning(&client.with_deadline(LEADER_WAIT), shard, wallet).await.unwrap_or_default()
}

/// The feeds that one process follows.
#[derive(Clone)]
pub struct Feeds(Budget);

impl Default for Feeds {
    fn default() -> Self {
        Self(Budget::new(FEEDS_MAX))
    }
}

impl Feeds {
    pub(crate) fn count(&self) -> usize {
        self.0.used()
    }

    /// Room for a stream's feeds, until it is dropped.
    pub(crate) fn reserve(&self, token: TokenId, feeds: usize) -> Result<Charge, Problem> {
        let room = self.0.take(token, feeds);
        room.ok_or_else(|| Problem::new(Code::Overloaded, "too many streams are open"))
    }

    /// Everything on `shard` after `start`, for ever.
    pub(crate) fn follow(
        &self,
        client: Client,
        shard: ShardId,
        Start { cursor, guessed_at_ms }: Start,
        wallet: Option<WalletId>,
        taken: &Taken,
    ) -> Follower {
        taken.send_modify(|all| _ = all.insert(shard, cursor.event));
        let (feeds, pending) = (self.clone(), PendingTracker::default());
        Follower {
            feeds,
            client,
            shard,
            cursor,
            guessed_at_ms,
            wallet,
            pending,
            stalled: false,
            taken: taken.clone(),
            forks: None,
            legend: Arc::default(),
        }
    }

    fn page_items(&self) -> u16 {
        (SHARED_ITEMS / self.count().max(1)).min(PAGE_ITEMS_MAX) as u16
    }
}

/// Reads one shard's feed, a page at a time.
pub struct Follower {
    feeds: Feeds,
    client: Client,
    shard: ShardId,
    cursor: Cursor,
    /// Set until the first page, if the start was a guess.
    guessed_at_ms: Option<u64>,
    wallet: Option<WalletId>,
    pending: PendingTracker,
    stalled: bool,
    taken: Taken,
    /// Those of its shard, once it has begun there.
    forks: Option<Forks>,
    /// Of its last page.
    pub legend: Arc<Legend>,
}

impl Follower {
    /// The shard that its last page and update were of. That of a wallet can change in a doubling.
    pub fn shard(&self) -> ShardId {
        self.shard
    }

    /// All its updates, each with its shard.
    pub fn into_stream(self) -> impl Stream<Item = (ShardId, FeedUpdate)> {
        let pages = stream::unfold(self, |mut follower| async {
            let (items, last) = follower.next_page().await;
            let (shard, legend) = (follower.shard, follower.legend.clone());
            let items = items.into_iter().map(move |item| FeedUpdate::Item(item, legend.clone()));
            Some((stream::iter(items.chain([last]).map(move |it| (shard, it))), follower))
        });
        pages.flatten()
    }

    /// A guess may lie among events that were already forgotten, which the reader never asked for.
    /// Nothing that it did ask for can have been forgotten before a retention has passed. Half of
    /// that leaves room for clocks that differ.
    ///
    /// The retention may have been shorter since the guess, so the shard's horizon must not have
    /// passed the guess either. A key with that date is refused as expired just if it has.
    async fn may_skip_forgotten_events(&self) -> Result<bool, Error> {
        let retention = self.client.cluster().settings.retention().unwrap_or(Duration::MAX);
        let age = |at_ms| Duration::from_millis(unix_ms().saturating_sub(at_ms));
        let Some(at_ms) = self.guessed_at_ms.filter(|&at_ms| age(at_ms) < retention / 2) else {
            return Ok(false);
        };
        let any_wallet = self.client.shard_map().wallet_at(1, self.shard);
        let wallet = self.wallet.or(any_wallet).expect("row 1 is whole");
        let (high, low) = ((at_ms >> 16) as u32, at_ms as u16);
        let id = format!("{wallet}:{high:08x}-{low:04x}-7000-8000-000000000000");
        match self.client.lookup(id.parse().expect("that is an ID"), None, Tier::Instant).await {
            Err(error) if error.refusal() == Some(&Refusal::Expired) => Ok(false),
            Err(error) if error.refusal() != Some(&Refusal::NotFound) => Err(error),
            Err(_) | Ok(_) => Ok(true),
        }
    }

    /// The next items, and how the feed stands after them. The reader must have taken the last ones.
    pub async fn next_page(&mut self) -> (Vec<FeedItem>, FeedUpdate) {
        self.taken.send_modify(|all| _ = all.insert(self.shard, self.cursor.event));
        loop {
            let error = match self.try_page().await {
                Ok(page) => return page,
                Err(error) => error,
            };
            if error.kind == ErrorKind::Resharded {
                return (Vec::new(), FeedUpdate::Halved(self.halve()));
            }
            let is_turned_away = error.is_of_version();
            match Problem::from(error) {
                problem if is_turned_away || !problem.is_transient() => {
                    return (Vec::new(), FeedUpdate::Refused(problem));
                }
                _ if self.stalled => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    self.client.until_reachable(self.shard).await;
                }
                _ => {
                    self.stalled = true;
                    return (Vec::new(), FeedUpdate::Stalled);
                }
            }
        }
    }

    async fn try_page(&mut self) -> Result<(Vec<FeedItem>, FeedUpdate), Error> {
        let forks = match &self.forks {
            Some(forks) => forks.clone(),
            None => {
                let before = (self.shard, self.cursor);
                let forks = self.begin().await?;
                if (self.shard, self.cursor) != before {
                    return Ok((Vec::new(), FeedUpdate::Through(self.cursor)));
                }
                forks
            }
        };
        let (after, limit) = (Some(self.cursor), self.feeds.page_items());
        let page = self.client.feed_up_to(self.shard, after, self.wallet, limit).await;
        if let Err(error) = &page
            && let Some(&Refusal::Forgotten(event, term, nonce)) = error.refusal()
            && self.may_skip_forgotten_events().await?
        {
            self.cursor = Cursor { event, term, nonce, ..self.cursor };
            return Ok((Vec::new(), FeedUpdate::Through(self.cursor)));
        }
        let page = page?;
        (self.cursor, self.stalled, self.guessed_at_ms) = (page.cursor, false, None);
        self.legend = Arc::new(Legend { names: page.names, forks });
        Ok((self.pending.complete(page.items, limit.into()), FeedUpdate::Through(page.cursor)))
    }

    /// Moves to where its wallet is now, or else past the events that its shard has only inherited.
    async fn begin(&mut self) -> Result<Forks, Error> {
        let shard = self.wallet.map_or(self.shard, |wallet| self.client.shard_of(wallet));
        let (forks, notice) = (self.client.forks(shard).await?, self.cursor.notice);
        if self.wallet.is_some() {
            let last = forks.last_shared_with(self.shard).filter(|it| it.event < self.cursor.event);
            if let Some(fork) = last {
                self.cursor = self.past_told_terms(shard, Cursor { notice, ..fork }).await?;
            }
            self.shard = shard;
        } else if let Some((parent, birth)) = forks.birth() {
            let is_taken =
                |all: &BTreeMap<_, u64>| all.get(&parent).is_none_or(|&it| it >= birth.event);
            _ = self.taken.subscribe().wait_for(is_taken).await;
            if self.cursor.event < birth.event {
                self.cursor = Cursor { notice, ..birth };
            }
        }
        Ok(self.forks.insert(forks).clone())
    }

    /// The place on its wallet's new `shard` for a reader that has gone beyond the `fork` on the old one.
    /// Terms that began in the doubling's pause follow the fork on both, and the reader must not hear them again.
    async fn past_told_terms(&self, shard: ShardId, fork: Cursor) -> Result<Cursor, Error> {
        let limit = (self.cursor.event - fork.event).min(self.feeds.page_items().into()) as u16;
        match self.client.feed_up_to(shard, Some(fork), self.wallet, limit).await {
            Ok(page) => Ok(pass_terms(fork, &page.items, self.cursor.term)),
            // The next page gets the same refusal, and may be able to go on.
            Err(error) if matches!(error.refusal(), Some(Refusal::Forgotten(..))) => Ok(fork),
            Err(error) => Err(error),
        }
    }

    /// Takes up a doubling, and gives the followers of the shards that its own has become.
    fn halve(&mut self) -> Vec<Self> {
        let before = self.client.shard_count();
        (self.client, self.forks) = (self.client.current(), None);
        let halves = (self.shard + before..self.client.shard_count()).step_by(before.into());
        let follow = |half| {
            let start = Start { cursor: Cursor::default(), guessed_at_ms: self.guessed_at_ms };
            self.feeds.follow(self.client.clone(), half, start, None, &self.taken)
        };
        halves.filter(|_| self.wallet.is_none()).map(follow).collect()
    }
}

/// Moves `cursor` past the starts of terms up to `last` with which a page begins.
fn pass_terms(mut cursor: Cursor, items: &[FeedItem], last: Term) -> Cursor {
    for item in items {
        if let FeedItem::Event(number, event) = item {
            if !matches!(event.fact, Fact::Term(term, ..) if term <= last) {
                break;
            }
            cursor.pass(*number, event);
        }
    }
    cursor
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tollgate_wire::{Feed, Leadership, ReplicaStatus, frame::Accepted};

    use super::*;
    use crate::scripted;

    /// Bug 581. One shard was doubled after event 5, and the upper half has terms 2 to 4 as events 6 to 8.
    #[tokio::test]
    async fn a_wallet_that_moves_to_the_upper_half_hears_no_term_again() {
        let at = |event| Cursor { event, term: event - 4, ..Cursor::default() };
        let start = move |number| {
            let fact = Fact::Term(at(number).term, 0, Vec::new());
            FeedItem::Event(number, Event { at_ms: 0, fact, by: TokenId::default() })
        };
        let upper_half = move |request| match request {
            Request::Status => Ok(Reply::Status(Box::new(ReplicaStatus {
                forks: vec![(1, at(5))],
                ..scripted::status(Default::default())
            }))),
            Request::Feed { after: Some(after), .. } => Ok(Reply::Feed(Feed {
                items: (after.event + 1..=8).map(start).collect(),
                ..Feed::empty(at(8))
            })),
            _ => Ok(Reply::Leadership(Leadership { term: 4, leader: Some(0), leaderless_ms: 0 })),
        };
        let welcome = Ok(Accepted { epoch: 1, shared: None });
        let port = scripted::listen(welcome, Arc::new(upper_half)).await;
        let mut cluster = scripted::cluster(&[&[1], &[port]]);
        cluster.restored_from = Some("a-backup-of-doubled-shards".into());
        let client = Client::new(cluster, Default::default()).unwrap();
        let wallet = client.shard_map().wallet_at(1, 1);
        for told in 5..=7 {
            let (from, taken) = (Start { cursor: at(told), guessed_at_ms: None }, Taken::default());
            let follower = Feeds::default().follow(client.clone(), 0, from, wallet, &taken);
            let mut updates = follower.into_stream().boxed();
            let first = loop {
                match updates.next().await.unwrap() {
                    (_, FeedUpdate::Item(item, _)) => break item,
                    (_, update) => assert!(matches!(update, FeedUpdate::Through(_))),
                }
            };
            assert_eq!(first, start(told + 1));
        }
    }

    #[tokio::test]
    async fn a_stream_that_has_no_other_shard_gives_a_slow_one_the_whole_deadline() {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [{ name = "a", host = "127.0.0.1", zone = "z", gateway_port = 1 }]
            shards = [{ seats = [{ machine = "a", port = 2 }] }]
        "#;
        let client = Client::new(file.parse().unwrap(), Default::default()).unwrap();
        let (deadline, asked_at) = (2 * LEADER_WAIT, Instant::now());
        assert!(ends(&client.with_deadline(deadline), &[0], None).await[0].is_err());
        assert!(asked_at.elapsed() >= deadline);
    }
}
