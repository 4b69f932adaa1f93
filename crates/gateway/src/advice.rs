//! What is wrong with a cluster and what to do, as both `tollgate status` and the dashboard show it.

use std::collections::BTreeMap;

use tollgate_wire::{Cluster, Node, Outage, Presence, Resharding};

use crate::{
    api::{Advice, ClusterStatus, Finding, Replica, Severity, Shard},
    survey::Survey,
};

/// The most serious comes first, and a cause before its effects.
pub fn advise(cluster: &Cluster, survey: &Survey, status: &ClusterStatus) -> Vec<Advice> {
    let outage = Outage::find(cluster, None, |node| presence(survey, status, node));
    let first = [unbalanced(status), halted(status), outage.as_ref().and_then(missing)];
    let troubles = troubles(survey, status, outage.as_ref());
    let mut all = Vec::from_iter(first.into_iter().flatten().chain(troubles).chain(links(status)));
    all.extend(paused(survey, status));
    all.extend(crate::capacity::advice(survey));
    all.sort_by_key(|it| (it.severity, !matches!(&*it.code, "machine_missing" | "unreachable")));
    all
}

fn unbalanced(status: &ClusterStatus) -> Option<Advice> {
    let finding = status.checkpoint.iter().filter(|it| !it.balanced).map(|it| Finding {
        subject: format!("Checkpoint {}", it.number),
        reason: "It does not balance, so money may have been lost or made.".into(),
    });
    let remedy = "Run `tollgate audit`. If that fails too, revoke the tokens that can move money, \
        and keep copies of the data folders and logs.";
    Advice::new(Severity::Critical, "unbalanced", finding, remedy)
}

fn halted(status: &ClusterStatus) -> Option<Advice> {
    let finding = |it: &Shard| about_peers(it, "It has halted its channel with", it.halted.clone());
    let remedy = "One of those shards has lost commits. Keep copies of their data folders, run \
        `tollgate audit`, and follow TollgateChannelHalted in the runbook.";
    Advice::new(
        Severity::Critical,
        "channel_halted",
        status.shards.iter().filter_map(finding),
        remedy,
    )
}

/// Every link to a shard without a leader is down, and its own replicas say why.
fn links(status: &ClusterStatus) -> Option<Advice> {
    let is_led =
        |&peer: &u16| status.shards.get(usize::from(peer)).is_some_and(|it| it.leader.is_some());
    let finding = |it: &Shard| {
        about_peers(it, "It has no link to", it.links_down.iter().copied().filter(is_led).collect())
    };
    let remedy = "A new leader opens its links within seconds. If this lasts, repair the network \
        between the machines of those shards. Their payments stay in escrow meanwhile.";
    Advice::new(Severity::Impaired, "link_down", status.shards.iter().filter_map(finding), remedy)
}

/// A pause in a healthy cluster ends by itself.
fn paused(survey: &Survey, status: &ClusterStatus) -> Option<Advice> {
    let stage = |it: &Shard| survey.leader(it.shard)?.resharding;
    let is_paused =
        |it: &&Shard| matches!(stage(it), Some(Resharding::Pausing | Resharding::Paused));
    let shards = status.shards.iter().filter(is_paused).filter(|_| !status.healthy);
    let findings = shards.map(|it| Finding {
        subject: format!("Shard {}", it.shard),
        reason: "It is paused for `tollgate reshard`, and takes no payments.".into(),
    });
    let remedy = "Only shard 0 can end the pause. Bring back a majority of its replicas, and repair \
        the network between it and those shards. They then go on by themselves, and nothing is lost.";
    Advice::new(Severity::Impaired, "paused", findings, remedy)
}

fn about_peers(shard: &Shard, what: &str, peers: Vec<u16>) -> Option<Finding> {
    let noun = if peers.len() == 1 { "shard" } else { "shards" };
    let list = Vec::from_iter(peers.iter().map(u16::to_string)).join(", ");
    let (subject, reason) = (format!("Shard {}", shard.shard), format!("{what} {noun} {list}."));
    (!peers.is_empty()).then_some(Finding { subject, reason })
}

fn missing(outage: &Outage) -> Option<Advice> {
    let text = outage.advice("DIR".as_ref());
    let (reason, remedy) = text.split_once('\n')?;
    let finding = Finding { subject: "After a reboot".into(), reason: reason.into() };
    Advice::new(Severity::Impaired, "machine_missing", [finding], remedy)
}

