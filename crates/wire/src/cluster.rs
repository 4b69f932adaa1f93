//! The cluster file: which replica runs where. It holds no secret, and every machine has a copy.

mod bounds;
mod doubling;
mod joining;
mod loop_id;
mod merge;
mod sealed;
mod seats;
mod server_id;
mod stored;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    str::FromStr,
};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tollgate_ledger::{ShardId, ShardMap, Stage, TokenHash, Version};
use toml::de::{DeTable, DeValue};

pub use self::{
    joining::{ASIDE, Joining, LOST_EVENTS, LogEnd, REPLACED_MARK},
    loop_id::LoopId,
    seats::{Introduction, Recognition},
    server_id::{ProcessId, ServerId, ServerInfo},
};
use crate::Settings;

/// A replica's place within its shard, from zero. Seat 0 leads whenever it can, unless it is away from home.
pub type Seat = u8;

/// So much of an ID is random, and names its ledger.
const LEDGER_CHARS: usize = 12;

/// Names a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node {
    /// Its shard.
    pub shard: ShardId,
    /// Its seat there.
    pub seat: Seat,
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.shard, self.seat)
    }
}

impl FromStr for Node {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let node = |(shard, seat): (&str, &str)| {
            Some(Self { shard: shard.parse().ok()?, seat: seat.parse().ok()? })
        };
        text.split_once('.').and_then(node).ok_or("a replica is SHARD.SEAT, such as 2.0")
    }
}

/// A whole cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Cluster {
    /// Random, so that nothing of another cluster is mistaken for this one's.
    pub id: String,
    /// Only an operator raises it, with each edit. It decides whose settings count, and nothing else.
    pub revision: u64,
    /// A dev cluster is open, listens on loopback only, and takes faults.
    #[serde(default)]
    pub dev: bool,
    /// How often its shards have been doubled. Tollgate keeps this count, and it is not to be edited.
    #[serde(default, skip_serializing_if = "doubling::is_zero")]
    pub doublings: u8,
    /// The hash, in hex, of the token that has every scope until it is revoked. A cluster with
    /// none has neither tokens nor TLS.
    pub root_token_hash: Option<String>,
    /// The ID of the backup that its books begin with. No replica may be founded on anything else.
    pub restored_from: Option<String>,
    /// The version that its books begin with. It never changes, and `d3b4137` wrote none.
    pub first_version: Option<Version>,
    /// What can be tuned.
    #[serde(default)]
    pub settings: Settings,
    /// The machines.
    pub machines: Vec<Machine>,
    /// By name, how often a machine has been added, removed or given another address. Tollgate
    /// keeps these counts, and they are not to be edited.
    #[serde(default)]
    pub machine_versions: BTreeMap<String, u32>,
    /// The shards, in order.
    pub shards: Vec<Shard>,
}

/// A machine that runs replicas and a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// Its name in this file.
    pub name: String,
    /// The name or address at which others reach it.
    pub host: String,
    /// Machines that may fail together share a zone. In a cluster with homes, it is a region.
    pub zone: String,
    /// The port of its gateway.
    pub gateway_port: u16,
}

impl Machine {
    /// Its gateway's host and port, as they stand in a URL.
    pub fn gateway(&self) -> String {
        let Self { host, gateway_port: port, .. } = self;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }
}

/// One shard's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    /// How often `joining` has changed.
    #[serde(default)]
    pub joining_version: u32,
    /// By seat, the latest generation that every other shard is known to have heard of. A seat that is
    /// left out has 0.
    #[serde(default)]
    pub heard_of: Vec<u32>,
    /// By seat.
    pub seats: Vec<Placement>,
    /// A replacement that is copying the shard. Read it with [`Cluster::joining`].
    pub joining: Option<Joining>,
}

impl Shard {
    /// A shard of a new cluster.
    pub fn new(seats: Vec<Placement>) -> Self {
        Self { joining_version: 0, heard_of: Vec::new(), seats, joining: None }
    }

    /// The generation of each seat.
    pub fn generations(&self) -> Vec<u32> {
        self.seats.iter().map(|placement| placement.generation).collect()
    }

    /// Raises [`heard_of`](Self::heard_of) to these generations.
    pub fn note_heard_of(&mut self, generations: &[u32]) {
        self.heard_of.resize(self.heard_of.len().max(generations.len()), 0);
        for (ours, &theirs) in self.heard_of.iter_mut().zip(generations) {
            *ours = theirs.max(*ours);
        }
    }
}

/// Where one replica runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
    /// The machine's name.
    pub machine: String,
    /// The port for peers and clients alike.
    pub port: u16,
    /// Goes up each time the seat moves, which fences out its earlier holders.
    #[serde(default)]
    pub generation: u32,
    /// Shows that the shard itself gave this generation to this machine. Generation 0 has none.
    pub seal: Option<String>,
}

