//! Believing the new holder of a seat, when this replica was away during the move.
//!
//! Those who could have told it may be gone, so it goes by the seal that the shard put on the move.

use tollgate_consensus::Recovered;
use tollgate_ledger::{Batch, Books, Op};
use tollgate_wire::{Cluster, Introduction, Node};

pub(crate) struct Newcomers {
    /// The shard's secret as the log had it at boot. The books lack it until that entry is known to
    /// be committed, which on an idle shard the disk need not show.
    logged_secret: Option<[u8; 32]>,
    /// The last seat and generation that could not be believed.
    doubted: Option<(Node, u32)>,
}

impl Newcomers {
    pub fn new(books: &Books, recovered: &Recovered) -> Self {
        let batches = recovered.entries().filter_map(|entry| Batch::decode(&entry.data));
        let mut secrets = batches.flat_map(|batch| batch.ops).filter_map(|op| {
            // Later terms begin with zeros in its place.
            if let Op::Begin(_, secret) = op {
                Some(secret).filter(|it| *it != [0; 32])
            } else {
                None
            }
        });
        Self { logged_secret: books.secret().copied().or_else(|| secrets.next()), doubted: None }
    }

    /// The cluster file with `newcomer` in its seat, if that is a seat of this shard and its seal is
    /// genuine.
    pub fn examine(
        &mut self,
        newcomer: &Introduction,
        cluster: &Cluster,
        books: &Books,
    ) -> Option<Cluster> {
        if newcomer.node.shard != books.shard() {
            return None;
        }
        let secret = books.secret().or(self.logged_secret.as_ref());
        let next = secret.and_then(|secret| cluster.with_newcomer(newcomer, secret));
        if next.is_none() {
            self.doubted = Some((newcomer.node, newcomer.placement.generation));
        }
        next
    }

    /// A seat whose newcomer has called, and is still unknown to `cluster`.
    pub fn doubted(&self, cluster: &Cluster) -> Option<Node> {
        let (node, generation) = self.doubted?;
        (cluster.placement(node)?.generation < generation).then_some(node)
    }
}
