//! One round of the echo: what was asked before it began, and what its echoes prove.

use std::time::Instant;

use tollgate_consensus::View;
use tollgate_ledger::{ShardId, Term};
use tollgate_replica::echo::{
    EchoInput, EchoResult, HostId, LeaderId, RollCall, Serial, Views, Word,
};
use tollgate_wire::{Cluster, Node};

pub(super) struct Round {
    pub serial: Serial,
    pub began: Instant,
    /// The questions that it has yet to answer, in the order of their leaders.
    reads: Vec<(Node, (Term, u64))>,
    calls: Vec<(Node, RollCall)>,
    /// The first is this host's own.
    samples: Vec<Sample>,
    /// The proven leaders of the first so many shards, each with the index of its sample.
    leaders: Vec<(Node, LeaderId, usize)>,
}

/// What one host has echoed.
struct Sample {
    host: HostId,
    views: Views,
    paying: Vec<(Node, ShardId)>,
}

impl Round {
    pub fn new(
        began: Instant,
        serial: Serial,
        reads: Vec<(Node, (Term, u64))>,
        calls: Vec<(Node, RollCall)>,
    ) -> Self {
        Self { serial, began, reads, calls, samples: Vec::new(), leaders: Vec::new() }
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Whether it needs the views of this shard.
    pub fn needs(&self, shard: ShardId) -> bool {
        self.has_calls() || self.reads.binary_search_by_key(&shard, |(it, _)| it.shard).is_ok()
    }

    pub fn forget(&mut self, node: Node) {
        self.reads.retain(|(leader, _)| *leader != node);
        self.calls.retain(|(leader, _)| *leader != node);
    }

    pub fn add(&mut self, host: HostId, views: Views, paying: Vec<(Node, ShardId)>) {
        if self.samples.iter().all(|it| it.host != host) {
            self.samples.push(Sample { host, views, paying });
        }
    }

    /// Confirms the read indexes whose leaders have a majority. Says whether that ended the last.
    pub fn serve_reads(
        &mut self,
        cluster: &Cluster,
        mut deliver: impl FnMut(Node, EchoInput),
    ) -> bool {
        let (had_reads, samples) = (self.has_reads(), &self.samples);
        let is_confirmed = |&mut (leader, (term, _)): &mut (Node, (Term, u64))| {
            let mut own = samples[0].views_of(leader.shard);
            planted::bug("echo-reads-alone")
                || own.any(|(node, view)| {
                    node == leader && view.term() == term && leads(cluster, samples, node, view)
                })
        };
        for (leader, (term, number)) in self.reads.extract_if(.., is_confirmed) {
            deliver(leader, EchoInput::Confirmed(term, number));
        }
        had_reads && !self.has_reads()
    }

    /// Answers the calls, if every shard has a leader with a majority. Says whether it did.
    pub fn serve_calls(
        &mut self,
        cluster: &Cluster,
        mut deliver: impl FnMut(Node, EchoInput),
    ) -> bool {
        if !self.has_calls() {
            return false;
        }
        for shard in self.leaders.len() as ShardId..cluster.shard_count() {
            let Some(leader) = self.leader_of(cluster, shard) else { return false };
            self.leaders.push(leader);
        }
        for (caller, call) in self.calls.drain(..) {
            let words = self.leaders.iter().map(|&(node, leader, sample)| {
                let is_paying = self.samples[sample].paying.contains(&(node, caller.shard));
                Word { leader, is_paying: is_paying && !planted::bug("echo-trusts-frame-order") }
            });
            let result = EchoResult { call, words: words.collect() };
            deliver(caller, EchoInput::Result(Box::new(result)));
        }
        true
    }

    fn leader_of(&self, cluster: &Cluster, shard: ShardId) -> Option<(Node, LeaderId, usize)> {
        self.samples.iter().enumerate().find_map(|(index, sample)| {
            let (node, view) = sample.views_of(shard).find(|&(node, view)| {
                leads(cluster, &self.samples, node, view)
                    || (planted::bug("echo-believes-any-leader") && view.leader() == node.seat)
            })?;
            Some((node, LeaderId { term: view.term(), process: view.process(node.seat)? }, index))
        })
    }
}

impl Sample {
    fn views_of(&self, shard: ShardId) -> impl Iterator<Item = (Node, &View)> {
        let first = self.views.partition_point(|(node, _)| node.shard < shard);
        let of_shard = self.views[first..].iter().take_while(move |(node, _)| node.shard == shard);
        of_shard.filter_map(|(node, view)| Some((*node, view.as_ref()?)))
    }
}

/// Whether `node` leads by its own `view`, and a majority of the seats support that.
fn leads(cluster: &Cluster, samples: &[Sample], node: Node, view: &View) -> bool {
    let views = samples.iter().flat_map(|sample| sample.views_of(node.shard));
    let supporters = views.filter(|(other, theirs)| theirs.supports(other.seat, view));
    let seats = || supporters.fold(0u8, |seats, (other, _)| seats | 1 << other.seat);
    view.leader() == node.seat && seats().count_ones() > u32::from(cluster.seat_count() / 2)
}
