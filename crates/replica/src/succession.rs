//! Seats that change hands, as the joiner, the old holder and the shard's leader see it.
//!
//! Once a move to a joiner has committed, the old holder resigns in the joiner's favour. The other seats
//! keep the move to themselves until they all have its bequest and its log, since the news of the move
//! stops the old holder. From then on the shard can lose any seat, as it could before.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_consensus::{Bequeathed, Consensus, Position, Recovering};
use tollgate_ledger::{Archive, Batch, Books, Op};
use tollgate_shard::Leader;
use tollgate_wire::{Cluster, Introduction, LogEnd, Node, Placement, Seat};

use crate::{
    fetch::CatchUp,
    joiner::{CopyReport, Heir, Joiner},
    local::Local,
    message::Body,
    moves::{self, Kept, Verdict},
    recovery::short_nonce,
};

/// A replaced replica's folder is asked about within seconds, so few terms can have ended since.
const EARLIER_TERMS_MAX: usize = 32;
/// How far beyond its books a replaced replica looks for its joiner. Its neighbours wait meanwhile.
const UNAPPLIED_ENTRIES_MAX: usize = 1_024;
/// For how many election timeouts after its joiner was named a seat's holder may be waited for.
const HOLDER_WAIT_TIMEOUTS: u32 = 4;
/// For how many election timeouts a committed move waits for a seat that is silent, and for how many at most.
const SILENT_WAIT_TIMEOUTS: u32 = 2;
const BEQUEST_WAIT_TIMEOUTS: u32 = 12;
/// A joiner that has not reported for this long is left out of its leader's status.
const JOINER_SILENCE_MAX: Duration = Duration::from_secs(2);

pub(crate) struct Succession {
    node: Node,
    /// The name of the machine that the replica runs on.
    pub machine: String,
    /// Set while it copies its shard, and has yet to be given the seat.
    pub joiner: Option<Joiner>,
    /// Set once the next entry to apply moves its own seat away. It never applies that one.
    pub has_reached_own_move: bool,
    /// When it was given the seat, until it has caught up.
    seated_at: Option<Instant>,
    /// That of its shard, in the last cluster file that it has taken up.
    joining_version: u32,
    /// The last entry that it has applied of each recent leader but the latest. The books
    /// list only the leaders whose successors have begun to serve.
    earlier_terms: VecDeque<Position>,
    /// The joiner for its own seat, as the last move that it has applied names it.
    pub logged_joiner: Option<Placement>,
    /// The index of the last entry that it has applied which named a joiner or moved a seat.
    pub last_move_index: u64,
    /// When it applied that entry.
    pub last_move_at: Instant,
    /// Whether consensus has ever stopped as diverged. It forgets that once the seat has moved.
    has_diverged: bool,
    /// The file of the last move that it has applied, until its own cluster file has that move.
    pub unsaved_move: Option<Cluster>,
    /// Set while that move waits for the bequest of this seat's holder, and is not to be saved yet.
    awaited_bequest: Option<Seat>,
    /// The joiner for its own seat, as a peer has last named it.
    heir: Option<Heir>,
    has_resigned: bool,
}

impl Succession {
    pub fn new(
        now: Instant,
        cluster: &Cluster,
        node: Node,
        machine: &str,
        joiner: Option<Joiner>,
    ) -> Self {
        Self {
            node,
            machine: machine.into(),
            joiner,
            has_reached_own_move: false,
            seated_at: None,
            joining_version: cluster.shards[usize::from(node.shard)].joining_version,
            earlier_terms: VecDeque::new(),
            logged_joiner: None,
            last_move_index: 0,
            last_move_at: now,
            has_diverged: false,
            unsaved_move: None,
            awaited_bequest: None,
            heir: None,
            has_resigned: false,
        }
    }

    pub fn is_joiner(&self) -> bool {
        self.joiner.is_some()
    }

    pub fn has_unsaved_move(&self) -> bool {
        self.unsaved_move.is_some()
    }

