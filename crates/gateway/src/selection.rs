//! Which events a reader wants, and where it begins. The event stream and webhooks share this.

use std::{
    cmp::{max_by_key, min_by_key},
    ops::Range,
};

use futures::future::join_all;
use serde::{Deserialize, de::value::StrDeserializer};
use tollgate_client::{Client, Forks};
use tollgate_ledger::{ShardId, ShardMap, WalletId};
use tollgate_wire::Cursor;

use crate::{
    api::{Code, Committed, Event, EventType, Problem},
    cursor::{NOWHERE, START, StreamCursor},
    feed::{self, Feeds, Follower, Start, Taken},
};

/// A filter for the events about transfers.
#[derive(Clone, Debug, Default)]
pub struct Types(Option<Vec<Wanted>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wanted {
    Named(EventType),
    /// Whatever raises a final balance, under any name.
    AnyCredit,
    /// Whatever lowers one.
    AnyDebit,
}

impl Types {
    /// Reads names that are separated by commas. Without a list, every event passes.
    pub fn parse(list: Option<&str>) -> Result<Self, Problem> {
        let parse = |name| match name {
            "any_credit" => Ok(Wanted::AnyCredit),
            "any_debit" => Ok(Wanted::AnyDebit),
            _ => EventType::deserialize(StrDeserializer::new(name)).map(Wanted::Named),
        };
        let types = list.map(|list| list.split(',').map(parse).collect()).transpose();
        types.map(Self).map_err(|error: serde::de::value::Error| {
            let detail = format_args!("types: {error}, `any_credit`, `any_debit`");
            Problem::new(Code::InvalidInput, detail)
        })
    }

    /// The types that the list names.
    pub fn named(&self) -> impl Iterator<Item = EventType> {
        self.0.iter().flatten().filter_map(|wanted| match wanted {
            Wanted::Named(name) => Some(*name),
            Wanted::AnyCredit | Wanted::AnyDebit => None,
        })
    }

    /// Whether every event of this type passes.
    pub fn includes(&self, name: EventType) -> bool {
        self.0.as_ref().is_none_or(|list| list.contains(&Wanted::Named(name)))
    }

    /// Whether this committed event passes. A new term always does.
    pub fn admits(&self, committed: &Committed) -> bool {
        if let Committed::Event(event) = committed {
            return self.matches(event);
        }
        committed.r#type().is_none_or(|name| self.includes(name))
    }

    /// Whether this event passes.
    pub fn matches(&self, event: &Event) -> bool {
        let matches = |wanted: &Wanted| match *wanted {
            Wanted::Named(name) => name == event.r#type,
            Wanted::AnyCredit => event.credit.is_some(),
            Wanted::AnyDebit => event.debit.is_some(),
        };
        self.0.as_ref().is_none_or(|list| list.iter().any(matches))
    }
}

/// The feeds that a reader asks for, checked but not yet opened.
#[derive(Clone)]
pub struct Selection {
    wallet: Option<WalletId>,
    /// It says which shards are covered. Its places count only if the reader has given it.
    cursor: StreamCursor,
    /// All of the cursor that the reader has given.
    given: Option<StreamCursor>,
    begins: Begins,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Begins {
    Now,
    AtStart,
    AtCursor,
}

impl Selection {
    /// Whether a reader of these `types` misses some of the cluster's events. A recovery must know that.
    pub fn is_filtered(&self, types: &Types) -> bool {
        let shards = self.cursor.shard_count();
        types.0.is_some()
            || self.wallet.is_some()
            || self.cursor.covered(shards).len() < shards.into()
    }

    /// One wallet, one shard or everything, after a cursor, from [`START`], or else from now. With a cursor,
    /// `shard` means what it did when that was first given.
    pub fn new(
        client: &Client,
        wallet: Option<WalletId>,
        shard: Option<ShardId>,
        cursor: Option<&str>,
    ) -> Result<Self, Problem> {
        let cluster = client.cluster();
        let invalid = || {
            let detail =
                "that cursor is not from this stream; pass an `id` as it was given, or `start`";
            Problem::new(Code::InvalidCursor, detail)
        };
        let given =
            cursor.filter(|&text| text != START).map(|it| StreamCursor::parse(it, &cluster));
        if given.iter().flatten().any(|it| it.is_ahead_of(cluster.shard_count())) {
            let detail = "that cursor is from after a doubling that has not been heard of here yet";
            return Err(Problem::new(Code::Unavailable, detail));
        }
        let all = shards(wallet, shard, cluster.shard_map())?;
        let Some(given) = given else {
            let places = all.clone().map(|_| Cursor::default());
            let begins = if cursor.is_some() { Begins::AtStart } else { Begins::Now };
            let cursor = StreamCursor::new(&cluster, cluster.shard_count(), all.start, places);
            return Ok(Self { wallet, cursor, given: None, begins });
        };
        let given = given.ok_or_else(invalid)?;
        let then = shards(wallet, shard, ShardMap::first(given.shard_count()));
        let cursor = then.ok().and_then(|then| given.clone().part(then)).ok_or_else(invalid)?;
        Ok(Self { wallet, cursor, given: Some(given), begins: Begins::AtCursor })
    }

    /// The shards whose feeds it reads.
    pub fn shards(&self, client: &Client) -> Vec<ShardId> {
        let covered = || self.cursor.covered(client.shard_count());
        self.wallet.map_or_else(covered, |wallet| vec![client.shard_of(wallet)])
    }

    /// The reader's first cursor, and a follower for each of its shards, in their order.
    pub async fn open(
        &self,
        client: &Client,
        feeds: &Feeds,
    ) -> Result<(StreamCursor, Vec<Follower>), Problem> {
        let open = |client| async move {
            self.past_inherited(&client).await?.open_on(client, feeds).await
        };
        client.across_doublings(open).await
    }

    async fn past_inherited(&self, client: &Client) -> Result<Self, Problem> {
        let mut selection = self.clone();
        if let Some(wallet) = self.wallet.filter(|_| self.given.is_some()) {
            let shard = client.shard_of(wallet);
            selection.pass_inherited(shard, client.shard_count(), &client.forks(shard).await?);
        }
        Ok(selection)
    }

    /// A wider stream gives a wallet's events from before a doubling under the lower half, and meanwhile leaves
    /// its place on the upper half alone. So the reader of one wallet, on `shard`, goes on from whichever is further.
    fn pass_inherited(&mut self, shard: ShardId, shards: u16, forks: &Forks) {
        let Some(given) = &self.given else { return };
        let (covered, source) = (given.covered(shards), self.source_of(shard));
        let mut read = Cursor::default();
        for (ancestor, last) in forks.lineage().filter(|(it, _)| covered.contains(it)) {
            let place = given.place(ancestor);
            read = max_by_key(read, min_by_key(place, last, |at| at.event), |at| at.event);
            // A stream that began after that doubling took the upper half's oldest event for its place there.
            // Under a retention, that is no sign of having read the earlier ones.
            if place.event < last.event && ancestor < source && source < given.shard_count() {
                self.cursor.rewind(source, read);
                given
                    .guessed_at_ms(ancestor)
                    .inspect(|&at_ms| self.cursor.mark_guess(source, at_ms));
                return;
            }
        }
        if read.event > self.cursor.place(source).event {
            self.cursor.advance(shard, read);
        }
    }

    async fn open_on(
        &self,
        client: Client,
        feeds: &Feeds,
    ) -> Result<(StreamCursor, Vec<Follower>), Problem> {
        let (shards, mut cursor, taken) =
            (self.shards(&client), self.cursor.clone(), Taken::default());
        let starts = self.starts(&client, &shards).await?;
        let follow = |(shard, start): (ShardId, Start)| {
            let shard = self.source_of(shard);
            if self.begins != Begins::AtCursor {
                cursor.advance(shard, start.cursor);
            }
            start.guessed_at_ms.inspect(|&at_ms| cursor.mark_guess(shard, at_ms));
            feeds.follow(client.clone(), shard, start, self.wallet, &taken)
        };
        let followers = shards.into_iter().zip(starts).map(follow).collect();
        Ok((cursor, followers))
    }

    /// The shard whose place in the cursor says where to go on reading `shard`.
    fn source_of(&self, shard: ShardId) -> ShardId {
        let is_wallet_resumed = self.wallet.is_some() && self.begins == Begins::AtCursor;
        if is_wallet_resumed { self.cursor.nearest_to(shard) } else { shard }
    }

    /// Where each shard's feed starts. Notices are for those who are there, so they always start now.
    async fn starts(&self, client: &Client, shards: &[ShardId]) -> Result<Vec<Start>, Problem> {
        let (wallet, from_start) = (self.wallet, self.begins == Begins::AtStart);
        if self.begins == Begins::Now {
            let ends = feed::present(client, shards, wallet).await?;
            return Ok(ends
                .into_iter()
                .map(|cursor| Start { cursor, guessed_at_ms: None })
                .collect());
        }
        let place_of = |shard| self.cursor.place(self.source_of(shard));
        if let Some(shard) = shards.iter().find(|&&shard| place_of(shard) == NOWHERE) {
            let detail = format_args!(
                "shard {shard} had no confirmed leader in the status that gave this cursor; \
             read the wallets again, and start a new stream"
            );
            return Err(Problem::new(Code::CursorExpired, detail));
        }
        let ends = feed::ends(client, shards, wallet).await;
        let mut problems = ends.iter().filter_map(|end| end.as_ref().err());
        let none_answered = ends.iter().all(Result::is_err);
        if let Some(problem) = problems.find(|problem| none_answered || !problem.is_transient()) {
            return Err(problem.clone());
        }
        let answered = shards
            .iter()
            .copied()
            .zip(&ends)
            .filter(|(_, end)| end.is_ok())
            .map(|(shard, _)| shard);
        let answered: Vec<_> = answered.collect();
        let must_guess = answered.len() < shards.len() && from_start;
        let date_ms =
            if must_guess { Some(feed::date_of_guess(client, &answered).await?) } else { None };
        let start = async |(shard, end): (ShardId, Result<Cursor, Problem>)| {
            let (place, guessed_at_ms) = match end {
                Ok(_) if from_start => (feed::beginning(client, shard, wallet).await?, None),
                Err(_) if from_start => {
                    (feed::before_beginning(client, shard, wallet).await, date_ms)
                }
                Ok(_) | Err(_) => {
                    (place_of(shard), self.cursor.guessed_at_ms(self.source_of(shard)))
                }
            };
            let cursor = Cursor { notice: end.unwrap_or_default().notice, ..place };
            Ok(Start { cursor, guessed_at_ms })
        };
        join_all(shards.iter().copied().zip(ends).map(start)).await.into_iter().collect()
    }
}

fn shards(
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    map: ShardMap,
) -> Result<Range<ShardId>, Problem> {
    let count = map.shard_count();
    let shard = match (wallet, shard) {
        (None, None) => return Ok(0..count),
        (Some(wallet), None) => map.shard_of(wallet),
        (None, Some(shard)) if shard < count => shard,
        _ => {
            let detail = format_args!("give a wallet, or a shard below {count}, or neither");
            return Err(Problem::new(Code::InvalidInput, detail));
        }
    };
    Ok(shard..shard + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cursor::tests::cluster;

    /// Where a wallet of shard 5 goes on, after a stream of ten shards that has these places on shards 0 and 5.
    /// The two have shared their first 100 events.
    fn narrowed(lower: u64, upper: u64) -> u64 {
        let at = |event| Cursor { event, ..Cursor::default() };
        let places = [lower, 0, 0, 0, 0, upper, 0, 0, 0, 0].map(at);
        let given = StreamCursor::new(&cluster("a"), 10, 0, places);
        let (cursor, wallet) = (given.clone().part(5..6).unwrap(), WalletId::new(5));
        let mut selection =
            Selection { wallet, cursor, given: Some(given), begins: Begins::AtCursor };
        selection.pass_inherited(5, 10, &Forks::new(5, [(5, at(100))]));
        selection.cursor.place(5).event
    }

    /// Bug 506.
    #[test]
    fn a_narrowed_cursor_skips_nothing_that_the_upper_half_has_forgotten_first() {
        assert_eq!([narrowed(40, 70), narrowed(40, 130)], [40, 40]);
        assert_eq!([narrowed(40, 0), narrowed(120, 70), narrowed(120, 130)], [40, 100, 130]);
    }
}
