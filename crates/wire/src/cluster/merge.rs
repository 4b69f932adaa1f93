//! Combining copies of the cluster file, so that no copy can undo what another knows.
//!
//! No copy is the true one. Each fact in the file has a counter of its own, which only the owner of
//! that fact raises, and a merge keeps the higher of each:
//!
//! | fact | counter | raised by |
//! |---|---|---|
//! | which machine has a seat | the seat's generation | its shard, by committing a move |
//! | which replacement is copying a shard | the shard's `joining_version` | that shard, by committing it |
//! | which of a shard's replicas the other shards can find | the shard's `heard_of` | that shard, with a move |
//! | a machine's address and ports | the machine's version | that machine, when started with new ones |
//! | whether a machine belongs | the machine's version | the command that adds or removes it |
//! | the settings | the `revision` | the operator who edits them |
//! | how many shards there are | `doublings` | shard 0, by deciding to double |
//!
//! A removal is final, and outranks any version: the machine keeps its certificate, and could claim any.
//! It may even be given a seat, by a lie or by a move that crossed the removal. It then stays listed at
//! an address that leads nowhere, and its seat counts as a dead machine's until that is moved again.
//!
//! The `revision`, which people type, only orders the settings. So an old copy takes nobody's seat,
//! however it has been edited, and a wrong address harms only the machine that was started with it.

use std::{cmp::Ordering, collections::BTreeSet};

use super::{BadCluster, Cluster, Machine, Node};
use crate::Settings;

/// The host of a removed machine that a seat still names. No name under `invalid` resolves (RFC 6761).
const REMOVED_HOST: &str = "removed.invalid";

fn hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes"))
}

impl Cluster {
    /// Rises with every change to the shards, the seats, the joiners or the machines. It is 1 in a new cluster.
    pub fn epoch(&self) -> u64 {
        let joinings = self.shards.iter().map(|shard| &shard.joining_version);
        let versions = self.machine_versions.values().chain(joinings).copied().map(u64::from);
        let doublings = u64::from(self.doublings) << super::doubling::EPOCH_SHIFT;
        doublings + 1 + self.moves() + versions.sum::<u64>()
    }

    /// Whether it has had no revision, move or doubling, and no machine has been added or removed.
    pub fn is_unrevised(&self) -> bool {
        let has_seat = |name: &String| self.nodes().any(|node| self.is_on(node, name));
        (self.revision, self.moves(), self.doublings) == (1, 0, 0)
            && self.machine_versions.keys().all(has_seat)
    }

    /// A hash of all the counters. Copies with the same digest differ at most by a tie in their settings.
    pub fn digest(&self) -> u64 {
        let generations = self.shards.iter().flat_map(|shard| &shard.seats).map(|it| it.generation);
        let versions = self
            .known_machines()
            .map(|name| (name, self.machine_version(name), self.has_removed(name)));
        let mut bytes = Vec::new();
        let counters = (self.revision, Vec::from_iter(generations), Vec::from_iter(versions));
        let joinings = self.shards.iter().map(|it| (it.joining_version, &it.joining, &it.heard_of));
        tollgate_ledger::encode(&(counters, Vec::from_iter(joinings)), &mut bytes);
        hash(&bytes)
    }

    /// A hash of the settings, or 0 if they cannot be tied.
    pub fn settings_digest(&self) -> u64 {
        if self.may_be_tied() { hash(self.settings.to_stored().as_bytes()) } else { 0 }
    }

    /// How often a machine has been added, removed or given another address, if it is known at all.
    pub fn machine_version(&self, name: &str) -> Option<u32> {
        self.machine_versions.get(name).copied().or(self.machine(name).map(|_| 0))
    }

    /// Whether this machine once belonged to the cluster, and has been taken out.
    pub fn has_removed(&self, name: &str) -> bool {
        self.machine_versions.contains_key(name)
            && self.machine(name).is_none_or(|it| it.host == REMOVED_HOST)
    }

    /// How many machines have ever been taken out.
    pub fn removals(&self) -> u32 {
        self.machine_versions.keys().filter(|name| self.has_removed(name)).count() as u32
    }

    /// Whether the machine on which `other` has the seat of `node` has been taken out.
    pub fn has_removed_holder(&self, node: Node, other: &Self) -> bool {
        other.placement(node).is_some_and(|seat| self.has_removed(&seat.machine))
    }

