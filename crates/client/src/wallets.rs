//! Requests about wallets and their events.

use futures::{StreamExt, stream};
use tollgate_ledger::{Asset, Event, ShardId, TokenNames, WalletId};
use tollgate_wire::{BATCH_MAX, Balance, Cursor, Feed, Refusal, Reply, Request};

use crate::{Client, Effect, Error, ErrorKind, router::Route};

/// How many batches of one bulk request may be under way for each shard, on average.
const BATCHES_PER_SHARD_MAX: usize = 2;

/// A page of a wallet's history.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    /// Numbered events, newest first.
    pub events: Vec<(u64, Event)>,
    /// Where the next page starts, if there is one.
    pub next: Option<u64>,
    /// Of the tokens in its events.
    pub names: TokenNames,
}

/// What came of opening wallets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Opened {
    /// How many are new. No wallet is ever counted twice, and one is not counted at all if the answer
    /// that counted it was lost.
    pub created: usize,
    /// Those that had been closed, which stay so.
    pub closed: Vec<WalletId>,
}

/// Part of a bulk request: wallets of one shard, after their places in the whole.
type Batch = (Vec<usize>, Vec<WalletId>);

impl Client {
    /// Opens wallets with the default asset, any number on any shards. Gives those that had been closed, which stay so.
    pub async fn open(
        &self,
        wallets: impl IntoIterator<Item = WalletId>,
    ) -> Result<Vec<WalletId>, Error> {
        self.open_and_count(wallets).await.map(|opened| opened.closed)
    }

    /// Like [`open`](Self::open), but also says how many are new.
    pub async fn open_and_count(
        &self,
        wallets: impl IntoIterator<Item = WalletId>,
    ) -> Result<Opened, Error> {
        self.open_as(wallets, Asset::DEFAULT).await
    }

    /// The same with any asset. If one of them is open with another, this is refused as
    /// [`OtherAsset`](tollgate_wire::Refusal::OtherAsset), and some of the rest may be open unless
    /// the error's effect is none.
    pub async fn open_as(
        &self,
        wallets: impl IntoIterator<Item = WalletId>,
        asset: Asset,
    ) -> Result<Opened, Error> {
        let batches = self.batches(wallets.into_iter().enumerate());
        let (several, map) = (batches.len() > 1, self.dialer().shard_map());
        let mut all = Opened::default();
        let opened = self.in_bulk(
            batches,
            |ids| Request::open(ids, asset),
            |_, reply| {
                let Reply::Opened { closed, created } = reply else { return None };
                all.closed.extend(closed);
                all.created += created;
                Some(())
            },
        );
        // One batch's refusal says nothing of the others.
        opened.await.map_err(|error| match several || map != self.dialer().shard_map() {
            true => Error { effect: Effect::Unknown, ..error },
            false => error,
        })?;
        all.closed.sort_unstable();
        Ok(all)
    }

    /// Closes an empty wallet, for good.
    pub async fn close(&self, wallet: WalletId) -> Result<(), Error> {
        self.close_by(Route::Leader, wallet, None).await
    }

    /// The same, but it [insists](Self::insist).
    pub async fn close_patiently(&self, wallet: WalletId) -> Result<(), Error> {
        self.close_by(Route::LeaderPatiently, wallet, None).await
    }

    /// Closes a wallet for a request that may be late. `version` is 0, or what the last `StaleClose` gave.
    /// If a closing has been refused since, this gets `StaleClose` with a new number.
    pub async fn close_after(&self, wallet: WalletId, version: u64) -> Result<(), Error> {
        self.close_by(Route::Leader, wallet, Some(version)).await
    }

    async fn close_by(
        &self,
        route: Route,
        wallet: WalletId,
        named: Option<u64>,
    ) -> Result<(), Error> {
        let ask = |request| self.exchange(self.shard_of(wallet), route, request);
        let first = named.map_or(Request::Close(wallet), |it| Request::CloseAfter(wallet, it));
        let answer = match ask(first).await {
            Err(Error { kind: ErrorKind::Refused(Refusal::StaleClose(present)), .. })
                if named.is_none() =>
            {
                ask(Request::CloseAfter(wallet, present)).await
            }
            answer => answer,
        };
        // The shard has counted such a refusal, so no earlier sending can close the wallet either.
        answer.map(drop).map_err(|error| match error.refusal() {
            Some(Refusal::NotEmpty | Refusal::NotFound | Refusal::StaleClose(_)) => {
                Error { effect: Effect::None, ..error }
            }
            _ => error,
        })
    }

    /// A wallet's balance, read linearizably. None if it was never opened.
    pub async fn balance(&self, wallet: WalletId) -> Result<Option<Balance>, Error> {
        match self.ask(self.shard_of(wallet), Request::Balances(vec![wallet])).await? {
            Reply::Balances(mut balances) => balances.pop().ok_or_else(Error::wrong_reply),
            _ => Err(Error::wrong_reply()),
        }
    }

