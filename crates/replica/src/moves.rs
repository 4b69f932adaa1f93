//! Deciding whether a seat may move.
//!
//! A move is an entry in the log of the seat's own shard, and nothing else raises a generation. So
//! however many operators ask at once, each generation is given once, and each move is judged with
//! all earlier ones known. The leader has only one uncommitted at a time.
//!
//! A move can be prepared by a joiner, which copies the shard first. Naming the joiner is an entry
//! too, but it changes no seat. The move that follows is the same as any other.
//!
//! A shard keeps, for each other shard, a majority of its seats where that shard knows them to be. Two
//! shards that each knew no living replica of the other would never meet again. A replica that is down
//! leads nobody to its shard, so it may be replaced as long as one known seat stays. A shard that has
//! enough [sponsors](crate::sponsors) need keep none.

use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::ShardId;
use tollgate_shard::{Leader, seal_key};
use tollgate_wire::{Cluster, Move, Node, Refusal};

use crate::{gossip::Gossip, joiner::CopyReport};

/// A copy that is not recent will do if it lacks no more entries than this.
const BEHIND_ENTRIES_MAX: u64 = 500;

/// How many of a shard's other seats every other shard must know, for one seat to move.
#[derive(Clone, Copy)]
pub(crate) enum Kept {
    None,
    One,
    Majority,
}

impl Kept {
    pub fn unless_sponsored(self, gossip: &Gossip, own: Node) -> Self {
        if gossip.sponsors.are_enough((&gossip.cluster, own)) { Self::None } else { self }
    }
}

/// What a leader makes of a joiner's report.
pub(crate) enum Verdict {
    Wait,
    /// The copy from this position would take too long to catch up.
    TooOld(Position),
    /// The cluster file after the move.
    Move(Box<Cluster>),
}

/// Decides whether the joiner may take its seat now, so that the shard is only briefly one replica
/// short, and never two.
pub(crate) fn judge_copy(
    report: &CopyReport,
    kept: Kept,
    (cluster, own): (&Cluster, Node),
    (consensus, leader): (&Consensus, &Leader),
    secret: &[u8; 32],
) -> Verdict {
    let joining = cluster.joining(own.shard).filter(|(_, it)| **it == report.placement);
    let (Some((node, placement)), Some(copy)) = (joining, report.saved) else {
        return Verdict::Wait;
    };
    let mut others = (0..cluster.seat_count()).filter(|&it| it != node.seat && it != own.seat);
    let is_caught_up = |seat| consensus.is_caught_up(seat);
    let are_others_ready = if planted::bug("joiner-leaves-two-short") {
        others.any(is_caught_up)
    } else {
        others.all(is_caught_up)
    };
    if node == own || !are_others_ready {
        return Verdict::Wait;
    }
    let is_near = consensus.commit_index().saturating_sub(copy.index) <= BEHIND_ENTRIES_MAX;
    if !(consensus.can_continue(copy) && (report.is_recent || is_near)) {
        return Verdict::TooOld(copy);
    }
    let (machine, port) = (placement.machine.clone(), placement.port);
    let order = Move { seat: node.seat, generation: placement.generation - 1, machine, port };
    match plan(&order, kept, (cluster, own), (consensus, leader), secret) {
        Ok(Some(next)) => Verdict::Move(Box::new(next)),
        Ok(None) | Err(_) => Verdict::Wait,
    }
}

/// The cluster file with the joiner that the leader `own` has been asked for, or none if there is
/// nothing to change.
pub(crate) fn plan_copy(
    order: &Move,
    kept: Kept,
    (cluster, own): (&Cluster, Node),
    (consensus, leader): (&Consensus, &Leader),
) -> Result<Option<Cluster>, Refusal> {
    let Some(node) = seat_to_move(order, (cluster, own), consensus)? else { return Ok(None) };
    if cluster.seat_count() == 1 {
        return Err(Refusal::Invalid("a shard's only replica cannot move".into()));
    }
    let mut next = cluster.clone();
    if !cluster.is_on(node, &order.machine) {
        stay_findable(&mut next, node, kept, leader)?;
        next.begin_joining(node, &order.machine, order.port);
        next.check_addresses([Node::joiner(own.shard)]).map_err(|flaw| Refusal::Invalid(flaw.0))?;
    } else if cluster.joiner_of(node).is_some() {
        next.end_joining(own.shard);
    }
    Ok(Some(next).filter(|next| next != cluster))
}

