//! Giving a seat to another machine, and deciding whether a caller holds the seat that it names.
//!
//! Only a shard moves its own seats, and it leaves a *seal* on each that it has moved. The seal has
//! two halves. The first is made with a key that only replicas know, so one that was away can tell a
//! real newcomer from a stranger with a certificate. The second is a checksum that anyone can verify,
//! so a seat that was moved with an editor is found when the file is read.

use std::{
    fmt,
    path::{Path, PathBuf},
    str::FromStr,
};

use serde::{Deserialize, Serialize};

use super::{BadCluster, Cluster, Machine, Node, Placement};

/// The length of a seal's halves, in hex digits.
const MAC_DIGITS: usize = 32;
const CHECKSUM_DIGITS: usize = 8;

/// What a replica says of itself when it calls another: its own part of its cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Introduction {
    /// The seat that it claims.
    pub node: Node,
    /// That seat's entry in its file.
    pub placement: Placement,
    /// The entry of the machine that it runs on.
    pub machine: Machine,
    /// The version of that entry.
    pub machine_version: u32,
}

impl Introduction {
    /// Where `up` leaves the introduction of a replica that it has found, for the servers that watch this cluster file.
    pub fn path_beside(cluster_file: &Path) -> PathBuf {
        cluster_file.with_extension("newcomer")
    }

    /// Makes it a *rumour*, which only a gateway has told of. That has no port, since the seal does not cover one.
    pub fn into_rumour(mut self) -> Self {
        self.placement.port = 0;
        self
    }

    /// Whether it is a [rumour](Self::into_rumour).
    pub fn is_rumour(&self) -> bool {
        self.placement.port == 0
    }
}

impl fmt::Display for Introduction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&toml::to_string(self).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for Introduction {
    type Err = BadCluster;

    fn from_str(text: &str) -> Result<Self, BadCluster> {
        toml::from_str(text).map_err(|error| BadCluster(error.to_string()))
    }
}

/// What a cluster file makes of an [`Introduction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Recognition {
    /// The file agrees.
    Holder,
    /// The caller holds the seat, and has an address that is newer than the file.
    Readdressed,
    /// The caller has a generation that is newer than the file, if its seal is genuine.
    Newcomer,
    /// The caller is the seat's joiner, and is known as [`Node::joiner`].
    Joiner,
    /// The caller does not hold the seat, for this reason.
    Refused(String),
}

impl Cluster {
    /// Gives the seat of `node` to a new holder. `key` is its shard's.
    ///
    /// # Panics
    /// If there is no such seat.
    pub fn move_seat(&mut self, node: Node, machine: &str, port: u16, key: &[u8; 32]) {
        let generation = self.placement(node).expect("it has a seat").generation.saturating_add(1);
        let mut placement = Placement { machine: machine.into(), port, generation, seal: None };
        placement.seal = Some(self.seal(node, &placement, &self.mac(node, &placement, key)));
        self.shards[usize::from(node.shard)].seats[usize::from(node.seat)] = placement;
        self.end_joining(node.shard);
    }

    /// How the replica `node` introduces itself, if there is such a replica.
    pub fn introduction(&self, node: Node) -> Option<Introduction> {
        let (placement, machine) = (self.placement(node)?.clone(), self.machine_of(node)?.clone());
        let machine_version = self.machine_version(&machine.name)?;
        Some(Introduction { node, placement, machine, machine_version })
    }