    /// The entry at `next` is applied right after the one at `last`.
    pub fn note_step(&mut self, last: Position, next: Position) {
        if !next.has_leader_of(last) {
            self.earlier_terms.push_front(last);
            self.earlier_terms.truncate(EARLIER_TERMS_MAX);
        }
    }

    /// The replica has saved and installed a peer's snapshot.
    pub fn note_installed(&mut self, now: Instant) {
        self.earlier_terms.clear();
        self.joiner.iter_mut().for_each(|joiner| joiner.note_saved(now));
    }

    /// Takes up a new cluster file. Says whether its shard's joiner is another one, or has gone.
    pub fn follow_cluster(&mut self, cluster: &Cluster, consensus: &Consensus) -> bool {
        self.unsaved_move.take_if(|file| cluster.updated_by(file) == Ok(None));
        self.keep_folder_if_diverged(consensus);
        let version = cluster.shards[usize::from(self.node.shard)].joining_version;
        std::mem::replace(&mut self.joining_version, version) != version
    }

    /// Ends its time as a joiner if the cluster file has given it the seat, and says whether it did.
    pub fn take_seat_if_given(&mut self, now: Instant, cluster: &Cluster) -> bool {
        let is_given = |joiner: &mut Joiner| {
            let (holder, ours) =
                (cluster.placement(self.node).expect("it has a seat"), &joiner.placement);
            (holder.generation, &holder.machine) == (ours.generation, &ours.machine)
                || (planted::bug("joiner-takes-seat-early") && !joiner.is_copying)
        };
        self.joiner.take_if(is_given).map(|_| self.seated_at = Some(now)).is_some()
    }

    /// The replica is no longer rejoining.
    pub fn note_caught_up(&mut self, now: Instant) {
        if let Some(at) = self.seated_at.take() {
            tracing::info!(took_ms = (now - at).as_millis(), "has caught up in its new seat");
        }
    }

    /// Whether its seat has gone to the joiner that its own log names. A cluster file alone
    /// does not show that, since it may be forged.
    pub fn is_replaced_by_joiner(
        &self,
        cluster: &Cluster,
        consensus: &Consensus,
        applied: Position,
    ) -> bool {
        let holder = cluster.placement(self.node).expect("it has a seat");
        self.joiner_in_log(consensus, applied).is_some_and(|joiner| {
            (holder.generation, &holder.machine) == (joiner.generation, &joiner.machine)
        }) && !self.has_diverged
    }

    /// A seal leaves the logs only once its move has committed. After a power cut, the old holder's
    /// gateway may be the last to know that, and no election could show it without the old holder.
    /// So a rumour counts if the log has a move with its seal, and all else is taken from that entry.
    pub fn substantiate(
        &self,
        told: &Introduction,
        consensus: &Consensus,
        applied: Position,
    ) -> Option<Introduction> {
        if !told.is_rumour() {
            return Some(told.clone());
        } else if told.node.shard != self.node.shard || consensus.leader().is_some() {
            return None;
        }
        let mut logged =
            unapplied_moves(consensus, applied).filter_map(|file| file.introduction(told.node));
        logged.find(|it| it.placement.seal.is_some() && it.placement.seal == told.placement.seal)
    }

    /// A small shard is copied so quickly that a follower may hear of the move before it has applied
    /// the entry that named the joiner.
    fn joiner_in_log(&self, consensus: &Consensus, applied: Position) -> Option<Placement> {
        match unapplied_moves(consensus, applied)
            .filter(|file| file.is_on(self.node, &self.machine))
            .last()
        {
            Some(file) => file.joiner_of(self.node).cloned(),
            None => self.logged_joiner.clone(),
        }
    }

    /// Whether it is sure to have applied every entry of another replica's log. That takes an entry
    /// of the same leader at or after its end, since a leader only ever appends.
    pub fn has_applied(
        &self,
        LogEnd { term, index, nonce }: LogEnd,
        applied: Position,
        books: &Books,
    ) -> bool {
        let end = Position { term, index, nonce };
        let mut applied = self.earlier_terms.iter().chain([&applied]);
        applied.any(|ours| ours.has_leader_of(end) && ours.index >= index)
            || books.last_index_of((term, short_nonce(nonce))) >= Some(index)
    }

