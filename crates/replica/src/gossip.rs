//! Spreading what is new in the cluster file, so that a replica that was away finds the others.
//!
//! Replicas tell each other a digest of their copies, and exchange and merge those that differ.
//! Two followers say little else to each other, so this also shows whether they still can.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::MAX_SEATS;
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Node, Refusal, Seat};

use crate::{Output, message::Body, sponsors::Sponsors};

const GOSSIP_PAUSE: Duration = Duration::from_secs(2);
const ASKING_PAUSE: Duration = Duration::from_millis(250);
/// Longer, because after a power cut every replica may be asking.
const LEADERLESS_PAUSE: Duration = Duration::from_secs(1);
/// Short enough for a command that is refused a move, and asks again for 5 s.
const HALTED_PAUSE: Duration = Duration::from_millis(500);
/// A peer is silent after this long. One that has four peers tells each its digest every 8 s.
const SILENT_AFTER: Duration = Duration::from_secs(12);
/// The least time between two rounds of digests that requests for the status bring about.
const REMINDER_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Gossip {
    pub cluster: Arc<Cluster>,
    pub sponsors: Sponsors,
    digest: u64,
    settings_digest: u64,
    epoch: u64,
    node: Node,
    turns: usize,
    /// None while nobody has been told of this digest.
    told_at: Option<Instant>,
    /// The seat of the other shards that was last asked for the file, and when.
    asked: Option<(Seat, Instant)>,
    /// When each other shard was last asked after a silent peer.
    shards_asked: BTreeMap<ShardId, Instant>,
    /// When each seat of this shard was last heard, whatever it said.
    heard_at: [Option<Instant>; MAX_SEATS],
    reminded_at: Option<Instant>,
    halted_told_at: Option<Instant>,
}

impl Gossip {
    pub fn new(cluster: Arc<Cluster>, node: Node) -> Self {
        Self {
            digest: cluster.digest(),
            settings_digest: cluster.settings_digest(),
            epoch: cluster.epoch(),
            cluster,
            node,
            sponsors: Sponsors::default(),
            turns: 0,
            told_at: None,
            asked: None,
            shards_asked: BTreeMap::new(),
            heard_at: Default::default(),
            reminded_at: None,
            halted_told_at: None,
        }
    }

    pub fn note_heard(&mut self, now: Instant, from: Node) {
        if from.shard == self.node.shard && from.seat < self.cluster.seat_count() {
            self.heard_at[usize::from(from.seat)] = Some(now);
        }
    }

    /// Whether this shard has such a seat, and it was heard no longer ago than `within`.
    pub fn has_heard(&self, now: Instant, seat: Seat, within: Duration) -> bool {
        self.heard_at.get(usize::from(seat)).copied().flatten().is_some_and(|at| now <= at + within)
    }

    /// The seats of this shard that have not been heard lately, or not since this replica started.
    pub fn silent(&self, now: Instant) -> Vec<Seat> {
        let is_silent = |&seat: &Seat| !self.has_heard(now, seat, SILENT_AFTER);
        self.own_shard().map(|peer| peer.seat).filter(is_silent).collect()
    }

    /// Lets this shard's seats hear from us, so that a path which works again is soon seen to.
    pub fn remind(&mut self, now: Instant, out: &mut Output) {
        if self.reminded_at.is_none_or(|at| now >= at + REMINDER_PAUSE) {
            self.reminded_at = Some(now);
            self.tell_own_shard(out);
        }
    }

    /// The [`Cluster::digest`] of our copy.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Takes what is new in another copy of the cluster file. Says whether anything was.
    pub fn merge(&mut self, theirs: &Cluster) -> Result<bool, Refusal> {
        let merged = self.cluster.updated_by(theirs);
        let Some(merged) = merged.map_err(|flaw| Refusal::Invalid(flaw.to_string()))? else {
            return Ok(false);
        };
        if merged.revision == self.cluster.revision && merged.settings != self.cluster.settings {
            tracing::warn!(
                revision = merged.revision,
                "two files had one revision and different settings; see which won with `tollgate set`"
            );
        }
        self.settings_digest = merged.settings_digest();
        (self.digest, self.epoch) = (merged.digest(), merged.epoch());
        (self.cluster, self.told_at) = (Arc::new(merged), None);
        Ok(true)
    }

