//! Who holds each seat, and where, by the shards' logs and the machines' own word.
//!
//! Whatever files an operator hands out, no replica may believe anything else, or forget any of it.

use std::collections::BTreeMap;

use tollgate_ledger::ShardId;
use tollgate_replica::{Output, Session};
use tollgate_wire::{Cluster, Move, Node, Refusal, Reply};

use super::{Check, Oracle, ensure};
use crate::world::Running;

#[derive(Default)]
pub struct Seats {
    /// The machine that each move has given a seat to, in order of generation from 1.
    moves: BTreeMap<Node, Vec<String>>,
    /// The cluster files of the moves that have committed, until the world has acted on them.
    pub fresh: Vec<Cluster>,
    /// The orders about joiners that may yet commit, oldest first. Only such an entry moves no seat.
    pub joiner_orders: Vec<JoinerOrder>,
}

pub struct JoinerOrder {
    pub caller: (Session, u64),
    pub shard: ShardId,
    pub order: Move,
}

impl JoinerOrder {
    /// Whether `file` has the joiner that it asks for, or none if it calls one off.
    fn is_carried_out_by(&self, file: &Cluster) -> bool {
        let Move { seat, machine, port, .. } = &self.order;
        let node = Node { shard: self.shard, seat: *seat };
        match file.joining(self.shard) {
            Some((of, joiner)) => (of, &joiner.machine, joiner.port) == (node, machine, *port),
            None => file.is_on(node, machine),
        }
    }
}

impl Seats {
    pub fn generation(&self, node: Node) -> u32 {
        self.moves.get(&node).map_or(0, Vec::len) as u32
    }

    /// A doubling has given `copy` the holder that `original` has.
    pub fn copy(&mut self, original: Node, copy: Node) {
        self.moves.insert(copy, self.moves.get(&original).cloned().unwrap_or_default());
    }
}

impl Oracle {
    /// A shard has committed a move.
    pub(super) fn check_move(&mut self, shard: ShardId, file: &[u8]) -> Check {
        let file = Cluster::from_stored(file).expect("a leader has encoded it");
        let mut moved = 0;
        for node in file.nodes().filter(|node| node.shard == shard) {
            let placement = file.placement(node).expect("it has that seat");
            let moves = self.seats.moves.entry(node).or_default();
            if placement.generation as usize == moves.len() + 1 {
                moves.push(placement.machine.clone());
                moved += 1;
            }
        }
        let orders = &mut self.seats.joiner_orders;
        let ordered = orders.iter().position(|it| it.shard == shard && it.is_carried_out_by(&file));
        let order = ordered.filter(|_| moved == 0).map(|place| orders.remove(place));
        ensure!(
            moved == 1 || order.is_some(),
            "seats",
            "a move on shard {shard} gave out {moved} new generations"
        );
        self.check_generations("a move", &file)?;
        self.seats.fresh.push(file);
        Ok(())
    }

    /// An order that is done, or that was never proposed, excuses no later entry.
    pub(super) fn check_answer_about_joiner(
        &mut self,
        caller: (Session, u64),
        result: &Result<Reply, Refusal>,
    ) -> Check {
        let was_refused =
            matches!(result, Err(Refusal::Invalid(_) | Refusal::NotLeader(_) | Refusal::Undecided));
        if was_refused || result.is_ok() {
            let orders = &mut self.seats.joiner_orders;
            let was_unused = orders.extract_if(.., |it| it.caller == caller).count() > 0;
            ensure!(was_unused || !was_refused, "seats", "a refused order was committed");
        }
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
        ensure!(next.doublings >= before.doublings, "F20", "{whose} has forgotten a doubling");
        for node in before.nodes() {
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
