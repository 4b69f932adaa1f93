//! A replacement that copies its shard before it takes a seat.
//!
//! A shard has at most one such *joiner*. It has no place in consensus. Its entry in the cluster file
//! tells its machine to start it, and lets the shard's replicas admit it. Like a move, that entry is
//! committed by the shard itself.
//!
//! On its own machine a joiner has the seat's name, and the folder and port that it will keep. The
//! other replicas know the present holder by that name, so they address the joiner as [`Node::joiner`].

use serde::{Deserialize, Serialize};
use tollgate_ledger::ShardId;

use super::{Cluster, Machine, Node, Placement, Seat};

/// The file that a replica leaves in its folder when a joiner has taken its seat. It holds a [`LogEnd`].
pub const REPLACED_MARK: &str = "replaced";
/// The folder where damaged files go.
pub const ASIDE: &str = "aside";
/// Begins the name of each file in which a replica keeps events that its shard has lost.
pub const LOST_EVENTS: &str = "lost-events-";

/// The position of the last entry in a replaced replica's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEnd {
    /// The term of the leader that proposed the entry.
    pub term: u64,
    /// The entry's number.
    pub index: u64,
    /// The random number that names that leader's process.
    pub nonce: u64,
}

impl LogEnd {
    /// The text of the [mark](REPLACED_MARK).
    pub fn to_mark(self) -> String {
        format!("{} {} {}\n", self.term, self.index, self.nonce)
    }

    /// Reads a mark, unless it has been cut short.
    pub fn from_mark(text: &str) -> Option<Self> {
        let mut numbers = text.strip_suffix('\n')?.splitn(3, ' ');
        let mut next = || numbers.next()?.parse().ok();
        Some(Self { term: next()?, index: next()?, nonce: next()? })
    }
}

/// Where the next holder of a seat is copying the shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joining {
    /// The seat that it will take.
    pub seat: Seat,
    /// Shows that this entry was not made with an editor.
    pub checksum: String,
    /// What the seat will be. It has no seal, so nobody can take the joiner for the seat's holder.
    pub placement: Placement,
}

impl Node {
    /// The name by which a shard's replicas address its joiner. No seat has that number.
    pub fn joiner(shard: ShardId) -> Self {
        Self { shard, seat: Seat::MAX }
    }

    /// Whether this is such a name.
    pub fn is_joiner(self) -> bool {
        self.seat == Seat::MAX
    }
}

impl Cluster {
    /// The seat of `shard` that has a joiner, and where that joiner runs.
    pub fn joining(&self, shard: ShardId) -> Option<(Node, &Placement)> {
        let Joining { seat, placement, .. } =
            self.shards.get(usize::from(shard))?.joining.as_ref()?;
        let node = Node { shard, seat: *seat };
        // The seat may have moved since, or the machine have been taken out.
        let is_next = self.generation(node)?.checked_add(1) == Some(placement.generation);
        (is_next && self.has_member(&placement.machine)).then_some((node, placement))
    }

    /// Where the joiner for the seat of `node` runs, if it has one.
    pub fn joiner_of(&self, node: Node) -> Option<&Placement> {
        self.joining(node.shard).filter(|(seat, _)| *seat == node).map(|(_, placement)| placement)
    }

    /// Names a joiner for the seat of `node`, in place of any that its shard had.
    ///
    /// # Panics
    /// If there is no such seat.
    pub fn begin_joining(&mut self, node: Node, machine: &str, port: u16) {
        let generation = self.generation(node).expect("it has a seat").saturating_add(1);
        let placement = Placement { machine: machine.into(), port, generation, seal: None };
        let checksum = self.joining_checksum(node, &placement);
        self.set_joining(node.shard, Some(Joining { seat: node.seat, checksum, placement }));
    }

    /// Leaves `shard` without a joiner.
    pub fn end_joining(&mut self, shard: ShardId) {
        self.set_joining(shard, None);
    }

    /// The place that `machine` has for `node`, as the seat's holder or as its joiner.
    pub fn placement_on(&self, node: Node, machine: &str) -> Option<&Placement> {
        [self.placement(node), self.joiner_of(node)]
            .into_iter()
            .flatten()
            .find(|it| it.machine == machine)
    }

    /// This file as if the joiners on `machine` held their seats. That names the machine's folders
    /// and ports. It fails its [check](Self::check), so no other machine would accept it.
    #[must_use]
    pub fn seen_from(&self, machine: &str) -> Self {
        let mut view = self.clone();
        for (node, placement) in (0..self.shard_count()).filter_map(|shard| self.joining(shard)) {
            if placement.machine == machine {
                let shard = &mut view.shards[usize::from(node.shard)];
                shard.seats[usize::from(node.seat)] = placement.clone();
            }
        }
        view
    }

    /// Every replica, and every [joiner](Node::joiner).
    pub fn peers(&self) -> impl Iterator<Item = Node> {
        let joined = (0..self.shard_count()).filter(|&shard| self.joining(shard).is_some());
        self.nodes().chain(joined.map(Node::joiner))
    }

    /// Where one of the [peers](Self::peers) runs, and the name that it has there.
    pub fn locate(&self, peer: Node) -> Option<(Node, &Machine, &Placement)> {
        let (node, placement) = match peer.is_joiner() {
            true => self.joining(peer.shard)?,
            false => (peer, self.placement(peer)?),
        };
        Some((node, self.machine(&placement.machine)?, placement))
    }

    /// Whether the joiner of `shard`, if there is one, is as the shard named it.
    pub(super) fn is_joining_genuine(&self, shard: ShardId) -> bool {
        self.shards[usize::from(shard)].joining.as_ref().is_none_or(|joining| {
            let node = Node { shard, seat: joining.seat };
            joining.placement.seal.is_none()
                && joining.checksum == self.joining_checksum(node, &joining.placement)
        })
    }

    fn set_joining(&mut self, shard: ShardId, joining: Option<Joining>) {
        let shard = &mut self.shards[usize::from(shard)];
        if shard.joining != joining {
            shard.joining = joining;
            shard.joining_version = shard.joining_version.saturating_add(1);
        }
    }

    fn joining_checksum(&self, node: Node, placement: &Placement) -> String {
        self.checksum(node, placement, &format!("joining on port {}", placement.port))
    }
}
