//! Reads the events that an object store has beyond the restored moment.
//!
//! Each shard's log in the store ends at another time. So in its last second, the *edge*, a payment can lack its
//! end, its payee's opening or its funding. Only runs, and the ends of earlier transfers, are taken from there.

use std::{
    collections::{BTreeMap, HashSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use tollgate_backup::{Later, Scratch, Sought, StoreMoment, later_events};
use tollgate_client::Client;
use tollgate_gateway::api::{Committed, Place};
use tollgate_ledger::{Fact, RunId, ShardId, TokenNames, Transfer, TransferId, WalletId};
use tollgate_store::Url;

use super::{
    events::{Events, is_after},
    stream,
};
use crate::store_flags::{SourceFlags, as_url};

#[derive(Default)]
pub struct Edge {
    /// The shard and number of each of its events that is to be left out.
    late: Vec<(ShardId, u64)>,
    /// The wallets that it closes. They stay open, but escrow that they had not been credited goes back.
    pub closed: Vec<WalletId>,
    /// By run, the rows that the restored cluster has paid, and has no record of.
    pub unrecorded: BTreeMap<RunId, Vec<Transfer>>,
}

/// Tells the store among the command's arguments, if there is one, from the files.
pub fn split_off(arguments: Vec<PathBuf>) -> Result<(Option<Url>, Vec<PathBuf>)> {
    let (mut store, mut files) = (None, Vec::new());
    for argument in arguments {
        match as_url(&argument)? {
            Some(url) => ensure!(store.replace(url).is_none(), "recover one store at a time"),
            None => files.push(argument),
        }
    }
    Ok((store, files))
}

/// Adds the store's events after those that were `restored_through`.
pub async fn read(
    client: &Client,
    (url, flags): (Url, SourceFlags),
    restored_through: &[u64],
    events: &mut Events,
) -> Result<Edge> {
    let (cluster, through) = (client.cluster(), restored_through.to_vec());
    let sought = match StoreMoment::of(&cluster) {
        Some(it) if it.is_chosen => Sought::EndsOfEscrow { at_ms: it.at_ms },
        Some(_) => Sought::All,
        None => Sought::AllAndOverlap,
    };
    let context = format!("nothing was recovered, because of {url}");
    let fetch = move || {
        let source = flags.open(&url, Some(&cluster))?;
        let scratch =
            Scratch::new(std::env::temp_dir().join(format!("tollgate-{}", uuid::Uuid::new_v4())))?;
        later_events(&source, &through, sought, scratch.path())
    };
    let later = tokio::task::spawn_blocking(fetch).await?.context(context.clone())?;
    events.are_numbered &= sought.is_all();
    add(later, restored_through, events).context(context)
}

fn add(
    Later { events: later, whole_ms, unrecorded }: Later,
    restored_through: &[u64],
    events: &mut Events,
) -> Result<Edge> {
    let is_late = |shard: ShardId, number, at_ms| {
        is_after(restored_through, shard, number) && at_ms > whole_ms
    };
    let earlier = later.iter().filter(|it| !is_late(it.0, it.1, it.2.at_ms)).map(|it| &it.2.fact);
    let begun = earlier.chain(events.all.values().map(|it| &it.1)).filter_map(moved);
    let (begun, mut edge) =
        (HashSet::<_>::from_iter(begun.cloned()), Edge { unrecorded, ..Edge::default() });
    for (shard, number, event) in later {
        if is_late(shard, number, event.at_ms)
            && !events.all.contains_key(&(shard, number))
            && !matches!(event.fact, Fact::Run(_))
            && moved(&event.fact).is_none_or(|id| !begun.contains(id))
        {
            edge.late.push((shard, number));
            if let Fact::Closed(wallet) = event.fact {
                edge.closed.push(wallet);
            }
        }
        // As a stream would tell it, so that files can tell of it too.
        let place = Place::new(shard, number, &event, &TokenNames::default());
        match Committed::of(place, event.fact.clone(), None) {
            Some(told) => stream::add(&serde_json::to_value(told)?, events, &mut false),
            None => events.add(Some(shard), number, event.at_ms, event.fact, None),
        }?;
    }
    Ok(edge)
}

/// The transfer that has taken a step. The end of a hold is an outcome of its own.
fn moved(fact: &Fact) -> Option<&TransferId> {
    let Fact::Transfer { transfer, step, .. } = fact else { return None };
    step.release().is_none().then_some(&transfer.id)
}

impl Edge {
    /// Takes its events out again. They are there until then, so that they leave no gap.
    pub fn remove_from(&self, events: &mut Events) {
        self.late.iter().for_each(|place| _ = events.all.remove(place));
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Event, Kind, ShardMap, Step, Transfer};

    use super::*;

    #[test]
    fn only_the_ends_of_earlier_transfers_are_taken_from_the_edge() {
        let steps = [
            (10, "2:early", Step::Debited(1)),
            (20, "2:late", Step::Debited(2)),
            (20, "2:early", Step::Settled),
            (20, "2:late", Step::Settled),
        ];
        let numbered = (1..).zip(steps).map(|(number, (at_ms, id, step))| {
            let payee = Kind::Payment("1".parse().unwrap());
            let transfer = Transfer::new(id.parse().unwrap(), payee, Amount(1));
            let fact = Fact::Transfer {
                transfer,
                step,
                payer_earlier: 0,
                payee_earlier: 0,
                downgraded: None,
            };
            (0, number, Event { at_ms, fact, by: Default::default() })
        });
        let later = Later { events: numbered.collect(), whole_ms: 15, unrecorded: BTreeMap::new() };
        let mut events = Events::read(&[], ShardMap::first(2), vec![0, 0]).unwrap();
        let edge = add(later, &[0, 0], &mut events).unwrap();
        assert_eq!(events.gaps(&[0, 0]), []);
        edge.remove_from(&mut events);
        assert_eq!(Vec::from_iter(events.all.into_keys()), [(0, 1), (0, 3)]);
    }
}
