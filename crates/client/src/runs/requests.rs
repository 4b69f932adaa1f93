//! How a run makes its many requests: a window's worth at once, and each again while its failure may pass.

use std::{collections::HashMap, time::Instant};

use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use tokio::task::coop::unconstrained;
use tollgate_ledger::{ShardId, Tier, TransferId, Version, WalletId};
use tollgate_wire::{Refusal, upgrade::VersionStatus};

use super::Observer;
use crate::{Client, Effect, Error, ErrorKind, Outcome};

/// How many requests about rows are under way at once. A connection's share of a leader's budget holds that many.
pub const ROWS_AT_ONCE: usize = 4_096;

#[derive(Clone, Copy)]
pub struct Requests<'a> {
    pub client: &'a Client,
    pub observer: &'a dyn Observer,
}

impl<'a> Requests<'a> {
    /// Does `work` for each of `items`, so many at once, until one fails. Gives the results in no order.
    pub fn each<'b, T: Send + 'b, R: Send + 'b, F>(
        self,
        (label, at_once): (&'static str, usize),
        items: impl IntoIterator<Item = T>,
        mut work: impl FnMut(T) -> F + Send + 'b,
    ) -> BoxFuture<'b, Result<Vec<R>, Error>>
    where
        'a: 'b,
        F: Future<Output = Result<R, Error>> + Send + 'b,
    {
        let items = Vec::from_iter(items);
        let (mut done, count) = (0, items.len());
        // Tokio's budget would have all the requests polled again after every hundred or so.
        let results = stream::iter(items).map(move |item| unconstrained(work(item)));
        let advance = move |result| {
            done += 1;
            self.observer.progress(label, done, count);
            result
        };
        results.buffer_unordered(at_once).map(advance).try_collect().boxed()
    }

    /// Makes a request again while it fails for a reason that may pass, for about one more deadline.
    pub async fn patiently<T, F>(self, ask: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (mut end, mut effect) = (None, Effect::None);
        loop {
            let error = match ask().await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if error.effect == Effect::Unknown {
                effect = Effect::Unknown;
            }
            let end = *end.get_or_insert_with(|| Instant::now() + self.client.deadline());
            match error.retry_after().filter(|&pause| Instant::now() + pause < end) {
                Some(pause) => tokio::time::sleep(pause).await,
                None => return Err(Error { effect, ..error }),
            }
        }
    }

    /// The active version of each wallet's shard.
    pub async fn versions(
        self,
        wallets: impl Iterator<Item = WalletId>,
    ) -> Result<HashMap<WalletId, Version>, Error> {
        let mut by_shard = HashMap::<_, Vec<_>>::new();
        wallets.for_each(|it| by_shard.entry(self.client.shard_of(it)).or_default().push(it));
        let ask = |(shard, wallets): (ShardId, Vec<_>)| async move {
            let version = self.version(shard).await?;
            Ok(wallets.into_iter().map(move |it| (it, version)))
        };
        let found = self.each(("holding", ROWS_AT_ONCE), by_shard, ask).await?;
        Ok(found.into_iter().flatten().collect())
    }

    pub async fn version(self, shard: ShardId) -> Result<Version, Error> {
        self.patiently(|| self.client.active_version(shard)).await.map_err(without_effect)
    }

    pub async fn version_status(self, shard: ShardId) -> Result<VersionStatus, Error> {
        self.patiently(|| self.client.version_status(shard)).await.map_err(without_effect)
    }

    /// The committed outcome of an ID, unless it is unused.
    pub async fn look_up(self, id: &TransferId) -> Result<Option<Outcome>, Error> {
        match self.patiently(|| self.client.lookup(id.clone(), None, Tier::Fast)).await {
            Ok(outcome) => Ok(Some(outcome)),
            Err(error) => match error.refusal() {
                Some(Refusal::NotFound) => Ok(None),
                Some(Refusal::Expired) if id.key.date_ms() == 0 => {
                    Err(refused(Refusal::UndatedKey))
                }
                _ => Err(without_effect(error)),
            },
        }
    }
}

/// Whether the retention has refused a key.
pub fn is_barred(error: &Error) -> bool {
    matches!(error.refusal(), Some(Refusal::Expired | Refusal::UndatedKey))
}

/// A read changes nothing, even if its answer is lost.
pub fn without_effect(error: Error) -> Error {
    Error { effect: Effect::None, ..error }
}

pub fn invalid(flaw: String) -> Error {
    refused(Refusal::Invalid(flaw))
}

pub fn refused(refusal: Refusal) -> Error {
    Error { kind: ErrorKind::Refused(refusal), effect: Effect::None }
}

/// A wallet that the token cannot read is another firm's, and what the retention has taken is not known.
pub fn unless_hidden<T>(read: Result<Option<T>, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(it) if is_barred(&it) || matches!(it.refusal(), Some(Refusal::OutOfRange(_))) => {
            Ok(None)
        }
        read => read.map_err(without_effect),
    }
}
