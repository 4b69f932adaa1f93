//! Spreading new revisions of the cluster file, so that a replica that was away finds the others.

use std::time::{Duration, Instant};

use tollgate_wire::{Cluster, Node, Refusal};

use crate::{Output, message::Body};

const GOSSIP_PAUSE: Duration = Duration::from_secs(2);
const REPLACED_PAUSE: Duration = Duration::from_millis(250);

pub(crate) struct Gossip {
    pub cluster: Cluster,
    node: Node,
    turns: usize,
    /// None while nobody has been told of this revision.
    told_at: Option<Instant>,
}

impl Gossip {
    pub fn new(cluster: Cluster, node: Node) -> Self {
        Self { cluster, node, turns: 0, told_at: None }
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
                (self.cluster, self.told_at) = (cluster, None);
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

    /// Tells our revision to the seats of this shard and to the `neighbours` on others: to all of
    /// them when it is new, and otherwise now and then to one of each.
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
        let pause = if replaced { REPLACED_PAUSE } else { GOSSIP_PAUSE };
        if self.told_at.is_some_and(|at| now < at + pause) {
            return;
        }
        let everyone = self.told_at.replace(now).is_none() || replaced;
        self.turns += 1;
        let seats = (0..self.cluster.seat_count()).map(|seat| Node { seat, ..self.node });
        for group in [seats.filter(|&peer| peer != self.node).collect(), neighbours()] {
            let chosen = |place: &usize| everyone || *place == self.turns % group.len();
            (0..group.len()).filter(chosen).for_each(|place| self.tell(group[place], out));
        }
    }

    fn tell(&self, to: Node, out: &mut Output) {
        out.peers.push((to, Body::Revision(self.cluster.revision).into()));
    }
}
