//! Which host runs each seat, as their echoes have told.
//!
//! The cluster file gives only the machine, which may have one host, one for each event loop, or one
//! for each replica. A wrong entry costs a round, and never an answer.

use std::collections::BTreeMap;

use tollgate_consensus::MAX_SEATS;
use tollgate_replica::echo::{HostId, Serial, Views};
use tollgate_wire::{Cluster, Node};

pub(super) struct Directory {
    /// By shard and seat, the host that has last claimed it.
    homes: Vec<[Option<HostId>; MAX_SEATS]>,
    /// The latest views of each of those, with their version.
    hosts: BTreeMap<HostId, (u64, Views)>,
}

impl Directory {
    pub fn new(cluster: &Cluster) -> Self {
        Self { homes: vec![[None; _]; cluster.shard_count().into()], hosts: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    /// The views that have exactly this version, if their host runs `sender`.
    pub fn views(&self, version: Serial, sender: Node) -> Option<Views> {
        let (number, views) = self.hosts.get(&version.host)?;
        (*number == version.number && self.home(sender) == Some(version.host))
            .then(|| views.clone())
    }

    pub fn learn(&mut self, Serial { host, number }: Serial, views: &Views) {
        if self.hosts.get(&host).is_some_and(|(known, _)| *known > number) {
            return;
        }
        let earlier = self.hosts.insert(host, (number, views.clone()));
        let is_known = earlier.is_some_and(|(_, known)| Views::ptr_eq(&known, views));
        if is_known && views.iter().all(|(node, _)| self.home(*node) == Some(host)) {
            return;
        }
        for home in self.homes.as_flattened_mut() {
            home.take_if(|it| *it == host);
        }
        for (node, _) in views.iter() {
            self.homes[usize::from(node.shard)][usize::from(node.seat)] = Some(host);
        }
        self.hosts.retain(|host, _| self.homes.as_flattened().contains(&Some(*host)));
    }

    fn home(&self, node: Node) -> Option<HostId> {
        self.homes[usize::from(node.shard)][usize::from(node.seat)]
    }

    /// Whom to ping in this round for the views of these seats, and the version that each need not send.
    ///
    /// A ping is addressed to a replica, and is lost if that one has stopped. So a host's replicas take
    /// turns, and so do those of a machine that no host has claimed.
    pub fn targets(
        &self,
        cluster: &Cluster,
        round: Serial,
        seats: impl Iterator<Item = Node>,
    ) -> Vec<(Node, Option<Serial>)> {
        let mut hosts = Vec::new();
        let mut unclaimed = BTreeMap::<_, Vec<_>>::new();
        for node in seats {
            match self.home(node) {
                Some(host) if host == round.host || hosts.contains(&host) => {}
                Some(host) => hosts.push(host),
                None => {
                    let machine = cluster.placement(node).map(|it| &it.machine);
                    unclaimed.entry(machine).or_default().push(node);
                }
            }
        }
        let turn = round.number as usize;
        let known = hosts.into_iter().map(|host| {
            let (number, views) = &self.hosts[&host];
            (views[turn % views.len()].0, Some(Serial { host, number: *number }))
        });
        known.chain(unclaimed.values().map(|nodes| (nodes[turn % nodes.len()], None))).collect()
    }
}
