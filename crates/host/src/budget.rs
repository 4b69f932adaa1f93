//! How the replicas of a server share its memory, and take turns at snapshots.
//!
//! Half of each pool is divided evenly, and a replica can always have its share. It may also take
//! what is free of the other half, but only while it holds less than that. This is the dynamic
//! threshold of network switches: one replica gets much, many get equal parts, and some stays free.
//!
//! The accounts change only between turns. Turns on several event loops at once count on the same
//! free room, so a limit can be exceeded by what one turn of each other loop takes.

use std::{
    cmp::Reverse,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use tollgate_ledger::Footprint;
use tollgate_replica::{Allowance, FetchTurn, Room, Urgency, Usage};
use tollgate_wire::{Node, RoomStatus};

/// How many replicas may have their books frozen for a snapshot.
pub const FROZEN_MAX: usize = 8;

/// Charges for bytes change in steps of about this part of a replica's share.
const GRAINS_PER_SHARE: usize = 32;

/// The sizes of a server's pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pools {
    /// For log entries in memory.
    pub log_bytes: usize,
    /// For what leaders hold on behalf of clients.
    pub request_bytes: usize,
    /// For the books of all replicas, in wallets. It is `usize::MAX` for a server without a budget.
    pub wallets: usize,
    /// How many snapshots are fetched at a time, and how many are sent. As many again are sent to
    /// replicas that a majority needs, and as many again to those whose shards have stalled for them.
    pub copies: usize,
}

impl Default for Pools {
    fn default() -> Self {
        Self { log_bytes: 384 << 20, request_bytes: 256 << 20, wallets: 42 << 20, copies: 4 }
    }
}

/// What one replica is charged with.
#[derive(Clone, Copy, Default)]
pub(crate) struct Charge {
    usage: Usage,
    /// The part of its log that was beyond its share.
    borrowed_log_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Budget {
    pools: Pools,
    replicas: Sum,
    /// The sums of all charges.
    borrowed_log_bytes: Sum,
    request_bytes: Sum,
    size_in_wallets: Sum,
    wallets: Sum,
    incoming_size_in_wallets: Sum,
    incoming_wallets: Sum,
    incoming_page_bytes: Sum,
    frozen: Sum,
    snapshot_transfers: Sum,
    needed_snapshot_transfers: Sum,
    stalled_snapshot_transfers: Sum,
    /// The replicas that want a snapshot. Only the first few may fetch.
    fetchers: Mutex<Queue>,
}

#[derive(Default)]
struct Sum(AtomicUsize);

impl Sum {
    fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Most turns change nothing, and then leave the sum in the other cores' caches.
    fn replace(&self, old: usize, new: usize) {
        if old != new {
            self.0.fetch_add(new.wrapping_sub(old), Relaxed);
        }
    }
}

/// `bytes`, rounded down to a small part of a replica's `share`. A busy leader's would otherwise change in
/// every turn, and every turn of the server's other loops would miss the sums in its cache.
fn rounded(bytes: usize, share: usize) -> usize {
    bytes & !((share / GRAINS_PER_SHARE).next_power_of_two() - 1)
}

impl Budget {
    pub fn new(pools: Pools) -> Self {
        Self { pools, ..Self::default() }
    }

    pub fn add_replica(&self) {
        self.replicas.replace(0, 1);
    }

    /// Takes back a replica's charge, and gives what [`Self::charge`] does.
    pub fn remove_replica(&self, node: Node, charge: &mut Charge) -> Vec<Node> {
        self.replicas.replace(1, 0);
        self.charge(node, charge, Usage::default())
    }

    /// The allowance of a replica that is charged with `own`.
    pub fn allowance(&self, node: Node, own: &Charge) -> Allowance {
        let replicas = self.replicas.get();
        let wallets_max = self.pools.wallets;
        let may_double = self.size_in_wallets.get() <= wallets_max / 2;
        if replicas == 1 {
            return Allowance { may_double, wallets_max, ..Allowance::UNLIMITED };
        }
        let Pools { log_bytes, request_bytes, copies, .. } = self.pools;
        let has_turn =
            own.usage.fetch.is_some() && self.fetchers().first(copies).any(|it| it == node);
        let limit = |pool: usize, taken| share(pool, replicas) + (pool / 2).saturating_sub(taken);
        Allowance {
            log_share_bytes: share(log_bytes, replicas),
            log_bytes: limit(log_bytes, self.borrowed_log_bytes.get()),
            request_bytes: limit(request_bytes, self.request_bytes.get()),
            room: self.room(),
            may_double,
            wallets_max,
            neighbours: Some(self.neighbours_of(&own.usage)),
            may_freeze: !self.is_frozen_at_limit(),
            fetch: if has_turn { FetchTurn::Now } else { FetchTurn::NotNow },
            snapshot_transfers: copies
                .saturating_sub(self.snapshot_transfers.get() - own.usage.snapshot_transfers),
            needed_snapshot_transfers: copies.saturating_sub(
                self.needed_snapshot_transfers.get() - own.usage.needed_snapshot_transfers,
            ),
            stalled_snapshot_transfers: copies.saturating_sub(
                self.stalled_snapshot_transfers.get() - own.usage.stalled_snapshot_transfers,
            ),
        }
    }

    fn neighbours_of(&self, own: &Usage) -> Footprint {
        let others =
            |all: usize, has: usize, incoming| (all as u64).saturating_sub(has as u64 + incoming);
        let size = self.size_in_wallets.get() + self.incoming_size_in_wallets.get();
        let wallets = self.wallets.get() + self.incoming_wallets.get();
        Footprint {
            size_in_wallets: others(size, own.size_in_wallets, own.incoming.size_in_wallets),
            wallets: others(wallets, own.wallets, own.incoming.wallets),
            page_bytes: others(self.incoming_page_bytes.get(), 0, own.incoming.page_bytes),
        }
    }