    /// No joiner copies commits that the shard has lost. Call this before consensus may hear of a
    /// later holder of our seat, since it then says only that it has been replaced.
    pub fn keep_folder_if_diverged(&mut self, consensus: &Consensus) {
        self.has_diverged |= consensus.recovering() == Some(Recovering::Diverged);
    }

    /// Whether a message may pass, given that a joiner only copies and hears of the cluster file.
    pub fn is_allowed(&self, cluster: &Cluster, from: Node, message: &Body) -> bool {
        let is_gossip = matches!(message, Body::ClusterDigest { .. } | Body::Cluster(_));
        if from.is_joiner() {
            let joining = cluster.joining(self.node.shard);
            let is_asking = matches!(
                message,
                Body::Copy(_)
                    | Body::Heir(_)
                    | Body::CatchUp(
                        CatchUp::Enquire { .. } | CatchUp::Ask(_) | CatchUp::Taken { .. }
                    )
            );
            // A copy from the replica that is replaced would later be counted as a second one.
            from.shard == self.node.shard
                && joining.is_some_and(|(node, _)| node != self.node)
                && (is_gossip || is_asking)
        } else {
            let is_answer = matches!(
                message,
                Body::CopyAgain(_)
                    | Body::CatchUp(CatchUp::CanLend | CatchUp::Piece(_) | CatchUp::Parted(_))
            );
            from != self.node
                && cluster.placement(from).is_some()
                && (!self.is_joiner() || is_gossip || is_answer)
        }
    }

    /// A joiner cannot address the holder of its own seat, so the other seats pass its name on.
    pub fn handle_heir(&mut self, own: &mut Local<impl Archive>, from: Node, heir: Heir) {
        if !from.is_joiner() {
            self.heir = Some(heir);
        } else if let Some(seat) = leaving_seat(own.cluster(), self.node) {
            own.out.peers.push((Node { seat, ..self.node }, Body::Heir(heir).into()));
        }
    }

    /// Resigns if its own seat has moved, and saves another seat's move once that need wait no longer.
    /// Says whether consensus has something new to do.
    #[inline]
    pub fn poll(&mut self, own: &mut Local<impl Archive>) -> bool {
        if let Some(seat) = self.awaited_bequest {
            let timeout = Duration::from_millis(own.cluster().settings.election_timeout_ms);
            let (waited, patience) = (own.now - self.last_move_at, timeout * SILENT_WAIT_TIMEOUTS);
            let is_over = match own.consensus.bequeathed(seat) {
                Bequeathed::Everywhere => true,
                Bequeathed::Here => waited >= patience,
                Bequeathed::NotYet => {
                    waited >= patience && !own.gossip.has_heard(own.now, seat, patience)
                }
            };
            if is_over || waited >= timeout * BEQUEST_WAIT_TIMEOUTS || !self.has_unsaved_move() {
                self.release_move(own);
            }
        }
        let heir = self.heir.filter(|_| self.has_reached_own_move && !self.has_resigned);
        let resigns = heir.is_some_and(|heir| {
            own.consensus.generation(self.node.seat).checked_add(1) == Some(heir.generation)
                && own.consensus.resign(own.now, heir.incarnation)
        });
        self.has_resigned |= resigns;
        resigns
    }

    /// Whether it has applied a move that its server has not been told to save. No snapshot may cover that.
    pub fn withholds_move(&self) -> bool {
        self.awaited_bequest.is_some()
    }

    fn release_move(&mut self, own: &mut Local<impl Archive>) {
        if self.awaited_bequest.take().is_some() {
            own.out.moves.extend(self.unsaved_move.clone());
        }
    }