    /// Compares what a caller says with this file. Whether it is on that machine is for TLS to show.
    pub fn recognise(&self, caller: &Introduction) -> Recognition {
        let (node, name) = (caller.node, &caller.placement.machine);
        let Some(ours) = self.introduction(node) else {
            return Recognition::Refused(format!("this replica has no peer {node}"));
        };
        let (generation, theirs) = (ours.placement.generation, caller.placement.generation);
        Recognition::Refused(if theirs < generation {
            format!("seat {node} is in generation {generation}, not {theirs}")
        } else if self.has_removed(name) {
            format!("machine {name} has been taken out of the cluster")
        } else if self.joiner_of(node) == Some(&caller.placement) {
            return Recognition::Joiner;
        } else if theirs > generation && caller.placement.seal.is_none() {
            format!("this replica knows of no joiner for {node} on machine {name}")
        } else if theirs > generation {
            return Recognition::Newcomer;
        } else if *name != ours.machine.name {
            format!("seat {node} is on machine {}, not {name}", ours.machine.name)
        } else if caller.machine_version < ours.machine_version {
            format!("machine {name} has since been started at {}", ours.machine.host)
        } else if caller.machine_version > ours.machine_version {
            return Recognition::Readdressed;
        } else {
            return Recognition::Holder;
        })
    }

    /// This file with a [newcomer](Recognition::Newcomer) in its seat, if the shard whose `key`
    /// this is has put it there.
    pub fn with_newcomer(&self, newcomer: &Introduction, key: &[u8; 32]) -> Option<Self> {
        let Introduction { node, placement, machine, .. } = newcomer;
        let genuine = self.seal(*node, placement, &self.mac(*node, placement, key));
        // Hashes are compared in constant time.
        let hash = |seal: &str| blake3::hash(seal.as_bytes());
        let is_genuine = hash(placement.seal.as_ref()?) == hash(&genuine);
        if !is_genuine || self.recognise(newcomer) != Recognition::Newcomer {
            return None;
        }
        let mut next = self.clone();
        next.shards[usize::from(node.shard)].seats[usize::from(node.seat)] = placement.clone();
        if self.machine(&placement.machine).is_none() {
            next.machines.push(machine.clone());
        }
        next.check().is_ok().then_some(next)
    }

    /// This file with a later entry of a member that has no seats, if that is what this is.
    pub fn with_seatless(&self, machine: Machine, version: u32) -> Option<Self> {
        let name = machine.name.clone();
        if self.machine_version(&name)? >= version || self.nodes().any(|it| self.is_on(it, &name)) {
            return None;
        }
        let mut next = self.clone();
        *next.machines.iter_mut().find(|it| it.name == name)? = machine;
        next.machine_versions.insert(name, version);
        Some(next)
    }

    /// A seat of a new shard, which a doubling has copied from that `placement`. Its seal is only a checksum,
    /// since no file has an earlier holder of the seat, to which this one could be a newcomer.
    pub(super) fn inherited_seat(&self, node: Node, placement: Placement) -> Placement {
        Placement { seal: Some(self.seal(node, &placement, &"0".repeat(MAC_DIGITS))), ..placement }
    }

    /// Whether a seat has never moved, or is as its shard left it.
    pub(super) fn is_sealed(&self, node: Node, placement: &Placement) -> bool {
        match &placement.seal {
            None => placement.generation == 0,
            Some(seal) => {
                seal.get(..MAC_DIGITS).is_some_and(|mac| *seal == self.seal(node, placement, mac))
            }
        }
    }

    fn mac(&self, node: Node, placement: &Placement, key: &[u8; 32]) -> String {
        blake3::keyed_hash(key, &self.sealed_bytes(node, placement)).to_hex()[..MAC_DIGITS].into()
    }

    fn seal(&self, node: Node, placement: &Placement, mac: &str) -> String {
        format!("{mac}{}", self.checksum(node, placement, mac))
    }

    pub(super) fn checksum(&self, node: Node, placement: &Placement, more: &str) -> String {
        let hash = blake3::hash(&[&self.sealed_bytes(node, placement), more.as_bytes()].concat());
        hash.to_hex()[..CHECKSUM_DIGITS].into()
    }

    /// The port is left out, because a machine may change its own.
    fn sealed_bytes(&self, node: Node, placement: &Placement) -> Vec<u8> {
        let mut bytes = Vec::new();
        let sealed = (&self.id, node, placement.generation, &placement.machine);
        tollgate_ledger::encode(&sealed, &mut bytes);
        bytes
    }
}
