//! Reads the events that an object store has beyond the restored moment.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use tollgate_backup::{Later, Scratch, Sought, StoreMoment, later_events};
use tollgate_client::Client;
use tollgate_ledger::Event;
use tollgate_store::Url;

use super::events::Events;
use crate::{
    signals,
    store_flags::{SourceFlags, as_url},
};

/// Each shard's log in a store ends at another time, so its last payments can lack their ends or their funding.
/// Those that are this much before the latest log's end are still within the 5 s that a disaster may cost.
pub const RECENT_MS: u64 = 2_500;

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
    restored_through: Vec<u64>,
    events: Events,
) -> Result<(Events, Later)> {
    let cluster = client.cluster();
    let sought = match StoreMoment::of(&cluster) {
        Some(it) if it.is_chosen => Sought::EndsOfEscrow { at_ms: it.at_ms },
        Some(_) => Sought::All,
        None => Sought::AllAndOverlap,
    };
    let context = format!("nothing was recovered, because of {url}");
    let (stop, dir) =
        (signals::stop()?, std::env::temp_dir().join(format!("tollgate-{}", uuid::Uuid::new_v4())));
    let scratch = Scratch::new(dir.clone())?;
    let fetch = move || {
        let (source, events) = (flags.open(&url, Some(&cluster))?, Mutex::new(events));
        let add = |shard, number, Event { at_ms, fact, .. }| {
            events.lock().expect("nothing panics with it").add(
                Some(shard),
                number,
                at_ms,
                fact,
                None,
            )
        };
        let later = later_events(&source, &restored_through, sought, scratch.path(), &add)?;
        let mut events = events.into_inner().expect("nothing has panicked");
        events.flush().map(|()| (events, later))
    };
    let read = tokio::select! {
        read = tokio::task::spawn_blocking(fetch) => read?.context(context),
        () = stop => {
            // The replay cannot be stopped, and may add a file meanwhile.
            _ = (0..10).find(|_| fs::remove_dir_all(&dir).is_ok());
            std::process::exit(128 + SIGINT)
        }
    };
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::new(true.into()))?;
    }
    read
}
