//! Which replicas share a server.

use clap::ValueEnum;
use strum::EnumIter;
use tollgate_wire::Node;

/// How many shards a group of machines holds. A fourth shard has witnesses on other disks.
const SHARDS_PER_GROUP: usize = 3;

/// How a cluster's replicas are put on machines. In all but the first, machines run shared servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter, ValueEnum)]
pub enum Layout {
    /// Each replica has a process and a machine of its own.
    Separate,
    /// Shards lie on fixed groups of machines, with one machine for each seat.
    Groups,
    /// Each shard has some of its machines in common with the next.
    Overlapping,
    /// There are fewer machines than a shard has seats.
    Crowded,
    /// As groups, but the replicas of every other machine have processes of their own.
    Mixed,
}

impl Layout {
    /// The number of the shared server that first runs `node`, unless it has one of its own.
    pub(super) fn shared_server(self, node: Node, seats: u8) -> Option<usize> {
        let (shard, seat, seats) =
            (usize::from(node.shard), usize::from(node.seat), usize::from(seats));
        // Seat 0 leads, so a machine has leaders and followers.
        let in_group = shard / SHARDS_PER_GROUP * seats + (shard + seat) % seats;
        match self {
            Self::Separate => None,
            Self::Groups => Some(in_group),
            Self::Overlapping => Some((2 * shard + seat) % (seats + 2)),
            Self::Crowded => Some((shard + seat) % seats.div_ceil(2)),
            Self::Mixed => in_group.is_multiple_of(2).then_some(in_group),
        }
    }
}
