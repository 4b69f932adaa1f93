//! Spreading new revisions of the cluster file, so that a replica that was away finds the others.

use std::time::{Duration, Instant};

use tollgate_wire::{Cluster, Node, Refusal};

use crate::{Output, message::Body};

const GOSSIP_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Gossip {
    pub cluster: Cluster,
    node: Node,
    turns: usize,
    due: Instant,
}

impl Gossip {
    pub fn new(cluster: Cluster, node: Node, now: Instant) -> Self {
        Self { cluster, node, turns: 0, due: now }
    }

    /// Adopts `cluster` if it is a later revision of this very cluster. Says whether it was later.
    pub fn adopt(&mut self, cluster: Cluster) -> Result<bool, Refusal> {
        cluster.check().map_err(|flaw| Refusal::Invalid(flaw.to_string()))?;
        let identity = |of: &Cluster| {
            (of.id.clone(), of.dev, of.root_token(), of.shard_count(), of.seat_count())
        };
        let later = cluster.revision > self.cluster.revision;
        if identity(&cluster) != identity(&self.cluster) {
            Err(Refusal::Invalid("that file describes another cluster, or another shape".into()))
        } else if cluster.revision == self.cluster.revision && cluster.shards != self.cluster.shards
        {
            Err(Refusal::Invalid("another change has taken that revision; start again".into()))
        } else {
            if later {
                self.cluster = cluster;
            }
            Ok(later)
        }
    }

    pub fn handle_revision(&self, from: Node, theirs: u64, out: &mut Output) {
        if theirs < self.cluster.revision {
            out.peers.push((from, Body::Cluster(Box::new(self.cluster.clone())).into()));
        } else if theirs > self.cluster.revision {
            self.tell(from, out);
        }
    }

    /// Now and then tells one seat of this shard our revision, and one `neighbour` on another.
    /// It has no timer of its own: a replica that anyone talks to is polled often enough.
    pub fn poll(
        &mut self,
        now: Instant,
        neighbour: impl Fn(usize) -> Option<Node>,
        out: &mut Output,
    ) {
        if now < self.due {
            return;
        }
        self.due = now + GOSSIP_INTERVAL;
        self.turns += 1;
        let seat = (self.turns % usize::from(self.cluster.seat_count())) as u8;
        let peer = Some(Node { seat, ..self.node }).filter(|&peer| peer != self.node);
        peer.into_iter().chain(neighbour(self.turns)).for_each(|node| self.tell(node, out));
    }

    fn tell(&self, to: Node, out: &mut Output) {
        out.peers.push((to, Body::Revision(self.cluster.revision).into()));
    }
}