impl Placement {
    /// Where a seat is in a new cluster.
    pub fn first(machine: impl Into<String>, port: u16) -> Self {
        Self { machine: machine.into(), port, generation: 0, seal: None }
    }
}

/// What is wrong with a cluster file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the cluster file is wrong: {0}")]
pub struct BadCluster(pub String);

impl BadCluster {
    fn moved_by_hand(node: Node) -> Self {
        Self(format!("replica {node} has been moved by hand; undo that, and use `tollgate move`"))
    }
}

impl Cluster {
    /// The URL of a machine's gateway.
    pub fn gateway_url(&self, machine: &Machine) -> String {
        let scheme = if self.root_token_hash.is_some() { "https" } else { "http" };
        format!("{scheme}://{}", machine.gateway())
    }

    /// The most shards that a cluster can have.
    pub const SHARDS_MAX: usize = 1024;

    /// How many shards there are.
    pub fn shard_count(&self) -> u16 {
        self.shards.len() as u16
    }

    /// Where its wallets live.
    pub fn shard_map(&self) -> ShardMap {
        ShardMap::first(self.shard_count())
    }

    /// How many replicas each shard has.
    pub fn seat_count(&self) -> u8 {
        self.shards[0].seats.len() as u8
    }

    /// The stage to which each shard's first leader takes its books.
    pub fn first_stage(&self) -> Stage {
        self.first_version.map(Stage::at).unwrap_or_default()
    }

    /// The end of a cluster's ID, which every cluster that is [restored](Self::descend_from) from it shares.
    pub fn ledger_of(id: &str) -> String {
        let end =
            String::from_iter(id.chars().skip(id.chars().count().saturating_sub(LEDGER_CHARS)));
        format!("{end:0>LEDGER_CHARS$}")
    }

    /// Makes the ID of this new cluster say that it goes on with the ledger of the cluster `ancestor`.
    pub fn descend_from(&mut self, ancestor: &str) {
        let own = self.id.len() - Self::ledger_of(&self.id).len();
        self.id.replace_range(own.., &Self::ledger_of(ancestor));
    }

    /// Whether it began with a backup, and no program from before version 18 has been part of it.
    pub fn is_restored_under_version_18(&self) -> bool {
        self.restored_from.is_some() && self.first_stage().active >= tollgate_ledger::VERSION_18
    }

