//! What an operator does to the cluster's shape, carefully or not.
//!
//! Each host is a machine of its own, and finds the others by the addresses in its own cluster file.

use std::collections::BTreeSet;

use tollgate_ledger::Term;
use tollgate_replica::Session;
use tollgate_storage::MemoryDisk;
use tollgate_wire::{Call, Cluster, Machine, Move, Node, Recognition, Request, Trouble};

use super::{Damage, Ends, HostId, Moment, Stop, World, process::Input, trace};
use crate::{
    agenda::{MS, Micros},
    paths::Path,
};

/// The operator's own connection.
pub(super) const OPERATOR: Session = Session::MAX;
/// The port of every replica.
pub(super) const PORT: u16 = 1;

pub(super) struct Operator {
    /// The file that the cluster was founded with, of which old copies lie around.
    first_file: Cluster,
    /// How many addresses have been used.
    addresses: usize,
    /// Whether the last request was refused.
    pub was_refused: bool,
    /// The moves that a leader has proposed and that may yet commit, with that leader's term.
    proposed: Vec<(Node, Term)>,
    /// The seats that have two disks. Either may take the seat from the other when it starts, so
    /// they count as bad disks until all is healed.
    contested: BTreeSet<Node>,
    /// Each host that has a twin at its own address, and those who reach it and not the twin.
    shadowed: Vec<(HostId, Ends)>,
    /// The hosts that were started with a wrong address for another.
    pub misinformed: Vec<HostId>,
}

/// What is wrong with a cluster file, besides its being the first one with a raised revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edit {
    Nothing,
    /// It has a wrong address for every other machine.
    WrongAddresses,
    /// It is given to an empty folder, which knows no better.
    EmptyFolder,
}

impl Operator {
    pub fn new(first_file: Cluster) -> Self {
        Self {
            addresses: first_file.machines.len(),
            first_file,
            was_refused: false,
            proposed: Vec::new(),
            contested: BTreeSet::new(),
            shadowed: Vec::new(),
            misinformed: Vec::new(),
        }
    }

    /// Whether the seat's present disk may yet lose it.
    pub fn is_unsettled(&self, node: Node) -> bool {
        self.is_moving(node) || self.contested.contains(&node)
    }

    fn is_moving(&self, node: Node) -> bool {
        self.proposed.iter().any(|&(moving, _)| moving == node)
    }

    fn new_machine(&mut self) -> Machine {
        self.addresses += 1;
        machine(self.addresses - 1)
    }
}

pub(super) fn machine(number: usize) -> Machine {
    let host = format!("127.0.{}.{}", number / 256, number % 256);
    Machine { name: format!("m{number}"), host, zone: "here".into(), gateway_port: 0 }
}

impl World {
    /// Gives a replica an operator's request, whatever the network is doing.
    pub fn operate(&mut self, id: HostId, request: Request) {
        self.deliver(id, Input::Call(OPERATOR, Call::Request(0, request)));
    }

    /// Whether a move may yet commit, so that nobody can say which hosts will hold the seats.
    pub fn has_uncommitted_move(&self) -> bool {
        !self.operator.proposed.is_empty()
    }

    /// Whether another host would fit, beside those that proposed moves may bring.
    pub fn has_room(&self) -> bool {
        self.hosts.len() + self.operator.proposed.len() < Ends::HOSTS_MAX
    }

    /// Asks a shard to give a seat to a new machine, and says whether its leader has proposed that.
    /// The new host starts when the move commits. The old one is neither told nor stopped.
    pub fn move_seat(&mut self, node: Node) -> bool {
        let is_awake = |&id: &HostId| self.hosts[id].is_awake(self.now);
        let Some(leader) = self.leader(node.shard).filter(is_awake) else { return false };
        let term = self.hosts[leader].replica().expect("it leads").applied().term;
        let (mut file, machine) = (self.cluster.clone(), self.operator.new_machine());
        let generation = self.hosts[self.holder(node)].generation;
        let order = Move { seat: node.seat, generation, machine: machine.name.clone(), port: PORT };
        file.add_machine(machine);
        self.operator.was_refused = false;
        for request in [Request::Reconfigure(Box::new(file)), Request::Move(order)] {
            // It may have applied the move of its own seat meanwhile, and stopped.
            if !self.hosts[leader].is_awake(self.now) {
                return false;
            }
            self.operate(leader, request);
            if self.hosts[leader].is_awake(self.now) {
                self.take_turn(leader);
            }
        }
        if self.operator.was_refused {
            self.oracle.paths.hit(Path::MoveRefused);
            return false;
        }
        self.operator.proposed.push((node, term));
        let holder = self.holder(node);
        self.hosts[holder].doubtful = true;
        let seated = self.seated(node.shard);
        let bad = seated.iter().filter(|&&id| self.hosts[id].doubtful).count();
        if bad > seated.len() / 2 {
            self.oracle.fail("seats", format!("moving {node} leaves its shard {bad} disks short"));
        }
        true
    }

