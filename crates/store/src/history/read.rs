//! Answers a leader's queries from the volumes of a shelf.

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tollgate_ledger::{
    Event, Fact, Marker, Query, Signed, SpanSearch, Step, TokenId, Topic, TransferId, WalletId,
    shared_chain,
};

use super::{
    DAY_MS,
    catalogue::{Bounds, Key, Node, Part, Table, topic_key},
    pieces::{Pieces, part_with},
    table::Row,
};

/// A month's volumes are read at once. A shard has about three a day at the national target.
const AT_ONCE_MS: u64 = 32 * DAY_MS;
const VOLUMES_AT_ONCE: usize = 128;

/// How many of its payer's events are searched for the end of a payment.
const SETTLING_ROWS_MAX: usize = 1 << 16;

type Numbered = Vec<(u64, Event)>;

pub struct Volumes {
    pub pieces: Pieces,
    pub nodes: Vec<Node>,
}

impl Volumes {
    pub async fn answer(&self, query: &Query) -> Result<Numbered> {
        match *query {
            Query::Events { from, limit } => self.events(from, limit).await,
            Query::History { wallet, from, after, limit } => {
                self.history(wallet, from, after, limit).await
            }
            Query::Span(search) => self.times(search).await,
            Query::Markers { wallet, after, ref found } => {
                let markers = self.markers(wallet, after).await?;
                if !markers.is_empty() {
                    found.get_or_init(|| markers);
                }
                Ok(Vec::new())
            }
            Query::Last { wallet, through, ref found } => {
                let Some((last, balance)) = self.last(wallet, through).await? else {
                    return Ok(Vec::new());
                };
                found.get_or_init(|| vec![Marker::new(wallet, (last.0, &last.1), balance)]);
                Ok(vec![last])
            }
            Query::Ended(ref id) => self.ended(id).await,
            Query::Transfer(_) | Query::Refunds(_) => {
                self.about(query.topic().expect("these have one")).await
            }
        }
    }

    fn has(&self, number: u64) -> bool {
        self.nodes.iter().any(|it| it.after < number && number <= it.through)
    }

    /// The volumes that have any of the events `after` one, and `through` another.
    async fn between(&self, after: u64, through: u64) -> Result<Vec<Node>> {
        self.pieces.volumes(&self.nodes, &|it| after < it.through && it.after < through).await
    }

    async fn volume_of(&self, number: u64) -> Result<Node> {
        let volume = self.between(number - 1, number).await?.pop();
        volume.with_context(|| format!("the store has no event {number}"))
    }

    /// Gives `take` the rows from `key` on that have its first part, for as long as it asks for more.
    async fn scan(
        &self,
        (volume, table): (&Node, Table),
        mut key: Key,
        mut take: impl FnMut(&Row) -> Result<bool>,
    ) -> Result<()> {
        while let Some((rows, next)) = self.pieces.group(volume, table, key).await? {
            for row in &rows[rows.partition_point(|it| it.key < key)..] {
                if row.key.0 != key.0 || !take(row)? {
                    return Ok(());
                }
            }
            let Some(next) = next.filter(|it| it.0 == key.0) else { break };
            key = next;
        }
        Ok(())
    }

    async fn events(&self, from: u64, limit: usize) -> Result<Numbered> {
        let (volume, mut events) = (self.volume_of(from).await?, Vec::new());
        let take = |row: &Row| {
            events.push((row.key.1, row.event()?));
            Ok(events.len() < limit)
        };
        self.scan((&volume, Table::Events), (0, from), take).await?;
        Ok(events)
    }

    async fn event(&self, number: u64) -> Result<(u64, Event)> {
        let event = self.events(number, 1).await?.pop().filter(|it| it.0 == number);
        event.with_context(|| format!("the store has no event {number}"))
    }

    /// Follows a wallet's chain. Most wallets have few events in each volume, so it reads ahead.
    async fn history(
        &self,
        wallet: WalletId,
        mut next: u64,
        after: u64,
        limit: usize,
    ) -> Result<Numbered> {
        let (mut events, mut fetched_after) = (Vec::new(), u64::MAX);
        while next > after && events.len() < limit {
            if events.is_empty() {
                fetched_after = self.volume_of(next).await?.after;
            } else if next <= fetched_after {
                fetched_after = self.read_ahead(wallet, after, next).await;
            }
            let (volume, count) = (self.volume_of(next).await?, events.len());
            let mut follow = |rows: &[Row], group: u64, next: &mut u64| {
                while *next > after
                    && events.len() < limit
                    && let Ok(place) = rows.binary_search_by_key(&(group, *next), |it| it.key)
                {
                    let event = rows[place].event()?;
                    let earlier = event.earlier_in_chain(wallet).unwrap_or(0);
                    events.push((std::mem::replace(next, earlier), event));
                }
                anyhow::Ok(events.len() > count)
            };
            // The chain has other wallets' events from before this one was opened, and a cursor may be foreign.
            let shared = (Table::Keys, shared_chain(wallet).into());
            let mut is_found = false;
            for (table, group) in [(Table::Entries, wallet.get()), shared, (Table::Events, 0)] {
                if !is_found
                    && let Some((rows, _)) =
                        self.pieces.group(&volume, table, (group, next)).await?
                {
                    is_found = follow(&rows, group, &mut next)?;
                }
            }
            anyhow::ensure!(is_found, "the store has no event {next}");
        }
        Ok(events)
    }