    /// Commits the move that a joiner has prepared, if this replica leads and the time has come.
    pub fn handle_copy_report(
        &self,
        own: &mut Local<impl Archive>,
        from: Node,
        report: &CopyReport,
    ) {
        let (cluster, is_holder_awaited) = (own.cluster(), self.is_holder_awaited(own));
        let Some(leader) = own.leader else { return };
        leader.copy_progress = Some((report.progress, own.now + JOINER_SILENCE_MAX));
        if leader.is_leaving() || self.unsaved_move.is_some() {
            return;
        }
        let secret = own.books.secret().expect("a leader has one");
        let place = (cluster, self.node);
        // A majority was known when the joiner was named, and any other move since would have ended that.
        let kept = Kept::One.unless_sponsored(own.gossip, self.node);
        match moves::judge_copy(report, kept, place, (&*own.consensus, leader), secret) {
            Verdict::Wait => {}
            Verdict::Move(_) if is_holder_awaited => {}
            Verdict::TooOld(copy) => {
                leader.keeps_log_for = leaving_seat(cluster, self.node);
                own.out.peers.push((from, Body::CopyAgain(copy).into()))
            }
            // If another move is being committed, the joiner's next report is judged after that.
            Verdict::Move(next) => _ = leader.propose_move(None, &next),
        }
    }

    /// The seat's holder frees its folder only if its log names the joiner. One that is silent or behind
    /// is not waited for. One that gets only heartbeats seems caught up again and again, hence the limit.
    fn is_holder_awaited(&self, own: &Local<impl Archive>) -> bool {
        let timeout = Duration::from_millis(own.cluster().settings.election_timeout_ms);
        let is_due = |seat| own.consensus.is_about_to_acknowledge(seat, self.last_move_index);
        own.now < self.last_move_at + timeout * HOLDER_WAIT_TIMEOUTS
            && leaving_seat(own.cluster(), own.node).is_some_and(is_due)
    }

    /// Nobody may act on a move that is on no disk as a cluster file. The old holder would leave, and
    /// after a power cut the others could need it to learn that the move's entry had committed.
    pub fn begin_saving_move(&mut self, own: &mut Local<impl Archive>, file: Cluster) {
        self.release_move(own);
        (self.last_move_index, self.last_move_at) = (own.applied.index, own.now);
        // It does apply the move of its own seat if a peer has told it of that in the same turn.
        if file.is_on(self.node, &self.machine) {
            self.logged_joiner = file.joiner_of(self.node).cloned();
        }
        match own.cluster().updated_by(&file) {
            Ok(Some(_)) => {
                // A small shard is copied so quickly that the entry which named the joiner may be unsaved.
                let before = self.unsaved_move.as_ref().unwrap_or(own.cluster());
                self.awaited_bequest = (before.joining(self.node.shard))
                    .filter(|&(node, joiner)| {
                        node != self.node && file.is_on(node, &joiner.machine)
                    })
                    .map(|(node, _)| node.seat);
                if !self.withholds_move() {
                    own.out.moves.push(file.clone());
                }
                self.unsaved_move = Some(file);
            }
            Ok(None) => {}
            Err(flaw) => tracing::warn!(%flaw, "ignored a cluster file"),
        }
    }
}

/// Whether a leader keeps a long log for a joiner whose first copy was too old. That lasts
/// until the seat's holder, be it the new one or the old, has caught up.
pub(crate) fn keeps_log_for_joiner(
    leader: &mut Leader,
    (cluster, node): (&Cluster, Node),
    consensus: &Consensus,
) -> bool {
    let is_done = |seat: &mut Seat| {
        Some(*seat) != leaving_seat(cluster, node)
            && (*seat == node.seat || consensus.is_caught_up(*seat))
    };
    leader.keeps_log_for.take_if(is_done);
    leader.keeps_log_for.is_some()
}

/// The seat in the shard of `node` that has a joiner, and so should not lead.
pub(crate) fn leaving_seat(cluster: &Cluster, node: Node) -> Option<Seat> {
    cluster.joining(node.shard).map(|(node, _)| node.seat)
}

fn unapplied_moves(consensus: &Consensus, applied: Position) -> impl Iterator<Item = Cluster> {
    let entries = consensus.unapplied_after(applied).take(UNAPPLIED_ENTRIES_MAX);
    let ops = entries.filter_map(|entry| Batch::decode(&entry.data)).flat_map(|it| it.ops);
    ops.filter_map(|op| match op {
        Op::Move(file) => Cluster::from_stored(&file).ok(),
        _ => None,
    })
}