fn presence(survey: &Survey, status: &ClusterStatus, node: Node) -> Presence {
    let shard = &status.shards[usize::from(node.shard)];
    let replica = &shard.replicas[usize::from(node.seat)];
    match replica.trouble.as_ref().map(|trouble| &*trouble.code) {
        _ if is_starting(survey, replica) => Presence::Starting,
        code if !replica.up && code != Some("refused") => Presence::Down,
        _ if shard.leader.is_some() => Presence::Led,
        Some("strict") => Presence::Waiting,
        _ => Presence::Leaderless,
    }
}

fn is_starting(survey: &Survey, replica: &Replica) -> bool {
    !replica.up && survey.running.contains_key(&replica.machine)
}

fn has_code(replica: &Replica, code: &str) -> bool {
    replica.trouble.as_ref().is_some_and(|it| it.code == code)
}

type Seat<'a> = (&'a Shard, &'a Replica);

fn seats(status: &ClusterStatus) -> impl Iterator<Item = Seat<'_>> {
    status.shards.iter().flat_map(|shard| shard.replicas.iter().map(move |it| (shard, it)))
}

/// One piece of advice for each kind of trouble that replicas have, unless the `outage` explains it, or a
/// machine that is still starting. Their remedies are milder.
fn troubles(survey: &Survey, status: &ClusterStatus, outage: Option<&Outage>) -> Vec<Advice> {
    let mut kinds = BTreeMap::<_, BTreeMap<_, Vec<Seat>>>::new();
    let awaits_start = |shard: &Shard| {
        let mut down = shard.replicas.iter().filter(|it| !it.up).peekable();
        shard.leader.is_none() && down.peek().is_some() && down.all(|it| is_starting(survey, it))
    };
    let is_any_starting = status.shards.iter().any(awaits_start);
    for (shard, replica) in seats(status) {
        let Some(it) = &replica.trouble else { continue };
        let sound = shard.replicas.iter().filter(|it| has_code(it, "strict"));
        let is_explained = match &*it.code {
            "strict" | "no_leader" => outage.is_some() || awaits_start(shard),
            "awaits_shards" => outage.is_some() || is_any_starting,
            "doubted_disk" => {
                awaits_start(shard) || outage.is_some() && 2 * sound.count() > shard.replicas.len()
            }
            _ => false,
        };
        if !is_explained && outage.is_none_or(|it| !it.missing.contains(&replica.machine)) {
            let reasons = kinds.entry((&it.code, &it.remedy)).or_default();
            reasons.entry(&it.reason).or_default().push((shard, replica));
        }
    }
    let advice = kinds.into_iter().filter_map(|((code, remedy), reasons)| {
        let mut reasons = Vec::from_iter(reasons);
        reasons.sort_by_key(|(_, seats)| seats[0].0.shard);
        let is_unled = reasons.iter().flat_map(|it| &it.1).any(|(shard, _)| shard.leader.is_none());
        let severity = match &**code {
            "diverged" | "books_disagree" => Severity::Critical,
            "stalled" => Severity::Impaired,
            _ if is_unled => Severity::Impaired,
            _ => Severity::Degraded,
        };
        let findings = reasons.into_iter().map(|(reason, seats)| Finding {
            subject: name(&seats, status),
            reason: reason.clone(),
        });
        Advice::new(severity, code, findings, remedy)
    });
    advice.collect()
}

/// Lists these replicas. A machine stands for all of its own, if it has several.
fn name(named: &[Seat], status: &ClusterStatus) -> String {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    for (shard, replica) in named {
        machines
            .entry(&replica.machine)
            .or_default()
            .push(format!("{}.{}", shard.shard, replica.seat));
    }
    let count_on = |machine| seats(status).filter(|(_, it)| &it.machine == machine).count();
    let whole = machines
        .extract_if(.., |&machine, nodes| nodes.len() > 1 && nodes.len() == count_on(machine));
    let whole = Vec::from_iter(whole.map(|(machine, _)| machine.as_str())).join(", ");
    let whole = (!whole.is_empty()).then(|| format!("Every replica on {whole}"));
    let rest = machines.iter().map(|(machine, nodes)| format!("{} on {machine}", nodes.join(", ")));
    Vec::from_iter(whole.into_iter().chain(rest)).join("; ")
}
