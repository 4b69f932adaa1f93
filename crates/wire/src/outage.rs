//! Which missing machines keep shards from electing leaders, and what to run where.

use std::{cmp::Reverse, collections::BTreeSet, path::Path};

use crate::{Cluster, Node};

/// What an operator can see of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// It does not answer.
    Down,
    /// It does not answer, but its machine runs.
    Starting,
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
                && machines(Presence::Starting).is_empty()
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
