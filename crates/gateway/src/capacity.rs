//! How near each shard is to refusing new wallets, by its own limit and by its servers' memory budgets.

use std::collections::BTreeMap;

use tollgate_wire::{Node, ReplicaStatus};

use crate::{
    api::{Advice, Finding, Severity},
    survey::Survey,
};

/// From this part of a limit on, the status warns. `TollgateWalletsNearLimit` has the same.
const NEAR: f64 = 0.8;
const MORE_MEMORY: &str = "Restart such a machine with a larger `--memory`, or give some of its \
    replicas to a new machine with `tollgate expand`.";
const HIGHER_LIMIT: &str =
    "Check that its machines have the memory, and raise the limit with `tollgate set`.";

/// The part of its budget for books that each machine's server has filled. A server of one replica has no such limit.
pub fn budgets_used(survey: &Survey) -> BTreeMap<&str, f64> {
    let mut servers = BTreeMap::<_, (usize, f64)>::new();
    for status in survey.up() {
        let room = status.room.and_then(|it| Some((it.size_in_wallets, it.wallets_max?)));
        let Some(((size, most), machine)) = room.zip(machine(survey, status.node)) else {
            continue;
        };
        let (replicas, used) = servers.entry(machine).or_default();
        (*replicas, *used) = (*replicas + 1, *used + size as f64 / most.max(1) as f64);
    }
    servers.into_iter().filter(|(_, it)| it.0 > 1).map(|(name, (_, used))| (name, used)).collect()
}

pub fn machine(survey: &Survey, node: Node) -> Option<&str> {
    survey.cluster.placement(node).map(|it| it.machine.as_str())
}

/// How much of a limit each machine or shard has filled.
type Shares = Vec<(String, f64)>;

/// Each limit's code, name and remedy.
fn limits(survey: &Survey) -> [(&str, &str, &str, Shares); 2] {
    let servers =
        budgets_used(survey).into_iter().map(|(it, used)| (format!("Machine {it}"), used));
    let share = |it: &ReplicaStatus| it.wallets as f64 / it.settings.wallets_max.max(1) as f64;
    let leaders = (0..survey.cluster.shard_count()).filter_map(|it| survey.leader(it));
    let shards = leaders.map(|it| (format!("Shard {}", it.node.shard), share(it)));
    [
        ("memory_budget", "its memory budget for books", MORE_MEMORY, servers.collect()),
        ("wallet_limit", "`wallets_max`", HIGHER_LIMIT, shards.collect()),
    ]
}

/// For the limits that have been reached.
pub fn advice(survey: &Survey) -> impl Iterator<Item = Advice> {
    limits(survey).into_iter().filter_map(|(code, limit, remedy, shares)| {
        let reason = format!("It has reached {limit}, so new wallets are refused. Payments go on.");
        let full = shares.into_iter().filter(|&(_, share)| share >= 1.0);
        let findings = full.map(|(subject, _)| Finding { subject, reason: reason.clone() });
        Advice::new(Severity::Degraded, code, findings, remedy)
    })
}

/// For the limits that are near.
pub fn warnings(survey: &Survey) -> impl Iterator<Item = String> {
    limits(survey).into_iter().filter_map(|(_, limit, remedy, shares)| {
        let (subject, share) = shares.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        let percent = (100.0 * share) as u8;
        (NEAR..1.0).contains(&share).then(|| {
            format!("{subject} has filled {percent}% of {limit}, where new wallets are refused. {remedy}")
        })
    })
}