/// The cluster file after the move that the leader `own` has been asked for, or none if that move
/// has been made already.
pub(crate) fn plan(
    order: &Move,
    kept: Kept,
    (cluster, own): (&Cluster, Node),
    (consensus, leader): (&Consensus, &Leader),
    secret: &[u8; 32],
) -> Result<Option<Cluster>, Refusal> {
    let Some(node) = seat_to_move(order, (cluster, own), consensus)? else { return Ok(None) };
    let refuse = |why: String| Err(Refusal::Invalid(why));
    // The newcomer starts without a log, so the others must be able to commit, and to fill it, by themselves.
    let seats = cluster.seat_count();
    let is_serving = |&seat: &_| {
        seat == own.seat || consensus.is_caught_up(seat) || planted::bug("move-without-spare")
    };
    let others = (0..seats).filter(|&seat| seat != node.seat).filter(is_serving).count();
    if others <= usize::from(seats / 2) {
        return refuse(format!(
            "without {node} its shard has only {others} of {seats} replicas serving; bring more back first"
        ));
    }
    let mut next = cluster.clone();
    stay_findable(&mut next, node, kept, leader)?;
    next.move_seat(node, &order.machine, order.port, &seal_key(secret));
    next.check_addresses([node]).map_err(|flaw| Refusal::Invalid(flaw.0))?;
    Ok(Some(next))
}

/// Refuses a move after which some other shard may know too few of this one's seats. Records in
/// `next` what all of them have heard, so that a later leader can go by it while one is away.
fn stay_findable(
    next: &mut Cluster,
    moving: Node,
    kept: Kept,
    leader: &Leader,
) -> Result<(), Refusal> {
    let peers = (0..next.shard_count()).filter(|&peer| peer != moving.shard);
    let seats = 0..next.seat_count();
    let least = match kept {
        Kept::None => 0,
        Kept::One => 1,
        Kept::Majority => seats.len() / 2 + 1,
    };
    let shard = &mut next.shards[usize::from(moving.shard)];
    let known_to_all =
        |seat| peers.clone().map(|it| leader.peers().generation_known_to(it, seat)).min();
    shard.note_heard_of(&Vec::from_iter(seats.clone().map_while(known_to_all)));
    let can_find =
        |peer, seat| seat != moving.seat && knows(next, Node { seat, ..moving }, peer, leader);
    let known_count = |peer| seats.clone().filter(|&seat| can_find(peer, seat)).count();
    match peers.clone().find(|&peer| known_count(peer) < least) {
        Some(peer) => Err(Refusal::Invalid(format!(
            "without {moving}, shard {peer} may know too few replicas of shard {} to find it; \
             bring shard {peer} back first, or most of the others, so that they hear of the earlier moves",
            moving.shard
        ))),
        None => Ok(()),
    }
}

/// Whether `peer` has heard where this replica of the `leader`'s shard is.
pub(crate) fn knows(cluster: &Cluster, node: Node, peer: ShardId, leader: &Leader) -> bool {
    let (shard, seat) = (&cluster.shards[usize::from(node.shard)], usize::from(node.seat));
    let known_to_all = shard.heard_of.get(seat).copied().unwrap_or(0);
    known_to_all.max(leader.peers().generation_known_to(peer, node.seat))
        >= shard.seats[seat].generation
}

/// The seat that `order` is about, or none if the order has been carried out.
fn seat_to_move(
    order: &Move,
    (cluster, own): (&Cluster, Node),
    consensus: &Consensus,
) -> Result<Option<Node>, Refusal> {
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
    if order.port == 0 {
        return refuse("a replica cannot listen on port 0".into());
    }
    if !cluster.has_member(&order.machine) {
        return refuse(format!("there is no machine {}", order.machine));
    }
    Ok(Some(node))
}
