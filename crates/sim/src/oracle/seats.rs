//! Who holds each seat, and where, by the shards' logs and the machines' own word.
//!
//! Whatever files an operator hands out, no replica may believe anything else, or forget any of it.

use std::collections::BTreeMap;

use tollgate_ledger::ShardId;
use tollgate_replica::Output;
use tollgate_wire::{Cluster, Node};

use super::{Check, Oracle, ensure};
use crate::world::Running;

#[derive(Default)]
pub struct Seats {
    /// The machine that each move has given a seat to, in order of generation from 1.
    moves: BTreeMap<Node, Vec<String>>,
    /// The cluster files of the moves that have committed, until the world has acted on them.
    pub fresh: Vec<Cluster>,
    /// How many orders about joiners have yet to be committed. Only such an entry moves no seat.
    pub joiner_orders: usize,
}

impl Oracle {
    /// A shard has committed a move.
    pub(super) fn check_move(&mut self, shard: ShardId, file: &[u8]) -> Check {
        let file: Cluster = postcard::from_bytes(file).expect("a leader has encoded it");
        let mut moved = 0;
        for node in file.nodes().filter(|node| node.shard == shard) {
            let placement = file.placement(node).expect("it has that seat");
            let moves = self.seats.moves.entry(node).or_default();
            if placement.generation as usize == moves.len() + 1 {
                moves.push(placement.machine.clone());
                moved += 1;
            }
        }
        let is_about_joiner = moved == 0 && self.seats.joiner_orders > 0;
        self.seats.joiner_orders -= usize::from(is_about_joiner);
        ensure!(
            moved == 1 || is_about_joiner,
            "seats",
            "a move on shard {shard} gave out {moved} new generations"
        );
        self.check_generations("a move", &file)?;
        self.seats.fresh.push(file);
        Ok(())
    }

    /// Until its shard has committed its move, a holder may neither write a record nor speak in consensus.
    pub(super) fn check_joiner(&self, holder: Running, out: &Output) -> Check {
        let moves = self.seats.moves.get(&holder.node).map_or(0, Vec::len);
        let is_silent =
            || out.writes.is_empty() && out.peers.iter().all(|it| it.1.consensus().is_none());
        ensure!(
            holder.generation as usize <= moves || is_silent(),
            "seats",
            "{holder} takes part in consensus before it has its seat"
        );
        Ok(())
    }

    /// A server's cluster file is about to become `next`, while it runs or as it is started.
    pub(super) fn check_cluster_file(
        &self,
        whose: &str,
        before: &Cluster,
        next: &Cluster,
    ) -> Check {
        for node in next.nodes() {
            let [old, new] =
                [before, next].map(|it| it.introduction(node).expect("it has that seat"));
            let [old, new] = [old, new].map(|it| (it.placement.generation, it.machine_version));
            ensure!(new >= old, "F20", "{whose} took {node} back from {old:?} to {new:?}");
        }
        self.check_generations(whose, next)
    }

    fn check_generations(&self, whose: &str, file: &Cluster) -> Check {
        for node in file.nodes() {
            let placement = file.placement(node).expect("it has that seat");
            let Some(earlier) = placement.generation.checked_sub(1) else { continue };
            let given = self.seats.moves.get(&node).and_then(|moves| moves.get(earlier as usize));
            ensure!(
                given == Some(&placement.machine),
                "seats",
                "{whose} has {node} at {placement:?}, which its shard gave to {given:?}"
            );
        }
        Ok(())
    }
}
