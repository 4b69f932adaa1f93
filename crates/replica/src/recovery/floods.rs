//! The last resort of an inquiry: every replica of the two shards passes the question on to all the others,
//! and each answer likewise. That finds any route there is, however many replicas it passes.
//!
//! Only the route differs. A witness answers as it would have anyway, and only the asker judges the answer.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Archive, ShardId};
use tollgate_wire::{Node, Seat};

use super::{
    Recovery,
    inquiry::replicas,
    messages::{Question, Testimony},
};
use crate::{local::Local, message::Body};

/// How many floods a replica remembers having passed on.
const SEEN_MAX: usize = 1_024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Flood {
    asker: Node,
    witnesses: ShardId,
    /// It differs for each of the asker's floods.
    number: u64,
    /// The replicas that this copy has passed. So it ends even if they have forgotten it.
    passed: Vec<Node>,
    cargo: Cargo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Cargo {
    Question(Question),
    Answer(Box<Testimony>),
}

/// Names a question, or with a seat, that one's answer.
pub(super) type Name = (Node, ShardId, u64, Option<Seat>);

/// The names of the last floods that a replica has passed on.
pub(super) struct Seen<T>(VecDeque<T>);

impl<T> Default for Seen<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: PartialEq> Seen<T> {
    /// Says whether it is new.
    pub(super) fn insert(&mut self, name: T) -> bool {
        let is_new = !self.0.contains(&name);
        if is_new {
            self.0.truncate(SEEN_MAX - 1);
            self.0.push_front(name);
        }
        is_new
    }
}

impl Flood {
    pub(super) fn new(asker: Node, witnesses: ShardId, repeat: u64, question: Question) -> Self {
        let number = question.name.wrapping_add(repeat);
        Self { asker, witnesses, number, passed: Vec::new(), cargo: Cargo::Question(question) }
    }

    fn name(&self) -> Name {
        let seat = if let Cargo::Answer(answer) = &self.cargo { Some(answer.seat) } else { None };
        (self.asker, self.witnesses, self.number, seat)
    }
}

impl Recovery {
    /// Sends those that its inquiries want.
    pub(super) fn begin_floods(&mut self, own: &mut Local<impl Archive>) {
        while let Some(flood) = self.witnesses.take_flood() {
            self.handle_flood(own, own.node, flood);
        }
    }

    pub(super) fn handle_flood(
        &mut self,
        own: &mut Local<impl Archive>,
        from: Node,
        mut flood: Flood,
    ) {
        let (node, shards) = (own.node, [flood.asker.shard, flood.witnesses]);
        let is_between_them = shards[0] != shards[1]
            && shards.contains(&from.shard)
            && shards.contains(&node.shard)
            && shards.iter().all(|&it| it < own.cluster().shard_count());
        if !is_between_them || !self.floods.insert(flood.name()) {
            return;
        }
        flood.passed.push(node);
        match &flood.cargo {
            Cargo::Answer(answer) if node == flood.asker => {
                let witness = Node { shard: flood.witnesses, seat: answer.seat };
                return self.note_answer(own, witness, answer.clone());
            }
            Cargo::Question(question) if node.shard == flood.witnesses => {
                if let Some(answer) = self.testify(own, flood.asker, Some(question), None) {
                    let (passed, cargo) = (Vec::new(), Cargo::Answer(answer));
                    self.handle_flood(own, node, Flood { passed, cargo, ..flood });
                }
            }
            Cargo::Question(_) | Cargo::Answer(_) => {}
        }
        let cluster = own.cluster();
        let nodes = shards.into_iter().flat_map(|shard| replicas(cluster, shard));
        for to in nodes.filter(|it| !flood.passed.contains(it)) {
            own.out.peers.push((to, Body::Flood(Box::new(flood.clone())).into()));
        }
    }
}