    /// Whether the cluster file of host `id` has `other` in its seat, at its present address.
    pub fn knows(&self, id: HostId, other: HostId) -> bool {
        let recognition = self.hosts[id].cluster.recognise(&self.hosts[other].introduction);
        matches!(recognition, Recognition::Holder)
    }

    /// Whether a shard lacks no disks but those that moves have taken, which its leader must know of.
    pub fn lacks_only_moved_disks(&self, node: Node) -> bool {
        self.seated(node.shard).into_iter().map(|id| &self.hosts[id]).all(|host| {
            let is_moved = host.is_newcomer || self.operator.is_moving(host.node);
            !host.doubtful || (is_moved && !self.operator.contested.contains(&host.node))
        })
    }

    /// Starts the new holders of the seats whose moves have committed, and forgets lost moves.
    pub(super) fn follow_moves(&mut self) {
        for file in self.oracle.take_moves() {
            let before = self.cluster.clone();
            self.cluster = Cluster { settings: before.settings.clone(), ..before.merged(&file) };
            for node in before.nodes() {
                if self.cluster.placement(node) != before.placement(node) {
                    self.operator.proposed.retain(|&(moving, _)| moving != node);
                    self.operator.contested.remove(&node);
                    let heir = self.add_host(node, self.cluster.clone());
                    (self.hosts[heir].doubtful, self.hosts[heir].is_newcomer) = (true, true);
                    self.moments.push((Moment::Move, heir));
                }
            }
        }
        let oracle = &self.oracle;
        self.operator.proposed.retain(|&(node, term)| oracle.committed_term(node.shard) <= term);
    }

    /// Restarts a host with the cluster's first file, under a revision above every other.
    pub fn restart_with_old_file(&mut self, id: HostId, edit: Edit) {
        let mut file = self.operator.first_file.clone();
        (file.revision, file.settings) = (self.next_revision(), self.shape.settings.clone());
        match edit {
            Edit::Nothing => self.restart_with(id, &file),
            Edit::WrongAddresses => {
                let own = &self.hosts[id].introduction.machine.name;
                for other in file.machines.iter_mut().filter(|machine| machine.name != *own) {
                    other.host = other.host.replacen("127.0", "127.9", 1);
                }
                self.operator.misinformed.push(id);
                self.restart_with(id, &file);
            }
            Edit::EmptyFolder => {
                self.damage(id, Damage::Wipe, MS);
                // With any other file it would not run this replica, or not at this address.
                let host = &self.hosts[id];
                if file.introduction(host.node).as_ref() == Some(&host.introduction) {
                    self.set_cluster_file(id, file);
                    self.operator.misinformed.push(id);
                }
            }
        }
    }

    /// Copies a host's folder to a machine with another address, and starts that with an edited
    /// file. The old machine comes back after `lasting`, with its own folder and file.
    pub fn readdress(&mut self, old: HostId, lasting: Micros) {
        self.stop(old, Stop::Kill, lasting);
        let mut edited = Cluster { revision: self.next_revision(), ..self.cluster.clone() };
        let name = self.hosts[old].introduction.machine.name.clone();
        let listed = edited.machines.iter_mut().find(|machine| machine.name == name);
        listed.expect("it holds a seat").host = self.operator.new_machine().host;
        let file = self.hosts[old].cluster.restarted_with(&edited, &name).expect("it is allowed");
        self.cluster = self.cluster.merged(&file);
        self.add_rival(old, file, self.hosts[old].disk.copy());
    }

    /// Gives a host's seat, generation and even address to a second machine, with an empty disk or a
    /// copy. The hosts in `unaware` still reach the first, and all others the second.
    pub fn start_twin(&mut self, first: HostId, is_copy: bool, unaware: Ends) {
        let host = &self.hosts[first];
        let disk = if is_copy { host.disk.image().copy() } else { MemoryDisk::default() };
        self.operator.shadowed.push((first, unaware));
        self.add_rival(first, host.cluster.clone(), disk);
    }

