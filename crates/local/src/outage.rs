//! Which missing machines keep shards from electing leaders, and what to run where.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_wire::{Cluster, Node, Reply, Request};

use crate::{Launch, survey};

/// How often `up` looks, until its own shards have leaders. An ordinary start is over by then.
const WATCH_INTERVAL: Duration = Duration::from_secs(3);

/// What an operator can see of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It does not answer.
    Down,
    /// It waits to rejoin.
    Waiting,
    /// It has rejoined, and knows of no leader that serves.
    Leaderless,
    /// It leads, or follows a leader.
    Led,
}

/// Shards without a leader, of which all replicas are up but for a minority on missing machines.
#[derive(Debug, PartialEq, Eq)]
pub struct Outage {
    /// The machines that they wait for.
    pub missing: BTreeSet<String>,
    shards: usize,
    /// Few machines, which have a waiting replica of each of those shards between them.
    places: BTreeSet<String>,
}

impl Outage {
    /// Finds one, if there is one. It has the command run `here` if that is of use.
    pub fn find(
        cluster: &Cluster,
        here: Option<&str>,
        presence: impl Fn(Node) -> Presence,
    ) -> Option<Self> {
        let machine = |node| cluster.placement(node).expect("it has a seat").machine.as_str();
        let up = cluster.nodes().filter(|&node| presence(node) != Presence::Down);
        let up = BTreeSet::from_iter(up.map(machine));
        let (mut missing, mut stuck) = (BTreeSet::new(), Vec::new());
        for shard in 0..cluster.shard_count() {
            let machines = |wanted| {
                let nodes = (0..cluster.seat_count()).map(|seat| Node { shard, seat });
                Vec::from_iter(nodes.filter(|&node| presence(node) == wanted).map(machine))
            };
            let (down, waiting) = (machines(Presence::Down), machines(Presence::Waiting));
            if (1..=usize::from(cluster.seat_count() / 2)).contains(&down.len())
                && !down.iter().any(|name| up.contains(name))
                && !waiting.is_empty()
                && machines(Presence::Led).is_empty()
            {
                missing.extend(down.into_iter().map(String::from));
                stuck.push(waiting);
            }
        }
        let (shards, mut places) = (stuck.len(), BTreeSet::new());
        while let Some(first) = stuck.first() {
            let reach = |name| stuck.iter().filter(|waiting| waiting.contains(&name)).count();
            let rank = |&name: &_| (Some(name) == here, reach(name), Reverse(name));
            let best = first.iter().copied().max_by_key(rank)?;
            stuck.retain(|waiting| !waiting.contains(&best));
            places.insert(best.to_owned());
        }
        (shards > 0).then_some(Self { missing, shards, places })
    }

    /// What has happened and what to do, in a few lines. `dir` stands for a machine's data folder.
    pub fn advice(&self, dir: &Path) -> String {
        let join = |names: &BTreeSet<String>, gap| Vec::from_iter(names.clone()).join(gap);
        let (machine, it, it_is) = match self.missing.len() {
            1 => ("machine", "it", "it is"),
            _ => ("machines", "them", "they are"),
        };
        format!(
            "{} {} for the missing {machine} {}, and other shards may wait in turn. Waiting loses nothing.\n\
             Bring {it} back if you can. If {it_is} gone for good, run this on {}:\n  \
             tollgate lost {} --dir {}",
            self.shards,
            if self.shards == 1 { "shard waits" } else { "shards wait" },
            join(&self.missing, " and "),
            join(&self.places, " and on "),
            join(&self.missing, " "),
            dir.display(),
        )
    }
}

/// Logs each outage that holds up this machine's start, once. It ends when its shards have leaders.
pub(crate) async fn watch(launch: &Launch, client: &Client) {
    let (mut told, mut was_missing) = (BTreeSet::new(), false);
    loop {
        sleep(WATCH_INTERVAL).await;
        let cluster = client.cluster();
        let own = cluster.nodes().filter(|&node| cluster.is_on(node, &launch.machine));
        if look_at(client, own).await.values().all(|&it| it == Presence::Led) {
            return;
        }
        // A slow start must not be made slower, so it calls every replica only if a machine stays missing.
        let is_missing = async |nodes: Vec<Node>| {
            let is_down = |node| async move { presence(client, node).await == Presence::Down };
            stream::iter(nodes).take(survey::SAMPLE_PER_MACHINE).all(is_down).await
        };
        let machines = survey::by_machine(&cluster, cluster.nodes());
        let is_missing = join_all(machines.into_iter().map(is_missing)).await.contains(&true);
        if !(std::mem::replace(&mut was_missing, is_missing) && is_missing) {
            continue;
        }
        let seen = look_at(client, cluster.nodes()).await;
        let outage = Outage::find(&cluster, Some(&launch.machine), |node| seen[&node]);
        // This machine looks missing too while it loads its books.
        let is_news = |it: &Outage| it.missing != told && !it.missing.contains(&launch.machine);
        if let Some(outage) = outage.filter(is_news) {
            outage.advice(launch.folder.path()).lines().for_each(|line| tracing::warn!("{line}"));
            told = outage.missing;
        }
    }
}

async fn look_at(client: &Client, nodes: impl Iterator<Item = Node>) -> BTreeMap<Node, Presence> {
    BTreeMap::from_iter(
        join_all(nodes.map(async |node| (node, presence(client, node).await))).await,
    )
}

/// Without a token it cannot tell whether a replica has rejoined.
async fn presence(client: &Client, node: Node) -> Presence {
    match client.ask_node(node, Request::Ping).await {
        Ok(Reply::Leadership(known)) if known.leader.is_some() => Presence::Led,
        Ok(_) => Presence::Waiting,
        Err(_) => Presence::Down,
    }
}
