//! `tollgate set`: changes settings on a running cluster, or shows those that are in force.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tollgate_client::Error;
use tollgate_ledger::ShardId;
use tollgate_local::Remote;
use tollgate_wire::{Refusal, Reply, Request, Settings, StoreTarget};

use crate::{
    exit::Exit,
    output::{DIM, Format, YELLOW},
};

#[derive(clap::Args)]
pub struct Args {
    /// The new values, such as caps.amount=10. With none, every setting in force is shown
    #[arg(value_name = "NAME=VALUE", value_parser = assignment)]
    values: Vec<(String, u64)>,
    /// Go back to the cluster file's value of this setting. May be repeated
    #[arg(long, value_name = "NAME", value_parser = changeable)]
    reset: Vec<String>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    remote: Remote,
}

fn assignment(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').with_context(|| {
        format!("write {text}=VALUE to change it, or --reset {text} to reset it")
    })?;
    let name = changeable(name.trim())?;
    let value = value.trim().parse().context("the value must be a whole number")?;
    Settings::default().with_override(&name, value).map_err(anyhow::Error::msg)?;
    Ok((name, value))
}

fn changeable(name: &str) -> Result<String> {
    Settings::check_changeable(name).map(|()| name.into()).map_err(anyhow::Error::msg)
}

pub async fn run(Args { values, reset, format, remote }: Args) -> Result<Exit> {
    let client = remote.connect().await?;
    let values = values.into_iter().map(|(name, value)| (name, Some(value)));
    let changes: Vec<_> = reset.into_iter().map(|name| (name, None)).chain(values).collect();
    if !changes.is_empty() {
        let replies = client.ask_all(Request::Set(changes.clone())).await;
        let is_final =
            |it: &Error| it.is_about_token() || matches!(it.refusal(), Some(Refusal::Invalid(_)));
        if replies.iter().all(|it| it.as_ref().is_err_and(is_final)) {
            check_all(&replies).context("cannot change the settings")?;
        }
        check_all(&replies).context("the change is not in force everywhere; run this again")?;
    }
    let statuses = client.ask_all(Request::Status).await;
    let mut is_split = false;
    for (name, values) in in_force(&statuses) {
        if changes.is_empty() || changes.iter().any(|(changed, _)| *changed == name) {
            is_split |= values.len() > 1 && values.keys().any(|&(_, source)| source != FILE);
            print(&name, values, format);
        }
    }
    check_all(&statuses).context("not every leader has said what it goes by")?;
    ensure!(
        changes.is_empty() || !is_split,
        "another change has crossed this one, and the shards differ; run this again"
    );
    Ok(Exit::Done)
}

/// Fails unless every shard has replied, and names those that have not.
fn check_all(replies: &[Result<Reply, Error>]) -> Result<()> {
    let shards: Vec<_> = (0..replies.len()).filter(|&shard| replies[shard].is_err()).collect();
    match replies.iter().find_map(|reply| reply.as_ref().err()) {
        Some(error) => Err(error.clone()).context(format!("shards {shards:?}")),
        None => Ok(()),
    }
}

/// The shards on which a setting has each value, and where that value is from.
type Values = BTreeMap<(String, &'static str), Vec<ShardId>>;

const FILE: &str = "cluster file";

/// What the leaders go by, for each setting.
fn in_force(statuses: &[Result<Reply, Error>]) -> BTreeMap<String, Values> {
    let mut all = BTreeMap::<_, Values>::new();
    for reply in statuses {
        let Ok(Reply::Status(status)) = reply else { continue };
        let window = Some(status.settings.window(statuses.len() as u16));
        let families = Some(status.settings.families(statuses.len() as u16).count());
        // `store attach` and `store detach` override the cluster file too.
        let store = status.store.clone().map(|it| StoreTarget {
            url: it.url,
            public_key: it.public_key,
            id: it.id,
        });
        let is_attached = store != status.settings.store;
        for (name, value) in
            (Settings { window, families, store, ..status.settings.clone() }).values()
        {
            let source = match () {
                () if status.overridden.contains(&name) => "tollgate set",
                () if is_attached && name.starts_with("store.") => "tollgate store attach",
                () => FILE,
            };
            all.entry(name)
                .or_default()
                .entry((value, source))
                .or_default()
                .push(status.node.shard);
        }
    }
    all
}

fn print(name: &str, values: Values, format: Format) {
    let is_uniform = values.len() == 1;
    for ((value, source), shards) in values {
        let only = match is_uniform {
            true => String::new(),
            false => format!("  {YELLOW}only on shards {shards:?}{YELLOW:#}"),
        };
        let json = json!({"name": name, "value": value, "source": source, "shards": shards});
        format.report(&json, format_args!("{name} = {value}  {DIM}({source}){DIM:#}{only}"));
    }
}
