//! How a shard may move most of its seats while another is away.
//!
//! Two shards meet again if either knows where the other is. So a shard need not wait for one that is away
//! if a majority of the shards *sponsor* it: each has shown it a cluster file with its present seats, which it
//! has merged into its own.
//!
//! Any two shards that move so have a sponsor in common, whose file only grows. So the one that saw the later
//! file knows all of the other's seats, but for the one that moved last. It calls them, whether or not
//! that sponsor still lives.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use tollgate_ledger::ShardId;
use tollgate_shard::Leader;
use tollgate_wire::{Cluster, Node};

use crate::{Output, message::Body};

/// Short enough for a command that is refused a move, and asks again for 5 s.
const ASKING_PAUSE: Duration = Duration::from_millis(400);
/// Files are large, so they are asked for only while a joiner waits, and for so long after an order to move.
const ASKING_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Sponsors {
    /// The generations of this shard's seats, and the other shards that have shown a file with them.
    generations: Vec<u32>,
    shards: BTreeSet<ShardId>,
    asked_at: Option<Instant>,
    pub ordered_at: Option<Instant>,
}

impl Sponsors {
    /// A replica of shard `from` has sent `theirs`, which has been merged into `ours`.
    pub fn note_file(&mut self, from: ShardId, theirs: &Cluster, (ours, own): (&Cluster, Node)) {
        let of_own = |file: &Cluster| Some(file.shards.get(usize::from(own.shard))?.generations());
        if let Some(generations) = of_own(theirs).filter(|it| Some(it) == of_own(ours).as_ref())
            && theirs.doublings == ours.doublings
        {
            if generations != self.generations {
                (self.generations, self.shards) = (generations, BTreeSet::new());
            }
            self.shards.insert(from);
        }
    }

    /// Whether most shards sponsor this one, which is its own sponsor. Half do if shard 0 is among them.
    pub fn are_enough(&self, (cluster, own): (&Cluster, Node)) -> bool {
        let all = BTreeSet::from_iter(self.current((cluster, own)).chain([own.shard]));
        2 * all.len() + usize::from(all.contains(&0)) > usize::from(cluster.shard_count())
    }

    fn current(&self, (cluster, own): (&Cluster, Node)) -> impl Iterator<Item = ShardId> {
        let are_current = cluster.shards[usize::from(own.shard)].generations() == self.generations;
        self.shards.iter().copied().filter(move |_| are_current)
    }

    /// Asks the other leaders for their files, while seats are moving and some shard has missed a move.
    #[inline]
    pub fn poll(
        &mut self,
        now: Instant,
        place: (&Cluster, Node),
        leader: &Leader,
        out: &mut Output,
    ) {
        if self.asked_at.is_some_and(|at| now < at + ASKING_PAUSE) {
            return;
        }
        self.asked_at = Some(now);
        let (cluster, own) = place;
        let has_missed_a_move = |peer| {
            let knows = |seat| crate::moves::knows(cluster, Node { seat, ..own }, peer, leader);
            !(0..cluster.seat_count()).all(knows)
        };
        let mut peers = (0..cluster.shard_count()).filter(|&peer| peer != own.shard);
        let is_moving = cluster.joining(own.shard).is_some()
            || self.ordered_at.is_some_and(|at| now < at + ASKING_FOR);
        if is_moving && peers.any(has_missed_a_move) && !self.are_enough(place) {
            let mut unheard = leader.peers().neighbours();
            unheard.retain(|peer| self.current(place).all(|it| it != peer.shard));
            // No file has this digest, so each answers with its own.
            let ask = |to| (to, Body::ClusterDigest { digest: 0, epoch: 0 }.into());
            out.peers.extend(unheard.into_iter().map(ask));
        }
    }
}