    /// Takes the host's later copy in place of ours. Says whether that was another.
    pub fn adopt(&mut self, cluster: &Arc<Cluster>, digest: u64) -> bool {
        let is_another = !Arc::ptr_eq(cluster, &self.cluster);
        if is_another {
            // The host may have heard it from a greeting, and then no neighbour spreads it for us.
            let own = usize::from(self.node.shard);
            self.told_at.take_if(|_| cluster.shards[own] != self.cluster.shards[own]);
            self.settings_digest = cluster.settings_digest();
            (self.digest, self.epoch, self.cluster) = (digest, cluster.epoch(), cluster.clone());
        }
        is_another
    }

    /// Answers a peer's digest. A file is large, so only the one with the later epoch sends its own.
    pub fn compare(&mut self, with: Node, (digest, epoch): (u64, u64), out: &mut Output) {
        if epoch > self.epoch {
            self.tell(with, out);
        } else if digest != self.digest ^ self.settings_digest {
            self.offer(with, digest, out);
        }
    }

    /// Sends our copy to a peer whose own has just been merged into it, unless they are the same.
    pub fn answer_copy(&self, to: Node, theirs: &Cluster, out: &mut Output) {
        if (theirs.digest(), theirs.settings_digest()) != (self.digest, self.settings_digest) {
            out.peers.push((to, Body::Cluster(self.cluster.clone()).into()));
        }
    }

    /// Answers any replica or joiner that our copy knows, even if its own has the same digest.
    pub fn answer_file_check(&self, to: Node, (number, digest): (u64, u64), out: &mut Output) {
        if to != self.node && self.cluster.locate(to).is_some() {
            let file = (digest != self.digest).then(|| self.cluster.clone());
            out.peers.push((to, Body::FileCheckAnswer { number, file }.into()));
        }
    }

    /// Sends our copy to a peer whose own has this digest, unless they are the same.
    pub fn offer(&self, to: Node, theirs: u64, out: &mut Output) {
        if theirs != self.digest {
            out.peers.push((to, Body::Cluster(self.cluster.clone()).into()));
        }
    }

    /// Tells our digest to the seats of this shard and to the `neighbours` on others: when it is
    /// new to all those seats and to one neighbour on each machine, and otherwise now and then to one of each.
    ///
    /// A replica that consensus knows to be `replaced` keeps asking all, because it holds on to its
    /// clients until it has the file. There is no timer: one that anyone talks to is polled enough.
    pub fn poll(
        &mut self,
        now: Instant,
        replaced: bool,
        neighbours: impl FnOnce() -> Vec<Node>,
        out: &mut Output,
    ) {
        let pause = if replaced { ASKING_PAUSE } else { GOSSIP_PAUSE };
        if self.told_at.is_some_and(|at| now < at + pause) {
            return;
        }
        let everyone = self.told_at.replace(now).is_none() || replaced;
        self.turns += 1;
        let neighbours =
            if everyone { self.one_on_each_machine(neighbours()) } else { neighbours() };
        let (digest, epoch) = (self.digest ^ self.settings_digest, self.epoch);
        for group in [self.own_shard().collect(), neighbours] {
            let chosen = |place: &usize| everyone || *place == self.turns % group.len();
            for place in (0..group.len()).filter(chosen) {
                out.peers.push((group[place], Body::ClusterDigest { digest, epoch }.into()));
            }
        }
    }

    /// Keeps in touch with the shards whose channel has `halted`. Their links acknowledge no moves, and
    /// do not follow their leaders, so every seat is told.
    pub fn tell_halted(
        &mut self,
        now: Instant,
        halted: impl Iterator<Item = ShardId>,
        out: &mut Output,
    ) {
        if self.halted_told_at.is_some_and(|at| now < at + HALTED_PAUSE) {
            return;
        }
        self.halted_told_at = Some(now);
        for shard in halted {
            for to in (0..self.cluster.seat_count()).map(|seat| Node { shard, seat }) {
                let generations = self.cluster.shards[usize::from(shard)].generations();
                out.peers.push((to, Body::HeardOf(generations).into()));
                self.tell(to, out);
            }
        }
    }

    /// The replicas of a shared server have one file between them. Where they do not, each shard
    /// chooses another of them, and those that it tells pass the news on.
    fn one_on_each_machine(&self, mut nodes: Vec<Node>) -> Vec<Node> {
        nodes.sort_by_key(|node| node.shard.wrapping_sub(self.node.shard));
        let on_machine = |node| Some((&self.cluster.placement(node)?.machine, node));
        BTreeMap::from_iter(nodes.into_iter().filter_map(on_machine)).into_values().collect()
    }