    /// Whether this machine is listed, and has not been taken out.
    pub fn has_member(&self, name: &str) -> bool {
        self.machine(name).is_some() && !self.has_removed(name)
    }

    /// Adds a machine that has never belonged, with no seats.
    pub fn add_machine(&mut self, machine: Machine) {
        self.raise_version(&machine.name);
        self.machines.push(machine);
    }

    /// Removes a machine that has no seats.
    pub fn remove_machine(&mut self, name: &str) {
        self.raise_version(name);
        self.machines.retain(|machine| machine.name != name);
    }

    /// Whether `other` is a copy of this cluster's file, and so can be merged with it.
    pub fn is_same_cluster(&self, other: &Self) -> bool {
        let identity = |of: &Self| (of.dev, of.founding_shards(), of.seat_count());
        self.id == other.id && identity(self) == identity(other)
    }

    /// This copy, with all that is newer in `other`. Where the counters are equal this one stands,
    /// except that [settings are joined](Self::settings_merged_with).
    ///
    /// # Panics
    /// If they are not of the [same cluster](Self::is_same_cluster). Both must have been checked.
    #[must_use]
    pub fn merged(&self, other: &Self) -> Self {
        assert!(self.is_same_cluster(other), "only copies of one cluster file can be merged");
        if planted::bug("highest-revision-wins") && other.revision != self.revision {
            return std::cmp::max_by_key(self, other, |copy| copy.revision).clone();
        }
        let rank = |copy: &Self, name: &str| (copy.has_removed(name), copy.machine_version(name));
        let is_newer = |name: &str| rank(other, name) > rank(self, name);
        let mut merged = self.clone();
        merged.doublings = self.doublings.max(other.doublings);
        merged.shards.extend(other.shards.iter().skip(self.shards.len()).cloned());
        let seats = merged.shards.iter_mut().flat_map(|shard| &mut shard.seats);
        for (ours, theirs) in seats.zip(other.shards.iter().flat_map(|shard| &shard.seats)) {
            let is_same = (theirs.generation, &theirs.machine) == (ours.generation, &ours.machine);
            if theirs.generation > ours.generation
                || (is_same && theirs != ours && is_newer(&ours.machine))
            {
                *ours = theirs.clone();
            }
        }
        for (ours, theirs) in merged.shards.iter_mut().zip(&other.shards) {
            ours.note_heard_of(&theirs.heard_of);
            // A leader that has missed a version may give it again, so ties are broken by content.
            if (theirs.joining_version, &theirs.joining) > (ours.joining_version, &ours.joining) {
                ours.joining_version = theirs.joining_version;
                ours.joining.clone_from(&theirs.joining);
            }
        }

        for (name, &version) in &other.machine_versions {
            if is_newer(name) || Some(version) > self.machine_version(name) {
                let ours = merged.machine_versions.entry(name.clone()).or_default();
                *ours = version.max(*ours);
            }
        }
        let added = other.machines.iter().filter(|machine| self.machine(&machine.name).is_none());
        let seats = merged.shards.iter().flat_map(|shard| &shard.seats);
        let seated: BTreeSet<_> = seats.map(|seat| &seat.machine).collect();
        let latest = |machine: &Machine| {
            let name = &machine.name;
            let copy = if is_newer(name) { other } else { self };
            if !copy.has_removed(name) {
                return copy.machine(name).cloned();
            }
            let (host, zone) = (REMOVED_HOST.into(), String::new());
            seated.contains(name).then(|| Machine {
                name: name.clone(),
                host,
                zone,
                gateway_port: 1,
            })
        };
        merged.machines = self.machines.iter().chain(added).filter_map(latest).collect();

        merged.settings = self.settings_merged_with(other.revision, &other.settings);
        merged.revision = self.revision.max(other.revision);
        merged
    }

    /// This copy with all that is newer in one that came from outside, or none if nothing is.
    pub fn updated_by(&self, other: &Self) -> Result<Option<Self>, BadCluster> {
        if other == self {
            return Ok(None);
        }
        other.check()?;
        let fixed = |of: &Self| (of.root_token(), of.settings.families);
        if !self.is_same_cluster(other) || fixed(other) != fixed(self) {
            return Err(BadCluster("it describes another cluster, or another shape".into()));
        }
        // Two copies that are each within bounds may not be so together.
        let merged = Some(self.merged(other)).filter(|merged| merged != self);
        merged.map(|merged| merged.check_bounds().map(|()| merged)).transpose()
    }