    /// Brings a wallet's last entries in the next few volumes into memory. Gives the event before those volumes.
    /// A piece that cannot be read is an error only once it is needed.
    async fn read_ahead(&self, wallet: WalletId, after: u64, through: u64) -> u64 {
        let volumes = self.between(after, through).await.unwrap_or_default();
        let volumes = months(volumes.iter().rev()).next().unwrap_or_default();
        let last = |it| self.pieces.group(it, Table::Entries, (wallet.get(), through));
        join_all(Vec::from_iter(volumes.iter().copied().map(last))).await;
        volumes.last().map_or(0, |it| it.after)
    }

    /// The wallet's next few markers. Each entry has a balance, so they are made from those.
    async fn markers(&self, wallet: WalletId, after: u64) -> Result<Vec<Marker>> {
        let (volumes, mut markers) = (self.between(after, u64::MAX).await?, Vec::new());
        let (first, rest) = volumes.split_at(volumes.len().min(1));
        // The first entry is the best place from which to find a balance.
        let (mut key, mut count) = ((wallet.get(), after + 1), 0_u64);
        let marker =
            |row: &Row| anyhow::Ok(Marker::new(wallet, (row.key.1, &row.event()?), row.balance));
        for some in Vec::from_iter(months(first.iter()).chain(months(rest.iter()))) {
            let fetches = some.iter().map(|it| self.pieces.group(it, Table::Entries, key));
            join_all(Vec::from_iter(fetches)).await;
            let mut last = None;
            for volume in some {
                let mut next = volume.through + 1;
                let take = |row: &Row| {
                    // A volume whose end has been written again still has those rows.
                    next = next.max(row.key.1 + 1);
                    last = Some(marker(row)?);
                    markers.extend(last.take_if(|_| count.is_multiple_of(Marker::SPACING)));
                    count += 1;
                    Ok(markers.len() < Marker::FOUND_MAX)
                };
                let result = self.scan((volume, Table::Entries), key, take).await;
                // The reader's period may end before the volume that has failed.
                if (result.is_err() && count > 0) || markers.len() == Marker::FOUND_MAX {
                    break;
                }
                result?;
                key.1 = key.1.max(next);
            }
            markers.extend(last);
            if count > 0 {
                break;
            }
        }
        Ok(markers)
    }

    /// The wallet's last event through this number, and its balance then.
    async fn last(&self, wallet: WalletId, through: u64) -> Result<Option<((u64, Event), Signed)>> {
        let (volumes, key) = (self.between(0, through).await?, (wallet.get(), through));
        let (earlier, last) = volumes.split_at(volumes.len().saturating_sub(1));
        for some in Vec::from_iter(months(last.iter()).chain(months(earlier.iter().rev()))) {
            let fetches = some.iter().map(|it| self.pieces.group(it, Table::Entries, key));
            for group in join_all(Vec::from_iter(fetches)).await {
                let Some((rows, _)) = group? else { continue };
                if let Some(row) = rows.iter().rfind(|it| it.key.0 == key.0 && it.key <= key) {
                    return Ok(Some(((row.key.1, row.event()?), row.balance)));
                }
            }
        }
        Ok(None)
    }

