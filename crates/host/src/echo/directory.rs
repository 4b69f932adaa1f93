//! Which host runs each seat, as their echoes have told, and how quickly each answers.
//!
//! The cluster file gives only the machine, which may have one host, one for each event loop, or one
//! for each replica. A wrong entry costs a round, and never an answer.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tollgate_consensus::MAX_SEATS;
use tollgate_ledger::ShardId;
use tollgate_replica::echo::{HostId, Serial, Views};
use tollgate_wire::{Cluster, LoopId, Node};

pub(super) struct Directory {
    /// By shard and seat.
    homes: Vec<[Home; MAX_SEATS]>,
    hosts: BTreeMap<HostId, Known>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Home {
    /// No host has claimed the seat, though it may have been asked for since this time.
    Unclaimed(Option<Instant>),
    At {
        host: HostId,
        has_view: bool,
    },
}

struct Known {
    version: u64,
    views: Views,
    /// How long its echoes have lately taken, and since when it has owed one.
    time: Duration,
    owes_since: Option<Instant>,
}

/// One ping of a round.
#[derive(Debug, PartialEq)]
pub(crate) struct Target {
    pub to: Node,
    /// The version of that host's views that we have.
    pub known: Option<Serial>,
    pub owes_since: Instant,
}

impl Home {
    fn host(self) -> Option<HostId> {
        if let Self::At { host, .. } = self { Some(host) } else { None }
    }
}

impl Directory {
    pub fn new(shards: u16) -> Self {
        Self { homes: vec![[Home::Unclaimed(None); _]; shards.into()], hosts: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.hosts.len()
    }

    /// The views that have exactly this version, if their host runs `sender`.
    pub fn views(&self, version: Serial, sender: Node) -> Option<Views> {
        let known = self.hosts.get(&version.host)?;
        (known.version == version.number && self.home(sender).host() == Some(version.host))
            .then(|| known.views.clone())
    }

    pub fn learn(&mut self, Serial { host, number: version }: Serial, views: &Views) {
        let earlier = self.hosts.get(&host);
        let is_at_home = || views.iter().all(|(node, _)| self.home(*node).host() == Some(host));
        if earlier.is_some_and(|it| it.version > version || (it.version == version && is_at_home()))
        {
            return;
        }
        let time = earlier.map_or(Duration::ZERO, |it| it.time);
        self.hosts.insert(host, Known { version, views: views.clone(), time, owes_since: None });
        for home in self.homes.as_flattened_mut().iter_mut().filter(|it| it.host() == Some(host)) {
            *home = Home::Unclaimed(None);
        }
        for (node, view) in views.iter() {
            *self.home_mut(*node) = Home::At { host, has_view: view.is_some() };
        }
        let homes = self.homes.as_flattened();
        self.hosts.retain(|host, _| homes.iter().any(|it| it.host() == Some(*host)));
    }

    /// An echo of `host` has come, so long after its ping.
    pub fn note_echo(&mut self, host: HostId, time: Duration) {
        if let Some(known) = self.hosts.get_mut(&host) {
            known.time = if known.time.is_zero() { time } else { (known.time * 3 + time) / 4 };
            known.owes_since = None;
        }
    }

    fn home(&self, node: Node) -> Home {
        self.homes[usize::from(node.shard)][usize::from(node.seat)]
    }

    fn home_mut(&mut self, node: Node) -> &mut Home {
        &mut self.homes[usize::from(node.shard)][usize::from(node.seat)]
    }

    /// How long a view of this seat is likely to take.
    pub fn delay(&self, now: Instant, node: Node) -> Duration {
        let Home::At { host, has_view: true } = self.home(node) else { return Duration::MAX };
        let Known { time, owes_since, .. } = self.hosts[&host];
        owes_since.map_or(time, |since| time.max(now - since))
    }

    /// Whom to ping in this round for the views of these seats. Each owes an echo from now on.
    ///
    /// A ping is addressed to a replica, and is lost if that one has stopped. So a host's replicas take
    /// turns. A machine's unclaimed seats are taken to be divided as ours are: among loops like
    /// `own_loop`, or else one to a host.
    pub fn ping(
        &mut self,
        now: Instant,
        (cluster, own_loop): (&Cluster, Option<LoopId>),
        round: Serial,
        seats: impl IntoIterator<Item = Node>,
    ) -> Vec<Target> {
        let part = |shard: ShardId| {
            own_loop.map_or(shard.into(), |it| it.for_shard(shard, cluster.shard_count()).index())
        };
        let mut hosts = Vec::new();
        let mut unclaimed = BTreeMap::<_, Vec<_>>::new();
        for node in seats {
            match self.home_mut(node) {
                Home::At { host, .. } if *host == round.host || hosts.contains(host) => {}
                Home::At { host, .. } => hosts.push(*host),
                Home::Unclaimed(since) => {
                    let guess = (cluster.placement(node).map(|it| &it.machine), part(node.shard));
                    unclaimed.entry(guess).or_default().push((node, *since.get_or_insert(now)));
                }
            }
        }
        let turn = round.number as usize;
        let known = hosts.into_iter().map(|host| {
            let it = self.hosts.get_mut(&host).expect("it has claimed a seat");
            Target {
                to: it.views[turn % it.views.len()].0,
                known: Some(Serial { host, number: it.version }),
                owes_since: *it.owes_since.get_or_insert(now),
            }
        });
        let guessed = unclaimed.values().map(|nodes| {
            let (to, owes_since) = nodes[turn % nodes.len()];
            Target { to, known: None, owes_since }
        });
        known.chain(guessed).collect()
    }
}