    /// Every replica.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let seats = self.seat_count();
        (0..self.shard_count())
            .flat_map(move |shard| (0..seats).map(move |seat| Node { shard, seat }))
    }

    /// Where a replica runs, if there is such a replica.
    pub fn placement(&self, node: Node) -> Option<&Placement> {
        self.shards.get(usize::from(node.shard))?.seats.get(usize::from(node.seat))
    }

    /// How often a replica's seat has moved, if there is such a replica.
    pub fn generation(&self, node: Node) -> Option<u32> {
        self.placement(node).map(|placement| placement.generation)
    }

    /// The machine with this name.
    pub fn machine(&self, name: &str) -> Option<&Machine> {
        self.machines.iter().find(|machine| machine.name == name)
    }

    /// The machine that a replica runs on, if there is such a replica.
    pub fn machine_of(&self, node: Node) -> Option<&Machine> {
        self.machine(&self.placement(node)?.machine)
    }

    /// Whether there is such a replica, and it is on this machine.
    pub fn is_on(&self, node: Node, machine: &str) -> bool {
        self.placement(node).is_some_and(|placement| placement.machine == machine)
    }

    /// A replica's host and port, if there is such a replica.
    pub fn address(&self, node: Node) -> Option<(&str, u16)> {
        Some((&self.machine_of(node)?.host, self.placement(node)?.port))
    }

    /// Whether one of the [peers](Self::peers) has another holder or address here than it had `before`.
    pub fn has_moved(&self, node: Node, before: &Self) -> bool {
        let [now, then] = [self, before].map(|file| {
            let (node, machine, placement) = file.locate(node)?;
            Some((node, placement.generation, &machine.name, &machine.host, placement.port))
        });
        now != then
    }

    /// The hash of the root token, if the cluster has tokens and TLS.
    pub fn root_token(&self) -> Option<TokenHash> {
        let hash = blake3::Hash::from_hex(self.root_token_hash.as_ref()?);
        Some(hash.expect("the cluster file was checked").into())
    }

    /// Finds what would keep the cluster from working. Call it on any that came from outside.
    pub fn check(&self) -> Result<(), BadCluster> {
        let wrong = |flaw: String| Err(BadCluster(flaw));
        if !(1..=Self::SHARDS_MAX).contains(&self.shards.len()) {
            return wrong(format!("there must be 1 to {} shards", Self::SHARDS_MAX));
        }
        let seats = self.shards[0].seats.len();
        if ![1, 3, 5].contains(&seats) || self.shards.iter().any(|each| each.seats.len() != seats) {
            return wrong("all shards must have the same number of replicas: 1, 3 or 5".into());
        }
        if self.root_token_hash.as_ref().is_some_and(|hex| blake3::Hash::from_hex(hex).is_err()) {
            return wrong("root_token_hash must be 64 hex digits".into());
        }
        if !self.settings.families(self.shard_count()).fit(self.shard_count()) {
            return wrong(format!(
                "families must be a multiple of the {} shards",
                self.shards.len()
            ));
        }
        self.settings.homes.check_shards(self.shard_count()).map_err(BadCluster)?;
        self.check_bounds()?;
        self.check_doublings()?;
        let names: BTreeSet<_> = self.machines.iter().map(|machine| &machine.name).collect();
        if names.len() < self.machines.len() {
            return wrong("two machines have the same name".into());
        }
        for node in self.nodes() {
            let Some((host, _)) = self.address(node) else {
                return wrong(format!("replica {node} is on a machine that is not listed"));
            };
            if !self.is_sealed(node, self.placement(node).expect("it has an address")) {
                return Err(BadCluster::moved_by_hand(node));
            }
            if self.dev && !host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback()) {
                return wrong(format!("a dev cluster runs on loopback only, not on {host}"));
            }
        }
        if let Some(shard) = (0..self.shard_count()).find(|&it| !self.is_joining_genuine(it)) {
            return wrong(format!("`joining` of shard {shard} has been edited; undo that"));
        }
        // Two shards may later commit moves to one port. That must stop one replica, and not all.
        if self.epoch() == 1 {
            self.check_addresses(self.nodes())?;
        }
        if !self.dev && self.settings.simulated_rtt_us > 0 {
            return wrong("simulated_rtt_us is for dev clusters only".into());
        }
        if !self.dev && self.settings.retention_hours.is_some_and(|hours| hours < 24.0) {
            return wrong("retention_hours must be at least 24, except on a dev cluster".into());
        }
        if let Some(flaw) = self.settings.store.as_ref().and_then(|it| it.flaw(self.dev)) {
            return wrong(flaw.into());
        }
        self.settings.flaw().map_or(Ok(()), |flaw| wrong(flaw.into()))
    }

    /// Fails if one of `nodes` shares its host and port with another peer, or with a gateway.
    pub fn check_addresses(&self, nodes: impl IntoIterator<Item = Node>) -> Result<(), BadCluster> {
        let gateways = self.machines.iter().map(|each| (each.host.as_str(), each.gateway_port));
        let mut users = BTreeMap::<_, u32>::new();
        let address = |peer| self.locate(peer).map(|(_, on, at)| (on.host.as_str(), at.port));
        for address in self.peers().filter_map(address).chain(gateways) {
            *users.entry(address).or_default() += 1;
        }
        match nodes.into_iter().filter_map(address).find(|it| users[it] > 1) {
            Some((host, port)) => Err(BadCluster(format!("{host}:{port} is used twice"))),
            None => Ok(()),
        }
    }
}

impl FromStr for Cluster {
    type Err = BadCluster;

    fn from_str(text: &str) -> Result<Self, BadCluster> {
        let cluster: Self = parse_toml(text, Settings::RETIRED)?;
        cluster.check().map(|()| cluster)
    }
}

/// Reads a document as if its `[settings]` lacked those that are `retired`.
fn parse_toml<T: DeserializeOwned>(text: &str, retired: &[&str]) -> Result<T, BadCluster> {
    // The parser's own report quotes the line, and a secret's file may have been given by mistake.
    let describe = |error: toml::de::Error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        let line = 1 + before.filter(|&byte| byte == b'\n').count();
        BadCluster(format!("line {line}: {}", error.message()))
    };
    let mut document = DeTable::parse(text).map_err(describe)?;
    for name in retired {
        remove_key(document.get_mut(), &format!("settings.{name}"));
    }
    T::deserialize(toml::Deserializer::from(document)).map_err(describe)
}

fn remove_key(table: &mut DeTable<'_>, dotted: &str) {
    let Some((first, rest)) = dotted.split_once('.') else {
        table.remove(dotted);
        return;
    };
    if let Some(DeValue::Table(inner)) = table.get_mut(first).map(toml::Spanned::get_mut) {
        remove_key(inner, rest);
    }
}

impl fmt::Display for Cluster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A start writes this file before a server can refuse a folder of an earlier format, and the
        // release that must then run again does not know this field. Serde could skip it only by
        // skipping it in the protocol too, whose encoding has no optional fields.
        f.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?.replace("heard_of = []\n", ""))
    }
}