    /// The events of a transfer, unless some part of it may have been in escrow or on hold as the shelf ends.
    async fn ended(&self, id: &TransferId) -> Result<Numbered> {
        let step_of = |event: &Event| match &event.fact {
            Fact::Transfer { transfer, step, .. } if transfer.id == *id => {
                Some((transfer.leg().map(|it| it.index), step.clone()))
            }
            _ => None,
        };
        let (events, mut unended) = (self.about((id, None)).await?, Vec::new());
        let steps = || events.iter().filter_map(|it| Some(step_of(&it.1)?.1));
        if steps().any(|it| matches!(it, Step::Held(_))) && steps().all(|it| it.release().is_none())
        {
            return Ok(Vec::new());
        }
        for (_, event) in events.iter().rev() {
            match step_of(event) {
                Some((leg, Step::Debited(_))) => unended.push(leg),
                Some((leg, Step::Refunded(_))) => unended.retain(|it| *it != leg),
                _ => {}
            }
        }
        let Some(&(first, _)) = events.last() else { return Ok(events) };
        // The legs of a split are consecutive, and the shelf may end among them.
        let legs = events.last().and_then(|it| match &it.1.fact {
            Fact::Transfer { transfer, .. } => transfer.leg(),
            _ => None,
        });
        if legs.is_some_and(|it| !self.has(first + u64::from(it.count) - 1)) {
            return Ok(Vec::new());
        }
        let mut rows_left = SETTLING_ROWS_MAX;
        for volume in self.between(first - 1, u64::MAX).await? {
            if unended.is_empty() || rows_left == 0 {
                break;
            }
            let take = |row: &Row| {
                if let Some((leg, Step::Settled)) = step_of(&row.event()?) {
                    unended.retain(|it| *it != leg);
                }
                rows_left -= 1;
                Ok(!unended.is_empty() && rows_left > 0)
            };
            self.scan((&volume, Table::Entries), (id.wallet.get(), first), take).await?;
        }
        Ok(if unended.is_empty() { events } else { Vec::new() })
    }

    /// Events that lead `search` as the true ones would. Only their times mean anything.
    async fn times(&self, mut search: SpanSearch) -> Result<Numbered> {
        let mut events = Vec::new();
        while let Some(number) = search.needs().filter(|&it| self.has(it)) {
            let at_ms = self.time(&search, number).await?;
            search.take(at_ms);
            let fact = Fact::Term(0, 0, Vec::new());
            events.push((number, Event { at_ms, fact, by: TokenId::default() }));
        }
        Ok(events)
    }

    /// It goes down only as far as the times in a piece differ for the search.
    async fn time(&self, search: &SpanSearch, number: u64) -> Result<u64> {
        let any = |Bounds(least, most)| search.is_indifferent(least, most).then_some(least);
        let mut nodes = std::sync::Arc::new(self.nodes.clone());
        let volume = loop {
            let node = nodes.iter().find(|it| number <= it.through).context("no such event")?;
            match any(node.times) {
                Some(at_ms) => return Ok(at_ms),
                None if node.level == 0 => break node,
                None => nodes = self.pieces.listed(node, node.contents).await?,
            }
        };
        let part = |all: &[Part]| part_with(all, (0, number)).map(|it| it.1).context("no events");
        let file = part(&self.pieces.files(volume, Table::Events).await?)?;
        if let Some(at_ms) = any(file.times) {
            return Ok(at_ms);
        }
        match any(part(&self.pieces.listed::<Vec<Part>>(volume, file.extent).await?)?.times) {
            Some(at_ms) => Ok(at_ms),
            None => Ok(self.event(number).await?.1.at_ms),
        }
    }

    /// The events of a transfer, or a payment's tallies back to one that sums up all before it.
    async fn about(&self, topic: Topic<'_>) -> Result<Numbered> {
        let (key, is_tally) = (topic_key(topic), topic.1.is_some());
        let may_have = |it: &Node| it.topic_keys[usize::from(is_tally)].has(key);
        let numbers = async |volume: &Node| {
            let mut numbers = Vec::new();
            let take = |row: &Row| {
                numbers.push(row.key.1);
                Ok(true)
            };
            self.scan((volume, Table::Keys), (key, 0), take).await.map(|()| numbers)
        };
        let (mut events, mut seen) = (Vec::new(), std::collections::HashSet::new());
        let volumes = self.pieces.volumes(&self.nodes, &may_have).await?;
        for some in Vec::from_iter(months(volumes.iter().rev())) {
            let found = try_join_all(Vec::from_iter(some.into_iter().rev().map(numbers))).await?;
            for number in found.concat().into_iter().rev().filter(|&it| seen.insert(it)) {
                events.extend(
                    Some(self.event(number).await?).filter(|it| it.1.topic() == Some(topic)),
                );
                if events.last().is_some_and(|it| it.1.sums_up_refunds()) {
                    return Ok(events);
                }
            }
        }
        Ok(events)
    }
}

/// Divides `volumes` into those that are read at once.
fn months<'a>(volumes: impl Iterator<Item = &'a Node>) -> impl Iterator<Item = Vec<&'a Node>> {
    let mut volumes = volumes.peekable();
    std::iter::from_fn(move || {
        let from_ms = volumes.peek()?.times.0;
        let next = || volumes.next_if(|it| it.times.0.abs_diff(from_ms) < AT_ONCE_MS);
        Some(std::iter::from_fn(next).take(VOLUMES_AT_ONCE).collect())
    })
}