    /// The later of its settings and those of another `revision`. In a tie, their [join](Settings::joined).
    pub fn settings_merged_with(&self, revision: u64, settings: &Settings) -> Settings {
        match revision.cmp(&self.revision) {
            Ordering::Greater => settings.clone(),
            Ordering::Equal if self.may_be_tied() => self.settings.joined(settings),
            Ordering::Equal | Ordering::Less => self.settings.clone(),
        }
    }

    /// Whether another copy may have reached this revision by another edit, or by a move of version 17.
    pub fn may_be_tied(&self) -> bool {
        self.revision > 1
    }

    /// This operator's copy with the settings of the one that is `known` to a machine, unless its own count.
    /// An edit of a copy that had missed a move may as well have missed other edits.
    #[must_use]
    pub fn without_edit_ignored_by(&self, known: &Self) -> Self {
        let is_ignored = self.revision == known.revision || self.moves() < known.moves();
        let Self { revision, settings, .. } = if is_ignored { known } else { self };
        Self { revision: *revision, settings: settings.clone(), ..self.clone() }
    }

    /// What `machine` goes by when it is started with the file `given`, and already knows this one.
    ///
    /// Edited addresses are taken. That of `machine` itself gets a new version, so that it spreads.
    pub fn restarted_with(&self, given: &Self, machine: &str) -> Result<Self, BadCluster> {
        if !self.is_same_cluster(given) {
            let flaw = "its ID and its numbers of shards and replicas can never change by hand";
            return Err(BadCluster(flaw.into()));
        }
        let origin = |of: &Self| (of.first_version, of.root_token(), of.restored_from.clone());
        if origin(given) != origin(self) {
            let flaw =
                "first_version, root_token_hash and restored_from can never change; undo that";
            return Err(BadCluster(flaw.into()));
        }
        if given.settings.families != self.settings.families {
            let flaw = "families cannot be edited; undo that, and lower it with `tollgate set`";
            return Err(BadCluster(flaw.into()));
        }
        self.check_removals(given)?;
        if (given.revision, given.moves()) < (self.revision, self.moves()) {
            return Ok(self.merged(&given.without_edit_ignored_by(self)));
        }
        let mut next = given.without_edit_ignored_by(self).merged(self);
        let mut is_readdressed = next.machine(machine) != self.machine(machine);
        for node in self.nodes() {
            let [old, new] = [self, &next].map(|file| file.placement(node).expect("same shape"));
            if new.generation == old.generation && new.machine != old.machine {
                return Err(BadCluster::moved_by_hand(node));
            }
            is_readdressed |=
                new.generation == old.generation && new.machine == machine && new != old;
        }
        if is_readdressed && next.machine_version(machine) == self.machine_version(machine) {
            if !planted::bug("address-without-version") {
                next.raise_version(machine);
            }
            next.check_addresses(self.nodes().filter(|&node| next.is_on(node, machine)))?;
        }
        Ok(next)
    }

    /// Fails if a machine that has seats was deleted from `given` with an editor, which leaves its
    /// version as it was. Merging that copy would remove the machine for good.
    pub fn check_removals(&self, given: &Self) -> Result<(), BadCluster> {
        let is_deleted = |name: &&String| {
            given.has_removed(name)
                && self.has_member(name)
                && given.machine_version(name) <= self.machine_version(name)
        };
        let keeps_seat = |&node: &Node| self.generation(node) > given.generation(node);
        let holders = self.nodes().filter(keeps_seat).filter_map(|node| self.placement(node));
        match holders.map(|seat| &seat.machine).find(is_deleted) {
            Some(name) => Err(BadCluster(format!(
                "machine {name} has been taken out by hand; undo that, and use `tollgate shrink`"
            ))),
            None => Ok(()),
        }
    }

    /// How many moves this copy knows of.
    fn moves(&self) -> u64 {
        self.shards.iter().flat_map(|shard| &shard.seats).map(|it| u64::from(it.generation)).sum()
    }

    fn raise_version(&mut self, name: &str) {
        let version = self.machine_versions.entry(name.into()).or_default();
        *version = version.saturating_add(1);
    }

    /// The names of the machines that belong, or once did, in order.
    pub(super) fn known_machines(&self) -> impl Iterator<Item = &str> {
        let listed = self.machines.iter().map(|machine| &machine.name);
        let names: BTreeSet<_> = listed.chain(self.machine_versions.keys()).collect();
        names.into_iter().map(String::as_str)
    }
}