    /// Holds can always have an eighth of the pool. Wallets never go away, and so would stop them for good.
    fn room(&self) -> Room {
        let size = self.size_in_wallets.get();
        if size < self.pools.wallets {
            Room::WalletsAndHolds
        } else if size.saturating_sub(self.wallets.get())
            < self.pools.wallets / RoomStatus::BUDGET_PER_HOLDS as usize
        {
            Room::Holds
        } else {
            Room::Nothing
        }
    }

    pub fn is_frozen_at_limit(&self) -> bool {
        self.frozen.get() >= FROZEN_MAX
    }

    /// Replaces a replica's charge. Gives the replicas that may now fetch and could not before,
    /// or the other way round.
    pub fn charge(&self, node: Node, charge: &mut Charge, mut usage: Usage) -> Vec<Node> {
        let Pools { log_bytes, request_bytes, .. } = self.pools;
        let replicas = self.replicas.get();
        let borrowed_log_bytes = usage.log_bytes.saturating_sub(share(log_bytes, replicas));
        let borrowed_log_bytes = rounded(borrowed_log_bytes, share(log_bytes, replicas));
        usage.request_bytes = rounded(usage.request_bytes, share(request_bytes, replicas));
        let old = std::mem::replace(charge, Charge { usage, borrowed_log_bytes });
        self.borrowed_log_bytes.replace(old.borrowed_log_bytes, borrowed_log_bytes);
        self.request_bytes.replace(old.usage.request_bytes, usage.request_bytes);
        self.size_in_wallets.replace(old.usage.size_in_wallets, usage.size_in_wallets);
        self.wallets.replace(old.usage.wallets, usage.wallets);
        let (was, is) = (old.usage.incoming, usage.incoming);
        self.incoming_size_in_wallets
            .replace(was.size_in_wallets as usize, is.size_in_wallets as usize);
        self.incoming_wallets.replace(was.wallets as usize, is.wallets as usize);
        self.incoming_page_bytes.replace(was.page_bytes as usize, is.page_bytes as usize);
        self.frozen.replace(old.usage.is_frozen.into(), usage.is_frozen.into());
        self.snapshot_transfers.replace(old.usage.snapshot_transfers, usage.snapshot_transfers);
        self.needed_snapshot_transfers
            .replace(old.usage.needed_snapshot_transfers, usage.needed_snapshot_transfers);
        self.stalled_snapshot_transfers
            .replace(old.usage.stalled_snapshot_transfers, usage.stalled_snapshot_transfers);
        if usage.fetch == old.usage.fetch {
            return Vec::new();
        }
        self.fetchers().update(node, usage.fetch, self.pools.copies)
    }

    fn fetchers(&self) -> MutexGuard<'_, Queue> {
        self.fetchers.lock().expect("no holder panics")
    }
}

/// Replicas that wait for their turn: the most urgent first, and otherwise in the order in which they came.
#[derive(Default)]
struct Queue(Vec<(Node, Urgency)>);

impl Queue {
    /// Gives the replicas that this brings into the first `places`, or pushes out of them.
    fn update(&mut self, node: Node, urgency: Option<Urgency>, places: usize) -> Vec<Node> {
        let before: Vec<_> = self.first(places).collect();
        match (self.0.iter().position(|(it, _)| *it == node), urgency) {
            (Some(place), Some(urgency)) => self.0[place].1 = urgency,
            (Some(place), None) => _ = self.0.remove(place),
            (None, urgency) => self.0.extend(urgency.map(|urgency| (node, urgency))),
        }
        self.0.sort_by_key(|&(_, urgency)| Reverse(urgency));
        let after: Vec<_> = self.first(places).collect();
        let has_changed = |node: &&Node| before.contains(node) != after.contains(node);
        before.iter().chain(&after).filter(has_changed).copied().collect()
    }

    fn first(&self, places: usize) -> impl Iterator<Item = Node> {
        self.0.iter().take(places).map(|(node, _)| *node)
    }
}

fn share(pool_bytes: usize, replicas: usize) -> usize {
    pool_bytes / 2 / replicas.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Node = Node { shard: 0, seat: 0 };

    fn footprint(wallets: u64, page_bytes: u64) -> Footprint {
        Footprint { size_in_wallets: wallets, wallets, page_bytes }
    }

    /// A budget of 3,200 wallets, with replicas that have so many, and are copying so many.
    fn charged<const N: usize>(replicas: [(usize, usize); N]) -> [Allowance; N] {
        let budget = Budget::new(Pools { wallets: 3_200, ..Pools::default() });
        let charges = replicas.map(|(wallets, incoming)| {
            let incoming = footprint(incoming as u64, incoming as u64);
            let usage = Usage { wallets, size_in_wallets: wallets, incoming, ..Usage::default() };
            let mut charge = Charge::default();
            budget.add_replica();
            budget.charge(NODE, &mut charge, usage);
            charge
        });
        charges.map(|charge| budget.allowance(NODE, &charge))
    }

    /// Bug 553.
    #[test]
    fn a_servers_only_replica_needs_the_memory_for_a_doubling_too() {
        assert_eq!([1_600, 1_601].map(|it| charged([(it, 0)])[0].may_double), [true, false]);
    }

    #[test]
    fn a_copy_gets_what_its_neighbours_and_their_copies_leave_of_the_budget() {
        let [_, first, second] = charged([(2_000, 0), (0, 1_000), (0, 0)]);
        assert_eq!(
            [first.neighbours, second.neighbours],
            [footprint(2_000, 0), footprint(3_000, 1_000)].map(Some)
        );
    }
}