    /// Many wallets' balances, in the order asked. Each is read linearizably, but not all at the
    /// same moment.
    pub async fn balances(
        &self,
        wallets: impl IntoIterator<Item = WalletId>,
    ) -> Result<Vec<Option<Balance>>, Error> {
        let batches = self.batches(wallets.into_iter().enumerate());
        let mut all = vec![None; batches.iter().map(|(places, _)| places.len()).sum()];
        let read = self.in_bulk(batches, Request::Balances, |places, reply| {
            let Reply::Balances(balances) = reply else { return None };
            (balances.len() == places.len()).then(|| {
                places.into_iter().zip(balances).for_each(|(place, balance)| all[place] = balance);
            })
        });
        read.await.map(|()| all)
    }

    /// Up to `limit` of a wallet's events, from the newest or from an earlier page's `next`.
    pub async fn history(
        &self,
        wallet: WalletId,
        from: Option<u64>,
        limit: u16,
    ) -> Result<History, Error> {
        self.page_of_history(wallet, Request::History { wallet, from, limit }).await
    }

    pub(crate) async fn page_of_history(
        &self,
        wallet: WalletId,
        request: Request,
    ) -> Result<History, Error> {
        match self.ask(self.shard_of(wallet), request).await? {
            Reply::History { events, next, names } => {
                Ok(History { events, next, names: names.with_root(self.cluster().root_token()) })
            }
            _ => Err(Error::wrong_reply()),
        }
    }

    /// What has happened on a shard since `after`, waiting up to a second for something to. With no
    /// cursor it gives the present end of the feed, which needs a majority as any read does.
    /// A reader that acts on `Pending` should pass each
    /// page through a [`PendingTracker`](crate::PendingTracker).
    pub async fn feed(
        &self,
        shard: ShardId,
        after: Option<Cursor>,
        wallet: Option<WalletId>,
    ) -> Result<Feed, Error> {
        self.feed_up_to(shard, after, wallet, u16::MAX).await
    }

    /// Like [`feed`](Self::feed), but with at most `limit` items.
    pub async fn feed_up_to(
        &self,
        shard: ShardId,
        after: Option<Cursor>,
        wallet: Option<WalletId>,
        limit: u16,
    ) -> Result<Feed, Error> {
        match self.insist(shard, Request::Feed { after, wallet, limit }).await? {
            Reply::Feed(feed) => {
                Ok(Feed { names: feed.names.with_root(self.cluster().root_token()), ..feed })
            }
            _ => Err(Error::wrong_reply()),
        }
    }

    /// Splits wallets by shard and by size, in an order that keeps all shards busy.
    fn batches(&self, wallets: impl IntoIterator<Item = (usize, WalletId)>) -> Vec<Batch> {
        let map = self.dialer().shard_map();
        let mut filling = vec![Batch::default(); map.shard_count().into()];
        let mut batches = Vec::new();
        for (place, wallet) in wallets {
            let shard = map.shard_of(wallet);
            let batch = &mut filling[usize::from(shard)];
            batch.0.push(place);
            batch.1.push(wallet);
            if batch.1.len() == BATCH_MAX {
                batches.push(std::mem::take(batch));
            }
        }
        batches.extend(filling.into_iter().filter(|(places, _)| !places.is_empty()));
        batches
    }

    /// Asks about each batch, and passes the replies to `take`, which gives none if one is wrong.
    async fn in_bulk(
        &self,
        mut batches: Vec<Batch>,
        request: impl Fn(Vec<WalletId>) -> Request + Copy,
        mut take: impl FnMut(Vec<usize>, Reply) -> Option<()>,
    ) -> Result<(), Error> {
        while !batches.is_empty() {
            let ask = |(places, wallets): Batch| async move {
                let client = self.current();
                let shard = client.shard_of(wallets[0]);
                let reply = match wallets.iter().all(|&it| client.shard_of(it) == shard) {
                    true => client.insist(shard, request(wallets.clone())).await,
                    false => Err(Error::unknown(ErrorKind::Resharded)),
                };
                (places, wallets, reply)
            };
            let at_once = BATCHES_PER_SHARD_MAX * usize::from(self.shard_count());
            let mut replies = stream::iter(batches).map(ask).buffer_unordered(at_once);
            // The wallets of the batches that a doubling has divided.
            let mut parted = Vec::new();
            while let Some((places, wallets, reply)) = replies.next().await {
                match reply {
                    Err(Error { kind: ErrorKind::Resharded, .. }) => {
                        parted.extend(places.into_iter().zip(wallets));
                    }
                    reply => take(places, reply?).ok_or_else(Error::wrong_reply)?,
                }
            }
            batches = if parted.is_empty() { Vec::new() } else { self.batches(parted) };
        }
        Ok(())
    }
}
