//! Reads the events that an object store has beyond the restored moment.
//!
//! Each shard's log in the store ends at another time. So in its last second, the *edge*, a payment can lack its
//! end, or the money that paid for it. Such a payment is left out, like all that was never shipped.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use tollgate_backup::{Later, Scratch, Sought, StoreMoment, later_events};
use tollgate_client::Client;
use tollgate_gateway::api::{Committed, Place};
use tollgate_ledger::{Fact, Step, TokenNames, TransferId};
use tollgate_store::Url;

use super::{events::Events, stream};
use crate::{
    exit::Declined,
    output::warn,
    store_flags::{SourceFlags, as_url},
};

/// The transfers that have begun in the edge.
#[derive(Default)]
pub struct Edge(HashSet<TransferId>);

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
    past_gaps: bool,
    events: &mut Events,
) -> Result<Edge> {
    let (cluster, through) = (client.cluster(), restored_through.to_vec());
    let sought = match StoreMoment::of(&cluster) {
        Some(it) if it.is_chosen => Sought::EndsOfEscrow,
        Some(_) => Sought::All,
        None => Sought::AllAndOverlap,
    };
    let context = format!("nothing was recovered, because of {url}");
    let fetch = move || {
        let source = flags.open(&url, Some(&cluster))?;
        // Escrow drains before a doubling, so its ends are never on the far side of one.
        if source.was_doubled_later && sought != Sought::EndsOfEscrow {
            let why = "the cluster was resharded later, and no event after that fits this backup";
            ensure!(
                past_gaps,
                Declined(format!(
                    "{why}. Restore the store itself, or pass --past-gaps to lose those events"
                ))
            );
            warn(why);
        }
        let scratch =
            Scratch::new(std::env::temp_dir().join(format!("tollgate-{}", uuid::Uuid::new_v4())))?;
        later_events(&source, &through, sought, scratch.path())
    };
    let Later { events: later, whole_ms } =
        tokio::task::spawn_blocking(fetch).await?.context(context.clone())?;
    events.are_numbered &= sought != Sought::EndsOfEscrow;
    let mut is_in_edge = HashMap::new();
    for (shard, number, event) in later {
        if let Fact::Transfer { transfer, .. } = &event.fact {
            let is_new = number > restored_through[usize::from(shard)];
            *is_in_edge.entry(transfer.id.clone()).or_insert(true) &=
                is_new && event.at_ms > whole_ms;
        }
        // As a stream would tell it, so that files can tell of it too.
        let place = Place::new(shard, number, &event, &TokenNames::default());
        match Committed::of(place, event.fact.clone(), None) {
            Some(told) => stream::add(&serde_json::to_value(told)?, events, &mut false),
            None => events.add(Some(shard), number, event.at_ms, event.fact, None),
        }
        .with_context(|| context.clone())?;
    }
    Ok(Edge(is_in_edge.into_iter().filter_map(|(id, is_in)| is_in.then_some(id)).collect()))
}

impl Edge {
    /// Drops its payments that have a leg whose end is unknown. That could end otherwise than it did, since the
    /// store may lack its payee's opening or closing too. A capture stays, because its hold's end rests on it.
    pub fn drop_unended(&self, events: &mut Events) {
        let mut has_ended = HashMap::new();
        for (_, fact) in events.all.values() {
            if let Fact::Transfer { transfer, step, .. } = fact
                && self.0.contains(&transfer.id)
                && transfer.capture().is_none()
            {
                let leg = (transfer.id.clone(), transfer.leg().map(|it| it.index));
                *has_ended.entry(leg).or_default() |=
                    !matches!(step, Step::Debited(_) | Step::Counted(_));
            }
        }
        has_ended.retain(|_, has_ended: &mut bool| !*has_ended);
        let unended = HashSet::<_>::from_iter(has_ended.into_keys().map(|(id, _)| id));
        events.all.retain(|_, (_, fact)| {
            !matches!(fact, Fact::Transfer { transfer, .. } if unended.contains(&transfer.id))
        });
    }

    /// Whether a refusal with this name is of one of its transfers.
    pub fn has(&self, name: &str) -> bool {
        let id = ["the group ", "the end of "].iter().find_map(|it| name.strip_prefix(it));
        id.unwrap_or(name).parse().is_ok_and(|id| self.0.contains(&id))
    }
}
