//! One round of the echo: what was asked before it began, and what its echoes prove.

use std::time::Instant;

use tollgate_consensus::{UnconfirmedRead, View};
use tollgate_ledger::ShardId;
use tollgate_replica::echo::{
    Echo, EchoInput, HostId, LeaderId, PollResult, RollCall, Serial, Views,
};
use tollgate_wire::Node;

pub(super) struct Round {
    pub serial: Serial,
    pub began: Instant,
    /// The pinged replicas whose echoes are worth waiting for.
    pub awaited: Vec<Node>,
    /// The read indexes that it has yet to confirm.
    reads: Vec<(Node, UnconfirmedRead)>,
    /// Each with its hub, and its caller's shard.
    calls: Vec<(Node, ShardId, RollCall)>,
    /// The first is this host's own.
    samples: Vec<Sample>,
    /// By shard, if it has calls.
    proofs: Vec<Proof>,
    unproven: usize,
}

/// What one host has echoed.
struct Sample {
    host: HostId,
    views: Views,
    paying: Vec<(Node, ShardId)>,
}

/// The index of a sample, and of a view in it.
type Place = (u16, u16);

/// How far the echoes have got in proving a leader of one shard.
#[derive(Clone, Copy, Default)]
struct Proof {
    /// Of the replicas that lead by their own views, the one with the latest term.
    leader: Option<Place>,
    /// A bit for each seat that supports it.
    supporters: u8,
    is_proven: bool,
}

impl Round {
    pub fn new(began: Instant, serial: Serial, reads: Vec<(Node, UnconfirmedRead)>) -> Self {
        let (awaited, calls, samples, proofs) = Default::default();
        Self { serial, began, awaited, reads, calls, samples, proofs, unproven: 0 }
    }

    pub fn set_calls(&mut self, calls: Vec<(Node, ShardId, RollCall)>, shards: u16) {
        self.calls = calls;
        self.unproven = shards.into();
        self.proofs = vec![Proof::default(); self.unproven];
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    pub fn is_complete(&self) -> bool {
        !self.has_reads() && self.unproven == 0
    }

    /// The leaders whose reads it serves.
    pub fn readers(&self) -> impl Iterator<Item = Node> {
        self.reads.iter().map(|(leader, _)| *leader)
    }

    pub fn forget(&mut self, node: Node) {
        self.reads.retain(|(leader, _)| *leader != node);
        self.calls.retain(|(hub, ..)| *hub != node);
    }

    /// Takes an echo, and confirms the read indexes whose leaders now have a majority of the `seats`.
    pub fn add(&mut self, seats: u8, echo: Echo, mut deliver: impl FnMut(Node, EchoInput)) {
        let Echo { version: Serial { host, .. }, views: Some(views), paying, .. } = echo else {
            return;
        };
        if self.samples.iter().any(|it| it.host == host) {
            return;
        }
        self.samples.push(Sample { host, views, paying });
        let is_majority = |supporters: u8| supporters.count_ones() > u32::from(seats / 2);
        if self.unproven > 0 {
            self.extend_proofs(is_majority);
        }
        let is_confirmed = |&mut (leader, read): &mut (Node, UnconfirmedRead)| {
            planted::bug("echo-reads-alone")
                || self.samples[0].views_of(leader.shard).any(|(node, view)| {
                    (node, view.leader(), view.term()) == (leader, leader.seat, read.term)
                        && is_majority(supporters(&self.samples, node.shard, view))
                })
        };
        for (leader, read) in self.reads.extract_if(.., is_confirmed) {
            deliver(leader, EchoInput::Confirmed(read.term, read.number));
        }
    }

    /// Counts the views of the latest sample.
    fn extend_proofs(&mut self, is_majority: impl Fn(u8) -> bool) {
        let (samples, latest) = (&self.samples, self.samples.len() - 1);
        for (index, (node, view)) in (0..).zip(&*samples[latest].views) {
            let proof = &mut self.proofs[usize::from(node.shard)];
            let Some(view) = view.as_ref().filter(|_| !proof.is_proven) else { continue };
            let leaders = proof.leader.map(|place| view_at(samples, place).1);
            if view.leader() == node.seat && leaders.is_none_or(|it| it.term() < view.term()) {
                proof.leader = Some((latest as u16, index));
                proof.supporters = supporters(samples, node.shard, view);
            } else if leaders.is_some_and(|it| view.supports(node.seat, it)) {
                proof.supporters |= 1 << node.seat;
            }
            proof.is_proven = is_majority(proof.supporters)
                || (planted::bug("echo-believes-any-leader") && proof.leader.is_some());
            self.unproven -= usize::from(proof.is_proven);
        }
    }

    /// Tells each caller of the leaders that it has proven.
    pub fn end(self, mut deliver: impl FnMut(Node, EchoInput)) {
        for (hub, caller, call) in self.calls {
            let silence = planted::bug("echo-vouches-for-silence").then_some(u64::MAX);
            let payee = if planted::bug("echo-searches-for-the-hub") { hub.shard } else { caller };
            let mut result = PollResult::new(call, vec![silence; self.proofs.len()]);
            for place in self.proofs.iter().filter(|it| it.is_proven).filter_map(|it| it.leader) {
                let (node, view) = view_at(&self.samples, place);
                let is_paying = self.samples[usize::from(place.0)].paying.contains(&(node, payee));
                if is_paying && !planted::bug("echo-trusts-frame-order") {
                    let leader = |process| (node.shard, LeaderId { term: view.term(), process });
                    result.paying.extend(view.process(node.seat).map(leader));
                } else {
                    result.clear[usize::from(node.shard)] = Some(view.term());
                }
            }
            deliver(hub, EchoInput::Result(caller, Box::new(result)));
        }
    }
}

impl Sample {
    fn views_of(&self, shard: ShardId) -> impl Iterator<Item = (Node, &View)> {
        let first = self.views.partition_point(|(node, _)| node.shard < shard);
        let of_shard = self.views[first..].iter().take_while(move |(node, _)| node.shard == shard);
        of_shard.filter_map(|(node, view)| Some((*node, view.as_ref()?)))
    }
}

fn view_at(samples: &[Sample], (sample, index): Place) -> (Node, &View) {
    let (node, view) = &samples[usize::from(sample)].views[usize::from(index)];
    (*node, view.as_ref().expect("only views have places"))
}

/// A bit for each seat of `shard` that supports the leader with this view.
fn supporters(samples: &[Sample], shard: ShardId, leaders: &View) -> u8 {
    let views = samples.iter().flat_map(|sample| sample.views_of(shard));
    let supporters = views.filter(|(node, view)| view.supports(node.seat, leaders));
    supporters.fold(0, |seats, (node, _)| seats | 1 << node.seat)
}
