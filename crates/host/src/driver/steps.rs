//! The steps of a turn whose order matters.
//!
//! Each gives a proof that it is done, which only this module can make, and takes the proofs of
//! those that must come first. So an order that breaks a rule does not compile.

use std::{mem, time::Instant};

use tollgate_consensus::Write;
use tollgate_ledger::Version;
use tollgate_replica::{Haste, SavedTail, Session, TokenId};
use tollgate_wire::{Cluster, LoopId, Node};

use crate::{Effects, Envelope, Note, Responses, SnapshotOrder, Stop};

/// The network goes by the host's cluster file, which is staged with every move that has committed.
/// A snapshot lets a replica discard the log entry that made a move.
pub struct Followed(());

/// Besides that, the folder and the mark already say what the replicas may now tell others.
pub struct Fenced(());

/// The entries that the next writes may replace have been kept for the operator.
pub struct TailsSaved(());

/// The network knows which sessions have a valid token.
pub struct TokensNoted(());

/// Every snapshot has been handed over, while its replica's folder was open.
pub struct SnapshotsBegun(());

/// Every answer has been handed over, while its session was open.
pub struct Answered(());

pub fn follow_cluster(
    effects: &mut impl Effects,
    moves: &mut Vec<Cluster>,
    has_changed: bool,
) -> Followed {
    for file in moves.drain(..) {
        effects.host().driver.saves.hold_move(file);
        if !planted::bug("move-is-not-saved") {
            stage_cluster(effects);
        }
    }
    if has_changed {
        effects.host().driver.saves.want();
        stage_cluster(effects);
        let file = effects.host().cluster().clone();
        effects.follow_cluster(&file);
    }
    Followed(())
}

fn stage_cluster(effects: &mut impl Effects) {
    let file = effects.host().cluster_to_save();
    effects.stage_cluster(&file);
}

pub fn fence<E: Effects>(
    effects: &mut E,
    _: Followed,
    accepted: Option<Version>,
    vouched_for: &mut Vec<Node>,
) -> Result<Fenced, E::Error> {
    if let Some(version) = accepted {
        effects.accept(version)?;
    }
    if !vouched_for.is_empty() {
        effects.vouch_for(&mem::take(vouched_for))?;
    }
    Ok(Fenced(()))
}

pub fn save_tails<E: Effects>(
    effects: &mut E,
    tails: &mut Vec<(Node, SavedTail)>,
) -> Result<TailsSaved, E::Error> {
    tails.drain(..).try_for_each(|(node, tail)| effects.save_tail(node, &tail))?;
    Ok(TailsSaved(()))
}

pub fn begin_snapshots(
    effects: &mut impl Effects,
    _: &Fenced,
    orders: &mut Vec<SnapshotOrder>,
) -> SnapshotsBegun {
    orders.drain(..).for_each(|order| effects.save_snapshot(order));
    SnapshotsBegun(())
}

/// Returns whether the host has been told of a sync.
pub fn append<E: Effects>(
    effects: &mut E,
    _: (&Fenced, TailsSaved),
    batch: &mut Vec<(Node, Write)>,
    can_wait: bool,
) -> Result<bool, E::Error> {
    let has_synced = !batch.is_empty() && effects.append(mem::take(batch), can_wait)?;
    if has_synced {
        effects.host().handle_log_progress();
    }
    Ok(has_synced)
}

pub fn send_to_servers(
    effects: &mut impl Effects,
    _: &Fenced,
    now: Instant,
    notes: &mut Vec<(LoopId, Note)>,
    peers: &mut Vec<Envelope>,
) {
    while let Some(&(to, _)) = notes.first() {
        let theirs = notes.extract_if(.., |(id, _)| *id == to).map(|(_, note)| note);
        effects.send_notes(to, theirs.collect());
    }
    effects.send_to_peers(now, peers.drain(..));
}

/// A revocation is later news than a call of the same poll.
pub fn note_tokens(
    effects: &mut impl Effects,
    now: Instant,
    valid: &mut Vec<(Session, TokenId)>,
    revoked: &mut Vec<TokenId>,
) -> TokensNoted {
    valid.drain(..).for_each(|(session, token)| effects.note_token(session, token));
    if !revoked.is_empty() {
        effects.note_revoked(now, mem::take(revoked));
    }
    TokensNoted(())
}

/// Holds back the answers that wait for the cluster file, sends the others, and begins its save.
pub fn respond(
    effects: &mut impl Effects,
    _: (&Fenced, TokensNoted),
    now: Instant,
    responses: &mut Responses,
    may_read_ahead: bool,
) -> Answered {
    let must_wait = |(.., haste): &mut (_, _, Haste)| {
        *haste == Haste::OnceClusterIsSaved && !planted::bug("answer-before-file-is-saved")
    };
    for (session, response, _) in responses.extract_if(.., must_wait) {
        effects.host().driver.saves.hold_answer(session, response);
    }
    effects.respond(now, responses, may_read_ahead);
    if effects.host().driver.saves.begin() {
        effects.save_cluster();
    }
    Answered(())
}

pub fn close<E: Effects>(
    effects: &mut E,
    _: (SnapshotsBegun, Answered),
    stopped: &mut Vec<(Node, Stop)>,
) -> Result<(), E::Error> {
    stopped.drain(..).try_for_each(|(node, stop)| effects.close(node, stop))
}