    /// Asks one seat of every other shard in turn, for a replica that knows it has missed a move.
    /// All the peers that it knows in its own shard may be gone.
    pub fn ask_other_shards(&mut self, now: Instant, out: &mut Output) {
        let seat = match self.asked {
            Some((_, at)) if now < at + ASKING_PAUSE => return,
            Some((seat, _)) => (seat + 1) % self.cluster.seat_count(),
            None => 0,
        };
        self.asked = Some((seat, now));
        for shard in (0..self.cluster.shard_count()).filter(|&shard| shard != self.node.shard) {
            self.tell(Node { shard, seat }, out);
        }
    }

    /// Asks a replica of another shard whether a silent peer has moved, once this shard has long had no
    /// leader. Such news otherwise crosses shards only between leaders, and the peer stops when it hears it.
    /// Call it only for one that has just spoken, so that it takes no new connection.
    pub fn ask_after_silent_peers(
        &mut self,
        now: Instant,
        leaderless: Duration,
        to: Node,
        out: &mut Output,
    ) {
        let is_silent = |peer: Node| !self.has_heard(now, peer.seat, GOSSIP_PAUSE);
        let is_due =
            self.shards_asked.get(&to.shard).is_none_or(|&at| now >= at + LEADERLESS_PAUSE);
        if leaderless >= GOSSIP_PAUSE && is_due && self.own_shard().any(is_silent) {
            self.shards_asked.insert(to.shard, now);
            self.tell(to, out);
        }
    }

    pub fn tell_own_shard(&self, out: &mut Output) {
        self.own_shard().for_each(|peer| self.tell(peer, out));
    }

    pub fn own_shard(&self) -> impl Iterator<Item = Node> {
        let seats = (0..self.cluster.seat_count()).map(|seat| Node { seat, ..self.node });
        seats.filter(|&peer| peer != self.node)
    }

    pub fn tell(&self, to: Node, out: &mut Output) {
        let (digest, epoch) = (self.digest, self.epoch);
        out.peers.push((to, Body::ClusterDigest { digest, epoch }.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_silent_until_it_is_first_heard_and_again_once_its_digests_stop() {
        let file = r#"
            id = "ours"
            revision = 1
            machines = [{ name = "a", host = "127.0.0.1", zone = "z", gateway_port = 1 }]
            [[shards]]
            seats = [{ machine = "a", port = 2 }, { machine = "a", port = 3 }, { machine = "a", port = 4 }]
        "#;
        let (own, start) = (Node { shard: 0, seat: 0 }, Instant::now());
        let mut gossip = Gossip::new(Arc::new(file.parse().unwrap()), own);
        for from in [Node { seat: 1, ..own }, Node::joiner(0), Node { shard: 1, seat: 2 }] {
            gossip.note_heard(start, from);
        }
        let longest_gap = GOSSIP_PAUSE * (MAX_SEATS as u32 - 1);
        assert_eq!(gossip.silent(start + longest_gap), [2]);
        assert_eq!(gossip.silent(start + 2 * longest_gap), [1, 2]);
    }

    /// Bug 495.
    #[test]
    fn a_replica_without_a_leader_asks_other_shards_only_while_a_peer_is_silent() {
        use tollgate_consensus::{Disk, Position, Recovered};
        use tollgate_ledger::{Books, MemoryArchive};

        use crate::{Boot, Replica};

        let first_asked_ms = |heard: &[Seat]| {
            let (node, start) = (Node { shard: 0, seat: 0 }, Instant::now());
            let (cluster, books) = (Arc::new(crate::routing::tests::cluster(2)), Books::new(0, 2));
            let snapshot = Position::default();
            let recovered = Recovered::new(Disk::Founding, snapshot);
            let boot = Boot { cluster, node, books, snapshot, recovered, entropy: [0; 32] };
            let mut replica = Replica::new(boot, MemoryArchive::default(), start);
            (0..10_000).step_by(100).find(|&ms| {
                let (now, mut out) = (start + Duration::from_millis(ms), Output::default());
                for &seat in heard {
                    let digest = Body::ClusterDigest { digest: 0, epoch: 0 };
                    replica.handle_peer(now, Node { seat, ..node }, digest.into());
                }
                let asker = Node { shard: 1, seat: 0 };
                let summons = Body::Summons { asker, inquiry: None, via: None };
                replica.handle_peer(now, asker, summons.into());
                replica.poll(now, ms, &mut out);
                let mut to_others = out.peers.iter().filter(|(to, _)| to.shard == 1);
                to_others.any(|(_, it)| matches!(it.0, Body::ClusterDigest { .. }))
            })
        };
        assert_eq!(first_asked_ms(&[1, 2, 3]), Some(2_000));
        assert_eq!(first_asked_ms(&[1, 2, 3, 4]), None);
    }
}
