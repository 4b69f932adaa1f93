//! Deciding whether a seat may move.
//!
//! A move is an entry in the log of the seat's own shard, and nothing else raises a generation. So
//! however many operators ask at once, each generation is given once, and each move is judged with
//! all earlier ones known. The leader has only one uncommitted at a time.

use tollgate_consensus::Consensus;
use tollgate_wire::{Cluster, Move, Node, Refusal};

/// The cluster file after the move that the leader `own` has been asked for, or none if that move
/// has been made already.
pub(crate) fn plan(
    order: &Move,
    (cluster, own): (&Cluster, Node),
    consensus: &Consensus,
    secret: &[u8; 32],
) -> Result<Option<Cluster>, Refusal> {
    let refuse = |why: String| Err(Refusal::Invalid(why));
    let node = Node { seat: order.seat, ..own };
    let Some(present) = cluster.placement(node) else {
        return refuse(format!("there is no replica {node}"));
    };
    if present.generation.checked_sub(1) == Some(order.generation)
        && present.machine == order.machine
    {
        return Ok(None);
    }
    // A leader that has installed a snapshot may know of a move from consensus before it has the file.
    if [present.generation, consensus.generation(node.seat)] != [order.generation; 2] {
        return refuse(format!("somebody else has just moved replica {node}"));
    }
    if cluster.machine(&order.machine).is_none() {
        return refuse(format!("there is no machine {}", order.machine));
    }
    // The newcomer starts empty, so the others must be able to commit, and to fill it, by themselves.
    let seats = cluster.seat_count();
    let is_serving = |&seat: &_| seat == own.seat || consensus.is_caught_up(seat);
    let others = (0..seats).filter(|&seat| seat != node.seat).filter(is_serving).count();
    if others <= usize::from(seats / 2) {
        return refuse(format!(
            "without {node} its shard has only {others} of {seats} replicas serving; bring more back first"
        ));
    }
    let mut next = cluster.clone();
    next.move_seat(node, &order.machine, order.port, secret);
    next.check_addresses([node]).map_err(|flaw| Refusal::Invalid(flaw.0))?;
    Ok(Some(next))
}