    /// Whether a host holds its seat, and is the only one that has been given it.
    pub fn is_uncontested(&self, id: HostId) -> bool {
        let host = &self.hosts[id];
        let is_misinformed = self.operator.misinformed.contains(&id);
        self.holder(host.node) == id && !self.operator.is_unsettled(host.node) && !is_misinformed
    }

    fn add_rival(&mut self, first: HostId, file: Cluster, disk: MemoryDisk) {
        let node = self.hosts[first].node;
        let rival = self.add_host(node, file);
        trace!(self, "{} is started beside {}", self.hosts[rival], self.hosts[first]);
        (self.hosts[rival].disk, self.hosts[rival].doubtful) = (disk, true);
        self.operator.contested.insert(node);
        // Its peers may find one of the two dead while the other leads.
        self.oracle.misled = true;
    }

    /// Gives the latest file to each shard that may know no living replica of another, if `down`
    /// replicas of every shard stay down. Nothing else would help it.
    pub fn reintroduce_shards(&mut self, down: usize) {
        for shard in 0..self.shape.shards {
            let knows_enough = |id: HostId, other| {
                let known = self.seated(other).into_iter().filter(|&it| self.knows(id, it));
                other == shard || known.count() > down
            };
            let mut lost = self.seated(shard);
            lost.retain(|&id| !(0..self.shape.shards).all(|other| knows_enough(id, other)));
            if lost.len() + down >= usize::from(self.shape.seats) {
                let file = Cluster { revision: self.next_revision(), ..self.cluster.clone() };
                lost.into_iter().for_each(|id| self.restart_with(id, &file));
            }
        }
    }

    /// Does what the logs ask for: stops one of each pair of twins, and corrects wrong files.
    pub fn correct_mistakes(&mut self) {
        for (id, _) in std::mem::take(&mut self.operator.shadowed) {
            self.hosts[id].has_left = true;
            self.stop(id, Stop::Kill, MS);
        }
        self.find_addresses();
        for id in std::mem::take(&mut self.operator.misinformed) {
            self.restart_with_latest_file(id);
        }
    }

    /// Does what a replica's status asks for, in the two cases that only an operator can end.
    pub(super) fn apply_remedy(&mut self, id: HostId, trouble: Option<Trouble>) {
        let knows_nobody =
            || self.hosts[id].routes.values().all(|&peer| peer == id || self.hosts[peer].has_left);
        if trouble == Some(Trouble::Superseded) {
            // Its twin may then meet the same fate.
            self.oracle.paths.hit(Path::TwinSuperseded);
            self.stop(id, Stop::Kill, 500 * MS);
        } else if matches!(trouble, Some(Trouble::MissedMove { .. })) && knows_nobody() {
            self.restart_with_latest_file(id);
        }
    }

    /// Restarts the holder of each seat that had two disks, since it may have been superseded
    /// without knowing. Once it has rejoined, it is as good as any.
    pub(super) fn end_contests(&mut self) {
        self.correct_mistakes();
        for node in std::mem::take(&mut self.operator.contested) {
            self.stop(self.holder(node), Stop::Kill, MS);
        }
    }

    /// The host that `from` reaches when it dials the address that its file gives for `node`.
    pub(super) fn find_address(&self, from: HostId, node: Node) -> Option<HostId> {
        let wanted = self.hosts[from].cluster.machine_of(node)?;
        let is_there = |&id: &HostId| self.hosts[id].introduction.machine.host == wanted.host;
        let mut there = self.holders_of(node).iter().copied().filter(is_there);
        let is_reached = |id| self.operator.shadowed.iter().any(|it| it.0 == id && it.1.has(from));
        there.clone().find(|&id| is_reached(id)).or(there.next_back())
    }

    fn restart_with_latest_file(&mut self, id: HostId) {
        self.restart_with(id, &Cluster { revision: self.next_revision(), ..self.cluster.clone() });
    }

    fn restart_with(&mut self, id: HostId, given: &Cluster) {
        let host = &self.hosts[id];
        let file = host.cluster.restarted_with(given, &host.introduction.machine.name);
        let file = file.expect("it moves no seat by hand");
        self.oracle.revised(host, &host.cluster, &file);
        self.set_cluster_file(id, file);
        self.stop(id, Stop::Kill, MS);
    }

    fn next_revision(&self) -> u64 {
        let files = self.hosts.iter().map(|host| &host.cluster).chain([&self.cluster]);
        files.map(|file| file.revision.saturating_add(1)).max().expect("there is a file")
    }
}
